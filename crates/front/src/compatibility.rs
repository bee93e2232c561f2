//! Behaviour that depends on the driver or library that a connection's handshake names.

pub mod driver;
pub mod rerun_guard;
