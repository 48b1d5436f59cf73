//! `cairn node`: the cluster's logic, given real time, sockets and disks.

mod archive;
mod disks;
mod errand;
mod flush_notes;
mod runtime;
mod transport;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cairn_cluster::{Call, Env, Host, Readiness, Setup};
use cairn_map::registry;
use cairn_net::{Client, Message, Timing};
use cairn_s3::{Limits, Listener};
use futures::FutureExt;
use futures::future::OptionFuture;

use self::disks::Devices;
pub use self::disks::LocalDisk;
pub use self::errand::Errand;
use self::runtime::TokioRuntime;
use self::transport::Network;
use crate::admin;
use crate::config::Config;
use crate::system::{self, FolderLock, Port, patiently};

/// A hung disk must not keep the process from ending. Giving up is as safe as a crash.
const STOP_PATIENCE: Duration = Duration::from_secs(30);
/// So many file descriptors, or half of them if that is less, are kept from the clients of the S3
/// port: for peers, disks, the registry and the admin port.
const RESERVED_FILES: usize = 4096;
const ASK_PEERS_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// At this start, format the configured disks that are blank, and make missing disk files
    #[arg(long)]
    format: bool,
}

/// What a node's process shares between its ports.
pub struct Daemon {
    config: Config,
    config_path: PathBuf,
    network: Arc<Network>,
    devices: Devices,
    host: OnceLock<Arc<Host>>,
    /// Set once the S3 port listens.
    readiness: OnceLock<Arc<Readiness>>,
    stopping: AtomicBool,
    pub pulse: admin::Pulse,
    last_troubles: tokio::sync::Mutex<Option<(Instant, Vec<String>)>>,
}

impl Daemon {
    /// An error until the node has a map.
    pub fn host(&self) -> Result<&Arc<Host>> {
        self.host.get().context("this node is opening its disks, or waiting for the registry")
    }

    /// What the clients of the S3 port may hold. The admin port has the same timeouts.
    pub fn limits(&self) -> Limits {
        let limits = self.config.s3.limits(self.config.data_path().transfer_bytes);
        let files = system::file_limit();
        let connections = limits.connections.min(files - RESERVED_FILES.min(files / 2));
        Limits { connections, ..limits }
    }

    /// Whether clients should be sent here, or why not.
    pub fn readiness(&self) -> Result<()> {
        ensure!(!self.stopping.load(Relaxed), "this node is stopping");
        let host = self.host()?;
        match host.registry_problem() {
            _ if host.is_ready() => {
                Ok(self.readiness.get().context("this node is starting")?.verdict()?)
            }
            Some(problem) => Err(problem.into()),
            None if host.node().map().partition_count() > 0 => {
                bail!("this node is opening its disks")
            }
            None => bail!(
                "the cluster waits until `cluster.first_nodes` nodes each have a disk in service"
            ),
        }
    }

    /// Why the cluster is not whole, as of some moment during this call.
    pub async fn troubles(&self) -> Result<Vec<String>> {
        let (host, asked) = (self.host()?, Instant::now());
        // Anybody may ask this, and finding out troubles every node, so callers share the work.
        let mut last = self.last_troubles.lock().await;
        if let Some((_, troubles)) = last.as_ref().filter(|(began, _)| *began > asked) {
            return Ok(troubles.clone());
        }
        let (began, mut troubles) = (Instant::now(), host.troubles().await);
        // Without the registry, no node knows that its map is the newest.
        troubles.splice(..0, host.registry_problem().map(|problem| problem.to_string()));
        *last = Some((began, troubles.clone()));
        Ok(troubles)
    }

    /// Answers a call from another node. Only what is brief runs on the connection's task.
    fn answer(
        self: &Arc<Self>,
        request: Message,
    ) -> Option<impl Future<Output = Option<Message>> + use<>> {
        let task = match Errand::from_message(&request) {
            Some(errand) => tokio::spawn(self.clone().run_errand(errand)),
            None => {
                let (node, call) =
                    (self.host.get()?.node(), Call::decode(transport::frame(request))?);
                let is_brief = call.is_brief();
                let response = node.serve(call).map(transport::message);
                if is_brief {
                    return Some(response.map(Some).left_future());
                }
                tokio::spawn(response)
            }
        };
        Some(task.map(Result::ok).right_future())
    }
}

/// Runs a node until it is told to stop.
pub fn run(args: NodeArgs) -> Result<()> {
    let config = Config::load(&args.config)?;
    system::start_logging();
    system::abort_on_panic();
    let lock = FolderLock::take(&config.state_dir).context("`state_dir`")?;
    // Held to the very end of the process, so that whoever gets it next finds the disks free.
    std::mem::forget(lock);

    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if let Some(threads) = config.threads {
        builder.worker_threads(threads.get());
    }
    let runtime = builder.enable_all().thread_name("node").build()?;
    let outcome = runtime.block_on(serve(config, args));
    runtime.shutdown_background();
    outcome
}

