//! Behaviour that depends on the driver or library that a connection's handshake names.

pub mod abort_notice;
pub mod driver;
pub mod ended_marks;
pub mod omitted_saves;
pub mod pending_changes;
pub mod pool_generation;
pub mod rerun_guard;
pub mod saved_documents;
pub mod session_mark;
pub mod user_hashes;
pub mod version_keys;
