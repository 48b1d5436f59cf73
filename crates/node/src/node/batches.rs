//! Sending many requests with one call to each node.
//!
//! A batch changes no answer: to the protocol it is a network that delays or repeats some calls. A node
//! answers for those of its disks that are prompt, and the caller asks the others singly. So a disk that
//! hangs costs the rest of its node only a short wait.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use cairn_map::NodeId;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered, SelectAll};
use futures::{FutureExt, StreamExt};

use super::Node;
use crate::message::{
    BATCH_REQUESTS, Batch, BatchedAnswer, Call, Op, Refusal, Reply, Request, Response, Target,
};

/// Answers that would take a reply beyond this are left out, and so fetched singly.
const REPLY_BYTES: usize = 4 << 20;

/// A request for a disk of a node, with a `tag` by which the caller knows its answer.
#[expect(missing_docs, reason = "each field is named for what it holds")]
pub struct Tagged<T> {
    pub tag: T,
    pub to: NodeId,
    pub target: Target,
    pub op: Op,
}

tokio::task_local! {
    static GATHERED: RefCell<Vec<Tagged<oneshot::Sender<Response>>>>;
}

/// Whether a call of `op` is to wait for others. A pull may be of a long object, and take any time.
pub(super) fn is_gathering(op: &Op) -> bool {
    op.is_batchable() && !matches!(op, Op::Pull { .. }) && GATHERED.try_with(|_| ()).is_ok()
}

/// Adds a request to those that are being gathered, and gives its answer to wait for.
pub fn gather(to: NodeId, target: Target, op: Op) -> BoxFuture<'static, Response> {
    let (tag, answer) = oneshot::channel();
    GATHERED.with(|it| it.borrow_mut().push(Tagged { tag, to, target, op }));
    Box::pin(answer.map(|answer| answer.unwrap_or(Err(Refusal::Unreachable))))
}

impl Node {
    /// Runs `work`, which makes many small writes side by side, and has those share their calls.
    pub async fn in_batches<T>(self: &Arc<Self>, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        let waves = async {
            loop {
                let (output, requests) = std::future::poll_fn(|context| {
                    match (work.as_mut().poll(context), GATHERED.with(RefCell::take)) {
                        (Poll::Pending, requests) if requests.is_empty() => Poll::Pending,
                        step => Poll::Ready(step),
                    }
                })
                .await;
                let (sent, answered) = oneshot::channel::<()>();
                self.spawn(self.clone().deliver(requests).map(|()| drop(sent)));
                if let Poll::Ready(output) = output {
                    return output;
                }
                // If each write went on as soon as it could, their next calls would leave one by one.
                self.env.runtime.within(self.config.behind_after / 10, answered).await;
            }
        };
        GATHERED.scope(RefCell::default(), waves).await
    }

    async fn deliver(self: Arc<Self>, requests: Vec<Tagged<oneshot::Sender<Response>>>) {
        let answers = self.call_all(requests).map(|(caller, answer)| drop(caller.send(answer)));
        self.env.runtime.within(self.config.call_timeout(true), answers.count()).await;
    }

    /// Gives one answer to each of `requests`, which must be [batchable](Op::is_batchable), as they come.
    /// There is no time limit.
    pub fn call_all<T: Send + 'static>(
        self: &Arc<Self>,
        requests: impl IntoIterator<Item = Tagged<T>>,
    ) -> SelectAll<BoxStream<'static, (T, Response)>> {
        let (mut by_node, mut calls) = (BTreeMap::<_, Vec<_>>::new(), SelectAll::new());
        for request in requests {
            let (to, batch) = (request.to, by_node.entry(request.to).or_default());
            if batch.len() == BATCH_REQUESTS {
                calls.push(self.call_together(to, std::mem::take(batch)));
            }
            batch.push(request);
        }
        calls.extend(by_node.into_iter().map(|(to, batch)| self.call_together(to, batch)));
        calls
    }

    /// The same, with a call for each.
    pub fn call_singly<T: Send + 'static>(
        self: &Arc<Self>,
        requests: Vec<Tagged<T>>,
    ) -> BoxStream<'static, (T, Response)> {
        let call = |Tagged { tag, to, target, op }| {
            self.call(to, Request::Replica(target, op)).map(|answer| (tag, answer))
        };
        FuturesUnordered::from_iter(requests.into_iter().map(call)).boxed()
    }

    fn call_together<T: Send + 'static>(
        self: &Arc<Self>,
        to: NodeId,
        requests: Vec<Tagged<T>>,
    ) -> BoxStream<'static, (T, Response)> {
        if to == self.id || requests.len() == 1 {
            return self.call_singly(requests);
        }
        let batch = requests.iter().map(|it| (it.target, it.op.clone())).collect();
        let node = self.clone();
        let sort_out = move |response| {
            let (mut answered, mut left) = (Vec::new(), Vec::new());
            match response {
                Ok(Reply::Batch(answers)) if answers.len() == requests.len() => {
                    for (request, answer) in requests.into_iter().zip(answers) {
                        match answer {
                            Some(answer) => answered.push((request.tag, answer.into_response())),
                            None => left.push(request),
                        }
                    }
                }
                _ => answered
                    .extend(requests.into_iter().map(|it| (it.tag, Err(Refusal::Unreachable)))),
            }
            stream::iter(answered).chain(node.call_singly(left))
        };
        self.call(to, Request::Batch(batch)).map(sort_out).flatten_stream().boxed()
    }

    /// The other node's side.
    pub async fn serve_batch(&self, from: NodeId, batch: Batch) -> Response {
        if batch.len() > BATCH_REQUESTS || !batch.iter().all(|(_, op)| op.is_batchable()) {
            return Err(Refusal::Unreachable);
        }
        tracing::trace!(path = "batch");
        // A hard disk takes its time to flush. The prompt ones must answer before they count as behind.
        let flushes = batch.iter().any(|(_, op)| matches!(op, Op::Commit { .. } | Op::Pull { .. }));
        let patience = self.config.behind_after / if flushes { 2 } else { 4 };
        let (mut answers, mut bytes) = (vec![None; batch.len()], 0);
        let serve = |(nth, (target, op)): (usize, _)| {
            let call = Call { from, to: self.id, request: Request::Replica(target, op) };
            self.dispatch(call).map(move |response| (nth, BatchedAnswer::new(response)))
        };
        let mut serving = FuturesUnordered::from_iter(batch.into_iter().enumerate().map(serve));
        let collect = async {
            while let Some((nth, answer)) = serving.next().await {
                bytes += answer.size_bytes();
                answers[nth] = (bytes <= REPLY_BYTES).then_some(answer);
            }
        };
        if self.env.runtime.within(patience, collect).await.is_none() {
            tracing::debug!(path = "batch-answered-in-part");
            self.spawn(serving.count().map(drop));
        }
        Ok(Reply::Batch(answers))
    }
}
