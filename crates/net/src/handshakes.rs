//! The connections that have not yet proved the cluster's secret.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};

use tokio::task::{AbortHandle, JoinSet};

/// Bounds the sockets and memory that strangers can hold.
const MAX_HANDSHAKES: usize = 256;

/// How many more may have been evicted and not yet have closed their sockets.
const MAX_CLOSING: usize = 16;

/// An address with no more than this many is never evicted. A peer dials only a few lanes, and when
/// a large cluster starts, peers must wait in the backlog rather than cut each other off.
const PROTECTED_PER_ADDRESS: usize = 8;

/// The address that a client is known by. One machine may have all the addresses of an IPv6
/// network, so those count as one.
pub fn client_at(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// Tasks that each run one handshake, which gives a `T`.
pub(crate) struct Handshakes<T> {
    tasks: JoinSet<T>,
    /// Oldest first.
    running: VecDeque<(IpAddr, AbortHandle)>,
}

impl<T: Send + 'static> Handshakes<T> {
    pub fn new() -> Self {
        Self { tasks: JoinSet::new(), running: VecDeque::new() }
    }

    /// Whether another may start, if need be in the place of one that runs.
    pub fn has_room(&self) -> bool {
        self.tasks.len() < MAX_HANDSHAKES + MAX_CLOSING
            && (self.running.len() < MAX_HANDSHAKES || self.victim().is_some())
    }

    /// Starts one. If another had to end for it, says whose that was.
    pub fn start(
        &mut self,
        from: IpAddr,
        handshake: impl Future<Output = T> + Send + 'static,
    ) -> Option<IpAddr> {
        let victim = (self.running.len() >= MAX_HANDSHAKES).then(|| self.victim()).flatten();
        self.running.push_back((client_at(from), self.tasks.spawn(handshake)));
        let (address, task) = self.running.remove(victim?)?;
        task.abort();
        Some(address)
    }

    /// Waits for one to end, for ever if there are none. Gives `None` for one that was evicted.
    pub async fn next(&mut self) -> Option<T> {
        let Some(ended) = self.tasks.join_next_with_id().await else {
            return std::future::pending().await;
        };
        let id = ended.as_ref().map_or_else(|error| error.id(), |(id, _)| *id);
        self.running.retain(|(_, task)| task.id() != id);
        ended.ok().map(|(_, outcome)| outcome)
    }

    /// The oldest of the address that has the most.
    fn victim(&self) -> Option<usize> {
        let mut counts = HashMap::new();
        for (index, (address, _)) in self.running.iter().enumerate() {
            counts.entry(address).or_insert((0, index)).0 += 1;
        }
        let (count, oldest) = counts.into_values().max()?;
        (count > PROTECTED_PER_ADDRESS).then_some(oldest)
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    fn filled_by(address_of: impl Fn(usize) -> u8) -> Handshakes<()> {
        let mut handshakes = Handshakes::new();
        for nth in 0..MAX_HANDSHAKES {
            assert!(handshakes.has_room());
            assert_eq!(handshakes.start([10, 0, 0, address_of(nth)].into(), pending()), None);
        }
        handshakes
    }

    #[tokio::test]
    async fn the_address_with_the_most_makes_way_and_not_the_oldest() {
        let mut handshakes = filled_by(|nth| u8::from(nth >= 100));
        assert!(handshakes.has_room());
        assert_eq!(handshakes.start([10, 0, 0, 2].into(), pending()), Some([10, 0, 0, 1].into()));
    }

    #[tokio::test]
    async fn it_takes_32_addresses_to_hold_every_handshake() {
        assert!(filled_by(|nth| (nth % 31) as u8).has_room());
        assert!(!filled_by(|nth| (nth % 32) as u8).has_room());
    }

    #[tokio::test]
    async fn many_peers_that_dial_at_once_wait_for_each_other() {
        assert!(!filled_by(|nth| (nth / 2) as u8).has_room());
    }
}
