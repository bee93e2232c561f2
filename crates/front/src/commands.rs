//! Parses commands, and runs those that no data shard executes: control, diagnostic and session commands.

pub mod activity;
pub mod arguments;
pub mod control;
pub mod diagnostics;
pub mod fail_point;
pub mod operation_listing;
pub mod parser;
pub mod session_commands;
pub mod shard_calls;
