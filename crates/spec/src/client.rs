//! Gets, puts and deletes, as their coordinators carry them out.
//!
//! A request begins at its first step, and ends the moment that it may. Beginning earlier or ending
//! later would only excuse more histories. A coordinator that dies is one that takes no more steps.

use std::sync::Arc;

use cairn_map::Rule;

use crate::disk::{Holding, Record, Straggler};
use crate::progress::{Attempt, Client, Phase};
use crate::view::View;
use crate::{Action, Allow, Disk, Disks, Request, Value, World};

/// What a get that has settled on `holding` returns; `None` is an error.
pub(crate) fn answer(view: &View, holding: Holding) -> Option<Value> {
    let certain = view.doubt.is_none_or(|doubt| holding.is_some_and(|it| it.epoch >= doubt));
    certain.then(|| holding.map_or(Value::Absent, |record| record.value))
}

impl World {
    /// Whether a client's request has begun, and its coordinator is still at work on it.
    pub fn is_under_way(&self, client: usize) -> bool {
        matches!(self.clients[client], Client::Busy(_))
    }

    pub(crate) fn client_actions(&self, actions: &mut Vec<Action>) {
        for (client, state) in self.clients.iter().enumerate() {
            match state {
                Client::Waiting(_) => {
                    actions
                        .extend(self.current.usable.iter().map(|disk| Action::Ask(client, disk)));
                    actions.extend(self.stale.iter().map(|_| Action::BeginStale(client)));
                }
                Client::Busy(attempt) if attempt.request.is_lone() => {
                    self.lone_actions(client, attempt, actions);
                }
                Client::Busy(Attempt { view, phase, heard, holders, .. }) => {
                    for disk in view.usable.iter().filter(|&disk| !holders.contains(disk)) {
                        match (phase, heard.contains(disk)) {
                            (Phase::Asking | Phase::Reserving, false) => {
                                actions.push(Action::Ask(client, disk));
                            }
                            (Phase::Asking | Phase::Reserving, true) => {}
                            (Phase::Committing, false) => {
                                actions.extend(
                                    [Action::Deliver, Action::Store].map(|it| it(client, disk)),
                                );
                            }
                            _ => actions.push(Action::Store(client, disk)),
                        }
                    }
                    if *phase == Phase::ReadRepairing {
                        let members = view.seats().iter().filter(|&disk| holders.contains(disk));
                        actions.extend(members.map(|disk| Action::AskIfSettled(client, disk)));
                    }
                    actions.extend(
                        view.is_outdated_by(&self.current).then_some(Action::Refresh(client)),
                    );
                }
                Client::Done => {}
            }
        }
    }

    pub(crate) fn begin(&mut self, client: usize, view: Arc<View>) -> Option<()> {
        let Client::Waiting(request) = self.clients[client] else { return None };
        if request != Request::Settle {
            Arc::make_mut(&mut self.register).begin(client, request.operation(client));
        }
        self.advance(client, Attempt::new(request, view, Phase::Asking, None))
    }

    /// A get may take bytes from a disk that has no vote, and then counts it as a holder.
    pub(crate) fn ask(&mut self, client: usize, disk: Disk) -> Option<()> {
        if let Client::Waiting(_) = self.clients[client] {
            self.begin(client, self.current.clone());
        }
        let mut attempt = self.attempt(client).filter(|it| !it.phase.writes())?;
        if attempt.request.is_lone() {
            return self.ask_alone(client, disk);
        }
        let wanted = attempt.request == Request::Get || attempt.view.get(disk.id())?.votes;
        self.reach(disk, &attempt.view).filter(|_| wanted)?;
        if attempt.phase == Phase::Reserving {
            self[disk].reserved = self[disk].reserved.max(attempt.record?.counter);
            return self.advance(client, Attempt { heard: attempt.heard.with(disk), ..attempt });
        }
        let report = self.report(disk, &attempt.view);
        if report > attempt.record {
            (attempt.record, attempt.holders) = (report, Disks::default());
        }
        if self.obeys(Rule::Reservations) && attempt.request != Request::Get {
            attempt.highest = attempt.highest.max(self[disk].reserved);
        }
        attempt.heard = attempt.heard.with(disk);
        if report == attempt.record && attempt.request == Request::Get {
            attempt.holders = attempt.holders.with(disk);
        }
        self.advance(client, attempt)
    }

    /// The question names no epoch, as what is committed stays so.
    pub(crate) fn ask_if_settled(&mut self, client: usize, disk: Disk) -> Option<()> {
        let attempt = self.attempt(client).filter(|it| it.phase == Phase::ReadRepairing)?;
        let is_settled = self[disk].has_settled(attempt.record)
            || !self.obeys(Rule::OnlySettledVersionsSkipTheJoiner);
        (is_settled && !self[disk].destroyed).then_some(())?;
        self.advance(client, Attempt { is_settled: true, ..attempt })
    }

    pub(crate) fn write(&mut self, client: usize, disk: Disk, flush: bool) -> Option<()> {
        let mut attempt = self.attempt(client).filter(|it| it.phase.writes())?;
        let replica = self.reach(disk, &attempt.view)?;
        replica.receive(attempt.record);
        attempt.heard = attempt.heard.with(disk);
        if flush {
            replica.store(attempt.record);
            attempt.holders = attempt.holders.with(disk);
        }
        self.advance(client, attempt)
    }

