//! Disks that no longer open, and so cannot hand over what they have.

use cairn_cluster::{Format, Operation};
use cairn_disk::{Faults, Image};
use cairn_map::NodeId;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::{Crash, Layout, ms, until, until_nothing};

use crate::hand_over::handing_over::rot_bytes;
use crate::losses::remains::rot_a_leaf_at_a;
use crate::stage::*;

const NAME: &str = "a key that occurs once";

/// Puts [`NAME`], and enough after it that its batch and the next are confirmed.
async fn put_and_confirm(stage: &Stage) {
    for name in [NAME, "second", "third"] {
        stage.client(WRITER).put(name, 10).await.expect("two are well");
        sleep(ms(50)).await;
    }
}

/// Cuts the power, and flips a bit in the record of [`NAME`] and another in its echo.
fn rot_record_and_echo(stage: &Stage, node: NodeId) {
    stage.machine(node).crash(Crash::Power);
    let drive = stage.machine(node).drives()[0].clone();
    let bytes = drive.disk().peek(0, stage.layout.geometry.disk_bytes as usize);
    for (offset, window) in (0..).zip(bytes.windows(NAME.len())) {
        if window == NAME.as_bytes() {
            drive.disk().flip_bit(offset);
        }
    }
    assert!(drive.contents().autopsy().opened.is_err());
    stage.machine(node).start();
}

/// Spoils the disks of A and B, while C has every write and may lose power too.
async fn spoil_two(stage: &Stage, does_c_crash: bool) {
    put_and_confirm(stage).await;
    if does_c_crash {
        stage.machine(C).crash(Crash::Power);
    }
    [A, B].into_iter().for_each(|node| rot_record_and_echo(stage, node));
    stage.machine(C).start();
}

async fn expect_healing(stage: &Stage) -> Played {
    sleep(ms(2000)).await;
    stage.until_whole().await?;
    assert!(matches!(stage.client(READER).get(NAME).await, Ok(Some(_))));
    Ok(())
}

#[test]
fn two_disks_that_do_not_open_are_formatted_and_copy_the_third() {
    for does_c_crash in [false, true] {
        holds(async move |stage| {
            spoil_two(&stage, does_c_crash).await;
            expect_healing(&stage).await
        });
    }
}

#[test]
fn where_nothing_is_formatted_unasked_spare_disks_take_their_seats() {
    for does_c_crash in [false, true] {
        holds_in_production(async move |stage| {
            stage.add_newcomer().await?;
            stage.add_newcomer().await?;
            spoil_two(&stage, does_c_crash).await;
            expect_healing(&stage).await
        });
    }
}

#[test]
fn with_no_spare_they_are_formatted_when_an_operator_asks() {
    holds_in_production(async |stage| {
        spoil_two(&stage, true).await;
        sleep(ms(5000)).await;
        [A, B].into_iter().for_each(|node| stage.machine(node).offer_drives());
        expect_healing(&stage).await
    });
}

#[test]
fn a_lost_disk_that_holds_up_the_members_and_cannot_be_read_is_named() {
    holds_in_production(async |stage| {
        let look_ups = stage.hold(C, [A, B], "LookUp");
        stage.order(Operation::DeclareLost(vec![stage.disk(C).id])).await?;
        stage.until_caught(&look_ups, 1).await?;
        let drive = stage.machine(C).drives().remove(0);
        drive.disk().set_faults(Faults { failed: true, ..Faults::default() });
        [A, B].into_iter().for_each(|node| stage.restart(node));
        until_nothing(async || {
            let troubles = stage.machine(READER).perform(async |it| it.troubles().await).await?;
            let is_named = troubles.iter().any(|it| it.contains("the lost disk at 0 on n3"));
            (!is_named).then(|| format!("{troubles:?}"))
        })
        .await?;

        // The advice ends the wait.
        drop(look_ups);
        stage.restart(C);
        until_nothing(async || Some(stage.client(READER).get(KEY).await.err()?.to_string()))
            .await?;
        drive.disk().set_faults(Faults::default());
        Ok(())
    });
}

