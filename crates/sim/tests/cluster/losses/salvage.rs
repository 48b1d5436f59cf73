//! The value before a lost object is kept for as long as it may be wanted, and no longer.

use cairn_cluster::key::{self, Kind};
use cairn_cluster::{Error, Operation};
use cairn_disk::Priority;
use cairn_map::NodeId;
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::sleep;
use cairn_sim::cluster::machinery::{Hold, Message, trace};
use cairn_sim::cluster::{Crash, Layout, ms, until, until_nothing};
use cairn_store::{Header, Key, Span, Stat};

use crate::disks::full_disks::{fill, unfill};
use crate::hand_over::handing_over::*;
use crate::regressions::lose_a_put_that_may_have_been_acknowledged;
use crate::stage::*;

fn salvage_key(stage: &Stage) -> Key {
    key::as_kind(&stage.store_key(KEY), Kind::Salvage)
}

fn salvage_at(stage: &Stage, node: NodeId) -> Option<Stat> {
    let autopsy = stage.machine(node).drives()[0].contents().autopsy();
    autopsy.stat(&salvage_key(stage)).filter(|it| it.object.is_some())
}

async fn salvaged_size(stage: &Stage) -> Result<Option<u64>, Error> {
    stage.client(READER).get_salvaged(KEY).await.map(|it| it.map(|it| it.size_bytes))
}

/// The first value is salvaged, and a second is put. A sweep deletes the first, promptly or not. The
/// second is then salvaged in its turn, under the same key.
#[test]
fn a_sweep_deletes_only_the_salvaged_value_that_it_has_reviewed() {
    let keeps_tombstones = |layout: &mut Layout| {
        (layout.config.cache_bytes, layout.upkeep.seal_every) = (0, ms(8000));
    };
    for stalls in [true, false] {
        holds_with(keeps_tombstones, async move |stage| {
            lose_a_put_that_may_have_been_acknowledged(&stage).await?;
            stage.machine(WRITER).start();
            let salvage = format!("{:?}", salvage_key(&stage));
            let is_delete = move |it: &Message| {
                let text = (it.text)();
                ["Reserve", "Commit"].iter().any(|it| text.starts_with(it))
                    && text.contains(&salvage)
            };
            let delete = stalls.then(|| stage.network.hold(is_delete));
            let away = leave_with_a_put(&stage, 1000).await?;
            match &delete {
                Some(delete) => stage.until_caught(delete, 1).await?,
                None => until("it is swept", || salvage_at(&stage, C).is_none()).await?,
            }
            stage.client(WRITER).put(KEY, 200).await.expect("all are there");
            rot_byte(&stage, &[B, C, D], 100).await;
            drop(away);
            until("A has handed over", || stage.disk(A).leftover.is_empty()).await?;
            delete.into_iter().for_each(|it| it.release());
            sleep(stage.layout.config.sweep_every * 2).await;
            assert_eq!(salvaged_size(&stage).await, Ok(Some(1000)));
            stage.put().await?;
            let is_swept = || [B, C, D].iter().all(|&it| salvage_at(&stage, it).is_none());
            until("the second is swept", is_swept).await
        });
    }
}

/// A put or a delete fails, and reaches only A. That sweeps, and is then destroyed.
#[test]
fn a_sweep_keeps_a_salvaged_value_if_only_one_disk_has_the_write_that_replaces_it() {
    for deletes in [false, true] {
        holds_uncached(async move |stage| {
            stage.client(WRITER).put(KEY, 1000).await.expect("all are well");
            stage.until_whole().await?;
            lose_a_put_that_may_have_been_acknowledged(&stage).await?;
            stage.machine(WRITER).start();
            let all_have_it = || [A, B, C].iter().all(|&it| salvage_at(&stage, it).is_some());
            until("it is set aside", || all_have_it() && stage.machine(WRITER).host().is_some())
                .await?;
            let (lost, key) = (version_at(&stage, A), format!("{:?}", stage.store_key(KEY)));
            let unspread = stage.network.hold(move |it: &Message| {
                let text = (it.text)();
                let is_copy = it.to == A && it.from != WRITER && text.starts_with("Open");
                (is_copy || (it.to != A && text.starts_with("Commit"))) && text.contains(&key)
            });
            let client = stage.client(WRITER).hanging_up_after(ms(2000));
            match deletes {
                true => assert!(client.delete(KEY).await.is_err()),
                false => assert!(client.put(KEY, 300).await.is_err()),
            }
            stage.machine(WRITER).crash(Crash::Power);
            assert!(version_at(&stage, A) > lost);
            sleep(stage.layout.config.sweep_every * 2).await;
            let has_spread = [B, C].iter().any(|&it| version_at(&stage, it) > lost);
            stage.wipe(A);
            drop(unspread);
            if has_spread { Ok(()) } else { until_it_is_salvaged(&stage).await }
        });
    }
}

