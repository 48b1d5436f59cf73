//! A statement's conditions, and the facts about a request that they test.

use std::borrow::Cow;

use hyper::HeaderMap;
use hyper::header::{HeaderValue, REFERER};
use serde::{Deserialize, Serialize};

use super::is_like;
use crate::guard::now_s;
use crate::guard::usage::{Subject, Usage};
use crate::{object_lock, text};

/// No browser sends a longer `Referer`, and to match one would be costly. It counts as left out.
const MAX_VALUE_BYTES: usize = 4096;
const ENCRYPTION_HEADERS: [&str; 3] = [
    "x-amz-server-side-encryption",
    "x-amz-server-side-encryption-aws-kms-key-id",
    "x-amz-server-side-encryption-customer-algorithm",
];
/// What a proxy is taken to have spoken, if it does not say.
const OLDEST_TLS: f64 = 1.0;

#[derive(Clone, Copy, PartialEq)]
enum Fact {
    Prefix,
    Referer,
    SecureTransport,
    TlsVersion,
    RetentionDays,
    /// The value of this header.
    Encryption(&'static str),
}

#[derive(Clone, Copy, PartialEq)]
enum Operator {
    Equals,
    Like,
    Bool,
    Null,
    Less,
    Greater,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "OnPrefix", from = "OnPrefix")]
pub struct Condition {
    fact: Fact,
    operator: Operator,
    /// Whether it holds just when the operator does not, and so when the fact is missing too.
    is_negated: bool,
    /// Any of them will do.
    pub values: Vec<String>,
}

/// All that a token can hold.
type OnPrefix = (Comparison, Vec<String>);

#[derive(Serialize, Deserialize)]
enum Comparison {
    StringEquals,
    StringLike,
}

impl From<OnPrefix> for Condition {
    fn from((comparison, values): OnPrefix) -> Self {
        let operator = match comparison {
            Comparison::StringEquals => Operator::Equals,
            Comparison::StringLike => Operator::Like,
        };
        Self { fact: Fact::Prefix, operator, is_negated: false, values }
    }
}

impl From<Condition> for OnPrefix {
    fn from(condition: Condition) -> Self {
        assert!(condition.fits_a_token(), "a session's policy has been checked");
        let is_like = condition.operator == Operator::Like;
        (if is_like { Comparison::StringLike } else { Comparison::StringEquals }, condition.values)
    }
}

impl Condition {
    pub fn new(operator: &str, key: &str, mut values: Vec<String>) -> Result<Self, String> {
        let unknown = || format!("the condition {operator:?} on {key:?} is not implemented");
        let fact = match key.to_ascii_lowercase().as_str() {
            "s3:prefix" => Fact::Prefix,
            "aws:referer" => Fact::Referer,
            "aws:securetransport" => Fact::SecureTransport,
            "s3:tlsversion" => Fact::TlsVersion,
            "s3:object-lock-remaining-retention-days" => Fact::RetentionDays,
            other => {
                let header =
                    ENCRYPTION_HEADERS.into_iter().find(|it| other.strip_prefix("s3:") == Some(it));
                Fact::Encryption(header.ok_or_else(unknown)?)
            }
        };
        let is_text = matches!(fact, Fact::Prefix | Fact::Referer | Fact::Encryption(_));
        let is_number = matches!(fact, Fact::TlsVersion | Fact::RetentionDays);
        let (operator, is_negated) = match operator {
            "StringEquals" | "StringNotEquals" if is_text => {
                (Operator::Equals, operator.contains("Not"))
            }
            "StringLike" | "StringNotLike" if is_text => (Operator::Like, operator.contains("Not")),
            // A listing with no prefix has an empty one.
            "Null" if is_text && fact != Fact::Prefix => (Operator::Null, false),
            "Bool" if fact == Fact::SecureTransport => (Operator::Bool, false),
            "NumericLessThan" if is_number => (Operator::Less, false),
            "NumericGreaterThan" if is_number => (Operator::Greater, false),
            _ => return Err(unknown()),
        };
        for value in &mut values {
            let (is_well_formed, expected) = match operator {
                Operator::Equals | Operator::Like => continue,
                Operator::Bool | Operator::Null => {
                    value.make_ascii_lowercase();
                    (value.parse::<bool>().is_ok(), "true or false")
                }
                Operator::Less | Operator::Greater => {
                    (value.parse().is_ok_and(f64::is_finite), "a number")
                }
            };
            if !is_well_formed {
                return Err(format!("{key} must be compared with {expected}"));
            }
        }
        Ok(Self { fact, operator, is_negated, values })
    }

    pub fn fits_a_token(&self) -> bool {
        self.fact == Fact::Prefix && !self.is_negated
    }

    /// Whether some requests do not show its fact when they are admitted. Only a `Deny` can wait.
    pub fn may_be_put_off(&self) -> bool {
        matches!(self.fact, Fact::RetentionDays | Fact::Encryption(_))
    }

