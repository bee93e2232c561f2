//! Suspends voters that have failed, so that the others can restart without them.
//!
//! A restarted replica may have a rolled-back disk, so it counts only toward a quorum of all voters. With one voter
//! dead, that quorum is unreachable, and any restart of a second voter would stop the group. The dead voter is needed
//! only because it may have formed a majority with the restarted one, whose commits nobody else knows. A committed
//! suspension proves that it has not, so "all voters" no longer has to include it.
//!
//! ```text
//! Active  <-->  Excluded  <-->  Suspended
//! ```
//!
//! A membership takes effect as soon as it is appended, so replicas that disagree by one change act at the same time.
//! A majority that counts voter C and a unanimous quorum that omits C may overlap in only one replica, whose disk may
//! be rolled back. The step in between allows neither, so the two are never in effect together.
//!
//! # Invariants
//! - Each step is a membership change: it is appended only when the previous change is committed.
//! - The active voters are more than half of all voters, so every commit is still on a majority.
//! - A status changes only how a voter is counted. An inactive voter receives the log, votes, and may lead, which it
//!   must be able to do when a unanimous election finds that its log is the longest.

use super::Group;
use crate::shared_state::SharedGroupState;
use hearthdb_base::NodeId;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_protocol::replication::{DiskLatency, Membership, ReplicaState, VoterStatus};

/// The election timeouts after which a voter is suspended if its process has exited or is not recovered. No majority
/// can count it before it has recovered, so a suspension costs only its log entries.
const RESTART_TIMEOUT_COUNT: u32 = 2;
/// The same for a voter that is only unresponsive or stalled. It may return recovered, and once suspended it cannot replace
/// another voter that fails before it has been resumed. So this outlasts a short pause or partition.
const UNRESPONSIVE_TIMEOUT_COUNT: u32 = 8;

pub(super) fn has_active_majority(membership: &Membership) -> bool {
    2 * membership.inactive_voters.len() < membership.voters.len()
}

impl Group {
    /// Moves one voter one step toward `Suspended` if it has failed, or toward `Active` if it has returned.
    pub(super) fn advance_suspensions(&mut self, shared: &mut SharedGroupState) {
        let current = self.entries.get_membership();
        if self.get_serving_term().is_none() || current.position.index > self.commit_index {
            return;
        }
        let mut steps = current.voters.iter().filter_map(|&voter| Some((voter, self.find_next_status(shared, voter)?)));
        let next_step = steps.find_map(|(voter, status)| {
            let mut membership = current.clone();
            membership.inactive_voters.retain(|(node, _)| *node != voter);
            membership.inactive_voters.extend((status != VoterStatus::Active).then_some((voter, status)));
            self.can_commit_by_majority(shared, &membership).then_some(membership)
        });
        if let Some(membership) = next_step {
            metrics::counter!("hearthdb_voter_status_changes_total").increment(1);
            self.append_membership(shared, membership);
        }
    }

    /// The heartbeat timer starts a suspension. Its second step, and a resumption, follow the reply or the sync that
    /// allows them.
    pub(super) fn continue_suspensions(&mut self, shared: &mut SharedGroupState) {
        if !self.entries.get_membership().inactive_voters.is_empty() {
            self.advance_suspensions(shared);
        }
    }

    fn find_next_status(&self, shared: &SharedGroupState, voter: NodeId) -> Option<VoterStatus> {
        let current = self.entries.get_membership().get_voter_status(voter);
        let target = if self.can_acknowledge(shared, voter) {
            VoterStatus::Active
        } else if current != VoterStatus::Active || self.has_voter_failed(shared, voter) {
            VoterStatus::Suspended
        } else {
            return None;
        };
        let is_last_step = current == VoterStatus::Excluded || is_planted(PlantedBug::SingleStepSuspension);
        (current != target).then_some(if is_last_step { target } else { VoterStatus::Excluded })
    }

    /// A voter with a stalled log still answers heartbeats.
    fn can_acknowledge(&self, shared: &SharedGroupState, voter: NodeId) -> bool {
        self.get_voter_state(shared, voter) == Some(ReplicaState::Recovered)
            && self.get_follower(voter).is_none_or(|progress| progress.disk.latency != DiskLatency::Stalled)
    }

    fn has_voter_failed(&self, shared: &SharedGroupState, voter: NodeId) -> bool {
        let Some(progress) = self.get_follower(voter) else { return false };
        let has_restarted = progress.incarnation.is_some() && progress.state != ReplicaState::Recovered;
        let timeout_count = if has_restarted || shared.peers.has_exited(voter) {
            RESTART_TIMEOUT_COUNT
        } else {
            UNRESPONSIVE_TIMEOUT_COUNT
        };
        // The voter may only have been cut off from this replica, which has not asked it for a reply before.
        let is_reply_pending = progress.incarnation.is_none() && self.may_be_reachable(shared, progress);
        shared.now - progress.recovered_time >= shared.config.election_timeout * timeout_count && !is_reply_pending
    }

    /// Returns whether the voters that are active in `membership` and can acknowledge are a majority. A step that
    /// needed the failed voter itself would stop the group.
    fn can_commit_by_majority(&self, shared: &SharedGroupState, membership: &Membership) -> bool {
        let is_trusted = |voter: NodeId| membership.is_active_voter(voter) && self.can_acknowledge(shared, voter);
        membership.voters.iter().filter(|&&voter| is_trusted(voter)).count() > membership.voters.len() / 2
    }
}
