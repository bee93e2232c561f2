//! Executes a plan: reads its ranges, fetches and filters the documents, then sorts, skips and limits them.

mod repetitions;

use bytes::Bytes;
use hearthdb_document::{Document, DocumentSink, MemoryReservation, Projection, Result, Selection, StreamPosition};
use repetitions::{MAX_OMITTED_ROW_COUNT, Repetitions};

use crate::index_entry::{Coverage, get_document_key};
use crate::keyspace::{RowVersion, decode_prefix};
use crate::metadata::Index;
use crate::planner::{Order, Plan};
use crate::query::Source;

/// The memory that one visited document's key takes, besides its bytes.
const VISITED_KEY_OVERHEAD_BYTES: usize = 64;
/// Each part of a search by distance plans this many times the matches of the previous one.
const NEAR_COUNT_FACTOR: usize = 8;

/// The progress of a selection. It borrows nothing, so a cursor can keep it and resume it later.
#[derive(Clone, Debug)]
pub(crate) struct Scan {
    /// Its ranges shrink as the scan proceeds.
    pub plan: Plan,
    /// If it is false, the scan may yield empty documents in place of the real ones.
    pub needs_documents: bool,
    /// An earlier statement has started the scan.
    pub is_resumed: bool,
    pub examined_key_count: usize,
    pub examined_document_count: usize,
    /// The state of the pipeline that reads the scan, while a cursor keeps both.
    pub stream_position: Option<Box<StreamPosition>>,
    /// Unless it is 0, only the first document with the same values in this many fields of the index is needed.
    distinct_field_count: usize,
    /// The scan yields that first document again in place of each later one, instead of omitting those.
    pub replaces_repetitions: bool,
    remaining_skip: usize,
    remaining_limit: usize,
    /// The keys of the visited documents, if the plan has duplicates. Clones share this set's structure.
    visited_keys: Option<imbl::OrdSet<Bytes>>,
    visited_bytes: usize,
}

/// What the ranges of one call of `Scan::run` share.
struct RunState<'s, 'p> {
    /// The sink reads the documents only through this.
    projection: Option<&'p Projection<'p>>,
    memory: MemoryReservation<'s>,
    /// The index of the previous range, to which `coverage` belongs.
    index_id: Option<u16>,
    coverage: Option<Coverage<'s>>,
}

impl Scan {
    #[inline]
    pub fn new(plan: Plan, selection: &Selection<'_>) -> Self {
        Self {
            examined_key_count: plan.text.as_ref().map_or(0, |text| text.examined_key_count),
            examined_document_count: plan.text.as_ref().map_or(0, |text| text.examined_document_count),
            plan,
            needs_documents: true,
            is_resumed: false,
            stream_position: None,
            distinct_field_count: 0,
            replaces_repetitions: false,
            remaining_skip: selection.skip,
            remaining_limit: selection.limit,
            visited_keys: None,
            visited_bytes: 0,
        }
    }

    /// Returns whether `run` can continue after its sink has declined. Otherwise the remaining documents are lost.
    pub fn is_resumable(&self) -> bool {
        self.plan.order == Order::Sorted
    }

    pub fn is_exhausted(&self) -> bool {
        (self.plan.ranges.is_empty() && self.plan.partial_near_count.is_none()) || self.remaining_limit == 0
    }

    pub fn get_memory_bytes(&self) -> usize {
        let position_bytes = self.stream_position.as_ref().map_or(0, |position| position.get_memory_bytes());
        let text_bytes = self.plan.text.as_ref().map_or(0, |text| text.get_memory_bytes());
        let distance_bytes = self.plan.near.as_ref().map_or(0, |near| size_of_val(&near.distances[..]));
        size_of::<Self>()
            + distance_bytes
            + text_bytes
            + position_bytes
            + self.visited_bytes
            + self.plan.get_range_bytes()
    }

