//! Decides whether every replica of a shard has the disk space for a move.
//!
//! A reachable follower reports `DiskSpace::Low` to all its leaders as soon as it has received the data that uses up
//! its space. A silent one cannot, but must store the same data when it returns. So each worker also tells its peers how
//! many more bytes it can take, and they count their own appended bytes against that.

use super::Group;
use super::progress::Progress;
use crate::Replication;
use crate::shared_state::SharedGroupState;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::replication::{DiskSpace, GroupMessage, MessageBody};
use hearthdb_protocol::service::BulkBudget;
use rustc_hash::FxHashMap;
use std::time::Duration;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A store that has been silent for this long may never return, so it stops no more moves.
const REPORT_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct MoveCapacities {
    /// For each peer, the time of its last report, and this log's appended bytes at which that capacity is used up.
    limits: FxHashMap<NodeId, (Instant, u64)>,
    next_report_times: FxHashMap<NodeId, Instant>,
}

impl SharedGroupState {
    pub fn record_move_capacity(&mut self, node: NodeId, capacity_bytes: u64) {
        let limit_bytes = self.log.get_appended_bytes().saturating_add(capacity_bytes);
        self.move_capacities.limits.insert(node, (self.now, limit_bytes));
    }

    /// Responds to `message` from `node` with this worker's capacity, once per `REPORT_INTERVAL`.
    pub fn report_move_capacity_if_due(&mut self, node: NodeId, message: &GroupMessage) {
        let report_time = self.move_capacities.next_report_times.entry(node).or_default();
        if self.now < *report_time || !is_version_5_active() {
            return;
        }
        *report_time = self.now + REPORT_INTERVAL;
        let capacity_bytes = match self.get_disk_health().space {
            DiskSpace::Available | DiskSpace::Low => {
                self.move_limit_bytes.saturating_sub(self.log.get_appended_bytes())
            }
            // A store whose disk is already full counts as failed.
            DiskSpace::Reserve | DiskSpace::Exhausted => u64::MAX,
        };
        let body = MessageBody::MoveCapacity { capacity_bytes };
        self.outbox.push_message(node, false, GroupMessage { body, ..*message });
    }
}

impl Group {
    fn get_follower_capacity(&self, shared: &SharedGroupState, progress: &Progress) -> BulkBudget {
        let is_active = self.entries.get_membership().is_active_voter(progress.node);
        let limit = shared.move_capacities.limits.get(&progress.node);
        let is_low = progress.disk.space == DiskSpace::Low;
        let lacks_space = match limit.filter(|(time, _)| shared.now - *time < REPORT_LIFETIME) {
            _ if progress.is_reachable(shared) => is_low,
            Some((_, limit_bytes)) => is_low || shared.log.get_appended_bytes() >= *limit_bytes,
            None if progress.incarnation.is_none() && is_active => return BulkBudget::Exhausted,
            None => is_low && is_active,
        };
        if lacks_space { BulkBudget::NoDiskSpace } else { BulkBudget::Available }
    }
}

impl Replication {
    /// Returns `NoDiskSpace` if a move into the led `shard` could fill a replica's disk, and `Exhausted` while the space
    /// of an active voter is unknown. A follower whose disk is already full counts as failed.
    pub fn get_move_capacity(&self, shard: ShardId) -> BulkBudget {
        let shared = &self.shared;
        let group = self.groups.get(&shard).filter(|_| shared.get_disk_health().space == DiskSpace::Available);
        let Some(group) = group else { return BulkBudget::NoDiskSpace };
        let capacities = group.get_followers().iter().map(|progress| group.get_follower_capacity(shared, progress));
        capacities.fold(BulkBudget::Available, |lowest, capacity| match capacity {
            BulkBudget::Available => lowest,
            BulkBudget::Exhausted if lowest == BulkBudget::NoDiskSpace => lowest,
            _ => capacity,
        })
    }
}
