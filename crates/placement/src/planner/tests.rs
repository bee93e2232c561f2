//! Runs the planner against a model in which every shard reaches its target within one round.

use super::*;
use crate::balancer::select_initial_members;
use hearthdb_base::{Address, Instant};
use hearthdb_protocol::placement::{ReplicaReport, WorkerReport};
use hearthdb_protocol::region_map::{DiskId, StoreRecord};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};
use std::time::Duration;

const REGION: RegionId = RegionId(1);

struct Model {
    settings: PlacementSettings,
    config: RegionConfig,
    state: RegionState,
    liveness: Liveness,
    unresponsive_stores: Vec<NodeId>,
    full_stores: Vec<NodeId>,
    lost_nodes: Vec<NodeId>,
    declaration_age: Duration,
    first_generation_size_bytes: u64,
    spare_disk_bytes: u64,
    round_index: usize,
    min_new_shard_index: u32,
    /// The reports of shards that exist, although `state` lacks them or has abandoned them.
    unlisted_reports: Vec<ShardReport>,
}

fn create_descriptor(index: usize) -> NodeDescriptor {
    let (name, zone) = (format!("store-{index}"), format!("zone-{}", index % 3));
    NodeDescriptor { name, role: NodeRole::Store, region: "region".to_owned(), zone, peer_address: String::new() }
}

fn get_node(index: usize) -> NodeId {
    create_descriptor(index).get_id()
}

impl Model {
    fn new(store_count: usize, replica_count: u32, min_shard_count: u32) -> Self {
        Self::with_workers(store_count, replica_count, min_shard_count, 2)
    }

    fn with_workers(store_count: usize, replica_count: u32, min_shard_count: u32, worker_count: u8) -> Self {
        let mut model = Self {
            settings: PlacementSettings::default(),
            config: RegionConfig {
                replica_count,
                is_replica_count_fixed: true,
                min_replica_count: 3,
                bootstrap_id: 1,
                worker_count,
                min_shard_count,
            },
            state: RegionState::default(),
            liveness: Liveness::new(Instant::default(), 5000),
            unresponsive_stores: Vec::new(),
            full_stores: Vec::new(),
            lost_nodes: Vec::new(),
            declaration_age: Duration::from_secs(3600),
            first_generation_size_bytes: 0,
            spare_disk_bytes: 0,
            round_index: 0,
            min_new_shard_index: 0,
            unlisted_reports: Vec::new(),
        };
        (0..store_count).for_each(|index| model.set_store(index, false));
        let target = (0..replica_count as usize).map(get_node).collect();
        let entry = ShardEntry { generation: 0, record: ShardRecord { target, ..ShardRecord::default() } };
        model.state.insert_record(Record::Shard(ShardId::for_placement(REGION), entry));
        model.run_until_stable();
        model
    }

    fn set_store(&mut self, index: usize, is_decommissioned: bool) {
        self.state.insert_record(Record::Store(StoreRecord { node: create_descriptor(index), is_decommissioned }));
    }

