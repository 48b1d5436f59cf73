//! `cairn admin`: the operator's commands.

mod client;
mod disputes;
mod encryption;
mod keys;
mod put_back;
mod safe_to_stop;
mod settings;
pub(crate) mod tables;
mod targets;
mod time;
mod traffic;
mod verify;
mod wait;

use std::io::{IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

pub use self::client::AdminClient;
pub use self::verify::verify;
use crate::admin::api::{Command, Status, VersionName};
use crate::config::Config;
use crate::manifest::Manifest;

const POLL_EVERY: Duration = Duration::from_secs(1);
/// How long `wait` gives nodes that have only just been started to answer at all.
const START_TIME: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct AdminArgs {
    /// A cluster.json, or the folder that holds it, as `cairn dev` and `cairn setup` write
    #[arg(
        long,
        global = true,
        value_name = "PATH",
        env = "CAIRN_CLUSTER",
        default_value = "cairn-data"
    )]
    cluster: PathBuf,
    /// Instead, ask the node that has this configuration file
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    // Off by default, as the question guards against commands that cannot be undone. Give it in
    // scripts. No gain was measured, and there is no journal entry.
    /// Do not ask before destroying anything
    #[arg(long, global = true)]
    yes: bool,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Shows whether the data is safe, and each node and disk
    Status,
    /// Lists the nodes
    Nodes,
    /// Lists the disks
    Disks,
    /// Lists the partitions that wait for `accept-survivors`, and what is left of each
    Doubts,
    /// Lists the background jobs that have work to do, and what holds each back
    Jobs {
        /// Include those that are idle
        #[arg(long)]
        all: bool,
    },
    /// Lists the buckets, with their objects, bytes and quotas
    Buckets {
        /// With --json, print those figures and not only the names
        #[arg(long)]
        usage: bool,
    },
    /// Shows where an object's copies are, and what each holds
    Locate(VersionName),
    /// Lists the access keys, and what each may do
    Keys,
    /// Lists the admin tokens that have names
    Tokens,
    /// Shows the progress of rebuilds and moves until they are over and the cluster is whole
    #[command(visible_alias = "rebuild")]
    Wait {
        /// Fail if that takes longer than this, such as 90s or 4h [default: no limit]
        #[arg(long, value_name = "TIME", value_parser = cairn_units::duration)]
        timeout: Option<Duration>,
    },
    /// Says whether a node or a zone can stop with every key still served. Exits with 0 if so, and 3 if not
    SafeToStop(safe_to_stop::SafeToStopArgs),
    /// Writes the objects that `cairn check-disk --export` has saved into new buckets, and says where they differ from the cluster's
    PutBack(put_back::PutBackArgs),
    /// Saves what a backup of the disks lacks: access keys and targets with their secrets, rights, and CORS and lifecycle rules
    SaveSettings {
        /// A new file, which only you can then read
        file: PathBuf,
    },
    /// Brings those back after a restore. Fails if it leaves any that have changed since, and names them
    RestoreSettings {
        /// What `save-settings` wrote
        file: PathBuf,
    },
    /// Gives this cluster the buckets, keys, rights and settings of another, whose place it takes
    AdoptSettings {
        /// What `save-settings` wrote there
        file: PathBuf,
        // Off by default, as no application could then use the buckets. Give it before they are filled.
        // See `journal/a-second-site.md`.
        /// Only make the buckets, with their versioning and Object Lock, so that copies can fill them
        #[arg(long)]
        only_buckets: bool,
    },
    /// Lists the objects that a restore has left disputed, as they may have been deleted
    Disputes(disputes::Selection),
    /// Keeps or deletes the disputed objects. Fails if it leaves any, and names them
    SettleDisputes(disputes::SettleArgs),
    #[command(flatten)]
    Encryption(encryption::Action),
    #[command(flatten)]
    Targets(targets::Action),
    #[command(flatten)]
    Traffic(traffic::Action),
    #[command(flatten)]
    Command(Command),
}

