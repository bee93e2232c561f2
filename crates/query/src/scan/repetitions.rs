//! Lets a scan seek past the index entries that have the same leading fields as a document that it has yielded.

use hearthdb_document::key_encoding::{KeyBuffer, advance_past_prefix};
use hearthdb_document::path::follow_path;
use hearthdb_document::{Document, Result, Scope, Value};

use crate::keyspace::KeyRange;
use crate::metadata::Index;

/// Reading this many index entries costs about as much as seeking past them.
pub(super) const MAX_OMITTED_ROW_COUNT: usize = 8;

/// The state for one visit of a range of `index`, which is not multikey.
pub(super) struct Repetitions<'a> {
    index: &'a Index<'a>,
    field_count: usize,
    /// The start of the keys to omit.
    prefix: Option<KeyBuffer>,
    omitted_count: usize,
}

impl<'a> Repetitions<'a> {
    pub fn new(index: &'a Index<'a>, field_count: usize) -> Self {
        Self { index, field_count, prefix: None, omitted_count: 0 }
    }

    /// Returns `None` unless the entry is omitted, and then whether reading on is cheaper than `seek_past_prefix`.
    pub fn omit_entry(&mut self, key: &[u8]) -> Option<bool> {
        self.prefix.as_ref().filter(|prefix| key.starts_with(prefix))?;
        self.omitted_count += 1;
        Some(self.omitted_count < MAX_OMITTED_ROW_COUNT)
    }

    pub fn record_document(&mut self, key: &[u8], document: Document<'_>, scope: &Scope<'_>) -> Result<()> {
        let mut prefix = self.index.prefix.clone();
        for field in &self.index.pattern.fields[..self.field_count] {
            scope.environment.charge_work(10 + document.as_bytes().len() / 32)?;
            let value = follow_path(document, field.path).0.replace_missing(Value::Null);
            scope.append_key(&mut prefix, value, field.is_descending)?;
        }
        (self.prefix, self.omitted_count) = (key.starts_with(&prefix).then_some(prefix), 0);
        Ok(())
    }

    /// Removes the omitted keys from what remains of `range`, and returns whether it can have more rows.
    pub fn seek_past_prefix(self, range: &mut KeyRange, is_reverse: bool) -> bool {
        match self.prefix {
            Some(prefix) if is_reverse => range.end = Some(prefix),
            Some(prefix) => {
                range.start = prefix;
                advance_past_prefix(&mut range.start);
            }
            None => {}
        }
        range.end.as_ref().is_some_and(|end| range.start < *end)
    }
}
