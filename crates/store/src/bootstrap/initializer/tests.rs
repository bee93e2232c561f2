use super::*;
use hearthdb_base::{Job, JobId, NodeId, RegionId};
use hearthdb_protocol::bootstrap::BootstrapStatus;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, RegionDescriptor};
use hearthdb_protocol::worker::{ConnectionId, Environment};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

const NEW_CLUSTER: InitRequest = InitRequest::Cluster { awaits_announcements: true };

/// A name is the node's region, or `c` for a catalog node, and an index.
fn build_node(name: &str) -> NodeDescriptor {
    let role = if name.starts_with('c') { NodeRole::Catalog } else { NodeRole::Store };
    let [name, region, zone, peer_address] = [name, &name[..1], name, name].map(str::to_owned);
    NodeDescriptor { name, role, region, zone, peer_address }
}

fn build_topology(version: u64, region_names: &[&str]) -> Topology {
    let build_group = |prefix: &str| Vec::from_iter((0..3).map(|index| build_node(&format!("{prefix}{index}"))));
    let regions = (1..).zip(region_names).map(|(id, name)| RegionDescriptor {
        id: RegionId(id),
        name: (*name).to_owned(),
        stores: build_group(name),
    });
    Topology { version, catalog_nodes: build_group("c"), regions: regions.collect(), ..Topology::default() }
}

/// Nodes that respond with a fixed status, in a cluster whose configuration lists the regions `a` and `b`.
#[derive(Default)]
struct MockCluster {
    now: Instant,
    statuses: BTreeMap<String, BootstrapStatus>,
    requests: Vec<(NodeId, BootstrapRequest)>,
    /// The nodes that have been told to create their group.
    creating_nodes: BTreeSet<String>,
    has_root_permission: bool,
    /// A store that the catalog nodes know from one second after the start.
    late_store: Option<NodeDescriptor>,
    /// The name of a node that starts to respond one second after the start.
    late_node: Option<&'static str>,
}

impl MockCluster {
    /// The nodes whose names start with one of `used_groups` hold the data of a cluster, and the others are empty.
    fn new(used_groups: &str) -> Self {
        let build_status = |node: &NodeDescriptor| {
            let has_data = used_groups.contains(&node.region);
            let members = (0..3).map(|index| NodeId::from_name(&format!("{}{index}", node.region)));
            let status = BootstrapStatus {
                round: 0,
                incarnation: node.get_id().0,
                initial_members: members.collect(),
                configured_regions: vec!["a".to_owned(), "b".to_owned()],
                has_replica_data: has_data,
                has_data,
                has_leader: has_data,
                catalog_state: (has_data && node.name == "c0").then_some(CatalogState::Serving),
                topology_version: u64::from(has_data),
                newer_topology: has_data.then(|| build_topology(1, &["a", "b"])),
                known_stores: Vec::new(),
            };
            (node.name.clone(), status)
        };
        Self { statuses: build_topology(0, &["a", "b"]).iterate_nodes().map(build_status).collect(), ..Self::default() }
    }

    fn update_status(mut self, name: &str, update: impl FnOnce(&mut BootstrapStatus)) -> Self {
        update(self.statuses.get_mut(name).unwrap());
        self
    }

    fn stop_nodes(mut self, prefix: &str) -> Self {
        self.statuses.retain(|name, _| !name.starts_with(prefix));
        self
    }

    /// Returns the error, because the nodes never form a group.
    fn run_request(&mut self, request: InitRequest) -> InitError {
        let result = Rc::new(RefCell::new(None));
        let shared_result = result.clone();
        let handle_result = Box::new(move |value| *shared_result.borrow_mut() = Some(value));
        let (topology, timeout) = (build_topology(0, &["a", "b"]), Some(Duration::from_secs(10)));
        let mut initializer = Initializer::new(request, topology, timeout, self.now, handle_result);
        while initializer.get_status() != WorkerStatus::Stopped {
            self.now = initializer.flush(self);
            for (node, BootstrapRequest { round, action, .. }) in std::mem::take(&mut self.requests) {
                let entry = self.statuses.iter().find(|(name, _)| NodeId::from_name(name) == node);
                let Some((name, status)) = entry.filter(|(name, _)| round > 20 || self.late_node != Some(name)) else {
                    continue;
                };
                if let Some(action) = action {
                    assert_eq!(action.incarnation, status.incarnation);
                    self.creating_nodes.extend(action.creates_group.then(|| name.clone()));
                    self.has_root_permission |= action.permission.may_create_root;
                }
                let mut status = BootstrapStatus { round, ..status.clone() };
                status.known_stores.extend(self.late_store.clone().filter(|_| round > 20));
                let status = StoreMessage::BootstrapStatus(Box::new(status));
                let (from, message) = (Address { node, worker: 0 }, Message::Store(status));
                initializer.handle_event(self, Event::Message { from, message });
            }
        }
        result.take().unwrap().unwrap_err()
    }

