//! Checkpoints, which bound what recovery replays. Opening and closing are checkpoints too.
//!
//! ```text
//! the log so far ──┐
//! the new run ─────┼─> first superblock area ─> second area ─> resets of what it replaced
//! the manifest ────┤
//! a flash label ───┘
//! ```

use std::collections::BTreeSet;

use cairn_disk::{Activity, Priority};

use super::operation::Reply;
use super::space::Need;
use super::walks::Job;
use super::{Medium, Outcome, Output, Phase, Store};
use crate::extent::Role;
use crate::flash::FlashState;
use crate::flash_label::AreaLabel;
use crate::index::{Mirrored, Run, RunBuilder};
use crate::place::ExtentId;
use crate::scheduler::Dependency;
use crate::summary::Summary;
use crate::superblock::{self, ExtentSet, Manifest, Superblock};
use crate::{Edge, Error, Label, Opened, codec};

struct Checkpoint {
    /// The state at the cut, all but the runs and the summary.
    manifest: Manifest,
    /// At the cut too, until it has been written.
    summary: Option<Summary>,
    /// And this.
    flash: FlashState,
    /// The log up to the cut.
    logged: Dependency,
    builder: RunBuilder,
    /// A promise of the superblock, durable in both areas.
    published: Dependency,
    superblock_written: bool,
    replies: Vec<Reply<()>>,
}

pub struct Checkpoints {
    running: Option<Checkpoint>,
    /// Set if another should follow, with those who wait for it.
    next: Option<Vec<Reply<()>>>,
    /// The promise of the next one's superblock, if a reset waits for that.
    awaited: Option<Dependency>,
    /// What must be durable before the first begins.
    settled: Dependency,
    label: Label,
    openings: u64,
    generation: u64,
    completed: u64,
    closer: Option<Reply<u64>>,
    /// In this opening. From then on the log must say what each write replaces.
    pub have_kept_a_summary: bool,
}

impl Checkpoints {
    pub fn new(opened: &Opened, generation: u64, settled: Dependency) -> Self {
        let (label, openings) = (opened.label, opened.openings);
        Self {
            running: None,
            next: None,
            awaited: None,
            settled,
            label,
            openings,
            generation,
            completed: 0,
            closer: None,
            have_kept_a_summary: false,
        }
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Until a superblock with this opening's salt is durable, nothing may be appended to the log.
    pub fn has_opened(&self) -> bool {
        self.completed > 0
    }

    pub fn request(&mut self) -> &mut Vec<Reply<()>> {
        self.next.get_or_insert_default()
    }

    /// Durable with the superblock of the next one to begin. This does not ask for one.
    pub fn await_next(&mut self, medium: &mut Medium) -> Dependency {
        *self.awaited.get_or_insert_with(|| medium.scheduler.promise())
    }

    pub fn is_awaited(&self) -> bool {
        self.awaited.is_some()
    }

    /// How much of its run the one that is under way has written.
    pub fn stored_bytes(&self) -> u64 {
        self.running.as_ref().map_or(0, |running| running.builder.run.bytes)
    }

    pub fn builder(&mut self) -> &mut RunBuilder {
        &mut self.running.as_mut().expect("a checkpoint outlives its walk").builder
    }

    pub fn abandon(&mut self) {
        (self.running, self.next, self.closer) = (None, None, None);
    }
}

impl Store {
    pub fn checkpoint(&mut self) -> Outcome<()> {
        self.when_running(|store, reply| store.checkpoints.request().push(reply))
    }

    /// Finishes the writes that have been submitted, and stops. Gives the final flush count.
    pub fn close(&mut self) -> Outcome<u64> {
        self.when_running(|store, reply| {
            store.phase = Phase::Draining;
            store.checkpoints.closer = Some(reply);
        })
    }

