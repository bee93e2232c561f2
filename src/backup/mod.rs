//! `backup` and `restore`: logical copies of databases, made and restored through the client protocol.

mod archive;
mod dump;
#[cfg(test)]
mod fuzz_tests;
mod restore;

pub use dump::{BackupArgs, write_backup};
pub use restore::{RestoreArgs, restore_backup};

use bson::RawDocumentBuf;
use serde::{Deserialize, Serialize};
use std::num::NonZeroUsize;

const DEFAULT_CONCURRENCY: NonZeroUsize = NonZeroUsize::new(32).unwrap();

/// The first record of an archive entry. The documents of each collection follow, each sequence ended by an empty
/// document, which no collection can contain because it has no `_id`.
#[derive(Serialize, Deserialize)]
struct DatabaseHeader {
    name: String,
    region: String,
    schema: Option<SchemaDefinition>,
    collections: Vec<CollectionDefinition>,
    /// With a schema: `collections` without what the schema contributes, so that its later versions replace that part.
    own_collections: Vec<CollectionDefinition>,
}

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
