//! Making sure of the bucket before a run.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::{Cause, Client, Failure, Payload, Request, element};

/// Some stores take a moment to tell their other nodes of a new bucket.
const SPREAD_TIME: Duration = Duration::from_secs(15);
const ENABLE_VERSIONING: &str =
    "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";

impl Client {
    /// Returns once this client's node knows the bucket, having created it if need be.
    pub async fn ensure_bucket(&mut self) -> Result<()> {
        let deadline = Instant::now() + SPREAD_TIME;
        let mut is_new = false;
        let result = loop {
            let result = self.prepare_bucket(&mut is_new).await;
            match result.as_ref().map_err(|failure| &failure.cause) {
                Err(Cause::Status { status: 409 | 503, .. }) if Instant::now() < deadline => {
                    tokio::time::sleep(Duration::from_millis(200)).await;
                }
                _ => break result,
            }
        };
        let target = &self.setup.target;
        let (bucket, node) = (&target.bucket, &target.nodes[self.node].authority);
        let is_usable = result.with_context(|| {
            format!("cannot use the bucket {bucket} at {node}: check the endpoint and the key")
        })?;
        ensure!(
            is_usable,
            "the bucket {bucket} does not have versioning enabled: enable it, or give a new --bucket"
        );
        Ok(())
    }

    /// Says whether the bucket suits the run. Versioning cannot be undone, so it is enabled only in
    /// a bucket that `is_new`.
    async fn prepare_bucket(&mut self, is_new: &mut bool) -> Result<bool, Failure> {
        *is_new |= self.find_or_create_bucket().await?;
        if !self.setup.target.is_versioned {
            return Ok(true);
        }
        let (query, payload) = ("versioning=", Payload::Text(ENABLE_VERSIONING));
        if *is_new {
            self.call(Request { query, payload, ..Request::new("PUT", None) }).await?;
        }
        let (_, setting) = self.call(Request { query, ..Request::new("GET", None) }).await?;
        Ok(element(&setting, "Status") == Some("Enabled"))
    }

    /// Says whether it created one.
    async fn find_or_create_bucket(&mut self) -> Result<bool, Failure> {
        match self.call(Request::new("HEAD", None)).await {
            Err(Failure { cause: Cause::Status { status: 404, .. }, .. }) => {}
            found => return found.map(|_| false),
        }
        let location = match self.setup.target.credentials.region.as_str() {
            "us-east-1" => String::new(),
            region => format!(
                "<CreateBucketConfiguration><LocationConstraint>{region}</LocationConstraint>\
                 </CreateBucketConfiguration>"
            ),
        };
        let create = Request { payload: Payload::Text(&location), ..Request::new("PUT", None) };
        match self.call(create).await {
            // Another process was quicker.
            Err(Failure { cause: Cause::Status { code, .. }, .. })
                if code == "BucketAlreadyOwnedByYou" =>
            {
                Ok(false)
            }
            created => created.map(|_| true),
        }
    }
}
