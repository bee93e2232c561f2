//! Retains the sessions of dropped databases by name. A new database of that name inherits them, so that the retry of a
//! write to its predecessor does not run again.

use super::Catalog;
use super::commands::{Failure, reject_command};
use super::state::Blocked;
use crate::rows::{Row, Table, define_struct_layout};
use hearthdb_base::DatabaseId;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::data::TransactionId;
use hearthdb_protocol::dropped_sessions::DroppedSessions;
use hearthdb_protocol::service::LeaderContext;
use std::sync::Arc;

/// A row is retained for one to two periods of this many generations, and so for as long as an outcome record.
const PERIOD_GENERATION_COUNT: u64 = 35;

#[derive(Debug)]
pub struct DropRecord {
    /// A database that was created or staged before the name's last drop has no higher id.
    pub max_earlier_database: DatabaseId,
    pub sessions: Arc<DroppedSessions>,
}

define_struct_layout!(DropRecord { max_earlier_database, sessions });

impl Row for DropRecord {}

impl Catalog {
    /// Periods are numbered from 2, so that each has two predecessors.
    fn get_session_table(&self, age_periods: u64) -> Table {
        Table::DroppedSessions { period: self.state.metadata.generation / PERIOD_GENERATION_COUNT + 2 - age_periods }
    }

    /// Called at the start of each generation.
    pub(super) fn expire_drop_records(&mut self) {
        if self.state.metadata.generation.is_multiple_of(PERIOD_GENERATION_COUNT) {
            self.state.drop_table(self.get_session_table(2));
        }
    }

    pub(super) fn read_drop_record(
        &self,
        context: &mut dyn LeaderContext,
        name: &str,
    ) -> Result<Option<DropRecord>, Blocked> {
        let mut read_record = |age_periods| {
            self.state.read_row::<DropRecord>(context, self.get_session_table(age_periods), name.as_bytes())
        };
        Ok(match (read_record(0)?, read_record(1)?) {
            (Some(newer), Some(older)) => {
                Some(DropRecord { sessions: Arc::new(newer.sessions.merge_sessions(&older.sessions)), ..newer })
            }
            (newer, older) => newer.or(older),
        })
    }

    pub(super) fn check_write_is_new(
        &self,
        context: &mut dyn LeaderContext,
        name: &str,
        write: TransactionId,
    ) -> Result<(), Failure> {
        if self.read_drop_record(context, name)?.is_some_and(|record| record.sessions.may_contain_write(write)) {
            let message = format!("txnNumber {} precedes the drop of database {name:?}", write.number);
            return reject_command(ErrorCode::TransactionTooOld, message);
        }
        Ok(())
    }

    /// Writes nothing if it fails.
    pub(super) fn store_dropped_sessions(
        &mut self,
        context: &mut dyn LeaderContext,
        name: &str,
        sessions: &DroppedSessions,
    ) -> Result<(), Blocked> {
        let table = self.get_session_table(0);
        let older = self.state.read_row::<DropRecord>(context, table, name.as_bytes())?;
        let record = DropRecord {
            max_earlier_database: self.get_max_database(),
            sessions: Arc::new(sessions.merge_sessions(&older.map(|older| older.sessions).unwrap_or_default())),
        };
        self.state.put_row(table, name.as_bytes(), &record);
        Ok(())
    }
}