    fn get_planner(&self) -> Planner<'_> {
        Planner {
            region: REGION,
            settings: &self.settings,
            state: &self.state,
            liveness: &self.liveness,
            min_new_shard_index: self.min_new_shard_index,
        }
    }

    fn create_report(&self, shard: ShardId, entry: &ShardEntry) -> Option<ShardReport> {
        let is_unresponsive = |node: &NodeId| self.unresponsive_stores.contains(node);
        if entry.record.is_bootstrapping() && entry.record.target.iter().any(is_unresponsive) {
            return None;
        }
        if !self.lost_nodes.is_empty() && entry.record.target.iter().all(is_unresponsive) {
            return None;
        }
        let get_state = |node| if is_unresponsive(node) { ReplicaState::Down } else { ReplicaState::Healthy };
        // A membership lists its voters in the order in which they joined.
        let mut nodes = entry.record.target.clone();
        nodes.sort_by_key(|node| entry.record.voters.iter().position(|voter| voter == node).unwrap_or(usize::MAX));
        let replicas = nodes.iter().map(|node| ReplicaReport {
            node: *node,
            state: get_state(node),
            lag_entries: 0,
            is_suspended: false,
        });
        let size_bytes = if entry.generation == 1 { self.first_generation_size_bytes } else { 0 };
        Some(ShardReport {
            shard,
            term: 1,
            membership_position: Some(Default::default()),
            size_bytes,
            live_bytes: size_bytes,
            requests_per_second: 0,
            replicas: replicas.collect(),
        })
    }

    /// Returns the number of changed records.
    fn run_round(&mut self) -> usize {
        self.round_index += 1;
        self.liveness.advance_time(Instant::default() + Duration::from_secs(self.round_index as u64));
        let mut reports: Vec<_> =
            self.state.iterate_shards().filter_map(|(shard, entry)| self.create_report(shard, entry)).collect();
        reports.append(&mut self.unlisted_reports);
        // A shard's report comes from its first store that is not unresponsive.
        let find_leader = |shard: &ShardId| {
            let target = &self.state.shards.get(shard)?.record.target;
            target.iter().copied().find(|node| !self.unresponsive_stores.contains(node))
        };
        for (node, store) in self.state.stores.iter().filter(|(node, _)| !self.unresponsive_stores.contains(node)) {
            for worker in 0..self.config.worker_count {
                let report = WorkerReport {
                    bootstrap_id: None,
                    node: store.node.clone(),
                    disk: DiskId(1),
                    worker_count: self.config.worker_count,
                    map_version: 0,
                    topology_version: 0,
                    disk_problem: self.full_stores.contains(node).then_some(DiskProblem::Full),
                    lost_nodes: self.lost_nodes.clone(),
                    declaration_age: self.declaration_age,
                    spare_disk_bytes: self.spare_disk_bytes,
                    is_stopping: false,
                    led_shards: reports
                        .extract_if(.., |report| find_leader(&report.shard).is_none_or(|leader| leader == *node))
                        .collect(),
                };
                self.liveness.record_report(Address { node: *node, worker }, report);
            }
        }
        let records = self.get_planner().plan_round(self.config, self.round_index);
        let record_count = records.len();
        records.into_iter().for_each(|record| self.state.insert_record(record));
        record_count
    }

    fn run_until_stable(&mut self) {
        let mut stable_round_count = 0;
        for _ in 0..1000 {
            stable_round_count = if self.run_round() == 0 { stable_round_count + 1 } else { 0 };
            if stable_round_count > 6 + self.state.shards.len() / MAX_BALANCED_SHARDS_PER_ROUND {
                return;
            }
        }
        panic!("the planner did not converge in 1000 rounds");
    }

    /// Returns the replica and leader counts of a store among the first data shards.
    fn count_first_generation(&self, store_index: usize) -> (usize, usize) {
        let node = get_node(store_index);
        let targets =
            self.state.shards.values().filter(|entry| entry.generation == 1).map(|entry| &entry.record.target);
        (
            targets.clone().filter(|target| target.contains(&node)).count(),
            targets.filter(|target| target[0] == node).count(),
        )
    }

    fn iterate_data_targets(&self) -> impl Iterator<Item = &NodeList> {
        self.state.iterate_shards().filter(|(shard, _)| shard.is_data()).map(|(_, entry)| &entry.record.target)
    }

    /// Returns the most shards of one leader that have the same successor.
    fn count_max_successions(&self) -> usize {
        let mut counts = BTreeMap::<_, usize>::new();
        self.iterate_data_targets().for_each(|target| *counts.entry((target[0], target[1])).or_default() += 1);
        counts.into_values().max().unwrap()
    }

    fn count_peers(&self, node: NodeId) -> usize {
        BTreeSet::from_iter(self.iterate_data_targets().filter(|target| target.contains(&node)).flatten()).len() - 1
    }

    fn assert_spread(&self, max_replicas_per_zone: usize) {
        for (shard, entry) in self.state.iterate_shards() {
            let zones: Vec<_> = entry.record.target.iter().map(|node| &self.state.stores[node].node.zone).collect();
            assert_eq!(zones.len(), self.config.replica_count as usize, "shard {shard}");
            for zone in &zones {
                assert!(zones.iter().filter(|other| *other == zone).count() <= max_replicas_per_zone, "shard {shard}");
            }
        }
    }
}

#[test]
fn select_initial_members_across_zones_in_any_order() {
    let mut stores = [0, 3, 1, 2].map(create_descriptor);
    let initial_members = select_initial_members(&stores, &PlacementSettings::default());
    assert_eq!(initial_members[..], [0, 1, 2].map(get_node));
    stores.reverse();
    assert_eq!(select_initial_members(&stores, &PlacementSettings::default()), initial_members);
}

