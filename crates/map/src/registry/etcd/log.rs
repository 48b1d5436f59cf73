//! The log of the map, in etcd.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128;

use super::Etcd;
use super::layout::{Body, Record, decode, encode, unreadable};
use super::messages::{Compare, KeyValue, Operation, Range};
use crate::Epoch;
use crate::registry::{Entry, Error, Position, Snapshot, Tail};

/// Longer records go in blobs. Every watcher is sent every record, wanted or not.
const INLINE_BYTES: usize = 32 << 10;
/// Pieces are read one at a time, and are small, because all nodes want a blob at the same moment
/// and share etcd's network.
const PIECE_BYTES: usize = 64 << 10;
const DELTAS_PER_PAGE: i64 = 64;
/// The blob of a delta that is tried again is put so far ahead of the log, out of reach of trimming.
const KEPT_EPOCHS: u64 = 1024;
const LOSSES_REMEMBERED: usize = 4;

/// A long delta that has lost a race, and so will be tried again.
#[derive(Clone, Copy)]
pub(super) struct LostDelta {
    hash: u128,
    /// Where its blob lies, once it has one that serves for any epoch up to that.
    kept_until: Option<Position>,
}

/// The ends of the log at one revision of etcd.
pub(super) struct Bounds {
    pub revision: i64,
    base: Position,
    head: Position,
    snapshot: Record,
    snapshot_value: Bytes,
}

impl Etcd {
    pub(super) async fn found_log(
        &self,
        replacing: Option<Position>,
        snapshot: Snapshot,
    ) -> Result<(), Error> {
        let Self { client, layout, .. } = self;
        let position = snapshot.position;
        let mut operations = vec![
            Operation::put(layout.snapshot(), self.store_snapshot(&snapshot).await?),
            Operation::put(layout.base(), encode(&position)),
            Operation::put(layout.head(), encode(&position)),
            Operation::delete(layout.deltas()),
            Operation::delete(layout.reports(None)),
            self.begin_vouched_run().await?,
        ];
        operations.extend(layout.blobs_of_other_lineages(position.lineage).map(Operation::delete));
        client.transact(vec![self.head_is(replacing)], operations).await
    }

    pub(super) async fn append_delta(
        &self,
        after: Position,
        delta: Bytes,
    ) -> Result<Position, Error> {
        let head = after.after(&delta);
        if delta.len() <= INLINE_BYTES {
            return self.swap(after, head, Body::Inline(delta), None).await;
        }
        let hash = xxh3_128(&delta);
        let lost = self.lost.lock().iter().find(|lost| lost.hash == hash).copied();
        let Some(LostDelta { kept_until, .. }) = lost else {
            let outcome = self.swap(after, head, self.store(head, &delta).await?, None).await;
            self.note_loss(hash, &outcome, None);
            return outcome;
        };
        // To write the pieces takes so long that a short delta would win every race.
        let is_ahead = |it: &Position| it.lineage == head.lineage && it.epoch >= head.epoch;
        let place = match kept_until.filter(is_ahead) {
            Some(place) => place,
            None => {
                let place = Position { epoch: Epoch(head.epoch.0 + KEPT_EPOCHS), ..head };
                self.store(place, &delta).await?;
                place
            }
        };
        // A restored etcd may have lost the pieces, and still have the same head.
        let last_piece = self.layout.piece(place, hash, (delta.len() - 1) / PIECE_BYTES);
        let is_whole = Compare::exists(last_piece);
        let body = Body::KeptBlob { hash, until: place.epoch };
        let outcome = self.swap(after, head, body, Some(is_whole.clone())).await;
        let is_kept = outcome == Err(Error::Conflict)
            && self.client.transact(vec![is_whole], Vec::new()).await.is_ok();
        self.note_loss(hash, &outcome, is_kept.then_some(place));
        outcome
    }

    fn note_loss(
        &self,
        hash: u128,
        outcome: &Result<Position, Error>,
        kept_until: Option<Position>,
    ) {
        let mut lost = self.lost.lock();
        lost.retain(|lost| lost.hash != hash);
        if *outcome == Err(Error::Conflict) {
            lost.truncate(LOSSES_REMEMBERED - 1);
            lost.insert(0, LostDelta { hash, kept_until });
        }
    }

    async fn swap(
        &self,
        after: Position,
        head: Position,
        body: Body,
        condition: Option<Compare>,
    ) -> Result<Position, Error> {
        let operations = vec![
            Operation::put(self.layout.delta(head), encode(&Record { position: head, body })),
            Operation::put(self.layout.head(), encode(&head)),
        ];
        let conditions = [self.head_is(Some(after))].into_iter().chain(condition).collect();
        match self.client.try_transaction(conditions, operations).await?.verdict() {
            Err(Error::Unavailable(_)) if self.has_rival_of(head).await? => Err(Error::Conflict),
            verdict => verdict.map(|()| head),
        }
    }

    /// Whether another delta has the epoch of `position`, so that no attempt to append ours has won.
    async fn has_rival_of(&self, position: Position) -> Result<bool, Error> {
        let range = Range { key: self.layout.delta(position), ..Range::default() };
        let record = self.client.range(range).await?.pairs.first().map(decode).transpose()?;
        Ok(record.is_some_and(|it: Record| it.position != position))
    }

