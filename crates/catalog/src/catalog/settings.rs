//! The catalog's settings, and the start of a leader's term: loading the stored state, or founding the cluster.

use super::state::{Metadata, State, get_entries_table};
use super::tasks::{Task, Tasks};
use super::{Catalog, GENERATION_DURATION};
use crate::rows::{METADATA_KEY, Table, decode_value, encode_entry_key, read_entry, read_value, scan_rows};
use crate::startup::ServiceLoader;
use hearthdb_protocol::catalog::{
    Entry, EntryKey, Feed, Role, RoleGrant, STAGED_NAME_PREFIX, STAGING_LEASE, ScramVerifier, StagedName,
};
use hearthdb_protocol::service::{LeaderContext, ShardService};
use hearthdb_storage::{ReadError, ReadMode};

#[derive(Clone, Debug)]
pub struct CatalogSettings {
    /// The user that an empty catalog creates, with the root role.
    pub root_user_name: String,
    pub root_verifier: ScramVerifier,
    /// Further moves from one region to another stay queued.
    pub max_running_moves_per_region_pair: usize,
}

impl CatalogSettings {
    pub fn new(root_user_name: String, root_verifier: ScramVerifier) -> Self {
        Self { root_user_name, root_verifier, max_running_moves_per_region_pair: 1024 }
    }
}

impl ServiceLoader for CatalogSettings {
    type StoredState = (Metadata, Vec<Task>, Vec<String>);

    fn prepare_load(
        context: &mut dyn LeaderContext,
    ) -> impl FnOnce() -> Result<Self::StoredState, ReadError> + Send + 'static {
        let tables = [Table::Metadata, get_entries_table(Feed::Control), get_entries_table(Feed::Names), Table::Tasks];
        let [metadata, entries, names, tasks] = tables.map(|table| context.get_snapshot(table.get_keyspace()));
        move || {
            let mut metadata: Metadata = read_value(&*metadata, METADATA_KEY, ReadMode::Blocking)?.unwrap_or_default();
            if let Some(Entry::Topology(topology)) = read_entry(&*entries, &EntryKey::Topology, ReadMode::Blocking)? {
                metadata.topology = topology;
            }
            let task_rows = scan_rows(&*tasks, &[], &[], usize::MAX, usize::MAX)?.rows;
            let tasks = task_rows.iter().map(|(_, value)| decode_value(value)).collect::<Result<_, _>>()?;
            let prefix = encode_entry_key(&EntryKey::Route(STAGED_NAME_PREFIX.to_owned()));
            let staged_rows = scan_rows(&*names, &prefix, &[], usize::MAX, usize::MAX)?.rows;
            let staged_names = staged_rows.iter().map(|(key, _)| String::from_utf8_lossy(&key[1..]).into_owned());
            Ok((metadata, tasks, staged_names.collect()))
        }
    }

    fn build_service(
        &self,
        context: &mut dyn LeaderContext,
        (metadata, tasks, staged_names): Self::StoredState,
    ) -> Box<dyn ShardService> {
        let mut catalog = Catalog {
            max_running_moves_per_region_pair: self.max_running_moves_per_region_pair,
            state: State::new(metadata),
            tasks: Tasks::new(tasks),
            next_generation_time: context.get_time() + GENERATION_DURATION,
            ..Catalog::default()
        };
        for name in staged_names {
            if StagedName::parse(&name).is_some_and(|staged_name| {
                !staged_name.omits_schema
                    && !catalog.tasks.find_task(staged_name.database).is_some_and(Task::is_dropping)
            }) {
                catalog.staging_leases.insert(name, context.get_time() + STAGING_LEASE);
            }
        }
        if catalog.state.metadata.generation == 0 {
            catalog.state.metadata.generation = 1;
            catalog.state.publish_topology(context.get_topology().clone());
            let roles = vec![RoleGrant { role: Role::Root, database_pattern: "admin".to_owned() }];
            catalog.insert_user(&self.root_user_name, self.root_verifier.clone(), roles, None);
        } else {
            context.update_topology(&catalog.state.metadata.topology);
        }
        Box::new(catalog)
    }
}
