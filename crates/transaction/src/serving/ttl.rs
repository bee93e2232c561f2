//! Decides when expired documents are deleted, and holds new work until the due ones are.
//!
//! Only the deletion makes a document invisible, so the wait affects how soon that happens and never serializability.
//!
//! # Invariants
//! - A database with a schema deletes only documents that were due when its version was confirmed to be the current one,
//!   by the directory, or by a front that the directory does not contradict. Otherwise it deletes nothing.
//! - Every time here is a result of this leader's `get_expiry_time_ms`, which a majority of the voters has reached.
//! - A read starts on an applied state without the documents that were due at its arrival, unless their deletion could
//!   not enter the log within `MAX_EXPIRY_WAIT`.
//! - It deletes nothing while a newer version is known whose longer and removed TTLs are not stored yet.

use super::ServingCopy;
use crate::moves::limit_optional_wait;
use crate::shard::Shard;
use crate::state::write_set::WriteSet;
use crate::sweep::Sweep;
use crate::task::{Blocked, ExpiryWait, Progress};
use hearthdb_base::Instant;
use hearthdb_protocol::data::{DataOperation, DataResponse, LeaderTime, SchemaConfirmation, SchemaHint};
use hearthdb_protocol::service::ProposalId;
use hearthdb_query::{ExpiryForecast, Maintenance, SchemaContext};
use std::time::Duration;

/// A backlog that takes longer to delete stays visible meanwhile, so that the database stays available.
const MAX_EXPIRY_WAIT: Duration = Duration::from_secs(1);
/// The visits of the sweep are several seconds late, so a database whose next document expires sooner stays active.
const MIN_SUMMARIZED_DELAY_MS: i64 = 5_000;

/// The state of a `DocumentExpiry` that has a TTL index and no due document.
pub(super) struct ForecastSummary {
    forecast: ExpiryForecast,
    visit_time_ms: Option<i64>,
}

impl ForecastSummary {
    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.forecast.get_heap_bytes()
    }
}

#[derive(Default)]
pub(super) struct DocumentExpiry {
    /// Describes the newest state. `None` after a commit that may have changed it.
    forecast: Option<ExpiryForecast>,
    /// The expiry time for which the shard's `Sweep` has scheduled a visit.
    visit_time_ms: Option<i64>,
    /// The time up to which an unapplied maintenance step has deleted all expired documents, if it ends a backlog.
    unapplied_time_ms: Option<i64>,
    /// The same for the latest such step that is applied, and the number of those.
    applied_time_ms: Option<i64>,
    applied_step_count: u64,
    /// When a request first found expired documents that no such step has covered since.
    backlog_started_at: Option<Instant>,
    /// When the schema's version was the current one. The step that ends the backlog consumes it.
    confirmed_time_ms: Option<i64>,
    /// The latest unapplied commit that may have changed or deleted the document that expires first.
    unapplied_change: Option<ProposalId>,
    has_read_awaiting_change: bool,
    /// A sweep's erasure must also cover the documents whose deletion waits for a confirmation.
    pub is_sweep_pending: bool,
}

impl DocumentExpiry {
    pub fn from_summary(summary: Option<Box<ForecastSummary>>) -> Self {
        let (forecast, visit_time_ms) =
            summary.map_or((ExpiryForecast::NEVER, None), |summary| (summary.forecast, summary.visit_time_ms));
        Self { forecast: Some(forecast), visit_time_ms, ..Self::default() }
    }

    /// Returns false while the database needs its own timer to delete documents on time.
    pub fn can_summarize(&self, shard: &Shard<'_>) -> bool {
        let is_distant = |time_ms| shard.context.get_expiry_time_ms() + MIN_SUMMARIZED_DELAY_MS < time_ms;
        self.forecast.as_ref().is_some_and(|forecast| forecast.time_ms.is_none_or(is_distant))
    }

    /// Requires `can_summarize`. Returns `None` without a TTL index.
    pub fn take_summary(&mut self) -> Option<Box<ForecastSummary>> {
        let forecast = self.forecast.take().filter(ExpiryForecast::has_ttl_index)?;
        Some(Box::new(ForecastSummary { forecast, visit_time_ms: self.visit_time_ms }))
    }

