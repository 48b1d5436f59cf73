//! Temporary credentials, and STS's `AssumeRole`, which makes them.
//!
//! Nothing is stored. The token says what they are, and their secret is an HMAC of the token under the
//! secret of the key that asked. So a changed token signs nothing, and all end with that key.

use std::sync::Arc;

use base64_simd::URL_SAFE_NO_PAD as BASE64;
use cairn_map::AccessKey;
use cairn_port::{Charge, Connection};
use hmac::Mac;
use hyper::body::Incoming;
use hyper::header::AUTHORIZATION;
use s3s::dto::TimestampFormat;
use s3s::{HttpResponse, S3Error, S3Result, s3_error};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::permit::{self, Signer};
use super::policy::{Holder, Policy};
use super::query::Query;
use super::{Guard, Head, MAX_SKEW_S, now_s, sigv4};
use crate::error::unlisted;
use crate::payload::{Payload, Verifier};
use crate::signing::SigningKey;
use crate::xml_answer::xml_answer_in;
use crate::{payload, text};

/// The header, parameter or field that carries a token.
pub const TOKEN: &str = "x-amz-security-token";

const NAMESPACE: &str = "https://sts.amazonaws.com/doc/2011-06-15/";
/// Room for the longest policy, percent-encoded.
const MAX_REQUEST_BYTES: u64 = 8 << 10;
/// Room for the longest policy, in Base64.
const MAX_TOKEN_BYTES: usize = 4 << 10;
const DEFAULT_LIFE_S: i64 = 3600;
const MAX_LIFE_S: i64 = 12 * 3600;
const MAX_NAME_BYTES: usize = 64;
/// There are no roles, so `RoleArn` means nothing, and nor does the `ExternalId` that one may demand.
const PARAMETERS: [&str; 7] =
    ["Action", "DurationSeconds", "ExternalId", "Policy", "RoleArn", "RoleSessionName", "Version"];

#[derive(Serialize, Deserialize)]
pub struct Session {
    /// It comes first, so that it can be read alone.
    parent: String,
    /// The asker's word for whose it is.
    pub name: String,
    expires_s: i64,
    pub policy: Option<Policy>,
    nonce: u64,
}

impl Session {
    /// Whoever holds a key can write its tokens, so one must pass the limits of `AssumeRole` again.
    fn in_token(bytes: &[u8]) -> S3Result<Self> {
        let session: Self = postcard::from_bytes(bytes).map_err(|_| beyond_limits())?;
        // Its signer's clock is near both this node's and that of the node which made it.
        let latest_s = now_s() + MAX_LIFE_S + 2 * MAX_SKEW_S;
        if session.name.len() > MAX_NAME_BYTES || session.expires_s > latest_s {
            return Err(beyond_limits());
        }
        session.check_time().map(|()| session)
    }

    pub fn check_time(&self) -> S3Result<()> {
        match now_s() < self.expires_s {
            true => Ok(()),
            false => Err(s3_error!(ExpiredToken, "these credentials have expired; get new ones")),
        }
    }

    fn asked_for(form: &Query, parent: &AccessKey) -> S3Result<Self> {
        if form.get("Action") != Some("AssumeRole") {
            return Err(s3_error!(NotImplemented, "of STS, only AssumeRole is implemented"));
        }
        let is_single = |name| form.iter().filter(|it| it.0 == name).count() == 1;
        if let Some((name, _)) =
            form.iter().find(|it| !PARAMETERS.contains(&it.0) || !is_single(it.0))
        {
            return Err(s3_error!(InvalidArgument, "{name:?} is repeated, or not implemented"));
        }
        let Ok(life_s @ 1..=MAX_LIFE_S) =
            form.get("DurationSeconds").map_or(Ok(DEFAULT_LIFE_S), str::parse)
        else {
            return Err(s3_error!(InvalidArgument, "DurationSeconds must be 1 to {MAX_LIFE_S}"));
        };
        let name = form.get("RoleSessionName").unwrap_or_default();
        if name.len() > MAX_NAME_BYTES {
            return Err(s3_error!(
                InvalidArgument,
                "RoleSessionName may have {MAX_NAME_BYTES} bytes"
            ));
        }
        Ok(Self {
            parent: parent.id.clone(),
            name: name.into(),
            expires_s: (now_s() + life_s).min(parent.expires_s.unwrap_or(i64::MAX)),
            policy: form
                .get("Policy")
                .map(|it| Policy::parse(it, Holder::Session).map_err(malformed))
                .transpose()?,
            nonce: rand::random(),
        })
    }
}

