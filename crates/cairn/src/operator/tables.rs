//! The admin endpoint's answers, for people.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use cairn_cluster::OldUploads;
use cairn_cluster::{JobState, JobStatus};

use crate::admin::api::{
    DiskStatus, Done, KeyStatus, Location, NodeJobs, NodeStatus, Status, UsageReport,
};

pub fn headline(status: &Status) -> String {
    let mut text = match &status.troubles[..] {
        [] => "Whole: every partition has three good copies.".to_owned(),
        troubles => format!("NOT WHOLE:\n  {}", troubles.join("\n  ")),
    };
    if !status.outages.is_empty() {
        text += &format!("\nSOME REQUESTS FAIL:\n  {}", status.outages.join("\n  "));
    }
    for warning in &status.warnings {
        text += &format!("\nWarning: {warning}");
    }
    let Status { epoch, partitions, moving, last_move_epoch, .. } = status;
    let (nodes, buckets) = (status.nodes.len(), status.buckets.len());
    text += &format!(
        "\nNodes: {nodes}. Buckets: {buckets}. Partitions: {partitions}, of which {moving} are moving. Epoch {epoch}. Last move: epoch {last_move_epoch}."
    );
    if status.never_restored {
        text += "\nNever restored: it starts by itself after a power cut, and no backup may be put back.";
    }
    if !status.hosts.is_empty() {
        text += &format!("\nHosts: {}.", status.hosts.join(", "));
    }
    let mut maintenance = BTreeMap::<_, Vec<_>>::new();
    for node in &status.nodes {
        if let Some(until) = &node.maintenance_until {
            maintenance.entry(until).or_default().push(node.name.as_str());
        }
    }
    for (until, names) in maintenance {
        text += &format!("\nIn maintenance until {until}: {}.", names.join(", "));
    }
    text + "\n" + &releases(status)
}

/// The feature level, what the nodes run, and what is left to do about that.
fn releases(status: &Status) -> String {
    let mut counts = BTreeMap::<_, usize>::new();
    status.nodes.iter().for_each(|node| *counts.entry(release(node)).or_default() += 1);
    let counts: Vec<_> = counts.iter().map(|(it, count)| format!("{it} on {count}")).collect();
    let is_ready = |node: &NodeStatus| node.max_level > Some(status.level);
    let advice = match status.nodes.iter().filter(|node| is_ready(node)).count() {
        0 => "",
        ready if ready < status.nodes.len() => " Upgrade the rest; `cairn admin nodes` names them.",
        _ => " Run `cairn admin raise-level` to finish the upgrade.",
    };
    format!("Feature level {}. Builds: {}.{advice}", status.level, counts.join(", "))
}

fn release(node: &NodeStatus) -> String {
    match node.build.as_ref().zip(node.max_level) {
        Some((build, level)) => format!("{build} (up to level {level})"),
        None => "unknown".into(),
    }
}

pub fn status(status: &Status) -> String {
    let OldUploads { uploads, bytes } = status.old_uploads;
    let old = (uploads > 0).then(|| {
        format!(
            "\nUnfinished uploads that are over {} days old: {uploads}, with {} in parts. Abort them, \
             or give their buckets a lifecycle rule with AbortIncompleteMultipartUpload.",
            OldUploads::DAYS,
            ByteSize(bytes)
        )
    });
    let backlogs = status.targets.iter().filter_map(|it| it.describe_backlog());
    let unwarned = backlogs.filter(|it| !status.warnings.contains(it));
    let notes =
        String::from_iter(old.into_iter().chain(unwarned.map(|it| format!("\nNote: {it}."))));
    format!("{}{notes}\n\n{}", headline(status), disks(status))
}

pub fn targets(targets: &[crate::admin::targets::TargetStatus]) -> String {
    let rows = targets.iter().map(|it| {
        vec![
            it.name.clone(),
            it.arn.clone(),
            it.address.clone().unwrap_or("lost".into()),
            it.buckets.join(", "),
            it.backlog.to_string(),
            format!("{} s", it.backlog_age_s),
            it.failure.clone().unwrap_or_default(),
        ]
    });
    table(&["TARGET", "ARN", "ADDRESS", "BUCKETS", "BACKLOG", "OLDEST", "FAILURE"], rows.collect())
}

