//! Resolves cache misses in batches: at a directory, then at the catalog, and at a directory again if that fails.
//!
//! # Invariants
//! - A lookup joins only a batch that has not been sent, so its response reflects every earlier acknowledgement.
//! - Only the catalog can make a name unknown.
//! - A user or schema is accepted only if it reflects every change of the control feed that the client has passed.

use super::caches::Caches;
use super::{CorrelationId, DirectoryEvent, RefreshReason, StartCall};
use hearthdb_base::{DatabaseId, Instant, ShardId};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{DirectoryRequest, DirectoryResponse, Entry, EntryKey, Route, STAGED_NAME_PREFIX};
use hearthdb_protocol::message::{CallId, Request, Response};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::time::Duration;

const MAX_BATCH_KEYS: usize = 512;
/// Bounds each of the two queues, so that a flood of unknown names does not reject known ones.
const MAX_QUEUED_LOOKUPS: usize = 65_536;
const MAX_DIRECTORY_BATCHES: usize = 8;
const CATALOG_BATCH_INTERVAL: Duration = Duration::from_millis(20);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
const UNCHANGED_ROUTE_DELAY: Duration = Duration::from_millis(25);

pub enum Purpose {
    Resolve,
    Refresh(Route, RefreshReason),
    /// Reads an entry again after the client skipped changes. It is repeated until it has a definite response.
    Revalidate,
}

struct Lookup {
    correlation_id: CorrelationId,
    purpose: Purpose,
    has_catalog_failed: bool,
}

impl Lookup {
    fn has_failed_on(&self, database: DatabaseId) -> bool {
        matches!(&self.purpose, Purpose::Refresh(failed_route, _) if failed_route.database == database)
    }
}

/// Lookups in order of arrival, grouped by key.
#[derive(Default)]
struct LookupQueue {
    keys: VecDeque<EntryKey>,
    lookups: FxHashMap<EntryKey, Vec<Lookup>>,
    lookup_count: usize,
}

impl LookupQueue {
    fn push_lookup(&mut self, key: EntryKey, lookup: Lookup) {
        self.lookup_count += 1;
        let lookups = self.lookups.entry(key).or_insert_with_key(|key| {
            self.keys.push_back(key.clone());
            Vec::new()
        });
        lookups.push(lookup);
    }

    fn take_batch(&mut self) -> Vec<(EntryKey, Vec<Lookup>)> {
        let keys = self.keys.drain(..self.keys.len().min(MAX_BATCH_KEYS));
        let batch: Vec<_> = keys.filter_map(|key| self.lookups.remove_entry(&key)).collect();
        self.lookup_count -= batch.iter().map(|(_, lookups)| lookups.len()).sum::<usize>();
        batch
    }
}

struct Batch {
    shard: ShardId,
    lookups: Vec<(EntryKey, Vec<Lookup>)>,
    /// A response from before this point of the control feed may miss a change that the client has passed.
    min_control_sequence: u64,
}

enum LookupOutcome {
    Found(Entry),
    /// The name does not exist.
    Absent,
    /// The directory lacks the name, which may be new.
    Missing,
    /// The response is older than `Batch::min_control_sequence`, or may precede the creation of a cached user.
    Outdated,
    Failed,
}

#[derive(Default)]
pub struct Lookups {
    directory_queue: LookupQueue,
    catalog_queue: LookupQueue,
    batches: FxHashMap<CallId, Batch>,
    directory_batch_count: usize,
    next_catalog_batch_time: Instant,
    delayed_events: VecDeque<(Instant, DirectoryEvent)>,
    revalidation_count: usize,
    /// Every user that the client has seen was created at or before this point of the names feed.
    user_creation_sequence: u64,
}

