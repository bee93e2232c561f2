//! The documents of an object mapper that a write command may save.
//!
//! Mongoose's `bulkSave` marks each document as saved unless the error's `writeErrors` name it, also if the whole command
//! has failed. The Node.js driver copies all fields of a reply to its error, so a rejection can name them.

use super::pending_changes::MAX_INSPECTED_UPDATES;
use crate::failure::Failure;
use bson::raw::{RawArrayBuf, RawBson, RawDocument, cstr};
use bson::rawdoc;

#[derive(Default)]
pub struct SavedDocuments {
    /// The `_id` of each entry that has one, with the entry's index.
    ids: Vec<(i32, RawBson)>,
    /// The command may be one of several batches of an unordered `bulkSave`, whose other documents no error can name.
    pub may_have_other_batch: bool,
}

impl SavedDocuments {
    pub fn from_command(name: &str, command: &RawDocument) -> Self {
        let (array_name, filter_name) = match name {
            "insert" => ("documents", None),
            "update" => ("updates", Some("q")),
            "delete" => ("deletes", Some("q")),
            _ => return Self::default(),
        };
        let mut saved = Self::default();
        let mut entries = command.get_array(array_name).into_iter().flatten().flatten();
        for (index, entry) in (0..).zip(entries.by_ref().take(MAX_INSPECTED_UPDATES)) {
            let entry = entry.as_document();
            let Some(document) = filter_name.map_or(entry, |name| entry?.get_document(name).ok()) else { continue };
            saved.ids.extend(document.get("_id").ok().flatten().map(|id| (index, id.into())));
        }
        let is_truncated = entries.next().is_some();
        // The driver sends the inserts of an unordered bulk write first.
        saved.may_have_other_batch =
            command.get_bool("ordered").ok() == Some(false) && (name == "insert" || is_truncated);
        saved
    }

    /// Adds the `writeErrors` with which Mongoose keeps the changes of these documents pending.
    pub fn add_write_errors(&self, mut failure: Failure) -> Failure {
        if self.ids.is_empty() {
            return failure;
        }
        let code = failure.error.code.get_number();
        // Version 9 of Mongoose reads the indexes, and earlier ones read `op._id || op.q._id`.
        let errors = self.ids.iter().map(|(index, id)| {
            rawdoc! { "index": *index, "code": code, "err": { "index": *index, "code": code, "op": { "q": { "_id": id.clone() } } } }
        });
        failure.error.extra_fields.get_or_insert_default().append(cstr!("writeErrors"), RawArrayBuf::from_iter(errors));
        failure
    }
}
