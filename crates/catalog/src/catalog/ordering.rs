//! Keeps a command whose client has stopped waiting from taking effect after a later command on the same name.
//!
//! The leader counts the commands that it executes. A command carries a position of that count, which its front
//! obtained while the client was still waiting, and runs only if no command on its name has a higher one. Otherwise it
//! gets a new position, and the front submits it again if the client is still waiting.
//!
//! # Invariants
//! - A command that started after another's client stopped waiting has a higher position than that one carries.
//! - The positions of a new leader are above all earlier ones, which therefore conflict. The leader cannot tell whether
//!   its disk lacks a command that changed no feed, so it must not trust stored positions.
//! - Reserved positions of one name run in order, so a stream of commands cannot starve another command.

use super::state::{Blocked, State};
use crate::rows::{Row, Table, define_struct_layout, encode_entry_key};
use hearthdb_base::{Instant, NodeId};
use hearthdb_protocol::catalog::{CommandOrder, EntryKey};
use std::collections::BTreeMap;
use std::time::Duration;

/// Longer than a commit of the catalog and a round trip to a front in any region.
const RESERVATION_TIMEOUT: Duration = Duration::from_millis(1500);
/// The positions of between one and two times this many commands are retained.
const MAX_COMMANDS_PER_PERIOD: u64 = 200_000;
/// The key of `Retention` in `Table::Metadata`.
pub const RETENTION_KEY: &[u8] = b"ordering";

pub type ReadPosition<'a> = dyn FnMut(Table, &[u8]) -> Result<Option<u64>, Blocked> + 'a;

pub enum Admission {
    Execute,
    /// A command with an earlier reservation is expected.
    Wait,
    Conflict,
}

/// Describes the two tables that hold the position of the last command on each name.
#[derive(Clone, Copy, Debug, Default)]
pub struct Retention {
    period: u64,
    command_count: u64,
    /// No position of a name without a row in the table of `period` is above this.
    max_older_position: u64,
    /// No position of a name without a row in either table is above this.
    max_forgotten_position: u64,
}

define_struct_layout!(Retention { period, command_count, max_older_position, max_forgotten_position });

impl Row for Retention {}

impl Retention {
    fn start_period(&mut self, state: &mut State, last_position: u64) {
        if let Some(period) = self.period.checked_sub(1) {
            state.drop_table(Table::CommandPositions { period });
        }
        *self = Self {
            period: self.period + 1,
            command_count: 0,
            max_older_position: last_position,
            max_forgotten_position: self.max_older_position,
        };
    }
}

/// A hash, because the row outlives a dropped name. A collision can only cause a conflict.
fn build_row_key(name: &EntryKey) -> [u8; 8] {
    NodeId::from_name(&String::from_utf8_lossy(&encode_entry_key(name))).0.to_be_bytes()
}

#[derive(Default)]
pub struct CommandOrdering {
    first_position: u64,
    last_position: u64,
    retention: Retention,
    /// When each unused reservation expires.
    reservations: BTreeMap<(EntryKey, u64), Instant>,
}

impl CommandOrdering {
    pub fn new(state: &mut State, first_position: u64, stored_retention: Option<Retention>) -> Self {
        let mut retention = stored_retention.unwrap_or_default();
        // Both tables may lack commands.
        (0..2).for_each(|_| retention.start_period(state, first_position));
        state.put_row(Table::Metadata, RETENTION_KEY, &retention);
        Self { first_position, last_position: first_position, retention, reservations: BTreeMap::new() }
    }

    pub fn get_last_position(&self) -> u64 {
        self.last_position
    }

    /// Returns whether the front has not seen the command's client waiting since this leader started. The command may
    /// then have run in commits whose loss no directory has revealed. A forgotten position conflicts in any case.
    pub fn needs_confirmation(&self, order: CommandOrder) -> bool {
        (self.retention.max_forgotten_position..self.first_position).contains(&order.position)
            && order.front_position < Some(self.first_position)
    }

