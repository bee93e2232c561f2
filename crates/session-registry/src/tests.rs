use super::*;
use hearthdb_base::{Job, JobId, NodeId, ShardId};
use hearthdb_protocol::data::{SessionKey, TransactionId};
use hearthdb_protocol::region_map::{ShardRecord, StoreRecord, Versioned};
use hearthdb_protocol::session_registry::ClaimStatus::{Committed, Conflict, Granted, Missing, Superseded};
use hearthdb_protocol::session_registry::{ClaimOwner, SessionAction, SessionRequest};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};
use hearthdb_protocol::worker::{ConnectionId, Environment};
use std::collections::VecDeque;

pub const REGION: RegionId = RegionId(1);
const OTHER_REGION: RegionId = RegionId(2);
const CLAIM: SessionAction = SessionAction::Claim { tracks_region: true };
pub const FRONT: Address = Address { node: NodeId(99), worker: 0 };

pub struct Network {
    pub now: Instant,
    pub address: Address,
    last_random: u64,
    pub messages: VecDeque<(Address, Address, Message)>,
}

impl Network {
    pub fn new() -> Self {
        Self { now: Instant::default(), address: FRONT, last_random: 0, messages: VecDeque::new() }
    }
}

impl Environment for Network {
    fn get_time(&self) -> Instant {
        self.now
    }

    fn get_unix_time_ms(&self) -> i64 {
        0
    }

    fn generate_random(&mut self) -> u64 {
        self.last_random += 1;
        self.last_random
    }
}

impl Context for Network {
    fn get_address(&self) -> Address {
        self.address
    }

    fn send_message(&mut self, to: Address, message: &Message) {
        self.messages.push_back((self.address, to, message.clone()));
    }

    fn spawn_job(&mut self, _: Job) -> JobId {
        unreachable!("the registry runs no jobs")
    }

    fn register_peer(&mut self, _: &NodeDescriptor) {}
    fn send_to_client(&mut self, _: ConnectionId, _: &[u8]) {}
    fn set_client_paused(&mut self, _: ConnectionId, _: bool) {}
    fn close_client(&mut self, _: ConnectionId) {}
}

/// Six stores with one worker each. A store that `registries` lacks is down.
struct Region {
    network: Network,
    map: RegionMap,
    registries: BTreeMap<NodeId, SessionRegistry>,
}

/// Returns a key whose partition has `index`, if that exists.
pub fn build_key(index: u32, serial: u64) -> SessionKey {
    SessionKey((u128::from(index) << 96 | u128::from(serial)).to_le_bytes())
}

pub fn build_request(session: SessionKey, number: u64, front: u32, action: SessionAction) -> SessionRequest {
    SessionRequest {
        token: Some(1),
        id: TransactionId { session, number },
        owner: ClaimOwner { front, serial: 0 },
        action,
    }
}

impl Region {
    /// The directory has run on the stores 0 to 2 for 100 s.
    fn new() -> Self {
        let mut region = Self { network: Network::new(), map: RegionMap::default(), registries: BTreeMap::new() };
        (0..6).for_each(|store| region.restart_store(store));
        region.set_voters(0, &[0, 1, 2]);
        region.advance_time(100);
        region
    }

    fn restart_store(&mut self, store: u64) {
        self.registries.insert(NodeId(store), SessionRegistry::new(REGION, Duration::ZERO, false, self.network.now));
    }

    fn set_voters(&mut self, index: u32, stores: &[u64]) {
        let voters = || stores.iter().copied().map(NodeId).collect();
        let record = ShardRecord { target: voters(), voters: voters(), ..ShardRecord::default() };
        self.map.version += 1;
        self.map
            .shards
            .insert(ShardId { region: REGION, index, worker: 0 }, Versioned { version: self.map.version, record });
        self.advance_time(0);
    }

    fn advance_time(&mut self, duration_s: u64) {
        self.network.now = self.network.now + Duration::from_secs(duration_s);
        for (node, registry) in &mut self.registries {
            self.network.address = Address { node: *node, worker: 0 };
            registry.handle_tick(&mut self.network, &self.map);
        }
        self.deliver_messages();
    }

