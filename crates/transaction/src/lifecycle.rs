//! Changes to a database's record, as the catalog requests them.
//!
//! A handler that changes the record blocks its task. When the change is applied the task runs again, finds nothing
//! left to change, and responds. Repeated and delayed requests take the same path.

mod naming;
mod ownership;
mod sweep;

pub(crate) use ownership::{OwnershipCheck, build_absence_response};
pub use sweep::OverriddenDataService;

use crate::archiving::ChangeDetails;
use crate::feed::FeedRecorder;
use crate::serving::{ServingCopy, read_dropped_sessions, write_dropped_sessions, write_history_end};
use crate::shard::{Shard, Validity};
use crate::state::database::Database;
use crate::state::outcome::{DatabasePosition, build_inherited_records};
use crate::state::record::{DatabaseRecord, OwnershipState, RECORD_KEYSPACE, scan_records};
use crate::state::write_set::append_write;
use crate::sweep::update_unused_copy_row;
use crate::task::{Blocked, Progress, read_or_prefetch};
use hearthdb_protocol::catalog::{StagedName, get_original_name};
use hearthdb_protocol::data::Home;
use hearthdb_protocol::dropped_sessions::DroppedSessions;
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleResponse, MoveId, UnusedCopy, UnusedCopyKind};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::Caller;
use hearthdb_protocol::transfer::AttemptId;
use hearthdb_storage::WriteBatch;
use std::ops::Range;

/// The worker's thread decodes a page, so it is small.
const LISTED_RECORD_COUNT: usize = 256;

fn list_unused_copies(shard: &mut Shard<'_>) -> Result<LifecycleResponse, Blocked> {
    let (snapshot, first_database) = (shard.context.get_snapshot(RECORD_KEYSPACE), shard.database);
    let page = read_or_prefetch(&snapshot, move |snapshot, mode| {
        scan_records(&**snapshot, first_database, LISTED_RECORD_COUNT, mode)
    })?;
    let (own_shard, override_term) = (shard.context.get_shard(), ownership::get_override_term(shard.context));
    let copies = page.records.into_iter().flat_map(|(database, record)| {
        // The ownership check may still revoke the decision. A move that stands is in its target's listing.
        let retired_epoch = record.retired.map(|copy| copy.epoch).or(record.erased_epoch);
        let retired = retired_epoch.zip(record.get_home(own_shard)).filter(|_| !record.is_unchecked(override_term));
        let retired = retired.map(|(epoch, home)| UnusedCopyKind::Retired { epoch, home });
        let incoming =
            record.incoming.and(record.last_attempt).map(|attempt| UnusedCopyKind::Incoming(attempt.move_id));
        let arrived = record.get_serving_copy().filter(|copy| copy.epoch > 1);
        let arrived = arrived.map(|copy| UnusedCopyKind::Arrived { epoch: copy.epoch });
        [retired, incoming, arrived].into_iter().flatten().map(move |kind| UnusedCopy {
            database,
            name: record.name.clone(),
            kind,
        })
    });
    Ok(LifecycleResponse::UnusedCopies { copies: copies.collect(), next_database: page.next_database })
}

impl Database {
    pub fn load_record(&mut self, shard: &mut Shard<'_>) -> Result<(), Blocked> {
        shard.state.commit_clock.load_ceiling(shard.context)?;
        FeedRecorder::load_state(shard.context, shard.state)?;
        shard.state.load_archiver(shard.context, shard.resources)?;
        let key = DatabaseRecord::build_key(shard.database);
        let snapshot = shard.context.get_snapshot(RECORD_KEYSPACE);
        self.record = read_or_prefetch(&snapshot, move |snapshot, mode| {
            DatabaseRecord::decode_record(snapshot.get(&key, mode)?.as_deref())
        })?;
        self.is_loaded = true;
        match &self.copy {
            Some(copy) => assert_eq!(
                Some(copy.get_identity()),
                self.record.get_serving_copy(),
                "stale summary: database={}",
                shard.database.0
            ),
            None => self.replace_copy(shard),
        }
        Ok(())
    }

    /// Proposes `record` in place of the current one, and deletes the keyspaces that it no longer names.
    pub fn propose_record(&mut self, shard: &mut Shard<'_>, record: DatabaseRecord) {
        self.propose_record_with_rows(shard, record, ChangeDetails::default(), |_| {});
    }

