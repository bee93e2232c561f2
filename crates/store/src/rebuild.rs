//! Decides when a damaged replica may discard its data, after which its leader rebuilds it from a snapshot.
//!
//! A damaged replica may still be needed: its log for the quorum, and its undamaged files as the last copy.
//! So the replica asks its leader, which agrees for one replica at a time, and only if the leader's own data is intact
//! and the other voters form a majority.

use crate::host::Host;
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::store::StoreMessage;
use hearthdb_protocol::worker::Context;
use metrics::counter;
use std::collections::BTreeMap;
use std::time::Duration;

/// Longer than a leader needs to notice that a replica has discarded its data.
const RECORD_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct RebuildArbiter {
    last_damage_time: Option<Instant>,
    request_times: BTreeMap<(ShardId, NodeId), Instant>,
    grant_times: BTreeMap<ShardId, Instant>,
}

impl RebuildArbiter {
    pub fn record_own_damage(&mut self, host: &mut Host, shard: ShardId, reason: &str, now: Instant) {
        tracing::error!(%shard, reason, "replica is damaged and will be rebuilt");
        counter!("hearthdb_store_damaged_replicas_total").increment(1);
        host.replicas.entry(shard).and_modify(|replica| replica.is_damaged = true);
        self.last_damage_time = Some(now);
    }

    pub fn is_damage_recent(&self, now: Instant) -> bool {
        self.last_damage_time.is_some_and(|time| now - time < RECORD_LIFETIME)
    }

    /// Returns whether `node` has recently asked this worker to rebuild its replica.
    pub fn is_replica_damaged(&self, shard: ShardId, node: NodeId) -> bool {
        self.request_times.contains_key(&(shard, node))
    }

    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &Host, now: Instant) {
        self.request_times.retain(|_, time| now - *time < RECORD_LIFETIME);
        self.grant_times.retain(|_, time| now - *time < RECORD_LIFETIME);
        for (&shard, _) in host.replicas.iter().filter(|(_, replica)| replica.is_damaged) {
            if let Some(leader) = host.replication.get_leader(shard).filter(|leader| *leader != host.address.node) {
                host.send_to_peer(context, leader, StoreMessage::RebuildRequest { shard });
            }
        }
    }

    pub fn handle_request(&mut self, context: &mut dyn Context, host: &Host, shard: ShardId, node: NodeId) {
        let now = context.get_time();
        self.request_times.insert((shard, node), now);
        if !host.is_leader(shard) || host.is_damaged(shard) || self.grant_times.contains_key(&shard) {
            return;
        }
        let Some(status) = host.replication.get_status(shard) else { return };
        let voters = &status.membership.voters;
        let other_followers = status.followers.iter().filter(|follower| follower.node != node);
        let healthy_count =
            1 + other_followers.filter(|follower| follower.is_caught_up && voters.contains(&follower.node)).count();
        if healthy_count > voters.len() / 2 {
            self.grant_times.insert(shard, now);
            host.send_to_peer(context, node, StoreMessage::RebuildGrant { shard });
        }
    }
}
