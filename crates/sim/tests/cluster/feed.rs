//! The change feed: what it reports, and what keeps it from missing a write.

use std::pin::pin;

use cairn_bench::history::Condition;
use cairn_cluster::feed::Record;
use cairn_map::{Change, FeedRule, Rule, Versioning, WriteKind};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::{self, sleep};
use cairn_sim::cluster::machinery::{Hold, Message, SinkHealth};
use cairn_sim::cluster::{Crash, Layout, events_rule, mirror_rule, ms, until, until_nothing};
use futures::future::{Either, select};

use crate::stage::*;

fn fed(layout: &mut Layout) {
    layout.has_feed = true;
}

async fn feed(stage: &Stage, rules: &[FeedRule]) -> Played {
    let set = stage.set_feed_rules(WRITER, rules).await;
    // So that the oracle sees the next write begin later.
    sleep(ms(10)).await;
    set.map_err(|it| Violation(format!("no rules: {it}")))
}

fn told(stage: &Stage, target: &str) -> Vec<Record> {
    let arrivals = stage.sink.arrivals_after(0).into_iter();
    arrivals.filter(|it| it.target == target).map(|it| it.record).collect()
}

fn kinds(stage: &Stage, target: &str) -> Vec<WriteKind> {
    told(stage, target).iter().map(Record::kind).collect()
}

fn owner(stage: &Stage) -> cairn_map::NodeId {
    let map = stage.map();
    map.seated(map.partition(PARTITION).expect("it is placed").seats[0]).node
}

fn others(stage: &Stage) -> [cairn_map::NodeId; 2] {
    let others = Vec::from_iter([A, B, C].into_iter().filter(|&it| it != owner(stage)));
    [others[0], others[1]]
}

/// Nothing can be delivered or spooled for as long as this is kept.
fn block(stage: &Stage) -> Hold {
    stage.sink.set_health(SinkHealth::Down);
    stage.network.hold(|it: &Message| {
        [A, B, C].contains(&it.from) && {
            let text = (it.text)();
            text.starts_with("Reserve") && text.contains("events/")
        }
    })
}

/// Seals all that has been written.
async fn seal(stage: &Stage) -> Played {
    for is_fence in [true, false] {
        let (partition, epoch) = (PARTITION, stage.map().epoch());
        let change = match is_fence {
            true => Change::Fence { partition, epoch },
            false => Change::Seal { partition, seal: epoch },
        };
        let machine = stage.machine(WRITER);
        let made = machine.perform(async move |it| it.node().propose(change).await).await;
        made.expect("it runs").map_err(|it| Violation(format!("no seal: {it}")))?;
    }
    Ok(())
}

fn spooled_records(stage: &Stage) -> u64 {
    let hosts = stage.machines().into_iter().filter_map(|it| it.host());
    hosts.flat_map(|it| it.feed.targets()).map(|it| it.1.backlog.records).sum()
}

#[test]
fn each_write_is_told_once_and_soon_and_costs_the_disks_nothing() {
    let counters = holds_with(fed, async |stage| {
        feed(&stage, &[events_rule("k")]).await?;
        let client = stage.client(WRITER);
        client.put("other", 10).await.unwrap();
        let value = client.put(KEY, 100).await.unwrap();
        sleep(ms(400)).await;
        assert_eq!(told(&stage, "events")[0].info().unwrap().attributes.etag, value.etag());
        client.delete(KEY).await.unwrap();
        sleep(ms(400)).await;
        assert_eq!(kinds(&stage, "events"), [WriteKind::Put, WriteKind::Delete]);
        sleep(ms(10_000)).await;
        assert_eq!(told(&stage, "events").len(), 2);
        Ok(())
    });
    assert_eq!(counters.get("feed-spooled"), 0);
}

#[test]
fn with_versioning_every_put_and_marker_is_told_however_quickly_they_follow() {
    let versioned = |layout: &mut Layout| (layout.has_feed, layout.has_versions) = (true, true);
    holds_with(versioned, async |stage| {
        let client = stage.client(WRITER);
        client.set_versioning(Versioning::Enabled).await.unwrap();
        feed(&stage, &[events_rule("")]).await?;
        for _ in 0..3 {
            stage.put().await?;
        }
        client.delete(KEY).await.unwrap();
        sleep(ms(500)).await;
        let mut records = told(&stage, "events");
        records.sort_by_key(Record::sequence);
        let (put, marker) = (WriteKind::Put, WriteKind::Marker);
        assert_eq!(Vec::from_iter(records.iter().map(Record::kind)), [put, put, put, marker]);
        Ok(())
    });
}

