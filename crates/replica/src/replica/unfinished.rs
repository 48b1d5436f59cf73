//! The plain writes that were reserved at this voter, and that it has not seen finish.
//!
//! A conditional write has to know of those that failed (see `coordinator/failed_writes.rs`). This
//! table lets two voters tell it that there are none, so that it need not hear from the third.
//!
//! The table is in memory, so a disk that has just opened or joined a partition cannot tell. It can
//! once it has *compared* the partition with every peer, and so has whatever was left on them.
//! What it could not copy because that is damaged is entered here.
//!
//! Each version of a name is a key of its own here too. So a later put does not end an earlier one,
//! which would show again if the later one were deleted.
//!
//! A conditional write stands beneath any put that overlaps it, so the put must not pass for it by its
//! date. Whichever of the two comes here later is told of the other: the put is then marked, or the
//! conditional write waits for it.
//!
//! A full table is emptied into a filter. Until the next comparison, the disk then cannot tell of the
//! names in that filter.

mod name_filter;
mod open_claims;

use std::collections::{BTreeMap, BTreeSet};

use cairn_map::{Epoch, Map, PartitionId};
use cairn_store::{Key, Version};
use parking_lot::Mutex;

use self::name_filter::NameFilter;
use self::open_claims::OpenClaims;
use super::Handler;
use crate::message::{Reply, Response, Unfinished};
use crate::route::Route;
use crate::{Instant, VersionId, key};

/// Twice as many as the calls that may wait for one disk.
const MAX_KEYS: usize = 16_384;

/// The plain writes that have been reserved here, and not seen to end.
#[derive(Default)]
pub struct UnfinishedWrites(Mutex<Table>);

#[derive(Default)]
struct Table {
    keys: BTreeMap<Key, Entry>,
    /// The partitions of which `keys` has every write that this disk lacks and voted for.
    compared: BTreeSet<PartitionId>,
    /// The last epoch of any reservation that was dropped because the table was full.
    emptied_in: Epoch,
    /// The partitions that were among `compared` until then, and the names that were dropped.
    emptied: BTreeSet<PartitionId>,
    dropped: NameFilter,
    claims: OpenClaims,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    highest: Version,
    /// The last in which any was reserved.
    epoch: Epoch,
    /// The highest of that epoch that was not told of a claim.
    unwarned: Option<Version>,
}

impl Table {
    fn enter(&mut self, key: &[u8], version: Version, route: &Route) -> &mut Entry {
        if self.keys.len() == MAX_KEYS {
            self.empty();
        }
        self.drop_earlier_guesses(key, version);
        // The key is copied, as it may be a slice of a large message.
        let entry = self.keys.entry(Key::copy_from_slice(key)).or_default();
        entry.unwarned.take_if(|_| entry.epoch < route.epoch);
        (entry.highest, entry.epoch) = (version.max(entry.highest), route.epoch.max(entry.epoch));
        entry
    }

    fn empty(&mut self) {
        self.emptied.append(&mut self.compared);
        for (key, Entry { epoch, .. }) in std::mem::take(&mut self.keys) {
            self.emptied_in = self.emptied_in.max(epoch);
            self.dropped.insert(&key);
        }
    }

    /// Whether `keys` has every write of the name of `key` that this disk lacks and voted for.
    fn can_tell(&self, partition: PartitionId, key: &Key) -> bool {
        self.compared.contains(&partition)
            || (self.emptied.contains(&partition) && !self.dropped.may_contain(key))
    }

    /// Lets go of the filter once no partition rests on it.
    fn keep_emptied(&mut self, stays: impl Fn(&PartitionId) -> bool) {
        self.emptied.retain(stays);
        if self.emptied.is_empty() {
            self.dropped = NameFilter::default();
        }
    }

    /// Those of every register of the name at `null`.
    fn of_name(&self, null: &Key) -> impl Iterator<Item = &Entry> {
        self.keys.range(key::versions_of(null)).map(|(_, it)| it).chain(self.keys.get(null))
    }

    /// A put whose first counter was too low reserves another, and so another register. It never
    /// writes to the first.
    fn drop_earlier_guesses(&mut self, key: &[u8], version: Version) {
        if key::is_version(key) {
            self.drop_beneath(key, |earlier| earlier.writer == version.writer);
        }
    }

    fn drop_beneath(&mut self, register: &[u8], is_over: impl Fn(Version) -> bool) {
        let end = key::versions_of(&key::null_of(&Key::copy_from_slice(register))).end;
        let beneath = key::successor(register).min(end.clone())..end;
        self.keys.extract_if(beneath, |_, it| is_over(it.highest)).for_each(drop);
    }
}

impl UnfinishedWrites {
    /// Enters a write that is known to bear the mark of a race, or has none to bear.
    pub fn begin(&self, key: &[u8], version: Version, route: &Route) {
        if key::has_tracked_writes(key) {
            self.0.lock().enter(key, version, route);
        }
    }

    /// Enters a new write to a `register` of the name at `null`, and says whether that has an open claim.
    pub(super) fn begin_new(
        &self,
        (null, register): (&[u8], &[u8]),
        version: Version,
        route: &Route,
        now: Instant,
    ) -> bool {
        if !key::has_tracked_writes(register) {
            return false;
        }
        let mut table = self.0.lock();
        let is_warned = table.claims.contains(null, now);
        let entry = table.enter(register, version, route);
        entry.unwarned = entry.unwarned.max((!is_warned).then_some(version));
        is_warned
    }

