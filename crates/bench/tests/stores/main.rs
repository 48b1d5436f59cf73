//! The two commands, against stores that are right and stores that are wrong.

#![allow(clippy::unwrap_used, reason = "a failure here is a failed test")]

mod fake;

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use cairn_bench::{BenchArgs, VerifyArgs};
use clap::Parser;
use serde_json::Value;

use fake::{FakeStore, Flaw};

#[derive(Parser)]
#[command(no_binary_name = true)]
enum Command {
    Bench(Box<BenchArgs>),
    Verify(Box<VerifyArgs>),
}

fn run(line: &str) -> anyhow::Result<ExitCode> {
    match Command::parse_from(line.split_whitespace()) {
        Command::Bench(args) => cairn_bench::bench(*args),
        Command::Verify(args) => cairn_bench::verify(*args, |_| {}),
    }
}

fn against(store: &FakeStore, line: &str) -> ExitCode {
    run(&format!("{line} --endpoint {} --access-key a --secret-key s", store.url)).unwrap()
}

fn summary(report: &Path) -> Value {
    serde_json::from_slice::<Value>(&std::fs::read(report).unwrap()).unwrap()["summary"].take()
}

const SHORT_BENCH: &str = "bench --duration 2s --warmup 0s --objects 20 --clients 4 --threads 2";
const FAST_VERIFY: &str = "verify --rate 100000 --keys 20 --clients 4";

#[test]
fn bench_passes_a_right_store_and_leaves_it_empty() {
    let (store, folder) = (FakeStore::start(Flaw::None), tempfile::tempdir().unwrap());
    let history = folder.path().join("history");
    let line = format!("{SHORT_BENCH} --size 16B..17MiB --history {}", history.display());
    assert_eq!(against(&store, &line), ExitCode::SUCCESS);
    assert!(cairn_bench::history::read(&history).unwrap().len() > 2 * 20);
    assert_eq!(store.object_count(), 0);
}

#[test]
fn failed_requests_are_counted_by_kind_and_are_not_wrong_answers() {
    let (store, folder) = (FakeStore::start(Flaw::Unreliable), tempfile::tempdir().unwrap());
    let (report, history) = (folder.path().join("report"), folder.path().join("history"));
    let files = format!("--json {} --history {}", report.display(), history.display());
    assert_eq!(against(&store, &format!("{SHORT_BENCH} --mix 4,1,4 {files}")), ExitCode::SUCCESS);
    assert!(
        summary(&report)["errors"].as_object().unwrap().keys().any(|e| e.ends_with("503 SlowDown"))
    );
    assert_eq!(summary(&report)["within_latency_limits"], false);
    assert_eq!(against(&store, &format!("{FAST_VERIFY} --duration 2s")), ExitCode::SUCCESS);
}

const WRONG_GETS: [Flaw; 5] = [
    Flaw::FlipsLastBit,
    Flaw::DropsLastByte,
    Flaw::ServesAnotherKey,
    Flaw::ServesOldValue,
    Flaw::LosesPuts,
];

#[test]
fn bench_finds_each_kind_of_wrong_get_without_a_history() {
    std::thread::scope(|scope| {
        for flaw in WRONG_GETS {
            scope.spawn(move || {
                let code = against(&FakeStore::start(flaw), &format!("{SHORT_BENCH} --mix 8,0,1"));
                assert_eq!(code, ExitCode::FAILURE, "{flaw:?}");
            });
        }
    });
}

#[test]
fn verify_finds_each_flaw() {
    let others = [
        Flaw::IgnoresDeletes,
        Flaw::ListsNothing,
        Flaw::RefusesRanges,
        Flaw::ServesWrongEtag,
        Flaw::AcknowledgesWithWrongEtag,
        Flaw::StoresRefusedPuts,
        Flaw::MisnamesRanges,
        Flaw::ListsAnotherKeyToo,
    ];
    for flaw in WRONG_GETS.into_iter().chain(others) {
        let code =
            against(&FakeStore::start(flaw), &format!("{FAST_VERIFY} --fail-fast --duration 2m"));
        assert_eq!(code, ExitCode::FAILURE, "{flaw:?}");
    }
}

#[test]
fn verify_passes_a_right_store_and_leaves_it_empty() {
    let store = FakeStore::start(Flaw::None);
    assert_eq!(against(&store, &format!("{FAST_VERIFY} --duration 2s")), ExitCode::SUCCESS);
    assert_eq!(store.object_count(), 0);
}

#[test]
fn verify_counts_violations_in_a_metric() {
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    // The thread ends with the process.
    std::thread::spawn(move || {
        let line = format!("verify --rate 500 --keys 1 --duration 2m --metrics {address}");
        against(&FakeStore::start(Flaw::FlipsLastBit), &line)
    });
    let violations = || {
        let (mut stream, mut text) = (TcpStream::connect(address).ok()?, String::new());
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
        stream.read_to_string(&mut text).ok()?;
        text.lines()
            .find_map(|line| line.strip_prefix("cairn_verify_violations_total ")?.parse().ok())
    };
    let deadline = Instant::now() + Duration::from_secs(120);
    while violations().unwrap_or(0) == 0 {
        assert!(Instant::now() < deadline, "the metric stayed at {:?}", violations());
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn the_open_loop_charges_a_slow_store_for_the_wait_and_reports_add_up() {
    let (store, folder) = (FakeStore::start(Flaw::Slow), tempfile::tempdir().unwrap());
    let (report, merged) = (folder.path().join("report"), folder.path().join("merged"));
    // Twice what the store can serve, through one connection: each request takes 20 ms once it is
    // sent, but the last is sent some two seconds late.
    let options = "--duration 2s --warmup 0s --objects 2 --mix 1,0,0 --threads 1 --seed 1";
    against(
        &store,
        &format!("bench {options} --rate 100 --connections 1 --json {}", report.display()),
    );
    let gets = summary(&report)["latency_ms"]["get"].take();
    assert!(gets["p99"].as_f64().unwrap() > 1000.0, "{gets}");

    run(&format!("bench --merge {0} {0} --json {1}", report.display(), merged.display())).unwrap();
    let merged = summary(&merged)["latency_ms"]["get"].take();
    assert_eq!(merged["count"], 2 * gets["count"].as_u64().unwrap());
    assert_eq!(merged["max"], gets["max"]);
}

#[test]
fn a_store_that_is_down_is_an_error_that_names_it() {
    let url = FakeStore::start(Flaw::None).url;
    for command in ["bench", "verify"] {
        let error =
            run(&format!("{command} --endpoint {url} --access-key a --secret-key s")).unwrap_err();
        assert!(error.to_string().contains(&url["http://".len()..]), "{error}");
    }
}
