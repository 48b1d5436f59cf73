//! Lines of the access log for what is done to objects without an S3 request.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::SystemTime;

use axum::http::{Method, StatusCode, Uri};
use cairn_cluster::{Expired, Host, key};
use cairn_map::Map;
use cairn_s3::AccessLog;
use cairn_traffic::Record;

const MAX_WORD_BYTES: usize = 3200;

fn record(operation: String) -> Record {
    let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    Record { time, operation: Some(operation), ..Record::default() }
}

/// Has `log` tell what lifecycle rules delete through this node, or try to.
pub fn log_expiry(host: &Host, log: Arc<AccessLog>) {
    let node = host.node().clone();
    let tell = move |expired| _ = log.write(&of_expiry(&node.map(), &expired));
    host.coordinator().on_expiry.get_or_init(|| Box::new(tell));
}

fn of_expiry(map: &Map, expired: &Expired) -> Record {
    let bucket = key::bucket_of(&expired.null).and_then(|id| map.bucket(id));
    let has_versions = bucket.is_some_and(|it| it.settings.versioning.has_versions());
    let id = Some(expired.id.to_string());
    Record {
        bucket: bucket.map(|it| it.name.clone()).unwrap_or_default(),
        object: key::Parsed::of(&expired.null)
            .map(|it| String::from_utf8_lossy(it.name).into())
            .unwrap_or_default(),
        version_id: id.clone().filter(|_| !expired.is_current),
        added_marker: id.filter(|_| expired.is_current && has_versions),
        status: if expired.is_sure { 204 } else { 503 },
        ..record("Expire".into())
    }
}

/// One thing that a request to the admin port has done or tried, as far as its address does not say.
#[derive(Clone, Default)]
pub struct Deed {
    /// Such as the name of a command.
    pub verb: Option<String>,
    pub bucket: Option<String>,
    /// An object's key, or else the access key, node or other thing that a command names.
    pub object: Option<String>,
    pub version_id: Option<String>,
    /// The version of the same object that a restore has copied.
    pub source_version_id: Option<String>,
    pub added_marker: Option<String>,
}

impl Deed {
    /// That of a command, with the bucket and the other thing that it names.
    pub fn of_command(verb: &str, bucket: Option<&str>, object: Option<&str>) -> Self {
        let (bucket, object) = (bucket.map(String::from), object.map(String::from));
        Self { verb: Some(verb.into()), bucket, object, ..Self::default() }
    }

    /// What it does to one version.
    pub fn on_version(verb: &str, bucket: &str, key: &str, id: impl ToString) -> Self {
        Self { version_id: Some(id.to_string()), ..Self::of_command(verb, Some(bucket), Some(key)) }
    }
}

/// A request to the admin port. Of its query, only what names an object is kept.
pub fn of_admin(
    (method, uri): (&Method, &Uri),
    (client, token): (IpAddr, Option<&str>),
    status: StatusCode,
    deed: &Deed,
) -> Record {
    let cut = |text: &str| text[..text.floor_char_boundary(MAX_WORD_BYTES)].to_owned();
    let parameter = |wanted| {
        let mut all = form_urlencoded::parse(uri.query()?.as_bytes());
        all.find(|(name, _)| name == wanted).map(|(_, value)| cut(&value))
    };
    let told = |known: &Option<String>, name| known.as_deref().map(cut).or_else(|| parameter(name));
    let verb = String::from_iter(deed.verb.iter().map(|it| format!(" {it}")));
    Record {
        client: Some(client),
        admin_token: token.map(String::from),
        method: cut(method.as_str()),
        bucket: told(&deed.bucket, "bucket").unwrap_or_default(),
        object: told(&deed.object, "key").unwrap_or_default(),
        version_id: told(&deed.version_id, "version"),
        source_version_id: deed.source_version_id.clone(),
        added_marker: deed.added_marker.clone(),
        status: status.as_u16(),
        ..record(format!("Admin {}{verb}", cut(uri.path())))
    }
}
