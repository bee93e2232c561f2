//! Plans a filter with `$text`: reads the entries of its terms, and makes each candidate document one range.

use std::sync::Arc;

use hearthdb_document::key_encoding::{KeyBuffer, measure_heap_bytes};
use hearthdb_document::{
    Comparison, Document, Filter, Predicate, Result, Scope, Selection, TEXT_SCORE_PATH, TextIndex, TextQuery,
    TextScore, TextSearch, measure_key_comparison, to_text,
};

use super::{Hint, Order, Plan, Planner};
use crate::keyspace::{KeyRange, Keyspace};
use crate::metadata::{Collection, Index};
use crate::text_index::{decode_score, encode_term};

const NO_QUERY_EXECUTION_PLANS: i32 = 291;

/// A document's key and its score.
type Candidate = (KeyBuffer, f64);

#[derive(Debug)]
pub(crate) struct TextPlan {
    pub index_id: u16,
    search: TextSearch,
    /// A cursor can outlive the index.
    definition: TextIndex,
    /// The ranges of the other branches of an `$or` precede those of the candidates in `Plan::ranges`.
    first_range_index: usize,
    scores: Vec<f64>,
    pub examined_key_count: usize,
}

impl TextPlan {
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.scores[..]) + self.search.get_memory_bytes()
    }

    /// Returns the result of `$text` for a `document` from the range at `range_index`.
    pub fn match_document(&self, range_index: usize, document: Document<'_>, scope: &Scope<'_>) -> Result<TextScore> {
        Ok(match range_index.checked_sub(self.first_range_index) {
            Some(index) if self.search.matches_document(document, &self.definition, scope.environment)? => {
                TextScore::Matched(self.scores[index])
            }
            _ => TextScore::Unmatched,
        })
    }
}

pub(crate) fn find_text_index<'a>(collection: Option<&'a Collection<'a>>) -> Result<(&'a Index<'a>, &'a TextIndex)> {
    let mut indexes = collection.iter().flat_map(|collection| &collection.indexes);
    indexes
        .find_map(|index| Some((index, index.text.as_deref()?)))
        .ok_or_else(|| build_error!(IndexNotFound, "text index required for $text query"))
}

impl Planner<'_, '_> {
    pub(super) fn plan_text_search(&self, query: &TextQuery<'_>, keyspace: &Keyspace<'_>) -> Result<Plan> {
        let Self { selection, scope, .. } = *self;
        if !matches!(self.hint, Hint::None) {
            fail!(BadValue, "a query with $text cannot have a hint");
        }
        let (index, definition) = find_text_index(Some(self.collection))?;
        let (mut plan, mut conjuncts) = (Plan::default(), Vec::new());
        self.plan_other_branches(&selection.filter, &mut conjuncts, &mut plan)?;
        let prefix = self.encode_leading_fields(index, &conjuncts)?;
        let search = TextSearch::new(query, definition, scope.environment)?;
        plan.is_exact = search.is_exact() && !plan.has_duplicates && conjuncts.len() == 1 + index.pattern.fields.len();
        let is_ranked =
            matches!(selection.sort.fields[..], [field] if field.path == TEXT_SCORE_PATH) && !plan.has_duplicates;
        plan.order = if is_ranked || selection.sort.fields.is_empty() { Order::Sorted } else { Order::Unsorted };
        let needed_count =
            if plan.reads_only_results() { selection.skip.saturating_add(selection.limit) } else { usize::MAX };
        // The entries of one term are in the order of their scores.
        let max_count = if is_ranked && search.terms.len() == 1 && search.excluded_terms.is_empty() {
            needed_count
        } else {
            usize::MAX
        };
        let mut candidates = self.read_entries(keyspace, &prefix, search.terms.iter(), max_count)?;
        let excluded_terms = search.excluded_terms.iter().filter(|_| !candidates.is_empty());
        let excluded = self.read_entries(keyspace, &prefix, excluded_terms, usize::MAX)?;
        let examined_key_count = candidates.len() + excluded.len();
        scope.environment.charge_work(50 * examined_key_count)?;
        candidates.dedup_by(|next, previous| {
            let is_same_document = next.0 == previous.0;
            previous.1 += if is_same_document { next.1 } else { 0.0 };
            is_same_document
        });
        candidates.retain(|(key, _)| excluded.binary_search_by(|other| other.0.cmp(key)).is_err());
        if is_ranked {
            scope.environment.sort_items(&mut candidates, |_| 10, |left, right| right.1.total_cmp(&left.1))?;
        }
        candidates.truncate(needed_count);
        let (first_range_index, scores) =
            (plan.ranges.len(), candidates.iter().rev().map(|candidate| candidate.1).collect());
        scope.environment.retain_memory((size_of::<KeyRange>() + size_of::<f64>()) * candidates.len())?;
        plan.ranges.extend(candidates.into_iter().rev().map(|(start, _)| KeyRange { start, end: None }));
        let (index_id, definition) = (index.id, definition.clone());
        plan.text =
            Some(Arc::new(TextPlan { index_id, search, definition, first_range_index, scores, examined_key_count }));
        Ok(plan)
    }

