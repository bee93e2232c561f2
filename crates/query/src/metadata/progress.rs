//! The stored state of work that spans several commits: index builds, deletions after a drop, and statistics.
//!
//! It is part of the definitions, which every statement reads. A concurrent writer therefore conflicts with each step,
//! and always knows which keys the work has passed.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::IndexRecord;

/// The first key that has not been processed yet.
pub(crate) type Position = Bytes;
/// It is greater than every key.
pub(crate) const END_POSITION: &[u8] = &[0xFF];

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub index_builds: Vec<IndexBuild>,
    /// The dropped collections and indexes that still have rows. Their ids must not be reused.
    pub dropped_ids: Vec<(u16, Position)>,
    pub statistics: Option<StatisticsState>,
}

/// An index that writes maintain for the documents before `position`, and that no read or listing shows.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct IndexBuild {
    pub collection_id: u16,
    pub index: IndexRecord,
    pub position: Position,
    pub updated_at_ms: i64,
}

/// The stored statistics cover the rows before `position`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct StatisticsState {
    pub position: Position,
    pub started_at_ms: i64,
}
