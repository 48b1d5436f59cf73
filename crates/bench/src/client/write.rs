//! Puts, whole and in parts, and deletes.

use super::sign::escape;
use super::{Cause, Client, Failure, Payload, Request, element, refusal};
use crate::object::Value;

/// How a value is sent.
#[derive(Clone, Copy, Debug)]
pub enum Upload {
    Whole,
    InParts { part_bytes: u64 },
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
            Upload::InParts { part_bytes } => {
                Box::pin(self.put_in_parts(key, value, part_bytes)).await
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
    ) -> Result<(), Failure> {
        let create = Request { query: "uploads=", ..Request::new("POST", Some(key)) };
        let (_, created) =
            self.call(create).await.map_err(|failure| Failure::unsent(failure.cause))?;
        let id = element(&created, "UploadId").ok_or(Cause::Malformed("no upload id"));
        let query = &format!("uploadId={}", escape(id.map_err(Failure::unsent)?));

        let result = match self.upload_parts(key, value, part_bytes, query).await {
            Ok(parts) => self.complete(key, query, &parts).await,
            Err(failure) => Err(Failure::unsent(failure.cause)),
        };
        if result.is_err() {
            let abort = Request { query, ..Request::new("DELETE", Some(key)) };
            let _left_to_expire = self.call(abort).await;
        }
        result
    }

    /// Returns the parts' list, as completing needs it.
    async fn upload_parts(
        &mut self,
        key: u64,
        value: Value,
        part_bytes: u64,
        upload: &str,
    ) -> Result<String, Failure> {
        let body = self.setup.namespace.body(key, value);
        let mut parts = String::new();
        for (number, start) in (1..).zip((0..value.size_bytes).step_by(part_bytes as usize)) {
            let query = &format!("partNumber={number}&{upload}");
            let payload = Payload::Object(body, start..value.size_bytes.min(start + part_bytes));
            let request = Request { query, payload, ..Request::new("PUT", Some(key)) };
            let etag = self.call(request).await?.0.etag.ok_or(Cause::Malformed("no ETag"))?;
            parts += &format!("<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>");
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
            Ok(())
        } else {
            Err(refusal(head.status, &document).into())
        }
    }
}
