//! A disk's own copy of its node's [vow](super::vows), and the [`Timeline`] that leads up to it.
//!
//! If the registry and the nodes' folders all go back, only the disks that have a write can tell that
//! the epoch which it rests on is missing. So a disk keeps the latest such epoch, and opens under no map
//! that lacks it. A rebuilt map stands in for every history, and then the timeline shows whether the
//! disk's writes may be merged with those of the others.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use cairn_map::{Epoch, Landmark, Map, Rule, Timeline};
use cairn_store::{Error, Handle};
use futures::future::{try_join, try_join_all};
use tokio::sync::Mutex;

use crate::message::Refusal;
use crate::notes::{self, TimelineBlock, TimelineOpening, TimelineSkip, Vow};
use crate::{Node, key};

/// The timeline takes a fiftieth of a disk at most. From 32 MiB on, it keeps as many as a map does.
const CAPACITY_BYTES_PER_SLOT: u64 = 8 * 1024;

/// How far the vow on one disk is known to go.
#[derive(Default)]
pub struct DiskVow {
    flushed: AtomicU64,
    flushing: Mutex<()>,
}

impl DiskVow {
    /// What the disk with this `store` has vowed to.
    pub async fn read(store: &Handle) -> Result<Landmark, Error> {
        Ok(Vow::read(store).await?.landmark)
    }

    /// Runs `write`, and is done when the disk will also open under no map that lacks `basis`.
    pub async fn raise_with<T>(
        &self,
        store: &Handle,
        node: &Arc<Node>,
        basis: Landmark,
        write: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        if self.covers(basis) || !node.peek_map().obeys(Rule::Vows) {
            return write.await;
        }
        // Two flushes in a row would put a slow disk on record as behind.
        let both = try_join(self.raise(store, node, basis), write);
        Ok(Box::pin(store.with_one_flush(both)).await?.1)
    }

    fn covers(&self, basis: Landmark) -> bool {
        self.flushed.load(SeqCst) >= basis.epoch.0
    }

    async fn raise(
        &self,
        store: &Handle,
        node: &Arc<Node>,
        basis: Landmark,
    ) -> Result<(), Refusal> {
        node.catch_up(basis.epoch).await;
        let _turn = self.flushing.lock().await;
        if !self.covers(basis) {
            let (head, map) = (Vow::read(store).await?, node.map());
            // Only an opening takes a disk into a rebuilt map.
            if !map.has_passed(basis) || head.landmark.epoch < map.rebuilt_at() {
                return Err(Refusal::Unreachable);
            }
            head.advance(store, &map, basis.epoch).await?;
            self.flushed.store(basis.epoch.0, SeqCst);
        }
        Ok(())
    }

    /// Raises it to the epoch of `map`, which must have admitted the disk.
    pub async fn raise_to(store: &Handle, map: &Map) -> Result<(), Error> {
        Vow::read(store).await?.advance(store, map, map.epoch()).await
    }

    /// Where the disk's timeline ends, if it has one. Earlier releases kept none.
    pub async fn end_of_timeline(store: &Handle) -> Result<Option<Landmark>, Error> {
        let Vow { landmark, blocks } = Vow::read(store).await?;
        Ok((blocks > 0).then_some(landmark))
    }

    /// The last epoch in what can be read of the timeline, for a disk whose vow cannot be read.
    pub async fn last_readable(store: &Handle) -> Result<Landmark, Error> {
        let blocks = notes::read_all::<TimelineBlock>(store).await?.into_iter().map(|it| it.1);
        let end = |TimelineBlock { last, digests }| {
            Landmark::from_bits(last, digests[(last.0 % Timeline::BLOCK_EPOCHS) as usize].into())
        };
        Ok(blocks.max_by_key(|it| it.last).map(end).unwrap_or_default())
    }

    /// The disk's timeline, if it has one. [`Error::Unknown`] if a lost leaf may have had part of it.
    pub async fn timeline(store: &Handle) -> Result<Option<Timeline>, Error> {
        let Some(vow) = Self::end_of_timeline(store).await? else { return Ok(None) };
        // Unlike the reads below, this does not pass over a lost leaf.
        let prefix = key::local(b"timeline/");
        let mut next = Some(prefix.clone());
        while let Some(start) = next {
            let limit = Timeline::MAX_NOTES as usize;
            next = store.scan(start, Some(key::beyond(&prefix)), limit).await?.next;
        }
        let mut timeline = Timeline::default();
        for (start, TimelineSkip { end }) in notes::read_all(store).await? {
            timeline.skips.push(Epoch(start)..end);
        }
        for (_, TimelineBlock { last, digests }) in notes::read_all(store).await? {
            timeline.digests.insert(Timeline::block_of(last), digests);
        }
        for (_, TimelineOpening { number, at }) in notes::read_all(store).await? {
            timeline.openings.insert(number, at);
        }
        timeline.last = vow.epoch;
        timeline.insert(vow);
        Ok(Some(timeline))
    }
}

/// The timeline of a disk that no node runs, if it has one. [`Error::Unknown`] if part of it is lost.
pub async fn read_timeline(store: &Handle) -> Result<Option<Timeline>, Error> {
    DiskVow::timeline(store).await
}

impl Vow {
    async fn read(store: &Handle) -> Result<Self, Error> {
        Ok(notes::read(store).await?.unwrap_or_default())
    }

    /// Goes on to `epoch` of `map`. Two callers at once write the same notes, and the higher ones win.
    async fn advance(self, store: &Handle, map: &Map, epoch: Epoch) -> Result<(), Error> {
        let known = if self.blocks == 0 { Epoch(0) } else { self.landmark.epoch };
        if epoch <= known {
            return Ok(());
        }
        let Timeline { skips, digests, openings, .. } = map.timeline(known, epoch);
        let (mut written, mut blocks) = (Vec::new(), self.blocks);
        let slots =
            (store.stats().capacity_bytes / CAPACITY_BYTES_PER_SLOT).clamp(1, Timeline::MAX_NOTES);
        let surplus = digests.len().saturating_sub(slots as usize);
        for (first, digests) in digests.into_iter().skip(surplus) {
            blocks += u64::from(blocks == 0 || first > known);
            let last = epoch.min(Epoch(first.0 + Timeline::BLOCK_EPOCHS - 1));
            written.push((blocks % slots, TimelineBlock { last, digests }));
        }
        let openings = openings.into_iter().rev().take(slots as usize).rev();
        let vow = Self { landmark: map.landmark(epoch), blocks: blocks.max(1) };
        // The vow goes first. Notes that outlasted it could be of a history that the disk then leaves.
        let mut writes = vec![notes::write(store, &(), &vow)];
        let skip =
            |it: &Range<Epoch>| notes::write(store, &it.start.0, &TimelineSkip { end: it.end });
        writes.extend(skips.iter().map(skip));
        writes.extend(written.iter().map(|(slot, block)| notes::write(store, slot, block)));
        writes.extend(openings.map(|(number, at)| {
            notes::write(store, &(number % slots), &TimelineOpening { number, at })
        }));
        try_join_all(writes).await?;
        Ok(())
    }
}