pub fn run(args: AdminArgs) -> Result<ExitCode> {
    let progress = wait::Progress::default();
    if let Action::Wait { timeout: Some(timeout) } = args.action {
        progress.fail_after(timeout);
    }
    let (client, status) = connect(&args)?;
    match &args.action {
        Action::SafeToStop(question) => return question.run(&args, &client),
        Action::PutBack(export) => return export.run(&args, &client),
        Action::SaveSettings { file } => settings::save(&args, &client, file),
        Action::RestoreSettings { file } => settings::restore(&args, &client, file),
        Action::AdoptSettings { file, only_buckets } => {
            settings::adopt(&args, &client, file, *only_buckets)
        }
        Action::Disputes(selection) => selection.list(&args, &client, &status),
        Action::SettleDisputes(order) => order.run(&args, &client, &status),
        Action::Encryption(action) => action.run(&args, &client),
        Action::Targets(action) => action.run(&args, &client, &status),
        Action::Traffic(action) => action.run(&args, &client, &status),
        Action::Status => args.show(&status, tables::status(&status)),
        Action::Tokens => args.show(&status.tokens, tables::tokens(&status)),
        Action::Nodes => args.show(&status.nodes, tables::nodes(&status)),
        Action::Disks => args.show(&status.nodes, tables::disks(&status)),
        Action::Doubts => args.show(&status.doubts, tables::doubts(&status, None)),
        Action::Jobs { all } => {
            let nodes = client.jobs()?;
            args.show(&nodes, tables::jobs(&nodes, *all))
        }
        Action::Buckets { usage: false } if args.json => args.show(&status.buckets, String::new()),
        Action::Buckets { .. } => {
            let usage = client.usage()?;
            args.show(&usage, tables::buckets(&status, &usage))
        }
        Action::Locate(name) => {
            let location = client.locate(name)?;
            args.show(&location, tables::location(&location))
        }
        Action::Keys => {
            let keys = keys::in_force(&client, &status)?;
            args.show(&keys, tables::keys(&keys))
        }
        Action::Wait { .. } => {
            let status = wait::until_whole(&client, status, &progress)?;
            args.show(&status, tables::headline(&status))
        }
        Action::Command(command @ Command::CreateKey { .. }) => {
            let done = keys::create_once(&client, &status, command)?;
            args.show(&done, tables::done(&done))
        }
        Action::Command(Command::AcceptTime(acceptance)) if !args.yes => {
            let done = client.execute(&time::confirmed(&client, *acceptance)?)?;
            args.show(&done, tables::done(&done))
        }
        Action::Command(command) => {
            let command = &args.with_every_node(command.clone())?;
            args.refuse_to_lose_a_running_node(command)?;
            if let Some(warning) = warning(command, &status).filter(|_| !args.yes) {
                confirm(&warning)?;
            }
            let client = args.node_with_a_later_map(command, &status)?.unwrap_or(client);
            let done = client.execute(command)?;
            args.show(&done, tables::done(&done))?;
            if matches!(command, Command::Scrub) && !args.json && std::io::stderr().is_terminal() {
                follow_scrub(&client)?;
            }
            Ok(())
        }
    }?;
    Ok(ExitCode::SUCCESS)
}

impl AdminArgs {
    /// Has a rebuild of the registry wait for every node that was ever set up and is not said to be
    /// gone. One that joined late may be in no saved map, so only the operator's list can tell.
    fn with_every_node(&self, mut command: Command) -> Result<Command> {
        let Command::RebuildRegistry { without, with } = &mut command else { return Ok(command) };
        if self.config.is_some() {
            ensure!(
                !with.is_empty(),
                "the saved maps may lack a node that joined late; use --cluster, or name every \
                 node that still exists with --with"
            );
        } else {
            let listed = Manifest::load(&self.cluster)?.nodes.into_iter().map(|node| node.name);
            let unnamed = listed.filter(|name| !without.contains(name) && !with.contains(name));
            with.extend(unnamed.collect::<Vec<_>>());
        }
        Ok(command)
    }

    /// A node looks for the best map only among the nodes that its own has. So a rebuild begins at one
    /// that the map of `status` lacks, if its map is ratified further.
    fn node_with_a_later_map(
        &self,
        command: &Command,
        status: &Status,
    ) -> Result<Option<AdminClient>> {
        let (Command::RebuildRegistry { without, .. }, None) = (command, &self.config) else {
            return Ok(None);
        };
        let manifest = Manifest::load(&self.cluster)?;
        let unknown = manifest.nodes.iter().filter(|node| {
            !without.contains(&node.name) && status.nodes.iter().all(|it| it.name != node.name)
        });
        let clients = unknown.map(|node| AdminClient::of(&manifest, node));
        let answers = clients.filter_map(|client| client.sign_in().ok());
        let epochs = answers.map(|(client, status)| (status.ratified_epoch, client));
        let latest = epochs.filter(|it| it.0 > status.ratified_epoch).max_by_key(|it| it.0);
        Ok(latest.map(|(_, client)| client))
    }

