//! The keys on which a transaction needs priority, by the way in which it uses them.

use crate::state::read_set::ReadSet;
use crate::state::write_set::{WriteSet, to_bounds};
use hearthdb_document::{Document, Value};
use hearthdb_query::{METADATA_KEY, STATISTICS_KEYS};

/// More written keys are represented by the range from the first to the last.
const MAX_LISTED_WRITE_COUNT: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StatementKind {
    /// A later statement may write what it has read.
    Query,
    Write,
    /// Its reply is the same after any number of such updates, so repair hides their conflicts.
    CommutativeUpdate,
}

/// Returns whether `update` selects one document by its `_id`, and changes it whatever its contents.
fn is_commutative_update(update: Value<'_>) -> Option<bool> {
    let update = update.as_document()?;
    let (filter, operators) = (update.get("q").as_document()?, update.get("u").as_document()?);
    let is_operator = |id: Document<'_>| id.get_first_name().starts_with(b"$");
    let selects_id = filter.get_first_name() == b"_id"
        && filter.iter().all(|(name, id)| name == b"_id" && !id.as_document().is_some_and(is_operator));
    // With `$slice`, an array can end as it was.
    let grows_array =
        |operand: Value<'_>| operand.as_document().is_none_or(|operand| operand.get("$slice").is_missing());
    let pushes_element = operators.get("$push").as_document().is_some_and(|paths| paths.iter_values().any(grows_array));
    Some(selects_id && (pushes_element || !operators.get("$inc").is_missing()))
}

impl StatementKind {
    pub fn from_statement(command: &[u8], reply: &[u8]) -> Self {
        let command = Document::new(command);
        match command.get_first_name() {
            b"update" => {
                let updates = command.get("updates").as_array().unwrap_or_default();
                let modified_count = Document::new(reply).get("nModified").as_integer();
                let is_commutative = updates.iter().all(|(_, update)| is_commutative_update(update) == Some(true))
                    && modified_count == Some(updates.iter().count() as i64);
                if is_commutative { Self::CommutativeUpdate } else { Self::Write }
            }
            b"insert" | b"delete" | b"findAndModify" | b"findandmodify" => Self::Write,
            _ => Self::Query,
        }
    }
}

/// Every member is a result of `ReadSet::merge_ranges`.
#[derive(Clone, Default)]
pub(crate) struct AccessSet {
    /// A write to one of these can change a reply that the client has seen.
    reads: ReadSet,
    /// The part of `reads` that queries have read.
    queried: ReadSet,
    /// What commutative updates have read. Of the writes to these, only a deletion changes a reply.
    shared: ReadSet,
    writes: ReadSet,
}

impl AccessSet {
    pub fn from_writes(writes: &WriteSet) -> Self {
        let mut access_set = Self::default();
        access_set.set_writes(writes);
        access_set
    }

    /// Omits the definitions of the collections, which every statement reads, and whose changes repair hides.
    pub fn add_reads<'a>(&mut self, kind: StatementKind, ranges: impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone) {
        let ranges = ranges.filter(|(_, end)| *end > STATISTICS_KEYS.end);
        if kind == StatementKind::Query {
            self.queried.merge_with(ranges.clone());
        }
        let reads = if kind == StatementKind::CommutativeUpdate { &mut self.shared } else { &mut self.reads };
        reads.merge_with(ranges);
    }

    /// For a transaction that cannot be repaired, so that any write to what it has read makes it fail.
    pub fn protect_all_reads(&mut self) {
        self.reads.add_key(METADATA_KEY);
        self.reads.merge_with(std::mem::take(&mut self.shared).iter());
    }

    pub fn set_writes(&mut self, writes: &WriteSet) {
        let (mut keys, mut set) = (writes.iter().map(|(key, _)| key), ReadSet::default());
        if writes.get_row_count() <= MAX_LISTED_WRITE_COUNT {
            keys.for_each(|key| set.add_key(key));
        } else if let (Some(first), Some(last)) = (keys.next(), keys.next_back()) {
            set.add_range(first, last, true);
        }
        self.writes = set.merge_ranges();
    }

    pub fn get_reads(&self) -> &ReadSet {
        &self.reads
    }

    pub fn get_size_bytes(&self) -> usize {
        [&self.reads, &self.queried, &self.shared, &self.writes].map(ReadSet::get_size_bytes).iter().sum()
    }

    pub fn is_overwritten_by(&self, other: &Self) -> bool {
        self.reads.overlaps_reads(&other.writes)
    }

    /// Two transactions that have queried one key conflict too. Otherwise both could have acknowledged writes before
    /// they write that key, and one would then fail when an object mapper can no longer run it again.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.is_overwritten_by(other) || other.is_overwritten_by(self) || self.queried.overlaps_reads(&other.queried)
    }

    /// Returns whether `other` writes, and so may delete, a document of this one's commutative updates.
    pub fn shares_written_key(&self, other: &Self) -> bool {
        self.shared.overlaps_reads(&other.writes)
    }

    /// Returns whether a commit of `writes` could change a reply.
    pub fn is_invalidated_by(&self, writes: &WriteSet) -> bool {
        let has_deletion = |(start, end)| writes.iter_range(to_bounds(start, end)).any(|(_, value)| value.is_none());
        self.reads.overlaps_writes(writes) || self.shared.iter().any(has_deletion)
    }

    /// Returns whether the transaction writes a key of `start..end`, or may do so next.
    pub fn uses_range(&self, start: &[u8], end: &[u8]) -> bool {
        self.writes.overlaps_range(start, end) || self.queried.overlaps_range(start, end)
    }

    pub fn overwrites_reads(&self, merged_reads: &ReadSet) -> bool {
        self.writes.overlaps_reads(merged_reads)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bson::{doc, rawdoc};

    #[test]
    fn take_only_unconditional_changes_of_one_document_for_commutative() {
        let increment = doc! {"$inc": {"count": 1}};
        for (filter, update, modified_count, expected) in [
            (doc! {"_id": 1}, increment.clone(), 1, StatementKind::CommutativeUpdate),
            (doc! {"_id": {"day": 1}}, doc! {"$set": {"a": 1}, "$push": {"b": 1}}, 1, StatementKind::CommutativeUpdate),
            (doc! {"_id": 1}, increment.clone(), 0, StatementKind::Write),
            (doc! {"_id": 1, "count": {"$lt": 9}}, increment.clone(), 1, StatementKind::Write),
            (doc! {"_id": {"$gt": 1}}, increment.clone(), 1, StatementKind::Write),
            (doc! {}, increment, 1, StatementKind::Write),
            (doc! {"_id": 1}, doc! {"$push": {"b": {"$each": [1], "$slice": 3}}}, 1, StatementKind::Write),
            (doc! {"_id": 1}, doc! {"$max": {"count": 1}}, 1, StatementKind::Write),
        ] {
            let command = doc! {"update": "habits", "updates": [{"q": filter, "u": update}]};
            let reply = rawdoc! {"nModified": modified_count};
            assert_eq!(
                StatementKind::from_statement(&command.to_vec().unwrap(), reply.as_bytes()),
                expected,
                "{command}"
            );
        }
    }
}
