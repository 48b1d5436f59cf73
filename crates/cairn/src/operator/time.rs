//! What `cairn admin accept-time` shows before it acts.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail};
use cairn_cluster::{LAST_DATE_MS, PastClocks, TimeCount};

use super::{AdminClient, confirm};
use crate::Command;
use crate::admin::time::{Acceptance, NEEDS_A_WORD, PATH, Times};

/// Asks the operator, and gives the command that accepts no time but the one shown.
pub fn confirmed(client: &AdminClient, acceptance: Acceptance) -> Result<Command> {
    let Times { clocks_ms, count_ms } = client.get(PATH)?;
    let date = |ms: u64| {
        humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(ms.min(LAST_DATE_MS)))
    };
    let times = format!(
        "The nodes' clocks show  {}\nThe cluster's count is  {}",
        date(clocks_ms),
        count_ms.map_or("none".into(), |it| date(it).to_string())
    );
    let leap_ms = TimeCount { sure_ms: count_ms, ..TimeCount::default() }.leap_ms(clocks_ms);
    let effect = match acceptance.past() {
        _ if leap_ms.is_none() => {
            "What is written from now on is dated by the clocks. If they are behind, it can expire \
             early, and its default retention end early."
        }
        PastClocks::Unknown => bail!("the count is behind the clocks\n\n{times}\n\n{NEEDS_A_WORD}"),
        PastClocks::Right => {
            "Whatever is due by the clocks then expires, and its retention ends. That cannot be \
             undone."
        }
        PastClocks::Behind if count_ms.is_none() => {
            "All that is stored then counts as written now, so its rules and retentions last their \
             whole length again. That cannot be undone."
        }
        PastClocks::Behind => {
            "All that is stored then expires late, and its retention ends late, by up to the \
             difference. That cannot be undone."
        }
    };
    confirm(&format!(
        "{times}\n\nThis moves the count to the clocks, so check them against a clock of your own. \
         {effect}"
    ))?;
    Ok(Command::AcceptTime(Acceptance { seen_ms: Some(clocks_ms), ..acceptance }))
}
