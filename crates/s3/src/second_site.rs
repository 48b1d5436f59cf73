//! What the front door asks of whoever keeps second sites, and how that reads the objects to send.

use std::ops::Range;
use std::sync::Arc;

use cairn_cluster::{Address, ByteRange, Coordinator, ObjectInfo};
use cairn_map::{Bucket, FeedRules, TagSet};
use futures::TryFutureExt;
use hyper::HeaderMap;
use hyper::header::{CONTENT_LENGTH, ETAG};
use s3s::S3Result;
use s3s::dto::ReplicationConfiguration;

use crate::encryption::Object;
use crate::encryption::request::announce;
use crate::error::at_address;
use crate::metadata::{ObjectRecord, Record, tags_of};
use crate::{object_lock, text};

/// Knows the targets that are S3 stores, and what they have been sent.
#[async_trait::async_trait]
pub trait SecondSites: Send + Sync {
    /// What `bucket` is to keep of a configuration, if that can be served whole.
    async fn accept(&self, bucket: &Bucket, asked: ReplicationConfiguration)
    -> S3Result<FeedRules>;

    /// That configuration again.
    fn show(&self, rules: &FeedRules) -> S3Result<ReplicationConfiguration>;

    /// Whether the target of this name is one.
    fn includes(&self, target: &str) -> bool;

    /// Whether all of them that are owed a version are known to have it. `None` if none is owed it. If it
    /// `may_ask` them, a later call knows more. It never waits.
    fn have(&self, bucket: &Bucket, name: &str, info: &ObjectInfo, may_ask: bool) -> Option<bool>;
}

/// A version, as its bucket's owner would get it.
pub struct Original {
    /// Those of a get of all of it.
    pub headers: HeaderMap,
    /// Its tags.
    pub tags: TagSet,
    /// Where each of its parts lies, if it has any.
    pub parts: Vec<Range<u64>>,
    /// For its bytes.
    pub object: Object,
}

impl Original {
    /// No right is checked: a rule of the bucket must cover it.
    pub async fn open(
        coordinator: &Arc<Coordinator>,
        bucket: &Bucket,
        address: Address<'_>,
        range: ByteRange,
    ) -> S3Result<Self> {
        let get = |range: ByteRange| {
            let got = coordinator.get_with_tags(bucket, address, range.into());
            got.map_err(move |error| at_address(error, address))
        };
        let (object, apart) = Object::open(bucket, range, get).await?;
        let ((record, annex), info) =
            (ObjectRecord::decode_with_annex(&object.metadata)?, object.info);
        let mut headers = HeaderMap::new();
        headers.insert(ETAG, text::etag_header(&info.attributes));
        headers.insert(CONTENT_LENGTH, info.content_bytes().into());
        record.headers.add_to(&mut headers)?;
        record.checksum.inspect(|it| it.add_to(&mut headers));
        object_lock::add_to(&mut headers, info.lock());
        announce(object.envelope(), &HeaderMap::new(), &mut headers);
        let sizes = annex.layout.sizes(info.attributes.parts, info.content_bytes());
        let sizes = sizes.filter(|_| info.attributes.parts > 0).into_iter().flatten();
        let parts = sizes.scan(0, |end, size| Some(std::mem::replace(end, *end + size)..*end));
        let tags = tags_of(&object.metadata, apart)?.into_map();
        Ok(Self { headers, tags, parts: parts.collect(), object })
    }

    /// Whether only its client has its key.
    pub fn is_unreadable(&self) -> bool {
        self.object.envelope().is_some_and(|it| it.is_customers())
    }
}
