//! [`converge`] itself, on two stores in memory, with its senders' requests in a random order.
//!
//! Each write of the first site starts a sender, and others start for no reason. A sender that dies is
//! started again, as the feed would.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::task::{Context, Poll, Waker};

use futures::FutureExt;
use futures::future::{LocalBoxFuture, poll_fn};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::converge::{Ending, Errand, Sites, Version, converge};
use super::plan::Found;
use crate::error::{Error, Result};

const RUNS: u64 = 10_000;
const WRITES: usize = 7;
const MAX_STEPS: usize = 50_000;

#[derive(Clone, Copy, PartialEq)]
enum Faults {
    /// Writes of the first site only add versions, or remove markers.
    WithoutDeletesById,
    All,
    /// A request of a dead sender lands after all else.
    LateRequests,
}

#[derive(Debug)]
struct Copy {
    id: String,
    found: Found,
    amendment: Option<String>,
    has_lock: bool,
}

#[derive(Debug, Default)]
struct World {
    first: Vec<Version>,
    second: Vec<Copy>,
    count: u32,
    /// The ranks that the second site has had a copy of.
    arrived: BTreeSet<String>,
    /// Whether the first site's last write has emptied its trash.
    is_expired: bool,
    /// The ranks of puts that have failed, and may yet show.
    hidden: Vec<String>,
    last_appended: Option<Found>,
    has_sent_a_marker: bool,
    has_had_a_death: bool,
    /// Whether the second site makes no marker that hides nothing.
    merges_markers: bool,
}

struct Shared(RefCell<World>);

/// Lets others take steps.
async fn pause() {
    let mut is_over = false;
    poll_fn(
        |_| if std::mem::replace(&mut is_over, true) { Poll::Ready(()) } else { Poll::Pending },
    )
    .await;
}

/// Has `sender` take one step.
fn has_ended(sender: &mut LocalBoxFuture<()>) -> bool {
    sender.poll_unpin(&mut Context::from_waker(Waker::noop())).is_ready()
}

impl World {
    fn next_number(&mut self) -> String {
        self.count += 1;
        format!("{:04}", self.count)
    }

    fn add_copy(&mut self, found: Found, amendment: Option<String>) -> String {
        if let Found::Copy(rank) = &found {
            self.arrived.insert(rank.clone());
        }
        let id = self.next_number();
        self.second.push(Copy { id: id.clone(), found, amendment, has_lock: false });
        id
    }

    fn add_version(&mut self, rank: String, is_marker: bool, has_lock: bool) {
        let at = self.first.partition_point(|it| it.rank < rank);
        let version = Version { id: rank.clone(), rank, is_marker, has_lock, ..Version::default() };
        self.first.insert(at, version);
        self.is_expired = false;
    }

    fn write(&mut self, dice: &mut StdRng, faults: Faults) {
        let (number, at) = (self.next_number(), dice.random_range(0..self.first.len().max(1)));
        match (dice.random_range(0..10), self.first.get_mut(at)) {
            (0, _) => self.hidden.push(number),
            (1, _) if !self.hidden.is_empty() => {
                let rank = self.hidden.remove(0);
                self.add_version(rank, dice.random_bool(0.3), false);
            }
            (2..=4, Some(it)) if it.is_marker || faults == Faults::All => {
                self.first.remove(at);
            }
            (5, Some(it)) if !it.is_marker => it.amendment = Some(number),
            _ => self.add_version(number, dice.random_bool(0.4), dice.random_bool(0.2)),
        }
    }

    fn has_copy(&self, rank: &str) -> bool {
        self.second.iter().any(|it| matches!(&it.found, Found::Copy(it) if it == rank))
    }

