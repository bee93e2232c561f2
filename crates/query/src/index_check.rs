//! Checks once that the indexes of a database from an earlier release have an entry for every document.
//!
//! Under release 6d89d5c, a deletion that exceeded its memory limit could remove a document from some indexes and keep
//! it. No failure left a surplus entry. The check only reports: a missing entry of a unique index may have admitted a
//! duplicate, of which only the application knows which to keep.
//!
//! # Invariants
//! - Only definitions of format version 1 or 2 start a check, so a new or restored database never has one.
//! - Until a check has passed, no write removes the entry of another document, so a checked document keeps its entries.
//! - Until a check has passed, no plan chooses a secondary index, so a damaged one omits no result.
//! - Only maintenance steps advance it, and no document makes such a step fail.

use hearthdb_document::{Document, Result};
use serde::{Deserialize, Serialize};

use crate::keyspace::StepBudget;
use crate::metadata::{END_POSITION, Index, Position};
use crate::statement::Statement;
use crate::writer::CollectionWriter;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum IndexCheck {
    /// The documents before this key have all their entries.
    Pending(Position),
    /// Lasts as long as the database, because other documents and indexes are not checked.
    Failed { collection_name: String, index_name: String },
    /// A rebuild has deleted the rows of the text indexes before this key.
    ClearingText(Position),
    /// It has added the rows of the documents before this key.
    FillingText(Position),
}

impl IndexCheck {
    pub fn is_text_rebuild(&self) -> bool {
        matches!(self, Self::ClearingText(_) | Self::FillingText(_))
    }

    /// Returns whether the secondary `index` may lack entries. No release with geospatial indexes has damaged one.
    pub fn covers_index(&self, index: &Index<'_>) -> bool {
        index.text.is_some() || (index.geo.is_none() && !self.is_text_rebuild())
    }

    /// Returns the description of a failed check.
    pub fn describe_failure(&self) -> Option<String> {
        let Self::Failed { collection_name, index_name } = self else { return None };
        Some(format!(
            "index {index_name:?} of collection {collection_name:?} lacks a document; stop the database's writers, \
             and run `hearthdb backup NAME --output FILE` and `hearthdb restore NAME --input FILE --drop`"
        ))
    }
}

impl Statement<'_> {
    /// Runs one step of a pending check. Returns the description of a failed one.
    pub fn advance_index_check(&self) -> Result<Option<String>> {
        let mut check = self.borrow_metadata().borrow_owner().index_check.clone();
        if let Some(IndexCheck::Pending(start)) = &check {
            check = self.check_documents(start)?;
            self.change_definitions(|definitions| definitions.index_check = check.clone())?;
        }
        Ok(check.and_then(|check| check.describe_failure()))
    }

    /// Returns the state of the check after one step from `start`.
    fn check_documents(&self, start: &[u8]) -> Result<Option<IndexCheck>> {
        let (metadata, budget) = (self.get_metadata(), StepBudget::new(self.context.limits.max_step_bytes));
        let mut collections: Vec<_> =
            metadata.get_collections().iter().filter(|collection| !collection.record.indexes.is_empty()).collect();
        collections.sort_by_key(|collection| collection.record.id);
        for collection in collections {
            let (writer, mut failure) = (CollectionWriter::new(self, collection), None);
            let position = self.keyspace.visit_rows_from(collection.record.id, start, &budget, |key, document| {
                for index in collection.get_secondary_indexes() {
                    match writer.has_entries(index, key, Document::new(&document), &budget) {
                        Ok(true) => {}
                        Err(error) if self.keyspace.is_interrupted() => return Err(error),
                        // An index whose keys cannot be generated is not known to be complete.
                        Ok(false) | Err(_) => _ = failure.get_or_insert(index.name),
                    }
                }
                Ok(())
            })?;
            if let Some(index_name) = failure {
                let (collection_name, index_name) = (collection.record.name.clone(), index_name.to_owned());
                return Ok(Some(IndexCheck::Failed { collection_name, index_name }));
            }
            if position != END_POSITION {
                return Ok(Some(IndexCheck::Pending(position)));
            }
        }
        Ok(None)
    }
}
