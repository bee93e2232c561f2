//! The views of what lies below one keyspace's newest appended rows: its older layers and its ingested tables.
//!
//! The *version* of an older layer is its position among them, from 1. After a checkpoint, the layers that no view
//! separates are merged, which discards the rows that they replace.

use super::retained_memory::{RetainedChanges, ViewCounts, describe_revocation, lock_mutex};
use super::rows_view::RowsView;
use super::{KeyspaceChanges, OlderLayer, ViewAccounts};
use crate::error::Result;
use crate::layer::{Layer, Layers, open_merge_inputs};
use crate::multipart::MultipartRun;
use crate::row_map::Version;
use crate::table::Table;
use crate::table::cache::BlockCache;
use crate::{KeyspaceId, ReadMode};
use std::sync::{Arc, Mutex};

#[derive(Clone)]
enum SharedLayer {
    Appended(Arc<RowsView>),
    Multipart(Arc<MultipartRun>),
}

impl SharedLayer {
    fn open_layer(&self, mode: ReadMode) -> Result<Layer> {
        match self {
            Self::Appended(view) => view.get_rows(mode).map(Layer::Rows),
            Self::Multipart(run) => Ok(Layer::Multipart(run.clone())),
        }
    }
}

#[derive(Clone, Default)]
struct Contents {
    /// Oldest first. A merged layer has the version of its newest part.
    layers: Vec<(Version, SharedLayer)>,
    ingested_tables: Arc<Vec<Table>>,
}

#[derive(Default)]
struct SharedState {
    /// `None` once it is revoked.
    contents: Option<Arc<Contents>>,
    views: ViewCounts,
    has_priority: bool,
}

struct SharedLayers {
    state: Mutex<SharedState>,
    keyspace: KeyspaceId,
    accounts: Arc<ViewAccounts>,
}

impl SharedLayers {
    fn get_contents(&self) -> Result<Arc<Contents>> {
        lock_mutex(&self.state).contents.clone().ok_or_else(describe_revocation)
    }

    /// Leaves one run for each of the ascending `views`.
    fn merge_layers(&self, views: &[Version], cache: &BlockCache) -> Result<()> {
        let contents = self.get_contents()?;
        let (mut remaining_layers, mut layers) = (&contents.layers[..], Vec::new());
        for view in views {
            let added_layers;
            (added_layers, remaining_layers) =
                remaining_layers.split_at(remaining_layers.partition_point(|(version, _)| version <= view));
            let run = match added_layers {
                [] => continue,
                [(_, SharedLayer::Multipart(run))] => run.clone(),
                _ => {
                    let inputs = added_layers.iter().rev().map(|(_, layer)| layer.open_layer(ReadMode::Blocking));
                    let inputs = inputs.collect::<Result<Vec<_>>>()?;
                    Arc::new(MultipartRun::from_inputs(open_merge_inputs(&inputs, &[])?, cache.allocate_id())?)
                }
            };
            layers.push((*view, SharedLayer::Multipart(run)));
        }
        let merged = Contents { layers, ingested_tables: contents.ingested_tables.clone() };
        lock_mutex(&self.state).contents = Some(Arc::new(merged));
        Ok(())
    }
}

impl RetainedChanges for SharedLayers {
    fn compact_changes(&self, cache: &BlockCache) -> usize {
        let views = lock_mutex(&self.state).views.list_versions_if_changed();
        // The inputs are in memory, so a merge fails only if the views cannot read them either.
        if views.is_some_and(|views| self.merge_layers(&views, cache).is_err()) {
            self.revoke_changes();
        }
        let Ok(contents) = self.get_contents() else { return 0 };
        let run_bytes = contents.layers.iter().map(|(_, layer)| match layer {
            SharedLayer::Appended(_) => unreachable!("the first merge leaves only runs"),
            SharedLayer::Multipart(run) => run.get_memory_bytes(),
        });
        let table_bytes = (contents.ingested_tables.iter())
            .map(|table| size_of::<Table>() + if table.is_in_file() { 0 } else { table.summary.stored_bytes as usize });
        run_bytes.chain(table_bytes).sum()
    }

    fn revoke_changes(&self) {
        let _contents = lock_mutex(&self.state).contents.take();
    }

    fn has_priority(&self) -> bool {
        lock_mutex(&self.state).has_priority
    }
}

