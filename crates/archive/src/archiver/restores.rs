//! Fills a new keyspace from the archive, one chunk at a time, for a staged database of the shard.
//!
//! # Invariants
//! - The keyspace is in `ShardRoot::partial_copies` until it serves or is dropped.
//! - A database is filled at most once, so a delayed request cannot overwrite it after it has taken its name.

use super::spool::Spool;
use super::{CopyChangeRows, ShardFormat, send_response, take_output};
use crate::error::{ArchiveError, Result};
use crate::object_store::Bucket;
use crate::restore::RestoreReader;
use crate::state::{ROOT_KEY, ROOT_KEYSPACE, build_restore_key, encode_value};
use bytes::Bytes;
use hearthdb_base::{DatabaseId, Instant, Job, JobClass, JobId, JobOutput};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::archive::{ArchiveResponse, RestorePlan, RestoreSchemas};
use hearthdb_protocol::catalog::Rejection;
use hearthdb_protocol::service::{BulkBudget, Caller, LeaderContext, ProposalId, SegmentResult};
use hearthdb_storage::{KeyspaceId, ReadMode, encode_commit_parts, encode_row_chunks};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// In the job pool, the reads of all restores share their threads equally with the other kinds of request.
const JOB_OWNER: DatabaseId = DatabaseId(u64::MAX - 1);
/// Per shard. Each holds about 40 MiB, and the largest of its commits.
const MAX_RUNNING_COUNT: usize = 8;
/// The caller then renews the lease of the staged database, and retries.
const MAX_RESPONSE_DELAY: Duration = Duration::from_secs(2);
const BUDGET_POLL_INTERVAL: Duration = Duration::from_millis(5);

enum Writes {
    /// Arguments of `WriteBatch::ingest_chunk`.
    Tables(Vec<Bytes>),
    /// Arguments of `WriteBatch::append_part`.
    Parts(Vec<Bytes>),
}

struct Chunk {
    writes: Writes,
    /// `None` after the last chunk.
    reader: Option<Box<RestoreReader>>,
}

fn read_chunk(
    mut reader: Box<RestoreReader>,
    plan: &RestorePlan,
    schemas: &RestoreSchemas,
    format: ShardFormat,
) -> Result<Option<Chunk>> {
    let mut rows = reader.read_chunk()?;
    for (key, value) in &mut rows {
        value
            .iter_mut()
            .try_for_each(|value| (format.adapt_row)(plan, schemas, key, value))
            .map_err(ArchiveError::Refused)?;
    }
    let writes = match reader.is_first_batch() || rows.is_empty() {
        true => Writes::Tables(encode_row_chunks(
            rows.iter().map(|(key, value)| (&key[..], value.as_deref().expect("the first batch has no deletion"))),
        )),
        false => Writes::Parts(encode_commit_parts(rows.iter().map(|(key, value)| (&key[..], value.as_deref())))),
    };
    Ok(Some(Chunk { writes, reader: (!reader.is_finished()).then_some(reader) }))
}

enum Stage {
    Queued,
    Reading(JobId),
    /// Waits for the previous chunk, and for the shard's `BulkBudget`.
    Loaded(Chunk),
    /// The replicas are storing the chunk's tables as a file.
    Replicating(JobId, Chunk),
    /// Waits until the last chunk is applied.
    Written,
    ComparingTtls(JobId),
    Installing,
    /// The response follows once the latest proposal is applied.
    Finished(ArchiveResponse),
}

struct Restore {
    plan: Arc<RestorePlan>,
    /// It has `target_collections` until they have been compared.
    schemas: RestoreSchemas,
    stage: Stage,
    keyspace: Option<KeyspaceId>,
    last_proposal: ProposalId,
    caller: Option<(Caller, Instant)>,
}

impl Restore {
    fn fail_restore(&mut self, context: &mut dyn LeaderContext, spool: &mut Spool, rejection: Rejection) {
        if let Some(keyspace) = self.keyspace.take() {
            spool.root.partial_copies.retain(|partial| *partial != keyspace);
            self.last_proposal = spool.propose_root(context, |batch| batch.drop_keyspace(keyspace));
        }
        self.stage = Stage::Finished(ArchiveResponse::Rejected(rejection));
    }

