//! The count of the time, as `state_dir` has it. A node of feature level 3 reads and writes the same
//! bytes, and passes over the [`Additions`] that follow them.

use std::time::Duration;

use cairn_cluster::{MAX_LEAD_MS, Restart, Withheld};
use serde::{Deserialize, Serialize};

/// For so long, a node of level 3 takes no date from clocks that are far behind the anchor.
const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(Debug, Serialize, Deserialize)]
pub struct TimeCount {
    /// It may have followed a step of the clocks. With no count it is 0.
    trusted_ms: u64,
    /// [`MAX_LEAD_MS`] beyond a time that has followed none.
    limit_ms: u64,
    leap: Option<Leap>,
    anchor: Option<Anchor>,
}

/// Only a node of level 3 writes one.
#[derive(Debug, Serialize, Deserialize)]
struct Leap {
    time_ms: u64,
    lasted: Duration,
}

#[derive(Debug, Serialize, Deserialize)]
struct Anchor {
    time_ms: u64,
    lapses_in: Duration,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Additions {
    acceptance: u64,
    restart: Option<Restart>,
    withheld: Option<Withheld>,
}

pub fn pack(count: cairn_cluster::TimeCount) -> (TimeCount, Additions) {
    let cairn_cluster::TimeCount { acceptance, restart, withheld, .. } = count;
    let trusted_ms = count.sure_ms.unwrap_or(0);
    let anchor = Some(Anchor { time_ms: count.dating_ms, lapses_in: DAY });
    let limit_ms = trusted_ms.saturating_add(MAX_LEAD_MS);
    (
        TimeCount { trusted_ms, limit_ms, leap: None, anchor },
        Additions { acceptance, restart, withheld },
    )
}

pub fn unpack((saved, additions): (TimeCount, Additions)) -> cairn_cluster::TimeCount {
    let Additions { acceptance, restart, withheld } = additions;
    let sure_ms = saved.trusted_ms.min(saved.limit_ms.saturating_sub(MAX_LEAD_MS));
    cairn_cluster::TimeCount {
        acceptance,
        sure_ms: (sure_ms > 0).then_some(sure_ms),
        dating_ms: saved.anchor.map_or(0, |it| it.time_ms).max(sure_ms),
        is_current: false,
        restart,
        withheld,
    }
}

#[cfg(test)]
mod tests {
    use cairn_cluster::Archive;

    use super::super::archive::{Files, decode, encode};
    use super::*;

    #[test]
    fn samples_of_a_saved_count_have_their_recorded_bytes() {
        cairn_samples::Samples::default().of::<TimeCount>().check("time");
    }

    #[tokio::test]
    async fn a_count_is_read_by_and_from_a_node_of_level_3() {
        let folder = tempfile::tempdir().unwrap();
        let (files, path) = (Files::in_folder(folder.path()), folder.path().join("time"));
        for sure_ms in [Some(5_000_000), None] {
            let count = cairn_cluster::TimeCount {
                acceptance: 3,
                sure_ms,
                dating_ms: 9_000_000,
                is_current: false,
                restart: Some(Restart { since_ms: 1, lag_ms: 2 }),
                withheld: Some(Withheld { since_ms: 3, until_ms: 4, by_ms: 5 }),
            };
            files.save_time(count).await.unwrap();
            assert_eq!(files.load_time().await, Some(count));
            let released: TimeCount = decode(&std::fs::read(&path).unwrap()).unwrap();
            std::fs::write(&path, encode(&released)).unwrap();
            let again =
                cairn_cluster::TimeCount { acceptance: 0, restart: None, withheld: None, ..count };
            assert_eq!(files.load_time().await, Some(again));
        }
    }
}
