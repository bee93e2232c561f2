//! Builds the catalog from its stored state once its history has started, and writes the first entries of a new cluster.
//!
//! After a recovery the entries are newer than the counters, tasks and moves, which no directory holds. The counters are
//! then computed again, and every move is cancelled, because the lost commits may have finished or cancelled it.
//! The rows of schema failures are deleted: a database that still fails reports that again when it is used.

use super::last_drops::{DROP_PERIOD_KEY, DropPeriod};
use super::moves::{Move, build_lost_move_cancellation};
use super::ordering::CommandOrdering;
use super::recovery::lost_moves::LostMoveScan;
use super::recovery::lost_shards::LostShards;
use super::service::CatalogSettings;
use super::state::{Metadata, State};
use super::tasks::{Completion, Step, Task, Tasks};
use super::users::is_root;
use super::{Catalog, GENERATION_DURATION};
use crate::rows::{Row, Table, decode_value, encode_entry_key, read_entry, read_value, scan_rows};
use crate::startup::ServiceLoader;
use bytes::Bytes;
use hearthdb_base::ShardId;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_protocol::catalog::{
    Entry, EntryKey, Feed, Role, RoleGrant, Route, STAGED_NAME_PREFIX, STAGING_LEASE, StagedName,
};
use hearthdb_protocol::service::{LeaderContext, ShardService};
use hearthdb_storage::{ReadError, ReadMode, Snapshot};
use std::collections::BTreeMap;

const SCAN_PAGE_ROWS: usize = 4096;

pub struct CatalogLoader {
    pub settings: CatalogSettings,
    /// As the recovery has committed it.
    pub metadata: Metadata,
}

#[derive(Default)]
pub struct StoredCatalog {
    metadata: Metadata,
    tasks: Vec<Task>,
    drop_period: DropPeriod,
    staged_names: Vec<String>,
    fenced_shards: Vec<ShardId>,
    /// Read only after a recovery: the routes that the tasks name, the unfinished moves, and the rows to delete.
    task_routes: BTreeMap<String, Route>,
    moves: Vec<(String, Vec<Move>)>,
    obsolete_rows: Vec<(Table, Bytes)>,
}

/// Passes the remainder of the key and the value of each row whose key has `prefix` to `visit`. Blocks.
fn visit_rows<T: Row>(
    snapshot: &dyn Snapshot,
    prefix: &[u8],
    mut visit: impl FnMut(&[u8], T),
) -> Result<(), ReadError> {
    let visit_row = |key: &[u8], value| {
        visit(key, value);
        None::<()>
    };
    find_row(snapshot, prefix, visit_row).map(drop)
}

/// Like `visit_rows`, but ends with the first result of `visit`.
pub(super) fn find_row<T: Row, U>(
    snapshot: &dyn Snapshot,
    prefix: &[u8],
    mut visit: impl FnMut(&[u8], T) -> Option<U>,
) -> Result<Option<U>, ReadError> {
    let mut start_key = Some(Bytes::new());
    while let Some(key) = start_key {
        let page = scan_rows(snapshot, prefix, &key, SCAN_PAGE_ROWS, usize::MAX)?;
        for (key, value) in &page.rows {
            if let Some(result) = visit(&key[prefix.len()..], decode_value(value)?) {
                return Ok(Some(result));
            }
        }
        start_key = page.next_key;
    }
    Ok(None)
}

impl StoredCatalog {
    fn read_recovered_state(&mut self, names: &dyn Snapshot, moves: &dyn Snapshot) -> Result<(), ReadError> {
        let metadata = &mut self.metadata;
        (metadata.database_count, metadata.user_count, metadata.root_user_count) = (0, 0, 0);
        visit_rows(names, &[], |key, entry| match entry {
            Entry::User(user) => {
                metadata.user_count += 1;
                metadata.root_user_count += u64::from(is_root(&user));
            }
            Entry::Route(_) => {
                metadata.database_count += u64::from(!key[1..].starts_with(STAGED_NAME_PREFIX.as_bytes()))
            }
            _ => {}
        })?;
        for task in &self.tasks {
            for name in task.get_staged_name().into_iter().chain([&*task.name]) {
                let entry = read_entry(names, &EntryKey::Route(name.to_owned()), ReadMode::Blocking)?;
                self.task_routes.extend(entry.and_then(Entry::into_route).map(|route| (name.to_owned(), route)));
            }
        }
        visit_rows(moves, &[], |name, moves| self.moves.push((String::from_utf8_lossy(name).into_owned(), moves)))
    }
}

