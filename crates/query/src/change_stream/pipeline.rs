//! Passes an event through the pipeline of its stream or feed, and splits a large result.
//!
//! # Invariants
//! - Each batch computes its fragment anew. So the fragments after the first do not depend on the document that
//!   `updateLookup` finds, which can change between batches.

use bytes::Bytes;
use hearthdb_document::{Document, Element, OwnedValue, Pipeline, Result, Scope, Value, Writer};

use super::IMAGES_OPTION;
use super::event::find_missing_image;
use super::options::{ImageMode, StreamOptions, get_stage_name};
use super::rows::{Event, EventKind};
use super::token::ResumeToken;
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

/// Returns `$match` stages that every event passes which the leading ones of `options` select.
fn list_early_filters(options: &StreamOptions<'_>) -> Vec<OwnedValue> {
    let image_name = match (options.full_document, options.previous_document) {
        // It is also a prefix of the other name.
        (ImageMode::Required, _) => "fullDocument",
        (_, ImageMode::Required) => "fullDocumentBeforeChange",
        _ => return Vec::new(),
    };
    let may_read_image = |condition: &Element<'_>| {
        let contains_name = |name: &str| condition.bytes.windows(name.len()).any(|bytes| bytes == name.as_bytes());
        [image_name, "$$ROOT", "$$CURRENT", "$jsonSchema"].into_iter().any(contains_name)
    };
    let build_filter = |stage: Value<'_>| {
        let (conditions, mut filter) = (stage.as_document()?.get("$match").as_document()?, Writer::default());
        let conditions = conditions.iter_elements().filter(|condition| !may_read_image(condition));
        conditions.for_each(|condition| filter.append_element(condition));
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

/// `start` is the position before the event, and `end` its token, which the last fragment gets.
fn build_fragments(groups: Vec<Vec<Element<'_>>>, (start, end): (ResumeToken, ResumeToken)) -> Fragments {
    let fragment_count = groups.len();
    let build_fragment = |(group, number): (Vec<_>, u16)| {
        let token = if usize::from(number) == fragment_count { end } else { ResumeToken { ordinal: number, ..start } };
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
        Ok(build_fragments(group_fields(iterate_fields(result)), tokens))
    }

    /// Like `split_event`. The later fragments have the large fields that the event has without its lookup, as in
    /// `document`. The first one has the remainder of `result`, which can be `None` once that fragment is delivered.
    pub fn split_lookup_event(
        &self,
        result: Option<&[u8]>,
        document: Bytes,
        tokens: (ResumeToken, ResumeToken),
    ) -> Result<Fragments> {
        self.statement.environment.prepare_copy(2 * document.len() + result.map_or(0, <[u8]>::len))?;
        let stable_result = self.run_stages(&self.projections, document)?;
        let stable_fields = stable_result.iter().flat_map(|result| iterate_fields(result));
        let later_fields = Vec::from_iter(stable_fields.filter(|field| field.bytes.len() >= MIN_LATER_FIELD_BYTES));
        let (unchanged_fields, first_fields): (Vec<_>, Vec<_>) = (result.into_iter().flat_map(iterate_fields))
            .partition(|field| later_fields.iter().any(|later| later.bytes == field.bytes));
        if result.is_some() && unchanged_fields.len() < later_fields.len() {
            fail!(
                BSONObjectTooLarge,
                "an event cannot be split, because the pipeline combines the document of updateLookup with another large \
                 value in one field; keep them in separate fields, or use post-images"
            );
        }
        let groups = std::iter::once(first_fields).chain(group_fields(later_fields.into_iter()));
        Ok(build_fragments(groups.collect(), tokens))
    }
}
