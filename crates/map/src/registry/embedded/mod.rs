//! The registry of a cluster on one machine: a [`State`] that is kept durable in a folder.

mod file;

use std::io;
use std::path::Path;
use std::thread::JoinHandle;
use std::time::Instant;

use tokio::sync::{mpsc, oneshot, watch};

use self::file::StateFile;
use super::{Answer, Call, Error, Position, Reply, Service, State, Tail, WATCH_TIMEOUT};

/// How many calls may wait, and so how many one flush serves at most.
const QUEUE_LENGTH: usize = 1024;

type Request = (Call, oneshot::Sender<Result<Answer, Error>>);

/// A registry in this process. It is as durable as the one folder that it is kept in.
///
/// One thread carries out the calls in batches, and answers none of a batch until all of it is
/// flushed, so nobody sees a change that a crash could take back.
pub struct Embedded {
    // Fields drop in order: closing the queue is what ends the thread.
    requests: mpsc::Sender<Request>,
    head: watch::Receiver<Option<Position>>,
    _thread: JoinOnDrop,
}

impl Embedded {
    /// Opens the registry in `folder`, which is made if need be, and locks it against others.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let (file, state) = StateFile::open(folder)?;
        let (requests, queue) = mpsc::channel(QUEUE_LENGTH);
        let (moved, head) = watch::channel(state.head());
        let thread = std::thread::Builder::new().name("registry".into()).spawn(move || {
            if let Err(error) = serve(state, file, queue, moved) {
                tracing::error!(%error, "the registry cannot be saved, and has stopped; make room or mend the disk, then restart");
            }
        })?;
        Ok(Self { requests, head, _thread: JoinOnDrop(Some(thread)) })
    }

    async fn execute(&self, call: Call) -> Result<Answer, Error> {
        let stopped = || Error::Unavailable("it could not be saved, and has stopped".into());
        let (reply, answer) = oneshot::channel();
        self.requests.send((call, reply)).await.map_err(|_| stopped())?;
        answer.await.map_err(|_| stopped())?
    }
}

impl Service for Embedded {
    fn call(&self, call: Call) -> Reply<'_, Answer> {
        Box::pin(async move {
            if let Call::Watch { after } = call {
                let mut head = self.head.clone();
                let moved = head.wait_for(|head| *head != Some(after));
                if tokio::time::timeout(WATCH_TIMEOUT, moved).await.is_err() {
                    return Ok(Answer::Tail(Tail::default()));
                }
            }
            self.execute(call).await
        })
    }
}

fn serve(
    mut state: State,
    mut file: StateFile,
    mut queue: mpsc::Receiver<Request>,
    head: watch::Sender<Option<Position>>,
) -> io::Result<()> {
    let started = Instant::now();
    let mut batch = Vec::new();
    while queue.blocking_recv_many(&mut batch, QUEUE_LENGTH) > 0 {
        let mut changes = Vec::new();
        let mut answers = Vec::new();
        for (call, reply) in batch.drain(..) {
            let change = call.must_be_saved().then(|| call.clone());
            let answer = state.execute(call, started.elapsed());
            changes.extend(change.filter(|_| answer.is_ok()));
            answers.push((reply, answer));
        }
        if !changes.is_empty() {
            file.save(&changes, &state)?;
        }
        head.send_if_modified(|head| std::mem::replace(head, state.head()) != state.head());
        for (reply, answer) in answers {
            // The caller may have given up.
            let _ = reply.send(answer);
        }
    }
    Ok(())
}

/// The folder is unlocked only when the thread ends, and a caller may want to open it again.
struct JoinOnDrop(Option<JoinHandle<()>>);

impl Drop for JoinOnDrop {
    fn drop(&mut self) {
        if let Some(thread) = self.0.take() {
            let _ = thread.join();
        }
    }
}
