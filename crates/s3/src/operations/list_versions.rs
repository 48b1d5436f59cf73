//! Listings of versions. `s3s` would write all delete markers apart from the versions, but clients
//! need them in one order to tell what an object was at some time.

use cairn_cluster::{ByteRange, Error, ListedVersion, VersionId};
use cairn_map::{Bucket, Right};
use hyper::http::request::Parts;
use s3s::dto::*;
use s3s::xml::{SerResult, SerializeContent, Serializer};
use s3s::{HttpResponse, S3Result, s3_error};

use super::direct::parameter;
use super::list::{Page, next_marker};
use super::{Operations, owner};
use crate::error::OrS3Error;
use crate::guard::Permit;
use crate::text;
use crate::xml_answer::xml_answer;

impl Operations {
    pub(super) async fn list_object_versions(
        &self,
        permit: &Permit,
        parts: &Parts,
    ) -> S3Result<HttpResponse> {
        let (bucket, (mut page, after_id)) = (permit.bucket(), read_query(parts)?);
        if after_id.is_some() && page.query.after.is_none() {
            Box::pin(self.require_the_empty_key(bucket)).await?;
            page.query.after = Some(String::new());
        }
        self.confirm_if_past_the_prefix(bucket, &page.query).await?;
        let listing = match parameter(parts, "x-exact-key").as_deref() {
            None => self.coordinator.registers.list_versions(bucket, &page.query, after_id).await,
            Some("true") => {
                self.coordinator.registers.list_versions_of_one(bucket, &page.query, after_id).await
            }
            Some(_) => return Err(s3_error!(InvalidArgument, "x-exact-key can only be true")),
        };
        // Only now, as the listing may be how this node has learned that the bucket has versions.
        let has_versions = self.versioning_now(bucket).has_versions();
        if has_versions {
            permit.require(&self.coordinator, bucket, Right::Read, "list versions").await?;
        }
        let listing = listing.or_s3_error()?;
        // A page may end with a common prefix, which has no version to go on from.
        let last = listing.entries.last().filter(|(key, _)| Some(key) == listing.next.as_ref());
        let next_id = last.filter(|_| has_versions).map_or(VersionId::Null, |(_, it)| it.marker());
        let output = ListObjectVersionsOutput {
            common_prefixes: page.prefixes(&listing),
            key_marker: page.write(page.query.after.as_deref().unwrap_or_default()),
            version_id_marker: Some(after_id.map(|id| id.to_string()).unwrap_or_default()),
            next_key_marker: page.write_if_any(&next_marker(&listing)),
            next_version_id_marker: listing.next.is_some().then(|| next_id.to_string()),
            is_truncated: Some(listing.next.is_some()),
            name: Some(bucket.name.clone()),
            max_keys: Some(page.query.limit as i32),
            delimiter: page.write_if_any(&page.query.delimiter),
            prefix: page.write(&page.query.prefix),
            encoding_type: page.encoding.clone(),
            ..Default::default()
        };
        Ok(xml_answer("ListVersionsResult", |xml| {
            output.serialize_content(xml)?;
            listing.entries.iter().try_for_each(|(key, it)| write_entry(xml, page.write(key), it))
        }))
    }

    /// Release 0.2.0 could store it. A client that goes on from such an entry, and not from the page's
    /// own markers, sends no `key-marker`.
    async fn require_the_empty_key(&self, bucket: &Bucket) -> S3Result<()> {
        match self
            .coordinator
            .registers
            .get_ignoring_tags(bucket, "", ByteRange::Nothing.into())
            .await
        {
            Err(Error::NoSuchKey) => {
                Err(s3_error!(InvalidArgument, "a version-id-marker needs a key-marker"))
            }
            Err(Error::DeleteMarker { .. }) => Ok(()),
            found => found.map(drop).or_s3_error(),
        }
    }
}

/// The page, and the version of its `key-marker` after which it begins.
fn read_query(parts: &Parts) -> S3Result<(Page, Option<VersionId>)> {
    let get = |name| parameter(parts, name).map(String::from);
    let size = get("max-keys").map(|it| it.parse()).transpose();
    let size = size.map_err(|_| s3_error!(InvalidArgument, "max-keys must be a number"))?;
    let (after, encoding) = (get("key-marker"), get("encoding-type").map(Into::into));
    let page = Page::new(get("prefix"), get("delimiter"), after, size, encoding, &parts.headers)?;
    let after_id = get("version-id-marker").filter(|it| !it.is_empty()).map(|it| it.parse());
    Ok((page, after_id.transpose().or_s3_error()?))
}

fn write_entry(
    xml: &mut Serializer<&mut Vec<u8>>,
    key: Option<String>,
    ListedVersion { info, is_latest }: &ListedVersion,
) -> SerResult {
    let (version_id, is_latest) = (Some(info.version_id.to_string()), Some(*is_latest));
    let (last_modified, owner) =
        (Some(text::timestamp(info.attributes.modified_ms)), Some(owner()));
    if info.is_marker() {
        let marker = DeleteMarkerEntry { key, version_id, is_latest, last_modified, owner };
        return xml.content("DeleteMarker", &marker);
    }
    let version = ObjectVersion {
        key,
        version_id,
        is_latest,
        last_modified,
        owner,
        size: Some(info.content_bytes() as i64),
        e_tag: Some(text::etag(&info.attributes)),
        storage_class: Some(ObjectVersionStorageClass::from_static(StorageClass::STANDARD)),
        ..Default::default()
    };
    xml.content("Version", &version)
}
