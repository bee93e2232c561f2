//! Retains the id of each name's latest dropped database, and the position of every drop, for at least the longest
//! retention of an archive.
//!
//! # Invariants
//! - A name's `LastDrop` is that of its latest drop, or absent. So none is written before cluster version 5, after which
//!   no release without this table can run, and all are discarded when the catalog has lost commits.
//! - A record outlasts every database that was staged before its drop.

use super::commands::{CommandResult, reject_command};
use super::state::Blocked;
use super::waiters::Outcome;
use super::{Catalog, GENERATION_DURATION};
use crate::rows::{Row, Table, define_struct_layout, read_value};
use hearthdb_base::DatabaseId;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{CatalogResponse, Entry, EntryKey, Feed, LastDrop, Reply, StagedName};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::{Caller, LeaderContext};

/// The key of the `DropPeriod` in `Table::Metadata`.
pub const DROP_PERIOD_KEY: &[u8] = b"drop_period";
const MIN_PERIOD_SECONDS: u64 = 24 * 3600;

/// A record is retained for the remainder of its period, and for the next one.
#[derive(Clone, Copy, Debug, Default)]
pub struct DropPeriod {
    number: u64,
    start_generation: u64,
    /// A database that was staged before the period has no higher id.
    max_earlier_database: Option<DatabaseId>,
}

define_struct_layout!(DropPeriod { number, start_generation, max_earlier_database });
define_struct_layout!(LastDrop { database, schema, max_earlier_database });

impl Row for DropPeriod {}
impl Row for LastDrop {}

/// The row has the `max_earlier_database` of the drop. Only a staged name, which has no `LastDrop`, starts with `*`.
pub(super) fn build_drop_position_key(database: DatabaseId) -> Vec<u8> {
    [&b"*"[..], &database.0.to_be_bytes()].concat()
}

impl Catalog {
    /// Returns the tables of the current and of the previous period.
    pub(super) fn list_drop_tables(&self) -> [Table; 2] {
        [1, 0].map(|offset| Table::LastDrops { period: self.drop_period.number + offset })
    }

    /// Returns a bound on the ids of the databases that have been created or staged so far.
    pub(super) fn get_max_database(&self) -> DatabaseId {
        self.state.metadata.history.build_database_id(self.state.get_last_sequence(Feed::Names))
    }

    pub(super) fn read_last_drop(
        &self,
        context: &mut dyn LeaderContext,
        name: &str,
    ) -> Result<Option<LastDrop>, Blocked> {
        let [current, previous] = self.list_drop_tables();
        match self.state.read_row(context, current, name.as_bytes())? {
            None => self.state.read_row(context, previous, name.as_bytes()),
            record => Ok(record),
        }
    }

    pub(super) fn serve_last_drop(&mut self, context: &mut dyn LeaderContext, caller: Caller, name: String) {
        let [current, previous] = self.list_drop_tables().map(|table| context.get_snapshot(table.get_keyspace()));
        self.reader.serve_point_reads(context, caller, move |mode| {
            let record = match read_value(&*current, name.as_bytes(), mode)? {
                None => read_value(&*previous, name.as_bytes(), mode)?,
                record => record,
            };
            Ok(Response::Catalog(CatalogResponse::Completed(Ok(Reply::LastDrop(record)))))
        });
    }

    /// Must precede the deletion or the replacement of the route of `name`.
    pub(super) fn store_last_drop(&mut self, context: &mut dyn LeaderContext, name: &str) -> Result<(), Blocked> {
        if is_version_5_active()
            && StagedName::parse(name).is_none()
            && let Some(Entry::Route(route)) = self.state.read_entry(context, &EntryKey::Route(name.to_owned()))?
        {
            let max_earlier_database = self.get_max_database();
            let record = LastDrop { database: route.database, schema: route.schema, max_earlier_database };
            let [table, _] = self.list_drop_tables();
            self.state.put_row(table, name.as_bytes(), &record);
            self.state.put_row(table, &build_drop_position_key(route.database), &max_earlier_database.0);
        }
        Ok(())
    }

    /// A restore that has read the erased keys has staged its copy before, so it has either switched or never will.
    pub(super) fn finish_erasure(
        &mut self,
        context: &mut dyn LeaderContext,
        name: &str,
        dropped_database: Option<DatabaseId>,
    ) -> CommandResult {
        if self.read_route(context, name)?.is_some()
            || self.read_last_drop(context, name)?.is_some_and(|record| Some(record.database) != dropped_database)
        {
            let message = format!("database {name:?} was restored or created again during its erasure");
            return reject_command(ErrorCode::NamespaceExists, message);
        }
        self.drop_staged_copies(context, name)?;
        self.list_drop_tables().into_iter().for_each(|table| self.state.delete_row(table, name.as_bytes()));
        Ok(Outcome::new(Reply::Done, []))
    }

    /// Called at the start of each generation. A change of the leader only lengthens a period.
    pub(super) fn expire_last_drops(&mut self, context: &mut dyn LeaderContext) -> Result<(), Blocked> {
        let archives = self.state.read_entry(context, &EntryKey::Archives)?.and_then(Entry::into_archives);
        let retentions = archives.iter().flatten().map(|archive| archive.retention_seconds);
        let DropPeriod { start_generation, max_earlier_database, .. } = self.drop_period;
        let generation_count = self.state.metadata.generation.saturating_sub(start_generation);
        let is_earlier =
            |name: &String| StagedName::parse(name).is_some_and(|staged| Some(staged.database) <= max_earlier_database);
        if generation_count > retentions.fold(MIN_PERIOD_SECONDS, u64::max).div_ceil(GENERATION_DURATION.as_secs())
            && !self.staging_leases.keys().any(is_earlier)
        {
            self.start_drop_period();
        }
        Ok(())
    }

    /// The lost commits may have had later drops of the same names.
    pub(super) fn discard_last_drops(&mut self) {
        self.list_drop_tables().iter().for_each(|_| self.start_drop_period());
    }

    fn start_drop_period(&mut self) {
        if is_version_5_active() {
            self.state.drop_table(self.list_drop_tables()[1]);
            self.drop_period = DropPeriod {
                number: self.drop_period.number + 1,
                start_generation: self.state.metadata.generation,
                max_earlier_database: Some(self.get_max_database()),
            };
            self.state.put_row(Table::Metadata, DROP_PERIOD_KEY, &self.drop_period);
        }
    }
}
