//! A seeded scheduler that connects nodes, runs their jobs and injects faults.
//!
//! A node can run twice. `get_second_instance` returns the id under which the tests control its second instance.

use crate::context::{Output, TestContext};
use crate::history::History;
use crate::node::{Disk, Process, Snapshot};
use hearthdb_base::{Instant, Job, JobClass, JobId, NodeId, RegionId, ShardId};
use hearthdb_protocol::probe::ClaimDecision;
use hearthdb_protocol::replication::{MessageBody, ReplicationMessage};
use hearthdb_replication::{GroupStatus, MembershipChange, Replication, ReplicationConfig};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::time::Duration;

pub const A: NodeId = NodeId(0);
pub const B: NodeId = NodeId(1);
pub const C: NodeId = NodeId(2);
pub const D: NodeId = NodeId(3);
pub const SHARD: ShardId = get_shard(0);
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

pub const fn get_shard(index: u32) -> ShardId {
    ShardId { region: RegionId(1), index, worker: 0 }
}

/// Returns regional timing with sizes so small that short tests recycle segments and send snapshots.
pub fn create_small_config() -> ReplicationConfig {
    ReplicationConfig {
        max_append_bytes: 8 << 10,
        max_in_flight_bytes: 16 << 10,
        max_backlog_bytes: 256 << 10,
        min_segment_bytes: 16 << 10,
        max_segment_bytes: 64 << 10,
        checkpoint_log_bytes: 128 << 10,
        max_retained_log_bytes: 512 << 10,
        ..ReplicationConfig::for_region("log/0".to_owned())
    }
}

enum Input {
    Message(NodeId, ReplicationMessage),
    Disconnection(NodeId),
    Snapshot(ShardId, Snapshot),
    SnapshotFinished(ShardId, NodeId),
    Job(JobId, Job),
}

impl Input {
    fn count_entry_bytes(&self) -> usize {
        let Self::Message(_, batch) = self else { return 0 };
        let byte_counts = batch.messages.iter().map(|message| match &message.body {
            MessageBody::Append(append) => append.entries.iter().map(|entry| entry.data.len()).sum(),
            MessageBody::LinkProbe { padding, .. } => padding.len(),
            _ => 0,
        });
        byte_counts.sum()
    }
}

pub struct Node {
    pub disk: Disk,
    pub process: Option<Process>,
    pub is_paused: bool,
    /// Whether its snapshot transfers fail, as they do when its data is corrupt.
    pub is_export_failing: bool,
    /// Added to `job_delay_us` for its log writes.
    pub sync_delay_us: u64,
    inputs: BTreeMap<(Instant, u64), Input>,
    flush_time: Instant,
}

#[derive(Default)]
pub struct Counts {
    pub batch_count: u64,
    pub sync_count: u64,
    pub snapshot_count: u64,
    pub read_count: u64,
}

pub struct Cluster {
    pub config: ReplicationConfig,
    pub now: Instant,
    pub random: SmallRng,
    /// The first instance of each node, and then the second ones.
    nodes: Vec<Node>,
    /// Each sending instance and the node whose second instance it reaches.
    pub second_instance_links: BTreeSet<(NodeId, NodeId)>,
    pub history: History,
    pub counts: Counts,
    pub blocked_links: BTreeSet<(NodeId, NodeId)>,
    pub message_delay_us: Range<u64>,
    /// How long each MiB of entries occupies its channel.
    pub transmission_time_per_mib: Duration,
    /// Limits `transmission_time_per_mib` to the links of one node.
    pub slow_node: Option<NodeId>,
    pub job_delay_us: Range<u64>,
    /// The probability of a message's loss, and independently of a copy of it arriving up to 2 s late.
    pub fault_probability: f64,
    /// The last arrival on each link and channel, which deliver in order.
    arrival_times: BTreeMap<(NodeId, NodeId, bool), Instant>,
    input_count: u64,
}

