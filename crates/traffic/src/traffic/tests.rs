//! Keys in front of one server with one queue, in simulated time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::*;
use crate::{LONGEST_WAIT, Limit, Turn};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
/// So the server does 500 a second.
const SERVICE: Duration = Duration::from_millis(2);
const LATENCY_LIMIT: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
enum Load {
    /// So many clients, each of which asks again when it is answered, from this second on.
    Flood(usize, u32),
    /// So many requests a second.
    Steady(u32),
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Ask,
    Begin,
    End(Duration),
}

/// Of one key's requests.
#[derive(Debug, Default, Clone)]
struct Seen {
    served: u32,
    slow: u32,
    held: u32,
}

/// Runs for 100 s, and gives what each key saw from second `from` on. `delay` is added to each request.
fn run(loads: &[Load], from: u32, delay: impl Fn(Duration) -> Duration) -> Vec<Seen> {
    let (traffic, mut seen) = (Traffic::default(), vec![Seen::default(); loads.len()]);
    let (mut steps, mut free_at) = (BinaryHeap::new(), Duration::ZERO);
    for (key, load) in loads.iter().enumerate() {
        let times = match *load {
            Load::Flood(clients, start) => vec![start * SECOND; clients],
            Load::Steady(rate) => (0..100 * rate).map(|it| it * SECOND / rate).collect(),
        };
        steps.extend(times.into_iter().map(|at| Reverse((at, key, Step::Ask))));
    }
    while let Some(Reverse((now, key, step))) = steps.pop().filter(|it| it.0.0 < 100 * SECOND) {
        let (counts, repeats) = (now >= from * SECOND, matches!(loads[key], Load::Flood(..)));
        let next = match step {
            Step::Ask => {
                let turn = traffic.account(&key.to_string(), now).take_turn(Limit::default(), now);
                seen[key].held += u32::from(counts && turn != Turn::Now);
                match turn {
                    Turn::Now => Some((now, Step::Begin)),
                    Turn::After(wait, _) => Some((now + wait, Step::Begin)),
                    Turn::Refused(_) => repeats.then_some((now + LONGEST_WAIT, Step::Ask)),
                }
            }
            Step::Begin => {
                free_at = free_at.max(now) + SERVICE;
                Some((free_at + delay(now), Step::End(now)))
            }
            Step::End(began) => {
                let is_slow = now - began > LATENCY_LIMIT;
                let speed = if is_slow { Speed::Slow } else { Speed::Quick };
                traffic.answered(speed, now - began, now);
                seen[key].served += u32::from(counts);
                seen[key].slow += u32::from(counts && is_slow);
                repeats.then_some((now, Step::Ask))
            }
        };
        steps.extend(next.map(|(at, step)| Reverse((at, key, step))));
    }
    seen
}

fn no_delay(_: Duration) -> Duration {
    Duration::ZERO
}

#[test]
fn beside_a_flood_a_light_key_is_never_held_and_is_quick() {
    for clients in [64, 500, 3000] {
        let seen = run(&[Load::Steady(10), Load::Flood(clients, 10)], 30, no_delay);
        assert_eq!(seen[0].held, 0, "{clients}: {seen:?}");
        assert!(seen[0].slow * 100 <= seen[0].served, "{clients}: {seen:?}");
        assert!(seen[1].served > 70 * 250, "{clients}: {seen:?}");
    }
}

#[test]
fn a_key_that_is_alone_is_never_held() {
    assert_eq!(run(&[Load::Flood(500, 0)], 0, no_delay)[0].held, 0);
}

#[test]
fn the_busiest_key_keeps_its_usual_rate_when_another_floods() {
    let seen = run(&[Load::Steady(350), Load::Flood(200, 80)], 90, no_delay);
    assert_eq!(seen[0].held, 0, "{seen:?}");
    assert!(seen[0].slow * 5 <= seen[0].served && seen[1].held > 0, "{seen:?}");
}

#[test]
fn a_slow_spell_costs_the_busiest_key_nothing() {
    let spell = |now: Duration| 200 * MS * u32::from((80..83).contains(&now.as_secs()));
    let seen = run(&[Load::Steady(350), Load::Steady(5)], 0, spell);
    assert_eq!([seen[0].held, seen[1].held], [0, 0], "{seen:?}");
}

#[test]
fn shares_are_given_up_if_load_is_not_why_requests_are_slow() {
    let seen = run(&[Load::Steady(350), Load::Steady(5)], 0, |_| 200 * MS);
    assert!(seen[0].served > 100 * 350 * 8 / 10, "{seen:?}");
}

#[test]
fn an_account_that_nobody_uses_is_dropped() {
    let traffic = Traffic::default();
    let held = ["gone", "held"].map(|id| traffic.account(id, SECOND)).into_iter().next_back();
    traffic.answered(Speed::Quick, MS, 2 * MEMORY);
    assert_eq!(Vec::from_iter(traffic.books.lock().accounts.keys()), ["held"]);
    drop(held);
}
