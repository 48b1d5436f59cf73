//! The node port: the cluster's calls, over `cairn_net`.

use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, Waker};

use cairn_cluster::{Frame, Lane, Node, Transport, Unreachable};
use cairn_map::NodeId;
use cairn_net::{Client, Message, Peer, Responder};
use futures::future::BoxFuture;

pub struct Network {
    client: Client,
    /// Its map has the addresses. Weak, since the node holds its transport.
    node: OnceLock<Weak<Node>>,
}

impl Network {
    pub fn new(client: Client) -> Self {
        Self { client, node: OnceLock::new() }
    }

    /// Until this is called, nobody can be reached.
    pub fn follow(&self, node: &Arc<Node>) {
        self.node.get_or_init(|| Arc::downgrade(node));
    }

    pub fn peer(&self, id: NodeId) -> Option<Peer> {
        let map = self.node.get()?.upgrade()?.map();
        Some(self.client.peer(map.node(id)?.address.parse().ok()?))
    }
}

impl Transport for Network {
    fn call(
        &self,
        to: NodeId,
        lane: Lane,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, Unreachable>> {
        let peer = self.peer(to);
        let lane = match lane {
            Lane::Small => cairn_net::Lane::Small,
            Lane::Bulk => cairn_net::Lane::Bulk,
        };
        Box::pin(async move {
            let reply = peer.ok_or(Unreachable)?.call(lane, message(request)).await;
            reply.map(frame).map_err(|_| Unreachable)
        })
    }
}

/// Has `node` serve a call from another.
pub fn serve(node: &Arc<Node>, request: Message, responder: Responder) {
    let served = node.serve(frame(request));
    let mut answering = Box::pin(async move {
        if let Some(response) = served.await {
            responder.reply(message(response));
        }
    });
    // Most calls are answered from memory, and need no task.
    if answering.as_mut().poll(&mut Context::from_waker(Waker::noop())) == Poll::Pending {
        tokio::spawn(answering);
    }
}

fn frame(Message { header, payload }: Message) -> Frame {
    Frame { header, payload }
}

fn message(Frame { header, payload }: Frame) -> Message {
    Message { header, payload }
}
