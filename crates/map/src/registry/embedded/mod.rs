//! The registry of a cluster on one machine: a [`State`] that is kept durable in a folder.

mod file;

use std::io;
use std::path::Path;
use std::thread::JoinHandle;
use std::time::Instant;

use tokio::sync::{mpsc, oneshot, watch};

use self::file::StateFile;
use super::{Answer, Call, Error, Position, Reply, RunId, Service, State, Tail, WATCH_TIMEOUT};

/// How many calls may wait, and so how many one flush serves at most.
const QUEUE_LENGTH: usize = 1024;

type Request = (Call, oneshot::Sender<Result<Answer, Error>>);

/// A registry in this process. It is as durable as the one folder that it is kept in.
///
/// One thread carries out the calls in batches, and answers none of a batch until all of it is
/// flushed, so nobody sees a change that a crash could take back. After a save has failed, every
/// call fails until one succeeds.
pub struct Embedded {
    // Fields drop in order: closing the queue is what ends the thread.
    requests: mpsc::Sender<Request>,
    head: watch::Receiver<Option<Position>>,
    _thread: JoinOnDrop,
}

impl Embedded {
    /// Opens the registry in `folder`, which is made if need be, and locks it against others.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let (file, mut state) = StateFile::open(folder)?;
        state.restart(RunId(rand::random()));
        let (requests, queue) = mpsc::channel(QUEUE_LENGTH);
        let (moved, head) = watch::channel(state.head());
        let thread = std::thread::Builder::new().name("registry".into());
        let thread = thread.spawn(move || serve(state, file, queue, moved))?;
        Ok(Self { requests, head, _thread: JoinOnDrop(Some(thread)) })
    }

    async fn execute(&self, call: Call) -> Result<Answer, Error> {
        let stopped = || Error::Unavailable("it has stopped".into());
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
) {
    let started = Instant::now();
    let mut batch = Vec::new();
    let mut is_unsaved = false;
    while queue.blocking_recv_many(&mut batch, QUEUE_LENGTH) > 0 {
        let (calls, replies): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let caught_up = if is_unsaved { file.save_whole(&state) } else { Ok(()) };
        let saved = caught_up.and_then(|()| carry_out(calls, &mut state, &mut file, started));
        match (&saved, std::mem::replace(&mut is_unsaved, saved.is_err())) {
            (Err(error), false) => {
                tracing::error!(%error, "the registry cannot be saved; make room or mend the disk");
            }
            (Ok(_), true) => tracing::info!("the registry is saved again"),
            _ => {}
        }
        if saved.is_ok() {
            head.send_if_modified(|head| std::mem::replace(head, state.head()) != state.head());
        }
        let answers = saved.unwrap_or_else(|error| {
            let unavailable = || Err(Error::Unavailable(format!("it cannot be saved: {error}")));
            replies.iter().map(|_| unavailable()).collect()
        });
        for (reply, answer) in replies.into_iter().zip(answers) {
            // The caller may have given up.
            let _ = reply.send(answer);
        }
    }
}

/// Gives the answers to `calls`, once their changes are durable.
fn carry_out(
    calls: Vec<Call>,
    state: &mut State,
    file: &mut StateFile,
    started: Instant,
) -> io::Result<Vec<Result<Answer, Error>>> {
    let (mut changes, mut answers) = (Vec::new(), Vec::new());
    for call in calls {
        let change = call.must_be_saved().then(|| call.clone());
        let answer = state.execute(call, started.elapsed());
        changes.extend(change.filter(|_| answer.is_ok()));
        answers.push(answer);
    }
    if !changes.is_empty() {
        file.save(&changes, state)?;
    }
    Ok(answers)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Epoch;
    use crate::registry::{Registry, Snapshot};

    #[tokio::test]
    async fn after_a_failed_save_it_shows_nothing_unsaved_and_goes_on_once_it_can_save() {
        let folder = tempfile::tempdir().unwrap();
        let registry = Embedded::open(folder.path()).unwrap();
        let position = Position::founding(7, Epoch(1));
        registry.found(None, Snapshot { position, map: "map".into() }).await.unwrap();

        // A delta this long has the file written anew, under this name.
        let obstacle = folder.path().join("state.new");
        std::fs::create_dir(&obstacle).unwrap();
        let appended = registry.append(position, vec![1; 1 << 20].into()).await;
        assert!(matches!(appended, Err(Error::Unavailable(_))));
        assert!(matches!(registry.read(None).await, Err(Error::Unavailable(_))));

        std::fs::remove_dir(obstacle).unwrap();
        let head = registry.read(None).await.unwrap().end().unwrap();
        let head = registry.append(head, "more".into()).await.unwrap();
        drop(registry);
        let reopened = Embedded::open(folder.path()).unwrap();
        assert_eq!(reopened.read(None).await.unwrap().end(), Some(head));
    }
}
