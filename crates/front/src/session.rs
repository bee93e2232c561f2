//! The state of driver sessions, and the checks that keep two fronts from splitting a transaction or merging two writes.

mod cache;
pub mod coordinator;
pub mod lease_revocations;
mod registration;
mod registry_client;
mod statement_queue;
pub mod table;
mod write_attempts;
mod write_inquiry;