#[test]
fn the_members_do_not_wait_for_a_lost_disk_that_is_overwritten_while_it_hands_over() {
    let with_small_leaves = |layout: &mut Layout| {
        (layout.store.leaf_bytes, layout.store.memtable_bytes) = (256, 500);
    };
    holds_with(with_small_leaves, async |stage| {
        for nth in 0..40 {
            stage.client(WRITER).put(&format!("b{nth:02}{NAME}"), 10).await.expect("all are well");
        }
        stage.machine(A).stop().await;
        rot_a_leaf_at_a(&stage, NAME);
        let calls = stage.hold(A, [B, C], "LookUp");
        let _unfinished = ["Stat", "Attest", "Verify"].map(|it| stage.hold(A, [B, C], it));
        stage.machine(A).start();
        stage.until_caught(&calls, 1).await?;
        [B, C].into_iter().for_each(|node| stage.restart(node));
        let drive = stage.machine(A).drives().remove(0);
        drive.disk().swap_medium(Image::default());
        drive.disk().flip_bit(0);
        until_nothing(async || Some(stage.client(READER).get(KEY).await.err()?.to_string())).await
    });
}

/// Restarts A with one bit of each superblock flipped. A second call undoes that.
pub async fn flip_superblocks(stage: &Stage) {
    stage.machine(A).stop().await;
    for offset in cairn_store::superblock_offsets(stage.layout.geometry.disk_bytes) {
        let drive = stage.machine(A).drives().remove(0);
        let (mut image, mut sector) = {
            let disk = drive.disk();
            (disk.snapshot(), disk.peek(offset, 512))
        };
        sector[500] ^= 1;
        image.write(offset, sector.into());
        drive.disk().swap_medium(image);
    }
    stage.machine(A).start();
}

/// A gives the same wrong superblocks for a while, and has the only good copy.
#[test]
fn a_disk_that_does_not_open_is_not_formatted_while_its_members_have_damage() {
    let adjust = |it: &mut Layout| (it.formats_unasked, it.config.cache_bytes) = (false, 0);
    holds_with(adjust, async |stage| {
        sleep(ms(1500)).await;
        let (kept, value) = (stage.disk(A).id, stage.client(READER).get(KEY).await);
        flip_superblocks(&stage).await;
        rot_bytes(&stage, &[B, C], &[50]).await;
        stage.probe().await;
        sleep(ms(5000)).await;
        assert!(stage.disk(A).is_lost());
        stage.machine(A).offer_drives();
        sleep(ms(3000)).await;
        assert_eq!(stage.disk(A).id, kept, "the last good copy is erased");

        flip_superblocks(&stage).await;
        until_nothing(async || {
            let found = stage.client(READER).get(KEY).await;
            (found != value).then(|| format!("{found:?}"))
        })
        .await
    });
}

/// The map then no longer says which partitions A had.
#[test]
fn nor_is_it_formatted_once_a_spare_disk_has_taken_its_partitions() {
    let adjust = |it: &mut Layout| (it.formats_unasked, it.config.cache_bytes) = (false, 0);
    holds_with(adjust, async |stage| {
        stage.add_newcomer().await?;
        sleep(ms(1500)).await;
        let (kept, value) = (stage.disk(A).id, stage.client(READER).get(KEY).await);
        stage.machine(A).stop().await;
        rot_bytes(&stage, &[B, C], &[50]).await;
        stage.probe().await;
        flip_superblocks(&stage).await;
        until("A's disk is forgotten", || stage.map().disk(kept).is_none()).await?;
        sleep(ms(5000)).await;
        stage.machine(A).offer_drives();
        sleep(ms(3000)).await;
        assert!(stage.map().disks_of(A).next().is_none(), "the last good copy is erased");

        flip_superblocks(&stage).await;
        until_nothing(async || {
            let found = stage.client(READER).get(KEY).await;
            (found != value).then(|| format!("{found:?}"))
        })
        .await
    });
}

