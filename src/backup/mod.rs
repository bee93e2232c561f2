//! `backup` and `restore`: logical copies of databases, schemas and users, made through the client protocol.

mod archive;
mod dump;
mod fill;
#[cfg(test)]
mod fuzz_tests;
mod restore;
mod snapshot;
mod staging;
mod users;

pub use dump::{BackupArgs, write_backup};
pub use restore::{RestoreArgs, restore_backup};

use bson::RawDocumentBuf;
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
    /// A copy in each entry, so that a database can be restored whatever else of the file is lost.
    schema: Option<SchemaDefinition>,
    collections: Vec<CollectionDefinition>,
    /// With a schema: `collections` without what the schema contributes, so that its later versions replace that part.
    own_collections: Vec<CollectionDefinition>,
}

/// Also the only record of a schema's entry.
#[derive(Clone, Serialize, Deserialize)]
struct SchemaDefinition {
    name: String,
    collections: RawDocumentBuf,
}

#[derive(Serialize, Deserialize)]
struct CollectionDefinition {
    name: String,
    /// As `listCollections` reports them.
    options: RawDocumentBuf,
    /// As `listIndexes` reports them, without the index on `_id`.
    indexes: Vec<RawDocumentBuf>,
}
