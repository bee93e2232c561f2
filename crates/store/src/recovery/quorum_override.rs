//! Carries out the operator's declaration that nodes are permanently lost.
//!
//! The override can lose commits, so it applies as narrowly as possible: only shortly after the start that has
//! taken a `LossDeclaration`, once per group, and only to groups that cannot elect a leader by the usual rule and have one
//! of those nodes as a voter, or this node as their only one.
//!
//! # Invariants
//! - A replica may override only while no other node reports a later end of the shard's log, or the same end and a
//!   higher node id. A survivor that lags does not know the newest members, and each of two memberships would otherwise
//!   elect a leader of its own. So every node that is neither lost nor decommissioned must respond, not only the
//!   voters.
//! - A sole voter declares itself lost to the others, so that a learner whose log is later can override in its place.
//!   A declared node that has sent a query counts in the comparison, so only one of the two overrides.
//! - A replica does not pass on the declaration of a node that has reported a later log. The recipient may not have
//!   received that position, and would override without it.

use crate::host::ReplicaHost;
use crate::recovery::sole_voters::is_sole_voter;
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::replication::{LogPosition, ReplicaState};
use hearthdb_protocol::store::StoreMessage;
use hearthdb_protocol::topology::NodeDescriptor;
use hearthdb_protocol::worker::Context;
use hearthdb_replication::GroupStatus;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

/// The uptime during which the override is in force. Before it, groups get the chance to elect a leader normally.
const ACTIVE_UPTIME: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(60);
const WAIT_LOG_INTERVAL: Duration = Duration::from_secs(5);
/// A reply with an earlier position may be a delayed one. After this long without the later, the replica has lost it.
const POSITION_LIFETIME: Duration = Duration::from_secs(5);

/// The search for the most complete surviving replica of one leaderless shard.
struct PositionQuery {
    declared_nodes: Vec<NodeId>,
    expiry_time: Instant,
    /// Each with the time of its last report.
    positions: BTreeMap<NodeId, (Option<LogPosition>, Instant)>,
    next_log_time: Instant,
}

pub(crate) struct QuorumOverride {
    /// The replicas to which this node's declaration still applies, each with its last entry at the start.
    pending_shards: BTreeMap<ShardId, LogPosition>,
    position_queries: BTreeMap<ShardId, PositionQuery>,
}

