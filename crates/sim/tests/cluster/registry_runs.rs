//! The registry goes down together with nodes, and nothing shows whether they were restored.

use cairn_cluster::Operation;
use cairn_disk::Image;
use cairn_map::registry::State;
use cairn_map::{AccessKey, Change, Grant, Map, NodeId, Right};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Files, Value, ms, until, until_nothing};

use crate::stage::*;

const FOUNDERS: [NodeId; 5] = [A, B, C, WRITER, READER];

/// The registry, every folder and some drives, at one moment.
struct Backup {
    registry: State,
    folders: Vec<Files>,
    drives: Vec<(NodeId, Image)>,
}

impl Backup {
    async fn with_drives_of(stage: &Stage, nodes: &[NodeId]) -> Self {
        stage.let_reports_pass().await;
        Self {
            registry: stage.registry.backup(),
            folders: stage.machines().iter().map(|it| it.folder().files()).collect(),
            drives: nodes.iter().map(|&node| (node, stage.snapshot(node))).collect(),
        }
    }

    /// Leaves every machine down.
    fn restore(self, stage: &Stage) {
        stage.machines().into_iter().for_each(|machine| machine.crash(Crash::Power));
        for (machine, files) in stage.machines().into_iter().zip(self.folders) {
            machine.folder().replace(files);
        }
        self.drives.into_iter().for_each(|(node, image)| stage.roll_back(node, 0, image));
        stage.registry.restore(self.registry);
    }
}

fn start(stage: &Stage, nodes: impl IntoIterator<Item = NodeId>) {
    nodes.into_iter().for_each(|node| stage.machine(node).start());
}

async fn value(stage: &Stage) -> Value {
    stage.client(READER).get(KEY).await.expect("all are well").expect("it was put")
}

/// An error is fine.
async fn expect_not(stage: &Stage, old: Value) -> Played {
    sleep(ms(4000)).await;
    match stage.client(READER).hanging_up_after(ms(2000)).get(KEY).await {
        Ok(Some(found)) if found == old => {
            Err(Violation("the cluster went back on an acknowledged write".into()))
        }
        _ => Ok(()),
    }
}

#[test]
#[should_panic(expected = "went back on an acknowledged write")]
fn known_issue_a_restored_registry_is_believed_while_a_node_has_not_been_heard() {
    holds_uncached(async |stage| {
        let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[B, C]).await);
        stage.put_without(C).await?;
        backup.restore(&stage);
        start(&stage, [B, C, WRITER, READER]);
        expect_not(&stage, old).await
    });
}

/// Nothing that is left knows of D.
#[test]
#[should_panic(expected = "went back on an acknowledged write")]
fn known_issue_a_restored_cluster_serves_without_a_node_that_joined_after_the_backup() {
    holds_uncached(async |stage| {
        let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[A, B, C]).await);
        stage.add_newcomer().await?;
        let leaver = stage.disk(A).id;
        stage.order(Operation::Drain(vec![leaver])).await?;
        until("D has the seat", || !stage.holders(KEY).contains(&leaver)).await?;
        stage.put().await?;
        backup.restore(&stage);
        start(&stage, FOUNDERS);
        expect_not(&stage, old).await
    });
}

#[test]
#[should_panic(expected = "went back on an acknowledged write")]
fn known_issue_a_value_returns_when_its_tombstones_are_destroyed_and_the_registry_is_restored() {
    holds_uncached(async |stage| {
        let (old, backup) = (value(&stage).await, Backup::with_drives_of(&stage, &[]).await);
        stage.machine(C).crash(Crash::Power);
        stage.client(WRITER).delete(KEY).await.expect("two members are well");
        backup.restore(&stage);
        stage.wipe_a_and_b();
        start(&stage, FOUNDERS);
        stage.until_whole().await?;
        expect_not(&stage, old).await
    });
}

/// The simulator cannot copy a process. Four machines that hear nothing after some moment are in
/// the state that they would be turned back to, so they stand in for those.
#[test]
#[should_panic(expected = "went back on an acknowledged write")]
fn known_issue_former_members_that_are_turned_back_with_their_memory_serve_an_old_value() {
    holds_uncached(async |stage| {
        for _ in 0..3 {
            stage.add_newcomer().await?;
        }
        stage.until_whole().await?;
        let (old, former) = (value(&stage).await, stage.holders(KEY));
        let members = former.iter().filter_map(|&disk| Some(stage.map().disk(disk)?.node));
        let frozen: Vec<_> = members.chain([READER]).collect();
        let others = stage.addresses().filter(|it| !frozen.contains(it));
        let _apart: Vec<_> = frozen.iter().map(|&node| stage.cut(node, others.clone())).collect();

        let replace = Operation::DeclareLost(former);
        until_nothing(async || stage.operate(WRITER, replace.clone()).await.err()).await?;
        let put = || stage.client(WRITER).hanging_up_after(ms(500)).put(KEY, 100);
        until_nothing(async || Some(put().await.err()?.to_string())).await?;
        expect_not(&stage, old).await
    });
}

#[test]
#[should_panic(expected = "a right that was withdrawn is back")]
fn known_issue_a_withdrawn_right_returns_with_a_restored_registry() {
    holds(async |stage| {
        let reshape = async |change| {
            let writer = stage.machine(WRITER);
            let made = writer.perform(async |host| host.restore_guard().reshape(change).await);
            made.await.expect("it runs").expect("all is well");
        };
        let (id, secret, name) = ("reader".into(), "secret".into(), "backups".into());
        let key =
            AccessKey { id, secret, name, all_buckets: Some(Right::Read), creates_buckets: false };
        reshape(Change::PutAccessKey(key)).await;
        let backup = Backup::with_drives_of(&stage, &[]).await;
        reshape(Change::Grant { id: "reader".into(), grant: Grant::AllBuckets(None) }).await;
        backup.restore(&stage);
        start(&stage, FOUNDERS);
        sleep(ms(4000)).await;

        let reader = stage.machine(READER);
        let is_allowed = reader.perform(async |host| {
            let right =
                |map: &Map| map.access_key("reader").and_then(|it| it.all_buckets).ok_or(());
            matches!(host.coordinator().look_up(right).await, Ok(Ok(_)))
        });
        match is_allowed.await {
            Some(true) => Err(Violation("a right that was withdrawn is back".into())),
            _ => Ok(()),
        }
    });
}
