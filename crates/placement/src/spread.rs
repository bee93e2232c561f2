//! Spreads each store's shards over its peers, so that its failure loads all of them a little.
//!
//! The peers of a failed store take over its leaders and send the copies that replace it.
//!
//! # Invariants
//! - Nothing here changes a leader, a store's number of replicas on a worker, or the zones of a shard, or makes the
//!   replicas of a class less even.

use crate::balancer::ShardClass;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;

/// More peers would lower each one's part of a failure only from 3%. They cost connections and heartbeats, and any two
/// peers that fail together stop a shard of three replicas.
const MAX_PEER_COUNT: u32 = 32;
/// How much more an even spread of a store's leaders matters than one of its other replicas.
const LEADER_WEIGHT: i64 = 4;
const SWAP_ATTEMPTS_PER_SHARD: usize = 2000;
/// Bounds the time of the round that creates the shards.
const MAX_SWAP_ATTEMPT_COUNT: usize = 1_000_000;
/// The shards for which one round searches a partner.
const MAX_IMBALANCED_SHARDS_PER_ROUND: usize = 8;

/// Counts the shards that each two stores share. Stores are identified by index, and a target lists its leader first.
pub(crate) struct PeerMatrix {
    store_count: usize,
    /// Symmetric.
    shared_counts: Vec<i32>,
    /// The row is the leader, and the column the follower.
    follower_counts: Vec<i32>,
    peer_counts: Vec<u32>,
    /// The sum of the squares of all counts, which is least when they are even.
    cost: i64,
}

impl PeerMatrix {
    pub fn new(store_count: usize) -> Self {
        let counts = vec![0; store_count * store_count];
        Self {
            store_count,
            shared_counts: counts.clone(),
            follower_counts: counts,
            peer_counts: vec![0; store_count],
            cost: 0,
        }
    }

    /// A shard on most stores needs no spreading, and would take quadratic time.
    fn is_counted(&self, target: &[usize]) -> bool {
        2 * target.len() <= self.store_count
    }

    /// Adds `target` if `amount` is 1, and removes it if `amount` is -1.
    pub fn count_target(&mut self, target: &[usize], amount: i32) {
        if self.is_counted(target) {
            (1..target.len()).for_each(|index| self.count_follower(&target[..index], target[index], amount));
        }
    }

    /// Counts the pairs of `follower` with `members`, which start with the leader and may include `follower`.
    fn count_follower(&mut self, members: &[usize], follower: usize, amount: i32) {
        let add_amount = |count: &mut i32| {
            *count += amount;
            i64::from(amount * (2 * *count - amount))
        };
        self.cost += LEADER_WEIGHT * add_amount(&mut self.follower_counts[members[0] * self.store_count + follower]);
        for &member in members.iter().filter(|member| **member != follower) {
            for (row, column) in [(member, follower), (follower, member)] {
                let count = &mut self.shared_counts[row * self.store_count + column];
                self.peer_counts[row] -= u32::from(*count > 0);
                self.cost += add_amount(count);
                self.peer_counts[row] += u32::from(*count > 0);
            }
        }
    }

    /// Returns the cost of adding `store` to a shard on `members`: first the peers beyond `MAX_PEER_COUNT` that this
    /// creates, and then the shards that it already shares with them.
    pub fn get_sharing_cost(&self, store: usize, members: &[usize]) -> (usize, i32) {
        let get_count = |member: &usize| self.shared_counts[store * self.store_count + member];
        let is_excess_peer = |member: &&usize| {
            get_count(member) == 0 && self.peer_counts[store].max(self.peer_counts[**member]) >= MAX_PEER_COUNT
        };
        (members.iter().filter(is_excess_peer).count(), members.iter().map(get_count).sum())
    }

    fn count_excess_peers(&self, targets: &[Vec<usize>], shards: [usize; 2]) -> u32 {
        let stores = shards.into_iter().flat_map(|shard| &targets[shard]);
        stores.map(|store| self.peer_counts[*store].saturating_sub(MAX_PEER_COUNT)).sum()
    }

    /// Exchanges the followers at two positions, each of which is a shard and an index in its target.
    fn swap_followers(&mut self, targets: &mut [Vec<usize>], positions: [(usize, usize); 2]) {
        let [first, second] = positions.map(|(shard, index)| targets[shard][index]);
        for ((shard, index), follower) in positions.into_iter().zip([second, first]) {
            self.count_follower(&targets[shard], targets[shard][index], -1);
            targets[shard][index] = follower;
            self.count_follower(&targets[shard], follower, 1);
        }
    }

