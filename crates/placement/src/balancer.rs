//! Chooses the stores and the leader of one shard at a time.
//!
//! A store's cost for a replica is, in order of importance: the shard's other replicas in its zone, its replicas of the
//! same worker and generation, and its replicas of the same worker. Leaders use the last two. A replica or leader moves
//! only to a store of strictly lower cost, so balancing terminates. Counting by generation makes a store that joins take
//! its part of the loaded shards, and not only of the empty ones that are added for it. Measured load is not used,
//! because its noise would keep replicas moving. Among equally cheap stores, a copy goes to the one that shares the fewest
//! shards with the other replicas. `spread` moves replicas for that reason alone.

use crate::settings::PlacementSettings;
use crate::spread::PeerMatrix;
use hearthdb_base::NodeId;
use hearthdb_protocol::region_map::{NodeList, ShardRecord};
use hearthdb_protocol::topology::NodeDescriptor;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// The generation of the placement and directory shards.
pub(crate) const SYSTEM_GENERATION: u32 = 0;

/// Returns the voters of a new region's placement shard. The result does not depend on the order of `stores`.
pub fn select_initial_members(stores: &[NodeDescriptor], settings: &PlacementSettings) -> NodeList {
    let mut ranked_stores: Vec<_> = stores.iter().collect();
    ranked_stores.sort_by_cached_key(|&store| {
        (stores.iter().filter(|other| other.zone == store.zone && other.name < store.name).count(), &store.name)
    });
    let replica_count = settings.get_initial_replica_count(stores.len()) as usize;
    ranked_stores.iter().take(replica_count).map(|store| store.get_id()).collect()
}

/// What a store does with replicas, in order of its fitness to lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Eligibility {
    Accepting,
    /// Down for a short time, or unable to write.
    Retaining,
    /// Dead or decommissioned.
    Leaving,
}

/// The shards among which counts are balanced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ShardClass {
    pub worker: u8,
    pub generation: u32,
}

#[derive(Default)]
struct Counts {
    by_class: FxHashMap<ShardClass, i32>,
    by_worker: FxHashMap<u8, i32>,
}

impl Counts {
    fn add(&mut self, class: ShardClass, amount: i32) {
        *self.by_class.entry(class).or_default() += amount;
        // The other shards have too little data and load to displace a data shard.
        if class.generation != SYSTEM_GENERATION {
            *self.by_worker.entry(class.worker).or_default() += amount;
        }
    }

    fn get_cost(&self, class: ShardClass) -> (i32, i32) {
        (*self.by_class.get(&class).unwrap_or(&0), *self.by_worker.get(&class.worker).unwrap_or(&0))
    }
}

struct StoreLoad {
    node: NodeId,
    zone_index: usize,
    eligibility: Eligibility,
    copy_count: u32,
    replicas: Counts,
    leaders: Counts,
}

pub(crate) struct Balancer {
    stores: Vec<StoreLoad>,
    store_indexes: FxHashMap<NodeId, usize>,
    peers: PeerMatrix,
    replica_count: usize,
    max_copies_per_store: u32,
}

impl Balancer {
    pub fn new<'a>(
        stores: impl Iterator<Item = (&'a NodeDescriptor, Eligibility)>,
        replica_count: u32,
        max_copies_per_store: u32,
    ) -> Self {
        let mut zone_indexes = FxHashMap::default();
        let stores: Vec<_> = stores
            .enumerate()
            .map(|(index, (node, eligibility))| StoreLoad {
                node: node.get_id(),
                zone_index: *zone_indexes.entry(&node.zone).or_insert(index),
                eligibility,
                copy_count: 0,
                replicas: Counts::default(),
                leaders: Counts::default(),
            })
            .collect();
        let store_indexes = stores.iter().enumerate().map(|(index, store)| (store.node, index)).collect();
        let peers = PeerMatrix::new(stores.len());
        Self { stores, store_indexes, peers, replica_count: replica_count as usize, max_copies_per_store }
    }

    /// Counts an existing shard. Every node of its target must be among the balancer's stores, and those that are not
    /// in `voters` are receiving a copy.
    pub fn add_shard(&mut self, class: ShardClass, record: &ShardRecord, voters: &[NodeId]) {
        self.count_target(class, &record.target, 1);
        if !record.is_bootstrapping() {
            for node in record.target.iter().filter(|node| !voters.contains(node)) {
                self.get_store_mut(*node).copy_count += 1;
            }
        }
    }

    /// Returns the target of a new shard in each of `classes`. It is shorter than the replica count if too few stores
    /// accept replicas.
    pub fn assign_new_shards(&mut self, classes: &[ShardClass]) -> Vec<NodeList> {
        let mut targets = Vec::from_iter(classes.iter().map(|&class| {
            let mut target = NodeList::new();
            // Ties go by the stores' order. That forms disjoint sets of stores, in which the leaders balance exactly.
            while target.len() < self.replica_count
                && let Some(store) = self.find_cheapest_store(class, &target, |_| ())
            {
                target.push(store.node);
            }
            let target = self.finish_target(class, target);
            self.list_store_indexes(&target).into_vec()
        }));
        self.peers.shuffle_followers(&mut targets, |shard, store| (classes[shard], self.stores[store].zone_index));
        targets.iter().map(|target| target.iter().map(|store| self.stores[*store].node).collect()).collect()
    }

    pub fn needs_repair(&self, target: &NodeList) -> bool {
        target.len() != self.replica_count || target.iter().any(|node| self.is_losing_replicas(*node))
    }

