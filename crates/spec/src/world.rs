//! One state of the model.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use cairn_map::{Change, ClusterId, Epoch, Map, NodeId, Rule};
use smallvec::SmallVec;

use crate::disk::{DISKS, Holding, Record, Replica, above};
use crate::progress::{Client, Round};
use crate::register::{MAX_CLIENTS, Register};
use crate::view::View;
use crate::{Action, Allow, Bounds, Disk, Disks, Value};

/// Six disks, the map, and a few requests for one key.
#[derive(Debug, Clone, PartialEq)]
pub struct World {
    /// The map in the registry.
    pub(crate) current: Arc<View>,
    /// The map of the node that lags, if one does.
    pub(crate) stale: Option<Arc<View>>,
    /// The newest map that any node has saved. Kept only while the registry may yet be lost.
    pub(crate) archive: Option<Arc<View>>,
    pub(crate) replicas: [Replica; DISKS],
    pub(crate) rounds: [Option<Round>; DISKS],
    pub(crate) clients: [Client; MAX_CLIENTS],
    pub(crate) register: Arc<Register>,
    pub(crate) past: Past,
    /// The faults that may still happen, in order of kind.
    pub(crate) allowed: SmallVec<[Allow; 8]>,
}

/// What the checks need to remember. The protocol never sees it.
#[derive(Debug, Clone, Default, PartialEq)]
pub(crate) struct Past {
    /// The newest write that was acknowledged, or read.
    pub acknowledged: Holding,
    /// The value that the first members began with.
    pub initial: Holding,
    pub floor_has_risen: bool,
    pub erased_last_copy: bool,
    /// Only those that went unnoticed.
    pub roll_backs: u8,
    pub losses: u8,
    /// Of the losses, those of disks that still ran.
    pub declarations: u8,
}

impl World {
    /// A whole cluster, in which A, B and C hold [`Value::Initial`], and no request has begun.
    pub fn new(bounds: &Bounds) -> Self {
        let (requests, omitted) = (&bounds.requests, bounds.omitted);
        let mut allowed = SmallVec::from_slice(&bounds.faults);
        allowed.sort_unstable();
        assert!(requests.len() <= MAX_CLIENTS);
        let mut changes = Vec::new();
        for disk in Disk::ALL {
            let (disk, name, text) = (disk.id(), format!("{disk:?}"), String::new);
            changes.push(Change::PutNode { name, zone: text(), address: text() });
            changes.push(Change::AddDisk { node: NodeId(disk.0), path: text(), capacity_bytes: 1 });
            changes.push(Change::OpenDisk { disk, path: text(), stamp: 1, closed: None });
        }
        changes.push(Change::Place { seats: vec![[Disk::A, Disk::B, Disk::C].map(Disk::id)] });
        let mut map = Map::new(ClusterId(0), (0, 0)).omitting(omitted);
        map.apply(&changes).expect("three disks on three nodes make a cluster");

        let view = Arc::new(View::of(map));
        let initial = Record { epoch: view.epoch, counter: 1, writer: 0, value: Value::Initial };
        let replica = |disk| {
            let held = view.usable.contains(disk).then_some(initial);
            Replica { durable: held, stamped: held, ..Replica::default() }
        };
        Self {
            replicas: Disk::ALL.map(replica),
            archive: allowed
                .iter()
                .any(|it| matches!(it, Allow::Refound | Allow::Any))
                .then(|| view.clone()),
            current: view,
            stale: None,
            rounds: Default::default(),
            clients: std::array::from_fn(|at| {
                requests.get(at).map_or(Client::Done, |&r| Client::Waiting(r))
            }),
            register: Arc::new(Register::new(Value::Initial)),
            past: Past { acknowledged: Some(initial), initial: Some(initial), ..Past::default() },
            allowed,
        }
    }

    /// The state after `action`, or `None` if the protocol does not let it happen here.
    pub fn after(&self, action: Action) -> Option<Self> {
        let mut next = self.clone();
        match action {
            Action::Ask(client, disk) => next.ask(client, disk),
            Action::BeginStale(client) => next.begin(client, self.stale.clone()?),
            Action::Deliver(client, disk) => next.write(client, disk, false),
            Action::Store(client, disk) => next.write(client, disk, true),
            Action::Refresh(client) => next.refresh(client),
            Action::AnswerAlone(client) => next.answer_alone(client),
            Action::AskIfSettled(client, disk) => next.ask_if_settled(client, disk),
            Action::Flush(disk) => self[disk].unflushed.map(|_| next[disk].flush()),
            Action::Straggle(disk, which) => next.straggle(disk, which),
            Action::DropTombstone(disk) => next.drop_tombstone(disk),
            Action::Archive => self.archive.as_ref().map(|_| next.save_map(self.current.clone())),
            Action::BeginRound(disk) => next.begin_round(disk),
            Action::StartRound(disk, sources) => next.start_round(disk, sources),
            Action::Copy(disk, source) => next.copy(disk, source),
            Action::RegainVote(disk) => next.regain_vote(disk),
            Action::FinishRound(disk) => next.finish_round(disk),
            Action::AbandonRound(disk) => next.rounds[disk as usize].take().map(drop),
            Action::DropDeleted(disk) => next.drop_deleted(disk),
            Action::HandOver(disk) => next.forget(disk),
            Action::Return(disk) => next.hear_from(disk),
            Action::Rebuild(from, to) => next.rebuild(from, to),
            Action::Reseat(spares) => next.reseat(spares),
            Action::Fault(fault) => next.suffer(fault),
        }?;
        next.tidy();
        Some(next)
    }

