//! Which states count as one.
//!
//! The search tells states apart by their hashes, so this is where it is kept small. Two states
//! hash alike if they differ only in what can never affect a later step:
//!
//! - **The names of the disks.** Disks are hashed in the order of their own hashes.
//! - **The numbers of epochs.** Epochs are only ever compared, so each is replaced by its rank, or by
//!   the outcomes of the only comparisons that it will take part in.
//!
//! Leaving out something that does matter would hide states, though never invent a violation. A
//! test therefore checks, on random walks, that states that hash alike have successors that do.

use std::hash::{BuildHasher, Hash, Hasher};

use cairn_map::Epoch;
use foldhash::quality::{FixedState, FoldHasher};
use smallvec::SmallVec;

use crate::disk::{DISKS, Holding, Record};
use crate::progress::{Attempt, Client, Round};
use crate::view::View;
use crate::world::Past;
use crate::{Allow, Disk, Disks, Request, World};

impl Hash for World {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let print = Print::new(self);
        let own = Disk::ALL.map(|disk| digest(|out| print.disk(disk, out)));
        let owners = self.running_rounds().map(|(owner, _)| owner).collect();
        (digest(|out| print.shared(out)), self.tie_together(own, owners)).hash(state);
    }
}

impl World {
    /// The value in the backups, for as long as one may be restored.
    fn restorable(&self) -> Holding {
        self.leave_for(Allow::Restore).and(self.past.initial)
    }

    /// One hash for all the disks, and their parts in the rounds of `owners`. Rounds have no order
    /// but that of their owners' names, so every order is tried.
    fn tie_together(&self, mut hashes: [u64; DISKS], owners: Disks) -> u64 {
        let starting_with = |(owner, round): (Disk, &Round)| {
            let part =
                |disk| (disk == owner, round.sources.contains(disk), round.uncopied.contains(disk));
            let tied = |disk| digest(|out| (hashes[disk as usize], part(disk)).hash(out));
            self.tie_together(Disk::ALL.map(tied), owners.without(owner))
        };
        let left = self.running_rounds().filter(|&(owner, _)| owners.contains(owner));
        left.map(starting_with).min().unwrap_or_else(|| {
            hashes.sort_unstable();
            digest(|out| hashes.hash(out))
        })
    }
}

type Digest = FoldHasher<'static>;

fn digest(write: impl FnOnce(&mut Digest)) -> u64 {
    let mut digest = FixedState::default().build_hasher();
    write(&mut digest);
    digest.finish()
}

type Epochs = SmallVec<[Epoch; 32]>;

struct Print<'a> {
    world: &'a World,
    /// Every view that a request is made under, or may yet be.
    views: SmallVec<[&'a View; 8]>,
    /// The epochs in which requests can still arrive at a replica.
    requests: Epochs,
    /// Those, and the epochs of versions, seals, floors and doubts.
    all: Epochs,
}

impl<'a> Print<'a> {
    fn new(world: &'a World) -> Self {
        let attempts = || attempts(world).map(|attempt| &attempt.view);
        let views = [&world.current].into_iter().chain(&world.stale).chain(attempts());
        let views: SmallVec<[&View; 8]> = views.map(|view| &**view).collect();
        let rounds = || world.running_rounds().map(|(_, round)| round);
        let stragglers = || world.replicas.iter().flat_map(|replica| &replica.stragglers);

        let every_view = || views.iter().copied().chain(rounds().map(|round| &*round.began));
        let mut requests: Epochs = every_view().map(|view| view.epoch).collect();
        requests.extend(stragglers().map(|straggler| straggler.sent_in));

        let mut all = requests.clone();
        let held = world
            .replicas
            .iter()
            .flat_map(|it| [it.durable, it.unflushed, it.stamped, it.lost, it.settled]);
        let records = held
            .chain(self::attempts(world).map(|attempt| attempt.record))
            .chain(rounds().map(|round| round.stamped))
            .chain(stragglers().map(|straggler| Some(straggler.record)))
            .chain([world.past.acknowledged, world.restorable()]);
        all.extend(records.flatten().map(|record| record.epoch));
        for view in every_view() {
            all.extend([view.entry.seal, view.floor].into_iter().chain(view.doubt));
        }
        all.extend(world.current.entry.settled);
        if let Some(archive) = &world.archive {
            all.extend([archive.entry.seal, archive.floor].into_iter().chain(archive.doubt));
        }
        for epochs in [&mut requests, &mut all] {
            epochs.sort_unstable();
            epochs.dedup();
        }
        Self { world, views, requests, all }
    }

