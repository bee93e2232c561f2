//! Schedules the deletion of a region's expired objects, at its first data shard that has formed. The wall clock selects
//! the partition, so a new leader continues the pass without stored state.

use super::spool::Spool;
use super::take_output;
use crate::error::Result;
use crate::layout::PARTITION_COUNT;
use crate::retention::delete_expired_objects;
use hearthdb_base::{Instant, JobId, JobOutput};
use hearthdb_protocol::service::LeaderContext;

const PASSES_PER_RETENTION: u64 = 14;

#[derive(Default)]
pub(super) struct Expiry {
    /// With the end of its steps.
    job: Option<(JobId, u64)>,
    /// A step is one partition of one pass.
    next_step: Option<u64>,
    next_job_at: Instant,
}

impl Expiry {
    pub fn handle_timer(&mut self, context: &mut dyn LeaderContext, spool: &Spool) {
        let is_due = self.job.is_none() && context.get_time() >= self.next_job_at;
        let Some(log) = spool.get_log().filter(|_| is_due && context.find_older_shard().is_none()) else { return };
        let now_ms = context.get_expiry_time_ms();
        let step_ms =
            (log.archive.retention_seconds.saturating_mul(1000) / PASSES_PER_RETENTION / PARTITION_COUNT).max(1);
        let end_step = now_ms.max(0) as u64 / step_ms + 1;
        let next_step = self.next_step.filter(|step| *step <= end_step).unwrap_or(end_step - 1);
        let steps = next_step.max(end_step.saturating_sub(PARTITION_COUNT))..end_step;
        if !steps.is_empty() {
            let horizon_ms = log.archive.compute_horizon_ms(now_ms);
            let job = spool.spawn_job(context, log, move |bucket| delete_expired_objects(&bucket?, steps, horizon_ms));
            (self.job, self.next_step) = (Some((job, end_step)), Some(next_step));
            self.next_job_at = context.get_time() + spool.get_upload_interval();
        }
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        self.job.is_some_and(|(own, _)| own == job)
    }

    pub fn handle_job(&mut self, output: JobOutput) {
        let (_, end_step) = self.job.take().expect("the job is running");
        match take_output::<Result>(output) {
            Ok(()) => self.next_step = Some(end_step),
            Err(error) => tracing::warn!(%error, "cannot delete expired objects of the archive"),
        }
    }
}
