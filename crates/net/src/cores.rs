//! An experiment: runtimes of one thread each, to which connections are pinned.
//!
//! `CAIRN_CORES` is how many there are. Node links use the first `CAIRN_LINK_CORES`, and clients
//! those from `CAIRN_FIRST_CLIENT_CORE` on. With `CAIRN_OWN_LINKS`, each dials for itself.

use std::cell::Cell;
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};

fn setting(name: &str) -> Option<usize> {
    std::env::var(name).ok()?.parse().ok()
}

thread_local!(static CORE: Cell<Option<usize>> = const { Cell::new(None) });

static OWN_LINKS: LazyLock<bool> = LazyLock::new(|| setting("CAIRN_OWN_LINKS").is_some());
static CORES: LazyLock<Vec<Handle>> = LazyLock::new(|| {
    let start = |core| {
        let runtime = Builder::new_current_thread().enable_all().build().expect("a runtime");
        let handle = runtime.handle().clone();
        let thread = std::thread::Builder::new().name("core".into());
        let _detached = thread.spawn(move || {
            CORE.set(Some(core));
            runtime.block_on(std::future::pending::<()>());
        });
        handle
    };
    (0..setting("CAIRN_CORES").unwrap_or(0)).map(start).collect()
});

fn next(turn: &AtomicUsize, cores: Range<usize>) -> Handle {
    let turn = turn.fetch_add(1, Relaxed).checked_rem(cores.len());
    turn.map_or_else(Handle::current, |turn| CORES[cores.start + turn].clone())
}

/// This thread's number, if it has links of its own.
pub fn own() -> Option<usize> {
    CORE.get().filter(|_| *OWN_LINKS)
}

/// Where the next link runs.
pub fn for_link() -> Handle {
    static TURN: AtomicUsize = AtomicUsize::new(0);
    next(&TURN, 0..setting("CAIRN_LINK_CORES").unwrap_or(CORES.len()))
}

/// Where the next client's connection runs.
pub fn for_client() -> Handle {
    static TURN: AtomicUsize = AtomicUsize::new(0);
    next(&TURN, setting("CAIRN_FIRST_CLIENT_CORE").unwrap_or(0)..CORES.len())
}

/// Hands `socket` to `core`.
pub fn rehome(socket: TcpStream, core: &Handle) -> TcpStream {
    let _inside = core.enter();
    socket.into_std().and_then(TcpStream::from_std).expect("a socket can be registered")
}
