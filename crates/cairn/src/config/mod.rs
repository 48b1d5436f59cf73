//! A node's configuration file. `docs/configuration.md` describes each setting.

mod certificate;
mod draft;
mod effective;
mod environment;
mod flash_log;
mod master_keys;
mod names;
mod registry;
mod text;
mod tls;

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use cairn_cluster::Upkeep;
use cairn_disk::{Interface, Profile};
use cairn_map::{Level, REPLICAS};
use cairn_net::Secret;
use cairn_store::{Geometry, LatencyLimits};
use cairn_units::{some_capacity, some_duration};
use serde::Deserialize;

pub use self::certificate::{Flaw, Names, validity};
pub use self::draft::{Draft, Setting, revise};
pub use self::effective::{CheckConfigArgs, check};
pub use self::environment::refuse_settings as refuse_settings_in_environment;
pub use self::master_keys::COMMAND_TIMEOUT as KEY_COMMAND_TIMEOUT;
pub use self::registry::RegistrySettings;
pub use self::tls::TlsSettings;
pub use crate::secrets::read_text;
use crate::{secrets, system};

const ACCESS_LOG_HOURS: NonZeroUsize = NonZeroUsize::new(24).unwrap();
const SMALLEST_DISK: ByteSize = ByteSize::mib(64);
const INDEX_MEMORY_SHARE: u64 = 4;
const SMALLEST_FLASH_CACHE: ByteSize = ByteSize::mib(8);
/// A flash cache takes about one byte of memory for so many of its own.
const FLASH_BYTES_PER_MEMORY_BYTE: u64 = 1000;
/// Enough for a balancer that checks every second, and takes a node out after three failures.
const STOP_NOTICE: Duration = Duration::from_secs(5);