impl ServiceLoader for CatalogLoader {
    type StoredState = StoredCatalog;

    fn prepare_load(
        &self,
        context: &mut dyn LeaderContext,
    ) -> impl FnOnce() -> Result<StoredCatalog, ReadError> + Send + 'static {
        let tables = [self.metadata.get_entries_table(Feed::Names), Table::Tasks, Table::Moves, Table::Metadata];
        let [names, tasks, moves, metadata_rows] = tables.map(|table| context.get_snapshot(table.get_keyspace()));
        let schema_tables = [Table::SchemaFailures, Table::ResolvedSchemaFailures]
            .map(|table| (table, context.get_snapshot(table.get_keyspace())));
        let control = context.get_snapshot(self.metadata.get_entries_table(Feed::Control).get_keyspace());
        let metadata = self.metadata.clone();
        move || {
            let mut stored = StoredCatalog { metadata, ..StoredCatalog::default() };
            let fence_entry = read_entry(&*control, &EntryKey::FencedShards, ReadMode::Blocking)?;
            stored.fenced_shards = fence_entry.and_then(Entry::into_fenced_shards).unwrap_or_default();
            visit_rows(&*tasks, &[], |_, task| stored.tasks.push(task))?;
            for task in stored.tasks.iter_mut().filter(|task| matches!(task.step, Step::Create)) {
                let entry = read_entry(&*names, &EntryKey::Route(task.name.clone()), ReadMode::Blocking)?;
                task.schema = entry.and_then(Entry::into_route).and_then(|route| route.schema);
            }
            stored.drop_period = read_value(&*metadata_rows, DROP_PERIOD_KEY, ReadMode::Blocking)?.unwrap_or_default();
            let prefix = encode_entry_key(&EntryKey::Route(STAGED_NAME_PREFIX.to_owned()));
            visit_rows::<Entry>(&*names, &prefix, |key, _| {
                stored.staged_names.push(format!("{STAGED_NAME_PREFIX}{}", String::from_utf8_lossy(key)));
            })?;
            if stored.metadata.has_lost_commits {
                stored.read_recovered_state(&*names, &*moves)?;
                for (table, snapshot) in schema_tables {
                    let rows = scan_rows(&*snapshot, &[], &[], usize::MAX, usize::MAX)?.rows;
                    stored.obsolete_rows.extend(rows.into_iter().map(|(key, _)| (table, key)));
                }
            }
            Ok(stored)
        }
    }

    fn build_service(&self, context: &mut dyn LeaderContext, stored: StoredCatalog) -> Box<dyn ShardService> {
        let first_id = stored.metadata.history.build_id(0);
        let state = State::new(stored.metadata);
        let mut catalog = Catalog {
            max_running_moves_per_region_pair: self.settings.max_running_moves_per_region_pair,
            lost_shards: LostShards::new(stored.fenced_shards, state.get_last_sequence(Feed::Control)),
            state,
            tasks: Tasks::new(stored.tasks),
            drop_period: stored.drop_period,
            ordering: CommandOrdering::new(first_id),
            lost_move_scan: LostMoveScan::new(context.get_time()),
            next_generation_time: context.get_time() + GENERATION_DURATION,
            ..Catalog::default()
        };
        let metadata = &mut catalog.state.metadata;
        if !is_planted(PlantedBug::ReusedCatalogIds) {
            (metadata.last_user_id, metadata.last_move_id) = (first_id, first_id);
        }
        metadata.generation = metadata.generation.max(1);
        if metadata.has_lost_commits {
            metadata.schema_failure_count = 0;
            stored.obsolete_rows.iter().for_each(|(table, key)| catalog.state.delete_row(*table, key));
            catalog.discard_last_drops();
            catalog.reconcile_operations(&stored.task_routes, stored.moves);
        }
        for name in stored.staged_names {
            if let Some(StagedName { database, omits_schema: false, .. }) = StagedName::parse(&name)
                && !catalog.tasks.find_task(database).is_some_and(Task::is_dropping)
            {
                catalog.staging_leases.insert(name, context.get_time() + STAGING_LEASE);
            }
        }
        if catalog.state.get_last_sequence(Feed::Control) == 0 {
            catalog.state.publish_topology(context.get_topology().clone());
        } else {
            context.update_topology(&catalog.state.metadata.topology);
        }
        if catalog.state.get_last_sequence(Feed::Names) == 0 {
            let roles = vec![RoleGrant { role: Role::Root, database_pattern: "admin".to_owned() }];
            catalog.insert_user(&self.settings.root_user_name, self.settings.root_verifier.clone(), roles, None);
        }
        if catalog.state.applied_metadata.has_lost_commits {
            catalog.propose_commit(context);
        }
        Box::new(catalog)
    }
}

