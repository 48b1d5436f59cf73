//! Admin tokens with names, which the map knows by their digests.

use std::sync::Arc;

use anyhow::{Result, ensure};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::digest::{SHA256, digest};
use cairn_cluster::Host;
use cairn_map::{Map, Topic};
use serde::{Deserialize, Serialize};

use super::traffic::require_level;
use crate::secrets;

const SECRET_CHARS: usize = 40;
const MAX_NAME_BYTES: usize = 64;

/// One token, as `cairn admin tokens` shows it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TokenStatus {
    /// Whose it is.
    pub name: String,
    /// Whether it may only look at the cluster's state.
    pub read_only: bool,
    /// False once the registry was restored or rebuilt, as it may have been revoked since.
    pub works: bool,
}

/// The text of a [`Topic::AdminToken`].
#[derive(Serialize, Deserialize)]
struct Stored {
    sha256: String,
    read_only: bool,
}

fn stored(map: &Map, name: &str) -> Option<(Stored, TokenStatus)> {
    let terms = map.terms(&Topic::AdminToken(name.into()))?;
    let stored: Stored = serde_json::from_str(&terms.text).ok()?;
    let (read_only, works) = (stored.read_only, !terms.only_forbids);
    Some((stored, TokenStatus { name: name.into(), read_only, works }))
}

fn digest_of(token: &str) -> String {
    hex::encode(digest(&SHA256, token.as_bytes()))
}

/// What `token` is, if it works. It begins with its name.
pub fn find(map: &Map, token: &str) -> Option<TokenStatus> {
    let (stored, status) = stored(map, token.split_once(':')?.0)?;
    let is_right = verify_slices_are_equal(stored.sha256.as_bytes(), digest_of(token).as_bytes());
    (is_right.is_ok() && status.works).then_some(status)
}

pub fn statuses(map: &Map) -> Vec<TokenStatus> {
    map.admin_tokens().filter_map(|name| Some(stored(map, name)?.1)).collect()
}

/// Gives the token.
pub async fn create(host: &Host, name: &str, read_only: bool) -> Result<String> {
    let map = host.node().map();
    require_level(&map)?;
    ensure!(
        (1..=MAX_NAME_BYTES).contains(&name.len())
            && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.@".contains(&it)),
        "a token's name is 1 to {MAX_NAME_BYTES} letters, digits, dots, dashes, underscores or @"
    );
    ensure!(
        stored(&map, name).is_none_or(|(_, it)| !it.works),
        "{name} has a token; to replace it, run `revoke-token` first"
    );
    let token = format!("{name}:{}", secrets::random_text(SECRET_CHARS));
    let text = serde_json::to_string(&Stored { sha256: digest_of(&token), read_only })?;
    set(host.coordinator(), name, &text).await.map(|()| token)
}

/// A repeat succeeds too, once the revocation is in force.
pub async fn revoke(host: &Host, name: &str) -> Result<()> {
    let map = host.node().map();
    require_level(&map)?;
    ensure!(
        map.admin_tokens().any(|it| it == name),
        "no token is called {name}; `cairn admin tokens` lists them"
    );
    set(host.coordinator(), name, "").await
}

async fn set(coordinator: &Arc<cairn_cluster::Coordinator>, name: &str, text: &str) -> Result<()> {
    Ok(coordinator.set_terms(Topic::AdminToken(name.into()), text).await?)
}
