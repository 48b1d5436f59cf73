//! `cairn dev` with a disk's path that is a link to a block device.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::disks::{says, wait_until_in_service};
use crate::harness::{Cluster, Signal, succeeded};

const THEIRS: &[u8] = b"the start of somebody's file system";

/// A loop device, which is detached when this is dropped.
struct LoopDevice(PathBuf);

impl LoopDevice {
    /// Over a new `file` that begins with `start`. That takes root.
    fn over(file: &Path, start: &[u8]) -> Result<Self, String> {
        fs::write(file, start).unwrap();
        File::options().write(true).open(file).unwrap().set_len(256 << 20).unwrap();
        let attached = Command::new("losetup").args(["--find", "--show"]).arg(file).output();
        Ok(Self(succeeded(attached.map_err(|it| it.to_string())?)?.trim().into()))
    }
}

impl Drop for LoopDevice {
    fn drop(&mut self) {
        Command::new("losetup").arg("--detach").arg(&self.0).status().ok();
    }
}

#[test]
fn dev_formats_a_blank_device_or_its_own_unasked_and_a_foreign_one_only_when_told() {
    let mut cluster = Cluster::dev(&[]);
    let device = |name, start| LoopDevice::over(&cluster.folder().join(name), start);
    let (blank, foreign) = match (device("blank", &[][..]), device("foreign", THEIRS)) {
        (Ok(blank), Ok(foreign)) => (blank, foreign),
        (Err(why), _) | (_, Err(why)) => return eprintln!("skipped, with no loop devices: {why}"),
    };
    let [first, second] = [0, 1].map(|disk| cluster.manifest.nodes[2].disks[disk].clone());
    cluster.end(2, Signal::TERM);
    for (path, device) in [(&first, &blank), (&second, &foreign)] {
        fs::remove_file(path).unwrap();
        symlink(&device.0, path).unwrap();
    }
    cluster.start(2);
    cluster.wait_for_status("it to be refused", |status| says(status, &second, "replace"));
    let mut start = [0; THEIRS.len()];
    File::open(cluster.folder().join("foreign")).unwrap().read_exact_at(&mut start, 0).unwrap();
    assert_eq!(start, THEIRS);

    let replace = ["replace", "n3", second.to_str().unwrap(), "--give-up", "a/b", "--yes"];
    cluster.admin(&replace).unwrap();
    [&first, &second].into_iter().for_each(|path| wait_until_in_service(&cluster, path));

    let id = |cluster: &Cluster| {
        let nodes = cluster.wait_for_status("a status", |_| true).nodes.into_iter();
        nodes.flat_map(|it| it.disks).filter(|it| it.path == first).filter_map(|it| it.id).max()
    };
    let lost = id(&cluster).unwrap();
    cluster.end(2, Signal::TERM);
    cluster.admin(&["declare-lost", "n3", &lost.to_string(), "--yes"]).unwrap();
    cluster.start(2);
    wait_until_in_service(&cluster, &first);
    assert!(id(&cluster) > Some(lost));
}

#[test]
fn a_new_cluster_that_lacks_a_foreign_device_can_be_told_to_format_it() {
    let mut cluster = Cluster::empty();
    let device = match LoopDevice::over(&cluster.folder().join("foreign"), THEIRS) {
        Ok(device) => device,
        Err(why) => return eprintln!("skipped, with no loop devices: {why}"),
    };
    fs::create_dir(cluster.folder().join("n3")).unwrap();
    symlink(&device.0, cluster.folder().join("n3/disk1")).unwrap();
    cluster.start_dev(&["--disks", "1", "--disk-size", "256MiB"]);
    let log = fs::read_to_string(cluster.folder().join("dev.log")).unwrap();
    assert!(log.contains("n3/disk1: this is not a Cairn disk"), "{log}");
    let path = cluster.manifest.nodes[2].disks[0].to_str().unwrap();
    cluster.admin(&["replace", "n3", path, "--yes"]).unwrap();
    cluster.wait_until_whole();
}
