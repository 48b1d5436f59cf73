//! From a device to a disk whose opening is in the map.

use std::sync::Arc;

use cairn_map::{Change, Disk, DiskId, Epoch, Loss, Map, Presence, Rule};
use cairn_store::{Event, Handle, OpenError, Opened, Start, Tail};
use tokio::sync::mpsc;

use super::stamp::Stamp;
use super::{DiskSpec, Format, label};
use crate::Instant;
use crate::upkeep::Host;

/// Why a device is not serving.
pub(super) enum Setback {
    /// It will be tried again.
    Passing(String),
    /// It needs an operator.
    Lasting(String),
}

impl<E: std::error::Error> From<E> for Setback {
    fn from(error: E) -> Self {
        Self::Passing(error.to_string())
    }
}

/// A disk that may serve.
pub(super) struct Admitted {
    pub disk: DiskId,
    pub opened_at: Epoch,
    pub store: Handle,
    pub stamp: Stamp,
    pub events: mpsc::UnboundedReceiver<Event>,
}

/// A store that has recovered, and has not been judged.
struct Candidate {
    store: Handle,
    opened: Opened,
    events: mpsc::UnboundedReceiver<Event>,
}

/// What is on a device that cannot serve as it is.
struct Remains {
    /// The disk that it was, if that is known.
    disk: Option<DiskId>,
    loss: Loss,
    /// The least permission under which it may be overwritten.
    needs: Format,
    reason: String,
}

pub(super) struct Admission<'a> {
    pub host: &'a Arc<Host>,
    pub spec: &'a DiskSpec,
    /// What may be overwritten now. An operator's leave ends when the disk opens.
    format: Format,
    unreadable_since: Option<Instant>,
}

impl<'a> Admission<'a> {
    pub fn new(host: &'a Arc<Host>, spec: &'a DiskSpec, leave: Format) -> Self {
        Self { host, spec, format: spec.format.max(leave), unreadable_since: None }
    }

    pub async fn attempt(&mut self) -> Result<Admitted, Setback> {
        self.examine().await.inspect(|_| self.format = self.spec.format)
    }

    async fn examine(&mut self) -> Result<Admitted, Setback> {
        // An open store may raise its flush count, so an old one must not be opened again and again
        // while there is no registry to tell.
        self.host.follower().refresh().await?;
        let started = self.start(Start::Existing).await;
        let cluster = self.host.node.map().cluster();
        let disk = started.as_ref().ok().and_then(|it| label::read(it.opened.label, cluster));
        let claimed = self.claim(disk);
        let unreadable_since = self.unreadable_since.take();
        let remains = |loss, needs, reason| Remains { disk: None, loss, needs, reason };
        // That may only mean a wrong path, with the real disk intact, so no loss is recorded.
        let foreign = |reason| match self.format {
            Format::Anything => Ok(remains(Loss::Blank, Format::Anything, reason)),
            _ => Err(Setback::Lasting(reason)),
        };

        let remains = match (started, disk) {
            (Ok(candidate), Some(disk)) if claimed => {
                let store = candidate.store.clone();
                let judged = self.judge(candidate, disk).await;
                if !matches!(judged, Ok(Ok(_))) {
                    store.close().await.ok();
                }
                match judged? {
                    Ok(admitted) => return Ok(admitted),
                    Err(remains) => remains,
                }
            }
            (Ok(candidate), Some(disk)) => {
                candidate.store.close().await.ok();
                return Err(Setback::Lasting(format!("it is a second copy of {disk}; remove one")));
            }
            (Ok(candidate), None) => {
                candidate.store.close().await.ok();
                foreign("it belongs to another cluster; check the path".into())?
            }
            (Err(error), _) => match error {
                OpenError::Blank => remains(Loss::Blank, Format::Blank, error.to_string()),
                OpenError::Foreign => foreign(error.to_string())?,
                OpenError::Damaged(_) => remains(Loss::Failed, Format::Anything, error.to_string()),
                OpenError::Io(_) => {
                    let since = unreadable_since.unwrap_or(self.host.node.now());
                    self.unreadable_since = Some(since);
                    self.despair_of_unreadable(since).await;
                    return Err(error.into());
                }
                OpenError::OtherFormat(_) | OpenError::Geometry(_) => {
                    return Err(Setback::Lasting(error.to_string()));
                }
            },
        };
        self.replace(remains).await
    }

    /// The store on the device, for looking at only.
    pub async fn reopen(&self) -> Option<Handle> {
        Some(self.start(Start::Existing).await.ok()?.store)
    }

