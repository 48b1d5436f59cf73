//! The admin endpoint. Health, metrics and the console's own files are open to all, and name no
//! bucket or object. Everything else needs the token.

mod access;
pub mod adoption;
pub mod api;
mod browse;
mod commands;
mod console;
pub mod disputes;
pub mod encryption;
pub mod hosts;
mod maintenance;
mod memory_snapshots;
pub mod named_tokens;
mod objects;
pub mod parting;
mod plots;
pub mod put_back;
pub mod removed_buckets;
mod restore;
mod service;
pub mod settings;
mod sick_disks;
mod status;
pub mod targets;
mod tickets;
pub mod time;
mod token;
pub mod traffic;
mod usage;

use std::sync::Arc;

use axum::extract::{Query, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::from_fn_with_state;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use cairn_cluster::Sender;
use cairn_port::{Clients, Connection, Handler, Limits, Listener};
use hyper::body::Incoming;
use serde::Deserialize;
use serde_json::Value;
use tower::ServiceExt;

use self::api::{
    COMMANDS_PATH, Command, Done, JOBS_PATH, LOCATE_PATH, Location, NodeJobs, Nodes,
    SAFE_TO_STOP_PATH, STATUS_PATH, Status, StopVerdict, USAGE_PATH, UsageReport, VersionName,
};
use self::named_tokens::TokenStatus;
use crate::daemon::audit::Deed;
use crate::daemon::{AdminToken, CONTENT_TYPE, Daemon, Metrics};
use crate::system;

/// Answers 200 as long as the process can answer at all. No restart cures a want of peers or of the
/// registry, so those do not count.
pub const LIVE_PATH: &str = "/health/live";
/// Answers 200 when this node serves requests.
pub const READY_PATH: &str = "/health/ready";
/// Answers 200 when every partition has three good copies, and otherwise says why not.
pub const WHOLE_PATH: &str = "/health/whole";

/// For consoles, commands and monitors, which are few.
const MAX_CONNECTIONS: usize = 512;
/// But never more than one in so many of the process's file descriptors.
const FILE_SHARE: usize = 16;
const HEAD_BYTES: u64 = 8 << 20;

type Shared = State<Arc<Daemon>>;
type Answer<T> = Result<T, (StatusCode, String)>;

/// Serves until the process ends.
pub async fn serve(listener: Listener, daemon: Arc<Daemon>, token: AdminToken, metrics: Metrics) {
    let connections = (system::file_limit() / FILE_SHARE).clamp(2, MAX_CONNECTIONS);
    let limits = Limits {
        connections,
        connections_per_address: connections / 2,
        head_bytes: HEAD_BYTES,
        ..daemon.limits()
    };
    let clients = Clients::new("admin", limits, &mut metrics.registry());
    let guard = token::Guard::new(&token, daemon.clone(), &mut metrics.registry());
    let tickets = tickets::Tickets::new(&token);
    let guarded = Router::new()
        .route(STATUS_PATH, get(status))
        .route(token::PATH, get(async |Extension(it): Extension<TokenStatus>| Json(it)))
        .route(JOBS_PATH, get(jobs))
        .route(USAGE_PATH, get(usage))
        .route(api::KEYS_PATH, get(keys))
        .route(COMMANDS_PATH, post(command))
        .route(LOCATE_PATH, get(locate))
        .route(SAFE_TO_STOP_PATH, get(safe_to_stop))
        .merge(plots::routes())
        .merge(put_back::routes())
        .merge(settings::routes())
        .merge(adoption::routes())
        .merge(time::routes())
        .merge(traffic::routes())
        .merge(disputes::routes())
        .merge(encryption::routes())
        .merge(targets::routes())
        .merge(browse::routes().layer(Extension(tickets.clone())))
        .merge(objects::routes())
        .merge(restore::routes())
        .fallback(async || (StatusCode::NOT_FOUND, "there is nothing at this path\n"))
        .layer(from_fn_with_state(guard.clone(), token::check));
    let all = Router::new()
        .route(LIVE_PATH, get(async || "live\n"))
        .route(READY_PATH, get(ready))
        .route(WHOLE_PATH, get(whole))
        .route("/metrics", get(scrape).with_state((guard.clone(), metrics)))
        .merge(console::routes())
        .merge(
            objects::download_route(tickets)
                .route_layer(from_fn_with_state(guard.clone(), token::log_download)),
        )
        .merge(guarded)
        .layer(axum::middleware::map_response(console::confine))
        .with_state(daemon);
    listener.serve(Arc::new(Routes(all)), clients, std::future::pending()).await;
}

struct Routes(Router);

impl Handler for Routes {
    type Body = axum::body::Body;

    async fn answer(
        &self,
        mut request: Request<Incoming>,
        connection: &Arc<Connection>,
    ) -> Response {
        request.extensions_mut().insert(connection.clone());
        let Ok(response) = self.0.clone().oneshot(request).await;
        response
    }
}

fn unavailable(error: anyhow::Error) -> (StatusCode, String) {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}\n"))
}

