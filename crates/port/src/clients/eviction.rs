//! Choosing the connections to close when room is short.

use std::collections::HashMap;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use cairn_map::AccessKey;

/// A client is slow once it has made no progress for as long as it had kept up before, within these
/// bounds. With one time for all, a flood of transfers that never begin would each be safe for it.
const SLOW: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(1);

/// A client that is not slow gives way only to one that holds less than one part in so many of what
/// it does. Two that hold about the same would otherwise cut each other's transfers off in turn.
const UNFAIR: u64 = 2;

/// What one connection holds of the resource that is short.
pub struct Holding {
    /// The key that signed its last request. All who showed none count as one key.
    pub key: Option<Arc<AccessKey>>,
    pub address: IpAddr,
    pub amount: u64,
    /// For how long its client has made no progress; `None` while the next step is the node's.
    pub waited: Option<Duration>,
    /// For how long it had made progress before that, in the present transfer.
    pub kept_up: Duration,
}

impl Holding {
    fn key_id(&self) -> Option<&str> {
        self.key.as_ref().map(|key| key.id.as_str())
    }
}

/// The places in `holdings` of those to evict so that the rest add up to `limit` at most, and to
/// `margin` less if that can be had. `None` if the one at `asker` is to be refused instead.
///
/// They go in the order of the time waited, times what their key holds, times what their address
/// holds. So the big holders lose their idlest, whether one address uses many keys or many
/// addresses share one. With no `asker`, anybody who keeps the node waiting may have to go.
pub fn choose(
    holdings: &[&Holding],
    asker: Option<usize>,
    limit: u64,
    margin: u64,
) -> Option<Vec<usize>> {
    let mut total: u64 = holdings.iter().map(|it| it.amount).sum();
    if total <= limit {
        return Some(Vec::new());
    }
    let (mut by_key, mut by_address) = (HashMap::new(), HashMap::new());
    for holding in holdings {
        *by_key.entry(holding.key_id()).or_insert(0) += holding.amount;
        *by_address.entry(holding.address).or_insert(0) += holding.amount;
    }
    let held_with = |it: &Holding| (by_key[&it.key_id()], by_address[&it.address]);
    let (asker_key, asker_address) = asker.map_or((0, 0), |index| held_with(holdings[index]));

    let others = holdings.iter().enumerate().filter(|(index, _)| Some(*index) != asker);
    let candidates = others.filter_map(|(index, holding)| {
        let (waited, (key, address)) = (holding.waited?, held_with(holding));
        let rank = waited.as_secs_f64() * key as f64 * address as f64;
        let is_slow = waited >= holding.kept_up.clamp(*SLOW.start(), *SLOW.end());
        let gives_way = is_slow || key > asker_key * UNFAIR || address > asker_address * UNFAIR;
        (key >= asker_key).then_some((rank, index, gives_way))
    });
    let mut candidates: Vec<_> = candidates.collect();
    candidates.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));

    let mut victims = Vec::new();
    for (_, index, gives_way) in candidates {
        if !gives_way || total <= limit - margin {
            break;
        }
        total -= holdings[index].amount;
        victims.push(index);
    }
    (total <= limit).then_some(victims)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A key, an address, and for how many milliseconds the node has been kept waiting.
    type Client = (&'static str, u8, Option<u64>);

    /// Who is evicted if each of `clients` holds one unit, and the last has taken one too many.
    fn victim(clients: &[Client]) -> Option<Client> {
        victim_after(Duration::from_secs(60), clients)
    }

    /// The same, if they had all `kept_up` for so long.
    fn victim_after(kept_up: Duration, clients: &[Client]) -> Option<Client> {
        let holding = |&(id, address, waited_ms): &Client| Holding {
            key: Some(Arc::new(AccessKey {
                id: id.into(),
                secret: String::new(),
                name: String::new(),
                all_buckets: None,
                creates_buckets: false,
                expires_s: None,
            })),
            address: [10, 0, 0, address].into(),
            amount: 1,
            waited: waited_ms.map(Duration::from_millis),
            kept_up,
        };
        let holdings: Vec<_> = clients.iter().map(holding).collect();
        let last = clients.len() - 1;
        let victims = choose(&Vec::from_iter(&holdings), Some(last), last as u64, 0)?;
        assert_eq!(victims.len(), 1);
        Some(clients[victims[0]])
    }

    #[test]
    fn one_address_with_most_of_the_room_gives_way_even_if_it_is_quick() {
        let hog = ("shared", 1, Some(50));
        let others = [("shared", 2, Some(1500)), ("shared", 3, None)];
        assert_eq!(victim(&[&[hog; 100][..], &others].concat()), Some(hog));
    }

    #[test]
    fn so_does_one_key_that_comes_from_many_addresses() {
        let mut clients: Vec<_> = (1..=200).map(|address| ("leaked", address, Some(50))).collect();
        clients.extend([("honest", 0, Some(50)); 10]);
        assert_eq!(victim(&clients).unwrap().0, "leaked");
    }

    #[test]
    fn behind_one_balancer_and_one_key_the_slowest_gives_way() {
        let clients = [Some(20), Some(9000), None, Some(3000), None].map(|it| ("shared", 1, it));
        assert_eq!(victim(&clients), Some(clients[1]));
    }

    #[test]
    fn a_busy_client_is_refused_rather_than_have_its_transfers_cut_off() {
        let busy = ("busy", 1, Some(50));
        assert_eq!(victim(&[busy; 100]), None);
        assert_eq!(victim(&[&[busy; 60][..], &[("rival", 2, None); 40]].concat()), None);
    }

    #[test]
    fn a_client_may_pause_for_as_long_as_it_has_kept_up() {
        let clients = [Some(300), None].map(|it| ("shared", 1, it));
        let victims = [0, 200, 400].map(|ms| victim_after(Duration::from_millis(ms), &clients));
        assert_eq!(victims, [Some(clients[0]), Some(clients[0]), None]);
    }

    #[test]
    fn the_biggest_holder_takes_nothing_from_a_smaller_key_however_slow() {
        let hog = ("hog", 1, None);
        assert_eq!(victim(&[("small", 2, Some(15_000)), hog, hog]), None);
    }

    #[test]
    fn a_request_that_the_node_is_working_on_is_never_evicted() {
        assert_eq!(victim(&[&[("hog", 1, None); 100][..], &[("small", 2, None)]].concat()), None);
    }
}