#[test]
fn a_change_of_tags_adds_no_creation_and_hides_none() {
    holds_with(fed, async |stage| {
        feed(&stage, &[events_rule(""), mirror_rule()]).await?;
        let client = stage.client(WRITER);
        stage.put().await?;
        client.set_tags(KEY).await.unwrap();
        sleep(ms(1000)).await;
        let mirrored = told(&stage, "mirror").len();
        client.set_tags(KEY).await.unwrap();
        sleep(ms(1000)).await;
        assert_eq!(kinds(&stage, "events"), [WriteKind::Put]);
        assert_eq!(told(&stage, "mirror").len(), mirrored + 1);
        client.put_if(KEY, 100, Condition::Present).await.unwrap();
        sleep(ms(1000)).await;
        assert_eq!(kinds(&stage, "events"), [WriteKind::Put; 2]);
        Ok(())
    });
}

#[test]
fn a_target_that_is_down_holds_up_no_floor_and_loses_nothing_in_a_blackout() {
    holds_with(fed, async |stage| {
        feed(&stage, &[events_rule("k")]).await?;
        stage.sink.set_health(SinkHealth::Down);
        for name in ["k1", "k2", "k3"] {
            stage.client(WRITER).put(name, 10).await.unwrap();
        }
        stage.raise_the_floor().await?;
        [A, B, C].into_iter().for_each(|it| stage.machine(it).crash(Crash::Power));
        [A, B, C].into_iter().for_each(|it| stage.machine(it).start());
        until("the backlog is counted", || spooled_records(&stage) == 3).await?;
        stage.sink.set_health(SinkHealth::Well);
        until("it is sent", || told(&stage, "events").len() >= 3 && spooled_records(&stage) == 0)
            .await
    });
}

#[test]
fn what_a_target_gives_back_waits_and_what_it_has_taken_is_not_sent_again() {
    let counters = holds_with(fed, async |stage| {
        for name in ["k1", "k2", "k3", "k4"] {
            stage.client(WRITER).put(name, 10).await.unwrap();
        }
        feed(&stage, &[mirror_rule()]).await?;
        stage.sink.set_health(SinkHealth::Slow);
        assert_eq!(stage.resync(READER, "mirror").await, Ok(0));
        until("it is sent", || told(&stage, "mirror").len() >= 5 && spooled_records(&stage) == 0)
            .await?;
        assert_eq!(told(&stage, "mirror").len(), 5);
        Ok(())
    });
    assert_eq!(counters.get("feed-target-failed"), 0);
    assert!(counters.get("feed-batch-shrunk") > 0);
}

#[test]
fn a_write_counts_as_sent_once_the_floor_has_passed_it_and_its_batch_is_gone() {
    holds_with(fed, async |stage| {
        feed(&stage, &[mirror_rule()]).await?;
        stage.sink.set_health(SinkHealth::Down);
        stage.put().await?;
        let (key, drive) = (stage.store_key(KEY), stage.machine(A).drives().remove(0));
        let version = drive.contents().autopsy().stat(&key).unwrap().version;
        let is_sent = async || {
            stage.check_what_is_sent(READER).await.is_some_and(|it| it.covers(&key, version))
        };
        assert!(!is_sent().await);
        stage.raise_the_floor().await?;
        assert!(!is_sent().await);
        stage.sink.set_health(SinkHealth::Well);
        until_nothing(async || (!is_sent().await).then(|| "it is not known to be sent".into()))
            .await
    });
}

#[test]
fn the_spool_of_a_removed_target_is_deleted_unsent() {
    holds_with(fed, async |stage| {
        stage.add_target(WRITER, "gone", true).await.unwrap();
        let bucket = stage.bucket.id;
        let configure = async |rules: Vec<FeedRule>| {
            let setting = cairn_map::Setting::Events(cairn_map::FeedRules(rules.into()));
            let machine = stage.machine(WRITER);
            let set =
                machine.perform(async move |it| it.coordinator().configure(bucket, setting).await);
            set.await.unwrap().unwrap();
        };
        configure(vec![FeedRule { target: "gone".into(), ..events_rule("") }]).await;
        stage.sink.set_health(SinkHealth::Down);
        stage.put().await?;
        until("it is spooled", || spooled_records(&stage) == 1).await?;
        configure(Vec::new()).await;
        stage.add_target(WRITER, "gone", false).await.unwrap();
        until("it is deleted", || spooled_records(&stage) == 0).await?;
        assert!(told(&stage, "gone").is_empty());
        Ok(())
    });
}

