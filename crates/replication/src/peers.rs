//! Tells a peer whose process has exited from one that is only unresponsive. The result affects timeouts, never safety.

use hearthdb_base::{Instant, NodeId};
use rustc_hash::FxHashMap;
use std::time::Duration;

#[derive(Default)]
pub struct PeerMonitor {
    /// When each peer's last message arrived, or `None` if the peer has exited since.
    message_times: FxHashMap<NodeId, Option<Instant>>,
}

impl PeerMonitor {
    pub fn record_message(&mut self, node: NodeId, now: Instant) {
        self.message_times.insert(node, Some(now));
    }

    /// The transport also closes a connection that has stalled, but only after much longer than
    /// `max_unresponsive_duration`.
    pub fn record_disconnection(&mut self, node: NodeId, now: Instant, max_unresponsive_duration: Duration) {
        if let Some(message_time) = self.message_times.get_mut(&node) {
            message_time.take_if(|time| now - *time < max_unresponsive_duration);
        }
    }

    pub fn has_exited(&self, node: NodeId) -> bool {
        self.message_times.get(&node) == Some(&None)
    }
}
