//! Links that are good for one object, for a while.
//!
//! A browser cannot add the token to an image or a download, and a cookie would also go to the S3
//! port.

use std::time::{SystemTime, UNIX_EPOCH};

use aws_lc_rs::hmac;
use cairn_map::Bucket;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;

use super::token::Holder;
use crate::daemon::AdminToken;

const TICKET_LIFE_S: u64 = 600;

#[derive(Clone)]
pub struct Tickets(AdminToken);

#[derive(Deserialize)]
pub struct Ticket {
    pub bucket: String,
    /// The name may pass to another owner.
    pub bucket_id: u64,
    pub key: String,
    pub version: Option<String>,
    /// The name of the token that it was made for.
    pub by: Option<String>,
    expires: u64,
    signature: String,
}

impl Ticket {
    fn signed(&self) -> Vec<u8> {
        let Self { bucket, bucket_id, key, version, by, expires, signature: _ } = self;
        let mut object = serde_json::json!(["download", bucket, bucket_id, key, expires]);
        object.as_array_mut().expect("it is one").extend(by.clone().map(Into::into));
        let version = version.iter().map(|id| format!("@{id}"));
        String::from_iter([object.to_string()].into_iter().chain(version)).into()
    }
}

impl Tickets {
    pub fn new(token: &AdminToken) -> Self {
        Self(token.clone())
    }

    /// So links end with the token that they were made under.
    fn key(&self) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, self.0.get().as_bytes())
    }

    pub fn link(&self, bucket: &Bucket, address: cairn_cluster::Address, by: &Holder) -> String {
        let ticket = Ticket {
            bucket: bucket.name.clone(),
            bucket_id: bucket.id.0,
            key: address.name.into(),
            version: address.version_id.map(|id| id.to_string()),
            by: Some(by.0.clone()),
            expires: now_s() + TICKET_LIFE_S,
            signature: String::new(),
        };
        let signature = hex::encode(hmac::sign(&self.key(), &ticket.signed()));
        let Ticket { bucket, bucket_id, key, version, expires, .. } = &ticket;
        let encode = |text| utf8_percent_encode(text, NON_ALPHANUMERIC);
        let version =
            String::from_iter(version.iter().map(|id| format!("&version={}", encode(id))));
        format!(
            "/download?bucket={bucket}&bucket_id={bucket_id}&key={}{version}&by={}&expires={expires}&signature={signature}",
            encode(key),
            encode(&by.0)
        )
    }

    pub fn admits(&self, ticket: &Ticket) -> bool {
        let signature = hex::decode(&ticket.signature).unwrap_or_default();
        hmac::verify(&self.key(), &ticket.signed(), &signature).is_ok() && now_s() < ticket.expires
    }
}

fn now_s() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs())
}
