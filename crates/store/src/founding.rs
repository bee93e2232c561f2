//! Creates the first group of a region, its placement shard, or the catalog's group. Placement creates all others.
//!
//! A founder creates its replica only after every node of its configured topology has answered a probe without
//! knowing a committed entry of the group. A wiped or newly configured node therefore joins the existing group instead.
//! A founder that is wiped during the first election creates its replica again, because that election needs it.

use crate::host::Host;
use hearthdb_base::{Address, NodeId, ShardId};
use hearthdb_placement::select_founders;
use hearthdb_protocol::message::Message;
use hearthdb_protocol::probe::{Probe, ProbeReply};
use hearthdb_protocol::region_map::NodeList;
use hearthdb_protocol::topology::NodeDescriptor;
use hearthdb_protocol::worker::Context;

pub(crate) struct Founding {
    shard: ShardId,
    voters: NodeList,
    pub probe_id: u64,
    pub silent_nodes: Vec<NodeId>,
}

impl Founding {
    /// Returns `None` unless this worker is a founder that has never known the group.
    pub fn start(context: &mut dyn Context, host: &Host) -> Option<Self> {
        let topology = &host.settings.topology;
        let (shard, nodes, voters) = match topology.get_region(host.region) {
            Some(region) => {
                let voters = select_founders(&region.stores, &host.settings.placement);
                (ShardId::for_placement(region.id), &region.stores, voters)
            }
            None => {
                let voters = topology.catalog_nodes.iter().map(NodeDescriptor::get_id).collect();
                (ShardId::CATALOG, &topology.catalog_nodes, voters)
            }
        };
        let is_empty = host.replicas.is_empty() && host.orphaned_shards.is_empty() && host.get_map().version == 0;
        (is_empty && host.address.worker == shard.worker && voters.contains(&host.address.node)).then(|| Self {
            shard,
            voters,
            probe_id: context.generate_random(),
            silent_nodes: nodes.iter().map(NodeDescriptor::get_id).collect(),
        })
    }

    pub fn send_probes(&self, context: &mut dyn Context) {
        let probe = Message::Probe(Probe { id: self.probe_id, shards: vec![self.shard] });
        for &node in &self.silent_nodes {
            context.send_message(Address { node, worker: self.shard.worker }, &probe);
        }
    }

    /// Returns whether founding has ended, with or without a new replica.
    pub fn handle_reply(&mut self, host: &mut Host, node: NodeId, reply: &ProbeReply) -> bool {
        if reply.answers.iter().flatten().any(|answer| answer.has_commits) {
            tracing::info!(shard = %self.shard, "the group exists; this empty node waits for its leader");
            return true;
        }
        self.silent_nodes.retain(|silent| *silent != node);
        if self.silent_nodes.is_empty() {
            tracing::info!(shard = %self.shard, "all configured nodes are empty; creating the group");
            host.create_group(self.shard, &self.voters);
        }
        self.silent_nodes.is_empty()
    }
}
