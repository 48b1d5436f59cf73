//! Making sure of the bucket before a run.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::{Cause, Client, Failure, Payload, Request};

/// Some stores take a moment to tell their other nodes of a new bucket.
const SPREAD_TIME: Duration = Duration::from_secs(15);

impl Client {
    /// Returns once this client's node knows the bucket, having created it if need be.
    pub async fn ensure_bucket(&mut self) -> Result<()> {
        let deadline = Instant::now() + SPREAD_TIME;
        let result = loop {
            let result = self.find_or_create_bucket().await;
            match result.as_ref().map_err(|failure| &failure.cause) {
                Err(Cause::Status { status: 409 | 503, .. }) if Instant::now() < deadline => {
                    tokio::time::sleep(Duration::from_millis(200)).await;
                }
                _ => break result,
            }
        };
        let target = &self.setup.target;
        let (bucket, node) = (&target.bucket, &target.nodes[self.node].authority);
        result.with_context(|| {
            format!("cannot use the bucket {bucket} at {node}: check the endpoint and the key")
        })
    }

    async fn find_or_create_bucket(&mut self) -> Result<(), Failure> {
        match self.call(Request::new("HEAD", None)).await {
            Err(Failure { cause: Cause::Status { status: 404, .. }, .. }) => {}
            found => return found.map(drop),
        }
        let location = match self.setup.target.credentials.region.as_str() {
            "us-east-1" => String::new(),
            region => format!(
                "<CreateBucketConfiguration><LocationConstraint>{region}</LocationConstraint>\
                 </CreateBucketConfiguration>"
            ),
        };
        let create = Request { payload: Payload::Text(&location), ..Request::new("PUT", None) };
        self.call(create).await.map(drop)
    }
}