/// Paths in it are absolute, and its settings agree with each other.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub name: String,
    /// Keeps an object's copies in different racks or sites, so that losing one costs one copy.
    /// Empty by default, as only the operator knows the layout. `setup` demands it off loopback.
    /// `journal/placement.md` measures the balance with zones; the gain in durability was not
    /// measured.
    #[serde(default)]
    pub zone: String,
    pub state_dir: PathBuf,
    pub secret_file: PathBuf,
    pub admin_token_file: PathBuf,
    master_key_file: Option<PathBuf>,
    /// Prints the master keys, in place of a file. Off by default, as it needs a key service. Set it so
    /// that a machine which is stolen whole has no key. See `journal/encryption.md`.
    master_key_command: Option<Vec<String>>,
    pub disks: Vec<PathBuf>,
    pub threads: Option<NonZeroUsize>,
    /// Logs each S3 request to a file in this folder. Off by default, for its volume. Set it to learn
    /// who did what. See `journal/narrower-rights.md`.
    pub access_log_dir: Option<PathBuf>,
    access_log_hours: Option<NonZeroUsize>,
    pub listen: Listen,
    /// Encrypts the S3 and admin ports. Off by default, as it needs a certificate. `setup` turns
    /// it on except on loopback. The gain is secrecy, and was not measured. Its cost for
    /// small objects was lost in the noise (1,959 to 2,207 operations a core-second with it, 1,794
    /// to 2,146 without), and that for large ones was not measured: `journal/who-may-do-what.md`.
    pub tls: Option<TlsSettings>,
    pub registry: RegistrySettings,
    #[serde(default)]
    pub storage: Storage,
    #[serde(default)]
    pub cluster: Cluster,
    #[serde(default)]
    pub s3: cairn_s3::Config,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    pub s3: SocketAddr,
    pub admin: SocketAddr,
    pub nodes: SocketAddr,
    pub advertise: Option<SocketAddr>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Storage {
    #[serde(deserialize_with = "some_capacity")]
    pub cache_size: Option<ByteSize>,
    /// Serves most gets from copies on flash, and so spares hard disks their seeks. Off by default,
    /// as only the operator knows how much flash there is. Set it if the disks are hard disks.
    /// With 8% of the data, a full disk held 240 operations a second in two runs of three, and with
    /// only 2% in memory it missed 200 in all: `journal/a-read-cache-on-flash.md`.
    #[serde(deserialize_with = "some_capacity")]
    pub flash_cache_size: Option<ByteSize>,
    pub flash_cache_dir: Option<PathBuf>,
    #[serde(deserialize_with = "some_capacity")]
    pub flash_cache_write_rate: Option<ByteSize>,
    /// Puts each disk's log on flash, so that no put waits for a seek. Off by default, as only the
    /// operator knows where there is flash. Set it if the disks are hard disks. Small puts then take
    /// a tenth of the time: see `journal/wiring-the-log-on-flash.md`.
    pub flash_log_dir: Option<PathBuf>,
    #[serde(deserialize_with = "some_capacity")]
    pub flash_log_size: Option<ByteSize>,
    #[serde(deserialize_with = "some_capacity")]
    pub index_cache_size: Option<ByteSize>,
    #[serde(deserialize_with = "some_capacity")]
    pub transfer_memory: Option<ByteSize>,
    /// Lets formatting make a missing disk as a sparse file, so that no drive is needed. Off by
    /// default, as a missing path may be a drive that has not come up. Set it if the disks are
    /// files. No gain was measured. See `journal/running-a-node.md`.
    #[serde(deserialize_with = "some_capacity")]
    pub file_size: Option<ByteSize>,
    #[serde(deserialize_with = "some_capacity")]
    pub extent_size: Option<ByteSize>,
    /// Schedules each disk as a hard disk from the start. Off by default, as that does not suit
    /// flash, and the store can judge by timing its reads. Set it for hard disks: a nearly empty
    /// one is otherwise taken for flash. The gain was not measured. See
    /// `journal/a-drives-mechanics.md`.
    pub rotational: bool,
    /// Formats any file at a disk's path that is not a usable disk of this cluster, and a block device
    /// that is blank or this cluster's, so that healing needs no operator. Off by default, as a wrong
    /// path would cost a file. Only for `cairn dev`. No gain was measured. See
    /// `journal/running-a-node.md` and `journal/opening-a-disk-again.md`.
    pub format_unasked: bool,
    /// `threads` is off by default: see [`Interface::Threads`].
    pub interface: Interface,
    /// The hard disks' timings are off by default: see [`Profile`].
    pub profile: Profile,
    /// Off by default, and only for tests: see [`cairn_disk::Options::faults`].
    pub faults: bool,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Cluster {
    pub first_nodes: Option<usize>,
    #[serde(deserialize_with = "some_duration")]
    pub rebuild_after: Option<Duration>,
    #[serde(deserialize_with = "some_duration")]
    stop_notice: Option<Duration>,
    #[serde(deserialize_with = "some_duration")]
    pub seal_every: Option<Duration>,
    #[serde(deserialize_with = "some_duration")]
    pub scrub_every: Option<Duration>,
    #[serde(deserialize_with = "some_duration")]
    pub upload_lifetime: Option<Duration>,
    /// A short one is off by default: see [`cairn_cluster::Config::lifecycle_day`].
    #[serde(deserialize_with = "some_duration")]
    pub lifecycle_day: Option<Duration>,
    /// Off by default: see [`Upkeep::scrub_bytes_per_second`].
    #[serde(deserialize_with = "some_capacity")]
    pub scrub_rate: Option<ByteSize>,
    /// Only an operator knows: see [`cairn_cluster::Config::memory_snapshots`].
    pub memory_snapshots: Option<bool>,
    /// `false` is off by default: see [`cairn_cluster::Config::lone_reads`].
    pub lone_reads: Option<bool>,
    #[serde(deserialize_with = "some_duration")]
    pub get_latency_limit: Option<Duration>,
    #[serde(deserialize_with = "some_duration")]
    pub put_latency_limit: Option<Duration>,
    /// Off by default: see [`cairn_cluster::Config::max_level`].
    pub max_level: Option<Level>,
}

impl Config {
    /// As the node of this machine has it, with the settings in the environment.
    pub fn load(path: &Path) -> Result<Self> {
        Self::read(path, &environment::settings()?, None)
    }

    /// The file alone, which may be another machine's.
    pub fn load_alone(path: &Path) -> Result<Self> {
        Self::read(path, &[], None)
    }

    /// What the file of this running node says now. It waits for no name server.
    pub fn reload(&self, path: &Path) -> Result<Self> {
        Self::read(path, &environment::settings()?, Some(&self.listen))
    }

    fn read(path: &Path, overrides: &[Setting], known: Option<&Listen>) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let text = read_text(&path)?;
        let folder = path.parent().context("a file has a folder")?;
        let config = Draft::parse(&text).and_then(|it| Self::of(it.with(overrides), folder, known));
        config
            .with_context(|| format!("{}{} is wrong", path.display(), environment::note(overrides)))
    }

    /// Relative paths in `text` start from `folder`.
    fn parse(text: &str, folder: &Path) -> Result<Self> {
        Self::of(Draft::parse(text)?.with(&[]), folder, None)
    }

    fn of(mut document: toml::Table, folder: &Path, known: Option<&Listen>) -> Result<Self> {
        names::resolve(&mut document, known)?;
        let mut config: Self = serde_path_to_error::deserialize(document).map_err(|error| {
            match error.path().iter().next() {
                Some(_) => anyhow!("`{}`: {}", error.path(), error.inner().message()),
                None => anyhow!("{}", error.inner().message()),
            }
        })?;
        let files = [&mut config.state_dir, &mut config.secret_file, &mut config.admin_token_file];
        let files = files.into_iter().chain(&mut config.storage.flash_cache_dir);
        let files = files.chain(&mut config.storage.flash_log_dir);
        let tls = config.tls.iter_mut().flat_map(TlsSettings::paths_mut);
        let files = files.chain(&mut config.access_log_dir).chain(&mut config.master_key_file);
        let files = files.chain(tls).chain(config.registry.paths_mut()).map(|it| (it, false));
        for (path, is_disk) in files.chain(config.disks.iter_mut().map(|it| (it, true))) {
            text::check_path(path, folder, is_disk)?;
            *path = folder.join(&path).components().collect();
        }
        config.validate()?;
        Ok(config)
    }

    fn validate(&self) -> Result<()> {
        let plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
        ensure!(
            (1..=63).contains(&self.name.len()) && self.name.chars().all(plain),
            "`name` must be 1 to 63 letters, digits, dots, dashes or underscores"
        );
        let mut seen = BTreeSet::new();
        for disk in &self.disks {
            ensure!(seen.insert(disk), "`disks` has {} twice", disk.display());
        }
        self.validate_master_keys()?;
        self.listen.validate()?;
        self.registry.validate()?;
        self.storage.validate()?;
        self.cluster.validate()?;
        Ok(self.s3.validate()?)
    }

    /// For a node that is being set up together with `others`.
    pub fn check_zone_beside(&self, others: &[Self]) -> Result<()> {
        cairn_map::check_zone(&self.zone, others.iter().map(|it| it.zone.as_str()))
            .with_context(|| format!("{} cannot be set up", self.name))
    }

    /// What depends on the machine, and so cannot be checked where the file is written.
    pub fn check_against_this_machine(&self) -> Result<()> {
        let memory = ByteSize(system::memory_bytes());
        ensure!(
            self.storage.cache_size.is_none_or(|size| size <= memory),
            "`storage.cache_size` is more than this machine's memory, which is {memory}"
        );
        ensure!(
            self.flash_cache()
                .is_none_or(|(_, bytes)| bytes / FLASH_BYTES_PER_MEMORY_BYTE <= memory.0 / 2),
            "`storage.flash_cache_size` needs a thousandth of itself in memory, and may have half of this machine's {memory}; lower it"
        );
        Ok(())
    }

    /// The file of the flash cache and its size, if there is to be one. Its name is fixed, so that a
    /// wrong setting cannot have another file written over.
    pub fn flash_cache(&self) -> Option<(PathBuf, u64)> {
        let size = self.storage.flash_cache_size.filter(|size| size.0 > 0)?;
        Some((self.flash_cache_dir().join("flash-cache"), size.0))
    }

    fn flash_cache_dir(&self) -> &Path {
        self.storage.flash_cache_dir.as_ref().unwrap_or(&self.state_dir)
    }

    pub fn secrets(&self) -> Result<Vec<Secret>> {
        secrets::read_secrets(&self.secret_file).context("`secret_file`")
    }

    pub fn admin_token(&self) -> Result<String> {
        secrets::read_token(&self.admin_token_file).context("`admin_token_file`")
    }

    fn access_log_hours(&self) -> NonZeroUsize {
        self.access_log_hours.unwrap_or(ACCESS_LOG_HOURS)
    }

    pub fn access_log(&self) -> Result<Option<cairn_s3::AccessLog>> {
        let open = |folder: &PathBuf| {
            system::make_private_folder(folder)?;
            anyhow::Ok(cairn_s3::AccessLog::open(folder, &self.name, self.access_log_hours())?)
        };
        self.access_log_dir.as_ref().map(open).transpose().context("`access_log_dir`")
    }

    /// The secrets and certificates that it names.
    pub fn files(&self) -> impl Iterator<Item = &Path> {
        let RegistrySettings { authority_file, certificate_file, key_file, .. } = &self.registry;
        let etcd = [authority_file, certificate_file, key_file].into_iter().flatten();
        let tls = self.tls.iter().flat_map(TlsSettings::paths);
        let own = [&self.secret_file, &self.admin_token_file];
        own.into_iter().chain(tls).chain(etcd).map(PathBuf::as_path)
    }

    /// Where a client finds `port`, which is the S3 or the admin one.
    pub fn url(&self, port: SocketAddr) -> String {
        match &self.tls {
            None => format!("http://{port}"),
            Some(TlsSettings { host: None, .. }) => format!("https://{port}"),
            Some(TlsSettings { host: Some(host), .. }) => format!("https://{host}:{}", port.port()),
        }
    }

    /// Who signed this node's certificate, if not one of the system's authorities.
    pub fn authority_file(&self) -> Option<PathBuf> {
        self.tls.as_ref()?.authority_file.clone()
    }

    /// The settings of the data path.
    pub fn data_path(&self) -> cairn_cluster::Config {
        let mut config = cairn_cluster::Config::default();
        set(&mut config.cache_bytes, self.storage.cache_size.map(|size| size.0));
        let flash_rate = self.storage.flash_cache_write_rate;
        set(&mut config.flash_write_bytes_per_second, flash_rate.map(|rate| rate.0));
        set(&mut config.transfer_bytes, self.storage.transfer_memory.map(|size| size.0));
        config.lead_bytes =
            self.disks.len().max(1) as u64 * cairn_cluster::Config::LEAD_BYTES_PER_DISK;
        config.latency_limits = self.cluster.latency_limits();
        if let Some(are_possible) = self.cluster.memory_snapshots {
            config.answer_memory_snapshots(are_possible);
        }
        set(&mut config.lone_reads, self.cluster.lone_reads);
        set(&mut config.upload_lifetime, self.cluster.upload_lifetime);
        set(&mut config.max_level, self.cluster.max_level);
        set(&mut config.lifecycle_day.0, self.cluster.lifecycle_day);
        config.decode_tags = cairn_s3::decode_tags;
        config.sweep_every =
            config.sweep_every.min(config.upload_lifetime).min(config.lifecycle_day.0);
        config
    }

    pub fn upkeep(&self) -> Upkeep {
        let mut upkeep = Upkeep::default();
        set(&mut upkeep.first_nodes, self.cluster.first_nodes);
        set(&mut upkeep.rebuild_after, self.cluster.rebuild_after);
        set(&mut upkeep.seal_every, self.cluster.seal_every);
        set(&mut upkeep.scrub_every, self.cluster.scrub_every);
        upkeep.scrub_bytes_per_second = self.cluster.scrub_rate.map(|rate| rate.0);
        upkeep
    }
}