async fn serve(config: Config, args: NodeArgs) -> Result<()> {
    let stop = system::stop_signal()?.shared();
    let (credentials, token) = (config.credentials()?, config.admin_token()?);
    let tls = config.tls.as_ref().map(|tls| tls.acceptor()).transpose()?;
    let client = Client::new(credentials.clone(), config.listen.source(), Timing::default());
    let registry = config.registry.connect(&client, config.listen.source())?;
    let daemon = Arc::new(Daemon {
        config,
        config_path: args.config,
        network: Arc::new(Network::new(client)),
        devices: Devices::default(),
        host: OnceLock::new(),
        readiness: OnceLock::new(),
        stopping: AtomicBool::new(false),
        pulse: admin::Pulse::default(),
        last_troubles: Default::default(),
    });
    let config = &daemon.config;

    // Every port is claimed before a disk is touched, so that a wrong setting changes nothing.
    let listen = &config.listen;
    let refused = |name, address| move || format!("`listen.{name}`: cannot listen on {address}");
    let s3_port =
        patiently(async || Port::bind(listen.s3)).await.with_context(refused("s3", listen.s3))?;
    let admin_port = patiently(async || Port::bind(listen.admin)?.listen())
        .await
        .with_context(refused("admin", listen.admin))?;
    let node_port = patiently(async || {
        let daemon = daemon.clone();
        let handler =
            move |request| OptionFuture::from(daemon.answer(request)).map(Option::flatten);
        cairn_net::Server::bind(listen.nodes, credentials.clone(), Timing::default(), handler).await
    })
    .await
    .with_context(refused("nodes", listen.nodes))?;
    tokio::spawn(system::keep_returning_memory());
    let metrics = admin::Metrics::new(daemon.clone());
    node_port.register(&mut metrics.registry());
    daemon.pulse.follow(metrics.clone());
    let admin_port = Listener { socket: admin_port, tls: tls.clone() };
    tokio::spawn(admin::serve(admin_port, daemon.clone(), token, metrics.clone()));

    let start = async {
        let setup = Setup {
            name: config.name.clone(),
            zone: config.zone.clone(),
            address: listen.advertised().to_string(),
            disks: daemon.open_disks(args.format).await,
            upkeep: config.upkeep(),
            archive: Arc::new(archive::Files::in_folder(&config.state_dir)),
        };
        let env = Env {
            runtime: Arc::new(TokioRuntime::current()),
            transport: daemon.network.clone(),
            registry,
        };
        let host = Host::start(env, config.data_path(), setup).await?;
        daemon.network.follow(host.node());
        tokio::select! {
            () = host.until_enrolled() => anyhow::Ok(host),
            estranged = host.estrangement() => Err(estranged.into()),
        }
    };
    let host = tokio::select! {
        host = start => host?,
        () = stop.clone() => return Ok(()),
    };
    let host = daemon.host.get_or_init(|| host);

    tokio::spawn(listen_to_peers(host.clone()));

    let limits = daemon.limits();
    if limits.connections < config.s3.max_connections as usize {
        let connections = limits.connections;
        tracing::warn!(connections, "`ulimit -n` is too low for `s3.max_connections`; raise it");
    }
    let s3 =
        cairn_s3::Server::new(host.node().clone(), &config.s3, limits, &mut metrics.registry());
    tracing::info!(name = config.name, s3 = %listen.s3, admin = %listen.admin, "started");
    let stop = stop.map(|()| {
        tracing::info!("stopping; requests under way may finish");
        daemon.stopping.store(true, Relaxed);
    });
    let socket = s3_port.listen().with_context(refused("s3", listen.s3))?;
    let max_clock_error = Duration::from_secs(cairn_s3::MAX_SKEW_S.unsigned_abs());
    daemon.readiness.get_or_init(|| Readiness::watch(host, max_clock_error));
    tokio::select! {
        () = s3.serve(Listener { socket, tls }, stop) => {}
        estranged = host.estrangement() => return Err(estranged.into()),
    }
    tokio::time::timeout(STOP_PATIENCE, host.stop())
        .await
        .context("not every disk closed; they will be synced with their peers at the next start")?;
    tracing::info!("stopped");
    Ok(())
}

/// Most changes to the map reach a node that is cut off from the registry, because replicas refuse
/// its requests until they have. A revoked key stops no request, and its ratification calls each
/// node only once, so the node has to ask.
async fn listen_to_peers(host: Arc<Host>) {
    loop {
        tokio::time::sleep(ASK_PEERS_EVERY).await;
        if let Some(registry::Error::Unavailable(_)) = host.registry_problem() {
            host.node().ask_a_peer().await;
        }
    }
}
