//! A drive that cannot be read is formatted only if it is proved needless, or an operator overrules.

use cairn_cluster::key::{self, Kind};
use cairn_disk::{Faults, Image};
use cairn_map::NodeId;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Layout, ms, until, until_nothing};

use super::unreadable_disks::flip_superblocks;
use crate::hand_over::handing_over::{rot_bytes, rot_bytes_of};
use crate::hand_over::returning_disks::rot_metadata_at;
use crate::stage::*;

fn in_production_and_uncached(layout: &mut Layout) {
    (layout.formats_unasked, layout.config.cache_bytes) = (false, 0);
}

fn full_name(stage: &Stage, name: &str) -> String {
    cairn_cluster::name_of_object(&stage.map(), &stage.store_key(name))
}

/// What `replace` says of the last drive of `node`, once it has been read.
async fn replace(stage: &Stage, node: NodeId, given_up: &[&str]) -> String {
    let machine = stage.machine(node);
    let names = given_up.iter().map(|it| full_name(stage, it)).collect();
    let state = machine.replace_drive(machine.drives().len() - 1, names).await;
    state.expect("it is decided").to_string()
}

/// Moves the medium of A's drive, which misreads its superblocks, into a further drive of `node`.
async fn move_the_drive_of_a(stage: &Stage, node: NodeId) {
    flip_superblocks(stage).await;
    stage.machine(A).stop().await;
    let machine = stage.machine(node);
    machine.stop().await;
    machine.add_drive();
    machine.drives().pop().expect("it was added").disk().roll_back(stage.snapshot(A));
    machine.start();
    sleep(ms(5000)).await;
}

#[test]
fn a_drive_that_was_moved_to_another_node_keeps_the_last_good_copy() {
    holds_with(in_production_and_uncached, async |stage| {
        sleep(ms(1500)).await;
        move_the_drive_of_a(&stage, READER).await;
        rot_bytes(&stage, &[B, C], &[50]).await;
        let told = replace(&stage, READER, &[]).await;
        assert!(told.contains("last good copy") && told.contains(KEY), "{told}");
        flip_superblocks(&stage).await;
        until_nothing(async || Some(stage.client(READER).get(KEY).await.err()?.to_string())).await
    });
}

#[test]
fn nor_is_it_formatted_while_it_may_have_the_only_copy_of_a_write() {
    holds_with(in_production_and_uncached, async |stage| {
        let behind = stage.hold_rounds(C);
        stage.put_without(C).await?;
        sleep(ms(1500)).await;
        stage.machine(B).stop().await;
        move_the_drive_of_a(&stage, READER).await;
        let told = replace(&stage, READER, &[]).await;
        assert!(told.contains("may have the last copy of some writes"), "{told}");

        drop(behind);
        stage.machine(B).start();
        flip_superblocks(&stage).await;
        stage.until_whole().await?;
        sleep(ms(1500)).await;
        let told = replace(&stage, READER, &[]).await;
        assert!(told.starts_with("serving"), "{told}");
        Ok(())
    });
}

#[test]
fn an_operator_gives_up_hopeless_objects_one_by_one() {
    const OTHER: &str = "other";
    holds_with(in_production_and_uncached, async |stage| {
        stage.client(WRITER).put(OTHER, 100).await.expect("all are well");
        for name in [KEY, OTHER] {
            rot_bytes_of(&stage, &stage.store_key(name), &[A, B, C], &[50]).await;
        }
        flip_superblocks(&stage).await;
        until("A's disk is lost", || stage.disk(A).is_lost()).await?;
        sleep(ms(3000)).await;
        for (given_up, named) in [(KEY, OTHER), (OTHER, KEY)] {
            let told = replace(&stage, A, &[given_up]).await;
            assert!(told.contains(&format!("{:?}", full_name(&stage, named))), "{told}");
        }
        let told = replace(&stage, A, &[KEY, OTHER]).await;
        assert!(told.starts_with("serving"), "{told}");
        Ok(())
    });
}

/// The claim can be made void only when there are three members again.
#[test]
fn a_damaged_claim_does_not_keep_a_lost_disk_from_being_formatted() {
    let adjust = |layout: &mut Layout| {
        in_production_and_uncached(layout);
        layout.config.sweep_every = ms(120_000);
    };
    holds_with(adjust, async |stage| {
        let condition = stage.unchanged().await;
        let _lost = (stage.hold_commits([A, C], true), stage.hold_commits([A, B, C], false));
        let writer = stage.client(WRITER).hanging_up_after(ms(300));
        assert!(writer.put_if(KEY, 100, condition).await.is_err());
        stage.restart(WRITER);
        sleep(ms(1500)).await;
        flip_superblocks(&stage).await;
        until("A's disk is lost", || stage.disk(A).is_lost()).await?;
        rot_metadata_at(&stage, &[B], &key::as_kind(&stage.store_key(KEY), Kind::Claim));
        sleep(ms(3000)).await;
        let told = replace(&stage, A, &[]).await;
        assert!(told.starts_with("serving"), "{told}");
        stage.until_whole().await
    });
}

#[test]
fn a_drive_that_fails_and_comes_back_blank_is_formatted_unasked() {
    holds_uncached(async |stage| {
        let (old, value) = (stage.disk(A).id, stage.client(READER).get(KEY).await);
        let drive = stage.machine(A).drives().remove(0);
        drive.disk().set_faults(Faults { failed: true, ..Faults::default() });
        until("A has noticed", || stage.machine(A).replicas().is_empty()).await?;
        drive.disk().swap_medium(Image::default());
        drive.disk().set_faults(Faults::default());
        until("it has been formatted", || stage.disk(A).id != old).await?;
        stage.until_whole().await?;
        assert_eq!(stage.client(READER).get(KEY).await, value);
        Ok(())
    });
}
