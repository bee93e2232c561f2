//! Keeps a command whose client has stopped waiting from taking effect after a later command on the same name.
//!
//! The leader counts the commands that it executes. A command carries a position of that count, which its front
//! obtained while the client was still waiting, and runs only if no command on its name has a higher one. Otherwise it
//! gets a new position, and the front submits it again if the client is still waiting.
//!
//! # Invariants
//! - A command that started after another's client stopped waiting has a higher position than that one carries.
//! - Positions are in memory only. Those of a new leader are above all earlier ones, which therefore conflict.
//!   Stored positions could not be trusted: a leader cannot tell whether its disk lacks a command that changed no feed.
//! - Reserved positions of one name run in order, so a stream of commands cannot starve another command.
//! - A command that changes nothing waits for the repetition of a refused change of its name, for up to `REPETITION_TIMEOUT`.

use hearthdb_base::Instant;
use hearthdb_protocol::catalog::{CommandOrder, EntryKey};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::time::Duration;

/// Longer than a commit of the catalog and a round trip to a front in any region.
const RESERVATION_TIMEOUT: Duration = Duration::from_millis(1500);
/// A driver needs up to four round trips to log in again and repeat a command.
const REPETITION_TIMEOUT: Duration = Duration::from_secs(5);
/// The positions of between one and two times this many names are retained.
const MAX_RECENT_NAMES: usize = 200_000;

pub enum Admission {
    Execute,
    /// A command with an earlier reservation is expected.
    Wait,
    Conflict,
}

#[derive(Default)]
pub struct CommandOrdering {
    last_position: u64,
    /// The position of the last command on each name.
    recent_positions: FxHashMap<EntryKey, u64>,
    older_positions: FxHashMap<EntryKey, u64>,
    /// No position in `older_positions` is above this.
    max_older_position: u64,
    /// No position of a name that is in neither map is above this.
    max_discarded_position: u64,
    /// When each unused reservation expires.
    reservations: BTreeMap<(EntryKey, u64), Instant>,
    /// Until when the repetition of a refused change of each name is expected.
    expected_changes: FxHashMap<EntryKey, Instant>,
}

impl CommandOrdering {
    pub fn new(first_position: u64) -> Self {
        Self {
            last_position: first_position,
            max_older_position: first_position,
            max_discarded_position: first_position,
            ..Self::default()
        }
    }

    pub fn get_last_position(&self) -> u64 {
        self.last_position
    }

    pub fn has_reservation(&self, name: &EntryKey, end_position: u64) -> bool {
        self.reservations.range((name.clone(), 0)..(name.clone(), end_position)).next().is_some()
    }

    pub fn expect_change(&mut self, name: EntryKey, now: Instant) {
        // An expectation is not extended, so a series of abandoned commands holds no other one for longer.
        self.expected_changes.entry(name).or_insert(now + REPETITION_TIMEOUT);
    }

    pub fn expects_change(&self, name: &EntryKey) -> bool {
        self.expected_changes.contains_key(name)
    }

    pub fn end_expectation(&mut self, name: &EntryKey) {
        self.expected_changes.remove(name);
    }

    pub fn admit_command(&self, name: &EntryKey, order: CommandOrder) -> Admission {
        let last_position = self.recent_positions.get(name).or_else(|| self.older_positions.get(name));
        if order.position < last_position.copied().unwrap_or(self.max_discarded_position) {
            return Admission::Conflict;
        }
        match order.is_reserved {
            true if self.has_reservation(name, order.position) => Admission::Wait,
            false if self.has_reservation(name, u64::MAX) => Admission::Conflict,
            _ => Admission::Execute,
        }
    }

    /// Returns a later order if `order` has a conflict on one of `names`.
    pub fn check_names(&self, names: &[EntryKey], order: CommandOrder) -> Option<CommandOrder> {
        let has_conflict = names.iter().any(|name| matches!(self.admit_command(name, order), Admission::Conflict));
        has_conflict.then(|| CommandOrder::from_position(self.last_position))
    }

    /// Returns the order with which a command that had a conflict at `old_order` can be submitted again.
    pub fn reserve_position(&mut self, name: EntryKey, old_order: CommandOrder, now: Instant) -> CommandOrder {
        if old_order.skips_reservation {
            return CommandOrder::from_position(self.last_position);
        }
        let name = self.release_reservation(name, old_order);
        self.last_position += 1;
        self.reservations.insert((name, self.last_position), now + RESERVATION_TIMEOUT);
        CommandOrder { position: self.last_position, is_reserved: true, skips_reservation: false }
    }

    /// Records an admitted command, also one that failed or changed nothing: its client relies on the state that it saw.
    pub fn record_command(&mut self, name: EntryKey, order: CommandOrder) {
        if self.recent_positions.len() >= MAX_RECENT_NAMES {
            std::mem::swap(&mut self.older_positions, &mut self.recent_positions);
            self.recent_positions.clear();
            self.max_discarded_position = std::mem::replace(&mut self.max_older_position, self.last_position);
        }
        self.last_position += 1;
        let name = self.release_reservation(name, order);
        let position = if order.is_reserved { order.position } else { self.last_position };
        let previous_position = self.recent_positions.insert(name, position);
        debug_assert!(
            previous_position <= Some(position),
            "the position of a name falls, which would admit a delayed command: previous_position={previous_position:?} \
             position={position}"
        );
    }

    pub fn expire_reservations(&mut self, now: Instant) {
        self.reservations.retain(|_, expiry_time| *expiry_time > now);
        self.expected_changes.retain(|_, expiry_time| *expiry_time > now);
    }

    fn release_reservation(&mut self, name: EntryKey, order: CommandOrder) -> EntryKey {
        let key = (name, order.position);
        if order.is_reserved {
            self.reservations.remove(&key);
        }
        key.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_conflicts_also_after_the_later_one_is_discarded() {
        let mut ordering = CommandOrdering::new(0);
        let order = CommandOrder::from_position(0);
        let build_name = |index: usize| EntryKey::Route(index.to_string());
        for index in 0..=2 * MAX_RECENT_NAMES {
            ordering.record_command(build_name(index), order);
            assert!(matches!(ordering.admit_command(&build_name(0), order), Admission::Conflict));
        }
        assert!(ordering.recent_positions.len() + ordering.older_positions.len() <= 2 * MAX_RECENT_NAMES);
        let order = ordering.reserve_position(build_name(0), order, Instant::default());
        assert!(matches!(ordering.admit_command(&build_name(0), order), Admission::Execute));
    }
}
