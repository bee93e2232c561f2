//! The documents that the terms of a search select, and ways to choose the first few without fetching all of them.

use std::cmp::Ordering;
use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable};
use hearthdb_document::key_encoding::KeyBuffer;
use hearthdb_document::{Document, Result, Scope, TextIndex, TextSearch, measure_key_comparison};

use crate::index_entry::get_document_key;
use crate::keyspace::{KeyRange, Keyspace};
use crate::metadata::Collection;
use crate::planner::Plan;
use crate::text_index::{decode_score, encode_term};

/// A fetch in random order takes about as long as this many in the order of the keys, or as reading this many index entries.
const RANDOM_FETCH_COST: usize = 6;
/// Fetching more candidates, or merging their entries of several terms, takes longer than a worker's thread allows.
const MAX_INLINE_CANDIDATE_COUNT: usize = 500;
/// Only its control bytes are initialized, in less time than one lookup in the index takes.
const INITIAL_TABLE_CAPACITY: usize = 3000;
/// Marks a document with an excluded term. A score is positive.
const EXCLUDED_SCORE: f64 = f64::NEG_INFINITY;

/// With more terms, the best candidates are rarely known before nearly all entries are read.
const MAX_MERGED_TERM_COUNT: usize = 4;
/// Per term. Each round seeks in every layer of the storage, so later rounds are longer.
const MIN_ROUND_ENTRY_COUNT: usize = 160;

/// The unread entries of one term.
struct TermEntries {
    range: KeyRange,
    /// The length of the keys' common start.
    term_bytes: usize,
    /// No entry has a higher score. It is 0 once all are read.
    max_score: f64,
}

#[derive(Clone, Copy)]
struct Candidate {
    key_prefix: KeyPrefix,
    /// The document's key is this part of `Candidates::keys`.
    key_start: usize,
    key_end: usize,
    score: f64,
}

impl Candidate {
    #[inline]
    fn get_key<'a>(&self, keys: &'a [u8]) -> &'a [u8] {
        &keys[self.key_start..self.key_end]
    }
}

/// The first bytes of a document's key, padded with zeros. No key starts with another, so only longer keys can tie.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct KeyPrefix(u128);

impl KeyPrefix {
    const SIZE_BYTES: usize = size_of::<Self>();

    #[inline(always)]
    fn new(key: &[u8]) -> Self {
        let bytes = &key[..key.len().min(Self::SIZE_BYTES)];
        let padding_bits = 8 * (Self::SIZE_BYTES - bytes.len()) as u32;
        // Copying to an array would take a call, and then a load that waits for its stores.
        Self(match bytes.first_chunk().zip(bytes.last_chunk()) {
            Some((head, tail)) => {
                u128::from(u64::from_be_bytes(*head)) << 64 | u128::from(u64::from_be_bytes(*tail)) << padding_bits
            }
            None => {
                u128::from(bytes.iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte))).unbounded_shl(padding_bits)
            }
        })
    }
}

pub(super) struct Candidates<'a, 'k> {
    keyspace: &'a Keyspace<'k>,
    scope: &'a Scope<'a>,
    keys: Vec<u8>,
    items: Vec<Candidate>,
    /// Each candidate may need a fetch, or has the entries of more than two terms.
    has_expensive_items: bool,
    pub examined_key_count: usize,
    pub examined_document_count: usize,
}

/// Finds a candidate's index by its key. Clients choose the keys, so the hash is seeded. The table is never iterated.
struct CandidateTable {
    indexes: HashTable<usize>,
    hasher: DefaultHashBuilder,
}

impl CandidateTable {
    #[inline(always)]
    fn hash_key(hasher: &DefaultHashBuilder, key: &[u8], prefix: KeyPrefix) -> u64 {
        if key.len() <= KeyPrefix::SIZE_BYTES { hasher.hash_one(prefix) } else { hasher.hash_one(key) }
    }

    /// Returns the index of the candidate with `key`. If there is none, records `new_index` as that.
    #[inline(always)]
    fn find_index(&mut self, candidates: &Candidates<'_, '_>, key: &[u8], new_index: Option<usize>) -> Option<usize> {
        let (Candidates { items, keys, .. }, hasher, prefix) = (candidates, &self.hasher, KeyPrefix::new(key));
        let has_key = |&index: &usize| {
            items[index].key_prefix == prefix
                && (key.len() <= KeyPrefix::SIZE_BYTES || items[index].get_key(keys) == key)
        };
        let hash = Self::hash_key(hasher, key, prefix);
        let found_index = self.indexes.find(hash, has_key).copied();
        if let (None, Some(index)) = (found_index, new_index) {
            let rehash = |&index: &usize| Self::hash_key(hasher, items[index].get_key(keys), items[index].key_prefix);
            self.indexes.insert_unique(hash, index, rehash);
        }
        found_index
    }

