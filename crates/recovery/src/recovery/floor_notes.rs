//! What a disk remembers of its partitions' floors, in case the map forgets them.
//!
//! A member that has settled a floor has all that was born below it, or something newer. It notes
//! that floor before it drops a tombstone or takes a seat, and is then a *witness*: a value from below
//! the floor that it lacks has been deleted. The note lies on the disk that it describes, so it stays
//! true if that is rolled back. The disk takes it back before it forgets the partition.
//!
//! That holds within one history, and a version does not name its history. So a value that a witness
//! lacks is never dropped on its word. It is kept as [disputed](Version::disputed).
//!
//! An earlier release kept no such notes, but only the last rise of any floor. If a rebuild has cost
//! the map that rise, the disk *presumes* it to be the floor of each partition that it may have been in.
//! Below level 3 not every member can note that, so such a disk waits until the level is raised.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cairn_map::{Disk, DiskId, Epoch, Map, PartitionId, Synced};
use cairn_store::{Error, Handle, Key, Version};
use futures::future::try_join_all;
use parking_lot::RwLock;
use tokio::sync::OnceCell;

use super::{Catalog, DiskVow, Stamp};
use crate::floors::{Floors, may_be_below_forgotten_floor, piece_of, whole_of};
use crate::notes::{self, FloorNote, Standing};
use crate::{Node, key};

const PAGE_ENTRIES: usize = 1024;

/// The latest note on each partition, as split as they have ever been.
#[derive(Default)]
struct Table {
    partition_count: u32,
    notes: BTreeMap<PartitionId, Standing>,
    /// The number of the latest. Epochs would not do, as two histories may use the same.
    sequence: u64,
}

impl Table {
    fn split_to(&mut self, count: u32) {
        if count > self.partition_count {
            let from = std::mem::replace(&mut self.partition_count, count);
            for (id, note) in std::mem::take(&mut self.notes) {
                self.insert(from, id, note);
            }
        }
    }

    fn pieces(&self, count: u32, id: PartitionId) -> impl Iterator<Item = PartitionId> + use<> {
        (id.0..self.partition_count).step_by(count as usize).map(PartitionId)
    }

    fn insert(&mut self, count: u32, id: PartitionId, note: Standing) {
        self.split_to(count);
        self.notes.extend(self.pieces(count, id).map(|piece| (piece, note)));
    }

    fn floor(&self, piece: PartitionId) -> Epoch {
        match self.notes.get(&piece) {
            Some(
                &(Standing::Settled(floor)
                | Standing::Presumed(floor)
                | Standing::LeftAndPresumed { floor, .. }),
            ) => floor,
            _ => Epoch(0),
        }
    }

    fn is_presumed(&self, piece: PartitionId) -> bool {
        matches!(
            self.notes.get(&piece),
            Some(Standing::Presumed(_) | Standing::LeftAndPresumed { .. })
        )
    }

    /// The disk's stamp in the map when it left `piece`.
    fn left_at(&self, piece: PartitionId) -> Option<u64> {
        match *self.notes.get(&piece)? {
            Standing::Left { stamp } | Standing::LeftAndPresumed { stamp, .. } => Some(stamp),
            _ => None,
        }
    }

    /// The notes that `floors`, which are of `count` partitions, would raise.
    fn risen(
        &self,
        count: u32,
        floors: impl IntoIterator<Item = (PartitionId, Epoch)>,
        note: fn(Epoch) -> Standing,
    ) -> Vec<(PartitionId, Standing)> {
        let pieces = (floors.into_iter())
            .flat_map(|(id, floor)| self.pieces(count, id).map(move |piece| (piece, floor)));
        let risen = pieces.filter(|&(piece, floor)| self.floor(piece) < floor);
        risen.map(|(piece, floor)| (piece, note(floor))).collect()
    }

    /// Whether the disk has settled a floor of partition `id` of `map`, or has left that since `map`
    /// last heard of it. To join again it would have raised the map's stamp. `None` if no note says.
    fn is_settled(&self, map: &Map, disk: &Disk, id: PartitionId) -> Option<bool> {
        let pieces = || self.pieces(map.partition_count(), id);
        if pieces().any(|it| self.left_at(it) >= Some(disk.stamp)) {
            return Some(false);
        }
        pieces().any(|it| matches!(self.notes.get(&it), Some(Standing::Settled(_)))).then_some(true)
    }

    /// The floor of `piece`, if `map` has lost it in a rebuild or let it fall.
    fn forgotten(&self, map: &Map, piece: PartitionId) -> Option<Epoch> {
        let (id, noted) = (whole_of(map, piece), self.floor(piece));
        has_forgotten(map, id, noted).then_some(noted)
    }
}

