//! Decides whether two TTL indexes apply to the same documents.

use crate::{Document, Value, compare_values};

/// The greatest `expireAfterSeconds`. An index with it deletes no document.
pub const UNLIMITED_TTL_SECONDS: i64 = i32::MAX as i64;

/// Two indexes with equal scopes would delete the same documents if they had the same TTL.
#[derive(Clone, Copy)]
pub struct ExpiryScope<'a> {
    path: Option<&'a str>,
    filter: Value<'a>,
    /// Decides which strings `filter` matches.
    pub collation: Value<'a>,
}

impl<'a> ExpiryScope<'a> {
    pub fn from_index(index: Document<'a>) -> Self {
        Self {
            path: index.get("key").as_document().and_then(Document::get_only_field).map(|(path, _)| path),
            filter: index.get("partialFilterExpression"),
            collation: index.get("collation"),
        }
    }

    pub fn has_same_path_and_filter(&self, other: &Self) -> bool {
        self.path == other.path && compare_values(self.filter, other.filter, None).is_eq()
    }
}

/// Returns whether a collation can affect a comparison with `value`.
fn contains_string(value: Value<'_>) -> bool {
    match value {
        Value::Document(fields) | Value::Array(fields) => fields.iter_values().any(contains_string),
        _ => matches!(value, Value::String(_) | Value::Symbol(_)),
    }
}

impl PartialEq for ExpiryScope<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.has_same_path_and_filter(other)
            && (compare_values(self.collation, other.collation, None).is_eq() || !contains_string(self.filter))
    }
}
