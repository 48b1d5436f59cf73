//! `cairn dev`: a whole cluster on this machine, one process a node.

mod folder;
mod nodes;

use std::io::Write;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use cairn_map::registry::Embedded;
use cairn_net::{Client, Credentials, Secret, Timing};

use self::folder::DevFolder;
use self::nodes::Nodes;
use crate::admin::time::Acceptance;
use crate::config::Setting;
use crate::manifest::Manifest;
use crate::signals::{self, Hangup};
use crate::{AdminClient, Command, RemoteRegistry, founding, secrets, system};

const READ_SECRETS_EVERY: Duration = Duration::from_millis(500);
const RAISE_LEVEL_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(
    after_help = "The folder remembers --nodes, --disks, --disk-size, --extent-size, --etcd and --never-restored. Raise --nodes or --disks to grow the cluster."
)]
pub struct DevArgs {
    /// The folder for all state and logs
    #[arg(long, value_name = "D", default_value = "cairn-data")]
    dir: PathBuf,
    /// How many nodes [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(3..=1000))]
    nodes: Option<u16>,
    /// How many disks each has [default: 2]
    #[arg(long, value_name = "M", value_parser = clap::value_parser!(u16).range(1..=256))]
    disks: Option<u16>,
    /// The size of each disk, which is a sparse file [default: 8GiB]
    #[arg(long, value_name = "S", value_parser = cairn_units::capacity)]
    disk_size: Option<ByteSize>,
    /// The size of an extent [default: to suit the disk]
    #[arg(long, value_name = "S", value_parser = cairn_units::capacity)]
    extent_size: Option<ByteSize>,
    /// Each node's memory for cached object bytes [default: 256MiB]
    #[arg(long, value_name = "S", value_parser = cairn_units::capacity)]
    cache_size: Option<ByteSize>,
    // Off by default: see `Storage::flash_cache_size`, and `journal/a-read-cache-on-flash.md`.
    /// Each node's read cache on flash, in the file D/nI/flash-cache [default: 0]
    #[arg(long, value_name = "S", value_parser = cairn_units::capacity)]
    flash_cache_size: Option<ByteSize>,
    // Off by default: see `Storage::flash_log_dir`, and `journal/wiring-the-log-on-flash.md`.
    /// Each disk's log on flash, in a file under D/nI/flash-log. It takes five extents or more [default: 0]
    #[arg(long, value_name = "S", value_parser = cairn_units::capacity)]
    flash_log_size: Option<ByteSize>,
    /// Node i serves S3 at 127.0.0.(10+i):P, and uses the next two ports too
    #[arg(long, value_name = "P", default_value_t = 9000, value_parser = clap::value_parser!(u16).range(1..=65533))]
    port: u16,
    // Off by default, as clients must then be given the authority. Turn it on to try them over TLS.
    // `Config::tls` has the figures, from `journal/who-may-do-what.md`.
    /// Serve S3 and the console over TLS, signed by an authority that is made in the folder
    #[arg(long)]
    tls: bool,
    // Off by default, and only for tests. `cairn_disk::Options::faults` has the figures, from
    // `journal/driving-a-disk.md`.
    /// Put the disks behind the fault layer: a SIGKILL then acts like a power cut
    #[arg(long)]
    faults: bool,
    // Off by default, and only for tests and benchmarks. `cairn_disk::Profile` has the figures,
    // from `journal/a-drives-mechanics.md`.
    /// Make the disks as slow as hard disks, with their write cache on or (write-through) off
    #[arg(long, value_name = "PROFILE", value_parser = ["native", "hdd", "hdd-write-through"], default_value = "native")]
    disk_profile: String,
    // Off by default, so that `dev` needs no other program. Give it to try the registry that
    // production uses. No gain was measured. See `journal/registry.md`.
    /// Keep the map in this etcd, and not in the folder
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    etcd: Option<Vec<String>>,
    // Off by default, as a restore could then bring old data back. Give it to try what production may
    // use. See `journal/a-power-cut-needs-no-operator.md` for what it gains.
    /// Promise that the folder, or a part of it, is never put back to an earlier state. The cluster
    /// then starts with most nodes, and most reads do not need the registry
    #[arg(long)]
    never_restored: bool,
    /// Set anything else in each node's configuration, such as cluster.rebuild_after=10s
    #[arg(long, value_name = "NAME=VALUE")]
    set: Vec<Setting>,
}

pub fn run(args: DevArgs) -> Result<()> {
    crate::config::refuse_settings_in_environment()?;
    system::start_logging();
    system::abort_on_panic();
    signals::log_fatal_ones();
    let mut folder = DevFolder::open(&args)?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let outcome = runtime.block_on(serve(&mut folder, &args));
    runtime.shutdown_background();
    folder.close();
    outcome
}

