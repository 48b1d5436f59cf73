//! Reading the reports that earlier releases left in the registry. Their flush counts still show a
//! disk that has been rolled back. The types here are frozen; only their conversions may change.

use cairn_map::{DiskId, Epoch, NodeId};

use super::{DiskReport, NodeReport, ProcessId, Trust};

type Disk1 = (DiskId, Epoch, bool, bool, u64, u64, u64, u64, bool);

/// As commit 13e223f wrote it.
pub(super) fn decode_format_1(body: &[u8]) -> Option<NodeReport> {
    let (started, disks, problems, severed): (_, Vec<Disk1>, Vec<String>, Vec<NodeId>) =
        postcard::from_bytes(body).ok()?;
    let disks = disks.into_iter().map(convert).collect();
    Some(NodeReport { started, disks, problems, severed, ..NodeReport::default() })
}

/// As commit d2576b7 wrote it.
pub(super) fn decode_format_2(body: &[u8]) -> Option<NodeReport> {
    type Head = (bool, Vec<(Disk1, bool)>, Vec<String>, bool, Option<String>, Vec<NodeId>);
    type Rest = (Trust, ProcessId, Option<ProcessId>, bool);
    let (head, (trust, process, twin, is_unreached)): (Head, Rest) =
        postcard::from_bytes(body).ok()?;
    let (started, disks, problems, cannot_save, unreported, severed) = head;
    let disks = disks.into_iter().map(|(disk, unfit)| DiskReport { unfit, ..convert(disk) });
    let as_format_1 =
        NodeReport { started, disks: disks.collect(), problems, severed, ..NodeReport::default() };
    Some(NodeReport { cannot_save, unreported, trust, process, twin, is_unreached, ..as_format_1 })
}

fn convert(old: Disk1) -> DiskReport {
    let (disk, opened_at, serving, failed, flush_count, used_bytes, capacity_bytes, damaged, full) =
        old;
    DiskReport {
        disk,
        opened_at,
        serving,
        failed,
        flush_count,
        used_bytes,
        capacity_bytes,
        damaged,
        lacks_room: full,
        ..DiskReport::default()
    }
}

#[cfg(test)]
mod tests {
    use cairn_map::registry::RunId;

    use super::*;

    #[test]
    fn a_report_of_format_1_keeps_its_flush_counts() {
        let report = NodeReport::decode(&[1, 1, 1, 7, 9, 1, 0, 42, 10, 20, 0, 0, 0, 1, 3]).unwrap();
        assert_eq!(
            report.disk(DiskId(7)).map(|it| (it.opened_at, it.flush_count)),
            Some((Epoch(9), 42))
        );
        assert_eq!(report.severed, [NodeId(3)]);
    }

    #[test]
    fn a_report_of_format_2_keeps_its_flush_counts_and_its_trust() {
        let body = [2, 1, 1, 7, 9, 1, 0, 42, 10, 20, 0, 0, 1, 0, 0, 0, 1, 3, 3, 5, 6, 1, 8, 1];
        let report = NodeReport::decode(&body).unwrap();
        let disk = report.disk(DiskId(7)).unwrap();
        assert_eq!((disk.opened_at, disk.flush_count, disk.unfit), (Epoch(9), 42, true));
        assert_eq!((report.trust, report.process), (Trust::Believed(RunId(5)), ProcessId(6)));
        assert_eq!((report.twin, report.is_unreached), (Some(ProcessId(8)), true));
    }
}
