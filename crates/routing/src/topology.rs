//! Decides which topology a node follows.
//!
//! A configuration numbers the regions by their order, so it can be wrong. Only the catalog assigns region ids, and
//! every topology above version 0 comes from it.
//!
//! # Invariants
//! - The id of the node's own region never changes, because its shards and their data are named by that id.
//! - Once the node follows a topology from the catalog, no region's id changes, except that of a last region whose
//!   addition the catalog has lost. It adds no region before a majority of the directories holds the previous one.

use hearthdb_base::RegionId;
use hearthdb_protocol::catalog::split_id;
use hearthdb_protocol::topology::{REMOVED_REGION_REASON, Topology};

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum TopologyDecision {
    Ignore,
    Adopt,
    /// Adopt it, and discard the regions of the configuration, which gives some of them the wrong id.
    Replace,
    /// The node's configuration is wrong about its own region.
    Fail(String),
}

pub(crate) fn classify_topology(
    current: &Topology,
    own_region: Option<RegionId>,
    candidate: &Topology,
) -> TopologyDecision {
    if candidate.version == 0 {
        return TopologyDecision::Ignore;
    }
    if !candidate.conflicts_with(current) {
        if let Some(own) = candidate.removed_regions.iter().find(|region| Some(region.id) == own_region) {
            return TopologyDecision::Fail(format!("region {:?} {REMOVED_REGION_REASON}", own.name));
        }
        // The configuration of a new region's nodes lists that region before the catalog does.
        let lacks_region = |region: RegionId| candidate.get_region(region).is_none();
        let is_complete = !own_region.is_some_and(lacks_region)
            && (current.version == 0 || candidate.count_region_ids() >= current.count_region_ids());
        return if is_complete && candidate.version > current.version {
            TopologyDecision::Adopt
        } else {
            TopologyDecision::Ignore
        };
    }
    let order = format_region_order(candidate);
    if current.version > 0 && !has_lost_last_region(current, candidate) {
        let expected = format_region_order(current);
        tracing::error!(order, expected, "ignoring a topology whose regions have other ids than this cluster's");
        return TopologyDecision::Ignore;
    }
    match own_region.and_then(|id| current.get_region(id)) {
        Some(own) if current.version > 0 && candidate.find_conflicting_region(own).is_some() => {
            TopologyDecision::Fail(format!(
                "the catalog has lost the addition of region {:?}, and its regions are now [{order}]; add the region \
                 again after those, with empty data directories",
                own.name
            ))
        }
        Some(own) if candidate.find_conflicting_region(own).is_some() => TopologyDecision::Fail(format!(
            "the configuration lists region {:?} at position {} of `regions`, but the cluster's regions are [{order}]; \
             list them in that order",
            own.name, own.id.0
        )),
        // The catalog has not added the node's region yet, so its id cannot be checked.
        Some(own) if candidate.get_region(own.id).is_none() => TopologyDecision::Fail(format!(
            "`regions` must begin with the cluster's regions, in the order [{order}], followed by region {:?}",
            own.name
        )),
        _ => {
            let previous_order = format_region_order(current);
            tracing::warn!(
                order,
                previous_order,
                "`regions` in the configuration differs from the cluster's regions, which apply"
            );
            TopologyDecision::Replace
        }
    }
}

/// Returns whether `candidate` is from a later history, and contradicts only the region that `current` added last.
fn has_lost_last_region(current: &Topology, candidate: &Topology) -> bool {
    let earlier_regions = &current.regions[..current.regions.len().saturating_sub(1)];
    split_id(candidate.version).0 > split_id(current.version).0
        && !earlier_regions.is_empty()
        && earlier_regions.iter().all(|region| candidate.find_conflicting_region(region).is_none())
}

fn format_region_order(topology: &Topology) -> String {
    topology.list_names_by_id().join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;
    use hearthdb_protocol::topology::RegionDescriptor;

    /// Each character of `names` is a region.
    fn build_topology(version: u64, names: &str) -> Topology {
        let regions = (1..).zip(names.chars());
        let regions =
            regions.map(|(id, name)| RegionDescriptor { id: RegionId(id), name: name.into(), stores: vec![] });
        Topology { version, regions: regions.collect(), ..Topology::default() }
    }

    fn classify_configuration(names: &str, own_name: &str) -> TopologyDecision {
        let configured = build_topology(0, names);
        classify_topology(&configured, configured.find_region(own_name).map(|own| own.id), &build_topology(7, "abc"))
    }

    #[test]
    fn fail_if_the_own_region_is_reordered_renamed_or_shifted() {
        for (names, own_name) in [("bac", "a"), ("axc", "x"), ("axbc", "b"), ("ac", "c"), ("abd", "d"), ("bacd", "d")] {
            let decision = classify_configuration(names, own_name);
            assert!(
                matches!(&decision, TopologyDecision::Fail(reason) if reason.contains("[a, b, c]")),
                "{decision:?}"
            );
        }
    }

    #[test]
    fn follow_the_catalog_if_only_other_regions_differ() {
        for (names, own_name) in [("acb", "a"), ("axbc", "a"), ("xb", "b"), ("cba", "none")] {
            assert_eq!(classify_configuration(names, own_name), TopologyDecision::Replace, "names={names}");
        }
        assert_eq!(classify_configuration("ab", "a"), TopologyDecision::Adopt);
        assert_eq!(classify_configuration("abcd", "a"), TopologyDecision::Adopt);
        assert_eq!(classify_configuration("abcd", "d"), TopologyDecision::Ignore);
    }

    #[test]
    fn remove_a_region_whose_addition_the_catalog_has_lost() {
        let (current, later_version) = (build_topology(1 << 40 | 7, "abx"), 2 << 40 | 1);
        let classify_candidate = |version, names, own_id| {
            classify_topology(&current, Some(RegionId(own_id)), &build_topology(version, names))
        };
        for names in ["aby", "abyx"] {
            assert_eq!(classify_candidate(later_version, names, 1), TopologyDecision::Replace);
            let decision = classify_candidate(later_version, names, 3);
            assert!(matches!(&decision, TopologyDecision::Fail(reason) if reason.contains("lost")), "{decision:?}");
        }
        for (version, names) in [(current.version + 1, "aby"), (7, "aby"), (later_version, "bay")] {
            assert_eq!(classify_candidate(version, names, 1), TopologyDecision::Ignore, "names={names}");
        }
    }

    #[test]
    fn keep_the_region_ids_of_the_catalog() {
        for candidate in [build_topology(9, "bac"), build_topology(0, "abcd"), build_topology(7, "abc")] {
            assert_eq!(classify_topology(&build_topology(7, "abc"), None, &candidate), TopologyDecision::Ignore);
        }
    }
}
