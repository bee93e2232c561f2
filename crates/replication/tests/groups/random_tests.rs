//! Random faults and membership changes, after which every group must recover by itself.
//!
//! `HEARTHDB_REPLICATION_SEEDS=0..100000` selects other seeds than the default ones.

use crate::cluster::{Cluster, create_small_config, get_shard};
use crate::node::Disk;
use hearthdb_base::{NodeId, ShardId};
use hearthdb_protocol::replication::ReplicaState;
use hearthdb_replication::{MembershipChange, ReplicationConfig};
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const SHARD_COUNT: u32 = 3;
const STEP_COUNT: usize = 1200;

struct Run {
    cluster: Cluster,
    voter_count: usize,
    old_disks: BTreeMap<NodeId, Disk>,
    /// The nodes that have lost data and are not known to have recovered. Always a minority.
    corrupt_nodes: BTreeSet<NodeId>,
    is_corruption_allowed: bool,
}

impl Run {
    fn new(seed: u64) -> Self {
        Self::with_config(seed, create_small_config())
    }

    fn with_config(seed: u64, config: ReplicationConfig) -> Self {
        let voter_count = if seed.is_multiple_of(3) { 5 } else { 3 };
        let cluster = Cluster::new(seed, voter_count as u64 + seed / 3 % 3, config);
        let mut run = Self {
            cluster,
            voter_count,
            old_disks: BTreeMap::new(),
            corrupt_nodes: BTreeSet::new(),
            is_corruption_allowed: true,
        };
        run.cluster.fault_probability = [0.0, 0.01, 0.1][run.cluster.random.random_range(0..3)];
        run.cluster.job_delay_us = 100..[2_000, 50_000][run.cluster.random.random_range(0..2)];
        run.create_groups();
        run
    }

    fn create_groups(&mut self) {
        for index in 0..SHARD_COUNT {
            let mut voters: Vec<_> = self.cluster.list_nodes().collect();
            voters.rotate_left(index as usize);
            self.cluster.create_group(get_shard(index), &voters[..self.voter_count]);
        }
    }

    fn run_step(&mut self) {
        let nodes: Vec<_> = self.cluster.list_nodes().collect();
        let random = &mut self.cluster.random;
        let [node, peer] = [(); 2].map(|()| *nodes.choose(random).unwrap());
        let shard = get_shard(random.random_range(0..SHARD_COUNT));
        let (size_bytes, duration_ms) = (1 << random.random_range(0..15), *[0, 1, 3, 20, 150].choose(random).unwrap());
        match random.random_range(0..200) {
            0 => self.cluster.crash_node(node),
            1 => self.cluster.kill_node(node),
            2 => self.cluster.isolate_node(node),
            3..6 => _ = self.cluster.blocked_links.insert((node, peer)),
            6 => self.cluster.get_node(node).is_paused = true,
            7 => self.cluster.get_node(node).disk.files.set_capacity_bytes(0),
            8 if self.cluster.get_process(node).is_some() => self.cluster.get_node(node).disk.files.fail_next_syncs(2),
            9 if node == peer => nodes.iter().for_each(|&node| self.cluster.crash_node(node)),
            10..13 => _ = self.old_disks.insert(node, self.cluster.get_node(node).disk.copy_disk()),
            13..19 => self.corrupt_node(node, shard),
            19 => self.create_groups(),
            20..24 => self.cluster.blocked_links.clear(),
            24..50 => self.repair_node(node),
            50..56 => {
                _ = self.cluster.update_replication(node, |replication| replication.transfer_leadership(shard, peer))
            }
            56..90 => nodes.iter().for_each(|&leader| self.change_membership(leader, shard, peer)),
            _ => nodes.iter().for_each(|&leader| _ = self.cluster.propose_entry(leader, shard, size_bytes)),
        }
        self.cluster.advance_time(duration_ms);
    }

