//! Serves a verifier's findings as Prometheus text.

use std::convert::Infallible;
use std::sync::Arc;

use hyper::Response;
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use super::prober::Prober;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Counters = Family<Vec<(&'static str, String)>, Counter>;

pub async fn serve(listener: TcpListener, prober: Arc<Prober>) {
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            continue;
        };
        let prober = Arc::clone(&prober);
        let service = service_fn(move |_| {
            let mut response = Response::new(render(&prober));
            response
                .headers_mut()
                .insert(CONTENT_TYPE, hyper::header::HeaderValue::from_static(OPEN_METRICS));
            async { Ok::<_, Infallible>(response) }
        });
        let mut builder = http1::Builder::new();
        tokio::spawn(
            builder.timer(TokioTimer::new()).serve_connection(TokioIo::new(stream), service),
        );
    }
}

fn render(prober: &Prober) -> String {
    let findings = prober.findings.lock();
    let (violations, failures): (Counter, Counter) = Default::default();
    violations.inc_by(findings.violation_count);
    failures.inc_by(findings.failed.values().sum());
    let answers = Counters::default();
    for (&(node, probe), &count) in &findings.answered {
        let node = prober.setup.target.nodes[node].name.clone();
        answers
            .get_or_create(&vec![("node", node), ("request", format!("{probe:?}"))])
            .inc_by(count);
    }

    let mut registry = Registry::with_prefix("cairn_verify");
    registry.register("violations", "Answers that broke a promise", violations);
    registry.register("failures", "Requests that got no answer to check", failures);
    registry.register("answers", "Answers that were checked", answers);
    let mut text = String::new();
    let _infallible = prometheus_client::encoding::text::encode(&mut text, &registry);
    text
}
