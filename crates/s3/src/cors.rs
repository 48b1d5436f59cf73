//! Which other sites' pages a browser may let use a bucket.
//!
//! These rules grant nothing: a request that they allow still needs its signature. Each node applies
//! those in its own map, so once it has confirmed that, a stranger's preflight costs no call.

use std::convert::Infallible;
use std::sync::Arc;

use cairn_cluster::Coordinator;
use cairn_map::Map;
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::{HeaderMap, Method, StatusCode};
use s3s::dto::CORSRule;
use s3s::{Body, HttpResponse, S3Result, s3_error};
use serde::{Deserialize, Serialize};

use crate::error::{OrS3Error, unlisted};
use crate::metadata::Record;
use crate::text;

const MAX_RULES: usize = 100;
const MAX_BYTES: usize = 64 * 1024;
/// What every answer to a page repeats of a rule.
const MAX_REPEATED_BYTES: usize = 4 * 1024;
const MAX_NAMES: usize = 100;
/// What an answer repeats of a request that anybody can send. Together they leave its head within
/// 4 KiB, beyond which some proxies take the node for broken. No host has a longer name.
const MAX_ORIGIN_BYTES: usize = 300;
const MAX_NAMES_BYTES: usize = 3 * 1024;
const METHODS: [&str; 5] = ["GET", "HEAD", "PUT", "POST", "DELETE"];
/// What the answers from a bucket with rules depend on.
pub const VARY: &str = "Origin, Access-Control-Request-Headers, Access-Control-Request-Method";

/// A bucket's rules. The first that matches a request applies.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rules(Vec<Rule>);

impl Record for Rules {}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Rule {
    id: Option<String>,
    origins: Vec<String>,
    methods: Vec<String>,
    headers: Vec<String>,
    exposed: Vec<String>,
    max_age_s: Option<i32>,
}

impl Rules {
    /// Checks those that a client sent.
    pub fn from_xml(sent: Vec<CORSRule>) -> S3Result<Self> {
        let rules = Self(sent.into_iter().map(Rule::from_xml).collect::<S3Result<_>>()?);
        if !(1..=MAX_RULES).contains(&rules.0.len()) || rules.encode().len() > MAX_BYTES {
            return Err(s3_error!(MalformedXML, "send 1 to {MAX_RULES} rules, within 64 KiB"));
        }
        Ok(rules)
    }

    /// For an answer.
    pub fn into_xml(self) -> Vec<CORSRule> {
        let xml = |Rule { id, origins, methods, headers, exposed, max_age_s }| CORSRule {
            id,
            allowed_origins: origins,
            allowed_methods: methods,
            allowed_headers: Some(headers),
            expose_headers: Some(exposed),
            max_age_seconds: max_age_s,
        };
        self.0.into_iter().map(xml).collect()
    }

    /// Those that this node knows for the bucket.
    pub async fn of(coordinator: &Arc<Coordinator>, bucket: &str) -> S3Result<Self> {
        let find = |map: &Map| Ok::<_, Infallible>(map.bucket_named(bucket).cloned());
        let Ok(bucket) = coordinator.look_up(find).await.or_s3_error()?;
        Ok(bucket.and_then(|bucket| Self::decode(&bucket.settings.cors).ok()).unwrap_or_default())
    }

    /// What to add to the answer to an ordinary request.
    pub fn headers_for(&self, method: &Method, request: &HeaderMap) -> Option<HeaderMap> {
        let granted = self.grant(text::header(request, header::ORIGIN)?, method.as_str(), &[]);
        // A cache must not give this answer to a page that the rules do allow.
        let vary = || HeaderMap::from_iter([(header::VARY, HeaderValue::from_static(VARY))]);
        granted.or_else(|| (!self.0.is_empty()).then(vary))
    }

