//! The three command lines. Keys come only from a cluster.json or from variables that name their side.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cairn_bench::{Credentials, Node, Target};
use time::OffsetDateTime;

use crate::bucket::{Bucket, Store};
use crate::copy::{Extra, Options};
use crate::error::Side;
use crate::listing::parse_time;
use crate::run::{Plan, Task};

const MORE_HELP: &str = "\
A STORE is a cluster.json or its folder, or else endpoints: http(s)://HOST[:PORT],...
The key for endpoints in --from is read from CAIRN_FROM_ACCESS_KEY and CAIRN_FROM_SECRET_KEY, with
CAIRN_FROM_REGION (us-east-1 if unset) and any CAIRN_FROM_SESSION_TOKEN. For --to these begin with CAIRN_TO.

Exit status: 0 if all is as it should be, 1 if something failed, 3 if only the keys that were printed differ.";

/// The command line of `cairn import`.
#[derive(clap::Args)]
#[command(after_help = MORE_HELP)]
pub struct ImportArgs {
    #[command(flatten)]
    common: Common,
    /// The store to write to
    #[arg(long, value_name = "STORE")]
    to: String,
    /// The bucket to write to, if it has another name. It must exist. If its folders are listed often,
    /// make it with `cairn admin create-bucket --grouping-depth`
    #[arg(long, value_name = "BUCKET", value_parser = bucket_name)]
    to_bucket: Option<String>,
    /// The file that records what was copied. Keep it until the move is over. The map of ids goes to FILE.jsonl
    #[arg(long, value_name = "FILE")]
    state: PathBuf,
    // Off by default, as it misses changes. It saves four to eight requests for each version that
    // has been copied, so give it in all runs but the last. See `journal/moving-in.md`.
    /// Compare only the listings, which do not show that an earlier version's tags or lock have changed
    #[arg(long)]
    quick: bool,
    /// What to leave behind
    #[arg(long, value_name = "WHAT", value_delimiter = ',')]
    without: Vec<Extra>,
}

/// The command line of `cairn restore`.
#[derive(clap::Args)]
#[command(after_help = MORE_HELP)]
pub struct RestoreArgs {
    /// Such as 2027-01-08T09:30:00Z. Writes in that second count as before it
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    as_of: OffsetDateTime,
    #[command(flatten)]
    common: Common,
}

/// The command line of `cairn compare`.
#[derive(clap::Args)]
#[command(after_help = MORE_HELP)]
pub struct CompareArgs {
    #[command(flatten)]
    objects: Objects,
    /// Its second site
    #[arg(long, value_name = "STORE")]
    to: String,
    /// The bucket there, if it has another name
    #[arg(long, value_name = "BUCKET", value_parser = bucket_name)]
    to_bucket: Option<String>,
    // Off by default, as it hides objects that only one site has deleted. Give it if the bucket's rule
    // sends no markers. See `journal/a-second-site.md`.
    /// Leave delete markers out
    #[arg(long)]
    without_markers: bool,
    /// How many keys are compared at once
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..=4096))]
    jobs: u16,
}

#[derive(clap::Args)]
struct Common {
    #[command(flatten)]
    objects: Objects,
    #[command(flatten)]
    options: Options,
}

#[derive(clap::Args)]
struct Objects {
    /// The bucket to read
    #[arg(value_parser = bucket_name)]
    bucket: String,
    /// Only the keys that begin with this
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// The store that has the bucket
    #[arg(long, value_name = "STORE")]
    from: String,
}

/// Copies a bucket with all its versions.
pub fn import(args: ImportArgs) -> Result<ExitCode> {
    let ImportArgs { common, to, to_bucket, state, quick, without } = args;
    let task = Task::Import { state, is_quick: quick, without };
    common.plan(Some(store(&to, "TO")?), to_bucket, task)?.run()
}

/// Copies or uncovers the versions that were current at some time.
pub fn restore(args: RestoreArgs) -> Result<ExitCode> {
    args.common.plan(None, None, Task::Restore { as_of_s: args.as_of.unix_timestamp() })?.run()
}

/// Says how a bucket at a second site differs from the first site's.
pub fn compare(args: CompareArgs) -> Result<ExitCode> {
    let CompareArgs { objects, to, to_bucket, without_markers, jobs } = args;
    let common = Common { objects, options: Options { jobs, ..Options::WITHOUT_A_COMMAND } };
    let task = Task::Compare { skips_markers: without_markers };
    common.plan(Some(store(&to, "TO")?), to_bucket, task)?.run()
}

impl Common {
    fn plan(self, to: Option<Store>, to_bucket: Option<String>, task: Task) -> Result<Plan> {
        let Self { objects: Objects { bucket, prefix, from }, options } = self;
        let from = store(&from, "FROM")?;
        let to = to.unwrap_or_else(|| from.clone());
        let stall = (options.retry_for / 2).clamp(Duration::from_secs(10), Duration::from_secs(60));
        let source = Bucket::new(Side::Source, from, &bucket, stall);
        let destination = Bucket::new(Side::Destination, to, &to_bucket.unwrap_or(bucket), stall);
        Ok(Plan { source, destination, prefix, task, options })
    }
}

fn store(place: &str, side: &str) -> Result<Store> {
    let option = format!("--{}", side.to_lowercase());
    if Path::new(place).exists() {
        let Target { nodes, credentials, .. } = Target::from_cluster_file(place.as_ref(), "")?;
        return Ok(Store { nodes, credentials, session_token: None });
    }
    ensure!(!place.contains('@'), "{option} must hold no key; {}", advice(side));
    ensure!(
        place.contains("://"),
        "{option} {place} is neither a cluster.json nor a URL that begins with http(s)://"
    );
    let session_token = variable(side, "SESSION_TOKEN").map(TryInto::try_into).transpose();
    Ok(Store {
        nodes: place.split(',').map(|url| Node::parse(url, url, None)).collect::<Result<_>>()?,
        credentials: credentials(side, &option)?,
        session_token: session_token
            .with_context(|| format!("CAIRN_{side}_SESSION_TOKEN is no token"))?,
    })
}

/// The key in the variables that begin with `CAIRN_` and `side`, for the store that `option` names.
pub fn credentials(side: &str, option: &str) -> Result<Credentials> {
    let required = |name| {
        variable(side, name).with_context(|| format!("{option} needs a key; {}", advice(side)))
    };
    Ok(Credentials {
        access_key: required("ACCESS_KEY")?,
        secret_key: required("SECRET_KEY")?,
        region: variable(side, "REGION").unwrap_or("us-east-1".into()),
    })
}

fn variable(side: &str, name: &str) -> Option<String> {
    std::env::var(format!("CAIRN_{side}_{name}")).ok().filter(|it| !it.is_empty())
}

fn advice(side: &str) -> String {
    format!("set CAIRN_{side}_ACCESS_KEY and CAIRN_{side}_SECRET_KEY")
}

fn bucket_name(text: &str) -> Result<String, &'static str> {
    let is_name = text.starts_with(|it: char| it.is_ascii_alphanumeric()) && !text.contains('/');
    is_name.then(|| text.into()).ok_or("give the bucket's name alone, and any folder as --prefix")
}
