//! Listings, beside a disk that has missed deletes or members that are slow.

use cairn_cluster::ListQuery;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::trace;
use cairn_sim::cluster::{ms, until};

use crate::stage::*;

const SCANS: &str = "pages asked of the stale disk";
const READS: &str = "keys that were read singly";
const DELETED: u64 = 200;

fn in_one_folder(number: u64) -> String {
    format!("b/{number:03}")
}

/// C misses the deletes of the objects that `name` gives, and others are `kept`. Then the top is listed.
async fn list_beside_a_stale_disk(
    stage: Stage,
    name: fn(u64) -> String,
    kept: &[&str],
    folders: &[&str],
) -> Played {
    let writer = stage.client(WRITER);
    let deleted = Vec::from_iter((0..DELETED).map(name));
    for name in deleted.iter().map(String::as_str).chain(["a/0", "c/0"]).chain(kept.to_vec()) {
        writer.put(name, 10).await.expect("nothing is amiss");
    }
    sleep(ms(100)).await;
    let _rounds = stage.hold_rounds(C);
    let missed = stage.cut(WRITER, [C]);
    for name in &deleted {
        writer.delete(name).await.expect("two members are enough");
    }
    drop(missed);
    stage.restart(C);
    until("C serves again", || stage.replica(&stage.disk(C)).is_some()).await?;
    sleep(ms(500)).await;
    let _watch = stage.network.hold(|it| {
        if it.from == READER && it.to == C && (it.text)().starts_with("Scan") {
            trace::count(SCANS);
        } else if it.from == READER && it.to == C && (it.text)().starts_with("Stat") {
            trace::count(READS);
        }
        false
    });
    let (prefix, delimiter) = (String::new(), Some("/".into()));
    let query = ListQuery { prefix, after: None, delimiter, possibly_stale: false, limit: 100 };
    let listing = stage.client(READER).list(query).await.expect("all are up");
    assert_eq!(listing.prefixes, folders);
    assert_eq!(listing.entries.len(), 1);
    let rounds = trace::counted(SCANS);
    assert!((2..DELETED / 10).contains(&rounds), "{rounds} rounds for {DELETED} stale keys");
    Ok(())
}

#[test]
fn a_folder_that_only_a_stale_disk_has_does_not_take_a_round_for_each_key() {
    holds(async |stage| list_beside_a_stale_disk(stage, in_one_folder, &[], &["a/", "c/"]).await);
}

#[test]
fn a_folder_is_listed_once_if_its_objects_follow_stale_ones() {
    holds(async |stage| {
        list_beside_a_stale_disk(stage, in_one_folder, &["b/y", "b/z/0"], &["a/", "b/", "c/"]).await
    });
}

#[test]
fn nor_do_many_stale_folders_take_a_round_each() {
    holds(async |stage| {
        let name = |number| format!("b{number:03}/0");
        list_beside_a_stale_disk(stage, name, &["b100/1", "b100/2"], &["a/", "b100/", "c/"]).await
    });
}

#[test]
fn a_listing_does_not_read_each_stale_key_singly() {
    holds(async |stage| {
        list_beside_a_stale_disk(stage, in_one_folder, &[], &["a/", "c/"]).await?;
        let reads = trace::counted(READS);
        assert!(reads < DELETED / 2, "the listing has waited for a read of each stale key");
        Ok(())
    });
}

#[test]
fn the_trial_of_a_blocked_partition_leaves_the_listing_its_time() {
    holds(async |stage| {
        let list = || stage.client(READER).list(ListQuery { limit: 10, ..ListQuery::default() });
        let away = stage.cut(READER, [A, B, C]);
        list().await.expect_err("no member answers");
        drop(away);
        let hold_scans = |limit: fn(bool) -> bool| {
            stage.network.hold(move |it| {
                let is_wanted =
                    |text: String| text.starts_with("Scan") && limit(text.contains("limit: 1,"));
                it.from == READER && is_wanted((it.text)())
            })
        };
        let holds = [hold_scans(|is_trial| is_trial), hold_scans(|is_trial| !is_trial)];
        let delays = async {
            for hold in holds {
                stage.until_caught(&hold, 3).await?;
                sleep(stage.layout.config.quorum_timeout * 3 / 5).await;
                hold.release();
            }
            Ok(())
        };
        let (listed, delayed) = futures::join!(list(), delays);
        listed.expect("each of the two has ended in time");
        delayed
    });
}