/// Text that is pasted from a page may have blanks and quotes that only look like the plain ones.
fn syntax_error(text: &str, error: &toml::de::Error) -> anyhow::Error {
    let found = error.span().and_then(|span| text.get(span.start..)?.chars().next());
    match found.filter(|it| !it.is_ascii()).map(u32::from) {
        Some(code) => anyhow!("{error}the character there is U+{code:04X}; type a plain one"),
        None => anyhow!("{error}"),
    }
}

/// Defaults live with the code that they tune, and a setting only overrides one.
fn set<T>(default: &mut T, setting: Option<T>) {
    if let Some(value) = setting {
        *default = value;
    }
}

impl Listen {
    /// Where other nodes reach this one.
    pub fn advertised(&self) -> SocketAddr {
        self.advertise.unwrap_or(self.nodes)
    }

    /// One of its ports, at an address that can be dialled.
    pub fn reachable(&self, port: SocketAddr) -> SocketAddr {
        let ip = if port.ip().is_unspecified() { self.advertised().ip() } else { port.ip() };
        SocketAddr::new(ip, port.port())
    }

    /// The address to dial from, so that a firewall sees one address for each node.
    pub fn source(&self) -> Option<IpAddr> {
        Some(self.nodes.ip()).filter(|ip| !ip.is_unspecified())
    }