#[derive(Clone, Copy)]
enum Misreading {
    /// The others know that their copies have rotted.
    Zeros,
    /// They have not noticed it.
    Superblocks,
}

/// A has the only good copy, and misreads for a while.
fn misread_the_last_good_copy(misreading: Misreading, leave: Format) {
    misread_and_format(misreading, leave, |it| {
        (it.formats_unasked, it.config.cache_bytes) = (false, 0)
    });
}

fn misread_and_format(misreading: Misreading, leave: Format, adjust: fn(&mut Layout)) {
    holds_with(adjust, async move |stage| {
        let drive = stage.machine(A).drives().remove(0);
        let set_fault = async |is_on| match misreading {
            Misreading::Superblocks => flip_superblocks(&stage).await,
            Misreading::Zeros => {
                stage.machine(A).stop().await;
                drive.disk().read_as_zeros(if is_on { u64::MAX } else { 0 });
                stage.machine(A).start();
            }
        };
        sleep(ms(1500)).await;
        let value = stage.client(READER).get(KEY).await;
        // A node that formats unasked does so at once, so the others must have rotted by then.
        if stage.layout.formats_unasked {
            stage.machine(A).stop().await;
            rot_bytes(&stage, &[B, C], &[50]).await;
            set_fault(true).await;
        } else {
            set_fault(true).await;
            rot_bytes(&stage, &[B, C], &[50]).await;
        }
        if matches!(misreading, Misreading::Zeros) {
            stage.probe().await;
        }
        sleep(ms(5000)).await;
        match leave {
            Format::Never => {}
            Format::Blank | Format::Own => stage.machine(A).admit_drive(0, leave).await,
            Format::Anything => stage.machine(A).offer_drives(),
        }
        sleep(ms(3000)).await;
        set_fault(false).await;
        let copy = drive.contents().autopsy().read(&stage.store_key(KEY));
        assert!(copy.is_some(), "the last good copy is erased");
        until_nothing(async || {
            let found = stage.client(READER).get(KEY).await;
            (found != value).then(|| format!("a get gives {found:?}"))
        })
        .await
    });
}

#[test]
fn the_last_good_copy_outlasts_wrong_reads_if_its_disk_is_left_alone() {
    misread_the_last_good_copy(Misreading::Zeros, Format::Never);
    misread_the_last_good_copy(Misreading::Superblocks, Format::Never);
}

#[test]
fn a_node_that_formats_unasked_spares_the_last_good_copy() {
    misread_and_format(Misreading::Superblocks, Format::Never, |it| it.config.cache_bytes = 0);
}

#[test]
fn replace_spares_the_last_good_copy_on_a_drive_that_reads_as_zeros() {
    misread_the_last_good_copy(Misreading::Zeros, Format::Anything);
}

#[test]
fn replace_spares_the_last_good_copy_if_the_others_have_rotted_unnoticed() {
    misread_the_last_good_copy(Misreading::Superblocks, Format::Anything);
}

#[test]
fn add_spares_a_drive_that_has_read_as_zeros_since_before_its_node_started() {
    misread_the_last_good_copy(Misreading::Zeros, Format::Blank);
}

#[test]
fn replace_spares_the_last_good_copy_if_the_only_member_left_has_rotted() {
    let adjust = |it: &mut Layout| (it.formats_unasked, it.config.cache_bytes) = (false, 0);
    holds_with(adjust, async |stage| {
        sleep(ms(1500)).await;
        let drive = stage.machine(A).drives().remove(0);
        flip_superblocks(&stage).await;
        stage.wipe(B);
        rot_bytes(&stage, &[C], &[50]).await;
        sleep(ms(5000)).await;
        stage.machine(A).offer_drives();
        sleep(ms(3000)).await;
        let states = stage.machine(A).host().expect("it runs").disks();
        assert!(states[0].1.to_string().contains("last good copy"), "{states:?}");
        flip_superblocks(&stage).await;
        assert!(drive.contents().autopsy().read(&stage.store_key(KEY)).is_some());
        Ok(())
    });
}