fn has_forgotten(map: &Map, id: PartitionId, floor: Epoch) -> bool {
    let is_lower = map.partition(id).is_some_and(|it| it.floor < floor);
    (is_lower || map.has_floor_leapt_over(id, floor)) && floor < map.forgotten_floors_end(id)
}

/// The notes on one disk.
pub struct FloorNotes {
    node: Arc<Node>,
    store: Handle,
    table: OnceCell<RwLock<Table>>,
    writing: tokio::sync::Mutex<()>,
}

impl FloorNotes {
    /// Those of the disk with this `store`. They are read when they are first needed.
    pub fn new(node: Arc<Node>, store: Handle) -> Self {
        Self { node, store, table: OnceCell::new(), writing: Default::default() }
    }

    /// Notes the floors of `map` that `disk` has settled. A rebuilt map may be wrong about that, until
    /// the disk has recalled what it has left and the true members have been found or given up.
    pub async fn settle(&self, map: &Map, disk: &Disk) -> Result<(), Error> {
        let table = self.table(map.partition_count()).await?;
        let is_settled = |id| {
            map.settled_members(id).any(|it| it == disk.id)
                && !disk.rolled_back.contains(id)
                && !map.may_lack_members(id)
                && table.read().is_settled(map, disk, id) != Some(false)
        };
        let settled = map.partitions_of(disk).filter(|&(id, _)| is_settled(id));
        let floors = settled.map(|(id, partition)| (id, partition.floor)).collect();
        let (partition_count, presumed) = (map.partition_count(), BTreeSet::new());
        self.raise(Floors { partition_count, floors, presumed }).await
    }

    /// The disk must have all that was born below those of `floors` that are not presumed. None of its
    /// notes is lowered.
    pub async fn raise(&self, floors: Floors) -> Result<(), Error> {
        let Floors { partition_count: count, floors, presumed } = floors;
        let (presumed, settled): (Vec<_>, _) =
            floors.into_iter().partition(|(id, _)| presumed.contains(id));
        self.write(count, |table| {
            let mut notes = table.risen(count, presumed, Standing::Presumed);
            // That the disk has left is known, and must not give way to a guess.
            for (piece, note) in &mut notes {
                if let (Some(stamp), Standing::Presumed(floor)) = (table.left_at(*piece), *note) {
                    *note = Standing::LeftAndPresumed { stamp, floor };
                }
            }
            notes.extend(table.risen(count, settled, Standing::Settled));
            notes
        })
        .await
    }

    /// What stands in for the notes of a `disk` that an earlier release ran last: its last rise, if a
    /// rebuild may have cost `map` that, wherever it has a key or a seat.
    ///
    /// It may also have joined a partition unseen, and dropped every key of that. So the same goes for
    /// each that is in doubt, as all are from when the rise is recalled until an operator accepts them.
    pub async fn presume(&self, map: &Map, disk: DiskId) -> Result<Floors, Error> {
        let rose_at = Catalog::new(self.node.clone(), self.store.clone()).noted_floor().await?;
        let since = rose_at..map.rebuilt_at();
        // The partitions of a format-7 map do not say when their floors rose, and the next rise hides it.
        let is_known = || {
            map.has_kept_floor(rose_at)
                || map.partitions().any(|(_, it)| since.contains(&it.floor_rose_at))
        };
        let mut presumed = BTreeSet::new();
        if rose_at > Epoch(0) && !since.is_empty() && !is_known() {
            let all = BTreeSet::from_iter(map.partitions().map(|(id, _)| id));
            presumed = &all - &self.without_keys(map, all.clone()).await?;
            presumed.extend(map.disk(disk).into_iter().flat_map(|it| it.partitions.iter()));
            presumed.extend(map.doubted().filter(|&id| has_forgotten(map, id, rose_at)));
        }
        let floors = presumed.iter().map(|&id| (id, rose_at)).collect();
        Ok(Floors { partition_count: map.partition_count(), floors, presumed })
    }

    /// The same for a disk that 0.1.0 was the first to open after the rebuild, and that has not opened
    /// since. That release presumed nothing. It is too late where the survivors have been accepted.
    pub async fn presume_late(&self, map: &Map, disk: DiskId) -> Result<Option<Floors>, Error> {
        let rebuilt_at = map.rebuilt_at();
        if map.doubted().next().is_none()
            || rebuilt_at == Epoch(0)
            || !Stamp::read(&self.store).await?.was_unnoting_in(rebuilt_at)
            || DiskVow::end_of_timeline(&self.store).await?.is_some()
        {
            return Ok(None);
        }
        let (mut floors, latest) = (self.presume(map, disk).await?, Epoch(rebuilt_at.0 - 1));
        // Its note of the rise was replaced if it has dropped a tombstone since.
        if Catalog::new(self.node.clone(), self.store.clone()).noted_floor().await? > latest {
            floors.presumed = map.doubted().collect();
            floors.floors = map.doubted().map(|id| (id, latest)).collect();
        }
        let doubted = BTreeSet::from_iter(map.doubted());
        let is_open = |id| doubted.contains(&id) && !map.precedes_accepted_doubt(id, latest);
        Ok(Some(floors.within(map, is_open)))
    }

