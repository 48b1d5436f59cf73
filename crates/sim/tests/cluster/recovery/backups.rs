//! The members' drives are restored from a backup, as the operator's guide says.

use cairn_map::Setting;
use std::rc::Rc;
use std::sync::Arc;

use cairn_cluster::{Operation, key};
use cairn_disk::Image;
use cairn_map::{Bucket, Disk, NodeId};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::Message;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Layout, Value, World, ms, script, until, until_nothing};

use crate::buckets::kept_values::{expect_kept, expect_revival};
use crate::stage::*;

const MEMBERS: [NodeId; 3] = [A, B, C];

async fn back_up(stage: &Stage) -> [Image; 3] {
    stage.let_reports_pass().await;
    MEMBERS.map(|node| stage.snapshot(node))
}

/// The nodes start one after another.
async fn restore(stage: &Stage, images: [Image; 3]) {
    MEMBERS.into_iter().zip(images).for_each(|(node, image)| stage.roll_back(node, 0, image));
    for node in MEMBERS {
        stage.machine(node).start();
        sleep(ms(700)).await;
    }
}

/// As the guide says. A member that has yet to end its round would cast the doubt again.
async fn accept_once_nothing_else_is_wrong(stage: &Stage) -> Played {
    let has_caught_up = |&id: &_| {
        let map = stage.map();
        stage.replica(map.seated(id)).is_some() && map.seated(id).is_unmarked(PARTITION)
    };
    until("the members have caught up", || stage.holders(KEY).iter().all(has_caught_up)).await?;
    stage.order(Operation::AcceptSurvivors).await
}

fn holders_of_the_object(stage: &Stage, bucket: &Bucket) -> usize {
    let key = key::object(bucket, KEY).expect("it is short");
    let drives = stage.machines().into_iter().flat_map(|it| it.drives());
    drives
        .filter_map(|it| it.contents().autopsy().stat(&key))
        .filter(|it| it.object.is_some())
        .count()
}

/// Gives the bucket, the value that it held, and a backup from that time.
async fn remove_a_bucket(stage: &Stage) -> Result<(Arc<Bucket>, Value, [Image; 3]), Violation> {
    let bucket = stage.client(WRITER).find_or_create_bucket("albums").await.expect("all is well");
    let client = stage.client(WRITER).in_bucket(bucket.clone());
    let value = client.put(KEY, 100).await.expect("all is well");
    let (id, writer) = (bucket.id, stage.machine(WRITER));
    let opened = writer.perform(async move |host| {
        host.coordinator().configure(id, Setting::PublicRead(true.into())).await?;
        host.coordinator().configure(id, Setting::Tags("kept".into())).await?;
        host.coordinator().configure(id, Setting::Cors("anybody".into())).await
    });
    opened.await.expect("it runs").expect("all is well");
    stage.until_whole().await?;
    let backup = back_up(stage).await;
    client.delete(KEY).await.expect("all is well");
    client.remove_bucket().await.expect("it is empty");
    stage.raise_the_floor().await?;
    stage.let_reports_pass().await;
    Ok((bucket, value, backup))
}

#[test]
fn a_bucket_that_was_removed_since_the_backup_can_be_revived_under_another_name() {
    holds(async |stage| {
        let (bucket, value, backup) = remove_a_bucket(&stage).await?;
        restore(&stage, backup).await;
        until("it is in doubt", || stage.map().doubted().count() == 1).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        sleep(ms(3000)).await;
        assert_eq!(holders_of_the_object(&stage, &bucket), 3);
        expect_kept(&stage, bucket.id).await?;
        stage.revive(bucket.id).await?;

        let back = stage.map().bucket(bucket.id).expect("it is back").clone();
        assert!(back.name.starts_with("albums-recovered-") && back.in_doubt);
        assert!(!back.allows(None, cairn_map::Right::Read) && back.settings.cors.is_empty());
        assert_eq!(back.settings.tags, "kept");
        assert_eq!(stage.client(READER).in_bucket(back).get_salvaged(KEY).await, Ok(Some(value)));
        Ok(())
    });
}

async fn purge_and_expect_nothing(stage: &Stage, bucket: &Bucket) -> Played {
    stage.order(Operation::PurgeBucket(bucket.id)).await?;
    stage.put().await?;
    until("its keys are swept", || holders_of_the_object(stage, bucket) == 0).await
}