    fn validate(&self) -> Result<()> {
        let all = [("s3", self.s3), ("admin", self.admin), ("nodes", self.nodes)];
        for (at, (name, address)) in all.iter().enumerate() {
            ensure!(address.port() != 0, "`listen.{name}` needs a port other than 0");
            if let Some((other, _)) = all[..at].iter().find(|(_, it)| overlap(*it, *address)) {
                anyhow::bail!("`listen.{name}` and `listen.{other}` need different ports");
            }
        }
        ensure!(self.advertised().port() != 0, "`listen.advertise` needs a port other than 0");
        ensure!(
            !self.advertised().ip().is_unspecified(),
            "other nodes cannot dial {}; give this machine's address in `listen.nodes` or `listen.advertise`",
            self.advertised()
        );
        Ok(())
    }
}

/// Whether two listeners would get in each other's way. The IPv6 wildcard covers IPv4 too.
fn overlap(a: SocketAddr, b: SocketAddr) -> bool {
    let covers =
        |a: IpAddr, b: IpAddr| a == b || (a.is_unspecified() && (a.is_ipv6() || b.is_ipv4()));
    a.port() == b.port() && (covers(a.ip(), b.ip()) || covers(b.ip(), a.ip()))
}

impl Storage {
    /// How a disk of this size is formatted.
    pub fn geometry(&self, disk_bytes: u64) -> Geometry {
        Geometry::new(disk_bytes, self.extent_size.map(|size| size.0 as u32))
    }

