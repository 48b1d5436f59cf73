//! Saying beforehand what would keep the cluster down, if it lost power together with the registry.

use std::collections::BTreeSet;

use cairn_map::{Disk, Map, Node, NodeId, VoterRole};

use super::vouching::{abridge, has_opened};
use crate::NodeReport;
use crate::message::Answer;
use crate::upkeep::Host;

impl Host {
    /// Going by the nodes' `answers` to [`Question::Report`](crate::message::Question::Report).
    pub(in crate::upkeep) fn cold_start_warning(
        &self,
        map: &Map,
        answers: &[(NodeId, Option<Answer>)],
    ) -> Option<String> {
        const IF: &str = "after a power cut that takes etcd too, nothing would be served";
        let reports = answers.iter().filter_map(|(id, answer)| match answer {
            Some(Answer::Report(report)) => Some((map.node(*id)?, Some(report))),
            _ => Some((map.node(*id)?, None)),
        });
        // That start is under way, and has a trouble of its own.
        if reports.clone().any(|(_, report)| report.is_some_and(|it| it.trust.waits())) {
            return None;
        }
        if self.last_run.lock().shows_restore {
            return Some(format!(
                "{IF}, as etcd was restored from a snapshot and has not heard every node since. If it \
                 lacks no change, run `cairn admin trust-registry`"
            ));
        }
        let awaited = reports.flat_map(|(node, report)| awaited_of(map, node, report));
        let awaited = Vec::from_iter(awaited.filter(|_| !map.is_never_restored()));
        (!awaited.is_empty()).then(|| {
            format!(
                "{IF} without {}. Bring back what is away. If it is gone for good, declare it lost, \
                 and take a drive out of its node's configuration. If machines and etcd are never \
                 restored from backups, run `cairn admin never-restored true` instead",
                abridge(&awaited)
            )
        })
    }
}

/// What a cold start would wait for in vain: `node` itself, or some of its drives.
fn awaited_of(map: &Map, node: &Node, report: Option<&NodeReport>) -> Vec<String> {
    let Some(report) = report else {
        let is_awaited = node.voter_role != VoterRole::WrittenOff;
        return Vec::from_iter(is_awaited.then(|| format!("node {}", node.name)));
    };
    let is_well = |disk: &Disk| report.disk(disk.id).is_some_and(|it| it.serving && !it.unfit);
    let live = map.disks_of(node.id).filter(|disk| has_opened(disk) && !disk.is_lost());
    let missing = live.filter(|disk| report.started && !is_well(disk)).map(|disk| &disk.path);
    let paths: BTreeSet<_> = missing.chain(&report.unreadable_drives).collect();
    paths.into_iter().map(|path| format!("{path} on {}", node.name)).collect()
}