#[test]
fn a_batch_whose_put_has_missed_the_member_that_sweeps_is_sent_all_the_same() {
    holds_with(fed, async |stage| {
        stage.add_target(WRITER, "events", true).await.unwrap();
        stage.sink.set_health(SinkHealth::Down);
        let (owner, others) = (owner(&stage), others(&stage));
        let commits = stage.hold(WRITER, [owner, others[0]], "Commit");
        feed(&stage, &[events_rule("")]).await?;
        let world = stage.clone();
        executor::spawn(async move { _ = world.resync(WRITER, "events").await });
        stage.until_caught(&commits, 2).await?;
        stage.restart(WRITER);
        drop(commits);
        stage.sink.set_health(SinkHealth::Well);
        until("it is sent", || !told(&stage, "events").is_empty()).await
    });
}

#[test]
fn a_stand_in_tells_of_what_the_owner_took_with_it() {
    holds_with(fed, async |stage| {
        feed(&stage, &[events_rule("")]).await?;
        stage.put().await?;
        stage.machine(owner(&stage)).crash(Crash::Power);
        until("it is told", || told(&stage, "events").len() == 1).await?;
        stage.client(WRITER).put("later", 10).await.unwrap();
        sleep(ms(500)).await;
        assert_eq!(told(&stage, "events").len(), 2);
        Ok(())
    });
}

#[test]
fn a_stand_in_that_has_only_just_started_finds_it_in_its_index() {
    holds_with(fed, async |stage| {
        feed(&stage, &[events_rule("")]).await?;
        let blocked = block(&stage);
        stage.put().await?;
        for node in others(&stage) {
            stage.restart(node);
            stage.until_whole().await?;
        }
        stage.machine(owner(&stage)).crash(Crash::Power);
        drop(blocked);
        stage.sink.set_health(SinkHealth::Well);
        sleep(ms(8000)).await;
        assert_eq!(told(&stage, "events").len(), 1);
        Ok(())
    });
}

#[test]
fn a_restart_repeats_nothing_once_the_floor_has_followed() {
    holds_with(fed, async |stage| {
        feed(&stage, &[events_rule("")]).await?;
        stage.put().await?;
        let written_in = stage.map().epoch();
        until("it is passed", || stage.map().partition(PARTITION).unwrap().floor > written_in)
            .await?;
        stage.restart(owner(&stage));
        sleep(ms(5000)).await;
        assert_eq!(told(&stage, "events").len(), 1);
        Ok(())
    });
}

#[test]
fn a_resync_tells_of_what_was_there_before_the_rule() {
    holds_with(fed, async |stage| {
        feed(&stage, &[events_rule("")]).await?;
        sleep(ms(1000)).await;
        assert!(told(&stage, "events").is_empty());
        assert_eq!(stage.resync(READER, "events").await, Ok(0));
        assert_eq!(Vec::from_iter(told(&stage, "events").into_iter().map(|it| it.name)), [KEY]);
        Ok(())
    });
}

#[test]
fn the_floor_waits_for_what_can_be_neither_delivered_nor_spooled() {
    holds_with_and_thanks_to(fed, Rule::FeedHoldsTheFloor, async |stage| {
        feed(&stage, &[events_rule("")]).await?;
        let _blocked = block(&stage);
        stage.put().await?;
        seal(&stage).await?;
        sleep(ms(8000)).await;
        Ok(())
    });
}

/// The owner is behind while the others settle, and then gets the write by the round that would settle it.
async fn the_owner_catches_up(stage: Stage) -> Played {
    feed(&stage, &[events_rule("")]).await?;
    let (_blocked, owner) = (block(&stage), owner(&stage));
    let rounds = stage.hold_change(owner, "BeginRound");
    stage.put_without(owner).await?;
    seal(&stage).await?;
    rounds.release();
    sleep(ms(12_000)).await;
    Ok(())
}

#[test]
fn the_floor_waits_for_what_the_owner_has_only_just_copied() {
    holds_with_and_thanks_to(fed, Rule::FeedIsOwedAfterPulls, the_owner_catches_up);
}

