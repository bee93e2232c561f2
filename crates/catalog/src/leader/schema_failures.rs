//! The databases that cannot adopt a version of their schema, as their shards report them.
//!
//! # Invariants
//! - Only a database that has failed has a row: in `Table::SchemaFailures`, or in `Table::ResolvedSchemaFailures` once it
//!   has adopted a version. The second keeps a delayed report from listing the database again.
//! - A row belongs to the database that has its name now, and `schema_failure_count` counts those of the first table.

use super::Catalog;
use super::state::Blocked;
use super::waiters::Outcome;
use crate::rows::Table;
use hearthdb_protocol::catalog::{Entry, EntryKey, Reply, Route, SchemaFailure, SchemaReport};
use hearthdb_protocol::service::LeaderContext;

/// The rows of one name, read before any is written.
pub struct SchemaRows {
    failure: Option<SchemaFailure>,
    resolved_version: Option<u64>,
}

impl Catalog {
    pub(super) fn read_schema_rows(&self, context: &mut dyn LeaderContext, name: &str) -> Result<SchemaRows, Blocked> {
        Ok(SchemaRows {
            failure: self.state.read_row(context, Table::SchemaFailures, name.as_bytes())?,
            resolved_version: self.state.read_row(context, Table::ResolvedSchemaFailures, name.as_bytes())?,
        })
    }

    pub(super) fn delete_schema_rows(&mut self, name: &str, rows: &SchemaRows) {
        if rows.failure.is_some() {
            self.state.metadata.schema_failure_count -= 1;
            self.state.delete_row(Table::SchemaFailures, name.as_bytes());
        }
        if rows.resolved_version.is_some() {
            self.state.delete_row(Table::ResolvedSchemaFailures, name.as_bytes());
        }
    }

    /// Ignores a report that is older than the stored one, or whose database is dropped or still staged.
    pub(super) fn record_schema_report(
        &mut self,
        context: &mut dyn LeaderContext,
        report: &SchemaReport,
    ) -> Result<Outcome, Blocked> {
        let &SchemaReport { ref name, adopted_version, .. } = report;
        let done = Outcome::new(Reply::Done, []);
        let route = self.state.read_entry(context, &EntryKey::Route(name.clone()))?.and_then(Entry::into_route);
        let Some(Route { schema, .. }) = route.filter(|route| route.database == report.database) else {
            return Ok(done);
        };
        let rows = self.read_schema_rows(context, name)?;
        // The failure of a version precedes its adoption.
        let stored_state = match &rows.failure {
            Some(failure) => (failure.failed_version, false),
            None => (rows.resolved_version.unwrap_or(0), true),
        };
        if report.failure.as_ref().map_or((adopted_version, true), |(version, _)| (*version, false)) < stored_state {
            return Ok(done);
        }
        let failure = report.failure.clone().map(|(failed_version, reason)| SchemaFailure {
            schema: schema.unwrap_or_default(),
            adopted_version,
            failed_version,
            reason,
        });
        match failure {
            Some(failure) if rows.failure.as_ref() == Some(&failure) => {}
            Some(failure) => {
                self.delete_schema_rows(name, &rows);
                self.state.metadata.schema_failure_count += 1;
                self.state.put_row(Table::SchemaFailures, name.as_bytes(), &failure);
            }
            None => {
                self.delete_schema_rows(name, &rows);
                self.state.put_row(Table::ResolvedSchemaFailures, name.as_bytes(), &adopted_version);
            }
        }
        Ok(done)
    }
}
