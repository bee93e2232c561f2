//! The requests that only read or change the object store, and that any data shard can therefore serve.

use super::spool::Spool;
use super::{compute_job_owner, send_response, take_output};
use crate::crypto::Nonces;
use crate::error::{ArchiveError, Result};
use crate::history::{History, erase_streams};
use crate::object_store::{ArchiveSettings, Bucket};
use crate::ownership::take_over_logs;
use hearthdb_base::{DatabaseId, Job, JobClass, JobId, JobOutput};
use hearthdb_protocol::archive::{ArchiveQuery, ArchiveRequest, ArchiveResponse, ErasureScope, LogId, RestorePlan};
use hearthdb_protocol::replication::ShardTime;
use hearthdb_protocol::service::{Caller, LeaderContext};
use std::collections::BTreeMap;

/// For each owner.
const MAX_RUNNING_COUNT: usize = 1024;
/// Every `describeDatabase` reads all archives, so these requests accumulate if one hangs. As an owner of their own in the
/// job pool, they do not delay restores and erasures.
const DESCRIPTION_OWNER: DatabaseId = DatabaseId(u64::MAX);
const COMMAND_OWNER: DatabaseId = DatabaseId(0);

fn run_request(
    settings: Option<&ArchiveSettings>,
    request: ArchiveRequest,
    mut nonces: Nonces,
    now: ShardTime,
    history_nonces: &[u64],
) -> Result<ArchiveResponse> {
    let (now_ms, date_ms) = (now.unix_time_ms, now.get_date_ms());
    let read_history = |query: &ArchiveQuery| History::read_history(settings, query, date_ms, history_nonces);
    Ok(match request {
        ArchiveRequest::Prepare(archive) => {
            Bucket::open(settings, &archive, None)?.prepare_manifest(&mut nonces)?;
            ArchiveResponse::Done
        }
        ArchiveRequest::TakeOver { archive, history_nonces: front_nonces } => {
            let bucket = Bucket::open(settings, &archive, None)?;
            bucket.prepare_manifest(&mut nonces)?;
            take_over_logs(&bucket, &mut nonces, &[history_nonces, &front_nonces].concat())?;
            ArchiveResponse::Done
        }
        ArchiveRequest::Describe(query) => ArchiveResponse::Window(read_history(&query).find_window(now_ms)?),
        ArchiveRequest::Locate(query, point) => {
            let plan = read_history(&query).build_plan(point, now_ms)?;
            ArchiveResponse::Plan(Box::new(RestorePlan { master_key: query.master_key, ..plan }))
        }
        ArchiveRequest::LocateAndIdentify(query, point) => {
            let history = read_history(&query);
            let plan = history.build_plan(point, now_ms)?;
            let database = history.get_stream(&plan).descriptor.database;
            ArchiveResponse::IdentifiedPlan(Box::new(plan), database)
        }
        ArchiveRequest::LocateDrop(query, database) => {
            let plan = read_history(&query).build_drop_plan(database, now_ms)?;
            ArchiveResponse::Plan(Box::new(plan))
        }
        ArchiveRequest::Erase { query, current_logs } => {
            erase_archives(settings, &mut nonces, &query, &current_logs, None, history_nonces)?
        }
        ArchiveRequest::EraseOwned { query, current_logs, mut scope } => {
            // The front has only the nonces that the catalog retains.
            scope.history_nonces.extend(history_nonces);
            erase_archives(settings, &mut nonces, &query, &current_logs, Some(&scope), history_nonces)?
        }
        ArchiveRequest::GetStatus
        | ArchiveRequest::Flush
        | ArchiveRequest::Restore(..)
        | ArchiveRequest::RestoreWithTtlCheck { .. } => {
            unreachable!("{request:?} needs no job")
        }
    })
}

fn erase_archives(
    settings: Option<&ArchiveSettings>,
    nonces: &mut Nonces,
    query: &ArchiveQuery,
    current_logs: &[LogId],
    scope: Option<&ErasureScope>,
    history_nonces: &[u64],
) -> Result<ArchiveResponse> {
    let key_counts = query.archives.iter().map(|archive| {
        let bucket = Bucket::open(settings, archive, query.master_key)?;
        erase_streams(&bucket, nonces, &query.name, current_logs, scope, history_nonces)
    });
    // The keys of another cluster in one archive neither stop the erasure in the others, nor hide its failure.
    let mut results = Vec::from_iter(key_counts);
    results.sort_by_key(|result| matches!(result, Err(ArchiveError::Refused(_))));
    Ok(ArchiveResponse::Erased { key_count: results.into_iter().sum::<Result<_>>()? })
}

#[derive(Default)]
pub(super) struct RequestJobs(BTreeMap<JobId, (Caller, DatabaseId)>);

impl RequestJobs {
    pub fn start_request(
        &mut self,
        context: &mut dyn LeaderContext,
        spool: &Spool,
        caller: Caller,
        request: ArchiveRequest,
    ) {
        if self.0.values().any(|(running, _)| *running == caller) {
            return;
        }
        let owner = match &request {
            ArchiveRequest::Describe(_) => DESCRIPTION_OWNER,
            ArchiveRequest::Prepare(archive) | ArchiveRequest::TakeOver { archive, .. } => compute_job_owner(archive),
            // A former archive may hang for ever, and each erasure then leaves a job.
            ArchiveRequest::EraseOwned { query, scope, .. } if !scope.includes_unowned_logs => {
                query.archives.first().map_or(COMMAND_OWNER, compute_job_owner)
            }
            _ => COMMAND_OWNER,
        };
        if self.0.values().filter(|(_, running)| *running == owner).count() >= MAX_RUNNING_COUNT {
            let error = ArchiveError::Unavailable(format!("{MAX_RUNNING_COUNT} requests already wait for it"));
            return send_response(context, caller, ArchiveResponse::Rejected(error.to_rejection()));
        }
        let (nonces, now) = (Nonces::generate(context), context.get_shard_time());
        let (settings, history_nonces) = (spool.settings.clone(), spool.history_nonces.clone());
        let job = Job::new(JobClass::ArchiveRequest, move || {
            run_request(settings.as_ref(), request, nonces, now, &history_nonces)
        });
        self.0.insert(context.spawn_job(job.with_owner(owner)), (caller, owner));
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        self.0.contains_key(&job)
    }

    pub fn handle_job(&mut self, context: &mut dyn LeaderContext, job: JobId, output: JobOutput) {
        let response =
            take_output::<Result<_>>(output).unwrap_or_else(|error| ArchiveResponse::Rejected(error.to_rejection()));
        send_response(context, self.0.remove(&job).expect("the job is running").0, response);
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.0.into_values().map(|(caller, _)| caller)
    }
}
