//! The specification of a text index, and the strings and terms that it extracts from a document.

use std::collections::BTreeMap;

use super::TOKENIZER_VERSION;
use super::language::Language;
use super::tokenizer::{Sensitivity, Tokenizer};
use crate::path::validate_field_path;
use crate::{
    Document, Environment, MemoryReservation, OwnedValue, Result, Value, Writer, build_document, compare_values,
    to_text,
};

const WILDCARD: &str = "$**";
const MAX_WEIGHT: f64 = 100_000.0;
const MAX_WEIGHT_COUNT: usize = 1000;
/// The entry of a B-tree whose nodes are two thirds full, and the allocation of its term.
const TERM_OVERHEAD_BYTES: usize = 128;

pub fn is_text_index(specification: Document<'_>) -> bool {
    specification.get("key").as_document().unwrap_or_default().iter_values().any(|kind| kind.as_str() == Some("text"))
}

/// Returns the name of an index whose specification has none.
pub fn build_default_index_name(key: Document<'_>) -> String {
    let parts = key.iter_named().map(|(path, kind)| match kind.as_str() {
        Some(kind) => format!("{path}_{kind}"),
        None => format!("{path}_{}", kind.to_f64().unwrap_or_default()),
    });
    parts.collect::<Vec<_>>().join("_")
}

/// Compares the keys of two declared or listed indexes. Those of text indexes include the weights and the languages.
pub fn has_same_index_key(left: Document<'_>, right: Document<'_>) -> bool {
    let [left, right] = [left, right].map(|index| match is_text_index(index).then(|| normalize_text_index(index)) {
        Some(Ok(normalized)) => normalized,
        _ => index.get("key").into(),
    });
    compare_values(left.as_value(), right.as_value(), None).is_eq()
}

/// Returns the `key` and the options of a text index as MongoDB lists them.
pub fn normalize_text_index(specification: Document<'_>) -> Result<OwnedValue> {
    let (mut key, mut weights) = (Writer::default(), BTreeMap::new());
    let (mut has_text, mut has_suffix) = (false, false);
    for (path, kind) in specification.get("key").require_document("key")?.iter_named().take(MAX_WEIGHT_COUNT + 1) {
        match (path, kind.as_str()) {
            ("_ftsx", None) if has_text && !has_suffix => {}
            (_, Some("text")) if has_suffix => {
                fail!(CannotCreateIndex, "the text fields of an index must be adjacent, but '{path}' is not")
            }
            (_, Some("text")) => {
                weights.extend((path != "_fts").then_some((path, 1)));
                if !std::mem::replace(&mut has_text, true) {
                    key.append_fields(build_document! { "_fts" => "text", "_ftsx" => 1 }.as_document());
                }
            }
            _ => {
                has_suffix = has_text;
                key.append(path, kind);
            }
        }
    }
    match specification.get("weights") {
        Value::Missing => {}
        Value::String(b"$**") => _ = weights.insert(WILDCARD, 1),
        Value::Document(listed) => {
            for (path, weight) in listed.iter_named().take(MAX_WEIGHT_COUNT + 1) {
                let Some(number) = weight.to_f64().filter(|number| (1.0..MAX_WEIGHT).contains(number)) else {
                    fail!(
                        CannotCreateIndex,
                        "the weight of '{path}' must be at least 1 and below {MAX_WEIGHT}, but is {weight}"
                    );
                };
                weights.insert(path, number as i32);
            }
        }
        other => fail!(CannotCreateIndex, "'weights' must be an object, but is {other}"),
    }
    if !(1..=MAX_WEIGHT_COUNT).contains(&weights.len()) {
        fail!(CannotCreateIndex, "a text index needs 1 to {MAX_WEIGHT_COUNT} text fields, but has {}", weights.len());
    }
    let mut sorted_weights = Writer::default();
    for (path, weight) in weights {
        if let (false, Err(error)) = (path == WILDCARD, validate_field_path(path.as_bytes())) {
            fail!(CannotCreateIndex, "{}", error.message);
        }
        sorted_weights.append(path, weight);
    }
    let language = specification.get("default_language").replace_missing("english".into());
    if language.as_str().and_then(Language::find_by_name).is_none() {
        fail!(CannotCreateIndex, "default_language {language} is unknown or not supported");
    }
    let language_field = specification.get("language_override").replace_missing("language".into());
    if language_field.as_str().is_none_or(|name| name.contains('.') || validate_field_path(name.as_bytes()).is_err()) {
        fail!(CannotCreateIndex, "language_override must be a field name, but is {language_field}");
    }
    let version = specification.get("textIndexVersion").replace_missing(3.into());
    if version.to_exact_integer() != Some(3) {
        fail!(CannotCreateIndex, "textIndexVersion={version} is not supported; use 3");
    }
    Ok(build_document! {
        "key" => key.into_value().as_value(),
        "weights" => sorted_weights.into_value().as_value(),
        "default_language" => language,
        "language_override" => language_field,
        "textIndexVersion" => 3,
    })
}

