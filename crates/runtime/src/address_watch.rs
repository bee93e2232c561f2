//! Reads the configured addresses of the peers again while connections fail.

use crate::connector::Connector;
use hearthdb_base::NodeId;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

/// Returns the current value of `NodeOptions::fallback_peer_addresses`. It may block.
pub type AddressSource = Arc<dyn Fn() -> anyhow::Result<BTreeMap<NodeId, String>> + Send + Sync>;

/// The configured addresses that differ from those at the node's start.
#[derive(Default)]
pub struct ChangedAddresses {
    addresses: Mutex<BTreeMap<NodeId, String>>,
    has_connection_failed: AtomicBool,
}

impl ChangedAddresses {
    pub fn get_address(&self, node: NodeId) -> Option<String> {
        self.lock_addresses().get(&node).cloned()
    }

    pub fn record_connection_failure(&self) {
        self.has_connection_failed.store(true, Ordering::Relaxed);
    }

    fn lock_addresses(&self) -> MutexGuard<'_, BTreeMap<NodeId, String>> {
        self.addresses.lock().expect("no code panics while it holds the addresses")
    }
}

/// Keeps the previous addresses while `source` fails.
pub async fn watch_addresses(connector: Arc<Connector>, source: AddressSource) {
    let (changed_addresses, mut was_readable) = (&connector.changed_addresses, true);
    loop {
        tokio::time::sleep(RELOAD_INTERVAL).await;
        if !changed_addresses.has_connection_failed.swap(false, Ordering::Relaxed) {
            continue;
        }
        let source = source.clone();
        let Ok(result) = tokio::task::spawn_blocking(move || source()).await else { return };
        let should_log_error = std::mem::replace(&mut was_readable, result.is_ok());
        match result {
            Ok(mut addresses) => {
                addresses.retain(|node, address| connector.fallback_addresses.get(node) != Some(address));
                let changed_count = addresses.len();
                if std::mem::replace(&mut *changed_addresses.lock_addresses(), addresses.clone()) != addresses {
                    tracing::info!(changed_count, "the configuration has new addresses of peers");
                }
            }
            Err(error) if should_log_error => {
                tracing::warn!(error = format!("{error:#}"), "cannot read the configured addresses again");
            }
            Err(_) => {}
        }
    }
}
