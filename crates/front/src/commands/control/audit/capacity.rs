//! Bounds the audit records that wait for the log's reader, by refusing the commands that would add more.
//!
//! # Invariants
//! - No single user but `root` can fill the log.
//! - Whether a revocation is accepted depends only on the earlier revocations of its sender.

use hearthdb_base::log_status::{IS_LOG_FULL, IS_LOG_STALLED};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{Role, User, UserId};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

/// A quarter of the log's queue.
const MAX_ACCOUNT_BYTES: usize = 16 << 20;

/// The bytes that each account has logged during the current stall. All threads of a process share one log.
static STALLED_BYTES: Mutex<BTreeMap<LogAccount, usize>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LogAccount {
    Revocations(UserId),
    Commands(UserId),
    RootCommands,
}

impl LogAccount {
    pub fn for_command(user: &User, command_name: &str) -> Self {
        match command_name {
            "dropUser" | "updateUser" | "revokeRolesFromUser" if user.has_any_role(&[Role::UserAdmin]) => {
                Self::Revocations(user.id)
            }
            _ if user.has_any_role(&[]) => Self::RootCommands,
            _ => Self::Commands(user.id),
        }
    }

    pub fn check_capacity(self) -> Result<(), CommandError> {
        let mut stalled_bytes = STALLED_BYTES.lock();
        if !IS_LOG_STALLED.load(Relaxed) {
            stalled_bytes.clear();
        }
        let is_over_share = stalled_bytes.get(&self).is_some_and(|size_bytes| *size_bytes >= MAX_ACCOUNT_BYTES);
        let cause = match self {
            Self::Commands(_) | Self::RootCommands if IS_LOG_FULL.load(Relaxed) => "the front's log",
            Self::Commands(_) | Self::Revocations(_) if is_over_share => "the user's share of the front's log",
            _ => return Ok(()),
        };
        let message = format!("the command was not executed, because {cause} is full: its reader has not caught up");
        Err(CommandError::new(ErrorCode::OperationFailed, message))
    }

    pub fn charge_record(self, size_bytes: usize) {
        if IS_LOG_STALLED.load(Relaxed) {
            *STALLED_BYTES.lock().entry(self).or_default() += size_bytes;
        }
    }
}