#[derive(Clone, Debug)]
pub struct TextIndex {
    /// Sorted by path, without the wildcard.
    weights: Vec<(Box<[u8]>, f64)>,
    has_wildcard: bool,
    pub tokenizer_version: i32,
    pub(super) default_language: Language,
    language_field: Box<[u8]>,
}

/// Receives a string with its language and its weight.
pub(super) type StringVisitor<'v> = dyn FnMut(&[u8], Language, f64) -> Result<()> + 'v;

impl TextIndex {
    /// Parses a stored specification, which has the fields of `normalize_text_index` and `tokenizerVersion`.
    pub fn parse(specification: Document<'_>) -> Result<Self> {
        let version = specification.get("tokenizerVersion");
        let language = specification.get("default_language").as_str().and_then(Language::find_by_name);
        let (Some(default_language), Value::Int32(tokenizer_version @ 1..=TOKENIZER_VERSION)) = (language, version)
        else {
            fail!(
                InternalError,
                "a text index has tokenizerVersion={version}, but this release reads 1 to {TOKENIZER_VERSION}"
            );
        };
        let weights = specification.get("weights").require_document("weights")?;
        let paths = weights.iter().filter(|(path, _)| *path != WILDCARD.as_bytes());
        Ok(Self {
            weights: paths.map(|(path, weight)| (path.into(), weight.to_f64().unwrap_or(1.0))).collect(),
            has_wildcard: !weights.get(WILDCARD).is_missing(),
            tokenizer_version,
            default_language,
            language_field: specification.get("language_override").require_str("language_override")?.as_bytes().into(),
        })
    }

    /// Returns the paths on which a document's terms depend, or `None` if they can depend on any field. Under
    /// tokenizer version 1, a dotted path also matches the names that have a dot.
    pub fn iter_paths(&self) -> Option<impl Iterator<Item = &[u8]>> {
        let matches_dotted_names =
            self.tokenizer_version == 1 && self.weights.iter().any(|(path, _)| path.contains(&b'.'));
        (!self.has_wildcard && !matches_dotted_names)
            .then(|| self.weights.iter().map(|(path, _)| &**path).chain([&*self.language_field]))
    }

