//! Connects a data shard to its worker's `OutagePacer` and `CatchUpPacer`. Other shards write little, and are never delayed.

use super::Group;
use super::progress::{Mode, Progress};
use crate::shared_state::SharedGroupState;
use hearthdb_base::NodeId;
use hearthdb_protocol::replication::{DiskHealth, GroupMessage, MessageBody, ReplicaState};
use hearthdb_protocol::replication::{DiskLatency, DiskSpace};
use hearthdb_protocol::service::WritePressure;
use smallvec::SmallVec;

impl Group {
    fn is_paced(&self, shared: &SharedGroupState) -> bool {
        shared.config.paces_outages && self.shard.is_data()
    }

    /// Returns the unreachable and the recovering voters of a paced shard that this replica leads.
    fn list_absent_voters(&self, shared: &SharedGroupState) -> SmallVec<[NodeId; 4]> {
        (self.get_followers().iter())
            .filter(|progress| matches!(progress.get_reachable_state(shared), None | Some(ReplicaState::Recovering)))
            .map(|progress| progress.node)
            .filter(|node| self.is_paced(shared) && self.entries.get_membership().voters.contains(node))
            .collect()
    }

    /// Followers measure too, because they lead once the leader has failed.
    pub(super) fn send_link_probes(&self, shared: &mut SharedGroupState) {
        let now = shared.get_node_time();
        if self.replicated_index == 0 && self.has_data() {
            shared.config.link_meter.postpone_probes(now);
        }
        for &node in &self.entries.get_membership().voters {
            shared.outage_pacer.update_bandwidth(node, &shared.config.link_meter);
            if node != shared.node
                && self.is_paced(shared)
                && self.state == ReplicaState::Recovered
                && let Some((id, size_bytes)) = shared.config.link_meter.start_probe(node, now, &mut shared.random)
            {
                let body = MessageBody::LinkProbe { id, padding: vec![0; size_bytes].into() };
                shared.outbox.push_message(node, true, GroupMessage { shard: self.shard, term: self.term, body });
            }
        }
    }

    /// Returns whether a voter with a faster network interface has taken over. It can replace an absent voter's log
    /// quickly, so it need not delay commits. The transfer ends open transactions, so it waits until that matters.
    pub(super) fn transfer_to_faster_link(&mut self, shared: &mut SharedGroupState) -> bool {
        if self.get_outage_pressure(shared) == WritePressure::None {
            return false;
        }
        let mut nodes = self.entries.get_membership().voters.clone();
        nodes.retain(|node| self.is_paced(shared) && shared.outage_pacer.is_slower_than(*node));
        // A voter with a slow or full disk would hand the shard back.
        let is_healthy = |disk: DiskHealth| {
            disk.space < DiskSpace::Reserve && disk == DiskHealth { space: disk.space, ..DiskHealth::default() }
        };
        nodes.retain(|node| self.get_follower(*node).is_some_and(|progress| is_healthy(progress.disk)));
        let offset = self.shard.index as usize % nodes.len().max(1);
        nodes.rotate_left(offset);
        nodes.into_iter().any(|node| self.transfer_leadership(shared, node).is_ok())
    }

    /// A follower that has failed in any way delays no commit. Neither does one whose disk is too slow to lead.
    fn is_catch_up_paced(&self, shared: &SharedGroupState, progress: &Progress) -> bool {
        progress.mode == Mode::CatchUp
            && self.shard.is_data()
            && progress.is_reachable(shared)
            && progress.disk.latency == DiskLatency::Normal
            && progress.disk.space < DiskSpace::Reserve
    }

    /// Counts new data toward what the absent and the lagging followers must receive later.
    pub(super) fn report_missed_bytes(&self, shared: &mut SharedGroupState, size_bytes: usize) {
        self.report_outages(shared, size_bytes);
        for progress in self.get_followers() {
            if self.is_catch_up_paced(shared, progress) {
                shared.catch_up_pacer.record_proposal(&shared.config, progress.node, size_bytes as u64, shared.now);
            }
        }
    }

    pub(super) fn should_wait_for_catch_up(&self, shared: &SharedGroupState) -> bool {
        self.get_followers().iter().any(|progress| {
            self.is_catch_up_paced(shared, progress)
                && shared.catch_up_pacer.should_delay_commits(progress.node, shared.now)
        })
    }

    pub(super) fn report_outages(&self, shared: &mut SharedGroupState, entry_bytes: usize) {
        for node in self.list_absent_voters(shared) {
            let sender_count =
                usize::from(shared.config.worker_count) * (self.entries.get_membership().voters.len() - 1);
            shared.outage_pacer.report_outage(node, entry_bytes, sender_count, shared.now);
        }
    }

    pub(super) fn get_outage_pressure(&self, shared: &SharedGroupState) -> WritePressure {
        let nodes = self.list_absent_voters(shared).into_iter();
        nodes.map(|node| shared.outage_pacer.get_write_pressure(node, shared.now)).max().unwrap_or(WritePressure::None)
    }
}
