//! The subresources that S3 has and Cairn lacks, and how S3 reads one that was never set.

use hyper::Method;
use s3s::{S3Error, s3_error};

use super::operation::{Target, selected_on};
use super::query::Query;

/// MinIO's own, which `mc watch` repeats for each kind of event. It would take a listing for none.
pub const EVENTS: &str = "events";

/// A parameter that makes a request one of S3's other operations.
pub struct Subresource {
    parameter: &'static str,
    target: Target,
    /// That operation's name, in which `*` stands for the verb that goes with the method.
    operation: &'static str,
    unset: Option<Unset>,
}

/// What S3 answers to a get of a bucket's setting that was never made.
#[derive(Clone, Copy)]
pub enum Unset {
    /// A 404 with this code.
    Missing(&'static str),
    /// A document with this root, and perhaps one element with its text.
    Default(&'static str, Option<(&'static str, &'static str)>),
    /// An empty list with this root, or a 404 for an `id`.
    List(&'static str),
}

const fn on(target: Target, parameter: &'static str, operation: &'static str) -> Subresource {
    Subresource { parameter, target, operation, unset: None }
}

const fn setting(parameter: &'static str, operation: &'static str, unset: Unset) -> Subresource {
    Subresource { unset: Some(unset), ..on(Target::Bucket, parameter, operation) }
}

#[rustfmt::skip]
static SUBRESOURCES: &[Subresource] = {
    use Target::{Bucket, Object};
    use Unset::{Default, List, Missing};
    &[
        setting("accelerate", "*BucketAccelerateConfiguration", Default("AccelerateConfiguration", None)),
        setting("analytics", "*BucketAnalyticsConfiguration", List("ListBucketAnalyticsConfigurationResult")),
        setting("intelligent-tiering", "*BucketIntelligentTieringConfiguration", List("ListBucketIntelligentTieringConfigurationsOutput")),
        setting("inventory", "*BucketInventoryConfiguration", List("ListInventoryConfigurationsResult")),
        setting("logging", "*BucketLogging", Default("BucketLoggingStatus", None)),
        setting("metrics", "*BucketMetricsConfiguration", List("ListMetricsConfigurationsResult")),
        setting("requestPayment", "*BucketRequestPayment", Default("RequestPaymentConfiguration", Some(("Payer", "BucketOwner")))),
        setting("website", "*BucketWebsite", Missing("NoSuchWebsiteConfiguration")),
        on(Bucket, "abac", "*BucketAbac"),
        on(Bucket, "default-storage-class", "*BucketDefaultStorageClass"),
        on(Bucket, EVENTS, "ListenBucketNotification"),
        on(Bucket, "metadataAnnotationTable", "UpdateBucketMetadataAnnotationTableConfiguration"),
        on(Bucket, "metadataConfiguration", "*BucketMetadataConfiguration"),
        on(Bucket, "metadataInventoryTable", "UpdateBucketMetadataInventoryTableConfiguration"),
        on(Bucket, "metadataJournalTable", "UpdateBucketMetadataJournalTableConfiguration"),
        on(Bucket, "metadataTable", "*BucketMetadataTableConfiguration"),
        on(Bucket, "session", "CreateSession"),
        on(Object, "annotation", "*ObjectAnnotation"),
        on(Object, "encryption", "UpdateObjectEncryption"),
        on(Object, "part", "*Part"),
        on(Object, "renameObject", "RenameObject"),
        on(Object, "restore", "RestoreObject"),
        on(Object, "select", "SelectObjectContent"),
        on(Object, "torrent", "*ObjectTorrent"),
    ]
};

impl Subresource {
    /// The one of `target` that has this parameter.
    pub(super) fn named(target: Target, parameter: &str) -> Option<&'static Self> {
        SUBRESOURCES.iter().find(|it| it.parameter == parameter && it.target == target)
    }

    /// The setting of a bucket that has this parameter.
    pub fn setting(parameter: &str) -> Option<(&'static Self, Unset)> {
        Self::named(Target::Bucket, parameter).and_then(|it| Some((it, it.unset?)))
    }

    /// The answer to a request that applies `method` to it.
    pub fn refusal(&self, method: &Method) -> S3Error {
        let verb = match *method {
            Method::PUT => "Put",
            Method::POST => "Create",
            Method::DELETE => "Delete",
            _ => "Get",
        };
        let operation = self.operation.replace('*', verb);
        s3_error!(NotImplemented, "{operation} is not implemented; nothing was done")
    }
}

/// The answer to a request that is for no operation that is built.
pub fn refusal(method: &Method, target: Target, query: &Query) -> S3Error {
    if let Some(subresource) = query.iter().find_map(|(name, _)| Subresource::named(target, name)) {
        return subresource.refusal(method);
    }
    let names =
        query.iter().map(|(name, _)| name).filter(|name| selected_on(name).next().is_some());
    let with = names.flat_map(|name| [" ?", name]).collect::<String>();
    let target = match target {
        Target::Service => "the service",
        Target::Bucket => "a bucket",
        Target::Object => "an object",
    };
    s3_error!(NotImplemented, "{method}{with} of {target} is not implemented; nothing was done")
}