    fn with_capacity(count: usize) -> Self {
        Self { indexes: HashTable::with_capacity(count), hasher: DefaultHashBuilder::default() }
    }
}

impl<'a, 'k> Candidates<'a, 'k> {
    fn new(keyspace: &'a Keyspace<'k>, has_expensive_items: bool, scope: &'a Scope<'a>) -> Self {
        let (keys, items) = (Vec::new(), Vec::new());
        Self { keyspace, scope, keys, items, has_expensive_items, examined_key_count: 0, examined_document_count: 0 }
    }

    /// Finds the candidates without the rows of the index, while those await their rebuild.
    pub fn score_documents(
        keyspace: &'a Keyspace<'k>,
        collection: &Collection<'_>,
        search: &TextSearch,
        definition: &TextIndex,
        scope: &'a Scope<'a>,
    ) -> Result<Self> {
        let mut candidates = Self::new(keyspace, true, scope);
        let index = collection.indexes.iter().find(|index| index.text.is_some());
        let (partial_filter, index_scope) =
            (index.and_then(|index| index.partial_filter.as_ref()), Scope::new(scope.environment, None, &[]));
        let mut range = KeyRange::from_prefix(collection.get_primary_index().prefix.clone());
        keyspace.visit_rows(&mut range, false, usize::MAX, |key, document| {
            let document = Document::new(&document);
            candidates.examined_document_count += 1;
            // A document outside the index may have a language that it does not support.
            if partial_filter.map_or(Ok(true), |filter| filter.matches_document(document, &index_scope))?
                && let Some(score) = search.compute_score(document, definition, scope.environment)?
            {
                scope.environment.retain_memory(3 * size_of::<Candidate>() + key.len())?;
                candidates.add_candidate(key, score);
            }
            Ok(true)
        })?;
        Ok(candidates)
    }

    #[inline(always)]
    fn add_candidate(&mut self, document_key: &[u8], score: f64) {
        let (key_prefix, key_start) = (KeyPrefix::new(document_key), self.keys.len());
        self.keys.extend_from_slice(document_key);
        self.items.push(Candidate { key_prefix, key_start, key_end: self.keys.len(), score });
    }

    /// Reads at least the `needed_count` candidates with the highest scores. `prefix` ends with the fields before the text.
    pub fn read(
        keyspace: &'a Keyspace<'k>,
        prefix: &[u8],
        search: &TextSearch,
        needed_count: usize,
        may_fetch_all: bool,
        scope: &'a Scope<'a>,
    ) -> Result<Self> {
        let mut candidates = Self::new(keyspace, may_fetch_all || search.terms.len() > 2, scope);
        let table = &mut (search.terms.len() + search.excluded_terms.len() > 1)
            .then(|| CandidateTable::with_capacity(INITIAL_TABLE_CAPACITY));
        let open_term = |term: &str| {
            let range = KeyRange::from_prefix(encode_term(prefix, term, scope)?);
            Ok(TermEntries { term_bytes: range.start.len(), range, max_score: f64::INFINITY })
        };
        for term in search.excluded_terms.iter().filter(|_| !search.terms.is_empty()) {
            candidates.read_entries(&mut open_term(term)?, usize::MAX, table, |candidate, _, _| {
                candidate.score = EXCLUDED_SCORE;
                true
            })?;
        }
        if (2..=MAX_MERGED_TERM_COUNT).contains(&search.terms.len()) && (1..usize::MAX).contains(&needed_count) {
            let mut terms = search.terms.iter().map(|term| open_term(term)).collect::<Result<Vec<_>>>()?;
            candidates.merge_terms(&mut terms, needed_count, table)?;
        } else {
            // The entries of one term are in the order of their scores.
            let max_count = if search.terms.len() == 1 { needed_count } else { usize::MAX };
            for term in &search.terms {
                candidates.read_entries(&mut open_term(term)?, max_count, table, |candidate, _, score| {
                    candidate.score += score;
                    candidate.score > 0.0
                })?;
            }
        }
        candidates.items.retain(|candidate| candidate.score > 0.0);
        Ok(candidates)
    }