#[test]
fn the_floor_waits_for_what_a_search_finds_after_the_round() {
    holds_with(fed, async |stage| {
        feed(&stage, &[events_rule("")]).await?;
        let _blocked = block(&stage);
        stage.put().await?;
        let disk = stage.disk(owner(&stage));
        let store = stage.replica(&disk).expect("it is open").store.clone();
        let machine = stage.machine(owner(&stage));
        let held = machine.perform(async move |host| {
            // As after a restart, it has no notes.
            let (tap, round_ended) = (host.feed.tap(disk.id), host.node().now());
            tap.begin_watching();
            let ask = pin!(host.feed.unreported(&tap, [PARTITION].into(), round_ended, true));
            match select(ask, pin!(host.feed.keep_reporting(&tap, &store))).await {
                Either::Left((held, _)) => held,
                Either::Right(_) => unreachable!("it reports for ever"),
            }
        });
        assert_eq!(held.await, Some([PARTITION].into()));
        Ok(())
    });
}

#[test]
fn an_owner_that_is_behind_leaves_its_duty_to_nobody() {
    holds_with_and_thanks_to(fed, Rule::FeedFollowsTheSeat, async |stage| {
        feed(&stage, &[events_rule("")]).await?;
        let (_blocked, owner) = (block(&stage), owner(&stage));
        stage.put().await?;
        seal(&stage).await?;
        let partition = || stage.map().partition(PARTITION).unwrap();
        until("the others have settled", || partition().settled[1..] == [partition().seal; 2])
            .await?;
        let _cut = stage.cut(WRITER, [owner]);
        stage.client(WRITER).put("another", 10).await.unwrap();
        sleep(ms(8000)).await;
        Ok(())
    });
}

#[test]
fn a_write_that_was_noted_before_a_blackout_is_found_in_the_index() {
    holds_with_and_thanks_to(fed, Rule::FeedSearchesItsIndex, async |stage| {
        feed(&stage, &[events_rule("")]).await?;
        stage.put().await?;
        [A, B, C].into_iter().for_each(|it| stage.machine(it).crash(Crash::Power));
        Ok(())
    });
}

#[test]
fn a_conditional_write_is_told_though_its_version_is_from_below_the_floor() {
    holds_with_and_thanks_to(fed, Rule::FeedChoosesByBirth, async |stage| {
        stage.raise_the_floor().await?;
        feed(&stage, &[events_rule("")]).await?;
        stage.client(WRITER).put_if(KEY, 10, Condition::Present).await.unwrap();
        stage.demand_all_events().await
    });
}

/// Leaves a put on the owner's drive alone.
async fn fail_a_put(stage: &Stage) -> Played {
    let (key, drive) = (stage.store_key(KEY), stage.machine(owner(stage)).drives().remove(0));
    let before = drive.contents().autopsy().stat(&key);
    let _commits = stage.hold(WRITER, others(stage), "Commit");
    let put = stage.client(WRITER).put(KEY, 100);
    executor::spawn(async move { _ = put.await });
    until("the owner has it", || drive.contents().autopsy().stat(&key) != before).await?;
    stage.restart(WRITER);
    Ok(())
}

#[test]
fn a_put_that_only_the_owner_has_is_not_told() {
    holds_with_and_thanks_to(fed, Rule::FeedReadsAtQuorum, async |stage| {
        feed(&stage, &[events_rule("")]).await?;
        fail_a_put(&stage).await?;
        let _cut = stage.cut(owner(&stage), others(&stage));
        sleep(ms(1000)).await;
        Ok(())
    });
}

#[test]
fn a_failed_put_that_a_read_has_passed_over_is_told_once_a_round_has_spread_it() {
    holds_with_and_thanks_to(fed, Rule::FeedAwaitsItsOwnEntry, async |stage| {
        feed(&stage, &[events_rule("")]).await?;
        fail_a_put(&stage).await?;
        // It has no vote until its round has ended.
        let rounds = stage.network.hold(|it: &Message| (it.text)().starts_with("Compare"));
        stage.restart(owner(&stage));
        sleep(ms(2000)).await;
        rounds.release();
        stage.until_whole().await?;
        stage.raise_the_floor().await?;
        until_nothing(async || stage.client(READER).get(KEY).await.err().map(|it| it.to_string()))
            .await?;
        stage.demand_all_events().await
    });
}
