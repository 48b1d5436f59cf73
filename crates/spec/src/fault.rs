//! What goes wrong, and what operators and the controller change of their own accord.
//!
//! No state is needed for a disk that is down or cut off: it is one that takes no steps. So a crash
//! happens at the moment at which the disk opens again.

use std::sync::Arc;

use cairn_map::{Change, Epoch, Loss, Presence, Rule};

use crate::disk::{Holding, Replica};
use crate::progress::Client;
use crate::view::View;
use crate::{Action, Allow, Disk, Fault, World};

impl World {
    pub(crate) fn fault_actions(&self, actions: &mut Vec<Action>) {
        use Fault::*;
        let mut offer = |fault: Fault| {
            actions.extend(self.leave_for(fault.needs()).map(|_| Action::Fault(fault)))
        };
        [CancelMove, Seal, Split, Lag, Refound].into_iter().for_each(&mut offer);
        (0..self.clients.len()).map(Fail).for_each(&mut offer);
        for disk in self.current.live() {
            let kinds = [
                Crash,
                Restart,
                RollBack,
                LoseFlushes,
                Restore,
                Destroy,
                Declare,
                GiveUp,
                MarkBehind,
                MarkNodeBehind,
            ];
            kinds.into_iter().for_each(|kind| offer(kind(disk)));
            self.spares().for_each(|to| offer(Move(disk, to)));
        }
    }

    /// Which of the faults that are still allowed one of this kind would use up.
    pub(crate) fn leave_for(&self, kind: Allow) -> Option<usize> {
        let covers =
            |&allowed: &Allow| allowed == kind || (allowed == Allow::Any && kind < allowed);
        self.allowed.iter().position(covers)
    }

    pub(crate) fn suffer(&mut self, fault: Fault) -> Option<()> {
        let view = self.current.clone();
        self.allowed.remove(self.leave_for(fault.needs())?);
        match fault {
            Fault::Fail(client) => self.fail(client),
            Fault::Crash(disk) => self.reopen(disk, None),
            Fault::Restart(disk) => {
                self[disk].flush();
                let opened_at = view.disk(disk).opened_at;
                self.propose(Change::StopDisk { disk: disk.id(), opened_at, flush_count: 0 })?;
                self.reopen(disk, Some(0))
            }
            Fault::RollBack(disk) if self[disk].durable == self[disk].stamped => None,
            Fault::RollBack(disk) => {
                self.past.roll_backs += 1;
                self[disk].lost = self[disk].lost.max(self[disk].durable);
                self[disk].durable = self[disk].stamped;
                self.reopen(disk, None)
            }
            Fault::LoseFlushes(disk) => {
                self.go_back(disk, self[disk].stamped, view.disk(disk).stamp)
            }
            Fault::Restore(disk) => self.go_back(disk, self.backup_of(disk), 1),
            Fault::Destroy(disk) => {
                self.past.losses += 1;
                self[disk] = Replica { destroyed: true, ..Replica::default() };
                self.rounds[disk as usize].take_if(|round| round.uncopied.len() > 0);
                self.propose(Change::LoseDisk { disk: disk.id(), loss: Loss::Blank })
            }
            Fault::Declare(disk) => {
                self.past.losses += 1;
                self.past.declarations += 1;
                self.propose(Change::LoseDisk { disk: disk.id(), loss: Loss::Declared })
            }
            Fault::GiveUp(disk) => self.set_presence(disk, Presence::GivenUp),
            Fault::MarkBehind(disk) => {
                self.propose(Change::MarkBehind { disk: disk.id(), partition: view.partition })
            }
            Fault::MarkNodeBehind(disk) => {
                self.propose(Change::MarkNodeBehind { node: view.disk(disk).node })
            }
            Fault::Move(from, to) => self.start_move(from, to),
            Fault::CancelMove => self.propose(Change::CancelMove { partition: view.partition }),
            Fault::Seal => {
                self.current = Arc::new(View::of(view.map.successor()));
                let seal = self.current.map.epoch();
                self.propose(Change::Seal { partition: view.partition, seal })
            }
            Fault::Split => self.propose(Change::Split { count: view.map.partition_count() }),
            Fault::Refound => self.refound(),
            Fault::Lag => self.stale.replace(view).is_none().then_some(()),
        }
    }

    /// A disk opens as it was at `stamp`, and its node notices.
    fn go_back(&mut self, disk: Disk, durable: Holding, stamp: u64) -> Option<()> {
        self.past.losses += 1;
        self[disk].durable = durable;
        if self.obeys(Rule::OldDisks) {
            let opened_at = self.current.disk(disk).opened_at;
            self.propose(Change::RollBack { disk: disk.id(), opened_at, stamp })?;
            self.save_map(self.current.clone());
        }
        self.reopen(disk, None)
    }

    fn refound(&mut self) -> Option<()> {
        self.current = Arc::new(View::of(self.archive.take()?.map.rebuilt(Epoch(0))));
        (self.archive, self.stale, self.rounds) =
            (Some(self.current.clone()), None, Default::default());
        for client in self.clients.iter_mut().filter(|client| matches!(client, Client::Busy(_))) {
            *client = Client::Done;
        }
        for disk in Disk::ALL {
            // Either is refused if the archive already has the disk as lost.
            match self[disk].destroyed {
                true => self.propose(Change::LoseDisk { disk: disk.id(), loss: Loss::Blank }),
                false => self.reopen(disk, None),
            };
        }
        Some(())
    }

    fn reopen(&mut self, disk: Disk, closed: Option<u64>) -> Option<()> {
        let stamp = self.current.disk(disk).stamp + 1;
        self.propose(Change::OpenDisk { disk: disk.id(), path: String::new(), stamp, closed })?;
        self.rounds[disk as usize].take_if(|round| round.uncopied.len() > 0);
        let epoch = self.current.epoch;
        let replica = &mut self[disk];
        replica.reserved = 0;
        (replica.epoch, replica.unflushed, replica.stamped) = (epoch, None, replica.durable);
        Some(())
    }
}
