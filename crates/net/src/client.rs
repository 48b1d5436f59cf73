//! Making calls: the peers that a node knows, and whether each can be reached.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use arc_swap::ArcSwap;
use rustc_hash::FxHashMap;

use crate::caller::{Caller, Dialer};
use crate::line::CallError;
use crate::{Credentials, Message, Timing};

/// Which of a peer's two connections carries a call and its reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// For calls that somebody is waiting on, and that are small in both directions.
    Small,
    /// For the rest, so that no small call queues behind them.
    Bulk,
}

/// A node's outgoing connections. Clones share them.
#[derive(Clone)]
pub struct Client {
    dialer: Arc<Dialer>,
    /// Read for every call, and so without a lock.
    peers: Arc<ArcSwap<FxHashMap<SocketAddr, Peer>>>,
}

impl Client {
    /// Dials from `source` if one is given. Connections run on the current tokio runtime, but
    /// calls may be made from anywhere.
    pub fn new(credentials: Credentials, source: Option<IpAddr>, timing: Timing) -> Self {
        let runtime = tokio::runtime::Handle::current();
        let dialer = Arc::new(Dialer { credentials, source, timing, runtime });
        Self { dialer, peers: Arc::default() }
    }

    /// A client that dials in the same way, but has connections of its own.
    pub fn sibling(&self) -> Self {
        Self { dialer: self.dialer.clone(), peers: Arc::default() }
    }

    /// Gives later [peers](Self::peer) new connections, which prove the credentials as they are now.
    /// The old ones finish their calls, and close when they are idle.
    pub fn redial(&self) {
        self.peers.store(Arc::default());
    }

    /// How many calls it has sent since it last [redialled](Self::redial), to all peers together.
    pub fn sent_calls(&self) -> u64 {
        self.peers.load().values().map(|it| it.0.small.sent_calls() + it.0.bulk.sent_calls()).sum()
    }

    /// The peer that listens at `address`. Nothing is dialed before the first call.
    pub fn peer(&self, address: SocketAddr) -> Peer {
        loop {
            let known = self.peers.load();
            if let Some(peer) = known.get(&address) {
                return peer.clone();
            }
            let caller = || Arc::new(Caller::new(address, self.dialer.clone()));
            let mut more = FxHashMap::clone(&known);
            more.insert(address, Peer(Arc::new(Lanes { small: caller(), bulk: caller() })));
            self.peers.compare_and_swap(&known, Arc::new(more));
        }
    }
}

/// Another node, to make calls to.
#[derive(Clone)]
pub struct Peer(Arc<Lanes>);

struct Lanes {
    small: Arc<Caller>,
    bulk: Arc<Caller>,
}

impl Peer {
    /// Sends `request` and waits for the reply, for as long as the peer shows that it is alive.
    ///
    /// The calls of a lane reach the handler in the order in which they were first polled, unless
    /// the window is full. Dropping the future abandons the reply, but does not take back a request
    /// that the window has admitted.
    pub async fn call(&self, lane: Lane, request: Message) -> Result<Message, CallError> {
        let caller = match lane {
            Lane::Small => &self.0.small,
            Lane::Bulk => &self.0.bulk,
        };
        caller.call(request).await
    }

    /// Whether a bulk call would wait behind more than one short request.
    pub fn is_saturated(&self) -> bool {
        self.0.bulk.is_saturated()
    }

    /// Whether the peer refused the last dial or fell silent, so that calls fail at once.
    pub fn is_down(&self) -> bool {
        self.0.small.is_down() || self.0.bulk.is_down()
    }
}
