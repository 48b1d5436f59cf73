//! Requests that wait or are refused must not cost work that grows with the cluster.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cairn_cluster::{Coordinator, Error, Host, ListQuery};
use cairn_map::{Map, NodeId};
use cairn_sim::cluster::machinery::executor::{self, now, sleep};
use cairn_sim::cluster::machinery::{Hold, Message, REGISTRY, trace};
use cairn_sim::cluster::{Crash, Cut, Layout, World, ms, script, until};
use futures::future::join_all;

use crate::stage::{A, Played, campaign};

const NODES: u32 = 24;
/// How many rounds may follow each other at once, and how far apart the rest are.
const BURST: u32 = 8;
const ROUND_PERIOD: Duration = ms(2 * NODES as u64);

fn holds(scene: impl AsyncFn(Rc<World>) -> Played + Copy + Sync + 'static) {
    let layout = || {
        let mut layout = Layout::plain(NODES);
        layout.upkeep.partitions_per_disk = 8;
        layout
    };
    let scene = async move |world| scene(world).await;
    campaign(2).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}

/// Counts the calls from A that have some word in them, and lets them pass.
struct Calls {
    count: Arc<AtomicU32>,
    since: Duration,
    _hold: Hold,
}

impl Calls {
    fn of(world: &World, word: &'static str) -> Self {
        let count = Arc::new(AtomicU32::new(0));
        let counted = count.clone();
        let hold = world.network.hold(move |it: &Message| {
            counted.fetch_add((it.from == A && (it.text)().contains(word)).into(), Relaxed);
            false
        });
        Self { count, since: now(), _hold: hold }
    }

    fn expect_at_most(&self, most: u32) {
        let count = self.count.load(Relaxed);
        assert!((1..=most).contains(&count), "{count} calls, where 1 to {most} would do");
    }

    fn periods(&self, period: Duration) -> u32 {
        (now() - self.since).div_duration_f64(period) as u32 + 1
    }

    fn expect_paced_rounds(&self) {
        self.expect_at_most((BURST + self.periods(ROUND_PERIOD)) * (NODES - 1));
    }
}

/// Makes `count` requests through A, one each millisecond, and gives their answers.
async fn flood<T: 'static>(
    world: &World,
    count: u64,
    request: impl AsyncFn(&Arc<Host>) -> T + Copy + 'static,
) -> Vec<T> {
    let machine = world.machine(A);
    let ask = async |number| {
        sleep(ms(number)).await;
        machine.perform(async move |host| request(&host).await).await.expect("it runs")
    };
    join_all((0..count).map(ask)).await
}

async fn find_bucket(coordinator: &Arc<Coordinator>, name: &str) -> Result<(), Error> {
    coordinator.bucket(name).await.map(drop)
}

async fn cut_power_and_start_without_registry(world: &World) -> Cut {
    world.machines().iter().for_each(|it| it.crash(Crash::Power));
    world.registry.restart();
    let cut = world.isolate(REGISTRY);
    world.machines().iter().for_each(|it| it.start());
    until("A answers", || world.machine(A).host().is_some()).await.expect("it has a map");
    cut
}

#[test]
fn requests_that_wait_for_a_cold_start_share_one_round_for_each_timeout() {
    holds(async |world| {
        let outage = cut_power_and_start_without_registry(&world).await;
        let calls = Calls::of(&world, "SyncCatalog");
        let find = async |host: &Arc<Host>| find_bucket(host.coordinator(), "photos").await;
        assert!(flood(&world, 3000, find).await.iter().all(|it| *it == Err(Error::Unavailable)));
        let rounds = calls.periods(world.layout.config.quorum_timeout) + 1;
        calls.expect_at_most(rounds * (NODES - 1));
        drop(outage);
        world.until_whole().await?;
        assert_eq!(flood(&world, 1, find).await, [Ok(())]);
        Ok(())
    });
}

