//! The map and each node's own word, put together for an operator.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use cairn_cluster::OldUploads;
use cairn_cluster::{Diagnosis, ObjectInfo, Release, VersionId, can_forget, key};
use cairn_map::{Disk, Level, Map, PartitionId, Presence, Public};
use cairn_store::Stat;
use futures::{StreamExt, stream};

use super::api::{
    DiskState, DiskStatus, Doubt, Location, NodeJobs, NodeStatus, Replica, Status, VersionName,
};
use super::encryption::clients_buckets;
use super::{disputes, removed_buckets, service};
use crate::daemon::{AdminCall, Daemon, LargeFolder, LocalDisk};

pub(super) const NODES_AT_ONCE: usize = 128;

/// Asks the nodes rather than the registry, which may be the very thing that is wrong.
pub async fn gather(daemon: &Daemon) -> Result<Status> {
    let Diagnosis { troubles, mut warnings, releases } = daemon.diagnose().await?;
    let map = daemon.host()?.node().map();
    let asked: Vec<_> =
        map.nodes().map(|node| node_status(daemon, &map, node, releases.get(&node.id))).collect();
    let asked = stream::iter(asked).buffer_unordered(NODES_AT_ONCE).collect();
    let (mut nodes, flood, keyless, targets): (Vec<_>, _, _, _) = futures::join!(
        asked,
        super::traffic::flood_warning(daemon, &map),
        daemon.master_key_warning(&map),
        super::targets::statuses(daemon, &map)
    );
    warnings.extend(keyless.into_iter().chain(flood));
    warnings.extend(targets.iter().filter_map(|it| it.warning()));
    nodes.sort_by_key(|node| shortest_first(&node.name));
    let leaving = nodes.iter().flat_map(|node| &node.disks).filter(|disk| {
        matches!(disk.state, DiskState::Draining | DiskState::GivenUp | DiskState::Lost)
    });
    let leaving: usize = leaving.map(|disk| disk.partitions).sum();
    let to_hand_over: usize = nodes.iter().flat_map(|it| &it.disks).map(|it| it.to_hand_over).sum();
    let buckets_that_are = |kinds: &[Public]| {
        let found = map.buckets().filter(|it| kinds.contains(&cairn_s3::publicity(&map, it)));
        found.map(|it| it.name.clone()).collect()
    };
    warnings.extend(super::settings::lost_policies_warning(&map));
    warnings.extend(super::hosts::warning(&map));
    warnings.extend(super::sick_disks::warnings(&nodes));
    service::advise_forgetting(&nodes, &mut warnings);
    warnings.extend(service::room_warning(&nodes));
    warnings.extend(super::settings::lost_rules_warning(&map));
    warnings.extend(large_folder_warnings(&map, &nodes));
    let disputed = disputes::count(&nodes);
    let removed_buckets = removed_buckets::count(&nodes);
    warnings.extend(removed_buckets.iter().map(|it| it.warning()));
    let mut outages = service::outages(&map, &nodes);
    outages.extend(disputes::outage(disputed));
    Ok(Status {
        outlook: service::outlook(daemon.host()?, &nodes, outages.is_empty()),
        outages,
        disputed,
        removed_buckets,
        old_uploads: old_uploads(&nodes),
        room: service::room(&nodes, map.moving().count()),
        to_move: leaving.max(map.moving().count()) + to_hand_over,
        epoch: map.epoch().0,
        ratified_epoch: map.ratified().0,
        level: map.active_level().0,
        troubles,
        warnings,
        never_restored: map.is_never_restored(),
        partitions: map.partition_count(),
        moving: map.moving().count(),
        last_move_epoch: map.last_seated_at().0,
        doubted: map.doubted().count(),
        doubts: doubts(&map),
        nodes,
        hosts: map.hosts().map(String::from).collect(),
        targets,
        buckets: clients_buckets(&map).map(|bucket| bucket.name.clone()).collect(),
        grouping_depths: (clients_buckets(&map).filter(|bucket| bucket.grouping_depth > 0))
            .map(|bucket| (bucket.name.clone(), bucket.grouping_depth))
            .collect(),
        public_buckets: buckets_that_are(&[Public::Unlisted, Public::Listed]),
        unlisted_buckets: buckets_that_are(&[Public::Unlisted]),
        tokens: super::named_tokens::statuses(&map),
        keys: super::access::key_statuses(&map),
    })
}

