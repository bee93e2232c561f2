//! The state of the process's log.

use std::sync::atomic::AtomicBool;

/// Set while the log queues only the audit records of commands that have already started.
pub static IS_LOG_FULL: AtomicBool = AtomicBool::new(false);
/// Set from when a line waits too long for the log's reader until that has caught up.
pub static IS_LOG_STALLED: AtomicBool = AtomicBool::new(false);
