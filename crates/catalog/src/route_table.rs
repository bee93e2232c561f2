//! The routes of one directory replica at one applied index, which any thread can read.

use crate::replica::Replica;
use crate::rows::{HISTORY_KEY, METADATA_KEY, Table, read_entry, read_value};
use hearthdb_protocol::catalog::{Entry, EntryKey, Feed, FeedSequences, History, HistoryTag};
use hearthdb_protocol::route_query::ReplicaRoutes;
use hearthdb_storage::{KeyspaceId, ReadError, ReadMode, Snapshot};
use std::sync::Arc;

/// Where a replica's routes are stored, and which point of the feeds they reflect.
#[derive(Clone)]
pub struct RouteTable {
    keyspace: KeyspaceId,
    history: HistoryTag,
    sequences: FeedSequences,
}

impl RouteTable {
    pub fn get_metadata_keyspace() -> KeyspaceId {
        Table::Metadata.get_keyspace()
    }

    /// `metadata` is a snapshot of `get_metadata_keyspace`.
    pub fn read_table(metadata: &dyn Snapshot, mode: ReadMode) -> Result<Self, ReadError> {
        let state: Replica = read_value(metadata, METADATA_KEY, mode)?.unwrap_or_default();
        let history: Arc<History> = Arc::new(read_value(metadata, HISTORY_KEY, mode)?.unwrap_or_default());
        Ok(Self {
            keyspace: state.get_entries_keyspace(Feed::Names),
            history: HistoryTag::new(&history, history.get_number()),
            sequences: FeedSequences { names: state.get_max_names_sequence(), ..state.get_sequences() },
        })
    }

    pub fn get_keyspace(&self) -> KeyspaceId {
        self.keyspace
    }

    /// `entries` is a snapshot of `get_keyspace`, at the applied index from which the table was read.
    pub fn find_routes(
        &self,
        entries: &dyn Snapshot,
        names: &[String],
        mode: ReadMode,
    ) -> Result<ReplicaRoutes, ReadError> {
        let find_route =
            |name: &String| Ok(read_entry(entries, &EntryKey::Route(name.clone()), mode)?.and_then(Entry::into_route));
        let routes = names.iter().map(find_route).collect::<Result<_, ReadError>>()?;
        Ok(ReplicaRoutes { history: self.history.clone(), sequences: self.sequences, routes })
    }
}
