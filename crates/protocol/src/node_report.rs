//! What each process tells its peers about itself. Every release must read these types as the previous one wrote them.

use crate::topology::NodeRole;
use hearthdb_base::cluster_version::{ClusterVersion, VersionRange};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeVersions {
    pub supported: VersionRange,
    /// The highest version that an operator is known to have finalized. Only this spreads to other nodes, so a binary with a
    /// higher `supported.min` cannot finalize an upgrade by joining.
    pub finalized: Option<ClusterVersion>,
}

impl NodeVersions {
    pub fn get_active_version(self) -> ClusterVersion {
        self.finalized.map_or(self.supported.min, |finalized| finalized.max(self.supported.min))
    }

    /// Returns whether both nodes have one active version, which both support, once each knows the other's `finalized`.
    pub fn is_compatible_with(self, other: Self) -> bool {
        let finalized = self.finalized.max(other.finalized);
        let [version, other_version] = [self, other].map(|node| Self { finalized, ..node }.get_active_version());
        version == other_version && version <= self.supported.max.min(other.supported.max)
    }
}

/// Both are Unix times in seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateExpiry {
    pub expiry_time: i64,
    /// The certificate should have been replaced by then.
    pub warning_time: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    pub name: String,
    pub role: NodeRole,
    pub region: String,
    /// What `hearthdb --version` prints.
    pub release: String,
    pub versions: NodeVersions,
    /// The earliest times of the node's certificates and their authority. `None` without TLS.
    pub certificate: Option<CertificateExpiry>,
}

/// The nodes that the leader of a shard knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeListing {
    /// Those of the leader and of every node that is connected to it.
    pub reports: Vec<NodeReport>,
    /// The names of the catalog nodes, or of the region's stores that are not decommissioned.
    pub members: Vec<String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_versions((min, max, finalized): (u16, u16, Option<u16>)) -> NodeVersions {
        let supported = VersionRange { min: ClusterVersion(min), max: ClusterVersion(max) };
        NodeVersions { supported, finalized: finalized.map(ClusterVersion) }
    }

    #[test]
    fn connect_only_nodes_with_one_active_version() {
        for (first, second, expected) in [
            ((4, 4, None), (4, 5, None), true),
            ((4, 5, None), (4, 5, Some(5)), true),
            ((4, 4, None), (4, 5, Some(5)), false),
            // The next release joins only after the finalization of this one.
            ((4, 5, None), (5, 6, None), false),
            ((4, 5, Some(5)), (5, 6, None), true),
            ((4, 5, None), (5, 6, Some(5)), true),
            ((5, 6, Some(4)), (5, 6, None), true),
            ((4, 4, None), (6, 7, None), false),
        ] {
            let (first, second) = (build_versions(first), build_versions(second));
            assert_eq!(
                [first.is_compatible_with(second), second.is_compatible_with(first)],
                [expected; 2],
                "{first:?} {second:?}"
            );
        }
    }
}
