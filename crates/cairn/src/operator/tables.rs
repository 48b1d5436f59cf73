//! The admin endpoint's answers, for people.

use bytesize::ByteSize;

use crate::admin::api::{DiskStatus, Done, Status};

pub fn headline(status: &Status) -> String {
    let mut text = match &status.troubles[..] {
        [] => "Whole: every partition has three good copies.".to_owned(),
        troubles => format!("NOT WHOLE:\n  {}", troubles.join("\n  ")),
    };
    let Status { epoch, partitions, moving, .. } = status;
    let (nodes, buckets) = (status.nodes.len(), status.buckets.len());
    text += &format!(
        "\nNodes: {nodes}. Buckets: {buckets}. Partitions: {partitions}, of which {moving} are moving. Epoch {epoch}."
    );
    text
}

pub fn status(status: &Status) -> String {
    let mut rows = Vec::new();
    for node in &status.nodes {
        let name = if node.answers { node.name.clone() } else { format!("{} (silent)", node.name) };
        let start = [name, node.zone.clone()];
        if node.disks.is_empty() {
            rows.push(start.to_vec());
        }
        rows.extend(node.disks.iter().map(|disk| [&start[..], &disk_cells(disk)].concat()));
    }
    let heads = ["NODE", "ZONE", "DISK", "PATH", "STATE", "PARTITIONS", "USED", "CAPACITY", ""];
    format!("{}\n\n{}", headline(status), table(&heads, rows))
}

fn disk_cells(disk: &DiskStatus) -> [String; 7] {
    let size = |bytes: Option<u64>| bytes.map_or("-".into(), |bytes| ByteSize(bytes).to_string());
    let state = serde_json::to_value(disk.state).unwrap_or_default();
    [
        disk.id.map_or("-".into(), |id| id.to_string()),
        disk.path.display().to_string(),
        state.as_str().unwrap_or_default().into(),
        disk.partitions.to_string(),
        size(disk.used_bytes),
        size(disk.capacity_bytes),
        disk.problem.clone().unwrap_or_default(),
    ]
}

pub fn keys(status: &Status) -> String {
    table(
        &["ID", "NAME"],
        status.keys.iter().map(|key| vec![key.id.clone(), key.name.clone()]).collect(),
    )
}

pub fn done(done: &Done) -> String {
    match &done.key {
        Some(key) => {
            format!("{}\n\n  Access key  {}\n  Secret key  {}", done.message, key.id, key.secret)
        }
        None => done.message.clone(),
    }
}

fn table(heads: &[&str], mut rows: Vec<Vec<String>>) -> String {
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