    /// Passes the candidate of each entry to `visit`, with its index and the entry's score, until that has counted `max_count`.
    #[inline]
    fn read_entries(
        &mut self,
        term: &mut TermEntries,
        max_count: usize,
        table: &mut Option<CandidateTable>,
        mut visit: impl FnMut(&mut Candidate, usize, f64) -> bool,
    ) -> Result<()> {
        let (keyspace, environment) = (self.keyspace, self.scope.environment);
        let (mut count, initial_entry_count) = (0, self.examined_key_count);
        while count < max_count && term.max_score > 0.0 {
            // Batches grow if `visit` counts few entries.
            let batch_count = (max_count - count).max(self.examined_key_count - initial_entry_count);
            let (initial_item_count, initial_key_bytes, mut work_ns) = (self.items.len(), self.keys.len(), 0);
            let has_more_rows =
                keyspace.visit_entry_batch(&mut term.range, false, batch_count, |key, document_key| {
                    work_ns += 30 + document_key.len();
                    self.examined_key_count += 1;
                    let new_index = self.items.len();
                    let index = table
                        .as_mut()
                        .and_then(|table| table.find_index(self, document_key, Some(new_index)))
                        .unwrap_or(new_index);
                    if index == new_index {
                        self.add_candidate(document_key, 0.0);
                    }
                    term.max_score = decode_score(key, term.term_bytes);
                    count += usize::from(visit(&mut self.items[index], index, term.max_score));
                })?;
            let item_bytes = 3 * size_of::<Candidate>() * (self.items.len() - initial_item_count);
            environment.retain_memory(item_bytes + self.keys.len() - initial_key_bytes)?;
            environment.charge_work(work_ns)?;
            if self.has_expensive_items {
                self.prepare_expensive_work()?;
            }
            if !has_more_rows {
                term.max_score = 0.0;
            }
        }
        Ok(())
    }

    /// Reads `terms` in rounds, until no unread entry can change the best `count` candidates or their scores. Only a
    /// candidate whose score is then complete gets one.
    fn merge_terms(
        &mut self,
        terms: &mut [TermEntries],
        count: usize,
        table: &mut Option<CandidateTable>,
    ) -> Result<()> {
        let (mut term_scores, mut next_check_count) = (Vec::<[f64; MAX_MERGED_TERM_COUNT]>::new(), 0);
        loop {
            let round_entry_count = MIN_ROUND_ENTRY_COUNT.max(self.examined_key_count / (2 * terms.len()));
            for (term_index, term) in terms.iter_mut().enumerate().filter(|(_, term)| term.max_score > 0.0) {
                self.read_entries(term, round_entry_count, table, |_, index, score| {
                    if index >= term_scores.len() {
                        term_scores.resize(index + 1, Default::default());
                    }
                    term_scores[index][term_index] = score;
                    true
                })?;
            }
            let max_unread_score: f64 = terms.iter().map(|term| term.max_score).sum();
            if max_unread_score > 0.0 && self.examined_key_count < next_check_count {
                continue;
            }
            next_check_count = self.examined_key_count + self.examined_key_count / 2;
            self.scope.environment.charge_work(15 * term_scores.len())?;
            let (mut complete_scores, mut max_incomplete_score) = (Vec::new(), max_unread_score);
            for (candidate, scores) in self.items.iter_mut().zip(&term_scores).filter(|pair| pair.0.score >= 0.0) {
                let bounds =
                    scores.iter().zip(&*terms).map(|(&score, term)| if score > 0.0 { score } else { term.max_score });
                let (min_score, max_score) = (scores.iter().sum::<f64>(), bounds.sum::<f64>());
                if min_score == max_score {
                    candidate.score = min_score;
                    complete_scores.push(min_score);
                } else {
                    max_incomplete_score = max_incomplete_score.max(max_score);
                }
            }
            if max_unread_score == 0.0
                || complete_scores.iter().filter(|&&score| score > max_incomplete_score).count() >= count
            {
                return Ok(());
            }
        }
    }

    pub fn get_count(&self) -> usize {
        self.items.len()
    }

    /// Returns the keys and the scores in the reverse order.
    pub fn iter_reversed(&self) -> impl Iterator<Item = (KeyBuffer, f64)> {
        self.items.iter().rev().map(|candidate| (KeyBuffer::from_slice(candidate.get_key(&self.keys)), candidate.score))
    }

    /// Keeps the first `count` candidates in the order of their keys, or with `is_ranked` of their descending scores.
    pub fn sort_and_truncate(&mut self, is_ranked: bool, count: usize) -> Result<()> {
        self.sort_first_items(is_ranked, count).map(|()| self.items.truncate(count))
    }

