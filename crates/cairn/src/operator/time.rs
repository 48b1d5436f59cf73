//! What `cairn admin accept-time` shows before it acts.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use cairn_cluster::LAST_DATE_MS;

use super::{AdminClient, confirm};
use crate::Command;
use crate::admin::time::{PATH, Times};

/// Asks the operator, and gives the command that accepts no time but the one shown.
pub fn confirmed(client: &AdminClient) -> Result<Command> {
    let times: Times = client.get(PATH)?;
    confirm(&warning(&times))?;
    Ok(Command::AcceptTime { seen_ms: Some(times.clocks_ms) })
}

fn warning(&Times { clocks_ms, count_ms }: &Times) -> String {
    let date = |ms: u64| {
        humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(ms.min(LAST_DATE_MS)))
    };
    let count = count_ms.map_or("none".into(), |it| date(it).to_string());
    let effect = match count_ms {
        Some(count_ms) if count_ms > clocks_ms => {
            "What is written from now on is dated by the clocks. If they are behind, it can expire \
             early, and its default retention end early."
        }
        _ => {
            "Whatever is due by the clocks then expires, and its retention ends. That cannot be \
             undone. It may include what was written while most clocks were behind the true time, as \
             after a pause of the machines, and so is younger than its date."
        }
    };
    format!(
        "The nodes' clocks show  {}\nThe cluster's count is  {count}\n\nThis moves the count to the \
         clocks, so check them against a clock of your own. {effect}",
        date(clocks_ms)
    )
}
