//! Comparing a disk with its peers, where nothing shows which history its last writes belong to.
//!
//! Versions order the writes of one history only. So such a write may be merged only if no order has
//! to be presumed: if no member has another write under its name. Otherwise it is *contested*.

use std::collections::{BTreeMap, BTreeSet};

use cairn_map::{DiskId, Epoch, Map, PartitionId, REPLICAS};
use cairn_store::{Error, Handle, Key, Stat, Version};
use futures::future::join_all;

use super::open::{DiskOpener, OpenFailure};
use crate::key::{self, Kind};
use crate::upkeep::Host;
use crate::upkeep::anti_entropy::PAGE_ENTRIES;

/// What the members say to some writes.
#[derive(Debug, PartialEq)]
enum Comparison {
    Contested,
    Fits,
    /// It depends on these, which have not answered.
    Awaits(BTreeSet<DiskId>),
}

/// One write, and what the other members of its partition have in its register.
#[derive(Default)]
struct Evidence {
    ours: Version,
    /// If so, a look-up of one register does not show the other writes of its name.
    has_versions: bool,
    theirs: Vec<Option<Version>>,
    silent: BTreeSet<DiskId>,
    /// How many cannot be asked, as they are lost or vet their own writes.
    hidden: usize,
}

impl Evidence {
    /// The members are of the registry's history, so a write that one of them has is of that history too.
    fn judge(self) -> Comparison {
        let Self { ours, has_versions, theirs, silent, hidden } = self;
        let differs = |it: &Option<Version>| it.map_or(has_versions, |it| !it.is_same_write(ours));
        let is_contested = theirs.iter().any(differs);
        if theirs.iter().any(|&it| it >= Some(ours)) {
            Comparison::Fits
        } else if !silent.is_empty() && (is_contested || silent.len() + hidden > REPLICAS / 2) {
            // One that is silent may share it. And a later write may be on no member that has answered.
            Comparison::Awaits(silent)
        } else if is_contested {
            Comparison::Contested
        } else {
            Comparison::Fits
        }
    }
}

impl DiskOpener<'_> {
    /// Whether any write is contested that the disk with that `label` has from after `since`. It waits
    /// until enough members have answered.
    pub(super) async fn is_contested(
        &self,
        label: DiskId,
        store: &Handle,
        since: Epoch,
        map: &Map,
    ) -> Result<bool, OpenFailure> {
        tracing::debug!(path = "writes-compared", "{label} has no digest after {since}");
        loop {
            let now = self.host.node.map();
            if now.rebuilt_at() != map.rebuilt_at() {
                return Err(OpenFailure::Passing("it must be read again".into()));
            }
            match compare(self.host, (label, store), since, &now).await? {
                Comparison::Contested => return Ok(true),
                Comparison::Fits => return Ok(false),
                Comparison::Awaits(silent) => {
                    let unknown = "whether its last writes would undo later ones";
                    self.await_peers(&silent, &now, unknown).await?;
                }
            }
        }
    }
}

/// Looks up at the members what the disk has written after `since`.
async fn compare(
    host: &Host,
    (label, store): (DiskId, &Handle),
    since: Epoch,
    map: &Map,
) -> Result<Comparison, Error> {
    let (mut next, mut silent, mut awaited) = (Some(Key::new()), BTreeSet::new(), BTreeSet::new());
    while let Some(start) = next {
        let page = store.scan_readable(start, None, PAGE_ENTRIES).await?;
        let (mut writes, mut by_member) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (key, stat) in &page.entries {
            let Some(id) = partition_if_unproven(map, key, stat, since) else { continue };
            let has_versions = key::versioning(map, key).has_versions();
            let mut write = Evidence { ours: stat.version, has_versions, ..Evidence::default() };
            let seats = map.partition(id).into_iter().flat_map(|it| it.seats);
            for peer in seats.filter(|&it| it != label) {
                // One that vets its writes has been restored, and cannot speak for the registry's history.
                match map.shows(id, peer) {
                    true => by_member.entry(peer).or_default().push((writes.len(), key)),
                    false => write.hidden += 1,
                }
            }
            writes.push(write);
        }
        let answers = join_all(by_member.iter().map(|(&disk, asked)| {
            let keys = Vec::from_iter(asked.iter().map(|it| it.1.clone()));
            let is_silent = silent.contains(&disk);
            async move { if is_silent { None } else { host.look_up_at(map, disk, keys).await } }
        }))
        .await;
        for ((disk, asked), stats) in by_member.into_iter().zip(answers) {
            silent.extend(stats.is_none().then_some(disk));
            for (nth, (at, _)) in asked.into_iter().enumerate() {
                match stats.as_ref().and_then(|it| it.get(nth)) {
                    Some(stat) => writes[at].theirs.push(stat.map(|it| it.version)),
                    None => _ = writes[at].silent.insert(disk),
                }
            }
        }
        for write in writes {
            match write.judge() {
                Comparison::Contested => return Ok(Comparison::Contested),
                Comparison::Awaits(disks) => awaited.extend(disks),
                Comparison::Fits => {}
            }
        }
        next = page.next;
    }
    Ok(if awaited.is_empty() { Comparison::Fits } else { Comparison::Awaits(awaited) })
}

/// A write below the floor replaces nothing: the members that have settled that have the last word.
fn partition_if_unproven(map: &Map, key: &Key, stat: &Stat, since: Epoch) -> Option<PartitionId> {
    let (id, born) = (key::partition(map, key)?, Epoch(stat.version.born_in()));
    let is_a_value = Kind::Object.is_kind_of(key) || key::is_version(key);
    let counts = born > since && born >= map.partition(id)?.floor;
    (is_a_value && counts && !key::is_in_removed_bucket(map, key)).then_some(id)
}

#[cfg(test)]
mod tests {
    use super::Comparison::{Awaits, Contested, Fits};
    use super::*;

    #[test]
    fn a_write_is_merged_only_if_no_order_is_presumed() {
        let [lower, same, higher] = [4, 5, 6].map(|epoch| Version { epoch, ..Version::default() });
        let [lower, ours, higher] = [lower, same, higher].map(Some);
        let one = || BTreeSet::from([DiskId(2)]);
        // The answers, whether the bucket has versions, whether one is silent, and how many are hidden.
        for (theirs, has_versions, is_silent, hidden, expected) in [
            (vec![ours, ours], false, false, 0, Fits),
            (vec![None, None], false, false, 0, Fits),
            (vec![None, None], true, false, 0, Contested),
            (vec![ours, None], true, false, 0, Fits),
            (vec![lower, None], false, false, 0, Contested),
            (vec![lower, ours], false, false, 0, Fits),
            (vec![lower, higher], false, false, 0, Fits),
            (vec![lower], false, true, 0, Awaits(one())),
            (vec![ours], false, true, 0, Fits),
            (vec![None], false, true, 0, Fits),
            (vec![], false, true, 1, Awaits(one())),
            (vec![], false, false, 2, Fits),
        ] {
            let (shown, silent) =
                (format!("{theirs:?}"), if is_silent { one() } else { [].into() });
            let write = Evidence { ours: same, has_versions, theirs, silent, hidden };
            assert_eq!(write.judge(), expected, "{shown}");
        }
    }
}
