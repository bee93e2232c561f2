//! Passes an event through the pipeline of its stream or feed, and splits a large result.
//!
//! # Invariants
//! - Each batch computes its fragment anew. So the fragments after the first do not depend on the document that
//!   `updateLookup` finds, which can change between batches. If the pipeline prevents that, the token has their hash.

use bytes::Bytes;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_document::{Document, Element, ErrorCode, IndexName, OwnedValue, Pipeline, Result, Scope, Value, Writer};
use sha2::{Digest, Sha256};

use super::IMAGES_OPTION;
use super::event::find_missing_image;
use super::options::{ImageMode, StreamOptions, get_stage_name};
use super::rows::{Event, EventKind};
use super::token::{Phase, ResumeToken};
use crate::cursor::MAX_RESULT_BYTES;
use crate::statement::Statement;

/// The fields that each fragment of a split event has besides its share of the event.
const FRAGMENT_OVERHEAD_BYTES: usize = 256;
/// An event can exceed the limit of a result by this much, so that every document fits beside the other fields.
const EVENT_ALLOWANCE_BYTES: usize = 16 << 10;
/// Smaller fields stay in the fragment of the looked-up document.
const MIN_LATER_FIELD_BYTES: usize = 1 << 10;

/// The documents of one event, each with its token.
pub(super) type Fragments = Vec<(ResumeToken, Bytes)>;

pub(super) struct EventPipeline<'s, 'a> {
    pub statement: &'s Statement<'a>,
    pub options: &'s StreamOptions<'s>,
    scope: &'s Scope<'s>,
    stages: Option<Pipeline<'s>>,
    /// The conditions of the leading `$match` stages that read no required image.
    early_filters: Option<Pipeline<'s>>,
    /// The stages other than `$match`, if the stream splits events that have a lookup.
    projections: Option<Pipeline<'s>>,
}

fn is_filter(stage: &Value<'_>) -> bool {
    get_stage_name(*stage) == b"$match"
}

/// Appends `conditions` without those that may read `image_name`, also inside `$and` and `$or`. An empty operand is true.
fn append_early_conditions(filter: &mut Writer, conditions: Document<'_>, image_name: &str) {
    for condition in conditions.iter_elements() {
        let contains_name = |name: &str| condition.bytes.windows(name.len()).any(|bytes| bytes == name.as_bytes());
        if ![image_name, "$$ROOT", "$$CURRENT", "$jsonSchema"].into_iter().any(contains_name) {
            filter.append_element(condition);
        } else if let (b"$and" | b"$or", Value::Array(operands)) = (condition.name, condition.get_value()) {
            let array_start = filter.begin_array(condition.name);
            for (index, operand) in operands.iter_elements().enumerate() {
                let operand_start = filter.begin_document(IndexName::new(index));
                append_early_conditions(
                    filter,
                    operand.get_value().as_document().unwrap_or(Document::EMPTY),
                    image_name,
                );
                filter.end_container(operand_start);
            }
            filter.end_container(array_start);
        }
    }
}

/// Returns `$match` stages that every event passes which the leading ones of `options` select.
fn list_early_filters(options: &StreamOptions<'_>) -> Vec<OwnedValue> {
    let image_name = match (options.full_document, options.previous_document) {
        // It is also a prefix of the other name.
        (ImageMode::Required, _) => "fullDocument",
        (_, ImageMode::Required) => "fullDocumentBeforeChange",
        _ => return Vec::new(),
    };
    let build_filter = |stage: Value<'_>| {
        let mut filter = Writer::default();
        append_early_conditions(&mut filter, stage.as_document()?.get("$match").as_document()?, image_name);
        Some(build_document! { "$match" => filter.into_value().as_value() })
    };
    options.stages.iter().copied().take_while(is_filter).filter_map(build_filter).collect()
}

/// Returns `None` for a pipeline without stages.
fn parse_stages<'s>(stages: impl Iterator<Item = Value<'s>>, scope: &Scope<'_>) -> Result<Option<Pipeline<'s>>> {
    let mut stages = stages.peekable();
    stages.peek().is_some().then(|| Pipeline::parse(stages, scope)).transpose()
}

/// Calls `function` with the parsed pipeline of `options`.
pub(super) fn with_event_pipeline<T>(
    statement: &Statement<'_>,
    options: &StreamOptions<'_>,
    function: impl FnOnce(&EventPipeline<'_, '_>) -> Result<T>,
) -> Result<T> {
    let early_filters = list_early_filters(options);
    options.query.with_source(statement, |source| {
        let (scope, stages) = (&source.scope, options.stages.iter().copied());
        let all_stages = parse_stages(stages.clone(), scope)?;
        options.check_stage_names()?;
        let early_filters = parse_stages(early_filters.iter().map(OwnedValue::as_value), scope)?;
        let projections = parse_stages(stages.filter(|stage| options.splits_lookups() && !is_filter(stage)), scope)?;
        function(&EventPipeline { statement, options, scope, stages: all_stages, early_filters, projections })
    })
}

