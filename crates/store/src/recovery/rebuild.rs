//! Decides when a corrupt replica may discard its data, after which its leader rebuilds it from a snapshot.
//!
//! A corrupt replica may still be needed: its log for the quorum, and its intact files as the last copy.
//! So the replica requests permission from its leader, which agrees for one replica at a time, and only if the leader's
//! own data is intact and the other voters form a majority. Without that majority the leader sends a snapshot instead,
//! which replaces the data and keeps the log: a corrupt replica writes no checkpoint, so it stops the truncation of the
//! log that it shares with other shards.
//!
//! A replica on a full disk requests a rebuild too. It cannot write the entries that precede a drop, nor a snapshot
//! beside its data, so nothing else frees its space. The leader agrees only if its own copy is small enough for that to
//! help.
//!
//! # Invariants
//! - An intact replica is discarded only if every entry in its log is on a majority of the voters without it, however
//!   long a grant is delayed. It keeps the position of its last entry, so it does not count as a lost disk in elections.

mod grants;

pub(crate) use grants::Grant;

use crate::host::ReplicaHost;
use crate::snapshot::receiver::SnapshotReceiver;
use bytes::Bytes;
use grants::IssuedGrants;
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::replication::DiskSpace;
use hearthdb_protocol::store::StoreMessage;
use hearthdb_protocol::worker::Context;
use metrics::counter;
use std::collections::BTreeMap;
use std::time::Duration;

/// Longer than a leader needs to notice that a replica has discarded its data.
const RECORD_LIFETIME: Duration = Duration::from_secs(2);
/// How long a full disk blocks the worker before it requests a rebuild. It exceeds the time that a discarded replica
/// takes to free space.
const FULL_DISK_DELAY: Duration = Duration::from_secs(4);
/// How long a corrupt replica requests a grant before it gets a snapshot, which needs space beside its data.
const GRANT_TIMEOUT: Duration = Duration::from_secs(3);
/// A rebuild that would free less than this, plus a sixteenth of the replica, is not requested.
const MIN_FREED_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(crate) struct RebuildCoordinator {
    last_corruption_time: Option<Instant>,
    /// Since when a full disk has blocked this worker, without a discarded replica since.
    full_disk_time: Option<Instant>,
    /// The first and the last request of each corrupt replica.
    request_times: BTreeMap<(ShardId, NodeId), (Instant, Instant)>,
    grant_times: BTreeMap<ShardId, Instant>,
    issued_grants: BTreeMap<ShardId, IssuedGrants>,
    /// What each requester held at a recent time. Under load the others never reach its current index.
    required_indexes: BTreeMap<(ShardId, NodeId), (u64, Instant)>,
}

impl RebuildCoordinator {
    pub fn record_own_corruption(&mut self, host: &mut ReplicaHost, shard: ShardId, reason: &str, now: Instant) {
        tracing::error!(%shard, reason, "replica is damaged and will be rebuilt");
        counter!("hearthdb_store_damaged_replicas_total").increment(1);
        host.replicas.entry(shard).and_modify(|replica| replica.is_corrupt = true);
        self.last_corruption_time = Some(now);
    }

    pub fn is_corruption_recent(&self, now: Instant) -> bool {
        self.last_corruption_time.is_some_and(|time| now - time < RECORD_LIFETIME)
    }

    /// Returns whether `node` has recently requested this worker's permission to rebuild its replica.
    pub fn is_replica_corrupt(&self, shard: ShardId, node: NodeId) -> bool {
        self.request_times.contains_key(&(shard, node))
    }

    pub fn needs_snapshot(&self, host: &ReplicaHost, shard: ShardId, node: NodeId) -> bool {
        self.request_times.get(&(shard, node)).is_some_and(|(first, last)| *last - *first >= GRANT_TIMEOUT)
            && host.is_leader(shard)
            && !host.is_corrupt(shard)
    }