    /// A node at a new address seems gone to its peers, but the operator's list still leads to it.
    fn refuse_to_lose_a_running_node(&self, command: &Command) -> Result<()> {
        let Command::RebuildRegistry { without, with } = command else { return Ok(()) };
        if self.config.is_some() {
            return Ok(());
        }
        let manifest = Manifest::load(&self.cluster)?;
        let is_gone = |name| without.contains(name) && !with.contains(name);
        let (gone, kept): (Vec<_>, Vec<_>) =
            manifest.nodes.iter().partition(|it| is_gone(&it.name));
        // A dead machine's address may have gone to the one that replaced it.
        for node in gone.into_iter().filter(|node| kept.iter().all(|it| it.admin != node.admin)) {
            ensure!(
                // It gives no status while it is opening its disks, or has no map.
                AdminClient::of(&manifest, node).text("/metrics").is_err(),
                "{} is running at {}, and --without would declare its disks lost, so nothing was \
                 done. If it has a new address or has yet to join, name it in --with too. If it \
                 must go, stop it first. If another machine has that address now, correct \
                 cluster.json",
                node.name,
                node.admin
            );
        }
        Ok(())
    }

    fn show(&self, value: &impl Serialize, for_people: String) -> Result<()> {
        let text = if self.json { serde_json::to_string_pretty(value)? } else { for_people };
        Ok(writeln!(std::io::stdout(), "{text}")?)
    }
}

/// Finds a node that answers. Only this harmless question is tried on one node after another.
fn connect(args: &AdminArgs) -> Result<(AdminClient, Status)> {
    let clients = match &args.config {
        Some(path) => {
            let config = Config::load(path)?;
            let (url, token) = (config.url(config.listen.admin), config.admin_token()?);
            vec![AdminClient::new(&url, &token, config.authority_file().as_deref())]
        }
        None => {
            let manifest = Manifest::load(&args.cluster)
                .context("say which cluster, with --cluster or --config")?;
            manifest.nodes.iter().map(|node| AdminClient::of(&manifest, node)).collect()
        }
    };
    let began = Instant::now();
    let mut found = first_to_answer(&clients);
    if let (Action::Wait { .. }, Err(error)) = (&args.action, &found) {
        eprintln!("{error}\nTrying again for {START_TIME:?}.");
        while found.is_err() && began.elapsed() < START_TIME {
            std::thread::sleep(POLL_EVERY);
            found = first_to_answer(&clients);
        }
    }
    found
}

fn first_to_answer(clients: &[AdminClient]) -> Result<(AdminClient, Status)> {
    let mut failures = Vec::new();
    for client in clients {
        match client.sign_in() {
            Ok(found) => return Ok(found),
            Err(error) => failures.push(format!("{error:#}")),
        }
    }
    failures.dedup();
    bail!("no node gave its status:\n  {}", failures.join("\n  "))
}