    /// Holds a node's log as a snapshot transfer does, or checks that a power loss keeps the entries that it has applied.
    fn run_aging_step(&mut self) {
        let nodes: Vec<_> = self.cluster.list_nodes().collect();
        let node = *nodes.choose(&mut self.cluster.random).unwrap();
        let shard = get_shard(self.cluster.random.random_range(0..SHARD_COUNT));
        let Some(status) = self.cluster.get_status(node, shard) else { return };
        if self.is_corruption_allowed || self.cluster.random.random_bool(0.98) {
            let snapshot_index = status.applied_index / 32 * 32;
            self.cluster.update_replication(node, |replication| replication.hold_log(shard, snapshot_index));
        } else {
            self.cluster.crash_node(node);
            self.repair_node(node);
            let last_index = self.cluster.get_status(node, shard).map_or(0, |status| status.last_index);
            assert!(last_index >= status.applied_index, "last_index={last_index} after the restart of {status:?}");
        }
    }

    fn has_second_instance(&self, node: NodeId) -> bool {
        self.cluster.get_process(self.cluster.get_second_instance(node)).is_some()
    }

    /// Starts a second instance of a node, changes who reaches it, or ends it.
    fn run_instance_step(&mut self) {
        let nodes: Vec<_> = self.cluster.list_nodes().collect();
        let [node, peer] = [(); 2].map(|()| *nodes.choose(&mut self.cluster.random).unwrap());
        let (second, step) = (self.cluster.get_second_instance(node), self.cluster.random.random_range(0..100));
        if !self.has_second_instance(node) {
            if step < 10 && self.reserve_corruption(node) {
                let is_empty = self.cluster.random.random();
                let disk = if is_empty { Disk::new(0) } else { create_usable_copy(&self.cluster.get_node(node).disk) };
                self.cluster.start_second_instance(node, disk);
            }
            return;
        }
        match step {
            0 => self.cluster.merge_instances(node, node),
            1 => self.cluster.merge_instances(node, second),
            2..6 => self.cluster.second_instance_links.retain(|(_, name)| *name != node),
            6..14 => _ = self.cluster.second_instance_links.remove(&(peer, node)),
            14..22 => _ = self.cluster.second_instance_links.insert((peer, node)),
            22..26 => self.cluster.isolate_node(peer),
            _ => _ = self.cluster.propose_entry(second, get_shard(step % SHARD_COUNT), 100),
        }
    }

    fn repair_node(&mut self, node: NodeId) {
        if let Some(reason) = self.cluster.get_failure(node) {
            assert!(!reason.contains("lacks entry"), "{reason}");
            if reason.contains("superseded") {
                // It keeps running, because safety must not depend on its exit.
                return assert!(self.has_second_instance(node), "{reason}");
            }
        }
        self.cluster.get_node(node).is_paused = false;
        self.cluster.get_node(node).disk.files.set_capacity_bytes(1 << 40);
        if self.cluster.get_process(node).is_none_or(|process| process.replication.get_failure().is_some()) {
            self.cluster.restart_node(node);
        }
    }

    /// Returns whether the node is a recovered replica, or has no data and is certainly no member.
    fn is_healthy(&self, node: NodeId, shard: ShardId) -> bool {
        let leader = self.cluster.find_leader(shard).and_then(|leader| self.cluster.get_status(leader, shard));
        match self.cluster.get_status(node, shard).map_or(ReplicaState::Empty, |status| status.state) {
            ReplicaState::Empty => {
                self.cluster.get_process(node).is_some()
                    && leader
                        .is_some_and(|status| status.is_membership_committed && !status.membership.contains_node(node))
            }
            state => state == ReplicaState::Recovered,
        }
    }

    /// Returns false if the corrupt nodes would no longer be a minority with `node`.
    fn reserve_corruption(&mut self, node: NodeId) -> bool {
        let is_corrupt = |node: &NodeId| {
            self.has_second_instance(*node) || (0..SHARD_COUNT).any(|index| !self.is_healthy(*node, get_shard(index)))
        };
        let corrupt_nodes: BTreeSet<_> = self.corrupt_nodes.iter().copied().filter(is_corrupt).chain([node]).collect();
        let is_minority = corrupt_nodes.len() <= self.voter_count / 2;
        if is_minority {
            self.corrupt_nodes = corrupt_nodes;
        }
        is_minority
    }

