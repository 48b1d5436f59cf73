//! The bytes of what the frontend stores beside objects and buckets.

use cairn_samples::Samples;

use crate::cors::Rules;
use crate::metadata::{Annex, ObjectRecord, PartRecord, Record, UploadRecord};
use crate::tags::Tags;

#[test]
fn metadata_has_its_recorded_bytes() {
    Samples::default()
        .of::<ObjectRecord>()
        .of::<UploadRecord>()
        .of::<PartRecord>()
        .of::<Annex>()
        .of::<Tags>()
        .of::<Rules>()
        .with("a whole record", ObjectRecord { upload: Some(7), ..Default::default() }.encode())
        .check("s3");
}
