//! The definitions of a database's collections and indexes: their stored form, their parsed form and its cache.
//!
//! Nothing in the definitions is specific to one database, so those with equal definitions share one cache entry.

mod collection;
mod equivalence;
mod index;
mod progress;
mod stored;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
pub(crate) use collection::{
    Collection, VALIDATION_OPTIONS, check_validation_options, merge_options, select_collation,
};
pub(crate) use equivalence::is_superseded;
use hearthdb_document::{Document, Environment, Result};
pub(crate) use index::{Index, check_index_options, normalize_index_specification};
pub(crate) use progress::{END_POSITION, IndexBuild, Position, Progress, StatisticsState};
pub use progress::{ProgressEffect, classify_progress};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::change_stream::HistoryState;
use crate::index_check::IndexCheck;
use crate::keyspace::ID_RANGE;
use crate::text_index::get_tokenizer_version;

const MAX_CACHE_BYTES: usize = 32 << 20;
/// Testing a few names for equality is faster than ordering them.
const MAX_LINEAR_SEARCH_LENGTH: usize = 16;
/// The id of a record that has not been stored yet.
pub(crate) const UNASSIGNED_ID: u16 = 0;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct CollectionRecord {
    pub name: String,
    pub id: u16,
    /// The BSON options that `create` and `collMod` have set.
    pub options: Bytes,
    /// The BSON validation options from the database's schema, if the schema declares the collection. Those of a view
    /// apply only to the collection that its `drop` leaves.
    pub schema_options: Option<Bytes>,
    /// The secondary indexes.
    pub indexes: Vec<IndexRecord>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct IndexRecord {
    pub id: u16,
    /// The BSON specification, as `listIndexes` returns it.
    pub specification: Bytes,
    /// The union of `KeyPattern::generate_keys`'s masks over all documents that the index has ever held.
    pub multikey_fields: u32,
    pub is_from_schema: bool,
    pub is_from_command: bool,
}

impl CollectionRecord {
    pub fn new(name: &str) -> Self {
        let options = Bytes::from_static(Document::EMPTY.as_bytes());
        Self { name: name.to_owned(), id: UNASSIGNED_ID, options, schema_options: None, indexes: Vec::new() }
    }

    /// Returns whether the schema's validator replaces the collection's own.
    pub fn has_schema_validator(&self) -> bool {
        self.schema_options.as_ref().is_some_and(|options| !Document::new(options).get("validator").is_missing())
    }
}

impl IndexRecord {
    pub fn new(specification: Bytes, is_from_schema: bool) -> Self {
        Self { id: UNASSIGNED_ID, specification, multikey_fields: 0, is_from_schema, is_from_command: !is_from_schema }
    }
}

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Definitions {
    pub collections: Vec<CollectionRecord>,
    pub progress: Progress,
    /// The ids of restored collections, each with the newest schema version that does not shorten its TTLs.
    pub restored_versions: Vec<(u16, u64)>,
    /// `None` once the indexes are known to be complete, as those of a new database are.
    pub index_check: Option<IndexCheck>,
    pub history_state: HistoryState,
    /// The newest version among the schema's retired TTLs at the latest adoption, or 0. Unlike the adopted version, the
    /// archive has it.
    pub retirement_version: u64,
}

pub(crate) struct ParsedDefinitions<'a> {
    collections: Vec<Collection<'a>>,
    min_tokenizer_version: Option<i32>,
}

self_cell::self_cell! {
    /// The records together with the parsed collections that borrow from them.
    pub(crate) struct Metadata {
        owner: Definitions,
        #[covariant]
        dependent: ParsedDefinitions,
    }
}

impl Metadata {
    pub fn get_records(&self) -> &[CollectionRecord] {
        &self.borrow_owner().collections
    }

    #[inline]
    pub fn get_progress(&self) -> &Progress {
        &self.borrow_owner().progress
    }

    pub fn get_retirement_version(&self) -> u64 {
        self.borrow_owner().retirement_version
    }

    pub fn find_restored_version(&self, collection_id: u16) -> Option<u64> {
        self.borrow_owner().restored_versions.iter().find(|(id, _)| *id == collection_id).map(|(_, version)| *version)
    }

    /// Returns the ids of the collections and of the indexes, including unfinished ones.
    pub fn list_live_ids(&self) -> BTreeSet<u16> {
        self.get_collections().iter().flat_map(Collection::iter_written_indexes).map(|index| index.id).collect()
    }

