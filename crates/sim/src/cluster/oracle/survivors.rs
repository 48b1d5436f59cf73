//! With any two nodes away, each key that is settled must be served, where lone reads are allowed.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use cairn_cluster::{Error, ListQuery, VersionId, key};
use cairn_map::registry::{Answer, Call};
use cairn_map::{DiskId, Epoch, NodeId};
use cairn_store::Version;

use crate::Violation;
use crate::cluster::machinery::{Message, Timing, dice, executor, trace};
use crate::cluster::{World, until_nothing};

/// A request may be shed, or begin under a map that is outdated before its deadline.
const ATTEMPTS: usize = 3;

/// Time for several passes of settling on slow drives, where one may take most of a second.
const SLOW_PASSES: Duration = Duration::from_secs(10);

/// How often a second try waits for the key to stand still. Any refusal of its own fails the run.
const WAITS: usize = 5;

type Openings = Vec<(DiskId, Epoch)>;

/// For a cluster that has healed. It waits two periods of `seal_every`, and then lets no request of one
/// node reach two others. The history checks the answers.
pub async fn demand_settled_keys(world: &Rc<World>) -> Result<(), Violation> {
    if !world.layout.config.allows_lone_reads(&world.map()) {
        trace::count("runs that end with lone reads forbidden");
        return Ok(());
    }
    tracing::info!("FINALE: one copy of each settled key must be enough");
    // A stalled task or a slow save may outlast the storm, and several of these short periods.
    let saves = world.machines().into_iter().map(|it| it.folder().slow_save_left());
    let faults_left = saves.fold(executor::stall_left(), Duration::max);
    let (wait, mut nodes) = (faults_left + world.layout.upkeep.seal_every * 2, Vec::new());
    let Verdict { refusal: Some(first), .. } = demand_after(world, wait, &mut nodes).await? else {
        return Ok(());
    };
    if !has_slow_passes(world) {
        return Err(first.violation);
    }
    trace::count("settled reads tried again, as the drives are slow");
    // The key is not asked for if a sweep writes to it, or its members are just dropping a tombstone.
    for _ in 0..WAITS {
        match demand_after(world, wait + SLOW_PASSES, &mut nodes).await? {
            Verdict { refusal: Some(second), .. } => return Err(second.violation),
            Verdict { served, .. } if served.contains(&first.name) => return Ok(()),
            _ => trace::count("second tries that did not get to the refused key"),
        }
    }
    Err(first.violation)
}

/// What came of the reads of one outage. The listing has no name.
#[derive(Default)]
struct Verdict {
    served: Vec<Option<String>>,
    refusal: Option<Refusal>,
}

struct Refusal {
    name: Option<String>,
    violation: Violation,
}

/// Two periods are enough only if a pass of settling is much shorter than one, as each seal voids the
/// pass that it meets. Periods here are a few seconds at most.
fn has_slow_passes(world: &World) -> bool {
    match world.layout.timing {
        Timing::Random(longest) => longest >= Duration::from_millis(100),
        timing => matches!(timing, Timing::Hdd),
    }
}

/// `nodes` begins with the reader and the two that are away. They are drawn if it is empty.
async fn demand_after(
    world: &Rc<World>,
    wait: Duration,
    nodes: &mut Vec<NodeId>,
) -> Result<Verdict, Violation> {
    let names = world.names();
    let states = || Vec::from_iter(names.iter().map(|name| state(world, name)));
    let before = states();
    executor::sleep(wait).await;

    if nodes.is_empty() {
        let running = world.machines().into_iter().filter(|it| it.host().is_some());
        nodes.extend(running.map(|it| it.id));
        nodes.sort_by_cached_key(|_| dice::bits());
    }
    let (&[reader, first, second, ..], true) = (&nodes[..], is_at_rest(world)) else {
        return Ok(Verdict::default());
    };
    let settled = names.iter().zip(before).zip(states());
    let settled = settled.filter(|((_, before), now)| is_unwritten(before, now));
    let settled = Vec::from_iter(settled.filter_map(|((name, _), now)| Some((&name[..], now?.1))));

    let away: [NodeId; 2] = [first, second];
    let held = world.network.hold(move |it: &Message| it.from == reader && away.contains(&it.to));
    let client = world.client(reader);
    let outage = Outage {
        world,
        reader,
        away,
        since: executor::now(),
        settled: &settled,
        owed: RefCell::default(),
    };
    let mut verdict = Verdict::default();
    let listing = (settled.len() == names.len()).then_some(None);
    for name in settled.iter().map(|it| Some(it.0)).chain(listing) {
        let attempt = async || match name {
            Some(name) => client.get(name).await.err(),
            None => client.list(ListQuery { limit: 1000, ..ListQuery::default() }).await.err(),
        };
        let (outcome, name) = (outage.insist(name, attempt).await, name.map(String::from));
        match outcome {
            Ok(is_served) => verdict.served.extend(is_served.then_some(name)),
            Err(violation) => {
                verdict.refusal = Some(Refusal { name, violation });
                break;
            }
        }
    }
    drop(held);
    for name in outage.owed.take() {
        until_nothing(async || {
            let error = client.get(name).await.err()?;
            Some(format!("{name} cannot be read, though all are back: {error}"))
        })
        .await?;
    }
    Ok(verdict)
}

