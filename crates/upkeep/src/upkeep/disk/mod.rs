//! The life of one disk, from being handed to the node until the node stops.
//!
//! ```text
//! examine ── ours ─▶ record any roll-back ──────────▶ open ─▶ serve ─▶ stop cleanly
//!    │  ▲                                               ▲        │
//!    │  └───────────────────────────────────────────────┼─ fail ─┘
//!    └ blank or lost ─▶ record the loss ─▶ hand over ─▶ format under a new id
//! ```

mod diverged;
mod fence;
mod flash;
mod heard;
pub mod kept;
pub mod label;
pub mod open;
mod overlay;
pub mod scrub;
mod serving;
pub mod unproven;
mod waiting;
mod watchdog;

use std::collections::BTreeMap;
use std::fmt;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cairn_disk::Device;
use cairn_map::{Disk, DiskId, Map, PartitionId};
use cairn_store::Geometry;
use futures::future::select;

use self::fence::Fence;
use self::kept::Pending;
pub use self::label::read as read_label;
use self::open::{DiskOpener, OpenFailure};
pub use self::overlay::Overlay;
use self::serving::Ending;
pub use self::serving::ServingDisk;
use super::Host;
use super::host::Phase;

/// A device, and how to use it.
#[derive(Clone)]
pub struct DiskSpec {
    /// Where it is on this node. Disks are known by their labels, so paths may change.
    pub path: String,
    /// The device itself.
    pub device: Arc<dyn Device>,
    /// How to lay it out, if it is formatted.
    pub geometry: Geometry,
    /// Its store's settings.
    pub store: cairn_store::Config,
    /// When it may be formatted without asking.
    pub format: Format,
}

/// What may be overwritten. Whichever is chosen, a disk of this cluster is never erased while its
/// contents could be wanted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// Nothing else.
    Never,
    /// A blank device.
    Blank,
    /// Also a lost or forgotten disk of this cluster that has handed over.
    Own,
    /// Also one that cannot be read, or holds something else.
    Anything,
}

/// What an operator lets one attempt to open a device overwrite.
#[derive(Debug, Clone)]
pub struct Leave {
    /// Which kinds of contents.
    pub format: Format,
    /// The objects, as `BUCKET/KEY`, of which it may have the last good copy and yet be erased.
    pub given_up: Vec<String>,
    /// Whether a disk that misses its log on flash may open without it, as an old disk. From
    /// [`Format::Own`] on it may anyway.
    pub gives_up_flash: bool,
}

impl From<Format> for Leave {
    fn from(format: Format) -> Self {
        Self { format, given_up: Vec::new(), gives_up_flash: false }
    }
}

/// What a node is doing with a device.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum DiskState {
    /// Finding out what is on it.
    Opening,
    /// In use.
    Serving(DiskId),
    /// Lost, and kept untouched while it may have the last copy of something.
    Kept(DiskId),
    /// Out of use, for this reason.
    Unused(String),
}

impl DiskState {
    pub(super) fn is_problem(&self) -> bool {
        matches!(self, Self::Kept(_) | Self::Unused(_))
    }
}

impl fmt::Display for DiskState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Opening => f.write_str("opening"),
            Self::Serving(disk) => write!(f, "serving as {disk}"),
            Self::Kept(disk) => write!(
                f,
                "{disk} is lost, and is kept until two members of each of its partitions are known to \
                 have all that it had; if fewer are left, add a disk"
            ),
            Self::Unused(reason) => f.write_str(reason),
        }
    }
}

/// One path of a node.
pub struct Slot {
    state: DiskState,
    /// Whether its label has been looked for yet.
    pub examined: bool,
    /// Whether the device failed when it was last looked for or handed over, and so may hold anything.
    is_failing: bool,
    /// Whether it then held something that is no disk of this cluster, and may not be formatted.
    pub is_foreign: bool,
    /// Whether it had then been failing for as long as a silent disk is waited for.
    has_long_failed: bool,
    /// The disk whose label was found there.
    pub label: Option<DiskId>,
    /// Whether it has given way to another path with the same label.
    is_second_copy: bool,
    /// The disk that stays closed here because it has [diverged], unless that is a second copy.
    diverged: Option<(DiskId, diverged::Verdict)>,
    /// What it has yet to hand over, if that disk is lost and can be read.
    handing_over: Option<Pending>,
    /// The device, if that disk has been left alone. It may yet come to have the last copy.
    spare: Option<DiskSpec>,
    /// Outlasts tasks and devices, since another device here may be the same drive.
    fence: Fence,
    /// Whether a task looks after it.
    pub has_task: bool,
    /// Those who wait for that task to give up. The wish ends with their wait, however that ends.
    releasers: Weak<()>,
    /// Whether that task should make another attempt at once, as the last began too early to count.
    retry_wanted: bool,
    /// Whether its last attempt failed for a reason that says nothing about the device.
    is_held_up: bool,
    /// Whether that reason was that the registry did not answer.
    awaits_registry: bool,
    /// Whether the device has been read, and its task waits for the registry to be vouched for.
    awaits_vouching: bool,
    /// Whether it can give no more, and is to be formatted once the members have read their copies.
    awaits_members: bool,
    /// That of [its device](cairn_disk::Device::hazard).
    pub hazard: Option<String>,
}

