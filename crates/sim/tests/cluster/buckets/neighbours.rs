//! Changes to one bucket or access key fail no request of another.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use cairn_bench::history::Condition;
use cairn_cluster::{Config, Error, read_catalog};
use cairn_map::{AccessKey, BucketAccess, Change, NodeId, Public, Setting, Versioning};
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Timing, trace};
use cairn_sim::cluster::{Layout, World, ms, script, until_nothing};
use futures::future::{join, join_all};

use crate::stage::*;

fn layout() -> Layout {
    let mut layout = Layout::plain(5);
    layout.config.fence_lull = Config::default().fence_lull;
    layout.config.quorum_timeout = Config::default().quorum_timeout;
    layout.timing = Timing::Random(ms(80));
    layout
}

/// Makes change `turn` of those that keep fencing for the bucket `number`.
async fn fence(world: &World, node: NodeId, number: usize, turn: usize) -> Result<(), Error> {
    let machine = world.machine(node);
    let changed = machine.perform(async move |host| {
        let (node, name) = (host.coordinator(), format!("own-{number}"));
        if node.bucket(&name).await.is_err() {
            node.create_bucket(&name, 0, BucketAccess::default()).await?;
        }
        let id = node.bucket(&name).await?.id;
        let setting = match number % 3 {
            0 => Setting::Versioning([Versioning::Enabled, Versioning::Suspended][turn % 2]),
            1 => Setting::PublicRead([Public::Listed, Public::No][turn % 2]),
            _ => return node.delete_bucket(id).await,
        };
        node.configure(id, setting).await
    });
    changed.await.expect("it runs")
}

/// Makes conditional puts while fifteen others each keep making a `change`, given their number and turn.
fn writes_succeed_beside(change: impl AsyncFn(&World, usize, usize) + Copy + Sync + 'static) {
    let scene = async move |world: Rc<World>| {
        let is_over = Cell::new(false);
        let keep_fencing = async |number| {
            let mut turn = 0;
            while !is_over.get() {
                change(&world, number, turn).await;
                turn += 1;
            }
        };
        let write = async {
            for number in 0..10 {
                sleep(ms(300)).await;
                let put = world.client(A).put_if(&number.to_string(), 100, Condition::Absent);
                put.await.expect("a conditional put succeeds");
            }
            is_over.set(true);
        };
        join(join_all((0..15).map(&keep_fencing)), write).await;
        Ok(())
    };
    campaign(4).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}

#[test]
fn conditional_writes_succeed_while_other_buckets_keep_changing_through_every_node() {
    writes_succeed_beside(async |world, number, turn| {
        let node = NodeId(1 + number as u32 % 5);
        fence(world, node, number, turn).await.expect("each change has its turn");
    });
}

#[test]
fn conditional_writes_succeed_while_an_operator_revokes_many_keys() {
    writes_succeed_beside(async |world, number, turn| {
        let (machine, id) = (world.machine(B), format!("{number}-{turn}"));
        let revoked = machine.perform(async move |host| {
            let key = AccessKey { id: id.clone(), ..AccessKey::default() };
            host.restore_guard().reshape(Change::PutAccessKey(key)).await.expect("all is well");
            host.coordinator().revoke(&id).await
        });
        revoked.await.expect("it runs").expect("all is well");
    });
}

#[test]
fn a_change_has_its_turn_beside_others_that_fence_only_because_they_overlap() {
    let scene = async |world: Rc<World>| {
        let overlap = async |number: u64| {
            sleep(ms(100 * number)).await;
            let machine = world.machine(A);
            let changed = machine.perform(async move |host| {
                let (node, name) = (host.coordinator(), format!("greedy-{number}"));
                node.create_bucket(&name, 0, BucketAccess::default()).await?;
                let id = node.bucket(&name).await?.id;
                let set = |public| node.configure(id, Setting::PublicRead(public));
                let (opened, closed) = join(set(Public::Listed), set(Public::No)).await;
                opened.and(closed)
            });
            changed.await.expect("it runs").expect("all is well");
        };
        let change = async {
            sleep(ms(3000)).await;
            fence(&world, B, 0, 0).await.expect("the other bucket has its turn");
        };
        join(join_all((0..150).map(&overlap)), change).await;
        Ok(())
    };
    campaign(4).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}

#[test]
fn no_disk_reads_its_catalog_again_for_a_bucket_that_is_made_set_or_removed() {
    holds(async |stage| {
        let before = trace::counted("whole-catalog-read");
        let is_level = async || {
            let catalog = BTreeSet::from_iter(stage.map().catalog());
            until_nothing(async || {
                for replica in [A, B, C].into_iter().flat_map(|it| stage.machine(it).replicas()) {
                    if read_catalog(&replica.store).await.ok().as_ref() != Some(&catalog) {
                        return Some("a disk's catalog differs from the map's".into());
                    }
                }
                None
            })
            .await
        };
        for turn in 0..2 {
            fence(&stage, WRITER, 0, turn).await.expect("all is well");
            is_level().await?;
        }
        fence(&stage, WRITER, 2, 0).await.expect("all is well");
        is_level().await?;
        assert_eq!((stage.map().buckets().count(), stage.map().removed_buckets().len()), (2, 1));
        assert!(before > 0 && trace::counted("whole-catalog-read") == before);
        Ok(())
    });
}