fn iterate_fields(event: &[u8]) -> impl Iterator<Item = Element<'_>> {
    Document::new(event).iter_elements().filter(|element| element.name != b"_id")
}

fn is_large_field(field: &Element<'_>) -> bool {
    field.bytes.len() >= MIN_LATER_FIELD_BYTES
}

/// Distributes `fields` over groups that fit in a reply.
fn group_fields<'e>(fields: impl Iterator<Item = Element<'e>>) -> Vec<Vec<Element<'e>>> {
    let (mut groups, mut group_bytes) = (Vec::<Vec<_>>::new(), usize::MAX);
    for field in fields {
        if group_bytes.saturating_add(field.bytes.len()) > MAX_RESULT_BYTES - FRAGMENT_OVERHEAD_BYTES {
            groups.push(Vec::new());
            group_bytes = 0;
        }
        group_bytes += field.bytes.len();
        groups.last_mut().expect("the first field starts a group").push(field);
    }
    groups
}

/// `start` is the position before the event, and `end` its token, which the last fragment gets. `hashes` is empty, or
/// has an element for each of the other tokens.
fn build_fragments(
    groups: Vec<Vec<Element<'_>>>,
    (start, end): (ResumeToken, ResumeToken),
    hashes: &[u64],
) -> Fragments {
    let fragment_count = groups.len();
    let build_fragment = |(group, number): (Vec<_>, u16)| {
        let phase = hashes.get(usize::from(number) - 1).copied().map_or(start.phase, Phase::AwaitingFragments);
        let token =
            if usize::from(number) == fragment_count { end } else { ResumeToken { phase, ordinal: number, ..start } };
        let mut writer = Writer::default();
        writer.append("_id", token.encode_token().as_value());
        if fragment_count > 1 {
            let numbers = build_document! { "fragment" => i32::from(number), "of" => fragment_count as i32 };
            writer.append("splitEvent", numbers.as_value());
        }
        group.into_iter().for_each(|element| writer.append_element(element));
        (token, writer.into_bytes().into())
    };
    groups.into_iter().zip(1..).map(build_fragment).collect()
}

impl StreamOptions<'_> {
    fn splits_lookups(&self) -> bool {
        self.splits_large_events && self.full_document == ImageMode::UpdateLookup && !self.is_feed
    }
}

impl EventPipeline<'_, '_> {
    fn run_stages(&self, stages: &Option<Pipeline<'_>>, event: Bytes) -> Result<Option<Bytes>> {
        let Some(stages) = stages else { return Ok(Some(event)) };
        let mut result = None;
        let sink = &mut |document| Ok(result.replace(document).is_none());
        stages.run(&mut |sink| sink(event.clone()).map(drop), self.statement, self.scope, sink)?;
        Ok(result)
    }

    /// Returns the result for `document`, which is `event` with the `_id` `token`, unless the pipeline removes it.
    pub fn filter_event(&self, event: &Event<'_>, document: Bytes, token: &OwnedValue) -> Result<Option<Bytes>> {
        if let Some(image_name) = find_missing_image(event, self.options) {
            if self.run_stages(&self.early_filters, document)?.is_none() {
                return Ok(None);
            }
            fail!(
                NoMatchingDocument,
                "the change stream requires a {image_name}, but collection {:?} did not have {IMAGES_OPTION} at this {}",
                event.collection_name,
                event.kind.get_name()
            );
        }
        let result = self.run_stages(&self.stages, document)?;
        if result.as_ref().is_some_and(|result| Document::new(result).get("_id") != token.as_value()) {
            fail!(
                ChangeStreamFatalError,
                "the pipeline has changed or removed an event's _id, which is its resume token"
            );
        }
        Ok(result)
    }

    pub fn check_event_size(&self, size_bytes: usize) -> Result<()> {
        self.statement.check_result_size(size_bytes.saturating_sub(EVENT_ALLOWANCE_BYTES)).map_err(|_| {
            build_error!(
                BSONObjectTooLarge,
                "an event or its fragment has {size_bytes} bytes, and does not fit in a reply"
            )
        })
    }

    pub fn should_split(&self, result: &[u8]) -> bool {
        result.len() > MAX_RESULT_BYTES && self.options.splits_large_events
    }

    /// Returns whether the fragments of `event` must come from `split_lookup_event`.
    pub fn has_lookup(&self, event: &Event<'_>) -> bool {
        self.options.splits_lookups() && event.kind == EventKind::Update
    }

