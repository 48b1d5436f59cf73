//! The file system under a disk's file fills up.

use std::fs;

use cairn::WHOLE_PATH;

use crate::harness::{Cluster, Signal, eventually};
use crate::isolation::{isolated, run, tool};
use crate::rig::{A, C};

#[test]
fn the_advice_for_a_full_file_system_is_to_make_room_and_that_is_all_it_takes() {
    isolated(|| {
        let mut cluster = Cluster::dev(&["--disks", "1"]);
        let s3 = cluster.s3(A, "photos");
        s3.create_bucket().unwrap();
        cluster.end(C, Signal::TERM);
        let (disk, small) =
            (cluster.manifest.nodes[C].disks[0].clone(), cluster.folder().join("small"));
        fs::create_dir(&small).unwrap();
        run(tool("mount").args(["-t", "tmpfs", "-o", "size=128m", "tmpfs"]).arg(&small));
        run(tool("cp").arg("--sparse=always").arg(&disk).arg(small.join("disk")));
        fs::remove_file(&disk).unwrap();
        std::os::unix::fs::symlink(small.join("disk"), &disk).unwrap();
        cluster.start(C);
        cluster.wait_until_whole();

        fs::write(small.join("ballast"), vec![1; 128 << 20]).unwrap_err();
        let complaint = eventually("the disk to fail", || {
            s3.put("photo", &vec![1; 1 << 20])?;
            let complaint = cluster.admin_text(A, WHOLE_PATH).err().unwrap_or_default();
            if complaint.contains("No space left") { Ok(complaint) } else { Err(complaint) }
        });
        assert!(complaint.contains("make room") && !complaint.contains("replace"), "{complaint}");
        fs::remove_file(small.join("ballast")).unwrap();
        cluster.wait_until_whole();
        run(tool("umount").arg("--lazy").arg(&small));
    });
}