impl Cluster {
    pub fn new(seed: u64, node_count: u64, config: ReplicationConfig) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let now = Instant::from_micros(1);
        let create_node = |index| Node {
            disk: Disk::new(if index < node_count { random.random() } else { index }),
            process: None,
            is_paused: false,
            is_export_failing: false,
            sync_delay_us: 0,
            inputs: BTreeMap::new(),
            flush_time: now,
        };
        let mut cluster = Self {
            config,
            now,
            nodes: (0..2 * node_count).map(create_node).collect(),
            second_instance_links: BTreeSet::new(),
            random,
            history: History::default(),
            counts: Counts::default(),
            blocked_links: BTreeSet::new(),
            message_delay_us: 100..1000,
            transmission_time_per_mib: Duration::ZERO,
            slow_node: None,
            job_delay_us: 200..2000,
            fault_probability: 0.0,
            arrival_times: BTreeMap::new(),
            input_count: 0,
        };
        cluster.list_nodes().for_each(|node| cluster.start_node(node));
        cluster
    }

    /// Returns four nodes, with `SHARD` led by A and replicated on B and C.
    pub fn with_group(seed: u64) -> Self {
        let mut cluster = Self::new(seed, 4, create_small_config());
        cluster.create_group(SHARD, &[A, B, C]);
        cluster.wait_for_convergence(SHARD);
        cluster
    }

    pub fn create_group(&mut self, shard: ShardId, voters: &[NodeId]) {
        for &node in voters {
            self.update_replication(node, |replication| replication.create_group(shard, voters));
        }
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len() as u64 / 2).map(NodeId)
    }

    pub fn list_instances(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len() as u64).map(NodeId)
    }

    pub fn get_second_instance(&self, node: NodeId) -> NodeId {
        NodeId(node.0 + self.nodes.len() as u64 / 2)
    }

    /// Returns the id by which the other nodes know `instance`.
    fn get_name(&self, instance: NodeId) -> NodeId {
        NodeId(instance.0 % (self.nodes.len() as u64 / 2))
    }

    fn resolve_name(&self, sender: NodeId, name: NodeId) -> NodeId {
        if self.second_instance_links.contains(&(sender, name)) { self.get_second_instance(name) } else { name }
    }

    /// Starts a second instance of `node`, which every other node then reaches instead of the first.
    pub fn start_second_instance(&mut self, node: NodeId, disk: Disk) -> NodeId {
        let instance = self.get_second_instance(node);
        self.second_instance_links.extend(self.list_instances().map(|sender| (sender, node)));
        self.replace_disk(instance, disk);
        instance
    }

    /// Crashes both instances of `node`, and starts it again on the disk of `kept_instance`.
    pub fn merge_instances(&mut self, node: NodeId, kept_instance: NodeId) {
        [node, self.get_second_instance(node)].into_iter().for_each(|instance| self.crash_node(instance));
        self.second_instance_links.retain(|(_, name)| *name != node);
        self.nodes.swap(node.0 as usize, kept_instance.0 as usize);
        self.get_node(node).disk.files.set_capacity_bytes(1 << 40);
        self.restart_node(node);
    }

    pub fn get_failure(&self, instance: NodeId) -> Option<&str> {
        self.get_process(instance)?.replication.get_failure()
    }

    pub fn get_node(&mut self, node: NodeId) -> &mut Node {
        &mut self.nodes[node.0 as usize]
    }

    pub fn get_process(&self, node: NodeId) -> Option<&Process> {
        self.nodes[node.0 as usize].process.as_ref()
    }

    pub fn get_status(&self, node: NodeId, shard: ShardId) -> Option<GroupStatus> {
        self.get_process(node)?.replication.get_status(shard)
    }

    pub fn try_start_node(&mut self, id: NodeId) -> io::Result<()> {
        let (context, config) = (
            TestContext::new(self.get_name(id), self.now, self.random.random()),
            ReplicationConfig { link_meter: Default::default(), ..self.config.clone() },
        );
        let node = self.get_node(id);
        node.process = Some(Process::open(context, config, &mut node.disk)?);
        self.update_process(id, |_, _| ());
        Ok(())
    }

    pub fn start_node(&mut self, node: NodeId) {
        self.try_start_node(node).expect("the log opens");
    }

    /// Cuts the power in the middle of the node's jobs. Its peers are not notified.
    pub fn crash_node(&mut self, id: NodeId) {
        let operation_count = self.random.random_range(0..4);
        let node = self.get_node(id);
        node.disk.files.fail_after_operations(operation_count);
        for input in std::mem::take(&mut node.inputs).into_values() {
            if let Input::Job(_, job) = input {
                job.run();
            }
        }
        (node.process, node.is_paused) = (None, false);
        node.disk.files.fail_next_syncs(0);
        node.disk.files.crash();
    }

    /// Crashes the node and resets its connections.
    pub fn kill_node(&mut self, node: NodeId) {
        self.crash_node(node);
        let name = self.get_name(node);
        self.list_nodes().for_each(|peer| self.transmit_input(node, peer, false, Input::Disconnection(name)));
    }

    pub fn restart_node(&mut self, node: NodeId) {
        self.kill_node(node);
        self.start_node(node);
    }

    pub fn replace_disk(&mut self, node: NodeId, disk: Disk) {
        self.kill_node(node);
        self.get_node(node).disk = disk;
        self.start_node(node);
    }

    pub fn isolate_node(&mut self, node: NodeId) {
        self.blocked_links.extend(self.list_instances().flat_map(|peer| [(node, peer), (peer, node)]));
    }

    pub fn drop_messages_in_flight(&mut self, receiver: NodeId) {
        self.get_node(receiver).inputs.retain(|_, input| !matches!(input, Input::Message(..)));
    }

    pub fn discard_replica(&mut self, node: NodeId, shard: ShardId) {
        self.update_process(node, |process, disk| {
            process.replication.discard_replica(shard);
            process.delete_data(disk, shard);
        });
    }

    pub fn update_replication<T>(&mut self, node: NodeId, update: impl FnOnce(&mut Replication) -> T) -> Option<T> {
        self.update_process(node, |process, _| update(&mut process.replication))
    }

    /// Runs one iteration of the node's worker. Returns `None` if the node is down or paused.
    fn update_process<T>(&mut self, id: NodeId, update: impl FnOnce(&mut Process, &mut Disk) -> T) -> Option<T> {
        let node = &mut self.nodes[id.0 as usize];
        let process = node.process.as_mut().filter(|_| !node.is_paused)?;
        process.context.now = self.now;
        let result = update(process, &mut node.disk);
        process.drain_events(&mut node.disk, &mut self.history);
        node.flush_time = process.replication.flush(&mut process.context);
        assert!(node.flush_time > self.now, "flush returned an expired deadline");
        process.drain_events(&mut node.disk, &mut self.history);
        let snapshots = std::mem::take(&mut process.outgoing_snapshots);
        std::mem::take(&mut process.context.outputs).into_iter().for_each(|output| self.route_output(id, output));
        snapshots.into_iter().for_each(|(to, shard, snapshot)| self.send_snapshot(id, to, shard, snapshot));
        Some(result)
    }

    fn route_output(&mut self, from: NodeId, output: Output) {
        match output {
            Output::Message(to, batch) => {
                self.counts.batch_count += 1;
                let (name, to) = (self.get_name(from), self.resolve_name(from, to));
                if self.random.random_bool(self.fault_probability) {
                    self.schedule_input(to, 0..2_000_000, Input::Message(name, batch.clone()));
                }
                self.transmit_input(from, to, batch.is_bulk, Input::Message(name, batch));
            }
            Output::Job(id, job) => {
                self.counts.sync_count += u64::from(job.class == JobClass::Log);
                self.counts.read_count += u64::from(job.class == JobClass::Read);
                let extra_us = if job.class == JobClass::Log { self.get_node(from).sync_delay_us } else { 0 };
                let delay_us = self.job_delay_us.start + extra_us..self.job_delay_us.end + extra_us;
                self.schedule_input(from, delay_us, Input::Job(id, job));
            }
        }
    }

    fn send_snapshot(&mut self, from: NodeId, name: NodeId, shard: ShardId, snapshot: Snapshot) {
        let to = self.resolve_name(from, name);
        self.counts.snapshot_count += 1;
        if self.random.random_bool(self.fault_probability) {
            self.schedule_input(to, 0..5_000_000, Input::Snapshot(shard, snapshot.clone()));
        }
        if !self.get_node(from).is_export_failing {
            self.transmit_input(from, to, true, Input::Snapshot(shard, snapshot));
        }
        self.schedule_input(from, 10_000..300_000, Input::SnapshotFinished(shard, name));
    }

    fn transmit_input(&mut self, from: NodeId, to: NodeId, is_bulk: bool, input: Input) {
        if self.blocked_links.contains(&(from, to)) || self.random.random_bool(self.fault_probability) {
            return;
        }
        let delay = Duration::from_micros(self.random.random_range(self.message_delay_us.clone()));
        let is_slow = self.slow_node.is_none_or(|node| node == from || node == to);
        let size_mib = if is_slow { input.count_entry_bytes() as f64 / f64::from(1 << 20) } else { 0.0 };
        let arrival_time = self.arrival_times.entry((from, to, is_bulk)).or_default();
        *arrival_time = (self.now + delay).max(*arrival_time) + self.transmission_time_per_mib.mul_f64(size_mib);
        let delay_us = (*arrival_time - self.now).as_micros() as u64;
        self.schedule_input(to, delay_us..delay_us + 1, input);
    }

    fn schedule_input(&mut self, to: NodeId, delay_us: Range<u64>, input: Input) {
        self.input_count += 1;
        let key = (self.now + Duration::from_micros(self.random.random_range(delay_us)), self.input_count);
        if self.get_process(to).is_some() {
            self.get_node(to).inputs.insert(key, input);
        }
    }

    fn find_next_step(&self) -> Option<(Instant, NodeId)> {
        let running =
            self.nodes.iter().zip(self.list_instances()).filter(|(node, _)| node.process.is_some() && !node.is_paused);
        running
            .map(|(node, id)| (node.inputs.keys().next().map_or(node.flush_time, |key| key.0.min(node.flush_time)), id))
            .min()
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        let end_time = self.now + Duration::from_millis(duration_ms);
        while let Some((time, node)) = self.find_next_step().filter(|(time, _)| *time <= end_time) {
            let now = self.now.max(time);
            self.now = now;
            let inputs: Vec<_> = self.get_node(node).inputs.extract_if(..=(now, u64::MAX), |_, _| true).collect();
            self.update_process(node, |process, disk| {
                inputs.into_iter().for_each(|(_, input)| deliver_input(process, disk, input))
            });
        }
        self.now = end_time;
        self.check_claims();
    }

    /// Checks that no replaced leader could get a read confirmed, even if it could reach every running node.
    fn check_claims(&self) {
        for (node, process) in self.list_instances().filter_map(|node| Some((node, self.get_process(node)?))) {
            for (&shard, &term) in
                process.leader_terms.iter().filter(|&(&shard, &term)| term < self.history.get_leader_term(shard))
            {
                let claim = process.replication.get_term_claim(shard, term).expect("a leader has a claim");
                let get_result = |instance| self.get_process(instance)?.replication.get_probe_result(shard);
                // Bit `n` selects the instance of node `n` that responds.
                for instance_bits in 0..1 << self.list_nodes().count() {
                    let decision = claim.check_probe_results(self.get_name(node), |voter| {
                        get_result(if instance_bits >> voter.0 & 1 == 1 {
                            self.get_second_instance(voter)
                        } else {
                            voter
                        })
                    });
                    assert_ne!(decision, ClaimDecision::Confirmed, "stale claim: shard={shard} term={term}");
                }
            }
        }
    }

    /// Returns the virtual time that it took.
    #[track_caller]
    pub fn wait_until(&mut self, mut predicate: impl FnMut(&mut Self) -> bool) -> Duration {
        let start_time = self.now;
        while !predicate(self) {
            assert!(self.now - start_time < WAIT_TIMEOUT, "timeout; replicas:\n{}", self.format_replicas());
            self.advance_time(2);
        }
        self.now - start_time
    }

    fn format_replicas(&self) -> String {
        let replicas = (0..4).flat_map(|index| self.list_instances().map(move |node| (get_shard(index), node)));
        replicas
            .filter_map(|(shard, node)| Some(format!("{shard} {node:?} {:?}\n", self.get_status(node, shard)?)))
            .collect()
    }

    /// Returns the node that serves in the latest term in which any has served.
    pub fn find_leader(&self, shard: ShardId) -> Option<NodeId> {
        let term = self.history.get_leader_term(shard);
        self.list_instances()
            .find(|&node| self.get_process(node).is_some_and(|process| process.leader_terms.get(&shard) == Some(&term)))
    }

    /// Waits until every member is recovered and has applied the leader's whole log.
    #[track_caller]
    pub fn wait_for_convergence(&mut self, shard: ShardId) -> Duration {
        self.wait_until(|cluster| {
            let Some(leader) = cluster.find_leader(shard).and_then(|node| cluster.get_status(node, shard)) else {
                return false;
            };
            let is_current =
                |status: GroupStatus| (status.state, status.applied_index) == (leader.state, leader.last_index);
            leader.followers.iter().all(|follower| follower.is_caught_up)
                && leader.membership.iterate_nodes().all(|node| cluster.get_status(node, shard).is_some_and(is_current))
        })
    }

    /// Proposes random data if `node` believes that it leads, and returns the entry's index.
    pub fn propose_entry(&mut self, node: NodeId, shard: ShardId, size_bytes: usize) -> Option<u64> {
        let term = *self.get_process(node)?.leader_terms.get(&shard)?;
        let mut data = vec![0; size_bytes];
        self.random.fill(&mut data[..]);
        self.update_replication(node, |replication| {
            replication.propose(shard, term, data.into()).expect("the node leads")
        })
    }

    /// Commits entries one after the other.
    #[track_caller]
    pub fn commit_entries(&mut self, shard: ShardId, entry_count: usize) {
        for _ in 0..entry_count {
            let leader = self.find_leader(shard).expect("the shard has a leader");
            let index = self.propose_entry(leader, shard, 1000).expect("the leader runs");
            self.wait_until(|cluster| cluster.history.get_applied_index(shard) >= index);
        }
    }

    /// Repeats the change on `SHARD` until it is committed.
    #[track_caller]
    pub fn change_membership(&mut self, change: MembershipChange) {
        self.wait_until(|cluster| {
            let Some(leader) = cluster.find_leader(SHARD) else { return false };
            cluster.update_replication(leader, |replication| replication.change_membership(SHARD, change))
                == Some(Ok(()))
                && cluster.get_status(leader, SHARD).is_some_and(|status| status.is_membership_committed)
        });
    }

    /// Checks that `SHARD` neither gets a new leader nor commits for ten seconds.
    #[track_caller]
    pub fn assert_stopped(&mut self) {
        let get_state = |history: &History| (history.get_leader_term(SHARD), history.get_applied_index(SHARD));
        let expected = get_state(&self.history);
        for _ in 0..10 {
            self.list_instances().for_each(|node| _ = self.propose_entry(node, SHARD, 10));
            self.advance_time(1000);
        }
        assert_eq!(get_state(&self.history), expected);
    }
}

fn deliver_input(process: &mut Process, disk: &mut Disk, input: Input) {
    let Process { replication, context, .. } = process;
    match input {
        Input::Message(from, batch) => replication.handle_message(context, from, batch),
        Input::Disconnection(node) => replication.handle_peer_disconnected(context, node),
        Input::Job(id, job) => replication.handle_job(context, id, job.run()),
        Input::SnapshotFinished(shard, node) => replication.finish_snapshot_transfer(shard, node),
        Input::Snapshot(shard, snapshot) => process.install_snapshot(disk, shard, snapshot),
    }
}
