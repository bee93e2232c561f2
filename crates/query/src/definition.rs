//! Changes a collection's definition, and brings its rows in line.

use hearthdb_document::{Document, Result, is_text_index};

use crate::keyspace::StepBudget;
use crate::metadata::{CollectionRecord, IndexRecord, select_collation};
use crate::statement::Statement;
use crate::view::build_view_error;
use crate::writer::{Bypasses, CollectionWriter};

/// Includes the primary index.
pub(crate) const MAX_INDEXES_PER_COLLECTION: usize = 64;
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
    let mut text_indexes = record.indexes.iter().filter(|index| is_text_index(Document::new(&index.specification)));
    if let (Some(first), Some(second)) = (text_indexes.next(), text_indexes.next()) {
        let (name, first, second) = (&record.name, first.get_name(), second.get_name());
        fail!(
            IndexOptionsConflict,
            "collection {name:?} can have only one text index, but would have {first:?} and {second:?}"
        );
    }
    Ok(())
}

/// Fails if one of `others` has the name or the signature of `index`.
pub(crate) fn check_index_conflicts(index: &IndexRecord, others: &[IndexRecord]) -> Result<()> {
    let same_name = others.iter().find(|other| other.get_name() == index.get_name());
    let Some(other) = same_name.or_else(|| others.iter().find(|other| other.has_same_signature(index))) else {
        return Ok(());
    };
    let (requested, existing) = (Document::new(&index.specification), Document::new(&other.specification));
    if other.has_same_signature(index) {
        fail!(
            IndexOptionsConflict,
            "an equivalent index exists with a different name or options: requested {requested:?}, existing {existing:?}"
        );
    }
    fail!(
        IndexKeySpecsConflict,
        "a different index exists with the same name: requested {requested:?}, existing {existing:?}"
    );
}

impl Statement<'_> {
    /// Creates or replaces the definition of `record.name`. Drops the indexes that it no longer has, publishes those
    /// whose builds have finished, and builds those without an id.
    pub fn define_collection(&self, mut record: CollectionRecord) -> Result<()> {
        let metadata = self.get_metadata();
        check_index_count(&record)?;
        self.environment.charge_work(100 + 20 * record.indexes.len())?;
        match metadata.find_collection(&record.name) {
            None => check_new_collection_name(&record.name)?,
            Some(current) if *current.record == record => return Ok(()),
            Some(current) => {
                for index in current.get_secondary_indexes() {
                    if record.indexes.iter().all(|kept| kept.id != index.id) {
                        self.release_id(index.id)?;
                    }
                }
            }
        }
        self.check_view_definition(&record)?;
        self.environment.charge_work(100 * metadata.get_records().len())?;
        let built_ids: Vec<_> = record.indexes.iter().map(|index| index.id).collect();
        let ids = std::iter::once(&mut record.id).chain(record.indexes.iter_mut().map(|index| &mut index.id));
        metadata.assign_ids(&mut ids.collect::<Vec<_>>())?;
        let name = record.name.clone();
        self.change_definitions(|definitions| {
            definitions.collections.retain(|other| other.name != name);
            definitions.collections.push(record);
            definitions.progress.index_builds.retain(|build| !built_ids.contains(&build.index.id));
        })?;
        let current_metadata = self.get_metadata();
        let collection = current_metadata.require_collection(&name)?;
        if collection.is_view {
            self.check_dependent_views(&metadata)?;
        }
        self.capture_definition(metadata.find_collection(&name), collection)?;
        for index in collection.get_secondary_indexes().iter().filter(|index| !built_ids.contains(&index.id)) {
            CollectionWriter::new(self, collection).build_index(
                index,
                &StepBudget::new(usize::MAX),
                &mut Vec::new(),
            )?;
        }
        Ok(())
    }

    /// Deletes a collection's rows, and its definition. A declared collection keeps its collation and what the schema declares.
    pub fn drop_collection(&self, record: &CollectionRecord) -> Result<()> {
        self.drop_index_builds(|build| build.collection_id == record.id)?;
        self.set_restored_version(record.id, None)?;
        record.indexes.iter().map(|index| index.id).chain([record.id]).try_for_each(|id| self.release_id(id))?;
        self.change_definitions(|definitions| definitions.collections.retain(|other| other.id != record.id))?;
        if record.schema_options.is_none() {
            return Ok(());
        }
        let indexes = record.indexes.iter().filter(|index| index.is_from_schema);
        let options = if record.get_view_source().is_some() { Document::EMPTY.as_bytes() } else { &record.options };
        self.define_collection(CollectionRecord {
            options: select_collation(options)?,
            schema_options: record.schema_options.clone(),
            indexes: indexes.map(|index| IndexRecord::new(index.specification.clone(), true)).collect(),
            ..CollectionRecord::new(&record.name)
        })
    }

    /// Calls `function` with a writer for the collection, which is created if it does not exist.
    #[inline]
    pub fn with_writer<T>(
        &self,
        collection_name: &str,
        bypasses: Bypasses,
        function: impl FnOnce(&CollectionWriter<'_, '_>) -> Result<T>,
    ) -> Result<T> {
        let mut metadata = self.get_metadata();
        if metadata.find_collection(collection_name).is_none() {
            self.define_collection(CollectionRecord::new(collection_name))?;
            metadata = self.get_metadata();
        }
        let collection = metadata.require_collection(collection_name)?;
        if collection.is_view {
            return Err(build_view_error(collection_name));
        }
        function(&CollectionWriter { bypasses, ..CollectionWriter::new(self, collection) })
    }
}