#[test]
fn it_stays_removed_if_a_member_was_not_restored() {
    holds(async |stage| {
        let (bucket, _, [a, b, _]) = remove_a_bucket(&stage).await?;
        stage.until_whole().await?;
        stage.bring_back(A, a);
        stage.bring_back(B, b);
        until("both are old", || [A, B].iter().all(|&it| stage.disk(it).rolled_back_at.0 > 0))
            .await?;
        stage.until_whole().await?;
        assert!(stage.map().removed_buckets().contains(&bucket.id));
        purge_and_expect_nothing(&stage, &bucket).await
    });
}

/// C has missed a later put, so the partition is in doubt. But it settled the floor without the value.
#[test]
fn a_value_that_was_deleted_below_the_floor_does_not_bring_its_bucket_back_in_a_doubt() {
    holds(async |stage| {
        let (bucket, _, [a, b, _]) = remove_a_bucket(&stage).await?;
        stage.until_whole().await?;
        let rounds = [A, C].map(|node| stage.hold_rounds(node));
        stage.put_without(C).await?;
        stage.let_reports_pass().await;
        stage.bring_back(A, a);
        until("A is old", || stage.map().members_to_refill(PARTITION) == 1).await?;
        until("A has gone through its keys", || stage.disk(A).leftover.is_empty()).await?;
        stage.bring_back(B, b);
        until("both are old", || stage.map().members_to_refill(PARTITION) == 2).await?;
        drop(rounds);
        until("it is in doubt", || stage.map().doubted().count() == 1).await?;
        accept_once_nothing_else_is_wrong(&stage).await?;
        sleep(ms(3000)).await;
        assert!(stage.map().bucket(bucket.id).is_none(), "the deleted value is back");
        purge_and_expect_nothing(&stage, &bucket).await
    });
}

async fn restore_after_a_start_on_blank_drives(stage: Stage, format: bool) -> Played {
    let value = stage.client(WRITER).put(KEY, 200).await.expect("all is well");
    stage.until_whole().await?;
    let (backup, disks) = (back_up(&stage).await, stage.holders(KEY));
    MEMBERS.into_iter().for_each(|node| stage.wipe(node));
    until("all are lost", || disks.iter().all(|&it| stage.map().seated(it).is_lost())).await?;
    if format {
        let are_replaced = || {
            MEMBERS.into_iter().for_each(|node| stage.machine(node).offer_drives());
            stage.holders(KEY).iter().all(|it| !disks.contains(it))
        };
        until("new disks have the seats", are_replaced).await?;
        stage.let_reports_pass().await;
    }

    restore(&stage, backup).await;
    accept_once_nothing_else_is_wrong(&stage).await?;
    stage.until_whole().await?;
    assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(value)));
    Ok(())
}

#[test]
fn a_restore_ends_though_the_nodes_have_started_once_on_blank_drives() {
    holds_in_production(async |stage| restore_after_a_start_on_blank_drives(stage, false).await);
}

#[test]
fn a_restore_ends_though_the_blank_drives_were_formatted() {
    holds_in_production(async |stage| restore_after_a_start_on_blank_drives(stage, true).await);
}

/// So the map no longer knows the disks that are in the backup.
async fn restore_after_replacing(stage: Stage, replaced: &[cairn_map::NodeId]) -> Played {
    let value = stage.client(WRITER).put(KEY, 200).await.expect("all is well");
    stage.until_whole().await?;
    let backup = back_up(&stage).await;
    for &node in replaced {
        let old = stage.disk(node).id;
        stage.wipe(node);
        let is_removed = || {
            stage.machine(node).offer_drives();
            stage.map().disk(old).is_none()
        };
        until("it is replaced", is_removed).await?;
        stage.until_whole().await?;
    }
    stage.raise_the_floor().await?;
    stage.let_reports_pass().await;

    restore(&stage, backup).await;
    until("it is in doubt", || stage.map().doubted().count() == 1).await?;
    // The first image may hand over to the other two before it is needed, and is then replaced.
    let have_seats = || {
        MEMBERS.into_iter().for_each(|node| stage.machine(node).offer_drives());
        stage.map().losses(PARTITION) == 0
    };
    until("no seat is lost", have_seats).await?;
    accept_once_nothing_else_is_wrong(&stage).await?;
    stage.until_whole().await?;
    assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(value)));
    Ok(())
}

#[test]
fn a_restore_ends_though_every_drive_was_replaced_since_the_backup() {
    holds_in_production(async |stage| restore_after_replacing(stage, &MEMBERS).await);
}

