//! A device that has grown since it was formatted no longer ends with the second superblock area.

use std::sync::Arc;

use cairn_sim::store::{Crash, Rig};
use cairn_store::*;

use crate::fixture::*;

/// Moves `disk` to a larger device, on which it is not opened yet.
fn grow(disk: &mut Fixture, extents: u32) {
    disk.rig.crash(Crash::Power);
    let image = disk.rig.disk().snapshot();
    disk.rig = Rig::new(Geometry::tiny(extents), 0, 0);
    disk.rig.disk().roll_back(image);
}

#[test]
fn a_device_that_has_grown_survives_a_torn_first_superblock_area() {
    let opens = |extents_of_device| {
        let (rig, events) = (Rig::new(Geometry::tiny(extents_of_device), 0, 0), Arc::default());
        let format = Start::Format { label: Label([1; 32]), geometry: Geometry::tiny(32) };
        start(&rig, format, &Config::default(), &events).unwrap();
        rig.crash(Crash::Power);
        [100, 4_196].into_iter().for_each(|offset| rig.disk().flip_bit(offset));
        start(&rig, Start::Existing, &Config::default(), &events).map(drop)
    };
    assert_eq!(opens(32), Ok(()), "the control");
    assert_eq!(opens(33), Ok(()));
}

#[test]
fn a_device_that_grows_under_a_store_survives_the_loss_of_its_first_area_and_later_of_its_start() {
    let mut disk = Fixture::new(32);
    disk.put("k", 1, &body(0, 700)).unwrap();
    grow(&mut disk, 40);
    for lost_bytes in [8 << 10, 16 << 10, 16 << 10] {
        disk.rig.crash(Crash::Power);
        let mut image = disk.rig.disk().snapshot();
        image.write(0, vec![0; lost_bytes].into());
        disk.rig.disk().roll_back(image);
        disk.restart(Crash::Power).unwrap();
        assert_eq!(disk.get("k"), Ok(Some(body(0, 700))));
    }
}
