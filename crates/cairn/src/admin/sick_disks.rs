//! Naming the drives that still serve, but fail requests or are far slower than their like.

use cairn_disk::Pulse;

use super::api::NodeStatus;

/// A drive is slow if it takes so many times as long as the median of its kind, and long enough to matter.
const SLOW_FACTOR: f64 = 8.0;
const SLOW_MS: f64 = 10.0;
/// Fewer are one bad sector, read a few times, which repair deals with.
const MANY_ERRORS: u64 = 10;
const RECENT_S: u64 = 3600;
const NAMED_DISKS: usize = 10;

pub fn warnings(nodes: &[NodeStatus]) -> Vec<String> {
    let disks = nodes.iter().flat_map(|node| node.disks.iter().map(move |disk| (node, disk)));
    let named = disks.filter_map(|(node, disk)| {
        Some((format!("{} on {}", disk.path.display(), node.name), disk.pulse?))
    });
    judge(&Vec::from_iter(named))
}

fn judge(disks: &[(String, Pulse)]) -> Vec<String> {
    let medians = [false, true].map(|is_rotational| {
        let alike = disks.iter().filter(|(_, it)| it.is_rotational == is_rotational);
        let mut times = Vec::from_iter(alike.filter_map(|(_, it)| it.latency_ms));
        times.sort_by(f64::total_cmp);
        times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    });
    let sickness = |(name, pulse): &(String, Pulse)| {
        let Pulse { errors, requests, .. } = pulse;
        if *errors >= MANY_ERRORS && pulse.last_error_s.is_some_and(|it| it < RECENT_S) {
            return Some(format!("{name} has failed {errors} of its {requests} requests"));
        }
        let usual_ms = medians[usize::from(pulse.is_rotational)];
        let ms = pulse.latency_ms.filter(|&ms| ms >= SLOW_MS.max(usual_ms * SLOW_FACTOR))?;
        Some(format!("{name} is slow: it takes {ms:.0} ms where others take {usual_ms:.1}"))
    };
    let mut found = disks.iter().filter_map(sickness);
    let advise = |it| format!("{it}; check the drive, and `drain` it if that lasts");
    let mut warnings = Vec::from_iter(found.by_ref().take(NAMED_DISKS).map(advise));
    if let more @ 1.. = found.count() {
        warnings.push(format!("{more} more disks are slow or failing; see `cairn admin disks`"));
    }
    warnings
}

#[cfg(test)]
mod tests {
    use super::*;

    fn named_among(pulses: &[Pulse]) -> Vec<usize> {
        let disks = Vec::from_iter(pulses.iter().enumerate().map(|(at, it)| (at.to_string(), *it)));
        judge(&disks).iter().map(|it| it.split(' ').next().unwrap().parse().unwrap()).collect()
    }

    #[test]
    fn a_disk_is_slow_only_beside_its_own_kind_and_only_if_that_matters() {
        let disk =
            |is_rotational, ms| Pulse { is_rotational, latency_ms: Some(ms), ..Pulse::default() };
        let flash = [0.1, 0.1, 0.1, 5.0, 30.0].map(|ms| disk(false, ms));
        let hard = [12.0, 12.0, 40.0, 200.0].map(|ms| disk(true, ms));
        assert_eq!(named_among(&[&flash[..], &hard].concat()), [4, 8]);
    }

    #[test]
    fn a_few_errors_or_old_ones_name_no_disk() {
        let disk =
            |(errors, ago_s)| Pulse { errors, last_error_s: Some(ago_s), ..Pulse::default() };
        assert_eq!(named_among(&[(3, 0), (500, RECENT_S), (500, 5)].map(disk)), [2]);
    }
}
