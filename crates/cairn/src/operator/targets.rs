//! The commands for the targets of events, and for second sites.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cairn_cluster::feed::{ResyncCursor, Resynced};
use cairn_replication::Site;
use serde_json::{Value, json};

use super::{AdminArgs, AdminClient, confirm, tables};
use crate::admin::api::Status;
use crate::admin::targets::{PATH, Step};
use crate::secrets::read_private;
use crate::targets::{Address, Webhook};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Adds a webhook for events or a second site, or gives one a new address. Prints the ARN for buckets' rules
    #[command(group(clap::ArgGroup::new("kind").required(true)))]
    AddTarget {
        /// Letters, digits, hyphens and underscores
        name: String,
        /// Where to POST the events. Only its scheme, host and port are ever shown
        #[arg(long, value_name = "URL", group = "kind")]
        webhook: Option<String>,
        /// The endpoints of an S3 store. Its key is read from CAIRN_TO_ACCESS_KEY and CAIRN_TO_SECRET_KEY, with CAIRN_TO_REGION (us-east-1 if unset)
        #[arg(
            long,
            value_name = "URL,...",
            value_delimiter = ',',
            group = "kind",
            requires = "buckets"
        )]
        s3: Vec<String>,
        /// A bucket that may be copied there, and any other name that it has there. Repeat it for each
        #[arg(long = "bucket", value_name = "NAME[=NAME]", conflicts_with = "webhook")]
        buckets: Vec<String>,
        /// A file that only you can read, with a token to send as `Authorization: Bearer`
        #[arg(long, value_name = "FILE", conflicts_with = "s3")]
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
    /// Sends a target an event for each object, version and marker that its buckets' rules cover. A second site gets those that it lacks
    Resync {
        /// The target's name
        name: String,
        /// Only this one
        #[arg(long)]
        bucket: Option<String>,
    },
}

impl Action {
    pub fn run(&self, args: &AdminArgs, client: &AdminClient, status: &Status) -> Result<()> {
        match self {
            Self::AddTarget { name, webhook, s3, buckets, token_file, authority_file } => {
                let token = token_file.as_deref().map(read_private).transpose()?;
                let read = |file: &PathBuf| {
                    std::fs::read_to_string(file)
                        .with_context(|| format!("cannot read {}", file.display()))
                };
                let authorities = authority_file.as_ref().map(read).transpose()?;
                let (address, place) = match webhook.clone() {
                    Some(url) => {
                        let token = token.map(|it| it.trim().into());
                        (
                            Address::Webhook(Webhook { url, token, authorities }),
                            "QueueConfiguration",
                        )
                    }
                    None => (
                        Address::S3(site(s3, buckets, authorities)?),
                        "replication rule, as its Destination",
                    ),
                };
                let advice = format!("Name {} in a bucket's {place}.", address.arn(name));
                let added: Value = client.put(PATH, &Step::Add { name: name.clone(), address })?;
                args.show(&added, advice)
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
            Self::Resync { name, bucket } => {
                let target = status.targets.iter().find(|it| it.name == *name);
                if let Some((target, bucket)) = target.zip(bucket.as_ref()) {
                    ensure!(target.buckets.contains(bucket), "no rule of {bucket:?} names {name}");
                }
                resync(args, client, name, bucket.as_deref().map(ResyncCursor::of_bucket))
            }
        }
    }
}

fn site(endpoints: &[String], names: &[String], authorities: Option<String>) -> Result<Site> {
    let cairn_bench::Credentials { access_key, secret_key, region } =
        cairn_transfer::credentials("TO", "--s3")?;
    let mut buckets = std::collections::BTreeMap::new();
    for (here, there) in names.iter().map(|it| it.split_once('=').unwrap_or((it, it))) {
        ensure!(
            buckets.insert(here.into(), there.into()).is_none(),
            "--bucket names {here:?} twice"
        );
    }
    Ok(Site { endpoints: endpoints.into(), access_key, secret_key, region, authorities, buckets })
}

fn resync(
    args: &AdminArgs,
    client: &AdminClient,
    name: &str,
    start: Option<ResyncCursor>,
) -> Result<()> {
    let (mut events, mut discarded, mut next) = (0, 0, Some(start.unwrap_or_default()));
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
