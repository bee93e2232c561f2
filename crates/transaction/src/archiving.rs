//! Connects a shard's commits, records and clock to its `Archiver`.

use crate::commit_clock::CommitClock;
use crate::resources::Resources;
use crate::shard::{Shard, ShardState};
use crate::state::database::Database;
use crate::state::outcome::OUTCOME_KEYS;
use crate::state::record::{ActivatedCopy, DatabaseRecord, OwnershipState, RECORD_KEYSPACE, scan_records};
use crate::state::write_set::WriteSet;
use crate::task::{Blocked, Progress, read_or_prefetch};
use bytes::Bytes;
use hearthdb_archive::{
    Archiver, CopyChange, CopyChangeRows, CopyPage, EndReason, ListedCopy, ROOT_KEYSPACE, ShardClock, ShardFormat,
    ShardRoot,
};
use hearthdb_base::{CommitTime, DatabaseId};
use hearthdb_protocol::archive::{RestorePlan, RestoreSchemas, StreamId};
use hearthdb_protocol::service::LeaderContext;
use hearthdb_query::{METADATA_KEY, RESTORE_SOURCE_KEY, adapt_restored_definitions, list_new_ttls};
use hearthdb_storage::{KeyspaceId, ReadError, ReadMode, ScanRange, Snapshot, WriteBatch};
use std::time::Duration;

const LOAD_RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// The outcome records that a staged database inherits from a dropped one.
const OUTCOME_RANGE: ScanRange<'_> =
    ScanRange { start: OUTCOME_KEYS.start, end: OUTCOME_KEYS.end, is_reverse: false, limit: usize::MAX };

impl ShardClock for CommitClock {
    fn allocate_watermark(&mut self, context: &mut dyn LeaderContext) -> CommitTime {
        let now = context.get_shard_time();
        let (time, (proposal, batch)) = (self.allocate_boundary_time(now), context.extend_proposal());
        self.record_proposal(proposal, batch, now.unix_time_ms);
        time
    }

    fn get_applied_time(&mut self, context: &mut dyn LeaderContext) -> CommitTime {
        self.get_read_time(context.get_unix_time_ms())
    }
}

fn get_stream(copy: ActivatedCopy) -> StreamId {
    StreamId { keyspace: copy.keyspace.0, epoch: copy.epoch }
}

fn list_copy(database: DatabaseId, record: &DatabaseRecord) -> Option<ListedCopy> {
    Some(ListedCopy { database, stream: get_stream(record.get_serving_copy()?), name: record.name.clone() })
}

fn list_copies(records: &dyn Snapshot, first_database: DatabaseId, max_count: usize) -> Result<CopyPage, ReadError> {
    let page = scan_records(records, first_database, max_count, ReadMode::Blocking)?;
    Ok((page.records.iter().filter_map(|(id, record)| list_copy(*id, record)).collect(), page.next_database))
}

fn is_copy_unchecked(records: &dyn Snapshot, database: DatabaseId, override_term: u64) -> Result<bool, ReadError> {
    let value = records.get(&DatabaseRecord::build_key(database), ReadMode::Blocking)?;
    Ok(DatabaseRecord::decode_record(value.as_deref())?.is_unchecked(override_term))
}

fn adapt_row(plan: &RestorePlan, schemas: &RestoreSchemas, key: &[u8], value: &mut Bytes) -> Result<(), String> {
    if key == METADATA_KEY {
        *value = adapt_restored_definitions(
            value,
            plan.schema.is_some(),
            plan.master_key.map(|_| schemas.target_version),
            schemas.archived_definition.as_deref(),
        )
        .map_err(|error| error.message)?;
    }
    Ok(())
}

fn find_new_ttl(rows: &dyn Snapshot, collections: &[u8]) -> Result<Option<String>, ReadError> {
    let definitions = rows.get(METADATA_KEY, ReadMode::Blocking)?.unwrap_or_default();
    for ttl in list_new_ttls(&definitions, collections).map_err(|error| ReadError::Unavailable(error.message))? {
        let (start, mut first_rows) = (&ttl.document_prefix[..], Vec::new());
        let range = ScanRange { start, end: &[u8::MAX; 3], is_reverse: false, limit: 1 };
        rows.scan(range, ReadMode::Blocking, &mut first_rows)?;
        if first_rows.iter().any(|(key, _)| key.starts_with(start)) {
            return Ok(Some(ttl.description));
        }
    }
    Ok(None)
}

/// What the archive needs to know about a change of a record, and the record does not store.
#[derive(Default)]
pub(crate) struct ChangeDetails {
    /// The copy that starts is staged. The record says so only since cluster version 5.
    pub is_staged: bool,
    /// That of the copy that is dropped, or that starts unless it has arrived by a move.
    pub schema: Option<String>,
    /// The staged database that replaces the dropped one.
    pub successor: Option<DatabaseId>,
}

impl ShardState {
    /// Must succeed before the term's first commit.
    pub fn load_archiver(&mut self, context: &mut dyn LeaderContext, resources: &Resources) -> Result<(), Blocked> {
        if self.archiver.is_none() {
            self.commit_clock.load_ceiling(context)?;
            let snapshot = context.get_snapshot(ROOT_KEYSPACE);
            let root = read_or_prefetch(&snapshot, |snapshot, mode| ShardRoot::read_root(&**snapshot, mode))?;
            let format = ShardFormat {
                record_keyspace: RECORD_KEYSPACE,
                list_copies,
                is_copy_unchecked,
                adapt_row,
                source_key: RESTORE_SOURCE_KEY,
                find_new_ttl,
            };
            self.archiver = Some(Box::new(Archiver::start(context, resources.archive.get().cloned(), format, root)));
        }
        Ok(())
    }

