//! Rebuilds the text indexes of an earlier tokenizer in place, once the cluster version allows the current one.
//!
//! The first step changes their `tokenizerVersion`. Later ones delete all their rows, which may include rows of no
//! document, and then add those of each document. Writes maintain the indexes meanwhile.
//!
//! # Invariants
//! - From the activation of the cluster version until the last step, a search reads the documents instead of the index.
//! - No document makes a step fail.

use hearthdb_document::{Document, Result};

use crate::index_check::IndexCheck;
use crate::keyspace::StepBudget;
use crate::metadata::{Collection, END_POSITION, Index, Metadata, Position};
use crate::statement::Statement;
use crate::text_index::get_tokenizer_version;
use crate::writer::CollectionWriter;

impl Index<'_> {
    pub fn has_outdated_terms(&self) -> bool {
        self.text.as_ref().is_some_and(|text| text.tokenizer_version < get_tokenizer_version())
    }
}

fn list_text_indexes(metadata: &Metadata) -> Vec<(&Collection<'_>, &Index<'_>)> {
    let collections = metadata.get_collections().iter();
    collections
        .filter_map(|collection| Some((collection, collection.indexes.iter().find(|index| index.text.is_some())?)))
        .collect()
}

impl Statement<'_> {
    /// Runs one step of a rebuild that is due. A pending `IndexCheck` precedes it, and a failed one prevents it.
    pub fn advance_text_rebuild(&self) -> Result<()> {
        let (metadata, budget) = (self.get_metadata(), StepBudget::new(self.context.limits.max_step_bytes));
        let state = match &metadata.borrow_owner().index_check {
            None if metadata.has_outdated_terms() => return self.start_text_rebuild(),
            Some(IndexCheck::ClearingText(start)) => Some(self.clear_text_indexes(&metadata, start, &budget)?),
            Some(IndexCheck::FillingText(start)) => self.fill_text_indexes(&metadata, start, &budget)?,
            _ => return Ok(()),
        };
        self.change_definitions(|definitions| definitions.index_check = state)
    }

    pub fn has_unfinished_text_rebuild(&self) -> bool {
        self.borrow_metadata().borrow_owner().index_check.as_ref().is_some_and(IndexCheck::is_text_rebuild)
    }

    fn start_text_rebuild(&self) -> Result<()> {
        self.change_definitions(|definitions| {
            let indexes = definitions.collections.iter_mut().flat_map(|record| &mut record.indexes);
            indexes.for_each(|index| index.set_tokenizer_version(get_tokenizer_version().into()));
            definitions.index_check = Some(IndexCheck::ClearingText(Position::new()));
        })
    }

    fn clear_text_indexes(&self, metadata: &Metadata, start: &[u8], budget: &StepBudget) -> Result<IndexCheck> {
        let mut indexes = list_text_indexes(metadata);
        indexes.sort_by_key(|(_, index)| index.id);
        for (collection, index) in indexes {
            let writer = CollectionWriter { deletion_budget: Some(budget), ..CollectionWriter::new(self, collection) };
            let position = self.keyspace.visit_rows_from(index.id, start, budget, |key, document_key| {
                writer.remove_index_entry(Position::copy_from_slice(key), &document_key)
            })?;
            if position != END_POSITION {
                return Ok(IndexCheck::ClearingText(position));
            }
        }
        Ok(IndexCheck::FillingText(Position::new()))
    }

    fn fill_text_indexes(&self, metadata: &Metadata, start: &[u8], budget: &StepBudget) -> Result<Option<IndexCheck>> {
        let mut indexes = list_text_indexes(metadata);
        indexes.sort_by_key(|(collection, _)| collection.record.id);
        for (collection, index) in indexes {
            let (writer, mut has_failed) = (CollectionWriter::new(self, collection), false);
            let position = self.keyspace.visit_rows_from(collection.record.id, start, budget, |key, document| {
                match writer.add_missing_entries(index, key, Document::new(&document), budget) {
                    Err(error) if self.keyspace.is_interrupted() => return Err(error),
                    result => has_failed |= result.is_err(),
                }
                Ok(())
            })?;
            if has_failed {
                let (collection_name, index_name) = (collection.record.name.clone(), index.name.to_owned());
                return Ok(Some(IndexCheck::Failed { collection_name, index_name }));
            }
            if position != END_POSITION {
                return Ok(Some(IndexCheck::FillingText(position)));
            }
        }
        Ok(None)
    }
}