    fn start_reading(&mut self, context: &mut dyn LeaderContext, spool: &Spool, database: DatabaseId) {
        let (plan, schemas) = (self.plan.clone(), self.schemas.clone());
        let (settings, format, root) = (spool.settings.clone(), spool.format, context.get_snapshot(ROOT_KEYSPACE));
        let job = Job::new(JobClass::ArchiveRequest, move || {
            if root.get(&build_restore_key(database), ReadMode::Blocking)?.is_some() {
                return Ok(None);
            }
            let bucket = Bucket::open(settings.as_ref(), &plan.archive, plan.master_key)?;
            read_chunk(Box::new(RestoreReader::open(bucket, &plan, format.source_key)?), &plan, &schemas, format)
        });
        self.stage = Stage::Reading(context.spawn_job(job.with_owner(JOB_OWNER)));
    }

    fn start_comparison(&mut self, context: &mut dyn LeaderContext, format: ShardFormat, schema_collections: Bytes) {
        let snapshot = context.get_snapshot(self.keyspace.expect("a restore writes at least one chunk"));
        let schema_name = self.plan.schema.clone().unwrap_or_default();
        let job = Job::new(JobClass::Read, move || -> Result {
            (format.find_new_ttl)(&*snapshot, &schema_collections)?.map_or(Ok(()), |ttl| {
                Err(ArchiveError::Refused(format!(
                    "schema '{schema_name}' may be older than the database, and its {ttl} can delete documents that \
                     the archive keeps; apply the schema's newest definition, or allow that with acceptTtl (--accept-ttl)"
                )))
            })
        });
        self.stage = Stage::ComparingTtls(context.spawn_job(job));
    }

    /// Large tables reach the replicas as a file, and everything else through the log.
    fn write_chunk(&mut self, context: &mut dyn LeaderContext, spool: &mut Spool, chunk: Chunk) {
        let keyspace = *self.keyspace.get_or_insert_with(|| {
            let keyspace = spool.allocate_keyspace();
            spool.root.partial_copies.push(keyspace);
            spool.propose_root(context, |_| {});
            keyspace
        });
        if let (Writes::Tables(tables), Some(segments)) = (&chunk.writes, context.get_segment_context())
            && tables.iter().map(Bytes::len).sum::<usize>() >= segments.get_move_sizes().min_segment_bytes
        {
            self.stage = Stage::Replicating(segments.replicate_segment(keyspace, tables.clone()), chunk);
        } else {
            self.propose_chunk(context, spool, chunk, None);
        }
    }

    /// `segment` has the chunk's tables, unless their replication was omitted or has failed.
    fn propose_chunk(
        &mut self,
        context: &mut dyn LeaderContext,
        spool: &mut Spool,
        Chunk { writes, reader }: Chunk,
        segment: SegmentResult,
    ) {
        let (keyspace, term) = (self.keyspace.expect("write_chunk has allocated the keyspace"), context.get_term());
        match (segment.zip(context.get_segment_context()), writes) {
            (Some((entry, segments)), _) => self.last_proposal = spool.propose_segment(segments, entry),
            (None, Writes::Tables(tables)) => {
                for table in &tables {
                    self.last_proposal = spool.propose(context, |batch| batch.ingest_chunk(keyspace, table));
                }
            }
            (None, Writes::Parts(parts)) => {
                for (part_index, part) in parts.iter().enumerate() {
                    spool.propose(context, |batch| batch.append_part(keyspace, term, part_index, part));
                }
                self.last_proposal = spool.propose(context, |batch| batch.commit_parts(keyspace, parts.len()));
            }
        }
        let (format, plan, schemas) = (spool.format, self.plan.clone(), self.schemas.clone());
        let start_job = |reader| {
            let job = Job::new(JobClass::ArchiveRequest, move || read_chunk(reader, &plan, &schemas, format));
            Stage::Reading(context.spawn_job(job.with_owner(JOB_OWNER)))
        };
        self.stage = reader.map_or(Stage::Written, start_job);
    }
}

#[derive(Default)]
pub(super) struct Restores {
    restores: BTreeMap<DatabaseId, Restore>,
    restored_copies: Vec<(DatabaseId, KeyspaceId)>,
}

impl Restores {
    pub fn is_empty(&self) -> bool {
        self.restores.is_empty()
    }

    pub fn handle_request(
        &mut self,
        context: &mut dyn LeaderContext,
        caller: Caller,
        database: DatabaseId,
        plan: RestorePlan,
        schemas: RestoreSchemas,
    ) {
        let restore = self.restores.entry(database).or_insert_with(|| Restore {
            plan: Arc::new(plan),
            schemas,
            stage: Stage::Queued,
            keyspace: None,
            last_proposal: ProposalId::default(),
            caller: None,
        });
        if restore.caller.is_none_or(|(waiting, _)| waiting != caller) {
            restore.caller = Some((caller, context.get_time() + MAX_RESPONSE_DELAY));
        }
    }

