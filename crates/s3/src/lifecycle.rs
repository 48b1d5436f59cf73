//! A bucket's lifecycle rules as S3 writes them, and S3's limits on them.
//!
//! A rule deletes things. So one that could be read in two ways, or of which a part would have no
//! effect, is refused whole.

use std::collections::BTreeSet;
use std::time::SystemTime;

use cairn_map::{
    Day, Expiration, Filter, FilterSyntax, Lifecycle, LifecycleRule, NoncurrentExpiration,
};
use s3s::dto::{self, ExpirationStatus};
use s3s::{S3Error, S3Result, s3_error};

use crate::tags::Tags;
use crate::text;

/// S3's default for which objects are too small to change their storage class. None does here, but
/// Terraform sets this with any rules, and waits until it reads back.
pub const TRANSITION_MINIMUM: &str = "all_storage_classes_128K";

const MAX_RULES: usize = 1000;
/// Every node keeps the rules in its map.
const MAX_BYTES: usize = 128 * 1024;
const MAX_ID_CHARS: usize = 255;
const MAX_NEWER_VERSIONS: u32 = 100;
/// HTTP has no date after the year 9999.
const MAX_DAYS: u32 = 1_000_000;

/// The rules that came in XML. One with no id is given one.
pub fn from_xml(rules: Vec<dto::LifecycleRule>) -> S3Result<Lifecycle> {
    let too_many = || {
        s3_error!(
            InvalidRequest,
            "give 1 to {MAX_RULES} rules, of {MAX_BYTES} bytes in all at most"
        )
    };
    if !(1..=MAX_RULES).contains(&rules.len()) {
        return Err(too_many());
    }
    let mut ids = BTreeSet::new();
    for id in rules.iter().filter_map(|it| it.id.clone()).filter(|it| !it.is_empty()) {
        if id.chars().count() > MAX_ID_CHARS || id.contains(char::is_control) {
            return Err(s3_error!(
                InvalidArgument,
                "an ID has up to {MAX_ID_CHARS} printable characters"
            ));
        } else if let Some(id) = ids.replace(id) {
            return Err(s3_error!(InvalidArgument, "two rules have the ID {id}"));
        }
    }
    let mut unused_ids = (1..).map(|nth| format!("rule-{nth}")).filter(|it| !ids.contains(it));
    let read = (1..).zip(rules).map(|(nth, mut xml): (usize, _)| {
        let id = xml.id.take().filter(|it| !it.is_empty()).or_else(|| unused_ids.next());
        rule(id.unwrap_or_default(), xml).map_err(|mut error| {
            let reason = error.message().unwrap_or_default();
            error.set_message(format!("rule {nth}: {reason}; nothing was changed"));
            error
        })
    });
    let rules = Lifecycle(read.collect::<S3Result<_>>()?);
    if rules.size_bytes() > MAX_BYTES { Err(too_many()) } else { Ok(rules) }
}

fn rule(id: String, xml: dto::LifecycleRule) -> S3Result<LifecycleRule> {
    if xml.transitions.is_some() || xml.noncurrent_version_transitions.is_some() {
        return Err(s3_error!(
            NotImplemented,
            "there is only one storage class, so leave transitions out"
        ));
    }
    let is_disabled = match xml.status.as_str() {
        ExpirationStatus::ENABLED => false,
        ExpirationStatus::DISABLED => true,
        _ => return Err(s3_error!(MalformedXML, "the Status must be Enabled or Disabled")),
    };
    let filter = filter(xml.prefix, xml.filter)?;
    let current = xml.expiration.map(expiration).transpose()?;
    let noncurrent = xml.noncurrent_version_expiration.map(noncurrent).transpose()?;
    let upload_days = xml.abort_incomplete_multipart_upload.map(|it| it.days_after_initiation);
    let upload_days =
        upload_days.map(|it| count("DaysAfterInitiation", it, MAX_DAYS)).transpose()?;
    let is_for_objects =
        !filter.tags.is_empty() || filter.above_bytes.or(filter.below_bytes).is_some();
    if current.is_none() && noncurrent.is_none() && upload_days.is_none() {
        return Err(s3_error!(InvalidRequest, "say what is to expire"));
    } else if is_for_objects
        && (upload_days.is_some() || current == Some(Expiration::LoneMarkers(true)))
    {
        return Err(s3_error!(
            InvalidRequest,
            "uploads and delete markers cannot be filtered by size or tag, so give them their own rule"
        ));
    }
    Ok(LifecycleRule { id, is_disabled, filter, current, noncurrent, upload_days })
}

