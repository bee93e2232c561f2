//! Majorities of regions, on which revocations and their proofs intersect.

use hearthdb_base::RegionId;
use hearthdb_protocol::service::LeaderContext;
use hearthdb_protocol::topology::{RegionDescriptor, Topology};

/// Returns the highest value that a majority of `regions` has reached. The first region breaks a tie.
pub fn find_majority_value<T: Ord + Copy>(
    regions: &[RegionDescriptor],
    get_value: impl Fn(RegionId) -> T,
) -> Option<T> {
    let values = || regions.iter().map(|region| get_value(region.id));
    let is_reached = |candidate: &T| {
        let region_count = values().filter(|value| value >= candidate).count();
        2 * region_count + usize::from(values().next() >= Some(*candidate)) > regions.len()
    };
    values().filter(is_reached).max()
}

/// Returns whether a node should replace `current`. The configuration of a new region's nodes lists that region
/// before the catalog does, and they must not forget it while they replay older versions.
pub fn should_adopt_topology(current: &Topology, candidate: &Topology) -> bool {
    candidate.version > current.version && candidate.regions.len() >= current.regions.len()
}

/// Returns the term of the last quorum override of the context's shard, or 0.
pub fn get_last_override_term(context: &dyn LeaderContext) -> u64 {
    context.list_quorum_overrides().last().map_or(0, |quorum_override| quorum_override.term)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_majority(region_count: u16, members: u32) -> bool {
        let regions: Vec<_> = (1..=region_count)
            .map(|id| RegionDescriptor { id: RegionId(id), name: id.to_string(), stores: Vec::new() })
            .collect();
        find_majority_value(&regions, |region| members >> (region.0 - 1) & 1) == Some(1)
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
