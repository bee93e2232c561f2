//! Changes a collection's definition, and brings its rows in line, within the statement.

use std::collections::BTreeSet;

use hearthdb_document::Result;

use crate::keyspace::ID_RANGE;
use crate::metadata::{CollectionRecord, UNASSIGNED_ID};
use crate::statement::Statement;
use crate::writer::CollectionWriter;

/// Includes the primary index.
const MAX_INDEXES_PER_COLLECTION: usize = 64;
const MAX_COLLECTION_NAME_BYTES: usize = 255;

pub(crate) fn check_new_collection_name(name: &str) -> Result<()> {
    if name.is_empty() || name.contains(['$', '\0']) || name.starts_with('.') || name.starts_with("system.") {
        fail!(
            InvalidNamespace,
            "collection name {name:?} is empty, contains '$' or a null byte, or starts with '.' or 'system.'"
        );
    }
    if name.len() > MAX_COLLECTION_NAME_BYTES {
        fail!(InvalidNamespace, "a collection name has {} bytes; the limit is {MAX_COLLECTION_NAME_BYTES}", name.len());
    }
    Ok(())
}

pub(crate) fn check_index_count(record: &CollectionRecord) -> Result<()> {
    if record.indexes.len() >= MAX_INDEXES_PER_COLLECTION {
        fail!(CannotCreateIndex, "collection {:?} can have at most {MAX_INDEXES_PER_COLLECTION} indexes", record.name);
    }
    Ok(())
}

impl Statement<'_> {
    /// Creates or replaces the definition of `record.name`. Drops the indexes that it no longer has, and builds those
    /// without an id.
    pub fn define_collection(&self, mut record: CollectionRecord) -> Result<()> {
        let metadata = self.get_metadata();
        check_index_count(&record)?;
        match metadata.find_collection(&record.name) {
            None => check_new_collection_name(&record.name)?,
            Some(current) if *current.record == record => return Ok(()),
            Some(current) => {
                // Otherwise expired documents could reappear, or violate a new unique index.
                CollectionWriter::new(self, current).delete_expired_documents(usize::MAX)?;
                for index in current.get_secondary_indexes() {
                    if record.indexes.iter().all(|kept| kept.id != index.id) {
                        self.keyspace.delete_all_rows(index.id)?;
                    }
                }
            }
        }
        let used_ids: BTreeSet<_> =
            metadata.get_collections().iter().flat_map(|other| &other.indexes).map(|index| index.id).collect();
        let mut free_ids = ID_RANGE.filter(|id| !used_ids.contains(id));
        for id in std::iter::once(&mut record.id).chain(record.indexes.iter_mut().map(|index| &mut index.id)) {
            if *id == UNASSIGNED_ID {
                let Some(free_id) = free_ids.next() else {
                    fail!(InvalidOptions, "a database can have at most {} collections and indexes", ID_RANGE.len());
                };
                *id = free_id;
            }
        }
        let name = record.name.clone();
        self.change_metadata(|records| {
            records.retain(|other| other.name != name);
            records.push(record);
        })?;
        let metadata = self.get_metadata();
        let collection = metadata.require_collection(&name)?;
        let mut new_indexes = collection.get_secondary_indexes().iter().filter(|index| !used_ids.contains(&index.id));
        new_indexes.try_for_each(|index| CollectionWriter::new(self, collection).build_index(index))
    }

    /// Deletes a collection's rows, and all of its definition that the schema does not declare.
    pub fn drop_collection(&self, record: &CollectionRecord) -> Result<()> {
        self.keyspace.delete_all_rows(record.id)?;
        record.indexes.iter().try_for_each(|index| self.keyspace.delete_all_rows(index.id))?;
        self.change_metadata(|records| {
            records.retain(|other| other.id != record.id || other.schema_options.is_some());
            if let Some(kept) = records.iter_mut().find(|other| other.id == record.id) {
                kept.options = CollectionRecord::new(&record.name).options;
                kept.indexes.retain(|index| index.is_from_schema);
                kept.indexes.iter_mut().for_each(|index| (index.multikey_fields, index.is_from_command) = (0, false));
            }
        })
    }

    /// Calls `function` with a writer for the collection, which is created if it does not exist.
    #[inline]
    pub fn with_writer<T>(
        &self,
        collection_name: &str,
        bypasses_validation: bool,
        function: impl FnOnce(&CollectionWriter<'_, '_>) -> Result<T>,
    ) -> Result<T> {
        let mut metadata = self.get_metadata();
        if metadata.find_collection(collection_name).is_none() {
            self.define_collection(CollectionRecord::new(collection_name))?;
            metadata = self.get_metadata();
        }
        function(&CollectionWriter {
            statement: self,
            collection: metadata.require_collection(collection_name)?,
            bypasses_validation,
        })
    }
}