    async fn start(&self, start: Start) -> Result<Candidate, OpenError> {
        let (sender, events) = mpsc::unbounded_channel();
        let DiskSpec { device, store, .. } = self.spec.clone();
        let seed = self.host.node.env.runtime.random();
        let tell = move |event| drop(sender.send(event));
        let (store, opened) = Handle::start(device, start, store, seed, tell).await?;
        Ok(Candidate { store, opened, events })
    }

    /// Notes which disk is at this path. False if it was found at another too.
    fn claim(&self, disk: Option<DiskId>) -> bool {
        self.host.bays.update(|bays| {
            let path = &self.spec.path;
            let taken =
                bays.iter().any(|(at, bay)| at != path && disk.is_some() && bay.label == disk);
            if let Some(bay) = bays.get_mut(path) {
                (bay.examined, bay.label) = (true, disk.filter(|_| !taken));
            }
            !taken
        })
    }

    /// Opens a disk of this cluster, unless it is lost or turns out to be old.
    async fn judge(
        &self,
        candidate: Candidate,
        id: DiskId,
    ) -> Result<Result<Admitted, Remains>, Setback> {
        let rolled_back = self.is_rolled_back(id, candidate.opened.flush_count).await;
        let map = self.host.follower().refresh().await?;
        let remains = |loss, reason: String| {
            let needs = if loss == Loss::Old { Format::Never } else { Format::Anything };
            Ok(Err(Remains { disk: Some(id), loss, needs, reason }))
        };
        let stamp = match Stamp::read(&candidate.store).await {
            Err(error @ cairn_store::Error::Unknown) => {
                return remains(Loss::Failed, error.to_string());
            }
            stamp => stamp?,
        };
        if stamp.seen > map.epoch() {
            let reason = "it has seen a later map than the registry's; rebuild the registry";
            return Err(Setback::Passing(reason.into()));
        }
        let Some(disk) = map.disk(id) else {
            return remains(
                Loss::Declared,
                format!("{id} is no longer in the cluster; remove or replace it"),
            );
        };
        if let Presence::Lost(loss) = disk.presence {
            return remains(loss, format!("{id} is lost ({loss}); replace it"));
        }
        if disk.node != self.host.id() {
            return Err(Setback::Lasting(format!("it is {id} of {}; put it back", disk.node)));
        }
        let before_its_stop = disk.stopped > Some(candidate.opened.flush_count);
        let old = rolled_back || before_its_stop || stamp.count() < disk.stamp;
        let too_old = || {
            tracing::warn!(path = "old-disk", "{id} lacks writes that it had flushed");
            remains(Loss::Old, format!("{id} is old"))
        };
        if old && map.obeys(Rule::OldDisks) {
            return too_old();
        }
        let (found, opened_before) = (stamp.count(), disk.opened_at);
        let store = candidate.store.clone();
        let opened = self.open(candidate, disk, stamp).await;
        // The rot may lie where only the first write looks, and would stop every attempt there.
        if opened.is_err()
            && let Err(error @ cairn_store::Error::Unknown) = store.flush().await
        {
            return remains(Loss::Failed, error.to_string());
        }
        // What the disk told the map in its last life may have arrived only now.
        let outstamped = |now: &Disk| now.opened_at == opened_before && now.stamp > found;
        if opened.is_err() && self.host.node.map().disk(id).is_some_and(outstamped) {
            return too_old();
        }
        opened.map(Ok)
    }

    /// Whether a disk shows a lower flush count than it was known to have. An open store may raise
    /// the count by itself, so this is remembered at once, whether or not the registry can be told.
    async fn is_rolled_back(&self, disk: DiskId, flush_count: u64) -> bool {
        match self.host.ledger.lock().get_mut(&disk) {
            Some(known) if flush_count < known.flush_count => known.flush_count = u64::MAX,
            _ => return false,
        }
        self.host.archive_flush_counts().await.ok();
        true
    }