    /// Returns the last message to the front.
    fn deliver_messages(&mut self) -> Option<ResultBatch> {
        let mut last_batch = None;
        while let Some((from, to, Message::Session(message))) = self.network.messages.pop_front() {
            self.network.address = to;
            match (self.registries.get_mut(&to.node), message) {
                (Some(registry), message) => drop(registry.handle_message(&mut self.network, &self.map, from, message)),
                (None, SessionMessage::Results(batch)) => last_batch = Some(batch),
                (None, _) => {}
            }
        }
        last_batch
    }

    fn send_batch(
        &mut self,
        store: u64,
        origin: RegionId,
        map_version: u64,
        requests: Vec<SessionRequest>,
    ) -> ResultBatch {
        let message = Message::Session(SessionMessage::Requests(RequestBatch { origin, map_version, requests }));
        self.network.messages.push_back((FRONT, Address { node: NodeId(store), worker: 0 }, message));
        self.deliver_messages().unwrap()
    }

    fn send_request(&mut self, store: u64, request: SessionRequest) -> SessionResult {
        self.send_batch(store, REGION, self.map.version, vec![request]).results[0]
    }
}

#[test]
fn grant_each_number_to_one_owner() {
    use SessionAction::{Abort, FindCommit, RecordCommit, Verify};
    let mut region = Region::new();
    for (index, (number, front, action, expected)) in [
        (1, 1, Verify, (Missing, 0)),
        (1, 1, CLAIM, (Granted, 0)),
        (1, 1, CLAIM, (Granted, 0)),
        (1, 1, Verify, (Granted, 0)),
        (1, 2, CLAIM, (Conflict, 1)),
        (1, 1, Verify, (Conflict, 1)),
        (2, 1, CLAIM, (Granted, 0)),
        (2, 2, Abort, (Conflict, 2)),
        (2, 1, Verify, (Conflict, 2)),
        (3, 2, Abort, (Granted, 0)),
        (3, 2, CLAIM, (Conflict, 0)),
        (2, 1, CLAIM, (Superseded, 0)),
        (4, 1, CLAIM, (Granted, 0)),
        (4, 2, FindCommit, (Granted, 0)),
        (4, 1, RecordCommit, (Granted, 0)),
        (4, 2, FindCommit, (Committed, 0)),
        (5, 2, FindCommit, (Missing, 0)),
    ]
    .into_iter()
    .enumerate()
    {
        let result = region.send_request(0, build_request(build_key(0, 0), number, front, action));
        assert_eq!((result.status, result.split_count), expected, "index={index}");
    }
}

#[test]
fn spread_the_sessions_over_all_shards() {
    let mut region = Region::new();
    [1, 2, 3, 4, 6].into_iter().for_each(|index| region.set_voters(index, &[3, 4, 5]));
    let map = PartitionMap::default().build_successor(&region.map);
    let indexes = (0..10).map(|bits| map.find_partition(build_key(bits, 0)).unwrap().shard.index);
    assert_eq!(Vec::from_iter(indexes), [0, 1, 2, 3, 4, 1, 6, 3, 0, 1]);
}

#[test]
fn evict_no_claim_for_the_sessions_of_another_region() {
    let mut region = Region::new();
    let claim = build_request(build_key(0, 0), 1, 1, CLAIM);
    region.send_request(0, claim);
    for action in [SessionAction::Notify { is_complete: false }, SessionAction::Abort] {
        let serials = 1..2 * MAX_RECORD_COUNT as u64;
        region.send_batch(
            0,
            OTHER_REGION,
            1,
            serials.map(|serial| build_request(build_key(0, serial), 1, 2, action)).collect(),
        );
    }
    assert_eq!(region.send_request(0, SessionRequest { action: SessionAction::Verify, ..claim }).status, Granted);
    assert_eq!(region.send_request(0, build_request(build_key(0, u64::MAX), 1, 1, CLAIM)).coverage_ms, 100_000);
}

