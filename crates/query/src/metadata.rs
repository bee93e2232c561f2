//! The definitions of a database's collections and indexes: their stored form, their parsed form and its cache.
//!
//! The stored form is a format version, the postcard encoding of the records, sorted by name, and that of the `Progress`
//! unless it is empty. Nothing else is specific to one database, so those with equal definitions share one cache entry.
//! Version 2 is written only for `mongorestore` or a schema's indexes: it has every field of `Definitions`, then the
//! `CollationOrigin` of each index, and then `is_ttl_suspended` and `has_refused_dump_document` of each index.
//! Each of these two lists is omitted if it would be the last and has no set flag.

mod collection;
mod index;
mod progress;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
pub(crate) use collection::{Collection, VALIDATION_OPTIONS, check_validation_options, merge_options};
use hearthdb_document::{Document, Environment, Result};
pub(crate) use index::{Index, SUSPENDED_TTL_FIELD, check_index_options, normalize_index_specification};
pub use progress::is_unaffected_by_progress;
pub(crate) use progress::{END_POSITION, IndexBuild, Position, Progress, StatisticsState};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::keyspace::ID_RANGE;

const FORMAT_VERSION: u8 = 1;
const HOLD_FORMAT_VERSION: u8 = 2;
/// Every statement reads the definitions.
const MAX_METADATA_BYTES: usize = 1 << 20;
/// For `Progress::dropped_ids` and `Progress::statistics`. One `drop` adds at most 64 positions of 16 KiB.
const MAX_MAINTENANCE_STATE_BYTES: usize = 2 << 20;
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
    /// The BSON validation options from the database's schema, if the schema declares the collection.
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
    /// Stored after the other fields of `Definitions`, because format version 1 lacks it.
    #[serde(skip)]
    pub collation_origin: CollationOrigin,
    /// The TTL deletes nothing until an adoption succeeds, because an unadopted version gives its filter another collation.
    /// The specification keeps `expireAfterSeconds`, which may be longer than the schema's, for that adoption and for backups.
    #[serde(skip)]
    pub is_ttl_suspended: bool,
    /// This unique index of the schema has refused a write of `mongorestore`, which continues after a duplicate key.
    #[serde(skip)]
    pub has_refused_dump_document: bool,
}

/// Tells whether an index of the schema follows the collation of its collection.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum CollationOrigin {
    /// The index is not the schema's, or no adoption has followed an upgrade or a restore.
    #[default]
    Unknown,
    Declaration,
    Collection,
    /// Like `Collection`, after `drop` has removed this BSON collation.
    DroppedCollection(Bytes),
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
        Self {
            id: UNASSIGNED_ID,
            specification,
            multikey_fields: 0,
            is_from_schema,
            is_from_command: !is_from_schema,
            collation_origin: CollationOrigin::Unknown,
            is_ttl_suspended: false,
            has_refused_dump_document: false,
        }
    }
}

/// Suspends the schema's TTL indexes of a collection until a dump's indexes show which documents the dump keeps.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct ExpiryHold {
    pub collection_id: u16,
    pub end_time_ms: i64,
}

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Definitions {
    pub collections: Vec<CollectionRecord>,
    pub progress: Progress,
    pub expiry_holds: Vec<ExpiryHold>,
    /// The ids of restored collections, each with the newest schema version that does not shorten its TTLs.
    pub restored_versions: Vec<(u16, u64)>,
    /// The ids of the collections whose hold timed out, so that the schema's TTL may have deleted documents of a dump.
    pub timed_out_holds: BTreeSet<u16>,
}

impl Definitions {
    /// The state of maintenance has its own limit, so that a database at `MAX_METADATA_BYTES` can still drop definitions.
    pub fn encode(&self) -> Result<Vec<u8>> {
        let encoded = self.encode_with_progress(&self.progress)?;
        if encoded.len() <= MAX_METADATA_BYTES {
            return Ok(encoded);
        }
        let builds = Progress { index_builds: self.progress.index_builds.clone(), ..Progress::default() };
        let definition_bytes = self.encode_with_progress(&builds)?.len();
        if definition_bytes > MAX_METADATA_BYTES {
            fail!(
                InvalidOptions,
                "the database's definitions would have {definition_bytes} bytes; the limit is {MAX_METADATA_BYTES}"
            );
        }
        if encoded.len() > definition_bytes + MAX_MAINTENANCE_STATE_BYTES {
            fail!(
                InvalidOptions,
                "the state of the database's unfinished drops would exceed {MAX_MAINTENANCE_STATE_BYTES} bytes"
            );
        }
        Ok(encoded)
    }

