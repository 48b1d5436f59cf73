//! What a bucket may have turned on while it is measured: encryption, events, and a second site.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::bench::Verdict;
use crate::bench::hard_disks::{sum, values};
use crate::bench::rig::{Cluster, Rig};
use crate::bench::ssd::COPIES;

const ENCRYPTION: &str = "<ServerSideEncryptionConfiguration><Rule>\
    <ApplyServerSideEncryptionByDefault><SSEAlgorithm>AES256</SSEAlgorithm>\
    </ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>";
const EVENTS: &str = "<NotificationConfiguration><QueueConfiguration>\
    <Queue>arn:aws:sqs:::hook</Queue><Event>s3:ObjectCreated:*</Event>\
    <Event>s3:ObjectRemoved:*</Event></QueueConfiguration></NotificationConfiguration>";
const VERSIONING: &str =
    "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
const REPLICATION: &str = "<ReplicationConfiguration><Role></Role><Rule><Status>Enabled</Status>\
    <Filter></Filter><Destination><Bucket>arn:aws:s3:::second</Bucket></Destination></Rule>\
    </ReplicationConfiguration>";

/// How long the second site may take over the objects that were there before its rule.
const FIRST_COPY_LIMIT: Duration = Duration::from_secs(600);

// All are off by default, so that a plain run is of a plain bucket. Turn one on to see what it
// costs. See `journal/the-table-for-hard-disks.md`.
#[derive(Clone, clap::Args)]
pub struct Features {
    /// Encrypt every object, with the cluster's keys.
    #[arg(long)]
    encrypted: bool,
    /// After ageing, send an event for each write to a webhook.
    #[arg(long)]
    events: bool,
    /// After ageing, enable versioning. Deletes then free no room, so the disks go on filling.
    #[arg(long)]
    versioning: bool,
    /// Also copy the bucket to a second cluster, whose disks are files in `--dir` with no timing.
    #[arg(long, requires = "versioning")]
    second_site: bool,
}

/// Whatever is told of the bucket's writes.
pub struct Targets<'a> {
    /// How long after its write each event came, in seconds.
    delays: Option<Receiver<f64>>,
    site: Option<Cluster<'a>>,
}

impl Features {
    /// For a cluster that has no objects yet.
    pub fn before_filling(&self, cluster: &Cluster) -> Result<()> {
        if self.encrypted {
            cluster.put("bench", "")?;
            cluster.put("bench?encryption=", ENCRYPTION)?;
        }
        Ok(())
    }

    /// Returns when the second site, if there is one, has all that was there.
    pub fn after_ageing<'a>(&self, rig: &'a Rig, cluster: &Cluster) -> Result<Targets<'a>> {
        if self.versioning {
            cluster.put("bench?versioning=", VERSIONING)?;
        }
        let site = self.second_site.then(|| second_site(rig, cluster)).transpose()?;
        let delays = self.events.then(|| webhook(cluster)).transpose()?;
        Ok(Targets { delays, site })
    }
}

impl Targets<'_> {
    /// What they have been told since the last call, given the cluster's metrics of each second.
    pub fn verdicts(&self, samples: &[String]) -> Vec<Verdict> {
        let mut verdicts = Vec::new();
        if let Some(delays) = &self.delays {
            let mut delays = Vec::from_iter(delays.try_iter());
            delays.sort_by(f64::total_cmp);
            let p99 = delays.get(delays.len() * 99 / 100).unwrap_or(&f64::INFINITY);
            let within = Verdict::at_most("p99 of an event's delay, ms", 1e3 * p99, 1000.0);
            verdicts.push(within.noting(&format!("of {}", delays.len())));
        }
        if self.site.is_some() {
            let [most, last] = [samples, &samples[samples.len() - 1..]]
                .map(|some| some.iter().map(|it| lag(it)).fold(0.0, f64::max));
            let what = "the second site's lag, at most and at the end, s";
            verdicts.push(Verdict::figure(what, format!("{most:.0} {last:.0}")));
        }
        verdicts
    }
}

fn lag(metrics: &str) -> f64 {
    values(metrics, "replication_lag_seconds", "").fold(0.0, f64::max)
}

fn second_site<'a>(rig: &'a Rig, first: &Cluster) -> Result<Cluster<'a>> {
    let second = rig.second_cluster("--disks 1 --disk-size 64GiB")?;
    second.put("bench", "")?;
    second.put("bench?versioning=", VERSIONING)?;
    let add = format!("add-target second --s3 {} --bucket bench", second.field("/nodes/0/s3")?);
    let key = [
        ("CAIRN_TO_ACCESS_KEY", second.field("/access_key")?),
        ("CAIRN_TO_SECRET_KEY", second.field("/secret_key")?),
        ("CAIRN_TO_REGION", second.field("/region")?),
    ];
    first.admin_with(&add, &key)?;
    first.put("bench?replication=", REPLICATION)?;

    let (here, there) = (first.scraper(rig.setting.nodes)?, second.scraper(COPIES as usize)?);
    let live = |metrics: &str| sum(metrics, "disk_live_bytes", "");
    let deadline = Instant::now() + FIRST_COPY_LIMIT;
    loop {
        let metrics = here()?;
        let (share, lag) = (live(&there()?) / live(&metrics), lag(&metrics));
        eprintln!("the second site has {:.0}%, and is {lag} s behind", 100.0 * share);
        // The two lay their objects out differently.
        if share > 0.9 && lag == 0.0 {
            return Ok(second);
        }
        ensure!(Instant::now() < deadline, "the second site did not catch up");
        sleep(Duration::from_secs(2));
    }
}

/// Has `cluster` send its events to threads of this process.
fn webhook(cluster: &Cluster) -> Result<Receiver<f64>> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?;
    let (note, delays) = mpsc::channel();
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let note = note.clone();
            std::thread::spawn(move || {
                take_events(&stream, &note).inspect_err(|error| eprintln!("webhook: {error:#}"))
            });
        }
    });
    cluster.admin(&format!("add-target hook --webhook http://{address}/"))?;
    cluster.put("bench?notification=", EVENTS)?;
    Ok(delays)
}

/// Answers one connection's requests until it is closed.
fn take_events(mut stream: &TcpStream, note: &Sender<f64>) -> Result<()> {
    let (mut requests, mut length) = (BufReader::new(stream), 0);
    while let Some(line) = requests.by_ref().lines().next().transpose()? {
        if let Some(value) = line.to_lowercase().strip_prefix("content-length:") {
            length = value.trim().parse()?;
        } else if line.is_empty() {
            let body: Value = serde_json::from_reader(requests.by_ref().take(length))?;
            for record in body["Records"].as_array().context("no records")? {
                let written = record["eventTime"].as_str().context("no time")?;
                let delay = humantime::parse_rfc3339(written)?.elapsed().unwrap_or_default();
                let _unless_the_run_is_over = note.send(delay.as_secs_f64());
            }
            stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")?;
        }
    }
    Ok(())
}
