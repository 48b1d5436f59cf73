//! Records as S3's events, in JSON.

use std::time::{Duration, UNIX_EPOCH};

use cairn_cluster::LAST_DATE_MS;
use cairn_cluster::feed::Record;
use cairn_map::WriteKind;
use cairn_s3::{ACCOUNT, encode_path, etag};
use serde_json::{Value, json};

pub fn document(records: &[Record], region: &str) -> Vec<u8> {
    let events = Vec::from_iter(records.iter().map(|it| event(it, region)));
    json!({ "Records": events }).to_string().into()
}

/// An index knows no request, so the fields about that have no content. Parsers want them all the same.
fn event(record: &Record, region: &str) -> Value {
    let (info, owner) = (record.info(), json!({ "principalId": ACCOUNT }));
    let name = match record.kind() {
        WriteKind::Put | WriteKind::Amendment => "ObjectCreated:Put",
        WriteKind::Completion => "ObjectCreated:CompleteMultipartUpload",
        WriteKind::Delete => "ObjectRemoved:Delete",
        WriteKind::Marker => "ObjectRemoved:DeleteMarkerCreated",
    };
    let mut object = json!({
        "key": encode_path(record.name.as_bytes()).replace("%20", "+"),
        "sequencer": hex::encode_upper(record.sequence()),
    });
    if let Some(info) = info.filter(|it| !it.is_marker()) {
        object["size"] = info.content_bytes().into();
        object["eTag"] = etag(&info.attributes).value().into();
    }
    if record.has_versions {
        object["versionId"] = record.version_id.to_string().into();
    }
    let time_ms = info.map_or(record.seen_ms, |it| it.attributes.modified_ms).min(LAST_DATE_MS);
    let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(time_ms));
    json!({
        "eventVersion": "2.1",
        "eventSource": "aws:s3",
        "awsRegion": region,
        "eventTime": time.to_string(),
        "eventName": name,
        "userIdentity": owner,
        "requestParameters": { "sourceIPAddress": "0.0.0.0" },
        "responseElements": { "x-amz-request-id": "", "x-amz-id-2": "" },
        "s3": {
            "s3SchemaVersion": "1.0",
            "configurationId": record.rule,
            "bucket": {
                "name": record.bucket_name,
                "ownerIdentity": owner,
                "arn": format!("arn:aws:s3:::{}", record.bucket_name),
            },
            "object": object,
        },
    })
}
