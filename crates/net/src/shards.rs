//! A second threading model, to be measured: threads that each run their own connections.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::net::TcpStream;
use tokio::runtime::{Builder, Handle};

static RUNTIMES: OnceLock<Vec<Handle>> = OnceLock::new();

/// Starts `count` threads, each with a runtime that no other takes tasks from, and runs
/// `prepare` in each.
pub fn start(count: usize, prepare: impl Fn() + Clone + Send + 'static) -> io::Result<()> {
    let start = |_| {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, prepare) = (runtime.handle().clone(), prepare.clone());
        std::thread::Builder::new().name("shard".into()).spawn(move || {
            runtime.block_on(async {
                prepare();
                std::future::pending::<()>().await
            })
        })?;
        Ok(handle)
    };
    let runtimes = (0..count).map(start).collect::<io::Result<_>>()?;
    RUNTIMES.get_or_init(|| runtimes);
    Ok(())
}

/// The next shard in turn, or the current runtime if there are none.
pub fn next() -> Handle {
    static DEALT: AtomicUsize = AtomicUsize::new(0);
    let pick = |all: &Vec<Handle>| all[DEALT.fetch_add(1, Relaxed) % all.len()].clone();
    RUNTIMES.get().map_or_else(Handle::current, pick)
}

/// Moves `socket` to the next shard.
pub fn deal((socket, from): (TcpStream, std::net::SocketAddr)) -> io::Result<Dealt> {
    let shard = next();
    let _inside = shard.enter();
    Ok((TcpStream::from_std(socket.into_std()?)?, from, shard.clone()))
}

/// A socket, where it comes from, and where its task belongs.
pub type Dealt = (TcpStream, std::net::SocketAddr, Handle);
