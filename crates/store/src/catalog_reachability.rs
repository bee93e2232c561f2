//! Transfers the catalog's leadership from a node that reaches no majority of the regions to one that does.
//!
//! An election needs only a quorum of catalog nodes, but control commands need a majority of the directories.

use crate::host::ReplicaHost;
use crate::leaders::Leaders;
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_catalog::find_majority_value;
use hearthdb_protocol::store::StoreMessage;
use hearthdb_protocol::worker::Context;
use std::time::Duration;

/// Longer than a router without calls takes to find a region unreachable, so an outage that affects every catalog node
/// causes no transfer.
const MIN_STABLE_DURATION: Duration = Duration::from_secs(5);
const QUERY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct CatalogReachability {
    /// Whether this node reaches a majority of the regions, and since when. `None` without a replica of the catalog.
    state: Option<(bool, Instant)>,
    is_healthy: bool,
    next_query_time: Instant,
}

impl CatalogReachability {
    /// Returns whether this node reaches a majority of the regions, or `None` if that has changed recently.
    fn get_stable_reachability(&self, now: Instant) -> Option<bool> {
        let (reaches_majority, start_time) = self.state?;
        (now - start_time >= MIN_STABLE_DURATION).then_some(reaches_majority)
    }

    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &ReplicaHost, is_healthy: bool, now: Instant) {
        let Some(status) = host.replication.get_status(ShardId::CATALOG) else { return self.state = None };
        let is_reachable = |region| host.router.is_region_reachable(region);
        let reaches_majority = find_majority_value(host.router.get_topology(), is_reachable) == Some(true);
        self.state = self.state.filter(|(previous, _)| *previous == reaches_majority).or(Some((reaches_majority, now)));
        self.is_healthy = is_healthy;
        if host.is_leader(ShardId::CATALOG)
            && self.get_stable_reachability(now) == Some(false)
            && now >= self.next_query_time
        {
            self.next_query_time = now + QUERY_INTERVAL;
            for follower in &status.followers {
                host.send_to_peer(context, follower.node, StoreMessage::CatalogSuccessorQuery);
            }
        }
    }

    pub fn handle_query(&self, context: &mut dyn Context, host: &ReplicaHost, leader: NodeId, now: Instant) {
        if self.is_healthy && !host.is_corrupt(ShardId::CATALOG) && self.get_stable_reachability(now) == Some(true) {
            host.send_to_peer(context, leader, StoreMessage::CatalogSuccessorReply);
        }
    }

    pub fn handle_reply(&self, host: &mut ReplicaHost, leaders: &mut Leaders, successor: NodeId, now: Instant) {
        if self.get_stable_reachability(now) == Some(false) {
            leaders.propose_open_batches(host);
            if host.replication.transfer_leadership(ShardId::CATALOG, successor).is_ok() {
                tracing::warn!(
                    "transferred the catalog's leadership because this node reaches no majority of the regions"
                );
            }
        }
    }
}
