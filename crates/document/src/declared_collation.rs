//! The collation of an index whose declaration in a schema names none.
//!
//! A new index gets the collation of its collection. An existing one keeps its own, so that no adoption changes which
//! documents an index rejects or expires unless the schema says so. The two differ only if an earlier release has
//! dropped a collated collection, or if a restore has given the schema to a database.

use crate::{Collation, Document, Result, Value, compare_values, has_same_index_key, is_text_index};

fn has_same_key_and_filter(left: Document<'_>, right: Document<'_>) -> bool {
    let [left_filter, right_filter] = [left, right].map(|index| index.get("partialFilterExpression"));
    has_same_index_key(left, right) && compare_values(left_filter, right_filter, None).is_eq()
}

/// Returns whether both indexes have one collation. A specification omits the simple one, and has the defaults of any other.
fn has_same_collation(left: Document<'_>, right: Document<'_>) -> bool {
    let [left, right] =
        [left, right].map(|index| Collation::parse_stored(index.get("collation").as_document()?).ok()?);
    left == right
}

pub(crate) fn has_collation(index: &Document<'_>) -> bool {
    !index.get("collation").is_missing()
}

pub(crate) fn iter_declared_indexes(declaration: Value<'_>) -> impl Iterator<Item = Document<'_>> + Clone {
    let indexes = declaration.as_document().unwrap_or_default().get("indexes").as_array().unwrap_or_default();
    indexes.iter_values().map(|index| index.as_document().unwrap_or_default())
}

/// Returns whether the `declaration` of a collection has the key and filter of `index`, and names its collation.
pub fn is_collation_declared(declaration: Document<'_>, index: Document<'_>) -> bool {
    iter_declared_indexes(declaration.into())
        .filter(|other| has_collation(other) && has_same_key_and_filter(*other, index))
        .any(|other| has_same_collation(other, index))
}

/// Returns the collation that an adoption of `declaration` gives to its index `declared`, in a collection with `options`
/// whose indexes of the schema have the specifications `existing`. `Missing` is the simple collation.
pub fn resolve_declared_collation<'a>(
    declaration: Document<'a>,
    declared: Document<'a>,
    options: Document<'a>,
    existing: impl Iterator<Item = Document<'a>>,
) -> Value<'a> {
    // A text index inherits none.
    if has_collation(&declared) || is_text_index(declared) {
        return declared.get("collation");
    }
    existing
        .filter(|index| has_same_key_and_filter(*index, declared) && !is_collation_declared(declaration, *index))
        .max_by_key(|index| (index.get("name") == declared.get("name"), has_same_collation(*index, options)))
        .unwrap_or(options)
        .get("collation")
}

/// Returns the position of an index of `declaration` that has the key and filter of `index`, and names no collation.
pub(crate) fn find_inheriting_index(declaration: Value<'_>, index: Document<'_>) -> Option<usize> {
    iter_declared_indexes(declaration).position(|other| !has_collation(&other) && has_same_key_and_filter(other, index))
}

/// Fails if `declaration` omits a collation that the `previous` one names. Existing databases would keep that
/// collation, and new ones would not get it.
pub(crate) fn check_omitted_collations(name: &str, previous: Value<'_>, declaration: Value<'_>) -> Result<()> {
    let is_omitted = |index: &Document<'_>| {
        find_inheriting_index(declaration, *index).is_some()
            && find_inheriting_index(previous, *index).is_none()
            && !is_collation_declared(declaration.as_document().unwrap_or_default(), *index)
    };
    if let Some(index) = iter_declared_indexes(previous).filter(has_collation).find(is_omitted) {
        fail!(
            InvalidOptions,
            "collection {name:?}: the index on {} omits the collation {} of the current version, which existing \
             databases would keep; repeat it, or remove it with collation: {{locale: \"simple\"}}",
            index.get("key"),
            index.get("collation")
        );
    }
    Ok(())
}