/// One for each of the few folders that crowd a disk most.
fn large_folder_warnings(map: &Map, nodes: &[NodeStatus]) -> Vec<String> {
    const MOST: usize = 10;
    let found = nodes.iter().flat_map(|node| &node.disks).flat_map(|disk| &disk.large_folders);
    let (mut found, mut named) = (Vec::from_iter(found), BTreeSet::new());
    found.sort_by_key(|it| std::cmp::Reverse(it.percent));
    found.retain(|it| named.insert((it.bucket, &it.folder)));
    let warning = |LargeFolder { bucket, folder, percent }: &LargeFolder| {
        Some(format!(
            "the folder {folder:?} in {} has outgrown its lanes, and takes {percent}% of a disk; \
             give its new keys another folder, or copy it to a bucket with a greater grouping depth or none",
            map.bucket(*bucket)?.name
        ))
    };
    found.into_iter().filter_map(warning).take(MOST).collect()
}

fn old_uploads(nodes: &[NodeStatus]) -> OldUploads {
    let one_copy = |figure: fn(OldUploads) -> u64| {
        let disks = nodes.iter().flat_map(|node| &node.disks);
        disks.map(|disk| figure(disk.old_uploads)).sum::<u64>().div_ceil(cairn_map::REPLICAS as u64)
    };
    OldUploads { uploads: one_copy(|it| it.uploads), bytes: one_copy(|it| it.bytes) }
}

/// Asks every node what its background jobs are doing.
pub async fn jobs(daemon: &Daemon) -> Result<Vec<NodeJobs>> {
    let map = daemon.host()?.node().map();
    let mut nodes: Vec<_> = map.nodes().cloned().collect();
    nodes.sort_by_key(|node| shortest_first(&node.name));
    let ask = |node: cairn_map::Node| async move {
        NodeJobs { jobs: daemon.send(&node, AdminCall::Jobs).await.ok(), node: node.name }
    };
    Ok(stream::iter(nodes).map(ask).buffered(NODES_AT_ONCE).collect().await)
}

fn doubts(map: &Map) -> Vec<Doubt> {
    let empty =
        |id: PartitionId| Doubt { partition: id.0, survivors: Vec::new(), absent: Vec::new() };
    let mut doubts: BTreeMap<_, _> = map.doubted().map(|id| (id, empty(id))).collect();
    for disk in map.disks() {
        let node = map.node(disk.node).map_or("?", |node| &node.name);
        for id in disk.partitions.iter().chain(disk.leftover.iter()) {
            let Some(Doubt { survivors, absent, .. }) = doubts.get_mut(&id) else { continue };
            match disk.presence {
                Presence::Up => survivors.push(format!("{} on {node}", disk.path)),
                _ => absent.push(format!("{} ({} on {node})", disk.id, disk.path)),
            }
        }
    }
    doubts.into_values().collect()
}

async fn node_status(
    daemon: &Daemon,
    map: &Map,
    node: &cairn_map::Node,
    release: Option<&Release>,
) -> NodeStatus {
    let (answer, console) = tokio::join!(
        daemon.send::<Vec<LocalDisk>>(node, AdminCall::Disks),
        daemon.send(node, AdminCall::AdminUrl)
    );
    let answers = answer.is_ok();
    let mut local = answer.unwrap_or_default();
    let mut disks = Vec::new();
    for disk in map.disks_of(node.id) {
        // A path that has had several disks is described by its node only for the last to be there.
        let age = |it: &Disk| (!it.is_lost(), it.opened_at, it.id);
        let latest = !map.disks_of(node.id).any(|it| it.path == disk.path && age(it) > age(disk));
        let seen = local.extract_if(.., |seen| latest && seen.path == *disk.path).next();
        disks.push(disk_status(map, disk, seen));
    }
    disks.extend(local.into_iter().map(|seen| DiskStatus {
        id: None,
        path: seen.path,
        state: DiskState::Unused,
        problem: seen.problem,
        partitions: 0,
        to_catch_up: 0,
        to_hand_over: 0,
        used_bytes: None,
        capacity_bytes: None,
        scrubbed_percent: None,
        flash_log: None,
        pulse: None,
        old_uploads: OldUploads::default(),
        large_folders: Vec::new(),
        disputes: Vec::new(),
        kept: Vec::new(),
    }));
    disks.sort_by_key(|disk| shortest_first(&disk.path.to_string_lossy()));
    let cairn_map::Node { name, zone, address, .. } = node.clone();
    let (build, max_level) = release.map(|it| (it.build.clone(), it.level.0)).unzip();
    let maintenance_until = super::maintenance::until(map, node.id);
    NodeStatus {
        name,
        zone,
        address,
        console: console.ok(),
        answers,
        maintenance_until,
        build,
        max_level,
        disks,
    }
}

/// Puts `n9` before `n10`, and `sdz` before `sdaa`.
fn shortest_first(name: &str) -> (usize, String) {
    (name.len(), name.into())
}