    /// Notes those `floors`. Where the disk has left, they take the place of that note until they are
    /// passed on.
    pub async fn note_late_presumptions(&self, floors: Floors, disk: &Disk) -> Result<(), Error> {
        let count = floors.partition_count;
        let left = floors.floors.clone().into_iter().filter(|it| !disk.partitions.contains(it.0));
        self.write(count, |table| table.risen(count, left, Standing::Presumed)).await?;
        self.raise(floors).await
    }

    /// Those of `partitions` of which the disk has no key.
    async fn without_keys(
        &self,
        map: &Map,
        mut partitions: BTreeSet<PartitionId>,
    ) -> Result<BTreeSet<PartitionId>, Error> {
        let mut next = Some(Key::new());
        while let Some(start) = next.filter(|_| !partitions.is_empty()) {
            let page = self.store.scan_readable(start, None, PAGE_ENTRIES).await?;
            for id in page.entries.iter().filter_map(|(key, _)| key::partition(map, key)) {
                partitions.remove(&id);
            }
            next = page.next;
        }
        Ok(partitions)
    }

    /// Comes before the rounds are recorded that make `disk` a settled member. It has not copied the
    /// tombstones below the horizon, and those that dropped them may now leave. The rounds began under
    /// `map`, and the node's map must have been refreshed since they ended.
    pub async fn inherit(&self, map: &Map, disk: DiskId, rounds: &[&Synced]) -> Result<(), Error> {
        let count = map.partition_count();
        self.write(count, |table| {
            // In its turn, or it could replace the note that a cancelled move has made it leave.
            let latest = self.node.map();
            let ids = rounds.iter().filter(|it| latest.stands(disk, it)).map(|it| it.partition);
            let floors = ids.filter_map(|id| Some((id, map.partition(id)?.floor)));
            table.risen(count, floors, Standing::Settled)
        })
        .await
    }

    /// Comes before a round is recorded by which the disk may come to count as a settled member of
    /// `partitions`. With no note and no key of one, it would seem to have left under an earlier release.
    pub async fn keep(&self, map: &Map, partitions: &[PartitionId]) -> Result<(), Error> {
        let count = map.partition_count();
        self.write(count, |table| {
            let pieces = partitions.iter().flat_map(|&id| table.pieces(count, id));
            pieces
                .filter(|it| !table.notes.contains_key(it))
                .map(|it| (it, Standing::Kept))
                .collect()
        })
        .await
    }

    /// Done when `disk` may forget the keys of `partitions`, which it is not in.
    pub async fn leave(
        &self,
        map: &Map,
        disk: &Disk,
        partitions: &BTreeSet<PartitionId>,
    ) -> Result<(), Error> {
        let (count, note) = (map.partition_count(), Standing::Left { stamp: disk.stamp });
        self.write(count, |table| {
            let pieces = partitions.iter().flat_map(|&id| table.pieces(count, id));
            pieces.filter(|it| table.notes.get(it) != Some(&note)).map(|it| (it, note)).collect()
        })
        .await
    }

    /// The partitions in which `map` takes `disk` for a settled member, though that has left them
    /// since. It has raised its stamp to `found` meanwhile. That matters with no floor too: if the true
    /// members have lost their writes, it would answer for those. An earlier doubt does not cover them.
    pub async fn left_since(
        &self,
        map: &Map,
        disk: &Disk,
        found: u64,
    ) -> Result<Vec<PartitionId>, Error> {
        let (count, mut left, mut unnoted) = (map.partition_count(), Vec::new(), BTreeSet::new());
        let table = self.table(count).await?;
        for (id, partition) in map.partitions_of(disk) {
            if map.settled_members(id).any(|it| it == disk.id) {
                let table = table.read();
                let is_noted =
                    |it| !matches!(table.notes.get(&it), None | Some(Standing::Presumed(_)));
                let has_note = table.pieces(count, id).any(is_noted);
                if table.is_settled(map, disk, id) == Some(false) {
                    left.push(id);
                } else if !has_note && found > disk.stamp && partition.floor > Epoch(0) {
                    unnoted.insert(id);
                }
            }
        }
        // An earlier release left with no note. All that shows it then is that no key is left.
        left.extend(self.without_keys(map, unnoted).await?);
        Ok(left)
    }

