//! Keeps the workers from opening a data directory of an older cluster version until the other nodes agree.
//!
//! Opening it is irreversible. So the node first shakes hands with every configured node, and continues once none is
//! incompatible and a majority is compatible. An unresponsive node may be down, or may run the old release behind a
//! partition.

use crate::connector::Connector;
use crate::node_state::{IncompatiblePeerError, OutdatedBinaryError};
use crate::peers::LinkKey;
use hearthdb_base::{Address, NodeId};
use hearthdb_protocol::message::Channel;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinSet;

const RETRY_DELAY: Duration = Duration::from_millis(200);

pub async fn wait_for_peer_agreement(connector: &Arc<Connector>) {
    let state = &connector.state;
    while state.needs_conversion() {
        let Err(cause) = probe_peers(connector).await else {
            tracing::info!("the other nodes agree, so the data directory is converted");
            break;
        };
        let reason = format!(
            "the data directory is that of an earlier release, which can still use it. It is converted once all running \
             nodes have this release, but {cause}"
        );
        if state.get_startup_wait_reason().as_ref() != Some(&reason) {
            tracing::warn!("{reason}");
            state.set_startup_wait_reason(Some(reason));
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
    state.set_startup_wait_reason(None);
}

/// Returns why the peers do not agree.
async fn probe_peers(connector: &Arc<Connector>) -> Result<(), String> {
    let mut addresses = connector.fallback_addresses.clone();
    addresses
        .extend(connector.address_overrides.iter().map(|(name, address)| (NodeId::from_name(name), address.clone())));
    addresses.remove(&NodeId::from_name(&connector.authenticator.identity.name));
    let probes = JoinSet::from_iter(addresses.into_iter().map(|(node, address)| {
        let (connector, link) =
            (connector.clone(), LinkKey { address: Address { node, worker: 0 }, channel: Channel::Interactive });
        async move { connector.try_address(None, link, &address).await.map(drop).map_err(|error| (address, error)) }
    }));
    let results = probes.join_all().await;
    let errors = || results.iter().filter_map(|result| result.as_ref().err());
    let describe_first = |errors: &mut dyn Iterator<Item = &(String, anyhow::Error)>| {
        errors.min_by_key(|(address, _)| address).map(|(address, error)| format!("{address}: {error}"))
    };
    let is_version_mismatch =
        |error: &anyhow::Error| error.is::<IncompatiblePeerError>() || error.is::<OutdatedBinaryError>();
    if let Some(cause) = describe_first(&mut errors().filter(|(_, error)| is_version_mismatch(error))) {
        return Err(cause);
    }
    // Both counts include this node.
    let (node_count, agreeing_count) = (results.len() + 1, results.iter().flatten().count() + 1);
    if 2 * agreeing_count > node_count {
        return Ok(());
    }
    let cause = describe_first(&mut errors()).unwrap_or_default();
    Err(format!(
        "only {agreeing_count} of the {node_count} stores and catalog nodes in the configuration answer, which is no \
         majority; {cause}"
    ))
}