    /// Returns whether a checkpoint began or ended.
    pub(super) fn advance_checkpoint(&mut self) -> bool {
        if self.checkpoints.is_running() {
            self.write_superblock();
            if self.checkpoint_priority() == Priority::Foreground {
                let published = self.checkpoints.running.iter().map(|running| running.published);
                published.for_each(|published| self.medium.scheduler.hurry(published));
            }
            return self.end_checkpoint();
        }
        let due = self.checkpoints.next.is_some()
            || self.index.memtable.bytes() >= self.config.memtable_bytes
            || self.log.grown_bytes() >= self.config.checkpoint_bytes
            || self.is_checkpoint_due_for_flash();
        match self.phase {
            Phase::Draining if !self.queues.has_writes() => {
                self.phase = Phase::Closing;
                self.stop_background_work();
            }
            Phase::Running | Phase::Draining if due => {}
            Phase::Closing if self.medium.scheduler.is_idle() => {
                if let Some(closer) = self.checkpoints.closer.take() {
                    let flush_count = self.log.durable_through();
                    self.outputs.push_back(Output::Answer(Box::new(move || {
                        drop(closer.send(Ok(flush_count)))
                    })));
                    self.outputs.push_back(Output::Stopped(Error::Closed));
                }
                return false;
            }
            _ => return false,
        }
        let settled = self.medium.scheduler.is_durable(self.checkpoints.settled);
        settled.then(|| self.begin_checkpoint()).is_some()
    }

    fn begin_checkpoint(&mut self) {
        let (log, filled) = self.log.cut(&mut self.medium);
        let published = self.checkpoints.await_next(&mut self.medium);
        (self.checkpoints.awaited, self.flash.uncovered_ticks) = (None, 0);
        for extent in filled {
            self.medium.extents.close(extent, published);
            self.medium.extents.weigh(extent, self.medium.geometry.padded_below_bytes());
        }
        let (mut split, extents) = (ExtentSet::default(), &self.medium.extents);
        extents.iter().for_each(|(id, _)| split.set(id, extents.counts_as_split(id)));
        let manifest = Manifest {
            openings: self.checkpoints.openings,
            closed: self.phase == Phase::Closing,
            log,
            gc_head: self.gc.logged_head,
            tally: self.index.tally,
            usages: self.medium.extents.iter().map(|(_, extent)| extent.usage).collect(),
            runs: Vec::new(),
            scrubbed_to: self.scrub.save_place(),
            split,
            summary: Vec::new(),
        };
        self.index.frozen = Some(std::mem::take(&mut self.index.memtable));
        let run = Run::new(self.index.next_run_id(), self.medium.extents.clock);
        let summary = self.summary_to_keep();
        self.checkpoints.have_kept_a_summary |= summary.is_some();
        self.checkpoints.running = Some(Checkpoint {
            manifest,
            summary,
            flash: self.flash.state,
            logged: self.log.dependency(),
            builder: RunBuilder::new(run, self.config.leaf_bytes),
            published,
            superblock_written: false,
            replies: self.checkpoints.next.take().unwrap_or_default(),
        });
        self.walks.start(Job::Checkpoint);
    }