/// A wrong token gets the open page, so that a change of the token blinds no monitor.
async fn scrape(
    State((guard, metrics)): State<(Arc<token::Guard>, Metrics)>,
    Extension(connection): Extension<Arc<Connection>>,
    headers: HeaderMap,
) -> impl IntoResponse {
    let has_token = headers.contains_key(header::AUTHORIZATION)
        && guard.admits(&headers, &connection).await.is_some();
    let page = if has_token { metrics.render_with_private() } else { metrics.render() };
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], page)
}

async fn ready(State(daemon): Shared) -> Answer<&'static str> {
    daemon.readiness().map(|()| "ready\n").map_err(unavailable)
}

async fn whole(State(daemon): Shared) -> Answer<&'static str> {
    let troubles = daemon.diagnose().await.map_err(unavailable)?.public_troubles();
    if troubles.is_empty() {
        Ok("whole\n")
    } else {
        Err(unavailable(anyhow::anyhow!(troubles.join("\n"))))
    }
}

async fn status(State(daemon): Shared) -> Answer<Json<Status>> {
    status::gather(&daemon).await.map(Json).map_err(unavailable)
}

async fn jobs(State(daemon): Shared) -> Answer<Json<Vec<NodeJobs>>> {
    status::jobs(&daemon).await.map(Json).map_err(unavailable)
}

async fn keys(State(daemon): Shared) -> Answer<Json<Vec<api::KeyStatus>>> {
    let map = daemon.host().map_err(unavailable)?.coordinator().rights_in_force().await;
    let why = "too few nodes answer to tell which keys work, and one that was revoked still may; \
               bring them back. `cairn admin status --json` has the keys that one node knows of\n";
    map.map(|map| Json(access::key_statuses(&map)))
        .or(Err((StatusCode::SERVICE_UNAVAILABLE, why.into())))
}

async fn usage(State(daemon): Shared) -> Answer<Json<UsageReport>> {
    usage::report(&daemon).await.map(Json).map_err(unavailable)
}

async fn locate(State(daemon): Shared, Query(name): Query<VersionName>) -> Answer<Json<Location>> {
    status::locate(&daemon, &name).await.map(Json).map_err(unavailable)
}

async fn safe_to_stop(
    State(daemon): Shared,
    Query(nodes): Query<Nodes>,
    Query(scope): Query<api::StopScope>,
) -> Answer<Json<StopVerdict>> {
    maintenance::judge_stop(&daemon, &nodes, scope).await.map(Json)
}

/// A field that is left out means the widest thing, such as every disk, so a misnamed one is refused.
/// Serde cannot do that beside flattened fields.
fn parse_command(given: &Value) -> anyhow::Result<Command> {
    let command = Command::deserialize(given)?;
    let known = serde_json::to_value(&command)?;
    for (name, _) in given.as_object().into_iter().flatten() {
        anyhow::ensure!(known.get(name).is_some(), "the command has no field {name:?}");
    }
    Ok(command)
}

async fn command(
    State(daemon): Shared,
    Extension(token::Holder(token)): Extension<token::Holder>,
    Json(given): Json<Value>,
) -> Answer<(token::Deeds, Answer<Json<Done>>)> {
    let malformed = |error| (StatusCode::UNPROCESSABLE_ENTITY, format!("{error}\n"));
    let command = parse_command(&given).map_err(malformed)?;
    let text = |name: &str| given[name].as_str();
    let object = ["id", "name", "node", "zone"].into_iter().find_map(text);
    let deed = Deed::of_command(text("command").unwrap_or_default(), text("bucket"), object);
    Ok((Extension(vec![deed]), carry_out(daemon, &token, command).await))
}

async fn carry_out(daemon: Arc<Daemon>, token: &str, command: Command) -> Answer<Json<Done>> {
    daemon.host().map_err(unavailable)?;
    tracing::info!(?command, token, "an operator gave a command");
    // In a task of its own, so that a client that hangs up does not leave it half done.
    let sender = Sender::current().expect("each connection has one");
    let done = tokio::spawn(sender.scope(async move { commands::execute(&daemon, command).await }));
    let done = done.await.map_err(|error| unavailable(error.into()))?;
    done.map(Json).map_err(|error| (commands::status_of(&error), format!("{error:#}\n")))
}
