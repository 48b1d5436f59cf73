//! From a device to a disk whose opening is in the map.

mod decision;
mod judge;
mod last_copies;
mod misplaced;
pub mod replace;
pub mod start;
mod unwritable;
mod vote;

use std::sync::Arc;

use cairn_map::{Change, Disk, DiskId, Epoch, Loss, Presence, Refusal, registry};
use cairn_store::{Error, Event, Handle, OpenError, Opened, Start};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::diverged::Divergence;
use super::kept::Pass;
use super::watchdog::Watchdog;
use super::{DiskSpec, Format, Leave, label};
use crate::follower::ProposeError;
use crate::recovery::{FloorNotes, Stamp};
use crate::upkeep::Host;
use crate::upkeep::recovery::witness::require_level_to_presume;

/// Ids start from one, so this is a member of nothing.
const NO_DISK: DiskId = DiskId(0);

/// Why a device is not serving.
pub enum OpenFailure {
    /// Something other than the device is in the way. It will be tried again.
    Passing(String),
    /// The same, where that is a registry which does not answer.
    NoRegistry(String),
    /// The device fails, or has nothing on it that can be read. It will be tried again.
    Unreadable(String),
    /// It is this lost disk, which may have the last copy of something. It will be tried again.
    Kept(DiskId),
    /// It has handed over but for some copies that it could not read. It will be tried again.
    MayBeReadAgain(String),
    /// It needs an operator.
    Lasting(String),
}

impl OpenFailure {
    fn reason_mut(&mut self) -> Option<&mut String> {
        match self {
            Self::Passing(reason)
            | Self::NoRegistry(reason)
            | Self::Unreadable(reason)
            | Self::MayBeReadAgain(reason)
            | Self::Lasting(reason) => Some(reason),
            Self::Kept(_) => None,
        }
    }
}

impl From<Error> for OpenFailure {
    fn from(error: Error) -> Self {
        Self::Unreadable(error.to_string())
    }
}

impl From<OpenError> for OpenFailure {
    fn from(error: OpenError) -> Self {
        Self::Unreadable(error.to_string())
    }
}

impl From<registry::Error> for OpenFailure {
    fn from(error: registry::Error) -> Self {
        match error {
            registry::Error::Unavailable(_) => Self::NoRegistry(error.to_string()),
            _ => Self::Passing(error.to_string()),
        }
    }
}

impl From<Refusal> for OpenFailure {
    fn from(refusal: Refusal) -> Self {
        Self::Passing(refusal.to_string())
    }
}

impl From<ProposeError> for OpenFailure {
    fn from(error: ProposeError) -> Self {
        Self::Passing(error.to_string())
    }
}

/// A disk that may serve.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct ReadyDisk {
    pub disk: DiskId,
    pub opened_at: Epoch,
    pub store: Handle,
    pub stamp: Stamp,
    pub events: mpsc::UnboundedReceiver<Event>,
    pub watchdog: Arc<Watchdog>,
}

/// A store that has recovered, and has not been judged.
struct Candidate {
    store: Handle,
    opened: Opened,
    events: mpsc::UnboundedReceiver<Event>,
    watchdog: Arc<Watchdog>,
}

/// What is on a device that cannot serve as it is.
struct Unusable {
    remains: Remains,
    /// What has become of the disk that the map expects here, if that is nowhere else.
    loss: Loss,
    /// The least permission under which it may be overwritten.
    needs: Format,
    reason: String,
}

/// What formatting a device would destroy.
enum Remains {
    Nothing,
    /// What cannot be read may be any disk that is missing.
    Unreadable,
    HandedOver(Pass),
}

/// Opens one device, and remembers what earlier attempts have found.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct DiskOpener<'a> {
    pub host: &'a Arc<Host>,
    pub spec: &'a DiskSpec,
    /// What may be overwritten now. An operator's leave is for one attempt, whose outcome they are told.
    pub format: Format,
    /// That leave, apart from the settings.
    leave: Format,
    /// The objects whose last good copies it may erase, as `BUCKET/KEY`.
    given_up: Vec<String>,
    /// Whether that leave lets the disk open without its log on flash.
    gives_up_flash: bool,
    /// Whether the last attempt found a disk that misses its log on flash.
    misses_flash: bool,
    /// The rebuild of the map under which the disk's history was last looked at.
    pub examined_under: Mutex<Epoch>,
    /// Of the earlier stores on this device whose requests may not all have ended.
    earlier: Mutex<Vec<Arc<Watchdog>>>,
    /// Whether a disk of this cluster has been seen on the device, or may be hidden by zeros, and was
    /// not erased since.
    has_seen_a_disk: Mutex<bool>,
}