    /// For each of a node's `disks`. Memory is taken only as an index grows, and a get costs a
    /// second read once it no longer fits, so by default they may have a good part of the machine's.
    pub fn store(&self, disks: usize) -> cairn_store::Config {
        let index_cache_bytes = system::memory_bytes() / INDEX_MEMORY_SHARE / disks.max(1) as u64;
        let rotational = self.rotational || self.profile != Profile::Native;
        let mut config =
            cairn_store::Config { index_cache_bytes, rotational, ..Default::default() };
        set(&mut config.index_cache_bytes, self.index_cache_size.map(|size| size.0));
        config
    }

    fn validate(&self) -> Result<()> {
        ensure!(
            self.file_size.is_none_or(|size| size >= SMALLEST_DISK),
            "`storage.file_size` must be at least {SMALLEST_DISK}"
        );
        ensure!(
            self.extent_size.is_none_or(|size| size <= ByteSize::gib(1)),
            "`storage.extent_size` must be at most 1 GiB"
        );
        // With no size given, this at least finds an extent size that would suit no disk.
        let disk_size = self.file_size.or(self.extent_size.map(|extent| extent * 1024u64));
        if let Some(ByteSize(disk_bytes)) = disk_size {
            self.geometry(disk_bytes).check(disk_bytes).context("`storage.extent_size`")?;
        }
        ensure!(
            self.transfer_memory.is_none_or(|size| size >= ByteSize::mib(16)),
            "`storage.transfer_memory` must be at least 16 MiB"
        );
        ensure!(
            self.flash_cache_size.is_none_or(|size| size.0 == 0 || size >= SMALLEST_FLASH_CACHE),
            "`storage.flash_cache_size` must be 0, or at least {SMALLEST_FLASH_CACHE}"
        );
        ensure!(
            self.flash_cache_dir.is_none() || self.flash_cache_size.is_some(),
            "`storage.flash_cache_dir` has no effect alone; set `storage.flash_cache_size` too"
        );
        ensure!(
            self.flash_cache_write_rate.is_none_or(|rate| rate >= ByteSize::mib(1)),
            "`storage.flash_cache_write_rate` must be at least 1 MiB"
        );
        Ok(())
    }
}

