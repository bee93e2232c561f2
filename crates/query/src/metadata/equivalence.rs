//! Decides which of several indexes with one signature stays. No command creates such indexes, but adoptions under
//! releases up to 0.4.0 did, and backups have them.

use hearthdb_document::UNLIMITED_TTL_SECONDS;

use super::{CollectionRecord, IndexRecord};

/// Returns whether another of `indexes` replaces the one at `position`. The schema's index replaces an own one, whose
/// TTL would otherwise override the declared one. Between indexes of one owner, the TTL that is in effect stays.
pub(crate) fn is_superseded(indexes: &[IndexRecord], position: usize) -> bool {
    let get_rank = |position: usize| (!indexes[position].is_from_schema, indexes[position].get_lifetime(), position);
    (0..indexes.len()).any(|other| {
        other != position
            && indexes[other].has_same_signature(&indexes[position])
            && get_rank(other) < get_rank(position)
    })
}

impl IndexRecord {
    /// Returns the TTL in seconds. Without one, it exceeds every TTL.
    pub fn get_lifetime(&self) -> i64 {
        self.get_ttl_seconds().unwrap_or(UNLIMITED_TTL_SECONDS + 1)
    }

    /// Lets this index outlast its declaration if the `replaced` one would have, unless either has a TTL.
    pub fn merge_owners(&mut self, replaced: &Self) {
        self.is_from_command |=
            replaced.is_from_command && self.get_ttl_seconds().or(replaced.get_ttl_seconds()).is_none();
    }
}

impl CollectionRecord {
    /// Returns the record without its superseded indexes.
    pub fn merge_equivalent_indexes(&self) -> Self {
        let positions = (0..self.indexes.len()).filter(|position| !is_superseded(&self.indexes, *position));
        let merge = |position: usize| {
            let mut index = self.indexes[position].clone();
            let equivalent = self.indexes.iter().filter(|other| other.has_same_signature(&self.indexes[position]));
            equivalent.for_each(|other| index.merge_owners(other));
            index
        };
        Self { indexes: positions.map(merge).collect(), ..self.clone() }
    }
}
