//! Turns data commands into operations, delivers them to the leader of their database, and reports the outcome.

mod authorization;
pub mod change_stream;
pub mod concerns;
pub mod cursors;
mod dump_writes;
pub mod empty_database;
pub mod feed;
pub mod forwarding;
pub mod operation;
pub mod outcome;
pub mod quarantine;
pub mod recovery_token;
pub mod route_queries;
pub mod stale_routes;
pub mod statement;
mod stream_memory;
pub mod write_deliveries;