    /// Lets a new scan omit documents that have the same value at `path` as one that it has yielded, where null equals a
    /// missing field. Returns whether its index allows that.
    pub fn omit_repetitions(&mut self, source: &Source<'_, '_>, path: &[u8]) -> bool {
        let is_plain = self.is_resumable()
            && !self.plan.has_duplicates
            && (self.remaining_skip, self.remaining_limit) == (0, usize::MAX);
        let index = self.find_current_index(source).filter(|index| {
            is_plain
                && !index.is_primary
                && index.multikey_fields == 0
                && index.collation.as_deref() == source.scope.collation
        });
        let position = index.and_then(|index| index.pattern.fields.iter().position(|field| field.path == path));
        self.distinct_field_count = position.map_or(0, |position| position + 1);
        position.is_some()
    }

    /// Makes a new scan without a skip or a limit yield its documents in the opposite order.
    pub fn reverse_order(&mut self) {
        self.plan.ranges.reverse();
        self.plan.is_reverse ^= true;
    }

    /// A search has chosen its documents during the planning, and the transaction may have changed them since.
    #[inline]
    fn has_outdated_candidates(&self, source: &Source<'_, '_>) -> bool {
        self.is_resumed
            && source.statement.context.in_transaction
            && (self.plan.text.is_some() || self.plan.near.is_some())
    }

