//! Buckets with versions: each rule is needed, and the other mechanisms keep every version.

mod failed_puts;
mod in_force;
mod late_disks;
mod lifecycle;
mod locks;
mod losses;
mod modes;
mod order;
mod passed_over;
mod reads;
mod room;
mod seeds;
mod slow_drives;

use cairn_cluster::{Address, Error, VersionId, key};
use cairn_map::{NodeId, Rule, Versioning};
use cairn_sim::Counters;
use cairn_sim::cluster::machinery::{Hold, Message};
use cairn_sim::cluster::{Layout, Value, ms, until_nothing};

use crate::stage::*;

/// A version of [`KEY`] that was acknowledged.
#[derive(Debug, Clone, Copy)]
struct Kept {
    id: VersionId,
    value: Value,
}

/// Nothing is cached, and no seal ends an epoch or spreads a failed put while a script runs.
fn with_versions(layout: &mut Layout) {
    layout.has_versions = true;
    layout.config.cache_bytes = 0;
    layout.upkeep.seal_every = ms(15_000);
}

/// Plays `scene` once versioning is enabled. [`KEY`] then has only a null version.
fn holds_once_enabled(scene: impl AsyncFn(Stage) -> Played + Copy + Sync + 'static) -> Counters {
    holds_with(with_versions, enabled(scene))
}

/// The same, and without `rule` it goes wrong.
fn needs(rule: Rule, scene: impl AsyncFn(Stage) -> Played + Copy + Sync + 'static) {
    holds_with_and_thanks_to(with_versions, rule, enabled(scene));
}

fn enabled(
    scene: impl AsyncFn(Stage) -> Played + Copy + Sync + 'static,
) -> impl AsyncFn(Stage) -> Played + Copy + Sync + 'static {
    async move |stage: Stage| {
        stage.set_mode(Versioning::Enabled).await;
        scene(stage).await
    }
}

impl Stage {
    async fn set_mode(&self, mode: Versioning) {
        self.client(READER).set_versioning(mode).await.expect("all is well");
    }

    /// Puts a version of 200 bytes.
    async fn add(&self) -> Kept {
        let client = self.client(WRITER);
        let value = client.put(KEY, 200).await.expect("two members are well");
        Kept { id: *client.known_ids(KEY).last().expect("it was just told"), value }
    }

    /// The same, but it does not reach `node`.
    async fn add_without(&self, node: NodeId) -> Kept {
        let _cut = self.cut(WRITER, [node]);
        self.add().await
    }

    async fn erase(&self, id: VersionId) {
        self.client(WRITER).delete_version(KEY, id).await.expect("it can be deleted");
    }

    async fn current(&self) -> Result<Option<Value>, Error> {
        self.client(READER).get(KEY).await
    }

    async fn by_id(&self, id: VersionId) -> Result<Option<Value>, Error> {
        self.client(READER).get(Address { name: KEY, version_id: Some(id) }).await
    }

    async fn listed(&self) -> Result<Vec<VersionId>, Error> {
        let mut names = self.client(READER).list_versions(KEY, 100).await?;
        Ok(names.remove(KEY).into_iter().flatten().map(|it| it.version_id).collect())
    }

    /// Gets [`KEY`] until there is an answer or the `expected` error. Any other answer is wrong.
    async fn until_current(&self, expected: Result<Option<Value>, Error>) -> Played {
        let mut found = Err(Error::Unavailable);
        until_nothing(async || {
            found = self.current().await;
            found.err().filter(|_| found != expected).map(|it| format!("a get gives {it:?}"))
        })
        .await?;
        self.history.check(self)?;
        assert_eq!(found, expected);
        Ok(())
    }

    /// Holds back the writer's requests called `what` for the register of one version.
    fn hold_for<const N: usize>(&self, id: VersionId, to: [NodeId; N], what: &str) -> Hold {
        let start = format!("{what} {{ key: {:?}", key::register(&self.store_key(KEY), id));
        self.network.hold(move |it: &Message| {
            it.from == WRITER && to.contains(&it.to) && (it.text)().starts_with(&start)
        })
    }

    /// A put of 200 bytes that is answered with an error. Its commits to `unreached` are still held.
    async fn fail_put<const N: usize>(&self, unreached: [NodeId; N]) -> Hold {
        let commits = self.hold(WRITER, unreached, "Commit");
        assert!(self.client(WRITER).put(KEY, 200).await.is_err());
        commits
    }
}