    pub(crate) fn obeys(&self, rule: Rule) -> bool {
        self.current.map.obeys(rule)
    }

    /// Changes the map, unless it refuses.
    pub(crate) fn propose(&mut self, change: Change) -> Option<()> {
        let mut map = self.current.map.successor();
        map.amend(&change).ok()?;
        // The model has one history, so it takes the laxer quorums that follow ratification at once.
        map.amend(&Change::Ratify { through: map.epoch() }).ok()?;
        self.current = Arc::new(View::of(map));
        self.past.floor_has_risen |= self.current.floor > Epoch(0);
        self.drop_overtaken_rounds();
        Some(())
    }

    /// What `disk` held at the start.
    pub(crate) fn backup_of(&self, disk: Disk) -> Holding {
        self.past.initial.filter(|_| disk <= Disk::C)
    }

    pub(crate) fn archive_lacks_seats(&self) -> bool {
        self.archive.as_ref().is_some_and(|it| it.map.epoch() < self.current.entry.seated_at)
    }

    pub(crate) fn save_map(&mut self, view: Arc<View>) {
        if let Some(archive) = self.archive.as_mut().filter(|it| it.map.epoch() < view.map.epoch())
        {
            *archive = view;
        }
    }

    /// Whether `disk` would take a request that was made in `epoch`.
    pub(crate) fn admits(&self, disk: Disk, epoch: Epoch) -> bool {
        !self[disk].destroyed && (self[disk].epoch <= epoch || !self.obeys(Rule::Fencing))
    }

    /// The disks that would take a request that was made under `view`.
    pub(crate) fn willing(&self, view: &View) -> Disks {
        view.usable.iter().filter(|&disk| self.admits(disk, view.epoch)).collect()
    }

    /// The replica that a request made under `view` reaches, once that has caught up with it.
    pub(crate) fn reach(&mut self, disk: Disk, view: &View) -> Option<&mut Replica> {
        (view.usable.contains(disk) && self.admits(disk, view.epoch)).then(|| {
            self[disk].epoch = self[disk].epoch.max(view.epoch);
            self.save_map_if_new(disk);
            &mut self[disk]
        })
    }

    /// What `disk` answers to a version query.
    pub(crate) fn report(&self, disk: Disk, view: &View) -> Holding {
        let durable_only = self.obeys(Rule::DurableVersions);
        above(view.floor, if durable_only { self[disk].durable } else { self[disk].newest() })
    }

    fn straggle(&mut self, disk: Disk, which: usize) -> Option<()> {
        let straggler = *self[disk].stragglers.get(which)?;
        self[disk].epoch = self[disk].epoch.max(straggler.sent_in);
        self.save_map_if_new(disk);
        self[disk].receive(Some(straggler.record));
        Some(())
    }

    /// A disk takes nothing of a partition until its node has saved a map that says it may.
    fn save_map_if_new(&mut self, disk: Disk) {
        if self.archive.as_ref().is_some_and(|it| it.disk(disk).takes(it.partition)) {
            self.save_map(self.current.clone());
        }
    }

    fn drop_tombstone(&mut self, disk: Disk) -> Option<()> {
        let view = self.current.clone();
        self.save_map(view.clone());
        let replica = self.reach(disk, &view)?;
        replica.durable.take_if(|&mut record| above(view.floor, Some(record)).is_none()).map(drop)
    }

    /// Forgets whatever could no longer have any effect, so that fewer states differ.
    fn tidy(&mut self) {
        self.retry_hopeless_attempts();
        self.stale = self.stale.take().filter(|view| view.is_read_quorum(self.willing(view)));
        self.archive = self.archive.take().filter(|_| self.leave_for(Allow::Refound).is_some());
        if self.leave_for(Allow::RollBack).or(self.leave_for(Allow::LoseFlushes)).is_none() {
            self.replicas.iter_mut().for_each(|replica| replica.stamped = None);
            self.rounds.iter_mut().flatten().for_each(|round| round.stamped = None);
        }
        for disk in Disk::ALL {
            let mut stragglers = std::mem::take(&mut self[disk].stragglers);
            stragglers.retain(|it| {
                self.admits(disk, it.sent_in) && Some(it.record) > self[disk].newest()
            });
            stragglers.sort_unstable();
            stragglers.dedup();
            self[disk].stragglers = stragglers;
        }
    }
}

impl Index<Disk> for World {
    type Output = Replica;

    fn index(&self, disk: Disk) -> &Replica {
        &self.replicas[disk as usize]
    }
}

impl IndexMut<Disk> for World {
    fn index_mut(&mut self, disk: Disk) -> &mut Replica {
        &mut self.replicas[disk as usize]
    }
}