    /// Notes a ballot on the name at `null`, and says whether a put may be under way that knows of none.
    /// One of an earlier epoch can only be sent again, and is then marked.
    pub(super) fn open_claim(&self, null: &Key, counter: u64, route: &Route, now: Instant) -> bool {
        let mut table = self.0.lock();
        table.claims.open(null, counter, now);
        table.emptied_in >= route.epoch
            || table.of_name(null).any(|it| it.unwarned.is_some() && it.epoch >= route.epoch)
    }

    /// The claim at `key`, if it is one, is freed by a tombstone of this version.
    pub(super) fn close_claim(&self, key: &Key, version: Version, now: Instant) {
        if key::Kind::Claim.is_kind_of(key) {
            self.0.lock().claims.close(&key::as_kind(key, key::Kind::Object), version.counter, now);
        }
    }

    /// The highest write of the name at `null` that is not of the writer of `own`.
    pub(super) fn highest_rival(&self, null: &Key, own: Option<Version>) -> Option<Version> {
        let table = self.0.lock();
        if table.keys.is_empty() || !key::Kind::Object.is_kind_of(null) {
            return None;
        }
        let writes = table.of_name(null).map(|it| it.highest);
        writes.filter(|it| own.is_none_or(|own| own.writer != it.writer)).max()
    }

    /// This disk durably has `version` or a higher one.
    pub fn finish(&self, key: &[u8], version: Version) {
        let mut table = self.0.lock();
        match table.keys.get_mut(key) {
            Some(entry) if entry.highest <= version => _ = table.keys.remove(key),
            Some(entry) => _ = entry.unwarned.take_if(|it| *it <= version),
            None => {}
        }
        table.drop_earlier_guesses(key, version);
    }

    /// What a simulation does in place of [`cairn_map::Rule::RememberEveryPut`].
    pub(super) fn forget_beneath(&self, register: &[u8]) {
        self.0.lock().drop_beneath(register, |_| true);
    }

    /// Whether comparing the partition in `epoch` would let this disk tell, where now it cannot.
    pub fn awaits_comparison(&self, id: PartitionId, epoch: Epoch) -> bool {
        let table = self.0.lock();
        !table.compared.contains(&id) && table.emptied_in < epoch
    }

    /// Whether a partition must leave `epoch` before a comparison is of any use.
    pub fn overflowed_in(&self, epoch: Epoch) -> bool {
        self.0.lock().emptied_in >= epoch
    }

    /// The partitions with writes that can no longer arrive, which a comparison would settle. That
    /// is worth its cost only when the table is filling up, as the next write of a key settles it too;
    /// or for a version with an id, which has no next write.
    pub fn fenced_off(&self, map: &Map) -> BTreeSet<PartitionId> {
        let table = self.0.lock();
        let is_filling = table.keys.len() >= MAX_KEYS / 2;
        let due = table.keys.iter().filter(|(key, _)| is_filling || key::is_version(key));
        due.filter_map(|(key, it)| fenced_in(map, key, it.epoch)).collect()
    }

    /// This disk has copied all that its peers had of `partitions`, in their epochs under `map`.
    pub fn note_comparison(&self, map: &Map, partitions: &BTreeSet<PartitionId>) {
        let mut table = self.0.lock();
        table.keys.retain(|key, it| {
            fenced_in(map, key, it.epoch).is_none_or(|id| !partitions.contains(&id))
        });
        let emptied_in = table.emptied_in;
        let is_later =
            |id: &&PartitionId| map.members(**id).is_some_and(|it| it.epoch > emptied_in);
        let compared = BTreeSet::from_iter(partitions.iter().filter(is_later));
        table.keep_emptied(|id| !compared.contains(id));
        table.compared.extend(compared);
    }

    /// This disk has left `partitions`, and will not hear of their writes.
    pub fn leave(&self, partitions: impl IntoIterator<Item = PartitionId>) {
        let (left, mut table) = (BTreeSet::from_iter(partitions), self.0.lock());
        left.iter().for_each(|id| _ = table.compared.remove(id));
        table.keep_emptied(|id| !left.contains(id));
    }
}

/// The partition of `key`, if it has left `epoch` behind.
fn fenced_in(map: &Map, key: &[u8], epoch: Epoch) -> Option<PartitionId> {
    key::partition(map, key).filter(|&id| map.members(id).is_some_and(|it| it.epoch > epoch))
}

impl Handler<'_> {
    /// The table is read before the index, so that a write which finishes meanwhile shows in one.
    pub async fn unfinished(&self, key: Key) -> Response {
        let look = |route: &Route| {
            let table = self.replica.unfinished.0.lock();
            let Entry { highest, epoch, .. } = table.keys.get(&key).copied().unwrap_or_default();
            let in_flight = if epoch < route.epoch { Version::default() } else { highest };
            let elsewhere = table.can_tell(route.partition, &key).then_some(highest);
            let has_versions = route.versioning.has_versions() && !key::is_version(&key);
            let versions = has_versions.then(|| table.keys.range(key::versions_of(&key)));
            let versions: Vec<VersionId> =
                versions.into_iter().flatten().map(|(it, _)| key::version_id(it)).collect();
            (elsewhere, (table.emptied_in < route.epoch).then_some(in_flight), versions)
        };
        let (elsewhere, in_flight, versions) = self.admit(&key, look).await?;
        let stat = self.attest(&key).await?;
        // It may have come as a copy, and no later write of its register would end it.
        if let Some(stat) = stat.filter(|_| key::is_version(&key)) {
            self.replica.unfinished.finish(&key, stat.version);
        }
        Ok(Reply::Unfinished(Box::new(Unfinished { stat, elsewhere, in_flight }), versions))
    }
}
