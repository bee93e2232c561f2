//! Recognizes a save of Mongoose without its name, by the version key `__v` that it gives each of its documents.
//!
//! The key is evidence about the data, which plain programs use too. So only a write with the shape of a save counts.

use super::pending_changes::{hash_name, iterate_returned_documents};
use hearthdb_document::{Document, Value};

/// Returns whether the first document of `reply` has a version key.
pub fn has_version_key(reply: Document<'_>) -> bool {
    let document = iterate_returned_documents(reply).next().and_then(Value::as_document);
    document.is_some_and(|document| document.get("__v").is_number())
}

/// Returns `None` if `reply` has no cursor.
pub fn hash_cursor_collection(reply: Document<'_>) -> Option<u64> {
    let (_, name) = reply.get("cursor").as_document()?.get("ns").as_str()?.split_once('.')?;
    Some(hash_name(name))
}

/// Returns whether the write `command` inserts a document with a version key, or, with `is_versioned`, selects one by `_id`.
pub fn may_be_save(command: Document<'_>, is_versioned: bool) -> bool {
    let iterate_entries = |name| {
        let entries = command.get(name).as_array().into_iter().flat_map(Document::iter_values);
        entries.take(super::pending_changes::MAX_INSPECTED_UPDATES).filter_map(Value::as_document)
    };
    let selects_id = |entry: Document<'_>| entry.get("q").as_document().is_some_and(|q| !q.get("_id").is_missing());
    iterate_entries("documents").next().is_some_and(|document| document.get("__v").is_number())
        || is_versioned && iterate_entries("updates").chain(iterate_entries("deletes")).any(selects_id)
}
