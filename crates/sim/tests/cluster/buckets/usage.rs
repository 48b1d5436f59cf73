//! A bucket's counts are exact whatever happens to its disks, and its quota holds meanwhile.

use std::cell::Cell;
use std::rc::Rc;

use cairn_cluster::key::{Kind, Parsed};
use cairn_cluster::{Operation, Usage};
use cairn_map::{BucketId, Setting};
use cairn_sim::Violation;
use cairn_sim::cluster::machinery::executor::{fail, sleep};
use cairn_sim::cluster::machinery::trace;
use cairn_sim::cluster::{Crash, Layout, World, ms, script, until, until_nothing};
use cairn_store::{Appearance, Observer};
use futures::future::join;

use crate::stage::{A, B, C, Played, campaign};

const WHOLE: &str = "counts of all partitions";
const PARTIAL: &str = "counts that lack a partition";
const ASKED: &str = "questions about usage";
const HELD: Usage = Usage { objects: 20, bytes: 20 * 300 };

fn layout() -> Layout {
    let mut layout = Layout::plain(5);
    layout.upkeep.partitions_per_disk = 4;
    layout
}

fn bucket(world: &World) -> BucketId {
    Parsed::of(&world.store_key("any")).expect("it is an object's key").bucket
}

/// A count of all partitions must be exact, and no other may be too high. Gives which it was.
async fn check_count(world: &World) -> Option<&'static str> {
    let usage = world.any_machine().perform(async |host| host.usage().await).await??;
    let found = *usage.buckets.get(&bucket(world))?;
    let kind = if usage.uncounted_partitions == 0 { WHOLE } else { PARTIAL };
    if found != HELD && (kind == WHOLE || found.bytes > HELD.bytes) {
        fail(format!("{usage:?} was counted, and not {HELD:?}"));
    }
    trace::count(kind);
    Some(kind)
}

async fn until_exact(world: &World) -> Played {
    until_nothing(async || {
        (check_count(world).await != Some(WHOLE)).then(|| "a partition is not counted".into())
    })
    .await
}

async fn order(world: &World, operation: Operation) -> Played {
    until_nothing(async || world.operate(B, operation.clone()).await.err()).await
}

/// C is down at first, and has missed overwrites and deletes.
async fn crash_move_and_split(world: &Rc<World>) -> Played {
    until_exact(world).await?;
    let rounds = world.network.hold(|it| it.from == C && (it.text)().starts_with("Compare"));
    world.machine(C).start();
    sleep(ms(3000)).await;
    drop(rounds);
    world.until_whole().await?;

    // One opens from the counts that it has saved, and the others from what their logs add.
    world.machine(A).stop().await;
    world.machines().iter().for_each(|it| it.crash(Crash::Power));
    world.machine(A).start();
    world.machine(B).start();
    sleep(ms(5000)).await;
    world.machines()[2..].iter().for_each(|it| it.start());
    world.until_whole().await?;
    until_exact(world).await?;

    world.machines()[1..].iter().for_each(|it| it.crash(Crash::Power));
    sleep(ms(8000)).await;
    world.machines()[1..].iter().for_each(|it| it.start());
    world.until_whole().await?;

    order(world, Operation::Drain(world.map().disks_of(A).map(|it| it.id).collect())).await?;
    until("A is drained", || world.map().disks_of(A).all(|it| it.partitions.is_empty())).await?;
    world.until_whole().await?;
    until_exact(world).await?;

    let partitions = world.map().partition_count();
    order(world, Operation::Split).await?;
    sleep(ms(2000)).await;
    assert!(world.map().partition_count() > partitions);
    until_exact(world).await
}

