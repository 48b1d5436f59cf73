//! Keys and rights, as an operator gives and sees them.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use cairn_cluster::{Host, ProposeError, RightsError};
use cairn_map::{
    AccessKey, BucketId, CatalogEntry, Change, Grant, Map, PrefixRight, Refusal, Right,
};

use super::api::{ALL_BUCKETS, KeyStatus, Secret};

/// Of one grant. Every node holds them.
const MAX_PREFIX_BYTES: usize = 4096;
const MAX_KEY_LIFE: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// When a key ends that is to last for `time` from now.
pub fn expiry(time: &Option<String>) -> Result<Option<i64>> {
    let Some(time) = time else { return Ok(None) };
    let life = cairn_units::duration(time).map_err(|why| anyhow!(why))?;
    ensure!(
        (Duration::from_secs(1)..MAX_KEY_LIFE).contains(&life),
        "a key must last from 1s to 99y"
    );
    Ok(Some((SystemTime::now().duration_since(UNIX_EPOCH)? + life).as_secs().try_into()?))
}

pub fn imported(
    name: &str,
    id: &str,
    Secret(secret): &Secret,
    time: &Option<String>,
) -> Result<AccessKey> {
    ensure!(
        (3..=128).contains(&id.len())
            && id.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.@".contains(&it)),
        "a key's id is 3 to 128 letters, digits, dots, dashes, underscores or @"
    );
    ensure!(
        (8..=128).contains(&secret.len()) && secret.bytes().all(|it| it.is_ascii_graphic()),
        "a key's secret is 8 to 128 visible ASCII characters, with nothing else in its file"
    );
    let (id, secret, name) = (id.into(), secret.clone(), name.into());
    Ok(AccessKey { id, secret, name, expires_s: expiry(time)?, ..AccessKey::default() })
}

pub fn bucket_id(map: &Map, name: &str) -> Result<BucketId> {
    let found =
        map.bucket_named(name).filter(|_| !cairn_s3::is_hidden_bucket(name)).map(|it| it.id);
    found
        .with_context(|| format!("no bucket is called {name}; create it first, with any S3 client"))
}

pub fn right_on(map: &Map, bucket: &str, right: Option<Right>) -> Result<Grant> {
    Ok(match bucket {
        ALL_BUCKETS => Grant::AllBuckets(right),
        _ => Grant::Bucket(bucket_id(map, bucket)?, right),
    })
}

pub fn right_on_prefixes(
    map: &Map,
    bucket: &str,
    right: Right,
    prefixes: &[String],
) -> Result<Grant> {
    ensure!(bucket != ALL_BUCKETS, "a prefix is in one bucket; name that");
    ensure!(right != Right::Owner, "an owner has a whole bucket; grant read or write on a prefix");
    ensure!(
        prefixes.iter().all(|it| !it.is_empty() && !it.ends_with('*')),
        "write a prefix as the names begin, like users/7/, with no * after it"
    );
    ensure!(
        prefixes.iter().map(String::len).sum::<usize>() <= MAX_PREFIX_BYTES,
        "a grant's prefixes may have {MAX_PREFIX_BYTES} bytes in all; for more, use temporary credentials"
    );
    Ok(Grant::Prefixes(bucket_id(map, bucket)?, PrefixRight { right, prefixes: prefixes.into() }))
}

/// A failure may leave the key in the registry with its secret untold, so none is tried that must fail.
pub async fn create(host: &Host, key: &AccessKey) -> Result<()> {
    let guard = host.restore_guard();
    ensure!(
        guard.learn_from_most_nodes().await.is_ok(),
        "no key was made, as too few nodes answer; bring them back, and try again"
    );
    match guard.reshape(Change::PutAccessKey(key.clone())).await {
        Ok(_) => Ok(()),
        Err(refusal @ ProposeError::Refused(_)) => Err(refusal.into()),
        Err(unsure) => Err(unsure).context(format!("if the key {} turns up, revoke it", key.id)),
    }
}

/// A repeat succeeds too, once the revocation is as safe as after a first run that succeeded.
pub async fn revoke(host: &Host, id: &str) -> Result<()> {
    let was_revoked =
        || !host.node().map().lacks(&CatalogEntry::Revoked { id: id.into(), times: 1 });
    match host.coordinator().revoke(id).await {
        Err(RightsError::Unmade(ProposeError::Refused(Refusal::NoSuchAccessKey)))
            if was_revoked() =>
        {
            Ok(host.restore_guard().confirm_catalog().await.or(Err(ProposeError::Unratified))?)
        }
        revoked => Ok(revoked?),
    }
}

/// A sentence that names the single buckets on which a key has a right, if there are any.
pub fn rights_left(map: &Map, id: &str) -> String {
    const NAMED: usize = 10;
    let held =
        map.buckets().filter(|it| it.grants.contains_key(id) || it.prefix_grants.contains_key(id));
    let names = Vec::from_iter(held.map(|it| it.name.as_str()));
    let list = match names.len() {
        0 => return String::new(),
        1..=NAMED => names.join(", "),
        count => format!("{} and {} more", names[..NAMED].join(", "), count - NAMED),
    };
    format!(" It keeps its rights on single buckets, and owns those that it made: {list}.")
}

pub fn key_statuses(map: &Map) -> Vec<KeyStatus> {
    let date =
        |s: i64| humantime::format_rfc3339(UNIX_EPOCH + Duration::from_secs(s.unsigned_abs()));
    let status = |key: &AccessKey| KeyStatus {
        id: key.id.clone(),
        name: key.name.clone(),
        creates_buckets: key.creates_buckets,
        rights: key.all_buckets.map(|right| (ALL_BUCKETS.into(), right)).into_iter().collect(),
        prefixes: BTreeMap::new(),
        policy: cairn_s3::key_policy(map, &key.id),
        limit: cairn_s3::key_limit(map, &key.id),
        expires: key.expires_s.map(|it| date(it).to_string()),
    };
    let mut keys: BTreeMap<_, _> = map.access_keys().map(|key| (&key.id, status(key))).collect();
    for bucket in map.buckets() {
        let whole = bucket.grants.iter().map(|(id, &right)| (id, right, None));
        let parts = bucket.prefix_grants.iter().map(|(id, it)| (id, it.right, Some(&it.prefixes)));
        for (id, right, prefixes) in whole.chain(parts) {
            if let Some(key) = keys.get_mut(id) {
                key.rights.insert(bucket.name.clone(), right);
                key.prefixes.extend(prefixes.map(|it| (bucket.name.clone(), it.clone())));
            }
        }
    }
    keys.into_values().collect()
}
