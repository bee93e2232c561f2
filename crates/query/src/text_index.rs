//! The rows of a text index.
//!
//! A key is the index prefix, the encoded fields that precede the text, a term, its score and the encoded `_id`. The score
//! is the inverted bits of a positive double, so the best documents of a term come first. It is part of the key because
//! an update rewrites only the keys that change.

use hearthdb_document::key_encoding::KeyBuffer;
use hearthdb_document::path::follow_path;
use hearthdb_document::{Document, Result, Scope, TOKENIZER_VERSION, TextIndex, Value, to_text};
use sha2::{Digest, Sha256};

use crate::metadata::Index;

/// A longer term is stored as its digest, so that no text exceeds the limit on keys.
const MAX_TERM_BYTES: usize = 64;

/// Returns the version of a new index. Release 0.4.0 reads only version 1.
#[inline]
pub(crate) fn get_tokenizer_version() -> i32 {
    if hearthdb_base::cluster_version::is_version_5_active() { TOKENIZER_VERSION } else { 1 }
}

/// Returns the start of the keys of `term`. `prefix` ends with the fields that precede the text.
pub(crate) fn encode_term(prefix: &[u8], term: &str, scope: &Scope<'_>) -> Result<KeyBuffer> {
    let mut key = KeyBuffer::from_slice(prefix);
    scope.environment.charge_work(20 + prefix.len() / 8 + 4 * term.len())?;
    let digest = (term.len() > MAX_TERM_BYTES).then(|| Sha256::digest(term));
    let value = digest.as_ref().map_or(term.into(), |digest| Value::Binary(0, digest));
    hearthdb_document::key_encoding::append_key(&mut key, value, false, None);
    Ok(key)
}

/// Returns the score in `key`, whose first `term_bytes` are the result of `encode_term`.
pub(crate) fn decode_score(key: &[u8], term_bytes: usize) -> f64 {
    f64::from_bits(!u64::from_be_bytes(key[term_bytes..].first_chunk().copied().unwrap_or_default()))
}

/// Calls `visit` with each key of `document`, without the `_id`.
pub(crate) fn generate_text_keys(
    (index, text): (&Index<'_>, &TextIndex),
    document: Document<'_>,
    scope: &Scope<'_>,
    visit: &mut dyn FnMut(KeyBuffer) -> Result<()>,
) -> Result<()> {
    let mut prefix = index.prefix.clone();
    for field in &index.pattern.fields {
        scope.environment.charge_work(10 + document.as_bytes().len() / 32)?;
        match follow_path(document, field.path).0 {
            Value::Array(_) => {
                fail!(201, "field '{}' of the text index {:?} cannot be an array", to_text(field.path), index.name)
            }
            value => scope.append_key(
                &mut prefix,
                if value.is_nullish() { Value::Null } else { value },
                field.is_descending,
            )?,
        }
    }
    let memory = &mut scope.environment.create_reservation();
    for (term, score) in text.compute_scores(document, scope.environment, memory)? {
        let mut key = encode_term(&prefix, &term, scope)?;
        key.extend_from_slice(&(!score.to_bits()).to_be_bytes());
        visit(key)?;
    }
    Ok(())
}