fn disk_status(map: &Map, disk: &Disk, seen: Option<LocalDisk>) -> DiskStatus {
    let scrubbed_percent = seen.as_ref().and_then(|seen| seen.scrubbed_percent);
    let flash_log = seen.as_ref().and_then(|seen| seen.flash_log.clone());
    let pulse = seen.as_ref().and_then(|seen| seen.pulse);
    let old_uploads = seen.as_ref().map(|seen| seen.old_uploads).unwrap_or_default();
    let disputes = seen.iter().flat_map(|seen| seen.disputes.clone()).collect();
    let large_folders = seen.iter().flat_map(|seen| seen.large_folders.clone()).collect();
    let kept = seen.iter().flat_map(|seen| seen.kept.clone()).collect();
    let (fill_bytes, mut problem) =
        seen.map(|seen| (seen.fill_bytes, seen.problem)).unwrap_or_default();
    let (used_bytes, capacity_bytes) = fill_bytes.unzip();
    let state = match disk.presence {
        Presence::Lost(loss) => {
            problem.get_or_insert_with(|| loss.to_string());
            DiskState::Lost
        }
        Presence::GivenUp => DiskState::GivenUp,
        _ if disk.draining && can_forget(map, disk) => DiskState::Drained,
        Presence::Silent => DiskState::Silent,
        Presence::Up if used_bytes.is_none() || problem.is_some() => DiskState::Silent,
        Presence::Up if disk.draining => DiskState::Draining,
        Presence::Up if disk.unsynced.is_empty() && disk.behind.is_empty() => DiskState::Up,
        Presence::Up => DiskState::CatchingUp,
    };
    DiskStatus {
        id: Some(disk.id.0),
        path: disk.path.clone().into(),
        state,
        problem,
        partitions: disk.partitions.len(),
        to_catch_up: BTreeSet::from_iter(disk.unsynced.iter().chain(disk.behind.iter())).len(),
        // It cannot be forgotten until it has.
        to_hand_over: if disk.draining && disk.presence == Presence::Up {
            disk.leftover.len()
        } else {
            0
        },
        used_bytes,
        capacity_bytes,
        scrubbed_percent,
        flash_log,
        pulse,
        old_uploads,
        large_folders,
        disputes,
        kept,
    }
}

/// Asks each member of an object's partition what it has. No quorum is needed, and nothing is mended.
pub async fn locate(daemon: &Daemon, name: &VersionName) -> Result<Location> {
    let coordinator = daemon.host()?.coordinator();
    let bucket = coordinator.bucket(&name.bucket).await?;
    let (key, map) = (key::object(&bucket, &name.key)?, coordinator.registers.node().map());
    let only = (!bucket.settings.versioning.has_versions()).then_some(VersionId::Null);
    let wanted = name.version.as_deref().map(str::parse).transpose()?.or(only);
    ensure!(
        wanted.is_some() || map.active_level() >= Level::THIRD,
        "the bucket has versions; name one with --version-id, or finish the upgrade"
    );
    let members = key::partition(&map, &key).and_then(|partition| map.members(partition));
    let members = members.context("no partitions are placed yet")?;
    let lanes = key::lanes(&map, &key).into_iter().flatten().map(|it| it.0).collect();
    let replicas = members.disks.iter().map(async |member| {
        let (node, disk) = (map.node(member.node)?, map.disk(member.disk)?);
        let ask = async {
            let id = match wanted {
                Some(id) => id,
                None => daemon.send(node, AdminCall::CurrentVersion(disk.id, key.clone())).await?,
            };
            let stat: Option<Stat> =
                daemon.send(node, AdminCall::Stat(disk.id, key::register(&key, id))).await?;
            anyhow::Ok((stat.map(|it| it.version), describe(id, stat)))
        };
        let (version, holds) = ask.await.unwrap_or_else(|why| (None, format!("unknown: {why:#}")));
        Some(Replica {
            node: node.name.clone(),
            disk: disk.path.clone().into(),
            votes: member.votes,
            version: version
                .map(|it| format!("{}.{}.{:016x}.{}", it.epoch, it.counter, it.writer, it.step)),
            holds,
        })
    });
    let replicas = futures::future::join_all(replicas).await.into_iter().flatten().collect();
    Ok(Location { lanes, partition: members.partition.0, replicas })
}

fn describe(id: VersionId, stat: Option<Stat>) -> String {
    let Some(stat) = stat else { return "nothing".into() };
    let what = match ObjectInfo::of(&stat) {
        None => "a tombstone".into(),
        Some(_) if stat.is_damaged() => "a damaged copy".into(),
        Some(object) if object.is_marker() => "a delete marker".into(),
        Some(object) => format!("{} bytes", object.size_bytes),
    };
    if id == VersionId::Null { what } else { format!("{what} ({id})") }
}
