//! Decides, once per round, which records of the region change. Performs no I/O.
//!
//! After a quorum override of the placement shard, the state may lack shards that exist and hold databases. Their
//! leaders' reports restore the records, and new shards get indexes that the lost entries cannot have used.

use crate::balancer::{Balancer, Eligibility, SYSTEM_GENERATION, ShardClass};
use crate::liveness::{LeaderReport, Liveness};
use crate::rebalancer::distribution::{list_shard_usage, weight_shards};
use crate::settings::{MAX_SHARD_COUNT, PlacementSettings, RETAINED_REPLICA_COUNT, compute_default_replica_count};
use crate::spread::spread_successors;
use crate::state::{Record, RegionConfig, RegionState, ShardEntry};
use crate::target_order::{assign_successors, balance_leaders};
use hearthdb_base::{NodeId, RegionId, ShardId};
use hearthdb_protocol::placement::{DiskProblem, ReplicaState, ShardReport};
use hearthdb_protocol::region_map::{NodeList, ShardRecord};
use hearthdb_protocol::replication::LogPosition;
use std::collections::{BTreeMap, BTreeSet};

/// Bound the time of one round, during which the thread serves nothing else.
const MAX_BALANCED_SHARDS_PER_ROUND: usize = 64;
const MAX_REPAIRED_SHARDS_PER_ROUND: usize = 512;
/// A region grows by at most this many shards per store thread at a time, because each new one needs an election.
const MAX_FORMING_SHARDS_PER_THREAD: u64 = 128;
/// The disk space that a replica needs for its merges, as a multiple of its size.
pub(crate) const DISK_SPACE_FACTOR: u64 = 2;
/// Twice the largest jump of a quorum override, which the lost group may have had since its last report.
const DIRECTORY_TERM_JUMP: u64 = 1 << 20;

pub(crate) struct Planner<'a> {
    pub region: RegionId,
    pub settings: &'a PlacementSettings,
    pub state: &'a RegionState,
    pub liveness: &'a Liveness,
    /// Every shard from before the placement shard's last quorum override has a lower index. 0 without an override.
    pub min_new_shard_index: u32,
}

