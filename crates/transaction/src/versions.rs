//! Orders the commits of one database, and detects read-write conflicts between them.
//!
//! Commits are numbered in the order of their proposal. A `Pin` marks the state after one of them. Replaced values
//! stay in the storage snapshots that can see them; this module keeps only the keys.
//!
//! # Invariants
//! - Every key written after the oldest live pin is in `history` or in an unindexed commit of `pending`.
//! - `history` has one entry per key, so its size does not depend on how often a key is written.
//! - Commits are indexed only on demand: a database with one transaction at a time never touches `history`.

use crate::read_set::ReadSet;
use crate::resources::Charge;
use crate::view::{WriteSet, compute_write_bytes, to_bounds};
use bytes::Bytes;
use hearthdb_protocol::service::ProposalId;
use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};
use std::sync::Arc;

const MIN_PRUNE_THRESHOLD: usize = 64;
/// An estimate of the memory that a history entry and the replaced version occupy besides key and value.
const VERSION_OVERHEAD_BYTES: usize = 96;

/// Keeps the history that validates reads of the state after the commit with this sequence number.
#[derive(Clone)]
pub(crate) struct Pin(Rc<u64>);

impl Pin {
    pub fn is_clone_of(&self, other: &Pin) -> bool {
        Rc::ptr_eq(&self.0, &other.0)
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

struct PendingCommit {
    proposal: ProposalId,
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
    /// The length of the prefix of `pending` that is in `history` and `pending_writes`.
    indexed_count: usize,
    pending_writes: Arc<WriteSet>,
    history: BTreeMap<Bytes, LastWrite>,
    pins: Vec<Weak<u64>>,
    prune_threshold: usize,
    memory: Charge,
}

impl Versions {
    pub fn new(memory: Charge) -> Self {
        Self {
            applied_sequence: 0,
            pending: VecDeque::new(),
            indexed_count: 0,
            pending_writes: Arc::default(),
            history: BTreeMap::new(),
            pins: Vec::new(),
            prune_threshold: MIN_PRUNE_THRESHOLD,
            memory,
        }
    }

    pub fn has_pending_commits(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn get_version_bytes(&self) -> usize {
        self.memory.get_amount()
    }

    pub fn pin_applied_state(&mut self) -> Pin {
        self.add_pin(self.applied_sequence)
    }

    pub fn pin_newest_state(&mut self) -> Pin {
        self.add_pin(self.get_last_sequence())
    }

    /// Returns the writes that turn the applied state into the newest state.
    pub fn get_pending_writes(&mut self) -> Option<Arc<WriteSet>> {
        self.index_pending_commits();
        self.has_pending_commits().then(|| self.pending_writes.clone())
    }

    pub fn has_commits_after(&self, pin: &Pin) -> bool {
        self.get_last_sequence() > *pin.0
    }

    /// Returns the first read, from `first_read_index` on, that a commit after `pin` has overwritten.
    pub fn find_conflict(&mut self, reads: &ReadSet, first_read_index: usize, pin: &Pin) -> Option<Conflict> {
        if !self.has_commits_after(pin) {
            return None;
        }
        self.index_pending_commits();
        reads.iter().enumerate().skip(first_read_index).find_map(|(read_index, (start, end))| {
            let mut writes = self.history.range::<[u8], _>(to_bounds(start, end));
            let (key, _) = writes.find(|(_, write)| write.sequence > *pin.0)?;
            Some(Conflict { key: key.clone(), read_index, start: start.to_vec(), end: end.to_vec() })
        })
    }

    pub fn add_commit(&mut self, proposal: ProposalId, writes: WriteSet) {
        self.pending.push_back(PendingCommit { proposal, writes });
    }

    pub fn handle_applied(&mut self, applied_proposal: ProposalId) {
        while self.pins.last().is_some_and(|pin| pin.strong_count() == 0) {
            self.pins.pop();
        }
        while let Some(commit) = self.pending.pop_front_if(|commit| commit.proposal <= applied_proposal) {
            self.applied_sequence += 1;
            if self.indexed_count > 0 {
                self.indexed_count -= 1;
                for (key, _) in commit.writes.iter() {
                    if self.history[key].sequence == self.applied_sequence {
                        Arc::make_mut(&mut self.pending_writes).remove(key);
                    }
                }
            } else if !self.pins.is_empty() {
                record_writes(&mut self.history, &mut self.memory, &commit.writes, self.applied_sequence);
            }
        }
        if self.pins.is_empty() && self.pending.is_empty() {
            self.history.clear();
            self.memory.set_amount(0);
        }
        self.prune_history_if_grown();
    }

    /// Forgets the writes that no live pin precedes.
    pub fn prune_history(&mut self) {
        self.pins.retain(|pin| pin.strong_count() > 0);
        let oldest_sequence = self.pins.iter().filter_map(Weak::upgrade).fold(self.applied_sequence, |a, b| a.min(*b));
        self.history.retain(|_, write| write.sequence > oldest_sequence);
        self.memory.set_amount(self.history.values().map(|write| write.version_bytes).sum());
        self.prune_threshold = MIN_PRUNE_THRESHOLD + 2 * (self.pins.len() + self.history.len());
    }

    fn prune_history_if_grown(&mut self) {
        if self.pins.len() + self.history.len() > self.prune_threshold {
            self.prune_history();
        }
    }

    fn get_last_sequence(&self) -> u64 {
        self.applied_sequence + self.pending.len() as u64
    }

    fn add_pin(&mut self, sequence: u64) -> Pin {
        self.pins.pop_if(|pin| pin.strong_count() == 0);
        self.prune_history_if_grown();
        let pin = Rc::new(sequence);
        self.pins.push(Rc::downgrade(&pin));
        Pin(pin)
    }

    fn index_pending_commits(&mut self) {
        while let Some(commit) = self.pending.get(self.indexed_count) {
            self.indexed_count += 1;
            let sequence = self.applied_sequence + self.indexed_count as u64;
            record_writes(&mut self.history, &mut self.memory, &commit.writes, sequence);
            Arc::make_mut(&mut self.pending_writes).insert_all(&commit.writes);
        }
    }
}

fn record_writes(history: &mut BTreeMap<Bytes, LastWrite>, memory: &mut Charge, writes: &WriteSet, sequence: u64) {
    for (key, value) in writes.iter() {
        let version_bytes = compute_write_bytes(key, value.as_ref()) + VERSION_OVERHEAD_BYTES;
        let replaced = history.insert(key.clone(), LastWrite { sequence, version_bytes });
        memory.set_amount(memory.get_amount() + version_bytes - replaced.map_or(0, |write| write.version_bytes));
    }
}
