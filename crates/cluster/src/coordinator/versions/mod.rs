//! Objects with more than one version. So far only the signatures.

use std::sync::Arc;

use cairn_map::Bucket;

use crate::{
    Condition, Coordinator, Deletion, Error, ListQuery, ListedVersion, Listing, VersionId,
};

impl Coordinator {
    /// Deletes one version for good.
    pub async fn delete_version(
        self: &Arc<Self>,
        _: &Bucket,
        _: &str,
        _: VersionId,
        _: Option<&Condition<'_>>,
    ) -> Result<Option<Deletion>, Error> {
        Err(Error::Unavailable)
    }

    /// One page of a bucket's versions.
    pub async fn list_versions(
        self: &Arc<Self>,
        _: &Bucket,
        _: &ListQuery,
        _: Option<VersionId>,
    ) -> Result<Listing<ListedVersion>, Error> {
        Err(Error::Unavailable)
    }
}
