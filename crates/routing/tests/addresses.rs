//! A router finds a region whose stores have all changed their addresses, whether its map or its topology is newer.

use hearthdb_base::{Address, Instant, Job, JobId, NodeId, RegionId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::region_map::{RegionMap, RegionMapDelta, StoreRecord, Versioned};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, RegionDescriptor, Topology};
use hearthdb_protocol::worker::{ConnectionId, Context, Environment};
use hearthdb_routing::Router;
use std::time::Duration;

const REGION: RegionId = RegionId(1);

#[derive(Default)]
struct AddressContext {
    now: Instant,
    registered_address: String,
}

impl Environment for AddressContext {
    fn get_time(&self) -> Instant {
        self.now
    }

    fn get_unix_time_ms(&self) -> i64 {
        0
    }

    fn generate_random(&mut self) -> u64 {
        1
    }
}

impl Context for AddressContext {
    fn get_address(&self) -> Address {
        Address { node: NodeId::from_name("front"), worker: 0 }
    }

    fn register_peer(&mut self, node: &NodeDescriptor) {
        self.registered_address.clone_from(&node.peer_address);
    }

    fn send_message(&mut self, _: Address, _: &Message) {}

    fn spawn_job(&mut self, _: Job) -> JobId {
        unreachable!("a router spawns no jobs")
    }

    fn send_to_client(&mut self, _: ConnectionId, _: &[u8]) {}

    fn set_client_paused(&mut self, _: ConnectionId, _: bool) {}

    fn close_client(&mut self, _: ConnectionId) {}
}

fn build_store(address: &str) -> NodeDescriptor {
    let [name, region, zone, peer_address] = ["store", "region", "zone", address].map(str::to_owned);
    NodeDescriptor { name, role: NodeRole::Store, region, zone, peer_address }
}

fn build_map(address: &str, is_decommissioned: bool) -> RegionMapDelta {
    let record = StoreRecord { node: build_store(address), is_decommissioned };
    let stores = [(record.node.get_id(), Versioned { version: 1, record })].into();
    RegionMapDelta { base_version: 0, changes: RegionMap { version: 1, stores, ..RegionMap::default() } }
}

#[test]
fn prefer_a_live_store_to_a_decommissioned_one_of_its_name() {
    for order in [[0, 1], [1, 0]] {
        let (mut router, mut context) = (Router::<()>::new(Topology::default()), AddressContext::default());
        let maps = [build_map("old:1", true), build_map("new:1", false)];
        for index in order {
            router.update_region_map(&mut context, RegionId(index as u16 + 1), maps[index].clone());
        }
        assert_eq!(context.registered_address, "new:1");
    }
}

#[test]
fn alternate_between_the_addresses_of_the_map_and_of_the_topology() {
    let regions = vec![RegionDescriptor { id: REGION, name: "region".into(), stores: vec![build_store("topology:1")] }];
    let (mut router, mut context) =
        (Router::<()>::new(Topology { regions, ..Topology::default() }), AddressContext::default());
    router.update_region_map(&mut context, REGION, build_map("map:1", false));

    let mut addresses = Vec::new();
    while context.now < Instant::default() + Duration::from_secs(30) {
        context.now = router.flush(&mut context);
        addresses.push(context.registered_address.clone());
    }
    addresses.dedup();
    assert!(addresses.starts_with(&["map:1", "topology:1", "map:1", "topology:1"].map(str::to_owned)), "{addresses:?}");
}

#[test]
fn defer_the_name_check_until_the_map_arrives() {
    let build_topology = |version, stores| {
        let own_region = RegionDescriptor { id: REGION, name: "region".into(), stores: Vec::new() };
        let regions = vec![own_region, RegionDescriptor { id: RegionId(2), name: "other".into(), stores }];
        Topology { version, regions, ..Topology::default() }
    };
    for has_joined in [true, false] {
        let (mut router, mut context) = (Router::<()>::new(build_topology(0, Vec::new())), AddressContext::default());
        router.set_own_region(REGION);
        router.set_own_store_name("store");
        router.defer_name_check();
        let topology = build_topology(1, vec![build_store("other:1")]);
        router.update_topology(&mut context, &topology);
        assert_eq!((router.get_failure(), router.get_topology().version), (None, 0));

        let mut map = build_map("own:1", true);
        map.changes.stores.retain(|_, _| has_joined);
        router.update_region_map(&mut context, REGION, map);
        router.update_topology(&mut context, &topology);
        assert_eq!((router.get_failure().is_none(), router.get_topology().version), (has_joined, has_joined.into()));
    }
}
