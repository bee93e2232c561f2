//! Keeps a shard's only voter from serving a disk that lacks its latest commits.
//!
//! Such a replica is a quorum by itself, so no peer can show that its disk is an old copy, possibly from before the shard
//! gained voters. It therefore reports its position to the catalog nodes, and asks them for it after each start.
//!
//! # Invariants
//! - A restarted sole voter elects itself only after a majority of the catalog nodes, or of their voters, has answered,
//!   and none knows an entry beyond its log. The only exception is a node that names itself in `--lost-nodes`.
//! - Only a recovered replica reports, and only entries that its disk holds.

use crate::host::Host;
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::region_map::DiskId;
use hearthdb_protocol::replication::LogPosition;
use hearthdb_protocol::store::StoreMessage;
use hearthdb_protocol::worker::Context;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Unchanged positions are repeated at this interval, for catalog nodes that have missed or lost them.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// How long a node that names itself in `--lost-nodes` waits for the catalog nodes. It ends before a quorum override
/// starts, after which the shards would need the catalog to serve.
const DECLARED_CATALOG_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct DiskCheck {
    start_time: Instant,
    disk: DiskId,
    query_id: u64,
    answered_nodes: BTreeSet<NodeId>,
    /// The replicas that may not elect themselves, each with the entry that it is known to lack.
    blocked_shards: BTreeMap<ShardId, Option<LogPosition>>,
    /// The shards whose reported position precedes the addition of a second voter.
    sole_voter_shards: BTreeSet<ShardId>,
    reported_positions: BTreeMap<ShardId, LogPosition>,
    next_report_time: Instant,
}

impl DiskCheck {
    pub fn start(context: &mut dyn Context, host: &mut Host, disk: DiskId) -> Self {
        // The catalog has no outside record. It recovers lost commits from the directories.
        let shards = host.replicas.keys().copied().filter(|shard| *shard != ShardId::CATALOG);
        let shards = Vec::from_iter(shards.filter(|shard| is_sole_voter(host, *shard)));
        shards.iter().for_each(|shard| host.replication.set_self_election_blocked(*shard, true));
        Self {
            start_time: context.get_time(),
            disk,
            query_id: context.generate_random(),
            answered_nodes: BTreeSet::new(),
            blocked_shards: shards.into_iter().map(|shard| (shard, None)).collect(),
            sole_voter_shards: BTreeSet::new(),
            reported_positions: BTreeMap::new(),
            next_report_time: context.get_time(),
        }
    }

    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &mut Host, now: Instant) {
        self.unblock_shards(host, |host, shard, _| is_recovered(host, shard));
        if host.settings.lost_nodes.contains(&host.settings.node.name)
            && now - self.start_time >= DECLARED_CATALOG_TIMEOUT
        {
            self.unblock_shards(host, |_, _, missing_position| missing_position.is_none());
        }
        if self.blocked_shards.values().any(Option::is_none) {
            host.send_to_catalog_nodes(context, StoreMessage::PositionQuery { id: self.query_id, disk: self.disk });
        }
        for &shard in host.replicas.keys().filter(|shard| is_recovered(host, **shard)) {
            let Some(applied) = host.replication.get_snapshot_metadata(shard) else { continue };
            if *applied.membership.voters == [host.address.node] {
                self.sole_voter_shards.insert(shard);
            } else if !self.sole_voter_shards.remove(&shard) && self.reported_positions.contains_key(&shard) {
                // Every replica reports once per start, because it may have been a sole voter that nobody heard.
                continue;
            }
            if self.reported_positions.insert(shard, applied.position) != Some(applied.position) {
                self.next_report_time = now;
            }
        }
        if !self.reported_positions.is_empty() && now >= self.next_report_time {
            self.next_report_time = now + REPORT_INTERVAL;
            let positions = Vec::from_iter(self.reported_positions.clone());
            host.send_to_catalog_nodes(context, StoreMessage::PositionReport { disk: self.disk, positions });
        }
    }

    /// Handles `StoreMessage::PositionReply`.
    pub fn handle_reply(&mut self, host: &mut Host, node: NodeId, reply: StoreMessage) {
        let StoreMessage::PositionReply { id, positions, catalog_voters } = reply else { return };
        if id != self.query_id {
            return;
        }
        let positions = BTreeMap::from_iter(positions);
        for (shard, missing_position) in &mut self.blocked_shards {
            let reported_position = positions.get(&shard.index).copied();
            if reported_position > host.replication.get_last_position(*shard).max(*missing_position) {
                tracing::error!(%shard, ?reported_position, "the log lacks commits that this disk has held");
                *missing_position = reported_position;
            }
        }
        self.answered_nodes.insert(node);
        // After a quorum override, the catalog runs without a majority of its configured nodes.
        let has_voter_majority = catalog_voters.is_some_and(|voters| {
            2 * voters.iter().filter(|voter| self.answered_nodes.contains(voter)).count() > voters.len()
        });
        if has_voter_majority || 2 * self.answered_nodes.len() > host.router.get_topology().catalog_nodes.len() {
            self.unblock_shards(host, |_, _, missing_position| missing_position.is_none());
        }
    }

    fn unblock_shards(&mut self, host: &mut Host, is_current: impl Fn(&Host, ShardId, Option<LogPosition>) -> bool) {
        self.blocked_shards.retain(|shard, missing_position| {
            let is_blocked = !is_current(host, *shard, *missing_position);
            if !is_blocked {
                host.replication.set_self_election_blocked(*shard, false);
            }
            is_blocked
        });
    }

    pub fn explain_wait(&self, host: &Host) -> Option<String> {
        let (shard, missing_position) = self.blocked_shards.iter().find(|(shard, _)| is_sole_voter(host, **shard))?;
        let reason = match missing_position {
            None => "waits until a majority of the catalog nodes confirms that its disk is no old copy".to_owned(),
            Some(LogPosition { term, index }) => format!(
                "its log lacks commits that this disk has held (term={term} index={index}); start the shard's other \
                 stores if it has gained any, or this node on its current data directory"
            ),
        };
        Some(format!(
            "shard {shard}: the replica is the only voter that it knows, and {reason}. To serve this disk as it is, \
             name {} itself in --lost-nodes",
            host.settings.node.name
        ))
    }
}

fn is_sole_voter(host: &Host, shard: ShardId) -> bool {
    host.replication.get_status(shard).is_some_and(|status| *status.membership.voters == [host.address.node])
}

fn is_recovered(host: &Host, shard: ShardId) -> bool {
    host.replication.get_probe_answer(shard).is_some_and(|answer| answer.is_recovered)
}
