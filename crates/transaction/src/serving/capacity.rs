//! Rejects the writes that would take a database above its size limit, or that add data to a full disk.
//!
//! The size is that of the documents and index entries. Storage has only an estimate, which includes outcome records
//! and replaced rows. That is enough far below the limit. Near it, the database keeps exact statistics, at the cost of
//! one more row per statement. No write is rejected on an estimate, and none that leaves the database smaller.

use super::ServingCopy;
use super::staged_name::NameState;
use super::stored_replies::MAX_EXEMPT_REPLY_BYTES;
use crate::shard::Shard;
use crate::state::view::View;
use crate::state::write_set::{WriteSet, to_bounds};
use crate::task::{Blocked, Progress, read_or_prefetch};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::limits::FULL_DISK_MESSAGE;
use hearthdb_protocol::service::{BulkBudget, WritePressure};
use hearthdb_query::{Maintenance, STATISTICS_KEYS, compute_size_change};

/// What is known about the size of the newest state.
#[derive(Clone, Copy, Default)]
pub(super) enum DatabaseSize {
    #[default]
    Unknown,
    Estimated(u64),
    Exact(u64),
}

impl DatabaseSize {
    pub fn from_exact_bytes(size_bytes: u64) -> Self {
        Self::Exact(size_bytes)
    }

    pub fn record_commit(&mut self, writes: &WriteSet) {
        let added_bytes = writes.get_size_bytes() as u64;
        *self = match *self {
            Self::Estimated(size_bytes) => Self::Estimated(size_bytes + added_bytes),
            Self::Exact(size_bytes) => sum_size_changes(writes)
                .map_or(Self::Unknown, |change| Self::Exact(size_bytes.saturating_add_signed(change))),
            Self::Unknown => Self::Unknown,
        };
    }
}

/// Returns `None` for a maintenance step that replaces the statistics.
fn sum_size_changes(writes: &WriteSet) -> Option<i64> {
    let rows = writes.iter_range(to_bounds(STATISTICS_KEYS.start, STATISTICS_KEYS.end));
    rows.map(|(_, row)| row.as_deref().map(compute_size_change)).sum()
}

pub(super) fn is_disk_full(shard: &Shard<'_>) -> bool {
    shard.context.get_write_pressure() == WritePressure::DiskFull
}

/// Returns whether the rest of some replica's disk is kept for the clients' writes.
pub(super) fn is_within_disk_margin(shard: &Shard<'_>) -> bool {
    shard.context.get_bulk_budget() == BulkBudget::NoDiskSpace
}

pub(super) fn adds_data_to_full_disk(shard: &Shard<'_>, writes: &WriteSet) -> bool {
    is_disk_full(shard) && writes.get_data_bytes() > 0
}

/// Returns whether only `dropDatabase` may use the rest of the log.
pub(super) fn is_log_reserved(shard: &Shard<'_>) -> bool {
    is_disk_full(shard) && shard.context.is_log_exhausted()
}

impl ServingCopy {
    /// Prepares `check_capacity`. `view` must be the newest state.
    pub(super) fn refresh_size(&mut self, shard: &Shard<'_>, view: &View, progress: &Progress) -> Result<(), Blocked> {
        // Starting the statistics at half of the limit lets them finish before a write has to wait for them.
        let max_estimate = shard.resources.limits.max_database_bytes / 2;
        let is_sufficient = |estimate: u64| estimate <= max_estimate && !progress.needs_exact_size;
        match self.size {
            DatabaseSize::Exact(_) => return Ok(()),
            DatabaseSize::Estimated(estimate) if is_sufficient(estimate) => return Ok(()),
            _ => {}
        }
        let applied_bytes = read_or_prefetch(&view.snapshot, |snapshot, mode| snapshot.estimate_size_bytes(mode))?;
        let pending_writes = view.pending_writes.iter().chain(&view.large_writes);
        let estimate = applied_bytes + pending_writes.map(|writes| writes.get_size_bytes() as u64).sum::<u64>();
        self.size = DatabaseSize::Estimated(estimate);
        if is_sufficient(estimate) {
            return Ok(());
        }
        let Some(size_bytes) = self.executor.read_inline(shard, view, hearthdb_query::read_stored_size).flatten()
        else {
            self.executor.add_maintenance(Maintenance::StartStatistics);
            return if progress.needs_exact_size { Err(Blocked::Wait) } else { Ok(()) };
        };
        self.size = DatabaseSize::from_exact_bytes(size_bytes);
        Ok(())
    }

    /// Returns the error with which `writes` are rejected, or `None` if only the exact size can tell.
    pub(super) fn check_capacity(&self, shard: &Shard<'_>, writes: &WriteSet) -> Option<Result<(), CommandError>> {
        if self.is_rejected_for_full_disk(shard, writes)
            || (self.schema.has_postponed_indexes && writes.get_data_bytes() > 0)
        {
            return Some(Err(self.build_disk_full_error()));
        }
        if writes.get_data_bytes() == 0 {
            return Some(Ok(()));
        }
        let limit = shard.resources.limits.max_database_bytes;
        let (size_bytes, change) = match self.size {
            DatabaseSize::Exact(size_bytes) => (size_bytes, sum_size_changes(writes).unwrap_or_default()),
            // The margin covers an estimate that is too low.
            DatabaseSize::Estimated(estimate) if estimate + writes.get_data_bytes() as u64 <= limit / 4 * 3 => {
                return Some(Ok(()));
            }
            _ => return None,
        };
        if change <= 0 || size_bytes.saturating_add_signed(change) <= limit {
            return Some(Ok(()));
        }
        let message = format!(
            "write to database {:?} refused: it has {size_bytes} bytes, and {change} more would exceed \
             max_database_bytes={limit}",
            self.get_name()
        );
        Some(Err(CommandError::new(ErrorCode::OutOfDiskSpace, message)))
    }

    /// Makes the task run again, and then wait in `refresh_size` until the exact size is known.
    pub(super) fn request_exact_size(&mut self, shard: &mut Shard<'_>, progress: &mut Progress) -> Blocked {
        self.release_write_priority(shard, progress.id);
        progress.needs_exact_size = true;
        Blocked::Yield
    }

    /// Deletions pass, so that space can be freed, unless they would use up the log that `dropDatabase` needs.
    pub(super) fn is_rejected_for_full_disk(&self, shard: &Shard<'_>, writes: &WriteSet) -> bool {
        adds_data_to_full_disk(shard, writes) || (!writes.is_empty() && is_log_reserved(shard))
    }

    /// Checks the outcome record of a write without `writes`, which `check_capacity` passes although it frees no space.
    pub(super) fn check_outcome_space(
        &self,
        shard: &Shard<'_>,
        writes: &WriteSet,
        reply_bytes: usize,
    ) -> Result<(), CommandError> {
        let is_rejected = is_log_reserved(shard) || (is_disk_full(shard) && reply_bytes > MAX_EXEMPT_REPLY_BYTES);
        if writes.is_empty() && is_rejected { Err(self.build_disk_full_error()) } else { Ok(()) }
    }

    pub(super) fn build_disk_full_error(&self) -> CommandError {
        let mut message = format!("write to database {:?} refused: {FULL_DISK_MESSAGE}", self.get_name());
        if matches!(self.name_state, NameState::Staged { .. }) {
            message += "; a restore needs at least twice storage.min_free_disk_bytes on each replica";
        }
        CommandError::new(ErrorCode::OutOfDiskSpace, message)
    }
}