impl Planner<'_> {
    /// Returns the region's first records, once each of `configured_stores` has registered or is dead.
    pub fn plan_bootstrap(&self, configured_stores: &[NodeId], bootstrap_id: u64) -> Option<Vec<Record>> {
        let is_accounted_for = |node: &NodeId| self.state.stores.contains_key(node) || self.liveness.is_dead(*node);
        let shard = ShardId::for_placement(self.region);
        let known = self.liveness.get_leader_report(shard)?;
        let voters = known.report.list_voters();
        if !configured_stores.iter().all(is_accounted_for)
            || !voters.iter().all(|node| self.state.stores.contains_key(node))
        {
            return None;
        }
        let live_stores = self.state.stores.keys().filter_map(|node| self.liveness.get_live_store(*node));
        let replica_count = self.settings.get_initial_replica_count(configured_stores.len());
        let config = RegionConfig {
            replica_count,
            is_replica_count_fixed: self.settings.replica_count.is_some(),
            min_replica_count: replica_count.min(RETAINED_REPLICA_COUNT),
            worker_count: live_stores.map(|store| store.worker_count).min()?,
            min_shard_count: 1,
            bootstrap_id,
        };
        let mut target = voters.clone();
        target.sort_by_key(|node| *node != known.leader);
        let record = ShardRecord { target, voters, ..ShardRecord::default() };
        Some(vec![Record::Config(config), Record::Shard(shard, ShardEntry { generation: SYSTEM_GENERATION, record })])
    }

    /// Returns a new configuration if the number of stores calls for another replica count. A failure never lowers it.
    pub fn plan_replica_count(&self, config: RegionConfig) -> Option<Record> {
        if config.is_replica_count_fixed {
            return None;
        }
        let stores = self.state.stores.iter().filter(|(_, store)| !store.is_decommissioned);
        let live_stores = stores.clone().filter_map(|(node, _)| Some((*node, self.liveness.get_live_store(*node)?)));
        let spare_bytes = Vec::from_iter(live_stores.map(|(node, store)| (node, store.spare_disk_bytes)));
        let max_count = compute_default_replica_count(stores.count()).max(config.min_replica_count);
        let higher_counts = config.replica_count + 2..=self.settings.get_initial_replica_count(spare_bytes.len());
        let replica_count = (higher_counts.rev().step_by(2))
            .find(|count| self.has_capacity_for_replicas(*count, &spare_bytes))
            .unwrap_or(config.replica_count)
            .min(max_count);
        (replica_count != config.replica_count).then_some(Record::Config(RegionConfig { replica_count, ..config }))
    }

    /// Returns a new configuration once every store runs more threads. One that is down may return with fewer, unless
    /// it is decommissioned and has no replica.
    pub fn plan_worker_count(&self, config: RegionConfig) -> Option<Record> {
        let has_replica = |node| self.state.iterate_shards().any(|(_, entry)| entry.record.list_nodes().contains(node));
        let get_worker_count = |node: &NodeId| Some(self.liveness.get_live_store(*node)?.worker_count);
        let has_more_workers = |node: &NodeId| get_worker_count(node) > Some(config.worker_count);
        let (decommissioned, remaining): (Vec<_>, Vec<_>) =
            self.state.stores.keys().partition(|node| self.state.stores[node].is_decommissioned);
        if !remaining.iter().copied().all(has_more_workers) {
            return None;
        }
        let stores = remaining.into_iter().chain(decommissioned.into_iter().filter(|node| has_replica(*node)));
        // `None` is the smallest value.
        let worker_count = stores.map(get_worker_count).min()??;
        (worker_count > config.worker_count).then_some(Record::Config(RegionConfig { worker_count, ..config }))
    }

    /// Returns whether each store in `spare_bytes` can hold its share of `replica_count` replicas of every shard.
    fn has_capacity_for_replicas(&self, replica_count: u32, spare_bytes: &[(NodeId, u64)]) -> bool {
        let (mut total_bytes, mut held_bytes) = (0, BTreeMap::<NodeId, u64>::new());
        for (shard, _) in self.state.iterate_shards().filter(|(_, entry)| !entry.record.is_bootstrapping()) {
            let Some(LeaderReport { report, .. }) = self.liveness.get_leader_report(shard) else { return false };
            total_bytes += report.size_bytes;
            report.list_voters().into_iter().for_each(|node| *held_bytes.entry(node).or_default() += report.size_bytes);
        }
        let share_bytes = total_bytes * u64::from(replica_count) / spare_bytes.len() as u64;
        spare_bytes.iter().all(|(node, spare_bytes)| {
            share_bytes.saturating_sub(held_bytes.get(node).copied().unwrap_or(0)) * DISK_SPACE_FACTOR <= *spare_bytes
        })
    }

    /// The record's voters are outdated while the shard has a learner, which may be a store that never returns.
    fn list_current_voters(&self, shard: ShardId, record: &ShardRecord) -> NodeList {
        self.liveness.get_leader_report(shard).map_or_else(|| record.voters.clone(), |known| known.report.list_voters())
    }

    /// `round_index` selects the shards that this round examines.
    pub fn plan_round(&self, config: RegionConfig, round_index: usize) -> Vec<Record> {
        let adopted_shards = self.plan_adoptions();
        if !adopted_shards.is_empty() {
            return adopted_shards;
        }
        let stores = self.state.stores.iter().map(|(node, store)| (&store.node, self.get_eligibility(*node, config)));
        let mut balancer = Balancer::new(stores, config.replica_count, self.settings.max_copies_per_store);
        let mut shards: Vec<_> = self.state.iterate_shards().collect();
        for (shard, entry) in &shards {
            balancer.add_shard(
                get_class(*shard, entry.generation),
                &entry.record,
                &self.list_current_voters(*shard, &entry.record),
            );
        }
        let first_index = (round_index * MAX_BALANCED_SHARDS_PER_ROUND) % shards.len().max(1);
        shards.rotate_left(first_index);

        let mut records = self.plan_new_shards(config, &mut balancer).unwrap_or_default();
        let (mut repaired_count, mut planned_shards) = (0, Vec::with_capacity(shards.len()));
        for (index, (shard, entry)) in shards.into_iter().enumerate() {
            let mut record = entry.record.clone();
            let class = get_class(shard, entry.generation);
            let known = self.liveness.get_leader_report(shard);
            if let Some(known) = known.filter(|known| !is_replaced_directory(&record, &known.report)) {
                if let Some(position) = known.report.membership_position {
                    (record.voters, record.membership_position) = (known.report.list_voters(), position);
                }
                record.bootstrap_disks.clear();
                if balancer.needs_repair(&record.target) {
                    repaired_count += 1;
                    if repaired_count <= MAX_REPAIRED_SHARDS_PER_ROUND {
                        record.target = balancer.repair_target(class, &record.target);
                    }
                } else if let Some(node) = self.find_blocked_destination(&record) {
                    record.target = balancer.replace_destination(class, &record.target, node);
                } else if index < MAX_BALANCED_SHARDS_PER_ROUND && self.liveness.is_complete() {
                    record.target = if is_settled(&record, &known.report) {
                        balancer.balance_target(class, &record.target)
                    } else {
                        balancer.balance_leader(class, &record.target)
                    };
                }
            } else if self.has_lost_initial_member(shard, &record) {
                // A lost entry may have recorded the shard as formed. Listed voters keep their replicas.
                let voters = if shard.index < self.min_new_shard_index { record.target } else { NodeList::new() };
                record = ShardRecord { voters, ..ShardRecord::default() };
            } else if self.is_lost_directory(shard, &record) {
                record = self.plan_new_directory(class, &record, &mut balancer).unwrap_or(record);
            } else if self.has_no_survivor(shard, &record) {
                // Its stores can then be decommissioned. Listed voters keep their replicas, in case they do return.
                record = ShardRecord { voters: record.list_nodes(), ..ShardRecord::default() };
            } else {
                // An initial member that was wiped before the first election may create its replica again.
                for (node, disk) in record.target.iter().zip(&mut record.bootstrap_disks) {
                    *disk = self.liveness.get_disk(*node, shard.worker).unwrap_or(*disk);
                }
            }
            planned_shards.push((shard, ShardEntry { generation: entry.generation, record }));
        }
        planned_shards.rotate_right(first_index);
        self.order_targets(config, &mut planned_shards);
        planned_shards.retain(|(shard, entry)| entry.record != self.state.shards[shard].record);
        records.extend(planned_shards.into_iter().map(|(shard, entry)| Record::Shard(shard, entry)));
        if records.is_empty() { self.plan_follower_exchange(config, round_index).unwrap_or_default() } else { records }
    }

    /// Spreads the successors of a region that has grown or been repaired, once no other replica is moving.
    fn plan_follower_exchange(&self, config: RegionConfig, round_index: usize) -> Option<Vec<Record>> {
        self.sum_settled_terms().filter(|_| self.liveness.is_complete())?;
        let mut nodes = Vec::from_iter(self.state.stores.keys().copied());
        nodes.retain(|node| self.get_eligibility(*node, config) == Eligibility::Accepting);
        let zones = Vec::from_iter(nodes.iter().map(|node| self.state.stores[node].node.zone.as_str()));
        let shards = Vec::from_iter(self.state.iterate_shards().filter(|(shard, _)| shard.is_data()));
        let classes = Vec::from_iter(shards.iter().map(|(shard, entry)| get_class(*shard, entry.generation)));
        let list_indexes = |target: &NodeList| target.iter().map(|node| nodes.binary_search(node).ok()).collect();
        let mut targets: Vec<Vec<_>> =
            shards.iter().map(|(_, entry)| list_indexes(&entry.record.target)).collect::<Option<_>>()?;
        let changed_indexes = spread_successors(&mut targets, &classes, &zones, round_index)?;
        let build_record = |index: usize| {
            let (shard, mut entry) = (shards[index].0, shards[index].1.clone());
            entry.record.target = targets[index].iter().map(|store| nodes[*store]).collect();
            Record::Shard(shard, entry)
        };
        Some(changed_indexes.map(build_record).into())
    }

    /// Chooses the leaders and their successors. A bootstrapping shard keeps its order, on which its initial members
    /// must agree. So do the shards of a store that has failed, whose successors have already taken over.
    fn order_targets(&self, config: RegionConfig, shards: &mut [(ShardId, ShardEntry)]) {
        let mut ineligible_stores = BTreeSet::from_iter(self.state.stores.keys());
        ineligible_stores.retain(|node| self.get_eligibility(**node, config) != Eligibility::Accepting);
        let is_fit = |record: &ShardRecord| {
            !record.is_bootstrapping() && !record.target.iter().any(|node| ineligible_stores.contains(node))
        };
        let mut worker_shards = BTreeMap::<u8, Vec<_>>::new();
        for (shard, ShardEntry { generation, record }) in
            shards.iter_mut().filter(|(shard, entry)| shard.is_data() && !entry.record.is_abandoned())
        {
            worker_shards.entry(shard.worker).or_default().push((get_class(*shard, *generation), record));
        }
        worker_shards
            .retain(|_, shards| self.liveness.is_complete() && shards.iter().all(|(_, record)| is_fit(record)));
        worker_shards.values_mut().for_each(|shards| balance_leaders(shards));
        plan_successors(shards, |record| !record.is_bootstrapping() && !ineligible_stores.contains(&record.target[0]));
    }

    /// Returns a store that is to receive a copy of the shard, but cannot write it.
    fn find_blocked_destination(&self, record: &ShardRecord) -> Option<NodeId> {
        let mut destinations = record.target.iter().copied().filter(|node| !record.voters.contains(node));
        destinations.find(|node| self.liveness.get_disk_problem(*node).is_some())
    }

    /// Returns a record for each shard that has a leader although a quorum override has lost its creation, or its
    /// stores were declared lost.
    fn plan_adoptions(&self) -> Vec<Record> {
        let is_abandoned_after_forming =
            |entry: &ShardEntry| entry.record.is_abandoned() && !entry.record.voters.is_empty();
        let (reports, is_overridden) = (self.liveness.iterate_leader_reports(), self.min_new_shard_index > 0);
        let reports = reports.filter(|known| {
            self.state.shards.get(&known.report.shard).map_or(is_overridden, is_abandoned_after_forming)
        });
        let last_generation = self.state.shards.values().map(|entry| entry.generation).max().unwrap_or(0);
        let build_record = |known: &LeaderReport| {
            let (shard, voters) = (known.report.shard, known.report.list_voters());
            let mut target = voters.clone();
            target.retain(|node| self.state.stores.contains_key(node));
            target.sort_by_key(|node| *node != known.leader);
            let generation = if shard.is_data() { last_generation + 1 } else { SYSTEM_GENERATION };
            Record::Shard(
                shard,
                ShardEntry { generation, record: ShardRecord { target, voters, ..ShardRecord::default() } },
            )
        };
        reports.map(build_record).collect()
    }

    /// Returns the data shards that should take new databases, in round-robin order. `is_formed` says whether a shard
    /// durably exists. Returns none while a shard without a report may still send one: it may also have no survivor.
    pub fn list_open_shards(&self, is_formed: impl Fn(ShardId) -> bool) -> Vec<ShardId> {
        let data_shards = self.state.iterate_shards().filter(|(shard, _)| shard.is_data());
        // The first shard of a generation to form would otherwise take all databases until the catalog retries.
        let incomplete_generations: BTreeSet<_> =
            data_shards.clone().filter(|(shard, _)| !is_formed(*shard)).map(|(_, entry)| entry.generation).collect();
        let mut shards: Vec<_> = data_shards
            .filter(|(_, entry)| !incomplete_generations.contains(&entry.generation))
            .map(|(shard, _)| shard)
            .collect();
        let has_leader = |shard: &ShardId| self.liveness.get_leader_report(*shard).is_some();
        if !self.liveness.is_complete() && !shards.iter().all(has_leader) {
            return Vec::new();
        }
        if shards.iter().any(has_leader) {
            shards.retain(has_leader);
        }
        weight_shards(&list_shard_usage(self.state, self.liveness, &shards), self.settings)
    }

    /// Returns the sum of the shards' terms, if each has its target's leader and replicas, and all of those are healthy.
    pub fn sum_settled_terms(&self) -> Option<u64> {
        let get_term = |(shard, entry): (ShardId, &ShardEntry)| {
            let known = self.liveness.get_leader_report(shard)?;
            (known.leader == entry.record.target[0] && is_settled(&entry.record, &known.report))
                .then_some(known.report.term)
        };
        self.state.iterate_shards().map(get_term).sum()
    }

    pub fn is_losing_replicas(&self, node: NodeId) -> bool {
        self.state.stores[&node].is_decommissioned || self.liveness.is_dead(node)
    }

    fn get_eligibility(&self, node: NodeId, config: RegionConfig) -> Eligibility {
        if self.is_losing_replicas(node) {
            Eligibility::Leaving
        } else if self.liveness.get_live_store(node).is_some()
            && self.liveness.get_disk_problem(node).is_none()
            && (0..config.worker_count).all(|worker| self.liveness.get_disk(node, worker).is_some())
        {
            Eligibility::Accepting
        } else {
            Eligibility::Retaining
        }
    }

    /// A group's first election needs all its initial members. A data shard that cannot have one is abandoned, which is
    /// safe because no database is assigned to it before it has formed.
    fn has_lost_initial_member(&self, shard: ShardId, record: &ShardRecord) -> bool {
        shard.is_data() && record.is_bootstrapping() && record.target.iter().any(|node| self.liveness.is_dead(*node))
    }

    /// The stores need not be decommissioned: in a cluster of one region, no front serves until it has a directory.
    fn is_lost_directory(&self, shard: ShardId, record: &ShardRecord) -> bool {
        let is_lost = |node: &NodeId| self.liveness.is_recently_declared_lost(*node);
        shard == ShardId::for_directory(self.region) && record.list_nodes().iter().all(is_lost)
    }

    /// A directory is a copy of the catalog, so it can start again as in a quorum override whose one survivor is empty.
    fn plan_new_directory(
        &self,
        class: ShardClass,
        lost: &ShardRecord,
        balancer: &mut Balancer,
    ) -> Option<ShardRecord> {
        let mut target = balancer.assign_new_shards(&[class]).pop()?;
        target.truncate(1);
        let bootstrap_disks = vec![self.liveness.get_disk(*target.first()?, class.worker)?];
        let membership_position = LogPosition { term: lost.membership_position.term + DIRECTORY_TERM_JUMP, index: 0 };
        Some(ShardRecord { target, bootstrap_disks, membership_position, voters: NodeList::new() })
    }

    fn has_no_survivor(&self, shard: ShardId, record: &ShardRecord) -> bool {
        let is_lost = |node: &NodeId| {
            self.liveness.is_declared_lost(*node)
                && self.state.stores.get(node).is_some_and(|store| store.is_decommissioned)
        };
        shard.is_data() && record.list_nodes().iter().all(is_lost)
    }

    /// Returns `None` while a store is briefly down: it would miss its part of the new shards.
    fn plan_new_shards(&self, config: RegionConfig, balancer: &mut Balancer) -> Option<Vec<Record>> {
        if self.min_new_shard_index > 0 && !self.liveness.is_complete() {
            return None;
        }
        let mut store_count = 0;
        for node in self.state.stores.keys() {
            match self.get_eligibility(*node, config) {
                Eligibility::Accepting => store_count += 1,
                Eligibility::Retaining if self.liveness.get_disk_problem(*node) != Some(DiskProblem::Full) => {
                    return None;
                }
                Eligibility::Retaining | Eligibility::Leaving => {}
            }
        }
        if store_count < self.state.stores.len().min(config.replica_count as usize) {
            return None;
        }
        let first_index = (self.state.shards.keys().next_back()?.index + 1)
            .max(ShardId::FIRST_DATA_INDEX)
            .max(self.min_new_shard_index);
        let generation = self.state.shards.values().map(|entry| entry.generation).max()? + 1;
        let mut shard_counts = vec![0; config.worker_count.into()];
        for (shard, _) in self.state.iterate_shards().filter(|(shard, _)| shard.is_data()) {
            // After a quorum override, `config` may predate a thread that has shards.
            shard_counts.get_mut(usize::from(shard.worker)).into_iter().for_each(|count| *count += 1);
        }
        let missing_count = self.count_missing_shards(config, store_count, &shard_counts);
        let data_shards = (first_index..first_index + missing_count).map(|index| {
            let (count, worker) = shard_counts.iter_mut().zip(0..=u8::MAX).min().expect("a store has a thread");
            *count += 1;
            (ShardId { region: self.region, index, worker }, generation)
        });
        let directory = ShardId::for_directory(self.region);
        let missing_directory = (!self.state.shards.contains_key(&directory)).then_some((directory, SYSTEM_GENERATION));
        let shards = Vec::from_iter(data_shards.chain(missing_directory));
        let classes = Vec::from_iter(shards.iter().map(|&(shard, generation)| get_class(shard, generation)));
        let mut shards = Vec::from_iter(shards.into_iter().zip(balancer.assign_new_shards(&classes)).map(
            |((shard, generation), target)| {
                (shard, ShardEntry { generation, record: ShardRecord { target, ..ShardRecord::default() } })
            },
        ));
        plan_successors(&mut shards, |_| true);
        (shards.into_iter())
            .map(|(shard, mut entry)| {
                let disks = entry.record.target.iter().map(|node| self.liveness.get_disk(*node, shard.worker));
                entry.record.bootstrap_disks = disks.collect::<Option<_>>()?;
                Some(Record::Shard(shard, entry))
            })
            .collect()
    }

    /// Returns how many shards to add now. `shard_counts` has the number of data shards of each thread index.
    fn count_missing_shards(&self, config: RegionConfig, store_count: usize, shard_counts: &[u32]) -> u32 {
        let data_shards = self.state.iterate_shards().filter(|(shard, _)| shard.is_data());
        let total_bytes: u64 = data_shards.clone().map(|(shard, _)| self.liveness.get_shard_size_bytes(shard)).sum();
        let thread_count = store_count as u64 * u64::from(config.worker_count);
        // Growth adds one shard per thread, so that new databases keep spreading over all threads.
        let count_for_size = (2 * total_bytes / self.settings.max_shard_bytes).next_multiple_of(thread_count);
        // A thread that the region has gained gets as many shards as the others.
        let max_count = u64::from(shard_counts.iter().copied().max().unwrap_or(0));
        let has_added_thread = shard_counts.iter().any(|count| u64::from(*count) + 1 < max_count);
        let required_count = count_for_size
            .max(if has_added_thread { max_count * u64::from(config.worker_count) } else { 0 })
            .max(thread_count * u64::from(self.settings.shards_per_store_thread))
            .max(config.min_shard_count.max(self.settings.min_shard_count).into())
            .min(MAX_SHARD_COUNT.into());
        let missing_count = required_count.saturating_sub(data_shards.clone().count() as u64);
        let forming_count = data_shards.filter(|(_, entry)| entry.record.is_bootstrapping()).count() as u64;
        let max_forming_count = thread_count * MAX_FORMING_SHARDS_PER_THREAD;
        // A step is never cut short, because the shards of one generation are balanced among themselves.
        let step_count = missing_count.min(max_forming_count);
        if forming_count + step_count <= max_forming_count { step_count as u32 } else { 0 }
    }
}