impl QuorumOverride {
    pub fn new(host: &ReplicaHost) -> Self {
        let shards = host.replicas.keys().filter(|_| !host.list_lost_nodes().is_empty());
        let pending_shards = shards.filter_map(|shard| Some((*shard, host.replication.get_last_position(*shard)?)));
        Self { pending_shards: pending_shards.collect(), position_queries: BTreeMap::new() }
    }

    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &mut ReplicaHost, uptime: Duration) {
        let now = context.get_time();
        self.pending_shards
            .retain(|shard, position| uptime < ACTIVE_UPTIME.end && may_need_override(host, *shard, *position));
        if ACTIVE_UPTIME.contains(&uptime) {
            for shard in Vec::from_iter(self.pending_shards.keys().copied()) {
                self.start_position_query(shard, &host.list_lost_nodes(), now, ACTIVE_UPTIME.end - uptime);
            }
        }
        self.position_queries.retain(|&shard, query| {
            let is_running = now < query.expiry_time && host.replication.get_leader(shard).is_none();
            if is_running {
                query.advance_position_query(context, host, shard, self.pending_shards.contains_key(&shard));
            } else {
                host.replication.cancel_quorum_override(shard);
            }
            is_running
        });
    }

    fn start_position_query(
        &mut self,
        shard: ShardId,
        declared_nodes: &[NodeId],
        now: Instant,
        duration: Duration,
    ) -> &mut PositionQuery {
        self.position_queries.entry(shard).or_insert_with(|| PositionQuery {
            declared_nodes: declared_nodes.to_vec(),
            expiry_time: now + duration,
            positions: BTreeMap::new(),
            next_log_time: now + WAIT_LOG_INTERVAL,
        })
    }

    /// Handles `OverrideQuery` and `OverrideReply`. A query also passes the operator's declaration on.
    pub fn handle_message(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        from: NodeId,
        message: StoreMessage,
    ) {
        let (shard, position) = match message {
            StoreMessage::OverrideQuery { shard, lost_nodes, lost_regions, remaining_time, position } => {
                // Any survivor of the catalog may become its leader, and must not use the names of an earlier command.
                if !self.pending_shards.contains_key(&shard) {
                    host.catalog_permission.lost_regions = lost_regions;
                }
                let own_position = host.replication.get_last_position(shard);
                if own_position.is_some() {
                    let query = self.start_position_query(shard, &lost_nodes, context.get_time(), remaining_time);
                    if lost_nodes.contains(&from) && !query.declared_nodes.contains(&from) {
                        query.declared_nodes.push(from);
                    }
                }
                host.send_to_peer(context, from, StoreMessage::OverrideReply { shard, position: own_position });
                (shard, Some(position))
            }
            StoreMessage::OverrideReply { shard, position } => (shard, position),
            _ => return,
        };
        if let Some(query) = self.position_queries.get_mut(&shard) {
            let (known_position, report_time) = query.positions.entry(from).or_default();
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

/// The lost nodes may return and hold the only copies of later commits, so a declaration ends for a group once that has
/// recovered. A group that has recovered beside a lost minority of its voters needs the override after a restart of
/// another survivor, unless one of those voters has registered since `start_position`.
fn may_need_override(host: &ReplicaHost, shard: ShardId, start_position: LogPosition) -> bool {
    let Some(GroupStatus { state, membership, .. }) = host.replication.get_status(shard) else { return false };
    let lost_nodes = host.list_lost_nodes();
    let lost_voter_count = lost_nodes.iter().filter(|node| membership.voters.contains(node)).count();
    let mut positions = lost_nodes.iter().filter_map(|node| Some(membership.find_registration(*node)?.position));
    state != ReplicaState::Recovered
        || (lost_voter_count > 0
            && 2 * lost_voter_count < membership.voters.len()
            && positions.all(|position| position <= start_position))
}

impl PositionQuery {
    fn advance_position_query(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        shard: ShardId,
        is_declared_here: bool,
    ) {
        let (Some(position), Some(status)) =
            (host.replication.get_last_position(shard), host.replication.get_status(shard))
        else {
            return;
        };
        let voters = &status.membership.voters;
        let accepts_own_disk = is_declared_here && is_sole_voter(host, shard);
        if !accepts_own_disk && !voters.iter().any(|voter| self.declared_nodes.contains(voter)) {
            return;
        }
        let now = context.get_time();
        let own_node = host.address.node;
        let has_later_log =
            |node: NodeId| self.positions.get(&node).map(|(other, _)| (*other, node) > (Some(position), own_node));
        let forwarded_nodes = self.declared_nodes.iter().copied().filter(|node| has_later_log(*node) != Some(true));
        let lost_nodes = Vec::from_iter(forwarded_nodes.chain(accepts_own_disk.then_some(own_node)));
        let mut blocking_nodes = Vec::new();
        for node in self.list_queried_nodes(host, voters) {
            let (lost_nodes, remaining_time) = (lost_nodes.clone(), self.expiry_time - now);
            let lost_regions = host.catalog_permission.lost_regions.clone();
            host.send_to_peer(
                context,
                node,
                StoreMessage::OverrideQuery { shard, lost_nodes, lost_regions, remaining_time, position },
            );
            // The election needs every voter that is not declared lost.
            let is_optional =
                !voters.contains(&node) && host.get_map().get_store(node).is_some_and(|store| store.is_decommissioned);
            if has_later_log(node).unwrap_or(!is_optional) {
                blocking_nodes.push(node);
            }
        }
        if blocking_nodes.is_empty() {
            // A voter without data may have been removed in the lost entries, and then rejects its vote.
            let is_lost = |node: &NodeId| {
                self.declared_nodes.contains(node) || matches!(self.positions.get(node), Some((None, _)))
            };
            // A sole voter loses only the entries that its disk has lost.
            let lost_voters: Vec<_> =
                voters.iter().copied().filter(|node| is_lost(node) && !accepts_own_disk).collect();
            host.replication.override_quorum(shard, &lost_voters);
        } else if now >= self.next_log_time {
            self.next_log_time = now + WAIT_LOG_INTERVAL;
            let nodes: Vec<_> = blocking_nodes.iter().map(|node| host.get_node_name(*node)).collect();
            tracing::warn!(
                %shard, ?nodes,
                "the quorum override waits for nodes that have a later log or do not answer; if they are lost too, \
                 repeat `hearthdb override-quorum` with them in --lost-nodes"
            );
        }
    }

    fn list_queried_nodes(&self, host: &ReplicaHost, voters: &[NodeId]) -> BTreeSet<NodeId> {
        let mut nodes: BTreeSet<_> = host.get_map().stores.keys().copied().collect();
        if nodes.is_empty() {
            let region = host.router.get_topology().get_region(host.region);
            nodes.extend(region.iter().flat_map(|region| &region.stores).map(NodeDescriptor::get_id));
        }
        nodes.extend(voters);
        nodes.retain(|node| !self.declared_nodes.contains(node));
        nodes.extend(self.positions.keys());
        nodes.remove(&host.address.node);
        nodes
    }
}
