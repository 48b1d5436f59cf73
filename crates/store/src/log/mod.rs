//! The log: new chunks and index updates, appended together in chained batches.
//!
//! An update rides behind its chunks in the same stream. No barrier separates them, because
//! recovery accepts a batch only if it is whole and so are all before it.

mod batch;
mod replay;

use std::collections::VecDeque;

use cairn_disk::{Activity, Buffer, Priority};

pub use self::batch::{FRAME_BYTES, Frame, Position, Record, Section};
pub use self::replay::{Replayed, replay};
use crate::chunk::{Chunk, Slot};
use crate::extent::Role;
use crate::medium::Medium;
use crate::place::{ExtentId, Place};
use crate::scheduler::Dependency;
use crate::{Block, Config, Edge, codec};

/// The batch that is still taking appends.
struct Open {
    blocks: Vec<(Slot, Block)>,
    chunk_bytes: u32,
    records: Vec<u8>,
    /// A promise, kept when the batch is submitted.
    dependency: Dependency,
}

/// What ends when a batch is submitted.
#[derive(PartialEq, Eq)]
enum Ending {
    Batch,
    /// Nothing more will be written to the batch's extent.
    Extent,
}

/// The log's writing end. Callers make sure that a free extent is there before they append.
pub struct Log {
    position: Position,
    open: Option<Open>,
    /// The records of the last batch submitted.
    echo: Vec<u8>,
    /// Batches submitted and not yet durable, oldest first.
    submitted: VecDeque<Dependency>,
    /// The last batch that was submitted because somebody was waiting for it.
    committing: Dependency,
    /// The highest batch that a later one confirms.
    confirmed_through: u64,
    /// The highest batch that one should.
    unconfirmed_through: u64,
    /// Promises of a durable batch that confirms the given one, oldest first.
    awaiting_confirm: VecDeque<(u64, Dependency)>,
    /// The extents filled since the last checkpoint began.
    filled: Vec<ExtentId>,
    /// The bytes written since then.
    grown_bytes: u64,
    /// And since the disk was opened.
    pub written_bytes: u64,
    /// The chunks that have gone to the extent being written, in this opening.
    pub head_chunks: u32,
    batch_bytes: u32,
}

impl Log {
    /// Goes on from `position`, having `filled` extents since the last checkpoint.
    pub fn new(position: Position, filled: Vec<ExtentId>, config: &Config) -> Self {
        Self {
            position,
            open: None,
            echo: Vec::new(),
            submitted: VecDeque::new(),
            committing: Dependency::NONE,
            confirmed_through: 0,
            unconfirmed_through: 0,
            awaiting_confirm: VecDeque::new(),
            filled,
            grown_bytes: 0,
            written_bytes: 0,
            head_chunks: 0,
            batch_bytes: config.batch_bytes,
        }
    }

    /// The highest batch that is durable.
    pub fn durable_through(&self) -> u64 {
        self.position.sequence - 1 - self.submitted.len() as u64
    }

    /// The number of the batch that is taking appends.
    pub fn open_batch(&self) -> u64 {
        self.position.sequence
    }

    /// Everything appended so far.
    pub fn dependency(&self) -> Dependency {
        let open = self.open.as_ref().map(|open| open.dependency);
        open.or(self.submitted.back().copied()).unwrap_or(Dependency::NONE)
    }

    pub fn grown_bytes(&self) -> u64 {
        self.grown_bytes
    }

    pub fn filled(&self) -> &[ExtentId] {
        &self.filled
    }

    /// Where the next batch goes.
    pub fn head(&self) -> Place {
        self.position.place
    }

    /// The extent being written and those in line.
    pub fn extents(&self) -> [ExtentId; 3] {
        self.position.extents()
    }