    /// Returns the score of each term of `document`, by MongoDB's formula. `memory` covers the result.
    pub fn compute_scores(
        &self,
        document: Document<'_>,
        environment: &Environment<'_>,
        memory: &mut MemoryReservation<'_>,
    ) -> Result<BTreeMap<Box<str>, f64>> {
        let (mut scores, mut tokenizer) =
            (BTreeMap::new(), Tokenizer::new(self.tokenizer_version, Sensitivity::default()));
        self.visit_strings(document, environment, &mut |text, language, weight| {
            let text = to_text(text);
            // The number of occurrences, and a frequency to which each adds half as much as the previous one.
            let (mut occurrences, mut total_count) = (BTreeMap::<Box<str>, (i32, f64)>::new(), 0);
            tokenizer.visit_terms(text, language, environment, &mut |term| {
                total_count += 1;
                if let Some((count, frequency)) = occurrences.get_mut(term) {
                    (*frequency, *count) = (*frequency + 0.5f64.powi(*count), *count + 1);
                } else {
                    memory.grow(2 * TERM_OVERHEAD_BYTES + term.len())?;
                    occurrences.insert(term.into(), (1, 1.0));
                }
                Ok(())
            })?;
            for (term, (count, frequency)) in occurrences {
                environment.charge_work(100 + term.len())?;
                let coefficient = 0.5 * f64::from(count) / f64::from(total_count) + 0.5;
                let adjustment = if text.eq_ignore_ascii_case(&term) { 1.1 } else { 1.0 };
                *scores.entry(term).or_default() += weight * frequency * coefficient * adjustment;
            }
            Ok(())
        })?;
        Ok(scores)
    }

    pub(super) fn visit_strings(
        &self,
        document: Document<'_>,
        environment: &Environment<'_>,
        visit: &mut StringVisitor<'_>,
    ) -> Result<()> {
        self.visit_fields(document, &mut Vec::new(), self.default_language, environment, visit)
    }

    /// `path` is empty, or that of `document` followed by a dot.
    fn visit_fields(
        &self,
        document: Document<'_>,
        path: &mut Vec<u8>,
        inherited_language: Language,
        environment: &Environment<'_>,
        visit: &mut StringVisitor<'_>,
    ) -> Result<()> {
        environment.charge_work(20 + document.as_bytes().len() / 32)?;
        let language = match document.get(&self.language_field) {
            Value::Missing => inherited_language,
            Value::String(name) if let Some(language) = Language::find_by_name(to_text(name)) => language,
            value => fail!(
                (17261 + i32::from(value.as_str().is_some())),
                "language override unsupported: field '{}' of a document with a text index is {value}",
                to_text(&self.language_field)
            ),
        };
        let parent_length = path.len();
        for (name, value) in document.iter().filter(|field| !self.has_wildcard || *field.0 != *self.language_field) {
            if self.tokenizer_version > 1 && (name.contains(&b'.') || name.starts_with(b"$")) {
                continue;
            }
            path.extend_from_slice(name);
            self.visit_value(value, false, path, language, environment, visit)?;
            path.truncate(parent_length);
        }
        Ok(())
    }

    fn visit_value(
        &self,
        value: Value<'_>,
        is_element: bool,
        path: &mut Vec<u8>,
        language: Language,
        environment: &Environment<'_>,
        visit: &mut StringVisitor<'_>,
    ) -> Result<()> {
        environment.charge_work(30 + path.len() / 4)?;
        let find_next = |path: &[u8]| self.weights.get(self.weights.partition_point(|other| *other.0 < *path));
        let is_prefix =
            |path: &[u8]| self.has_wildcard || find_next(path).is_some_and(|other| other.0.starts_with(path));
        match value {
            Value::String(text) => {
                let weight = find_next(path).filter(|other| *other.0 == **path).map(|other| other.1);
                weight.or(self.has_wildcard.then_some(1.0)).map_or(Ok(()), |weight| visit(text, language, weight))
            }
            Value::Document(child) => {
                path.push(b'.');
                if is_prefix(path) {
                    self.visit_fields(child, path, language, environment, visit)?;
                }
                path.pop();
                Ok(())
            }
            // Only a wildcard reaches an array that is directly inside another.
            Value::Array(array) if (!is_element || self.has_wildcard) && is_prefix(path) => array
                .iter_values()
                .try_for_each(|element| self.visit_value(element, true, path, language, environment, visit)),
            _ => Ok(()),
        }
    }
}
