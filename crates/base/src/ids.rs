//! Identifiers that appear in messages and on disk.

use serde::{Deserialize, Serialize};
use std::fmt;

/// Identifies a node. It is derived from the node's name, so it survives the loss of the node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl NodeId {
    /// Returns the 64-bit FNV-1a hash of `name`, never zero. The function is part of the stored format.
    pub fn from_name(name: &str) -> Self {
        let hash = name
            .bytes()
            .fold(0xcbf2_9ce4_8422_2325, |hash, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3));
        Self(hash.max(1))
    }
}

/// One worker thread of one node: the source or destination of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address {
    pub node: NodeId,
    pub worker: u8,
}

/// Regions are numbered from 1, in order of creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RegionId(pub u16);

/// Identifies a Raft group. Every replica runs on worker thread `worker` of its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId {
    pub region: RegionId,
    /// Unique within the region. Data shards start at `FIRST_DATA_INDEX`.
    pub index: u32,
    pub worker: u8,
}

impl ShardId {
    /// The catalog's group, which belongs to no region.
    pub const CATALOG: Self = Self { region: RegionId(0), index: 0, worker: 0 };
    pub const FIRST_DATA_INDEX: u32 = 2;

    /// Returns the shard that holds `region`'s copy of the routes, users and schemas.
    pub const fn for_directory(region: RegionId) -> Self {
        Self { region, index: 0, worker: 0 }
    }

    /// Returns the shard that records which stores of `region` host which shards.
    pub const fn for_placement(region: RegionId) -> Self {
        Self { region, index: 1, worker: 0 }
    }

    pub const fn is_data(self) -> bool {
        self.index >= Self::FIRST_DATA_INDEX
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.region.0, self.index)
    }
}

/// Assigned by the catalog and never reused, even when a name is dropped and created again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DatabaseId(pub u64);
