//! Responds to `Request::DescribeNodes`.

use crate::host::ReplicaHost;
use crate::leader::send_response;
use hearthdb_base::ShardId;
use hearthdb_protocol::message::Response;
use hearthdb_protocol::node_report::NodeListing;
use hearthdb_protocol::service::Caller;
use hearthdb_protocol::worker::Context;

/// Only a leader responds, because a follower need not be connected to the other nodes.
pub(crate) fn describe_nodes(context: &mut dyn Context, host: &ReplicaHost, shard: ShardId, caller: Caller) {
    if !host.is_leader(shard) {
        return host.send_not_leader(context, shard, caller);
    }
    let members = if shard == ShardId::CATALOG {
        host.router.get_topology().catalog_nodes.iter().map(|node| node.name.clone()).collect()
    } else {
        let stores = host.get_map().stores.values().map(|store| &store.record);
        stores.filter(|store| !store.is_decommissioned).map(|store| store.node.name.clone()).collect()
    };
    let listing = NodeListing { reports: context.list_node_reports(), members };
    send_response(context, caller, Response::Nodes(listing), None);
}