impl Slot {
    /// Whether its task should give up after the attempt that it is making.
    fn is_released(&self) -> bool {
        self.releasers.strong_count() > 0
    }

    /// Says that the task has ended which had the device of `spec`.
    fn vacate(&mut self, spec: &DiskSpec) {
        (self.examined, self.label, self.has_task) = (true, None, false);
        self.spare = self.handing_over.is_some().then(|| spec.clone());
    }

    /// Whether its opening has ended, or waits only for other members.
    pub fn is_decided(&self) -> bool {
        self.state != DiskState::Opening || self.awaits_members
    }

    /// Whether its disk serves.
    pub fn is_serving(&self) -> bool {
        matches!(self.state, DiskState::Serving(_))
    }

    /// Whether it is known what the device holds: one of the `serving` disks, a disk that is handing
    /// over, or no disk that opens.
    pub fn is_known<T>(&self, serving: &BTreeMap<DiskId, T>) -> bool {
        let is_dealt_with = |disk| serving.contains_key(&disk) || self.handing_over.is_some();
        self.examined && self.label.is_none_or(is_dealt_with)
    }

    /// Whether the device answered when it was last examined, and had no disk on it that opens.
    fn holds_no_disk(&self) -> bool {
        self.examined && self.label.is_none() && !self.is_failing
    }

    /// Whether it is still being tried, and fails before its label can be read.
    pub fn is_failing(&self) -> bool {
        self.has_task && self.is_failing
    }

    /// Whether it may hold any disk. A node that `waits` for the registry to be
    /// vouched for holds each device that it has read.
    pub fn is_unread(&self, waits: bool) -> bool {
        if waits { !self.awaits_vouching } else { self.is_failing() }
    }

    /// Whether it counts as out of reach, whatever it had yet to hand over.
    fn is_given_up(&self) -> bool {
        self.is_failing() && self.has_long_failed
    }

    /// Whether it serves as `disk`, or is being opened and may turn out to.
    pub fn may_soon_serve(&self, disk: DiskId) -> bool {
        !self.state.is_problem()
            && !self.awaits_members
            && self.label.is_none_or(|label| label == disk)
    }

    /// Whether it serves, or does not for a reason of its own.
    pub fn has_been_tried(&self) -> bool {
        let awaits_registry = self.has_task && self.awaits_registry && self.state.is_problem();
        self.is_decided() && !awaits_registry
    }

    /// Whether it has told all that it can, to a node that waits for the registry to be vouched for.
    pub fn has_had_its_say(&self) -> bool {
        self.awaits_vouching || !self.has_task || (self.is_decided() && !self.is_held_up)
    }

    /// Whether such a node has read `disk` on one of its `slots`, or found it destroyed. A device that
    /// fails or holds something foreign says nothing of the disk that belongs there.
    pub fn account_for(slots: &BTreeMap<String, Self>, map: &Map, disk: &Disk) -> bool {
        let is_live = |id| map.disk(id).is_some_and(|it| !it.is_lost());
        slots.iter().filter(|(_, it)| it.awaits_vouching && !it.is_second_copy).any(
            |(path, slot)| {
                slot.label == Some(disk.id)
                    || (*path == disk.path && !slot.label.is_some_and(is_live))
            },
        )
    }

    /// Whether anything on it may yet be read.
    pub fn is_in_use(&self) -> bool {
        self.has_task || self.spare.is_some()
    }

    /// Whether it can be read, and may have something of partition `id` that the members lack.
    pub fn is_handing_over(
        &self,
        serving: &BTreeMap<DiskId, Arc<ServingDisk>>,
        map: &Map,
        id: PartitionId,
    ) -> bool {
        match self.state {
            DiskState::Opening => !self.awaits_members,
            DiskState::Serving(disk) => {
                !map.shows(id, disk)
                    && !serving.get(&disk).is_some_and(|it| it.has_given_what_it_can(map, id))
            }
            _ => match &self.handing_over {
                Some(pending) if !self.is_given_up() => {
                    self.is_in_use() && pending.includes(map, id)
                }
                _ => self.has_task && (self.retry_wanted || self.is_held_up),
            },
        }
    }
}

impl Host {
    /// Opens one more disk, in the background. Nothing happens if its path is in use, or is still
    /// being tried.
    pub fn add_disk(self: &Arc<Self>, spec: DiskSpec) {
        self.occupy(spec, Format::Never.into());
    }