    /// Replaces each `UNASSIGNED_ID` in `ids` with the lowest id that is not in use.
    pub fn assign_ids(&self, ids: &mut [&mut u16]) -> Result<()> {
        let mut used_ids = self.list_live_ids();
        used_ids.extend(self.get_progress().dropped_ids.iter().map(|dropped| dropped.0));
        used_ids.extend(ids.iter().map(|id| **id));
        let mut free_ids = ID_RANGE.filter(|id| !used_ids.contains(id));
        for id in ids.iter_mut().filter(|id| ***id == UNASSIGNED_ID) {
            let Some(free_id) = free_ids.next() else {
                fail!(InvalidOptions, "a database can have at most {} collections and indexes", ID_RANGE.len());
            };
            **id = free_id;
        }
        Ok(())
    }

    pub fn get_collections(&self) -> &[Collection<'_>] {
        &self.borrow_dependent().collections
    }

    #[inline]
    pub fn has_outdated_terms(&self) -> bool {
        self.borrow_dependent().min_tokenizer_version.is_some_and(|version| version < get_tokenizer_version())
    }

    /// Returns whether a maintenance step can check or rebuild an index of an earlier release.
    #[inline]
    pub fn needs_index_repair(&self) -> bool {
        match &self.borrow_owner().index_check {
            None => self.has_outdated_terms(),
            Some(check) => !matches!(check, IndexCheck::Failed { .. }),
        }
    }

    #[inline]
    pub fn find_collection(&self, name: &str) -> Option<&Collection<'_>> {
        let collections = self.get_collections();
        if collections.len() <= MAX_LINEAR_SEARCH_LENGTH {
            return collections.iter().find(|collection| collection.record.name == name);
        }
        collections
            .binary_search_by_key(&name, |collection| &collection.record.name)
            .ok()
            .map(|index| &collections[index])
    }

    pub fn require_collection(&self, name: &str) -> Result<&Collection<'_>> {
        self.find_collection(name)
            .ok_or_else(|| build_error!(NamespaceNotFound, "ns not found: collection {name:?} does not exist"))
    }

    /// Returns a copy of the collection's record, or a new record if the collection does not exist.
    pub fn copy_record(&self, name: &str) -> CollectionRecord {
        self.find_collection(name).map_or_else(|| CollectionRecord::new(name), |collection| collection.record.clone())
    }
}

/// Parsed definitions by their stored form. It is emptied when it is full.
#[derive(Default)]
pub(crate) struct MetadataCache {
    entries: FxHashMap<Arc<[u8]>, Arc<Metadata>>,
    /// Comparing with the latest entry is several times faster than hashing.
    latest_entry: Option<(Arc<[u8]>, Arc<Metadata>)>,
    size_bytes: usize,
}

impl MetadataCache {
    #[inline]
    pub fn load_metadata(&mut self, encoded: &[u8], environment: &Environment<'_>) -> Result<Arc<Metadata>> {
        if let Some((_, metadata)) = self.latest_entry.as_ref().filter(|entry| *entry.0 == *encoded) {
            return Ok(metadata.clone());
        }
        let entry = match self.entries.get_key_value(encoded) {
            Some((key, metadata)) => (key.clone(), metadata.clone()),
            None => environment
                .run_scoped(|| environment.parse_stored_definitions(|| self.insert_entry(encoded, environment)))?,
        };
        Ok(self.latest_entry.insert(entry).1.clone())
    }

    fn insert_entry(&mut self, encoded: &[u8], environment: &Environment<'_>) -> Result<(Arc<[u8]>, Arc<Metadata>)> {
        let previous_bytes = environment.get_used_memory_bytes();
        environment.charge_work(encoded.len())?;
        environment.retain_memory(1024 + 3 * encoded.len())?;
        let metadata = Arc::new(Metadata::try_new(
            Definitions::decode(encoded)?,
            |Definitions { collections, progress, index_check, .. }| {
                let parse = |record| Collection::parse(record, &progress.index_builds, environment);
                collections.iter().map(parse).collect::<Result<Vec<_>>>().map(|mut collections| {
                    for index in collections.iter_mut().flat_map(|collection| &mut collection.indexes[1..]) {
                        index.is_unverified = index_check.as_ref().is_some_and(|check| check.covers_index(index));
                    }
                    let indexes = collections.iter().flat_map(|collection| &collection.indexes);
                    let min_tokenizer_version =
                        indexes.filter_map(|index| Some(index.text.as_ref()?.tokenizer_version)).min();
                    ParsedDefinitions { collections, min_tokenizer_version }
                })
            },
        )?);
        let size_bytes = environment.get_used_memory_bytes() - previous_bytes;
        if self.size_bytes + size_bytes > MAX_CACHE_BYTES {
            hearthdb_base::drop_in_background(std::mem::take(self));
        }
        self.size_bytes += size_bytes;
        let key = Arc::<[u8]>::from(encoded);
        self.entries.insert(key.clone(), metadata.clone());
        Ok((key, metadata))
    }
}
