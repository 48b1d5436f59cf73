//! The process that is killed: a store on a real file, serving requests from a socket.

use std::io::{BufReader, BufWriter, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, OnceLock};

use cairn_disk::{Command, Device, Disk, Io, Options, Priority, Sink};
use cairn_store::{
    Block, Config, Error, Handle, Header, Label, Placement, Span, Start, Stats, Version, Written,
};
use futures::StreamExt;
use futures::channel::mpsc;
use futures::executor::{block_on, block_on_stream};
use parking_lot::Mutex;
use rustix::process::{Signal, getpid, kill_process};
use xxhash_rust::xxh3::Xxh3;

use crate::protocol::{Aim, Answer, Name, Orders, Request, Status, receive, send};

/// Set for a run of the test binary that is to be a victim, with the socket as its input.
pub const VARIABLE: &str = "CAIRN_SIGKILL_VICTIM";

/// Never returns in a victim, and does nothing elsewhere.
pub fn serve_if_chosen() {
    if std::env::var_os(VARIABLE).is_none() {
        return;
    }
    let socket = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned().unwrap());
    let mut input = BufReader::new(socket.try_clone().unwrap());
    let (store, trap) = open(&receive(&mut input).unwrap());

    let (sender, requests) = mpsc::unbounded::<(u64, Request)>();
    std::thread::spawn(move || {
        while let Ok(request) = receive(&mut input) {
            sender.unbounded_send(request).unwrap();
        }
        // The judge has gone.
        std::process::exit(1);
    });
    let answers = requests.map(async |(id, request)| match serve(&store, &trap, request).await {
        Ok(answer) => (id, answer),
        Err(Error::Full) => (id, Answer::Full),
        Err(error) => (id, Answer::Error(error.to_string())),
    });
    let mut output = BufWriter::new(socket);
    for answers in block_on_stream(answers.buffer_unordered(usize::MAX).ready_chunks(64)) {
        answers.iter().for_each(|answer| send(&mut output, answer).unwrap());
        output.flush().unwrap();
    }
}

fn open(orders: &Orders) -> (Handle, Arc<Trap>) {
    let &Orders { geometry, batch_bytes, window_bytes, index_cache_bytes, .. } = orders;
    let create_bytes = orders.format.then_some(geometry.disk_bytes);
    let options = Options { create_bytes, faults: orders.power_cut, ..Options::default() };
    let disk =
        cairn_disk::open_with_flash(&orders.path, orders.path.parent().unwrap(), &options).unwrap();
    if orders.flash_extents > 0 && orders.format {
        disk.tend_flash(geometry.flash_area_bytes(orders.flash_extents)).unwrap();
    }
    let trap = Arc::new(Trap {
        disk,
        store: OnceLock::new(),
        state: Mutex::new(TrapState { fuse: orders.fuse, ..TrapState::default() }),
    });
    let start = if orders.format {
        Start::Format { label: Label([1; 32]), geometry }
    } else {
        Start::Existing
    };
    let omit = orders.omitted_edge();
    let mut config =
        Config { batch_bytes, window_bytes, index_cache_bytes, omit, ..Config::default() };
    if orders.bodies_apart {
        config.bodies.placement = Placement::Apart;
        (config.bodies.above_bytes, config.bodies.small_extent_bytes) = (8 << 10, 4 << 10);
    }
    let device = Arc::new(Trapped(trap.clone()));
    let complain = |event| panic!("a healthy disk gave {event:?}");
    let (store, _) =
        block_on(Handle::start(device, start, config, rand::random(), complain)).unwrap();
    if orders.flash_extents > 0 {
        block_on(store.use_flash(true)).unwrap();
        assert_eq!(store.stats().flash.extents, orders.flash_extents);
    }
    (trap.store.get_or_init(|| store).clone(), trap)
}