    /// Distributes the top-level fields of `result` over fragments. `tokens` are those before and after the event.
    pub fn split_event(&self, result: &[u8], tokens: (ResumeToken, ResumeToken)) -> Result<Fragments> {
        self.statement.environment.prepare_copy(2 * result.len())?;
        Ok(build_fragments(group_fields(iterate_fields(result)), tokens, &[]))
    }

    /// Returns the result of the stages other than `$match`, or `None` if they fail on the values of `document`.
    /// The errors of the memory limit and of a disputed clock can differ between batches, so they are returned.
    fn try_projections(&self, document: Bytes) -> Result<Option<Bytes>> {
        match self.run_stages(&self.projections, document) {
            Err(error) if ![ErrorCode::ExceededMemoryLimit, ErrorCode::OperationFailed].contains(&error.code) => {
                Ok(None)
            }
            result => result,
        }
    }

    /// Like `split_event`, for an event with a lookup. `document` is that event without its lookup.
    pub fn split_lookup_event(
        &self,
        result: &[u8],
        document: Bytes,
        tokens: (ResumeToken, ResumeToken),
    ) -> Result<Fragments> {
        match self.split_independent_fields(Some(result), document, tokens)? {
            Some(fragments) if self.check_event_size(fragments[0].1.len()).is_ok() => Ok(fragments),
            _ if is_version_5_active() => self.split_with_hashes(result, tokens),
            _ => fail!(
                BSONObjectTooLarge,
                "before upgrade finalize, an event cannot be split if its pipeline computes large fields from the \
                 document of updateLookup; use post-images"
            ),
        }
    }

    /// Repeats `split_lookup_event` for the fragments after `position`. `format_event` takes whether to skip the lookup.
    pub fn continue_lookup_event(
        &self,
        position: ResumeToken,
        format_event: impl Fn(bool) -> Result<Bytes>,
        tokens: (ResumeToken, ResumeToken),
    ) -> Result<Fragments> {
        if position.phase == Phase::Active {
            return Ok(self.split_independent_fields(None, format_event(true)?, tokens)?.unwrap_or_default());
        }
        let result = self.try_projections(format_event(false)?)?;
        let fragments = result.map(|result| self.split_with_hashes(&result, tokens)).transpose()?.unwrap_or_default();
        if !fragments.iter().any(|(token, _)| *token == position) {
            fail!(
                ChangeStreamFatalError,
                "the document of updateLookup has changed after fragment {} of a split event, and the later fragments \
                 depend on it; resume after the previous event, or use post-images",
                position.ordinal
            );
        }
        Ok(fragments)
    }

    /// The later fragments have the large fields that the event has without its lookup, as in `document`. The first one
    /// has the remainder of `result`, which can be `None` once that fragment is delivered.
    ///
    /// Returns `None` if `result` lacks one of those large fields.
    fn split_independent_fields(
        &self,
        result: Option<&[u8]>,
        document: Bytes,
        tokens: (ResumeToken, ResumeToken),
    ) -> Result<Option<Fragments>> {
        self.statement.environment.prepare_copy(2 * document.len() + result.map_or(0, <[u8]>::len))?;
        // The projections can require the lookup, and still pass the other fields unchanged.
        let stable_result = self.try_projections(document.clone())?.unwrap_or(document);
        let later_fields = Vec::from_iter(iterate_fields(&stable_result).filter(is_large_field));
        let (unchanged_fields, first_fields): (Vec<_>, Vec<_>) = (result.into_iter().flat_map(iterate_fields))
            .partition(|field| later_fields.iter().any(|later| later.bytes == field.bytes));
        if result.is_some() && unchanged_fields.len() < later_fields.len() {
            return Ok(None);
        }
        let groups = std::iter::once(first_fields).chain(group_fields(later_fields.into_iter()));
        Ok(Some(build_fragments(groups.collect(), tokens, &[])))
    }

    /// Like `split_event`, but each token has a hash of the fragments that follow it.
    fn split_with_hashes(&self, result: &[u8], tokens: (ResumeToken, ResumeToken)) -> Result<Fragments> {
        self.statement.environment.prepare_copy(2 * result.len())?;
        self.statement.environment.charge_work(result.len())?;
        // The first fragment is in no hash, so its fields may change.
        let (large_fields, small_fields): (Vec<_>, Vec<_>) = iterate_fields(result).partition(is_large_field);
        let groups = group_fields(small_fields.into_iter().chain(large_fields));
        let (mut hasher, mut hashes) = (Sha256::new(), Vec::new());
        for group in groups.iter().skip(1).rev() {
            hasher.update((group.len() as u64).to_be_bytes());
            group.iter().for_each(|field| hasher.update(field.bytes));
            hashes.push(u64::from_be_bytes(*hasher.clone().finalize().first_chunk().expect("a digest has 32 bytes")));
        }
        hashes.reverse();
        Ok(build_fragments(groups, tokens, &hashes))
    }
}
