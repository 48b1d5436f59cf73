//! Listing access keys, and making one only once.

use std::time::SystemTime;

use anyhow::{Result, ensure};

use super::AdminClient;
use crate::admin::api::{Command, Done, KeyStatus, Status};

pub fn in_force(client: &AdminClient, status: &Status) -> Result<Vec<KeyStatus>> {
    match status.level < cairn_map::Level::THIRD.0 {
        true => Ok(status.keys.clone()),
        false => client.keys(),
    }
}

/// Gives a `create-key`, unless a key that works has its name. That key's secret is not shown, or a
/// script that replaces a key would hand out the old one, and then revoke it.
pub fn create_once(client: &AdminClient, status: &Status, command: &Command) -> Result<Done> {
    let works = |key: &KeyStatus| {
        let end = key.expires.as_deref().and_then(|it| humantime::parse_rfc3339(it).ok());
        end.is_none_or(|end| end > SystemTime::now())
    };
    if let Command::CreateKey { name, create_buckets, expires_in } = command
        && let Some(key) = in_force(client, status)?.iter().find(|it| it.name == *name && works(it))
    {
        let (id, advice) = (&key.id, "For a new key, give another name, or revoke that one first");
        ensure!(
            key.creates_buckets >= *create_buckets && key.expires.is_some() == expires_in.is_some(),
            "{name} has the key {id}, which was made with other options. {advice}"
        );
        let end = String::from_iter(key.expires.iter().map(|it| format!(", until {it}")));
        let message =
            format!("{name} has the key {id} already{end}, so nothing was changed. {advice}.");
        return Ok(Done { message, key: None, token: None });
    }
    client.execute(command)
}
