//! Registers incarnations in the membership, so that only one instance of a node counts toward a majority.
//!
//! A process that was paused while its node started again elsewhere is still recovered when it resumes, but it lacks
//! what the second instance has acknowledged. So a replica recovers through an entry that registers its incarnation,
//! and whoever holds that entry ignores every other recovered incarnation of the node.
//!
//! # Invariants
//! - An incarnation counts as recovered only once its registration is committed, and the one that it supersedes stops
//!   counting when the registration is appended. So every later quorum includes a replica that holds the registration.
//! - A leader registers an incarnation only after it has acknowledged the node's previous registration. It was
//!   therefore running later, and a delayed message from an ended process cannot supersede a running one.

use super::{Group, Role};
use crate::shared_state::SharedGroupState;
use hearthdb_base::NodeId;
use hearthdb_protocol::replication::{Incarnation, LogPosition, Membership, MessageBody, Registration, ReplicaState};

impl Group {
    /// Makes `membership`, which becomes the next entry, register `incarnation`. Returns false if it already does.
    pub(super) fn add_registration(&self, membership: &mut Membership, node: NodeId, incarnation: Incarnation) -> bool {
        if membership.find_registration(node).is_some_and(|registration| registration.incarnation == incarnation) {
            return false;
        }
        if !membership.inactive_voters.is_empty() && membership.is_active_voter(node) {
            metrics::counter!("hearthdb_recoveries_during_suspension_total").increment(1);
        }
        let position = LogPosition { term: self.term, index: self.entries.get_last_index() + 1 };
        membership.registrations.retain(|registration| registration.node != node);
        membership.registrations.push(Registration { node, incarnation, position });
        true
    }

    /// Registers the incarnation that last replied for `node`, if it qualifies.
    pub(super) fn register_follower(&mut self, shared: &mut SharedGroupState, node: NodeId) {
        let current = self.entries.get_membership();
        let Some(progress) = self.get_follower(node) else { return };
        if let Some(incarnation) = progress.incarnation
            && progress.state != ReplicaState::Empty
            && progress.find_registration_index(current).is_none()
            && progress.match_index >= current.get_registration_position(node).index
        {
            let mut membership = current.clone();
            self.add_registration(&mut membership, node, incarnation);
            self.append_membership_entry(shared, membership);
        }
    }

    /// Returns whether this replica's log registers another incarnation of `node`, and if so notifies the node.
    pub(super) fn reject_if_superseded(
        &self,
        shared: &mut SharedGroupState,
        node: NodeId,
        recovered_incarnation: Incarnation,
    ) -> bool {
        let registration = self.entries.get_membership().find_superseding_registration(node, recovered_incarnation);
        let should_notify = node != shared.node && self.can_report_supersession();
        if let Some(&Registration { position, .. }) = registration.filter(|_| should_notify) {
            self.send_message(shared, node, MessageBody::Supersession { incarnation: recovered_incarnation, position });
        }
        registration.is_some()
    }

    /// A replica that has not recovered may hold a history that the group has lost, so by itself it makes no other process
    /// exit. It may with the grants of a majority, which exclude superseded instances: an election that needs all voters
    /// cannot end while one of those keeps running.
    fn can_report_supersession(&self) -> bool {
        if self.state == ReplicaState::Recovered {
            return true;
        }
        let Role::Candidate(campaign) = &self.role else { return false };
        let voters = &self.entries.get_membership().voters;
        let replies = voters.iter().filter_map(|node| campaign.find_recent_reply(*node));
        replies.filter(|reply| reply.is_granted).count() > voters.len() / 2
    }

    /// A sender that lags names the registration of an earlier incarnation, which is before this one's.
    pub(super) fn handle_supersession(
        &mut self,
        shared: &mut SharedGroupState,
        incarnation: Incarnation,
        position: LogPosition,
    ) {
        if self.get_recovered_incarnation() == Some(incarnation)
            && position > self.entries.get_membership().get_registration_position(shared.node)
        {
            self.stop_as_superseded(shared);
        }
    }

    /// Stops the process if this replica's own log shows that it is superseded.
    pub(super) fn check_own_registration(&mut self, shared: &mut SharedGroupState) {
        if let Some(incarnation) = self.get_recovered_incarnation()
            && self.entries.get_membership().find_superseding_registration(shared.node, incarnation).is_some()
        {
            self.stop_as_superseded(shared);
        }
    }

    fn stop_as_superseded(&mut self, shared: &mut SharedGroupState) {
        if !matches!(self.role, Role::Follower { .. }) {
            self.become_follower(shared, None);
        }
        shared.is_superseded = true;
        shared.failure.get_or_insert_with(|| {
            format!(
                "another process has started under this node's name and has superseded this one in shard {}; run \
                 only one instance of a node",
                self.shard
            )
        });
    }

    pub(super) fn get_recovered_incarnation(&self) -> Option<Incarnation> {
        (self.state == ReplicaState::Recovered).then_some(self.incarnation)
    }
}
