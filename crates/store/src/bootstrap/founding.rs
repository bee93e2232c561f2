//! Creates the first group of a region, its placement shard, or the catalog's group. Placement creates all others.
//!
//! Empty founders do not show that the group is new, because the data may have moved to stores that no configuration
//! lists. So a founder creates its replica only after every configured node, and every store that a majority of the
//! catalog nodes knows in the region, has answered that it holds nothing. Otherwise it joins the existing group.
//! If a catalog node knows that the region has held data, the operator must also declare its stores lost.
//! A founder that is wiped during the first election creates its replica again, because that election needs it.

use crate::host::Host;
use hearthdb_base::{Address, Instant, NodeId, ShardId};
use hearthdb_placement::select_founders;
use hearthdb_protocol::message::Message;
use hearthdb_protocol::region_map::NodeList;
use hearthdb_protocol::store::{FoundingReply, StoreMessage};
use hearthdb_protocol::topology::NodeDescriptor;
use hearthdb_protocol::worker::Context;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// After a majority of the catalog nodes or their leader has answered, the others get this long. Those that have
/// answered may have lost their disks.
const CATALOG_MINORITY_TIMEOUT: Duration = Duration::from_secs(3);
const DECLARATION_NOTICE: &str = "; the region has held data, so check --data-dir and its volume. To create the region \
                                  again without its databases, name its lost stores in --lost-nodes on every founder";
const REPETITION_NOTICE: &str = " (--lost-nodes is ignored because this node has already run with the same names; to \
                                 declare the nodes lost now, first start once without the flag)";

pub(crate) struct Founding {
    shard: ShardId,
    voters: NodeList,
    pub query_id: u64,
    /// The nodes that may hold the group's data.
    members: BTreeMap<NodeId, NodeDescriptor>,
    /// Configured stores that the catalog knows at another address. Their names reach only the configured address.
    relocated_stores: BTreeSet<String>,
    /// Empty if the group is the catalog's.
    catalog_nodes: Vec<NodeDescriptor>,
    answered_nodes: BTreeSet<NodeId>,
    catalog_majority_time: Option<Instant>,
    /// The node ran with the same `--lost-nodes` before it lost its disk, and those nodes may have returned since.
    is_declaration_repeated: bool,
    /// The region has held data, and the operator has not declared it lost. Its disks may only be unmounted.
    needs_declaration: bool,
}

impl Founding {
    /// Returns `None` unless this worker is a founder that has never known the group.
    pub fn start(context: &mut dyn Context, host: &Host) -> Option<Self> {
        let topology = &host.settings.topology;
        let (shard, nodes, voters, catalog_nodes) = match topology.get_region(host.region) {
            Some(region) => {
                let voters = select_founders(&region.stores, &host.settings.placement);
                (ShardId::for_placement(region.id), &region.stores, voters, topology.catalog_nodes.clone())
            }
            None => {
                let voters = topology.catalog_nodes.iter().map(NodeDescriptor::get_id).collect();
                (ShardId::CATALOG, &topology.catalog_nodes, voters, Vec::new())
            }
        };
        (host.is_empty() && host.address.worker == shard.worker && voters.contains(&host.address.node)).then(|| Self {
            shard,
            voters,
            query_id: context.generate_random(),
            members: nodes.iter().map(|node| (node.get_id(), node.clone())).collect(),
            relocated_stores: BTreeSet::new(),
            catalog_nodes,
            answered_nodes: BTreeSet::new(),
            catalog_majority_time: None,
            is_declaration_repeated: false,
            needs_declaration: false,
        })
    }

    fn iterate_silent_nodes(&self) -> impl Iterator<Item = &NodeDescriptor> {
        self.members.values().chain(&self.catalog_nodes).filter(|node| !self.answered_nodes.contains(&node.get_id()))
    }

