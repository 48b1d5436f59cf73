//! What a long-running command needs from the operating system.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, IsTerminal, Write};
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket};
use tracing_subscriber::EnvFilter;

use crate::{log_queue, signals};

/// These log what any stranger sends, each time. They stay off unless `CAIRN_LOG` names them.
const SILENCED: &str = "s3s=off,rustls=off";
const BACKLOG: u32 = 4096;
const EXPECTED_FILES: u64 = 16 * 1024;
/// A process that was killed lets go of its files and ports a moment after the signal.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(10);

/// The machine's memory, or what this process's control groups allow it if that is less.
pub fn memory_bytes() -> u64 {
    let machine = rustix::system::sysinfo();
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let group = groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let limit = |group: &Path| {
        let file = Path::new("/sys/fs/cgroup").join(group).join("memory.max");
        fs::read_to_string(file).ok()?.trim().parse().ok()
    };
    let limits = Path::new(group).ancestors().filter_map(limit);
    limits.fold(machine.totalram * u64::from(machine.mem_unit), u64::min)
}

/// Logs to standard error, as much as `CAIRN_LOG` says.
pub fn start_logging() {
    // Levels below `info` help to trace a fault, so ask for them while looking into one. They are
    // off by default for their volume, and the `SILENCED` libraries because a stranger could make
    // them write 57 MiB in half a second (`journal/bugs/strangers-fill-the-log.md`). No gain was
    // measured.
    let asked = std::env::var("CAIRN_LOG").ok().filter(|text| !text.is_empty());
    let filter = asked.and_then(|text| EnvFilter::try_new(format!("{SILENCED},{text}")).ok());
    let filter = filter.unwrap_or_else(|| format!("{SILENCED},info").into());
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(log_queue::Line::default)
        .with_ansi(std::io::stderr().is_terminal())
        // Reporting that the log cannot be written would panic, and a full log is no reason to.
        .log_internal_errors(false);
    // JSON is off by default, as people read plain lines more easily. Turn it on if a program
    // collects the log. No gain was measured, and there is no journal entry.
    if std::env::var_os("CAIRN_LOG_FORMAT").is_some_and(|format| format == "json") {
        logger.json().flatten_event(true).init();
    } else {
        logger.init();
    }
}

/// Makes any panic end the process. Otherwise a node would run on with one of its tasks dead.
pub fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        log_queue::drain();
        // Standard error may be blocked, and the process must end all the same.
        signals::end_soon();
        report(panic);
        std::process::abort();
    }));
}

/// The usual soft limit of 1,024 is too low for a server, and for the load that measures one.
///
/// Room for them is made now too. Each time that the kernel doubles a table which threads share, it
/// holds up whoever opens a socket for a grace period, just when a short stall has clients opening many.
pub fn allow_many_files() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        eprintln!("warning: cannot raise the limit on open files: {error}");
    }
    let highest = maximum.unwrap_or(u64::MAX).min(EXPECTED_FILES) - 1;
    let _else_it_grows_later = fcntl_dupfd_cloexec(std::io::stderr(), highest as i32);
}

/// Each thread's start calls glibc's allocator, which would reserve 64 MiB of address space for it.
/// Slow disks take a hundred threads, and nothing that is busy uses that allocator but TLS.
#[cfg_attr(target_env = "gnu", expect(unsafe_code, reason = "no safe wrapper has `mallopt`"))]
pub fn use_few_arenas() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes no pointer, and no other thread has started.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 8);
    }
}

/// How many files and sockets this process may have open.
pub fn file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// The allocator gives back what has long been free only when it is next busy. An idle node would
/// keep all that it needed for reading and saving a large map.
pub async fn keep_returning_memory() {
    loop {
        crate::nap::nap(Duration::from_secs(5)).await;
        mimalloc::collect(false);
    }
}

/// A port that is ours, but refuses connections until we can serve them.
pub struct Port(TcpSocket);

impl Port {
    /// Takes `address`, even if an earlier process has just left it.
    pub fn bind(address: SocketAddr) -> std::io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Self(socket))
    }

    /// Begins to take connections.
    pub fn listen(self) -> std::io::Result<TcpListener> {
        self.0.listen(BACKLOG)
    }
}

/// Repeats `bind` for a few seconds while its address is in use.
pub async fn retry_bind<T>(bind: impl AsyncFn() -> std::io::Result<T>) -> std::io::Result<T> {
    let started = Instant::now();
    loop {
        match bind().await {
            Err(error)
                if error.kind() == ErrorKind::AddrInUse
                    && started.elapsed() < PREDECESSOR_TIMEOUT =>
            {
                tokio::time::sleep(RETRY_AFTER).await;
            }
            outcome => return outcome,
        }
    }
}

/// Makes a folder that only its owner can enter, unless it exists.
pub fn make_private_folder(path: &Path) -> Result<()> {
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(path);
    made.with_context(|| format!("cannot make the folder {}", path.display()))
}

/// Replaces the file at `path` durably and all at once, readable by its owner alone.
pub fn write_private(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let folder = path.parent().context("a file needs a folder")?;
    let write = || {
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        draft.write_all(contents.as_ref())?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Where `cairn dev` writes a node's process id, in its `state_dir`.
pub const PID_FILE: &str = "pid";

/// Has the [`PID_FILE`] in `folder`, if there is one, name this process.
pub fn renew_pid_file(folder: &Path) -> Result<()> {
    let (path, pid) = (folder.join(PID_FILE), std::process::id().to_string());
    match fs::read_to_string(&path) {
        Ok(old) if old.trim() != pid => write_private(&path, pid + "\n"),
        _ => Ok(()),
    }
}

/// Says that a folder is in use, and by which process, for exactly as long as that process lives.
pub struct FolderLock {
    _file: File,
}

impl FolderLock {
    const FILE: &str = "lock";

    /// Makes `folder` if need be, and locks it.
    pub fn take(folder: &Path) -> Result<Self> {
        make_private_folder(folder)?;
        let path = folder.join(Self::FILE);
        let mut file = File::options()
            .append(true)
            .create(true)
            .open(&path)
            .with_context(|| format!("cannot write {}", path.display()))?;
        let started = Instant::now();
        while let Err(refusal) = file.try_lock() {
            if let TryLockError::Error(error) = refusal {
                return Err(error).with_context(|| format!("cannot lock {}", path.display()));
            }
            if started.elapsed() > PREDECESSOR_TIMEOUT {
                let holder = fs::read_to_string(&path).unwrap_or_default();
                bail!(
                    "{} is in use by process {}; stop that first",
                    folder.display(),
                    holder.trim()
                );
            }
            std::thread::sleep(RETRY_AFTER);
        }
        file.set_len(0)?;
        file.write_all(format!("{}\n", std::process::id()).as_bytes())?;
        Ok(Self { _file: file })
    }

    /// Who has `folder` locked. Unlike a pid file, this never names a process that has ended.
    pub fn holder(folder: &Path) -> Option<Pid> {
        let path = folder.join(Self::FILE);
        File::open(&path).ok()?.try_lock_shared().err()?;
        Pid::from_raw(fs::read_to_string(path).ok()?.trim().parse().ok()?)
    }
}