    /// Appends a chunk of `body`, whose blocks are full but for the last, and `metadata`.
    pub fn append_chunk<R>(
        &mut self,
        medium: &mut Medium<R>,
        body: impl IntoIterator<Item = Block>,
        body_bytes: u32,
        metadata: Option<Block>,
        nonce: u32,
    ) -> Chunk {
        let geometry = medium.geometry;
        let mut chunk = Chunk::new(self.position.place, body_bytes, metadata.as_ref(), nonce);
        let footprint = chunk.footprint(&geometry);
        let (start, open) = self.make_room(medium, footprint);
        chunk.place = start.plus(FRAME_BYTES + open.chunk_bytes);
        open.blocks.extend(chunk.slots(&geometry).zip(body.into_iter().chain(metadata)));
        open.chunk_bytes += footprint;
        self.head_chunks += 1;
        chunk
    }

    pub fn append_record<R>(&mut self, medium: &mut Medium<R>, record: &Record) -> Dependency {
        self.append_records(medium, [record].into_iter())
    }

    /// They all join one batch.
    pub fn append_records<'a, R>(
        &mut self,
        medium: &mut Medium<R>,
        records: impl Iterator<Item = &'a Record<'a>> + Clone,
    ) -> Dependency {
        let bytes: usize = records.clone().map(codec::encoded_len).sum();
        let (_, open) = self.make_room(medium, bytes as u32);
        records.for_each(|record| codec::append(record, &mut open.records));
        let dependency = open.dependency;
        self.unconfirmed_through = self.position.sequence;
        dependency
    }

    /// Durable once a later batch confirms everything appended so far. From then on, recovery
    /// cannot mistake rot in it for a torn tail, and so will never go back on it.
    pub fn confirmed<R>(&mut self, medium: &mut Medium<R>) -> Dependency {
        let through = self.position.sequence - u64::from(self.open.is_none());
        self.unconfirmed_through = self.unconfirmed_through.max(through);
        match self.awaiting_confirm.back() {
            Some(&(awaited, promise)) if awaited == through => promise,
            _ => {
                let promise = medium.scheduler.promise();
                self.awaiting_confirm.push_back((through, promise));
                promise
            }
        }
    }

    /// Takes the next step towards confirming all records, with an empty batch if no other
    /// comes. Returns whether none are left.
    pub fn confirm<R>(&mut self, medium: &mut Medium<R>) -> bool {
        if self.confirmed_through >= self.unconfirmed_through && self.awaiting_confirm.is_empty() {
            medium.scheduler.want(self.dependency());
            return true;
        }
        if self.submitted.is_empty() && medium.extents.free_count() > 0 {
            self.make_room(medium, 0);
        }
        medium.scheduler.want(self.dependency());
        false
    }

    /// Notes which batches have become durable.
    pub fn settle<R>(&mut self, medium: &Medium<R>) {
        while self.submitted.pop_front_if(|batch| medium.scheduler.is_durable(*batch)).is_some() {}
    }

    /// Group commit: submits the open batch if somebody waits for it, the last such is durable, and
    /// the disk is ready to write it.
    pub fn commit<R>(&mut self, medium: &mut Medium<R>) {
        let Some(open) = &self.open else { return };
        if !medium.scheduler.is_wanted(open.dependency) {
            return;
        }
        let is_on_flash = medium.extents.is_flash(self.position.place.extent);
        if !is_on_flash {
            medium.scheduler.await_batch(open.chunk_bytes.into());
        }
        if medium.scheduler.is_durable(self.committing)
            && (is_on_flash || medium.scheduler.may_commit())
        {
            self.committing = open.dependency;
            self.submit(medium, Ending::Batch);
        }
    }

    /// Cuts the log for a checkpoint. Returns where replay would start, and the extents before it.
    pub fn cut<R>(&mut self, medium: &mut Medium<R>) -> (Position, Vec<ExtentId>) {
        self.submit(medium, Ending::Batch);
        self.grown_bytes = 0;
        (self.position, std::mem::take(&mut self.filled))
    }

    /// Leaves the rest of the extent unused. The next one is sure to get a frame, which names those
    /// after it. Recovery allows for this only while the superblock names a flash area.
    pub fn skip<R>(&mut self, medium: &mut Medium<R>) {
        self.submit(medium, Ending::Batch);
        self.enter_next_extent(medium);
        self.make_room(medium, 0);
    }

    fn enter_next_extent<R>(&mut self, medium: &mut Medium<R>) {
        let [filled, next, after] = self.position.extents();
        let last = medium.extents.allocate(Role::Log).expect("appenders check for room");
        self.filled.push(filled);
        self.position.place = Place::start_of(next);
        self.position.upcoming = [after, last];
        self.head_chunks = 0;
        medium.extents.keep_for_log(self.extents());
    }

    /// An open batch with room for `bytes` more, and where it starts.
    fn make_room<R>(&mut self, medium: &mut Medium<R>, bytes: u32) -> (Place, &mut Open) {
        let extent_bytes = medium.geometry.extent_bytes;
        let fits = |log: &Self, contents: u32| {
            log.position.place.offset + FRAME_BYTES + log.echo.len() as u32 + contents
                <= extent_bytes
        };
        if let Some(open) = &self.open {
            let contents = open.chunk_bytes + open.records.len() as u32 + bytes;
            if !fits(self, contents) {
                self.submit(medium, Ending::Extent);
            } else if contents > self.batch_bytes {
                self.submit(medium, Ending::Batch);
            }
        }
        if self.open.is_none() && !fits(self, bytes) {
            self.enter_next_extent(medium);
        }
        let open = self.open.get_or_insert_with(|| Open {
            blocks: Vec::new(),
            chunk_bytes: 0,
            records: Vec::new(),
            dependency: medium.scheduler.promise(),
        });
        (self.position.place, open)
    }

    fn submit<R>(&mut self, medium: &mut Medium<R>, ending: Ending) {
        let Some(open) = self.open.take() else { return };
        let Position { salt, place, upcoming, sequence, chain } = self.position;
        let used = FRAME_BYTES + open.chunk_bytes + (self.echo.len() + open.records.len()) as u32;
        let padded = medium.geometry.round_up(used);

        // To write on to where the next batch starts is quicker than to seek there.
        let bridges = ending == Ending::Extent
            && medium.scheduler.seeks()
            && !medium.extents.is_flash(upcoming[0])
            && upcoming[0].0 == place.extent.0 + 1;
        let written_bytes =
            if bridges { medium.geometry.extent_bytes - place.offset } else { padded };

        let mut batch = Buffer::for_writing(written_bytes as usize);
        batch.resize(FRAME_BYTES as usize);
        open.blocks.iter().for_each(|(slot, block)| slot.store(block, &mut batch));
        let sections = [&batch[FRAME_BYTES as usize..], &self.echo, &open.records].map(Section::of);
        batch.extend_from_slice(&self.echo);
        batch.extend_from_slice(&open.records);
        batch.resize(padded as usize);
        let confirms_through = self.durable_through();
        let frame = Frame { sequence, confirms_through, previous: chain, upcoming, sections };
        let chain = frame.encode(&mut batch, salt, place);
        batch.resize(written_bytes as usize);

        let (batch, priority) = (batch.freeze(), Priority::Foreground);
        let written = medium.write(place, batch, priority, Activity::Commit, Dependency::NONE);
        let earlier = medium.scheduler.edge(Edge::BatchBeforeBatch, self.dependency());
        medium.scheduler.keep(open.dependency, &[earlier, written]);
        while let Some((_, promise)) =
            self.awaiting_confirm.pop_front_if(|(awaited, _)| *awaited <= confirms_through)
        {
            medium.scheduler.keep(promise, &[open.dependency]);
        }

        self.submitted.push_back(open.dependency);
        self.confirmed_through = confirms_through;
        self.echo = open.records;
        self.grown_bytes += u64::from(padded);
        self.written_bytes += u64::from(written_bytes);
        self.position =
            Position { place: place.plus(padded), sequence: sequence + 1, chain, ..self.position };
    }
}
