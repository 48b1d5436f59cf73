//! Reads that go wrong for a while, on a disk whose bytes are intact. Nothing may be lost by it.

use cairn_disk::Faults;
use cairn_sim::store::Crash;
use cairn_store::*;

use crate::fixture::*;

const HEALTHY: Faults = Faults {
    read_error: 0.0,
    read_flip: 0.0,
    write_error: 0.0,
    write_flip: 0.0,
    misdirected_write: 0.0,
    flush_error: 0.0,
    failed: false,
};
const UNREADABLE: Faults = Faults { read_error: 1.0, ..HEALTHY };
const MISREAD: Faults = Faults { read_flip: 1.0, ..HEALTHY };

/// Completes `before` requests well, and then `during` more with `faults`, as `work` goes on.
fn with_a_bad_spell<T>(
    disk: &Fixture,
    (before, during, faults): (u64, u64, Faults),
    work: impl Future<Output = T>,
) -> T {
    let mut work = std::pin::pin!(work);
    let stages = [(before, HEALTHY), (during, faults), (u64::MAX, HEALTHY)];
    let outcome = stages.into_iter().find_map(|(steps, faults)| {
        disk.rig.disk().set_faults(faults);
        disk.rig.drive(&mut work, steps)
    });
    disk.rig.disk().set_faults(HEALTHY);
    outcome.expect("it hangs")
}

#[test]
fn recovery_does_not_take_a_spell_of_bad_reads_for_the_end_of_the_log() {
    let mut disk = Fixture::new(32);
    (0..3).for_each(|n| assert_eq!(disk.put(n, 1, &body(n, 5_000)), Ok(Written::Applied)));
    let image = disk.rig.disk().snapshot();
    for (before, during) in (0..20).flat_map(|before| (1..60).map(move |during| (before, during))) {
        for faults in [UNREADABLE, MISREAD] {
            disk.rig.crash(Crash::Power);
            disk.rig.disk().roll_back(image.clone());
            let opening =
                Handle::start(disk.rig.device(), Start::Existing, Config::default(), 0, drop);
            drop(with_a_bad_spell(&disk, (before, during, faults), opening));
            let opened = disk.restart(Crash::Power).unwrap();
            assert_eq!(opened.flush_count, 3, "after {before} and {during} of {faults:?}");
        }
    }
}

#[test]
fn gc_does_not_replace_an_object_with_zeros_in_a_spell_of_failed_reads() {
    for during in 1..20 {
        let mut disk = Fixture::new(32);
        disk.put("k", 1, &body(0, 900)).unwrap();
        disk.put("garbage", 1, &body(1, 40_000)).unwrap();
        disk.delete("garbage", 2).unwrap();
        disk.wait(disk.store.checkpoint()).unwrap();
        disk.tick();

        disk.rig.disk().set_faults(UNREADABLE);
        disk.store.reclaim();
        while disk.rig.disk().counters().errors < during && disk.rig.step() {}
        disk.rig.disk().set_faults(HEALTHY);
        disk.settle();
        disk.tick();
        assert!(disk.rig.disk().counters().errors > 0);
        disk.restart(Crash::Power).unwrap();
        assert!(disk.get("k") == Ok(Some(body(0, 900))), "after {during} errors");
    }
}
