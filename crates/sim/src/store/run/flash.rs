//! Carries out what a scenario does to the flash area, and judges a disk that has gone back.
//!
//! A disk that does not say that it has gone back must have everything. One that does may lack
//! what no checkpoint has covered, and the bytes of objects that have not had their minute to move.

use cairn_disk::Image;
use cairn_model::store::Value;
use cairn_store::{Config, Error, Handle, Label, OpenError, Opened, Start, Stats};

use super::{Conformance, MOST_STEPS};
use crate::Violation;
use crate::store::client::{Checked, Client};
use crate::store::{Allowance, FlashOp, Hazard, Mishap, Op, Rig};

/// What the run knows of the flash area.
#[derive(Default)]
pub struct Flash {
    /// Its size, while it is plugged in.
    bytes: u64,
    is_wanted: bool,
    doom: Option<Mishap>,
    memory: Option<Memory>,
    /// So many promises will be covered once this opening has completed so many checkpoints.
    pub next_cover: Option<(usize, u64)>,
    /// Whether the next opening must say that the disk has gone back, or `None` if it may.
    must_report: Option<bool>,
    /// The flash has gone back unseen. The log may then have a gap where it had left the flash.
    pub may_have_gap: bool,
}

struct Memory {
    image: Image,
    openings: u64,
    /// The checkpoints of that opening that had begun.
    checkpoints: u64,
}

/// A mishap that has just struck.
#[derive(Clone, Copy)]
pub struct Struck {
    /// The flash has gone back to after the last checkpoint, which looks like a crash at that time.
    may_pass_unseen: bool,
}

impl Flash {
    pub fn new() -> Self {
        Self { must_report: Some(false), ..Self::default() }
    }

    pub fn is_wanted(&self) -> bool {
        self.is_wanted && self.bytes > 0
    }
}

/// Whether no put would be admitted, so that no room is promised. Tombstones and notes can take a
/// disk that far, and so can links after a restart.
fn is_full(stats: &Stats) -> bool {
    stats.used_bytes >= stats.capacity_bytes
}

impl Client {
    pub async fn use_flash(self, is_wanted: bool) -> Checked {
        match self.store.use_flash(is_wanted).await {
            // A later request has asked for something else.
            Err(Error::Closed) => Ok(()),
            Err(Error::Full) if is_full(&self.store.stats()) => {
                self.oracle.borrow_mut().excused_errors += 1;
                Ok(())
            }
            answer => self.await_done(std::future::ready(answer)).await,
        }
    }
}

impl Conformance {
    pub(super) fn apply_to_flash(&mut self, op: FlashOp) -> Checked {
        let Some(process) = &self.process else { return Ok(()) };
        let (client, opened) = (process.client.clone(), process.opened);
        match op {
            FlashOp::Use(is_wanted) => {
                self.flash.is_wanted = is_wanted;
                process.spawn(client.use_flash(is_wanted));
            }
            FlashOp::Fit(extents) => {
                if self.succeeds(|client| client.use_flash(false))? {
                    self.note_all_on_platter();
                    self.flash.bytes = self.setup.geometry.flash_area_bytes(extents);
                    self.rig.disk().replace_flash(&Image::default());
                    self.rig.disk().set_flash_bytes(self.flash.bytes);
                    return self.apply(&Op::Flash(FlashOp::Use(true)));
                }
            }
            FlashOp::CutOnly(part) => self.rig.cut_only(part),
            FlashOp::Remember => {
                let (image, stats) = (self.rig.disk().snapshot(), self.stats());
                let checkpoints = stats.checkpoints + u64::from(stats.checkpointing);
                self.flash.memory = Some(Memory { image, openings: opened.openings, checkpoints });
            }
            FlashOp::Idle => return self.idle(),
            FlashOp::Forget => {
                let forgotten = client.store.forget_going_back();
                let is_done = self.succeeds(|client| client.await_done(forgotten))?;
                let before = self.flash.must_report.filter(|must| !must);
                self.flash.must_report = if is_done { Some(false) } else { before };
            }
            FlashOp::Doom(mishap) => {
                // What rot excuses would hide what this must not cost.
                let is_sound = matches!(self.setup.hazard, Hazard::Healthy | Hazard::Failing(_));
                self.flash.doom = is_sound.then_some(mishap);
            }
        }
        Ok(())
    }

    /// A checkpoint that begins after a promise takes that to the platter.
    pub(super) fn note_checkpoints(&mut self) {
        if self.flash.bytes == 0 {
            return;
        }
        let (stats, mut oracle) = (self.stats(), self.oracle.borrow_mut());
        if let Some((promises, _)) = self.flash.next_cover.take_if(|it| it.1 <= stats.checkpoints) {
            oracle.cover(promises);
        }
        let next = stats.checkpoints + u64::from(stats.checkpointing) + 1;
        self.flash.next_cover.get_or_insert((oracle.promise_count(), next));
    }

