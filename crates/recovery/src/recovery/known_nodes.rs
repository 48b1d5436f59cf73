//! A disk's own list of the cluster's nodes.
//!
//! A map that is rebuilt from old folders lacks the nodes that joined since, and those may have the
//! latest writes. The disks' lists have the roll call wait for them, whatever the operator remembers.

use std::collections::BTreeSet;

use cairn_map::Map;
use cairn_store::{Error, Handle};
use futures::future::try_join_all;

use crate::Node;
use crate::notes::{self, KnownNode};

/// The names on the list in `store`.
pub async fn read(store: &Handle) -> Result<BTreeSet<String>, Error> {
    Ok(notes::read_all::<KnownNode>(store).await?.into_iter().map(|(name, _)| name).collect())
}

/// Keeps the list level with the map of `node`, until the disk fails. During a roll call it only grows.
pub async fn keep_level(node: &Node, store: &Handle) -> Result<(), Error> {
    let is_calling = |map: &Map| map.unheard().next().is_some();
    let state = |map: &Map| (map.last_node(), map.node_count(), is_calling(map));
    loop {
        let (held, map) = (read(store).await?, node.map());
        let wanted = BTreeSet::from_iter(map.nodes().map(|it| it.name.clone()));
        let seen = state(&map);
        let gone = Vec::from_iter(held.difference(&wanted).filter(|_| !is_calling(&map)));
        drop(map);
        let new = wanted.difference(&held);
        try_join_all(new.map(|it| notes::write(store, it, &KnownNode))).await?;
        try_join_all(gone.into_iter().map(|it| notes::forget::<KnownNode>(store, it))).await?;
        node.map_where(|map| state(map) != seen).await;
    }
}
