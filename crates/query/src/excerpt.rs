//! Excerpts of documents, which storage keeps in memory for the queries that return none of the large fields.
//!
//! An excerpt is the document with `MinKey` in place of the value of each large top-level field. A stored `MinKey` looks
//! the same, which only makes a query that needs it read the whole document. See `journal/storage/excerpts.md`.

use hearthdb_document::{Document, Projection, Value, Writer};

use crate::keyspace::is_data_key;

const MIN_OMITTED_FIELD_BYTES: usize = 256;
/// Also bounds the time to build an excerpt, apart from finding the end of one name.
const MAX_EXCERPT_BYTES: usize = 768;

/// Returns `None` if the small fields of the document `value` are too many. Accepts the bytes of any row.
pub fn build_excerpt(key: &[u8], value: &[u8]) -> Option<Vec<u8>> {
    let mut writer = is_data_key(key).then(|| Writer::with_capacity(MIN_OMITTED_FIELD_BYTES))?;
    for element in Document::new(value).iter_elements() {
        if writer.get_size_bytes() + element.name.len() > MAX_EXCERPT_BYTES {
            return None;
        } else if element.bytes.len() < MIN_OMITTED_FIELD_BYTES {
            writer.append_element(element);
        } else {
            writer.append(element.name, Value::MinKey);
        }
    }
    Some(writer.into_bytes()).filter(|excerpt| excerpt.len() <= MAX_EXCERPT_BYTES)
}

/// Returns whether `projection` has the same result for `excerpt` as for its document.
pub(crate) fn is_excerpt_sufficient(excerpt: &[u8], projection: &Projection<'_>) -> bool {
    Document::new(excerpt).iter().all(|(name, value)| !matches!(value, Value::MinKey) || projection.ignores_field(name))
}