    pub fn record_commit(&mut self, writes: &WriteSet, proposal: ProposalId) {
        let may_have_expiring_document = self.forecast.as_ref().is_none_or(|forecast| forecast.time_ms.is_some());
        self.forecast.take_if(|forecast| forecast.is_invalidated(|start, end| writes.overlaps_range(start, end)));
        if may_have_expiring_document && self.forecast.is_none() {
            self.unapplied_change = Some(proposal);
        }
    }

    /// Returns whether a read may be waiting for a proposal up to `applied_proposal`.
    pub fn handle_applied(&mut self, applied_proposal: ProposalId) -> bool {
        self.unapplied_change.take_if(|proposal| *proposal <= applied_proposal);
        std::mem::take(&mut self.has_read_awaiting_change)
    }

    pub fn handle_step_applied(&mut self) {
        if let Some(time_ms) = self.unapplied_time_ms.take() {
            (self.applied_time_ms, self.backlog_started_at) = (Some(time_ms), None);
            self.applied_step_count += 1;
        }
    }
}

impl ServingCopy {
    /// Precedes the end of the database's own timer. An earlier visit that is still to come schedules the next one, so
    /// a database whose expiry keeps being extended has one visit and not one per extension.
    pub fn schedule_expiry_visit(&mut self, shard: &mut Shard<'_>, sweep: &mut Sweep) {
        let next_time_ms = self.expiry.forecast.as_ref().and_then(|forecast| forecast.time_ms);
        let is_covered = |time_ms: i64| {
            self.expiry.visit_time_ms.is_some_and(|visit_ms| {
                visit_ms == time_ms || (visit_ms < time_ms && shard.context.get_expiry_time_ms() < visit_ms)
            })
        };
        if let Some(time_ms) = next_time_ms.filter(|time_ms| !is_covered(*time_ms))
            && sweep.schedule_visit(shard.context, shard.database, time_ms, shard.resources.limits.purge_period)
        {
            self.expiry.visit_time_ms = next_time_ms;
        }
    }

    /// Records that the schema had no unknown version at `time_ms`.
    pub(super) fn confirm_schema_ttls(&mut self, time_ms: i64) {
        self.expiry.confirmed_time_ms = self.expiry.confirmed_time_ms.max(Some(time_ms));
    }

    /// Returns the context of a program that may delete expired documents.
    pub(super) fn build_expiry_context(&self, shard: &Shard<'_>) -> SchemaContext {
        SchemaContext {
            confirmed_time_ms: self.get_confirmed_time_ms(),
            max_expiry_time_ms: Some(shard.context.get_expiry_time_ms()),
            adopted_version: self.schema.get_ttl_base_version(),
            ..SchemaContext::default()
        }
    }

    fn get_confirmed_time_ms(&self) -> Option<i64> {
        self.expiry.confirmed_time_ms.filter(|_| self.schema.has_current_ttls())
    }

    /// Returns whether a step at `time_ms` may delete a document.
    fn has_expiry_work(&self, time_ms: i64) -> bool {
        let confirmed_time_ms = self.get_confirmed_time_ms();
        self.expiry.forecast.as_ref().is_none_or(|forecast| forecast.has_deletable_document(time_ms, confirmed_time_ms))
    }

    /// Follows the proposal of a maintenance step that ran at `time_ms`.
    pub(super) fn record_expiry_step(&mut self, forecast: ExpiryForecast, time_ms: i64) {
        let covered_time_ms = forecast.time_ms.map_or(time_ms, |next_ms| time_ms.min(next_ms.saturating_sub(1)));
        // This step may be the visit, which a clock that has been set back makes too early.
        (self.expiry.forecast, self.expiry.visit_time_ms) = (Some(forecast), None);
        let has_work = self.has_expiry_work(time_ms);
        self.expiry.unapplied_time_ms = (!has_work).then_some(covered_time_ms);
        if has_work {
            // The confirmation may have arrived while a job ran the step.
            self.executor.add_maintenance(Maintenance::Continue);
        } else {
            self.expiry.confirmed_time_ms.take_if(|confirmed_time_ms| *confirmed_time_ms <= covered_time_ms);
        }
    }

