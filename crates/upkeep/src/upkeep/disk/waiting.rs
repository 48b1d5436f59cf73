//! A disk that cannot be judged without its peers stays closed until they answer.
//!
//! They may be waiting for it in the same way. So meanwhile it says what it has, though only to them.

use std::collections::{BTreeMap, BTreeSet};

use cairn_map::{DiskId, Epoch, Map};
use cairn_store::{Handle, Key, Stat};
use futures::future::join_all;

use super::open::{DiskOpener, OpenFailure};
use super::{DiskState, Slot};
use crate::message::{Answer, Question, Refusal};
use crate::upkeep::Host;

/// Until this is dropped, a closed disk answers [`Host::ask_waiting`].
pub struct Waiting<'a> {
    host: &'a Host,
    disk: DiskId,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.host.waiting.lock().remove(&self.disk);
    }
}

impl Host {
    pub(super) fn begin_waiting(&self, disk: DiskId, store: &Handle) -> Waiting<'_> {
        self.waiting.lock().insert(disk, store.clone());
        Waiting { host: self, disk }
    }

    /// What `disk` has under `keys`, if it waits for its peers. It may be old, or of another history.
    pub(super) async fn ask_waiting(
        &self,
        map: &Map,
        disk: DiskId,
        keys: Vec<Key>,
    ) -> Option<Answer> {
        self.ask(map.seated(disk).node, Question::LookUpAfter { disk, epoch: Epoch(0), keys }).await
    }

    pub(in crate::upkeep) async fn answer_while_waiting(
        &self,
        disk: DiskId,
        keys: Vec<Key>,
    ) -> Result<Vec<Option<Stat>>, Refusal> {
        let store = self.waiting.lock().get(&disk).cloned().ok_or(Refusal::Unreachable)?;
        let mut stats = Vec::with_capacity(keys.len());
        for key in keys {
            stats.push(store.stat(key).await?);
        }
        Ok(stats)
    }

    /// What `disk` has under `keys`, whether it serves or waits.
    pub(super) async fn look_up_at(
        &self,
        map: &Map,
        disk: DiskId,
        keys: Vec<Key>,
    ) -> Option<Vec<Option<Stat>>> {
        let question = Question::LookUp { disk, keys: keys.clone() };
        let answer = match self.ask(map.seated(disk).node, question).await {
            None => self.ask_waiting(map, disk, keys).await,
            answer => answer,
        };
        if let Some(Answer::Stats(stats)) = answer { Some(stats) } else { None }
    }
}

impl DiskOpener<'_> {
    /// Done when one of `peers` answers, or the map has other news of them than `map` had. An operator is
    /// told what is `unknown` until then.
    pub(super) async fn await_peers(
        &self,
        peers: &BTreeSet<DiskId>,
        map: &Map,
        unknown: &str,
    ) -> Result<(), OpenFailure> {
        let (host, path) = (self.host, &self.spec.path);
        let names = Vec::from_iter(peers.iter().map(DiskId::to_string)).join(" or ");
        let reason = format!(
            "it waits for {names}, to learn {unknown}; start their nodes, or declare them lost"
        );
        tracing::warn!(path = "peers-awaited", "{path} waits for {names}");
        host.update_slot(path, |slot| (slot.is_held_up, slot.awaits_registry) = (true, false));
        host.set_state(path, DiskState::Unused(reason.clone()));
        let news = |map: &Map| {
            let presences = Vec::from_iter(peers.iter().map(|&it| Some(map.disk(it)?.presence)));
            (presences, map.last_seated_at(), map.doubted().count())
        };
        let mut backoff = host.upkeep.backoff();
        loop {
            let is_roused = |slots: &BTreeMap<String, Slot>| {
                slots[path].is_released() || slots[path].retry_wanted
            };
            host.node.env.runtime.within(backoff.next_delay(), host.slots.until(is_roused)).await;
            let now = host.node.map();
            if host.slots.read(is_roused) || now.rebuilt_at() != map.rebuilt_at() {
                return Err(OpenFailure::Passing(reason));
            }
            let ask = |&peer: &DiskId| host.look_up_at(map, peer, Vec::new());
            if news(&now) != news(map)
                || join_all(peers.iter().map(ask)).await.iter().any(Option::is_some)
            {
                host.update_slot(path, |slot| slot.state = DiskState::Opening);
                return Ok(());
            }
        }
    }
}
