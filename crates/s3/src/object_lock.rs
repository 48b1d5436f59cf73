//! Object Lock in S3's headers and XML.

use std::time::{Duration, SystemTime};

use cairn_cluster::{Bypass, ObjectLock, Retention};
use cairn_map::{BucketLock, RetentionMode, RetentionPeriod};
use hyper::HeaderMap;
use hyper::header::HeaderValue;
use s3s::dto::*;
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use time::OffsetDateTime;

use crate::error::unlisted;
use crate::text;

pub const MODE: &str = "x-amz-object-lock-mode";
pub const UNTIL: &str = "x-amz-object-lock-retain-until-date";
pub const LEGAL_HOLD: &str = "x-amz-object-lock-legal-hold";
pub const BYPASS: &str = "x-amz-bypass-governance-retention";
pub const LIFT_HOLD: &str = "x-cairn-lift-legal-hold";
pub const ENABLE: &str = "x-amz-bucket-object-lock-enabled";

/// S3's limits on a default retention.
const MAX_DAYS: i32 = 36_500;
const MAX_YEARS: i32 = 100;

/// The lock that a request wants its new object to have.
pub fn in_headers(headers: &HeaderMap) -> S3Result<ObjectLock> {
    const CODE: S3ErrorCode = S3ErrorCode::InvalidArgument;
    let parse = |text| Timestamp::parse(TimestampFormat::DateTime, text);
    let until = text::header(headers, UNTIL).map(parse).transpose();
    let until =
        until.map_err(|_| s3_error!(InvalidArgument, "write {UNTIL} like 2040-01-31T00:00:00Z"))?;
    Ok(ObjectLock {
        retention: retention(text::header(headers, MODE), until, CODE)?,
        legal_hold: text::header(headers, LEGAL_HOLD).map(|it| hold_named(it, CODE)).transpose()?,
    })
}

/// Describes `lock` in the answer to a get or a head.
pub fn add_to(headers: &mut HeaderMap, lock: ObjectLock) {
    if let Some(retention) = lock.retention {
        let mut until = Vec::new();
        end_of(retention)
            .format(TimestampFormat::DateTime, &mut until)
            .expect("its year has 4 digits");
        headers.insert(UNTIL, until.try_into().expect("a date is plain text"));
        headers.insert(MODE, HeaderValue::from_static(name_of_mode(retention.mode)));
    }
    if let Some(is_on) = lock.legal_hold {
        headers.insert(LEGAL_HOLD, HeaderValue::from_static(name_of_hold(is_on)));
    }
}

/// What a request asks to pass. A malformed value passes nothing.
pub fn bypass_in(headers: &HeaderMap) -> Bypass {
    let [governance, legal_hold] =
        [BYPASS, LIFT_HOLD].map(|it| is_set(headers, it).unwrap_or(false));
    Bypass { governance, legal_hold }
}

/// Reads a header that is true or false.
pub fn is_set(headers: &HeaderMap, name: &str) -> S3Result<bool> {
    let value = text::header(headers, name).map(|it| it.to_ascii_lowercase().parse());
    value.unwrap_or(Ok(false)).map_err(|_| s3_error!(InvalidArgument, "{name} is true or false"))
}

/// An empty document asks for no retention.
pub fn retention_in(xml: ObjectLockRetention) -> S3Result<Option<Retention>> {
    let mode = xml.mode.as_ref().map(ObjectLockRetentionMode::as_str);
    retention(mode, xml.retain_until_date, S3ErrorCode::MalformedXML)
}

pub fn retention_as_xml(retention: Retention) -> ObjectLockRetention {
    ObjectLockRetention {
        mode: Some(mode_as_xml(retention.mode)),
        retain_until_date: Some(end_of(retention)),
    }
}

pub fn hold_in(xml: ObjectLockLegalHold) -> S3Result<bool> {
    hold_named(xml.status.as_ref().map_or("", |it| it.as_str()), S3ErrorCode::MalformedXML)
}

pub fn hold_as_xml(is_on: bool) -> ObjectLockLegalHold {
    ObjectLockLegalHold {
        status: Some(ObjectLockLegalHoldStatus::from_static(name_of_hold(is_on))),
    }
}

