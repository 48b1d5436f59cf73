//! Ends the store's process, starts another, and judges what that has found.

use cairn_disk::Faults;
use cairn_store::{Handle, OpenError, Opened, Start, Tail};
use futures::FutureExt;
use futures::executor::LocalPool;
use rand::Rng;

use super::{Conformance, MOST_STEPS, Process};
use crate::store::client::{Checked, Client};
use crate::store::damage::Damage;
use crate::store::{Aim, Allowance, Crash, Hazard, Op};
use crate::{Counters, Violation};

impl Conformance {
    pub(super) fn restart(&mut self) -> Checked {
        let Some(process) = &self.process else { return Ok(()) };
        process.client.closing.set(true);
        let mut closed = process.client.store.close();
        self.settle()?;
        let closed = match (&mut closed).now_or_never() {
            Some(Ok(flush_count)) => Some(flush_count),
            Some(Err(error)) => self.oracle.borrow_mut().excuse(None, &error).map(|()| None)?,
            None => return Err(Violation("the store does not close".into())),
        };
        self.recover(Crash::Power, &[])?;
        let opened = self.process.as_ref().map(|process| process.opened);
        match (closed, opened) {
            (Some(count), Some(opened))
                if matches!(self.setup.hazard, Hazard::Healthy | Hazard::OneSector)
                    && !opened.gone_back
                    && (opened.tail, opened.flush_count) != (Tail::Clean, count) =>
            {
                Err(Violation(format!("closed at {count}, and opened as {opened:?}")))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn crash(&mut self, aim: Aim, crash: Crash, again: &[(u32, Crash)]) -> Checked {
        let before = self.stats();
        let (provocation, steps) = match aim {
            Aim::Now => (None, 0),
            Aim::Move(steps) | Aim::Reset(steps) | Aim::Closing(steps) => {
                (Some(Op::Reclaim), steps)
            }
            Aim::Checkpoint(steps) => (Some(Op::Checkpoint), steps),
            Aim::Body(steps) | Aim::PieceReset(steps) => (Some(Op::Burst(8)), steps),
            Aim::Survey(steps) => (Some(Op::Episode(vec![Op::Reopen(None), Op::Burst(8)])), steps),
        };
        provocation.map_or(Ok(()), |op| self.apply(&op))?;
        self.run_until(2_000, |stats| match aim {
            Aim::Now | Aim::Survey(_) => true,
            Aim::Move(_) => stats.moving,
            Aim::Checkpoint(_) => stats.checkpointing,
            Aim::Reset(_) => stats.io.resets > before.io.resets,
            Aim::Body(_) => stats.writing_body,
            Aim::PieceReset(_) => stats.resetting_pieces > 0,
            Aim::Closing(_) => stats.reclaimed_splits > before.reclaimed_splits,
        })?;
        self.run_until(steps.into(), |_| false)?;

        let (stats, unanswered) = (self.stats(), self.unanswered());
        let mut oracle = self.oracle.borrow_mut();
        oracle.counters.hit(Counters::CRASHES);
        oracle.counters.add("crashes in mid-move", stats.moving.into());
        oracle.counters.add("crashes with requests in order", stats.seeks.into());
        oracle.counters.add("crashes in a checkpoint", stats.checkpointing.into());
        oracle.counters.add("crashes with a reset pending", (stats.resetting_extents > 0).into());
        oracle.counters.add("crashes with requests in flight", (unanswered > 0).into());
        let is_closing = stats.moving && stats.reclaimed_splits > before.reclaimed_splits;
        for (counter, is_hit) in [
            ("crashes between a body and its record", stats.writing_body),
            ("crashes with a piece's reset pending", stats.resetting_pieces > 0),
            ("crashes in a survey", stats.unsurveyed_extents > 0),
            ("crashes in the closing of a split extent", is_closing),
            ("crashes with the log on flash", stats.flash.extents > 0),
            ("crashes as flash is taken or left", stats.flash.is_changing),
        ] {
            oracle.counters.add(counter, is_hit.into());
        }
        drop(oracle);
        self.recover(crash, again)?;
        self.check_everything()
    }

    /// Ends the process, and starts another.
    fn recover(&mut self, crash: Crash, again: &[(u32, Crash)]) -> Checked {
        let stats = self.stats();
        self.rig.crash(crash);
        let Some(before) = self.process.take().map(|process| process.opened) else { return Ok(()) };
        self.count(&stats)?;
        // As a node does, but only in some runs, since a store must be safe without it.
        if self.setup.seed % 8 == 6 {
            self.setup.config.noted_flush_counts.insert(before.label, stats.flush_count);
        }
        let struck = self.strike(&before, &stats)?;
        // An opening that has reported a loss may add a batch, and so hide it from the next.
        let mut kept_count = u64::MAX;
        for &(steps, crash) in again {
            let started = self.start(Start::Existing, steps.into()).map(|it| it.map(|it| it.1));
            let interrupted = started.is_none();
            if let Some(Ok(opened)) = started {
                kept_count = kept_count.min(opened.flush_count);
            }
            self.rig.crash(crash);
            let counters = &mut self.oracle.borrow_mut().counters;
            counters.hit(Counters::CRASHES);
            counters.add("crashes in recovery", interrupted.into());
        }

        let hazard = self.setup.hazard;
        let is_rotting = matches!(hazard, Hazard::Rotting(_));
        let mut started = self.start(Start::Existing, u64::MAX);
        if matches!(started, Some(Err(_)))
            && self.oracle.borrow().disk_errors() > 0
            && matches!(hazard, Hazard::Failing(_) | Hazard::Flaky(_))
        {
            // Faults that pass must leave nothing behind.
            self.oracle.borrow_mut().allow(Allowance::SecondOpening, true);
            self.rig.crash(Crash::Process);
            self.rig.disk().set_faults(Faults::default());
            started = self.start(Start::Existing, u64::MAX);
            self.set_faults();
        }
        let started = match started.ok_or(Violation("recovery hangs".into()))? {
            Ok(started) if started.1.openings > before.openings => started,
            _ if is_rotting && self.allow_lost_disk() => return Ok(()),
            // An area whose labels cannot be read is not taken for a blank one.
            Err(OpenError::Io(_)) if is_rotting && self.allow_lost_labels() => return Ok(()),
            Ok((_, opened)) => return Err(Violation(format!("{opened:?} came after {before:?}"))),
            Err(error) => return Err(Violation(format!("the disk does not open: {error}"))),
        };

        let has_gone_back = self.judge_going_back(&started.1, struck)?;
        let (opened, mut oracle) = (started.1, self.oracle.borrow_mut());
        let kept_count = kept_count.min(opened.flush_count);
        if !has_gone_back && kept_count < stats.flush_count {
            let unconfirmed = self.rotted && kept_count >= oracle.confirmed_count;
            let has_rotted = oracle.faults(|damage| {
                damage.has_hit_batch(kept_count + 1)
                    || (is_rotting && damage.has_lost_superblocks())
            });
            let cause = has_rotted && (is_rotting || unconfirmed);
            // With crashes in between, the opening that lost the tail may not be this one.
            if !oracle.allow(Allowance::LostTail, cause) || opened.tail != Tail::Uncertain {
                return Err(Violation(format!(
                    "{} batches were durable: {opened:?}",
                    stats.flush_count
                )));
            }
            let first = kept_count + 1;
            self.rig.damage().iter_mut().for_each(|damage| damage.note_lost_tail(first));
        }
        oracle.restart(if has_gone_back && opened.gone_back { 0 } else { kept_count });
        oracle.confirmed_count = opened.flush_count;
        drop(oracle);
        self.adopt(started);
        Ok(())
    }

    fn allow_lost_disk(&self) -> bool {
        let mut oracle = self.oracle.borrow_mut();
        let causes = [
            Damage::has_lost_superblocks,
            Damage::has_hit_batch_and_echo,
            Damage::has_hit_both_copies_of_index,
        ];
        let cause = causes.into_iter().any(|cause| oracle.faults(cause));
        oracle.allow(Allowance::LostDisk, cause)
    }

    fn allow_lost_labels(&self) -> bool {
        let mut oracle = self.oracle.borrow_mut();
        let flash_bytes = self.rig.disk().flash_bytes();
        let cause = oracle.faults(|damage| damage.has_lost_labels(flash_bytes));
        oracle.allow(Allowance::LostDisk, cause)
    }

    /// Gives a new process up to `steps` I/Os to start in.
    pub(super) fn start(
        &self,
        start: Start,
        steps: u64,
    ) -> Option<Result<(Handle, Opened), OpenError>> {
        let (config, seed) = (self.setup.config.clone(), self.oracle.borrow_mut().rng.random());
        self.oracle.borrow_mut().forget_errors();
        if matches!((&start, self.setup.hazard), (Start::Existing, Hazard::Rotting(_))) {
            self.rig.note_start();
        }
        let starting = Handle::start(self.rig.device(), start, config, seed, drop);
        self.rig.drive(starting, steps.min(MOST_STEPS))
    }

    pub(super) fn adopt(&mut self, (store, opened): (Handle, Opened)) {
        let (dawdlers, closing, unanswered, violation) = Default::default();
        let client = Client { store, oracle: self.oracle.clone(), dawdlers, closing };
        let pool = LocalPool::new();
        let mut process = Process { client, pool, unanswered, violation, follower: None, opened };
        // Each takes over from the last, mistakes included, also across an opening that has none.
        if self.setup.config.summary_ratio == 1 && !opened.openings.is_multiple_of(4) {
            process.observe();
        }
        self.flash.next_cover = None;
        if self.flash.is_wanted() {
            process.spawn(process.client.clone().use_flash(true));
        }
        self.process = Some(process);
    }
}