    /// Evens out the counts by exchanging followers between the new shards in `targets`, which are already counted.
    /// Only followers with equal values of `get_group(shard, store)` are exchanged.
    pub fn shuffle_followers<G: std::hash::Hash + Eq>(
        &mut self,
        targets: &mut [Vec<usize>],
        get_group: impl Fn(usize, usize) -> G,
    ) {
        let (mut group_indexes, mut groups) = (FxHashMap::default(), Vec::<Vec<(usize, usize)>>::new());
        for (shard, target) in targets.iter().enumerate().filter(|(_, target)| self.is_counted(target)) {
            for (index, store) in target.iter().enumerate().skip(1) {
                let group_index = *group_indexes.entry(get_group(shard, *store)).or_insert(groups.len());
                groups.resize_with(group_indexes.len(), Vec::new);
                groups[group_index].push((shard, index));
            }
        }
        let mut random = SmallRng::seed_from_u64(0);
        for group in groups.iter().cycle().take((SWAP_ATTEMPTS_PER_SHARD * targets.len()).min(MAX_SWAP_ATTEMPT_COUNT)) {
            let positions = [(); 2].map(|()| group[random.random_range(0..group.len())]);
            let (shards, stores) =
                (positions.map(|position| position.0), positions.map(|(shard, index)| targets[shard][index]));
            if targets[shards[0]].contains(&stores[1]) || targets[shards[1]].contains(&stores[0]) {
                continue;
            }
            let previous_cost = (self.count_excess_peers(targets, shards), self.cost);
            self.swap_followers(targets, positions);
            // A swap at equal cost stays, because it may enable a better one.
            if (self.count_excess_peers(targets, shards), self.cost) > previous_cost {
                self.swap_followers(targets, positions);
            }
        }
    }
}

/// Exchanges two followers if some store would take over too many leaders of another: more than twice its even share,
/// and more than one above it. That costs two copies. Returns the indexes of the changed targets.
///
/// `zones` has an entry for each store. The second store of a target is its leader's successor.
pub(crate) fn spread_successors(
    targets: &mut [Vec<usize>],
    classes: &[ShardClass],
    zones: &[&str],
    round_index: usize,
) -> Option<[usize; 2]> {
    let (mut leader_counts, mut succession_counts) = (vec![0; zones.len()], FxHashMap::<_, usize>::default());
    for target in targets.iter() {
        leader_counts[target[0]] += 1;
        *succession_counts.entry((target[0], *target.get(1)?)).or_default() += 1;
    }
    // Returns whether `successor` would be over the limit with `added_count` more shards of `leader`.
    let is_imbalanced = |leader: usize, successor: usize, added_count: usize| {
        let (count, peer_count) = (succession_counts.get(&(leader, successor)).copied().unwrap_or(0), zones.len() - 1);
        (count + added_count) * peer_count > (2 * leader_counts[leader]).max(leader_counts[leader] + peer_count)
    };
    let imbalanced_shards =
        Vec::from_iter((0..targets.len()).filter(|shard| is_imbalanced(targets[*shard][0], targets[*shard][1], 0)));
    let mut peers = PeerMatrix::new(zones.len());
    // With more stores the limit would need more than `MAX_PEER_COUNT` peers.
    if imbalanced_shards.is_empty()
        || zones.len() > 2 * MAX_PEER_COUNT as usize
        || !targets.iter().all(|target| peers.is_counted(target))
    {
        return None;
    }
    let mut class_counts = FxHashMap::<_, u32>::default();
    for (target, class) in targets.iter().zip(classes) {
        peers.count_target(target, 1);
        target.iter().for_each(|store| *class_counts.entry((*class, *store)).or_default() += 1);
    }
    let is_less_loaded = |shard: usize, store: usize, than: usize| {
        class_counts.get(&(classes[shard], store)) < class_counts.get(&(classes[shard], than))
    };
    let mut best = None;
    let examined_shards =
        imbalanced_shards.iter().cycle().skip(round_index * MAX_IMBALANCED_SHARDS_PER_ROUND % imbalanced_shards.len());
    for &shard in examined_shards.take(MAX_IMBALANCED_SHARDS_PER_ROUND.min(imbalanced_shards.len())) {
        for other in (0..targets.len()).filter(|other| classes[*other].worker == classes[shard].worker) {
            let other_length = targets[other].len();
            for (index, other_index) in
                (1..targets[shard].len()).flat_map(|index| (1..other_length).map(move |other| (index, other)))
            {
                let (store, other_store) = (targets[shard][index], targets[other][other_index]);
                let keeps_classes_even = classes[shard] == classes[other]
                    || (is_less_loaded(shard, other_store, store) && is_less_loaded(other, store, other_store));
                if zones[store] != zones[other_store]
                    || !keeps_classes_even
                    || is_imbalanced(targets[shard][0], other_store, 1)
                    || targets[shard][0] == targets[other][0]
                    || (other_index == 1 && is_imbalanced(targets[other][0], store, 1))
                    || targets[shard].contains(&other_store)
                    || targets[other].contains(&store)
                {
                    continue;
                }
                let positions = [(shard, index), (other, other_index)];
                let previous_cost = (peers.count_excess_peers(targets, [shard, other]), peers.cost);
                peers.swap_followers(targets, positions);
                let cost = (peers.count_excess_peers(targets, [shard, other]), peers.cost);
                peers.swap_followers(targets, positions);
                if cost.0 <= previous_cost.0 && best.is_none_or(|(best_cost, _)| cost.1 < best_cost) {
                    best = Some((cost.1, positions));
                }
            }
        }
    }
    let (_, positions) = best?;
    peers.swap_followers(targets, positions);
    targets[positions[0].0].swap(1, positions[0].1);
    Some(positions.map(|(shard, _)| shard))
}
