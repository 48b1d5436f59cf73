//! The bytes of what nodes send each other, and of their keys.

use cairn_map::{Change, ClusterId, Level, Map};
use cairn_samples::Samples;
use cairn_store::Block;

use crate::UploadId;
use crate::key::{self, Kind};
use crate::message::{Call, NodeReport, Reply, Response, Window, Wire};

#[test]
fn messages_have_their_recorded_bytes() {
    let window = Window { offset: 7, blocks: vec![Block::new("body".into())] };
    Samples::default()
        .of::<NodeReport>()
        .of::<Call>()
        .of::<Response>()
        .with("a whole header", Ok(Reply::Window(window)).encode().header)
        .with("a whole report", NodeReport::default().encode())
        .check("messages");
}

#[test]
fn keys_have_their_recorded_bytes() {
    let (mut map, name, access) = (
        Map::new(ClusterId(1), (2, 3)).starting_at(Level::THIRD),
        "bucket".into(),
        Default::default(),
    );
    map.apply(&[Change::CreateBucket { name, created_ms: 4, grouping_depth: 5, access }]).unwrap();
    let bucket = map.bucket_named("bucket").unwrap();
    let upload = key::upload(bucket, "name", UploadId(6)).unwrap();
    let samples =
        Samples::default().with("a part", key::part(&upload, 7)).with("an upload", upload);
    let add = |samples: Samples, kind| {
        samples.with(
            &format!("the start of Kind::{kind:?}"),
            key::prefix(bucket, kind, "name").unwrap(),
        )
    };
    Kind::ALL.into_iter().fold(samples, add).check("keys");
}
