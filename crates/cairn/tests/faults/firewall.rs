//! Real partitions: nftables drops the packets between the nodes' loopback addresses.
//!
//! Clients dial from 127.0.0.1, so they still reach a node that is cut off from all the others.

use crate::isolation::{run, tool};

/// Anything with an address of its own.
#[derive(Clone, Copy, Debug)]
pub enum Party {
    Node(usize),
    Registry,
    /// The registry and all nodes.
    Everybody,
}

impl Party {
    fn address(self) -> String {
        match self {
            Self::Node(index) => format!("127.0.0.{}", 11 + index),
            Self::Registry => "127.0.0.10".into(),
            Self::Everybody => "127.0.0.10-127.0.0.99".into(),
        }
    }
}

/// Makes the table if it is missing. Packets are dropped on their way in, as dropping one on its way
/// out would fail the call that sent it.
const TABLE: &str =
    "add table ip faults; add chain ip faults input { type filter hook input priority 0; }";
const CLEAR: &str = "flush chain ip faults input";

fn rule(from: Party, to: Party, percent: u32) -> String {
    let (from, to, highest) = (from.address(), to.address(), percent - 1);
    format!(
        "add rule ip faults input ip saddr {from} ip daddr {to} numgen random mod 100 <= {highest} drop"
    )
}

fn both_ways(one: Party, other: Party) -> String {
    [rule(one, other, 100), rule(other, one, 100)].join("; ")
}

/// All of the commands take effect at one instant.
fn apply(commands: &str) {
    run(tool("nft").arg(format!("{TABLE}; {commands}")));
}

/// Drops this percentage of the packets that `from` sends to `to`.
pub fn lose(from: Party, to: Party, percent: u32) {
    apply(&rule(from, to, percent));
}

pub fn cut(one: Party, other: Party) {
    apply(&both_ways(one, other));
}

pub fn cut_off(node: usize) {
    cut(Party::Node(node), Party::Everybody);
}

/// Cuts this node off, and heals all else.
pub fn cut_off_instead(node: usize) {
    cut_instead(Party::Node(node), Party::Everybody);
}

/// Cuts these two apart, and heals all else.
pub fn cut_instead(one: Party, other: Party) {
    apply(&format!("{CLEAR}; {}", both_ways(one, other)));
}

pub fn heal() {
    apply(CLEAR);
}