#[test]
fn a_node_whose_disks_have_no_vote_looks_for_one_once_for_each_map() {
    holds(async |world| {
        let rounds = world.network.hold(|it: &Message| (it.text)().starts_with("Compare"));
        drop(cut_power_and_start_without_registry(&world).await);
        until("all disks are open", || world.machines().iter().all(|it| !it.replicas().is_empty()))
            .await?;
        let (epoch, before) = (world.map().epoch().0, trace::counted("voters-sought"));
        let find = async |host: &Arc<Host>| find_bucket(host.coordinator(), "photos").await;
        assert!(flood(&world, 3000, find).await.iter().all(|it| *it == Err(Error::Unavailable)));
        let (maps, searches) =
            (world.map().epoch().0 - epoch + 1, trace::counted("voters-sought") - before);
        assert!((1..=maps * u64::from(NODES)).contains(&searches), "{searches} for {maps} maps");
        drop(rounds);
        Ok(())
    });
}

#[test]
fn requests_for_a_missing_bucket_and_for_all_buckets_share_paced_rounds() {
    holds(async |world| {
        let calls = Calls::of(&world, "SyncCatalog");
        let answers = flood(&world, 1000, async |host| {
            let node = host.coordinator();
            (find_bucket(node, "missing").await, node.buckets().await.map(|it| it.len()))
        });
        assert!(answers.await.iter().all(|it| *it == (Err(Error::NoSuchBucket), Ok(1))));
        calls.expect_paced_rounds();
        Ok(())
    });
}

#[test]
fn clients_that_hang_up_at_once_cause_no_more_rounds() {
    holds(async |world| {
        let calls = Calls::of(&world, "SyncCatalog");
        flood(&world, 1000, async |host| {
            executor::timeout(ms(1), host.coordinator().confirmed_map()).await;
        })
        .await;
        calls.expect_paced_rounds();
        Ok(())
    });
}

#[test]
fn without_the_registry_requests_for_the_current_map_share_paced_rounds() {
    holds(async |world| {
        let _cut = world.cut(A, [REGISTRY]);
        let (calls, reads) = (Calls::of(&world, "Deltas"), Calls::of(&world, "Read"));
        let answers = flood(&world, 1000, async |it| it.coordinator().current_map().await.is_ok());
        assert!(answers.await.into_iter().all(|it| it));
        calls.expect_paced_rounds();
        // A read of the registry fails many callers at once, and those share one round.
        calls.expect_at_most(reads.count.load(Relaxed) * (NODES - 1));
        Ok(())
    });
}

#[test]
fn unknown_access_keys_share_paced_reads_of_the_registry() {
    holds(async |world| {
        let calls = Calls::of(&world, "Read");
        let answers = flood(&world, 1000, async |host| {
            host.coordinator()
                .look_up(|map: &Map| map.access_key("nobody").map(drop).ok_or(()))
                .await
        });
        assert!(answers.await.iter().all(|it| *it == Ok(Err(()))));
        // A few are upkeep's own.
        calls.expect_at_most(BURST + calls.periods(ROUND_PERIOD / 10) + 5);
        Ok(())
    });
}

#[test]
fn health_checks_share_paced_rounds() {
    holds(async |world| {
        let calls = Calls::of(&world, "Report");
        let answers = flood(&world, 1000, async |host| host.diagnose_paced().await).await;
        assert!(answers.iter().all(|it| it.as_ref().is_some_and(|it| it.troubles.is_empty())));
        calls.expect_paced_rounds();
        Ok(())
    });
}

/// The answers of a round that was under way could be from before the request.
#[test]
fn a_request_is_not_answered_by_a_round_that_began_before_it() {
    holds(async |world| {
        let is_question = |it: &Message| it.from == A && (it.text)().starts_with("SyncCatalog");
        let first_round = world.network.hold(is_question);
        let confirm = async |host: &Arc<Host>| host.coordinator().confirmed_map().await.is_ok();
        let (early, late) = futures::join!(flood(&world, 1, confirm), async {
            sleep(ms(10)).await;
            let (late, _second_round) = futures::join!(flood(&world, 1, confirm), async {
                sleep(ms(10)).await;
                let second_round = world.network.hold(is_question);
                first_round.release();
                second_round
            });
            late
        });
        assert_eq!((early, late), (vec![true], vec![false]));
        Ok(())
    });
}

