//! Runs the work that no client requested, one commit at a time.
//!
//! A request may be lost, at a move or a leader transfer: the database's next statement, or the next sweep, repeats it.

use super::ServingCopy;
use super::capacity::{DatabaseSize, is_log_reserved, is_within_disk_margin};
use super::statement::build_program;
use crate::execution::{Program, ProgramKind};
use crate::shard::Shard;
use crate::state::outcome::DatabasePosition;
use crate::state::write_set::append_write;
use crate::task::{Blocked, MaintenanceStep, Progress, Task, TaskKind};
use bytes::Bytes;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_query::{Maintenance, MaintenanceReport, StatementOutput};
use std::time::Duration;

/// Every database of a store may be waiting at once.
const LOG_SPACE_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Deletions need space in the log and in a run before a merge frees more. At this rate, checkpoints and merges keep up.
const MARGIN_BYTES_PER_SECOND: f64 = 8e6;

impl ServingCopy {
    pub fn request_maintenance(&mut self, output: &StatementOutput) {
        self.executor.request_maintenance(output);
    }

    /// Requests that all obsolete rows, and the stored replies that no retry can need, leave the files.
    pub fn request_sweep(&mut self, shard: &Shard<'_>) {
        self.request_erasure(self.get_outcome_expiry(shard));
        self.expiry.is_sweep_pending = true;
        self.request_outcome_pass(shard, true);
    }

    pub(super) fn request_erasure(&mut self, reply_cutoff: DatabasePosition) {
        self.requested_reply_cutoff = self.requested_reply_cutoff.max(Some(reply_cutoff));
        self.executor.add_maintenance(Maintenance::Continue);
    }

    pub(super) fn take_maintenance_task(&mut self) -> Option<Task> {
        let is_ready = self.unapplied_step.is_none() && !self.has_maintenance_task;
        let maintenance = self.executor.requested_maintenance.take_if(|_| is_ready)?;
        self.has_maintenance_task = true;
        let step = MaintenanceStep { maintenance, reply_cutoff: self.requested_reply_cutoff.take() };
        Some(Task::new(TaskKind::Maintain(step)))
    }

    pub fn run_maintenance(
        &mut self,
        shard: &mut Shard<'_>,
        step: MaintenanceStep,
        progress: &mut Progress,
    ) -> Result<(), Blocked> {
        self.run_maintenance_step(shard, step, progress)?;
        self.has_maintenance_task = false;
        Ok(())
    }

    fn wait_for_log_space(&mut self, shard: &mut Shard<'_>, progress: &Progress) -> Result<(), Blocked> {
        if !is_log_reserved(shard) {
            return Ok(());
        }
        self.release_write_priority(shard, progress.id);
        Err(Blocked::WaitUntil(shard.now + LOG_SPACE_POLL_INTERVAL))
    }

    fn run_maintenance_step(
        &mut self,
        shard: &mut Shard<'_>,
        step: MaintenanceStep,
        progress: &mut Progress,
    ) -> Result<(), Blocked> {
        if shard.state.is_draining {
            return Ok(());
        }
        self.load_schema_state(shard)?;
        self.wait_until_writable(shard, progress)?;
        if progress.finished.is_none() {
            self.wait_for_log_space(shard, progress)?;
            if shard.now < self.executor.next_maintenance_time && is_within_disk_margin(shard) {
                self.release_write_priority(shard, progress.id);
                return Err(Blocked::WaitUntil(self.executor.next_maintenance_time));
            }
        }
        let view = self.get_newest_view(shard);
        let program = Program {
            schema: self.build_expiry_context(shard),
            ..build_program(shard, &self.executor, ProgramKind::Maintain(step), &Bytes::new(), 1)
        };
        let (output, mut writes) = self.run_on_newest_state(shard, view, &program, progress)?;
        // The log can have filled while a job ran the step.
        self.wait_for_log_space(shard, progress)?;
        let Some(report) = output.maintenance_report else {
            tracing::warn!(database = shard.database.0, "a maintenance step failed");
            return Ok(());
        };
        if let (Some(reply_cutoff), Some(_)) = (step.reply_cutoff, output.maintenance) {
            self.request_erasure(reply_cutoff);
        }
        self.schema.redact_failure(&mut writes);
        self.executor.next_maintenance_time =
            shard.now + Duration::from_secs_f64(writes.get_size_bytes() as f64 / MARGIN_BYTES_PER_SECOND);
        let (MaintenanceReport { time_ms, expiry_forecast, size_bytes, index_corruption }, has_writes) =
            (*report, !writes.is_empty());
        if let Some(reason) = index_corruption {
            super::schema::report_index_corruption(shard, self.get_name(), reason);
        }
        if has_writes && is_planted(PlantedBug::ExpiryOutsideSerialOrder) {
            let keyspace = self.identity.keyspace;
            self.unapplied_step = Some(shard.propose(|batch| {
                writes.iter().for_each(|(key, value)| append_write(batch, keyspace, key, value.as_ref()));
            }));
        } else if has_writes {
            self.unapplied_step = Some(self.propose_writes(shard, writes));
        }
        self.size = size_bytes.map_or(self.size, DatabaseSize::from_exact_bytes);
        self.record_expiry_step(expiry_forecast, time_ms);
        if self.unapplied_step.is_none() {
            self.expiry.handle_step_applied();
            self.should_resume = true;
        }
        Ok(())
    }
}
