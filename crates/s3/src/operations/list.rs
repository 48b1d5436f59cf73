//! Listings of objects and of uploads.

use std::sync::LazyLock;

use base64_simd::URL_SAFE_NO_PAD;
use cairn_cluster::{ListQuery, Listing, MAX_KEY_BYTES, ObjectInfo, UploadId};
use cairn_map::{Bucket, Level};
use hyper::HeaderMap;
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::{Answer, Operations, allows_stale, initiator, owner, permit};
use crate::error::OrS3Error;
use crate::text;

const MAX_ENTRIES_A_PAGE: i32 = 1000;

/// How many entries to give a client that asked for `wanted`.
pub fn page_size(wanted: Option<i32>) -> S3Result<usize> {
    let size = wanted.unwrap_or(MAX_ENTRIES_A_PAGE).min(MAX_ENTRIES_A_PAGE);
    size.try_into().map_err(|_| s3_error!(InvalidArgument, "a page's size cannot be negative"))
}

/// A marker that begins so is too long to be a key, and goes on with its key in Base64.
static OPAQUE: LazyLock<String> = LazyLock::new(|| "-".repeat(MAX_KEY_BYTES + 1));

fn opaque_marker(key: &str) -> String {
    OPAQUE.clone() + &URL_SAFE_NO_PAD.encode_to_string(key)
}

fn key_of(marker: String) -> String {
    let key = marker.strip_prefix(&*OPAQUE).and_then(|it| URL_SAFE_NO_PAD.decode_to_vec(it).ok());
    key.and_then(|it| it.try_into().ok()).unwrap_or(marker)
}

/// What a client sends to get the page after `listing`. Release 0.2.0 could store the empty key, but
/// clients take an empty marker for none.
pub fn next_marker<T>(listing: &Listing<T>) -> Option<String> {
    listing.next.clone().map(|key| if key.is_empty() { opaque_marker(&key) } else { key })
}

/// A page that was asked for, and how to write the keys on it. XML cannot carry every key, so
/// clients ask for them to be percent-encoded.
pub struct Page {
    pub query: ListQuery,
    pub encoding: Option<EncodingType>,
}

impl Page {
    pub fn new(
        prefix: Option<String>,
        delimiter: Option<String>,
        after: Option<String>,
        size: Option<i32>,
        encoding: Option<EncodingType>,
        headers: &HeaderMap,
    ) -> S3Result<Self> {
        if encoding.as_ref().is_some_and(|name| name.as_str() != EncodingType::URL) {
            return Err(s3_error!(InvalidArgument, "the only encoding-type is url"));
        }
        let query = ListQuery {
            prefix: prefix.unwrap_or_default(),
            delimiter: delimiter.filter(|text| !text.is_empty()),
            after: after.filter(|text| !text.is_empty()).map(key_of),
            limit: page_size(size)?,
            possibly_stale: allows_stale(headers)?,
        };
        Ok(Self { query, encoding })
    }

    pub fn write(&self, key: &str) -> Option<String> {
        Some(if self.encoding.is_some() {
            text::encode_path(key.as_bytes()).into()
        } else {
            key.into()
        })
    }

    /// In the first version of a listing, boto3 does not decode the prefix, and other clients do.
    fn write_prefix_for_either_reader(&self) -> Option<String> {
        let prefix = &self.query.prefix;
        let is_plain = |it: char| {
            !matches!(it, '%' | '+' | '\u{fffe}' | '\u{ffff}')
                && (it >= ' ' || matches!(it, '\t' | '\n'))
        };
        if prefix.chars().all(is_plain) { Some(prefix.clone()) } else { self.write(prefix) }
    }

    /// With no delimiter S3 gives no marker, so clients' mistakes go unnoticed there. minio-js does not decode
    /// one, and with none rclone decodes the last key twice. This one reads the same either way.
    fn write_marker_for_either_reader<T>(
        &self,
        listing: &Listing<T>,
        level: Level,
    ) -> Option<String> {
        let (key, written) = (listing.next.as_ref()?, self.write_if_any(&next_marker(listing))?);
        let is_needed = self.query.delimiter.is_none() && written != *key;
        Some(if is_needed && level >= Level::FOURTH { opaque_marker(key) } else { written })
    }

    pub fn write_if_any(&self, key: &Option<String>) -> Option<String> {
        self.write(key.as_ref()?)
    }

    pub fn prefixes<T>(&self, listing: &Listing<T>) -> Option<Vec<CommonPrefix>> {
        Some(listing.prefixes.iter().map(|key| CommonPrefix { prefix: self.write(key) }).collect())
    }

    fn objects(&self, listing: &Listing<ObjectInfo>, with_owner: bool) -> Option<Vec<Object>> {
        let objects = listing.entries.iter().map(|(key, info)| Object {
            key: self.write(key),
            size: Some(info.content_bytes() as i64),
            e_tag: Some(text::etag(&info.attributes)),
            last_modified: Some(text::timestamp(info.attributes.modified_ms)),
            storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
            owner: with_owner.then(owner),
            ..Default::default()
        });
        Some(objects.collect())
    }
}

impl Operations {
    async fn list(&self, bucket: &Bucket, query: &ListQuery) -> S3Result<Listing<ObjectInfo>> {
        self.confirm_if_past_the_prefix(bucket, query).await?;
        self.coordinator.registers.list(bucket, query).await.or_s3_error()
    }