    fn rank(&self, epoch: Epoch) -> u8 {
        self.all.iter().filter(|&&other| other < epoch).count() as u8
    }

    fn holding(&self, holding: Holding) -> impl Hash {
        holding.map(|Record { epoch, counter, writer, value }| {
            (self.rank(epoch), counter, writer, value)
        })
    }

    fn view(&self, view: &View) -> impl Hash {
        (
            [view.epoch, view.entry.seal, view.floor].map(|it| self.rank(it)),
            view.doubt.map(|it| self.rank(it)),
        )
    }

    fn shared(&self, out: &mut Digest) {
        let World { current, stale, clients, register, past, .. } = self.world;
        let Past { acknowledged, roll_backs, losses, declarations, .. } = *past;
        register.hash(out);
        [acknowledged, self.world.restorable()].map(|holding| self.holding(holding)).hash(out);
        (&self.world.allowed, roll_backs, losses, declarations).hash(out);
        (stale.is_some(), past.floor_has_risen, past.erased_last_copy).hash(out);
        (current.floor > Epoch(0)).hash(out);
        if let Some(View { entry, .. }) = self.world.archive.as_deref() {
            let epochs = [Some(entry.seal), Some(entry.floor), entry.doubt];
            epochs.map(|it| it.map(|it| self.rank(it))).hash(out);
            self.world.archive_lacks_seats().hash(out);
        }
        self.views.iter().for_each(|view| self.view(view).hash(out));
        for client in clients {
            std::mem::discriminant(client).hash(out);
            if let Client::Busy(attempt) = client {
                (attempt.phase, attempt.highest, self.holding(attempt.record)).hash(out);
                attempt.is_settled.hash(out);
            }
        }
    }

    fn disk(&self, disk: Disk, out: &mut Digest) {
        let (world, replica) = (self.world, &self.world[disk]);
        let (view, id) = (&world.current, world.current.partition);
        let marks = view.disk(disk);
        let sets = [&marks.unsynced, &marks.rolled_back, &marks.behind, &marks.leftover];
        (sets.map(|set| set.contains(id)), marks.catching_up_since.is_some()).hash(out);
        (marks.is_lost(), marks.is_gone(), replica.destroyed).hash(out);
        view.entry.former_joiners.contains(&disk.id()).hash(out);
        if world.restorable().is_some() {
            (world.backup_of(disk).is_some(), marks.settled_stamp > 1).hash(out);
        }
        let seat = view.entry.seat_of(disk.id());
        seat.map(|at| (self.rank(view.entry.settled[at]), view.entry.newcomers[at])).hash(out);

        if let Some(archive) = &world.archive {
            let (marks, entry) = (archive.disk(disk), &archive.entry);
            let seat = entry.seat_of(disk.id()).map(|at| entry.newcomers[at]);
            let sets =
                [&marks.leftover, &marks.rolled_back].map(|it| it.contains(archive.partition));
            let joined = entry.former_joiners.contains(&disk.id());
            (seat, archive.part_in_move(disk), sets, joined, marks.is_lost()).hash(out);
            world.restorable().map(|_| marks.settled_stamp > 1).hash(out);
        }

        self.requests.partition_point(|&epoch| epoch < replica.epoch).hash(out);
        [replica.durable, replica.unflushed, replica.stamped, replica.lost, replica.settled]
            .map(|it| self.holding(it))
            .hash(out);
        replica.reserved.hash(out);
        replica.stragglers.len().hash(out);
        for straggler in &replica.stragglers {
            (self.holding(Some(straggler.record)), self.rank(straggler.sent_in)).hash(out);
        }
        for view in &self.views {
            let moving = view.part_in_move(disk);
            view.get(disk.id()).map(|it| (it.votes, it.excused, it.is_lost(), moving)).hash(out);
            view.usable.contains(disk).hash(out);
        }
        for attempt in attempts(world) {
            (attempt.heard.contains(disk), attempt.holders.contains(disk)).hash(out);
            if attempt.request == Request::GetAlone {
                attempt.view.map.may_answer_alone(attempt.view.partition, disk.id()).hash(out);
            }
        }

        let Some(round) = &world.rounds[disk as usize] else { return };
        let began = round.began.map.epoch();
        let catches_up = marks.catching_up_since.is_some_and(|since| since <= began);
        (round.grade as u8, catches_up).hash(out);
        (self.view(&round.began), self.holding(round.stamped)).hash(out);
    }
}

fn attempts(world: &World) -> impl Iterator<Item = &Attempt> {
    world.clients.iter().filter_map(|client| match client {
        Client::Busy(attempt) => Some(attempt),
        _ => None,
    })
}