#[test]
fn a_restore_ends_though_two_drives_were_replaced_since_the_backup() {
    holds_in_production(async |stage| restore_after_replacing(stage, &[A, B]).await);
}

#[test]
fn images_of_replaced_drives_bring_back_nothing_that_the_third_member_knows_to_be_deleted() {
    holds_in_production(async |stage| {
        let ([a, b, _], old) = (back_up(&stage).await, stage.holders(KEY));
        for node in [A, B] {
            let old = stage.disk(node).id;
            stage.wipe(node);
            let is_removed = || {
                stage.machine(node).offer_drives();
                stage.map().disk(old).is_none()
            };
            until("it is replaced", is_removed).await?;
            stage.until_whole().await?;
        }
        crate::hand_over::old_copies::delete_without_trace(&stage).await?;
        stage.until_whole().await?;
        stage.roll_back(A, 0, a);
        stage.bring_back(B, b);
        stage.machine(A).start();
        let is_back = |disk: &_| old.contains(disk) && stage.map().seated(*disk).node != C;
        until("one is taken back", || stage.holders(KEY).iter().any(is_back)).await?;
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_disk_that_was_being_formatted_where_the_backup_is_put_is_not_waited_for() {
    holds(async |stage| {
        let backup = back_up(&stage).await;
        let unopened = MEMBERS.map(|node| stage.hold_change(node, "OpenDisk"));
        MEMBERS.into_iter().for_each(|node| stage.wipe(node));
        until("all are formatted", || unopened.iter().all(|it| it.caught() > 0)).await?;

        restore(&stage, backup).await;
        drop(unopened);
        let is_served = |disk: &Disk| disk.is_lost() || stage.replica(disk).is_some();
        until("each disk serves or is lost", || stage.map().disks().all(is_served)).await
    });
}

#[test]
fn a_restore_ends_though_the_disks_were_lost_for_their_damage() {
    holds_in_production(async |stage| {
        let value = stage.client(WRITER).put(KEY, 200).await.expect("all is well");
        stage.until_whole().await?;
        let (backup, geometry) = (back_up(&stage).await, stage.layout.geometry);
        stage.put().await?;
        for node in MEMBERS {
            stage.roll_back(node, 0, stage.snapshot(node));
            let drive = stage.machine(node).drives().remove(0);
            let sectors = (0..geometry.disk_bytes).step_by(geometry.sector_bytes as usize);
            sectors.for_each(|sector| drive.disk().flip_bit(sector + 40));
        }
        MEMBERS.into_iter().for_each(|node| stage.machine(node).start());
        until("all are lost", || stage.map().losses(PARTITION) == 3).await?;

        restore(&stage, backup).await;
        accept_once_nothing_else_is_wrong(&stage).await?;
        stage.until_whole().await?;
        assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(value)));
        Ok(())
    });
}

/// C has every write, so there is no doubt. Neither of the others can hand over to it alone.
#[test]
fn three_nodes_heal_when_two_have_started_once_on_blank_drives() {
    holds_in_production(async |stage| {
        let value = stage.client(WRITER).put(KEY, 200).await.expect("all is well");
        stage.until_whole().await?;
        let originals = [A, B].map(|node| (node, stage.snapshot(node)));
        stage.wipe_a_and_b();
        until("both are lost", || stage.map().losses(PARTITION) == 2).await?;

        originals.into_iter().for_each(|(node, image)| stage.bring_back(node, image));
        let have_seats = || {
            [A, B].into_iter().for_each(|node| stage.machine(node).offer_drives());
            stage.map().losses(PARTITION) == 0
        };
        until("both nodes have a member again", have_seats).await?;
        stage.until_whole().await?;
        assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(value)));
        Ok(())
    });
}