    #[track_caller]
    fn check_creation(mut self, request: InitRequest, expected_nodes: &str) {
        let is_new_cluster = matches!(request, InitRequest::Cluster { .. });
        let error = self.run_request(request);
        assert_eq!(Vec::from_iter(self.creating_nodes).join(" "), expected_nodes, "{error}");
        assert_eq!(self.has_root_permission, is_new_cluster);
    }

    #[track_caller]
    fn check_rejection(mut self, request: InitRequest, expected_message: &str) {
        let error = self.run_request(request);
        assert!(error.to_string().contains(expected_message), "{error}");
        assert!(self.creating_nodes.is_empty() && !self.has_root_permission, "{:?}", self.creating_nodes);
    }
}

impl Environment for MockCluster {
    fn get_time(&self) -> Instant {
        self.now
    }

    fn get_unix_time_ms(&self) -> i64 {
        unreachable!("the initializer reads no wall clock")
    }

    fn generate_random(&mut self) -> u64 {
        unreachable!("the initializer draws no random number")
    }
}

impl Context for MockCluster {
    fn get_address(&self) -> Address {
        Address { node: NodeId::from_name("init"), worker: 0 }
    }

    fn send_message(&mut self, to: Address, message: &Message) {
        if let Message::Store(StoreMessage::BootstrapRequest(request)) = message {
            self.requests.push((to.node, request.clone()));
        }
    }

    fn spawn_job(&mut self, _: Job) -> JobId {
        unreachable!("the initializer stores nothing")
    }

    fn register_peer(&mut self, _: &NodeDescriptor) {}
    fn send_to_client(&mut self, _: ConnectionId, _: &[u8]) {}
    fn set_client_paused(&mut self, _: ConnectionId, _: bool) {}
    fn close_client(&mut self, _: ConnectionId) {}
}

/// Each character of `groups` is a region, or `c` for the catalog.
fn build_recreation(groups: &str, lost_nodes: &[&str], lost_regions: &[&str]) -> InitRequest {
    let groups = groups.chars().map(|name| if name == 'c' { Group::Catalog } else { Group::Region(name.to_string()) });
    let [lost_nodes, lost_regions] =
        [lost_nodes, lost_regions].map(|names| names.iter().map(|name| (*name).to_owned()).collect());
    InitRequest::LostGroups { groups: groups.collect(), lost_nodes, lost_regions }
}

#[test]
fn create_the_regions_of_a_new_cluster_after_its_catalog() {
    MockCluster::new("").check_creation(NEW_CLUSTER, "c0 c1 c2");
    let form_group = |status: &mut BootstrapStatus| (status.has_data, status.has_leader) = (true, true);
    let interrupted_cluster = MockCluster::new("").update_status("c0", form_group).update_status("a0", form_group);
    interrupted_cluster.check_creation(NEW_CLUSTER, "b0 b1 b2");
}

#[test]
fn reject_a_new_cluster_beside_an_unresponsive_node_or_data() {
    MockCluster::new("").stop_nodes("b2").check_rejection(NEW_CLUSTER, "do not answer: b2 at b2");
    for used_groups in ["a", "c", "abc"] {
        MockCluster::new(used_groups).check_rejection(NEW_CLUSTER, "already initialized");
    }
    let cluster = MockCluster::new("").update_status("b1", |status| status.has_data = true);
    cluster.check_rejection(NEW_CLUSTER, "b1 holds data of a cluster");
}

#[test]
fn reject_a_new_cluster_beside_a_region_that_the_configuration_omits() {
    let cluster = MockCluster { late_store: Some(build_node("d0")), ..MockCluster::new("") };
    cluster.check_rejection(NEW_CLUSTER, "do not answer: d0 at d0");
    let mut cluster = MockCluster::new("")
        .update_status("a0", |status| status.newer_topology = Some(build_topology(2, &["a", "b", "d"])));
    let empty_status = cluster.statuses["b0"].clone();
    cluster.statuses.extend(["d0", "d1", "d2"].map(|name| (name.to_owned(), empty_status.clone())));
    cluster.check_rejection(NEW_CLUSTER, "does not list region \"d\"");
}

#[test]
fn reject_a_new_cluster_beside_a_catalog_without_a_leader_or_a_cached_topology() {
    let cluster = MockCluster::new("").update_status("c0", |status| status.has_data = true);
    cluster.check_rejection(NEW_CLUSTER, "c0 holds data of a catalog, which has no leader");
}

#[test]
fn recreate_no_region_before_a_catalog_on_old_disks_has_reports_from_its_stores() {
    let cluster = MockCluster { late_store: Some(build_node("a3")), ..MockCluster::new("bc") };
    cluster.check_rejection(build_recreation("a", &[], &[]), "do not answer: a3 at a3");
}

