//! Keeps the index of a database's outcome records complete, and decides when its expired records are deleted.

use super::ServingCopy;
use super::capacity::is_log_reserved;
use crate::shard::Shard;
use crate::state::outcome::{DatabasePosition, ExpiryBatch, ExpiryPass, IndexScan, OutcomeIndex, SessionOutcome};
use crate::state::view::View;
use crate::state::write_set::WriteSet;
use crate::task::{Blocked, Progress, Task, TaskKind, read_or_prefetch};
use bytes::Bytes;
use hearthdb_base::Instant;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_protocol::data::{RetryIdentity, TransactionId};
use std::time::Duration;

const SCAN_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// Bounds how often a pass visits a record before it expires, and how long it stays afterwards in a busy database.
const PASSES_PER_RETENTION: u32 = 4;
/// A database that is only read scans fewer expired rows again and again, because deleting them would cause a purge.
const MIN_EXPIRED_ROW_COUNT: usize = 64;

/// What a leader knows about the outcome records of one copy. A summary keeps it.
#[derive(Default)]
pub(super) struct OutcomeState {
    pub index: OutcomeIndex,
    /// No row can be deleted until this index of the copy's epoch has expired.
    oldest_index: u64,
    next_pass_at: Instant,
}

pub(super) struct RequestedPass {
    pass: ExpiryPass,
    /// The next batch, of an earlier state, if only a job could scan it.
    prefetched_batch: Option<ExpiryBatch>,
    has_task: bool,
    /// A single batch is not worth the purge that its deletions would cause in an idle database.
    skips_single_batch: bool,
}

impl RequestedPass {
    fn read_batch(&mut self, view: &View, progress: &Progress) -> Result<ExpiryBatch, Blocked> {
        let batch = match self.prefetched_batch.clone() {
            Some(batch) => batch,
            None => {
                let pass = self.pass.clone();
                let result = read_or_prefetch(view, move |view, mode| pass.scan_batch(view, mode));
                // A scan across many tombstones never succeeds on this thread.
                match progress.get_prefetched_value().filter(|batch| self.pass.is_next_batch(batch)) {
                    Some(batch) if result.is_err() => self.prefetched_batch.insert(batch.clone()).clone(),
                    _ => return result,
                }
            }
        };
        read_or_prefetch(view, move |view, mode| batch.refresh_rows(view, mode))
    }
}

impl ServingCopy {
    pub(super) fn get_applied_position(&self, shard: &Shard<'_>) -> DatabasePosition {
        DatabasePosition { epoch: self.identity.epoch, index: shard.context.get_applied_index() }
    }

    /// Returns the position before which outcome records have expired.
    pub(super) fn get_outcome_expiry(&self, shard: &Shard<'_>) -> DatabasePosition {
        // Records from earlier homes count as written when this copy began to serve.
        match shard.state.expired_index {
            index if index > self.identity.start_index => DatabasePosition { epoch: self.identity.epoch, index },
            _ => DatabasePosition::default(),
        }
    }

    /// Returns whether the session's record can concern the request `id`. `identity` is that of a write.
    pub(super) fn needs_outcome_read(
        &mut self,
        shard: &mut Shard<'_>,
        id: TransactionId,
        identity: Option<RetryIdentity>,
        progress: &Progress,
    ) -> Result<bool, Blocked> {
        // Until then, every commit rewrites a bucket.
        if is_version_5_active() && self.outcomes.index.needs_scan(&shard.resources.session_table.borrow(), shard.now) {
            self.load_outcome_index(shard, progress)?;
        }
        Ok(self.outcomes.index.needs_read(&shard.resources.session_table.borrow(), shard.database, id, identity))
    }

    pub(super) fn load_transaction_outcome(
        &mut self,
        shard: &mut Shard<'_>,
        view: &View,
        id: TransactionId,
        progress: &Progress,
    ) -> Result<SessionOutcome, Blocked> {
        match self.needs_outcome_read(shard, id, None, progress)? {
            false => Ok(SessionOutcome::without_record(id.session, None)),
            true => read_or_prefetch(view, move |view, mode| SessionOutcome::load(view, id.session, mode)),
        }
    }

