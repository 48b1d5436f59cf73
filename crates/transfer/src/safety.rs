//! Refuses a destination in which a copy could undo an application's write or delete.

use hyper::Method;

use crate::bucket::{Bucket, Request};
use crate::description::IF_VERSION;
use crate::error::{Error, Result};
use crate::xml::Element;

const OR_IDLE: &str = "or give --idle if nothing else writes to it";

/// `Enabled`, `Suspended`, or empty if it never had versioning.
pub async fn versioning(bucket: &Bucket) -> Result<String> {
    let request = Request::new(Method::GET, "").query("versioning", "");
    Ok(bucket.document(request).await?.text("Status").into())
}

/// Only its marker tells a deleted key from one that has yet to be copied.
pub async fn require_lasting_markers(bucket: &Bucket) -> Result<()> {
    let name = &bucket.name;
    if versioning(bucket).await? != "Enabled" {
        return Err(Error::Fatal(format!(
            "versioning is not enabled in {name} at the destination, so an object that is deleted there \
             could be copied back; enable it, {OR_IDLE}"
        )));
    }
    let rules = match bucket.document(Request::new(Method::GET, "").query("lifecycle", "")).await {
        Err(error) if error.has_code("NoSuchLifecycleConfiguration") => return Ok(()),
        Err(error) if error.has_code("AccessDenied") => {
            return Err(Error::Fatal(format!(
                "cannot read the lifecycle rules of {name} at the destination; use a key that owns it, {OR_IDLE}"
            )));
        }
        rules => rules?,
    };
    if rules
        .all("Rule")
        .any(|it| it.text("Status") == "Enabled" && it.all("Expiration").next().is_some())
    {
        return Err(Error::Fatal(format!(
            "a lifecycle rule of {name} at the destination removes delete markers, so a deleted object could \
             be copied back; disable the rules that have an Expiration, {OR_IDLE}"
        )));
    }
    Ok(())
}

/// Another store may ignore a condition that it does not know, so every endpoint that is up must show that it does.
pub async fn require_the_condition(bucket: &Bucket, prefix: &str) -> Result<()> {
    let probes = bucket.hosts().enumerate().map(|(index, host)| async move {
        knows_the_condition(bucket, prefix, index).await?.then_some(()).ok_or_else(|| {
            Error::Fatal(format!(
                "the destination {host} does not know {IF_VERSION}, so a delete that races with a copy \
                 could be undone; finish its upgrade to Cairn 0.2.0, {OR_IDLE}"
            ))
        })
    });
    let outcomes = futures::future::join_all(probes).await.into_iter();
    let weight = |outcome: &Result<()>| match outcome {
        Err(error) if error.is_transient() => 0,
        Ok(()) => 1,
        Err(_) => 2,
    };
    outcomes.max_by_key(weight).expect("a store has an endpoint")
}

/// Sends it malformed, in a put that its wrong MD5 and `If-Match` keep any store from carrying out.
async fn knows_the_condition(bucket: &Bucket, prefix: &str, endpoint: usize) -> Result<bool> {
    let put = Request::new(Method::PUT, if prefix.is_empty() { "probe" } else { prefix });
    let put = put.bytes("")?.md5([0; 16])?.header("if-match", "\"0\"")?.header(IF_VERSION, "?")?;
    let answer = bucket.exchange(put.endpoint(endpoint)).await?;
    if answer.status() == 400 {
        let error = Element::parse(&bucket.collect(answer.into_body()).await?).unwrap_or_default();
        return Ok(error.text("Message").contains(IF_VERSION));
    }
    match bucket.require_success(answer).await {
        Err(error) if error.is_transient() || error.status() == Some(403) => Err(error),
        _ => Ok(false),
    }
}