/// No get or scrub has met the rot, so the members list the later put as good.
#[test]
fn a_sweep_keeps_the_scraps_of_the_value_before_a_put_that_has_rotted_unnoticed() {
    let rare_sweeps = |layout: &mut Layout| {
        (layout.config.cache_bytes, layout.config.sweep_every) = (0, ms(40_000));
    };
    holds_with(rare_sweeps, async |stage| {
        let away = leave_with_a_block_each(&stage).await?;
        let b_is_away = leave_the_scraps_of_a(&stage, away).await?;
        stage.client(WRITER).put(KEY, 200).await.expect("all are there");
        rot_byte(&stage, &[C, D, E], 100).await;
        assert!(scraps_at(&stage, C).await > 0, "a sweep came before the rot");
        sleep(stage.layout.config.sweep_every).await;
        drop(b_is_away);
        until("B has handed over", || trace::counted("lost-disk-redundant") > 1).await?;
        assert_eq!(salvaged_size(&stage).await, Ok(Some(1000)));
        Ok(())
    });
}

/// B and C each know of a gap in the value that they have. A alone has a later put, which has rotted.
#[test]
fn members_pool_the_blocks_of_the_value_before_a_loss_that_they_copy() {
    holds_uncached(async |stage| {
        stage.client(WRITER).put(KEY, 1000).await.expect("all are well");
        stage.until_whole().await?;
        let version = format!("{:?}", version_at(&stage, B));
        let no_repairs = stage.network.hold(move |it: &Message| {
            [(B, C), (C, B)].contains(&(it.from, it.to)) && (it.text)().contains(&version)
        });
        let [round_of_b, round_of_c] = [B, C].map(|it| stage.hold_rounds(it));
        {
            let _missed = stage.cut(WRITER, [C]);
            stage.client(WRITER).put("another", 100).await.expect("two members are there");
        }
        let commits = stage.hold(WRITER, [B, C], "Commit");
        let put = stage.client(WRITER).hanging_up_after(ms(500)).put(KEY, 200).await;
        assert!(put.is_err());
        stage.machine(WRITER).crash(Crash::Power);
        drop(commits);
        stage.restart(B);
        futures::join!(
            rot_byte(&stage, &[A], 100),
            rot_byte(&stage, &[B], 100),
            rot_byte(&stage, &[C], 900)
        );
        for node in [B, C] {
            meet_the_rot(&stage, node).await;
        }
        drop(round_of_b);
        until_nothing(async || {
            let has_begun = trace::counted("loss-copied") + scraps_at(&stage, B).await as u64 > 0;
            (!has_begun).then(|| "B does not copy the loss".into())
        })
        .await?;
        no_repairs.release();
        drop(round_of_c);
        until_it_is_salvaged(&stage).await
    });
}

async fn until_it_is_salvaged(stage: &Stage) -> Played {
    until_nothing(async || {
        let found = salvaged_size(stage).await;
        (found != Ok(Some(1000))).then(|| format!("all that is left is {found:?}"))
    })
    .await
}

/// Has the store of `node` mark its copy as damaged. No repair is started.
async fn meet_the_rot(stage: &Stage, node: NodeId) {
    let store = stage.machine(node).replicas()[0].store.clone();
    let reader = store.open(stage.store_key(KEY)).await.expect("it is well").expect("it was put");
    for offset in [100, 900] {
        let span = Span { range: offset..offset + 1, metadata: false, priority: Priority::Bulk };
        reader.read(span).await.ok();
    }
    let stat = store.stat(stage.store_key(KEY)).await.expect("it is well");
    assert!(stat.is_some_and(|it| it.is_damaged()));
}

/// B and C are made to have it as if it were a conditional write that they had finished again.
#[test]
fn members_pool_the_blocks_of_a_salvaged_value_whatever_its_born() {
    holds_uncached(async |stage| {
        stage.client(WRITER).put(KEY, 1000).await.expect("all are well");
        stage.until_whole().await?;
        lose_a_put_that_may_have_been_acknowledged(&stage).await?;
        until("all have it", || [A, B, C].iter().all(|&it| salvage_at(&stage, it).is_some()))
            .await?;
        let (away, key) = (stage.isolate(A), salvage_key(&stage));
        for node in [B, C] {
            let store = stage.machine(node).replicas()[0].store.clone();
            let reader = store.open(key.clone()).await.expect("it is well").expect("it has it");
            let Stat { version: old, object } = *reader.stat();
            let span = Span { range: 0..0, metadata: true, priority: Priority::Bulk };
            let metadata =
                reader.read(span).await.expect("it is good").metadata.unwrap_or_default();
            let (version, attributes) =
                (old.reborn_in(old.born_in() + 1), object.expect("it is a value").attributes);
            let header = Header { key: key.clone(), version, attributes, metadata };
            store.link(header, vec![(key.clone(), old)]).await.expect("it has room");
        }
        rot_bytes_of(&stage, &key, &[A], &[100]).await;
        rot_bytes_of(&stage, &key, &[B, C], &[900]).await;
        drop(away);
        until_it_is_salvaged(&stage).await
    });
}