#[test]
fn listings_that_cannot_succeed_ask_one_partition_and_not_every_disk() {
    holds(async |world| {
        let map = world.map();
        let nodes_of = |it: cairn_map::Partition| it.seats.map(|disk| map.seated(disk).node);
        let members = map.partitions().map(|(_, it)| nodes_of(it)).find(|it| !it.contains(&A));
        let down = members.expect("A is not in every partition");
        down.into_iter().for_each(|it| world.machine(it).crash(Crash::Power));
        let list = || world.client(A).list(ListQuery { limit: 10, ..ListQuery::default() });
        assert_eq!(list().await.err(), Some(Error::Unavailable));

        let asked = Arc::new(Mutex::new(BTreeSet::<NodeId>::new()));
        let noted = asked.clone();
        let _watch = world.network.hold(move |it: &Message| {
            noted
                .lock()
                .expect("no panic")
                .extend((it.from == A && (it.text)().starts_with("Scan")).then_some(it.to));
            false
        });
        assert!(join_all((0..20).map(|_| list())).await.iter().all(Result::is_err));
        let asked = asked.lock().expect("no panic").clone();
        assert!(asked.len() <= 3, "{asked:?} were asked");

        down.into_iter().for_each(|it| world.machine(it).start());
        world.until_whole().await?;
        assert!(list().await.is_ok());
        Ok(())
    });
}

#[test]
fn a_node_that_is_cut_off_does_not_try_the_clock_of_every_other() {
    let layout = || {
        let mut layout = Layout::plain(60);
        layout.config.quorum_timeout = ms(20_000);
        layout
    };
    let scene = async |world: Rc<World>| {
        let (_cut, calls) = (world.isolate(A), Calls::of(&world, "Clock"));
        assert_eq!(
            flood(&world, 1, async |host| host.node().cluster_time().await).await,
            [Err(Error::Unavailable)]
        );
        calls.expect_at_most(32);
        Ok(())
    };
    campaign(1).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}

#[test]
fn with_a_node_away_requests_share_paced_reads_of_the_registry() {
    let layout = || {
        let mut layout = Layout::plain(NODES);
        (layout.upkeep.partitions_per_disk, layout.weather.delay) = (8, Duration::from_micros(100));
        layout
    };
    let scene = async |world: Rc<World>| {
        let map = world.map();
        let nodes_of =
            |name: &str| Vec::from_iter(world.holders(name).iter().map(|&it| map.seated(it).node));
        let number =
            (0..).find(|it: &u32| nodes_of(&it.to_string()).contains(&A)).expect("A has seats");
        let away = nodes_of(&number.to_string()).into_iter().find(|&it| it != A);
        let _away = world.isolate(away.expect("there are three"));
        let calls = Calls::of(&world, "Reports");
        let get = async move |host: &Arc<Host>| {
            let bucket = host.coordinator().bucket("photos").await?;
            host.coordinator()
                .registers
                .get(&bucket, &number.to_string(), cairn_cluster::ByteRange::ALL.into())
                .await
                .map(drop)
        };
        assert!(flood(&world, 1000, get).await.iter().all(|it| *it == Err(Error::NoSuchKey)));
        let for_reports = 4 * calls.periods(world.layout.upkeep.report_every);
        calls.expect_at_most(
            BURST + calls.periods(Duration::from_micros(100) * NODES) + for_reports,
        );
        Ok(())
    };
    campaign(2).run(|run| script(run, layout, scene).map(|it| it.counters)).expect_no_violation();
}
