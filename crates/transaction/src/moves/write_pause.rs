//! Bounds all waits of a write around a move, which together must stay below `PROMISED_WRITE_PAUSE`.
//!
//! | Wait | Ends at the latest, from the start of the pause |
//! | --- | --- |
//! | For anything else at the source, such as a schema's adoption or a throttled store | Began `MAX_EARLIER_WAIT` before it |
//! | For the transactions that have written | `DRAIN_TIMEOUT` |
//! | For the target to store the seal | `FREEZE_TIMEOUT` later, whenever the freeze has begun |
//! | For an adoption or for expired documents at the target | `REQUEST_DEADLINE`, from the request's first delivery |

use crate::feed::list_move_ages;
use crate::shard::Shard;
use crate::task::Blocked;
use hearthdb_base::Instant;
use hearthdb_protocol::data::DataOperation;
use hearthdb_storage::KeyspaceId;
use std::time::Duration;

const PROMISED_WRITE_PAUSE: Duration = Duration::from_secs(3);
/// Leaves the rest of `PROMISED_WRITE_PAUSE` to the last round trip and the commit.
const REQUEST_DEADLINE: Duration = Duration::from_millis(2500);
/// Suffices for an adoption or a deletion of one step.
const MIN_OPTIONAL_WAIT: Duration = Duration::from_millis(100);
/// No pause starts while a write has waited for longer.
const MAX_EARLIER_WAIT: Duration = Duration::from_millis(250);
/// A database whose writes are always held moves after this long, which may be what relieves it.
const MAX_DEFERRAL: Duration = Duration::from_secs(3);
/// Transactions start for at least this long between two pauses of an attempt.
const DRAIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_DRAIN_COUNT: u32 = 2;

/// Limits `deadline`, the end of a wait after which `operation` runs anyway, by what that has waited before
/// `received_at`, if the database in `keyspace` has just moved. A request that only an outage has held, or that one has
/// held beyond the promise, gains nothing from a shorter wait.
pub(crate) fn limit_optional_wait(
    shard: &mut Shard<'_>,
    keyspace: KeyspaceId,
    deadline: Instant,
    operation: &DataOperation,
    received_at: Instant,
) -> Result<Instant, Blocked> {
    let earlier_wait = operation.get_earlier_wait();
    let limit = received_at + REQUEST_DEADLINE.saturating_sub(earlier_wait).max(MIN_OPTIONAL_WAIT);
    if earlier_wait.is_zero() || earlier_wait >= PROMISED_WRITE_PAUSE || deadline <= limit {
        return Ok(deadline);
    }
    let max_age = PROMISED_WRITE_PAUSE + (shard.now - received_at);
    let has_moved = list_move_ages(shard, keyspace)?.iter().any(|(_, age)| *age < max_age);
    Ok(if has_moved { limit } else { deadline })
}

/// Decides when an attempt may start to hold writes, and which.
///
/// A drain starts when the link falls idle, so periodic bursts can fall into every drain, and leave more than the link
/// carries during the freeze. The second drain of a move therefore holds more writes, and there is no third.
#[derive(Default)]
pub(super) struct PauseSchedule {
    /// When a held write first deferred the next pause.
    deferred_at: Option<Instant>,
    next_drain_at: Instant,
    /// The drains of the move that were abandoned, or whose freeze has timed out.
    failed_drain_count: u32,
}

impl PauseSchedule {
    pub fn new(failed_drain_count: u32) -> Self {
        Self { failed_drain_count, ..Self::default() }
    }

    pub fn get_failed_drain_count(&self) -> u32 {
        self.failed_drain_count
    }

    /// Returns whether a drain must also hold the writes outside transactions.
    pub fn must_hold_writes(&self) -> bool {
        self.failed_drain_count > 0
    }

    /// Returns whether writes freeze without a wait for the open transactions, whose commits the link cannot carry.
    pub fn must_skip_drain(&self) -> bool {
        self.failed_drain_count >= MAX_DRAIN_COUNT
    }

    /// `held_since` is the arrival of the database's oldest waiting write.
    pub fn try_start_pause(&mut self, held_since: Option<Instant>, now: Instant) -> bool {
        let has_held_write = held_since.is_some_and(|time| now - time > MAX_EARLIER_WAIT);
        now >= self.next_drain_at && (!has_held_write || now - *self.deferred_at.get_or_insert(now) >= MAX_DEFERRAL)
    }

    pub fn record_failed_drain(&mut self, now: Instant) {
        (self.deferred_at, self.next_drain_at) = (None, now + DRAIN_INTERVAL);
        self.failed_drain_count += 1;
    }
}