impl Catalog {
    /// Makes the tasks and moves from before a loss of commits agree with the recovered `routes`.
    fn reconcile_operations(&mut self, routes: &BTreeMap<String, Route>, moves: Vec<(String, Vec<Move>)>) {
        let mut tasks: Vec<_> = self.tasks.list_tasks().filter(|task| !task.is_cleanup()).cloned().collect();
        tasks.sort_by_key(|task| task.id);
        let mut running_moves = BTreeMap::new();
        let may_have_diverged = std::mem::take(&mut self.state.metadata.may_have_diverged);
        if may_have_diverged {
            self.state.metadata.outcome_history_number = self.state.metadata.history.get_number();
        }
        for mut task in tasks {
            // A drop that the later leader never had must not follow its commands, nor a switch follow an abort.
            if task.get_staged_name().map_or(may_have_diverged, |name| !routes.contains_key(name)) {
                task.completion = Completion::Keep;
            }
            let is_withdrawn = matches!(task.step, Step::Drop) && !task.is_dropping();
            let route = routes.get(&task.name).filter(|route| route.database == task.database && !is_withdrawn);
            let (home, step) = match (route, &task.step, task.get_move()) {
                (None, &Step::Activate { source }, _) => (task.home, Step::Release { source }),
                (None, ..) => {
                    self.tasks.delete_task(&mut self.state, task.id);
                    continue;
                }
                (Some(route), _, Some(_)) if route.home != task.home => {
                    (route.home, Step::Activate { source: task.home })
                }
                (_, _, Some((move_id, target))) => {
                    running_moves.insert(task.name.clone(), move_id);
                    (task.home, build_lost_move_cancellation(&task.name, move_id, target))
                }
                // An earlier home would respond with its successor, which may be earlier than the route too.
                (Some(route), step @ (Step::Activate { .. } | Step::Drop), None)
                    if route.home.epoch > task.home.epoch =>
                {
                    (route.home, step.clone())
                }
                (_, step, None) => (task.home, step.clone()),
            };
            self.tasks.put_task(&mut self.state, Task { home, step, ..task });
        }
        for (name, mut moves) in moves {
            moves.retain(|other| running_moves.get(&name) == Some(&other.id));
            self.write_move_list(&name, &moves);
        }
        let metadata = &mut self.state.metadata;
        tracing::warn!(
            database_count = metadata.database_count,
            user_count = metadata.user_count,
            cancelled_move_count = metadata.move_count,
            "the catalog has recovered its entries from the directories"
        );
        metadata.move_count = running_moves.len() as u64;
        metadata.has_lost_commits = false;
        metadata.mark_regions_unscanned(&metadata.topology.clone());
    }
}