    /// Like [`add_disk`](Self::add_disk), with an operator's leave to format it this once. Gives
    /// what came of the first attempt.
    pub async fn admit_disk(
        self: &Arc<Self>,
        spec: DiskSpec,
        leave: impl Into<Leave>,
    ) -> DiskState {
        let path = spec.path.clone();
        self.occupy(spec, leave.into());
        self.slots.until(|slots| slots[&path].state != DiskState::Opening).await;
        self.slots.read(|slots| slots[&path].state.clone())
    }

    /// Stops trying a device that does not serve, so that another can take its path. False if it
    /// serves after all. `None` if its attempt outlasts `limit`, and it then goes on as before.
    ///
    /// After a `true`, nothing looks after the path until the caller gives it a device.
    pub async fn release_disk(&self, path: &str, limit: Duration) -> Option<bool> {
        let wish = self.slots.update(|slots| {
            let slot = slots.get_mut(path)?;
            let wish = slot.releasers.upgrade().unwrap_or_default();
            slot.releasers = Arc::downgrade(&wish);
            Some(wish)
        });
        let is_settled = |slot: &Slot| !slot.has_task || slot.is_serving();
        let settled = self.slots.until(|slots| slots.get(path).is_none_or(is_settled));
        self.node.env.runtime.within(limit, settled).await;
        // In one step, so that the task has either ended or will never hear of the wish.
        self.slots.update(|slots| {
            drop(wish);
            let Some(slot) = slots.get_mut(path) else { return Some(true) };
            slot.spare = None;
            is_settled(slot).then_some(!slot.has_task)
        })
    }

    /// Has the lost disk at `path` hand over once more, if it has been left alone.
    pub(super) fn examine_again(self: &Arc<Self>, path: &str) {
        if let Some(spec) = self.slots.update(|slots| slots.get_mut(path)?.spare.take()) {
            self.occupy(DiskSpec { format: Format::Never, ..spec }, Format::Never.into());
        }
    }

    /// Has each device that has failed to open be tried afresh. An attempt that is under way does
    /// not count, as it may have met a fault that has passed since. A lost disk that is handing over
    /// and is not given up is left to it: a pass can take hours, and it is known which partitions must wait for it.
    /// So is a device that has been read and holds no disk. Finding that out again can take longer
    /// than a command waits, and then each command would begin an attempt that held it up.
    pub(super) fn retry_disks(&self) {
        self.slots.update(|slots| {
            let may_open = |it: &&mut Slot| {
                it.is_given_up() || (it.handing_over.is_none() && !it.holds_no_disk())
            };
            for slot in slots.values_mut().filter(may_open) {
                slot.retry_wanted = !slot.is_serving();
            }
        });
    }

    fn occupy(self: &Arc<Self>, spec: DiskSpec, leave: Leave) {
        let vacant = self.slots.update(|slots| {
            let vacant = slots.get(&spec.path).is_none_or(|slot| !slot.has_task);
            if vacant {
                let slot = Slot {
                    state: DiskState::Opening,
                    examined: false,
                    is_failing: false,
                    is_foreign: false,
                    has_long_failed: false,
                    label: None,
                    is_second_copy: false,
                    diverged: None,
                    handing_over: None,
                    spare: None,
                    fence: slots.get(&spec.path).map(|it| it.fence.clone()).unwrap_or_default(),
                    has_task: true,
                    releasers: Weak::new(),
                    retry_wanted: false,
                    is_held_up: false,
                    awaits_registry: false,
                    awaits_vouching: false,
                    awaits_members: false,
                    hazard: spec.device.hazard(),
                };
                slots.insert(spec.path.clone(), slot);
            }
            vacant
        });
        if vacant {
            self.node.spawn(self.clone().keep(spec, leave));
        }
    }

    /// What is being done with each device, by path.
    pub fn disks(&self) -> Vec<(String, DiskState)> {
        self.slots.read(|slots| {
            slots.iter().map(|(path, slot)| (path.clone(), slot.state.clone())).collect()
        })
    }

