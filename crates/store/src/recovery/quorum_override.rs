//! Carries out the operator's declaration that nodes are permanently lost.
//!
//! The override can lose commits, so it applies as narrowly as possible: only shortly after the start that was given
//! `lost_nodes`, and only to groups that have one of those nodes as a voter and cannot elect a leader by the usual rule.
//! `LossDeclaration` limits it to once per group.
//!
//! # Invariants
//! - A replica may override only while no other node reports a later end of the shard's log, or the same end and a
//!   higher node id. A survivor that lags does not know the newest members, and each of two memberships would otherwise
//!   elect a leader of its own. So every node that is neither lost nor decommissioned must answer, not only the voters.

use crate::host::Host;
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::replication::LogPosition;
use hearthdb_protocol::store::StoreMessage;
use hearthdb_protocol::topology::NodeDescriptor;
use hearthdb_protocol::worker::Context;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

/// The uptime during which the override is in force. Before it, groups get the chance to elect a leader normally.
const ACTIVE_UPTIME: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(60);
const WAIT_LOG_INTERVAL: Duration = Duration::from_secs(5);
/// A reply with an earlier position may be a delayed one. After this long without the later, the replica has lost it.
const POSITION_LIFETIME: Duration = Duration::from_secs(5);

/// The search for the most complete surviving replica of one leaderless shard.
struct Survey {
    declared_nodes: Vec<NodeId>,
    expiry_time: Instant,
    /// Each with the time of its last report.
    positions: BTreeMap<NodeId, (Option<LogPosition>, Instant)>,
    next_log_time: Instant,
}

#[derive(Default)]
pub(crate) struct QuorumOverride {
    surveys: BTreeMap<ShardId, Survey>,
}

impl QuorumOverride {
    pub fn handle_tick(
        &mut self,
        context: &mut dyn Context,
        host: &mut Host,
        pending_shards: Vec<ShardId>,
        uptime: Duration,
    ) {
        let now = context.get_time();
        if ACTIVE_UPTIME.contains(&uptime) {
            let declared_nodes: Vec<_> = host.settings.lost_nodes.iter().map(|name| NodeId::from_name(name)).collect();
            for shard in pending_shards {
                self.start_survey(shard, &declared_nodes, now, ACTIVE_UPTIME.end - uptime);
            }
        }
        self.surveys.retain(|&shard, survey| {
            let is_running = now < survey.expiry_time && host.replication.get_leader(shard).is_none();
            if is_running {
                survey.advance_survey(context, host, shard);
            } else {
                host.replication.cancel_quorum_override(shard);
            }
            is_running
        });
    }

    fn start_survey(&mut self, shard: ShardId, declared_nodes: &[NodeId], now: Instant, duration: Duration) {
        self.surveys.entry(shard).or_insert_with(|| Survey {
            declared_nodes: declared_nodes.to_vec(),
            expiry_time: now + duration,
            positions: BTreeMap::new(),
            next_log_time: now + WAIT_LOG_INTERVAL,
        });
    }

    /// Handles `OverrideQuery` and `OverrideReply`. A query also passes the operator's declaration on.
    pub fn handle_message(&mut self, context: &mut dyn Context, host: &mut Host, from: NodeId, message: StoreMessage) {
        let (shard, position) = match message {
            StoreMessage::OverrideQuery { shard, lost_nodes, remaining_time, position } => {
                let own_position = host.replication.get_last_position(shard);
                if own_position.is_some() {
                    self.start_survey(shard, &lost_nodes, context.get_time(), remaining_time);
                }
                host.send_to_peer(context, from, StoreMessage::OverrideReply { shard, position: own_position });
                (shard, Some(position))
            }
            StoreMessage::OverrideReply { shard, position } => (shard, position),
            _ => return,
        };
        if let Some(survey) = self.surveys.get_mut(&shard) {
            let (known_position, report_time) = survey.positions.entry(from).or_default();
            if position >= *known_position || context.get_time() - *report_time >= POSITION_LIFETIME {
                (*known_position, *report_time) = (position, context.get_time());
            }
        }
        // The sender may rely on the reply at once, so an election in progress must not complete.
        if (position, from) > (host.replication.get_last_position(shard), host.address.node) {
            host.replication.cancel_quorum_override(shard);
        }
    }
}

impl Survey {
    fn advance_survey(&mut self, context: &mut dyn Context, host: &mut Host, shard: ShardId) {
        let (Some(position), Some(status)) =
            (host.replication.get_last_position(shard), host.replication.get_status(shard))
        else {
            return;
        };
        let voters = &status.membership.voters;
        let names_itself =
            **voters == [host.address.node] && host.settings.lost_nodes.contains(&host.settings.node.name);
        if !voters.iter().any(|voter| self.declared_nodes.contains(voter)) {
            return;
        }
        let now = context.get_time();
        let mut blocking_nodes = Vec::new();
        for node in self.list_surveyed_nodes(host, voters) {
            let (lost_nodes, remaining_time) = (self.declared_nodes.clone(), self.expiry_time - now);
            host.send_to_peer(
                context,
                node,
                StoreMessage::OverrideQuery { shard, lost_nodes, remaining_time, position },
            );
            // The election needs every voter that is not declared lost.
            let is_optional =
                !voters.contains(&node) && host.get_map().get_store(node).is_some_and(|store| store.is_decommissioned);
            if self
                .positions
                .get(&node)
                .map_or(!is_optional, |(other, _)| (*other, node) > (Some(position), host.address.node))
            {
                blocking_nodes.push(node);
            }
        }
        if blocking_nodes.is_empty() {
            // A voter without data may have been removed in the lost entries, and then refuses its vote.
            let is_lost = |node: &NodeId| {
                self.declared_nodes.contains(node) || matches!(self.positions.get(node), Some((None, _)))
            };
            // A sole voter that names itself gives up only the entries that its disk has lost.
            let lost_voters: Vec<_> = voters.iter().copied().filter(|node| is_lost(node) && !names_itself).collect();
            host.replication.override_quorum(shard, &lost_voters);
        } else if now >= self.next_log_time {
            self.next_log_time = now + WAIT_LOG_INTERVAL;
            let nodes: Vec<_> = blocking_nodes.iter().map(|node| host.get_node_name(*node)).collect();
            tracing::warn!(
                %shard, ?nodes,
                "the quorum override waits for nodes that have a later log or do not answer; if they are lost too, \
                 add them to --lost-nodes"
            );
        }
    }

    fn list_surveyed_nodes(&self, host: &Host, voters: &[NodeId]) -> BTreeSet<NodeId> {
        let mut nodes: BTreeSet<_> = host.get_map().stores.keys().copied().collect();
        if nodes.is_empty() {
            let region = host.router.get_topology().get_region(host.region);
            nodes.extend(region.iter().flat_map(|region| &region.stores).map(NodeDescriptor::get_id));
        }
        nodes.extend(voters.iter().chain(self.positions.keys()));
        nodes.retain(|node| *node != host.address.node && !self.declared_nodes.contains(node));
        nodes
    }
}