    /// A listing that starts after every key with its prefix asks no replica.
    pub(super) async fn confirm_if_past_the_prefix(
        &self,
        bucket: &Bucket,
        query: &ListQuery,
    ) -> S3Result<()> {
        let is_past = |after: &String| *after > query.prefix && !after.starts_with(&query.prefix);
        if query.after.as_ref().is_some_and(is_past) {
            self.confirm_bucket(&bucket.name).await?;
        }
        Ok(())
    }

    pub(super) async fn list_objects(
        &self,
        request: S3Request<ListObjectsInput>,
    ) -> Answer<ListObjectsOutput> {
        let ListObjectsInput { bucket, prefix, delimiter, marker, max_keys, encoding_type, .. } =
            request.input;
        let page = Page::new(prefix, delimiter, marker, max_keys, encoding_type, &request.headers)?;
        let listing = self.list(permit(&request.extensions).bucket(), &page.query).await?;
        let level = self.coordinator.registers.node().peek_map().active_level();
        Ok(S3Response::new(ListObjectsOutput {
            name: Some(bucket),
            marker: page.write(page.query.after.as_deref().unwrap_or_default()),
            next_marker: page.write_marker_for_either_reader(&listing, level),
            contents: page.objects(&listing, true),
            common_prefixes: page.prefixes(&listing),
            is_truncated: Some(listing.next.is_some()),
            max_keys: Some(page.query.limit as i32),
            prefix: page.write_prefix_for_either_reader(),
            delimiter: page.write_if_any(&page.query.delimiter),
            encoding_type: page.encoding,
            ..Default::default()
        }))
    }

    pub(super) async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Answer<ListObjectsV2Output> {
        let input = request.input;
        let after = match input.continuation_token.as_deref() {
            None | Some("") => input.start_after.clone(),
            Some(token) => {
                let key =
                    URL_SAFE_NO_PAD.decode_to_vec(token).ok().and_then(|key| key.try_into().ok());
                Some(key.ok_or_else(|| s3_error!(InvalidArgument, "the token is not one of ours"))?)
            }
        };
        let page = Page::new(
            input.prefix,
            input.delimiter,
            after,
            input.max_keys,
            input.encoding_type,
            &request.headers,
        )?;
        let bucket = permit(&request.extensions).bucket();
        let listing = self.list(bucket, &page.query).await?;
        Ok(S3Response::new(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: page.write(&page.query.prefix),
            delimiter: page.write_if_any(&page.query.delimiter),
            start_after: page.write_if_any(&input.start_after),
            max_keys: Some(page.query.limit as i32),
            continuation_token: input.continuation_token,
            key_count: Some((listing.entries.len() + listing.prefixes.len()) as i32),
            contents: page.objects(&listing, input.fetch_owner == Some(true)),
            common_prefixes: page.prefixes(&listing),
            is_truncated: Some(listing.next.is_some()),
            next_continuation_token: next_marker(&listing)
                .map(|key| URL_SAFE_NO_PAD.encode_to_string(key)),
            encoding_type: page.encoding,
            ..Default::default()
        }))
    }

    pub(super) async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Answer<ListMultipartUploadsOutput> {
        let input = request.input;
        let page = Page::new(
            input.prefix,
            input.delimiter,
            input.key_marker,
            input.max_uploads,
            input.encoding_type,
            &request.headers,
        )?;
        let after_id = (input.upload_id_marker.as_deref().filter(|id| !id.is_empty()))
            .map(str::parse::<UploadId>)
            .transpose()
            .map_err(|_| s3_error!(InvalidArgument, "the upload-id-marker is not one of ours"))?;
        let bucket = permit(&request.extensions).bucket();
        self.confirm_if_past_the_prefix(bucket, &page.query).await?;
        let listing = self
            .coordinator
            .registers
            .list_uploads(bucket, &page.query, after_id)
            .await
            .or_s3_error()?;
        let uploads = listing.entries.iter().map(|(key, id)| MultipartUpload {
            key: page.write(key),
            upload_id: Some(id.to_string()),
            initiated: Some(text::timestamp(id.created_ms())),
            storage_class: Some(StorageClass::from_static(StorageClass::STANDARD)),
            owner: Some(owner()),
            initiator: Some(initiator()),
            ..Default::default()
        });
        // A page may end with a common prefix, which has no upload to go on from.
        let last = listing.entries.last().filter(|(key, _)| Some(key) == listing.next.as_ref());
        Ok(S3Response::new(ListMultipartUploadsOutput {
            bucket: Some(input.bucket),
            uploads: Some(uploads.collect()),
            common_prefixes: page.prefixes(&listing),
            key_marker: page.write_if_any(&page.query.after),
            upload_id_marker: input.upload_id_marker,
            next_key_marker: page.write_if_any(&next_marker(&listing)),
            next_upload_id_marker: last.map(|(_, id)| id.to_string()),
            is_truncated: Some(listing.next.is_some()),
            max_uploads: Some(page.query.limit as i32),
            delimiter: page.write_if_any(&page.query.delimiter),
            prefix: page.write(&page.query.prefix),
            encoding_type: page.encoding,
            ..Default::default()
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_page_begins_after_the_last_key_even_if_that_is_empty() {
        for key in ["", "\0", "-", &"-".repeat(MAX_KEY_BYTES)] {
            let listing =
                Listing::<()> { entries: vec![], prefixes: vec![], next: Some(key.into()) };
            let page = Page::new(None, None, next_marker(&listing), None, None, &HeaderMap::new());
            assert_eq!(page.unwrap().query.after, listing.next);
        }
    }
}
