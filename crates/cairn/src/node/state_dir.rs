//! A warning if `state_dir` is too slow. Each put waits for a flush there.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

/// A sector that is written again waits a whole turn of a hard disk, which is 4 ms at 15,000 rpm.
const HARD_DISK_FLUSH: Duration = Duration::from_millis(4);
const FLUSHES: u8 = 9;

/// Blocks for a few flushes. If `folder` cannot be written, its real files will say so.
pub fn warn_if_slow(folder: &Path) {
    let path = folder.join("flush-test");
    let times = time_flushes(&path);
    std::fs::remove_file(path).ok();
    if let Some(flush) = times.ok().and_then(slow_median) {
        tracing::warn!(
            ?flush,
            "`state_dir` flushes as slowly as a hard disk, and each put waits for that; move {} to flash",
            folder.display()
        );
    }
}

fn time_flushes(path: &Path) -> io::Result<Vec<Duration>> {
    let file = File::create(path)?;
    let time = |nth| {
        let began = Instant::now();
        file.write_all_at(&[nth], 0)?;
        file.sync_data().map(|()| began.elapsed())
    };
    (0..FLUSHES).map(time).collect()
}

fn slow_median(mut times: Vec<Duration>) -> Option<Duration> {
    times.sort();
    times.get(times.len() / 2).copied().filter(|&median| median >= HARD_DISK_FLUSH)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hard_disk_is_warned_of_and_flash_with_a_few_slow_flushes_is_not() {
        let median = |ms: [u64; 5]| slow_median(ms.map(Duration::from_millis).into());
        assert_eq!(median([30, 8, 1, 9, 8]), Some(Duration::from_millis(8)));
        assert_eq!(median([30, 1, 50, 0, 1]), None);
    }
}
