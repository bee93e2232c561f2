//! Recognizes a write that may save the changes of a Mongoose document from outside the transaction's callback.
//!
//! If such a write is refused, its changes stay pending in the document, and a rerun of the callback adds its own again.

use hearthdb_document::key_encoding::encode_key;
use hearthdb_document::{Document, Value};
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MAX_INSPECTED_UPDATES: usize = 1000;
/// Further documents in a transaction's replies do not count as loaded.
const MAX_INSPECTED_DOCUMENTS: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PendingChange {
    /// It increments `__v`, as Mongoose's save of an array does.
    Array,
    /// A `$inc` or `$push` without that, which `updateOne` sends too.
    Amount { document_hash: u64, amount_hash: u64 },
}

/// The documents that a transaction has read.
#[derive(Default)]
pub struct LoadedDocuments {
    hashes: FxHashSet<u64>,
    inspected_count: usize,
}

/// Returns `None` if `_id` is missing or a condition. Equal numbers of any type have the same hash.
fn hash_document_id(collection_name: &str, document: Document<'_>) -> Option<u64> {
    let id = document.get("_id");
    (!id.is_missing() && id.as_document().is_none_or(|id| !id.starts_with_operator()))
        .then(|| xxh3_64_with_seed(&encode_key(id, None), xxh3_64(collection_name.as_bytes())))
}

/// Covers the increments of `update`, and the number of elements that it pushes. Returns `None` if it has neither.
fn hash_amounts(update: Document<'_>) -> Option<u64> {
    let [increments, pushes] = ["$inc", "$push"].map(|operator| update.get(operator).as_document());
    let count_elements =
        |operand: Value<'_>| Some(operand.as_document()?.get("$each").as_array()?.iter_values().count());
    let element_count: usize = pushes.into_iter().flat_map(Document::iter_values).filter_map(count_elements).sum();
    let increment_bytes = increments.unwrap_or_default().as_bytes();
    increments.or(pushes).map(|_| xxh3_64_with_seed(increment_bytes, element_count as u64))
}

impl LoadedDocuments {
    pub fn record_reply(&mut self, reply: Document<'_>) {
        let Some(cursor) = reply.get("cursor").as_document() else { return };
        let (_, collection_name) = cursor.get("ns").as_str().and_then(|name| name.split_once('.')).unwrap_or_default();
        let batch = cursor.iter_values().find_map(Value::as_array).into_iter().flat_map(Document::iter_values);
        for document in batch.take(MAX_INSPECTED_DOCUMENTS - self.inspected_count).filter_map(Value::as_document) {
            self.inspected_count += 1;
            // The `save` of an unchanged document reads only its `_id`.
            if document.iter_values().nth(1).is_some() {
                self.hashes.extend(hash_document_id(collection_name, document));
            }
        }
    }

    /// Returns the first change in `command` that would accumulate in a document that is not loaded.
    pub fn find_pending_change(&self, command: Document<'_>) -> Option<PendingChange> {
        let (collection_name, updates) = (command.get("update").as_str()?, command.get("updates").as_array()?);
        updates.iter_values().take(MAX_INSPECTED_UPDATES).filter_map(Value::as_document).find_map(|entry| {
            let document_hash = hash_document_id(collection_name, entry.get("q").as_document()?)?;
            let update = entry.get("u").as_document().filter(|_| !self.hashes.contains(&document_hash))?;
            if update.get("$inc").as_document().is_some_and(|paths| paths.get("__v").is_number()) {
                return Some(PendingChange::Array);
            }
            Some(PendingChange::Amount { document_hash, amount_hash: hash_amounts(update)? })
        })
    }
}