    /// Like `sort_and_truncate`, but the other candidates follow in any order.
    fn sort_first_items(&mut self, is_ranked: bool, count: usize) -> Result<()> {
        let (keys, environment, count) = (&self.keys, self.scope.environment, count.min(self.items.len()));
        let compare = |left: &Candidate, right: &Candidate| {
            let ordering = if is_ranked { right.score.total_cmp(&left.score) } else { Ordering::Equal };
            let ordering = ordering.then(left.key_prefix.cmp(&right.key_prefix));
            ordering.then_with(|| left.get_key(keys).cmp(right.get_key(keys)))
        };
        let measure_comparison = |candidate: &Candidate| measure_key_comparison(candidate.get_key(keys));
        if count < self.items.len() {
            environment.charge_work(2 * self.items.iter().map(measure_comparison).sum::<usize>())?;
            self.items.select_nth_unstable_by(count, compare);
        }
        environment.sort_items(&mut self.items[..count], measure_comparison, compare)
    }

    /// Moves the statement to a query thread at once if there are many candidates, because it starts again there.
    pub fn prepare_expensive_work(&self) -> Result<()> {
        if self.items.len() > MAX_INLINE_CANDIDATE_COUNT {
            self.scope.environment.begin_blocking_call()
        } else {
            Ok(())
        }
    }

    pub fn reverse_order(&mut self) {
        self.items.reverse();
    }

    /// Keeps the first `count` candidates in the order of `plan`, which reads each document once from an index.
    /// Returns false, and changes nothing, if that would take longer than fetching all candidates.
    pub fn sort_by_index(&mut self, mut plan: Plan, count: usize) -> Result<bool> {
        if plan.is_collection_scan {
            self.sort_and_truncate(false, usize::MAX)?;
            if plan.is_reverse {
                self.items.reverse();
            }
            self.items.truncate(count);
            return Ok(true);
        }
        let (environment, mut table) = (self.scope.environment, CandidateTable::with_capacity(self.items.len()));
        for (index, candidate) in self.items.iter().enumerate() {
            environment.charge_work(30 + candidate.get_key(&self.keys).len())?;
            table.find_index(self, candidate.get_key(&self.keys), Some(index));
        }
        let (count, max_entry_count) = (count.min(self.items.len()), RANDOM_FETCH_COST / 2 * self.items.len());
        let (mut sorted, mut entry_count) = (Vec::new(), 0);
        while let Some(mut range) = plan.ranges.pop().filter(|_| sorted.len() < count && entry_count < max_entry_count)
        {
            let mut has_more_rows = true;
            while has_more_rows && sorted.len() < count && entry_count < max_entry_count {
                let (batch_count, mut work_ns) = ((count - sorted.len()).max(entry_count), 0);
                has_more_rows =
                    self.keyspace.visit_entry_batch(&mut range, plan.is_reverse, batch_count, |_, value| {
                        (work_ns, entry_count) = (work_ns + 30 + value.len(), entry_count + 1);
                        sorted.extend(
                            table.find_index(self, get_document_key(value), None).map(|index| self.items[index]),
                        );
                    })?;
                environment.charge_work(work_ns)?;
            }
        }
        sorted.truncate(count);
        self.examined_key_count += entry_count;
        let is_complete = sorted.len() == count;
        if is_complete {
            self.items = sorted;
        }
        Ok(is_complete)
    }

    /// Keeps the `count` candidates with the highest scores whose documents `is_match` accepts. It fetches them in the order of
    /// their scores, until matches prove so rare that fetching all others in the order of their keys is faster.
    pub fn select_best_matches(&mut self, count: usize, is_match: impl Fn(&[u8]) -> Result<bool>) -> Result<()> {
        let (keyspace, mut matches) = (self.keyspace, Vec::new());
        let test_candidate = |key: &[u8]| keyspace.get(key)?.map_or(Ok(false), |document| is_match(&document));
        let (mut fetch_count, ranked_count) = (0, (self.items.len() / RANDOM_FETCH_COST).max(16).min(self.items.len()));
        self.sort_first_items(true, ranked_count)?;
        while matches.len() < count && fetch_count < ranked_count {
            let expected_count = (count - matches.len()).saturating_mul(fetch_count + 1) / (matches.len() + 1);
            if expected_count > (self.items.len() - fetch_count) / RANDOM_FETCH_COST && fetch_count >= count.min(16) {
                break;
            }
            let candidate = self.items[fetch_count];
            matches.extend(test_candidate(candidate.get_key(&self.keys))?.then_some(candidate));
            fetch_count += 1;
        }
        self.examined_document_count = if matches.len() < count { self.items.len() } else { fetch_count };
        if matches.len() < count {
            self.items.drain(..fetch_count);
            self.sort_and_truncate(false, usize::MAX)?;
            for candidate in &self.items {
                matches.extend(test_candidate(candidate.get_key(&self.keys))?.then_some(*candidate));
            }
        }
        self.items = matches;
        self.sort_and_truncate(true, count)
    }
}
