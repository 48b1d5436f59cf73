//! How fast a change reaches every node through etcd, while all of them report every second.
//!
//! `cargo run --release -p cairn-map --features io --example etcd_load -- NODES CHANGES_PER_S URL...`
//!
//! Each node has connections of its own. The keys are left behind, under `/cairn-load`.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use cairn_map::registry::{Etcd, EtcdConfig, Position, Registry, Snapshot};
use cairn_map::{Epoch, NodeId};
use tokio::time::{interval, sleep};

const SECONDS: u32 = 15;
/// About what twelve disks take.
const REPORT_BYTES: usize = 400;
const DELTA_BYTES: usize = 200;

type Outcome<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

#[tokio::main(worker_threads = 4)]
async fn main() -> Outcome<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [nodes, rate, endpoints @ ..] = &arguments[..] else {
        return Err("give the number of nodes, the changes a second, and etcd's URLs".into());
    };
    let (nodes, rate): (u32, u32) = (nodes.parse()?, rate.parse()?);
    let lineage = SystemTime::UNIX_EPOCH.elapsed()?.as_nanos() as u64;
    let connect = |node: u32| {
        Etcd::new(&EtcdConfig {
            metrics: Vec::new(),
            endpoints: endpoints.to_vec(),
            first_endpoint: node as usize,
            prefix: format!("/cairn-load/{lineage}"),
            tls: None,
            source: None,
            keep_history: None,
        })
    };
    let (writer, changes) = (connect(0)?, (rate * SECONDS) as usize);
    let mut head = Position::founding(lineage, Epoch(0));
    writer.found(None, Snapshot { position: head, map: "map".into() }).await?;

    let mut watchers = Vec::new();
    for node in 0..nodes {
        let registry = Arc::new(connect(node)?);
        tokio::spawn(report(registry.clone(), NodeId(node), Duration::from_secs(1) * node / nodes));
        watchers.push(tokio::spawn(watch(registry, head, changes)));
    }
    sleep(Duration::from_secs(3)).await;

    let (mut sent, mut appends) = (Vec::new(), Vec::new());
    let mut pace = interval(Duration::from_secs(1) / rate);
    for _ in 0..changes {
        pace.tick().await;
        let started = Instant::now();
        head = writer.append(head, vec![0; DELTA_BYTES].into()).await?;
        sent.push(started);
        appends.push(started.elapsed());
    }
    let mut reached_all = vec![Duration::ZERO; changes];
    for watcher in watchers {
        for (at, seen) in watcher.await??.into_iter().enumerate() {
            reached_all[at] = reached_all[at].max(seen - sent[at]);
        }
    }
    let started = Instant::now();
    let reports = writer.reports(None).await?.len();
    println!("reading {reports} reports: {:.1?}", started.elapsed());
    for (what, mut times) in [("append", appends), ("reaching every node", reached_all)] {
        times.sort();
        println!("{what}: median {:.1?}, worst {:.1?}", times[changes / 2], times[changes - 1]);
    }
    Ok(())
}

async fn report(registry: Arc<Etcd>, node: NodeId, phase: Duration) {
    sleep(phase).await;
    let mut pace = interval(Duration::from_secs(1));
    loop {
        pace.tick().await;
        let sent = async {
            let last = registry.reports(Some(node)).await?.pop().map(|report| report.revision);
            registry.report(node, last, Some(vec![0; REPORT_BYTES].into())).await
        };
        if let Err(error) = sent.await {
            eprintln!("{error}");
        }
    }
}

/// When each change arrived.
async fn watch(
    registry: Arc<Etcd>,
    mut position: Position,
    changes: usize,
) -> Outcome<Vec<Instant>> {
    let mut seen = Vec::new();
    while seen.len() < changes {
        let tail = registry.watch(position).await?;
        position = tail.end().unwrap_or(position);
        seen.extend(tail.entries.iter().map(|_| Instant::now()));
    }
    Ok(seen)
}