fn filter(bare: Option<String>, xml: Option<dto::LifecycleRuleFilter>) -> S3Result<Filter> {
    let (mut syntax, all) = match (bare, xml) {
        // SDKs leave out a field that they do not know, so this may be a slip for a filter.
        (None, None) => return Err(lacks_a_filter()),
        (prefix, None) => {
            (FilterSyntax::Bare, dto::LifecycleRuleAndOperator { prefix, ..Default::default() })
        }
        (Some(prefix), Some(_)) if !prefix.is_empty() => {
            return Err(s3_error!(MalformedXML, "put the Prefix inside the Filter"));
        }
        (_, Some(mut xml)) => match xml.and.take() {
            Some(all) if xml == Default::default() => (FilterSyntax::And, all),
            Some(_) => return Err(s3_error!(MalformedXML, "put every condition inside the And")),
            None => (
                FilterSyntax::Single,
                dto::LifecycleRuleAndOperator {
                    object_size_greater_than: xml.object_size_greater_than,
                    object_size_less_than: xml.object_size_less_than,
                    prefix: xml.prefix,
                    tags: xml.tag.map(|it| vec![it]),
                },
            ),
        },
    };
    let size = |bytes: Option<i64>| {
        let negative = |_| s3_error!(InvalidArgument, "a size cannot be negative");
        bytes.map(u64::try_from).transpose().map_err(negative)
    };
    let (prefix, tags) = (all.prefix, Tags::from_set(all.tags.unwrap_or_default())?.into_map());
    let (above_bytes, below_bytes) =
        (size(all.object_size_greater_than)?, size(all.object_size_less_than)?);
    if below_bytes.is_some_and(|it| it <= above_bytes.unwrap_or(0)) {
        return Err(s3_error!(
            InvalidArgument,
            "ObjectSizeLessThan must be above ObjectSizeGreaterThan, and above 0"
        ));
    } else if prefix.as_ref().is_some_and(|it| it.len() > cairn_cluster::MAX_KEY_BYTES) {
        return Err(s3_error!(InvalidArgument, "the Prefix is longer than any key"));
    }
    match prefix.iter().len() + tags.len() + above_bytes.iter().len() + below_bytes.iter().len() {
        0 if syntax == FilterSyntax::And => return Err(lacks_a_filter()),
        0 | 1 => {}
        _ => syntax = FilterSyntax::And,
    }
    Ok(Filter { prefix, tags, above_bytes, below_bytes, syntax })
}

fn lacks_a_filter() -> S3Error {
    s3_error!(MalformedXML, "give a Filter with its conditions; an empty Filter means every object")
}

fn expiration(xml: dto::LifecycleExpiration) -> S3Result<Expiration> {
    match (xml.days, xml.date, xml.expired_object_delete_marker) {
        (days @ Some(_), None, None | Some(false)) => {
            count("Days", days, MAX_DAYS).map(Expiration::Days)
        }
        (None, Some(date), None | Some(false)) => {
            let since_1970 = SystemTime::from(time::OffsetDateTime::from(date))
                .duration_since(SystemTime::UNIX_EPOCH);
            let midnight = since_1970.ok().filter(|it| it.as_nanos() % Day::REAL.0.as_nanos() == 0);
            match midnight.map(|it| it.as_millis() as u64) {
                // An offset from UTC can name a later one, which no answer could show.
                Some(date_ms @ ..=cairn_cluster::LAST_DATE_MS) => Ok(Expiration::Date(date_ms)),
                _ => Err(s3_error!(
                    InvalidArgument,
                    "the Date must be a midnight in UTC, from 1970 to 9999"
                )),
            }
        }
        (None, None, Some(expire)) => Ok(Expiration::LoneMarkers(expire)),
        _ => Err(s3_error!(
            MalformedXML,
            "an Expiration has one of Days, Date and ExpiredObjectDeleteMarker"
        )),
    }
}