impl<'a> DiskOpener<'a> {
    /// For the device of `spec`, with what an operator has allowed.
    pub fn new(host: &'a Arc<Host>, spec: &'a DiskSpec, leave: Leave) -> Self {
        let Leave { format: leave, given_up, gives_up_flash } = leave;
        let (examined_under, earlier, has_seen_a_disk, misses_flash) = Default::default();
        let format = spec.format.max(leave);
        Self {
            host,
            spec,
            format,
            leave,
            given_up,
            gives_up_flash,
            misses_flash,
            examined_under,
            earlier,
            has_seen_a_disk,
        }
    }

    /// Tries once.
    pub async fn attempt(&mut self) -> Result<ReadyDisk, OpenFailure> {
        let mut outcome = self.examine().await;
        if let Err(OpenFailure::Unreadable(why)) = &outcome
            && let Err(mut failure) = Box::pin(self.hand_over_if_unwritable()).await
        {
            // The hand-over may wait for this very disk, so its remedy must stay in view.
            if let Some(reason) = failure.reason_mut().filter(|_| self.misses_flash) {
                *reason = format!("{why}; meanwhile {reason}");
            }
            outcome = Err(failure);
        }
        if outcome.is_err() {
            // Its drive can then be unmounted, and another copy of the disk can open the area.
            self.spec.device.release_flash(false);
        }
        (self.format, self.leave) = (self.format.min(self.spec.format), Format::Never);
        self.given_up.clear();
        (self.gives_up_flash, self.misses_flash) = (false, false);
        outcome.inspect(|_| self.format = self.spec.format)
    }

    async fn examine(&mut self) -> Result<ReadyDisk, OpenFailure> {
        // An open store may raise its flush count, so an old one must not be opened again and again
        // while there is no registry to tell.
        *self.examined_under.get_mut() = self.host.follower().refresh().await?.rebuilt_at();
        let waited = self.host.trust().waits();
        // Only a write shows whether a drive is blank, and any drive but these may be somebody else's.
        let is_ours = *self.has_seen_a_disk.lock() || self.leave > Format::Never;
        let start = if is_ours { Start::ExistingOrBlank } else { Start::Existing };
        let started = self.start(start).await;
        let cluster = self.host.node.map().cluster();
        let disk = started.as_ref().ok().and_then(|it| label::read(it.opened.label, cluster));
        self.misses_flash = matches!(started, Err(OpenError::Flash(_)));
        let is_failing = self.misses_flash || matches!(started, Err(OpenError::Io(_)));
        self.host.update_slot(&self.spec.path, |slot| {
            (slot.is_failing, slot.is_foreign) = (is_failing, false)
        });
        self.note_label(disk);
        let is_new = matches!(started, Err(OpenError::Blank)) && !*self.has_seen_a_disk.lock();
        let unusable = |loss, needs, reason| Unusable {
            remains: if is_new { Remains::Nothing } else { Remains::Unreadable },
            loss,
            needs,
            reason,
        };
        // That may only mean a wrong path or size, with the real disk intact, so no loss is recorded.
        let foreign = |reason| match self.format {
            Format::Anything => Ok(unusable(Loss::Blank, Format::Anything, reason)),
            _ => {
                self.host.update_slot(&self.spec.path, |slot| slot.is_foreign = true);
                Err(OpenFailure::Lasting(reason))
            }
        };

        let unusable = match (started, disk) {
            (Ok(candidate), Some(disk)) => {
                let store = candidate.store.clone();
                let judged = match self.rival(disk).await {
                    Ok(None) => self.judge(candidate, disk).await,
                    Ok(Some(rival)) => self.hand_over_second_copy(disk, &rival, &store).await,
                    Err(failure) => Err(failure),
                };
                if !matches!(judged, Ok(Ok(_))) {
                    store.close().await.ok();
                }
                match judged? {
                    Ok(ready) => return Ok(ready),
                    Err(unusable) => unusable,
                }
            }
            (Ok(candidate), None) => {
                candidate.store.close().await.ok();
                foreign(
                    "it belongs to another cluster; check the path, or `replace` it to erase it"
                        .into(),
                )?
            }
            (Err(error), _) => match error {
                OpenError::Blank => unusable(Loss::Blank, Format::Blank, error.to_string()),
                OpenError::Foreign | OpenError::Geometry(_) => foreign(error.to_string())?,
                OpenError::Damaged(_) => {
                    unusable(Loss::Failed, Format::Anything, error.to_string())
                }
                OpenError::Io(_) => {
                    self.give_up_if_silent().await;
                    return Err(error.into());
                }
                // Going back is final, and the drive may only be unmounted, on many nodes at once.
                OpenError::Flash(_) => {
                    tracing::debug!(path = "flash-missed");
                    return Err(OpenFailure::Unreadable(format!(
                        "{error}: if it is gone for good, run `cairn admin give-up-flash {}`",
                        self.host.name
                    )));
                }
                OpenError::OtherFormat(_) => return Err(OpenFailure::Lasting(error.to_string())),
            },
        };
        if matches!(unusable.remains, Remains::Unreadable) {
            // It can hand over no more, and the members must not wait for it.
            self.host.update_slot(&self.spec.path, |slot| slot.handing_over = None);
        }
        // That may take any time, and an operator's leave to format was for now.
        if waited {
            self.host.await_vouching(&self.spec.path).await?;
            return Err(OpenFailure::Passing("it must be read again".into()));
        }
        // Whatever holds up its replacement, there is nothing more to be read from it.
        self.replace(unusable).await.map_err(|failure| match failure {
            OpenFailure::Passing(reason) => OpenFailure::Unreadable(reason),
            other => other,
        })
    }

