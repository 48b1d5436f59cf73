//! The metrics of the change feed. Each node has its own share of a target's backlog.

use std::fmt;

use cairn_cluster::Host;
use cairn_cluster::feed::TargetState;
use cairn_replication::Site;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};

type TargetMetric = (&'static str, MetricType, &'static str, fn(&TargetState, u64) -> u64);

#[rustfmt::skip]
const TARGET_METRICS: &[TargetMetric] = &[
    ("feed_delivered_events", Counter, "Events that a target has taken from this node", |it, _| it.delivered),
    ("feed_backlog_events", Gauge, "This node's share of those that wait for it", |it, _| it.backlog.records),
    ("feed_backlog_age_seconds", Gauge, "How long the oldest of them has", |it, now_ms| it.backlog.age_s(now_ms)),
];

pub fn encode(out: &mut DescriptorEncoder, host: &Host) -> fmt::Result {
    let help = "How long the oldest write has waited that is neither delivered nor in the backlog";
    out.encode_descriptor("feed_lag_seconds", help, None, Gauge)?
        .encode_gauge(&host.feed.lag().as_secs_f64())?;
    let (targets, now_ms) = (host.feed.targets(), host.node().env.runtime.wall_ms());
    for (name, kind, help, read) in TARGET_METRICS {
        let mut family = out.encode_descriptor(name, help, None, *kind)?;
        for (target, state) in &targets {
            let (labels, value) = ([("target", target.as_str())], read(state, now_ms));
            let mut metric = family.encode_family(&labels)?;
            match kind {
                Counter => metric.encode_counter::<NoLabelSet, _, u64>(&value, None)?,
                _ => metric.encode_gauge(&value)?,
            }
        }
    }
    let help = "How long the oldest write has waited that this node owes a second site";
    let (mut family, map) =
        (out.encode_descriptor("replication_lag_seconds", help, None, Gauge)?, host.node().map());
    for (target, state) in targets.iter().filter(|it| Site::named(&map, it.0).is_some()) {
        let lag_s = state.backlog.age_s(now_ms).max(host.feed.lag().as_secs());
        family.encode_family(&[("target", target.as_str())])?.encode_gauge(&lag_s)?;
    }
    Ok(())
}
