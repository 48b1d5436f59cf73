//! A disk's own list of the cluster's nodes.
//!
//! A map that is rebuilt from old folders lacks the nodes that joined since, and those may have the
//! latest writes. The disks' lists have the roll call wait for them, whatever the operator remembers.
//!
//! The names are kept in tombstones, as those can be written to a full disk.

use std::collections::BTreeSet;

use cairn_map::Map;
use cairn_store::{Error, Handle, Version};
use futures::future::try_join_all;

use crate::{Node, key};

const PREFIX: &[u8] = b"nodes/";
const PAGE_ENTRIES: usize = 1024;

/// The names on the list in `store`.
pub(crate) async fn read(store: &Handle) -> Result<BTreeSet<String>, Error> {
    let prefix = key::local(PREFIX);
    let (mut names, mut next) = (BTreeSet::new(), Some(prefix.clone()));
    while let Some(start) = next {
        let page = store.scan_readable(start, Some(key::beyond(&prefix)), PAGE_ENTRIES).await?;
        let keys = page.entries.iter().map(|(key, _)| &key[prefix.len()..]);
        names.extend(keys.map(|name| String::from_utf8_lossy(name).into_owned()));
        next = page.next;
    }
    Ok(names)
}

/// Keeps the list level with the map of `node`, until the disk fails. During a roll call it only grows.
pub(crate) async fn keep_level(node: &Node, store: &Handle) -> Result<(), Error> {
    let is_calling = |map: &Map| map.unheard().next().is_some();
    let state = |map: &Map| (map.last_node(), map.node_count(), is_calling(map));
    let key = |name: &String| key::local(&[PREFIX, name.as_bytes()].concat());
    loop {
        let (held, map) = (read(store).await?, node.map());
        let wanted = BTreeSet::from_iter(map.nodes().map(|it| it.name.clone()));
        let seen = state(&map);
        let gone = Vec::from_iter(held.difference(&wanted).filter(|_| !is_calling(&map)));
        drop(map);
        let new = wanted.difference(&held);
        try_join_all(new.map(|it| store.delete_when_full(key(it), Version::default()))).await?;
        try_join_all(gone.into_iter().map(|it| store.forget(key(it), Version::default()))).await?;
        node.map_where(|map| state(map) != seen).await;
    }
}
