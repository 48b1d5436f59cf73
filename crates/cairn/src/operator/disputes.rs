//! `cairn admin disputes` and `settle-disputes`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use cairn_store::Key;

use super::{AdminArgs, AdminClient, confirm};
use crate::admin::api::{DiskState, Status};
use crate::admin::disputes::{Disputed, LOOK, PATH, Page, Search, Verdict};

#[derive(clap::Args)]
pub struct Selection {
    /// Only this bucket, or only its keys that begin so
    #[arg(long, value_name = "BUCKET[/PREFIX]")]
    only: Option<String>,
}

#[derive(clap::Args)]
pub struct SettleArgs {
    /// What is to become of each
    verdict: Verdict,
    #[command(flatten)]
    selection: Selection,
}

impl SettleArgs {
    pub fn run(&self, args: &AdminArgs, client: &AdminClient, status: &Status) -> Result<()> {
        if !args.yes {
            confirm(match self.verdict {
                Verdict::Keep => "This serves objects again that clients may have deleted.",
                Verdict::Delete => "This destroys objects that no client may ever have deleted.",
            })?;
        }
        self.selection.visit(args, client, status, Some(self.verdict))
    }
}

impl Selection {
    pub fn list(&self, args: &AdminArgs, client: &AdminClient, status: &Status) -> Result<()> {
        self.visit(args, client, status, None)
    }

    fn visit(
        &self,
        args: &AdminArgs,
        client: &AdminClient,
        status: &Status,
        verdict: Option<Verdict>,
    ) -> Result<()> {
        // Each of an object's disks names it, so the last word on it counts.
        let mut outcomes = BTreeMap::new();
        let path = if verdict.is_some() { PATH } else { LOOK };
        let disks = status.nodes.iter().flat_map(|it| &it.disks);
        for disk in disks.filter(|it| it.used_bytes.is_some()).filter_map(|it| it.id) {
            let mut next = Some(Key::new());
            while let Some(start) = next {
                let search = Search { disk, start, only: self.only.clone(), verdict };
                let page: Page =
                    client.put(path, &search).with_context(|| format!("stopped at disk {disk}"))?;
                outcomes.extend(page.found);
                next = page.next;
            }
        }
        let done = Vec::from_iter(outcomes.iter().filter(|it| it.1.is_none()).map(|it| it.0));
        let verb = match verdict {
            None => "Disputed",
            Some(Verdict::Keep) => "Kept",
            Some(Verdict::Delete) => "Deleted",
        };
        let lines = String::from_iter(done.iter().map(|it| line(it) + "\n"));
        args.show(&done, format!("{lines}{verb}: {}.", done.len()))?;
        let failure =
            |(it, why): (_, &Option<String>)| Some(format!("\n  {}: {}", line(it), why.as_ref()?));
        let failures =
            String::from_iter(outcomes.iter().filter_map(failure)) + &absent_disks(status);
        ensure!(failures.is_empty(), "these may still be disputed:{failures}");
        Ok(())
    }
}

/// A line for each disk that has partitions, and could not be asked.
fn absent_disks(status: &Status) -> String {
    let disks = status.nodes.iter().flat_map(|node| node.disks.iter().map(|it| (&node.name, it)));
    disks
        .filter(|(_, it)| it.used_bytes.is_none() && it.partitions > 0 && it.state != DiskState::Lost)
        .filter_map(|(node, it)| {
            Some(format!("\n  objects on disk {} of {node}: it is away; try again when it is back or rebuilt", it.id?))
        })
        .collect()
}

fn line(Disputed { bucket, key, version_id }: &Disputed) -> String {
    format!("{bucket} {key:?}, version {version_id}")
}