async fn lose_a_put_without(stage: &Stage, absent: NodeId, holders: [NodeId; 2]) {
    let _missed = (stage.cut(READER, [absent]), stage.hold(absent, holders, "Open"));
    stage.client(READER).put(KEY, 200).await.expect("two members are there");
    rot_byte(stage, &holders, 100).await;
}

/// B has missed a put that has rotted on the others, and cannot read the value before while it copies
/// that loss. It has met the fault, or meets it only once the value is set aside.
#[test]
fn a_member_keeps_the_value_before_a_loss_though_it_cannot_read_it_just_then() {
    for is_known in [true, false] {
        holds_uncached(async move |stage| {
            stage.client(WRITER).put(KEY, 1000).await.expect("all are well");
            stage.until_whole().await?;
            let round = stage.hold_rounds(B);
            lose_a_put_without(&stage, B, [A, C]).await;
            let pass = rot_for_a_while(&stage, B, 900, 900).await;
            if is_known {
                meet_the_rot(&stage, B).await;
            }
            drop(round);
            until("the loss is copied", || trace::counted("loss-copied") > 0).await?;
            stage.raise_the_floor().await?;
            pass();
            until_it_is_salvaged(&stage).await
        });
    }
}

/// The same, but an older value is still salvaged from an earlier loss. That is served until the fault
/// passes, and both go once the key is put.
#[test]
fn a_member_keeps_that_value_too_if_an_older_one_is_salvaged_already() {
    let rare_sweeps = |layout: &mut Layout| {
        (layout.config.cache_bytes, layout.config.sweep_every) = (0, ms(40_000));
    };
    holds_with(rare_sweeps, async |stage| {
        stage.client(WRITER).put(KEY, 300).await.expect("all are well");
        stage.until_whole().await?;
        lose_a_put_that_may_have_been_acknowledged(&stage).await?;
        until("all have it", || [A, B, C].iter().all(|&it| salvage_at(&stage, it).is_some()))
            .await?;
        stage.client(READER).put(KEY, 1000).await.expect("all are there");
        let (round, losses) = (stage.hold_rounds(B), trace::counted("loss-copied"));
        lose_a_put_without(&stage, B, [A, C]).await;
        let pass = rot_for_a_while(&stage, B, 900, 900).await;
        meet_the_rot(&stage, B).await;
        drop(round);
        until("the loss is copied", || trace::counted("loss-copied") > losses).await?;
        sleep(stage.layout.config.sweep_every * 2).await;
        assert_eq!(salvaged_size(&stage).await, Ok(Some(300)));
        pass();
        sleep(stage.layout.config.sweep_every * 2).await;
        assert_eq!(salvaged_size(&stage).await, Ok(Some(1000)));

        stage.client(READER).put(KEY, 100).await.expect("all are there");
        sleep(stage.layout.config.sweep_every * 2).await;
        for node in [A, B, C] {
            let page = stage.machine(node).replicas()[0].store.scan(Key::new(), None, 256).await;
            for (key, stat) in page.expect("it is well").entries {
                let is_kept = Kind::Salvage.is_kind_of(&key) || Kind::Spare.is_kind_of(&key);
                assert!(!is_kept || stat.object.is_none(), "{key:?} is left");
            }
        }
        Ok(())
    });
}

/// A and C are made to have it as if it were a conditional write that they had finished again.
#[test]
fn a_member_keeps_its_unreadable_copy_of_a_value_whose_loss_has_a_later_born() {
    holds_uncached(async |stage| {
        let value = stage.client(WRITER).put(KEY, 1000).await.expect("all are well");
        stage.until_whole().await?;
        let (round, key) = (stage.hold_rounds(B), stage.store_key(KEY));
        let rot = rot_byte(&stage, &[A, C], 900);
        let (pass, ()) = futures::join!(rot_for_a_while(&stage, B, 900, 900), rot);
        stage.fence().await;
        for node in [A, B, C] {
            meet_the_rot(&stage, node).await;
        }
        for node in [A, C] {
            let (store, old) =
                (stage.machine(node).replicas()[0].store.clone(), version_at(&stage, B));
            let to = (key.clone(), old.reborn_in(old.born_in() + 1));
            store.link_as_it_is(to, (key.clone(), old)).await.expect("it is well");
        }
        stage.restart(B);
        drop(round);
        until("the loss is copied", || trace::counted("loss-copied") > 0).await?;
        pass();
        until_nothing(async || {
            let found = stage.client(READER).get(KEY).await;
            (found != Ok(Some(value))).then(|| format!("a get gives {found:?}"))
        })
        .await
    });
}

