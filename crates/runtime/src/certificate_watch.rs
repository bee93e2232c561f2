//! Reloads the certificates on SIGHUP, and reports their expiry in the log and as a metric.

use crate::clock;
use crate::node_state::NodeState;
use std::sync::Arc;
use std::time::Duration;
use tokio::signal::unix::Signal;

const WARNING_INTERVAL: Duration = Duration::from_hours(1);

pub async fn watch_certificates(state: Arc<NodeState>, mut hangup: Signal) {
    metrics::gauge!("hearthdb_certificate_reload_failed").set(0);
    loop {
        report_expiries(&state);
        if tokio::time::timeout(WARNING_INTERVAL, hangup.recv()).await.is_ok() {
            reload_certificates(&state).await;
        }
    }
}

async fn reload_certificates(state: &NodeState) {
    let Some(tls) = state.tls.clone() else {
        return tracing::info!("ignored SIGHUP, because the node has no [tls] table");
    };
    let peer_address = state.get_peer_address().to_owned();
    let result =
        tokio::task::spawn_blocking(move || tls.reload_files(&peer_address)).await.expect("a panic ends the process");
    metrics::gauge!("hearthdb_certificate_reload_failed").set(u8::from(result.is_err()));
    match result {
        Ok(()) => {
            state.mark_report_changed();
            tracing::info!("reloaded the certificates");
        }
        Err(error) => {
            tracing::error!(
                error = format!("{error:#}"),
                "cannot reload the certificates; the previous ones stay in use"
            );
        }
    }
}

fn report_expiries(state: &NodeState) {
    let now = clock::get_unix_time_ms() / 1000;
    for (key, expiry) in state.tls.iter().flat_map(|tls| tls.list_expiries()) {
        metrics::gauge!("hearthdb_certificate_expiry_timestamp_seconds", "key" => key).set(expiry.expiry_time as f64);
        if now > expiry.expiry_time {
            tracing::error!(key, "the certificate has expired; replace it, and send SIGHUP");
        } else if now >= expiry.warning_time {
            let remaining_hours = (expiry.expiry_time - now) / 3600;
            tracing::warn!(key, remaining_hours, "the certificate expires soon; replace it, and send SIGHUP");
        }
    }
}

/// Returns why new connections to the node fail, if a certificate has expired.
pub fn explain_expired_certificate(state: &NodeState) -> Option<String> {
    let now = clock::get_unix_time_ms() / 1000;
    let (key, _) = state.tls.as_ref()?.list_expiries().into_iter().find(|(_, expiry)| now > expiry.expiry_time)?;
    Some(format!("the certificate in {key} has expired; replace it, and send SIGHUP"))
}