#[test]
fn report_the_time_since_a_claim_may_have_been_evicted() {
    let mut region = Region::new();
    let get_claim = |serial| build_request(build_key(0, serial), 1, 1, CLAIM);
    region.send_request(0, get_claim(0));
    for generation in 0..2 {
        region.advance_time(10);
        let serials = (0..MAX_RECORD_COUNT as u64 / 2).map(|serial| 2 + generation * MAX_RECORD_COUNT as u64 + serial);
        region.send_batch(0, REGION, 1, serials.chain([1]).map(get_claim).collect());
    }
    region.advance_time(5);
    assert_eq!(
        region.send_request(0, SessionRequest { action: SessionAction::Verify, ..get_claim(0) }).status,
        Missing
    );
    assert_eq!([0, 1].map(|serial| region.send_request(0, get_claim(serial)).coverage_ms), [15_000, 125_000]);
}

#[test]
fn expire_a_claim_only_after_its_retention() {
    let mut region = Region::new();
    region.send_request(0, build_request(build_key(0, 0), 1, 1, CLAIM));
    for (duration_s, expected) in [(124, Granted), (124, Granted), (1, Missing)] {
        region.advance_time(duration_s);
        assert_eq!(
            region.send_request(0, build_request(build_key(0, 0), 1, 2, SessionAction::FindCommit)).status,
            expected
        );
    }
}

#[test]
fn copy_the_claims_after_a_restart_a_replacement_and_a_split() {
    type Change = fn(&mut Region);
    let changes: [(Change, u64, u32); 3] = [
        (|region| region.restart_store(1), 1, 0),
        (|region| region.set_voters(0, &[0, 2, 3]), 3, 0),
        (|region| region.set_voters(1, &[3, 4, 5]), 4, 1),
    ];
    for (apply_change, store, partition) in changes {
        for is_source_down in [false, true] {
            let mut region = Region::new();
            // More than a page.
            let claims = Vec::from_iter((0..5000).map(|serial| build_request(build_key(1, serial), 1, 1, CLAIM)));
            [0, 1].into_iter().for_each(|store| drop(region.send_batch(store, REGION, 1, claims.clone())));
            if is_source_down {
                region.registries.retain(|node, _| ![NodeId(0), NodeId(1)].contains(node));
            }
            apply_change(&mut region);
            [0, 1].into_iter().for_each(|duration_s| region.advance_time(duration_s));
            let competitors = claims.iter().map(|claim| build_request(claim.id.session, 1, 2, CLAIM)).collect();
            let batch = region.send_batch(store, REGION, 1, competitors);
            let expected = if is_source_down { (Granted, 1000) } else { (Conflict, 101_000) };
            for result in batch.results {
                assert_eq!(
                    (result.partition, (result.status, result.coverage_ms)),
                    (Some(partition), expected),
                    "store={store}"
                );
            }
            assert_eq!(batch.map_delta.unwrap().changes.version, region.map.version);
        }
    }
}

#[test]
fn keep_a_copied_abort_beyond_the_next_expiry_of_a_remaining_voter() {
    let mut region = Region::new();
    let abort = build_request(build_key(0, 0), 1, 1, SessionAction::Abort);
    [1, 2].into_iter().for_each(|store| assert_eq!(region.send_request(store, abort).status, Granted));
    region.set_voters(0, &[0, 1]);
    region.advance_time(25);
    assert_eq!(region.send_request(0, SessionRequest { action: CLAIM, ..abort }).status, Conflict);
}

#[test]
fn keep_the_coverage_through_changes_of_voters_during_a_stall() {
    let mut region = build_region_with_eight_stores();
    let claim = build_request(build_key(0, 0), 1, 1, CLAIM);
    [1, 2].into_iter().for_each(|store| assert_eq!(region.send_request(store, claim).status, Granted));
    let paused_registries = [1, 2].map(|store| region.registries.remove_entry(&NodeId(store)).unwrap());
    for voters in [&[0, 1, 2, 3][..], &[0, 1, 3]] {
        region.set_voters(0, voters);
        region.advance_time(3);
    }
    region.registries.extend(paused_registries);
    region.advance_time(1);
    for store in [0, 1, 3] {
        let result = region.send_request(store, SessionRequest { action: SessionAction::Verify, ..claim });
        assert_eq!((result.status, result.coverage_ms), (Granted, 107_000), "store={store}");
    }
}

