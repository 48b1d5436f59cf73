//! Puts, whole and in parts, and deletes.

use std::collections::BTreeMap;

use futures::future::join_all;
use md5::{Digest, Md5};
use parking_lot::Mutex;

use super::sign::escape;
use super::{Cause, Client, Failure, Payload, Request, digest, element, refusal};
use crate::object::{Body, Value};

/// How a value is sent.
#[derive(Clone, Copy, Debug)]
pub enum Upload {
    /// In one request.
    Whole,
    /// As a multipart upload.
    InParts {
        /// The size of each part but the last.
        part_bytes: u64,
        /// How many are sent at a time.
        at_once: usize,
    },
}

impl Upload {
    /// The ETag of `size_bytes` of `body`, if they are sent in this way.
    pub fn etag(self, body: Body, size_bytes: u64) -> String {
        let Self::InParts { part_bytes, .. } = self else {
            return hex::encode(digest::<Md5>(&Payload::Object(body, 0..size_bytes)));
        };
        let starts = (0..size_bytes).step_by(part_bytes as usize);
        let parts = starts.map(|at| Payload::Object(body, at..size_bytes.min(at + part_bytes)));
        let digests: Vec<_> = parts.map(|part| digest::<Md5>(&part)).collect();
        format!("{}-{}", hex::encode(Md5::digest(digests.concat())), digests.len())
    }
}

impl Client {
    pub async fn put(&mut self, key: u64, value: Value, upload: Upload) -> Result<(), Failure> {
        match upload {
            Upload::Whole => {
                let body = self.setup.namespace.body(key, value);
                let payload = Payload::Object(body, 0..value.size_bytes);
                self.call(Request { payload, ..Request::new("PUT", Some(key)) }).await.map(drop)
            }
            // Boxed, or its large state would be carried by every request.
            Upload::InParts { part_bytes, at_once } => {
                Box::pin(self.put_in_parts(key, value, part_bytes, at_once)).await
            }
        }
    }

    pub async fn delete(&mut self, key: u64) -> Result<(), Failure> {
        self.call(Request::new("DELETE", Some(key))).await.map(drop)
    }

    async fn put_in_parts(
        &mut self,
        key: u64,
        value: Value,
        part_bytes: u64,
        at_once: usize,
    ) -> Result<(), Failure> {
        let create = Request { query: "uploads=", ..Request::new("POST", Some(key)) };
        let (_, created) =
            self.call(create).await.map_err(|failure| Failure::unsent(failure.cause))?;
        let id = element(&created, "UploadId").ok_or(Cause::Malformed("no upload id"));
        let query = &format!("uploadId={}", escape(id.map_err(Failure::unsent)?));

        let mut helpers: Vec<_> = (1..at_once).map(|_| Self::new(&self.setup, self.node)).collect();
        let unsent = &Mutex::new((1..).zip((0..value.size_bytes).step_by(part_bytes as usize)));
        let senders = helpers.iter_mut().chain([&mut *self]);
        let sent = senders.map(|sender| sender.upload_parts(key, value, part_bytes, query, unsent));
        let result = match join_all(sent).await.into_iter().collect::<Result<Vec<_>, _>>() {
            Ok(lists) => {
                let parts: BTreeMap<_, _> = lists.into_iter().flatten().collect();
                self.complete(key, query, &parts.into_values().collect::<String>()).await
            }
            Err(failure) => Err(Failure::unsent(failure.cause)),
        };
        if result.is_err() {
            let abort = Request { query, ..Request::new("DELETE", Some(key)) };
            let _left_to_expire = self.call(abort).await;
        }
        result
    }

    /// Sends parts, each a number and an offset, until none is left. Returns them as completing
    /// lists them.
    async fn upload_parts(
        &mut self,
        key: u64,
        value: Value,
        part_bytes: u64,
        upload: &str,
        unsent: &Mutex<impl Iterator<Item = (u32, u64)>>,
    ) -> Result<Vec<(u32, String)>, Failure> {
        let body = self.setup.namespace.body(key, value);
        let mut parts = Vec::new();
        let next = || unsent.lock().next();
        while let Some((number, start)) = next() {
            let query = &format!("partNumber={number}&{upload}");
            let payload = Payload::Object(body, start..value.size_bytes.min(start + part_bytes));
            let request = Request { query, payload, ..Request::new("PUT", Some(key)) };
            let etag = self.call(request).await?.0.etag.ok_or(Cause::Malformed("no ETag"))?;
            let listed =
                format!("<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>");
            parts.push((number, listed));
        }
        Ok(parts)
    }

    async fn complete(&mut self, key: u64, query: &str, parts: &str) -> Result<(), Failure> {
        let list = format!("<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>");
        let payload = Payload::Text(&list);
        let request = Request { query, payload, ..Request::new("POST", Some(key)) };
        // A slow completion is answered with 200 at once, and only the document tells how it went.
        let (head, document) = self.call(request).await?;
        if document.contains("<CompleteMultipartUploadResult") {
            self.etag = element(&document, "ETag").map(Into::into);
            Ok(())
        } else {
            Err(refusal(head.status, &document).into())
        }
    }
}
