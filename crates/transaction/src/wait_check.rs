//! Detects a missed wake-up: a task that still waits although the cause of its wait has ended.
//!
//! A task that has waited for long runs again without an event. That run can end before it reaches its wait, for example
//! with a rejection, which proves nothing. So the wake-up was missed only if the run finds the same cause absent.

use crate::shard::Shard;
use crate::task::Blocked;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WaitCause {
    /// That of `Blocked::Wait`. It counts as absent once the task has finished.
    Unspecified,
    /// A move or a leader transfer would lose the work.
    Transfer,
    Schema,
    /// The copy is frozen, is being dropped, or has other commits ahead.
    NotWritable,
    UnappliedStep,
    ExactSize,
    RunningMove,
    ReservedReads,
    ContendedKeys,
    /// The last proposed part of the task's own large commit.
    UnappliedPart,
    /// The front must extend the task's `Authorization`.
    Authorization,
}

impl Shard<'_> {
    /// Blocks the current task if `is_present`. Whatever ends `cause` must set `should_resume`.
    #[inline]
    pub fn wait_while(&self, cause: WaitCause, is_present: bool) -> Result<(), Blocked> {
        self.attribute_wait(cause, if is_present { Err(Blocked::Wait) } else { Ok(()) })
    }

    /// Like `wait_while`, for the `result` of a function that returns `Blocked::Wait` while `cause` is present.
    #[inline]
    pub fn attribute_wait<T>(&self, cause: WaitCause, result: Result<T, Blocked>) -> Result<T, Blocked> {
        match result {
            Err(Blocked::Wait) => Err(Blocked::WaitFor(cause)),
            result => result.inspect(|_| self.check_absent_cause(cause)),
        }
    }

    /// Reports a missed wake-up if the current task has stalled for `cause`, which is absent now.
    #[inline]
    pub fn check_absent_cause(&self, cause: WaitCause) {
        if self.stall_cause == Some(cause) {
            tracing::warn!(database = self.database.0, ?cause, "a task waited for an event that did not wake it");
            debug_assert!(false, "missed wake-up: database={} cause={cause:?}", self.database.0);
        }
    }
}
