//! The commands for the targets of events.

use std::path::PathBuf;

use anyhow::{Context, Result};
use cairn_cluster::feed::{ResyncCursor, Resynced};
use serde_json::{Value, json};

use super::{AdminArgs, AdminClient, confirm, tables};
use crate::admin::api::Status;
use crate::admin::targets::{PATH, Step, arn};
use crate::secrets::read_private;
use crate::targets::{Address, Webhook};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Adds a place that events can be sent to, or gives one a new address. Prints the ARN for buckets' rules
    AddTarget {
        /// Letters, digits, hyphens and underscores
        name: String,
        /// Where to POST the events. Only its scheme, host and port are ever shown
        #[arg(long, value_name = "URL")]
        webhook: String,
        /// A file that only you can read, with a token to send as `Authorization: Bearer`
        #[arg(long, value_name = "FILE")]
        token_file: Option<PathBuf>,
        /// Trust only the authorities in this PEM file [default: those of each node's system]
        #[arg(long, value_name = "FILE")]
        authority_file: Option<PathBuf>,
    },
    /// Lists the targets, and what waits for each
    Targets,
    /// Removes a target that no bucket names, and the events that wait for it
    RemoveTarget {
        /// As `targets` shows it
        name: String,
    },
    /// Sends a target an event for each object, version and marker that its buckets' rules cover
    Resync {
        /// The target's name
        name: String,
    },
}

impl Action {
    pub fn run(&self, args: &AdminArgs, client: &AdminClient, status: &Status) -> Result<()> {
        match self {
            Self::AddTarget { name, webhook, token_file, authority_file } => {
                let token = token_file.as_deref().map(read_private).transpose()?;
                let read = |file: &PathBuf| {
                    std::fs::read_to_string(file)
                        .with_context(|| format!("cannot read {}", file.display()))
                };
                let address = Address::Webhook(Webhook {
                    url: webhook.clone(),
                    token: token.map(|it| it.trim().into()),
                    authorities: authority_file.as_ref().map(read).transpose()?,
                });
                let added: Value = client.put(PATH, &Step::Add { name: name.clone(), address })?;
                args.show(&added, format!("Name {} in a bucket's QueueConfiguration.", arn(name)))
            }
            Self::Targets => args.show(&status.targets, tables::targets(&status.targets)),
            Self::RemoveTarget { name } => {
                let unnamed =
                    status.targets.iter().find(|it| it.name == *name && it.buckets.is_empty());
                if let Some(target) = unnamed.filter(|it| it.backlog > 0 && !args.yes) {
                    confirm(&format!(
                        "This drops the {} events that wait for {name}.",
                        target.backlog
                    ))?;
                }
                let removed: Value = client.put(PATH, &Step::Remove { name: name.clone() })?;
                args.show(&removed, format!("Removed {name}."))
            }
            Self::Resync { name } => resync(args, client, name),
        }
    }
}

fn resync(args: &AdminArgs, client: &AdminClient, name: &str) -> Result<()> {
    let (mut events, mut discarded, mut next) = (0, 0, Some(ResyncCursor::default()));
    while let Some(at) = next {
        let step: Resynced = (client.put(PATH, &Step::Resync { name: name.into(), at }))
            .context("the resync is unfinished; run it again")?;
        (events, discarded, next) =
            (events + step.records, discarded + step.discarded_batches, step.next);
    }
    let mut text = format!("{events} events are delivered to {name}, or wait for it.");
    if discarded > 0 {
        text += &format!(
            " They replace {discarded} batches that could not be read, but for any deletes in those."
        );
    }
    args.show(&json!({ "events": events, "discarded_batches": discarded }), text)
}
