//! Carries out the operator's declaration that nodes are permanently lost.
//!
//! The override can lose commits, so it applies as narrowly as possible: only shortly after the start that was given
//! `lost_nodes`, and only to groups that cannot elect a leader while one of those nodes is unreachable or empty.

use crate::host::Host;
use hearthdb_base::{NodeId, ShardId};
use hearthdb_protocol::store::StoreMessage;
use hearthdb_protocol::worker::Context;
use hearthdb_replication::WaitReason;
use std::ops::Range;
use std::time::Duration;

/// The uptime during which the override is in force. Before it, groups get the chance to elect a leader normally.
const ACTIVE_UPTIME: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct QuorumOverride {
    /// The overridden groups that have no leader yet, with their lost nodes.
    overrides: Vec<(ShardId, Vec<NodeId>)>,
}

impl QuorumOverride {
    /// Sends the override to every surviving voter of each waiting group, this node included.
    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &Host, uptime: Duration) {
        if host.settings.lost_nodes.is_empty() || !ACTIVE_UPTIME.contains(&uptime) {
            return;
        }
        self.overrides.retain(|(shard, _)| host.replication.get_leader(*shard).is_none());
        for &shard in host.replicas.keys() {
            let Some(status) = host.replication.get_status(shard) else { continue };
            if let Some((_, lost_nodes)) = self.overrides.iter().find(|(overridden, _)| *overridden == shard) {
                for &voter in status.membership.voters.iter().filter(|voter| !lost_nodes.contains(voter)) {
                    let message = StoreMessage::QuorumOverride { shard, lost_nodes: lost_nodes.clone() };
                    host.send_to_peer(context, voter, message);
                }
            } else if let Some(WaitReason::Quorum { unreachable, empty, .. }) = status.wait_reason {
                let declared_nodes = host.settings.lost_nodes.iter().map(|name| NodeId::from_name(name));
                let lost_nodes: Vec<_> =
                    declared_nodes.filter(|node| unreachable.contains(node) || empty.contains(node)).collect();
                if !lost_nodes.is_empty() {
                    tracing::warn!(%shard, lost_nodes = ?host.settings.lost_nodes, "overriding the quorum rule");
                    self.overrides.push((shard, lost_nodes));
                }
            }
        }
    }
}
