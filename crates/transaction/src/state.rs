//! The stored and in-memory state of one database and of its open transactions.

pub mod captured_changes;
pub mod database;
pub mod empty_ranges;
pub mod outcome;
pub mod read_set;
pub mod record;
pub mod versions;
pub mod view;
pub mod write_set;
