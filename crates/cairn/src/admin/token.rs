//! Checking the admin token.
//!
//! Wrong tokens are answered slowly, and the right one never is: if it were, anybody who shares an
//! address with the operator could lock them out.

use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use cairn_net::Incidents;
use cairn_s3::Connection;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

/// Wrong tokens take turns of this length, whichever connection they come on.
const TURN: Duration = Duration::from_millis(50);
/// An operator who mistypes during an attack is still told.
const LONGEST_DELAY: Duration = Duration::from_secs(5);

pub struct Guard {
    expected: String,
    turn: Mutex<()>,
    wrong_tokens: Incidents,
}

impl Guard {
    pub fn new(token: &str, registry: &mut Registry) -> Arc<Self> {
        let counter = Counter::default();
        let help = "Requests to the admin port that needed the token and lacked it";
        registry.register("admin_wrong_tokens", help, counter.clone());
        Arc::new(Self {
            expected: format!("Bearer {token}"),
            turn: Mutex::default(),
            wrong_tokens: Incidents::new("a request to the admin port had a wrong token", counter),
        })
    }

    /// Whether a request has the token. A no is counted, and comes slowly.
    pub async fn admits(&self, headers: &HeaderMap, connection: &Arc<Connection>) -> bool {
        let shown = headers.get(header::AUTHORIZATION).map_or(&[][..], |value| value.as_bytes());
        if verify_slices_are_equal(shown, self.expected.as_bytes()).is_ok() {
            connection.admit();
            return true;
        }
        self.wrong_tokens.report(connection);
        let turn = async {
            let _turn = self.turn.lock().await;
            sleep(TURN).await;
        };
        connection.hold_back(timeout(LONGEST_DELAY, turn)).await;
        false
    }
}

/// Passes on only requests that have the token.
pub async fn check(
    State(guard): State<Arc<Guard>>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Response {
    if guard.admits(request.headers(), &connection).await {
        return next.run(request).await;
    }
    let advice = "send the contents of the node's `admin_token_file` as a bearer token\n";
    (StatusCode::UNAUTHORIZED, [(header::WWW_AUTHENTICATE, "Bearer")], advice).into_response()
}