#[test]
fn name_the_region_that_has_last_used_a_session() {
    let mut region = Region::new();
    let complete = SessionAction::Notify { is_complete: true };
    for (index, (delay_s, origin, number, action, expected)) in [
        (0, REGION, 1, CLAIM, None),
        (1, REGION, 2, CLAIM, Some(REGION)),
        // Some region has not confirmed the notice.
        (2, REGION, 3, CLAIM, None),
        (0, REGION, 3, complete, Some(REGION)),
        (599, REGION, 4, CLAIM, Some(REGION)),
        (2, REGION, 5, CLAIM, None),
        (0, OTHER_REGION, 5, CLAIM, Some(REGION)),
        (0, REGION, 5, complete, Some(OTHER_REGION)),
        (0, REGION, 6, CLAIM, Some(OTHER_REGION)),
        (0, REGION, 6, complete, Some(OTHER_REGION)),
        (0, REGION, 7, CLAIM, Some(REGION)),
    ]
    .into_iter()
    .enumerate()
    {
        region.advance_time(delay_s);
        let batch = region.send_batch(0, origin, 1, vec![build_request(build_key(0, 0), number, 1, action)]);
        assert_eq!(batch.results[0].last_region, expected, "index={index}");
    }
}

#[test]
fn keep_the_claims_beside_shards_with_sparse_indexes() {
    let mut region = Region::new();
    (0..100).for_each(|offset| region.set_voters((1 << 19) + offset, &[0, 1, 2]));
    let claims = Vec::from_iter((0..50_000).map(|serial| build_request(build_key(1000, serial), 1, 1, CLAIM)));
    region.send_batch(0, REGION, 1, claims.clone());
    assert_eq!(region.send_request(0, SessionRequest { action: SessionAction::Verify, ..claims[0] }).status, Granted);
}

#[test]
fn copy_only_the_sessions_of_a_new_partition() {
    hearthdb_base::cluster_version::set_thread_version(hearthdb_base::cluster_version::SUPPORTED_VERSIONS.max);
    let mut region = Region::new();
    let claims = Vec::from_iter((0..64).map(|bits| build_request(build_key(bits, 0), 1, 1, CLAIM)));
    (0..3).for_each(|store| drop(region.send_batch(store, REGION, 1, claims.clone())));
    region.set_voters(5, &[3, 4, 5]);
    let table = &region.registries[&NodeId(3)].partitions[&5].table;
    assert_eq!(
        table.export_records(region.network.now).filter(|(_, record)| matches!(record, CopiedRecord::Claim(_))).count(),
        8
    );
}

pub fn build_store_entry() -> Versioned<StoreRecord> {
    let [name, region, zone, peer_address] = <[String; 4]>::default();
    let node = NodeDescriptor { name, role: NodeRole::Store, region, zone, peer_address };
    Versioned { version: 1, record: StoreRecord { node, is_decommissioned: false } }
}

/// The map lists the stores 0 to 7, which all run.
fn build_region_with_eight_stores() -> Region {
    hearthdb_base::cluster_version::set_thread_version(hearthdb_base::cluster_version::SUPPORTED_VERSIONS.max);
    let mut region = Region::new();
    (6..8).for_each(|store| region.restart_store(store));
    region.map.stores = (0..8).map(|store| (NodeId(store), build_store_entry())).collect();
    region.advance_time(0);
    region
}

#[test]
fn keep_the_coverage_beside_two_dead_stores_only_after_a_short_gap_between_maps() {
    for (gap_s, expected_coverage_ms) in [(1, 103_000), (MAX_SHORT_GAP.as_secs(), 2000)] {
        let mut region = build_region_with_eight_stores();
        region.registries.retain(|node, _| node.0 < 6);
        region.registries.values_mut().for_each(|registry| registry.confirm_map(&mut region.network, &region.map));
        region.advance_time(gap_s);
        region.map.version += 1;
        region.set_voters(0, &[0, 1, 3]);
        (0..2).for_each(|_| region.advance_time(1));
        for store in [0, 1, 3] {
            let result = region.send_request(store, build_request(build_key(0, 0), 1, 1, CLAIM));
            assert_eq!(result.coverage_ms, expected_coverage_ms, "store={store} gap_s={gap_s}");
        }
    }
}

