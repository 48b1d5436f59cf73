//! When a request began, by which its signature, link or form is judged.
//!
//! A proxy that buffers sends an upload's head only once the body is whole, which may be hours later.

use std::net::IpAddr;

use s3s::header::X_AMZ_COPY_SOURCE;
use time::{Duration, OffsetDateTime};

use super::operation::Input;
use super::{Guard, Head, MAX_VALIDITY_S};
use crate::text;

/// For how many seconds the proxy has had the request.
const AGE: &str = "x-forwarded-age";

impl Guard {
    /// Only an upload may be older than its head. A body must not put off a get or a copy.
    pub(super) fn start_of(&self, head: &Head, sender: IpAddr) -> OffsetDateTime {
        let is_sender = |it: &IpAddr| it.to_canonical() == sender.to_canonical();
        let is_held_back = self.config.buffering_proxies.iter().any(is_sender)
            && head.operation.is_some_and(|it| matches!(it.input, Input::Payload | Input::Form))
            && head.query.header(X_AMZ_COPY_SOURCE.as_str()).is_none();
        let told_s = || text::header(&head.parts.headers, AGE)?.parse::<f64>().ok();
        let age_s = is_held_back.then(told_s).flatten();
        let age_s = age_s.filter(|it| (0.0..=MAX_VALIDITY_S as f64).contains(it));
        OffsetDateTime::now_utc() - age_s.map_or(Duration::ZERO, Duration::seconds_f64)
    }
}
