//! How every run ends: with the faults lifted, the cluster must heal, and then empty itself.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use cairn_cluster::key::Parsed;
use cairn_cluster::{Error, ObjectInfo, Operation, Replica};
use cairn_disk::Image;
use cairn_map::{Disk, DiskId, Partition};
use cairn_store::Key;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};

use super::machinery::executor::{self, Scheduling};
use super::oracle::Autopsy;
use super::world::{until, until_nothing};
use super::{Machine, Value, World, ms};
use crate::Violation;

/// Further ahead than any clock has jumped, so that every upload is seen to be abandoned.
const MUCH_LATER_MS: i64 = 24 * 3_600_000;

/// How long a drive that does not open is given to recover.
const HOPE: Duration = ms(5000);

const NAMES_AT_ONCE: usize = 32;

impl World {
    /// Checks every promise that can only be checked at the end.
    pub async fn finale(self: &Rc<Self>) -> Result<(), Violation> {
        // A wrong answer says more than the trouble that may follow from it.
        self.history.check(&self.allowances)?;
        self.heal().await?;
        self.read_everything().await?;
        self.history.check(&self.allowances)?;
        self.demand_three_good_copies().await?;
        self.delete_everything().await?;
        until_nothing(async || self.leak().await).await
    }

    async fn heal(self: &Rc<Self>) -> Result<(), Violation> {
        tracing::info!("FINALE: the cluster must heal");
        executor::set_scheduling(Scheduling { stall_chance: 0.0, ..self.layout.scheduling });
        self.machines().iter().for_each(|machine| machine.start());
        let lifted_at = executor::now();
        until("every request has ended", || self.requests_in_flight() == 0).await?;
        until_nothing(async || {
            for machine in self.machines() {
                machine.offer_drives();
                if executor::now() > lifted_at + HOPE {
                    self.replace_dead_drives(&machine);
                }
            }
            self.tend_registry().await;
            let map = self.map();
            let unproven = |(id, it): (_, Partition)| {
                it.doubt.is_some() || (map.awaits_reseating(id) && !it.promoted)
            };
            if self.allowances.is_reckless() && map.partitions().any(unproven) {
                self.accept_survivors().await;
            }
            let unserved = |disk: &&Disk| !disk.is_lost() && self.replica(disk).is_none();
            let amnesia = self.registry.has_amnesia().then(|| "the registry is not rebuilt".into());
            (amnesia.or_else(|| map.troubles().first().map(ToString::to_string)))
                .or_else(|| map.disks().find(unserved).map(|it| format!("{} is not served", it.id)))
                .or_else(|| map.moving().next().map(|id| format!("{id} is still moving")))
        })
        .await
    }

    /// A drive that has rotted so far that it cannot even be opened is for people to replace.
    fn replace_dead_drives(&self, machine: &Machine) {
        for (path, state) in machine.host().map(|host| host.disks()).unwrap_or_default() {
            if state.to_string().contains("is unreadable); replace it") {
                tracing::info!(path = "an operator had to replace a drive");
                self.roll_back(machine.id, Machine::slot(&path), Image::default());
                machine.start();
            }
        }
    }

    /// First gives the cluster a last chance to answer wrongly where it should refuse.
    async fn accept_survivors(self: &Rc<Self>) {
        let hasty = || self.client(self.any_machine().id).hanging_up_after(ms(500));
        join_all(self.history.names().iter().map(|name| hasty().get(name))).await;
        tracing::info!(path = "an operator had to accept survivors");
        self.allowances.note_acceptance(self);
        self.operate(self.any_machine().id, Operation::AcceptSurvivors).await.ok();
    }

    async fn read_everything(self: &Rc<Self>) -> Result<(), Violation> {
        tracing::info!("FINALE: everything must be readable");
        self.insist_for_each_name(async |name| {
            let error = self.client(self.any_machine().id).get(name).await.err()?;
            Some(self.mend_by_hand(name, error).await)
        })
        .await
    }