    /// Like `propose_record`. What `write_rows` adds is atomic with the record.
    pub fn propose_record_with_rows(
        &mut self,
        shard: &mut Shard<'_>,
        mut record: DatabaseRecord,
        details: ChangeDetails,
        write_rows: impl FnOnce(&mut WriteBatch),
    ) {
        if record.list_keyspaces().next().is_none() && record.erased_epoch.is_none() {
            record.name.clear();
        }
        record.is_staged &= record.get_serving_copy().is_some_and(|copy| copy.epoch == 1);
        let previous = std::mem::replace(&mut self.record, record);
        let (database, key) = (shard.database, DatabaseRecord::build_key(shard.database));
        // The record may start a database, whose reads need a ceiling, or prepare a copy that has advanced the clock.
        let (_, unix_time_ms) = shard.allocate_commit_time();
        let feed_writes = FeedRecorder::record_ownership_state(shard, &previous, &self.record);
        let seal_time = self.copy.as_ref().and_then(|copy| copy.get_seal_time());
        let archive_rows = shard.archive_record_change(&previous, &self.record, details, seal_time);
        self.record_proposal = Some(shard.propose_timed(unix_time_ms, |batch, _| {
            feed_writes.write_rows(batch);
            archive_rows.write_rows(batch);
            batch.put(RECORD_KEYSPACE, &key, &self.record.encode_record());
            update_unused_copy_row(batch, database, &previous, &self.record);
            write_rows(batch);
            for keyspace in previous.list_keyspaces() {
                if !self.record.list_keyspaces().any(|kept| kept == keyspace) {
                    batch.drop_keyspace(keyspace);
                }
            }
        }));
        if let Some(archiver) = &mut shard.state.archiver {
            archiver.record_copy_change(shard.state.last_proposal);
        }
        if previous.get_serving_copy() != self.record.get_serving_copy() || self.record.takes_name_after(&previous) {
            shard.state.watchers.wake_when_applied(database, shard.state.last_proposal);
            self.replace_copy(shard);
        }
    }

    /// Starts serving a prepared copy. A request for its epoch proves that the source has decided the move, and the
    /// copy is the decided one: that attempt was prepared here, and no later attempt for the epoch can exist.
    ///
    /// A later epoch that no copy was prepared for proves that the target of the last move has returned the database.
    pub fn activate_if_prepared(&mut self, shard: &mut Shard<'_>, epoch: u64) -> Result<(), Blocked> {
        let keyspace = match (self.record.get_prepared_copy(), self.record.ownership_state, self.record.retired) {
            (Some((prepared_epoch, keyspace)), ..) if prepared_epoch == epoch => keyspace,
            (_, OwnershipState::Moved(home), Some(retired)) if epoch == home.epoch + 1 => retired.keyspace,
            _ => return Ok(()),
        };
        let start_index = shard.context.get_applied_index();
        self.update_record(shard, |record| record.activate_copy(keyspace, epoch, start_index))
    }