impl Lookups {
    pub fn start_lookup(
        &mut self,
        key: EntryKey,
        correlation_id: CorrelationId,
        purpose: Purpose,
        caches: &mut Caches,
    ) {
        let lookup = Lookup { correlation_id, purpose, has_catalog_failed: false };
        if self.directory_queue.lookup_count < MAX_QUEUED_LOOKUPS {
            self.directory_queue.push_lookup(key, lookup);
        } else {
            let message = format!("more than {MAX_QUEUED_LOOKUPS} directory lookups are queued");
            let error = CommandError::new(ErrorCode::IngressRequestRateLimitExceeded, message);
            self.finish_lookup(&key, &lookup, Err(error), caches);
        }
    }

    pub fn owns_call(&self, call: CallId) -> bool {
        self.batches.contains_key(&call)
    }

    pub fn is_revalidating(&self) -> bool {
        self.revalidation_count > 0
    }

    /// Rejects responses from before `control_sequence`, in the sent batches that hold a key matching `is_changed`.
    pub fn invalidate_batches(&mut self, control_sequence: u64, is_changed: impl Fn(&EntryKey) -> bool) {
        for batch in self.batches.values_mut().filter(|batch| batch.lookups.iter().any(|(key, _)| is_changed(key))) {
            batch.min_control_sequence = control_sequence;
        }
    }

    pub fn revalidate_entries(&mut self, keys: Vec<EntryKey>) {
        self.revalidation_count += keys.len();
        for key in keys {
            let lookup =
                Lookup { correlation_id: CorrelationId(0), purpose: Purpose::Revalidate, has_catalog_failed: false };
            self.directory_queue.push_lookup(key, lookup);
        }
    }

    pub fn flush(
        &mut self,
        now: Instant,
        directory: ShardId,
        caches: &mut Caches,
        start_call: &mut StartCall<'_>,
    ) -> Option<Instant> {
        let mut send_batch = |shard, queue: &mut LookupQueue| {
            let lookups = queue.take_batch();
            let keys = lookups.iter().map(|(key, _)| key.clone()).collect();
            let request = DirectoryRequest::Lookup { history_number: caches.history.get_number(), keys };
            let call = start_call(shard, Request::Directory(request), LOOKUP_TIMEOUT);
            self.batches.insert(call, Batch { shard, lookups, min_control_sequence: caches.control_sequence });
        };
        while self.directory_queue.lookup_count > 0 && self.directory_batch_count < MAX_DIRECTORY_BATCHES {
            self.directory_batch_count += 1;
            send_batch(directory, &mut self.directory_queue);
        }
        if self.catalog_queue.lookup_count > 0 && now >= self.next_catalog_batch_time {
            self.next_catalog_batch_time = now + CATALOG_BATCH_INTERVAL;
            send_batch(ShardId::CATALOG, &mut self.catalog_queue);
        }
        while let Some((_, event)) = self.delayed_events.pop_front_if(|(time, _)| *time <= now) {
            caches.events.push_back(event);
        }
        let batch_time = (self.catalog_queue.lookup_count > 0).then_some(self.next_catalog_batch_time);
        self.delayed_events.front().map(|(time, _)| *time).into_iter().chain(batch_time).min()
    }

