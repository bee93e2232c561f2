//! Tracks since when each peer is silent, and whether its process has exited. The results affect timeouts, never safety.

use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{Instant, NodeId};
use rustc_hash::FxHashMap;
use std::time::Duration;

#[derive(Default)]
struct Peer {
    message_time: Instant,
    has_exited: bool,
}

#[derive(Default)]
pub struct PeerMonitor {
    peers: FxHashMap<NodeId, Peer>,
}

impl PeerMonitor {
    pub fn record_message(&mut self, node: NodeId, now: Instant) {
        let peer = self.peers.entry(node).or_default();
        (peer.message_time, peer.has_exited) = (now, false);
    }

    /// The transport also closes a connection that has stalled, but only after much longer than
    /// `max_unresponsive_duration`.
    pub fn record_disconnection(&mut self, node: NodeId, now: Instant, max_unresponsive_duration: Duration) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.has_exited |= now - peer.message_time < max_unresponsive_duration;
        }
    }

    pub fn has_exited(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.has_exited)
    }

    /// Returns `None` before cluster version 5. Without its link reports, two followers exchange no messages, so their
    /// silence shows nothing.
    pub fn get_silence_start_time(&self, node: NodeId) -> Option<Instant> {
        self.peers.get(&node).filter(|_| is_version_5_active()).map(|peer| peer.message_time)
    }
}
