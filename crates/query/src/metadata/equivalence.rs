//! Decides which of several indexes with one signature is in effect.
//!
//! A declared index can be equivalent to an own one. Both stay, so that the own one is unchanged when the declaration
//! ends. A *superseded* index is written and can be addressed by its name, but is not listed and deletes nothing.

use std::cmp::Reverse;

use hearthdb_document::UNLIMITED_TTL_SECONDS;

use super::{CollectionRecord, IndexRecord};

/// Returns the `indexes` that take precedence over the one at `position`. The order is the schema's TTL, an own TTL, the
/// schema's index and an own one. Within one owner, the shorter TTL precedes, and then the newer index.
fn iter_superseding_indexes(indexes: &[IndexRecord], position: usize) -> impl Iterator<Item = &IndexRecord> {
    let get_rank = move |position: usize| {
        let index = &indexes[position];
        (index.get_ttl_seconds().is_none(), !index.is_from_schema, index.get_lifetime(), Reverse(position))
    };
    let others = (0..indexes.len()).filter(move |other| {
        *other != position
            && indexes[*other].has_same_signature(&indexes[position])
            && get_rank(*other) < get_rank(position)
    });
    others.map(|other| &indexes[other])
}

pub(crate) fn is_superseded(indexes: &[IndexRecord], position: usize) -> bool {
    iter_superseding_indexes(indexes, position).next().is_some()
}

impl IndexRecord {
    /// Returns the TTL in seconds. Without one, it exceeds every TTL.
    pub fn get_lifetime(&self) -> i64 {
        self.get_ttl_seconds().unwrap_or(UNLIMITED_TTL_SECONDS + 1)
    }
}

impl CollectionRecord {
    /// Returns the record without the superseded TTL indexes that must never take effect again: an owner's second one, and
    /// an own one that the schema would have taken over. Adoptions under releases up to 0.4.0 left such indexes.
    pub fn remove_obsolete_ttls(&self) -> Self {
        let is_obsolete = |position, index: &IndexRecord| {
            index.get_ttl_seconds().is_some()
                && iter_superseding_indexes(&self.indexes, position).any(|other| {
                    other.is_from_schema == index.is_from_schema || other.get_lifetime() >= index.get_lifetime()
                })
        };
        let indexes = self.indexes.iter().enumerate().filter(|(position, index)| !is_obsolete(*position, index));
        Self { indexes: indexes.map(|(_, index)| index.clone()).collect(), ..self.clone() }
    }
}