    fn corrupt_node(&mut self, node: NodeId, shard: ShardId) {
        if !self.is_corruption_allowed || !self.reserve_corruption(node) {
            return;
        }
        match (self.cluster.random.random_range(0..5), self.old_disks.get(&node)) {
            (0, _) => self.cluster.discard_replica(node, shard),
            (1, _) => {
                self.cluster.get_node(node).disk.files.flip_random_bit("log");
                self.cluster.advance_time(300);
                self.cluster.crash_node(node);
            }
            (2 | 3, Some(disk)) => self.cluster.replace_disk(node, create_usable_copy(disk)),
            _ => self.cluster.replace_disk(node, Disk::new(self.cluster.now.as_micros())),
        }
    }

    fn change_membership(&mut self, leader: NodeId, shard: ShardId, node: NodeId) {
        let Some(status) = self.cluster.get_status(leader, shard) else { return };
        let has_extra_voter = status.membership.voters.len() > self.voter_count;
        let change = match (status.membership.contains_node(node), has_extra_voter) {
            (false, _) => MembershipChange::AddLearner(node),
            (true, false) => MembershipChange::PromoteLearner(node),
            (true, true) => MembershipChange::RemoveNode(node),
        };
        self.cluster.update_replication(leader, |replication| replication.change_membership(shard, change));
    }

    /// Returns each shard's final term and index.
    fn finish_run(mut self, has_second_instances: bool) -> Vec<(u64, u64)> {
        for _ in 0..STEP_COUNT {
            self.run_step();
            if has_second_instances {
                self.run_instance_step();
            }
        }
        for node in self.cluster.list_nodes() {
            if self.has_second_instance(node) {
                self.cluster.merge_instances(node, node);
            }
        }
        self.cluster.blocked_links.clear();
        self.cluster.fault_probability = 0.0;
        for _ in 0..2 {
            self.cluster.list_nodes().for_each(|node| self.repair_node(node));
            self.create_groups();
            self.cluster.advance_time(3000);
        }
        let check_shard = |shard| {
            self.cluster.wait_for_convergence(shard);
            self.cluster.commit_entries(shard, 1);
            (self.cluster.history.get_leader_term(shard), self.cluster.history.get_applied_index(shard))
        };
        (0..SHARD_COUNT).map(get_shard).map(check_shard).collect()
    }
}

fn create_usable_copy(disk: &Disk) -> Disk {
    let copy = disk.copy_disk();
    copy.files.fail_next_syncs(0);
    copy.files.set_capacity_bytes(1 << 40);
    copy
}

fn run_seeds(run_seed: fn(u64) -> Vec<(u64, u64)>) {
    let seeds = std::env::var("HEARTHDB_REPLICATION_SEEDS").unwrap_or("0..54".to_owned());
    let (start, end) = seeds.split_once("..").expect("HEARTHDB_REPLICATION_SEEDS has the form START..END");
    let seeds = start.parse::<u64>().unwrap()..end.parse().unwrap();
    let failed_seeds: Vec<_> = seeds.filter(|&seed| std::panic::catch_unwind(|| run_seed(seed)).is_err()).collect();
    assert_eq!(failed_seeds, [], "these seeds failed");
}

#[test]
fn survive_random_faults() {
    run_seeds(|seed| Run::new(seed).finish_run(false));
}

#[test]
fn survive_random_faults_with_second_instances() {
    run_seeds(|seed| Run::new(seed).finish_run(true));
}

#[test]
fn survive_random_faults_while_aged_segments_are_rewritten_and_detached() {
    run_seeds(|seed| {
        let config = ReplicationConfig { max_log_age: Duration::from_millis(700), ..create_small_config() };
        let mut run = Run { is_corruption_allowed: seed.is_multiple_of(2), ..Run::with_config(seed, config) };
        for _ in 0..STEP_COUNT {
            run.run_step();
            run.run_aging_step();
        }
        run.finish_run(false)
    });
}

#[test]
fn replay_seed_identically() {
    assert_eq!(Run::new(7).finish_run(true), Run::new(7).finish_run(true));
}