/// What a command destroys, if anything.
fn warning(command: &Command, status: &Status) -> Option<String> {
    Some(match command {
        Command::Add(target) => format!(
            "This formats {target}, where blank. Whatever was at such a path before is given up for ever."
        ),
        Command::Replace { node, disk, give_up } => format!(
            "This erases {} on {node}, whatever is on it. The disk that was at that path before is given up for ever.{}",
            disk.display(),
            String::from_iter(give_up.iter().map(|it| format!(" So is its copy of {it:?}, in every version.")))
        ),
        Command::GiveUpFlash { node } => format!(
            "Each disk of {node} that misses its log on flash goes back by up to a minute, for good. \
             Any write of that time with no copy elsewhere is lost. If the flash is only unmounted, \
             mount it instead."
        ),
        Command::DeclareLost(target) => format!(
            "Nothing will wait for {target} again. Any write with no copy elsewhere is given \
             up. To rebuild without giving anything up for ever, use `give-up`."
        ),
        Command::Forget(target) => format!(
            "This removes {target} from the cluster for ever. Any write with no copy elsewhere is \
             given up."
        ),
        Command::AcceptSurvivors { partition } => format!(
            "{}\n\nThis first gathers what every disk within reach has of these partitions. It gives \
             up the writes that only the other disks have, or that all have lost: objects that those \
             overwrote or deleted will come back, and those that they made will be gone, without \
             any error.",
            tables::doubts(status, *partition)
        ),
        Command::RebuildRegistry { with, .. } => format!(
            "This replaces whatever the registry holds with the newest map that any node has. Every \
             disk is then synced with its peers. It waits for the nodes in that map, and for {}. Name \
             any other node with --with, or its writes are given up. The disks of a node that is only \
             in --without are declared lost, for ever.",
            with.join(", ")
        ),
        Command::TrustRegistry => "This says that the registry was not restored from a backup. If it \
            was, nodes may serve old values, and writes that only the absent nodes have may be lost: \
            use `rebuild-registry` then."
            .into(),
        Command::ForgetFutureDates => "This gives up every date of a deleted object that is ahead of \
            the clocks, so check first that they are right. If such an object is put again, a client \
            that sends its old date gets 304 for If-Modified-Since, and passes If-Unmodified-Since, \
            though the bytes have changed. Empty such clients' caches. No object is lost."
            .into(),
        Command::PurgeBucket { .. } => "This erases for good whatever any disk has of that bucket, \
            now or when it returns, locked objects too. After a restore or a loss they may be the \
            last copies of acknowledged puts: `revive-bucket` shows them."
            .into(),
        Command::RaiseLevel(_) => "After this, no node can go back to a release that lacks the new \
            features. From level 4 on, links of Signature Version 2 get 403, unless \
            `s3.presigned_v2` is set. And a host name with a dot gets 400 unless it is listed, so \
            give --add-host for any that has had no request since the nodes were upgraded."
            .into(),
        Command::NeverRestored { promised: true } => "This promises that no machine, and not etcd, \
            is ever put back to a snapshot or a backup. If one is, nodes may serve old values, and \
            writes may be lost."
            .into(),
        Command::RemoveHost { name } => format!("Whoever uses {name} will be refused from now on."),
        Command::RevokeKey { id } => format!("Whoever uses {id} will be refused from now on."),
        Command::RevokeToken { name } => format!("The token of {name} will be refused from now on."),
        // It asks by itself.
        Command::AcceptTime(_) => return None,
        Command::Drain(_)
        | Command::Undrain(_)
        | Command::Maintenance { .. }
        | Command::EndMaintenance(_)
        | Command::GiveUp(_)
        | Command::NeverRestored { promised: false }
        | Command::Scrub
        | Command::AddHost { .. }
        | Command::ReviveBucket { .. }
        | Command::CreateKey { .. }
        | Command::CreateBucket { .. }
        | Command::Grant { .. }
        | Command::ImportKey { .. }
        | Command::SetPolicy { .. }
        | Command::RemovePolicy { .. }
        | Command::SetLimit { .. }
        | Command::CreateToken { .. }
        | Command::SetPublic { .. }
        | Command::SetQuota { .. }
        | Command::Withdraw { .. }
        | Command::MayCreateBuckets { .. } => return None,
    })
}

fn confirm(warning: &str) -> Result<()> {
    ensure!(std::io::stdin().is_terminal(), "{warning}\nNothing was done. Add --yes to go ahead.");
    eprint!("{warning}\nType yes to go ahead: ");
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == "yes", "nothing was done");
    Ok(())
}

/// The scrub goes on if this is interrupted.
fn follow_scrub(client: &AdminClient) -> Result<()> {
    let bar = ProgressBar::new(100)
        .with_style(ProgressStyle::with_template("{bar:30} {pos}%, {eta} left")?);
    loop {
        std::thread::sleep(POLL_EVERY);
        let disks = client.status()?.nodes.into_iter().flat_map(|node| node.disks);
        let Some(slowest) = disks.filter_map(|disk| disk.scrubbed_percent).min() else {
            bar.finish_and_clear();
            return Ok(());
        };
        bar.set_position(slowest.into());
    }
}
