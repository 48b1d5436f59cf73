//! Reading a map that no restore of the registry can have cut short.
//!
//! A quorum has a member that knows of each mark, and refuses a registry that has lost it. A member
//! that answers alone may be the very one that was marked, and never heard.
//!
//! A restore ends the registry's run, unless it brings back the memory too. Then only the nodes that
//! have seen more can tell. Both checks are costly, so one node makes them for the whole cluster.
//! If that one is late, each node checks for itself or, in a large cluster, turns to the next
//! [deputy](super::deputies).

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use cairn_map::{Landmark, Map, NodeId, Rule};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::deputies::{self, Word, deputies, has_disk_up};
use crate::message::{Answer, Knowledge, Question};
use crate::{Node, RestoreGuard};

/// The time between two checks in the whole cluster. Each has every member of etcd write a long page.
const CHECK_PERIOD: Duration = Duration::from_millis(25);
/// Periods grow by this for each node, so the checker makes 5,000 calls a second at most, and gets no more.
const PERIOD_PER_NODE: Duration = Duration::from_micros(200);
/// For so many quorum timeouts, a deputy that has answered in place of another is asked first.
const STAND_IN_TIMEOUTS: u32 = 4;

impl RestoreGuard {
    /// A map with every change that was made before this call. `None` if the registry does not answer,
    /// has restarted and has yet to be vouched for, or lacks what a node in reach has seen.
    pub async fn vouched_map(&self) -> Option<Arc<Map>> {
        let map = self.node.map();
        if map.is_never_restored() || !map.obeys(Rule::LoneReadsNeedAVouchedRegistry) {
            return self.node.refresh_paced().await;
        }
        let guard = self.this.upgrade().expect("it is borrowed");
        let request = move || guard.clone().have_registry_checked().boxed();
        self.check_requests.run(PERIOD_PER_NODE * map.node_count() as u32, request).await?
    }

    async fn have_registry_checked(self: Arc<Self>) -> Option<Arc<Map>> {
        let node = &self.node;
        let (mut answer, mut deputies) = (None, deputies(node, &node.map()));
        if !deputies.is_empty() {
            // Or each read would wait for the same deputies again, and might not outlast an epoch.
            let stand_in = self.stand_in.lock().filter(|it| node.now() < it.1).map(|it| it.0);
            deputies.sort_by_key(|&it| Some(it) != stand_in);
            let waits = (checker_patience(node), node.config.quorum_timeout / 2);
            match deputies::ask(node, &deputies, || Question::CheckRegistry, waits).await {
                Word::Given(deputy, checked) => {
                    if deputy != deputies[0] {
                        let until = node.now() + node.config.quorum_timeout * STAND_IN_TIMEOUTS;
                        *self.stand_in.lock() = Some((deputy, until));
                    }
                    answer = Some(checked);
                }
                Word::Withheld => return None,
                Word::AskAll => {}
            }
        } else if let Some(checker) = checker(&node.map()).filter(|&it| it != node.id) {
            let asked = self.clone().ask_checker(checker);
            match self.has_checker_failed.load(SeqCst) {
                true => node.env.runtime.spawn(asked.map(drop).boxed()),
                false => answer = asked.await,
            }
        }
        let checked = match answer {
            Some(checked) => checked,
            None => self.check_registry().await?,
        };
        // This node may know better than the checker, and be out of its reach.
        node.refresh().await.ok().filter(|map| map.has_passed(checked))
    }

    async fn ask_checker(self: Arc<Self>, checker: NodeId) -> Option<Landmark> {
        let limit = checker_patience(&self.node);
        let checked = match self.node.ask_within(limit, checker, Question::CheckRegistry).await {
            Some(Answer::Shape(checked)) => Some(checked),
            _ => None,
        };
        self.has_checker_failed.store(checked.is_none(), SeqCst);
        checked
    }

    /// Where the log was at some time during this call, unless there is a sign that it has gone back.
    pub async fn check_registry(&self) -> Option<Landmark> {
        let (node, map) = (self.node.clone(), self.node.map());
        let nodes = map.node_count() as u32;
        let checks_for_all =
            checker(&map) == Some(node.id) || deputies(&node, &map).contains(&node.id);
        let period = match checks_for_all {
            true => CHECK_PERIOD.max(PERIOD_PER_NODE * nodes),
            // The checker has not answered, so all the others may be doing the same.
            false => (CHECK_PERIOD * nodes).min(node.config.quorum_timeout / 4),
        };
        self.run_checks.run(period, move || check(node.clone()).boxed()).await?
    }
}

async fn check(node: Arc<Node>) -> Option<Landmark> {
    // The log is read between two sightings of one run, and so is that run's.
    let run = node.env.registry.run().await.ok().filter(|run| run.is_vouched)?;
    let known = hear_nodes(&node).await;
    let map = node.refresh().await.ok()?;
    let lacks_nothing = known.iter().all(|it| node.follower.covers(it));
    (lacks_nothing || !map.obeys(Rule::LoneReadsHearTheNodes)).then_some(())?;
    node.env.registry.is_still_in(run).await.ok()?.then(|| map.landmark(map.epoch()))
}

/// How far the nodes in reach have seen the map go. All are asked, but one that is down is not waited for.
async fn hear_nodes(node: &Arc<Node>) -> Vec<Knowledge> {
    let (map, limit) = (node.map(), patience(node));
    let is_awaited = |id| has_disk_up(&map, id) || map.disks_of(id).next().is_none();
    let ask = |id| node.ask_within(limit, id, Question::Probe).map(move |answer| (id, answer));
    let mut answers = FuturesUnordered::from_iter(map.node_ids().map(ask));
    let (mut awaited, mut known) =
        (map.node_ids().filter(|&id| is_awaited(id)).count(), Vec::new());
    while awaited > 0
        && let Some((id, answer)) = answers.next().await
    {
        awaited -= usize::from(is_awaited(id));
        if let Some(Answer::Serving(_, knowledge)) = answer {
            known.push(knowledge);
        }
    }
    known
}

/// The node that checks for all. Two that take themselves for it only cost time.
fn checker(map: &Map) -> Option<NodeId> {
    map.node_ids().find(|&id| has_disk_up(map, id))
}

/// It may have to finish a check that began before it was asked.
fn checker_patience(node: &Node) -> Duration {
    patience(node) * 3
}

/// After so long, a node counts as out of reach.
fn patience(node: &Node) -> Duration {
    node.config.behind_after.min(node.config.quorum_timeout / 20)
}