    /// Only a commit keeps anything: its version, and within one epoch its acknowledgements.
    pub(crate) fn refresh(&mut self, client: usize) -> Option<()> {
        let (attempt, view) = (self.attempt(client)?, self.current.clone());
        if attempt.phase == Phase::Committing && attempt.view.epoch == view.epoch {
            return self.advance(client, Attempt { view, ..attempt });
        }
        self.leave_stragglers(&attempt);
        let next = match attempt.phase {
            Phase::Committing => Attempt::new(attempt.request, view, attempt.phase, attempt.record),
            Phase::Reserving => {
                let record = attempt.record.map(|record| Record { epoch: view.epoch, ..record });
                Attempt::new(attempt.request, view, attempt.phase, record)
            }
            _ => Attempt::new(attempt.request, view, Phase::Asking, None),
        };
        self.advance(client, next)
    }

    /// An attempt from an earlier epoch that too many disks would refuse can only start over.
    pub(crate) fn retry_hopeless_attempts(&mut self) {
        for client in 0..self.clients.len() {
            let Client::Busy(attempt) = &self.clients[client] else { continue };
            let Attempt { request, view, phase, heard, holders, .. } = attempt;
            let willing = self.willing(view);
            let (heard, holders) = (heard.union(willing), holders.union(willing));
            let hopeful = match phase {
                Phase::Asking | Phase::Reserving => view.is_read_quorum(heard),
                Phase::Committing => view.is_committed(holders),
                Phase::ReadRepairing => self.may_show(attempt, holders),
            };
            if !hopeful && !request.is_lone() && view.epoch < self.current.epoch {
                self.refresh(client);
            }
        }
    }

    pub(crate) fn attempt(&self, client: usize) -> Option<Attempt> {
        let Client::Busy(attempt) = &self.clients[client] else { return None };
        Some(attempt.clone())
    }

    /// Takes a request as far as it can go without another message.
    fn advance(&mut self, client: usize, attempt: Attempt) -> Option<()> {
        let Attempt { request, ref view, phase, record, highest, heard, holders, .. } = attempt;
        self.clients[client] = match phase {
            Phase::Asking if view.is_read_quorum(heard) => {
                let next = match request.writes(client) {
                    Some(value) => {
                        let counter = record.map_or(0, |record| record.counter).max(highest) + 1;
                        let record =
                            Record { epoch: view.epoch, counter, writer: client as u8, value };
                        // Reservations matter only after a failure, and multiply the states.
                        let reserves = self.leave_for(Allow::Fail).is_some();
                        let phase = if reserves { Phase::Reserving } else { Phase::Committing };
                        Attempt::new(request, view.clone(), phase, Some(record))
                    }
                    None => Attempt { phase: Phase::ReadRepairing, heard: holders, ..attempt },
                };
                return self.advance(client, next);
            }
            Phase::Reserving if view.is_read_quorum(heard) => {
                Client::Busy(Attempt::new(request, view.clone(), Phase::Committing, record))
            }
            Phase::ReadRepairing if self.may_show(&attempt, holders) => {
                let value = answer(view, record);
                self.past.acknowledged = self.past.acknowledged.max(value.and(record));
                self.end(client, &attempt, value)
            }
            // Every replica would refuse it. Its outcome stays unknown.
            Phase::Committing if record?.epoch < view.seal => Client::Done,
            Phase::Committing if view.is_committed(holders) => {
                self.past.acknowledged = self.past.acknowledged.max(record);
                self.end(client, &attempt, request.writes(client))
            }
            _ => Client::Busy(attempt),
        };
        Some(())
    }

    pub(crate) fn fail(&mut self, client: usize) -> Option<()> {
        let attempt = self.attempt(client).filter(|it| it.phase == Phase::Committing)?;
        Arc::make_mut(&mut self.register).fail(client);
        self.leave_stragglers(&attempt);
        self.clients[client] = Client::Done;
        Some(())
    }

    /// A get may show what a put could acknowledge. Every member has what is below the floor.
    fn may_show(&self, attempt: &Attempt, holders: Disks) -> bool {
        let Attempt { view, record, .. } = attempt;
        let is_young = record.is_some_and(|record| record.epoch >= view.floor);
        match is_young && self.obeys(Rule::ReadsNeedEverySeat) {
            _ if !self.obeys(Rule::ReadRepair) => true,
            true if !attempt.is_settled => view.is_committed(holders),
            _ => view.is_write_quorum(holders),
        }
    }

    fn end(&mut self, client: usize, attempt: &Attempt, value: Option<Value>) -> Client {
        Arc::make_mut(&mut self.register).end(client, value);
        self.leave_stragglers(attempt);
        Client::Done
    }

    fn leave_stragglers(&mut self, attempt: &Attempt) {
        if let Some(record) = attempt.record.filter(|_| attempt.phase.writes()) {
            for disk in attempt.view.usable.iter() {
                self[disk].stragglers.push(Straggler { record, sent_in: attempt.view.epoch });
            }
        }
    }
}
