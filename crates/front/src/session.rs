//! The state of driver sessions, and the checks that keep two fronts from splitting one transaction.

pub mod checks;
pub mod duplicate_writes;
pub mod region_notices;
pub mod registry;
pub mod statement_queue;
pub mod table;