    /// Whether a rebuilt `map` takes `disk` for a settled member anywhere that no note bears it out.
    pub async fn is_any_unnoted(&self, map: &Map, disk: &Disk) -> Result<bool, Error> {
        let table = self.table(map.partition_count()).await?.read();
        Ok(map.partitions_of(disk).any(|(id, it)| {
            Epoch(0) < it.floor
                && it.floor < map.rebuilt_at()
                && map.settled_members(id).any(|it| it == disk.id)
                && table.is_settled(map, disk, id).is_none()
        }))
    }

    /// Whether the notes bear out that `disk` has settled partition `id` of `map`, if they say.
    pub async fn is_settled(
        &self,
        map: &Map,
        disk: &Disk,
        id: PartitionId,
    ) -> Result<Option<bool>, Error> {
        Ok(self.table(map.partition_count()).await?.read().is_settled(map, disk, id))
    }

    /// The floors that the disk has settled, and that `map` has lost in a rebuild or let fall.
    pub async fn forgotten(&self, map: &Map) -> Result<Floors, Error> {
        let table = self.table(map.partition_count()).await?.read();
        let floors = table.notes.keys().filter_map(|&it| Some((it, table.forgotten(map, it)?)));
        let floors = BTreeMap::from_iter(floors);
        let presumed = floors.keys().copied().filter(|&it| table.is_presumed(it)).collect();
        Ok(Floors { partition_count: table.partition_count, floors, presumed })
    }

    /// All the floors that the disk has settled.
    pub async fn settled(&self, map: &Map) -> Result<Floors, Error> {
        let table = self.table(map.partition_count()).await?.read();
        let settled = |(&piece, note): (_, &Standing)| match *note {
            Standing::Settled(floor) => Some((piece, floor)),
            _ => None,
        };
        let (floors, presumed) =
            (table.notes.iter().filter_map(settled).collect(), BTreeSet::new());
        Ok(Floors { partition_count: table.partition_count, floors, presumed })
    }

    /// What gives the version under which the disk is to store a copy of a value.
    pub async fn judge(&self, key: &Key, version: Version) -> Result<impl Fn() -> Version, Error> {
        let (is_old, count) = {
            let map = self.node.peek_map();
            (may_be_below_forgotten_floor(&map, key, version), map.partition_count())
        };
        let mut table = None;
        if is_old {
            let held = self.store.stat(key.clone()).await?.map(|it| it.version);
            if held < Some(version) || held == Some(version.disputed()) {
                table = Some(self.table(count).await?);
            }
        }
        Ok(move || {
            let floor = table.and_then(|table| {
                let (map, table) = (self.node.map(), table.read());
                table.forgotten(&map, piece_of(&map, table.partition_count, key)?)
            });
            match floor.is_some_and(|floor| version.born_in() < floor.0) {
                true => version.disputed(),
                false => version,
            }
        })
    }

    /// The notes, split into `count` partitions or more.
    async fn table(&self, count: u32) -> Result<&RwLock<Table>, Error> {
        let table = self.table.get_or_try_init(|| Box::pin(self.read())).await?;
        table.write().split_to(count);
        Ok(table)
    }

    async fn write(
        &self,
        count: u32,
        changes: impl FnOnce(&Table) -> Vec<(PartitionId, Standing)>,
    ) -> Result<(), Error> {
        let _turn = self.writing.lock().await;
        let table = self.table(count).await?;
        let (count, sequence, notes) = {
            let mut table = table.write();
            table.sequence += 1;
            (table.partition_count, table.sequence, changes(&table))
        };
        let write = |&(id, standing): &(PartitionId, Standing)| {
            notes::write(&self.store, &(count, id), &FloorNote { sequence, standing })
        };
        try_join_all(notes.iter().map(write)).await?;
        let mut table = table.write();
        notes.into_iter().for_each(|(id, note)| table.insert(count, id, note));
        Ok(())
    }

    async fn read(&self) -> Result<RwLock<Table>, Error> {
        read_table(&self.store).await.map(RwLock::new)
    }
}

/// The floors that a disk has settled: a value from below them that it lacks has been deleted.
pub async fn read_floors(store: &Handle) -> Result<Floors, Error> {
    let Table { partition_count, notes, .. } = read_table(store).await?;
    let settled = notes.into_iter().filter_map(|(id, note)| match note {
        Standing::Settled(floor) => Some((id, floor)),
        _ => None,
    });
    Ok(Floors { partition_count, floors: settled.collect(), presumed: BTreeSet::new() })
}

async fn read_table(store: &Handle) -> Result<Table, Error> {
    let mut notes = notes::read_all::<FloorNote>(store).await?;
    notes.sort_by_key(|(_, note)| note.sequence);
    let mut table = Table::default();
    for ((count, id), FloorNote { sequence, standing }) in notes {
        table.insert(count, id, standing);
        table.sequence = sequence;
    }
    Ok(table)
}