    /// Waits until the applied state lacks the documents that had expired when the request arrived. Later ones do not
    /// count, or else a database in which documents expire continuously would make every request wait for the limit.
    /// Returns a response if the front must first confirm the schema's version.
    pub(super) fn wait_for_expiry(
        &mut self,
        shard: &mut Shard<'_>,
        operation: &DataOperation,
        hint: &SchemaHint,
        progress: &mut Progress,
    ) -> Result<Option<DataResponse>, Blocked> {
        self.refresh_forecast(shard)?;
        let expiry = &self.expiry;
        let is_applied = expiry.unapplied_time_ms.is_none();
        // A `Write` runs on the newest state, which includes `unapplied_change`, so it does not wait for that.
        let unapplied_change = expiry.unapplied_change.filter(|_| !matches!(operation, DataOperation::Write { .. }));
        if unapplied_change.is_none() && expiry.forecast.as_ref().is_some_and(|forecast| forecast.time_ms.is_none()) {
            return Ok(None);
        }
        let now_ms = shard.context.get_expiry_time_ms();
        let (keyspace, received_at) = (self.identity.keyspace, progress.timer.received_at);
        let wait = match &mut progress.expiry_wait {
            Some(wait) => wait,
            wait @ None => wait.insert(ExpiryWait {
                arrival_time_ms: now_ms,
                applied_step_count: expiry.applied_step_count,
                deadline: limit_optional_wait(shard, keyspace, shard.now + MAX_EXPIRY_WAIT, operation, received_at)?,
                awaited_change: None,
            }),
        };
        wait.arrival_time_ms = wait.arrival_time_ms.min(now_ms);
        let is_due = expiry.forecast.as_ref().is_none_or(|forecast| forecast.is_due(wait.arrival_time_ms));
        let has_covering_step =
            expiry.applied_step_count > wait.applied_step_count && expiry.applied_time_ms >= Some(wait.arrival_time_ms);
        if has_covering_step || !is_due {
            return unapplied_change.map_or(Ok(()), |change| self.wait_for_change(shard, change, wait)).map(|()| None);
        }
        let schema_time_ms = expiry.forecast.as_ref().and_then(|forecast| forecast.schema_time_ms);
        let mut lookup_deadline = None;
        if hint.version > 0 && schema_time_ms.is_some_and(|time_ms| time_ms <= wait.arrival_time_ms) {
            // The request may have been delayed, or its front paused or cut off, since a newer version was applied.
            lookup_deadline = self.schema.lookup.require_recent_lookup(
                shard,
                &self.executor.settings.name,
                progress.timer.received_at,
            );
            if lookup_deadline.is_none()
                && let Some(response) = self.confirm_request_version(shard, hint, wait.arrival_time_ms)
            {
                return Ok(Some(response));
            }
        }
        if self.has_expiry_work(wait.arrival_time_ms) {
            self.executor.add_maintenance(Maintenance::Continue);
        } else if is_applied && hint.version == 0 {
            // The request bypasses the schema of a staged database, so nothing confirms its version.
            return Ok(None);
        }
        let deadline = wait.deadline.min(*self.expiry.backlog_started_at.get_or_insert(shard.now) + MAX_EXPIRY_WAIT);
        let deadline = lookup_deadline.unwrap_or(deadline).min(deadline);
        if shard.now < deadline { Err(Blocked::WaitUntil(deadline)) } else { Ok(None) }
    }