fn malformed(why: String) -> S3Error {
    let mut error = unlisted(hyper::StatusCode::BAD_REQUEST, "MalformedPolicyDocument", "");
    error.set_message(format!("the policy cannot be used: {why}"));
    error
}

fn beyond_limits() -> S3Error {
    s3_error!(InvalidToken, "AssumeRole gives no such token")
}

fn id_of(token: &str) -> String {
    let digest = text::hex(&Sha256::digest(token).into());
    format!("CT{}", String::from_utf8_lossy(&digest[..18]).to_uppercase())
}

fn secret_of(token: &str, parent: &AccessKey) -> String {
    let key = SigningKey::new_from_slice(format!("session {}", parent.secret).as_bytes());
    let digest = key.expect("HMAC takes any key").chain_update(token).finalize().into_bytes();
    BASE64.encode_to_string(&digest[..30])
}

impl Guard {
    /// Who a request says that it is from, if `verify` finds that it was signed with their secret.
    pub(super) async fn signer<T>(
        &self,
        id: &str,
        token: Option<&str>,
        verify: impl FnOnce(&str) -> S3Result<T>,
    ) -> S3Result<(Signer, T)> {
        // Some clients send an empty one with a lasting key.
        let Some(token) = token.filter(|it| !it.is_empty()) else {
            let key = self.key(id).await?;
            return verify(&key.secret).map(|verified| (Signer::new(key, None), verified));
        };
        if token.len() > MAX_TOKEN_BYTES {
            return Err(beyond_limits());
        }
        let invalid = || s3_error!(InvalidToken, "the token does not belong to this access key");
        let bytes = BASE64.decode_to_vec(token).ok().filter(|_| id == id_of(token));
        let bytes = bytes.ok_or_else(invalid)?;
        let key = self.key(postcard::from_bytes(&bytes).map_err(|_| invalid())?).await?;
        let verified = verify(&secret_of(token, &key))?;
        // Only now: anybody can write a token, and its policy can take 24 times its length in memory.
        let session = Session::in_token(&bytes)?;
        Ok((Signer::new(key, Some(Arc::new(session))), verified))
    }

    /// Answers a request to STS. Sets `signer` once that is known.
    pub async fn assume_role(
        &self,
        head: &Head,
        body: Incoming,
        connection: &Arc<Connection>,
        signer: &mut Option<Signer>,
    ) -> S3Result<HttpResponse> {
        if !head.parts.headers.contains_key(AUTHORIZATION) {
            return Err(permit::unsigned());
        }
        let (most, patience) = (Verifier::new(MAX_REQUEST_BYTES), connection.stall_timeout());
        let body = Payload::of_request(body, most, Charge::new(connection), patience)
            .collect_undeclared(|_| s3_error!(MaxMessageLengthExceeded, "the request is too long"));
        let body = tokio::time::timeout(patience, body).await.map_err(|_| payload::stalled())??;
        let hash = text::hex(&Sha256::digest(&body).into());
        let hash = String::from_utf8_lossy(&hash);
        let authenticate = async {
            let claim = sigv4::Claim::for_sts(&head.parts, &hash)?;
            claim.check(self.config.region_of(claim.region()), now_s())?;
            let verify = |secret: &str| claim.verify(&head.query, secret, &self.signing_keys);
            self.signer(claim.access_key(), head.token(), verify).await
        };
        let (found, _) = authenticate.await.inspect_err(|error| self.report(error, connection))?;
        let Signer { key, session: None, .. } = signer.insert(found) else {
            return Err(s3_error!(AccessDenied, "temporary credentials cannot make others"));
        };
        connection.admit_with(Some(key));

        let query = head.parts.uri.query().unwrap_or_default();
        let form = Query::parse(&format!("{query}&{}", String::from_utf8_lossy(&body)))?;
        let session = Session::asked_for(&form, key)?;
        let token = BASE64
            .encode_to_string(postcard::to_stdvec(&session).expect("plain data always encodes"));
        let expiration = text::timestamp(session.expires_s.unsigned_abs() * 1000);
        Ok(xml_answer_in(NAMESPACE, "AssumeRoleResponse", |xml| {
            xml.element("AssumeRoleResult", |xml| {
                xml.element("Credentials", |xml| {
                    xml.content("AccessKeyId", &id_of(&token))?;
                    xml.content("SecretAccessKey", &secret_of(&token, key))?;
                    xml.content("SessionToken", &token)?;
                    xml.timestamp("Expiration", &expiration, TimestampFormat::DateTime)
                })
            })
        }))
    }
}