async fn serve(store: &Handle, trap: &Arc<Trap>, request: Request) -> Result<Answer, Error> {
    let version = |counter| Version { counter, ..Version::default() };
    let written = |counter, written| match written {
        Written::Applied => Answer::Written(counter),
        Written::Superseded(higher) => Answer::Written(higher.counter),
    };
    Ok(match request {
        Request::Put(name, counter) => {
            let (attributes, metadata) = Default::default();
            let header =
                Header { key: name.key(), version: version(counter), attributes, metadata };
            written(counter, store.put(header, Block::split(name.body(counter)).collect()).await?)
        }
        Request::Delete(name, counter) => {
            written(counter, store.delete(name.key(), version(counter)).await?)
        }
        Request::Get(name) => get(store, name).await?,
        Request::Audit => match store.audit().await? {
            problems if problems.is_empty() => Answer::Done,
            problems => Answer::Error(problems.join("\n")),
        },
        Request::Status => {
            let Stats { live_bytes, entries, .. } = store.stats();
            let unflushed_writes = trap.state.lock().unflushed_writes;
            Answer::Status(Status { live_bytes, entries, unflushed_writes })
        }
        Request::Die(aim, ios) => {
            let resets = store.stats().io.resets;
            trap.state.lock().ambush = Some(Ambush { aim, ios, resets });
            Answer::Done
        }
        Request::StallFlushes(stall) => {
            let stalled = std::mem::replace(&mut trap.state.lock().stalled, stall.then(Vec::new));
            stalled.into_iter().flatten().for_each(|(io, sink)| trap.submit(io, &sink));
            Answer::Done
        }
    })
}

async fn get(store: &Handle, name: Name) -> Result<Answer, Error> {
    let Some(reader) = store.open(name.key()).await? else { return Ok(Answer::Absent) };
    let version = reader.stat().version.counter;
    let Some(object) = reader.stat().object else { return Ok(Answer::Tombstone(version)) };
    let (mut hash, mut range) = (Xxh3::new(), 0..object.size_bytes);
    while !range.is_empty() {
        let span = Span { range: range.clone(), metadata: false, priority: Priority::Foreground };
        for block in reader.read(span).await?.blocks {
            hash.update(block.bytes());
            range.start += block.bytes().len() as u64;
        }
    }
    Ok(Answer::Object { version, hash: hash.digest() })
}

/// Watches the I/O go by, since a signal from outside could not be timed to it.
struct Trap {
    disk: Arc<Disk>,
    store: OnceLock<Handle>,
    state: Mutex<TrapState>,
}

#[derive(Default)]
struct TrapState {
    ambush: Option<Ambush>,
    /// How many more writes and flushes complete before the kill.
    fuse: Option<u32>,
    stalled: Option<Vec<(Io, Sink)>>,
    unflushed_writes: u64,
}

struct Ambush {
    aim: Aim,
    ios: u32,
    /// How many there had been when it was laid.
    resets: u64,
}

impl Trap {
    fn submit(self: &Arc<Self>, io: Io, sink: &Sink) {
        let mut state = self.state.lock();
        let writes = match (&io.command, &mut state.stalled) {
            (Command::Read { .. } | Command::Yield(_), _) => return self.disk.submit(io, sink),
            (Command::Write { .. }, _) => 1,
            (Command::Flush | Command::FlushFlash, Some(stalled)) => {
                return stalled.push((io, sink.clone()));
            }
            (Command::Flush | Command::FlushFlash, None) => {
                state.unflushed_writes = 0;
                0
            }
        };
        let (trap, sink) = (self.clone(), sink.clone());
        let watched: Sink = Arc::new(move |completion| {
            trap.completed(writes);
            sink(completion);
        });
        self.disk.submit(io, &watched);
    }

    fn completed(&self, writes: u64) {
        let stats = self.store.get().map(Handle::stats).unwrap_or_default();
        let mut state = self.state.lock();
        state.unflushed_writes += writes;
        let sprung = state.ambush.take_if(|ambush| match ambush.aim {
            Aim::Move => stats.moving,
            Aim::Checkpoint => stats.checkpointing,
            Aim::Reset => stats.io.resets > ambush.resets,
        });
        state.fuse = sprung.map(|ambush| ambush.ios).or(state.fuse);
        match &mut state.fuse {
            Some(0) => kill_process(getpid(), Signal::KILL).unwrap(),
            Some(left) => *left -= 1,
            None => {}
        }
    }
}

struct Trapped(Arc<Trap>);

impl Device for Trapped {
    fn size_bytes(&self) -> u64 {
        self.0.disk.size_bytes()
    }

    fn flash_bytes(&self) -> u64 {
        self.0.disk.flash_bytes()
    }

    fn name_flash(&self, identity: u128, bytes: u64) {
        self.0.disk.name_flash(identity, bytes);
    }

    fn submit(&self, io: Io, sink: &Sink) {
        self.0.submit(io, sink);
    }
}