    pub fn handle_response(&mut self, now: Instant, call: CallId, response: Option<Response>, caches: &mut Caches) {
        let Some(batch) = self.batches.remove(&call) else { return };
        let is_catalog = batch.shard == ShardId::CATALOG;
        self.directory_batch_count -= usize::from(!is_catalog);
        let (entries, control_sequence, min_names_sequence, max_names_sequence) = match response {
            Some(Response::Directory(DirectoryResponse::Entries {
                history,
                entries,
                control_sequence,
                min_names_sequence,
                max_names_sequence,
            })) if history.number == caches.history.get_number() => {
                (entries, control_sequence, min_names_sequence, max_names_sequence)
            }
            _ => Default::default(),
        };
        let highest = &mut caches.highest_sequences;
        (highest.control, highest.names) =
            (highest.control.max(control_sequence), highest.names.max(max_names_sequence));
        if entries.iter().any(|entry| matches!(entry, Some(Entry::User(_)))) {
            self.user_creation_sequence = self.user_creation_sequence.max(max_names_sequence);
        }
        let mut entries = entries.into_iter().peekable();
        for (key, lookups) in batch.lookups {
            let is_outdated = control_sequence < batch.min_control_sequence && !matches!(key, EntryKey::Route(_));
            let follows_user_creations = min_names_sequence >= self.user_creation_sequence;
            let proves_drop = (follows_user_creations || key == EntryKey::FencedShards)
                && lookups.iter().all(|lookup| matches!(lookup.purpose, Purpose::Revalidate));
            let may_precede_cached_user =
                !follows_user_creations && matches!(&key, EntryKey::User(name) if caches.get_user(name).is_some());
            // A staged database can take a name that a database with a higher id has had since.
            if is_catalog
                && let (EntryKey::Route(name), Some(Some(Entry::Route(route)))) = (&key, entries.peek())
                && let Some(cached_route) = caches.routes.get_route(name)
                && cached_route.database != route.database
                && lookups.iter().any(|lookup| lookup.has_failed_on(cached_route.database))
            {
                caches.routes.remove_route(name);
            }
            let outcome = match entries.next() {
                None => LookupOutcome::Failed,
                Some(_) if is_outdated => LookupOutcome::Outdated,
                Some(None) if !is_catalog && !proves_drop => LookupOutcome::Missing,
                Some(None) if may_precede_cached_user => LookupOutcome::Outdated,
                Some(entry) => merge_entry(caches, &key, entry, control_sequence)
                    .map_or(LookupOutcome::Absent, LookupOutcome::Found),
            };
            for lookup in lookups {
                if is_catalog {
                    self.handle_catalog_outcome(now, &key, lookup, &outcome, caches);
                } else {
                    self.handle_directory_outcome(&key, lookup, &outcome, caches);
                }
            }
        }
    }

    fn handle_directory_outcome(
        &mut self,
        key: &EntryKey,
        lookup: Lookup,
        outcome: &LookupOutcome,
        caches: &mut Caches,
    ) {
        let entry = match (&lookup.purpose, outcome) {
            (Purpose::Refresh(failed_route, _), LookupOutcome::Found(Entry::Route(route)))
                if route.is_newer_than(failed_route) =>
            {
                Some(Entry::Route(route.clone()))
            }
            // A fence precedes a drop or a switch, which may have returned before this directory has it.
            (Purpose::Refresh(failed_route, _), _)
                if caches.fenced_shards.contains(&failed_route.home.shard) && !lookup.has_catalog_failed =>
            {
                None
            }
            (
                Purpose::Refresh(failed_route, RefreshReason::Unreachable),
                LookupOutcome::Found(_) | LookupOutcome::Failed,
            ) => {
                // The caller may have ended its call because an earlier lookup cached a newer route.
                let cached_route = if let EntryKey::Route(name) = key { caches.routes.get_route(name) } else { None };
                let newer_route = cached_route.filter(|route| route.is_newer_than(failed_route));
                Some(Entry::Route(newer_route.unwrap_or_else(|| failed_route.clone())))
            }
            (Purpose::Resolve | Purpose::Revalidate, LookupOutcome::Found(entry)) => Some(entry.clone()),
            _ => None,
        };
        let is_catalog_unavailable = lookup.has_catalog_failed || self.catalog_queue.lookup_count >= MAX_QUEUED_LOOKUPS;
        if entry.is_some() || matches!(outcome, LookupOutcome::Absent) {
            self.finish_lookup(key, &lookup, Ok(entry), caches);
        } else if is_catalog_unavailable && !matches!(lookup.purpose, Purpose::Revalidate) {
            let message = format!(
                "cannot resolve {}: the regional directory has no current entry, and the catalog is unavailable",
                describe_key(key)
            );
            let error = CommandError::new(ErrorCode::FailedToSatisfyReadPreference, message);
            self.finish_lookup(key, &lookup, Err(error), caches);
        } else {
            self.catalog_queue.push_lookup(key.clone(), lookup);
        }
    }