/// The first value is a conditional write, so the tombstone that a sweep puts above it looks like one
/// too. A alone salvages the second, and is declared lost.
#[test]
fn the_tombstone_of_one_salvaged_value_does_not_keep_the_next_from_being_handed_over() {
    hand_over_the_only_salvaged_copy(false);
}

#[test]
fn a_salvaged_value_that_the_members_lack_is_handed_over_below_the_floor() {
    hand_over_the_only_salvaged_copy(true);
}

fn hand_over_the_only_salvaged_copy(is_old: bool) {
    let keeps_tombstones = |layout: &mut Layout| {
        (layout.config.cache_bytes, layout.upkeep.seal_every) = (0, ms(12_000));
    };
    holds_with(keeps_tombstones, async move |stage| {
        stage.add_newcomer().await?;
        let condition = stage.unchanged().await;
        stage.client(WRITER).put_if(KEY, 100, condition).await.expect("all are well");
        stage.until_whole().await?;
        lose_a_put_that_may_have_been_acknowledged(&stage).await?;
        stage.machine(WRITER).start();
        let [round_of_a, others @ ..] = [A, B, C].map(|it| stage.hold_rounds(it));
        stage.client(READER).put(KEY, 1000).await.expect("all are there");
        stage.fence().await;
        until("it is swept", || [A, B, C].iter().all(|&it| salvage_at(&stage, it).is_none()))
            .await?;

        lose_a_put_without(&stage, A, [B, C]).await;
        let salvage = format!("{:?}", salvage_key(&stage));
        let unspread = stage.network.hold(move |it: &Message| (it.text)().contains(&salvage));
        let losses = trace::counted("loss-copied");
        drop(round_of_a);
        until("A has copied the loss", || trace::counted("loss-copied") > losses).await?;
        let away = stage.isolate(A);
        drop((unspread, others));
        stage.give_up(A).await?;
        stage.order(Operation::DeclareLost(vec![stage.disk(A).id])).await?;
        if is_old {
            stage.raise_the_floor().await?;
        }
        drop(away);
        until("A has handed over", || trace::counted("lost-disk-redundant") > 0).await?;
        assert_eq!(salvaged_size(&stage).await, Ok(Some(1000)));
        Ok(())
    });
}

const LONG_BYTES: u64 = 30_000;

/// B knows of a gap in a long value, and has missed a short one that has rotted on A and C. Its round
/// is held for as long as the result is kept.
async fn lose_the_put_after_a_long_value_with_a_gap(stage: &Stage) -> Result<Hold, Violation> {
    stage.client(WRITER).put(KEY, LONG_BYTES).await.expect("all are well");
    stage.until_whole().await?;
    let round = stage.hold_rounds(B);
    rot_byte(stage, &[A, B, C], 100).await;
    meet_the_rot(stage, B).await;
    lose_a_put_without(stage, B, [A, C]).await;
    Ok(round)
}

#[test]
fn a_member_does_not_fill_itself_with_the_scraps_of_a_value_that_it_has_no_room_to_salvage() {
    holds_uncached(async |stage| {
        let round = lose_the_put_after_a_long_value_with_a_gap(&stage).await?;
        fill(&stage, B, LONG_BYTES).await;
        drop(round);
        sleep(ms(5000)).await;
        assert_eq!((scraps_at(&stage, B).await, trace::counted("loss-copied")), (0, 0));
        unfill(&stage, B).await;
        until("the loss is copied", || trace::counted("loss-copied") > 0).await?;
        assert!(scraps_at(&stage, B).await > 0);
        Ok(())
    });
}

/// The first try gets as far as asking the others for the gap. The next is in a later epoch.
#[test]
fn a_member_that_tries_again_to_salvage_a_value_keeps_each_block_once() {
    holds_uncached(async |stage| {
        let round = lose_the_put_after_a_long_value_with_a_gap(&stage).await?;
        let version = format!("{:?}", version_at(&stage, B));
        let unanswered = stage.network.hold(move |it: &Message| {
            it.from == B && (it.text)().starts_with("Piece") && (it.text)().contains(&version)
        });
        drop(round);
        until_nothing(async || (scraps_at(&stage, B).await < 2).then(|| "no scraps".into()))
            .await?;
        stage.restart(B);
        drop(unanswered);
        until("the loss is copied", || trace::counted("loss-copied") > 0).await?;
        let page = stage.machine(B).replicas()[0].store.scan(Key::new(), None, 256).await;
        let entries = page.expect("it is well").entries;
        let ends = Vec::from_iter(entries.iter().filter_map(|(key, _)| key::scrap_of(key)));
        assert!(ends.windows(2).all(|it| it[0] != it[1]), "a block is kept twice");
        Ok(())
    });
}