/// The disks that have the seats now are not in the backup, and their loss is the last on record.
#[test]
fn a_removed_bucket_can_be_revived_though_all_its_seats_have_moved_since_the_backup() {
    holds(async |stage| {
        let (bucket, value, backup) = remove_a_bucket(&stage).await?;
        let old = stage.holders(KEY);
        for _ in MEMBERS {
            stage.add_newcomer().await?;
        }
        stage.order(Operation::Drain(old.to_vec())).await?;
        let has_left =
            |disk: &Disk| disk.partitions.is_empty() && disk.leftover.is_empty() || !disk.draining;
        until("they have left", || stage.map().disks().all(has_left)).await?;
        stage.until_whole().await?;
        let new = Vec::from_iter(stage.holders(KEY).iter().map(|&it| stage.map().seated(it).node));

        let late = Vec::from_iter(new.iter().map(|&node| stage.hold_change(node, "LoseDisk")));
        new.into_iter().for_each(|node| stage.wipe(node));
        restore(&stage, backup).await;
        // After the second, two empty disks take the seats, and answer that they have nothing.
        for hold in late {
            sleep(ms(3000)).await;
            assert!(holders_of_the_object(&stage, &bucket) >= 2, "it is erased");
            drop(hold);
        }
        until("it is in doubt", || stage.map().doubted().count() == 1).await?;
        accept_once_nothing_else_is_wrong(&stage).await?;
        expect_revival(&stage, bucket.id, value).await
    });
}

/// The fourth node may be drained only because the first has a new disk, which the image replaces.
#[test]
fn a_disk_that_is_taken_back_is_no_longer_draining_and_takes_the_seats_of_its_successor() {
    const FOURTH: NodeId = NodeId(4);
    let layout = || {
        let mut layout = Layout::plain(4);
        layout.upkeep.partitions_per_disk = 3;
        layout
    };
    let scene = async |world: Rc<World>| {
        let disk = |node| world.map().disks_of(node).last().expect("it has one").clone();
        let order = async |it: Operation| {
            until_nothing(async || world.operate(FOURTH, it.clone()).await.err()).await
        };
        world.fill(10).await?;
        let (first, image) = (disk(A).id, world.machine(A).drives()[0].disk().snapshot());
        let rounds = world.network.hold(|it: &Message| (it.text)().starts_with("Compare"));
        order(Operation::Drain(vec![first])).await?;
        MEMBERS.into_iter().for_each(|node| world.roll_back(node, 0, Image::default()));
        MEMBERS.into_iter().for_each(|node| world.machine(node).start());
        drop(rounds);
        until("all have new disks", || MEMBERS.iter().all(|&it| disk(it).id.0 > 4)).await?;
        order(Operation::Drain(vec![disk(FOURTH).id])).await?;
        until("the fourth is drained", || disk(FOURTH).partitions.is_empty()).await?;

        let successor = disk(A).id;
        world.roll_back(A, 0, image);
        world.machine(A).start();
        until("it is taken back", || !world.map().seated(first).is_lost()).await?;
        let is_rebuilt = || world.map().disk(successor).is_none_or(|it| it.partitions.is_empty());
        until("the successor's partitions are rebuilt", is_rebuilt).await?;
        assert!(disk(FOURTH).draining && disk(FOURTH).partitions.is_empty());
        Ok(())
    };
    campaign(12).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}

#[test]
fn a_bucket_that_comes_back_with_a_half_done_delete_can_be_emptied_after_a_rebuild() {
    let with_versions = |layout: &mut Layout| layout.has_versions = true;
    holds_with(with_versions, async |stage| {
        let bucket =
            stage.client(WRITER).find_or_create_bucket("albums").await.expect("all is well");
        let client = stage.client(WRITER).in_bucket(bucket.clone());
        client.set_versioning(cairn_map::Versioning::Enabled).await.expect("all is well");
        client.put(KEY, 100).await.expect("all is well");
        let id = *client.known_ids(KEY).last().expect("it was just told");
        let version = key::register(&key::object(&bucket, KEY).expect("it is short"), id);
        let commit = format!("Commit {{ key: {version:?}");
        let tombstones = stage.network.hold(move |it: &Message| (it.text)().starts_with(&commit));
        let delete = client.delete_version(KEY, id);
        stage.until_caught(&tombstones, 3).await?;
        let backup = MEMBERS.map(|node| stage.snapshot(node));
        tombstones.release();
        delete.await.expect("all is well");
        client.remove_bucket().await.expect("it is empty");
        crate::buckets::catalogs::Backup::of(&stage).await.rebuild(&stage).await?;
        stage.until_whole().await?;
        stage.let_reports_pass().await;

        restore(&stage, backup).await;
        until("it is in doubt", || stage.map().doubted().count() == 1).await?;
        accept_once_nothing_else_is_wrong(&stage).await?;
        stage.revive(bucket.id).await?;
        until_nothing(async || Some(client.delete_version(KEY, id).await.err()?.to_string())).await
    });
}