    /// Returns whether founding has ended, with or without a new replica.
    pub fn handle_tick(&mut self, context: &mut dyn Context, host: &mut Host) -> bool {
        let lost_nodes = host.settings.lost_nodes.clone();
        let query = Message::Store(StoreMessage::FoundingQuery { id: self.query_id, shard: self.shard, lost_nodes });
        let silent_members = self.iterate_silent_nodes().filter(|node| !self.catalog_nodes.contains(node));
        for node in silent_members.chain(&self.catalog_nodes) {
            context.send_message(Address { node: node.get_id(), worker: self.shard.worker }, &query);
        }
        self.create_group_if_new(host, context.get_time())
    }

    /// Returns whether founding has ended, with or without a new replica.
    pub fn handle_reply(
        &mut self,
        context: &mut dyn Context,
        host: &mut Host,
        node: NodeId,
        reply: FoundingReply,
    ) -> bool {
        if reply.is_founded {
            tracing::info!(shard = %self.shard, "the group exists; this empty node waits for its leader");
            host.router.add_connected_store(host.region, node);
            return true;
        }
        self.answered_nodes.insert(node);
        if reply.is_catalog_leader {
            // After a quorum override, the catalog runs without a majority of its configured nodes.
            self.catalog_majority_time.get_or_insert(context.get_time());
        }
        self.is_declaration_repeated |= reply.is_declaration_repeated;
        let lost_nodes = if self.is_declaration_repeated { &[][..] } else { &host.settings.lost_nodes };
        self.needs_declaration |= reply.has_region_held_data && lost_nodes.is_empty();
        for store in reply.stores {
            match self.members.get(&store.get_id()) {
                _ if store.region != host.settings.node.region || lost_nodes.contains(&store.name) => {}
                Some(member) if member.peer_address == store.peer_address || !reply.has_seen_region => {}
                Some(_) => _ = self.relocated_stores.insert(format!("{} at {}", store.name, store.peer_address)),
                None => {
                    context.register_peer(&store);
                    self.members.insert(store.get_id(), store);
                }
            }
        }
        self.create_group_if_new(host, context.get_time())
    }

    /// Returns whether founding has ended.
    fn create_group_if_new(&mut self, host: &mut Host, now: Instant) -> bool {
        // A map shows that the region exists, even if the other founders have left it.
        if host.get_map().version > 0 {
            return true;
        }
        let silent_count = self.iterate_silent_nodes().filter(|node| self.catalog_nodes.contains(node)).count();
        if 2 * silent_count < self.catalog_nodes.len() {
            self.catalog_majority_time.get_or_insert(now);
        }
        let has_catalog_answered =
            silent_count == 0 || self.catalog_majority_time.is_some_and(|time| now - time >= CATALOG_MINORITY_TIMEOUT);
        let is_new = has_catalog_answered
            && !self.needs_declaration
            && self.relocated_stores.is_empty()
            && self.members.keys().all(|node| self.answered_nodes.contains(node));
        if is_new {
            tracing::info!(shard = %self.shard, "all configured nodes are empty; creating the group");
            host.create_group(self.shard, &self.voters);
        }
        is_new
    }

    pub fn explain_wait(&self) -> String {
        let names = self.iterate_silent_nodes().map(|node| &node.name).chain(&self.relocated_stores);
        format!(
            "the first start needs all configured nodes, and all stores that the catalog nodes know in the region \
             unless --lost-nodes names them: missing=[{}]{}{}",
            Vec::from_iter(names.map(String::as_str)).join(", "),
            if self.needs_declaration { DECLARATION_NOTICE } else { "" },
            if self.is_declaration_repeated { REPETITION_NOTICE } else { "" }
        )
    }
}

/// Returns the answer to a founder of this node's own region.
pub(crate) fn build_member_reply(host: &Host, id: u64) -> FoundingReply {
    let mut answers = host.replicas.keys().filter_map(|shard| host.replication.get_probe_answer(*shard));
    let has_data = answers.any(|answer| answer.has_commits) || !host.orphaned_shards.is_empty();
    FoundingReply { id, is_founded: has_data || host.get_map().version > 0, ..FoundingReply::default() }
}
