//! The etcd registry while etcd itself suffers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cairn_map::NodeId;
use cairn_map::registry::{Entry, Error, Etcd, EtcdConfig, Position, Registry};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};

use crate::contract::{append_many, expect_a_new_run, follow, founded, snapshot};
use crate::harness::{DEADLINE, EtcdCluster, MEMBERS, Signal, agent, body, eventually};

fn client(etcd: &EtcdCluster) -> Arc<Etcd> {
    Arc::new(Etcd::new(&etcd.config("/cairn")).unwrap())
}

/// Repeats `call` while the registry is unavailable, and gives how often it was, too.
pub async fn patiently<T>(call: impl AsyncFn() -> Result<T, Error>) -> (Result<T, Error>, u32) {
    let (started, mut failures) = (Instant::now(), 0);
    loop {
        match call().await {
            Err(Error::Unavailable(why)) => assert!(started.elapsed() < DEADLINE, "{why}"),
            outcome => return (outcome, failures),
        }
        failures += 1;
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

async fn append_patiently(registry: &Etcd, after: Position) -> Entry {
    let delta = Bytes::from(format!("after {}", after.epoch.0));
    let (outcome, failures) = patiently(async || registry.append(after, delta.clone()).await).await;
    // We are the only writer, so a conflict is with an attempt of ours whose outcome was unknown.
    assert!(outcome.is_ok() || failures > 0, "a conflict was reported for a change that was made");
    Entry { position: after.after(&delta), delta }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writers_and_watchers_outlive_each_member_in_turn() {
    const APPENDS: usize = 5;
    let mut etcd = EtcdCluster::start();
    let (writer, watcher) = (client(&etcd), client(&etcd));
    let start = founded(&*writer).await;
    let watching =
        tokio::spawn(async move { follow(&*watcher, start, (MEMBERS + 1) * APPENDS).await });

    let mut entries: Vec<Entry> = Vec::new();
    let mut write = async || {
        for _ in 0..APPENDS {
            let head = entries.last().map_or(start, |entry| entry.position);
            entries.push(append_patiently(&writer, head).await);
        }
    };
    for member in 0..MEMBERS {
        etcd.kill(member);
        write().await;
        etcd.start_all();
    }
    // Both have come round to the first member again, which now hangs without closing anything.
    etcd.signal(0, Signal::STOP);
    write().await;
    assert_eq!(watching.await.unwrap(), entries);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_minority_answers_nothing() {
    let mut etcd = EtcdCluster::start();
    let registry = client(&etcd);
    let start = founded(&*registry).await;
    etcd.kill(1);
    etcd.kill(2);
    let (read, append) = tokio::join!(registry.read(None), registry.append(start, "x".into()));
    assert!(matches!(read, Err(Error::Unavailable(_))), "{read:?}");
    assert!(matches!(append, Err(Error::Unavailable(_))), "{append:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_is_noticed_even_after_the_log_has_grown_past_the_reader() {
    let mut etcd = EtcdCluster::start();
    let registry = client(&etcd);
    let start = founded(&*registry).await;
    etcd.back_up();
    let seen = append_patiently(&registry, start).await.position;
    follow(&*registry, start, 1).await;

    etcd.restore();
    let watched = async || patiently(async || registry.watch(seen).await).await.0;
    assert_eq!(watched().await, Err(Error::Diverged(start)));
    let head = append_many(&*client(&etcd), start, 3).await[2].position;
    assert_eq!(watched().await, Err(Error::Diverged(head)));

    etcd.wipe();
    assert_eq!(watched().await, Err(Error::Empty));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_run_outlasts_a_rolling_restart_but_no_restart_of_all_members_and_no_restore() {
    let mut etcd = EtcdCluster::start();
    let registry = client(&etcd);
    founded(&*registry).await;
    let check = async || patiently(async || registry.check_run().await).await.0.unwrap();
    let mut run = check().await;
    for member in 0..MEMBERS {
        etcd.kill(member);
        assert_eq!(check().await, run);
        etcd.start_all();
        assert_eq!(check().await, run);
    }
    // The first of these only restarts it.
    let faults = [EtcdCluster::back_up, EtcdCluster::restore, EtcdCluster::restore_snapshot];
    for (fault, shows) in faults.into_iter().zip([false, false, true]) {
        etcd.save_snapshot();
        fault(&mut etcd);
        assert_eq!(check().await.shows_restore, shows);
        run = expect_a_new_run(&*client(&etcd), run).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_snapshot_shows_however_much_is_written_since_and_a_restart_does_not() {
    let mut etcd = EtcdCluster::start();
    let registry = client(&etcd);
    let start = founded(&*registry).await;
    let head = append_many(&*registry, start, 20).await[19].position;
    let check = async || patiently(async || registry.check_run().await).await.0.unwrap();
    etcd.back_up();
    let restarted = check().await;
    assert!(!restarted.is_vouched && !restarted.shows_restore);

    etcd.save_snapshot();
    etcd.restore_snapshot();
    // These take the Raft index beyond where it was.
    append_many(&*client(&etcd), head, 100).await;
    assert!(check().await.shows_restore);
    etcd.back_up();
    let run = check().await;
    assert!(run.shows_restore, "a restart hides no restore");

    registry.vouch(run.id).await.unwrap();
    etcd.back_up();
    assert!(!check().await.shows_restore);
    etcd.save_snapshot();
    etcd.restore_snapshot();
    assert!(check().await.shows_restore);
}

/// Restarts etcd so many times before a young snapshot and after its restore, and then probes it.
async fn shows_restore_after_probes(restarts_before: usize, restarts_after: usize) -> bool {
    // A member that is up before the others then begins no term.
    let mut etcd = EtcdCluster::start_with(&["--pre-vote"]);
    (0..restarts_before).for_each(|_| etcd.back_up());
    let registry = client(&etcd);
    founded(&*registry).await;
    etcd.save_snapshot();
    etcd.restore_snapshot();
    (0..restarts_after).for_each(|_| etcd.back_up());
    for _ in 0..100 {
        eventually("a probe", || {
            body(agent().get(format!("{}/health", etcd.endpoints()[0])).call())
        });
    }
    patiently(async || registry.check_run().await).await.0.unwrap().shows_restore
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn health_probes_do_not_hide_the_restore_of_a_young_snapshot() {
    assert!(shows_restore_after_probes(8, 0).await, "the restore passed for a restart");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the restore passed for a restart")]
async fn known_issue_probes_and_elections_together_hide_the_restore_of_a_young_snapshot() {
    assert!(shows_restore_after_probes(0, 8).await, "the restore passed for a restart");
}

/// It answers reads with the term in which it was paused.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_has_caught_up_by_a_snapshot_does_not_pass_for_a_restored_one() {
    let mut etcd = EtcdCluster::start_with(&["--snapshot-count=5"]);
    let (all, config) = (etcd.endpoints(), etcd.config("/cairn"));
    let through = |member: usize| {
        let (endpoints, metrics) = (vec![all[member].clone()], all.clone());
        Etcd::new(&EtcdConfig { endpoints, metrics, ..config.clone() }).unwrap()
    };
    let check = async |registry: Etcd| patiently(async || registry.check_run().await).await.0;
    let mut head = founded(&*client(&etcd)).await;
    etcd.signal(0, Signal::STOP);
    etcd.restart_all_but_the_first();
    let before = check(through(1)).await.unwrap();
    for _ in 0..20 {
        head = append_patiently(&through(1), head).await.position;
    }
    etcd.restart_all_but_the_first();
    etcd.signal(0, Signal::CONT);
    let after = check(through(0)).await.unwrap();
    assert!(after.id != before.id && !after.shows_restore);
}

/// The client lists two members of three. One is left over from before the restore, with no peers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_was_left_running_does_not_hide_that_the_others_were_restored() {
    let (mut old, mut restored) = (EtcdCluster::start(), EtcdCluster::start());
    let registry = client(&old);
    founded(&*registry).await;
    let before = registry.check_run().await.unwrap();
    old.save_snapshot();
    (1..MEMBERS).for_each(|member| old.kill(member));
    std::fs::copy(old.file("snapshot.db"), restored.file("snapshot.db")).unwrap();
    restored.restore_snapshot();
    eventually("it to miss its peers", || match gauge(&old, "etcd_server_has_leader") {
        0.0 => Ok(()),
        _ => Err("it has a leader".to_owned()),
    });

    let endpoints = [&restored, &old].map(|etcd| etcd.endpoints()[0].clone()).into();
    let registry = Etcd::new(&EtcdConfig { endpoints, ..old.config("/cairn") }).unwrap();
    expect_a_new_run(&registry, before).await;
}

/// The same, but it has been paused, and has yet to miss its leader. The client may list it twice.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_does_one_that_still_believes_in_its_leader() {
    let mut etcd = EtcdCluster::start();
    let registry = client(&etcd);
    founded(&*registry).await;
    let before = registry.check_run().await.unwrap();
    let page = metrics(&etcd.endpoints()[0]);
    etcd.save_snapshot();

    for times_listed in [1, 2] {
        etcd.restore_snapshot();
        let (mut endpoints, page) = (etcd.endpoints(), page.clone());
        let left_over = relay(&endpoints[0], move || page.clone()).await;
        endpoints.splice(..2, vec![left_over; times_listed]);
        let registry = Etcd::new(&EtcdConfig { endpoints, ..etcd.config("/cairn") }).unwrap();
        expect_a_new_run(&registry, before).await;
    }
}

/// A client to which every member says that it started at `time`.
async fn client_seeing(etcd: &EtcdCluster, time: f64) -> Etcd {
    const START_TIME: &str = "process_start_time_seconds ";
    let set = move |line: &str| match line.starts_with(START_TIME) {
        true => format!("{START_TIME}{time}\n"),
        false => format!("{line}\n"),
    };
    let mut endpoints = Vec::new();
    for url in etcd.endpoints() {
        endpoints.push(relay(&url.clone(), move || metrics(&url).lines().map(set).collect()).await);
    }
    Etcd::new(&EtcdConfig { endpoints, ..etcd.config("/cairn") }).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_small_step_of_the_clock_is_no_restart_and_hides_none() {
    let mut etcd = EtcdCluster::start();
    let check = async |registry: Etcd| patiently(async || registry.check_run().await).await.0;
    let founder = client_seeing(&etcd, 1000.0).await;
    founded(&founder).await;
    let run = check(founder).await.unwrap();
    for time in [1001.0, 1000.0, 999.0] {
        assert_eq!(check(client_seeing(&etcd, time).await).await, Ok(run));
    }
    etcd.back_up();
    let run = expect_a_new_run(&client_seeing(&etcd, 1000.0).await, run).await;
    // As when machines are turned back with their memory, and their clocks are then set.
    expect_a_new_run(&client_seeing(&etcd, 1060.0).await, run).await;
}

/// Passes on gRPC to `member`, and answers for its metrics with `page`.
async fn relay(member: &str, page: impl Fn() -> String + Send + Sync + 'static) -> String {
    let (member, page) = (member.trim_start_matches("http://").to_owned(), Arc::new(page));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let relay = async move |mut client: TcpStream, member: String| {
        let mut first = [0];
        client.peek(&mut first).await?;
        if &first == b"G" {
            // To hang up with the request unread would reset the connection.
            let _request = client.read(&mut [0; 1024]).await?;
            let page = tokio::task::block_in_place(&*page);
            return client.write_all(format!("HTTP/1.0 200 OK\r\n\r\n{page}").as_bytes()).await;
        }
        copy_bidirectional(&mut client, &mut TcpStream::connect(member).await?).await.map(drop)
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (relay, member) = (relay.clone(), member.clone());
            tokio::spawn(async move { relay(client, member).await });
        }
    });
    url
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_etcd_that_hides_its_start_times_is_taken_to_have_restarted_once_by_each_client() {
    let etcd = EtcdCluster::start();
    let endpoints = vec![relay(&etcd.endpoints()[0], String::new).await];
    let config = EtcdConfig { endpoints, ..etcd.config("/cairn") };
    let [founder, first, second] = [(); 3].map(|()| Etcd::new(&config).unwrap());
    founded(&founder).await;
    let founding = founder.check_run().await.unwrap();
    assert!(founding.is_vouched);

    let earlier = first.check_run().await.unwrap();
    assert!(earlier.id != founding.id && !earlier.is_vouched);
    let later = expect_a_new_run(&second, earlier).await;
    assert_eq!(first.check_run().await, Ok(later));
}

fn metrics(member: &str) -> String {
    String::from_utf8(body(agent().get(format!("{member}/metrics")).call()).unwrap()).unwrap()
}

/// One of etcd's gauges.
fn gauge(etcd: &EtcdCluster, name: &str) -> f64 {
    let text = metrics(&etcd.endpoints()[0]);
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_controller_keeps_etcd_from_filling_up() {
    let etcd = EtcdCluster::start();
    let config = EtcdConfig { keep_history: Some(Duration::ZERO), ..etcd.config("/cairn") };
    let registry = Etcd::new(&config).unwrap();
    let mut head = founded(&registry).await;
    for _ in 0..20 {
        let loser = registry.append(head.after(b"lost"), vec![0; 100_000].into()).await;
        assert_eq!(loser, Err(Error::Conflict));
        head = append_many(&registry, head, 3).await[2].position;
        registry.compact(snapshot(head)).await.unwrap();
    }
    // To take the lease, to note etcd's revision, and to compact up to it.
    for _ in 0..3 {
        registry.campaign(NodeId(1), DEADLINE).await.unwrap();
    }
    // Three bounds, the snapshot's blob, three deltas, the two pieces of one loser's blob, the lease and the run.
    eventually("etcd's history to go", || {
        let keys = gauge(&etcd, "etcd_debugging_mvcc_keys_total");
        if keys <= 11.0 { Ok(()) } else { Err(format!("{keys} keys are left")) }
    });
    assert_eq!(registry.read(None).await.unwrap().snapshot, Some(snapshot(head)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_delta_that_keeps_losing_is_not_written_again_and_outlasts_trimming() {
    let mut etcd = EtcdCluster::start();
    let (registry, long) = (client(&etcd), Bytes::from(vec![7; 1 << 20]));
    let mut head = founded(&*registry).await;
    for _ in 0..10 {
        let stale = head;
        head = append_many(&*registry, head, 3).await[2].position;
        assert_eq!(registry.append(stale, long.clone()).await, Err(Error::Conflict));
        registry.compact(snapshot(head)).await.unwrap();
    }
    // It has 16 pieces, and the rounds write 10 keys each.
    let puts = gauge(&etcd, "etcd_debugging_mvcc_put_total");
    assert!(puts < 150.0, "{puts} keys were written");
    let position = registry.append(head, long.clone()).await.unwrap();
    let read = client(&etcd).read(Some(head)).await.unwrap();
    assert!(read.entries == [Entry { position, delta: long }]);

    // A restore takes the pieces away, and leaves the head that the next try is for.
    let other = Bytes::from(vec![8; 100_000]);
    etcd.back_up();
    for _ in 0..2 {
        assert_eq!(registry.append(head, other.clone()).await, Err(Error::Conflict));
    }
    etcd.restore();
    let append = async || patiently(async || registry.append(position, other.clone()).await).await;
    let _perhaps_refused = [append().await, append().await];
    let read = patiently(async || registry.read(Some(position)).await).await.0.unwrap();
    assert!(read.entries.iter().map(|entry| &entry.delta).eq([&other]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn most_members_show_that_a_run_goes_on_and_a_restore_that_nobody_has_noted_ends_it() {
    let mut etcd = EtcdCluster::start();
    let registry = client(&etcd);
    founded(&*registry).await;
    let run = registry.check_run().await.unwrap();
    let goes_on = async || patiently(async || registry.is_still_in(run).await).await.0;
    etcd.signal(2, Signal::STOP);
    assert_eq!(goes_on().await, Ok(true));
    etcd.signal(2, Signal::CONT);
    etcd.back_up_while_paused();
    etcd.restore();
    assert_eq!(patiently(async || registry.run().await).await.0, Ok(run));
    assert_eq!(goes_on().await, Ok(false));
}

/// A client would wait so long for a member that does not answer, if it did not probe.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(3);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_silent_member_is_left_before_its_timeout_and_only_a_rivals_delta_is_a_conflict() {
    let etcd = EtcdCluster::start();
    let start = founded(&*client(&etcd)).await;
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut config = etcd.config("/cairn");
    config.endpoints.insert(0, format!("http://{}", silent.local_addr().unwrap()));
    let append = async |delta: &'static str| {
        let registry = Etcd::new(&config).unwrap();
        tokio::time::timeout(MEMBER_TIMEOUT, registry.append(start, delta.into())).await.unwrap()
    };
    assert_eq!(append("first").await, Ok(start.after(b"first")));
    assert_eq!(append("rival").await, Err(Error::Conflict));
    // The silent member may have made it.
    assert!(matches!(append("first").await, Err(Error::Unavailable(_))));
}

/// Each client knows one member, so a timeout would leave it with an error.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_that_are_lost_with_the_leader_are_sent_again_after_the_election() {
    let etcd = EtcdCluster::start_with(&["--election-timeout=500", "--pre-vote"]);
    let mut head = founded(&*client(&etcd)).await;
    for silent in 0..MEMBERS {
        let endpoints = vec![etcd.endpoints().remove((silent + 1) % MEMBERS)];
        let registry = Etcd::new(&EtcdConfig { endpoints, ..etcd.config("/cairn") }).unwrap();
        patiently(async || registry.read(Some(head)).await).await.0.unwrap();
        etcd.signal(silent, Signal::STOP);
        let (read, append) = tokio::join!(registry.run(), registry.append(head, "x".into()));
        read.unwrap();
        head = append.unwrap();
        etcd.signal(silent, Signal::CONT);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_controller_is_elected_though_its_key_was_copied_without_a_lease() {
    let etcd = EtcdCluster::start();
    let registry = client(&etcd);
    founded(&*registry).await;
    etcd.put("/cairn/1/controller", "\u{1}");
    for node in [2, 1] {
        let holder = patiently(async || registry.campaign(NodeId(node), DEADLINE).await).await.0;
        assert_eq!(holder, Ok(NodeId(2)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_etcd_that_is_recovered_onto_one_member_begins_a_run_that_outlasts_its_clients() {
    let mut etcd = EtcdCluster::start();
    let registry = client(&etcd);
    founded(&*registry).await;
    let before = patiently(async || registry.check_run().await).await.0.unwrap();
    etcd.recover_onto_the_first_member();
    let run = patiently(async || registry.check_run().await).await.0.unwrap();
    assert!(run.id != before.id && !run.is_vouched);
    let starting = client(&etcd);
    assert_eq!(patiently(async || starting.check_run().await).await.0, Ok(run));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_that_lists_a_bare_majority_does_not_wait_for_one_of_them_that_is_dead() {
    let mut etcd = EtcdCluster::start();
    founded(&*client(&etcd)).await;
    etcd.kill(1);
    let endpoints = etcd.endpoints()[..2].to_vec();
    let registry = Etcd::new(&EtcdConfig { endpoints, ..etcd.config("/cairn") }).unwrap();
    assert!(!patiently(async || registry.check_run().await).await.0.unwrap().is_vouched);
}
