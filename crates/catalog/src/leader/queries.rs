//! Reads of the catalog's applied state: lookups, listings, the status, and the feeds.

use super::commands::{build_rejection, get_region_name};
use super::databases::{build_not_found_rejection, describe_database};
use super::decided_moves::{DecidedHomes, ProbedHome};
use super::moves::{Move, find_last_client_move};
use super::state::Metadata;
use super::tasks::Step;
use super::{Catalog, send_pending};
use crate::rows::{Row, Table, decode_value, encode_entry_key, get_entry_feed, read_entry, read_value, scan_rows};
use hearthdb_base::Instant;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::archive::RegionArchive;
use hearthdb_protocol::catalog::{
    CatalogResponse, CatalogStatus, DirectoryRequest, DirectoryResponse, Entry, EntryKey, HistoryTag, MAX_PAGE_ITEMS,
    MoveDescription, MoveState, Page, PageRequest, PerFeed, Query, RegionStatus, Reply, Route, STAGED_NAME_PREFIX,
    SnapshotPosition,
};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::{Caller, LeaderContext};
use hearthdb_storage::{ReadError, ReadMode, Snapshot};
use rustc_hash::FxHashMap;
use std::sync::Arc;

/// Keeps the BSON form of a page below the size limit of a reply.
const MAX_PAGE_BYTES: usize = 2 << 20;

fn build_response(reply: Reply) -> Response {
    Response::Catalog(CatalogResponse::Completed(Ok(reply)))
}

fn get_entry_snapshots(context: &mut dyn LeaderContext, metadata: &Metadata) -> PerFeed<Arc<dyn Snapshot>> {
    PerFeed::from_fn(|feed| context.get_snapshot(metadata.get_entries_table(feed).get_keyspace()))
}

fn read_archives(control: &dyn Snapshot, mode: ReadMode) -> Result<Vec<RegionArchive>, ReadError> {
    Ok(read_entry(control, &EntryKey::Archives, mode)?.and_then(Entry::into_archives).unwrap_or_default())
}

/// Reads a page of the rows whose keys are `tag` followed by a name. Blocks.
fn read_page<T: Row>(
    snapshot: &dyn Snapshot,
    tag: &[u8],
    request: &PageRequest,
) -> Result<Page<(String, T)>, ReadError> {
    let prefix = [tag, request.prefix.as_bytes()].concat();
    let start_key = request.after.as_ref().map_or(Vec::new(), |after| [tag, after.as_bytes(), &[0]].concat());
    let max_rows = request.limit.clamp(1, MAX_PAGE_ITEMS) as usize;
    let page = scan_rows(snapshot, &prefix, &start_key, max_rows, MAX_PAGE_BYTES)?;
    let mut items = Vec::with_capacity(page.rows.len());
    for (key, value) in &page.rows {
        items.push((String::from_utf8_lossy(&key[tag.len()..]).into_owned(), decode_value(value)?));
    }
    let next = page.next_key.and(items.last()).map(|(name, _)| name.clone());
    Ok(Page { items, next })
}

fn list_entries<T>(
    snapshots: &PerFeed<Arc<dyn Snapshot>>,
    build_key: fn(String) -> EntryKey,
    request: &PageRequest,
    build_item: impl Fn(String, Entry) -> Option<T>,
) -> Result<Page<T>, ReadError> {
    let empty_key = build_key(String::new());
    let page = read_page(&*snapshots[get_entry_feed(&empty_key)], &encode_entry_key(&empty_key), request)?;
    let items = page.items.into_iter().filter_map(|(name, entry)| build_item(name, entry)).collect();
    Ok(Page { items, next: page.next })
}

impl Catalog {
    pub(super) fn serve_directory_request(
        &mut self,
        context: &mut dyn LeaderContext,
        caller: Caller,
        request: DirectoryRequest,
    ) {
        let applied = &self.state.applied_metadata;
        let (sequences, history) = (applied.get_sequences(), applied.history.clone());
        let snapshots = get_entry_snapshots(context, &self.state.applied_metadata);
        match request {
            DirectoryRequest::Lookup { history_number, keys } => {
                self.reader.serve_point_reads(context, caller, move |mode| {
                    let entries = keys.iter().map(|key| read_entry(&*snapshots[get_entry_feed(key)], key, mode));
                    let entries = entries.collect::<Result<_, _>>()?;
                    Ok(Response::Directory(DirectoryResponse::Entries {
                        history: HistoryTag::new(&history, history_number),
                        entries,
                        control_sequence: sequences.control,
                        min_names_sequence: sequences.names,
                        max_names_sequence: sequences.names,
                    }))
                })
            }
            DirectoryRequest::ReadFeed { history_number, .. }
            | DirectoryRequest::ReadSnapshot { history_number, .. }
                if history_number != history.get_number() =>
            {
                context.send_response(caller, Response::Directory(DirectoryResponse::OtherHistory));
            }
            DirectoryRequest::ReadFeed { feed, after_sequence, .. } => {
                self.reader.serve_feed_read(context, caller, feed, after_sequence, &applied.feeds[feed].log);
            }
            DirectoryRequest::ReadSnapshot { feed, start_key, .. } => {
                let position = SnapshotPosition {
                    min_sequence: sequences[feed],
                    max_sequence: sequences[feed],
                    last_user_change_sequence: self.state.applied_metadata.last_user_change_sequence,
                };
                self.reader.serve_snapshot_read(context, caller, snapshots[feed].clone(), start_key, position);
            }
            DirectoryRequest::GetProof { .. }
            | DirectoryRequest::GetPosition { .. }
            | DirectoryRequest::ClaimHistory(_)
            | DirectoryRequest::Push(_) => {}
        }
    }