    /// Has the partitions of a disk that keeps failing to open rebuilt. However long that lasts, the
    /// disk may be intact, so it is never lost for it.
    async fn give_up_if_silent(&self) {
        let map = self.host.node.map();
        let disk = map.disk_at(self.host.id(), &self.spec.path);
        if let Some(&Disk { id: disk, opened_at, presence: Presence::Silent, .. }) = disk {
            let presence = Presence::GivenUp;
            self.host.ensure(Change::SetPresence { disk, opened_at, presence }).await.ok();
        }
    }

    fn note_label(&self, disk: Option<DiskId>) {
        *self.has_seen_a_disk.lock() |= disk.is_some();
        self.host.update_slot(&self.spec.path, |slot| {
            (slot.examined, slot.label, slot.is_second_copy) = (true, disk, false);
            slot.diverged = None;
        });
    }

    /// Done when the registry is believed, and this node has its newest map. That must have all that
    /// the disk has seen, and must admit its history unless it has diverged.
    async fn await_belief(
        &self,
        label: DiskId,
        store: &Handle,
        stamp: Option<&mut Stamp>,
    ) -> Result<Option<Divergence>, OpenFailure> {
        let stamped = stamp.as_ref().map(|it| it.seen);
        let last = self.end_of_history(store, stamped).await?;
        loop {
            let waited = self.host.trust().waits();
            let map = self.host.follower().refresh().await?;
            if let Some(seen) = stamped.into_iter().chain([last]).find(|&it| !map.has_passed(it)) {
                self.host.seen_by_disks.lock().insert(self.spec.path.clone(), seen);
                let reason = "it has seen a later map than the registry's; rebuild the registry";
                return Err(OpenFailure::Passing(reason.into()));
            }
            if !waited {
                if let Some(stamp) = stamp {
                    stamp.admitted_under = map.rebuilt_at();
                }
                *self.examined_under.lock() = map.rebuilt_at();
                return self.admit_history(label, store, (stamped, last), &map).await;
            }
            self.host.await_vouching(&self.spec.path).await?;
        }
    }

