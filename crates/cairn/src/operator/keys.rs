//! Listing access keys, and making one only once.

use std::time::{Duration, SystemTime};

use anyhow::{Error, Result, ensure};

use super::AdminClient;
use crate::admin::api::{Command, Done, KeyStatus, Status};

/// How far the clock of the node that made a key may be ahead of this one.
const SKEW: Duration = Duration::from_secs(cairn_s3::MAX_SKEW_S as u64);

pub fn in_force(client: &AdminClient, status: &Status) -> Result<Vec<KeyStatus>> {
    match status.level < cairn_map::Level::THIRD.0 {
        true => Ok(status.keys.clone()),
        false => client.keys(),
    }
}

/// Gives a `create-key`, unless a key that works has its name. That key's secret is not shown, or a
/// script that replaces a key would hand out the old one, and then revoke it.
pub fn create_once(client: &AdminClient, status: &Status, command: &Command) -> Result<Done> {
    let end = |key: &KeyStatus| humantime::parse_rfc3339(key.expires.as_deref()?).ok();
    let works = |key: &KeyStatus| end(key).is_none_or(|end| end > SystemTime::now());
    if let Command::CreateKey { name, create_buckets, expires_in } = command
        && let Some(key) = in_force(client, status)?.iter().find(|it| it.name == *name && works(it))
    {
        let (id, advice) = (&key.id, "For a new key, give another name, or revoke that one first");
        let life =
            expires_in.as_deref().map(cairn_units::duration).transpose().map_err(Error::msg)?;
        let ends_as_asked = match (end(key), life) {
            (Some(end), Some(life)) => {
                let left = end.duration_since(SystemTime::now()).unwrap_or_default();
                left.saturating_sub(SKEW) <= life
            }
            (end, life) => end.is_none() && life.is_none(),
        };
        // It may have been let create buckets since, as it may have been given rights.
        ensure!(
            key.creates_buckets >= *create_buckets && ends_as_asked,
            "{name} has the key {id}, which was made with other options. {advice}"
        );
        let end = String::from_iter(key.expires.iter().map(|it| format!(", until {it}")));
        let message =
            format!("{name} has the key {id} already{end}, so nothing was changed. {advice}.");
        return Ok(Done { message, key: None, token: None });
    }
    client.execute(command)
}