    pub(super) fn serve_query(
        &mut self,
        context: &mut dyn LeaderContext,
        caller: Caller,
        query: Query,
        homes: DecidedHomes,
    ) {
        let topology = self.state.applied_metadata.topology.clone();
        let snapshots = get_entry_snapshots(context, &self.state.applied_metadata);
        // Also returns the other region that may be the home, or the home's own if the database may be dropped.
        let resolve_home = move |route: Route| match homes.get(&route.database) {
            Some(&ProbedHome::Reached(home)) if home.epoch > route.home.epoch => (Route { home, ..route }, None),
            Some(&ProbedHome::Possible(home)) if home.epoch > route.home.epoch => (route, Some(home.shard.region)),
            Some(ProbedHome::PossiblyDropped) => {
                let region = route.home.shard.region;
                (route, Some(region))
            }
            _ => (route, None),
        };
        match query {
            Query::DescribeDatabase { name } => {
                let moves = context.get_snapshot(Table::Moves.get_keyspace());
                self.reader.serve_point_reads(context, caller, move |mode| {
                    let entry = read_entry(&*snapshots.names, &EntryKey::Route(name.clone()), mode)?;
                    let Some(Entry::Route(route)) = entry else {
                        return Ok(Response::Catalog(CatalogResponse::Completed(Err(build_not_found_rejection(
                            &name,
                        )))));
                    };
                    let moves: Vec<Move> = read_value(&*moves, name.as_bytes(), mode)?.unwrap_or_default();
                    let moving_to = find_last_client_move(&moves, &route).map(|last_move| last_move.to_region);
                    let (route, possible_region) = resolve_home(route);
                    let mut description = describe_database(&topology, &name, route, possible_region.or(moving_to));
                    if possible_region.is_some() {
                        let message = description.describe_unknown_home();
                        let rejection = build_rejection(ErrorCode::FailedToSatisfyReadPreference, message);
                        return Ok(Response::Catalog(CatalogResponse::Completed(Err(rejection))));
                    }
                    description.archives = read_archives(&*snapshots.control, mode)?;
                    Ok(build_response(Reply::Database(Box::new(description))))
                });
            }
            Query::DescribeLastDrop { name } => self.serve_last_drop(context, caller, name),
            Query::CheckOwnership { user, name, database } => {
                self.serve_ownership_check(context, caller, (user, name, database))
            }
            Query::ListFormerArchives => self.reader.serve_point_reads(context, caller, move |mode| {
                let entry = read_entry(&*snapshots.control, &EntryKey::FormerArchives, mode)?;
                Ok(build_response(Reply::Archives(entry.and_then(Entry::into_archives).unwrap_or_default())))
            }),
            Query::ListArchives => self.reader.serve_point_reads(context, caller, move |mode| {
                Ok(build_response(Reply::Archives(read_archives(&*snapshots.control, mode)?)))
            }),
            Query::ListDatabases(request) => self.reader.serve_scan(context, caller, move || {
                let page = list_entries(&snapshots, EntryKey::Route, &request, |name, entry| {
                    let route = entry.into_route().filter(|_| !name.starts_with(STAGED_NAME_PREFIX))?;
                    let (route, possible_region) = resolve_home(route);
                    Some(describe_database(&topology, &name, route, possible_region))
                })?;
                Ok(build_response(Reply::Databases(page)))
            }),
            Query::ListUsers(request) => self.reader.serve_scan(context, caller, move || {
                let page = list_entries(&snapshots, EntryKey::User, &request, |_, entry| entry.into_user())?;
                Ok(build_response(Reply::Users(page)))
            }),
            Query::ListSchemas(request) => self.reader.serve_scan(context, caller, move || {
                let build_item = |name, entry: Entry| {
                    let mut schema = entry.into_schema()?;
                    let collections = hearthdb_document::StoredSchema::decode_bytes(&schema.collections).collections;
                    schema.collections = schema.collections.slice_ref(collections);
                    Some((name, schema))
                };
                Ok(build_response(Reply::Schemas(list_entries(&snapshots, EntryKey::Schema, &request, build_item)?)))
            }),
            Query::ListStoredSchemas(request) => self.reader.serve_scan(context, caller, move || {
                let build_item = |name, entry: Entry| Some((name, entry.into_schema()?));
                Ok(build_response(Reply::Schemas(list_entries(&snapshots, EntryKey::Schema, &request, build_item)?)))
            }),
            Query::ListMoves(request) => self.list_moves(context, caller, snapshots.names, request),
            Query::ListSchemaFailures(request) => {
                let failures = context.get_snapshot(Table::SchemaFailures.get_keyspace());
                self.reader.serve_scan(context, caller, move || {
                    Ok(build_response(Reply::SchemaFailures(read_page(&*failures, &[], &request)?)))
                });
            }
            Query::ConfirmCreation { database } => match self.tasks.find_task(database) {
                Some(task) if matches!(task.step, Step::Create) => {
                    send_pending(context, caller, self.tasks.describe_wait(task.id));
                }
                _ => context.send_response(caller, build_response(Reply::Done)),
            },
            Query::CheckOrder { order, names } => {
                let reply = self.ordering.check_names(&names, order).map_or(Reply::Done, Reply::Resubmit);
                context.send_unconfirmed_response(caller, build_response(reply));
            }
            Query::GetStatus => {
                let status = self.get_status(context.get_time());
                context.send_unconfirmed_response(caller, build_response(Reply::Status(status)));
            }
        }
    }