pub fn nodes(status: &Status) -> String {
    let rows = status.nodes.iter().map(|node| {
        let sum = |bytes: fn(&DiskStatus) -> Option<u64>| {
            let sum = ByteSize(node.disks.iter().filter_map(bytes).sum());
            if node.answers { sum.to_string() } else { "unknown".into() }
        };
        let serving = node.disks.iter().filter(|disk| disk.used_bytes.is_some()).count();
        let state = if node.answers { "up" } else { "silent" };
        let maintenance = if node.maintenance_until.is_some() { ", maintenance" } else { "" };
        vec![
            node.name.clone(),
            node.zone.clone(),
            node.address.clone(),
            format!("{state}{maintenance}"),
            format!("{serving} of {}", node.disks.len()),
            sum(|disk| disk.used_bytes),
            sum(|disk| disk.capacity_bytes),
            release(node),
        ]
    });
    table(
        &["NODE", "ZONE", "ADDRESS", "STATE", "DISKS", "USED", "CAPACITY", "BUILD"],
        rows.collect(),
    )
}

/// Of all the partitions that are in doubt, or `only` of one.
pub fn doubts(status: &Status, only: Option<u32>) -> String {
    let doubts = status.doubts.iter().filter(|it| only.is_none_or(|id| id == it.partition));
    let rows: Vec<_> = doubts
        .map(|it| vec![it.partition.to_string(), it.survivors.join(", "), it.absent.join(", ")])
        .collect();
    match rows.is_empty() {
        true => "No partition is in doubt.".into(),
        false => table(&["PARTITION", "SURVIVORS", "LOST OR OUT OF REACH"], rows),
    }
}

pub fn jobs(nodes: &[NodeJobs], with_idle: bool) -> String {
    let mut rows = Vec::new();
    for NodeJobs { node, jobs } in nodes {
        rows.extend(jobs.is_none().then(|| vec![format!("{node} (silent)")]));
        let shown = jobs.iter().flatten().filter(|job| with_idle || job.state != JobState::Idle);
        rows.extend(shown.map(|job| job_cells(node, job)));
    }
    let heads = ["NODE", "DISK", "JOB", "STATE", "PROGRESS", "WAITING FOR", "LAST ERROR"];
    if rows.is_empty() { "Every job is idle.".into() } else { table(&heads, rows) }
}

fn job_cells(node: &str, job: &JobStatus) -> Vec<String> {
    let JobStatus { done, left, unit, bytes, .. } = job;
    let bytes = if *bytes > 0 { format!(", {}", ByteSize(*bytes)) } else { String::new() };
    let error = job.last_error.as_ref().zip(job.last_error_age_s);
    vec![
        node.into(),
        job.disk.clone().unwrap_or("-".into()),
        job.name.clone(),
        format!("{:?}", job.state).to_lowercase(),
        format!("{done} {unit}, {left} left{bytes}"),
        job.waiting_for.iter().take(2).cloned().collect::<Vec<_>>().join("; "),
        error.map(|(error, age_s)| format!("{age_s} s ago: {error}")).unwrap_or_default(),
    ]
}

pub fn location(location: &Location) -> String {
    let rows = location.replicas.iter().map(|replica| {
        vec![
            replica.node.clone(),
            replica.disk.display().to_string(),
            if replica.votes { "yes" } else { "no" }.into(),
            replica.version.clone().unwrap_or("-".into()),
            replica.holds.clone(),
        ]
    });
    let table = table(&["NODE", "DISK", "VOTES", "VERSION", "HOLDS"], rows.collect());
    format!("Partition {}\n\n{table}", location.partition)
}

pub fn disks(status: &Status) -> String {
    let mut rows = Vec::new();
    for node in &status.nodes {
        let name = if node.answers { node.name.clone() } else { format!("{} (silent)", node.name) };
        let start = [name, node.zone.clone()];
        if node.disks.is_empty() {
            rows.push(start.to_vec());
        }
        rows.extend(node.disks.iter().map(|disk| [&start[..], &disk_cells(disk)].concat()));
    }
    let heads = [
        "NODE",
        "ZONE",
        "DISK",
        "PATH",
        "STATE",
        "PARTITIONS",
        "USED",
        "CAPACITY",
        "MS",
        "ERRORS",
        "",
    ];
    table(&heads, rows)
}

