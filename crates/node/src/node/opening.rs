//! An open that leaves no lease behind, wherever its caller stops.

use std::sync::Arc;

use cairn_map::NodeId;
use futures::future::BoxFuture;

use super::Node;
use crate::message::{LeaseId, Op, Reply, Request, Response, Target};

/// Only the answer names the lease. So if the caller goes before that has come, a task waits for it.
struct Opening {
    node: Arc<Node>,
    to: NodeId,
    target: Target,
    answer: Option<BoxFuture<'static, Response>>,
}

impl Drop for Opening {
    fn drop(&mut self) {
        let Some(answer) = self.answer.take() else { return };
        let (node, to, target) = (self.node.clone(), self.to, self.target);
        // A call to this node's own disk keeps that open, and its work ends when it is dropped.
        let limit = if to == node.id { node.config.quorum_timeout } else { node.config.lease };
        self.node.spawn(async move {
            if let Some(response) = node.env.runtime.within(limit, answer).await {
                drop(node.guard_lease(to, target, response));
            }
        });
    }
}

impl Node {
    /// Wraps the `answer` to an open, so that its lease is released unless a body takes that over.
    pub(super) fn guard_open(
        self: &Arc<Self>,
        to: NodeId,
        target: Target,
        answer: BoxFuture<'static, Response>,
    ) -> BoxFuture<'static, Response> {
        let mut opening = Opening { node: self.clone(), to, target, answer: Some(answer) };
        Box::pin(async move {
            let response = opening.answer.as_mut().expect("it has not been answered").await;
            opening.answer = None;
            opening.node.guard_lease(to, target, response)
        })
    }

    fn guard_lease(
        self: &Arc<Self>,
        to: NodeId,
        target: Target,
        mut response: Response,
    ) -> Response {
        let contents = response.as_mut().ok().and_then(Reply::contents);
        if let Some(lease) = contents.and_then(|it| it.lease.as_mut()) {
            let node = self.clone();
            lease.on_drop(move |lease| node.release_at(to, target, lease));
        }
        response
    }

    pub(super) fn release_at(self: &Arc<Self>, to: NodeId, target: Target, lease: LeaseId) {
        let node = self.clone();
        self.spawn(async move {
            let call = node.call(to, Request::Replica(target, Op::Release { lease }));
            node.env.runtime.within(node.config.call_timeout(false), call).await;
        });
    }
}
