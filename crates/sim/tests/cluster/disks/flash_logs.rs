//! Disks whose logs are on flash, which is lost, swapped, old, rotten or without power.

use cairn_cluster::Operation;
use cairn_disk::{FLASH_OFFSET, Faults, Image, Part};
use cairn_map::{Level, NodeId, Rule};
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Drive, dice, trace};
use cairn_sim::cluster::{Crash, Layout, ms, until, until_nothing};
use futures::future::join_all;

use crate::operation::upgrades::{raise, upgrade};
use crate::stage::*;

const MEMBERS: [NodeId; 3] = [A, B, C];

fn on_flash(layout: &mut Layout) {
    layout.keep_logs_on_flash(6);
}

fn in_production(layout: &mut Layout) {
    on_flash(layout);
    layout.formats_unasked = false;
}

fn drive(stage: &Stage, node: NodeId) -> Drive {
    stage.machine(node).drives().remove(0)
}

fn is_on_flash(stage: &Stage, node: NodeId) -> bool {
    stage.replica(&stage.disk(node)).is_some_and(|it| it.store.commits_on_flash())
}

async fn until_on_flash(stage: &Stage) -> Played {
    until("the logs are on flash", || MEMBERS.iter().all(|&it| is_on_flash(stage, it))).await?;
    stage.until_whole().await
}

async fn until_missing_flash(stage: &Stage, node: NodeId) -> Played {
    until("it misses its flash", || stage.machine(node).slots_missing_flash() == [0]).await
}

/// Cuts the power of `node`, and gives it the flash of `image`. Gives what it had.
fn swap_flash(stage: &Stage, node: NodeId, image: &Image) -> Image {
    stage.machine(node).crash(Crash::Power);
    let before = stage.snapshot(node);
    drive(stage, node).disk().replace_flash(image);
    before
}

/// Until the cluster serves it. The history judges what.
async fn read(stage: &Stage) -> Played {
    until_nothing(async || stage.client(READER).get(KEY).await.err().map(|it| it.to_string())).await
}

/// A flushes a put that C misses, and `lose` takes it away, together with every note of its flush.
/// B, which has it, is away. Only A's own word keeps A and C from serving the value before.
async fn lose_a_put_and_its_notes(stage: &Stage, lose: impl FnOnce(&Image)) -> Played {
    until_on_flash(stage).await?;
    let _rounds = stage.hold_rounds(C);
    let unreported = stage.hold_reports();
    let (image, folder) = stage.back_up(A);
    stage.put_without(C).await?;
    let _away = stage.isolate(B);
    stage.machine(A).crash(Crash::Power);
    lose(&image);
    stage.machine(A).folder().replace(folder);
    drop(unreported);
    stage.machine(A).start();
    until("it says so", || trace::counted("flash-lost") > 0).await?;
    assert!(trace::counted("old-disk") > 0);
    stage.probe().await;
    Ok(())
}

#[test]
fn a_disk_whose_flash_is_blank_is_old_though_no_note_says_so() {
    holds_with(on_flash, async |stage| {
        let blank = |_: &_| drive(&stage, A).disk().replace_flash(&Image::default());
        lose_a_put_and_its_notes(&stage, blank).await
    });
}

#[test]
fn a_disk_that_is_given_the_flash_of_another_is_old_though_no_note_says_so() {
    holds_with(on_flash, async |stage| {
        let theirs = |_: &_| drop(swap_flash(&stage, A, &stage.snapshot(B)));
        lose_a_put_and_its_notes(&stage, theirs).await
    });
}