#[test]
fn give_joining_stores_their_part_of_the_existing_shards() {
    let mut model = Model::new(3, 3, 1);
    (0..3).for_each(|index| assert_eq!(model.count_first_generation(index), (12, 4)));
    (3..6).for_each(|index| model.set_store(index, false));
    model.run_until_stable();
    (0..6).for_each(|index| assert_eq!(model.count_first_generation(index), (6, 2)));
    assert_eq!(model.get_planner().list_open_shards(|_| true).len(), 24);
    model.assert_spread(1);
}

#[test]
fn keep_the_replicas_of_a_dead_store_until_a_replacement_joins() {
    let mut model = Model::new(3, 3, 1);
    model.unresponsive_stores.push(get_node(0));
    model.run_until_stable();
    assert_eq!(model.count_first_generation(0), (12, 0));
    model.set_store(3, false);
    model.run_round();
    let copy_count = model.state.shards.values().filter(|entry| entry.record.target.contains(&get_node(3))).count();
    assert_eq!(copy_count, model.settings.max_copies_per_store as usize);
    model.run_until_stable();
    assert_eq!([model.count_first_generation(0), model.count_first_generation(3)], [(0, 0), (12, 4)]);
}

#[test]
fn spread_the_leaders_of_a_store_that_is_down_until_it_returns() {
    let mut model = Model::new(3, 3, 1);
    model.unresponsive_stores.push(get_node(0));
    for _ in 0..3 {
        model.run_round();
    }
    assert_eq!([0, 1, 2].map(|index| model.count_first_generation(index)), [(12, 0), (12, 6), (12, 6)]);
    model.unresponsive_stores.clear();
    model.run_until_stable();
    (0..3).for_each(|index| assert_eq!(model.count_first_generation(index), (12, 4)));
}

#[test]
fn move_all_replicas_off_a_decommissioned_store() {
    let mut model = Model::new(4, 3, 1);
    model.set_store(1, true);
    model.run_until_stable();
    assert!(model.state.shards.values().all(|entry| !entry.record.list_nodes().contains(&get_node(1))));
    model.assert_spread(2);
}

#[test]
fn change_the_replica_count_in_both_directions() {
    let mut model = Model::new(6, 3, 1);
    for (replica_count, max_replicas_per_zone) in [(5, 2), (3, 1)] {
        model.config.replica_count = replica_count;
        model.run_until_stable();
        model.assert_spread(max_replicas_per_zone);
    }
}

#[test]
fn add_and_open_new_shards_as_data_grows() {
    let mut model = Model::new(3, 3, 1);
    (model.first_generation_size_bytes, model.spare_disk_bytes) = (9 << 30, 1 << 40);
    model.run_until_stable();
    let open_shards = model.get_planner().list_open_shards(|_| true);
    let is_new = |shard: &&ShardId| model.state.shards[shard].generation == 2;
    assert_eq!(BTreeSet::from_iter(&open_shards).len(), 18);
    assert_eq!((open_shards.iter().filter(is_new).count(), open_shards.len()), (4 * 6, 4 * 6 + 12));
    let new_shard = *open_shards.iter().find(is_new).unwrap();
    assert_eq!(model.get_planner().list_open_shards(|shard| shard != new_shard).len(), 12);
}

#[test]
fn open_no_shard_that_has_not_reported_to_a_new_leader() {
    let mut model = Model::new(3, 3, 1);
    assert!(!model.get_planner().list_open_shards(|_| true).is_empty());
    model.liveness = Liveness::new(Instant::default(), 5000);
    assert_eq!(model.get_planner().list_open_shards(|_| true), []);
}

#[test]
fn replace_shards_whose_initial_member_failed() {
    let mut model = Model::new(4, 3, 1);
    model.config.min_shard_count = 30;
    model.run_round();
    model.unresponsive_stores.push(get_node(1));
    model.run_until_stable();
    assert!(model.state.shards.values().any(|entry| entry.record.is_abandoned()));
    assert!(model.state.shards.values().all(|entry| !entry.record.is_bootstrapping()));
    assert_eq!(model.get_planner().list_open_shards(|_| true).len(), 30);
}

