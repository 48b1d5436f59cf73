//! Whether etcd keeps its quorum when some of the nodes' machines stop.

use std::collections::BTreeSet;
use std::net::IpAddr;

use cairn_map::registry::Voter;

/// The nodes' machines, each known by its node's address.
pub(super) struct Machines {
    pub all: BTreeSet<IpAddr>,
    /// Those that are asked about.
    pub going: BTreeSet<IpAddr>,
    /// Those that count as stopped already.
    pub away: BTreeSet<IpAddr>,
}

impl Machines {
    /// Why too few of `voters` would or might be left.
    ///
    /// A member with no node's address may have a machine of its own, or be on a node's under another
    /// address. So each machine that is not known to have a member is taken to have one of those.
    pub fn risk_to(&self, voters: &[Voter]) -> Option<String> {
        let runs_on = |voter: &Voter, machines: &BTreeSet<_>| {
            voter.addresses.iter().any(|it| machines.contains(it))
        };
        let stopped = &self.going | &self.away;
        let (total, most) = (voters.len(), voters.len() / 2 + 1);
        let left = Vec::from_iter(voters.iter().filter(|it| it.answers && !runs_on(it, &stopped)));
        let going = Vec::from_iter(voters.iter().filter(|it| runs_on(it, &self.going)));
        if !going.is_empty() && left.len() < most {
            return Some(format!(
                "etcd's member {} runs there too, and only {} of its {total} members would be left that \
                 answer at `registry.etcd` and are not in maintenance, so writes would fail; bring the \
                 others back first, or give --etcd-stays if the machine and etcd keep running",
                names(&going),
                left.len()
            ));
        }
        // Loopback addresses only stand for machines, and none has two.
        let is_trial = self.all.iter().all(IpAddr::is_loopback);
        let is_placed = |it: &Voter| runs_on(it, &self.all) || (is_trial && !it.has_only_names);
        let unplaced = Vec::from_iter(left.iter().copied().filter(|it| !is_placed(it)));
        let has_none = |machine: &&IpAddr| !voters.iter().any(|it| it.addresses.contains(machine));
        let at_risk = stopped.iter().filter(has_none).count().min(unplaced.len());
        let may_take_one = !going.is_empty() || self.going.iter().any(|it| has_none(&it));
        (may_take_one && at_risk > 0 && left.len() - at_risk < most).then(|| {
            format!(
                "etcd's member {} advertises no node's address, so it may run on a machine that stops, \
                 and then only {} of {total} members would be left and writes would fail; bring any \
                 others back first, have each advertise its node's address, or give --etcd-stays if \
                 no member stops with these nodes",
                names(&unplaced),
                left.len() - at_risk
            )
        })
    }
}

fn names(voters: &[&Voter]) -> String {
    Vec::from_iter(voters.iter().map(|it| it.name.as_str())).join(" and ")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn addresses(network: [u8; 3], hosts: &[u8]) -> BTreeSet<IpAddr> {
        let [a, b, c] = network;
        hosts.iter().map(|&host| [a, b, c, host].into()).collect()
    }

    /// Nodes are at the hosts 1 to 5. A member is at its host, or with 0 has a name that has no address.
    fn risk(network: [u8; 3], members: &[(u8, bool)], going: &[u8], away: &[u8]) -> Option<String> {
        let voter = |&(host, answers): &(u8, bool)| Voter {
            name: format!("m{host}"),
            addresses: addresses(network, &[host]).into_iter().filter(|_| host > 0).collect(),
            has_only_names: host == 0,
            answers,
        };
        let [all, going, away] = [&[1, 2, 3, 4, 5], going, away].map(|it| addresses(network, it));
        Machines { all, going, away }.risk_to(&Vec::from_iter(members.iter().map(voter)))
    }

    #[test]
    fn a_member_that_cannot_be_placed_may_be_on_any_machine_that_has_none() {
        for network in [[10, 0, 0], [127, 0, 0]] {
            let one_down = [(0, true), (2, true), (3, false)];
            assert!(risk(network, &one_down, &[1], &[]).unwrap().contains("m0 advertises no"));
            assert_eq!(risk(network, &one_down, &[3], &[]), None);
            let all_up = [(0, true), (2, true), (3, true)];
            assert_eq!(risk(network, &all_up, &[1, 4], &[1]), None);
            assert!(risk(network, &all_up, &[1], &[2]).is_some());
            assert!(risk(network, &all_up, &[2], &[1]).is_some());
        }
    }

    #[test]
    fn an_address_of_no_node_places_a_member_only_on_loopback() {
        let elsewhere = [(11, true), (12, true), (13, true)];
        assert_eq!(risk([10, 0, 0], &elsewhere, &[1], &[1]), None);
        assert!(risk([10, 0, 0], &elsewhere, &[1, 2], &[]).is_some());
        assert!(risk([10, 0, 0], &elsewhere[..1], &[1], &[]).is_some());
        assert_eq!(risk([127, 0, 0], &elsewhere[..1], &[1], &[]), None);
    }
}