#[test]
fn two_disks_that_have_lost_their_flash_do_not_outvote_the_third() {
    holds_with_and_thanks_to(on_flash, Rule::OldDisks, async |stage| {
        until_on_flash(&stage).await?;
        stage.put().await?;
        let _away = stage.isolate(C);
        for node in [A, B] {
            swap_flash(&stage, node, &Image::default());
            stage.machine(node).start();
        }
        stage.give_up(C).await?;
        sleep(ms(3000)).await;
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn a_disk_whose_flash_or_platter_alone_went_back_never_serves_the_value_before() {
    holds_with(on_flash, async |stage| {
        until_on_flash(&stage).await?;
        let (old, _rounds) = (stage.snapshot(A), stage.hold_rounds(C));
        for _ in 0..dice::one_of([0, 60]) {
            stage.client(WRITER).put("filler", 4000).await.ok();
        }
        stage.put_without(C).await?;
        let _away = stage.isolate(B);
        let present = swap_flash(&stage, A, &old);
        if dice::chance(0.5) {
            stage.roll_back(A, 0, old);
            drive(&stage, A).disk().replace_flash(&present);
        }
        stage.machine(A).start();
        sleep(ms(2000)).await;
        stage.probe().await;
        Ok(())
    });
}

#[test]
fn rot_all_over_the_flash_of_one_or_two_members_loses_nothing() {
    holds_with(on_flash, async |stage| {
        until_on_flash(&stage).await?;
        stage.put().await?;
        for &node in &MEMBERS[..dice::within(1..=2)] {
            let written = Vec::from_iter(stage.snapshot(node).written());
            for write in written.into_iter().filter(|it| it.start >= FLASH_OFFSET) {
                drive(&stage, node).disk().flip_bit(dice::within(write));
            }
            stage.restart(node);
        }
        stage.probe().await;
        read(&stage).await
    });
}

#[test]
fn disks_whose_flash_is_not_mounted_wait_for_it_untouched_and_lose_nothing() {
    let counters = holds_with(in_production, async |stage| {
        until_on_flash(&stage).await?;
        stage.put().await?;
        let images = MEMBERS.map(|node| swap_flash(&stage, node, &Image::default()));
        let states = || MEMBERS.map(|node| drive(&stage, node).past().len());
        let before = states();
        for node in MEMBERS {
            stage.machine(node).start();
            until_missing_flash(&stage, node).await?;
        }
        stage.probe().await;
        assert_eq!(states(), before);
        // With no restart.
        for (node, image) in MEMBERS.into_iter().zip(images) {
            drive(&stage, node).disk().replace_flash(&image);
        }
        until_on_flash(&stage).await?;
        read(&stage).await
    });
    assert_eq!(counters.get("old-disk"), 0);
}

#[test]
fn a_disk_whose_flash_is_given_up_catches_up_and_takes_new_flash() {
    holds_with(in_production, async |stage| {
        until_on_flash(&stage).await?;
        stage.put().await?;
        let id = stage.disk(A).id;
        swap_flash(&stage, A, &Image::default());
        stage.machine(A).start();
        until_missing_flash(&stage, A).await?;
        stage.put().await?;
        stage.machine(A).give_up_flash(0).await;
        // Its going back may or may not be on record by then.
        sleep(dice::up_to(ms(100))).await;
        stage.restart(A);
        until_nothing(async || {
            if stage.machine(A).slots_missing_flash() == [0] {
                stage.machine(A).give_up_flash(0).await;
            }
            (!is_on_flash(&stage, A)).then(|| "it has no flash".into())
        })
        .await?;
        stage.until_whole().await?;
        assert!(stage.disk(A).id == id && trace::counted("old-disk") > 0);
        Ok(())
    });
}

#[test]
fn flash_that_is_lost_on_all_three_gives_errors_until_an_operator_accepts_what_is_left() {
    holds_with(on_flash, async |stage| {
        until_on_flash(&stage).await?;
        stage.put().await?;
        MEMBERS.into_iter().for_each(|node| drop(swap_flash(&stage, node, &Image::default())));
        MEMBERS.into_iter().for_each(|node| stage.machine(node).start());
        until("the partition is in doubt", || stage.map().doubted().next().is_some()).await?;
        stage.probe().await;
        assert!(stage.client(READER).get(KEY).await.is_err());
        Ok(())
    });
}

#[test]
fn a_disk_that_misses_its_flash_hands_over_its_platter_before_survivors_are_accepted() {
    holds_with(in_production, async |stage| {
        until_on_flash(&stage).await?;
        stage.put().await?;
        stage.machine(A).stop().await;
        stage.machine(A).start();
        until_on_flash(&stage).await?;
        swap_flash(&stage, A, &Image::default());
        stage.wipe(B);
        stage.wipe(C);
        stage.machine(A).start();
        until_missing_flash(&stage, A).await?;
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        for _ in MEMBERS {
            stage.add_newcomer().await?;
        }
        until("the partition is in doubt", || stage.map().doubted().next().is_some()).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        until("the doubt is over", || stage.map().doubted().next().is_none()).await?;
        read(&stage).await?;
        assert!(stage.client(READER).get(KEY).await.is_ok_and(|it| it.is_some()));
        Ok(())
    });
}

#[test]
fn a_disk_that_misses_its_flash_names_the_remedy_while_it_cannot_hand_over() {
    holds_with(in_production, async |stage| {
        until_on_flash(&stage).await?;
        stage.machine(A).stop().await;
        stage.machine(A).start();
        until_on_flash(&stage).await?;
        swap_flash(&stage, A, &Image::default());
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        let _apart = stage.cut(A, [B, C]);
        stage.machine(A).start();
        until("it has tried twice", || trace::counted("unwritable-disk-read") > 1).await?;
        until_missing_flash(&stage, A).await?;
        stage.add_newcomer().await
    });
}

#[test]
fn flash_that_fails_for_a_while_on_all_three_is_not_given_up_unasked() {
    let counters = holds_with(on_flash, async |stage| {
        until_on_flash(&stage).await?;
        stage.put().await?;
        let failed = Faults { failed: true, ..Faults::default() };
        for node in MEMBERS {
            drive(&stage, node).set_flash_failures(Some(failed));
            stage.restart(node);
        }
        stage.probe().await;
        MEMBERS.into_iter().for_each(|node| drive(&stage, node).set_flash_failures(None));
        read(&stage).await
    });
    assert_eq!(counters.get("old-disk"), 0);
}

#[test]
fn puts_outlast_power_cuts_of_the_flash_and_of_the_platters_alone() {
    let counters = holds_with(on_flash, async |stage| {
        for _ in 0..4 {
            until_on_flash(&stage).await?;
            for number in 0..dice::within(0..30) {
                stage.client(WRITER).put(&format!("filler {}", number % 4), 4000).await.ok();
            }
            stage.put().await?;
            let part = dice::one_of([Part::Platter, Part::Flash]);
            MEMBERS.into_iter().for_each(|node| stage.machine(node).crash(Crash::PowerOf(part)));
            MEMBERS.into_iter().for_each(|node| stage.machine(node).start());
            read(&stage).await?;
        }
        Ok(())
    });
    assert_eq!(counters.get("old-disk"), 0);
}

#[test]
fn a_crash_at_any_step_of_a_takeover_or_of_leaving_the_flash_costs_nothing() {
    let counters = holds_with(in_production, async |stage| {
        until_on_flash(&stage).await?;
        for is_fit in [false, true, false, true] {
            stage.until_whole().await?;
            stage.put().await?;
            let crash_midway = async |node| {
                let drive = drive(&stage, node);
                let requests = drive.requests() + dice::within(1..12);
                drive.set_flash_fit(is_fit);
                while drive.requests() < requests && is_on_flash(&stage, node) != is_fit {
                    sleep(ms(1) / 4).await;
                }
                stage.restart(node);
            };
            join_all(MEMBERS.map(crash_midway)).await;
            read(&stage).await?;
            until("it is done", || MEMBERS.iter().all(|&it| is_on_flash(&stage, it) == is_fit))
                .await?;
        }
        Ok(())
    });
    assert_eq!(counters.get("old-disk") + counters.get("flash-missed"), 0);
}

#[test]
fn disks_that_stopped_cleanly_need_none_of_their_flash() {
    let counters = holds_with(in_production, async |stage| {
        until_on_flash(&stage).await?;
        stage.put().await?;
        for node in MEMBERS {
            stage.machine(node).stop().await;
            swap_flash(&stage, node, &Image::default());
        }
        MEMBERS.into_iter().for_each(|node| stage.machine(node).start());
        until_on_flash(&stage).await?;
        read(&stage).await
    });
    assert_eq!(counters.get("old-disk") + counters.get("flash-missed"), 0);
}

#[test]
fn no_disk_takes_its_flash_until_the_level_is_raised_and_then_each_does_with_no_restart() {
    let before_the_raise = |layout: &mut Layout| {
        on_flash(layout);
        layout.first_level = Level::THIRD;
    };
    holds_with(before_the_raise, async |stage| {
        upgrade(&stage, &MEMBERS).await?;
        sleep(ms(2000)).await;
        for node in MEMBERS {
            assert!(stage.snapshot(node).written().all(|it| it.start < FLASH_OFFSET));
        }
        let openings = || MEMBERS.map(|node| stage.disk(node).opened_at);
        let before = openings();
        raise(&stage).await?;
        until_on_flash(&stage).await?;
        assert_eq!(openings(), before);
        stage.put().await
    });
}

/// Reads that fail prove nothing, so the disk waits. The finale's operator does what `status` says.
#[test]
fn a_disk_whose_flash_cannot_be_read_serves_again_once_that_is_replaced_and_given_up() {
    let counters = holds_with(on_flash, async |stage| {
        until_on_flash(&stage).await?;
        stage.put().await?;
        stage.machine(A).crash(Crash::Power);
        let (flash, sector) = (drive(&stage, A), stage.layout.geometry.sector_bytes as usize);
        let mut disk = flash.disk();
        (0..stage.layout.flash_log_bytes)
            .step_by(sector)
            .for_each(|at| disk.spoil_sector(FLASH_OFFSET + at));
        Ok(())
    });
    assert!(counters.get("an operator had to replace a flash drive") > 0, "{counters}");
}
