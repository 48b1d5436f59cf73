//! With versioning a delete adds a marker, and full disks keep room for one on each object.

use cairn_cluster::Error;
use cairn_map::Versioning;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Layout, ms};

use super::full_disks::{fill, unfill};
use crate::stage::*;

fn with_versions(layout: &mut Layout) {
    layout.has_versions = true;
}

#[test]
fn full_disks_refuse_no_delete_in_a_versioned_bucket() {
    hide_objects_on_full_disks(false);
}

#[test]
fn nor_do_they_if_puts_came_just_after_a_restart() {
    hide_objects_on_full_disks(true);
}

fn hide_objects_on_full_disks(restarts: bool) {
    holds_with(with_versions, async move |stage| {
        let client = stage.client(WRITER);
        client.set_versioning(Versioning::Enabled).await.expect("all is well");
        let keys = Vec::from_iter((0..100).map(|n| format!("{n:0100}")));
        for key in &keys {
            client.put(key, 200).await.expect("there is room");
        }
        sleep(2 * stage.layout.upkeep.report_every).await;
        for node in [A, B, C] {
            fill(&stage, node, 60_000).await;
        }
        for n in 0.. {
            if client.put(&format!("filler-{n}"), 3000).await.is_err() {
                break;
            }
        }
        if restarts {
            for node in [A, B, C] {
                stage.machine(node).stop().await;
            }
            [A, B, C].into_iter().for_each(|node| stage.machine(node).start());
            for n in 0..300 {
                client.put(&format!("late-{n}"), 1000).await.ok();
                sleep(ms(5)).await;
            }
            stage.until_whole().await?;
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

#[test]
fn a_restart_at_90_percent_refuses_no_put_for_markers_that_nobody_needs() {
    holds_with(with_versions, async |stage| {
        let client = stage.client(WRITER);
        client.set_versioning(Versioning::Enabled).await.expect("all is well");
        let capacity_bytes = stage.machine(A).replicas()[0].store.capacity_bytes();
        for node in [A, B, C] {
            fill(&stage, node, capacity_bytes * 11 / 100).await;
        }
        stage.machine(C).stop().await;
        stage.machine(C).start();
        for n in 0..20 {
            let put = client.put(&format!("late-{n}"), 10).await;
            put.unwrap_or_else(|error| panic!("the disks have room, and a put gave {error:?}"));
            sleep(ms(5)).await;
        }
        Ok(())
    });
}

/// Clients alone fill the disks, with no pause. Gives the names of their objects.
async fn put_versions_until_full(stage: &Stage, size_bytes: u64) -> Vec<String> {
    let (client, mut stored) = (stage.client(WRITER), Vec::new());
    client.set_versioning(Versioning::Enabled).await.expect("all is well");
    for name in (0..).map(|n| format!("{n:0100}")) {
        match client.put(&name, size_bytes).await {
            Ok(_) => stored.push(name),
            Err(Error::Full) => break,
            Err(error) => panic!("a put gave {error:?}"),
        }
    }
    assert!(stored.len() > 40, "only {} fitted", stored.len());
    stored
}

async fn hide(stage: &Stage, names: &[String]) -> Played {
    for name in names {
        let delete = stage.client(WRITER).delete(name).await;
        delete.unwrap_or_else(|error| panic!("the delete of an object gave {error:?}"));
    }
    Ok(())
}

/// Their markers need under a tenth of that.
const OBJECT_BYTES: u64 = 10_000;

#[test]
fn disks_that_puts_have_just_filled_refuse_no_delete() {
    holds_with(with_versions, async |stage| {
        hide(&stage, &put_versions_until_full(&stage, OBJECT_BYTES).await).await
    });
}

#[test]
fn nor_do_they_while_a_node_is_away() {
    hide_objects_with_a_node_away(false);
}

#[test]
fn nor_do_they_then_in_a_suspended_bucket() {
    hide_objects_with_a_node_away(true);
}

fn hide_objects_with_a_node_away(suspends: bool) {
    holds_with(with_versions, async move |stage| {
        let stored = put_versions_until_full(&stage, OBJECT_BYTES).await;
        if suspends {
            stage.client(WRITER).set_versioning(Versioning::Suspended).await.expect("all are up");
        }
        stage.machine(C).crash(Crash::Power);
        hide(&stage, &stored).await?;
        stage.machine(C).start();
        stage.until_whole().await
    });
}

#[test]
fn markers_that_hide_nothing_leave_the_room_for_those_that_do() {
    for is_absent in [false, true] {
        holds_with(with_versions, async move |stage| {
            let stored = put_versions_until_full(&stage, OBJECT_BYTES).await;
            let mut answers = Vec::new();
            for n in 0..2 * stored.len() {
                let name = if is_absent { format!("{n:a>100}") } else { stored[0].clone() };
                answers.push(stage.client(WRITER).delete(&name).await);
            }
            assert_eq!(answers[..2], [Ok(()), Ok(())], "there is room for a few");
            assert_eq!(answers.last(), Some(&Err(Error::Full)));
            hide(&stage, &stored[1..]).await
        });
    }
}

#[test]
#[should_panic(expected = "all say: the delete of an object gave Full")]
fn known_issue_full_disks_refuse_markers_that_need_over_a_tenth_of_them() {
    holds_with(with_versions, async |stage| {
        hide(&stage, &put_versions_until_full(&stage, 2_000).await).await
    });
}