    fn find_current_index<'s>(&self, source: &Source<'s, '_>) -> Option<&'s Index<'s>> {
        source.collection?.find_index_of_key(&self.plan.ranges.last()?.start)
    }

    /// Returns how the entries of the current range can replace its documents, if they have all the fields that are read.
    #[inline]
    pub fn find_coverage<'s>(
        &self,
        source: &Source<'s, '_>,
        selection: &Selection<'_>,
    ) -> Result<Option<Coverage<'s>>> {
        let index = if selection.required_fields.is_whole_document() { None } else { self.find_current_index(source) };
        let Some(index) = index.filter(|index| index.find_coverage(&selection.required_fields).is_some()) else {
            return Ok(None);
        };
        let mut fields = selection.required_fields.clone();
        if !self.plan.is_exact {
            fields.add_filter(&selection.filter, &source.scope)?;
        }
        fields.add_key_fields(if self.is_resumable() { &[] } else { &selection.sort.fields })?;
        fields.add_key_fields(&index.pattern.fields[..self.distinct_field_count])?;
        Ok(index.find_coverage(&fields))
    }

    /// Pushes the selected documents into `sink`, which is expected to accept `expected_count` of them.
    pub fn run(
        &mut self,
        source: &Source<'_, '_>,
        selection: &Selection<'_>,
        expected_count: usize,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()> {
        self.run_for_projection(source, selection, None, expected_count, sink)
    }

    /// Like `run`, but the documents may lack the values of the fields that `projection` ignores.
    pub fn run_for_projection(
        &mut self,
        source: &Source<'_, '_>,
        selection: &Selection<'_>,
        projection: Option<&Projection<'_>>,
        expected_count: usize,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()> {
        let memory = source.scope.environment.create_reservation();
        let state = &mut RunState { projection, memory, index_id: None, coverage: None };
        if self.plan.ranges.spilled() || self.visited_bytes > 0 {
            state.memory.grow(self.plan.get_range_bytes() + self.visited_bytes)?;
        }
        self.plan.is_exact &= !self.has_outdated_candidates(source);
        // The candidates of an exact text plan come from index entries, so counting them needs no document.
        if self.plan.text.is_some() && self.plan.is_exact && self.is_resumable() && !self.needs_documents {
            let count = std::mem::take(&mut self.plan.ranges).len().saturating_sub(self.remaining_skip);
            for _ in 0..count.min(self.remaining_limit) {
                source.scope.environment.charge_work(10)?;
                if !sink(Bytes::from_static(Document::EMPTY.as_bytes()))? {
                    break;
                }
            }
            return Ok(());
        }
        if !self.is_resumable() {
            return self.run_with_sort(source, selection, state, sink);
        }
        while !self.is_exhausted() && self.read_range(source, selection, expected_count, state, sink)? {}
        source.scope.environment.text_score.take();
        Ok(())
    }

    pub fn count_documents(&mut self, source: &Source<'_, '_>, selection: &Selection<'_>) -> Result<usize> {
        let mut count = 0;
        self.run(source, selection, usize::MAX, &mut |_| {
            count += 1;
            Ok(true)
        })?;
        Ok(count)
    }

    fn run_with_sort<'s>(
        &mut self,
        source: &Source<'s, '_>,
        selection: &Selection<'_>,
        state: &mut RunState<'s, '_>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()> {
        let needed_count = selection.skip.saturating_add(selection.limit);
        let count_per_range = if self.plan.order == Order::SortedWithinRanges { needed_count } else { usize::MAX };
        self.needs_documents = true;
        let read_ranges = &mut |sink: &mut DocumentSink<'_>| {
            (0..self.plan.ranges.len()).rev().try_for_each(|range_index| {
                (self.remaining_skip, self.remaining_limit) = (0, count_per_range);
                if count_per_range > 0 {
                    self.read_range(source, selection, usize::MAX, state, sink)?;
                }
                self.plan.ranges.truncate(range_index);
                Ok(())
            })
        };
        selection.sort_documents(read_ranges, &source.scope, sink)
    }

    /// Reads the current range, and removes it if it is exhausted. Returns whether `sink` accepts more documents.
    fn read_range<'s>(
        &mut self,
        source: &Source<'s, '_>,
        selection: &Selection<'_>,
        expected_count: usize,
        state: &mut RunState<'s, '_>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<bool> {
        if let (Some(count), true) = (self.plan.partial_near_count, self.plan.ranges.is_empty()) {
            // The longer plan starts with the same matches.
            self.plan = Source { max_near_count: NEAR_COUNT_FACTOR * count, ..*source }.plan_scan(selection)?.plan;
            self.plan.ranges.truncate(self.plan.ranges.len().saturating_sub(count));
            state.memory.resize(self.plan.get_range_bytes())?;
        }
        // Only its own document shows whether an entry of an inexact plan counts.
        let has_repetitions =
            self.distinct_field_count > 0 && (!self.replaces_repetitions || (self.plan.is_exact && !self.is_resumed));
        let distinct_index = if has_repetitions { self.find_current_index(source) } else { None };
        let mut repetitions = distinct_index.map(|index| Repetitions::new(index, self.distinct_field_count));
        let omits_repetitions = repetitions.is_some() && !self.replaces_repetitions;
        let mut previous_document = Bytes::new();
        let expected_count = if omits_repetitions { 1 + MAX_OMITTED_ROW_COUNT } else { expected_count };
        let index_id = self.plan.ranges.last().map(|range| decode_prefix(&range.start));
        // The transaction's own writes can have moved index entries across the scan's position. A document's key is fixed.
        let may_be_outdated = self.is_resumed
            && source.statement.context.in_transaction
            && index_id.zip(source.collection).is_some_and(|(id, collection)| id != collection.record.id);
        self.plan.is_exact &= !may_be_outdated;
        if state.index_id != index_id {
            (state.index_id, state.coverage) = (index_id, self.find_coverage(source, selection)?);
        }
        let range_index = self.plan.ranges.len().saturating_sub(1);
        let may_have_changed = self.has_outdated_candidates(source);
        let (Some(collection), Some(range)) = (source.collection, self.plan.ranges.last_mut()) else {
            return Ok(false);
        };
        let Source { statement, scope, .. } = source;
        scope.environment.charge_work(20)?;
        let primary = collection.get_primary_index();
        let is_primary = range.start.starts_with(&primary.prefix);
        let expected_count = self.remaining_skip.saturating_add(self.remaining_limit.min(expected_count));
        let version = if may_be_outdated { RowVersion::CursorSnapshot } else { RowVersion::Current };
        let coverage = state.coverage;
        // An entry that those writes have left unchanged still describes its document.
        let is_current_entry = |key: &[u8], value: &Bytes| -> Result<bool> {
            Ok(!(may_be_outdated && statement.context.has_earlier_writes)
                || statement.keyspace.get(key)?.as_ref() == Some(value))
        };
        let reads_fields = !self.plan.is_exact || self.plan.order != Order::Sorted || self.plan.text.is_some();
        let projection = state.projection.filter(|_| !reads_fields && self.distinct_field_count == 0);
        let mut accepts_more = true;
        let has_more_rows =
            statement.keyspace.visit_rows_at(version, range, self.plan.is_reverse, expected_count, |key, value| {
                scope.environment.charge_work(10)?;
                if let Some(continues) = repetitions.as_mut().and_then(|repetitions| repetitions.omit_entry(key)) {
                    self.examined_key_count += 1;
                    if omits_repetitions {
                        return Ok(continues);
                    }
                    accepts_more = sink(previous_document.clone())?;
                    return Ok(accepts_more);
                }
                if self.plan.has_duplicates {
                    let document_key = Bytes::copy_from_slice(if is_primary { key } else { get_document_key(&value) });
                    let size_bytes = VISITED_KEY_OVERHEAD_BYTES + document_key.len();
                    scope.environment.charge_work(200)?;
                    if self.visited_keys.get_or_insert_default().insert(document_key).is_some() {
                        return Ok(true);
                    }
                    self.visited_bytes += size_bytes;
                    state.memory.grow(size_bytes)?;
                }
                self.examined_key_count += usize::from(!self.plan.is_collection_scan && self.plan.text.is_none());
                let document = if is_primary {
                    self.examined_document_count += 1;
                    value
                } else if self.plan.is_exact && (!self.needs_documents || self.remaining_skip > 0) {
                    Bytes::from_static(Document::EMPTY.as_bytes())
                } else if let Some(rebuilt) =
                    coverage.and_then(|coverage| coverage.rebuild_document(primary, key, &value))
                    && is_current_entry(key, &value)?
                {
                    scope.environment.charge_work(50 + rebuilt.len() / 2)?;
                    rebuilt
                } else {
                    self.examined_document_count += 1;
                    // The sink can have deleted the document since its entry was read.
                    let fetched = statement.keyspace.get_for_projection(get_document_key(&value), projection)?;
                    let Some(fetched) = fetched else { return Ok(true) };
                    fetched
                };
                if let Some(near) = &self.plan.near {
                    let distance = match selection.filter.find_near_query().filter(|_| may_have_changed) {
                        Some(query) => {
                            query.measure_document(Document::new(&document), &near.path, scope.environment)?
                        }
                        None => Some(near.distances[range_index]),
                    };
                    let Some(distance) = distance else { return Ok(true) };
                    scope.environment.geo_distance.set(distance);
                }
                if let Some(text) = &self.plan.text {
                    let score = text.match_document(range_index, Document::new(&document), may_have_changed, scope)?;
                    scope.environment.text_score.set(score);
                }
                if !self.plan.is_exact && !selection.filter.matches_document(Document::new(&document), scope)? {
                    return Ok(true);
                }
                if self.remaining_skip > 0 {
                    self.remaining_skip -= 1;
                    return Ok(true);
                }
                self.remaining_limit -= 1;
                if let Some(repetitions) = &mut repetitions {
                    repetitions.record_document(key, Document::new(&document), scope)?;
                    previous_document = document.clone();
                }
                accepts_more = sink(document)?;
                Ok(accepts_more && self.remaining_limit > 0)
            })?;
        if !has_more_rows
            || repetitions
                .filter(|_| omits_repetitions)
                .is_some_and(|repetitions| !repetitions.seek_past_prefix(range, self.plan.is_reverse))
        {
            self.plan.ranges.pop();
        }
        Ok(accepts_more)
    }
}