    /// Returns a target that has the right number of replicas, none on a dead or decommissioned store, as far as the
    /// stores and their copy limits allow.
    pub fn repair_target(&mut self, class: ShardClass, current: &NodeList) -> NodeList {
        self.count_target(class, current, -1);
        let (leaving, mut target): (NodeList, NodeList) =
            current.iter().copied().partition(|node| self.is_losing_replicas(*node));
        while target.len() > self.replica_count {
            let get_cost = |index: &usize| {
                let store = self.get_store(target[*index]);
                (store.eligibility, self.get_cost(class, store, &self.list_zones(&target)))
            };
            target.remove((0..target.len()).max_by_key(get_cost).expect("the target is not empty"));
        }
        while target.len() < self.replica_count
            && let Some(node) = self.find_copy_destination(class, &target).map(|store| store.node)
        {
            self.get_store_mut(node).copy_count += 1;
            target.push(node);
        }
        let missing_count = self.replica_count - target.len();
        target.extend(leaving.into_iter().take(missing_count));
        self.finish_target(class, target)
    }

    /// Returns `current` with another store instead of `blocked_node`, if one accepts the copy.
    pub fn replace_destination(&mut self, class: ShardClass, current: &NodeList, blocked_node: NodeId) -> NodeList {
        self.count_target(class, current, -1);
        let mut target: NodeList = current.iter().copied().filter(|node| *node != blocked_node).collect();
        let Some(node) = self.find_copy_destination(class, &target).map(|store| store.node) else {
            return self.finish_target(class, current.clone());
        };
        self.get_store_mut(node).copy_count += 1;
        target.push(node);
        self.finish_target(class, target)
    }

    /// Returns `current` with at most one replica moved to a cheaper store, and the cheapest leader first.
    pub fn balance_target(&mut self, class: ShardClass, current: &NodeList) -> NodeList {
        self.count_target(class, current, -1);
        let mut target = current.clone();
        let moves = (0..current.len()).filter_map(|index| {
            let mut others = current.clone();
            let source = self.get_store(others.remove(index));
            let zones = self.list_zones(&others);
            let source_cost = self.get_cost(class, source, &zones);
            let destination = self.find_copy_destination(class, &others)?;
            (self.get_cost(class, destination, &zones) < source_cost).then_some((source_cost, index, destination.node))
        });
        if let Some((_, index, destination)) = moves.max() {
            target[index] = destination;
            self.get_store_mut(destination).copy_count += 1;
        }
        self.finish_target(class, target)
    }

    /// Returns `current` with the cheapest leader first.
    pub fn balance_leader(&mut self, class: ShardClass, current: &NodeList) -> NodeList {
        self.count_target(class, current, -1);
        self.finish_target(class, current.clone())
    }

    fn get_store(&self, node: NodeId) -> &StoreLoad {
        &self.stores[self.store_indexes[&node]]
    }

    fn get_store_mut(&mut self, node: NodeId) -> &mut StoreLoad {
        &mut self.stores[self.store_indexes[&node]]
    }

    fn is_losing_replicas(&self, node: NodeId) -> bool {
        self.get_store(node).eligibility == Eligibility::Leaving
    }

    fn is_at_copy_limit(&self, store: &StoreLoad) -> bool {
        store.copy_count >= self.max_copies_per_store
    }

    fn count_target(&mut self, class: ShardClass, target: &NodeList, amount: i32) {
        self.peers.count_target(&self.list_store_indexes(target), amount);
        for (index, node) in target.iter().enumerate() {
            let store = self.get_store_mut(*node);
            store.replicas.add(class, amount);
            if index == 0 {
                store.leaders.add(class, amount);
            }
        }
    }

    fn list_store_indexes(&self, nodes: &NodeList) -> SmallVec<[usize; 5]> {
        nodes.iter().map(|node| self.store_indexes[node]).collect()
    }

    fn list_zones(&self, nodes: &NodeList) -> Vec<usize> {
        nodes.iter().map(|node| self.get_store(*node).zone_index).collect()
    }

    fn get_cost(&self, class: ShardClass, store: &StoreLoad, occupied_zones: &[usize]) -> (usize, (i32, i32)) {
        (occupied_zones.iter().filter(|zone| **zone == store.zone_index).count(), store.replicas.get_cost(class))
    }

    /// `break_tie` receives the index of a store.
    fn find_cheapest_store<T: Ord>(
        &self,
        class: ShardClass,
        others: &NodeList,
        break_tie: impl Fn(usize) -> T,
    ) -> Option<&StoreLoad> {
        let zones = self.list_zones(others);
        (self.stores.iter().enumerate())
            .filter(|(_, store)| store.eligibility == Eligibility::Accepting && !others.contains(&store.node))
            .min_by_key(|&(index, store)| {
                (self.get_cost(class, store, &zones), self.is_at_copy_limit(store), break_tie(index))
            })
            .map(|(_, store)| store)
    }

    /// Returns `None` while the cheapest store is busy: a costlier one would have to pass the replica on later.
    fn find_copy_destination(&self, class: ShardClass, others: &NodeList) -> Option<&StoreLoad> {
        let members = self.list_store_indexes(others);
        self.find_cheapest_store(class, others, |store| self.peers.get_sharing_cost(store, &members))
            .filter(|store| !self.is_at_copy_limit(store))
    }

    /// Moves the cheapest leader to the front of `target`, and counts the result. A tie keeps the current leader, or else
    /// chooses its successor.
    fn finish_target(&mut self, class: ShardClass, mut target: NodeList) -> NodeList {
        let get_cost = |store: &StoreLoad| (store.eligibility, store.leaders.get_cost(class));
        if let Some(index) = (0..target.len()).min_by_key(|index| get_cost(self.get_store(target[*index]))) {
            target.swap(0, index);
        }
        self.count_target(class, &target, 1);
        target
    }
}