#[test]
fn repair_100_stores_after_the_loss_of_a_zone() {
    let mut model = Model::new(100, 5, 2500);
    model.assert_spread(2);
    model.unresponsive_stores = (0..100).step_by(3).map(get_node).collect();
    model.run_until_stable();
    model.assert_spread(3);
    for index in 0..100 {
        let (replica_count, leader_count) = model.count_first_generation(index);
        let (expected_replicas, expected_leaders) = if index % 3 == 0 { (0..=0, 0..=0) } else { (188..=191, 36..=40) };
        assert!(expected_replicas.contains(&replica_count), "store {index} has {replica_count} replicas");
        assert!(expected_leaders.contains(&leader_count), "store {index} has {leader_count} leaders");
    }
}

#[test]
fn adopt_the_shards_that_an_override_has_lost_and_reuse_no_index() {
    let mut model = Model::new(3, 3, 1);
    let lost_shards = [(); 2].map(|()| model.state.shards.pop_last().unwrap());
    let [(led_shard, led_entry), (leaderless_shard, _)] = &lost_shards;
    model.min_new_shard_index = 1000;
    model.liveness = Liveness::new(Instant::default() + Duration::from_secs(model.round_index as u64), 5000);
    model.unlisted_reports.extend(model.create_report(*led_shard, led_entry));
    model.run_until_stable();
    assert_eq!(model.state.shards[led_shard].record.target.len(), 3);
    assert!(!model.state.shards.contains_key(leaderless_shard));
    assert_eq!(model.state.shards.last_key_value().unwrap().0.index, 1000);
}

#[test]
fn abandon_a_formed_shard_only_while_its_stores_are_declared_lost_and_unresponsive() {
    let mut model = Model::new(6, 3, 1);
    let (shard, entry) = model.state.shards.last_key_value().map(|(shard, entry)| (*shard, entry.clone())).unwrap();
    let report = model.create_report(shard, &entry);
    model.unresponsive_stores.extend(&entry.record.target);
    (0..6)
        .filter(|index| entry.record.target.contains(&get_node(*index)))
        .for_each(|index| model.set_store(index, true));
    model.liveness = Liveness::new(Instant::default() + Duration::from_secs(model.round_index as u64), 5000);
    for is_declared in [false, true] {
        model.lost_nodes.extend(entry.record.target.iter().skip(usize::from(!is_declared)));
        model.run_until_stable();
        assert_eq!(model.state.shards[&shard].record.is_abandoned(), is_declared);
        assert_eq!(model.state.shards[&shard].record.voters.len(), 3);
    }
    model.unresponsive_stores.clear();
    model.unlisted_reports.extend(report);
    model.run_until_stable();
    assert!(!model.state.shards[&shard].record.is_abandoned());
}

#[test]
fn replace_a_directory_only_after_a_recent_declaration() {
    let (mut model, shard) = (Model::new(6, 3, 1), ShardId::for_directory(REGION));
    let lost_entry = model.state.shards[&shard].clone();
    let lost_report = model.create_report(shard, &lost_entry);
    model.unresponsive_stores.extend(&lost_entry.record.target);
    model.lost_nodes.extend(&lost_entry.record.target);
    model.liveness = Liveness::new(Instant::default() + Duration::from_secs(model.round_index as u64), 5000);
    model.declaration_age = Duration::from_secs(3600);
    (0..20).for_each(|_| _ = model.run_round());
    assert_eq!(model.state.shards[&shard].record, lost_entry.record);
    model.declaration_age = Duration::from_secs(10);
    model.run_round();
    let record = model.state.shards[&shard].record.clone();
    assert!(record.is_bootstrapping() && record.target.len() == 1 && !model.lost_nodes.contains(&record.target[0]));
    // The former group has a leader again before the new one has reported.
    model.unresponsive_stores = record.target.to_vec();
    model.unlisted_reports.extend(lost_report);
    model.run_round();
    assert_eq!(model.state.shards[&shard].record, record);
}