    /// Writes what there is of the run and, once that is all of it, the manifest and the
    /// superblock. Gives up, to be called again, if there is no free extent.
    fn write_superblock(&mut self) -> Option<()> {
        let (reserve, priority) = (self.reserve_for(Need::Record), self.checkpoint_priority());
        let Self { checkpoints, medium, index, index_stream, .. } = self;
        let checkpoint =
            checkpoints.running.as_mut().filter(|running| !running.superblock_written)?;
        index_stream.priority = priority;
        checkpoint.builder.store(index_stream, medium, &mut index.cache, 0)?;
        checkpoint.builder.finished.then_some(())?;
        if let Some(Summary(bytes)) = checkpoint.summary.take()
            && medium.extents.free_count() > reserve
        {
            let pieces = bytes.chunks(medium.geometry.piece_bytes() as usize);
            let pieces = pieces.map(|piece| index_stream.append(medium, piece, reserve));
            checkpoint.manifest.summary = pieces.collect::<Option<_>>().unwrap_or_default();
        }

        let new_run = Some(&checkpoint.builder.run).filter(|run| !run.leaves.is_empty());
        let runs: Vec<_> = new_run.into_iter().chain(index.runs.iter().map(|run| &**run)).collect();
        checkpoint.manifest.runs = runs.iter().map(|run| run.directory.clone()).collect();
        let manifest: Vec<Mirrored> = codec::encode(&checkpoint.manifest)
            .chunks(medium.geometry.piece_bytes() as usize)
            .map(|piece| index_stream.append(medium, piece, 0))
            .collect::<Option<_>>()?;
        let named = runs.iter().flat_map(|run| run.extents.iter().copied());
        let named: BTreeSet<ExtentId> = named
            .chain(
                manifest.iter().chain(&checkpoint.manifest.summary).map(|piece| piece.place.extent),
            )
            .chain(self.compactions.extents_in_use())
            .collect();

        let written = index_stream.write_out(medium);
        let scheduler = &mut medium.scheduler;
        let abandoned = scheduler
            .edge(Edge::AbandonedCompactionBeforeSuperblock, self.compactions.abandoned_writes);
        let written = scheduler.and(scheduler.edge(Edge::RunBeforeSuperblock, written), abandoned);
        let ready =
            scheduler.and(written, scheduler.edge(Edge::LogBeforeSuperblock, checkpoint.logged));

        checkpoints.generation += 1;
        let (label, geometry, generation) =
            (checkpoints.label, medium.geometry, checkpoints.generation);
        let (flash, salt, mut ready) = (checkpoint.flash, checkpoint.manifest.log.salt, ready);
        if let Some(area) = flash.area {
            let bytes = AreaLabel { disk: label, area, generation, salt }.encode_area();
            let offsets = area.label_offsets(&geometry);
            let labelled = offsets.into_iter().fold(checkpoint.logged, |after, offset| {
                scheduler.write(offset, bytes.clone(), Priority::Background, Activity::Index, after)
            });
            ready = scheduler.and(ready, scheduler.edge(Edge::LabelBeforeSuperblock, labelled));
        }
        let area = Superblock { label, geometry, generation, manifest, flash }.encode_area();
        let [first, second] = superblock::area_offsets(geometry.disk_bytes);
        let first = scheduler.write(first, area.clone(), priority, Activity::Index, ready);
        let after = if scheduler.keeps(Edge::SuperblockBeforeSuperblock) { first } else { ready };
        let second = scheduler.write(second, area, priority, Activity::Index, after);
        scheduler.keep(checkpoint.published, &[first, second]);
        scheduler.want(checkpoint.published);
        checkpoint.superblock_written = true;

        let after = scheduler.edge(Edge::SuperblockBeforeReset, checkpoint.published);
        let unnamed =
            medium.extents.iter().filter(|(id, e)| e.role == Role::Index && !named.contains(id));
        for extent in unnamed.map(|(id, _)| id).collect::<Vec<_>>() {
            medium.extents.begin_reset(extent);
            medium.scheduler.reset(extent, &[after]);
        }
        self.compactions.retired = false;
        Some(())
    }

    fn end_checkpoint(&mut self) -> bool {
        let scheduler = &self.medium.scheduler;
        let done =
            self.checkpoints.running.take_if(|running| scheduler.is_durable(running.published));
        let Some(Checkpoint { builder, replies, flash, .. }) = done else { return false };
        self.flash.named = flash.area;
        // Those resets need it no more, but they have its promise.
        if !self.flash.is_in_use() && self.checkpoints.is_awaited() {
            self.checkpoints.request();
        }
        let grew = !builder.run.leaves.is_empty();
        self.index.install(builder.run, &[]);
        // Freeing it takes milliseconds, so that is left until the store is unlocked.
        let written = self.index.frozen.take();
        self.outputs.push_back(Output::Answer(Box::new(|| drop(written))));
        self.checkpoints.completed += 1;
        self.stats.checkpoints += 1;
        if self.checkpoints.completed == 1 {
            self.begin_survey();
        }
        self.review_index(grew);
        self.compaction_reserve.recalled &=
            self.medium.extents.free_count() <= self.reserve_for(Need::Chunk);
        for reply in replies {
            self.answer(reply, Ok(()), Dependency::NONE);
        }
        true
    }
}