    fn handle_catalog_outcome(
        &mut self,
        now: Instant,
        key: &EntryKey,
        lookup: Lookup,
        outcome: &LookupOutcome,
        caches: &mut Caches,
    ) {
        match (&lookup.purpose, outcome) {
            (Purpose::Refresh(failed_route, _), LookupOutcome::Found(Entry::Route(route)))
                if route.database == failed_route.database && !route.is_newer_than(failed_route) =>
            {
                let result = Ok(Some(failed_route.clone()));
                let event = DirectoryEvent::RouteResolved { correlation_id: lookup.correlation_id, result };
                match key {
                    // A front confirms a staged name before each request.
                    EntryKey::Route(name) if name.starts_with(STAGED_NAME_PREFIX) => caches.events.push_back(event),
                    _ => self.delayed_events.push_back((now + UNCHANGED_ROUTE_DELAY, event)),
                }
            }
            (_, LookupOutcome::Found(entry)) => self.finish_lookup(key, &lookup, Ok(Some(entry.clone())), caches),
            (_, LookupOutcome::Absent | LookupOutcome::Missing) => self.finish_lookup(key, &lookup, Ok(None), caches),
            (_, LookupOutcome::Outdated) => self.directory_queue.push_lookup(key.clone(), lookup),
            (_, LookupOutcome::Failed) => {
                self.directory_queue.push_lookup(key.clone(), Lookup { has_catalog_failed: true, ..lookup });
            }
        }
    }

    fn finish_lookup(
        &mut self,
        key: &EntryKey,
        lookup: &Lookup,
        result: Result<Option<Entry>, CommandError>,
        caches: &mut Caches,
    ) {
        let correlation_id = lookup.correlation_id;
        let event = match key {
            _ if matches!(lookup.purpose, Purpose::Revalidate) => {
                self.revalidation_count -= 1;
                return;
            }
            EntryKey::User(_) => {
                DirectoryEvent::UserResolved { correlation_id, result: result.map(|entry| entry?.into_user()) }
            }
            EntryKey::Route(_) => {
                DirectoryEvent::RouteResolved { correlation_id, result: result.map(|entry| entry?.into_route()) }
            }
            _ => DirectoryEvent::SchemaResolved { correlation_id, result: result.map(|entry| entry?.into_schema()) },
        };
        caches.events.push_back(event);
    }
}

/// Caches a response, and returns the newest state of `key` that the client knows.
fn merge_entry(caches: &mut Caches, key: &EntryKey, entry: Option<Entry>, control_sequence: u64) -> Option<Entry> {
    match (key, entry) {
        (EntryKey::Route(name), Some(Entry::Route(route))) => Some(Entry::Route(caches.merge_route(name, route))),
        (EntryKey::Route(name), _) => {
            caches.routes.remove_route(name);
            None
        }
        (EntryKey::User(name), entry) => {
            caches.merge_user(name, entry.and_then(Entry::into_user), control_sequence);
            caches.get_user(name).map(Entry::User)
        }
        (EntryKey::Schema(name), Some(Entry::Schema(schema))) => {
            caches.merge_schema(name, schema);
            caches.schemas.get(name).cloned().map(Entry::Schema)
        }
        (EntryKey::FencedShards, entry) => {
            caches.merge_fenced_shards(entry, control_sequence);
            Some(Entry::FencedShards(caches.fenced_shards.clone()))
        }
        _ => None,
    }
}

fn describe_key(key: &EntryKey) -> String {
    match key {
        EntryKey::Route(name) => format!("database {name:?}"),
        EntryKey::User(name) => format!("user {name:?}"),
        EntryKey::Schema(name) => format!("schema {name:?}"),
        EntryKey::Archives | EntryKey::FormerArchives | EntryKey::ArchiveOwner => "the archive settings".to_owned(),
        EntryKey::Topology => "the topology".to_owned(),
        EntryKey::FencedShards => "the fenced shards".to_owned(),
        EntryKey::DeferredDropCount(shard) | EntryKey::DeferredDrop(shard, _) => format!("the drops of shard {shard}"),
    }
}
