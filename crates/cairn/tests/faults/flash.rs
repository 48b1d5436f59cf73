//! Flash caches outlast power cuts, and are damaged, deleted and resized.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use cairn_bench::Probe;
use cairn_disk::{Control, Faults};

use crate::harness::eventually;
use crate::isolation::isolated;
use crate::rig::{A, ALL, B, C, Rig};

const SIZE_BYTES: u64 = 32 << 20;
const OPTIONS: [&str; 4] = ["--flash-cache-size", "32MiB", "--set", "storage.cache_size=0B"];

fn file(rig: &Rig, node: usize) -> PathBuf {
    rig.cluster.folder().join(format!("n{}/flash-cache", node + 1))
}

/// Gets every witness, none of which may fail, until `metric` has risen on each of `nodes`.
#[track_caller]
fn get_until_more(rig: &Rig, nodes: &[usize], metric: &str) {
    let counts = || nodes.iter().map(|&node| rig.metric(node, metric)).collect::<Vec<_>>();
    let before = counts();
    eventually(metric, || {
        rig.expect(B, Probe::Get, ALL);
        let has_risen = counts().iter().zip(&before).all(|(now, before)| now > before);
        has_risen.then_some(()).ok_or_else(|| format!("{:?} after {before:?}", counts()))
    });
}

fn overwrite(path: &Path, offset: u64, bytes: &[u8]) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
}

#[test]
fn no_get_fails_or_is_wrong_when_every_flash_cache_rots_fails_hangs_or_goes() {
    isolated(|| {
        let (rig, all) = (Rig::start(&OPTIONS), [A, B, C]);
        let files = all.map(|node| file(&rig, node));
        get_until_more(&rig, &all, "cairn_flash_hits");

        let faulty = |faults| Control { faults, ..Control::default() };
        for (control, metric) in [
            (faulty(Faults { read_flip: 1.0, ..Faults::default() }), "cairn_flash_damaged_entries"),
            (faulty(Faults { failed: true, ..Faults::default() }), "cairn_flash_errors"),
            (Control { slowdown: u32::MAX, ..Control::default() }, "cairn_flash_timeouts"),
        ] {
            files.iter().for_each(|file| control.apply_to(file).unwrap());
            get_until_more(&rig, &all, metric);
            files.iter().for_each(|file| Control::default().apply_to(file).unwrap());
            get_until_more(&rig, &all, "cairn_flash_hits");
        }

        overwrite(&files[A], 0, &fs::read(&files[B]).unwrap());
        fs::File::options().write(true).open(&files[B]).unwrap().set_len(5000).unwrap();
        fs::remove_file(&files[C]).unwrap();
        eventually("the files to be made again", || {
            rig.expect(B, Probe::Get, ALL);
            let sizes = files.each_ref().map(|it| it.metadata().map_or(0, |it| it.len()));
            (sizes == [SIZE_BYTES; 3]).then_some(()).ok_or(format!("{sizes:?}"))
        });
        get_until_more(&rig, &all, "cairn_flash_hits");
        rig.finish();
    });
}

#[test]
fn a_flash_cache_is_warm_after_a_power_cut_and_can_be_resized() {
    isolated(|| {
        let mut rig = Rig::idle(&OPTIONS);
        let entries = |rig: &Rig| rig.metric(A, "cairn_flash_entries");
        // It flushes a second after it writes.
        eventually("the cache to be written", || {
            let written = || rig.metric(A, "cairn_flash_written_bytes");
            let before = written();
            std::thread::sleep(Duration::from_secs(5));
            (before > 0 && written() == before).then_some(()).ok_or(format!("{before} bytes"))
        });
        let before = entries(&rig);
        rig.kill(&[A]);
        rig.start_nodes(&[A]);
        rig.wait_until_whole();
        eventually("every entry to be found", || match entries(&rig) {
            now if now == before => Ok(()),
            now => Err(format!("{now} of {before}")),
        });
        get_until_more(&rig, &[A], "cairn_flash_hits");
        assert_eq!(rig.metric(A, "cairn_flash_damaged_entries"), 0);

        let config = fs::read_to_string(rig.cluster.config_path(A)).unwrap();
        for size_bytes in [SIZE_BYTES / 4, SIZE_BYTES * 2] {
            rig.kill(&[A]);
            let resized = config.replace(&SIZE_BYTES.to_string(), &size_bytes.to_string());
            fs::write(rig.cluster.config_path(A), resized).unwrap();
            rig.start_nodes(&[A]);
            rig.wait_until_whole();
            get_until_more(&rig, &[A], "cairn_flash_hits");
            assert_eq!(file(&rig, A).metadata().unwrap().len(), size_bytes);
        }
    });
}

#[test]
fn a_node_serves_without_a_flash_cache_that_it_cannot_make_until_it_can() {
    isolated(|| {
        let rig = Rig::idle(&[&OPTIONS[..], &["--set", "storage.flash_cache_dir=mount"]].concat());
        rig.expect(A, Probe::Get, ALL);
        assert_eq!(rig.metric(A, "cairn_flash_up"), 0);
        assert!(rig.cluster.logs().iter().any(|(_, log)| log.contains("without the flash cache")));
        fs::create_dir(rig.cluster.folder().join("n1/mount")).unwrap();
        get_until_more(&rig, &[A], "cairn_flash_hits");
    });
}