pub fn bucket_lock_in(xml: ObjectLockConfiguration) -> S3Result<BucketLock> {
    if xml.object_lock_enabled.is_none_or(|it| it.as_str() != ObjectLockEnabled::ENABLED) {
        return Err(s3_error!(
            MalformedXML,
            "ObjectLockEnabled must be Enabled; a lock cannot be turned off"
        ));
    }
    let Some(rule) = xml.rule else { return Ok(BucketLock::default()) };
    let DefaultRetention { mode, days, years } = rule.default_retention.unwrap_or_default();
    let mode = mode_named(mode.as_ref().map_or("", |it| it.as_str()), S3ErrorCode::MalformedXML)?;
    let period = match (days, years) {
        (Some(days @ 1..=MAX_DAYS), None) => RetentionPeriod::Days(days as u16),
        (None, Some(years @ 1..=MAX_YEARS)) => RetentionPeriod::Years(years as u16),
        (Some(_), None) | (None, Some(_)) => {
            let message = "a default retention is 1 to 36500 days, or 1 to 100 years";
            return Err(unlisted(
                hyper::StatusCode::BAD_REQUEST,
                "InvalidRetentionPeriod",
                message,
            ));
        }
        _ => return Err(s3_error!(MalformedXML, "a default retention has either Days or Years")),
    };
    Ok(BucketLock { default_retention: Some((mode, period)) })
}

pub fn bucket_lock_as_xml(lock: BucketLock) -> ObjectLockConfiguration {
    let rule = lock.default_retention.map(|(mode, period)| {
        let (days, years) = match period {
            RetentionPeriod::Days(days) => (Some(days.into()), None),
            RetentionPeriod::Years(years) => (None, Some(years.into())),
        };
        let mode = Some(mode_as_xml(mode));
        ObjectLockRule { default_retention: Some(DefaultRetention { mode, days, years }) }
    });
    let object_lock_enabled = Some(ObjectLockEnabled::from_static(ObjectLockEnabled::ENABLED));
    ObjectLockConfiguration { object_lock_enabled, rule }
}

/// `code` is for one that is malformed.
fn retention(
    mode: Option<&str>,
    until: Option<Timestamp>,
    code: S3ErrorCode,
) -> S3Result<Option<Retention>> {
    let (mode, until) = match (mode, until) {
        (None, None) => return Ok(None),
        (Some(mode), Some(until)) => (mode_named(mode, code)?, OffsetDateTime::from(until)),
        _ => return Err(S3Error::with_message(code, "a retention needs both a mode and a date")),
    };
    let until_ms = u64::try_from(until.unix_timestamp_nanos() / 1_000_000).unwrap_or(0);
    if until <= OffsetDateTime::now_utc() || until_ms > Retention::LATEST_MS {
        return Err(s3_error!(
            InvalidArgument,
            "a retention must end in the future, and by the year 9999"
        ));
    }
    Ok(Some(Retention { mode, until_ms }))
}

fn end_of(retention: Retention) -> Timestamp {
    (SystemTime::UNIX_EPOCH + Duration::from_millis(retention.until_ms)).into()
}

fn name_of_mode(mode: RetentionMode) -> &'static str {
    match mode {
        RetentionMode::Governance => ObjectLockRetentionMode::GOVERNANCE,
        RetentionMode::Compliance => ObjectLockRetentionMode::COMPLIANCE,
    }
}

fn mode_as_xml(mode: RetentionMode) -> ObjectLockRetentionMode {
    ObjectLockRetentionMode::from_static(name_of_mode(mode))
}

fn mode_named(name: &str, code: S3ErrorCode) -> S3Result<RetentionMode> {
    let mut modes = [RetentionMode::Governance, RetentionMode::Compliance].into_iter();
    let found = modes.find(|&it| name_of_mode(it) == name);
    found.ok_or_else(|| S3Error::with_message(code, "the mode is GOVERNANCE or COMPLIANCE"))
}

fn name_of_hold(is_on: bool) -> &'static str {
    if is_on { ObjectLockLegalHoldStatus::ON } else { ObjectLockLegalHoldStatus::OFF }
}

fn hold_named(name: &str, code: S3ErrorCode) -> S3Result<bool> {
    let found = [true, false].into_iter().find(|&it| name_of_hold(it) == name);
    found.ok_or_else(|| S3Error::with_message(code, "a legal hold is ON or OFF"))
}
