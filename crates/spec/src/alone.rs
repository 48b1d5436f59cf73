//! A get that one member answers, and how a member learns that its version is committed.

use std::sync::Arc;

use cairn_map::Rule;

use crate::client::answer;
use crate::progress::{Attempt, Client};
use crate::{Action, Disk, Request, World};

impl World {
    pub(crate) fn lone_actions(&self, client: usize, attempt: &Attempt, actions: &mut Vec<Action>) {
        if attempt.request == Request::GetAlone && attempt.heard.len() > 0 {
            return actions.push(Action::AnswerAlone(client));
        }
        let unasked = attempt.view.usable.iter().filter(|&disk| !attempt.holders.contains(disk));
        actions.extend(unasked.map(|disk| Action::Ask(client, disk)));
    }

    /// The first disk that is asked is the one that answers alone, or settles. It stays in `heard`.
    pub(crate) fn ask_alone(&mut self, client: usize, disk: Disk) -> Option<()> {
        let mut attempt = self.attempt(client)?;
        let view = attempt.view.clone();
        let is_fenced = attempt.request != Request::Settle || self.obeys(Rule::SettlingInOneEpoch);
        (self.reach(disk, &view).is_some() || !is_fenced).then_some(())?;
        let report = self.report(disk, &view);
        if attempt.heard.len() == 0 {
            (attempt.record, attempt.heard) = (report, attempt.heard.with(disk));
        }
        (report >= attempt.record).then_some(())?;
        attempt.holders = attempt.holders.with(disk);
        let is_committed =
            view.map.may_settle(&view, |it| attempt.holders.contains(Disk::of(it.disk)));
        self.clients[client] = if attempt.request == Request::Settle && is_committed {
            self[attempt.heard.iter().next()?].settled = attempt.record;
            Client::Done
        } else {
            Client::Busy(attempt)
        };
        Some(())
    }

    pub(crate) fn answer_alone(&mut self, client: usize) -> Option<()> {
        let Attempt { view, record, heard, .. } = self.attempt(client)?;
        let disk = heard.iter().next()?;
        // The coordinator may be the one that acknowledged it.
        let is_committed = self[disk].has_settled(record)
            || record == self.past.acknowledged
            || !self.obeys(Rule::LoneVersionsAreCommitted);
        let stands =
            is_committed && self.current.map.bears_out(&view.map, view.partition, disk.id());
        let value = answer(&view, record).filter(|_| stands)?;
        self.past.acknowledged = self.past.acknowledged.max(record);
        Arc::make_mut(&mut self.register).end(client, Some(value));
        self.clients[client] = Client::Done;
        Some(())
    }
}
