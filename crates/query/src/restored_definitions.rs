//! Adapts the stored definitions of a database to its restored copy, and compares them with the schema that it will adopt.

use bytes::Bytes;
use hearthdb_document::key_encoding::KeyBuffer;
use hearthdb_document::{Document, Result, UNLIMITED_TTL_SECONDS};

use crate::change_stream::HistoryState;
use crate::keyspace::encode_prefix;
use crate::metadata::{CollectionRecord, Definitions};
use crate::schema::{apply_declaration, extend_archived_ttls};

/// A TTL that a schema adds to a collection, or shortens.
pub struct NewTtl {
    pub description: String,
    /// The prefix of the keys of the collection's documents.
    pub document_prefix: KeyBuffer,
}

impl CollectionRecord {
    /// The TTLs of a declared collection delete nothing before an adoption, which may lengthen them.
    pub(crate) fn hold_ttls_until_adoption(&mut self) {
        if self.indexes.iter().any(|index| index.get_ttl_seconds().is_some()) {
            self.schema_options.get_or_insert(Bytes::from_static(Document::EMPTY.as_bytes()));
        }
    }
}

/// Returns the definitions for a copy without the change history and the adopted version. With `has_schema`, its TTLs
/// delete nothing before an adoption. If the archive may be another cluster's, `foreign_target_version` is the schema's
/// version in this one, whose history may differ. So the copy gets the longer and removed TTLs of `archived_schema`.
pub fn adapt_restored_definitions(
    encoded: &[u8],
    has_schema: bool,
    foreign_target_version: Option<u64>,
    archived_schema: Option<&[u8]>,
) -> Result<Bytes> {
    let previous = Definitions::decode(encoded)?;
    let mut definitions = Definitions { history_state: HistoryState::Absent, ..previous.clone() };
    definitions.collections.iter_mut().filter(|_| has_schema).for_each(|record| record.hold_ttls_until_adoption());
    if let Some(schema) = archived_schema.filter(|_| has_schema) {
        extend_archived_ttls(&mut definitions, schema)?;
    }
    if let Some(target_version) = foreign_target_version {
        definitions.restored_versions.clear();
        // This keeps the value in the archive's own cluster, and lets every later version apply in another.
        definitions.retirement_version = definitions.retirement_version.min(target_version);
    }
    Ok(if definitions == previous { Bytes::copy_from_slice(encoded) } else { definitions.encode()?.into() })
}

/// Lists the TTLs that the first adoption of the `collections` of a schema would add to the definitions `encoded`, or shorten.
pub fn list_new_ttls(encoded: &[u8], collections: &[u8]) -> Result<Vec<NewTtl>> {
    let mut new_ttls = Vec::new();
    for record in Definitions::decode(encoded)?.collections {
        let Some(declaration) = Document::new(collections).get(&record.name).as_document() else { continue };
        // An own index that prevents the adoption can be dropped later.
        let mut declared = record.clone();
        declared.indexes.retain(|index| index.is_from_schema);
        let Ok(adopted) = apply_declaration(declared, Some(declaration), &|_| false) else { continue };
        for index in adopted.indexes {
            let stored_seconds = index.find_scope_ttl(&record.indexes).unwrap_or(UNLIMITED_TTL_SECONDS);
            if let Some(seconds) = index.get_ttl_seconds().filter(|seconds| *seconds < stored_seconds) {
                let description = format!("TTL of {seconds} s in index {:?} of {:?}", index.get_name(), record.name);
                new_ttls.push(NewTtl { description, document_prefix: encode_prefix(record.id) });
            }
        }
    }
    Ok(new_ttls)
}
