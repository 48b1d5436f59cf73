//! The web console: a few files, compiled in. They hold no data, and fetch it with the token.

use axum::Router;
use axum::http::{HeaderValue, header};
use axum::response::Response;
use axum::routing::get;

const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 16] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/console.css", "text/css; charset=utf-8", include_str!("console.css")),
    ("/main.js", SCRIPT, include_str!("main.js")),
    ("/common.js", SCRIPT, include_str!("common.js")),
    ("/verdict.js", SCRIPT, include_str!("verdict.js")),
    ("/summary.js", SCRIPT, include_str!("summary.js")),
    ("/disks.js", SCRIPT, include_str!("disks.js")),
    ("/plots.js", SCRIPT, include_str!("plots.js")),
    ("/dialog.js", SCRIPT, include_str!("dialog.js")),
    ("/keys.js", SCRIPT, include_str!("keys.js")),
    ("/uploads.js", SCRIPT, include_str!("uploads.js")),
    ("/buckets.js", SCRIPT, include_str!("buckets.js")),
    ("/place.js", SCRIPT, include_str!("place.js")),
    ("/folder.js", SCRIPT, include_str!("folder.js")),
    ("/versions.js", SCRIPT, include_str!("versions.js")),
    ("/downloads.js", SCRIPT, include_str!("downloads.js")),
];

/// Only these files may run, nothing comes from elsewhere, and no text is ever parsed as markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";

pub(super) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        router.route(path, get(async move || ([(header::CONTENT_TYPE, kind)], text)))
    })
}

/// For every answer of the admin port.
pub(super) async fn confine(mut response: Response) -> Response {
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
