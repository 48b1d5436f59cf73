//! What the front door counts.

use std::time::Duration;

use hyper::StatusCode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Registry, Unit};

use crate::guard::{OPERATIONS, Operation};

/// A 501 refuses a feature that Cairn lacks. Any client can cause it, so it is kept apart from failures.
const STATUS_CLASSES: [&str; 5] = ["2xx", "3xx", "4xx", "5xx", "501"];

type Labels<const N: usize> = [(&'static str, &'static str); N];

/// Handles on every series, looked up once so that a request hashes no labels.
pub struct Metrics {
    /// In the order of [`OPERATIONS`], and then one for requests that named none.
    by_operation: Vec<Series>,
    pub failed_authentications: Counter,
    pub refused_changes: Counter,
    pub shed_requests: Counter,
    pub limited_requests: Counter,
    pub yielded_requests: Counter,
    pub dropped_log_lines: Counter,
    pub received_bytes: Counter,
    pub sent_bytes: Counter,
}

struct Series {
    by_status: [Counter; STATUS_CLASSES.len()],
    duration: Histogram,
}

impl Metrics {
    /// Adds the series to `registry`.
    pub fn register(registry: &mut Registry) -> Self {
        let requests = Family::<Labels<2>, Counter>::default();
        let durations = Family::<Labels<1>, Histogram>::new_with_constructor(|| {
            Histogram::new(exponential_buckets(0.000_25, 2.0, 17))
        });
        let names = OPERATIONS.iter().map(|operation| operation.name).chain(["Unknown"]);
        let by_operation = names.map(|name| Series {
            by_status: STATUS_CLASSES.map(|class| {
                requests.get_or_create_owned(&[("operation", name), ("status", class)])
            }),
            duration: durations.get_or_create_owned(&[("operation", name)]),
        });

        let metrics = Self {
            by_operation: by_operation.collect(),
            failed_authentications: Counter::default(),
            refused_changes: Counter::default(),
            shed_requests: Counter::default(),
            limited_requests: Counter::default(),
            yielded_requests: Counter::default(),
            dropped_log_lines: Counter::default(),
            received_bytes: Counter::default(),
            sent_bytes: Counter::default(),
        };
        let registry = registry.sub_registry_with_prefix("s3");
        registry.register("requests", "Requests answered", requests);
        let help = "Time from the head of a request to the head of its answer";
        registry.register_with_unit("request_duration", help, Unit::Seconds, durations);
        let help = "Requests with a wrong signature, and forms that broke their policy";
        registry.register("failed_authentications", help, metrics.failed_authentications.clone());
        let help = "Changes of buckets that were refused, as their key had used up its share";
        registry.register("refused_changes", help, metrics.refused_changes.clone());
        let help = "Requests that admission control refused. They are not among the others";
        registry.register("shed_requests", help, metrics.shed_requests.clone());
        let help = "Requests that were delayed or refused, as their key was over its limit";
        registry.register("limited_requests", help, metrics.limited_requests.clone());
        let help = "Requests that were delayed or refused, as their key was flooding the node";
        registry.register("yielded_requests", help, metrics.yielded_requests.clone());
        let help = "Requests that the access log lacks, as its disk was full or too slow";
        registry.register("dropped_log_lines", help, metrics.dropped_log_lines.clone());
        let (received, sent) = (metrics.received_bytes.clone(), metrics.sent_bytes.clone());
        registry.register_with_unit(
            "received",
            "Of objects and parts stored",
            Unit::Bytes,
            received,
        );
        registry.register_with_unit("sent", "Of objects handed to clients", Unit::Bytes, sent);
        metrics
    }

    /// Counts one answer.
    pub fn answered(&self, operation: Option<&Operation>, status: StatusCode, took: Duration) {
        let index = operation.and_then(|operation| OPERATIONS.element_offset(operation));
        let series = &self.by_operation[index.unwrap_or(OPERATIONS.len())];
        let class = match status {
            StatusCode::NOT_IMPLEMENTED => STATUS_CLASSES.len() - 1,
            _ => usize::from(status.as_u16() / 100).clamp(2, 5) - 2,
        };
        series.by_status[class].inc();
        series.duration.observe(took.as_secs_f64());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feature_that_is_not_implemented_is_no_failure() {
        let (mut registry, mut page) = (Registry::default(), String::new());
        let metrics = Metrics::register(&mut registry);
        for status in [501, 501, 503] {
            metrics.answered(None, StatusCode::from_u16(status).unwrap(), Duration::ZERO);
        }
        prometheus_client::encoding::text::encode(&mut page, &registry).unwrap();
        assert!(page.contains("{operation=\"Unknown\",status=\"5xx\"} 1\n"));
        assert!(page.contains("{operation=\"Unknown\",status=\"501\"} 2\n"));
    }
}
