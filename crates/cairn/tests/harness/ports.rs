//! Ports that no other test is using.

use std::net::TcpListener;

/// A hundred consecutive ports, on every loopback address.
pub struct Ports {
    /// The lowest.
    pub first: u16,
    /// Other tests, in any process, skip a block whose last port is taken.
    _claim: TcpListener,
}

impl Ports {
    pub fn claim() -> Self {
        // Below the range from which Linux draws the ports of outgoing connections.
        let mut blocks: Vec<u16> = (20_000..32_700).step_by(100).collect();
        // The processes of a test that has just ended may take a moment to let go of theirs.
        rand::seq::SliceRandom::shuffle(&mut blocks[..], &mut rand::rng());
        let free = blocks.into_iter().find_map(|first| {
            let claim = TcpListener::bind(("127.0.0.1", first + 99)).ok()?;
            // A cluster that a killed test left behind has no claim, but still has its ports.
            TcpListener::bind(("127.0.0.11", first)).ok()?;
            Some(Self { first, _claim: claim })
        });
        free.expect("a free block of ports")
    }
}