    /// What is wrong, now that no sender is left.
    fn fault(&self, faults: Faults) -> Option<&'static str> {
        let found = |it: &Version| match it.is_marker {
            true => Found::Marker,
            false => Found::Copy(it.rank.clone()),
        };
        let is_live = |it: &&Copy| {
            it.found != Found::Marker && self.first.iter().any(|live| found(live) == it.found)
        };
        let copies = self.second.iter().filter(is_live);
        let objects = self.first.iter().filter(|it| !it.is_marker);
        let top = self
            .second
            .last()
            .map(|it| &it.found)
            .or(self.merges_markers.then_some(&Found::Marker));
        // Deletes by id do not travel.
        let is_newest = |it: &&Version| self.arrived.last().is_none_or(|last| *last <= it.rank);
        // A sender that uncovers a key, and dies as that expires, leaves no trace of the marker.
        let is_sure_to_be_hidden = self.is_expired && !self.has_had_a_death;
        if !(copies.map(|it| (it.found.clone(), &it.amendment, it.has_lock)))
            .eq(objects.map(|it| (found(it), &it.amendment, it.has_lock)))
        {
            Some("the objects differ")
        } else if self.first.last().filter(is_newest).is_some_and(|it| top != Some(&found(it))) {
            Some("another version is current")
        } else if is_sure_to_be_hidden && top.is_some_and(|it| *it != Found::Marker) {
            Some("an object that has expired is back")
        } else if (faults != Faults::All && !self.merges_markers)
            && !self.second.iter().map(|it| it.found.clone()).eq(self.first.iter().map(found))
        {
            Some("the markers differ")
        } else {
            None
        }
    }
}

impl Shared {
    /// One request, which takes effect at one moment between its start and its end.
    async fn ask<T>(&self, request: impl FnOnce(&mut World) -> T) -> T {
        pause().await;
        let answer = request(&mut self.0.borrow_mut());
        pause().await;
        answer
    }

    async fn open(&self, version: &Version) -> Result<Version> {
        let find = |it: &mut World| it.first.iter().find(|it| it.id == version.id).cloned();
        self.ask(find).await.ok_or(Error::Changed)
    }

    async fn send(&self) {
        while converge(self, &Errand::default()).await.unwrap() == Ending::PutOff {}
    }

    /// As the rules of a trash bin would, which first have it all sent.
    async fn expire(&self) {
        let ids = |it: &mut World| Vec::from_iter(it.first.iter().map(|it| it.id.clone()));
        let judged = self.ask(ids).await;
        self.send().await;
        let expire = |it: &mut World| {
            let is_due = it.first.last().is_some_and(|it| it.is_marker) && ids(it) == judged;
            if is_due {
                assert!(it.first.iter().all(|one| one.is_marker || it.has_copy(&one.rank)));
                // Any copy that is still on its way is then of an object that was deleted by its id.
                let is_newest = it.arrived.last() < judged.last();
                (it.first, it.hidden, it.is_expired) = (Vec::new(), Vec::new(), is_newest);
            }
        };
        self.ask(expire).await;
        self.send().await;
    }
}

impl Sites for Shared {
    async fn copies(&self) -> Result<Vec<(String, Found)>> {
        let copy = |it: &Copy| (it.id.clone(), it.found.clone());
        Ok(self.ask(|it| it.second.iter().map(copy).collect()).await)
    }

    async fn originals(&self) -> Result<Vec<Version>> {
        Ok(self.ask(|it| it.first.clone()).await)
    }

    async fn append(&self, version: &Version) -> Result<String> {
        let Version { rank, amendment, .. } = self.open(version).await?;
        self.0.borrow_mut().last_appended.get_or_insert(Found::Copy(rank.clone()));
        Ok(self.ask(|it| it.add_copy(Found::Copy(rank), amendment)).await)
    }

    async fn append_marker(&self) -> Result<String> {
        self.0.borrow_mut().has_sent_a_marker = true;
        let delete = |it: &mut World| match it.second.last() {
            None if it.merges_markers => String::new(),
            Some(top) if it.merges_markers && top.found == Found::Marker => top.id.clone(),
            _ => it.add_copy(Found::Marker, None),
        };
        Ok(self.ask(delete).await)
    }

    async fn makes_idle_markers(&self) -> Result<bool> {
        Ok(!self.0.borrow().merges_markers)
    }

    async fn is_covered(&self, id: &str) -> Result<bool> {
        Ok(self.ask(|it| it.second.last().is_some_and(|it| it.id != id)).await)
    }

    async fn give_way(&self, collisions: u32) {
        let steps = collisions.min(8) * (8 + self.0.borrow().count % 16);
        for _ in 0..steps {
            pause().await;
        }
    }

