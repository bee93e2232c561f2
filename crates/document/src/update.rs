//! Updates: replacement documents, update operators and update pipelines.

mod operation;
mod parser;
mod rewrite;

use bytes::Bytes;

use crate::path::{are_overlapping, check_path_depth, strip_ancestor};
use crate::{Comparison, Document, Filter, Pipeline, Predicate, Result, Scope, Value, to_text};
use operation::Operation;
use parser::Modifications;

pub struct Update<'a>(UpdateKind<'a>);

enum UpdateKind<'a> {
    Replacement(Document<'a>),
    Operators(Modifications<'a>),
    Pipeline(Pipeline<'a>),
}

pub struct UpdatedDocument {
    pub bytes: Vec<u8>,
    /// It counts as modified even if `bytes` equal the original, as after a `$push` whose `$slice` removes the element.
    pub is_always_modified: bool,
}

impl<'a> Update<'a> {
    pub fn parse(specification: Value<'a>, array_filters: Document<'a>, scope: &Scope<'_>) -> Result<Self> {
        Ok(Self(match specification {
            Value::Document(operators) if operators.starts_with_operator() => {
                UpdateKind::Operators(Modifications::parse(operators, array_filters, scope)?)
            }
            Value::Document(replacement) => UpdateKind::Replacement(replacement),
            Value::Array(_) if !array_filters.is_empty() => {
                fail!(FailedToParse, "arrayFilters may not be specified for pipeline-style updates")
            }
            Value::Array(stages) => UpdateKind::Pipeline(Pipeline::parse_update(stages, scope)?),
            _ => fail!(FailedToParse, "an update must be an object or an array, but is {specification}"),
        }))
    }

    fn has_operators(&self) -> bool {
        matches!(self.0, UpdateKind::Operators(_))
    }

    pub fn is_replacement(&self) -> bool {
        matches!(self.0, UpdateKind::Replacement(_))
    }

    /// Returns the updated `document`, which has matched `filter`.
    pub fn apply(&self, document: Document<'_>, filter: &Filter<'_>, scope: &Scope<'_>) -> Result<UpdatedDocument> {
        self.transform_document(document, Some(filter), scope)
    }

    /// Returns the document that an upsert inserts. It has no `_id` unless `filter` or the update specifies one.
    pub fn build_upserted_document(&self, filter: &Filter<'_>, scope: &Scope<'_>) -> Result<Vec<u8>> {
        let mut equalities = Vec::new();
        // Like MongoDB, copy nothing from a filter with `$alwaysFalse` or `$all: []`.
        let is_false = |conjunct: &Filter<'_>| matches!(conjunct, Filter::Or(branches) if branches.is_empty());
        let conjuncts = filter.get_conjuncts();
        for conjunct in if conjuncts.iter().any(is_false) { &[] } else { conjuncts } {
            scope.environment.charge_syntax_node()?;
            let &Filter::Field(path, Predicate::Compare(Comparison::Equal, value)) = conjunct else { continue };
            if self.is_replacement() && strip_ancestor(path, b"_id").is_some() {
                fail!(NotExactValueField, "an upsert must specify all of '_id', but specifies '{}'", to_text(path));
            }
            if path == b"_id" || !self.is_replacement() {
                check_path_depth(path)?;
                equalities.push((path, Operation::Set(value)));
            }
        }
        rewrite::sort_by_path(&mut equalities, scope)?;
        if let Some(pair) = equalities.windows(2).find(|pair| are_overlapping(pair[0].0, pair[1].0)) {
            let (first, second) = (to_text(pair[0].0), to_text(pair[1].0));
            fail!(NotSingleValueField, "cannot infer the fields to set: the filter has both '{first}' and '{second}'");
        }
        let targets: Vec<_> = equalities.iter().map(|(path, operation)| (*path, operation)).collect();
        let seed = rewrite::rewrite_document(Document::EMPTY, &targets, 0, scope)?;
        Ok(self.transform_document(Document::new(&seed.bytes), None, scope)?.bytes)
    }

    /// `filter` is `None` for an upsert's insertion.
    fn transform_document(
        &self,
        document: Document<'_>,
        filter: Option<&Filter<'_>>,
        scope: &Scope<'_>,
    ) -> Result<UpdatedDocument> {
        let id = document.get("_id");
        scope.environment.prepare_copy(document.as_bytes().len())?;
        let result = match &self.0 {
            UpdateKind::Operators(modifications) => modifications.apply(document, filter, scope)?,
            UpdateKind::Replacement(replacement) => {
                let result = build_replacement(*replacement, id, filter.is_none(), scope)?;
                let is_always_modified = !replacement.is_empty() && replacement.as_bytes() != document.as_bytes();
                UpdatedDocument { is_always_modified, ..result }
            }
            UpdateKind::Pipeline(pipeline) => {
                let replacement = pipeline.transform_document(Bytes::copy_from_slice(document.as_bytes()), scope)?;
                let result = build_replacement(Document::new(&replacement), id, true, scope)?;
                UpdatedDocument { is_always_modified: replacement != document.as_bytes(), ..result }
            }
        };
        let new_id = Document::new(&result.bytes).get("_id");
        let has_new_type = self.has_operators() && id.get_element_type() != new_id.get_element_type();
        if !id.is_missing()
            && id != new_id
            && (has_new_type || Scope::new(scope.environment, None, &[]).compare_values(id, new_id)?.is_ne())
        {
            fail!(ImmutableField, "the update would change the immutable field '_id' from {id} to {new_id}");
        }
        Ok(result)
    }
}

fn build_replacement(
    replacement: Document<'_>,
    id: Value<'_>,
    allows_dollar_prefix: bool,
    scope: &Scope<'_>,
) -> Result<UpdatedDocument> {
    scope.environment.check_memory(2 * replacement.as_bytes().len())?;
    scope.environment.charge_work(replacement.as_bytes().len() / 2)?;
    if !allows_dollar_prefix {
        replacement.iter_elements().try_for_each(|element| check_top_level_name(element.name))?;
    }
    let bytes = replacement.copy_with_id(replacement.get("_id").replace_missing(id));
    Ok(UpdatedDocument { bytes, is_always_modified: false })
}

#[inline]
fn check_top_level_name(name: &[u8]) -> Result<()> {
    if name.starts_with(b"$") {
        fail!(DollarPrefixedFieldName, "an update cannot store the $-prefixed top-level field '{}'", to_text(name));
    }
    Ok(())
}
