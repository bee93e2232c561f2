//! Converts a copy on which nothing runs to a summary, and back.
//!
//! # Invariants
//! - Each field of a restored copy has the value that it had, or one that a new copy could have.

use super::ServingCopy;
use super::capacity::DatabaseSize;
use super::change_history::ChangeHistory;
use super::outcomes::OutcomeState;
use super::staged_name::NameState;
use super::ttl::{DocumentExpiry, ForecastSummary};
use crate::shard::Shard;
use crate::state::record::ActivatedCopy;
use crate::sweep::Sweep;
use hearthdb_base::CommitTime;
use hearthdb_query::KnownDefinitions;
use std::sync::Arc;

pub(crate) struct CopySummary {
    pub identity: ActivatedCopy,
    pub name: Arc<str>,
    definitions: KnownDefinitions,
    /// `None` without a TTL index.
    forecast: Option<Box<ForecastSummary>>,
    /// 0 if the database has no schema, or its state has not been read.
    schema_version: u64,
    size: DatabaseSize,
    /// An upper bound, or 0 if none is known.
    stored_reply_bytes: u64,
    outcomes: OutcomeState,
    commit_time: CommitTime,
}

impl CopySummary {
    pub fn get_heap_bytes(&self) -> usize {
        let forecast_bytes = self.forecast.as_ref().map_or(0, |forecast| forecast.get_memory_bytes());
        2 * size_of::<usize>() + self.name.len() + forecast_bytes + self.outcomes.index.get_heap_bytes()
    }
}

impl ServingCopy {
    /// Unless it `is_recent`, the copy no longer records that it has been used under its final name, as an evicted one
    /// does.
    pub fn restore_summary(&mut self, summary: CopySummary, is_recent: bool) {
        self.executor.known_definitions = summary.definitions;
        self.expiry = DocumentExpiry::from_summary(summary.forecast);
        self.schema.restore_version(summary.schema_version);
        self.size = summary.size;
        self.outcomes = summary.outcomes;
        self.change_history = ChangeHistory::new(summary.commit_time);
        self.stored_replies.restore_upper_bound(summary.stored_reply_bytes);
        if is_recent {
            self.name_state = NameState::Live { last_staged_proposal: None };
        }
    }

    /// Returns whether `take_summary` would lose nothing. The database must have no task.
    pub fn can_summarize(&self, shard: &Shard<'_>) -> bool {
        // The pattern names every field, so that a new one needs a decision here.
        let Self {
            identity: _,
            is_rebalancing: _,
            does_drain_hold_writes: _,
            size: _,
            outcomes: _,
            // Its head matters only to an older snapshot.
            change_history: _,
            // `is_idle` tests these.
            versions: _,
            transactions: _,
            cursors: _,
            unsent_replies: _,
            // These matter only while a task exists.
            write_priority: _,
            should_resume: _,
            is_apply_awaited: _,
            executor,
            priorities,
            schema,
            expiry,
            has_maintenance_task,
            requested_reply_cutoff,
            outcome_pass,
            unapplied_step,
            captured_changes,
            drain_deadline,
            is_frozen,
            is_dropping,
            name_state,
            stored_replies,
            conflict_count,
            repair_count,
        } = self;
        let applied_proposal = Some(shard.state.applied_proposal);
        self.is_idle()
            && matches!(*name_state, NameState::Live { last_staged_proposal } if last_staged_proposal <= applied_proposal)
            && conflict_count + repair_count == 0
            && !priorities.has_deadlock_keys()
            && !(*has_maintenance_task || *is_frozen || *is_dropping)
            && executor.requested_maintenance.is_none()
            && requested_reply_cutoff.is_none()
            && outcome_pass.is_none()
            && unapplied_step.is_none()
            && captured_changes.is_none()
            && drain_deadline.is_none()
            && schema.is_settled()
            && stored_replies.is_far_below_limit(shard)
            && expiry.can_summarize(shard)
    }

    /// Requires `can_summarize`. The caller must drop `self`.
    pub fn take_summary(&mut self, shard: &mut Shard<'_>, sweep: &mut Sweep) -> CopySummary {
        self.schedule_expiry_visit(shard, sweep);
        CopySummary {
            identity: self.identity,
            name: self.executor.settings.name.clone(),
            definitions: std::mem::take(&mut self.executor.known_definitions),
            forecast: self.expiry.take_summary(),
            schema_version: self.schema.get_adopted_version(),
            size: self.size,
            outcomes: std::mem::take(&mut self.outcomes),
            commit_time: self.change_history.get_commit_time(),
            stored_reply_bytes: self.stored_replies.get_known_upper_bound(),
        }
    }
}
