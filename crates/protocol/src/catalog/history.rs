//! Histories: what distinguishes the catalog's changes from those that it has lost.
//!
//! Each leader of the catalog starts a history, whose number a majority of the directories has promised to no other.
//! A position in a feed has a meaning only together with its history, and every identifier that the leader allocates
//! starts with the number. So nothing repeats, even if the catalog's own disks go back in time.
//!
//! Another cluster uses the same numbers, so each history also has a random nonce.

use super::{Feed, FeedSequences, HistoryTag, PerFeed};
use hearthdb_base::DatabaseId;
use serde::{Deserialize, Serialize};

/// An identifier is a history's number followed by a counter of this many bits.
const COUNTER_BITS: u32 = 40;
/// A copy that has missed more histories than this cannot be shown to agree with the catalog, and is loaded again.
const MAX_RETAINED_STARTS: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStart {
    pub number: u64,
    /// The changes up to these are those of the earlier histories.
    pub sequences: FeedSequences,
    /// Random, or 0 if the history was stored in format version 1.
    pub nonce: u64,
}

impl HistoryStart {
    /// The counters of database ids start at a random value, so a request of another cluster names no database of this one.
    fn get_database_counter_base(&self) -> u64 {
        self.nonce % (1 << (COUNTER_BITS - 1))
    }
}

/// The default is history 0, which holds the data of releases without histories.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    pub start: HistoryStart,
    /// The histories that this one continues, oldest first.
    pub earlier_starts: Vec<HistoryStart>,
}

/// Returns the number of the history that allocated `id`, and its counter.
pub fn split_id(id: u64) -> (u64, u64) {
    (id >> COUNTER_BITS, id & ((1 << COUNTER_BITS) - 1))
}

impl History {
    pub fn get_number(&self) -> u64 {
        self.start.number
    }

    /// Returns the identifier with `counter`. It is above every identifier of a history with a lower number.
    pub fn build_id(&self, counter: u64) -> u64 {
        let number = self.start.number;
        // The highest bit stays clear, because replies show some identifiers as signed integers.
        assert!(
            counter >> COUNTER_BITS == 0 && number >> (63 - COUNTER_BITS) == 0,
            "id overflow: number={number} counter={counter}"
        );
        number << COUNTER_BITS | counter
    }

    /// Returns the id of the database whose route is the change `names_sequence` of the names feed.
    pub fn build_database_id(&self, names_sequence: u64) -> DatabaseId {
        DatabaseId(self.build_id(self.start.get_database_counter_base() + names_sequence - self.start.sequences.names))
    }

    /// Returns a position of the names feed that includes the creation of `database`. It is exact for the ids of
    /// `build_database_id`, and this history's start for all others.
    pub fn get_creation_sequence(&self, database: DatabaseId) -> u64 {
        let (number, counter) = split_id(database.0);
        let offset =
            counter.checked_sub(self.start.get_database_counter_base()).filter(|_| number == self.start.number);
        self.start.sequences.names + offset.unwrap_or(0)
    }

    pub fn build_successor(&self, start: HistoryStart) -> Self {
        assert!(start.number > self.start.number, "{start:?} does not follow {:?}", self.start);
        let skipped_count = (self.earlier_starts.len() + 1).saturating_sub(MAX_RETAINED_STARTS);
        Self { start, earlier_starts: self.iterate_starts().skip(skipped_count).collect() }
    }

    /// Returns up to where both histories have the same changes, or `None` if they retain no common ancestor.
    pub fn find_common_prefix(&self, other: &Self) -> Option<FeedSequences> {
        let is_shared = |start: &HistoryStart| other.iterate_starts().any(|other| other == *start);
        let ancestor = self.iterate_starts().rfind(is_shared)?;
        let (own_end, other_end) = (self.find_end(ancestor.number), other.find_end(ancestor.number));
        Some(PerFeed::from_fn(|feed| own_end[feed].min(other_end[feed])))
    }

    /// Returns whether `tag` belongs to another cluster: the oldest number that both have used has different nonces.
    pub fn conflicts_with(&self, tag: &HistoryTag) -> bool {
        let find_nonce = |number| match &tag.history {
            Some(other) => other.find_start(number).map(|start| start.nonce),
            None => (number == tag.number).then_some(tag.nonce),
        };
        let mut starts = self.iterate_starts().filter(|start| start.number > 0);
        starts.find_map(|start| Some(find_nonce(start.number)? != start.nonce)).unwrap_or(false)
    }

    /// Returns whether this history has every change that a copy at `sequences` of `other` has.
    pub fn continues(&self, other: &Self, sequences: FeedSequences) -> bool {
        let prefix = self.find_common_prefix(other).unwrap_or_default();
        Feed::ALL.into_iter().all(|feed| sequences[feed] <= prefix[feed])
    }

    /// Returns whether this history has the creation of `database`. Histories that are older than the retained ones
    /// count as complete.
    pub fn has_created_database(&self, database: DatabaseId) -> bool {
        let (number, counter) = split_id(database.0);
        match self.find_start(number) {
            Some(start) => counter
                .checked_sub(start.get_database_counter_base())
                .is_some_and(|offset| start.sequences.names + offset <= self.find_end(number).names),
            None => self.iterate_starts().all(|start| start.number > number),
        }
    }

    /// Returns up to where this history has the changes of its ancestor `number`.
    fn find_end(&self, number: u64) -> FeedSequences {
        let later_starts = || self.iterate_starts().filter(|start| start.number > number);
        PerFeed::from_fn(|feed| later_starts().map(|start| start.sequences[feed]).min().unwrap_or(u64::MAX))
    }

    fn find_start(&self, number: u64) -> Option<HistoryStart> {
        self.iterate_starts().find(|start| start.number == number)
    }

    pub fn iterate_starts(&self) -> impl DoubleEndedIterator<Item = HistoryStart> {
        self.earlier_starts.iter().copied().chain([self.start])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_sequences(sequence: u64) -> FeedSequences {
        PerFeed::from_fn(|_| sequence)
    }

    fn build_history(starts: impl IntoIterator<Item = (u64, u64)>) -> History {
        starts.into_iter().fold(History::default(), |history, (number, sequence)| {
            history.build_successor(HistoryStart { number, sequences: build_sequences(sequence), nonce: 0 })
        })
    }

    #[test]
    fn a_copy_is_continued_only_up_to_the_earliest_fork() {
        let history = build_history([(1, 0), (2, 20), (5, 15), (6, 40)]);
        for (other, expected_prefix) in [
            (build_history([]), 0),
            (build_history([(1, 0)]), 15),
            (build_history([(1, 0), (3, 12)]), 12),
            (build_history([(1, 0), (2, 20), (5, 15)]), 40),
        ] {
            assert!(history.continues(&other, build_sequences(expected_prefix)));
            assert!(!history.continues(&other, build_sequences(expected_prefix + 1)));
        }
        let lost_changes = [(1, 15), (1, 16), (3, 1), (5, 25), (5, 26), (6, 1000), (7, 1)];
        let results = lost_changes
            .map(|(number, offset)| !history.has_created_database(DatabaseId(number << COUNTER_BITS | offset)));
        assert_eq!(results, [false, true, true, false, true, false, true]);
    }

    #[test]
    fn only_an_empty_copy_is_continued_without_a_common_ancestor() {
        let history = build_history((1..100).map(|number| (number, number)));
        assert_eq!(history.earlier_starts.len(), MAX_RETAINED_STARTS);
        assert!(history.continues(&build_history([(1, 1)]), build_sequences(0)));
        assert!(!history.continues(&build_history([(1, 1)]), build_sequences(1)));
    }
}