impl Drop for SharedLayers {
    /// The last owner may be a view on the worker's thread.
    fn drop(&mut self) {
        hearthdb_base::drop_in_background(lock_mutex(&self.state).contents.take());
    }
}

/// The reference of a `KeyspaceChanges` to what its views share. Once it is dropped, that counts as retained.
pub(super) struct LayersOwner(Arc<SharedLayers>);

impl LayersOwner {
    pub fn new(keyspace: KeyspaceId, accounts: &Arc<ViewAccounts>) -> Self {
        let state = Mutex::new(SharedState { contents: Some(Arc::default()), ..SharedState::default() });
        Self(Arc::new(SharedLayers { state, keyspace, accounts: accounts.clone() }))
    }

    /// `changes` must contain `self`.
    pub fn add_view(&self, changes: &KeyspaceChanges) -> LayersView {
        let SharedLayers { state, keyspace, accounts } = &*self.0;
        let mut state = lock_mutex(state);
        let contents = state.contents.as_mut().expect("changes are revoked only after they count as retained");
        let (layer_count, table_count) = (changes.older_layers.len(), changes.ingested_tables.len());
        if contents.layers.len() < layer_count || contents.ingested_tables.len() < table_count {
            let Contents { layers, ingested_tables } = Arc::make_mut(contents);
            for layer in &changes.older_layers[layers.len()..] {
                let layer = match layer {
                    OlderLayer::Appended(rows) => {
                        SharedLayer::Appended(rows.get_view(*keyspace, accounts).expect("a layer has rows").into())
                    }
                    OlderLayer::Multipart(run) => SharedLayer::Multipart(run.clone()),
                };
                layers.push((layers.len() as Version + 1, layer));
            }
            if let new_tables @ [_, ..] = &changes.ingested_tables[ingested_tables.len()..] {
                Arc::make_mut(ingested_tables).extend_from_slice(new_tables);
            }
        }
        state.views.add_view(layer_count as Version);
        LayersView { shared: self.0.clone(), version: layer_count as Version, table_count }
    }
}

impl Drop for LayersOwner {
    fn drop(&mut self) {
        if Arc::strong_count(&self.0) > 1 {
            self.0.accounts.retained.add_changes(self.0.keyspace, Arc::<SharedLayers>::downgrade(&self.0));
        }
    }
}

/// The older layers and the ingested tables that a keyspace had when a snapshot was taken.
pub(crate) struct LayersView {
    shared: Arc<SharedLayers>,
    version: Version,
    table_count: usize,
}

impl LayersView {
    /// Yields the newest first.
    fn iterate_layers<'a>(&self, contents: &'a Contents) -> impl Iterator<Item = &'a SharedLayer> {
        let layer_count = contents.layers.partition_point(|(version, _)| *version <= self.version);
        contents.layers[..layer_count].iter().rev().map(|(_, layer)| layer)
    }

    /// Appends to `layers`, newest first.
    pub fn open_layers(&self, mode: ReadMode, layers: &mut Layers) -> Result<()> {
        let contents = self.shared.get_contents()?;
        for layer in self.iterate_layers(&contents) {
            layers.push(layer.open_layer(mode)?);
        }
        layers.extend(
            (self.table_count > 0).then(|| Layer::Ingested(contents.ingested_tables.clone(), self.table_count)),
        );
        Ok(())
    }

    /// Returns the uncompressed bytes of the layers' keys and values, plus `get_table_bytes` of each ingested table.
    pub fn get_size_bytes(&self, get_table_bytes: fn(&Table) -> u64) -> Result<u64> {
        let contents = self.shared.get_contents()?;
        let layer_bytes = self.iterate_layers(&contents).map(|layer| match layer {
            SharedLayer::Appended(view) => view.get_size_bytes(),
            SharedLayer::Multipart(run) => run.raw_bytes,
        });
        Ok(layer_bytes.chain(contents.ingested_tables[..self.table_count].iter().map(get_table_bytes)).sum())
    }

    pub fn is_revoked(&self) -> bool {
        lock_mutex(&self.shared.state).contents.is_none()
    }

    pub fn raise_priority(&self) {
        lock_mutex(&self.shared.state).has_priority = true;
    }
}

impl Drop for LayersView {
    fn drop(&mut self) {
        lock_mutex(&self.shared.state).views.remove_view(self.version);
    }
}
