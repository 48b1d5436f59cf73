//! The processes of a `dev` cluster.
//!
//! A tool may kill any of them and start another in its place, so a node is known by the lock on
//! its folder, and not by being our child.

use std::fs::{self, File};
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cairn_cluster::Unready;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::sleep;

use crate::admin::READY_PATH;
use crate::manifest::{Manifest, ManifestNode};
use crate::operator::AdminClient;
use crate::system::FolderLock;

const POLL_EVERY: Duration = Duration::from_millis(25);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
/// Longer than a node takes to give up on its requests and its disks.
const STOP_TIMEOUT: Duration = Duration::from_secs(45);

pub struct Nodes<'a> {
    nodes: Vec<DevNode<'a>>,
}

struct DevNode<'a> {
    entry: &'a ManifestNode,
    admin: AdminClient,
    pid_file: &'a Path,
    folder: &'a Path,
    /// The process that we started, and the task that waits for its end.
    child: Mutex<Option<(Pid, JoinHandle<()>)>>,
}

impl<'a> Nodes<'a> {
    pub fn new(manifest: &'a Manifest) -> Self {
        let nodes = manifest.nodes.iter().filter_map(|entry| {
            let pid_file = entry.pid_file.as_deref()?;
            Some(DevNode {
                entry,
                admin: AdminClient::of(manifest, entry),
                pid_file,
                folder: pid_file.parent()?,
                child: Mutex::default(),
            })
        });
        Self { nodes: nodes.collect() }
    }

    /// Starts those that do not run yet, and waits until all serve.
    pub async fn start(&self) -> Result<()> {
        self.nodes.iter().try_for_each(DevNode::start)?;
        try_join_all(self.nodes.iter().map(DevNode::serving)).await.map(drop)
    }

    pub async fn stop(&self) -> Result<()> {
        // A paused node would never see the first.
        self.signal(Signal::TERM);
        self.signal(Signal::CONT);
        let started = Instant::now();
        while let Some(node) = self.nodes.iter().find(|node| node.pid().is_some()) {
            if started.elapsed() > STOP_TIMEOUT {
                self.signal(Signal::KILL);
                bail!(
                    "{} did not stop, and was killed; see {}",
                    node.entry.name,
                    node.folder.join("log").display()
                );
            }
            sleep(POLL_EVERY).await;
        }
        for node in &self.nodes {
            let _ = fs::remove_file(node.pid_file);
        }
        Ok(())
    }

    fn signal(&self, signal: Signal) {
        for pid in self.nodes.iter().filter_map(DevNode::pid) {
            // It may have ended since.
            let _ = kill_process(pid, signal);
        }
    }
}

impl DevNode<'_> {
    fn pid(&self) -> Option<Pid> {
        let child = self.child.lock();
        let child = child.as_ref().filter(|(_, waiter)| !waiter.is_finished());
        child.map(|(pid, _)| *pid).or_else(|| FolderLock::holder(self.folder))
    }

    fn start(&self) -> Result<()> {
        let pid = match self.pid() {
            Some(left_running) => left_running,
            None => self.spawn().with_context(|| format!("cannot start {}", self.entry.name))?,
        };
        Ok(fs::write(self.pid_file, format!("{}\n", pid.as_raw_nonzero()))?)
    }

    fn spawn(&self) -> Result<Pid> {
        let log = File::options().create(true).append(true).open(self.folder.join("log"))?;
        let mut command = Command::new(&self.entry.command[0]);
        command.args(&self.entry.command[1..]);
        let mut child =
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?;
        let pid =
            child.id().and_then(|id| Pid::from_raw(id as i32)).context("it has no process id")?;
        let name = self.entry.name.clone();
        let waiter = tokio::spawn(async move {
            if let Ok(status) = child.wait().await
                && !status.success()
            {
                tracing::warn!(
                    "{name} has ended ({status}); cluster.json has the command that starts it again"
                );
            }
        });
        *self.child.lock() = Some((pid, waiter));
        Ok(pid)
    }

    async fn serving(&self) -> Result<()> {
        let mut complained = Instant::now();
        loop {
            let client = self.admin.clone();
            let answer = spawn_blocking(move || client.text(READY_PATH)).await?;
            ensure!(
                self.pid().is_some(),
                "{} did not start. Its log ends:\n{}",
                self.entry.name,
                self.end_of_log()
            );
            let Err(why) = answer else { return Ok(()) };
            if complained.elapsed() > COMPLAIN_EVERY {
                tracing::warn!("still waiting for {}: {why}", self.entry.name);
                // That may need an operator, whose commands need cluster.json.
                let needs = [Unready::NoQuorum.to_string(), "rebuild".into(), "master key".into()];
                if needs.iter().any(|words| why.to_string().contains(words))
                    || self.awaits_replace().await?
                {
                    return Ok(());
                }
                complained = Instant::now();
            }
            sleep(POLL_EVERY).await;
        }
    }

    /// Whether some node has a drive that it formats only when told to. If so, it says which.
    async fn awaits_replace(&self) -> Result<bool> {
        let client = self.admin.clone();
        let nodes =
            spawn_blocking(move || client.status()).await?.into_iter().flat_map(|it| it.nodes);
        let mut disks = nodes.flat_map(|it| it.disks).filter_map(|it| Some((it.path, it.problem?)));
        let refused = disks.find(|(_, problem)| problem.contains("replace"));
        Ok(refused
            .inspect(|(path, problem)| tracing::warn!("{}: {problem}", path.display()))
            .is_some())
    }

    fn end_of_log(&self) -> String {
        let log = fs::read_to_string(self.folder.join("log")).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(5)..].join("\n")
    }
}
