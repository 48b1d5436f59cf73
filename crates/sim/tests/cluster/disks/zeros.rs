//! Drives that read as zeros for a while, though their bytes are intact.

use cairn_cluster::{Format, Operation};
use cairn_map::NodeId;
use cairn_sim::cluster::{Layout, ms, until};

use crate::stage::*;

fn set_zeros(stage: &Stage, nodes: &[NodeId], is_on: bool) {
    for &node in nodes {
        stage.machine(node).drives()[0].disk().read_as_zeros(if is_on { u64::MAX } else { 0 });
    }
}

#[test]
fn a_spell_of_zeros_has_no_disk_taken_for_lost_or_formatted() {
    for (nodes, formats_unasked) in [(&[A][..], true), (&[A, B, C], true), (&[A, B, C], false)] {
        let adjust = move |layout: &mut Layout| {
            (layout.config.cache_bytes, layout.store.index_cache_bytes) = (0, 0);
            layout.formats_unasked = formats_unasked;
        };
        holds_with(adjust, async move |stage| {
            let value = stage.client(WRITER).put(KEY, 3000).await.expect("all is well");
            let disks = [A, B, C].map(|node| stage.disk(node).id);
            for &node in nodes {
                stage.restart(node);
                stage.until_whole().await?;
            }
            set_zeros(&stage, nodes, true);
            stage.probe().await;
            set_zeros(&stage, nodes, false);
            let is_kept = |&disk| stage.map().disk(disk).is_some_and(|it| !it.is_lost());
            assert!(disks.iter().all(is_kept), "a disk is taken for lost");
            stage.until_whole().await?;
            assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(value)));
            Ok(())
        });
    }
}

#[test]
fn nor_does_a_spell_of_any_length() {
    holds_uncached(async |stage| {
        let disk = stage.disk(A).id;
        set_zeros(&stage, &[A], true);
        stage.probe().await;
        cairn_sim::cluster::machinery::executor::sleep(ms(30_000)).await;
        assert!(stage.map().disk(disk).is_some_and(|it| !it.is_lost()), "it is taken for lost");
        set_zeros(&stage, &[A], false);
        stage.until_whole().await
    });
}

/// `add NODE` does this to each drive that does not serve.
#[test]
fn leave_to_format_blank_drives_does_not_erase_one_in_a_spell_of_zeros() {
    let adjust = |layout: &mut Layout| {
        (layout.config.cache_bytes, layout.store.index_cache_bytes) = (0, 0);
        layout.formats_unasked = false;
    };
    holds_with(adjust, async |stage| {
        stage.client(WRITER).put(KEY, 3000).await.expect("all is well");
        let (machine, disk) = (stage.machine(A), stage.disk(A).id);
        stage.restart(A);
        stage.until_whole().await?;
        set_zeros(&stage, &[A, B, C], true);
        stage.probe().await;
        let state = || machine.host().expect("it runs").disks()[0].1.to_string();
        until("A has noticed", || state().contains("begun to read as zeros")).await?;
        let released = machine.perform(async |host| host.release_disk("0", ms(3000)).await).await;
        assert_eq!(released, Some(Some(true)));
        machine.admit_drive(0, Format::Blank).await;
        set_zeros(&stage, &[A, B, C], false);
        assert_eq!(stage.disk(A).id, disk, "it was formatted");
        stage.until_whole().await
    });
}

/// A node that starts in the spell cannot tell its drive from a new one.
#[test]
fn disks_that_were_taken_for_blank_are_taken_back_when_their_nodes_restart() {
    holds_in_production(async |stage| {
        let value = stage.client(WRITER).put(KEY, 3000).await.expect("all is well");
        set_zeros(&stage, &[A, B, C], true);
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        until("all are lost", || [A, B, C].iter().all(|&it| stage.disk(it).is_lost())).await?;
        set_zeros(&stage, &[A, B, C], false);
        [A, B, C].into_iter().for_each(|node| stage.restart(node));
        until("all are back", || ![A, B, C].iter().any(|&it| stage.disk(it).is_lost())).await?;
        stage.order(Operation::AcceptSurvivors).await?;
        stage.until_whole().await?;
        assert_eq!(stage.client(READER).get(KEY).await, Ok(Some(value)));
        Ok(())
    });
}