    pub(super) async fn compact_log(&self, snapshot: Snapshot) -> Result<(), Error> {
        let Self { client, layout, .. } = self;
        let position = snapshot.position;
        loop {
            let bounds = self.bounds().await?;
            let previous = bounds.snapshot.position;
            self.entries_after(position, &bounds).await?;
            if position.epoch <= previous.epoch {
                return Ok(());
            }
            let mut operations = vec![
                Operation::put(layout.snapshot(), self.store_snapshot(&snapshot).await?),
                Operation::put(layout.base(), encode(&previous)),
            ];
            operations.extend(layout.up_to(previous).map(Operation::delete));
            let unchanged = Compare::is(layout.snapshot(), Some(bounds.snapshot_value));
            match client.transact(vec![unchanged], operations).await {
                Err(Error::Conflict) => {}
                done => return done,
            }
        }
    }

    pub(super) async fn bounds(&self) -> Result<Bounds, Error> {
        let keys = self.layout.bounds();
        let range = Range { key: keys.start.clone(), end: keys.end, ..Range::default() };
        let reply = self.client.range(range).await?;
        match &reply.pairs[..] {
            [] => Err(Error::Empty),
            [base, head, snapshot] => Ok(Bounds {
                revision: reply.header.revision,
                base: decode(base)?,
                head: decode(head)?,
                snapshot: decode(snapshot)?,
                snapshot_value: snapshot.value.clone(),
            }),
            _ => Err(unreadable(&keys.start)),
        }
    }

    pub(super) async fn tail(
        &self,
        after: Option<Position>,
        bounds: &Bounds,
    ) -> Result<Tail, Error> {
        if let Some(after) = after
            && let Some(entries) = self.entries_after(after, bounds).await?
        {
            return Ok(Tail { snapshot: None, entries });
        }
        let position = bounds.snapshot.position;
        let map = self.load(&bounds.snapshot, bounds.revision).await?;
        let entries = self.entries_after(position, bounds).await?;
        let entries = entries.ok_or_else(|| unreadable(&self.layout.base()))?;
        Ok(Tail { snapshot: Some(Snapshot { position, map }), entries })
    }

    /// `None` if some of them have been trimmed.
    async fn entries_after(
        &self,
        after: Position,
        bounds: &Bounds,
    ) -> Result<Option<Vec<Entry>>, Error> {
        let head = bounds.head;
        if after == head {
            return Ok(Some(Vec::new()));
        }
        if after.lineage != head.lineage || after.epoch >= head.epoch {
            return Err(Error::Diverged(head));
        }
        if after.epoch < bounds.base.epoch {
            return Ok(None);
        }
        let keys = self.layout.after_delta(after)..self.layout.after_delta(head);
        let mut entries = Vec::new();
        for pair in self.client.scan(keys, bounds.revision, DELTAS_PER_PAGE).await? {
            entries.push(self.entry(&pair, bounds.revision).await?);
        }
        // The digests lead from `after` to the head only if `after` is in this log.
        let reached = entries.iter().fold(after, |position, entry| position.after(&entry.delta));
        if reached == head { Ok(Some(entries)) } else { Err(Error::Diverged(head)) }
    }

    pub(super) async fn entry(&self, pair: &KeyValue, revision: i64) -> Result<Entry, Error> {
        let record: Record = decode(pair)?;
        Ok(Entry { position: record.position, delta: self.load(&record, revision).await? })
    }

    fn head_is(&self, head: Option<Position>) -> Compare {
        Compare::is(self.layout.head(), head.as_ref().map(encode))
    }

    async fn store_snapshot(&self, Snapshot { position, map }: &Snapshot) -> Result<Bytes, Error> {
        Ok(encode(&Record { position: *position, body: self.store(*position, map).await? }))
    }

    /// Writes a blob. If its record never follows, it is swept up when the log is trimmed past it.
    async fn store(&self, position: Position, bytes: &Bytes) -> Result<Body, Error> {
        let hash = xxh3_128(bytes);
        for (index, piece) in bytes.chunks(PIECE_BYTES).enumerate() {
            let put =
                Operation::put(self.layout.piece(position, hash, index), bytes.slice_ref(piece));
            self.client.transact(Vec::new(), vec![put]).await?;
        }
        Ok(Body::Blob { hash })
    }

    async fn load(&self, record: &Record, revision: i64) -> Result<Bytes, Error> {
        let (hash, epoch) = match record.body {
            Body::Inline(ref bytes) => return Ok(bytes.clone()),
            Body::Blob { hash } => (hash, record.position.epoch),
            Body::KeptBlob { hash, until } => (hash, until),
        };
        let keys = self.layout.blob(Position { epoch, ..record.position }, hash);
        let pieces = self.client.scan(keys.clone(), revision, 1).await?;
        let bytes = pieces.iter().map(|piece| &piece.value[..]).collect::<Vec<_>>().concat();
        if xxh3_128(&bytes) == hash { Ok(bytes.into()) } else { Err(unreadable(&keys.start)) }
    }
}