    /// The answer to a browser that asks whether it may send a request.
    pub fn preflight(&self, request: &HeaderMap) -> S3Result<HttpResponse> {
        let (Some(origin), Some(method)) = (
            text::header(request, header::ORIGIN),
            text::header(request, header::ACCESS_CONTROL_REQUEST_METHOD),
        ) else {
            let message = "send Origin and Access-Control-Request-Method";
            return Err(unlisted(StatusCode::BAD_REQUEST, "BadRequest", message));
        };
        let lists = request.get_all(header::ACCESS_CONTROL_REQUEST_HEADERS).into_iter();
        let lists: Vec<_> =
            lists.map(|list| String::from_utf8_lossy(list.as_bytes()).to_lowercase()).collect();
        let names = lists.iter().flat_map(|list| list.split(',')).map(str::trim);
        // Each is compared with every rule, for a stranger.
        let names: Vec<_> = names.filter(|name| !name.is_empty()).take(MAX_NAMES + 1).collect();
        let granted = (names.len() <= MAX_NAMES).then(|| self.grant(origin, method, &names));
        let mut response = HttpResponse::new(Body::empty());
        *response.headers_mut() = granted.flatten().ok_or_else(|| {
            unlisted(StatusCode::FORBIDDEN, "AccessForbidden", "no CORS rule allows this request")
        })?;
        Ok(response)
    }

    fn grant(&self, origin: &str, method: &str, names: &[&str]) -> Option<HeaderMap> {
        let listed = names.join(", ");
        if origin.len() > MAX_ORIGIN_BYTES || listed.len() > MAX_NAMES_BYTES {
            return None;
        }
        let rule = self.0.iter().find(|rule| {
            let allows =
                |name: &&str| rule.headers.iter().any(|it| matches(&it.to_lowercase(), name));
            rule.origins.iter().any(|pattern| matches(pattern, origin))
                && rule.methods.iter().any(|allowed| allowed == method)
                && names.iter().all(allows)
        })?;
        let is_for_all = rule.origins.iter().any(|pattern| pattern == "*");
        let max_age = rule.max_age_s.map(|it| it.to_string()).unwrap_or_default();
        let headers = [
            (header::ACCESS_CONTROL_ALLOW_ORIGIN, if is_for_all { "*" } else { origin }),
            (header::ACCESS_CONTROL_ALLOW_CREDENTIALS, if is_for_all { "" } else { "true" }),
            (header::ACCESS_CONTROL_ALLOW_METHODS, &rule.methods.join(", ")),
            (header::ACCESS_CONTROL_ALLOW_HEADERS, &listed),
            (header::ACCESS_CONTROL_EXPOSE_HEADERS, &rule.exposed.join(", ")),
            (header::ACCESS_CONTROL_MAX_AGE, &max_age),
            (header::VARY, VARY),
        ];
        let present = headers.into_iter().filter(|(_, value)| !value.is_empty());
        present.map(|(name, value)| Some((name, value.try_into().ok()?))).collect()
    }
}

impl Rule {
    fn from_xml(xml: CORSRule) -> S3Result<Self> {
        let rule = Self {
            id: xml.id,
            origins: xml.allowed_origins,
            methods: xml.allowed_methods,
            headers: xml.allowed_headers.unwrap_or_default(),
            exposed: xml.expose_headers.unwrap_or_default(),
            max_age_s: xml.max_age_seconds,
        };
        let is_pattern = |text: &String| text.matches('*').count() <= 1;
        let is_name = |text: &String| !text.contains('*') && HeaderName::try_from(text).is_ok();
        let advice = if !rule.methods.iter().all(|method| METHODS.contains(&method.as_str())) {
            "an AllowedMethod is GET, HEAD, PUT, POST or DELETE"
        } else if !rule.origins.iter().chain(&rule.headers).all(is_pattern) {
            "an AllowedOrigin or AllowedHeader has at most one *"
        } else if !rule.exposed.iter().all(is_name) {
            "an ExposeHeader is the name of one header"
        } else if rule.exposed.iter().chain(&rule.methods).map(|it| it.len() + 2).sum::<usize>()
            > MAX_REPEATED_BYTES
        {
            "a rule's AllowedMethods and ExposeHeaders must fit into 4 KiB"
        } else {
            return Ok(rule);
        };
        Err(s3_error!(InvalidRequest, "{advice}"))
    }
}

/// A pattern's one `*` stands for any text.
fn matches(pattern: &str, text: &str) -> bool {
    match pattern.split_once('*') {
        Some((start, end)) => text.strip_prefix(start).is_some_and(|rest| rest.ends_with(end)),
        None => pattern == text,
    }
}