    pub fn handle_job(&mut self, context: &mut dyn LeaderContext, spool: &mut Spool, job: JobId, output: JobOutput) {
        let is_owner = |restore: &&mut Restore| match restore.stage {
            Stage::Reading(own) | Stage::Replicating(own, _) | Stage::ComparingTtls(own) => own == job,
            _ => false,
        };
        let Some(restore) = self.restores.values_mut().find(is_owner) else { return };
        let result = match std::mem::replace(&mut restore.stage, Stage::Written) {
            Stage::Replicating(_, chunk) => return restore.propose_chunk(context, spool, chunk, take_output(output)),
            Stage::ComparingTtls(_) => take_output::<Result>(output).map(|()| Stage::Written),
            _ => take_output::<Result<Option<Chunk>>>(output)
                .map(|chunk| chunk.map_or(Stage::Finished(ArchiveResponse::Done), Stage::Loaded)),
        };
        match result {
            Ok(stage) => restore.stage = stage,
            Err(error) => restore.fail_restore(context, spool, error.to_rejection()),
        }
    }

    pub fn advance_restores(&mut self, context: &mut dyn LeaderContext, spool: &mut Spool) {
        let is_running = |restore: &&Restore| !matches!(restore.stage, Stage::Queued | Stage::Finished(_));
        let (mut running_count, now) = (self.restores.values().filter(is_running).count(), context.get_time());
        self.restores.retain(|database, restore| {
            let is_applied = spool.is_applied(restore.last_proposal);
            match (std::mem::replace(&mut restore.stage, Stage::Installing), context.get_bulk_budget()) {
                (Stage::Queued, _) if running_count < MAX_RUNNING_COUNT => {
                    running_count += 1;
                    restore.start_reading(context, spool, *database);
                }
                (Stage::Loaded(_), BulkBudget::NoDiskSpace) => {
                    let message = "the stores of the region have no disk space for the restored database".to_owned();
                    restore.fail_restore(
                        context,
                        spool,
                        Rejection { code: ErrorCode::OutOfDiskSpace.get_number(), message },
                    );
                }
                (Stage::Loaded(chunk), BulkBudget::Available) if is_applied => {
                    restore.write_chunk(context, spool, chunk)
                }
                (Stage::Written, _) if is_applied => match restore.schemas.target_collections.take() {
                    Some(collections) => restore.start_comparison(context, spool.format, collections),
                    None => self.restored_copies.extend(restore.keyspace.map(|keyspace| (*database, keyspace))),
                },
                (Stage::Finished(response), _) if is_applied => {
                    restore.caller.inspect(|(caller, _)| send_response(context, *caller, response));
                    return false;
                }
                (stage, budget) => {
                    if matches!(stage, Stage::Loaded(_)) && budget == BulkBudget::Exhausted {
                        context.set_timer(now + BUDGET_POLL_INTERVAL);
                    }
                    restore.stage = stage;
                }
            }
            if let Some((caller, _)) = restore.caller.take_if(|(_, deadline)| now >= *deadline) {
                send_response(context, caller, ArchiveResponse::Pending);
            }
            true
        });
    }

    pub fn take_restored_copy(&mut self) -> Option<(DatabaseId, KeyspaceId)> {
        self.restored_copies.pop()
    }

    /// Returns the rows for the proposal that makes the restored copy of `database` serve, and the name of its schema.
    pub fn prepare_installation(
        &mut self,
        spool: &mut Spool,
        database: DatabaseId,
    ) -> (CopyChangeRows, Option<String>) {
        let restore = self.restores.get_mut(&database).expect("the restore waits for its installation");
        let keyspace = restore.keyspace.take();
        spool.root.partial_copies.retain(|partial| Some(*partial) != keyspace);
        let rows = [(ROOT_KEY.to_vec(), encode_value(&spool.root)), (build_restore_key(database), Vec::new())];
        (CopyChangeRows(rows.map(|(key, value)| (ROOT_KEYSPACE, key, value)).into()), restore.plan.schema.clone())
    }

    /// Drops the copy unless it has been installed.
    pub fn finish_restore(&mut self, context: &mut dyn LeaderContext, spool: &mut Spool, database: DatabaseId) {
        let restore = self.restores.get_mut(&database).expect("the restore waits for its installation");
        if restore.keyspace.is_some() {
            let error = ArchiveError::Unavailable("the staged database has expired; repeat the restore".to_owned());
            return restore.fail_restore(context, spool, error.to_rejection());
        }
        (restore.last_proposal, restore.stage) =
            (spool.propose_root(context, |_| {}), Stage::Finished(ArchiveResponse::Done));
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.restores.into_values().filter_map(|restore| Some(restore.caller?.0))
    }
}
