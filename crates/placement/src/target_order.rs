//! Orders the stores of many targets at once: the leader is first, and its successor, which campaigns first, is second.
//!
//! Where each shard has other stores, moving one leader at a time gets stuck: the store with too many may share no shard
//! with the store that has too few. So both roles are balanced along paths of shards.
//!
//! # Invariants
//! - No function changes which stores a target has, or changes its own result when it is called again.
//! - Leaders never become less even by `Balancer`'s costs, so the two do not undo each other's changes.

use crate::balancer::ShardClass;
use hearthdb_base::NodeId;
use hearthdb_protocol::region_map::{NodeList, ShardRecord};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::hash::Hash;

const LEADER_POSITION: usize = 0;
const SUCCESSOR_POSITION: usize = 1;

/// Balances the leaders of one worker's data `shards`, all of whose stores must be fit to lead.
///
/// A shard's first voter is the leader for which its followers were chosen, unless that replica has moved. If those
/// leaders are as even as the current ones, they return, so a failure leaves the region as it was.
pub(crate) fn balance_leaders(shards: &mut [(ShardClass, &mut ShardRecord)]) {
    let get_leader = |record: &ShardRecord| record.target[LEADER_POSITION];
    let get_initial_leader = |record: &ShardRecord| {
        record.voters.first().copied().filter(|node| record.target.contains(node)).unwrap_or(get_leader(record))
    };
    let compute_cost = |get_node: &dyn Fn(&ShardRecord) -> NodeId| {
        let leaders = shards.iter().map(|(class, record)| (*class, get_node(record)));
        (sum_squared_counts(leaders.clone()), sum_squared_counts(leaders.map(|(_, node)| node)))
    };
    let should_restore = compute_cost(&get_initial_leader) <= compute_cost(&get_leader);
    let mut generations = BTreeMap::<u32, Vec<&mut NodeList>>::new();
    for (class, record) in shards {
        if should_restore {
            let initial_leader = get_initial_leader(record);
            move_store(&mut record.target, initial_leader, LEADER_POSITION);
        }
        generations.entry(class.generation).or_default().push(&mut record.target);
    }
    generations.values_mut().for_each(|targets| balance_position(targets, LEADER_POSITION, |_, _, _| true));
}

/// Chooses the successors of `shards`, which one store leads, so that no follower succeeds to more than necessary.
pub(crate) fn assign_successors(shards: &mut [(ShardClass, &mut ShardRecord)]) {
    // The search also permutes the other followers, which must not change a record.
    let mut targets = Vec::from_iter(shards.iter().map(|(_, record)| record.target.clone()));
    let (mut store_counts, mut worker_counts) = (FxHashMap::<_, u32>::default(), FxHashMap::<_, u32>::default());
    for (target, (ShardClass { worker, .. }, _)) in targets.iter_mut().zip(shards.iter()) {
        let get_cost =
            |node: &NodeId| (worker_counts.get(&(*node, *worker)).copied(), store_counts.get(node).copied(), *node);
        let successor =
            target[SUCCESSOR_POSITION..].iter().copied().min_by_key(get_cost).expect("the target has a follower");
        move_store(target, successor, SUCCESSOR_POSITION);
        *store_counts.entry(successor).or_default() += 1;
        *worker_counts.entry((successor, *worker)).or_default() += 1;
    }
    // The first search keeps the shards of each worker apart. Few paths remain for the second.
    let max_worker_count = worker_counts.into_values().max().unwrap_or(0) as usize;
    balance_position(&mut Vec::from_iter(&mut targets), SUCCESSOR_POSITION, |targets, index, node| {
        let is_counted = |other: &usize| {
            shards[*other].0.worker == shards[index].0.worker && targets[*other][SUCCESSOR_POSITION] == node
        };
        (0..targets.len()).filter(is_counted).count() < max_worker_count
    });
    balance_position(&mut Vec::from_iter(&mut targets), SUCCESSOR_POSITION, |_, _, _| true);
    for ((_, record), target) in shards.iter_mut().zip(targets) {
        move_store(&mut record.target, target[SUCCESSOR_POSITION], SUCCESSOR_POSITION);
    }
}

fn move_store(target: &mut NodeList, node: NodeId, position: usize) {
    let index = target.iter().position(|other| *other == node).expect("the store is in the target");
    target.swap(position, index);
}

fn count_items<T: Hash + Eq>(items: impl Iterator<Item = T>) -> FxHashMap<T, u64> {
    let mut counts = FxHashMap::default();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}

fn sum_squared_counts<T: Hash + Eq>(items: impl Iterator<Item = T>) -> u64 {
    count_items(items).values().map(|count| count * count).sum()
}

/// Minimizes the most targets that have one store at `position`, by exchanges with later positions.
/// `is_allowed` receives `targets`, the index of one and the store that it would get.
fn balance_position(
    targets: &mut [&mut NodeList],
    position: usize,
    is_allowed: impl Fn(&[&mut NodeList], usize, NodeId) -> bool,
) {
    while let Some(path) = find_augmenting_path(targets, position, |index, node| is_allowed(targets, index, node)) {
        path.into_iter().for_each(|(index, node)| move_store(targets[index], node, position));
    }
}

/// Returns indexes of `targets`, each with a new store for `position`. Together they lower the count of a store with the
/// highest one, and raise that of a store with at least two less.
fn find_augmenting_path(
    targets: &[&mut NodeList],
    position: usize,
    is_allowed: impl Fn(usize, NodeId) -> bool,
) -> Option<Vec<(usize, NodeId)>> {
    let counts = count_items(targets.iter().map(|target| target[position]));
    let max_count = *counts.values().max().filter(|count| **count > 1)?;
    let get_count = |node: &NodeId| counts.get(node).copied().unwrap_or(0);
    // Each store that the search has reached, with the index of the target that would move to it.
    let mut sources = FxHashMap::<NodeId, usize>::default();
    loop {
        let reached_count = sources.len();
        for (index, target) in targets.iter().enumerate() {
            if get_count(&target[position]) < max_count && !sources.contains_key(&target[position]) {
                continue;
            }
            let mut candidates = NodeList::from_slice(&target[position + 1..]);
            candidates.sort_unstable();
            candidates
                .retain(|node| get_count(node) < max_count && !sources.contains_key(node) && is_allowed(index, *node));
            for node in candidates {
                sources.insert(node, index);
                if get_count(&node) + 1 < max_count {
                    let find_step = |node: NodeId| Some((*sources.get(&node)?, node));
                    let steps =
                        std::iter::successors(find_step(node), |(index, _)| find_step(targets[*index][position]));
                    return Some(steps.collect());
                }
            }
        }
        if sources.len() == reached_count {
            return None;
        }
    }
}
