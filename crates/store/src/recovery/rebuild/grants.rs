//! The permissions to discard a replica that the leader of one shard has issued.
//!
//! A grant can be delayed, duplicated or left unused. It stays usable until its receiver has a later term or entry, so
//! until then no other grant relies on that receiver's copy.

use hearthdb_base::NodeId;
use hearthdb_replication::{FollowerStatus, GroupStatus};
use std::collections::BTreeMap;

/// A majority of the voters, without the receiver, holds the log of the leader of `term` up to `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Grant {
    pub term: u64,
    pub index: u64,
}

impl Grant {
    pub(super) fn covers_replica(self, status: &GroupStatus) -> bool {
        status.term == self.term && status.last_index <= self.index
    }
}

#[derive(Default)]
pub(super) struct IssuedGrants {
    highest_grants: BTreeMap<NodeId, Grant>,
}

impl IssuedGrants {
    /// Returns `None` unless a majority without `node` holds the committed entries up to `required_index`.
    pub fn issue_grant(&mut self, status: &GroupStatus, node: NodeId, required_index: u64) -> Option<Grant> {
        let voters = &status.membership.voters;
        let is_holder = |follower: &&FollowerStatus| {
            follower.node != node
                && voters.contains(&follower.node)
                && follower.is_caught_up
                && !self.has_usable_grant(follower.node, status.term, follower.match_index)
        };
        let follower_indexes = status.followers.iter().filter(is_holder).map(|follower| follower.match_index);
        // Only the applied entries are certain to be on the leader's own disk.
        let mut indexes = Vec::from_iter(follower_indexes.chain([status.applied_index]));
        indexes.sort_unstable();
        let index = status.commit_index.min(*indexes.iter().nth_back(voters.len() / 2)?);
        let grant = (index >= required_index).then_some(Grant { term: status.term, index })?;
        self.highest_grants.entry(node).and_modify(|highest| *highest = grant.max(*highest)).or_insert(grant);
        Some(grant)
    }

    /// Returns whether a follower other than `node` has a grant that no entry in the log revokes.
    pub fn needs_revoking_entry(&self, status: &GroupStatus, node: NodeId) -> bool {
        let mut other_nodes = self.highest_grants.keys().filter(|other| **other != node);
        other_nodes.any(|other| self.has_usable_grant(*other, status.term, status.last_index))
    }

    fn has_usable_grant(&self, node: NodeId, term: u64, last_index: u64) -> bool {
        self.highest_grants.get(&node).is_some_and(|grant| grant.term == term && last_index <= grant.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hearthdb_protocol::replication::{DiskHealth, Membership, ReplicaState};

    const TERM: u64 = 7;

    /// Returns the status of node 0, which leads. `last_indexes` has the end of each voter's log.
    fn build_status(last_indexes: &[u64]) -> GroupStatus {
        let followers = (0..).zip(last_indexes).skip(1).map(|(id, &match_index)| FollowerStatus {
            node: NodeId(id),
            state: Some(ReplicaState::Recovered),
            match_index,
            disk: DiskHealth::default(),
            is_caught_up: true,
        });
        let voters = (0..last_indexes.len() as u64).map(NodeId).collect();
        GroupStatus {
            term: TERM,
            leader: Some(NodeId(0)),
            state: ReplicaState::Recovered,
            membership: Membership { voters, ..Membership::default() },
            is_membership_committed: true,
            last_index: last_indexes[0],
            commit_index: last_indexes[0],
            applied_index: last_indexes[0],
            followers: followers.collect(),
            wait_reason: None,
        }
    }

    #[test]
    fn keep_a_replica_with_a_commit_that_no_other_follower_holds() {
        let grant = IssuedGrants::default().issue_grant(&build_status(&[12, 12, 10]), NodeId(1), 10).unwrap();
        assert!(!grant.covers_replica(&build_status(&[12])));
        assert!(grant.covers_replica(&build_status(&[10])));
        assert!(!grant.covers_replica(&GroupStatus { term: TERM + 1, ..build_status(&[10]) }));
    }

    #[test]
    fn count_no_replica_with_a_usable_grant() {
        let mut grants = IssuedGrants::default();
        let status = build_status(&[10, 10, 10]);
        assert_eq!(grants.issue_grant(&status, NodeId(1), 10), Some(Grant { term: TERM, index: 10 }));
        assert_eq!(grants.issue_grant(&status, NodeId(2), 10), None);
        assert!(grants.needs_revoking_entry(&status, NodeId(2)));

        let status = build_status(&[11, 10, 11]);
        assert_eq!(grants.issue_grant(&status, NodeId(2), 10), None);
        assert!(!grants.needs_revoking_entry(&status, NodeId(2)));

        let status = build_status(&[11, 11, 11]);
        assert_eq!(grants.issue_grant(&status, NodeId(2), 10), Some(Grant { term: TERM, index: 11 }));
    }
}
