//! Recognizes a write that may save the changes of a mapper's document from outside the transaction's callback.
//!
//! If an attempt fails before such a save succeeds, Mongoose keeps its changes pending in the document, and a rerun of the
//! callback adds its own again. Beanie's `BulkWriter` has already marked them as saved, and a rerun omits them.

use super::driver::ObjectMapper;
use hearthdb_document::key_encoding::encode_key;
use hearthdb_document::{Document, Value};
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub const MAX_INSPECTED_UPDATES: usize = 1000;
/// Further documents of a transaction do not count as loaded.
const MAX_INSPECTED_DOCUMENTS: usize = 4096;
const ARRAY_OPERATORS: [&str; 4] = ["$push", "$addToSet", "$pull", "$pullAll"];

/// What the updates of one statement could accumulate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PendingChanges {
    /// One of them increments `__v` of a document that is not loaded, as Mongoose's save of an array does.
    pub saves_outside_array: bool,
    /// Such a save replaces an array, or adds or removes several elements.
    pub may_be_doubled: bool,
    /// Of the first update with `$push`, or with `$inc` of a document that is not loaded. `updateOne` sends those too.
    pub amounts: Option<Amounts>,
    /// Covers the documents that get a `$set` or `$unset` from a `BulkWriter`, and those paths. A loaded document counts,
    /// because the saved object may be another copy of it.
    pub assignment_hash: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Amounts {
    pub document_hash: u64,
    pub amount_hash: u64,
}

/// The documents that a transaction has read or inserted.
#[derive(Default)]
pub struct LoadedDocuments {
    hashes: FxHashSet<u64>,
    inspected_count: usize,
}

pub fn hash_collection_name(command: Document<'_>) -> u64 {
    let name = command.get(command.get_first_name()).as_str().or_else(|| command.get("collection").as_str());
    hash_name(name.unwrap_or_default())
}

pub fn hash_name(name: &str) -> u64 {
    xxh3_64(name.as_bytes())
}

/// Returns `None` if `_id` is missing or a condition. Equal numbers of any type have the same hash.
fn hash_document_id(collection_hash: u64, document: Document<'_>) -> Option<u64> {
    let id = document.get("_id");
    (!id.is_missing() && id.as_document().is_none_or(|id| !id.starts_with_operator()))
        .then(|| xxh3_64_with_seed(&encode_key(id, None), collection_hash))
}

fn iterate_operands<'a>(update: Document<'a>, operator: &str) -> impl Iterator<Item = Value<'a>> + use<'a> {
    update.get(operator).as_document().into_iter().flat_map(Document::iter_values)
}

/// Counts the array in an operand such as `[..]`, `{$each: [..]}` or `{_id: {$in: [..]}}`.
fn count_elements(operand: Value<'_>) -> usize {
    let first_values = std::iter::successors(Some(operand), |value| value.as_document()?.iter_values().next());
    first_values.take(3).find_map(Value::as_array).map_or(1, |array| array.iter_values().count())
}

pub fn iterate_returned_documents(reply: Document<'_>) -> impl Iterator<Item = Value<'_>> {
    let batch = reply.get("cursor").as_document().and_then(|cursor| cursor.iter_values().find_map(Value::as_array));
    batch.into_iter().flat_map(Document::iter_values).chain(std::iter::once_with(move || reply.get("value")))
}

/// `BulkWriter` sends this option also if it is false, and Beanie's other updates omit it.
fn is_from_bulk_writer(command: Document<'_>) -> bool {
    !command.get("bypassDocumentValidation").is_missing()
}

/// Returns whether `command` updates by `_id`, and has the shape of Mongoose's `bulkSave` or Beanie's `BulkWriter`.
pub fn is_bulk_save(mapper: ObjectMapper, command: Document<'_>) -> bool {
    let iterate_updates = || command.get("updates").as_array().into_iter().flat_map(Document::iter_values);
    let is_bulk_write = match mapper {
        // Node.js 7.10 sends only a bulk write as a document sequence, which the parser appends to the command.
        ObjectMapper::Mongoose => command.iter_elements().last().is_some_and(|element| element.name == b"updates"),
        ObjectMapper::Beanie => is_from_bulk_writer(command),
        ObjectMapper::Other | ObjectMapper::Django => return false,
    };
    let mut filters =
        iterate_updates().take(MAX_INSPECTED_UPDATES).filter_map(|entry| entry.as_document()?.get("q").as_document());
    (is_bulk_write || iterate_updates().nth(1).is_some()) && filters.any(|filter| !filter.get("_id").is_missing())
}

impl LoadedDocuments {
    fn record_documents<'a>(&mut self, collection_hash: u64, values: impl Iterator<Item = Value<'a>>) {
        for document in values.take(MAX_INSPECTED_DOCUMENTS - self.inspected_count).filter_map(Value::as_document) {
            self.inspected_count += 1;
            // The `save` of an unchanged document reads only its `_id`.
            if document.iter_values().nth(1).is_some() {
                self.hashes.extend(hash_document_id(collection_hash, document));
            }
        }
    }

    pub fn record_reply(&mut self, collection_hash: u64, reply: Document<'_>) {
        self.record_documents(collection_hash, iterate_returned_documents(reply));
    }

    pub fn inspect_command(&mut self, collection_hash: u64, command: Document<'_>) -> PendingChanges {
        let iterate_array = |name| command.get(name).as_array().into_iter().flat_map(Document::iter_values);
        self.record_documents(collection_hash, iterate_array("documents"));
        let mut changes = PendingChanges::default();
        let is_bulk_write = is_from_bulk_writer(command);
        for entry in iterate_array("updates").take(MAX_INSPECTED_UPDATES).filter_map(Value::as_document) {
            let document_hash =
                entry.get("q").as_document().and_then(|filter| hash_document_id(collection_hash, filter));
            let Some((document_hash, update)) = document_hash.zip(entry.get("u").as_document()) else { continue };
            let assignments = ["$set", "$unset"].into_iter().filter_map(|operator| update.get(operator).as_document());
            for path in assignments.flat_map(Document::iter_elements).filter(|_| is_bulk_write) {
                let hash = changes.assignment_hash.get_or_insert(0);
                *hash = hash.wrapping_add(xxh3_64_with_seed(path.name, document_hash));
            }
            let increments = update.get("$inc").as_document().filter(|_| !self.hashes.contains(&document_hash));
            if increments.is_some_and(|paths| paths.get("__v").is_number()) {
                let mut operands = ARRAY_OPERATORS.into_iter().flat_map(|operator| iterate_operands(update, operator));
                changes.saves_outside_array = true;
                changes.may_be_doubled |= operands.any(|operand| count_elements(operand) > 1)
                    || iterate_operands(update, "$set").any(|operand| operand.as_array().is_some());
            }
            let pushed_count: usize = iterate_operands(update, "$push").map(count_elements).sum();
            if changes.amounts.is_none() && (increments.is_some() || pushed_count > 0) {
                let amount_hash = xxh3_64_with_seed(increments.unwrap_or_default().as_bytes(), pushed_count as u64);
                changes.amounts = Some(Amounts { document_hash, amount_hash });
            }
        }
        changes
    }
}