    async fn amend(&self, version: &Version, id: &str) -> Result<bool> {
        let Version { amendment, has_lock, .. } = self.open(version).await?;
        let differs = |it: &mut World| {
            let copy = it.second.iter().find(|it| it.id == id).ok_or(Error::Changed)?;
            Ok((&copy.amendment, copy.has_lock) != (&amendment, has_lock))
        };
        if !self.ask(differs).await? {
            return Ok(false);
        }
        let set = |it: &mut World| {
            let copy = it.second.iter_mut().find(|it| it.id == id).ok_or(Error::Changed)?;
            (copy.amendment, copy.has_lock) = (amendment, has_lock);
            Ok(true)
        };
        self.ask(set).await
    }

    fn was_amended(&self, id: &str) -> bool {
        self.0.borrow().second.iter().any(|it| it.id == id && it.has_lock)
    }

    async fn remove(&self, id: &str, _: &Found) -> Result<bool> {
        self.ask(|it| it.second.retain(|it| it.id != id)).await;
        Ok(true)
    }
}

/// What is wrong at the end of one run.
fn run(seed: u64, faults: Faults) -> Option<String> {
    let (shared, mut dice) = (Shared(RefCell::default()), StdRng::seed_from_u64(seed));
    shared.0.borrow_mut().merges_markers = seed % 4 == 3;
    // Each with its speed.
    let mut senders = Vec::<(LocalBoxFuture<()>, u32)>::new();
    let (mut writes, write_chance) = (0, *[0.02, 0.1, 0.4].choose(&mut dice)?);
    for _ in 0..MAX_STEPS {
        let speed = *[1, 10, 100].choose(&mut dice)?;
        if writes < WRITES && (senders.is_empty() || dice.random_bool(write_chance)) {
            writes += 1;
            if faults == Faults::All && dice.random_bool(0.25) {
                senders.push((shared.expire().boxed_local(), speed));
                continue;
            }
            shared.0.borrow_mut().write(&mut dice, faults);
            senders.extend(
                (0..dice.random_range(1..=2)).map(|_| (shared.send().boxed_local(), speed)),
            );
            continue;
        }
        let all = Vec::from_iter(0..senders.len());
        let Ok(&at) = all.choose_weighted(&mut dice, |&at| senders[at].1) else { break };
        if dice.random_bool(0.01) {
            shared.0.borrow_mut().has_had_a_death = true;
            senders[at].0 = shared.send().boxed_local();
        } else if has_ended(&mut senders[at].0) {
            drop(senders.remove(at));
        }
        let world = shared.0.borrow();
        assert!(world.arrived.iter().all(|it| world.has_copy(it)), "seed {seed} loses a copy");
    }
    assert!(senders.is_empty(), "the senders of seed {seed} never end");
    let mut world = shared.0.borrow_mut();
    if let Some(late) = world.last_appended.take().filter(|_| faults == Faults::LateRequests) {
        world.add_copy(late, None);
    }
    world.fault(faults).map(|it| format!("in seed {seed} {it}: {world:?}"))
}

fn failures(faults: Faults, runs: u64) -> Vec<String> {
    (0..runs).filter_map(|seed| run(seed, faults)).collect()
}

#[test]
fn any_number_of_senders_leave_the_same_history_at_both_sites() {
    let failures = failures(Faults::WithoutDeletesById, RUNS);
    assert!(failures.is_empty(), "{} runs fail: {}", failures.len(), failures[0]);
}

#[test]
fn deletes_by_id_and_expiry_remove_no_copy_and_uncover_none() {
    let failures = failures(Faults::All, RUNS);
    assert!(failures.is_empty(), "{} runs fail: {}", failures.len(), failures[0]);
}

/// The only version's first copy is on its way while the version is deleted by id, and the key gets a marker
/// that expires. Gives what the second site has in the end.
fn outlast_a_key(errand: &Errand, merges_markers: bool, sender_dies: bool) -> Vec<Found> {
    let shared = Shared(RefCell::new(World { merges_markers, ..World::default() }));
    let finish = |mut work: LocalBoxFuture<()>| {
        assert!((0..MAX_STEPS).any(|_| has_ended(&mut work)), "it never ends");
    };
    let send = || converge(&shared, errand).map(|it| assert_ne!(it.unwrap(), Ending::PutOff));
    shared.0.borrow_mut().add_version("1".into(), false, false);
    let mut slow = send().boxed_local();
    while shared.0.borrow().last_appended.is_none() {
        assert!(!has_ended(&mut slow));
    }
    shared.0.borrow_mut().first.clear();
    shared.0.borrow_mut().add_version("2".into(), true, false);
    finish(send().boxed_local());
    shared.0.borrow_mut().first.clear();
    finish(send().boxed_local());
    if sender_dies {
        finish(send().boxed_local());
        // Its request lands, and it takes no further step.
        while !shared.0.borrow().has_copy("1") && !has_ended(&mut slow) {}
    } else {
        finish(slow);
    }
    shared.0.borrow().second.iter().map(|it| it.found.clone()).collect()
}

