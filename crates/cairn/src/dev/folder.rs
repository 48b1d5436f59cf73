//! The folder of a `dev` cluster.
//!
//! ```text
//! cluster.json  cluster.secret  admin.token  master.key  dev.json  dev.pid  registry/  [authority.pem  authority.key]
//! n1/  cairn.toml  disk1  disk2  log  pid  map  [flash-log/]  [tls.pem  tls.key]
//! ```

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use cairn_map::Level;
use cairn_map::registry::Registry;
use serde::{Deserialize, Serialize};

use super::DevArgs;
use crate::authority::{self, Authority};
use crate::config::{Config, Draft};
use crate::founding::Founding;
use crate::manifest::{Manifest, ManifestNode};
use crate::secrets::{self, SECRET_FILE, TOKEN_FILE};
use crate::system::{self, FolderLock};

const MEMORY_FILE: &str = "dev.json";
const PID_FILE: &str = "dev.pid";
/// Somebody is watching a `dev` cluster, and will not wait as long as for a real machine's reboot.
const REBUILD_AFTER: &str = "1m";

/// What the folder remembers from one start to the next.
#[derive(Serialize, Deserialize)]
struct Memory {
    nodes: u16,
    disks: u16,
    disk_bytes: u64,
    extent_bytes: Option<u64>,
    etcd: Vec<String>,
    founding: Founding,
    /// Once it is, an empty registry is a lost one, and must not be founded again.
    founded: bool,
}

pub struct DevFolder {
    path: PathBuf,
    memory: Memory,
    _lock: FolderLock,
}

