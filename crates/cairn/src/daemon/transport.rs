//! The node port: the cluster's calls, over `cairn_net`.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use cairn_cluster::{Frame, Lane, Node, Transport, Unreachable};
use cairn_map::NodeId;
use cairn_net::{Client, Message, Peer};
use futures::future::BoxFuture;

pub struct Network {
    client: Client,
    /// One thread at each end encrypts all that a connection carries, which limits it to about a
    /// gigabyte a second. These take the bulk calls that `client` is too busy for.
    spares: [Client; 2],
    /// Its map has the addresses. The node holds its transport too, but both last as long as the
    /// process.
    node: OnceLock<Arc<Node>>,
}

impl Network {
    pub fn new(client: Client) -> Self {
        Self { spares: std::array::from_fn(|_| client.sibling()), client, node: OnceLock::new() }
    }

    /// Until this is called, nobody can be reached.
    pub fn follow(&self, node: &Arc<Node>) {
        self.node.get_or_init(|| node.clone());
    }

    pub fn sent_calls(&self) -> u64 {
        [&self.client].into_iter().chain(&self.spares).map(Client::sent_calls).sum()
    }

    /// See [`Client::redial`].
    pub fn redial(&self) {
        [&self.client].into_iter().chain(&self.spares).for_each(Client::redial);
    }

    pub fn peer_at(&self, address: SocketAddr) -> Peer {
        self.client.peer(address)
    }

    pub fn peer(&self, id: NodeId) -> Option<Peer> {
        Some(self.client.peer(self.address(id)?))
    }

    fn peer_for_bulk(&self, id: NodeId) -> Option<Peer> {
        let address = self.address(id)?;
        let mut peers = [&self.client].into_iter().chain(&self.spares).map(|it| it.peer(address));
        let any = rand::random_range(0..=self.spares.len());
        peers.clone().find(|peer| !peer.is_saturated()).or_else(|| peers.nth(any))
    }

    fn address(&self, id: NodeId) -> Option<SocketAddr> {
        self.node.get()?.peek_map().node(id)?.address.parse().ok()
    }
}

impl Transport for Network {
    fn call(
        &self,
        to: NodeId,
        lane: Lane,
        request: Frame,
    ) -> BoxFuture<'static, Result<Frame, Unreachable>> {
        let (peer, lane) = match lane {
            Lane::Small => (self.peer(to), cairn_net::Lane::Small),
            Lane::Bulk => (self.peer_for_bulk(to), cairn_net::Lane::Bulk),
        };
        Box::pin(async move {
            let reply = peer.ok_or(Unreachable)?.call(lane, message(request)).await;
            reply.map(frame).map_err(|_| Unreachable)
        })
    }
}

pub fn frame(Message { header, payload }: Message) -> Frame {
    Frame { header, payload }
}

pub fn message(Frame { header, payload }: Frame) -> Message {
    Message { header, payload }
}