    /// `has_backlog` says whether committed entries wait to be applied.
    pub fn handle_tick(
        &mut self,
        context: &mut dyn Context,
        host: &ReplicaHost,
        receiver: &SnapshotReceiver,
        has_backlog: bool,
    ) {
        let now = context.get_time();
        self.request_times.retain(|_, (_, time)| now - *time < RECORD_LIFETIME);
        self.grant_times.retain(|_, time| now - *time < RECORD_LIFETIME);
        self.required_indexes.retain(|_, (_, time)| now - *time < RECORD_LIFETIME);
        self.issued_grants.retain(|shard, _| host.is_leader(*shard));
        let deficits = Vec::from_iter(receiver.iterate_deficits(host));
        let is_blocked = host.replication.get_disk_health().space == DiskSpace::Exhausted
            || host.engine.has_exhausted_disk()
            || (has_backlog && host.is_disk_full());
        self.full_disk_time = (is_blocked || !deficits.is_empty()).then(|| self.full_disk_time.unwrap_or(now));
        for (&shard, replica) in &host.replicas {
            let max_size_bytes = if replica.is_corrupt {
                None
            } else if self.needs_space(now) && (is_blocked || deficits.contains(&shard)) {
                Some(self.compute_max_size_bytes(host, shard, deficits.contains(&shard), now))
            } else {
                continue;
            };
            if let Some(leader) = host.replication.get_leader(shard).filter(|leader| *leader != host.address.node) {
                host.send_to_peer(context, leader, StoreMessage::RebuildRequest { shard, max_size_bytes });
            }
        }
    }

    /// A rebuild helps if the new copy is smaller, or if it fits once the freed space has let the log be truncated.
    fn compute_max_size_bytes(&self, host: &ReplicaHost, shard: ShardId, needs_snapshot: bool, now: Instant) -> u64 {
        let size_bytes = host.engine.get_shard_size_bytes(shard);
        let used_bytes = size_bytes + host.replication.get_unapplied_bytes(shard);
        let smaller_bytes = (used_bytes / 16 * 15).saturating_sub(MIN_FREED_BYTES);
        let available_bytes = (size_bytes + host.replication.get_releasable_bytes())
            .saturating_add_signed(host.engine.get_spare_disk_bytes());
        // Small replicas free little, so they request a rebuild only after the larger ones.
        let is_eligible = needs_snapshot
            || size_bytes >= MIN_FREED_BYTES
            || self.full_disk_time.is_some_and(|time| now - time >= FULL_DISK_DELAY + RECORD_LIFETIME);
        if is_eligible { available_bytes.max(smaller_bytes) } else { smaller_bytes }
    }

    fn needs_space(&self, now: Instant) -> bool {
        self.full_disk_time.is_some_and(|time| now - time >= FULL_DISK_DELAY)
    }

    /// Returns whether to discard the replica. On a full disk that is one at a time, because one may free enough.
    pub fn accept_grant(&mut self, host: &ReplicaHost, shard: ShardId, grant: Grant, now: Instant) -> bool {
        let is_redundant = host.replicas.contains_key(&shard)
            && host.replication.get_status(shard).is_some_and(|status| grant.covers_replica(&status));
        host.is_corrupt(shard) || (is_redundant && self.needs_space(now) && self.full_disk_time.take().is_some())
    }

    pub fn handle_request(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        shard: ShardId,
        node: NodeId,
        max_size_bytes: Option<u64>,
    ) {
        let now = context.get_time();
        if max_size_bytes.is_none() {
            self.request_times.entry((shard, node)).or_insert((now, now)).1 = now;
        }
        if !host.is_leader(shard)
            || host.is_corrupt(shard)
            || self.grant_times.contains_key(&shard)
            || max_size_bytes.is_some_and(|max_bytes| host.engine.get_shard_size_bytes(shard) >= max_bytes)
        {
            return;
        }
        let Some(status) = host.replication.get_status(shard) else { return };
        // The commits that the replica has acknowledged must stay on a majority without it.
        let requester = status.followers.iter().find(|follower| follower.node == node);
        let held_index = requester.map_or(0, |follower| follower.match_index.min(status.commit_index));
        let (required_index, _) = *self.required_indexes.entry((shard, node)).or_insert((held_index, now));
        let issued_grants = self.issued_grants.entry(shard).or_default();
        if let Some(Grant { term, index }) = issued_grants.issue_grant(&status, node, required_index) {
            self.grant_times.insert(shard, now);
            host.send_to_peer(context, node, StoreMessage::RebuildGrant { shard, term, index });
        } else if issued_grants.needs_revoking_entry(&status, node) {
            // This fails only before the leader serves, and the request is repeated.
            _ = host.replication.propose(shard, status.term, Bytes::new());
        }
    }
}
