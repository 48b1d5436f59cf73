//! Checking admin tokens, and logging what is done with them.
//!
//! Wrong tokens are answered slowly, and the right one never is: if it were, anybody who shares an
//! address with the operator could lock them out.

use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use axum::Extension;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use cairn_map::Map;
use cairn_net::Incidents;
use cairn_port::Connection;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::api::{JOBS_PATH, KEYS_PATH, LOCATE_PATH, SAFE_TO_STOP_PATH, STATUS_PATH, USAGE_PATH};
use super::named_tokens::{self, TokenStatus};
use super::{Answer, disputes, unavailable};
use crate::daemon::audit::{self, Deed};
use crate::daemon::{AdminToken, Daemon};

/// A get gives the [`TokenStatus`] of its own token.
pub const PATH: &str = "/v1/token";

const ADVICE: &str = "send a token from `create-token`, or the contents of the node's \
    `admin_token_file`, as a bearer token\n";
/// Wrong tokens take turns of this length, whichever connection they come on.
const TURN: Duration = Duration::from_millis(50);
/// An operator who mistypes during an attack is still told.
const LONGEST_DELAY: Duration = Duration::from_secs(5);

/// What the log calls the token of `admin_token_file`. No other can have that name.
const NODES_OWN: &str = "(the nodes' own)";
/// These change nothing, and show no secret, and no object but its name.
const VIEWS: [(Method, &str); 11] = [
    (Method::GET, PATH),
    (Method::GET, STATUS_PATH),
    (Method::GET, JOBS_PATH),
    (Method::GET, USAGE_PATH),
    (Method::GET, KEYS_PATH),
    (Method::GET, LOCATE_PATH),
    (Method::GET, SAFE_TO_STOP_PATH),
    (Method::GET, super::time::PATH),
    (Method::GET, "/v1/vitals"),
    (Method::GET, "/v1/nodes/{name}/extents"),
    (Method::PUT, super::traffic::PATH),
];

/// The name of a request's token. Only a request that may do more than look has it in its extensions.
#[derive(Clone)]
pub struct Holder(pub String);

/// In the extensions of an answer, it makes a line of the log for each deed.
pub type Deeds = Extension<Vec<Deed>>;

pub struct Guard {
    expected: AdminToken,
    daemon: Arc<Daemon>,
    turn: Mutex<()>,
    wrong_tokens: Incidents,
}

impl Guard {
    pub fn new(token: &AdminToken, daemon: Arc<Daemon>, registry: &mut Registry) -> Arc<Self> {
        let counter = Counter::default();
        let help = "Requests to the admin port that needed the token and lacked it";
        registry.register("admin_wrong_tokens", help, counter.clone());
        Arc::new(Self {
            expected: token.clone(),
            daemon,
            turn: Mutex::default(),
            wrong_tokens: Incidents::new("a request to the admin port had a wrong token", counter),
        })
    }

    fn find(&self, headers: &HeaderMap, map: Option<Arc<Map>>) -> Option<TokenStatus> {
        let shown = headers.get(header::AUTHORIZATION)?.as_bytes().strip_prefix(b"Bearer ")?;
        if verify_slices_are_equal(shown, self.expected.get().as_bytes()).is_ok() {
            return Some(TokenStatus { name: NODES_OWN.into(), read_only: false, works: true });
        }
        named_tokens::find(&*map?, str::from_utf8(shown).ok()?)
    }

    /// A request's token, as far as this node knows. A wrong one is counted, and answered slowly.
    pub async fn admits(
        &self,
        headers: &HeaderMap,
        connection: &Arc<Connection>,
    ) -> Option<TokenStatus> {
        let map = self.daemon.host().ok().map(|it| it.node().map());
        if let found @ Some(_) = self.find(headers, map) {
            connection.admit();
            return found;
        }
        self.wrong_tokens.report(connection);
        let turn = async {
            let _turn = self.turn.lock().await;
            sleep(TURN).await;
        };
        connection.hold_back(timeout(LONGEST_DELAY, turn)).await;
        None
    }

    /// Fails unless `token` may do more than look. A node that is cut off may not know of its revocation.
    async fn check_power(&self, token: &TokenStatus, headers: &HeaderMap) -> Answer<()> {
        if token.name == NODES_OWN {
            return Ok(());
        } else if token.read_only {
            return Err((
                StatusCode::FORBIDDEN,
                format!("the token {} is read-only\n", token.name),
            ));
        }
        let host = self.daemon.host().map_err(unavailable)?;
        let unsure =
            "too few nodes answer to tell whether this token still works; use the nodes' own\n";
        let map = host.coordinator().current_map().await;
        let map = map.or(Err((StatusCode::SERVICE_UNAVAILABLE, unsure.into())))?;
        self.find(headers, Some(map)).map(drop).ok_or((StatusCode::UNAUTHORIZED, ADVICE.into()))
    }

    fn log(
        &self,
        request: (&Method, &Uri),
        sender: (&Connection, Option<&str>),
        answer: &Response,
    ) {
        let Some(log) = self.daemon.access_log.get() else { return };
        let (sender, plain) = ((sender.0.peer_address(), sender.1), [Deed::default()]);
        let deeds = answer.extensions().get::<Vec<Deed>>().filter(|it| !it.is_empty());
        for deed in deeds.map_or(&plain[..], Vec::as_slice) {
            log.write(&audit::of_admin(request, sender, answer.status(), deed));
        }
    }
}

/// Passes on only requests whose token allows them, and logs all that are more than a look.
pub async fn check(
    State(guard): State<Arc<Guard>>,
    Extension(connection): Extension<Arc<Connection>>,
    mut request: Request,
    next: Next,
) -> Response {
    let Some(token) = guard.admits(request.headers(), &connection).await else {
        return (StatusCode::UNAUTHORIZED, [(header::WWW_AUTHENTICATE, "Bearer")], ADVICE)
            .into_response();
    };
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let route = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str);
    if VIEWS.iter().any(|view| view.0 == method && view.1 == route)
        || uri.path_and_query().is_some_and(|it| it == disputes::LOOK)
    {
        request.extensions_mut().insert(token);
        return next.run(request).await;
    }
    request.extensions_mut().insert(Holder(token.name.clone()));
    let response = match guard.check_power(&token, request.headers()).await {
        Ok(()) => next.run(request).await,
        Err(refusal) => refusal.into_response(),
    };
    guard.log((&method, &uri), (&connection, Some(&token.name)), &response);
    response
}

/// Logs the use of a console's link. It has no token, so its answer says for whose it was made.
pub async fn log_download(
    State(guard): State<Arc<Guard>>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Response {
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let response = next.run(request).await;
    let holder = response.extensions().get::<Holder>().map(|it| it.0.as_str());
    guard.log((&method, &uri), (&connection, holder), &response);
    response
}