    fn encode_with_progress(&self, progress: &Progress) -> Result<Vec<u8>> {
        let has_restore_state =
            !self.expiry_holds.is_empty() || !self.restored_versions.is_empty() || !self.timed_out_holds.is_empty();
        let indexes = self.collections.iter().flat_map(|record| &record.indexes);
        let origins: Vec<_> = indexes.clone().map(|index| &index.collation_origin).collect();
        let refusals: Vec<_> = indexes.clone().map(|index| index.has_refused_dump_document).collect();
        let suspensions: Vec<_> = indexes.map(|index| index.is_ttl_suspended).collect();
        let has_origin = origins.iter().any(|origin| **origin != CollationOrigin::Unknown);
        let all_fields = (
            HOLD_FORMAT_VERSION,
            &self.collections,
            progress,
            &self.expiry_holds,
            &self.restored_versions,
            &self.timed_out_holds,
            &origins,
        );
        let encoded = match *progress == Progress::default() {
            _ if refusals.contains(&true) => postcard::to_stdvec(&(all_fields, suspensions, refusals)),
            _ if suspensions.contains(&true) => postcard::to_stdvec(&(all_fields, suspensions)),
            _ if has_restore_state || has_origin => postcard::to_stdvec(&all_fields),
            true => postcard::to_stdvec(&(FORMAT_VERSION, &self.collections)),
            false => postcard::to_stdvec(&(FORMAT_VERSION, &self.collections, progress)),
        };
        encoded.map_err(|error| build_error!(InternalError, "cannot encode the collection definitions: {error}"))
    }

    fn decode(encoded: &[u8]) -> Result<Self> {
        let decode_fields = |fields| -> postcard::Result<Self> {
            let (collections, rest) = postcard::take_from_bytes(fields)?;
            Ok(Self {
                collections,
                progress: if rest.is_empty() { Progress::default() } else { postcard::from_bytes(rest)? },
                ..Self::default()
            })
        };
        let decode_all_fields = |fields| -> postcard::Result<Self> {
            let ((collections, progress, expiry_holds, restored_versions, timed_out_holds), rest) =
                postcard::take_from_bytes(fields)?;
            let mut definitions = Self { collections, progress, expiry_holds, restored_versions, timed_out_holds };
            let (origins, rest): (Vec<CollationOrigin>, _) =
                if rest.is_empty() { (Vec::new(), rest) } else { postcard::take_from_bytes(rest)? };
            let (suspensions, rest): (Vec<bool>, _) =
                if rest.is_empty() { (Vec::new(), rest) } else { postcard::take_from_bytes(rest)? };
            let refusals: Vec<bool> = if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest)? };
            let indexes = definitions.collections.iter_mut().flat_map(|record| &mut record.indexes);
            indexes.zip(refusals).for_each(|(index, has_refused)| index.has_refused_dump_document = has_refused);
            let indexes = definitions.collections.iter_mut().flat_map(|record| &mut record.indexes);
            indexes.zip(suspensions).for_each(|(index, is_suspended)| index.is_ttl_suspended = is_suspended);
            let indexes = definitions.collections.iter_mut().flat_map(|record| &mut record.indexes);
            indexes.zip(origins).for_each(|(index, origin)| index.collation_origin = origin);
            Ok(definitions)
        };
        let result = match encoded {
            [] => Ok(Self::default()),
            [FORMAT_VERSION, fields @ ..] => decode_fields(fields),
            [HOLD_FORMAT_VERSION, fields @ ..] => decode_all_fields(fields),
            [version, ..] => {
                fail!(InternalError, "the collection definitions have format version {version}, not 1 or 2")
            }
        };
        result.map_err(|error| build_error!(InternalError, "cannot decode the collection definitions: {error}"))
    }
}

type Collections<'a> = Vec<Collection<'a>>;

self_cell::self_cell! {
    /// The records together with the parsed collections that borrow from them.
    pub(crate) struct Metadata {
        owner: Definitions,
        #[covariant]
        dependent: Collections,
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

    pub fn find_restored_version(&self, collection_id: u16) -> Option<u64> {
        self.borrow_owner().restored_versions.iter().find(|(id, _)| *id == collection_id).map(|(_, version)| *version)
    }

    pub fn find_expiry_hold(&self, collection_id: u16) -> Option<&ExpiryHold> {
        self.borrow_owner().expiry_holds.iter().find(|hold| hold.collection_id == collection_id)
    }

    pub fn has_timed_out_hold(&self, collection_id: u16) -> bool {
        self.borrow_owner().timed_out_holds.contains(&collection_id)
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
        self.borrow_dependent()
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
            |Definitions { collections, progress, .. }| {
                collections
                    .iter()
                    .map(|record| Collection::parse(record, &progress.index_builds, environment))
                    .collect()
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
