//! Known issues that a short scene shows. Each asserts the right behaviour, and so fails.
//! A plain test beside one plays the same scene without the trigger.

use cairn_bench::history::Condition;
use cairn_map::{NodeId, Versioning};
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Ailment, Layout, WINDOW_BYTES, ms, until};
use futures::future::{join, join_all};

use crate::disks::full_disks::{fill, unfill};
use crate::stage::*;

#[test]
#[should_panic(expected = "all say: a delete gave Full")]
fn known_issue_full_disks_refuse_deletes_in_a_versioned_bucket() {
    let with_versions = |layout: &mut Layout| layout.has_versions = true;
    holds_with(with_versions, async |stage| {
        let client = stage.client(WRITER);
        client.set_versioning(Versioning::Enabled).await.expect("all is well");
        let keys = Vec::from_iter((0..100).map(|n| format!("{n:0100}")));
        for key in &keys {
            client.put(key, 200).await.expect("there is room");
        }
        for node in [A, B, C] {
            fill(&stage, node, 60_000).await;
        }
        for n in 0.. {
            if client.put(&format!("filler-{n}"), 3000).await.is_err() {
                break;
            }
        }
        for key in &keys {
            client.delete(key).await.unwrap_or_else(|error| panic!("a delete gave {error:?}"));
        }
        for node in [A, B, C] {
            unfill(&stage, node).await;
        }
        Ok(())
    });
}

/// Four disks are about 85% full on average, and the move that would relieve C has not ended.
fn put_beside_the_fullest_disk(free_percent: u64) {
    holds(async move |stage| {
        stage.add_newcomer().await?;
        let _rounds = stage.hold_rounds(D);
        let capacity_bytes = stage.machine(A).replicas()[0].store.capacity_bytes();
        for (node, percent) in [(D, 37), (A, 11), (B, 11), (C, free_percent)] {
            fill(&stage, node, capacity_bytes * percent / 100).await;
        }
        for name in ["first", "second", "third"] {
            let put = stage.client(WRITER).put(name, 100).await;
            put.unwrap_or_else(|error| panic!("the cluster has room, and a put gave {error:?}"));
        }
        for node in [A, B, C, D] {
            unfill(&stage, node).await;
        }
        Ok(())
    });
}

#[test]
fn puts_go_on_at_a_mean_of_85_percent_while_no_disk_is_full() {
    put_beside_the_fullest_disk(3);
}

#[test]
#[should_panic(expected = "all say: the cluster has room, and a put gave Full")]
fn known_issue_one_full_disk_refuses_puts_at_a_mean_of_85_percent() {
    put_beside_the_fullest_disk(1);
}

/// Clients each put a key of their own, and then replace it on a condition.
fn put_conditionally_beside_a_hung_folder(has_versions: bool) {
    let adjust = move |layout: &mut Layout| layout.has_versions = has_versions;
    holds_with(adjust, async move |stage| {
        let client = stage.client(WRITER);
        if has_versions {
            client.set_versioning(Versioning::Enabled).await.expect("all is well");
        }
        let _affliction = stage.afflict(C, Ailment::HungFolder);
        let put_twice = async |n| {
            let name = format!("new-{n}");
            let first = client.put(&name, 100).await.expect("two members are well");
            let second = client.put_if(&name, 100, Condition::Is(first.id)).await;
            second.unwrap_or_else(|error| panic!("a conditional put gave {error:?}"));
        };
        join_all((0..20).map(put_twice)).await;
        Ok(())
    });
}

#[test]
fn without_versions_one_hung_state_dir_fails_no_conditional_put() {
    put_conditionally_beside_a_hung_folder(false);
}

#[test]
#[should_panic(expected = "all say: a conditional put gave Unavailable")]
fn known_issue_one_hung_state_dir_fails_conditional_puts_in_a_versioned_bucket() {
    put_conditionally_beside_a_hung_folder(true);
}

/// The cluster is whole after each of the `restarts`, and the put's body outlasts them.
fn put_slowly_across(restarts: [NodeId; 2]) {
    const WINDOWS: u64 = 100;
    holds(async move |stage| {
        let (machine, bucket) = (stage.machine(WRITER), stage.bucket.clone());
        let value = stage.history.new_value(WINDOWS * WINDOW_BYTES);
        let put = machine.perform(async move |host| {
            let mut put = host.coordinator().put(&bucket, "slow", WINDOWS * WINDOW_BYTES);
            for start in (0..WINDOWS).map(|n| n * WINDOW_BYTES) {
                put.write(value.bytes(start..start + WINDOW_BYTES)).await?;
                sleep(ms(200)).await;
            }
            put.commit(value.etag(), value.metadata()).await?;
            // The history does not know of this put.
            host.coordinator().delete(&bucket, "slow").await
        });
        let restart_in_turn = async {
            for node in restarts {
                sleep(ms(2000)).await;
                stage.machine(node).stop().await;
                stage.machine(node).start();
                until("it serves", || !stage.machine(node).replicas().is_empty()).await?;
                stage.until_whole().await?;
            }
            Played::Ok(())
        };
        let (put, restarted) = join(put, restart_in_turn).await;
        restarted?;
        put.expect("it runs").unwrap_or_else(|error| panic!("the slow put gave {error:?}"));
        Ok(())
    });
}

#[test]
fn a_slow_put_outlasts_two_restarts_of_one_member() {
    put_slowly_across([A, A]);
}

#[test]
#[should_panic(expected = "all say: the slow put gave Unavailable")]
fn known_issue_a_slow_put_fails_if_two_members_restart_in_turn() {
    put_slowly_across([A, B]);
}