    async fn keep(self: Arc<Self>, spec: DiskSpec, leave: Leave) {
        self.phase.until(|phase| *phase >= Phase::Running).await;
        let mut opener = DiskOpener::new(&self, &spec, leave);
        let (mut backoff, mut failing_since) = (self.upkeep.backoff(), None);
        let job = self.node.job("open", Some(&spec.path), "times");
        job.set_left(1);
        while let Some(ready) = self.unless_stopping(opener.attempt()).await {
            let failure = match ready {
                Ok(opened) => {
                    job.advance(1);
                    self.update_slot(&spec.path, |slot| {
                        (slot.handing_over, slot.retry_wanted) = (None, false)
                    });
                    self.set_state(&spec.path, DiskState::Serving(opened.disk));
                    match self.serve(opened, &*spec.device).await {
                        Ending::Stopped => break,
                        Ending::Superseded => {
                            OpenFailure::Passing("it must open again under the present map".into())
                        }
                        // It is lost, and rounds must wait until it has handed over what it can read.
                        Ending::Failed(error @ cairn_store::Error::Unknown) => {
                            self.update_slot(&spec.path, |slot| {
                                slot.handing_over = Some(Pending::All)
                            });
                            error.into()
                        }
                        Ending::Failed(error) => error.into(),
                        Ending::TurnedBack => {
                            OpenFailure::Passing("this machine has been turned back in time".into())
                        }
                        // It is examined once more, to hand over its keys, and then left alone.
                        Ending::Dismissed => {
                            opener.format = Format::Never;
                            self.update_slot(&spec.path, |slot| {
                                slot.handing_over = Some(Pending::All)
                            });
                            OpenFailure::Passing("it was taken out of the cluster".into())
                        }
                    }
                }
                Err(failure) => failure,
            };
            let state = match &failure {
                OpenFailure::Passing(reason)
                | OpenFailure::NoRegistry(reason)
                | OpenFailure::Unreadable(reason)
                | OpenFailure::MayBeReadAgain(reason)
                | OpenFailure::Lasting(reason) => DiskState::Unused(reason.clone()),
                &OpenFailure::Kept(disk) => {
                    tracing::debug!(path = "lost-disk-kept");
                    DiskState::Kept(disk)
                }
            };
            job.set_left(1);
            job.fail(&state);
            let awaits_registry = matches!(failure, OpenFailure::NoRegistry(_));
            let is_held_up = awaits_registry || matches!(failure, OpenFailure::Passing(_));
            self.update_slot(&spec.path, |slot| {
                (slot.is_held_up, slot.awaits_registry) = (is_held_up, awaits_registry);
                let now = self.node.now();
                failing_since = failing_since.or(Some(now)).filter(|_| slot.is_failing);
                slot.has_long_failed =
                    failing_since.is_some_and(|since| now - since >= self.upkeep.rebuild_after);
                // It would not have been asked for, had this been known.
                slot.retry_wanted &= is_held_up || !slot.holds_no_disk();
            });
            self.set_state(&spec.path, state.clone());
            let mut is_over = matches!(failure, OpenFailure::Lasting(_))
                || !self.rest(&spec.path, backoff.next_delay()).await;
            self.update_slot(&spec.path, |slot| {
                is_over |= slot.is_released();
                if is_over {
                    slot.state = state;
                    slot.vacate(&spec);
                }
            });
            if is_over {
                return;
            }
        }
        self.update_slot(&spec.path, |slot| slot.vacate(&spec));
    }

    /// Holds up an attempt that has read the device at `path`, for as long as this node may change no
    /// disk. The store stays open, as each opening may hide that it is old.
    async fn await_vouching(&self, path: &str) -> Result<(), OpenFailure> {
        const REASON: &str =
            "it went down together with the registry, and waits for the other nodes";
        if !self.trust().waits() {
            return Ok(());
        }
        self.update_slot(path, |slot| {
            (slot.awaits_vouching, slot.is_held_up, slot.awaits_registry) = (true, true, false)
        });
        self.set_state(path, DiskState::Unused(REASON.into()));
        let vouched = self.trust.until(|trust| !trust.waits());
        select(pin!(vouched), pin!(self.slots.until(|slots| slots[path].is_released()))).await;
        self.update_slot(path, |it| (it.awaits_vouching, it.state) = (false, DiskState::Opening));
        if self.trust().waits() { Err(OpenFailure::Passing(REASON.into())) } else { Ok(()) }
    }

    /// Waits between two attempts. False if the node is stopping.
    async fn rest(&self, path: &str, delay: Duration) -> bool {
        let roused =
            self.slots.until(|slots| slots[path].is_released() || slots[path].retry_wanted);
        let paused = self.unless_stopping(self.node.env.runtime.within(delay, roused)).await;
        self.update_slot(path, |slot| {
            if std::mem::take(&mut slot.retry_wanted) {
                slot.state = DiskState::Opening;
            }
        });
        paused.is_some()
    }

    fn set_state(&self, path: &str, state: DiskState) {
        self.update_slot(path, |slot| {
            match &state {
                state if *state == slot.state => {}
                state if state.is_problem() => tracing::warn!("{path}: {state}"),
                state => tracing::info!("{path}: {state}"),
            }
            slot.state = state;
        });
    }

    fn update_slot(&self, path: &str, update: impl FnOnce(&mut Slot)) {
        self.slots.update(|slots| slots.get_mut(path).map(update));
    }
}