    async fn open(
        &self,
        candidate: Candidate,
        before: &Disk,
        stamp: Stamp,
    ) -> Result<Admitted, Setback> {
        let Candidate { store, opened, events } = candidate;
        let (node, disk) = (&self.host.node, before.id);
        let mut count = stamp.raise(&store, || node.map().epoch()).await?;
        // Only where old disks are let in, for a simulation to catch.
        while count <= before.stamp {
            count = stamp.raise(&store, || node.map().epoch()).await?;
        }
        let closed = (opened.tail == Tail::Clean).then_some(opened.flush_count);
        let path = self.spec.path.clone();
        let verdict = self.host.insist(Change::OpenDisk { disk, path, stamp: count, closed }).await;
        // A refusal may be of the second of two tries, the first of which was made.
        let made = |entry: &&Disk| entry.stamp == count && entry.opened_at > before.opened_at;
        match node.map().disk(disk).filter(|entry| made(entry) && !entry.is_lost()) {
            Some(entry) => Ok(Admitted { disk, opened_at: entry.opened_at, store, stamp, events }),
            None => Err(verdict.err().unwrap_or(cairn_map::Refusal::Overtaken).into()),
        }
    }

    /// Records the loss, waits until the remains cannot be wanted, and starts afresh.
    async fn replace(&self, remains: Remains) -> Result<Admitted, Setback> {
        let (host, spec) = (self.host, self.spec);
        let mut lost: Vec<_> = remains.disk.into_iter().collect();
        if let Some(disk) = remains.disk {
            host.insist(Change::LoseDisk { disk, loss: remains.loss }).await.ok();
        }
        if let Some(disk) = self.displaced().await? {
            let loss = if remains.disk.is_some() { Loss::Old } else { remains.loss };
            host.insist(Change::LoseDisk { disk, loss }).await.ok();
            lost.push(disk);
        }
        if self.format < remains.needs {
            return Err(Setback::Lasting(remains.reason));
        }
        if remains.needs != Format::Blank {
            let map = host.node.map();
            let earlier = map.disks_of(host.id()).filter(|it| it.is_lost() && it.path == spec.path);
            lost.extend(earlier.map(|disk| disk.id));
            lost.sort_unstable();
            lost.dedup();
            for disk in lost {
                self.keep_lost(disk, remains.disk == Some(disk)).await?;
            }
        }
        self.format().await
    }

    /// The disk that the map expects at this path, if it has held data and is nowhere else.
    async fn displaced(&self) -> Result<Option<DiskId>, Setback> {
        let host = self.host;
        let map = host.follower().refresh().await?;
        let expected = map.disk_at(host.id(), &self.spec.path).filter(|it| it.opened_at > Epoch(0));
        let Some(disk) = expected.map(|disk| disk.id) else { return Ok(None) };
        host.bays.until(|bays| bays.values().all(|bay| bay.examined)).await;
        if host.bays.read(|bays| bays.values().any(|bay| bay.label == Some(disk))) {
            return Err(Setback::Passing(format!("{disk} is moving from here to another path")));
        }
        Ok(Some(disk))
    }

    async fn format(&self) -> Result<Admitted, Setback> {
        let (host, DiskSpec { path, geometry, .. }) = (self.host, self.spec);
        let capacity_bytes = geometry.disk_bytes;
        host.ensure(Change::AddDisk { node: host.id(), path: path.clone(), capacity_bytes })
            .await?;
        let map = host.node.map();
        let unused = map.disk_at(host.id(), path).filter(|disk| disk.opened_at == Epoch(0));
        let unused = unused.ok_or(cairn_map::Refusal::Overtaken)?;
        let disk = unused.id;
        let unratified = |_| Setback::Passing("most nodes must answer before it is added".into());
        host.node.secure(map.shape()).await.map_err(unratified)?;

        tracing::info!(path = "format", "formatting {path} as {disk}");
        let label = label::write(map.cluster(), disk);
        let candidate = self.start(Start::Format { label, geometry: *geometry }).await?;
        self.claim(Some(disk));
        let store = candidate.store.clone();
        let opened = async { self.open(candidate, unused, Stamp::read(&store).await?).await }.await;
        if opened.is_err() {
            store.close().await.ok();
        }
        opened
    }

    /// Reports a disk as lost once it has been unreadable for as long as a node may be silent.
    /// Never the last of a partition: while there is hope for it, there is hope for the data.
    async fn despair_of_unreadable(&self, since: Instant) {
        let (host, map) = (self.host, self.host.node.map());
        if let Some(disk) = map.disk_at(host.id(), &self.spec.path)
            && host.node.now() - since >= host.upkeep.rebuild_after
            && !is_last_anywhere(&map, disk)
        {
            host.ensure(Change::LoseDisk { disk: disk.id, loss: Loss::Failed }).await.ok();
        }
    }
}

fn is_last_anywhere(map: &Map, disk: &Disk) -> bool {
    disk.partitions.iter().any(|partition| map.losses(partition) > 1)
}