#[test]
fn name_the_survivor_although_a_store_with_only_a_map_responds_first() {
    let cluster = MockCluster { late_node: Some("a2"), ..MockCluster::new("bc") }
        .update_status("a0", |status| status.has_data = true)
        .update_status("a2", |status| (status.has_data, status.has_replica_data) = (true, true));
    cluster.check_rejection(build_recreation("a", &[], &[]), "a2 holds its data");
}

#[test]
fn reject_nodes_whose_configurations_differ() {
    let cluster = MockCluster::new("").update_status("c1", |status| status.configured_regions.truncate(1));
    cluster.check_rejection(NEW_CLUSTER, "but the configuration of c1");
    let cluster = MockCluster::new("").update_status("a1", |status| status.initial_members.truncate(2));
    cluster.check_rejection(NEW_CLUSTER, "different initial members");
    let cluster = MockCluster::new("bc")
        .update_status("c0", |status| status.newer_topology = Some(build_topology(2, &["b", "a"])));
    cluster.check_rejection(build_recreation("a", &[], &[]), "in their order");
}

#[test]
fn recreate_a_group_only_with_every_other_region_that_is_not_lost() {
    for (groups, used_groups, expected_nodes) in [("a", "bc", "a0 a1 a2"), ("c", "ab", "c0 c1 c2")] {
        MockCluster::new(used_groups).check_creation(build_recreation(groups, &[], &[]), expected_nodes);
        let create_cluster = || MockCluster::new(used_groups).stop_nodes("b");
        create_cluster().check_rejection(build_recreation(groups, &[], &[]), "region \"b\" does not answer");
        create_cluster().check_creation(build_recreation(groups, &[], &["b"]), expected_nodes);
    }
    MockCluster::new("b").check_rejection(build_recreation("c", &[], &[]), "region \"a\" does not answer");
    MockCluster::new("b").check_creation(build_recreation("ca", &[], &[]), "a0 a1 a2 c0 c1 c2");
    let cluster = MockCluster::new("ab")
        .update_status("a0", |status| status.newer_topology = Some(build_topology(2, &["a", "b", "d"])));
    cluster.check_rejection(build_recreation("c", &[], &[]), "region \"d\" does not answer");
}

#[test]
fn recreate_a_region_only_with_every_known_store_that_is_not_lost() {
    let relocated_store = NodeDescriptor { peer_address: "elsewhere".to_owned(), ..build_node("a1") };
    for store in [relocated_store, build_node("a3")] {
        let (name, mut topology) = (&*store.name, build_topology(2, &["a", "b"]));
        topology.regions[0].stores[1] = store.clone();
        let create_cluster =
            || MockCluster::new("bc").update_status("c2", |status| status.newer_topology = Some(topology.clone()));
        create_cluster().check_rejection(build_recreation("a", &[], &[]), &format!("do not answer: {name} at"));
        create_cluster().check_creation(build_recreation("a", &[name], &[]), "a0 a1 a2");
    }
    MockCluster::new("bc").stop_nodes("a1").check_rejection(build_recreation("a", &["a1"], &[]), "do not answer: a1");
    MockCluster::new("b")
        .stop_nodes("c")
        .check_rejection(build_recreation("a", &[], &[]), "most catalog nodes must run");
}

#[test]
fn reject_unknown_names_and_groups_that_exist() {
    for (request, expected_message) in [
        (build_recreation("x", &[], &[]), "does not list region \"x\""),
        (build_recreation("a", &["b0"], &[]), "--lost-nodes has \"b0\""),
        (build_recreation("a", &[""], &[]), "--lost-nodes has \"\""),
        (build_recreation("a", &[], &["x"]), "--lost-regions has \"x\""),
        (build_recreation("a", &[], &["a"]), "--lost-regions has \"a\""),
        (build_recreation("b", &[], &["a"]), "region \"b\" exists"),
        (build_recreation("c", &[], &["a"]), "the catalog exists"),
        (InitRequest::NewRegion("b".to_owned()), "region \"b\" exists"),
    ] {
        MockCluster::new("bc").check_rejection(request, expected_message);
    }
    let create_cluster = || MockCluster::new("bc").update_status("a0", |status| status.has_data = true);
    create_cluster().check_rejection(build_recreation("a", &[], &[]), "a0 has received its map");
    let cluster =
        create_cluster().update_status("a2", |status| (status.has_data, status.has_replica_data) = (true, true));
    cluster.check_rejection(build_recreation("a", &[], &[]), "a2 holds its data");
    for groups in ["cab", "c", "a"] {
        MockCluster::new("").check_rejection(build_recreation(groups, &[], &[]), "nothing to recover from");
    }
}