    /// Whether a request that is judged as `action` can have its fact.
    pub fn bears_on(&self, action: &str) -> bool {
        match self.fact {
            Fact::Prefix => action.starts_with("ListBucket"),
            Fact::RetentionDays => matches!(action, "PutObject" | "PutObjectRetention"),
            Fact::Encryption(_) => matches!(action, "PutObject" | "GetObject" | "GetObjectVersion"),
            Fact::Referer | Fact::SecureTransport | Fact::TlsVersion => true,
        }
    }

    pub fn holds(&self, usage: &Usage) -> bool {
        let Circumstances { tls, referer, encryption, continues_an_upload, retention_days } =
            &usage.circumstances;
        fn text_of(value: &HeaderValue) -> Cow<'_, str> {
            String::from_utf8_lossy(value.as_bytes())
        }
        let found = match (self.fact, &usage.subject) {
            (Fact::Prefix, Subject::Listing(prefix)) => Some(prefix.into()),
            (Fact::Prefix, _) => None,
            (Fact::Referer, _) => referer.as_ref().map(text_of),
            (Fact::SecureTransport, _) => Some(tls.is_some().to_string().into()),
            (Fact::TlsVersion, _) => tls.map(|it| it.to_string().into()),
            (Fact::RetentionDays, _) => retention_days.map(|it| it.to_string().into()),
            (Fact::Encryption(_), _) if *continues_an_upload => return false,
            (Fact::Encryption(name), _) => {
                encryption.iter().find(|it| it.0 == name).map(|it| text_of(&it.1))
            }
        };
        let number = |text: &str| text.parse().unwrap_or(f64::NAN);
        let mut values = self.values.iter();
        let is_met = match (self.operator, found.as_deref()) {
            (Operator::Null, found) => values.any(|it| it.parse() == Ok(found.is_none())),
            (_, None) => false,
            (Operator::Equals | Operator::Bool, Some(found)) => values.any(|it| it == found),
            (Operator::Like, Some(found)) => is_like(&self.values, found),
            (Operator::Less, Some(found)) => values.any(|it| number(found) < number(it)),
            (Operator::Greater, Some(found)) => values.any(|it| number(found) > number(it)),
        };
        is_met != self.is_negated
    }
}

/// What conditions can test of a request, beside its subject.
#[derive(Clone, Default)]
pub struct Circumstances {
    /// The version that its client spoke, if any.
    tls: Option<f64>,
    referer: Option<HeaderValue>,
    encryption: Vec<(&'static str, HeaderValue)>,
    /// Its encryption was then judged when that upload was created.
    continues_an_upload: bool,
    retention_days: Option<i64>,
}

impl Circumstances {
    /// Those of a request that came over `tls`. Only a proxy is believed about its client's.
    pub fn of_arrival(headers: &HeaderMap, tls: Option<f64>, is_from_a_proxy: bool) -> Self {
        // Whatever comes before the proxy's own word is its client's.
        let told =
            |name| headers.get_all(name).iter().next_back()?.to_str().ok()?.rsplit(',').next();
        let of_proxy = || {
            let version = told("x-forwarded-tls-version")
                .and_then(|it| it.trim().strip_prefix("TLSv")?.parse().ok());
            let is_tls = told("x-forwarded-proto")?.trim().eq_ignore_ascii_case("https");
            is_tls.then(|| version.filter(|it: &f64| it.is_finite()).unwrap_or(OLDEST_TLS))
        };
        let referer = headers.get(REFERER).filter(|it| it.len() <= MAX_VALUE_BYTES).cloned();
        Self { tls: if is_from_a_proxy { of_proxy() } else { tls }, referer, ..Self::default() }
    }

    /// The same, with what `headers` ask of the request's own object.
    pub fn asking(&self, headers: &HeaderMap, continues_an_upload: bool) -> Self {
        let sent = |name| {
            Some((name, headers.get(name).filter(|it| it.len() <= MAX_VALUE_BYTES)?.clone()))
        };
        let encryption = ENCRYPTION_HEADERS.into_iter().filter_map(sent).collect();
        let asked = Self { encryption, continues_an_upload, ..self.clone() };
        // A lock that cannot be read is refused later.
        let lock = text::header(headers, object_lock::UNTIL)
            .and_then(|_| object_lock::in_headers(headers).ok());
        match lock.and_then(|it| it.retention) {
            Some(retention) => asked.retaining_until(retention.until_ms),
            None => asked,
        }
    }

    /// The days are rounded, so that a client's "30 days from now" is neither more nor less than 30.
    pub fn retaining_until(self, until_ms: u64) -> Self {
        const DAY_S: i64 = 24 * 60 * 60;
        let left_s = (until_ms / 1000) as i64 - now_s();
        Self { retention_days: Some((left_s + DAY_S / 2) / DAY_S), ..self }
    }
}
