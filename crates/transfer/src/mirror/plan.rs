//! What one key at a second site needs, judged by nothing but the two listings.
//!
//! A store adds versions only at the top. A copy names its original, and a marker can name nothing, so it
//! is known by where it stands.
//!
//! **Invariant:** a copy is surplus only beneath another of the same original. So however many senders act
//! on however old listings, the highest copy of each is never removed.

use std::collections::{BTreeMap, BTreeSet};

/// What the second site has in one place of a key's history.
#[derive(Clone, Debug, PartialEq)]
pub enum Found {
    Marker,
    /// Of the version with this rank.
    Copy(String),
    /// Somebody else has put it.
    Foreign,
}

/// A version of the first site. Ranks sort as the versions do, and none is used twice.
#[derive(Clone, Copy)]
pub struct Wanted<'a> {
    pub rank: &'a str,
    pub is_marker: bool,
}

pub struct Plan {
    /// Where the first so many wanted versions are. The others must be appended, even those that have a copy.
    pub places: Vec<usize>,
    /// Whether a marker must be appended that the first site no longer has. A slow sender has then put a
    /// copy above it.
    pub lacks_a_cover: bool,
    /// What is to be removed once nothing need be appended.
    pub surplus: Vec<usize>,
    /// Whether each wanted version that has no place is sure never to have had one.
    pub is_only_behind: bool,
}

/// Which of `wanted` are markers that hide nothing at either site. Some stores make no such marker.
pub fn idle_markers(wanted: &[Wanted], found: &[Found]) -> Vec<bool> {
    let has_copy_in = |after: &str, before: &str| {
        found
            .iter()
            .any(|it| matches!(it, Found::Copy(it) if after < it.as_str() && it.as_str() < before))
    };
    let beneath =
        std::iter::once(Wanted { rank: "", is_marker: true }).chain(wanted.iter().copied());
    let is_idle = |(it, beneath): (&Wanted, Wanted)| {
        it.is_marker && beneath.is_marker && !has_copy_in(beneath.rank, it.rank)
    };
    wanted.iter().zip(beneath).map(is_idle).collect()
}

/// Both are oldest first.
pub fn plan(wanted: &[Wanted], found: &[Found]) -> Plan {
    let copies = found.iter().enumerate().filter_map(|(at, it)| match it {
        Found::Copy(rank) => Some((rank.as_str(), at)),
        _ => None,
    });
    let highest = BTreeMap::from_iter(copies);
    let live = BTreeSet::from_iter(wanted.iter().filter(|it| !it.is_marker).map(|it| it.rank));

    // Deletes by id do not travel, so these stay, and whatever is newer belongs above them.
    let mut orphans = highest.iter().filter(|it| !live.contains(it.0)).peekable();
    let (mut places, mut floor) = (Vec::new(), 0);
    for version in wanted {
        while let Some((_, at)) = orphans.next_if(|it| *it.0 < version.rank) {
            floor = floor.max(at + 1);
        }
        let place = match version.is_marker {
            true => (floor..found.len()).find(|&at| found[at] == Found::Marker),
            false => highest.get(version.rank).copied().filter(|&at| at >= floor),
        };
        let Some(place) = place else { break };
        places.push(place);
        floor = place + 1;
    }

    let (mut surplus, mut is_only_behind) = (Vec::new(), true);
    // A marker that has expired with all beneath it must not uncover their copies.
    let (mut has_live_beneath, mut may_go) = (false, true);
    for (at, it) in found.iter().enumerate() {
        let has_place = places.binary_search(&at).is_ok();
        match it {
            Found::Marker if has_place => {}
            Found::Marker => {
                surplus.extend(may_go.then_some(at));
                is_only_behind = false;
            }
            Found::Copy(rank) if highest[rank.as_str()] != at => {
                surplus.push(at);
                is_only_behind = false;
            }
            Found::Copy(rank) => {
                let is_live = live.contains(rank.as_str());
                has_live_beneath |= is_live;
                may_go = has_live_beneath;
                is_only_behind &= has_place || !is_live;
            }
            Found::Foreign => may_go = false,
        }
    }
    let is_repeated_above_a_marker = |top: &Found| {
        let mut from_the_first = found.iter().skip_while(|it| *it != top);
        matches!(top, Found::Copy(_)) && from_the_first.any(|it| *it == Found::Marker)
    };
    let lacks_a_cover = wanted.is_empty() && found.last().is_some_and(is_repeated_above_a_marker);
    Plan { places, lacks_a_cover, surplus, is_only_behind }
}