#[test]
fn keep_the_replicas_of_a_shard_whose_forming_an_override_may_have_lost() {
    let mut model = Model::new(4, 3, 1);
    let (shard, formed_entry) = model.state.shards.pop_last().unwrap();
    let target = formed_entry.record.target.clone();
    let record = ShardRecord { target: target.clone(), bootstrap_disks: vec![DiskId(1); 3], ..ShardRecord::default() };
    model.state.shards.insert(shard, ShardEntry { record, ..formed_entry });
    model.min_new_shard_index = 1000;
    model.liveness = Liveness::new(Instant::default() + Duration::from_secs(model.round_index as u64), 5000);
    model.unresponsive_stores.push(target[0]);
    model.run_until_stable();
    assert!(model.state.shards[&shard].record.is_abandoned());
    assert_eq!(model.state.shards[&shard].record.voters, target);

    model.unlisted_reports.extend(model.create_report(shard, &formed_entry));
    model.run_until_stable();
    assert_eq!(model.state.shards[&shard].record.target.len(), 3);
}

#[test]
fn send_a_copy_elsewhere_when_its_destination_is_full() {
    let mut model = Model::new(3, 3, 1);
    (3..5).for_each(|index| model.set_store(index, false));
    model.full_stores = vec![get_node(3), get_node(4)];
    model.run_until_stable();
    let shard = ShardId::for_placement(REGION);
    let mut entry = model.state.shards[&shard].clone();
    model.full_stores.pop();
    // This round records the reports, in which the first three stores still are the voters.
    model.run_round();
    model.state.shards.retain(|other, _| *other == shard);
    *entry.record.target.iter_mut().find(|node| **node == get_node(1)).unwrap() = get_node(3);
    model.state.insert_record(Record::Shard(shard, entry));
    model.set_store(1, true);
    model.get_planner().plan_round(model.config, 0).into_iter().for_each(|record| model.state.insert_record(record));
    let target = BTreeSet::from_iter(model.state.shards[&shard].record.target.clone());
    assert_eq!(target, BTreeSet::from([0, 2, 4].map(get_node)));
}

#[test]
fn lower_the_replica_count_without_an_unresponsive_store() {
    let mut model = Model::new(5, 5, 10);
    model.unresponsive_stores.push(get_node(2));
    (0..2).for_each(|_| _ = model.run_round());
    model.config.replica_count = 3;
    model.run_round();
    assert_eq!(model.count_first_generation(2), (0, 0));
}

#[test]
fn raise_the_replica_count_only_if_every_store_has_capacity() {
    let mut model = Model::new(5, 3, 1);
    model.first_generation_size_bytes = 1 << 20;
    // The four stores that share a zone each lack 10 of the 20 data shards.
    for (spare_disk_bytes, expected_count) in [(19 << 20, None), (20 << 20, Some(5))] {
        model.spare_disk_bytes = spare_disk_bytes;
        model.run_until_stable();
        let config = RegionConfig { is_replica_count_fixed: false, ..model.config };
        let expected = expected_count.map(|replica_count| Record::Config(RegionConfig { replica_count, ..config }));
        assert_eq!(model.get_planner().plan_replica_count(config), expected);
    }
}

#[test]
fn count_no_finished_copy_of_a_shard_whose_learner_is_lost() {
    let mut model = Model::new(5, 3, 1);
    (1..3).for_each(|index| model.set_store(index, true));
    // Store 0 has survived an override. Each shard has since gained one of two new stores, and lost store 1 as a learner.
    for (index, (shard, mut entry)) in model.state.shards.clone().into_iter().enumerate() {
        entry.record.target = [0, 3 + index % 2, 1].map(get_node)[..].into();
        entry.record.voters = [get_node(0)][..].into();
        let mut report =
            ShardReport { term: 2, membership_position: None, ..model.create_report(shard, &entry).unwrap() };
        report.replicas[2].state = ReplicaState::Learner;
        model.unlisted_reports.push(report);
        model.state.insert_record(Record::Shard(shard, entry));
    }
    model.run_round();
    let repaired_shards = model.state.iterate_shards().filter(|(_, entry)| !entry.record.target.contains(&get_node(1)));
    assert_eq!(repaired_shards.count() as u32, 2 * model.settings.max_copies_per_store);
}