async fn serve(folder: &mut DevFolder, args: &DevArgs) -> Result<()> {
    let mut stop = pin!(signals::stop(Hangup::Stops)?);
    let (manifest, config) = folder.configure(args)?;
    let secrets = config.secrets()?;
    let credentials = secrets::credentials(&secrets);
    tokio::spawn(follow_secrets(config.secret_file.clone(), secrets, credentials.clone()));
    let _registry = match config.registry.embedded {
        None => None,
        Some(address) => {
            let path = folder.registry();
            let open = || {
                Embedded::open(&path)
                    .map_err(|error| std::io::Error::other(format!("{}: {error}", path.display())))
            };
            let served = system::retry_bind(async || {
                RemoteRegistry::serve(open()?, address, credentials.clone()).await
            });
            Some(served.await.with_context(|| {
                format!("cannot serve the registry at {address}; is --port free?")
            })?)
        }
    };
    let client = Client::new(credentials, None, Timing::default());
    let registry = config.registry.connect(&client, None)?;
    folder.found_once(&*registry, &config).await?;
    if args.never_restored {
        founding::say_never_restored(&*registry).await.context("cannot apply --never-restored")?;
    }

    let nodes = Nodes::new(&manifest);
    let running = async {
        nodes.start().await?;
        let has_every_feature = raise_level(&manifest).await;
        // Or expiry and locks would be late by as long as it was stopped.
        let acceptance = Acceptance { clocks_were_right: true, ..Acceptance::default() };
        if let Err(error) = execute(&manifest, Command::AcceptTime(acceptance)).await {
            eprintln!("cannot accept the time; run `cairn admin accept-time`: {error:#}");
        }
        folder.publish(&manifest)?;
        // Nobody may be listening any more, and that is no reason to stop.
        let _ = write!(std::io::stdout(), "{}", greeting(&manifest, folder));
        // The cluster may first need an operator.
        while !has_every_feature && !raise_level(&manifest).await {
            tokio::time::sleep(RAISE_LEVEL_EVERY).await;
        }
        std::future::pending().await
    };
    let outcome = tokio::select! {
        failure = running => failure,
        () = &mut stop => Ok(()),
    };
    // The registry outlives the nodes, which record in it that they stopped cleanly.
    outcome.and(nodes.stop().await)
}

/// Keeps the registry in step with the nodes, which say so if the file is wrong.
async fn follow_secrets(file: PathBuf, mut held: Vec<Secret>, credentials: Credentials) {
    loop {
        tokio::time::sleep(READ_SECRETS_EVERY).await;
        if let Ok(new) = secrets::read_secrets(&file)
            && new != held
            // It may miss a pass of a rotation, which lasts only until the nodes have seen it.
            && new.iter().any(|it| held.contains(it))
        {
            credentials.replace(&secrets::credentials(&new));
            held = new;
        }
    }
}

/// Finishes an upgrade, since all nodes have started from one program. Says whether that is done.
async fn raise_level(manifest: &Manifest) -> bool {
    let command = Command::RaiseLevel(crate::admin::hosts::HostChoices::keep_all());
    execute(manifest, command).await.is_ok()
}

async fn execute(manifest: &Manifest, command: Command) -> Result<()> {
    let client = AdminClient::of(manifest, &manifest.nodes[0]);
    tokio::task::spawn_blocking(move || client.execute(&command)).await?.map(drop)
}

fn greeting(manifest: &Manifest, folder: &DevFolder) -> String {
    let Manifest { access_key, secret_key, region, nodes, .. } = manifest;
    let (endpoint, admin, folder) = (&nodes[0].s3, &nodes[0].admin, folder.path().display());
    let bundle = manifest.authority_file.as_ref();
    let bundle =
        bundle.map(|file| format!(" AWS_CA_BUNDLE={}", file.display())).unwrap_or_default();
    format!(
        "Cairn is serving: {} nodes of {} disks, in {folder}

  Endpoint    {endpoint}
  Region      {region}
  Access key  {access_key}
  Secret key  {secret_key}
  Console     {admin}  (its token is in cluster.json)

Paste this into another shell, and the AWS CLI uses it:

  export AWS_ENDPOINT_URL={endpoint} AWS_ACCESS_KEY_ID={access_key} AWS_SECRET_ACCESS_KEY={secret_key} AWS_DEFAULT_REGION={region}{bundle}

Ctrl-C stops it.
",
        nodes.len(),
        nodes[0].disks.len(),
    )
}
