//! A bucket's versioning and Object Lock, and whether a destination can hold all that a source has.

use anyhow::ensure;
use hyper::Method;

use super::{Bucket, Request};
use crate::error::{Error, Result};
use crate::xml::Element;

/// What a bucket keeps beside its current objects.
#[derive(Clone, Default, PartialEq)]
pub struct Settings {
    /// `Enabled`, `Suspended`, or empty if it never had versioning.
    pub versioning: String,
    pub has_locks: bool,
    has_default_retention: bool,
}

impl Settings {
    pub async fn read(bucket: &Bucket) -> Result<Self> {
        let versioning = setting(bucket, "versioning").await?.text("Status").to_owned();
        if versioning.is_empty() {
            return Ok(Self::default());
        }
        let lock = setting(bucket, "object-lock").await?;
        Ok(Self {
            versioning,
            has_locks: lock.text("ObjectLockEnabled") == "Enabled",
            has_default_retention: lock.all("Rule").any(|rule| !rule.children.is_empty()),
        })
    }

    /// Those of `bucket`, unless it would drop versions or locks, add locks, or send copies back.
    pub async fn of_a_second_site(bucket: &Bucket, needs_locks: bool) -> Result<Self> {
        let (settings, rules) =
            tokio::try_join!(Self::read(bucket), setting(bucket, "replication"))?;
        let fault = if settings.versioning != "Enabled" {
            "would not keep every version; enable its versioning"
        } else if needs_locks && !settings.has_locks {
            "would not keep locks; enable its Object Lock"
        } else if settings.has_default_retention {
            "has a default retention, which would lock copies whose originals have none; remove it"
        } else if rules.all("Rule").next().is_some() {
            "has replication rules of its own, which could make a loop; remove them"
        } else {
            return Ok(settings);
        };
        Err(Error::Fatal(format!("the bucket {} there {fault}", bucket.name)))
    }

    pub fn has_versions(&self) -> bool {
        !self.versioning.is_empty()
    }

    /// Refuses a destination that would drop versions or locks, or add locks.
    pub fn check_import(source: &Self, destination: &Self, name: &str) -> anyhow::Result<()> {
        ensure!(
            destination.versioning == "Enabled"
                || !source.has_versions() && !destination.has_versions(),
            "{name} at the destination would not keep every version; enable its versioning"
        );
        ensure!(
            destination.has_locks || !source.has_locks,
            "the source has Object Lock; enable it in {name} at the destination"
        );
        ensure!(
            !destination.has_default_retention,
            "{name} at the destination has a default retention, which would lock copies whose \
             originals have none; set it after the import"
        );
        Ok(())
    }
}

/// Empty if it was never made, or the store has no such thing.
async fn setting(bucket: &Bucket, name: &'static str) -> Result<Element> {
    match bucket.document(Request::new(Method::GET, "").query(name, "")).await {
        Err(error) if matches!(error.status(), Some(404 | 501)) && !error.is_fatal() => {
            Ok(Element::default())
        }
        answer => answer,
    }
}