impl Cluster {
    /// How long a node that is told to stop goes on serving, while it fails its readiness check.
    pub fn stop_notice(&self) -> Duration {
        self.stop_notice.unwrap_or(STOP_NOTICE)
    }

    /// For admission control, and for the scheduling of each disk.
    pub fn latency_limits(&self) -> LatencyLimits {
        let mut limits = LatencyLimits::default();
        set(&mut limits.get, self.get_latency_limit);
        set(&mut limits.put, self.put_latency_limit);
        limits
    }

    fn validate(&self) -> Result<()> {
        let LatencyLimits { get, put } = self.latency_limits();
        for (name, limit) in [("get", get), ("put", put)] {
            ensure!(
                (Duration::from_millis(10)..=Duration::from_secs(1)).contains(&limit),
                "`cluster.{name}_latency_limit` must be from 10ms to 1s"
            );
        }
        ensure!(
            self.first_nodes.is_none_or(|nodes| nodes >= REPLICAS),
            "`cluster.first_nodes` must be at least {REPLICAS}: each copy of an object is on another node"
        );
        ensure!(
            self.scrub_rate.is_none_or(|rate| rate >= ByteSize::kib(64)),
            "`cluster.scrub_rate` must be at least 64 KiB"
        );
        ensure!(
            self.max_level.is_none_or(|it| (Level::FIRST..=Level::LATEST).contains(&it)),
            "`cluster.max_level` must be from 1 to {}",
            Level::LATEST.0
        );
        ensure!(
            self.stop_notice() <= Duration::from_secs(120),
            "`cluster.stop_notice` must be from 0s to 2m"
        );
        let times = [
            ("rebuild_after", self.rebuild_after),
            ("seal_every", self.seal_every),
            ("scrub_every", self.scrub_every),
            ("upload_lifetime", self.upload_lifetime),
            ("lifecycle_day", self.lifecycle_day),
        ];
        let sensible = Duration::from_secs(1)..Duration::from_secs(100 * 365 * 24 * 3600);
        for (name, time) in times {
            ensure!(
                time.is_none_or(|time| sensible.contains(&time)),
                "`cluster.{name}` must be from 1s to 99y"
            );
        }
        Ok(())
    }
}