fn disk_cells(disk: &DiskStatus) -> [String; 9] {
    let size = |bytes: Option<u64>| bytes.map_or("-".into(), |bytes| ByteSize(bytes).to_string());
    let state = serde_json::to_value(disk.state).unwrap_or_default();
    [
        disk.id.map_or("-".into(), |id| id.to_string()),
        disk.path.display().to_string(),
        state.as_str().unwrap_or_default().into(),
        disk.partitions.to_string(),
        size(disk.used_bytes),
        size(disk.capacity_bytes),
        disk.pulse.and_then(|it| it.latency_ms).map_or("-".into(), |ms| format!("{ms:.1}")),
        disk.pulse.map_or("-".into(), |it| it.errors.to_string()),
        disk.problem
            .clone()
            .or(disk.scrubbed_percent.map(|done| format!("scrubbed {done}%")))
            .or(disk
                .flash_log
                .as_ref()
                .map(|it| format!("log on flash, {}", ByteSize(it.size_bytes))))
            .unwrap_or_default(),
    ]
}

pub fn buckets(status: &Status, usage: &UsageReport) -> String {
    let rows = usage.buckets.iter().map(|bucket| {
        let name = &bucket.name;
        let is_public = status.public_buckets.contains(name);
        let access = if is_public { "  (anybody may read it)" } else { "" };
        let depth = status.grouping_depths.get(name).map(|it| format!("  (grouping depth {it})"));
        let quota = bucket.quota_bytes.map(|it| format!(" of {}", ByteSize(it)));
        vec![
            format!("{name}{access}{}", depth.unwrap_or_default()),
            format!("{} object{}", bucket.objects, if bucket.objects == 1 { "" } else { "s" }),
            format!("{}{}", ByteSize(bucket.bytes), quota.unwrap_or_default()),
            if bucket.quota_reached { "QUOTA REACHED" } else { "" }.into(),
        ]
    });
    // It has no heading, so that each line begins with a name.
    let mut text = table(&[""; 4], rows.collect()).trim_start().to_owned();
    if let count @ 1.. = usage.uncounted_partitions {
        text += &format!(
            "\nWarning: these figures leave out {count} of {} partitions, whose disks are away, \
             catching up, or counting again after a split.",
            status.partitions
        );
    }
    text
}

pub fn keys(keys: &[KeyStatus]) -> String {
    let rows = keys.iter().map(|key| {
        let rights = key.rights.iter().map(|(bucket, right)| match key.prefixes.get(bucket) {
            Some(prefixes) => format!("{right} {bucket} under {prefixes:?}"),
            None => format!("{right} {bucket}"),
        });
        let all: Vec<_> = rights
            .chain(key.creates_buckets.then(|| "create buckets".into()))
            .chain(key.policy.iter().map(|_| "a policy (see --json)".into()))
            .chain(crate::admin::traffic::describe(key.limit))
            .collect();
        vec![
            key.id.clone(),
            key.name.clone(),
            all.join(", "),
            key.expires.clone().unwrap_or_default(),
        ]
    });
    table(&["ID", "NAME", "RIGHTS", "EXPIRES"], rows.collect())
}

pub fn tokens(status: &Status) -> String {
    let rows = status.tokens.iter().map(|token| {
        let rights = match (token.works, token.read_only) {
            (false, _) => "none since a restore; run `restore-settings`, or `create-token` again",
            (true, true) => "read-only",
            (true, false) => "all",
        };
        vec![token.name.clone(), rights.into()]
    });
    table(&["NAME", "RIGHTS"], rows.collect())
}

pub fn done(done: &Done) -> String {
    match &done.key {
        Some(key) => {
            format!("{}\n\n  Access key  {}\n  Secret key  {}", done.message, key.id, key.secret)
        }
        None => {
            done.token.iter().fold(done.message.clone(), |text, it| format!("{text}\n\n  {it}"))
        }
    }
}

/// With each column as wide as its widest cell.
pub fn table(heads: &[&str], mut rows: Vec<Vec<String>>) -> String {
    rows.insert(0, heads.iter().map(|head| head.to_string()).collect());
    let width = |column| {
        rows.iter()
            .filter_map(|row: &Vec<String>| row.get(column))
            .map(|cell: &String| cell.chars().count())
            .max()
    };
    let widths: Vec<usize> = (0..heads.len()).filter_map(width).collect();
    let lines = rows.iter().map(|row| {
        let cells = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    });
    lines.collect::<Vec<_>>().join("\n")
}