#[test]
fn keep_the_coverage_when_three_voters_join_after_a_skipped_map_version() {
    let mut region = build_region_with_eight_stores();
    let claim = build_request(build_key(0, 0), 1, 1, CLAIM);
    [1, 2].into_iter().for_each(|store| assert_eq!(region.send_request(store, claim).status, Granted));
    region.map.version += 1;
    region.set_voters(0, &[0, 1, 3, 4, 5]);
    region.advance_time(3);
    for store in 3..6 {
        let result = region.send_request(store, SessionRequest { action: SessionAction::Verify, ..claim });
        assert_eq!((result.status, result.coverage_ms), (Granted, 103_000), "store={store}");
    }
}

#[test]
fn keep_the_coverage_after_a_skipped_map_version_below_cluster_version_5() {
    for voters in [&[0, 1, 3][..], &[0, 1, 2, 3, 4]] {
        let mut region = build_region_with_eight_stores();
        hearthdb_base::cluster_version::set_thread_version(hearthdb_base::cluster_version::SUPPORTED_VERSIONS.min);
        let claim = build_request(build_key(0, 0), 1, 1, CLAIM);
        [1, 2].into_iter().for_each(|store| assert_eq!(region.send_request(store, claim).status, Granted));
        region.map.version += 1;
        region.set_voters(0, voters);
        for &store in voters {
            let result = region.send_request(store, SessionRequest { action: SessionAction::Verify, ..claim });
            assert_eq!((result.status, result.coverage_ms), (Granted, 100_000), "voters={voters:?} store={store}");
        }
    }
}

#[test]
fn copy_an_abort_of_a_skipped_map_or_limit_the_coverage() {
    type Fault = fn(&mut Region);
    let faults: [(&str, Fault); 4] = [
        ("none", |_| {}),
        ("outage", |region| region.registries.retain(|node, _| node.0 < 6)),
        ("restart", |region| (6..8).for_each(|store| region.restart_store(store))),
        ("expiry", |region| region.advance_time(FORMER_PARTITION_RETENTION.as_secs())),
    ];
    for (fault_name, apply_fault) in faults {
        let mut region = build_region_with_eight_stores();
        let paused_registries = [1, 2, 3, 4, 5].map(|store| region.registries.remove_entry(&NodeId(store)).unwrap());
        region.set_voters(0, &[0, 6, 7]);
        region.advance_time(1);
        let (abort, abort_time) = (build_request(build_key(0, 0), 1, 2, SessionAction::Abort), region.network.now);
        (6..8).for_each(|store| assert_eq!(region.send_request(store, abort).partition, Some(0)));
        let paused_voter = region.registries.remove_entry(&NodeId(0));
        region.set_voters(0, &[0, 1, 2]);
        apply_fault(&mut region);
        region.advance_time(1);
        region.registries.extend(paused_registries.into_iter().chain(paused_voter));
        region.set_voters(0, &[0, 1, 3, 4, 5]);
        for _ in 0..6 {
            let result = region.send_request(5, build_request(abort.id.session, 1, 1, SessionAction::Verify));
            let covers_abort = Duration::from_millis(result.coverage_ms.into()) >= region.network.now - abort_time;
            let expected = if fault_name == "none" { (Conflict, true) } else { (Missing, false) };
            assert_eq!((result.status, covers_abort), expected, "fault={fault_name}");
            region.advance_time(1);
        }
    }
}

/// A network partition separates the stores 2 to 4 from the map that removes two of them.
#[test]
#[should_panic(expected = "known issue")]
fn count_no_former_majority_after_the_new_one_has_an_abort() {
    let mut region = Region::new();
    region.set_voters(0, &[0, 1, 2, 3, 4]);
    region.advance_time(10);
    let (former_map, former_registries) = (region.map.clone(), region.registries.split_off(&NodeId(2)));
    region.set_voters(0, &[0, 1, 2]);
    region.advance_time(1);
    let abort = build_request(build_key(0, 0), 1, 2, SessionAction::Abort);
    let is_registered = (0..2).all(|store| region.send_request(store, abort).coverage_ms >= 1000);
    (region.map, region.registries) = (former_map, former_registries);
    let mut results = (2..5).map(|store| region.send_request(store, build_request(abort.id.session, 1, 1, CLAIM)));
    let is_granted = results.all(|result| result.status == Granted && result.coverage_ms >= 1000);
    assert!(!(is_registered && is_granted), "known issue: the former voters grant the claim of an aborted transaction");
}
