//! What works, but is less safe than the operator may think.

use std::collections::BTreeSet;

use cairn_map::REPLICAS;

use super::{Machine, SetupArgs, defaults};
use crate::config::Config;

/// For a cluster of these nodes.
pub fn of(
    args: &SetupArgs,
    machines: &[Machine],
    nodes: &[Config],
) -> impl Iterator<Item = String> {
    let of_all = [
        plain_ports(nodes).filter(|_| !args.no_tls),
        plain_etcd(nodes).filter(|_| !args.plain_etcd),
        unused_zone(machines, nodes).or_else(|| zones(nodes)),
        no_flash_log(nodes),
    ];
    of_all.into_iter().flatten().chain(nodes.iter().flat_map(Config::warnings))
}

fn no_flash_log(nodes: &[Config]) -> Option<String> {
    let storage = |it: &&Config| it.storage.rotational && !it.storage.wants_flash_logs();
    let Config { name, .. } = nodes.iter().find(storage)?;
    Some(format!(
        "{name} has hard disks and no `storage.flash_log_dir`, so each put waits for a seek. Give \
         it a folder on flash"
    ))
}

fn unused_zone(machines: &[Machine], nodes: &[Config]) -> Option<String> {
    let (Machine { name, zone, .. }, _) = (machines.iter().zip(nodes))
        .find(|(machine, node)| !machine.zone.is_empty() && machine.zone != node.zone)?;
    Some(format!(
        "{name} is listed in the zone {zone}, but is not in it, as the list changes no node that \
         exists. To move a node, set `zone` in its file, such as nodes/{name}.toml, and run this again"
    ))
}

fn plain_ports(nodes: &[Config]) -> Option<String> {
    let Config { name, .. } = nodes.iter().find(|it| defaults::has_plain_ports(it))?;
    Some(format!(
        "{name} has no `[tls]`, so objects and the admin token cross the network in the clear"
    ))
}

fn plain_etcd(nodes: &[Config]) -> Option<String> {
    let secured = nodes.iter().filter(|node| node.tls.is_some());
    let behind_tls = secured.flat_map(|it| &it.registry.etcd).find(|it| !it.starts_with("https:"));
    let url = nodes.iter().find_map(defaults::plain_etcd).or(behind_tls)?;
    Some(format!(
        "etcd at {url} does not use TLS. It holds the secret of every access key, so \
         whoever can reach it or watch its traffic can do anything. Give etcd certificates, and name \
         them in `registry.authority_file`, `registry.certificate_file` and `registry.key_file`"
    ))
}

fn zones(nodes: &[Config]) -> Option<String> {
    let named = BTreeSet::from_iter(nodes.iter().map(|it| &it.zone).filter(|it| !it.is_empty()));
    let fault = match nodes.iter().find(|node| node.zone.is_empty()) {
        Some(_) if named.is_empty() => "no node has a zone".into(),
        Some(node) => format!("{} has no zone", node.name),
        None if named.len() < REPLICAS => format!("there are fewer than {REPLICAS} zones"),
        None => return None,
    };
    Some(format!(
        "{fault}, so one rack may get several copies of an object. If there are {REPLICAS} or more \
         racks, name each host's after its address"
    ))
}
