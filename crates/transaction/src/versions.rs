//! Orders the commits of one database, and detects read-write conflicts between them.
//!
//! Commits are numbered in the order of their proposal. A `Pin` marks the state after one of them. Replaced values
//! stay in the storage snapshots that can see them; this module keeps only the keys.
//!
//! # Invariants
//! - Every key written after the oldest live pin is in `history`, in `large_commits` or in an unindexed commit of
//!   `pending`.
//! - `history` has one entry per key, so its size does not depend on how often a key is written.
//! - Commits are indexed only on demand: a database with one transaction at a time never touches `history`.
//! - No method takes time in proportion to `history` or to a large commit, which is never indexed or copied.
//! - No commit is added while `is_backlogged`, so `pending_writes` is small, and a pending large commit is the last.

use crate::read_set::ReadSet;
use crate::resources::Charge;
use crate::work_meter::{TimeLimitExceeded, WorkMeter};
use crate::write_set::{MAX_INLINE_DROP_COUNT, WriteSet, compute_write_bytes, to_bounds};
use bytes::Bytes;
use hearthdb_base::cpu_cache::prefetch_memory;
use hearthdb_protocol::service::{PrefetchStep, ProposalId};
use smallvec::SmallVec;
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

const MIN_PRUNE_THRESHOLD: usize = 64;
/// The entries of `history` that one call of `prune_history` visits.
const PRUNE_STEP_COUNT: usize = 2048;
/// Further commits wait while writes with this much memory, or about 14,000 small rows, are being replicated.
const MAX_PENDING_BYTES: usize = 2 << 20;
/// An estimate of the memory that a history entry and the replaced version occupy besides key and value.
const VERSION_OVERHEAD_BYTES: usize = 96;
const RANGE_LOOKUP_NS: u64 = 100;
const HISTORY_ENTRY_NS: u64 = 10;

/// The pinned sequence numbers in ascending order, each with its number of pins.
type PinCounts = Rc<RefCell<SmallVec<[(u64, usize); 2]>>>;

/// Keeps the history that validates reads of the state after the commit with this sequence number.
pub(crate) struct Pin {
    sequence: u64,
    pin_counts: PinCounts,
}

impl Pin {
    fn new(sequence: u64, pin_counts: &PinCounts) -> Self {
        let mut counts = pin_counts.borrow_mut();
        match counts.binary_search_by_key(&sequence, |(sequence, _)| *sequence) {
            Ok(index) => counts[index].1 += 1,
            Err(index) => counts.insert(index, (sequence, 1)),
        }
        Self { sequence, pin_counts: pin_counts.clone() }
    }
}

impl Clone for Pin {
    fn clone(&self) -> Self {
        Self::new(self.sequence, &self.pin_counts)
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let mut counts = self.pin_counts.borrow_mut();
        let index = counts.partition_point(|(sequence, _)| *sequence < self.sequence);
        counts[index].1 -= 1;
        if counts[index].1 == 0 {
            counts.remove(index);
        }
    }
}

/// A write to `key`, inside the range `start..end` that a transaction read earlier.
pub(crate) struct Conflict {
    pub key: Bytes,
    /// The position of the range in the read set.
    pub read_index: usize,
    pub start: Vec<u8>,
    pub end: Vec<u8>,
}

/// How far the validation of one read set has come. A further commit makes it start again.
#[derive(Default)]
pub(crate) struct ValidationPosition {
    last_sequence: u64,
    read_index: usize,
    /// The last visited key of `history` in the range at `read_index`.
    key: Option<Bytes>,
}

struct PendingCommit {
    proposal: ProposalId,
    /// Empty for a large commit.
    writes: WriteSet,
}

struct LastWrite {
    sequence: u64,
    /// Estimates the replaced version from the size of the new one.
    version_bytes: usize,
}

pub(crate) struct Versions {
    applied_sequence: u64,
    pending: VecDeque<PendingCommit>,
    pending_bytes: usize,
    /// The length of the prefix of `pending` that is in `history` and `pending_writes`.
    indexed_count: usize,
    /// Allocated on demand.
    pending_writes: Option<Arc<WriteSet>>,
    history: BTreeMap<Bytes, LastWrite>,
    /// With their sequence numbers, in ascending order. Each counts toward `memory` once it is applied.
    large_commits: VecDeque<(u64, Arc<WriteSet>)>,
    pin_counts: PinCounts,
    prune_threshold: usize,
    /// The oldest pinned sequence number at the start of the latest pass over `history`.
    pruned_sequence: u64,
    /// Where an unfinished pass continues.
    prune_position: Option<Bytes>,
    memory: Charge,
}

fn compute_large_version_bytes(writes: &WriteSet) -> usize {
    writes.get_size_bytes() + writes.get_row_count() * VERSION_OVERHEAD_BYTES
}