    /// Adds to `plan` the ranges of the branches without `$text` of every `$or` around it, and to `conjuncts` the
    /// conditions that hold together with it.
    fn plan_other_branches<'f>(
        &self,
        filter: &'f Filter<'f>,
        conjuncts: &mut Vec<&'f Filter<'f>>,
        plan: &mut Plan,
    ) -> Result<()> {
        for conjunct in filter.get_conjuncts() {
            self.scope.environment.charge_work(20)?;
            let (Filter::Or(branches), Some(_)) = (conjunct, conjunct.find_text_query()) else {
                conjuncts.push(conjunct);
                continue;
            };
            plan.has_duplicates = true;
            for branch in branches {
                if branch.find_text_query().is_some() {
                    self.plan_other_branches(branch, conjuncts, plan)?;
                    continue;
                }
                let selection = &Selection::from_filter(Filter::default());
                let branch_plan = Planner { selection, ..*self }.compare_indexes(branch)?;
                if branch_plan.is_collection_scan {
                    fail!((NO_QUERY_EXECUTION_PLANS), "every branch of an $or with $text needs an index");
                }
                plan.ranges.extend(branch_plan.ranges);
            }
        }
        Ok(())
    }

    /// Returns the start of the keys that can match. Fails unless `index` has every document that satisfies `conjuncts`.
    fn encode_leading_fields(&self, index: &Index<'_>, conjuncts: &[&Filter<'_>]) -> Result<KeyBuffer> {
        let (index_scope, has_same_collation) =
            (Scope::new(self.scope.environment, None, &[]), self.scope.collation.is_none());
        for required in index.partial_filter.iter().flat_map(Filter::get_conjuncts) {
            let mut results =
                conjuncts.iter().map(|conjunct| conjunct.implies_filter(required, has_same_collation, &index_scope));
            if results.find(|result| !matches!(result, Ok(false))).transpose()?.is_none() {
                fail!(
                    (NO_QUERY_EXECUTION_PLANS),
                    "a query with $text must imply the partialFilterExpression of index {:?}",
                    index.name
                );
            }
        }
        let mut prefix = index.prefix.clone();
        for field in &index.pattern.fields {
            self.scope.environment.charge_work(10 * conjuncts.len())?;
            let value = conjuncts.iter().find_map(|conjunct| match conjunct {
                Filter::Field(path, Predicate::Compare(Comparison::Equal, value)) if *path == field.path => {
                    Some(*value).filter(|value| has_same_collation || !value.is_collatable())
                }
                _ => None,
            });
            let Some(value) = value else {
                fail!(
                    (NO_QUERY_EXECUTION_PLANS),
                    "a query with $text needs an equality on '{}' under the simple collation, because index {:?} starts with it",
                    to_text(field.path),
                    index.name
                );
            };
            index_scope.append_key(&mut prefix, value, field.is_descending)?;
        }
        Ok(prefix)
    }

    /// Returns up to `max_count` entries of each term, in the order of their documents' keys and then of the terms.
    fn read_entries<'t>(
        &self,
        keyspace: &Keyspace<'_>,
        prefix: &[u8],
        terms: impl Iterator<Item = &'t Box<str>>,
        max_count: usize,
    ) -> Result<Vec<Candidate>> {
        let (environment, mut entries) = (self.scope.environment, Vec::new());
        for term in terms {
            let mut range = KeyRange::from_prefix(encode_term(prefix, term, self.scope)?);
            let term_bytes = range.start.len();
            keyspace.visit_rows(&mut range, false, max_count, |key, document_key| {
                let document_key = KeyBuffer::from_slice(&document_key);
                environment.charge_work(20)?;
                environment.retain_memory(size_of::<Candidate>() + measure_heap_bytes(&document_key))?;
                entries.push((document_key, decode_score(key, term_bytes)));
                Ok(entries.len() < max_count)
            })?;
        }
        environment.sort_items(
            &mut entries,
            |entry| measure_key_comparison(&entry.0),
            |left, right| left.0.cmp(&right.0),
        )?;
        Ok(entries)
    }
}
