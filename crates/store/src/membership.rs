//! Moves a led group's membership towards its target, one change at a time.

use crate::host::ReplicaHost;
use crate::leaders::Leaders;
use hearthdb_base::{NodeId, ShardId};
use hearthdb_protocol::replication::Membership;
use hearthdb_protocol::topology::NodeDescriptor;
use hearthdb_replication::MembershipChange;

/// Returns the changes to try, in order. A voter is removed only once every node of `target` votes, so the group never
/// has fewer complete copies than before.
fn list_next_changes(membership: &Membership, target: &[NodeId]) -> Vec<MembershipChange> {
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

/// Takes one step toward `target` if this worker leads `shard`. Returns whether it did.
pub(crate) fn advance_membership(host: &mut ReplicaHost, shard: ShardId, target: &[NodeId]) -> bool {
    let Some(status) = host.replication.get_status(shard) else { return false };
    // Placement records only a membership without learners. After an override, a learner on a lost store would keep the
    // lost voters in the map, and the session registry would wait for them.
    let record = host.get_map().get_shard(shard);
    let lists_former_voter =
        record.is_some_and(|record| record.voters.iter().any(|node| !status.membership.contains_node(*node)));
    let mut changes = list_next_changes(&status.membership, target);
    if lists_former_voter {
        changes.retain(|change| !matches!(change, MembershipChange::AddLearner(_)));
        let silent_nodes =
            status.followers.iter().filter(|follower| follower.state.is_none()).map(|follower| follower.node);
        changes.extend(
            silent_nodes.filter(|node| status.membership.learners.contains(node)).map(MembershipChange::RemoveNode),
        );
    }
    let change = changes.into_iter().find(|change| host.replication.change_membership(shard, *change).is_ok());
    change.inspect(|change| tracing::info!(%shard, ?change, "changing membership")).is_some()
}

/// Makes the catalog nodes of the topology the catalog's members. No placement shard does that for the catalog.
pub(crate) fn advance_catalog_membership(host: &mut ReplicaHost, leaders: &mut Leaders) {
    let Some(status) = host.replication.get_status(ShardId::CATALOG) else { return };
    // Version 0 is the configuration's list, which may differ from the one that the catalog has stored.
    if host.router.get_topology().version == 0 {
        return;
    }
    let mut target = Vec::from_iter(host.router.get_topology().catalog_nodes.iter().map(NodeDescriptor::get_id));
    // Until the catalog serves, the topology may lack a node that was added.
    if leaders.get_service(ShardId::CATALOG).is_none_or(|service| service.explain_wait().is_some()) {
        target.extend(&status.membership.voters);
    }
    if !target.contains(&host.address.node) && is_target_voting(&status.membership, &target) {
        leaders.propose_open_batches(host);
        let followers =
            status.followers.iter().filter(|follower| follower.is_caught_up && target.contains(&follower.node));
        if followers
            .into_iter()
            .any(|follower| host.replication.transfer_leadership(ShardId::CATALOG, follower.node).is_ok())
        {
            return tracing::info!("transferred the catalog's leadership, because this node is no longer listed");
        }
    }
    advance_membership(host, ShardId::CATALOG, &target);
}

pub(crate) fn is_target_voting(membership: &Membership, target: &[NodeId]) -> bool {
    !target.is_empty() && target.iter().all(|node| membership.voters.contains(node))
}
