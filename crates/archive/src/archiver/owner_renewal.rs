//! Renews the cluster's nonces in the former archives, which have neither uploads nor expiry to do that. Without it, a
//! region restore would take their logs for another cluster's once the catalog no longer retains a stored nonce.
//!
//! The first data shard of each region tries once per leader of the catalog. A former archive may have been deleted, so a
//! failure is not reported in the shard's state.

use super::spool::Spool;
use super::take_output;
use crate::crypto::Nonces;
use crate::error::Result;
use crate::object_store::Bucket;
use crate::ownership::LogOwners;
use crate::retention::list_logs;
use hearthdb_base::{Job, JobClass, JobId, JobOutput};
use hearthdb_protocol::archive::RegionArchive;
use hearthdb_protocol::service::LeaderContext;

#[derive(Default)]
pub(super) struct OwnerRenewal {
    job: Option<JobId>,
    /// Those of the latest job.
    history_nonces: Vec<u64>,
}

impl OwnerRenewal {
    pub fn handle_timer(&mut self, context: &mut dyn LeaderContext, spool: &Spool, former_archives: &[RegionArchive]) {
        if self.job.is_some()
            || former_archives.is_empty()
            || self.history_nonces == spool.history_nonces
            || context.find_older_shard().is_some()
        {
            return;
        }
        self.history_nonces.clone_from(&spool.history_nonces);
        let (archives, history_nonces) = (former_archives.to_vec(), self.history_nonces.clone());
        let (settings, mut nonces) = (spool.settings.clone(), Nonces::generate(context));
        let run_job = move || -> Result {
            let renew_archive = |archive: &RegionArchive| {
                let bucket = Bucket::open(settings.as_ref(), archive, None)?;
                let owners = LogOwners::read_owners(&bucket, &list_logs(&bucket)?)?;
                owners.renew_owners(&bucket, &mut nonces, &history_nonces)
            };
            // A failure in one archive does not stop the others.
            Vec::from_iter(archives.iter().map(renew_archive)).into_iter().collect()
        };
        self.job = Some(context.spawn_job(Job::new(JobClass::ArchiveRequest, run_job)));
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        self.job == Some(job)
    }

    pub fn handle_job(&mut self, output: JobOutput) {
        self.job = None;
        if let Err(error) = take_output::<Result>(output) {
            tracing::info!(%error, "cannot renew the owners in a former archive");
        }
    }
}
