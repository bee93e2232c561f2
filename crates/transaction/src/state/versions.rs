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
//! - No method takes time in proportion to `history` or to a large commit, which is indexed in steps and never copied.
//! - No commit is added while `is_backlogged`, so `pending_writes` is small, and a pending large commit is the last.

mod pins;

pub(crate) use pins::Pin;

use super::read_set::ReadSet;
use super::write_set::{MAX_INLINE_DROP_COUNT, WriteSet, compute_write_bytes, to_bounds};
use crate::resources::{Account, Charge};
use crate::work_meter::{TimeLimitExceeded, WorkMeter};
use bytes::Bytes;
use hearthdb_base::cpu_cache::prefetch_memory;
use hearthdb_protocol::service::{PrefetchStep, ProposalId};
use pins::Pins;
use std::collections::{BTreeMap, VecDeque};
use std::ops::{Bound, Range};
use std::rc::Rc;
use std::sync::Arc;

const MIN_PRUNE_THRESHOLD: usize = 64;
/// The entries of `history` that one call of `prune_history` visits.
const PRUNE_STEP_COUNT: usize = 2048;
/// The rows of a large commit that one call of `prune_history` adds to `history`.
const LARGE_INDEX_STEP_COUNT: usize = 1024;
/// Further commits wait while writes with this much memory, or about 14,000 small rows, are being replicated.
const MAX_PENDING_BYTES: usize = 2 << 20;
/// An estimate of the memory that a history entry and the replaced version occupy besides key and value.
const VERSION_OVERHEAD_BYTES: usize = 96;
const RANGE_LOOKUP_NS: u64 = 100;
const HISTORY_ENTRY_NS: u64 = 10;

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
    /// The value of `Versions::indexed_large_sequence` for which `key` is valid.
    indexed_large_sequence: u64,
}

struct PendingCommit {
    proposal: ProposalId,
    /// Empty for a large commit.
    writes: WriteSet,
    /// Until the commit is applied, new snapshots can see them.
    replaced_versions: Vec<ReplacedVersion>,
}

/// The sequence numbers of the states that have a version, and its size in bytes.
type ReplacedVersion = (Range<u64>, usize);

#[derive(Clone, Copy, Default)]
struct LastWrite {
    sequence: u64,
    version_bytes: usize,
    /// The size of the version that the oldest pin sees. `Pins` accounts for those between the two.
    oldest_version_bytes: usize,
}

impl LastWrite {
    /// The size of a small replaced value is unknown, so that of the newest one stands for it.
    fn get_charged_bytes(&self) -> usize {
        self.version_bytes.max(self.oldest_version_bytes)
    }
}

pub(crate) struct Versions {
    applied_sequence: u64,
    pending: VecDeque<PendingCommit>,
    pending_bytes: usize,
    /// Zero after a large commit.
    last_commit_bytes: usize,
    /// The length of the prefix of `pending` that is in `history` and `pending_writes`.
    indexed_count: usize,
    /// Allocated on demand.
    pending_writes: Option<Arc<WriteSet>>,
    history: BTreeMap<Bytes, LastWrite>,
    history_key_bytes: usize,
    /// With their sequence numbers, in ascending order. Each counts toward `memory` once it is applied.
    large_commits: VecDeque<(u64, Arc<WriteSet>)>,
    /// The last key of the first of `large_commits` that is also in `history`.
    large_index_position: Option<Bytes>,
    /// That of the latest large commit that has moved to `history`.
    indexed_large_sequence: u64,
    pins: Pins,
    prune_threshold: usize,
    /// The oldest pinned sequence number at the start of the latest pass over `history`.
    pruned_sequence: u64,
    /// Where an unfinished pass continues.
    prune_position: Option<Bytes>,
    memory: Charge,
    /// The oldest state at `exempt_stored_values`, and the part of `memory` that is exempt.
    exemption: Option<(u64, Charge)>,
}

fn compute_large_version_bytes(writes: &WriteSet) -> usize {
    writes.get_size_bytes().max(writes.get_replaced_total_bytes()) + writes.get_row_count() * VERSION_OVERHEAD_BYTES
}

