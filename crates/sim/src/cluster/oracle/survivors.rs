//! With any two nodes away, each key that is settled must be served.

use std::rc::Rc;

use cairn_cluster::ListQuery;
use cairn_map::registry::{Answer, Call};
use cairn_map::{DiskId, Epoch, NodeId};
use cairn_store::Version;

use crate::Violation;
use crate::cluster::World;
use crate::cluster::machinery::{Message, dice, executor, trace};

/// A request may be shed, or meet a new epoch just before its deadline.
const ATTEMPTS: usize = 3;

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
    for name in &settled {
        insist(name, away, async || client.get(name).await.err()).await?;
        trace::count("settled keys demanded");
    }
    if settled.len() == names.len() {
        let query = ListQuery { limit: 1000, ..ListQuery::default() };
        insist("the listing", away, async || client.list(query.clone()).await.err()).await?;
        trace::count("settled listings demanded");
    }
    Ok(())
}

async fn insist(
    what: &str,
    away: [NodeId; 2],
    attempt: impl AsyncFn() -> Option<cairn_cluster::Error>,
) -> Result<(), Violation> {
    let mut errors = Vec::new();
    while errors.len() < ATTEMPTS {
        let Some(error) = attempt().await else { return Ok(()) };
        errors.push(error);
    }
    Err(Violation(format!("{what} is settled, but with {away:?} away it gives {errors:?}")))
}

/// A registry that has restarted is not vouched for while a node stays dead.
fn is_at_rest(world: &World) -> bool {
    let map = world.map();
    world.trouble().is_none()
        && map.moving().next().is_none()
        && map.bucket(world.bucket.id).is_some_and(|it| !it.in_doubt && it.closing.is_none())
        && matches!(world.registry.execute(Call::Run), Ok(Answer::Run(run)) if run.is_vouched)
}

/// The openings of the members, and the version that they all have of `name`. `None` if they differ,
/// as after a write that failed.
fn state(world: &World, name: &str) -> Option<(Vec<(DiskId, Epoch)>, Option<Version>)> {
    let (map, key) = (world.map(), world.store_key(name));
    let members = world.members_for(&map, &key);
    let version = |disk| Some(world.drive(disk).contents().autopsy().stat(&key)?.version);
    let first = version(*members.first()?);
    let openings = members.iter().map(|it| (it.id, it.opened_at)).collect();
    members.iter().all(|it| version(it) == first).then_some((openings, first))
}
