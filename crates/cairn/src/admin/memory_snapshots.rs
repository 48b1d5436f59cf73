//! Having an operator say whether machines are restored with their memory, before an upgrade ends.

use anyhow::{Result, ensure};
use cairn_map::{Level, Map};
use futures::{StreamExt, stream};

use super::status::NODES_AT_ONCE;
use crate::daemon::{AdminCall, Daemon};

/// A refusal names no more than so many nodes.
const NAMED_NODES: usize = 20;

/// Fails if a raise to the fourth level would end the lone reads of a node that has not been told.
///
/// One that is down or old is not asked. With no answer it will take the safe one.
pub async fn demand_answers(daemon: &Daemon, map: &Map) -> Result<()> {
    let may_reach_the_level = daemon.host()?.release().level >= Level::FOURTH;
    if map.level() >= Level::FOURTH || !may_reach_the_level || map.is_never_restored() {
        return Ok(());
    }
    let ask = |node: cairn_map::Node| async move {
        let answer = daemon.send::<Option<bool>>(&node, AdminCall::MemorySnapshots).await;
        matches!(answer, Ok(None)).then_some(node.name)
    };
    let asked = stream::iter(Vec::from_iter(map.nodes().cloned())).map(ask);
    let untold: Vec<_> = asked.buffered(NODES_AT_ONCE).flat_map(stream::iter).collect().await;
    ensure!(
        untold.is_empty(),
        "nothing was done, as `cluster.memory_snapshots` is not set on {}{}. Say whether a machine, \
         or etcd's, may ever be restored from a snapshot with its memory: run `cairn setup` again \
         with `--memory-snapshots true` or `false`, and restart those nodes. With true, a key cannot \
         be read while two of its disks are away. Or, if nothing is ever restored, run `cairn admin \
         never-restored true`",
        untold[..untold.len().min(NAMED_NODES)].join(", "),
        if untold.len() > NAMED_NODES { " and others" } else { "" }
    );
    Ok(())
}
