//! Majorities of regions, on which revocations and their proofs intersect.

use hearthdb_base::RegionId;
use hearthdb_protocol::service::LeaderContext;
use hearthdb_protocol::topology::{RegionDescriptor, Topology};

/// Returns the highest value that a majority of the regions has reached, both with and without a leaving region.
pub fn find_majority_value<T: Ord + Copy>(topology: &Topology, get_value: impl Fn(RegionId) -> T) -> Option<T> {
    let value = find_majority_among(topology.regions.iter(), &get_value);
    let Some(leaving_region) = topology.leaving_region else { return value };
    value.min(find_majority_among(topology.regions.iter().filter(|region| region.id != leaving_region), get_value))
}

/// Returns the highest value that a majority of `regions` has reached. The first region breaks a tie.
pub fn find_majority_among<'a, T: Ord + Copy>(
    regions: impl Iterator<Item = &'a RegionDescriptor> + Clone,
    get_value: impl Fn(RegionId) -> T,
) -> Option<T> {
    let values = || regions.clone().map(|region| get_value(region.id));
    let is_reached = |candidate: &T| {
        let region_count = values().filter(|value| value >= candidate).count();
        2 * region_count + usize::from(values().next() >= Some(*candidate)) > regions.clone().count()
    };
    values().filter(is_reached).max()
}

/// Returns whether a node should replace `current`. The configuration of a new region's nodes lists that region
/// before the catalog does, and they must not discard it while they replay older versions.
pub fn should_adopt_topology(current: &Topology, candidate: &Topology) -> bool {
    candidate.version > current.version && candidate.count_region_ids() >= current.count_region_ids()
}

/// Returns the term of the last quorum override of the context's shard, or 0.
pub fn get_last_override_term(context: &dyn LeaderContext) -> u64 {
    context.list_quorum_overrides().last().map_or(0, |quorum_override| quorum_override.term)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_topology(region_count: u16) -> Topology {
        let regions = (1..=region_count)
            .map(|id| RegionDescriptor { id: RegionId(id), name: id.to_string(), stores: Vec::new() })
            .collect();
        Topology { regions, ..Topology::default() }
    }

    fn has_majority(topology: &Topology, members: u32) -> bool {
        find_majority_value(topology, |region| members >> (region.0 - 1) & 1) == Some(1)
    }

    fn is_majority(region_count: u16, members: u32) -> bool {
        has_majority(&build_topology(region_count), members)
    }

    #[test]
    fn a_majority_during_a_removal_intersects_every_one_before_and_after_it() {
        for (region_count, id) in (2..=6).flat_map(|count| (1..=count).map(move |id| (count, RegionId(id)))) {
            let (before, mut after) = (build_topology(region_count), build_topology(region_count));
            let during = Topology { leaving_region: Some(id), ..before.clone() };
            after.remove_region(id);
            for members in (0..1 << region_count).filter(|members| has_majority(&during, *members)) {
                assert!(!has_majority(&before, !members) && !has_majority(&after, !members), "{during:?} {members:b}");
            }
        }
    }

    #[test]
    fn exactly_one_side_of_every_partition_is_a_majority() {
        for region_count in 1..=8 {
            let all_members = (1 << region_count) - 1;
            for members in 0..=all_members {
                assert_ne!(is_majority(region_count, members), is_majority(region_count, all_members ^ members));
            }
        }
        assert!(is_majority(2, 0b01));
        assert!(is_majority(3, 0b110));
    }
}
