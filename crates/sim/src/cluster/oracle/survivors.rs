//! With any two nodes away, each key that is settled must be served.

use std::rc::Rc;
use std::time::Duration;

use cairn_cluster::{Error, ListQuery, VersionId, key};
use cairn_map::registry::{Answer, Call};
use cairn_map::{DiskId, Epoch, NodeId};
use cairn_store::Version;

use crate::Violation;
use crate::cluster::World;
use crate::cluster::machinery::{Message, dice, executor, trace};

/// A request may be shed, or meet a new epoch just before its deadline.
const ATTEMPTS: usize = 3;

type Openings = Vec<(DiskId, Epoch)>;

/// For a cluster that has healed. It waits two periods of `seal_every`, and then lets no request of one
/// node reach two others. The history checks the answers.
pub async fn demand_settled_keys(world: &Rc<World>) -> Result<(), Violation> {
    tracing::info!("FINALE: one copy of each settled key must be enough");
    let names = world.names();
    let states = || Vec::from_iter(names.iter().map(|name| state(world, name)));
    let before = states();
    executor::sleep(world.layout.upkeep.seal_every * 2).await;

    let running = world.machines().into_iter().filter(|it| it.host().is_some());
    let mut nodes = Vec::from_iter(running.map(|it| it.id));
    nodes.sort_by_cached_key(|_| dice::bits());
    let (&[reader, first, second, ..], true) = (&nodes[..], is_at_rest(world)) else {
        return Ok(());
    };
    let settled = names.iter().zip(before).zip(states());
    let settled = settled.filter(|((_, before), now)| now.is_some() && before == now);
    let settled = Vec::from_iter(settled.map(|((name, _), _)| name));

    let away: [NodeId; 2] = [first, second];
    let _held = world.network.hold(move |it: &Message| it.from == reader && away.contains(&it.to));
    let client = world.client(reader);
    let outage = Outage { world, away, since: executor::now() };
    for name in &settled {
        outage.insist(Some(name), async || client.get(name).await.err()).await?;
    }
    if settled.len() == names.len() {
        let query = ListQuery { limit: 1000, ..ListQuery::default() };
        outage.insist(None, async || client.list(query.clone()).await.err()).await?;
    }
    Ok(())
}

struct Outage<'a> {
    world: &'a World,
    away: [NodeId; 2],
    since: Duration,
}

impl Outage<'_> {
    /// `attempt` gets `name`, or lists all names.
    async fn insist(
        &self,
        name: Option<&str>,
        attempt: impl AsyncFn() -> Option<Error>,
    ) -> Result<(), Violation> {
        let mut errors = Vec::new();
        while errors.len() < ATTEMPTS {
            let Some(error) = attempt().await else {
                trace::count(name.map_or("settled listings served", |_| "settled keys served"));
                return Ok(());
            };
            errors.push(error);
        }
        if self.has_marked_a_survivor(name) {
            trace::count("settled reads excused, as a survivor fell behind");
            return Ok(());
        }
        let (what, away) = (name.unwrap_or("the listing"), self.away);
        Err(Violation(format!("{what} is settled, but with {away:?} away it gives {errors:?}")))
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

type Registers = Vec<(VersionId, Version)>;

/// The openings of the members, and what they all have in each register of `name`. `None` if they
/// differ, as after a write that failed.
fn state(world: &World, name: &str) -> Option<(Openings, Registers)> {
    let (map, key) = (world.map(), world.store_key(name));
    let members = world.members_for(&map, &key);
    let version = |disk| {
        let autopsy = world.drive(disk).contents().autopsy();
        let own = autopsy.entries.iter().filter(|(it, _)| key::null_of(it) == key);
        Registers::from_iter(own.map(|(it, stat)| (key::version_id(it), stat.version)))
    };
    let first = version(*members.first()?);
    let openings = members.iter().map(|it| (it.id, it.opened_at)).collect();
    members.iter().all(|it| version(it) == first).then_some((openings, first))
}