    fn load_outcome_index(&mut self, shard: &mut Shard<'_>, progress: &Progress) -> Result<(), Blocked> {
        let (view, expiry) = (self.get_newest_view(shard), self.get_outcome_expiry(shard));
        let scan = match read_or_prefetch(&view, move |view, mode| IndexScan::scan_records(view, expiry, mode)) {
            Ok(scan) => Some(scan),
            // The job's result lacks the commits since, and the range has too many tombstones for this thread.
            Err(_) if progress.get_prefetched_value::<IndexScan>().is_some() => None,
            Err(cause) => return Err(cause),
        };
        let table = &shard.resources.session_table;
        self.outcomes.index = (scan.as_ref())
            .and_then(|scan| OutcomeIndex::from_scan(&mut table.borrow_mut(), shard.database, scan, shard.now))
            .unwrap_or(OutcomeIndex::Unavailable(shard.now + SCAN_RETRY_INTERVAL));
        let Some(scan) = scan else { return Ok(()) };
        self.set_oldest_outcome(scan.oldest_position.min(self.get_applied_position(shard)));
        if scan.expired_row_count >= MIN_EXPIRED_ROW_COUNT {
            self.request_outcome_pass(shard, false);
        }
        Ok(())
    }

    fn set_oldest_outcome(&mut self, position: DatabasePosition) {
        self.outcomes.oldest_index = if position.epoch < self.identity.epoch { 0 } else { position.index };
    }

    /// Adds the record of `number` to `writes`, which the caller must propose.
    pub(super) fn write_outcome(
        &mut self,
        shard: &Shard<'_>,
        outcome: SessionOutcome,
        number: u64,
        reply: Option<&Bytes>,
        writes: &mut WriteSet,
    ) {
        let (written_at, expiry) = (self.get_applied_position(shard), self.get_outcome_expiry(shard));
        if let Some(entry) = outcome.write_record(number, reply, written_at, expiry, writes) {
            self.outcomes.index.add_record(&mut shard.resources.session_table.borrow_mut(), shard.database, &entry);
            self.request_outcome_pass(shard, false);
        }
    }

    /// Does nothing unless a pass is due.
    pub(super) fn request_outcome_pass(&mut self, shard: &Shard<'_>, skips_single_batch: bool) {
        let is_due = self.outcomes.oldest_index < self.get_outcome_expiry(shard).index
            && shard.now >= self.outcomes.next_pass_at;
        if is_due && self.outcome_pass.is_none() && is_version_5_active() {
            let pass = ExpiryPass::new(self.get_applied_position(shard));
            self.outcome_pass =
                Some(Box::new(RequestedPass { pass, prefetched_batch: None, has_task: false, skips_single_batch }));
        }
    }

    pub(super) fn take_outcome_task(&mut self) -> Option<Task> {
        self.outcome_pass.as_mut().filter(|requested| !requested.has_task)?.has_task = true;
        Some(Task::new(TaskKind::ExpireOutcomes))
    }

    /// Runs one step of the requested pass.
    pub fn expire_outcomes(&mut self, shard: &mut Shard<'_>, progress: &mut Progress) -> Result<(), Blocked> {
        self.outcome_pass.take_if(|_| shard.state.is_draining || is_log_reserved(shard));
        if self.outcome_pass.is_some() {
            self.wait_until_writable(shard, progress)?;
        }
        let (view, expiry) = (self.get_newest_view(shard), self.get_outcome_expiry(shard));
        let Some(requested) = &mut self.outcome_pass else { return Ok(()) };
        let batch = requested.read_batch(&view, progress)?;
        let (pass, skips_single_batch) = (requested.pass.clone(), requested.skips_single_batch);
        let (pass, writes) = read_or_prefetch(&view, move |view, mode| pass.plan_step(view, &batch, expiry, mode))?;
        progress.prefetch_count = 0;
        self.outcome_pass = None;
        if pass.is_finished() && skips_single_batch {
            return Ok(());
        }
        if !writes.is_empty() {
            self.propose_writes(shard, writes);
        }
        if !pass.is_finished() {
            self.outcome_pass = Some(Box::new(RequestedPass {
                pass,
                prefetched_batch: None,
                has_task: true,
                skips_single_batch: false,
            }));
            return Err(Blocked::Yield);
        }
        self.set_oldest_outcome(pass.oldest_position);
        let retention = Duration::from_millis(shard.resources.limits.outcome_retention_ms);
        self.outcomes.next_pass_at = shard.now + retention / PASSES_PER_RETENTION;
        Ok(())
    }
}
