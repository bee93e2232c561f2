//! Text search: the terms of a document with their scores, and the `$text` operator.
//!
//! # Invariants
//! - Terms and scores are stored in indexes. Any change to them, also through an upgrade of the Unicode data, the stemmers or
//!   the stop words, needs a new tokenizer version.
//! - A score depends only on its own document, so writers share no counters.

mod definition;
mod language;
mod search;
mod tokenizer;

pub use definition::{TextIndex, build_default_index_name, has_same_index_key, is_text_index, normalize_text_index};
pub use search::{TextQuery, TextSearch};

use crate::{Result, Value};

/// Version 2 omits the fields whose names have a dot or start with `$`, ignores U+FEFF, and splits words at two more characters.
pub const TOKENIZER_VERSION: i32 = 2;
/// Stands for `{$meta: "textScore"}` in a sort. No field path starts with `$`.
pub const TEXT_SCORE_PATH: &[u8] = b"$textScore";

/// The result of `$text` for the document that a statement is processing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum TextScore {
    /// The document does not come from a query with `$text`.
    #[default]
    Unavailable,
    /// It does not match `$text`, but may match another branch of an `$or`.
    Unmatched,
    Matched(f64),
}

impl TextScore {
    pub(crate) fn to_value(self) -> Result<Value<'static>> {
        match self {
            Self::Matched(score) => Ok(score.into()),
            Self::Unmatched => Ok(Value::Missing),
            Self::Unavailable => fail!(
                40218,
                "textScore needs a filter with $text, and is not supported after $group, $setWindowFields or $unionWith"
            ),
        }
    }
}

/// Checks the operand of `$meta`.
pub(crate) fn check_metadata_name(name: Value<'_>) -> Result<()> {
    if name.as_str() != Some("textScore") {
        fail!(17308, "$meta {name} is unknown or not supported; only \"textScore\" is");
    }
    Ok(())
}