#[test]
fn spread_the_leaders_and_the_rebuild_of_each_store_over_its_peers() {
    for (store_count, worker_count, shard_count) in
        [(3, 4, 24), (6, 2, 24), (9, 4, 72), (12, 1, 192), (24, 2, 96), (24, 8, 384), (48, 8, 3072)]
    {
        let model = Model::with_workers(store_count, 3, shard_count, worker_count);
        model.assert_spread(1);
        let even_share = f64::from(shard_count) / (store_count * (store_count - 1)) as f64;
        let succession_count = model.count_max_successions() as f64;
        assert!(
            succession_count <= (2.0 * even_share).max(even_share + 1.0),
            "{succession_count} of {store_count} stores"
        );
        for node in (0..store_count).map(get_node) {
            let targets = model.iterate_data_targets().filter(|target| target.contains(&node));
            let senders = BTreeSet::from_iter(targets.map(|target| target[usize::from(target[0] == node)]));
            assert!(senders.len() >= store_count / 3, "{} of {store_count} stores send the rebuild", senders.len());
        }
    }
}

#[test]
fn limit_the_peers_of_a_store_in_a_large_region() {
    let model = Model::new(99, 3, 2376);
    (0..99).for_each(|index| assert!((24..=32).contains(&model.count_peers(get_node(index))), "store {index}"));
}

#[test]
fn restore_the_leaders_and_successors_after_a_failure() {
    let mut model = Model::with_workers(12, 3, 1, 8);
    model.liveness = Liveness::new(Instant::default(), 60_000);
    let list_targets = |model: &Model| Vec::from_iter(model.iterate_data_targets().cloned());
    let expected_targets = list_targets(&model);
    for node in (0..12).map(get_node) {
        model.unresponsive_stores.push(node);
        model.run_until_stable();
        for (target, previous) in list_targets(&model).iter().zip(&expected_targets) {
            assert_eq!(target[0], previous[usize::from(previous[0] == node)]);
        }
        model.unresponsive_stores.clear();
        model.run_until_stable();
        assert_eq!(list_targets(&model), expected_targets);
    }
}

#[test]
fn spread_the_leaders_of_a_region_that_has_grown() {
    let mut failures = Vec::new();
    for (worker_count, min_shard_count) in [(1, 1), (2, 1), (4, 1), (8, 1), (1, 192)] {
        let mut model = Model::with_workers(3, 3, min_shard_count, worker_count);
        for store_count in 4..=24 {
            model.set_store(store_count - 1, false);
            model.run_until_stable();
            model.assert_spread(1);
            if (worker_count, min_shard_count, store_count) == (1, 1, 12) {
                let count_replicas =
                    |node| model.iterate_data_targets().filter(|target| target.contains(&node)).count();
                assert_eq!(Vec::from_iter((0..12).map(get_node).map(count_replicas)), [6; 12]);
            }
            let mut counts = BTreeMap::<NodeId, BTreeMap<NodeId, u32>>::new();
            for target in model.iterate_data_targets() {
                *counts.entry(target[0]).or_default().entry(target[1]).or_default() += 1;
            }
            for (leader, successors) in &counts {
                let share = f64::from(successors.values().sum::<u32>()) / (store_count - 1) as f64;
                let max_count = f64::from(*successors.values().max().unwrap());
                // Only the stores of other zones can be successors.
                let get_zone = |node| &model.state.stores[node].node.zone;
                let peer_count = model.state.stores.keys().filter(|node| get_zone(node) != get_zone(leader)).count();
                let min_count = (share * (store_count - 1) as f64 / peer_count as f64 - 1e-9).ceil();
                if max_count > (2.0 * share).max(share + 1.0).max(min_count) {
                    failures.push((worker_count, min_shard_count, store_count, max_count, share));
                }
            }
        }
    }
    // No single exchange helps in three of the 105 layouts, where one successor has 2 leaders instead of 1.
    assert!(failures.len() <= 3 && failures.iter().all(|failure| failure.3 == 2.0), "{failures:?}");
}

#[test]
fn add_shards_for_more_threads_once_every_store_runs_them() {
    let mut model = Model::with_workers(3, 3, 1, 1);
    let config = model.config;
    model.config.worker_count = 3;
    model.unresponsive_stores.push(get_node(0));
    model.run_round();
    assert_eq!(model.get_planner().plan_worker_count(config), None);
    model.unresponsive_stores.clear();
    model.run_until_stable();
    assert_eq!(model.get_planner().plan_worker_count(config), Some(Record::Config(model.config)));
    let count_shards =
        |worker| model.state.shards.keys().filter(|shard| shard.is_data() && shard.worker == worker).count();
    assert_eq!([0, 1, 2].map(count_shards), [6; 3]);
}
