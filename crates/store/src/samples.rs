//! The bytes of what a disk stores.

use cairn_samples::Samples;

use crate::entry::Entry;
use crate::index::LeafSummary;
use crate::log::{Frame, Record};
use crate::superblock::{self, Manifest, Superblock};

#[test]
fn records_on_disk_have_their_recorded_bytes() {
    Samples::default()
        .of::<Superblock>()
        .of::<Manifest>()
        .of::<Frame>()
        .of::<Record>()
        .of::<LeafSummary>()
        .of::<Entry>()
        .of::<crate::summary::Change>()
        .of::<crate::flash::FlashState>()
        .of::<crate::flash_label::AreaLabel>()
        .with("the start of a superblock", &superblock::area_with(b"contents")[..20])
        .with("the start of a signpost", &superblock::signpost(1 << 30)[..24])
        .check("store");
}