impl Versions {
    pub fn new(memory: Charge) -> Self {
        Self {
            applied_sequence: 0,
            pending: VecDeque::new(),
            pending_bytes: 0,
            indexed_count: 0,
            pending_writes: None,
            history: BTreeMap::new(),
            large_commits: VecDeque::new(),
            pin_counts: PinCounts::default(),
            prune_threshold: MIN_PRUNE_THRESHOLD,
            pruned_sequence: 0,
            prune_position: None,
            memory,
        }
    }

    pub fn has_pending_commits(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Returns whether the next commit must wait until earlier ones are applied.
    pub fn is_backlogged(&self) -> bool {
        self.pending_bytes >= MAX_PENDING_BYTES || self.get_pending_large_writes().is_some()
    }

    pub fn get_version_bytes(&self) -> usize {
        self.memory.get_amount()
    }

    pub fn prefetch_pins(&self) {
        prefetch_memory(&*self.pin_counts);
    }

    pub fn prefetch_oldest_commit(&self, step: PrefetchStep) {
        match (self.pending.front(), step) {
            (Some(commit), PrefetchStep::Second) => {
                prefetch_memory(commit);
                self.prefetch_pins();
            }
            (Some(commit), PrefetchStep::Third) => commit.writes.prefetch_entries(),
            _ => {}
        }
    }

    pub fn pin_applied_state(&self) -> Pin {
        Pin::new(self.applied_sequence, &self.pin_counts)
    }

    pub fn pin_newest_state(&self) -> Pin {
        Pin::new(self.get_last_sequence(), &self.pin_counts)
    }

    /// Returns the writes that turn the applied state into the newest state, except for a large commit.
    pub fn get_pending_writes(&mut self) -> Option<Arc<WriteSet>> {
        self.index_pending_commits();
        self.pending_writes.as_ref().filter(|_| self.has_pending_commits()).cloned()
    }

    pub fn get_pending_large_writes(&self) -> Option<&Arc<WriteSet>> {
        self.large_commits.back().filter(|(sequence, _)| *sequence > self.applied_sequence).map(|(_, writes)| writes)
    }

    pub fn has_commits_after(&self, pin: &Pin) -> bool {
        self.get_last_sequence() > pin.sequence
    }

    /// Returns the first read, from `first_read_index` on, that a commit after `pin` has overwritten. After
    /// `TimeLimitExceeded`, a call with the same `position` continues, and each call advances it.
    pub fn find_conflict(
        &mut self,
        reads: &ReadSet,
        first_read_index: usize,
        pin: &Pin,
        position: &mut ValidationPosition,
        meter: &WorkMeter,
    ) -> Result<Option<Conflict>, TimeLimitExceeded> {
        if !self.has_commits_after(pin) {
            return Ok(None);
        }
        self.index_pending_commits();
        let last_sequence = self.get_last_sequence();
        if position.last_sequence != last_sequence {
            *position = ValidationPosition { last_sequence, read_index: first_read_index, key: None };
        }
        let first_large_index = self.large_commits.partition_point(|(sequence, _)| *sequence <= pin.sequence);
        for (read_index, (start, end)) in reads.iter().enumerate().skip(position.read_index) {
            let bounds = to_bounds(start, end);
            let key = self.find_overwritten_key(bounds, pin, &mut position.key, meter)?;
            let mut large_commits = self.large_commits.range(first_large_index..);
            let lookup_count = 1 + large_commits.len() as u64;
            let key = key.or_else(|| large_commits.find_map(|(_, writes)| Some(writes.iter_range(bounds).next()?.0)));
            if let Some(key) = key {
                *position = ValidationPosition::default();
                return Ok(Some(Conflict { key: key.clone(), read_index, start: start.to_vec(), end: end.to_vec() }));
            }
            (position.read_index, position.key) = (read_index + 1, None);
            meter.charge_work_ns(lookup_count * RANGE_LOOKUP_NS)?;
        }
        Ok(None)
    }

    fn find_overwritten_key(
        &self,
        (start, end): (Bound<&[u8]>, Bound<&[u8]>),
        pin: &Pin,
        last_visited_key: &mut Option<Bytes>,
        meter: &WorkMeter,
    ) -> Result<Option<&Bytes>, TimeLimitExceeded> {
        let resume_key = last_visited_key.take();
        for (key, write) in self.history.range::<[u8], _>((resume_key.as_deref().map_or(start, Bound::Excluded), end)) {
            if write.sequence > pin.sequence {
                return Ok(Some(key));
            }
            meter.charge_work_ns(HISTORY_ENTRY_NS).inspect_err(|_| *last_visited_key = Some(key.clone()))?;
        }
        Ok(None)
    }

    pub fn add_commit(&mut self, proposal: ProposalId, writes: WriteSet) {
        assert!(self.get_pending_large_writes().is_none(), "a commit follows a large commit that is not applied");
        self.pending_bytes += writes.get_memory_bytes();
        self.pending.push_back(PendingCommit { proposal, writes });
    }

    pub fn add_large_commit(&mut self, proposal: ProposalId, writes: Arc<WriteSet>) {
        self.add_commit(proposal, WriteSet::default());
        self.large_commits.push_back((self.get_last_sequence(), writes));
    }

    pub fn handle_applied(&mut self, applied_proposal: ProposalId) {
        let has_pins = !self.pin_counts.borrow().is_empty();
        while let Some(commit) = self.pending.pop_front_if(|commit| commit.proposal <= applied_proposal) {
            self.applied_sequence += 1;
            self.pending_bytes -= commit.writes.get_memory_bytes();
            if let Some((_, writes)) = self.large_commits.back().filter(|(last, _)| *last == self.applied_sequence) {
                self.memory.set_amount(self.memory.get_amount() + compute_large_version_bytes(writes));
            }
            if self.indexed_count > 0 {
                self.indexed_count -= 1;
                for (key, _) in commit.writes.iter() {
                    if self.history[key].sequence == self.applied_sequence {
                        Arc::make_mut(self.pending_writes.get_or_insert_default()).remove(key);
                    }
                }
            } else if has_pins {
                record_writes(&mut self.history, &mut self.memory, &commit.writes, self.applied_sequence);
            }
        }
        if (!has_pins && self.pending.is_empty()) || self.history.len() > self.prune_threshold {
            self.prune_history();
        } else if !self.large_commits.is_empty() {
            self.prune_large_commits();
        }
    }

    /// Returns whether `prune_history` has left a pass unfinished.
    pub fn is_pruning(&self) -> bool {
        self.prune_position.is_some()
    }

    /// Forgets writes that no live pin precedes, in one step of a pass over `history`.
    pub fn prune_history(&mut self) {
        self.prune_large_commits();
        let oldest_sequence = self.get_oldest_sequence();
        if oldest_sequence == self.get_last_sequence() {
            return self.clear_history();
        }
        let start = self.prune_position.take();
        let is_pass_needed = start.is_some() || oldest_sequence != self.pruned_sequence;
        if start.is_none() {
            self.pruned_sequence = oldest_sequence;
        }
        if is_pass_needed {
            let start = start.map_or(Bound::Unbounded, Bound::Included);
            let end = self.history.range((start.clone(), Bound::Unbounded)).nth(PRUNE_STEP_COUNT);
            self.prune_position = end.map(|(key, _)| key.clone());
            let step = (start, self.prune_position.clone().map_or(Bound::Unbounded, Bound::Excluded));
            let removed = self.history.extract_if(step, |_, write| write.sequence <= oldest_sequence);
            let removed_bytes: usize = removed.map(|(_, write)| write.version_bytes).sum();
            self.memory.set_amount(self.memory.get_amount() - removed_bytes);
        }
        if !self.is_pruning() {
            self.prune_threshold = MIN_PRUNE_THRESHOLD + 2 * self.history.len();
        }
    }

    fn prune_large_commits(&mut self) {
        let oldest_sequence = self.get_oldest_sequence();
        while let Some((_, writes)) = self.large_commits.pop_front_if(|(sequence, _)| *sequence <= oldest_sequence) {
            self.memory.set_amount(self.memory.get_amount() - compute_large_version_bytes(&writes));
        }
    }

    fn clear_history(&mut self) {
        if self.history.len() > MAX_INLINE_DROP_COUNT {
            hearthdb_base::drop_in_background(std::mem::take(&mut self.history));
        }
        self.history.clear();
        self.memory.set_amount(0);
        (self.prune_position, self.prune_threshold) = (None, MIN_PRUNE_THRESHOLD);
    }

    /// Returns the oldest state that a snapshot has, or that a new one would get.
    fn get_oldest_sequence(&self) -> u64 {
        self.pin_counts.borrow().first().map_or(u64::MAX, |(sequence, _)| *sequence).min(self.applied_sequence)
    }

    fn get_last_sequence(&self) -> u64 {
        self.applied_sequence + self.pending.len() as u64
    }

    fn index_pending_commits(&mut self) {
        while let Some(commit) = self.pending.get(self.indexed_count) {
            self.indexed_count += 1;
            let sequence = self.applied_sequence + self.indexed_count as u64;
            record_writes(&mut self.history, &mut self.memory, &commit.writes, sequence);
            Arc::make_mut(self.pending_writes.get_or_insert_default()).insert_all(&commit.writes);
        }
    }
}

impl Drop for Versions {
    fn drop(&mut self) {
        self.clear_history();
    }
}

fn record_writes(history: &mut BTreeMap<Bytes, LastWrite>, memory: &mut Charge, writes: &WriteSet, sequence: u64) {
    for (key, value) in writes.iter() {
        let version_bytes = compute_write_bytes(key, value.as_ref()) + VERSION_OVERHEAD_BYTES;
        let replaced = history.insert(key.clone(), LastWrite { sequence, version_bytes });
        memory.set_amount(memory.get_amount() + version_bytes - replaced.map_or(0, |write| write.version_bytes));
    }
}
