//! Behaviour that depends on the driver or library that a connection's handshake names.

pub mod driver;
mod pending_changes;
pub mod rerun_guard;
pub mod session_mark;