impl Versions {
    pub fn new(account: &Rc<Account>) -> Self {
        Self {
            applied_sequence: 0,
            pending: VecDeque::new(),
            pending_bytes: 0,
            last_commit_bytes: 0,
            indexed_count: 0,
            pending_writes: None,
            history: BTreeMap::new(),
            history_key_bytes: 0,
            large_commits: VecDeque::new(),
            large_index_position: None,
            indexed_large_sequence: 0,
            pins: Pins::new(account.add_charge(0)),
            prune_threshold: MIN_PRUNE_THRESHOLD,
            pruned_sequence: 0,
            prune_position: None,
            memory: account.add_charge(0),
            exemption: None,
        }
    }

    pub fn has_pending_commits(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn get_pending_commit_count(&self) -> usize {
        self.pending.len()
    }

    pub fn get_last_commit_bytes(&self) -> usize {
        self.last_commit_bytes
    }

    /// Returns whether the next commit must wait until earlier ones are applied.
    pub fn is_backlogged(&self) -> bool {
        self.pending_bytes >= MAX_PENDING_BYTES || self.get_pending_large_writes().is_some()
    }

    pub fn get_version_bytes(&self) -> usize {
        self.memory.get_amount() + self.pins.get_version_bytes()
    }

    /// Returns the part of `get_version_bytes` that is charged to individual snapshots.
    pub fn get_pinned_bytes(&self) -> usize {
        self.pins.get_version_bytes()
    }

    /// Returns the part of `get_version_bytes` that counts toward the totals of the worker and the store.
    pub fn get_counted_bytes(&self) -> usize {
        self.get_version_bytes() - self.exemption.as_ref().map_or(0, |(_, exempt)| exempt.get_amount())
    }

    /// For an oldest state that only running statements have. Ending later snapshots would release nothing of `history`,
    /// whose values lie in storage. So `account` receives their size, until the history of that state is pruned.
    pub fn exempt_stored_values(&mut self, account: &Rc<Account>) {
        self.exemption = Some((self.get_oldest_sequence(), account.add_charge(0)));
        self.update_exemption();
    }

    /// For an oldest state that a transaction or a cursor has.
    pub fn end_exemption(&mut self) {
        let oldest_sequence = self.get_oldest_sequence();
        self.exemption.take_if(|(sequence, _)| *sequence == oldest_sequence);
    }

    /// Must follow each change of `memory`.
    fn update_exemption(&mut self) {
        let Some((_, exempt)) = &mut self.exemption else { return };
        let large_commits = self.large_commits.iter().filter(|(sequence, _)| *sequence <= self.applied_sequence);
        let large_bytes: usize = large_commits.map(|(_, writes)| compute_large_version_bytes(writes)).sum();
        let entry_bytes = self.history_key_bytes + self.history.len() * VERSION_OVERHEAD_BYTES;
        exempt.set_amount(self.memory.get_amount().saturating_sub(large_bytes + entry_bytes));
    }

    pub fn prefetch_pins(&self) {
        self.pins.prefetch_states();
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
        self.pins.create_pin(self.applied_sequence)
    }

    pub fn pin_newest_state(&self) -> Pin {
        self.pins.create_pin(self.get_last_sequence())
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
            *position = ValidationPosition { last_sequence, read_index: first_read_index, ..Default::default() };
        }
        if position.indexed_large_sequence != self.indexed_large_sequence {
            (position.key, position.indexed_large_sequence) = (None, self.indexed_large_sequence);
        }
        let first_large_index = self.large_commits.partition_point(|(sequence, _)| *sequence <= pin.sequence);
        for (read_index, (start, end)) in reads.iter().enumerate().skip(position.read_index) {
            let bounds = to_bounds(start, end);
            let key = self.find_overwritten_key(bounds, (reads, pin), &mut position.key, meter)?;
            let mut large_commits = self.large_commits.range(first_large_index..);
            let lookup_count = 1 + large_commits.len() as u64;
            let key = key.or_else(|| {
                large_commits.find_map(|(_, writes)| {
                    writes.iter_range(bounds).map(|(key, _)| key).find(|key| Some(&key[..]) != reads.revalidated_key)
                })
            });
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
        (reads, pin): (&ReadSet, &Pin),
        last_visited_key: &mut Option<Bytes>,
        meter: &WorkMeter,
    ) -> Result<Option<&Bytes>, TimeLimitExceeded> {
        let resume_key = last_visited_key.take();
        for (key, write) in self.history.range::<[u8], _>((resume_key.as_deref().map_or(start, Bound::Excluded), end)) {
            if write.sequence > pin.sequence && Some(&key[..]) != reads.revalidated_key {
                return Ok(Some(key));
            }
            meter.charge_work_ns(HISTORY_ENTRY_NS).inspect_err(|_| *last_visited_key = Some(key.clone()))?;
        }
        Ok(None)
    }

    pub fn add_commit(&mut self, proposal: ProposalId, writes: WriteSet) {
        assert!(self.get_pending_large_writes().is_none(), "a commit follows a large commit that is not applied");
        debug_assert!(!self.is_backlogged(), "a commit is added to a backlog: pending_bytes={}", self.pending_bytes);
        debug_assert!(
            self.pending.back().is_none_or(|last| last.proposal <= proposal),
            "a commit has an earlier proposal than its predecessor: proposal={proposal:?}"
        );
        self.last_commit_bytes = writes.get_memory_bytes();
        self.pending_bytes += self.last_commit_bytes;
        self.pending.push_back(PendingCommit { proposal, writes, replaced_versions: Vec::new() });
    }

    pub fn add_large_commit(&mut self, proposal: ProposalId, writes: Arc<WriteSet>) {
        self.add_commit(proposal, WriteSet::default());
        self.large_commits.push_back((self.get_last_sequence(), writes));
    }

    pub fn handle_applied(&mut self, applied_proposal: ProposalId) {
        let has_pins = self.pins.get_oldest_sequence().is_some();
        while let Some(mut commit) = self.pending.pop_front_if(|commit| commit.proposal <= applied_proposal) {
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
                commit.replaced_versions =
                    self.record_writes(&commit.writes, commit.writes.iter(), self.applied_sequence);
            }
            self.charge_versions(commit.replaced_versions);
        }
        if (!has_pins && self.pending.is_empty()) || self.history.len() > self.prune_threshold {
            self.prune_history();
        } else if !self.large_commits.is_empty() {
            self.prune_large_commits();
        }
        self.update_exemption();
    }

