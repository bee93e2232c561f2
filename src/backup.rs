//! `backup` and `restore`: logical copies of databases, schemas and users, made through the client protocol.

mod archive;
mod definitions;
mod disk_space;
mod dump;
mod existing_database;
mod fill;
#[cfg(test)]
mod fuzz_tests;
mod insert_window;
mod pipes;
mod region_restore;
mod restore;
mod schemas;
mod snapshot;
mod staging;
mod users;

pub use dump::{BackupArgs, write_backup};
pub use region_restore::parse_time;
pub use restore::{RestoreArgs, restore_backup};

use bson::{DateTime, Document, RawDocumentBuf, Timestamp};
use serde::{Deserialize, Serialize};
use std::num::NonZeroUsize;

/// A small database takes about 15 round trips, each of which may cross regions.
const DEFAULT_CONCURRENCY: NonZeroUsize = NonZeroUsize::new(256).unwrap();

/// The first record of a database's entry. The documents of each collection follow, each sequence ended by an empty
/// document, which no collection can contain because it has no `_id`.
#[derive(Serialize, Deserialize)]
struct DatabaseHeader {
    name: String,
    region: String,
    /// A copy in each entry, so that a database can be restored whatever else of the file is lost. From format
    /// version 3 it is read after the snapshot was taken, so it is at least as new as the version that the database had.
    schema: Option<SchemaDefinition>,
    collections: Vec<CollectionDefinition>,
    /// With a schema: `collections` without what the schema contributes, so that its later versions replace that part.
    /// From format version 3, `isFromSchema` in each index tells whether the schema declares it too.
    own_collections: Vec<CollectionDefinition>,
    /// The latest timestamp that the database has generated. Absent before format version 3.
    latest_timestamp: Option<Timestamp>,
}

/// Also the only record of a schema's entry. A schema that has changed during the backup has an entry at the end of
/// the file, with the newest version that any database's entry has.
#[derive(Clone, Serialize, Deserialize)]
struct SchemaDefinition {
    name: String,
    collections: RawDocumentBuf,
    /// Absent before format version 3.
    version: Option<i64>,
    /// The newest of the `histories` of the cluster that assigned `version`. Only a database's copy needs it.
    history: Option<i64>,
}

fn list_histories(schema: &Document) -> Vec<i64> {
    schema.get_array("histories").into_iter().flatten().filter_map(|history| history.as_i64()).collect()
}

impl SchemaDefinition {
    /// Converts an item of `listSchemas`.
    fn from_listing(schema: &Document) -> anyhow::Result<Self> {
        Ok(Self {
            name: schema.get_str("name")?.to_owned(),
            collections: RawDocumentBuf::try_from(schema.get_document("collections")?)?,
            version: Some(schema.get_i64("version")?),
            history: list_histories(schema).pop(),
        })
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct CollectionDefinition {
    name: String,
    /// As `listCollections` reports them.
    options: RawDocumentBuf,
    /// As `listIndexes` reports them, without the index on `_id`.
    indexes: Vec<RawDocumentBuf>,
    /// Only in `own_collections` of format version 3: `mongorestore` had suspended the schema's TTLs.
    #[serde(skip_serializing_if = "Option::is_none")]
    expiry_hold_end: Option<DateTime>,
}