    /// Like `load_archiver`, outside a task. Repeat it from the timer until the archiver exists.
    pub fn start_archiver(&mut self, context: &mut dyn LeaderContext, resources: &Resources) {
        if let Err(cause) = self.load_archiver(context, resources) {
            if let Blocked::Prefetch { job, .. } = cause {
                context.spawn_job(job);
            }
            context.set_timer(context.get_time() + LOAD_RETRY_INTERVAL);
        }
    }

    /// Does nothing until the archiver exists.
    pub fn call_archiver(&mut self, call: impl FnOnce(&mut Archiver, &mut dyn ShardClock)) {
        if let Some(archiver) = &mut self.archiver {
            call(archiver, &mut self.commit_clock);
        }
    }

    fn get_recording_archiver(&mut self) -> Option<&mut Archiver> {
        self.archiver.as_deref_mut().filter(|archiver| archiver.is_recording())
    }

    /// Adds the commit that has the latest time of the clock to the spool. `batch` has that commit.
    pub fn archive_commit(
        &mut self,
        batch: &mut WriteBatch,
        copy: ActivatedCopy,
        writes: &WriteSet,
        appended_part_count: usize,
    ) {
        let time = self.commit_clock.get_latest_time();
        let Some(archiver) = self.get_recording_archiver() else { return };
        match writes.get_encoded().filter(|encoded| encoded.parts.len() == appended_part_count) {
            Some(encoded) => {
                let rows = encoded.later_writes.iter().map(|(key, value)| (key, value));
                archiver.record_commit(batch, get_stream(copy), time, appended_part_count, rows);
            }
            None => archiver.record_commit(batch, get_stream(copy), time, 0, writes.iter()),
        }
    }
}

impl Shard<'_> {
    /// Must precede the proposal of that part of a large commit.
    pub fn archive_part(&mut self, copy: ActivatedCopy, part_index: usize, part: &[u8]) {
        if let Some(archiver) = self.state.get_recording_archiver() {
            archiver.record_part(self.context.extend_proposal().1, get_stream(copy), part_index, part);
        }
    }

    /// Returns the rows for the proposal of `record`, which has the latest time of the clock. A copy that has moved ends
    /// at `seal_time`, because its target may use every later time.
    pub fn archive_record_change(
        &mut self,
        previous: &DatabaseRecord,
        record: &DatabaseRecord,
        ChangeDetails { is_staged, schema, successor }: ChangeDetails,
        seal_time: Option<CommitTime>,
    ) -> CopyChangeRows {
        let seal_time = seal_time.filter(|_| matches!(record.ownership_state, OwnershipState::Moved(_)));
        let time = seal_time.unwrap_or(self.state.commit_clock.get_latest_time());
        let Some(archiver) = self.state.get_recording_archiver() else { return CopyChangeRows::default() };
        match record.get_serving_copy() {
            Some(copy) if record.takes_name_after(previous) => {
                return archiver.prepare_naming(self.context, get_stream(copy), time);
            }
            copy if copy == previous.get_serving_copy() => return CopyChangeRows::default(),
            _ => {}
        }
        let end_reason = match record.ownership_state {
            OwnershipState::Dropped => successor.map_or(EndReason::Dropped, EndReason::Replaced),
            OwnershipState::Moved(home) if home.shard.region == self.context.get_shard().region => {
                EndReason::MovedWithinRegion
            }
            _ => EndReason::Moved,
        };
        let change = CopyChange {
            time,
            ended: previous.get_serving_copy().map(|copy| (get_stream(copy), end_reason)),
            started: list_copy(self.database, record),
            is_created: *previous == DatabaseRecord::default() && !is_staged,
            awaits_name: *previous == DatabaseRecord::default() && record.is_staged,
            schema,
        };
        archiver.prepare_copy_change(self.context, change)
    }
}

impl Database {
    /// Makes the restored `keyspace` serve in place of the empty one of this staged database.
    pub fn install_restored_copy(
        &mut self,
        shard: &mut Shard<'_>,
        keyspace: KeyspaceId,
        progress: &Progress,
    ) -> Result<(), Blocked> {
        let database = shard.database;
        if let Some(copy) = self.record.get_serving_copy().filter(|copy| copy.epoch == 1) {
            let read_outcomes = |snapshot: &std::sync::Arc<dyn Snapshot>, mode| {
                let mut rows = Vec::new();
                snapshot.scan(OUTCOME_RANGE, mode, &mut rows).map(|()| rows)
            };
            let outcomes = match progress.get_prefetched_value::<Vec<(Bytes, Bytes)>>() {
                Some(rows) => rows.clone(),
                None => read_or_prefetch(&shard.context.get_snapshot(copy.keyspace), read_outcomes)?,
            };
            let mut record = self.record.clone();
            record.activate_copy(keyspace, copy.epoch, copy.start_index);
            let (rows, schema) = shard
                .state
                .archiver
                .as_mut()
                .expect("the archiver has restored the copy")
                .prepare_installation(database);
            self.propose_record_with_rows(
                shard,
                record,
                ChangeDetails { schema, ..ChangeDetails::default() },
                |batch| {
                    outcomes.iter().for_each(|(key, value)| batch.put(keyspace, key, value));
                    rows.write_rows(batch);
                },
            );
        }
        shard.state.call_archiver(|archiver, _| archiver.finish_restore(shard.context, database));
        Ok(())
    }
}