    pub fn handle_lifecycle(
        &mut self,
        shard: &mut Shard<'_>,
        caller: Caller,
        operation: &LifecycleOperation,
        progress: &mut Progress,
    ) -> Result<(), Blocked> {
        let mut response = LifecycleResponse::Done;
        if operation.proves_name() {
            self.take_name(shard)?;
        }
        match *operation {
            LifecycleOperation::Create { ref name } => {
                self.create_database(shard, name, &DroppedSessions::default(), None, false)?
            }
            LifecycleOperation::CreateSuccessor { ref name, ref sessions } => {
                self.create_database(shard, name, sessions, None, false)?
            }
            LifecycleOperation::CreateWithSchema { ref name, ref schema, ref sessions } => {
                self.create_database(shard, name, sessions, schema.as_deref(), true)?
            }
            LifecycleOperation::TakeName => {}
            LifecycleOperation::InheritSessions { ref sessions } => match &mut self.copy {
                Some(copy) => copy.inherit_sessions(shard, sessions, progress)?,
                None => response = LifecycleResponse::NotHere,
            },
            LifecycleOperation::DeleteSessions => {
                let database = shard.database;
                shard.propose(|batch| write_dropped_sessions(batch, database, &DroppedSessions::default()));
            }
            LifecycleOperation::Drop => response = self.drop_database(shard, ChangeDetails::default(), progress)?,
            LifecycleOperation::DropNamed { successor, ref schema } => {
                let details =
                    ChangeDetails { successor, schema: schema.as_deref().map(str::to_owned), is_staged: false };
                response = self.drop_database(shard, details, progress)?;
            }
            LifecycleOperation::CompleteMove { epoch, source } => {
                response = self.complete_move(shard, epoch, source)?
            }
            LifecycleOperation::ResolveMove { source_epoch, ref attempts } => {
                response = self.resolve_move(shard, source_epoch, attempts)?;
            }
            LifecycleOperation::Activate { epoch } => self.activate_if_prepared(shard, epoch)?,
            LifecycleOperation::Release { source_epoch } => self.update_record(shard, |record| {
                record.release_copy(|epoch| epoch <= source_epoch);
            })?,
            LifecycleOperation::FindRetiredCopy { epoch } => {
                if self.record.retired.is_none_or(|copy| copy.epoch != epoch) {
                    response = LifecycleResponse::NotHere;
                }
            }
            LifecycleOperation::ListUnusedCopies => response = list_unused_copies(shard)?,
            LifecycleOperation::Discard { move_id } => self.cancel_move(shard, move_id)?,
            LifecycleOperation::CancelMove { move_id, source_epoch } => match self.check_source(shard, source_epoch)? {
                Some(outcome) => response = outcome,
                None => self.cancel_move(shard, move_id)?,
            },
            LifecycleOperation::Move { move_id, source_epoch, target } => {
                match self.check_source(shard, source_epoch)? {
                    Some(outcome) => response = outcome,
                    None => {
                        self.request_move(shard, caller, move_id, source_epoch, target);
                        return Ok(());
                    }
                }
            }
            LifecycleOperation::Describe { epoch } => {
                self.activate_if_prepared(shard, epoch)?;
                response = match (&mut self.copy, self.record.ownership_state) {
                    (Some(copy), _) => LifecycleResponse::Described(copy.get_status(shard)?),
                    (_, OwnershipState::Moved(home)) if epoch < home.epoch => LifecycleResponse::Moved(home),
                    _ => LifecycleResponse::NotHere,
                };
            }
        }
        // A replaced leader can also find nothing to change, because it has missed what it was asked to change.
        shard.send_response_when_applied(caller, Response::Lifecycle(response), Validity::CurrentTerm);
        Ok(())
    }

    /// Returns the response to a move of `source_epoch` if the shard no longer serves that epoch.
    fn check_source(&mut self, shard: &mut Shard<'_>, source_epoch: u64) -> Result<Option<LifecycleResponse>, Blocked> {
        self.activate_if_prepared(shard, source_epoch)?;
        Ok(self.get_move_outcome(shard, source_epoch))
    }

    pub fn get_move_outcome(&self, shard: &Shard<'_>, source_epoch: u64) -> Option<LifecycleResponse> {
        let is_serving = self.record.get_serving_copy().is_some_and(|copy| copy.epoch == source_epoch);
        let later_home = self.find_later_home(shard, source_epoch);
        (!is_serving).then(|| later_home.map_or(LifecycleResponse::NotHere, LifecycleResponse::Moved))
    }

    fn find_later_home(&self, shard: &Shard<'_>, epoch: u64) -> Option<Home> {
        self.record.get_home(shard.context.get_shard()).filter(|home| home.epoch > epoch)
    }

    fn complete_move(&mut self, shard: &mut Shard<'_>, epoch: u64, source: Home) -> Result<LifecycleResponse, Blocked> {
        self.activate_if_prepared(shard, epoch)?;
        let is_copy_lost = self.record.ownership_state != OwnershipState::Dropped
            && self.record.get_home(shard.context.get_shard()).is_none_or(|home| home.epoch < epoch);
        // Two shards that have both lost the database would otherwise return it to each other indefinitely.
        if is_copy_lost && !self.record.is_returned {
            tracing::warn!(database = shard.database.0, "returning a database whose move a quorum override has lost");
            let ownership_state = OwnershipState::Moved(Home { epoch: epoch + 1, ..source });
            self.update_record(shard, |record| {
                (record.ownership_state, record.incoming, record.is_returned) = (ownership_state, None, true)
            })?;
        }
        Ok(self.find_later_home(shard, epoch).map_or(LifecycleResponse::Done, LifecycleResponse::Moved))
    }