#[test]
fn a_slow_copy_that_uncovers_an_expired_key_is_covered_again() {
    for merges_markers in [false, true] {
        let found = outlast_a_key(&Errand::default(), merges_markers, false);
        assert!(found.ends_with(&[Found::Copy("1".into()), Found::Marker]), "{found:?}");
    }
    assert_eq!(run(92_338, Faults::All), None);
}

#[test]
fn but_not_if_the_rule_leaves_markers_out() {
    let errand = Errand { skips_markers: true, ..Errand::default() };
    assert_eq!(outlast_a_key(&errand, false, false), [Found::Copy("1".into())]);
}

#[test]
#[should_panic(expected = "the key is back")]
fn known_issue_a_copy_that_outlasts_its_sender_uncovers_a_deleted_key_at_the_second_site() {
    let found = outlast_a_key(&Errand::default(), false, true);
    assert_eq!(found.last(), Some(&Found::Marker), "the key is back");
}

#[test]
#[should_panic(expected = "a live key is hidden")]
fn known_issue_a_marker_that_outlasts_its_sender_hides_a_live_key_at_the_second_site() {
    let shared = Shared(RefCell::default());
    let run_until = |work: &mut LocalBoxFuture<()>, holds: fn(&World) -> bool| {
        while !holds(&shared.0.borrow()) {
            assert!(!has_ended(work), "it has ended too soon");
        }
    };
    shared.0.borrow_mut().add_version("1".into(), false, false);
    let mut slow = shared.send().boxed_local();
    run_until(&mut slow, |it| it.last_appended.is_some());
    shared.0.borrow_mut().first.clear();
    run_until(&mut slow, |it| it.has_sent_a_marker);
    shared.0.borrow_mut().add_version("2".into(), false, false);
    let mut next = shared.send().boxed_local();
    assert!((0..MAX_STEPS).any(|_| has_ended(&mut next)), "it never ends");
    // The marker lands, and its sender takes no further step.
    run_until(&mut slow, |it| it.second.iter().any(|it| it.found == Found::Marker));
    let top = shared.0.borrow().second.last().map(|it| it.found.clone());
    assert_eq!(top, Some(Found::Copy("2".into())), "a live key is hidden");
}

#[test]
fn senders_that_race_through_a_long_history_write_little_of_it_twice() {
    const VERSIONS: u32 = 60;
    let writes = (0..100).map(|seed| {
        let (shared, mut dice) = (Shared(RefCell::default()), StdRng::seed_from_u64(seed));
        for number in 0..VERSIONS {
            shared.0.borrow_mut().add_version(format!("{number:04}"), number % 7 == 3, false);
        }
        let mut senders = Vec::new();
        for step in 0..MAX_STEPS {
            senders.extend([0, 40, 200].contains(&step).then(|| shared.send().boxed_local()));
            let Some(at) = (!senders.is_empty()).then(|| dice.random_range(0..senders.len()))
            else {
                break;
            };
            if has_ended(&mut senders[at]) {
                drop(senders.remove(at));
            }
        }
        let world = shared.0.borrow();
        assert!(senders.is_empty() && world.fault(Faults::WithoutDeletesById).is_none(), "{seed}");
        world.count
    });
    let most = writes.max().unwrap_or_default();
    assert!(most <= VERSIONS * 5 / 2, "{VERSIONS} versions have taken {most} writes");
    println!("at most {most} writes");
}

/// This is what no sender can promise, and why the sites are compared now and then.
#[test]
fn a_put_that_lands_long_after_its_sender_has_died_is_current_until_the_next_errand() {
    assert!(!failures(Faults::LateRequests, 100).is_empty());
}
