//! Moves a led group's membership towards its target, one change at a time.

use hearthdb_base::NodeId;
use hearthdb_protocol::replication::Membership;
use hearthdb_replication::MembershipChange;

/// Returns the changes to try, in order. A voter is removed only once every node of `target` votes, so the group never
/// has fewer complete copies than before.
pub(crate) fn list_next_changes(membership: &Membership, target: &[NodeId]) -> Vec<MembershipChange> {
    let learner_changes = membership.learners.iter().map(|&node| {
        if target.contains(&node) { MembershipChange::PromoteLearner(node) } else { MembershipChange::RemoveNode(node) }
    });
    let additions = target.iter().copied().filter(|node| !membership.contains_node(*node));
    let is_complete = is_target_voting(membership, target);
    let removals = membership.voters.iter().copied().filter(|node| is_complete && !target.contains(node));
    learner_changes
        .chain(additions.map(MembershipChange::AddLearner))
        .chain(removals.map(MembershipChange::RemoveNode))
        .collect()
}

pub(crate) fn is_target_voting(membership: &Membership, target: &[NodeId]) -> bool {
    !target.is_empty() && target.iter().all(|node| membership.voters.contains(node))
}