/// Chooses the successors of those data shards that have several followers and satisfy `is_included`.
fn plan_successors(shards: &mut [(ShardId, ShardEntry)], is_included: impl Fn(&ShardRecord) -> bool) {
    let mut led_shards = BTreeMap::<NodeId, Vec<_>>::new();
    for (shard, ShardEntry { generation, record }) in shards {
        if shard.is_data() && record.target.len() > 2 && is_included(record) {
            led_shards.entry(record.target[0]).or_default().push((get_class(*shard, *generation), record));
        }
    }
    led_shards.values_mut().for_each(|shards| assign_successors(shards));
}

fn get_class(shard: ShardId, generation: u32) -> ShardClass {
    ShardClass { worker: shard.worker, generation }
}

/// Returns whether `report` is from a group that `plan_new_directory` has replaced, and whose stores have returned.
fn is_replaced_directory(record: &ShardRecord, report: &ShardReport) -> bool {
    report.shard == ShardId::for_directory(report.shard.region)
        && report.term + DIRECTORY_TERM_JUMP / 4 < record.membership_position.term
}

/// A blocked replica counts, because moving data away is what relieves a full or overloaded store.
fn is_settled(record: &ShardRecord, report: &ShardReport) -> bool {
    report.replicas.len() == record.target.len()
        && report.replicas.iter().all(|replica| {
            matches!(replica.state, ReplicaState::Healthy | ReplicaState::Blocked)
                && record.target.contains(&replica.node)
        })
}

#[cfg(test)]
mod tests;