    pub fn has_reservation(&self, name: &EntryKey, end_position: u64) -> bool {
        self.reservations.range((name.clone(), 0)..(name.clone(), end_position)).next().is_some()
    }

    /// Returns whether `name` may have had a command after `position`.
    fn has_later_command(
        &self,
        read_row: &mut ReadPosition<'_>,
        name: &EntryKey,
        position: u64,
    ) -> Result<bool, Blocked> {
        let Retention { period, max_older_position, max_forgotten_position, .. } = self.retention;
        let key = build_row_key(name);
        let mut last_position = read_row(Table::CommandPositions { period }, &key)?;
        if last_position.is_none() && position < max_older_position {
            last_position = read_row(Table::CommandPositions { period: period - 1 }, &key)?;
        }
        Ok(position < last_position.unwrap_or(max_forgotten_position))
    }

    pub fn admit_command(
        &self,
        read_row: &mut ReadPosition<'_>,
        name: &EntryKey,
        order: CommandOrder,
    ) -> Result<Admission, Blocked> {
        Ok(match order.is_reserved {
            _ if self.has_later_command(read_row, name, order.position)? => Admission::Conflict,
            true if self.has_reservation(name, order.position) => Admission::Wait,
            false if self.has_reservation(name, u64::MAX) => Admission::Conflict,
            _ => Admission::Execute,
        })
    }

    /// Returns the order with which a command that had a conflict at `old_order` can be submitted again.
    pub fn reserve_position(&mut self, name: EntryKey, old_order: CommandOrder, now: Instant) -> CommandOrder {
        if old_order.skips_reservation {
            return CommandOrder::from_position(self.last_position);
        }
        let name = self.release_reservation(name, old_order);
        self.last_position += 1;
        self.reservations.insert((name, self.last_position), now + RESERVATION_TIMEOUT);
        CommandOrder { is_reserved: true, ..CommandOrder::from_position(self.last_position) }
    }

    /// Records an admitted command, also one that failed or changed nothing: its client relies on the state that it saw.
    pub fn record_command(&mut self, state: &mut State, name: EntryKey, order: CommandOrder) {
        if self.retention.command_count >= MAX_COMMANDS_PER_PERIOD {
            self.retention.start_period(state, self.last_position);
        }
        self.retention.command_count += 1;
        self.last_position += 1;
        let key = build_row_key(&self.release_reservation(name, order));
        let position = if order.is_reserved { order.position } else { self.last_position };
        state.put_row(Table::CommandPositions { period: self.retention.period }, &key, &position);
        state.put_row(Table::Metadata, RETENTION_KEY, &self.retention);
    }

    pub fn expire_reservations(&mut self, now: Instant) {
        self.reservations.retain(|_, expiry_time| *expiry_time > now);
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
    fn a_command_conflicts_also_after_the_later_one_is_forgotten() {
        let mut state = State::default();
        let mut ordering = CommandOrdering::new(&mut state, 0, None);
        let order = CommandOrder::from_position(0);
        let build_name = |index: u64| EntryKey::Route(index.to_string());
        let admit_command = |ordering: &CommandOrdering, state: &State, order| {
            let mut read_row = |table, key: &[u8]| Ok(state.get_unapplied_row(table, key));
            ordering.admit_command(&mut read_row, &build_name(0), order).unwrap()
        };
        for index in 0..=2 * MAX_COMMANDS_PER_PERIOD {
            ordering.record_command(&mut state, build_name(index), order);
            assert!(matches!(admit_command(&ordering, &state, order), Admission::Conflict));
        }
        assert_eq!(ordering.retention.max_forgotten_position, MAX_COMMANDS_PER_PERIOD);
        let order = ordering.reserve_position(build_name(0), order, Instant::default());
        assert!(matches!(admit_command(&ordering, &state, order), Admission::Execute));
    }
}
