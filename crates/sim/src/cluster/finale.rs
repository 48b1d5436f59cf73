//! How every run ends: with the faults lifted, the cluster must heal, and then empty itself.

use std::collections::BTreeMap;
use std::rc::Rc;

use cairn_cluster::key::Parsed;
use cairn_cluster::{Error, ObjectInfo, Operation, Replica};
use cairn_map::{Disk, DiskId, REPLICAS};
use cairn_store::{Key, Page};
use futures::{FutureExt, StreamExt, TryStreamExt};

use super::machinery::executor::{self, Scheduling};
use super::oracle::Autopsy;
use super::world::{until, until_nothing};
use super::{Value, World, operator};
use crate::Violation;

/// Further ahead than any clock has jumped, so that every upload is seen to be abandoned.
const MUCH_LATER_MS: i64 = 24 * 3_600_000;

const NAMES_AT_ONCE: usize = 32;

impl World {
    /// Checks every promise that can only be checked at the end.
    pub async fn finale(self: &Rc<Self>) -> Result<(), Violation> {
        // A wrong answer says more than the trouble that may follow from it.
        self.history.check(&self.allowances)?;
        executor::set_scheduling(Scheduling { stall_chance: 0.0, ..self.layout.scheduling });
        self.machines().iter().for_each(|machine| machine.start());
        executor::spawn(operator::attend(self.clone()));
        self.heal().await?;
        self.read_everything().await?;
        self.history.check(&self.allowances)?;
        if self.allowances.is_reckless() {
            // An open upload may have lost every copy of a part. In other runs it must be repaired.
            self.expire_uploads();
        }
        self.demand_three_good_copies().await?;
        self.expire_uploads();
        self.delete_everything().await?;
        until_nothing(async || self.leak().await).await
    }

    fn expire_uploads(&self) {
        for life in self.machines().iter().filter_map(|machine| machine.life()) {
            life.runtime.set_wall_error_ms(MUCH_LATER_MS);
        }
    }

    async fn heal(&self) -> Result<(), Violation> {
        tracing::info!("FINALE: the cluster must heal");
        until("every request has ended", || self.requests_in_flight() == 0).await?;
        until_nothing(async || {
            let map = self.map();
            let unserved = |disk: &&Disk| !disk.is_lost() && self.replica(disk).is_none();
            let amnesia = self.registry.has_amnesia().then(|| "the registry is not rebuilt".into());
            (amnesia.or_else(|| map.troubles().first().map(ToString::to_string)))
                .or_else(|| map.disks().find(unserved).map(|it| format!("{} is not served", it.id)))
                .or_else(|| map.moving().next().map(|id| format!("{id} is still moving")))
        })
        .await
    }

    async fn read_everything(self: &Rc<Self>) -> Result<(), Violation> {
        tracing::info!("FINALE: everything must be readable");
        self.insist_for_each_name(async |name| {
            let error = self.client(self.any_machine().id).get(name).await.err()?;
            if error == Error::Damaged && self.excuse_damage(name).await {
                self.client(self.any_machine().id).delete(name).await.ok();
            }
            Some(format!("{name} cannot be read: {error}"))
        })
        .await
    }

    /// Whether `name` may read as damaged. Unless the run was reckless, its last acknowledged value
    /// must then still be had as possibly stale.
    async fn excuse_damage(self: &Rc<Self>, name: &str) -> bool {
        if self.allowances.is_reckless() {
            tracing::info!(path = "an object was lost, and that was reported");
            return true;
        }
        let lost = self.newest_value(name);
        lost.is_some_and(|value| self.allowances.excuse_loss_of(self, name, value.id)) && {
            tracing::info!(path = "a failed put rotted, and was taken for a loss");
            self.client(self.any_machine().id).get_salvaged(name).await.is_ok()
        }
    }

    /// The newest value of `name` that a member has durably.
    fn newest_value(&self, name: &str) -> Option<Value> {
        let map = self.map();
        let stat = |disk| {
            let image = self.drive(map.seated(disk)).disk().snapshot();
            Autopsy::of(image, self.layout.geometry)?.stat(self.store_key(name))
        };
        let newest = self.holders(name).into_iter().filter_map(stat).max_by_key(|it| it.version)?;
        ObjectInfo::of(&newest).map(|info| Value::of(&info))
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

    async fn demand_three_good_copies(self: &Rc<Self>) -> Result<(), Violation> {
        tracing::info!("FINALE: everything must have three good copies");
        until_nothing(async || {
            let flaw = self.trouble().or_else(|| self.bad_copy())?;
            self.operate(self.any_machine().id, Operation::Scrub).await.ok();
            if self.allowances.is_reckless() {
                self.read_everything().await.ok();
            } else if self.has_lost_only_failed_uploads() {
                tracing::info!(path = "a failed part or upload rotted, and was taken for a loss");
                self.expire_uploads();
            }
            Some(flaw)
        })
        .await
    }

    /// Whether there is damage, and all of it is to upload records and parts that were never
    /// acknowledged and that no member can repair.
    fn has_lost_only_failed_uploads(&self) -> bool {
        let mut damaged = BTreeMap::<Key, usize>::new();
        for replica in self.machines().iter().flat_map(|machine| machine.replicas()) {
            let scan = replica.store.scan(Key::new(), None, 4096).now_or_never();
            let Some(Ok(Page { entries, next: None })) = scan else { return false };
            for (key, _) in entries.into_iter().filter(|(_, stat)| stat.is_damaged()) {
                *damaged.entry(key).or_default() += 1;
            }
        }
        let excused = |entry| self.allowances.excuses_lost_upload(self, entry);
        !damaged.is_empty()
            && damaged
                .iter()
                .all(|(key, &count)| count >= REPLICAS && Parsed::of(key).is_some_and(excused))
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
        self.insist_for_each_name(async |name| {
            let error = self.client(self.any_machine().id).delete(name).await.err()?;
            Some(format!("{name} cannot be deleted: {error}"))
        })
        .await
    }

    /// Anything that still takes room: an object, a tombstone, a part, or bytes that nothing owns.
    async fn leak(&self) -> Option<String> {
        for machine in self.machines().iter().filter(|machine| machine.host().is_some()) {
            // In the node's own process, because a store that loses power never answers.
            let leak = machine.perform(async |host| {
                for replica in host.node().replicas() {
                    if let Some(leak) = leak_on(&replica).await {
                        return Some(format!("{} {leak}", replica.disk));
                    }
                }
                None
            });
            let leak = leak.await.unwrap_or_else(|| {
                tracing::info!(path = "a node went down while it was searched for leaks");
                Some(format!("n{} went down", machine.id.0))
            });
            if leak.is_some() {
                return leak;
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