impl DevFolder {
    pub fn open(args: &DevArgs) -> Result<Self> {
        // Before anything is written, so that the release which wrote the folder can still run it.
        for entry in fs::read_dir(&args.dir).into_iter().flatten().flatten() {
            crate::node::check_saved_map(&entry.path(), Level::LATEST)?;
        }
        let lock = FolderLock::take(&args.dir)?;
        let path = args.dir.canonicalize()?;
        let file = path.join(MEMORY_FILE);
        let mut memory =
            if file.exists() { secrets::read_private_json(&file)? } else { Memory::new() };
        memory.follow(args)?;
        secrets::provide(&path)?;
        // It says that every node serves, which is not so yet.
        let _ = fs::remove_file(path.join(Manifest::FILE));
        fs::write(path.join(PID_FILE), format!("{}\n", std::process::id()))?;
        Ok(Self { path, memory, _lock: lock })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn registry(&self) -> PathBuf {
        self.path.join("registry")
    }

    /// Writes each node's configuration. Gives what `cluster.json` is to say, and one of them.
    pub fn configure(&self, args: &DevArgs) -> Result<(Manifest, Config)> {
        let program = std::env::current_exe()?.display().to_string();
        let (mut nodes, mut last) = (Vec::new(), None);
        let authority = args.tls.then(|| Authority::provide(&self.path, &self.path)).transpose()?;
        for number in 1..=self.memory.nodes {
            let folder = self.path.join(format!("n{number}"));
            let (text, config) = self
                .draft(args, number)
                .finish(&args.set, &folder)
                .context("these options do not work")?;
            let file = folder.join("cairn.toml");
            system::make_private_folder(&folder)?;
            authority.iter().try_for_each(|authority| authority.certify(&config))?;
            fs::write(&file, format!("# `cairn dev` writes this anew at each start.\n\n{text}"))?;
            nodes.push(ManifestNode {
                pid_file: Some(folder.join(crate::system::PID_FILE)),
                ..ManifestNode::new(&config, &program, &file)
            });
            last = Some(config);
        }
        let config = last.context("a cluster has nodes")?;
        self.remember()?;
        let manifest = Manifest::new(&self.memory.founding.key, &config, nodes)?;
        Ok((Manifest { other_pid_files: vec![self.path.join(PID_FILE)], ..manifest }, config))
    }

    fn draft(&self, args: &DevArgs, number: u16) -> Draft {
        let memory = &self.memory;
        let bytes = |size: u64| format!("{size}B");
        let mut draft = Draft::default();
        draft.set("name", format!("n{number}"));
        draft.set("state_dir", ".");
        draft.set("secret_file", format!("../{SECRET_FILE}"));
        draft.set("admin_token_file", format!("../{TOKEN_FILE}"));
        draft
            .set("disks", (1..=memory.disks).map(|disk| format!("disk{disk}")).collect::<Vec<_>>());
        // The nodes share the machine, and would only get in each other's way with a thread a core.
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        draft.set("threads", (cores / usize::from(memory.nodes)).max(2) as i64);
        draft.listen(address(number).into(), args.port);
        if args.tls {
            draft.secure("tls", &format!("../{}", authority::CERTIFICATE_FILE));
        }
        if memory.etcd.is_empty() {
            draft.set(
                "registry.embedded",
                SocketAddr::from((address(0), args.port + 2)).to_string(),
            );
        } else {
            draft.set("registry.etcd", memory.etcd.clone());
            draft.set("registry.prefix", format!("/cairn-dev-{:016x}", memory.founding.lineage));
        }
        draft.set("storage.file_size", bytes(memory.disk_bytes));
        for (name, size) in [
            ("extent", memory.extent_bytes),
            ("cache", args.cache_size.map(|size| size.0)),
            ("flash_cache", args.flash_cache_size.map(|size| size.0)),
            ("flash_log", args.flash_log_size.map(|size| size.0)),
        ] {
            if let Some(size) = size {
                draft.set(&format!("storage.{name}_size"), bytes(size));
            }
        }
        draft.set("storage.format_unasked", true);
        draft.set("storage.faults", args.faults);
        draft.set("storage.profile", &*args.disk_profile);
        draft.set("cluster.first_nodes", i64::from(memory.nodes));
        draft.set("cluster.memory_snapshots", false);
        draft.set("cluster.rebuild_after", REBUILD_AFTER);
        draft.set("cluster.stop_notice", "0s");
        draft
    }

    pub async fn found_once(&mut self, registry: &dyn Registry, config: &Config) -> Result<()> {
        if !self.memory.founded {
            config.registry.check_for_founding().await.context("cannot found the cluster")?;
            self.memory
                .founding
                .carry_out(registry, &[], config.data_path().max_level)
                .await
                .context("cannot found the cluster")?;
            self.memory.founded = true;
            self.remember()?;
        }
        Ok(())
    }

    fn remember(&self) -> Result<()> {
        secrets::write_private(
            &self.path.join(MEMORY_FILE),
            serde_json::to_vec_pretty(&self.memory)?,
        )
    }

    pub fn publish(&self, manifest: &Manifest) -> Result<()> {
        manifest.save(&self.path)
    }

    pub fn close(self) {
        let _ = fs::remove_file(self.path.join(PID_FILE));
    }
}

/// Node 1 is at 127.0.0.11. The registry has the place of a node 0.
fn address(node: u16) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(127, 0, 0, 10).to_bits() + u32::from(node))
}

impl Memory {
    fn new() -> Self {
        Self {
            nodes: 3,
            disks: 2,
            disk_bytes: ByteSize::gib(8).0,
            extent_bytes: None,
            etcd: Vec::new(),
            founding: Founding::new(),
            founded: false,
        }
    }

    /// Takes over the options that were given, unless that would leave data behind.
    fn follow(&mut self, args: &DevArgs) -> Result<()> {
        for (option, had, given) in
            [("nodes", &mut self.nodes, args.nodes), ("disks", &mut self.disks, args.disks)]
        {
            let given = given.unwrap_or(*had);
            ensure!(
                !self.founded || given >= *had,
                "this folder's cluster has --{option} {had}, and cannot start with fewer; use another --dir"
            );
            *had = given;
        }
        if let Some(etcd) = &args.etcd {
            ensure!(
                !self.founded || !self.etcd.is_empty(),
                "this folder's cluster keeps its map in the folder; for --etcd, use another --dir"
            );
            self.etcd = etcd.clone();
        }
        self.disk_bytes = args.disk_size.map_or(self.disk_bytes, |size| size.0);
        self.extent_bytes = args.extent_size.map(|size| size.0).or(self.extent_bytes);
        Ok(())
    }
}