    fn idle(&mut self) -> Checked {
        self.settle()?;
        for _ in 0..60 {
            self.apply(&Op::Tick)?;
            self.settle()?;
        }
        let stats = self.stats();
        let lacks_room = stats.flash.live_bytes > 0 && is_full(&stats);
        if self.setup.hazard != Hazard::Healthy || stats.flash.extents == 0 || lacks_room {
            return Ok(());
        } else if stats.flash.live_bytes > 0 {
            return Err(Violation(format!(
                "after a minute, flash has not been emptied: {stats:?}"
            )));
        }
        self.note_all_on_platter();
        self.oracle.borrow_mut().counters.hit("idle minutes with the log on flash");
        Ok(())
    }

    /// No loss of flash may take back anything that has been promised so far.
    fn note_all_on_platter(&self) {
        let mut oracle = self.oracle.borrow_mut();
        let promises = oracle.promise_count();
        oracle.cover(promises);
        for key in oracle.model.keys() {
            if let Value::Object(object) = oracle.model.promised(key).value {
                object.is_on_platter.set(true);
            }
        }
    }

    /// Lets the mishap that is due befall the flash of a store that has stopped.
    pub(super) fn strike(
        &mut self,
        opened: &Opened,
        stats: &Stats,
    ) -> Result<Option<Struck>, Violation> {
        // Rot may take the label, or a batch and its echo.
        self.setup.config.may_lose_flash = matches!(self.setup.hazard, Hazard::Rotting(_));
        let Some(mishap) = self.flash.doom.take() else { return Ok(None) };
        let mut may_pass_unseen = false;
        match (mishap, &self.flash.memory) {
            (Mishap::Unplugged, _) => self.rig.disk().set_flash_bytes(0),
            (Mishap::Swapped, _) => self.rig.disk().replace_flash(&self.other_disks_image()),
            (Mishap::RolledBack, Some(then)) => {
                may_pass_unseen =
                    then.openings == opened.openings && then.checkpoints >= stats.checkpoints;
                self.rig.disk().replace_flash(&then.image);
            }
            (Mishap::Wiped | Mishap::RolledBack, _) => {
                self.rig.disk().replace_flash(&Image::default())
            }
        }
        let device = self.rig.device();
        let found = self.rig.drive(Handle::inspect(&*device), MOST_STEPS).and_then(Result::ok);
        let found = found.ok_or(Violation(format!("the disk cannot be read once {mishap:?}")))?;
        if found.gone_back && self.flash.must_report == Some(false) {
            let writes = self.rig.disk().counters().writes;
            let is_refused =
                matches!(self.start(Start::Existing, u64::MAX), Some(Err(OpenError::Flash(_))));
            if !is_refused || self.rig.disk().counters().writes != writes {
                return Err(Violation(format!("the disk goes back unasked once {mishap:?}")));
            }
        }
        self.setup.config.may_lose_flash = true;
        Ok(Some(Struck { may_pass_unseen }))
    }

    fn other_disks_image(&self) -> Image {
        let (geometry, rig) = (self.setup.geometry, Rig::new(self.setup.geometry, 0, 0));
        rig.disk().set_flash_bytes(self.flash.bytes);
        let format = Start::Format { label: Label([8; 32]), geometry };
        let prepared = async {
            let (store, _) =
                Handle::start(rig.device(), format, Config::default(), 0, drop).await.ok()?;
            store.use_flash(true).await.ok()
        };
        rig.drive(prepared, MOST_STEPS).flatten().expect("a healthy disk takes its flash");
        rig.disk().snapshot()
    }

    /// Whether a disk that has `opened` may lack the promises that no checkpoint has covered.
    pub(super) fn judge_going_back(
        &mut self,
        opened: &Opened,
        struck: Option<Struck>,
    ) -> Result<bool, Violation> {
        self.rig.disk().set_flash_bytes(self.flash.bytes);
        let mut oracle = self.oracle.borrow_mut();
        let has_rotted = matches!(self.setup.hazard, Hazard::Rotting(_))
            && oracle.faults(|damage| {
                damage.has_lost_superblocks()
                    || damage.has_hit_batch_and_echo()
                    // A crash can tear the other.
                    || damage.hit_labels(self.flash.bytes) > 0
            });
        let had_gone_back = self.flash.must_report != Some(false);
        match (self.flash.must_report.replace(opened.gone_back), opened.gone_back) {
            (Some(true), false) if !oracle.faults(|damage| damage.has_lost_superblocks()) => {
                return Err(Violation(format!(
                    "the disk forgot that it has gone back: {opened:?}"
                )));
            }
            (Some(false), true) if struck.is_none() && !has_rotted => {
                return Err(Violation(format!("the disk went back for no reason: {opened:?}")));
            }
            _ => {}
        }
        match struck {
            // A disk that is yet to forget an earlier loss says so whether or not it has seen this one.
            Some(Struck { may_pass_unseen }) if opened.gone_back => {
                self.flash.may_have_gap |= may_pass_unseen && had_gone_back;
            }
            Some(Struck { may_pass_unseen: true }) => {
                self.flash.may_have_gap = true;
                oracle.counters.hit("flash areas rolled back unseen");
            }
            None if opened.gone_back && has_rotted => {}
            _ => return Ok(false),
        }
        oracle.allow(Allowance::LostFlash, true);
        oracle.expose_objects_on_flash();
        Ok(true)
    }
}
