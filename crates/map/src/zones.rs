//! The names of zones. One rack that is spelt in two ways would be given two copies of an object.

use std::collections::{BTreeMap, BTreeSet};

use unicode_normalization::UnicodeNormalization;

use crate::{Map, Refusal};

/// The same for names that differ only in case or blanks, in their Unicode form, or in the kind of a dash.
fn likeness(zone: &str) -> String {
    let is_dash = |it| matches!(it, '\u{2010}'..='\u{2015}' | '\u{2212}');
    String::from_iter(zone.nfkc()).replace(is_blank, "").replace(is_dash, "-").to_lowercase()
}

/// Whether it cannot be seen. Some have no width.
fn is_blank(it: char) -> bool {
    it.is_whitespace()
        || it.is_control()
        || matches!(it, '\u{200b}'..='\u{200d}' | '\u{2060}' | '\u{feff}')
}

/// Whether a node may be put in `zone`, beside nodes in the zones `in_use`. One of those is always
/// allowed, or a cluster that has two spellings could not be brought to one.
pub fn check_zone<'a>(
    zone: &str,
    in_use: impl IntoIterator<Item = &'a str>,
) -> Result<(), Refusal> {
    let in_use = BTreeSet::from_iter(in_use);
    if in_use.contains(zone) {
        return Ok(());
    }
    let similar = in_use.into_iter().find(|it| likeness(it) == likeness(zone));
    match similar.or(Some(zone.trim_matches(is_blank)).filter(|it| *it != zone)) {
        Some(meant) => Err(Refusal::AmbiguousZone(Box::new([zone.into(), meant.into()]))),
        None => Ok(()),
    }
}

impl Map {
    /// Whether the node called `name` may join in `zone`, or be in it from now on.
    pub fn check_zone(&self, name: &str, zone: &str) -> Result<(), Refusal> {
        if self.node_named(name).is_some_and(|it| it.zone == zone) {
            return Ok(());
        }
        check_zone(zone, self.nodes().filter(|it| it.name != name).map(|it| it.zone.as_str()))
    }

    /// Tells an operator of each zone that is spelt in several ways.
    pub fn zone_warnings(&self) -> Vec<String> {
        let mut zones = BTreeMap::<_, BTreeMap<_, _>>::new();
        for node in self.nodes() {
            zones.entry(likeness(&node.zone)).or_default().entry(&node.zone).or_insert(&node.name);
        }
        let warn = |spellings: BTreeMap<_, _>| {
            let each = spellings.iter().map(|(zone, node)| format!("{zone:?} (as on {node})"));
            format!(
                "the zones {} differ only in case or blanks or look-alike characters, and each may get \
                 a copy of the same object; if they are one place, give its nodes the same \
                 `zone`, and restart them",
                Vec::from_iter(each).join(" and ")
            )
        };
        zones.into_values().filter(|it| it.len() > 1).map(warn).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, ClusterId};

    fn with_zones(zones: &[&str]) -> Map {
        let mut map = Map::new(ClusterId(1), (1, 2));
        for (number, &zone) in (1..).zip(zones) {
            let (name, address) = (format!("n{number}"), number.to_string());
            map.apply(&[Change::PutNode { name, zone: zone.into(), address }]).unwrap();
        }
        map
    }

    #[test]
    fn a_new_spelling_of_a_zone_is_refused() {
        let map = with_zones(&["rack-1", "Süd 2", ""]);
        for zone in [
            "Rack-1",
            "rack-1 ",
            "\track-1",
            "rack -1",
            "rack\u{200b}-1",
            "SÜD2",
            "Süd\u{a0}2",
            " ",
            "new ",
        ] {
            let refusal = map.check_zone("new", zone).unwrap_err().to_string();
            assert!(refusal.contains(&format!("{zone:?}")), "{refusal}");
        }
        for zone in ["rack-1", "rack-11", "Süd 2", "Nord 2", ""] {
            assert_eq!(map.check_zone("new", zone), Ok(()));
        }
        assert_eq!(map.check_zone("n1", "Rack-1"), Ok(()), "no other node is there");
        assert!(map.zone_warnings().is_empty());
    }

    #[test]
    fn a_cluster_that_has_two_spellings_is_warned_and_can_be_brought_to_one() {
        let map = with_zones(&["rack-1", "Rack-1", "Rack-1", "rack-2 "]);
        let [warning] = &map.zone_warnings()[..] else { panic!("there is not one warning") };
        assert!(warning.contains(r#""Rack-1" (as on n2) and "rack-1" (as on n1)"#), "{warning}");
        for (name, zone) in
            [("n1", "rack-1"), ("n2", "rack-1"), ("n4", "rack-2 "), ("n4", "rack-2")]
        {
            assert_eq!(map.check_zone(name, zone), Ok(()));
        }
        assert!(map.check_zone("n2", "RACK-1").is_err());
    }

    #[test]
    fn a_zone_that_only_looks_like_another_is_refused() {
        for (zone, is_allowed) in
            [("Zu\u{308}rich-1", false), ("Z\u{fc}rich\u{2013}1", false), ("Z\u{fc}rich-2", true)]
        {
            assert_eq!(check_zone(zone, ["Z\u{fc}rich-1"]).is_ok(), is_allowed, "{zone}");
        }
    }
}
