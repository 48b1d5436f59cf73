//! Reading and changing a bucket's lifecycle rules, and telling clients when things will expire.

use cairn_cluster::{ObjectInfo, UploadId, key};
use cairn_map::{Bucket, Day, Lifecycle, Setting};
use hyper::HeaderMap;
use s3s::dto::*;
use s3s::header::X_AMZ_EXPIRATION;
use s3s::{S3Request, S3Response, s3_error};

use super::{Answer, Operations, permit};
use crate::tags::Tags;
use crate::{lifecycle, text};

impl Operations {
    pub(super) async fn get_bucket_lifecycle_configuration(
        &self,
        request: S3Request<GetBucketLifecycleConfigurationInput>,
    ) -> Answer<GetBucketLifecycleConfigurationOutput> {
        let Lifecycle(rules) = self.settings(permit(&request.extensions)).await?.lifecycle;
        if rules.is_empty() {
            return Err(s3_error!(
                NoSuchLifecycleConfiguration,
                "the bucket has no lifecycle rules"
            ));
        }
        let rules = Some(rules.iter().map(lifecycle::to_xml).collect());
        Ok(S3Response::new(GetBucketLifecycleConfigurationOutput {
            rules,
            transition_default_minimum_object_size: Some(transition_minimum()),
        }))
    }

    pub(super) async fn put_bucket_lifecycle_configuration(
        &self,
        request: S3Request<PutBucketLifecycleConfigurationInput>,
    ) -> Answer<PutBucketLifecycleConfigurationOutput> {
        let rules = request.input.lifecycle_configuration.map(|it| it.rules).unwrap_or_default();
        let rules = lifecycle::from_xml(rules)?;
        self.configure::<()>(permit(&request.extensions), Setting::Lifecycle(rules)).await?;
        Ok(S3Response::new(PutBucketLifecycleConfigurationOutput {
            transition_default_minimum_object_size: Some(transition_minimum()),
        }))
    }

    pub(super) async fn delete_bucket_lifecycle(
        &self,
        request: S3Request<DeleteBucketLifecycleInput>,
    ) -> Answer<DeleteBucketLifecycleOutput> {
        self.configure(permit(&request.extensions), Setting::Lifecycle(Lifecycle::default())).await
    }

    /// The value of `x-amz-expiration` for a current object. Its `tags` are asked for only if they matter.
    pub(super) fn expiration(
        &self,
        bucket: &Bucket,
        name: &str,
        object: &ObjectInfo,
        tags: impl FnOnce() -> Option<Tags>,
    ) -> Option<String> {
        let level = self.coordinator.registers.node().peek_map().active_level();
        key::check_mode(name.as_bytes(), bucket.settings.versioning, level).ok()?;
        let tags = std::cell::LazyCell::new(|| tags().unwrap_or_default().into_map());
        let rules = bucket.settings.lifecycle.rules_for(name.as_bytes()).filter(|it| {
            it.filter.admits_size(object.content_bytes())
                && (it.filter.tags.is_empty() || it.filter.admits_tags(&tags))
        });
        let modified_ms = object.attributes.modified_ms;
        let dated =
            rules.filter_map(|it| Some((it.object_due_ms(modified_ms, self.day())?, &it.id)));
        let (due_ms, id) = dated.min()?;
        let date =
            httpdate::fmt_http_date(text::whole_seconds(due_ms.min(cairn_cluster::LAST_DATE_MS)));
        Some(format!(r#"expiry-date="{date}", rule-id="{}""#, text::encode_component(id)))
    }

    /// When a rule is going to abort an upload, and that rule's id.
    pub(super) fn abort_date(
        &self,
        bucket: &Bucket,
        name: &str,
        upload: UploadId,
    ) -> Option<(Timestamp, String)> {
        let rules = &bucket.settings.lifecycle;
        let (due_ms, rule) = rules.upload_due(name.as_bytes(), upload.created_ms(), self.day())?;
        Some((text::timestamp(due_ms), text::encode_component(&rule.id).into()))
    }

    fn day(&self) -> Day {
        self.coordinator.registers.node().lifecycle_day()
    }
}

fn transition_minimum() -> TransitionDefaultMinimumObjectSize {
    TransitionDefaultMinimumObjectSize::from_static(lifecycle::TRANSITION_MINIMUM)
}

pub(super) fn add_expiration(headers: &mut HeaderMap, expiration: Option<String>) {
    if let Some(text) = expiration {
        headers.insert(X_AMZ_EXPIRATION, text::header_value(text));
    }
}