    /// Returns whether `prune_history` has left a pass unfinished.
    pub fn is_pruning(&self) -> bool {
        self.prune_position.is_some() || self.has_redundant_large_commits()
    }

    /// Discards writes that no live pin precedes, in one step of a pass over `history`.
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
            let removed = removed.inspect(|(key, _)| self.history_key_bytes -= key.len());
            let removed_bytes: usize = removed.map(|(_, write)| write.get_charged_bytes()).sum();
            self.memory.set_amount(self.memory.get_amount() - removed_bytes);
        }
        if self.prune_position.is_none() {
            self.prune_threshold = MIN_PRUNE_THRESHOLD + 2 * self.history.len();
            self.exemption.take_if(|(sequence, _)| *sequence < self.pruned_sequence);
        }
        self.update_exemption();
    }

    fn prune_large_commits(&mut self) {
        let oldest_sequence = self.get_oldest_sequence();
        while let Some((_, writes)) = self.large_commits.pop_front_if(|(sequence, _)| *sequence <= oldest_sequence) {
            self.memory.set_amount(self.memory.get_amount() - compute_large_version_bytes(&writes));
            self.large_index_position = None;
        }
        if self.has_redundant_large_commits() {
            self.index_large_commit();
        }
    }

    /// Returns whether an applied large commit may repeat keys of `history` or of another large commit.
    fn has_redundant_large_commits(&self) -> bool {
        let index = if self.history.is_empty() { 1 } else { 0 };
        self.large_commits.get(index).is_some_and(|(sequence, _)| *sequence <= self.applied_sequence)
    }

    /// Runs one step of moving the first large commit to `history`.
    fn index_large_commit(&mut self) {
        let ((sequence, writes), start) = (self.large_commits[0].clone(), self.large_index_position.take());
        let rows = writes.iter_range((start.as_deref().map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        self.large_index_position = rows.clone().nth(LARGE_INDEX_STEP_COUNT - 1).map(|(key, _)| key.clone());
        let replaced_versions = self.record_writes(&writes, rows.take(LARGE_INDEX_STEP_COUNT), sequence);
        self.charge_versions(replaced_versions);
        if self.large_index_position.is_none() {
            self.large_commits.pop_front();
            self.indexed_large_sequence = sequence;
            self.memory.set_amount(self.memory.get_amount() - compute_large_version_bytes(&writes));
        }
    }

    /// Adds `rows` of `writes` to `history`. Returns the versions that are now neither a key's oldest nor its newest.
    fn record_writes<'a>(
        &mut self,
        writes: &WriteSet,
        rows: impl Iterator<Item = (&'a Bytes, &'a Option<Bytes>)>,
        sequence: u64,
    ) -> Vec<ReplacedVersion> {
        let (oldest_sequence, mut replaced_versions) = (self.get_oldest_sequence(), Vec::new());
        for (key, value) in rows {
            let version_bytes = compute_write_bytes(key, value.as_ref()) + VERSION_OVERHEAD_BYTES;
            let write = LastWrite { sequence, version_bytes, oldest_version_bytes: writes.get_replaced_bytes(key) };
            let entry = self.history.entry(key.clone()).or_default();
            let previous_bytes = entry.get_charged_bytes();
            self.history_key_bytes += if previous_bytes == 0 { key.len() } else { 0 };
            // A large commit can be indexed after later commits.
            let (older, mut newer) = if entry.sequence < sequence { (*entry, write) } else { (write, *entry) };
            if older.sequence > oldest_sequence {
                newer.oldest_version_bytes = older.oldest_version_bytes;
                replaced_versions.push((older.sequence..newer.sequence, older.version_bytes));
            }
            *entry = newer;
            self.memory.set_amount(self.memory.get_amount() + newer.get_charged_bytes() - previous_bytes);
        }
        replaced_versions
    }

    fn charge_versions(&self, versions: Vec<ReplacedVersion>) {
        versions.into_iter().for_each(|(visible_in, size_bytes)| self.pins.charge_version(visible_in, size_bytes));
    }

    fn clear_history(&mut self) {
        if self.history.len() > MAX_INLINE_DROP_COUNT {
            hearthdb_base::drop_in_background(std::mem::take(&mut self.history));
        }
        self.history.clear();
        self.memory.set_amount(0);
        (self.history_key_bytes, self.exemption) = (0, None);
        (self.prune_position, self.prune_threshold) = (None, MIN_PRUNE_THRESHOLD);
    }

    /// Returns the oldest state that a snapshot has, or that a new one would get.
    fn get_oldest_sequence(&self) -> u64 {
        self.pins.get_oldest_sequence().unwrap_or(u64::MAX).min(self.applied_sequence)
    }

    fn get_last_sequence(&self) -> u64 {
        self.applied_sequence + self.pending.len() as u64
    }

    fn index_pending_commits(&mut self) {
        while let Some(commit) = self.pending.get_mut(self.indexed_count) {
            let (writes, sequence) =
                (std::mem::take(&mut commit.writes), self.applied_sequence + self.indexed_count as u64 + 1);
            let replaced_versions = self.record_writes(&writes, writes.iter(), sequence);
            Arc::make_mut(self.pending_writes.get_or_insert_default()).insert_all(&writes);
            let commit = &mut self.pending[self.indexed_count];
            (commit.writes, commit.replaced_versions) = (writes, replaced_versions);
            self.indexed_count += 1;
            self.update_exemption();
        }
    }
}

impl Drop for Versions {
    fn drop(&mut self) {
        self.clear_history();
    }
}
