//! Measures calls over loopback, with both ends in this process on two threads each.
//!
//!     cargo run --release -p cairn-net --example throughput

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cairn_net::{Client, Credentials, Lane, Message, Peer, Secret, Server, Timing};
use tokio::runtime::{Builder, Runtime};

const RUN: Duration = Duration::from_secs(2);

/// Callers that each send `payload_bytes` again as soon as they have been answered.
#[derive(Clone, Copy)]
struct Load {
    lane: Lane,
    callers: usize,
    payload_bytes: usize,
}

fn main() -> std::io::Result<()> {
    let runtime = || Builder::new_multi_thread().worker_threads(2).enable_all().build();
    let (serving, calling): (Runtime, Runtime) = (runtime()?, runtime()?);
    let credentials = Credentials::new(&Secret::generate(), &[]);
    let acknowledge = |request: Message| async { Some(Message::new(request.header)) };
    let address = ([127, 0, 0, 1], 0).into();
    let bind = Server::bind(address, credentials.clone(), Timing::default(), acknowledge);
    let server = serving.block_on(bind)?;

    calling.block_on(async {
        let peer = Client::new(credentials, None, Timing::default()).peer(server.local_addr());
        let small = |callers, payload_bytes| Load { lane: Lane::Small, callers, payload_bytes };
        let bulk = Load { lane: Lane::Bulk, callers: 8, payload_bytes: 1 << 20 };
        println!(
            "{:32} {:>9} {:>7} {:>7} {:>7} {:>12}",
            "", "calls/s", "MB/s", "p50 µs", "p99 µs", "CPU µs/call"
        );
        report("1 caller", &peer, small(1, 0), None).await;
        report("16 callers", &peer, small(16, 0), None).await;
        report("256 callers", &peer, small(256, 0), None).await;
        report("64 callers, 16 KiB", &peer, small(64, 16 << 10), None).await;
        report("8 callers, 1 MiB", &peer, bulk, None).await;
        report("1 caller beside those 8", &peer, small(1, 0), Some(bulk)).await;
        let shared = Load { lane: Lane::Small, ..bulk };
        report("1 caller in one lane with them", &peer, small(1, 0), Some(shared)).await;
    });
    Ok(())
}

async fn report(name: &str, peer: &Peer, load: Load, beside: Option<Load>) {
    let cpu_before = cpu_time();
    let background = async { Some(run(peer, beside?).await) };
    let (mut latencies, _) = tokio::join!(run(peer, load), background);
    latencies.sort();
    let calls = latencies.len();
    let per_second = calls as f64 / RUN.as_secs_f64();
    let megabytes = per_second * load.payload_bytes as f64 / 1e6;
    let [p50, p99] = [50, 99].map(|percent| latencies[calls * percent / 100].as_micros());
    let cpu = (cpu_time() - cpu_before).as_secs_f64() * 1e6 / calls as f64;
    println!("{name:32} {per_second:9.0} {megabytes:7.0} {p50:7} {p99:7} {cpu:12.2}");
}

async fn run(peer: &Peer, load: Load) -> Vec<Duration> {
    let stop = Arc::new(AtomicBool::new(false));
    let mut callers = tokio::task::JoinSet::new();
    for _ in 0..load.callers {
        let (peer, stop) = (peer.clone(), stop.clone());
        let payload = Bytes::from(vec![7; load.payload_bytes]);
        let request = Message { header: vec![1; 64].into(), payload: vec![payload] };
        callers.spawn(async move {
            let mut latencies = Vec::new();
            while !stop.load(Ordering::Relaxed) {
                let start = Instant::now();
                peer.call(load.lane, request.clone()).await.expect("the server is up");
                latencies.push(start.elapsed());
            }
            latencies
        });
    }
    tokio::time::sleep(RUN).await;
    stop.store(true, Ordering::Relaxed);
    callers.join_all().await.concat()
}

/// The time that the threads of this process have spent on a core.
fn cpu_time() -> Duration {
    let threads = std::fs::read_dir("/proc/self/task").expect("this runs on Linux");
    let nanos = threads.filter_map(|thread| {
        let statistics = std::fs::read_to_string(thread.ok()?.path().join("schedstat")).ok()?;
        statistics.split(' ').next()?.parse::<u64>().ok()
    });
    Duration::from_nanos(nanos.sum())
}
