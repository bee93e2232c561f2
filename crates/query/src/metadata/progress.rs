//! The stored state of work that spans several commits: index builds, deletions after a drop, and statistics.
//!
//! It is part of the definitions, which every statement reads. A writer therefore knows which keys the work has passed, and
//! conflicts with a concurrent step that passes one of its own.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{CollectionRecord, Definitions, IndexRecord};
use crate::keyspace::{ID_RANGE, KeyRange, encode_prefix};
use crate::statistics::CountedRows;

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

/// What a change of the definitions means for a transaction that has read the previous ones.
pub enum ProgressEffect {
    /// Its statements are still valid.
    None,
    /// They are valid, but the statistics have since counted rows that it writes, so it must add its changes to those.
    CountedWrites(CountedRows),
    Conflict,
}

/// A transaction stays valid if the encoded definitions differ only by the growth of the statistics, by other progress that
/// has passed none of its rows, or by new indexes of collections that it does not write.
/// `has_write` tells whether it writes a key in `start..end`.
pub fn classify_progress(
    previous: &[u8],
    current: &[u8],
    may_report_indexes: bool,
    has_write: impl Fn(&[u8], &[u8]) -> bool,
) -> ProgressEffect {
    let (Ok(previous), Ok(current)) = (Definitions::decode(previous), Definitions::decode(current)) else {
        return ProgressEffect::Conflict;
    };
    let has_write_between = |positions: [&[u8]; 2], start: &[u8], end: &[u8]| {
        has_write(positions[0].min(positions[1]).max(start), positions[0].max(positions[1]).min(end))
    };
    let states = [&previous.progress, &current.progress];
    let affects_writes = |build: &IndexBuild| {
        let is_same = |other: &&IndexBuild| (other.collection_id, &other.index) == (build.collection_id, &build.index);
        let positions =
            states.map(|state| state.index_builds.iter().find(is_same).map_or(&[][..], |build| &build.position));
        let documents = KeyRange::from_prefix(encode_prefix(build.collection_id));
        has_write_between(positions, &documents.start, documents.end.as_deref().unwrap_or(END_POSITION))
    };
    let counted_positions = states.map(|state| state.statistics.as_ref().map_or(&[][..], |state| &state.position));
    let is_equivalent = |(previous, current): (&CollectionRecord, &CollectionRecord)| {
        let has_only_new_indexes = || {
            let mut record = current.clone();
            record.indexes.truncate(previous.indexes.len());
            record == *previous
        };
        let documents = KeyRange::from_prefix(encode_prefix(previous.id));
        previous == current
            || (!may_report_indexes
                && has_only_new_indexes()
                && !has_write(&documents.start, documents.end.as_deref().unwrap_or(END_POSITION)))
    };
    let is_valid = previous.history_state == current.history_state
        && previous.collections.len() == current.collections.len()
        && previous.collections.iter().zip(&current.collections).all(is_equivalent)
        && !states.iter().flat_map(|state| &state.index_builds).any(affects_writes);
    let first_key = encode_prefix(ID_RANGE.start);
    if is_valid && !has_write_between(counted_positions, &first_key, END_POSITION) {
        return ProgressEffect::None;
    }
    let start_times_ms = states.map(|state| state.statistics.as_ref().map(|state| state.started_at_ms));
    let has_grown = counted_positions[0] < counted_positions[1]
        && (start_times_ms[0].is_none() || start_times_ms[0] == start_times_ms[1]);
    if !is_valid || !has_grown {
        return ProgressEffect::Conflict;
    }
    ProgressEffect::CountedWrites(CountedRows {
        keys: Bytes::copy_from_slice(counted_positions[0].max(&first_key))
            ..Bytes::copy_from_slice(counted_positions[1]),
        collection_ids: current.collections.iter().map(|record| record.id).collect(),
    })
}
