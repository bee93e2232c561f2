//! Plans a filter with `$text`: reads the entries of its terms, and makes each candidate document one range.

mod candidates;

use std::sync::Arc;

use candidates::Candidates;
use hearthdb_document::key_encoding::{KeyBuffer, measure_heap_bytes};
use hearthdb_document::{
    Comparison, Document, Filter, Predicate, Result, Scope, Selection, TEXT_SCORE_PATH, TextIndex, TextQuery,
    TextScore, TextSearch, to_text,
};

use super::{Hint, Order, Plan, Planner};
use crate::keyspace::{KeyRange, Keyspace};
use crate::metadata::{Collection, Index};
use crate::text_index::get_tokenizer_version;

const NO_QUERY_EXECUTION_PLANS: i32 = 291;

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
    pub examined_document_count: usize,
}

impl TextPlan {
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.scores[..]) + self.search.get_memory_bytes()
    }

    /// Returns the result of `$text` for a `document` from the range at `range_index`. If it `may_have_changed` since
    /// the planning, the rows of the index say nothing about it.
    pub fn match_document(
        &self,
        range_index: usize,
        document: Document<'_>,
        may_have_changed: bool,
        scope: &Scope<'_>,
    ) -> Result<TextScore> {
        let score = match range_index.checked_sub(self.first_range_index) {
            None => None,
            Some(_) if may_have_changed => self.search.compute_score(document, &self.definition, scope.environment)?,
            Some(index) => Some(self.scores[index]),
        };
        Ok(match score {
            Some(score) if self.search.matches_document(document, &self.definition, scope.environment)? => {
                TextScore::Matched(score)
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
        let (reads_documents, mut definition) = (index.is_unverified || index.has_outdated_terms(), definition.clone());
        definition.tokenizer_version = definition.tokenizer_version.max(get_tokenizer_version());
        let search = TextSearch::new(query, &definition, scope.environment)?;
        // Only the rows of the index test the fields before the text.
        let has_only_search = !plan.has_duplicates
            && (!reads_documents || index.pattern.fields.is_empty())
            && conjuncts.len() == 1 + index.pattern.fields.len();
        plan.is_exact = search.is_exact() && has_only_search;
        let is_ranked =
            matches!(selection.sort.fields[..], [field] if field.path == TEXT_SCORE_PATH) && !plan.has_duplicates;
        plan.order = if is_ranked || selection.sort.fields.is_empty() { Order::Sorted } else { Order::Unsorted };
        let result_count = selection.skip.saturating_add(selection.limit);
        let needed_count = if plan.reads_only_results() { result_count } else { usize::MAX };
        let sort_plan = if plan.has_duplicates { None } else { self.find_sort_plan()? };
        let may_fetch_all = !search.is_exact() || (plan.order == Order::Unsorted && sort_plan.is_none());
        let mut candidates = match reads_documents {
            true => Candidates::score_documents(keyspace, self.collection, &search, &definition, scope)?,
            false => Candidates::read(keyspace, &prefix, &search, needed_count, may_fetch_all, scope)?,
        };
        let has_surplus = result_count < candidates.get_count();
        if has_surplus && is_ranked && has_only_search && !plan.is_exact {
            let is_match =
                |document: &[u8]| search.matches_document(Document::new(document), &definition, scope.environment);
            candidates.select_best_matches(result_count, is_match)?;
        } else if has_surplus
            && let Some(sort_plan) = sort_plan
            && candidates.sort_by_index(sort_plan, if plan.is_exact { result_count } else { usize::MAX })?
        {
            plan.order = Order::Sorted;
        } else if !plan.reads_only_results() || has_surplus || is_ranked || !selection.required_fields.is_empty() {
            if plan.order == Order::Unsorted {
                candidates.prepare_expensive_work()?;
            }
            // A count needs no order. The order of the keys makes reads sequential, but with a limit only the best candidates
            // are known, and pages must not overlap.
            candidates.sort_and_truncate(is_ranked || needed_count < usize::MAX, needed_count)?;
            // A sort with a limit copies each document that is among the first so far, and dates tend to ascend with the keys.
            if plan.order == Order::Unsorted && selection.sort.fields[0].is_descending {
                candidates.reverse_order();
            }
        }
        scope.environment.retain_memory((size_of::<KeyRange>() + size_of::<f64>()) * candidates.get_count())?;
        let (first_range_index, mut scores) = (plan.ranges.len(), Vec::with_capacity(candidates.get_count()));
        plan.ranges.reserve_exact(candidates.get_count());
        for (start, score) in candidates.iter_reversed() {
            scope.environment.retain_memory(measure_heap_bytes(&start))?;
            plan.ranges.push(KeyRange { start, end: None });
            scores.push(score);
        }
        let Candidates { examined_key_count, examined_document_count, .. } = candidates;
        plan.text = Some(Arc::new(TextPlan {
            index_id: index.id,
            search,
            definition,
            first_range_index,
            scores,
            examined_key_count,
            examined_document_count,
        }));
        Ok(plan)
    }

    /// Returns a plan that reads one entry of each document from an index, in the order of the sort.
    fn find_sort_plan(&self) -> Result<Option<Plan>> {
        let sort = &self.selection.sort;
        if sort.fields.is_empty() || sort.fields.iter().any(|field| field.path == TEXT_SCORE_PATH) {
            return Ok(None);
        }
        let selection = &Selection { sort: sort.clone(), limit: 1, ..Selection::from_filter(Filter::default()) };
        let plan = Planner { selection, keyspace: None, ..*self }.compare_indexes(&selection.filter)?;
        Ok(Some(plan).filter(|plan| plan.order == Order::Sorted && !plan.has_duplicates))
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
}
