//! The bytes of what the frontend stores beside objects and buckets.

use cairn_samples::Samples;

use crate::cors::Rules;
use crate::encryption::Envelope;
use crate::metadata::{Annex, ObjectRecord, PartRecord, Record, UploadRecord};
use crate::operations::{DefaultEncryption, Wording};
use crate::tags::Tags;

#[test]
fn metadata_has_its_recorded_bytes() {
    let envelope = postcard::from_bytes(&[&[0, 9][..], &[7; 40]].concat()).ok();
    Samples::default()
        .of::<ObjectRecord>()
        .of::<UploadRecord>()
        .of::<PartRecord>()
        .of::<Annex>()
        .of::<Tags>()
        .of::<Rules>()
        .of::<Envelope>()
        .of::<DefaultEncryption>()
        .of::<Wording>()
        .with(
            "an encrypted record",
            ObjectRecord { upload: Some(7), envelope, ..Default::default() }.encode(),
        )
        .with("a whole record", ObjectRecord { upload: Some(7), ..Default::default() }.encode())
        .check("s3");
}
