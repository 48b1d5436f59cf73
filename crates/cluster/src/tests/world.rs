//! A node's environment, made of tokio's paused clock and things in memory.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use cairn_disk::{Device, Io, SimDisk, Sink};
use cairn_map::NodeId;
use cairn_map::registry::{self, Answer, Call, Service};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{Frame, Instant, Lane, Node, Runtime, Transport, Unreachable};

/// How long a message or a disk operation takes.
pub const HOP: Duration = Duration::from_millis(1);

/// What becomes of a call.
#[derive(Debug, Clone, Copy)]
pub enum Fate {
    Refused,
    Ignored,
    Delayed(Duration),
    /// It takes so long on the one [`Processor`] to send.
    Costs(Duration),
}

/// Does one piece of work at a time, in the order of arrival.
#[derive(Default, Clone)]
pub struct Processor(Arc<tokio::sync::Mutex<()>>);

impl Processor {
    pub async fn work(&self, duration: Duration) {
        let _turn = self.0.lock().await;
        sleep(duration).await;
    }
}

/// A call that was answered.
pub struct Exchange {
    pub to: NodeId,
    pub request: String,
    pub answer_bytes: usize,
}

pub struct World {
    began: tokio::time::Instant,
    draws: Mutex<u64>,
    pub nodes: Mutex<Vec<Weak<Node>>>,
    /// Each applies to the calls to a node whose description starts so.
    pub obstacles: Mutex<Vec<(NodeId, &'static str, Fate)>>,
    pub processor: Processor,
    pub log: Arc<Mutex<Vec<Exchange>>>,
    pub registry: Mutex<registry::State>,
    pub registry_down: AtomicBool,
    /// A longer delta loses every race.
    pub longest_delta_bytes: AtomicUsize,
}

impl World {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            began: tokio::time::Instant::now(),
            draws: Mutex::default(),
            nodes: Mutex::default(),
            obstacles: Mutex::default(),
            processor: Processor::default(),
            log: Arc::default(),
            registry: Mutex::default(),
            registry_down: AtomicBool::new(false),
            longest_delta_bytes: usize::MAX.into(),
        })
    }
}

impl Runtime for World {
    fn now(&self) -> Instant {
        Instant(self.began.elapsed())
    }

    fn wall_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(sleep(duration))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn random(&self) -> u64 {
        let mut draws = self.draws.lock();
        *draws += 1;
        xxhash_rust::xxh3::xxh3_64(&draws.to_le_bytes())
    }
}

impl Transport for World {
    fn call(
        &self,
        to: NodeId,
        _: Lane,
        frame: Frame,
    ) -> BoxFuture<'static, Result<Frame, Unreachable>> {
        let request = frame.describe_request().unwrap();
        let applies = |(node, what, _): &&(_, &str, _)| *node == to && request.starts_with(what);
        let (work, delay) = match self.obstacles.lock().iter().find(applies) {
            Some((_, _, Fate::Refused)) => return Box::pin(async { Err(Unreachable) }),
            Some((_, _, Fate::Ignored)) => return Box::pin(std::future::pending()),
            Some((_, _, Fate::Delayed(delay))) => (None, *delay),
            Some((_, _, Fate::Costs(work))) => (Some((self.processor.clone(), *work)), HOP),
            None => (None, HOP),
        };
        let (node, log) =
            (self.nodes.lock()[to.0 as usize - 1].upgrade().unwrap(), self.log.clone());
        let served = tokio::spawn(async move {
            if let Some((processor, work)) = work {
                processor.work(work).await;
            }
            sleep(delay).await;
            let answer = node.serve(crate::Call::decode(frame).unwrap()).await;
            let answer_bytes = answer.payload.iter().map(Bytes::len).sum();
            log.lock().push(Exchange { to, request, answer_bytes });
            answer
        });
        Box::pin(async { Ok(served.await.unwrap()) })
    }
}

impl Service for World {
    fn call(&self, call: Call) -> registry::Reply<'_, Answer> {
        Box::pin(async {
            // Nodes hear of a change only by asking, so tests choose whose map is out of date.
            if matches!(call, Call::Watch { .. }) {
                std::future::pending::<()>().await;
            }
            sleep(HOP).await;
            if self.registry_down.load(Relaxed) {
                return Err(registry::Error::Unavailable("the test stopped it".into()));
            }
            if matches!(&call, Call::Append { delta, .. } if delta.len() > self.longest_delta_bytes.load(Relaxed))
            {
                return Err(registry::Error::Conflict);
            }
            self.registry.lock().execute(call, self.began.elapsed())
        })
    }
}

pub struct Drive {
    pub disk: Arc<Mutex<SimDisk>>,
    pub latency: Mutex<Duration>,
    /// From when it tells the time, by which a store can take it for a hard disk.
    pub timed_from: OnceLock<tokio::time::Instant>,
}

impl Device for Drive {
    fn size_bytes(&self) -> u64 {
        self.disk.lock().size_bytes()
    }

    fn now(&self) -> Duration {
        self.timed_from.get().map_or(Duration::ZERO, tokio::time::Instant::elapsed)
    }

    fn submit(&self, io: Io, sink: &Sink) {
        let (id, disk, sink) = (io.id, self.disk.clone(), sink.clone());
        let latency = *self.latency.lock();
        disk.lock().submit(io);
        tokio::spawn(async move {
            sleep(latency).await;
            let completion = disk.lock().complete(id);
            sink(completion);
        });
    }
}

/// An archive for nodes that never restart.
pub struct Oblivion;
