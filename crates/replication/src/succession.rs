//! Spreads the groups that this worker leads over its peers, in case it fails.
//!
//! If two groups of a failed worker elected the same peer while another peer got none, that peer's thread would be
//! overloaded just when the region has the least capacity. Followers do not know each other's groups, so the leader names
//! the one that campaigns first. The choice affects only the order of the campaigns, never who may win.

use crate::group::Groups;
use crate::host::Host;
use std::cmp::Reverse;
use std::collections::BTreeMap;

pub fn assign_successors(host: &Host, groups: &mut Groups) {
    let mut led_groups = Vec::from_iter(groups.values_mut().filter(|group| group.get_serving_term().is_some()));
    // The system shards have the lowest indexes and little load, so they come last.
    led_groups.sort_unstable_by_key(|group| Reverse(group.shard));
    let mut assigned_counts = BTreeMap::new();
    for group in led_groups {
        let successor = group.list_possible_successors(host).min_by_key(|node| assigned_counts.get(node).copied());
        successor.into_iter().for_each(|node| *assigned_counts.entry(node).or_insert(0_u32) += 1);
        group.preferred_successor = successor;
    }
}
