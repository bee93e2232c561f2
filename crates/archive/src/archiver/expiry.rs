//! Schedules the deletion of expired objects, at a region's first data shard that has formed. The wall clock selects the
//! partition, so a new leader continues the pass without stored state.
//!
//! Every region also does that for the archives of removed regions, so that no outage of one region postpones it.

use super::spool::Spool;
use super::{compute_job_owner, take_output};
use crate::crypto::Nonces;
use crate::error::{ArchiveError, Result};
use crate::layout::PARTITION_COUNT;
use crate::object_store::Bucket;
use crate::retention::ExpiryJob;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{Instant, Job, JobClass, JobId, JobOutput};
use hearthdb_protocol::archive::RegionArchive;
use hearthdb_protocol::service::LeaderContext;
use std::collections::BTreeMap;
use std::time::Duration;

const PASSES_PER_RETENTION: u64 = 14;
/// A repetition can list the whole archive, so the delay before it doubles up to this value.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);

fn is_region_removed(context: &dyn LeaderContext, archive: &RegionArchive) -> bool {
    context.get_topology().removed_regions.iter().any(|region| region.name == archive.region)
}

#[derive(Default)]
struct Schedule {
    /// With the end of its steps.
    job: Option<(JobId, u64)>,
    /// A step is one partition of one pass.
    next_step: Option<u64>,
    next_job_at: Instant,
    retry_delay: Duration,
    /// That of the last job.
    error: Option<ArchiveError>,
}

impl Schedule {
    fn start_due_job(&mut self, context: &mut dyn LeaderContext, spool: &Spool, archive: &RegionArchive) {
        if self.job.is_some() || context.get_time() < self.next_job_at || spool.history_nonces.is_empty() {
            return;
        }
        let now_ms = context.get_expiry_time_ms();
        let pass_ms = archive.retention_seconds.saturating_mul(1000) / PASSES_PER_RETENTION;
        let end_step = now_ms.max(0) as u64 / (pass_ms / PARTITION_COUNT).max(1) + 1;
        let next_step = self.next_step.filter(|step| *step <= end_step).unwrap_or(end_step - 1);
        let partitions = next_step.max(end_step.saturating_sub(PARTITION_COUNT))..end_step;
        if partitions.is_empty() {
            return;
        }
        let is_region_removed = is_region_removed(context, archive);
        let (nonces, history_nonces) = (Nonces::generate(context), spool.history_nonces.clone());
        let job = ExpiryJob { archive: archive.clone(), is_region_removed, history_nonces, partitions, now_ms, nonces };
        let settings = spool.settings.clone();
        let run_job = move || -> Result {
            let bucket = Bucket::open(settings.as_ref(), &job.archive, None)?;
            job.delete_expired_objects(&bucket)
        };
        let job = Job::new(JobClass::ArchiveRequest, run_job).with_owner(compute_job_owner(archive));
        self.job = Some((context.spawn_job(job), end_step));
        self.next_step = Some(next_step);
        let max_retry_delay = MAX_RETRY_DELAY.min(Duration::from_millis(pass_ms));
        let retry_delay = if self.error.is_some() { max_retry_delay.min(2 * self.retry_delay) } else { Duration::ZERO };
        self.retry_delay = retry_delay.max(spool.get_upload_interval());
        self.next_job_at = context.get_time() + self.retry_delay;
    }

    fn owns_job(&self, job: JobId) -> bool {
        self.job.is_some_and(|(own, _)| own == job)
    }
}

/// By the region and the URL of each archive.
#[derive(Default)]
pub(super) struct Expiry(BTreeMap<(String, String), Schedule>);

impl Expiry {
    /// `archives` are those of all regions.
    pub fn handle_timer(&mut self, context: &mut dyn LeaderContext, spool: &Spool, archives: &[RegionArchive]) {
        // A rollback would not return what has expired.
        let removed_archives =
            archives.iter().filter(|archive| is_version_5_active() && is_region_removed(context, archive));
        let mut archives = Vec::from_iter(spool.get_log().map(|log| &log.archive).into_iter().chain(removed_archives));
        if !archives.is_empty() && context.find_older_shard().is_some() {
            archives.clear();
        }
        self.0.retain(|(region, url), schedule| {
            schedule.job.is_some() || archives.iter().any(|archive| archive.region == *region && archive.url == *url)
        });
        for archive in archives {
            let schedule = self.0.entry((archive.region.clone(), archive.url.clone())).or_default();
            schedule.start_due_job(context, spool, archive);
        }
    }

    /// Ends the retry delays, because the outage that has caused them is over.
    pub fn reset_retry_delays(&mut self) {
        for schedule in self.0.values_mut() {
            (schedule.next_job_at, schedule.retry_delay) = Default::default();
        }
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        self.0.values().any(|schedule| schedule.owns_job(job))
    }

    pub fn handle_job(&mut self, job: JobId, output: JobOutput) {
        let ((region, _), schedule) =
            self.0.iter_mut().find(|(_, schedule)| schedule.owns_job(job)).expect("the job is running");
        let (_, end_step) = schedule.job.take().expect("the job is running");
        schedule.error = take_output::<Result>(output).err();
        match &schedule.error {
            None => schedule.next_step = Some(end_step),
            Some(error) => tracing::warn!(region, %error, "cannot delete expired objects of the archive"),
        }
    }

    pub fn describe_error(&self) -> Option<String> {
        self.0.iter().find_map(|((region, _), schedule)| {
            Some(format!("cannot delete the expired objects of region {region:?}: {}", schedule.error.as_ref()?))
        })
    }
}
