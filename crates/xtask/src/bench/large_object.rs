//! One client moves one object, four times the size of a cache, while others ask for thumbnails.

use anyhow::Result;

use super::Verdict;
use super::rig::{Cluster, Rig};
use super::ssd::{COPIES, SHARE_OF_DEVICE};

const OBJECT_BYTES: u64 = 1 << 30;
const THUMBNAILS: &str = "--objects 5000 --rate 5000 --warmup 0s --duration 6s";

pub fn run(rig: &Rig) -> Result<Vec<Verdict>> {
    let device = rig.device()?;
    let least_read = f64::min(1000.0, SHARE_OF_DEVICE * device.read);
    let least_upload = f64::min(500.0, SHARE_OF_DEVICE * device.write / COPIES);
    let by_fio = format!("{:.0}, {:.0}", device.read, device.write);
    let mut verdicts = vec![Verdict::figure("fio reads, and writes, MB/s", by_fio)];
    let cluster = rig.cluster("")?;
    let ways = [
        ("read", "--mix 1,0,0 --parts-at-once 4", "get", Some(least_read)),
        ("uploaded", "--filled --mix 0,0,1 --parts-at-once 4", "large_put", Some(least_upload)),
        ("uploaded a part at a time", "--filled --mix 0,0,1", "large_put", None),
        ("put in one request", "--filled --mix 0,0,1 --whole", "large_put", None),
    ];
    for (way, options, timing, least) in ways {
        verdicts.extend(transfer(&cluster, options, timing, least)?.map(|it| it.of(way)));
    }
    Ok(verdicts)
}

fn transfer(
    cluster: &Cluster,
    options: &str,
    timing: &str,
    least: Option<f64>,
) -> Result<[Verdict; 2]> {
    let large = cluster.load(&format!(
        "--size {OBJECT_BYTES} --objects 1 --seed 1 --clients 1 --warmup 0s --duration 7s {options}"
    ))?;
    let beside = cluster.measure(THUMBNAILS)?.within_limits().of("thumbnails");
    // Too few transfers end in a run for their count to give a rate.
    let rate = OBJECT_BYTES as f64 / 1e3 / large.finish()?.mean_ms(timing);
    let figure = Verdict::figure("MB/s", rate.round());
    Ok([least.map_or(figure, |least| Verdict::at_least("MB/s", rate, least)), beside])
}
