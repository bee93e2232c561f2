//! Plans a filter with `$text`: reads the entries of its terms, and makes each candidate document one range.

use std::cmp::Ordering;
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
        let max_count =
            if search.terms.len() == 1 && search.excluded_terms.is_empty() { needed_count } else { usize::MAX };
        let (mut candidates, examined_key_count) = self.read_candidates(keyspace, &prefix, &search, max_count)?;
        // Without a ranking, the order of the keys makes the documents' reads sequential.
        let compare = |left: &Candidate, right: &Candidate| {
            if is_ranked { right.1.total_cmp(&left.1) } else { Ordering::Equal }.then_with(|| left.0.cmp(&right.0))
        };
        if needed_count < candidates.len() {
            scope
                .environment
                .charge_work(candidates.iter().map(|candidate| 2 * measure_key_comparison(&candidate.0)).sum())?;
            candidates.select_nth_unstable_by(needed_count, compare);
            candidates.truncate(needed_count);
        }
        scope.environment.sort_items(&mut candidates, |candidate| measure_key_comparison(&candidate.0), compare)?;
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

    /// Returns the documents that the terms select, from at most `max_count` entries, and the number of entries.
    #[expect(
        clippy::disallowed_types,
        reason = "clients choose the keys, so the hash is seeded; the map is never iterated"
    )]
    fn read_candidates(
        &self,
        keyspace: &Keyspace<'_>,
        prefix: &[u8],
        search: &TextSearch,
        max_count: usize,
    ) -> Result<(Vec<Candidate>, usize)> {
        let (environment, mut entry_count) = (self.scope.environment, 0);
        let (mut candidates, mut indexes) =
            (Vec::<Candidate>::new(), std::collections::HashMap::<KeyBuffer, usize>::new());
        let terms =
            search.terms.iter().map(|term| (term, false)).chain(search.excluded_terms.iter().map(|term| (term, true)));
        let has_one_term = search.terms.len() + search.excluded_terms.len() == 1;
        for (term, is_excluded) in terms {
            if is_excluded && candidates.is_empty() {
                break;
            }
            let mut range = KeyRange::from_prefix(encode_term(prefix, term, self.scope)?);
            let term_bytes = range.start.len();
            keyspace.visit_rows(&mut range, false, max_count, |key, document_key| {
                environment.charge_work(60 + document_key.len())?;
                entry_count += 1;
                // A score is positive, so this marks an excluded document.
                let score = if is_excluded { f64::NEG_INFINITY } else { decode_score(key, term_bytes) };
                let document_key = KeyBuffer::from_slice(&document_key);
                if let Some(&index) = indexes.get(&document_key) {
                    candidates[index].1 += score;
                } else if !is_excluded {
                    environment.retain_memory(3 * size_of::<Candidate>() + 2 * measure_heap_bytes(&document_key))?;
                    indexes.extend((!has_one_term).then(|| (document_key.clone(), candidates.len())));
                    candidates.push((document_key, score));
                }
                Ok(entry_count < max_count)
            })?;
        }
        candidates.retain(|candidate| candidate.1 > 0.0);
        Ok((candidates, entry_count))
    }
}
