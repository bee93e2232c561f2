//! Changes to a database's record, as the catalog requests them.
//!
//! A handler that changes the record blocks its task. When the change is applied the task runs again, finds nothing
//! left to change, and responds. Repeated and delayed requests take the same path.

mod ownership;
mod sweep;

pub(crate) use ownership::{OwnershipCheck, build_absence_response};
pub use sweep::OverriddenDataService;

use crate::database::Database;
use crate::record::{ActivatedCopy, DatabaseRecord, RECORD_KEYSPACE, Residence};
use crate::serving::ServingCopy;
use crate::shard::{Shard, Validity};
use crate::task::{Blocked, read_or_prefetch};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleResponse, MoveId};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::Caller;

impl Database {
    pub fn load_record(&mut self, shard: &mut Shard<'_>) -> Result<(), Blocked> {
        let key = DatabaseRecord::build_key(shard.database);
        let snapshot = shard.context.get_snapshot(RECORD_KEYSPACE);
        let value = read_or_prefetch(&snapshot, move |snapshot, mode| snapshot.get(&key, mode))?;
        self.record = DatabaseRecord::decode_record(value.as_deref());
        self.is_loaded = true;
        self.replace_copy(shard);
        Ok(())
    }

    /// Proposes `record` in place of the current one, and deletes the keyspaces that it no longer names.
    pub fn propose_record(&mut self, shard: &mut Shard<'_>, record: DatabaseRecord) {
        let previous = std::mem::replace(&mut self.record, record);
        let key = DatabaseRecord::build_key(shard.database);
        self.record_proposal = Some(shard.propose(|batch| {
            batch.put(RECORD_KEYSPACE, &key, &self.record.encode_record());
            for keyspace in previous.list_keyspaces() {
                if !self.record.list_keyspaces().any(|kept| kept == keyspace) {
                    batch.drop_keyspace(keyspace);
                }
            }
        }));
        if previous.get_serving_copy() != self.record.get_serving_copy() {
            self.replace_copy(shard);
        }
    }

    /// Starts serving a prepared copy. A request for its epoch proves that the source has decided the move, and the
    /// copy is the decided one: that attempt was prepared here, and no later attempt for the epoch can exist.
    pub fn activate_if_prepared(&mut self, shard: &mut Shard<'_>, epoch: u64) -> Result<(), Blocked> {
        let Some(incoming) = self.record.incoming.filter(|copy| copy.prepared_epoch == Some(epoch)) else {
            return Ok(());
        };
        let copy = ActivatedCopy { epoch, keyspace: incoming.keyspace, start_index: shard.context.get_applied_index() };
        self.update_record(shard, |record| (record.residence, record.incoming) = (Residence::Serving(copy), None))
    }

    pub fn handle_lifecycle(
        &mut self,
        shard: &mut Shard<'_>,
        caller: Caller,
        operation: &LifecycleOperation,
    ) -> Result<(), Blocked> {
        let mut response = LifecycleResponse::Done;
        match *operation {
            LifecycleOperation::Create { ref name } => self.create_database(shard, name)?,
            LifecycleOperation::Drop => self.update_record(shard, |record| {
                *record = DatabaseRecord { residence: Residence::Dropped, ..DatabaseRecord::default() };
            })?,
            LifecycleOperation::Activate { epoch } => self.activate_if_prepared(shard, epoch)?,
            LifecycleOperation::Release { source_epoch } => self.update_record(shard, |record| {
                record.retired.take_if(|copy| copy.epoch <= source_epoch);
            })?,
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
                response = match (&mut self.copy, self.record.residence) {
                    (Some(copy), _) => LifecycleResponse::Described(copy.get_status(shard)?),
                    (_, Residence::Moved(home)) if epoch < home.epoch => LifecycleResponse::Moved(home),
                    _ => LifecycleResponse::NotHere,
                };
            }
        }
        // A replaced leader can also find nothing to change, because it has missed what it was asked to change.
        shard.send_response_when_applied(caller, Response::Lifecycle(response), Validity::CurrentTerm);
        Ok(())
    }

    /// Returns the answer to a move of `source_epoch` if the shard no longer serves that epoch.
    fn check_source(&mut self, shard: &mut Shard<'_>, source_epoch: u64) -> Result<Option<LifecycleResponse>, Blocked> {
        self.activate_if_prepared(shard, source_epoch)?;
        Ok(self.get_move_outcome(source_epoch))
    }

    pub fn get_move_outcome(&self, source_epoch: u64) -> Option<LifecycleResponse> {
        match self.record.residence {
            Residence::Serving(copy) if copy.epoch == source_epoch => None,
            Residence::Moved(home) if home.epoch == source_epoch + 1 => Some(LifecycleResponse::Moved(home)),
            _ => Some(LifecycleResponse::NotHere),
        }
    }

    fn create_database(&mut self, shard: &mut Shard<'_>, name: &str) -> Result<(), Blocked> {
        if self.record != DatabaseRecord::default() {
            return Ok(());
        }
        let start_index = shard.context.get_applied_index();
        let residence =
            Residence::Serving(ActivatedCopy { epoch: 1, keyspace: shard.allocate_keyspace(), start_index });
        self.update_record(shard, |record| (record.name, record.residence) = (name.to_owned(), residence))
    }

    fn cancel_move(&mut self, shard: &mut Shard<'_>, move_id: MoveId) -> Result<(), Blocked> {
        self.update_record(shard, |record| {
            record.last_cancelled_move = record.last_cancelled_move.max(move_id);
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
        let copy = self.record.get_serving_copy().map(|copy| ServingCopy::new(shard, copy, self.record.name.clone()));
        if let Some(previous) = std::mem::replace(&mut self.copy, copy) {
            self.handle_copy_replaced(shard, previous);
        }
    }
}
