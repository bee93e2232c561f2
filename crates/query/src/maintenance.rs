//! Work that statements request and no client waits for: deleting expired documents and the rows of dropped
//! collections and indexes, dropping abandoned index builds, updating statistics, and checking and
//! repairing the indexes of an earlier release.
//!
//! Every statement sees in the definitions whether work remains, so work that a failover or a move has interrupted
//! continues with the database's next statement.

use bytes::Bytes;
use hearthdb_document::{Document, Result, Writer};

use crate::commands::parse_collection_name;
use crate::index_check::IndexCheck;
use crate::keyspace::StepBudget;
use crate::metadata::{END_POSITION, IndexBuild};
use crate::statement::Statement;
use crate::{ExpiryForecast, Maintenance, MaintenanceReport, StatementOutput, get_command_properties};

/// A build whose command has not run for this long has lost its client.
const BUILD_TIMEOUT_MS: u64 = 60_000;
/// A drop spends one part in this many of a step on each id, so a small collection needs no later step.
const IMMEDIATE_DELETION_DIVISOR: usize = 64;

impl Statement<'_> {
    /// Deletes the rows of a collection or an index, now or in later steps. The caller removes its definition.
    pub fn release_id(&self, id: u16) -> Result<()> {
        self.reset_statistics(id)?;
        self.delete_dropped_rows(id, &[], self.context.limits.max_step_bytes / IMMEDIATE_DELETION_DIVISOR)
    }

    #[inline]
    pub fn has_unfinished_maintenance(&self) -> bool {
        let metadata = self.borrow_metadata();
        let progress = metadata.get_progress();
        metadata.needs_index_repair()
            || !progress.dropped_ids.is_empty()
            || progress.index_builds.iter().any(|build| self.has_timed_out(build))
            || progress.statistics.as_ref().is_some_and(|state| state.position != END_POSITION)
    }

    pub fn run_maintenance_step(&self, maintenance: Maintenance) -> Result<StatementOutput> {
        match maintenance {
            Maintenance::Continue => {}
            Maintenance::RecordWatch => self.record_watch()?,
            Maintenance::CompactStatistics => self.compact_statistics()?,
            Maintenance::StartStatistics => self.start_statistics()?,
            Maintenance::DropIndexBuilds => self.drop_index_builds(|_| true)?,
        }
        self.resume_required_recording()?;
        self.advance_statistics()?;
        let index_corruption = self.advance_index_check()?;
        let (time_ms, expiry_forecast) = (self.get_expiry_time_ms(), self.delete_obsolete_rows()?);
        if self.trim_change_history(false)? || self.has_expiry_backlog(&expiry_forecast) {
            self.maintenance.set(Some(Maintenance::Continue));
        }
        // Reading the size conflicts with every concurrent write, so other steps do without it.
        let size_bytes = if maintenance == Maintenance::StartStatistics { self.read_stored_size()? } else { None };
        let maintenance_report =
            Some(Box::new(MaintenanceReport { time_ms, expiry_forecast, size_bytes, index_corruption }));
        Ok(StatementOutput { maintenance_report, ..StatementOutput::from_reply(Writer::default()) })
    }

    /// Runs one step of `compact`, which deletes all obsolete rows and then requests their erasure.
    pub fn run_compaction_step(&self) -> Result<StatementOutput> {
        let is_unfinished = self.has_expiry_backlog(&self.delete_obsolete_rows()?)
            || !self.borrow_metadata().get_progress().dropped_ids.is_empty()
            || self.has_unfinished_text_rebuild()
            || self.trim_change_history(true)?;
        if !is_unfinished {
            self.advance_positions_past_deleted_keys()?;
        }
        let output = StatementOutput::from_reply(Writer::default());
        Ok(StatementOutput { is_unfinished, requests_erasure: !is_unfinished, ..output })
    }

    /// Moves each stored position to the next existing key, because the key of a deleted row holds a document's values.
    /// No position passes a row, so the builds and the statistics stay valid.
    fn advance_positions_past_deleted_keys(&self) -> Result<()> {
        let metadata = self.get_metadata();
        let mut progress = metadata.get_progress().clone();
        for build in &mut progress.index_builds {
            build.position = self.keyspace.find_next_position([build.collection_id], &build.position)?;
        }
        if let Some(state) = &mut progress.statistics {
            state.position = self.keyspace.find_next_position(metadata.list_live_ids(), &state.position)?;
        }
        let mut index_check = metadata.borrow_owner().index_check.clone();
        if let Some(IndexCheck::Pending(position)) = &mut index_check {
            *position = self.keyspace.find_next_position(metadata.list_live_ids(), position)?;
        }
        self.change_definitions(|definitions| (definitions.progress, definitions.index_check) = (progress, index_check))
    }

    /// Drops the abandoned builds of the collection in which `command` stores documents, so that they reject none.
    /// Only skipping their checks would let a later command resume a build that lacks entries.
    #[inline]
    pub fn drop_abandoned_builds(&self, command: Document<'_>) -> Result<()> {
        if !self.borrow_metadata().get_progress().index_builds.iter().any(|build| self.is_abandoned(build))
            || !get_command_properties(command.as_bytes()).stores_documents
        {
            return Ok(());
        }
        let metadata = self.get_metadata();
        let collection = parse_collection_name(command).ok().and_then(|name| metadata.find_collection(name));
        let Some(collection) = collection else { return Ok(()) };
        self.drop_index_builds(|build| build.collection_id == collection.record.id && self.is_abandoned(build))
    }

    /// Deletes one step's share of the expired documents and of the dropped rows.
    fn delete_obsolete_rows(&self) -> Result<ExpiryForecast> {
        let step_bytes = self.context.limits.max_step_bytes;
        self.drop_index_builds(|build| self.has_timed_out(build))?;
        self.advance_text_rebuild()?;
        self.delete_expired_documents(&StepBudget::new(step_bytes))?;
        if let Some((id, position)) = self.get_metadata().get_progress().dropped_ids.last() {
            self.delete_dropped_rows(*id, position, step_bytes)?;
        }
        self.forecast_expiry()
    }

    fn has_expiry_backlog(&self, forecast: &ExpiryForecast) -> bool {
        forecast.has_deletable_document(self.get_expiry_time_ms(), self.context.schema.confirmed_time_ms)
    }

    /// A repair repeats a statement at its original time, which can precede a running build.
    pub fn is_abandoned(&self, build: &IndexBuild) -> bool {
        self.context.now_ms > build.updated_at_ms && self.has_timed_out(build)
    }

    /// Also holds after a backward clock step.
    fn has_timed_out(&self, build: &IndexBuild) -> bool {
        self.context.now_ms.abs_diff(build.updated_at_ms) > BUILD_TIMEOUT_MS
    }

    fn delete_dropped_rows(&self, id: u16, start: &[u8], budget_bytes: usize) -> Result<()> {
        let budget = StepBudget::new(budget_bytes);
        let position = self.keyspace.visit_rows_from(id, start, &budget, |key, _| {
            budget.charge_write(key.len());
            self.keyspace.delete(Bytes::copy_from_slice(key))
        })?;
        self.change_definitions(|definitions| {
            let dropped_ids = &mut definitions.progress.dropped_ids;
            dropped_ids.retain(|dropped| dropped.0 != id);
            dropped_ids.extend((position != END_POSITION).then_some((id, position)));
        })
    }
}