    fn resolve_move(
        &mut self,
        shard: &mut Shard<'_>,
        source_epoch: u64,
        attempts: &Range<AttemptId>,
    ) -> Result<LifecycleResponse, Blocked> {
        if let Some((epoch, _)) = self.record.get_prepared_copy()
            && self.record.last_attempt.is_some_and(|attempt| attempts.contains(&attempt))
        {
            self.activate_if_prepared(shard, epoch)?;
        }
        if let Some(home) = self.find_later_home(shard, source_epoch) {
            return Ok(LifecycleResponse::Moved(home));
        }
        // Otherwise a delayed seal and a duplicate of this request could activate a copy after the source has resumed.
        if self.record.last_attempt < Some(attempts.end) {
            self.update_record(shard, |record| (record.last_attempt, record.incoming) = (Some(attempts.end), None))?;
        }
        Ok(LifecycleResponse::Done)
    }

    /// With `awaits_name`, the catalog sends `TakeName` after the switch of a staged database.
    fn create_database(
        &mut self,
        shard: &mut Shard<'_>,
        name: &str,
        sessions: &DroppedSessions,
        schema: Option<&str>,
        awaits_name: bool,
    ) -> Result<(), Blocked> {
        if self.record != DatabaseRecord::default() {
            return Ok(());
        }
        let (keyspace, start_index) = (shard.allocate_keyspace(), shard.context.get_applied_index());
        let is_staged = StagedName::parse(name).is_some();
        let details = ChangeDetails { is_staged, schema: schema.map(str::to_owned), successor: None };
        let (name, is_staged) = (get_original_name(name).to_owned(), is_staged && awaits_name);
        let mut record = DatabaseRecord { name, is_staged, ..DatabaseRecord::default() };
        record.activate_copy(keyspace, 1, start_index);
        let writes =
            build_inherited_records(sessions, 0..usize::MAX, DatabasePosition { epoch: 1, index: start_index }, |_| {
                Ok(None)
            })
            .expect("a new database reads no stored row");
        self.propose_record_with_rows(shard, record, details, |batch| {
            writes.iter().for_each(|(key, value)| append_write(batch, keyspace, key, value.as_ref()));
        });
        Err(Blocked::Wait)
    }

    fn drop_database(
        &mut self,
        shard: &mut Shard<'_>,
        details: ChangeDetails,
        progress: &Progress,
    ) -> Result<LifecycleResponse, Blocked> {
        // Only a catalog that has lost the move sends `Drop` to its source, so the response names the new `home`.
        if let OwnershipState::Moved(home) = self.record.ownership_state {
            return Ok(LifecycleResponse::Moved(home));
        }
        let (database, record) = (shard.database, DatabaseRecord::build_dropped_record());
        if self.record == record {
            let sessions = read_dropped_sessions(shard, progress)?;
            return Ok(if sessions.is_empty() {
                LifecycleResponse::Done
            } else {
                LifecycleResponse::Dropped(sessions)
            });
        }
        let (sessions, history_end) =
            self.copy.as_mut().map(|copy| copy.prepare_drop(shard, progress)).transpose()?.unzip();
        self.propose_record_with_rows(shard, record, details, |batch| {
            history_end.flatten().inspect(|end| write_history_end(batch, database, end));
            if let Some(sessions) = sessions.filter(|sessions| !sessions.is_empty()) {
                write_dropped_sessions(batch, database, &sessions);
            }
        });
        Err(Blocked::Wait)
    }

    fn cancel_move(&mut self, shard: &mut Shard<'_>, move_id: MoveId) -> Result<(), Blocked> {
        self.update_record(shard, |record| {
            record.cancel_moves(move_id);
            if record.last_attempt.is_some_and(|attempt| attempt.move_id == move_id) {
                record.incoming = None;
            }
        })
    }

    fn update_record(
        &mut self,
        shard: &mut Shard<'_>,
        change: impl FnOnce(&mut DatabaseRecord),
    ) -> Result<(), Blocked> {
        let mut record = self.record.clone();
        change(&mut record);
        if record == self.record {
            return Ok(());
        }
        self.propose_record(shard, record);
        Err(Blocked::Wait)
    }

    /// Makes `copy` match the record. The previous copy's transactions and cursors end.
    fn replace_copy(&mut self, shard: &mut Shard<'_>) {
        let copy = self
            .record
            .get_serving_copy()
            .map(|copy| ServingCopy::new(shard, copy, self.record.name.as_str().into(), self.record.is_staged));
        if let Some(previous) = std::mem::replace(&mut self.copy, copy) {
            previous.discard_event_parts(shard);
            self.handle_copy_replaced(shard, previous);
        }
    }
}
