//! Queries the region's directory for the current version of a database's schema.
//!
//! The route names the schema. A revocation proof then gives a position in the control feed that covers every version
//! acknowledged before a known time, and the schema is read at or after that position. The catalog is not needed.

use crate::shard::Shard;
use hearthdb_base::{Instant, ShardId};
use hearthdb_protocol::catalog::{DirectoryRequest, DirectoryResponse, Entry, EntryKey, Schema, build_recovered_name};
use hearthdb_protocol::message::{CallId, Request, Response};
use rustc_hash::FxHashMap;
use std::sync::Arc;
use std::time::Duration;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A lookup also serves the requests that arrive this long after its start.
const MAX_RESULT_AGE: Duration = Duration::from_millis(100);
/// Requests wait this long for a lookup, so that an outage of the directory does not become one of the database.
const REQUEST_WAIT_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_CACHED_SCHEMA_COUNT: usize = 16;

/// The number of a history, and a sequence number of its control feed.
type ControlPosition = (u64, u64);

/// The schemas as of one position of the control feed, so that the databases of a shard share one read of each.
#[derive(Default)]
pub(crate) struct SchemaCache {
    position: ControlPosition,
    schemas: FxHashMap<Arc<str>, Schema>,
}

enum Step {
    Route,
    Proof { schema_name: Arc<str>, send_time_ms: i64 },
    Schema { schema_name: Arc<str>, position: ControlPosition, time_ms: i64 },
}

#[derive(Default)]
pub(crate) struct SchemaLookup {
    call: Option<(CallId, Step)>,
    started_at: Option<Instant>,
    /// The time in the result of the latest lookup, if that has succeeded.
    result_time_ms: Option<i64>,
}

impl SchemaLookup {
    pub fn get_call(&self) -> Option<CallId> {
        self.call.as_ref().map(|(call, _)| *call)
    }

    pub fn get_result_time_ms(&self) -> Option<i64> {
        self.result_time_ms
    }

    /// Does nothing while a lookup is running.
    pub fn start_lookup(&mut self, shard: &mut Shard<'_>, database_name: &str) {
        if self.call.is_none() {
            (self.started_at, self.result_time_ms) = (Some(shard.now), None);
            let names = [database_name.to_owned(), build_recovered_name(database_name, shard.database)];
            let request = DirectoryRequest::Lookup { history_number: 0, keys: names.map(EntryKey::Route).into() };
            self.start_call(shard, request, Step::Route);
        }
    }

    /// Starts a lookup for a request that arrived at `arrival_time`, unless a recent one has ended. Returns until when
    /// the request must wait for it.
    pub fn require_recent_lookup(
        &mut self,
        shard: &mut Shard<'_>,
        database_name: &str,
        arrival_time: Instant,
    ) -> Option<Instant> {
        if self.started_at.is_none_or(|time| time + MAX_RESULT_AGE < arrival_time) {
            self.start_lookup(shard, database_name);
        }
        Some(self.started_at? + REQUEST_WAIT_TIMEOUT).filter(|deadline| self.call.is_some() && shard.now < *deadline)
    }

    /// After the last step, returns the schema and a time at which it had no newer version. A failure ends the lookup.
    pub fn handle_response(&mut self, shard: &mut Shard<'_>, response: Option<Response>) -> Option<(Schema, i64)> {
        let (_, step) = self.call.take()?;
        let Response::Directory(response) = response? else { return None };
        match (step, response) {
            (Step::Route, DirectoryResponse::Entries { history, entries, .. }) => {
                let mut routes = entries.into_iter().flatten().filter_map(Entry::into_route);
                let schema_name = routes.find(|route| route.database == shard.database)?.schema?;
                // A sequence number beyond the feed requests no changes.
                let request = DirectoryRequest::GetProof { history_number: history.number, control_sequence: u64::MAX };
                let send_time_ms = shard.context.get_expiry_time_ms();
                self.start_call(shard, request, Step::Proof { schema_name, send_time_ms });
                None
            }
            (Step::Proof { schema_name, send_time_ms }, DirectoryResponse::Proof(proof)) => {
                let time_ms = send_time_ms.saturating_sub_unsigned(proof.age_us?.div_ceil(1000));
                let (position, cache) = ((proof.history.number, proof.control_sequence), &shard.state.schema_cache);
                if let Some(schema) = cache.schemas.get(&schema_name).filter(|_| cache.position == position) {
                    self.result_time_ms = Some(time_ms);
                    return Some((schema.clone(), time_ms));
                }
                let keys = vec![EntryKey::Schema(schema_name.to_string())];
                let request = DirectoryRequest::Lookup { history_number: proof.history.number, keys };
                self.start_call(shard, request, Step::Schema { schema_name, position, time_ms });
                None
            }
            (
                Step::Schema { schema_name, position, time_ms },
                DirectoryResponse::Entries { history, mut entries, control_sequence, .. },
            ) if history.number == position.0 && control_sequence >= position.1 => {
                let (schema, cache) = (entries.pop()??.into_schema()?, &mut shard.state.schema_cache);
                if cache.position != position || cache.schemas.len() >= MAX_CACHED_SCHEMA_COUNT {
                    *cache = SchemaCache { position, ..SchemaCache::default() };
                }
                cache.schemas.insert(schema_name, schema.clone());
                self.result_time_ms = Some(time_ms);
                Some((schema, time_ms))
            }
            _ => None,
        }
    }

    fn start_call(&mut self, shard: &mut Shard<'_>, request: DirectoryRequest, step: Step) {
        let directory = ShardId::for_directory(shard.context.get_shard().region);
        let call = shard.context.start_call(directory, Request::Directory(request), CALL_TIMEOUT);
        shard.state.calls.insert(call, shard.database);
        self.call = Some((call, step));
    }
}