fn noncurrent(xml: dto::NoncurrentVersionExpiration) -> S3Result<NoncurrentExpiration> {
    let newer_versions = match xml.newer_noncurrent_versions {
        None | Some(0) => 0,
        some => count("NewerNoncurrentVersions", some, MAX_NEWER_VERSIONS)?,
    };
    Ok(NoncurrentExpiration {
        days: count("NoncurrentDays", xml.noncurrent_days, MAX_DAYS)?,
        newer_versions,
    })
}

fn count(name: &str, given: Option<i32>, most: u32) -> S3Result<u32> {
    let count = given.and_then(|it| u32::try_from(it).ok()).filter(|it| (1..=most).contains(it));
    count.ok_or_else(|| s3_error!(InvalidArgument, "{name} must be from 1 to {most}"))
}

/// For an answer.
pub fn to_xml(rule: &LifecycleRule) -> dto::LifecycleRule {
    let (prefix, filter) = filter_to_xml(rule.filter.clone());
    let status =
        if rule.is_disabled { ExpirationStatus::DISABLED } else { ExpirationStatus::ENABLED };
    let expiration = rule.current.map(|current| {
        let mut xml = dto::LifecycleExpiration::default();
        match current {
            Expiration::Days(days) => xml.days = Some(days as i32),
            Expiration::Date(date_ms) => xml.date = Some(text::timestamp(date_ms)),
            Expiration::LoneMarkers(expire) => xml.expired_object_delete_marker = Some(expire),
        }
        xml
    });
    dto::LifecycleRule {
        id: Some(rule.id.clone()),
        status: ExpirationStatus::from_static(status),
        prefix,
        filter,
        expiration,
        noncurrent_version_expiration: rule.noncurrent.map(|it| dto::NoncurrentVersionExpiration {
            newer_noncurrent_versions: Some(it.newer_versions as i32).filter(|&it| it > 0),
            noncurrent_days: Some(it.days as i32),
        }),
        abort_incomplete_multipart_upload: rule.upload_days.map(|days| {
            dto::AbortIncompleteMultipartUpload { days_after_initiation: Some(days as i32) }
        }),
        transitions: None,
        noncurrent_version_transitions: None,
    }
}

fn filter_to_xml(filter: Filter) -> (Option<String>, Option<dto::LifecycleRuleFilter>) {
    let Filter { prefix, tags, above_bytes, below_bytes, syntax } = filter;
    let is_for_all = prefix.is_none() && tags.is_empty() && above_bytes.or(below_bytes).is_none();
    let [object_size_greater_than, object_size_less_than] =
        [above_bytes, below_bytes].map(|it| it.map(|it| it as i64));
    let mut tags =
        tags.into_iter().map(|(key, value)| dto::Tag { key: Some(key), value: Some(value) });
    let xml = match syntax {
        // Release 0.2.0 stored rules with neither, and what is read must be fit to be put back.
        FilterSyntax::Bare => return (Some(prefix.unwrap_or_default()), None),
        FilterSyntax::And if is_for_all => dto::LifecycleRuleFilter::default(),
        FilterSyntax::Single => {
            let (and, tag) = (None, tags.next());
            dto::LifecycleRuleFilter {
                and,
                object_size_greater_than,
                object_size_less_than,
                prefix,
                tag,
            }
        }
        FilterSyntax::And => {
            let tags = Some(tags.collect());
            let all = dto::LifecycleRuleAndOperator {
                object_size_greater_than,
                object_size_less_than,
                prefix,
                tags,
            };
            dto::LifecycleRuleFilter { and: Some(all), ..Default::default() }
        }
    };
    (None, Some(xml))
}
