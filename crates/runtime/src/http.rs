//! Serves `/metrics`, `/health` and `/ready` on the control thread.

use crate::certificate_watch::explain_expired_certificate;
use crate::clock;
use crate::handshake::Transport;
use crate::inbox::{Command, Inbox};
use crate::listener::accept_connections;
use crate::node_state::NodeState;
use crate::tls::TlsContext;
use hearthdb_protocol::worker::WorkerStatus;
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::sync::oneshot;

const MAX_CONNECTION_COUNT: usize = 64;
/// A worker that does not report its status within this time counts as unhealthy.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// Histogram samples are buffered for at most this time.
const METRICS_MAINTENANCE_INTERVAL: Duration = Duration::from_secs(5);
const DURATION_BUCKETS_SECONDS: [f64; 16] =
    [0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 3.0, 10.0, 60.0];

static METRICS_RECORDER: LazyLock<PrometheusHandle> = LazyLock::new(|| {
    PrometheusBuilder::new()
        .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &DURATION_BUCKETS_SECONDS)
        .and_then(PrometheusBuilder::install_recorder)
        .expect("the process has no other metrics recorder")
});

/// Call this before any metric handle is created, because earlier handles record nothing.
pub fn install_metrics_recorder() {
    LazyLock::force(&METRICS_RECORDER);
    crate::metric_descriptions::describe_metrics();
}

pub async fn run_metrics_maintenance() {
    loop {
        tokio::time::sleep(METRICS_MAINTENANCE_INTERVAL).await;
        METRICS_RECORDER.run_upkeep();
    }
}

pub async fn serve_http(
    listener: TcpListener,
    tls: Option<TlsContext>,
    state: Arc<NodeState>,
    inboxes: Arc<[Arc<Inbox>]>,
) {
    accept_connections(
        listener,
        "http",
        MAX_CONNECTION_COUNT,
        || (),
        |socket, permit| {
            let (state, inboxes) = (state.clone(), inboxes.clone());
            let tls_acceptor = tls.as_ref().map(TlsContext::get_client_acceptor);
            async move {
                let _permit = permit;
                match tls_acceptor {
                    Some(acceptor) => serve_connection(acceptor.accept(socket).await?, &state, &inboxes).await,
                    None => serve_connection(socket, &state, &inboxes).await,
                }
            }
        },
    )
    .await;
}

async fn serve_connection(transport: impl Transport, state: &NodeState, inboxes: &[Arc<Inbox>]) -> anyhow::Result<()> {
    let service = hyper::service::service_fn(|request: Request<_>| async move {
        let (status, body) = match request.uri().path() {
            "/metrics" => (StatusCode::OK, render_metrics()),
            path @ ("/health" | "/ready") => match find_problem(state, inboxes, path == "/ready").await {
                None => (StatusCode::OK, "ok\n".to_owned()),
                Some(problem) => (StatusCode::SERVICE_UNAVAILABLE, problem),
            },
            _ => (StatusCode::NOT_FOUND, "the endpoints are /metrics, /health and /ready\n".to_owned()),
        };
        Response::builder().status(status).header(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8").body(body)
    });
    Ok(http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(transport), service).await?)
}

/// Describes the first worker that is unresponsive or, if `requires_readiness`, anything that is not ready.
async fn find_problem(state: &NodeState, inboxes: &[Arc<Inbox>], requires_readiness: bool) -> Option<String> {
    if let Some(reason) = state.get_startup_wait_reason() {
        return requires_readiness.then(|| reason + "\n");
    }
    if let Some(reason) = explain_expired_certificate(state).filter(|_| requires_readiness) {
        return Some(reason + "\n");
    }
    for (worker_index, inbox) in inboxes.iter().enumerate() {
        let (sender, receiver) = oneshot::channel();
        inbox.send_command(Command::GetStatus(sender));
        let reason = match tokio::time::timeout(STATUS_TIMEOUT, receiver).await {
            Ok(Ok(WorkerStatus::Ready)) => continue,
            Ok(Ok(WorkerStatus::NotReady { .. })) if !requires_readiness => continue,
            Ok(Ok(
                WorkerStatus::NotReady { reason }
                | WorkerStatus::Failed { reason }
                | WorkerStatus::Superseded { reason },
            )) => reason,
            Ok(Ok(WorkerStatus::Stopped) | Err(_)) => "stopped".to_owned(),
            Err(_) => format!("no response within {STATUS_TIMEOUT:?}"),
        };
        return Some(format!("worker {worker_index}: {reason}\n"));
    }
    None
}

fn render_metrics() -> String {
    metrics::counter!("hearthdb_process_cpu_microseconds_total").absolute(clock::get_process_cpu_time_us());
    metrics::gauge!("hearthdb_cluster_version").set(hearthdb_base::cluster_version::get_active_version().0);
    if let Some(resident_bytes) = read_resident_bytes() {
        metrics::gauge!("hearthdb_process_resident_bytes").set(resident_bytes as f64);
    }
    METRICS_RECORDER.render()
}

pub fn read_resident_bytes() -> Option<usize> {
    let page_count: usize = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size())
}