async fn scene(world: Rc<World>) -> Played {
    let (client, bucket) = (world.client(B), bucket(&world));
    let _watch = world.network.hold(|message| {
        if (message.text)().starts_with("Usage") {
            trace::count(ASKED);
        }
        false
    });
    for nth in 0..30 {
        client.put(&nth.to_string(), 500).await.expect("all is well");
    }
    world.machine(C).stop().await;
    for nth in 0..30 {
        let name = nth.to_string();
        match nth < HELD.objects {
            true => client.put(&name, 300).await.map(drop),
            false => client.delete(&name).await,
        }
        .expect("two members are well");
    }
    sleep(ms(3000)).await;
    assert_eq!(trace::counted(ASKED), 0, "no bucket has a quota yet");

    let (quota, machine) = (Setting::Quota(Some(HELD.bytes)), world.machine(B));
    let set = machine.perform(async move |host| host.coordinator().configure(bucket, quota).await);
    set.await.expect("it runs").expect("most nodes are well");
    let is_reached = || world.map().bucket(bucket).is_some_and(|it| it.has_reached_quota());
    until("the quota is reached", is_reached).await?;
    assert!(trace::counted(ASKED) > 0);

    let is_over = Cell::new(false);
    let faults = async {
        crash_move_and_split(&world).await.unwrap_or_else(|Violation(why)| fail(why));
        is_over.set(true);
    };
    let counts = async {
        while !is_over.get() {
            check_count(&world).await;
            sleep(ms(50)).await;
        }
    };
    let stays_reached = async {
        while !is_over.get() {
            assert!(is_reached(), "the quota was lifted");
            sleep(ms(50)).await;
        }
    };
    join(faults, join(counts, stays_reached)).await;

    until_nothing(async || client.delete("0").await.err().map(|it| it.to_string())).await?;
    until("the quota is lifted", || !is_reached()).await
}

#[test]
fn counts_are_exact_and_a_quota_holds_through_crashes_a_move_and_a_split() {
    let summary = campaign(24).run(|run| script(run, layout, scene).map(|passed| passed.counters));
    let counters = summary.expect_no_violation();
    for event in [WHOLE, PARTIAL, "digests-restored"] {
        println!("{} {event}", counters.get(event));
        assert!(counters.get(event) > 0, "no {event}");
    }
}

/// Has checkpoints keep these bytes in place of the disk's digests.
struct Spoilt(Vec<u8>);

impl Observer for Spoilt {
    fn changed(&mut self, _: &[u8], _: Option<Appearance>, _: Option<Appearance>) {}

    fn save(&self) -> Option<Vec<u8>> {
        Some(self.0.clone())
    }

    fn restore(&mut self, _: &[u8]) -> bool {
        false
    }
}

#[test]
fn a_scrub_corrects_saved_digests_and_counts_that_are_wrong_and_no_others() {
    let scene = async |world: Rc<World>| {
        for nth in 0..HELD.objects {
            world.client(B).put(&nth.to_string(), 300).await.expect("all is well");
        }
        order(&world, Operation::Scrub).await?;
        sleep(ms(3000)).await;
        assert_eq!(trace::counted("digests-corrected"), 0);
        for machine in world.machines() {
            // The format, the partitioner, no partition, no damaged key and no room for markers.
            let empty = ([4, Kind::ALL.len() as u8], world.map().partitioner(), [0_u8; 3]);
            let spoilt = Spoilt(postcard::to_extend(&empty, Vec::new()).expect("it is plain data"));
            let saved = machine.perform(async |host| {
                let store = &host.replicas()[0].store;
                store.observe(Box::new(spoilt)).await?;
                store.checkpoint().await
            });
            assert_eq!(saved.await, Some(Ok(())));
            machine.crash(Crash::Power);
        }
        world.machines().iter().for_each(|it| it.start());
        sleep(ms(3000)).await;
        world.until_whole().await?;
        let machine = world.machine(B);
        let usage = machine.perform(async |host| host.usage().await).await.flatten();
        assert_ne!(usage.expect("all is well").buckets.get(&bucket(&world)), Some(&HELD));

        order(&world, Operation::Scrub).await?;
        sleep(ms(3000)).await;
        until_exact(&world).await
    };
    let summary = campaign(24).run(|run| script(run, layout, scene).map(|passed| passed.counters));
    summary.expect_no_violation();
}