    fn list_moves(
        &mut self,
        context: &mut dyn LeaderContext,
        caller: Caller,
        routes: Arc<dyn Snapshot>,
        request: PageRequest,
    ) {
        let topology = self.state.applied_metadata.topology.clone();
        let moves = context.get_snapshot(Table::Moves.get_keyspace());
        let regions = self.get_status(context.get_time()).regions;
        let mut running_moves = FxHashMap::default();
        for task in self.tasks.list_tasks() {
            if let Some((move_id, _)) = task.get_move() {
                let state = if let Step::Move { .. } = task.step { MoveState::Running } else { MoveState::Cancelling };
                running_moves.insert(move_id, (state, self.tasks.describe_wait(task.id)));
            }
        }
        let describe_queueing = move |names: [&str; 2]| match regions
            .iter()
            .find(|region| !region.is_reachable && names.contains(&region.name.as_str()))
        {
            Some(region) => (MoveState::Queued, format!("region {:?} is unreachable", region.name)),
            None => (MoveState::Queued, "waiting for earlier moves".to_owned()),
        };
        self.reader.serve_scan(context, caller, move || {
            let page = read_page::<Vec<Move>>(&*moves, &[], &request)?;
            let mut items = Vec::new();
            for (name, moves) in page.items {
                let entry = read_entry(&*routes, &EntryKey::Route(name.clone()), ReadMode::Blocking)?;
                let Some(Entry::Route(route)) = entry else { continue };
                let mut from_region = route.home.shard.region;
                for Move { id: move_id, to_region, .. } in moves {
                    let names = [from_region, to_region].map(|region| get_region_name(&topology, region));
                    from_region = to_region;
                    let (state, reason) = running_moves.remove(&move_id).unwrap_or_else(|| describe_queueing(names));
                    let [from_region, to_region] = names.map(str::to_owned);
                    items.push(MoveDescription { move_id, name: name.clone(), from_region, to_region, state, reason });
                }
            }
            Ok(build_response(Reply::Moves(Page { items, next: page.next })))
        });
    }

    pub(super) fn get_status(&self, now: Instant) -> CatalogStatus {
        let metadata = &self.state.applied_metadata;
        let running_move_count = metadata.move_count.min(self.tasks.get_total_move_count() as u64);
        let regions = metadata.topology.regions.iter().map(|region| {
            let sequences = self.regions.get_sequences(region.id);
            RegionStatus {
                name: region.name.clone(),
                is_reachable: self.regions.is_reachable(region.id, now),
                is_draining: metadata.topology.draining_regions.contains(&region.id),
                lag: PerFeed::from_fn(|feed| metadata.feeds[feed].log.sequence.saturating_sub(sequences[feed])),
            }
        });
        CatalogStatus {
            database_count: metadata.database_count,
            user_count: metadata.user_count,
            queued_move_count: metadata.move_count - running_move_count,
            running_move_count,
            pending_cleanup_count: self.tasks.get_cleanup_count() as u64,
            schema_failure_count: metadata.schema_failure_count,
            regions: regions.collect(),
            removed_regions: metadata.topology.removed_regions.iter().map(|region| region.name.clone()).collect(),
        }
    }
}
