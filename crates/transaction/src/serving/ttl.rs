//! Decides when expired documents are deleted, and holds new work until the due ones are.
//!
//! Only the deletion makes a document invisible, so the wait affects how soon that happens and never serializability.

use super::ServingCopy;
use crate::shard::Shard;
use crate::task::{Blocked, Progress};
use crate::write_set::WriteSet;
use hearthdb_base::Instant;
use hearthdb_query::{ExpiryForecast, Maintenance};
use std::time::Duration;

/// A backlog that takes longer to delete stays visible meanwhile, so that the database stays available.
const MAX_EXPIRY_WAIT: Duration = Duration::from_secs(1);
/// The visits of the sweep are several seconds late, so a database whose next document expires sooner stays active.
const MIN_SUMMARIZED_DELAY_MS: i64 = 5_000;

#[derive(Default)]
pub(super) struct DocumentExpiry {
    /// Describes the newest state. `None` after a commit that may have changed it.
    forecast: Option<ExpiryForecast>,
    /// The shard's `Sweep` has been told the time of `forecast`.
    is_visit_scheduled: bool,
    /// The time of a maintenance step that left no expired document and is not applied yet.
    unapplied_time_ms: Option<i64>,
    /// The time of the latest such step that is applied.
    applied_time_ms: Option<i64>,
    /// When a request first found expired documents that no such step has covered since.
    backlog_started_at: Option<Instant>,
}

impl DocumentExpiry {
    /// `forecast` is a result of `into_summary`.
    pub fn from_summary(forecast: Option<Box<ExpiryForecast>>) -> Self {
        let forecast = Some(forecast.map_or(ExpiryForecast::NEVER, |forecast| *forecast));
        Self { forecast, is_visit_scheduled: true, ..Self::default() }
    }

    /// Returns false while the database needs its own timer to delete documents on time.
    pub fn can_summarize(&self, shard: &Shard<'_>) -> bool {
        let is_distant = |time_ms| shard.context.get_unix_time_ms() + MIN_SUMMARIZED_DELAY_MS < time_ms;
        self.forecast.as_ref().is_some_and(|forecast| forecast.time_ms.is_none_or(is_distant))
    }

    /// Returns `None` without a TTL index.
    pub fn into_summary(self) -> Option<Box<ExpiryForecast>> {
        self.forecast.filter(ExpiryForecast::has_ttl_index).map(Box::new)
    }

    pub fn get_unscheduled_time_ms(&self) -> Option<i64> {
        self.forecast.as_ref()?.time_ms.filter(|_| !self.is_visit_scheduled)
    }

    pub fn record_commit(&mut self, writes: &WriteSet) {
        self.forecast.take_if(|forecast| forecast.is_invalidated(|start, end| writes.overlaps_range(start, end)));
    }

    /// Follows the proposal of a maintenance step that ran at `time_ms`.
    pub fn record_step(&mut self, forecast: ExpiryForecast, time_ms: i64) {
        self.unapplied_time_ms = (!forecast.is_due(time_ms)).then_some(time_ms);
        (self.forecast, self.is_visit_scheduled) = (Some(forecast), false);
    }

    pub fn handle_step_applied(&mut self) {
        if let Some(time_ms) = self.unapplied_time_ms.take() {
            (self.applied_time_ms, self.backlog_started_at) = (Some(time_ms), None);
        }
    }
}

impl ServingCopy {
    /// Waits until the applied state lacks the documents that had expired when the request arrived. Later ones do not
    /// count, or else a database in which documents expire continuously would make every request wait for the limit.
    pub(super) fn wait_for_expiry(&mut self, shard: &mut Shard<'_>, progress: &mut Progress) -> Result<(), Blocked> {
        self.refresh_forecast(shard)?;
        let expiry = &mut self.expiry;
        let is_applied = expiry.unapplied_time_ms.is_none();
        if is_applied && expiry.forecast.as_ref().is_some_and(|forecast| forecast.time_ms.is_none()) {
            return Ok(());
        }
        let (arrival_time_ms, earlier_time_ms) =
            *progress.expiry_times_ms.get_or_insert_with(|| (shard.context.get_unix_time_ms(), expiry.applied_time_ms));
        let is_due = expiry.forecast.as_ref().is_none_or(|forecast| forecast.is_due(arrival_time_ms));
        let has_covering_step =
            expiry.applied_time_ms != earlier_time_ms && expiry.applied_time_ms >= Some(arrival_time_ms);
        if has_covering_step || (is_applied && !is_due) {
            return Ok(());
        }
        if is_due {
            self.executor.add_maintenance(Maintenance::Continue);
        }
        let deadline = *expiry.backlog_started_at.get_or_insert(shard.now) + MAX_EXPIRY_WAIT;
        if shard.now < deadline { Err(Blocked::WaitUntil(deadline)) } else { Ok(()) }
    }

    /// Starts the deletion of the documents that have expired while no request arrived.
    pub fn request_due_expiry(&mut self, shard: &mut Shard<'_>) {
        let is_due = |forecast: &ExpiryForecast, shard: &Shard<'_>| forecast.is_due(shard.context.get_unix_time_ms());
        if self.refresh_forecast(shard).is_err()
            || self.expiry.forecast.as_ref().is_none_or(|forecast| is_due(forecast, shard))
        {
            self.executor.add_maintenance(Maintenance::Continue);
        }
    }

    /// If the forecast needs much time or many disk reads, it stays unknown until a maintenance step reports it.
    fn refresh_forecast(&mut self, shard: &mut Shard<'_>) -> Result<(), Blocked> {
        if self.expiry.forecast.is_none() {
            let view = self.get_newest_view(shard);
            self.expiry.forecast = self.executor.poll_inline(shard, &view, hearthdb_query::forecast_expiry)?;
            self.expiry.is_visit_scheduled = false;
        }
        Ok(())
    }
}
