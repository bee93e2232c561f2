//! The order of an operator's changes, and store names that two regions use.

use super::*;
use crate::recording_context::RecordingContext;
use hearthdb_base::{Address, ShardId};
use hearthdb_protocol::region_map::DiskId;
use hearthdb_protocol::topology::NodeRole;

const CONFIG: RegionConfig = RegionConfig {
    replica_count: 3,
    is_replica_count_fixed: true,
    min_replica_count: 3,
    bootstrap_id: 1,
    worker_count: 1,
    min_shard_count: 1,
};

#[test]
fn a_duplicate_of_a_rejected_change_does_not_run_later() {
    let mut service = PlacementService::new(RegionId(1), PlacementSettings::default(), Instant::default());
    service.state.insert_record(Record::Config(CONFIG));
    service.liveness.advance_time(Instant::default() + 2 * HEARTBEAT_INTERVAL);
    let mut context = RecordingContext::default();
    let mut send_change = |service: &mut PlacementService, reservation| {
        let change = Box::new(PlacementRequest::SetDecommissioned { store: "store".into(), is_decommissioned: false });
        let caller = Caller { address: Address { node: NodeId(1), worker: 0 }, call: CallId(1) };
        let request = PlacementRequest::ChangeInOrder { reservation, earliest_send_time_us: u64::MAX, change };
        service.dispatch_request(&mut context, caller, request);
        context.proposal_count
    };
    assert_eq!(send_change(&mut service, (1, 1)), 0);

    let [name, region, zone, peer_address] = ["store"; 4].map(str::to_owned);
    let node = NodeDescriptor { name, role: NodeRole::Store, region, zone, peer_address };
    service.state.insert_record(Record::Store(StoreRecord { node, is_decommissioned: true }));
    assert_eq!(send_change(&mut service, (1, 1)), 0);
    assert_eq!(send_change(&mut service, (1, 2)), 1);
}

fn build_store(name: &str, region: u16) -> NodeDescriptor {
    let [name, region, zone, peer_address] = [name, &region.to_string(), name, name].map(str::to_owned);
    NodeDescriptor { name, role: NodeRole::Store, region, zone, peer_address }
}

fn send_heartbeat(
    service: &mut PlacementService,
    context: &mut RecordingContext,
    node: NodeDescriptor,
) -> Result<PlacementResponse, String> {
    let caller = Caller { address: Address { node: node.get_id(), worker: 0 }, call: CallId(1) };
    let report = WorkerReport {
        node,
        disk: DiskId(1),
        worker_count: 1,
        bootstrap_id: None,
        map_version: 0,
        topology_version: 0,
        disk_problem: None,
        lost_nodes: Default::default(),
        declaration_age: Default::default(),
        spare_disk_bytes: 0,
        is_stopping: false,
        led_shards: Vec::new(),
    };
    service.handle_heartbeat(context, caller, report)
}

/// Returns the service of region 2 with `store_count` stores, and a topology that lists "0" in `listing_regions`.
fn build_name_conflict(store_count: usize, listing_regions: &[u16]) -> (PlacementService, RecordingContext) {
    let mut service = PlacementService::new(RegionId(2), PlacementSettings::default(), Instant::default());
    service.state.insert_record(Record::Config(CONFIG));
    for index in 0..store_count {
        let node = build_store(&index.to_string(), 2);
        service.state.insert_record(Record::Store(StoreRecord { node, is_decommissioned: false }));
    }
    let mut context = RecordingContext::default();
    for id in 1..=3 {
        let stores = Vec::from_iter(listing_regions.contains(&id).then(|| build_store("0", id)));
        context.topology.regions.push(RegionDescriptor { id: RegionId(id), name: id.to_string(), stores });
    }
    (service, context)
}

#[test]
fn decommission_a_store_whose_name_an_earlier_region_has_registered_too() {
    for (store_count, listing_regions, is_expected) in
        [(4, &[1, 2][..], true), (3, &[1, 2], false), (4, &[2, 3], false), (4, &[1], false), (4, &[2], false)]
    {
        let (mut service, mut context) = build_name_conflict(store_count, listing_regions);
        assert!(send_heartbeat(&mut service, &mut context, build_store("0", 2)).is_ok());
        let is_decommissioned = service.state.stores[&NodeId::from_name("0")].is_decommissioned;
        assert_eq!(is_decommissioned, is_expected, "store_count={store_count} listing_regions={listing_regions:?}");
    }
}

#[test]
fn reject_a_decommissioned_store_with_a_reused_name_once_no_shard_needs_it() {
    for (listing_region, voter, is_idle, is_rejected) in
        [(3, "1", true, true), (3, "0", true, false), (3, "1", false, false), (2, "1", true, false)]
    {
        let (mut service, mut context) = build_name_conflict(4, &[listing_region]);
        let store = build_store("0", 2);
        service.state.insert_record(Record::Store(StoreRecord { node: store.clone(), is_decommissioned: true }));
        let [target, voters] = ["1", voter].map(|name| [NodeId::from_name(name)].into_iter().collect());
        let record =
            ShardRecord { target, voters, membership_position: Default::default(), bootstrap_disks: Vec::new() };
        let entry = crate::state::ShardEntry { generation: 0, record };
        service.state.insert_record(Record::Shard(ShardId::for_placement(RegionId(2)), entry));
        service.round_index = if is_idle { ACTIVE_ROUND_COUNT + 1 } else { ACTIVE_ROUND_COUNT };
        let result = send_heartbeat(&mut service, &mut context, store);
        assert_eq!(result.is_err(), is_rejected, "listing_region={listing_region} voter={voter} is_idle={is_idle}");
    }
}