    /// Has nobody wait for a diverged disk to hand over, or for a disk that it has displaced.
    async fn leave_alone(&self, divergence: Divergence) -> Result<OpenFailure, OpenFailure> {
        let (path, map) = (&self.spec.path, self.host.node.map());
        let label = self.host.slots.read(|slots| slots[path].label);
        if map.disk_at(self.host.id(), path).is_some_and(|it| Some(it.id) != label) {
            self.lose_displaced(Loss::Blank).await?;
        }
        let diverged = label.zip(Some(divergence.verdict));
        self.host.update_slot(path, |slot| (slot.handing_over, slot.diverged) = (None, diverged));
        Ok(OpenFailure::Lasting(divergence.advice))
    }

    /// Deals with a disk that can be opened but cannot serve: it is lost, or its index is damaged.
    async fn retire(&self, disk: DiskId, store: &Handle) -> Result<Unusable, OpenFailure> {
        self.host.await_vouching(&self.spec.path).await?;
        if self.host.node.map().disk(disk).is_some_and(|it| !it.is_lost()) {
            self.await_being_alone().await?;
        }
        self.host.insist(Change::LoseDisk { disk, loss: Loss::Failed }).await.ok();
        let reason = match self.host.node.map().disk(disk).map(|it| it.presence) {
            Some(Presence::Lost(loss)) => {
                format!("{disk} is lost ({loss}), and has handed over; remove or replace it")
            }
            _ => format!("{disk} is no longer in the cluster; remove or replace it"),
        };
        // The members may be waiting for the disk that was here since, and this one for them.
        self.lose_displaced(Loss::Blank).await?;
        let remains = Remains::HandedOver(self.hand_over(disk, disk, store).await?);
        Ok(Unusable { remains, loss: Loss::Blank, needs: Format::Own, reason })
    }

    /// Comes before anything is held against a disk, which a twin of this node may be serving.
    async fn await_being_alone(&self) -> Result<(), OpenFailure> {
        self.host.until_alone().await.map_err(OpenFailure::Passing)
    }

    async fn open(
        &self,
        candidate: Candidate,
        disk: DiskId,
        stamp: Stamp,
    ) -> Result<ReadyDisk, OpenFailure> {
        assert!(!self.host.trust().waits(), "{disk} would open under a map that may be restored");
        // Whatever it acknowledged would be missing when the node next starts.
        if !self.spec.device.is_in_place() {
            let reason =
                "the disk that was opened is no longer at this path; put it back or replace it";
            return Err(OpenFailure::Unreadable(reason.into()));
        }
        let Candidate { store, opened, events, watchdog } = candidate;
        let node = &self.host.node;
        let before = node.map().disk(disk).ok_or(Refusal::NoSuchDisk(disk))?.clone();
        let closed = self.keep_vote(&before, &opened).await?.then_some(opened.flush_count);
        // An earlier release dropped tombstones with no note. A disk that is outstamped may be old.
        let (map, notes) = (node.map(), FloorNotes::new(node.clone(), store.clone()));
        if stamp.is_an_earlier_releases() {
            let floors = notes.presume(&map, disk).await?;
            require_level_to_presume(&map, &floors).map_err(OpenFailure::Passing)?;
            notes.raise(floors).await?;
            if let Some(entry) = map.disk(disk).filter(|it| it.stamp <= stamp.count()) {
                notes.settle(&map, entry).await?;
            }
        } else if let Some(floors) = notes.presume_late(&map, disk).await? {
            require_level_to_presume(&map, &floors).map_err(OpenFailure::Passing)?;
            notes.note_late_presumptions(floors, &before).await?;
        }
        crate::notes::convert(&store).await?;
        let count = stamp.raise(&store, node).await?;
        let path = self.spec.path.clone();
        let verdict = self.host.insist(Change::OpenDisk { disk, path, stamp: count, closed }).await;
        // A refusal may be of the second of two tries, the first of which was made.
        let made = |entry: &&Disk| entry.stamp == count && entry.opened_at > before.opened_at;
        match node.map().disk(disk).filter(|entry| made(entry) && !entry.is_lost()) {
            Some(entry) => {
                Ok(ReadyDisk { disk, opened_at: entry.opened_at, store, stamp, events, watchdog })
            }
            None => Err(verdict.err().unwrap_or(Refusal::Overtaken).into()),
        }
    }
}

pub(super) fn unratified() -> OpenFailure {
    OpenFailure::Passing("most nodes must answer before it can be used".into())
}