    /// Repeats `attempt` on each name until it meets no obstacle.
    async fn insist_for_each_name(
        &self,
        attempt: impl AsyncFn(&str) -> Option<String>,
    ) -> Result<(), Violation> {
        let names = self.history.names();
        let attempt = &attempt;
        let insist = |name| until_nothing(async move || attempt(name).await);
        let names = futures::stream::iter(&names).map(|name| Ok(name.as_str()));
        names.try_for_each_concurrent(NAMES_AT_ONCE, insist).await
    }

    /// Does what `error` asks of an operator or a client, if the faults were bad enough for that.
    async fn mend_by_hand(self: &Rc<Self>, name: &str, error: Error) -> String {
        match error {
            Error::PossiblyStale if self.allowances.is_reckless() => self.accept_survivors().await,
            Error::Damaged if self.allowances.is_reckless() => {
                tracing::info!(path = "an object was lost, and that was reported");
                self.client(self.any_machine().id).delete(name).await.ok();
            }
            _ => {}
        }
        format!("{name} cannot be read: {error}")
    }

    async fn demand_three_good_copies(self: &Rc<Self>) -> Result<(), Violation> {
        tracing::info!("FINALE: everything must have three good copies");
        until_nothing(async || {
            let flaw = self.trouble().or_else(|| self.bad_copy())?;
            self.operate(self.any_machine().id, Operation::Scrub).await.ok();
            if self.allowances.is_reckless() {
                self.read_everything().await.ok();
            }
            Some(flaw)
        })
        .await
    }

    /// Looks only at durable bytes, and behind the nodes' backs: a read would set off the repair
    /// that the scrub is expected to.
    fn bad_copy(&self) -> Option<String> {
        let map = self.map();
        let mut autopsies: BTreeMap<DiskId, Option<Autopsy>> = BTreeMap::new();
        for name in self.history.names() {
            let mut copies = Vec::new();
            for disk in self.holders(&name) {
                let image = || self.drive(map.seated(disk)).disk().snapshot();
                let open = || Autopsy::of(image(), self.layout.geometry);
                let Some(autopsy) = autopsies.entry(disk).or_insert_with(open) else {
                    return Some(format!("{disk} would not open again"));
                };
                let key = self.store_key(&name);
                let info = autopsy.stat(key.clone()).and_then(|stat| ObjectInfo::of(&stat));
                let contents = info
                    .map(|info| Value::of(&info))
                    .map(|value| (value.metadata(), value.bytes(0..value.size_bytes).to_vec()));
                if autopsy.read(key) != contents {
                    return Some(format!("the copy of {name} on {disk} is bad"));
                }
                copies.push((disk, info.map(|info| info.version)));
            }
            if copies.iter().any(|(_, version)| *version != copies[0].1) {
                return Some(format!("the copies of {name} differ: {copies:?}"));
            }
        }
        None
    }

    async fn delete_everything(self: &Rc<Self>) -> Result<(), Violation> {
        tracing::info!("FINALE: with everything deleted, nothing may be left");
        for life in self.machines().iter().filter_map(|machine| machine.life()) {
            life.runtime.set_wall_error_ms(MUCH_LATER_MS);
        }
        self.insist_for_each_name(async |name| {
            let error = self.client(self.any_machine().id).delete(name).await.err()?;
            Some(format!("{name} cannot be deleted: {error}"))
        })
        .await
    }

    /// Anything that still takes room: an object, a tombstone, a part, or bytes that nothing owns.
    async fn leak(&self) -> Option<String> {
        for machine in self.machines() {
            for replica in machine.replicas() {
                if let Some(leak) = leak_on(&replica).await {
                    return Some(format!("{} {leak}", replica.disk));
                }
            }
        }
        self.trouble()
    }
}

async fn leak_on(replica: &Replica) -> Option<String> {
    let mut next = Some(Key::new());
    while let Some(start) = next {
        let page = match replica.store.scan(start, None, 64).await {
            Ok(page) => page,
            Err(error) => return Some(format!("cannot be scanned: {error}")),
        };
        if let Some(entry) = page.entries.iter().find(|(key, _)| Parsed::of(key).is_some()) {
            return Some(format!("still has {entry:?}"));
        }
        next = page.next;
    }
    match replica.store.audit().await {
        Ok(findings) if findings.is_empty() => None,
        findings => Some(format!("fails its audit: {findings:?}")),
    }
}
