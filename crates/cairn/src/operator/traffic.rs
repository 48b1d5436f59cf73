//! `cairn admin top` and `trace`.

use std::collections::BTreeMap;
use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use cairn_traffic::{Filter, Page, Record, Tally, Top};
use serde_json::json;

use super::{AdminArgs, AdminClient, POLL_EVERY, tables};
use crate::admin::api::Status;
use crate::admin::traffic::{PATH, Pages, Question};

const ROWS: usize = 10;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Watches all nodes for a moment, and shows the busiest keys and buckets
    Top {
        /// How long to watch
        #[arg(long = "for", value_name = "TIME", default_value = "3s", value_parser = cairn_units::duration)]
        time: Duration,
        #[command(flatten)]
        choice: Choice,
    },
    /// Follows the requests that all nodes answer, and shows where their time went
    Trace {
        /// Stop after so long [default: never]
        #[arg(long = "for", value_name = "TIME", value_parser = cairn_units::duration)]
        time: Option<Duration>,
        #[command(flatten)]
        choice: Choice,
    },
}

#[derive(clap::Args)]
pub struct Choice {
    /// Only requests that were signed with this access key
    #[arg(long, value_name = "ID")]
    key: Option<String>,
    /// Only those for this bucket
    #[arg(long, value_name = "NAME")]
    bucket: Option<String>,
    /// Only those that were refused or failed
    #[arg(long)]
    errors: bool,
    /// Only those that took at least so long, such as 100ms
    #[arg(long, value_name = "TIME", value_parser = cairn_units::duration)]
    slower_than: Option<Duration>,
}

impl Action {
    pub fn run(&self, args: &AdminArgs, client: &AdminClient, status: &Status) -> Result<()> {
        match self {
            Self::Top { time, choice } => {
                ensure!(*time >= POLL_EVERY, "watch for a second or more");
                let (mut top, mut watched) = (Top::default(), BTreeMap::<_, f64>::new());
                follow(client, choice.filter(true, status)?, Some(*time), |node, page| {
                    top.merge(&page.top);
                    *watched.entry(node.to_owned()).or_default() += page.seconds;
                    Ok(())
                })?;
                let seconds = watched.into_values().fold(time.as_secs_f64(), f64::max);
                let all = json!({ "seconds": seconds, "keys": top.keys, "buckets": top.buckets });
                args.show(&all, top_tables(&top, seconds, status))
            }
            Self::Trace { time, choice } => {
                follow(client, choice.filter(false, status)?, *time, |node, page| {
                    for record in &page.records {
                        let mut object = serde_json::to_value(record)?;
                        object["node"] = node.into();
                        let text = if args.json { object.to_string() } else { line(node, record) };
                        writeln!(std::io::stdout(), "{text}")?;
                    }
                    if page.skipped > 0 {
                        eprintln!("{node} had {} more; narrow the trace to see all.", page.skipped);
                    }
                    Ok(())
                })
            }
        }
    }
}

impl Choice {
    fn filter(&self, as_sums: bool, status: &Status) -> Result<Filter> {
        if let Some(id) = &self.key {
            let is_known = status.keys.iter().any(|it| it.id == *id);
            ensure!(is_known, "no key has the id {id}; `cairn admin keys` lists them");
        }
        Ok(Filter {
            key: self.key.clone(),
            bucket: self.bucket.clone(),
            errors: self.errors,
            least_us: self.slower_than.unwrap_or_default().as_micros() as u64,
            as_sums,
        })
    }
}

fn follow(
    client: &AdminClient,
    filter: Filter,
    time: Option<Duration>,
    mut take: impl FnMut(&str, &Page) -> Result<()>,
) -> Result<()> {
    let question = Question { watcher: rand::random(), filter };
    client.put::<Pages>(PATH, &question)?;
    eprintln!("Watching.");
    let (began, mut silent) = (Instant::now(), Vec::new());
    while time.is_none_or(|time| began.elapsed() < time) {
        std::thread::sleep(POLL_EVERY);
        let pages: Pages = client.put(PATH, &question)?;
        let lacking = pages.iter().filter(|(_, page)| page.is_none());
        let lacking = Vec::from_iter(lacking.map(|(node, _)| node.clone()));
        if lacking != silent && !lacking.is_empty() {
            eprintln!("No answer from {}.", lacking.join(", "));
        }
        silent = lacking;
        for (node, page) in &pages {
            page.as_ref().map_or(Ok(()), |page| take(node, page))?;
        }
    }
    Ok(())
}

/// Names are quoted, as a client chooses them.
fn line(node: &str, record: &Record) -> String {
    let Record { time, request_id, status, ms, check_ms, wait_ms, receive_ms, .. } = record;
    let path = format!("{}/{}", record.bucket, record.object);
    format!(
        "{time} {node} {request_id} {} {} {path:?} {status}{} in {ms:.1} ms: \
         check {check_ms:.1}, wait {wait_ms:.1}, receive {receive_ms:.1}, cluster {:.1}",
        record.key.as_deref().unwrap_or("-"),
        record.operation.as_ref().unwrap_or(&record.method),
        String::from_iter(record.error.iter().map(|code| format!(" {code}"))),
        record.work_ms(),
    )
}

fn top_tables(top: &Top, seconds: f64, status: &Status) -> String {
    let table = |head, tallies: &BTreeMap<String, Tally>, label: &dyn Fn(&str) -> String| {
        let mut busiest = Vec::from_iter(tallies);
        busiest.sort_by(|a, b| (b.1.work_ms + b.1.wait_ms).total_cmp(&(a.1.work_ms + a.1.wait_ms)));
        let rows = busiest.into_iter().take(ROWS).map(|(name, tally)| {
            let rate = |count: u64| format!("{:.1}", count as f64 / seconds);
            let bytes = |count: u64| ByteSize((count as f64 / seconds) as u64).to_string();
            let mean = |ms: f64| format!("{:.1}", ms / tally.requests as f64);
            vec![
                if name.is_empty() { "(none)".into() } else { label(name) },
                rate(tally.requests),
                rate(tally.shed),
                rate(tally.failed),
                bytes(tally.request_bytes),
                bytes(tally.response_bytes),
                mean(tally.wait_ms),
                mean(tally.work_ms),
            ]
        });
        let heads =
            [head, "REQUESTS/S", "SHED/S", "FAILED/S", "IN/S", "OUT/S", "WAIT MS", "CLUSTER MS"];
        tables::table(&heads, rows.collect())
    };
    let key = |id: &str| match status.keys.iter().find(|it| it.id == id) {
        Some(key) => format!("{id} ({})", key.name),
        None => id.into(),
    };
    let bucket = |name: &str| name.chars().take(63).flat_map(char::escape_debug).collect();
    [table("KEY", &top.keys, &key), table("BUCKET", &top.buckets, &bucket)].join("\n\n")
}