struct Outage<'a> {
    world: &'a World,
    reader: NodeId,
    away: [NodeId; 2],
    since: Duration,
    settled: &'a [(&'a str, Registers)],
    /// The names that were rewritten meanwhile, and must be served once it is over.
    owed: RefCell<Vec<&'a str>>,
}

impl<'a> Outage<'a> {
    /// `attempt` gets `name`, or lists all names. Says whether that was served, and not just excused.
    async fn insist(
        &self,
        name: Option<&str>,
        attempt: impl AsyncFn() -> Option<Error>,
    ) -> Result<bool, Violation> {
        let mut errors = Vec::new();
        while errors.len() < ATTEMPTS {
            let epoch = self.world.machine(self.reader).host().map(|it| it.node().map().epoch());
            let Some(error) = attempt().await else {
                trace::count(name.map_or("settled listings served", |_| "settled keys served"));
                return Ok(true);
            };
            let may_pass = error == Error::Overloaded || epoch != Some(self.world.map().epoch());
            errors.push(error);
            if !may_pass {
                break;
            }
        }
        if self.has_marked_a_survivor(name) {
            trace::count("settled reads excused, as a survivor fell behind");
            return Ok(false);
        }
        if let Some(rewritten) = self.rewritten(name) {
            trace::count("settled reads excused, as a sweep rewrote the key");
            self.owed.borrow_mut().push(rewritten);
            return Ok(false);
        }
        let (what, away) = (name.unwrap_or("the listing"), self.away);
        Err(Violation(format!("{what} is settled, but with {away:?} away it gives {errors:?}")))
    }

    /// A sweep that ends a failed completion writes to its key, which is then no longer settled.
    fn rewritten(&self, wanted: Option<&str>) -> Option<&'a str> {
        let mut asked = self.settled.iter().filter(|it| wanted.is_none_or(|name| name == it.0));
        let found =
            asked.find(|(name, then)| state(self.world, name).is_none_or(|it| it.1 != *then));
        found.map(|it| it.0)
    }

    /// The two that are away go on with their sweeps, and the third may miss one of those writes.
    fn has_marked_a_survivor(&self, name: Option<&str>) -> bool {
        self.world.registry.maps_since(self.since).iter().any(|map| {
            let in_reach =
                map.disks().filter(|it| !self.away.contains(&self.world.machine_of(it).id));
            let mut marks = in_reach.flat_map(|disk| disk.behind.iter());
            marks.any(|id| name.is_none_or(|name| id == self.world.partition(map, name)))
        })
    }
}

/// A registry that has restarted is not vouched for while a node stays dead.
fn is_at_rest(world: &World) -> bool {
    let map = world.map();
    world.trouble().is_none()
        && map.moving().next().is_none()
        && map.bucket(world.bucket.id).is_some_and(|it| !it.in_doubt && it.closing.is_none())
        && matches!(world.registry.execute(Call::Run), Ok(Answer::Run(run)) if run.is_vouched)
}

/// The version in each, and whether that is a tombstone.
type Registers = Vec<(VersionId, Version, bool)>;

type State = Option<(Openings, Registers)>;

/// To drop a tombstone is no write, and leaves a key as settled as it was.
fn is_unwritten(before: &State, now: &State) -> bool {
    let (Some(before), Some(now)) = (before, now) else { return false };
    let kept =
        before.1.iter().filter(|it @ (.., is_tombstone)| !is_tombstone || now.1.contains(it));
    before.0 == now.0 && kept.eq(&now.1)
}

/// The openings of the members, and what they all have in each register of `name`. `None` if they
/// differ, as after a write that failed.
fn state(world: &World, name: &str) -> State {
    let (map, key) = (world.map(), world.store_key(name));
    let members = world.members_for(&map, &key);
    let version = |disk| {
        let autopsy = world.drive(disk).contents().autopsy();
        let own = autopsy.entries.iter().filter(|(it, _)| key::null_of(it) == key);
        Registers::from_iter(
            own.map(|(it, stat)| (key::version_id(it), stat.version, stat.object.is_none())),
        )
    };
    let first = version(*members.first()?);
    let openings = members.iter().map(|it| (it.id, it.opened_at)).collect();
    members.iter().all(|it| version(it) == first).then_some((openings, first))
}
