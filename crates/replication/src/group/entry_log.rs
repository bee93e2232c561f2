//! One group's view of the shared log.
//!
//! # Invariants
//! - `slots` describes every entry after `base`, and their frames never decrease.
//! - `cache` holds a suffix of those entries that includes all that are not applied. The others are only on disk,
//!   except that an entry without data can be rebuilt from its slot and `memberships`.

use crate::log::FrameNumber;
use bytes::Bytes;
use hearthdb_protocol::replication::{Entry, LogPosition, Membership, SnapshotMetadata};
use std::collections::VecDeque;

/// What an entry costs beyond its data, so that byte limits also bound the number of entries.
const ENTRY_OVERHEAD_BYTES: u64 = 64;

#[derive(Clone, Copy)]
struct Slot {
    term: u64,
    frame: FrameNumber,
    /// The running total of entry sizes, including this entry.
    end_bytes: u64,
}

#[derive(Default)]
pub struct EntryLog {
    base: SnapshotMetadata,
    base_end_bytes: u64,
    slots: VecDeque<Slot>,
    cache: VecDeque<Entry>,
    /// The memberships of the entries after `base`, in order, each with the index of its entry.
    memberships: Vec<(u64, Membership)>,
}

impl EntryLog {
    pub fn new(base: SnapshotMetadata) -> Self {
        Self { base, ..Self::default() }
    }

    pub fn get_base(&self) -> &SnapshotMetadata {
        &self.base
    }

    pub fn get_base_index(&self) -> u64 {
        self.base.position.index
    }

    pub fn get_last_index(&self) -> u64 {
        self.get_base_index() + self.slots.len() as u64
    }

    pub fn get_first_cached_index(&self) -> u64 {
        self.get_last_index() + 1 - self.cache.len() as u64
    }

    fn get_slot(&self, index: u64) -> Option<&Slot> {
        self.slots.get(index.checked_sub(self.get_base_index() + 1)? as usize)
    }

    /// Returns `None` for an index before the base or after the last entry.
    pub fn get_term(&self, index: u64) -> Option<u64> {
        if index == self.get_base_index() {
            Some(self.base.position.term)
        } else {
            self.get_slot(index).map(|slot| slot.term)
        }
    }

    pub fn get_position(&self, index: u64) -> LogPosition {
        let Some(term) = self.get_term(index) else {
            panic!(
                "index={index} is outside the log: base_index={} last_index={}",
                self.get_base_index(),
                self.get_last_index()
            );
        };
        LogPosition { term, index }
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.get_position(self.get_last_index())
    }

    pub fn contains_position(&self, position: LogPosition) -> bool {
        self.get_term(position.index) == Some(position.term)
    }

    pub fn get_frame(&self, index: u64) -> Option<FrameNumber> {
        self.get_slot(index).map(|slot| slot.frame)
    }

    /// Records that the entry at `index` has been written again. The caller must do the same for all later entries.
    pub fn set_frame(&mut self, index: u64, frame: FrameNumber) {
        let offset = index - self.get_base_index() - 1;
        self.slots[offset as usize].frame = frame;
    }

    /// Returns the last index stored in `frame` or before it.
    pub fn find_last_index(&self, frame: FrameNumber) -> u64 {
        self.get_base_index() + self.slots.partition_point(|slot| slot.frame <= frame) as u64
    }

    /// Returns the size of the retained entries after `previous_index`, up to and including `last_index`.
    pub fn count_bytes(&self, previous_index: u64, last_index: u64) -> u64 {
        let get_end_bytes = |index| self.get_slot(index).map_or(self.base_end_bytes, |slot| slot.end_bytes);
        get_end_bytes(last_index).saturating_sub(get_end_bytes(previous_index))
    }

    pub fn get_cached_entry(&self, index: u64) -> Option<&Entry> {
        self.cache.get(index.checked_sub(self.get_first_cached_index())? as usize)
    }

    /// Returns the entry at `index` if it is in the log and has no data.
    pub fn rebuild_entry_without_data(&self, index: u64) -> Option<Entry> {
        let slot = self.get_slot(index).filter(|_| self.count_bytes(index - 1, index) == ENTRY_OVERHEAD_BYTES)?;
        let membership = self.memberships.iter().find(|(entry_index, _)| *entry_index == index);
        let membership = membership.map(|(_, membership)| Box::new(membership.clone()));
        Some(Entry { term: slot.term, data: Bytes::new(), membership })
    }

    /// Returns the membership in effect, which is the newest one whether or not it is committed.
    pub fn get_membership(&self) -> &Membership {
        self.memberships.last().map_or(&self.base.membership, |(_, membership)| membership)
    }

    pub fn find_membership(&self, index: u64) -> &Membership {
        let found = self.memberships.iter().rfind(|(entry_index, _)| *entry_index <= index);
        found.map_or(&self.base.membership, |(_, membership)| membership)
    }

    pub fn get_metadata(&self, index: u64) -> SnapshotMetadata {
        SnapshotMetadata { position: self.get_position(index), membership: self.find_membership(index).clone() }
    }

    pub fn push_entry(&mut self, entry: Entry, frame: FrameNumber) {
        debug_assert!(
            self.slots.back().is_none_or(|slot| slot.frame <= frame),
            "an entry is in an earlier frame than its predecessor: frame={frame} previous_index={}",
            self.get_last_index()
        );
        let start_bytes = self.slots.back().map_or(self.base_end_bytes, |slot| slot.end_bytes);
        let end_bytes = start_bytes + ENTRY_OVERHEAD_BYTES + entry.data.len() as u64;
        self.slots.push_back(Slot { term: entry.term, frame, end_bytes });
        let index = self.get_last_index();
        self.memberships.extend(entry.membership.as_deref().map(|membership| (index, membership.clone())));
        self.cache.push_back(entry);
    }

    /// Removes the entries after `last_index`.
    pub fn truncate_suffix(&mut self, last_index: u64) {
        let removed_count = self.get_last_index().saturating_sub(last_index) as usize;
        self.slots.truncate(self.slots.len().saturating_sub(removed_count));
        self.cache.truncate(self.cache.len().saturating_sub(removed_count));
        self.memberships.retain(|(entry_index, _)| *entry_index <= last_index);
    }

    /// Removes the entries up to `base`, which must be within the log.
    pub fn truncate_prefix(&mut self, base: SnapshotMetadata) {
        let index = base.position.index;
        debug_assert!(
            (self.get_base_index()..=self.get_last_index()).contains(&index),
            "the new base is outside the log: index={index} base_index={} last_index={}",
            self.get_base_index(),
            self.get_last_index()
        );
        self.evict_entries(index, index, 0);
        if let Some(slot) = self.slots.drain(..(index - self.base.position.index) as usize).next_back() {
            self.base_end_bytes = slot.end_bytes;
        }
        if self.slots.len() < self.slots.capacity() / 8 {
            self.slots.shrink_to(self.slots.len() * 2);
            self.cache.shrink_to_fit();
        }
        self.memberships.retain(|(entry_index, _)| *entry_index > index);
        self.base = base;
    }

    /// Evicts the applied entries, except at most `retained_bytes` of those after `replicated_index`.
    pub fn evict_entries(&mut self, applied_index: u64, replicated_index: u64, retained_bytes: u64) {
        for index in self.get_first_cached_index()..=applied_index.min(self.get_last_index()) {
            if index > replicated_index && self.count_bytes(index - 1, applied_index) <= retained_bytes {
                break;
            }
            self.cache.pop_front();
        }
    }
}
