//! What a disk keeps about itself.

use cairn_sim::store::Crash;
use cairn_store::{Error, MAX_NOTE_BYTES, Written};

use crate::fixture::*;

#[test]
fn a_disk_that_takes_no_more_tombstones_takes_a_note_up_to_its_limit_and_keeps_it() {
    let mut disk = Fixture::new(32);
    let refusal = (0..).find_map(|number| disk.delete(format!("{number:0>200}"), 1).err());
    assert_eq!(refusal, Some(Error::Full));

    let note = |bytes| disk.wait(disk.store.put_note(key("note"), version(1), body(0, bytes)));
    assert_eq!(note(MAX_NOTE_BYTES + 1), Err(Error::TooLarge));
    assert_eq!(note(MAX_NOTE_BYTES), Ok(Written::Applied));
    disk.restart(Crash::Power).unwrap();
    let noted = disk.wait(disk.store.note(key("note"))).unwrap().unwrap();
    assert_eq!((noted.version, noted.value), (version(1), Some(body(0, MAX_NOTE_BYTES))));
}