    /// Called when the newest state has no document that was due at the request's arrival. Waits if the applied state
    /// has one, which the commits up to `change` extend or delete. They are in the log, so the term ends if they stall.
    fn wait_for_change(
        &mut self,
        shard: &mut Shard<'_>,
        change: ProposalId,
        wait: &mut ExpiryWait,
    ) -> Result<(), Blocked> {
        if *wait.awaited_change.get_or_insert(change) <= shard.state.applied_proposal {
            return Ok(());
        }
        let view = self.get_applied_view(shard);
        let forecast = self.executor.read_inline(shard, &view, hearthdb_query::forecast_expiry);
        let deadline = match forecast.map(|forecast| forecast.is_due(wait.arrival_time_ms)) {
            Some(false) => return Ok(()),
            Some(true) if !shard.context.is_log_exhausted() => shard.now + MAX_EXPIRY_WAIT / 2,
            // The forecast needs the disk, or the commits wait for space, which must not stop reads.
            _ if shard.now < wait.deadline => wait.deadline,
            _ => return Ok(()),
        };
        self.expiry.has_read_awaiting_change = true;
        Err(Blocked::WaitUntil(deadline))
    }

    /// Confirms the schema's version up to `arrival_time_ms`, if the latest lookup or else the front allows that. Returns
    /// the response that queries the front, unless it has responded.
    fn confirm_request_version(
        &mut self,
        shard: &Shard<'_>,
        hint: &SchemaHint,
        arrival_time_ms: i64,
    ) -> Option<DataResponse> {
        let add_lifetime = |time_ms: i64| time_ms.saturating_add(SchemaHint::LIFETIME_MS);
        let known_time_ms =
            self.expiry.confirmed_time_ms.max(self.schema.lookup.get_result_time_ms().map(add_lifetime));
        let term = shard.context.get_term();
        let time_ms = match hint.confirmation {
            _ if known_time_ms >= Some(arrival_time_ms) => arrival_time_ms,
            SchemaConfirmation::Confirmed(time) if time.term == term => add_lifetime(time.unix_time_ms),
            SchemaConfirmation::Declined => return None,
            _ => {
                let time = LeaderTime { term, unix_time_ms: shard.context.get_expiry_time_ms() };
                return Some(DataResponse::SchemaUnconfirmed(time));
            }
        };
        self.confirm_schema_ttls(time_ms.min(arrival_time_ms));
        None
    }

    /// Starts the deletion of the documents that have expired while no request arrived.
    pub fn request_due_expiry(&mut self, shard: &mut Shard<'_>) {
        let now_ms = shard.context.get_expiry_time_ms();
        self.expiry.confirmed_time_ms.take_if(|time_ms| *time_ms > now_ms);
        if self.request_confirmed_expiry(shard) {
            return;
        }
        self.expiry.confirmed_time_ms = None;
        let schema_time_ms = self.expiry.forecast.as_ref().and_then(|forecast| forecast.schema_time_ms);
        match schema_time_ms.is_some_and(|time_ms| time_ms <= now_ms) {
            true => self.schema.lookup.start_lookup(shard, &self.executor.settings.name),
            false => self.expiry.is_sweep_pending = false,
        }
    }

    /// Requests a step if it may delete a document without another confirmation, and returns whether it did.
    pub(super) fn request_confirmed_expiry(&mut self, shard: &mut Shard<'_>) -> bool {
        if self.refresh_forecast(shard).is_ok() && !self.has_expiry_work(shard.context.get_expiry_time_ms()) {
            return false;
        }
        self.executor.add_maintenance(Maintenance::Continue);
        if self.get_confirmed_time_ms().is_some() && std::mem::take(&mut self.expiry.is_sweep_pending) {
            self.request_erasure(self.get_outcome_expiry(shard));
        }
        true
    }

    /// If the forecast needs much time or many disk reads, it stays unknown until a maintenance step reports it.
    fn refresh_forecast(&mut self, shard: &mut Shard<'_>) -> Result<(), Blocked> {
        if self.expiry.forecast.is_none() {
            let view = self.get_newest_view(shard);
            self.expiry.forecast = self.executor.poll_inline(shard, &view, hearthdb_query::forecast_expiry)?;
            if self.schema.get_ttl_base_version() > 0 {
                self.expiry.forecast.iter_mut().for_each(ExpiryForecast::assign_all_to_schema);
            }
        }
        Ok(())
    }
}
