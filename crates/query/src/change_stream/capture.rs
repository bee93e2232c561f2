//! Adds the events of a statement to its writes.

use bytes::Bytes;
use hearthdb_base::CommitTime;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_document::{Document, OwnedValue, Result, Value, Writer};

use super::rows::{
    BatchId, CommitRow, Event, EventKind, HISTORY_HEAD_KEY, HeadRow, RecordingStart, build_event_key, decode_row,
    encode_row, measure_event,
};
use super::update_description::describe_update;
use super::{HistoryState, IMAGES_OPTION, RETENTION_OPTION, STREAM_OPTIONS};
use crate::metadata::{Collection, CollectionRecord, IndexRecord};
use crate::statement::{Statement, UUID_SUBTYPE};

/// The row exists once a document has been deleted without an event in the history.
const UNRECORDED_DELETION_KEY: &[u8] = &[0x00, 0x09];
const MAX_RETENTION_SECONDS: i64 = 7 * 24 * 3600;

/// How an update has produced its document.
#[derive(Clone, Copy)]
pub(crate) enum UpdateKind<'a> {
    Replacement,
    Operators(Document<'a>),
    Pipeline,
}

impl<'a> UpdateKind<'a> {
    /// `update` is the `u` of an update that has been parsed.
    pub fn from_specification(update: Value<'a>) -> Self {
        match update {
            Value::Document(operators) if operators.starts_with_operator() => Self::Operators(operators),
            Value::Array(_) => Self::Pipeline,
            _ => Self::Replacement,
        }
    }
}

/// Checks the `STREAM_OPTIONS` of a command or a schema's declaration.
pub(crate) fn check_stream_options(options: Document<'_>) -> Result<()> {
    let (images, retention) = (options.get(IMAGES_OPTION), options.get(RETENTION_OPTION));
    if !images.is_nullish() {
        let fields = images.require_document(IMAGES_OPTION)?;
        if !matches!(fields.get_only_field(), Some(("enabled", Value::Boolean(_)))) {
            fail!(InvalidOptions, "{IMAGES_OPTION} must be {{enabled: true}} or {{enabled: false}}, but is {images}");
        }
    }
    if !retention.is_nullish() && !matches!(retention.to_exact_integer(), Some(0..=MAX_RETENTION_SECONDS)) {
        fail!(
            InvalidOptions,
            "{RETENTION_OPTION} must be an integer from 0 to {MAX_RETENTION_SECONDS}, but is {retention}"
        );
    }
    Ok(())
}

/// Appends the `STREAM_OPTIONS` of `changes`, or else of `options`, in their stored form, which omits the defaults.
pub(crate) fn merge_stream_options(merged: &mut Writer, options: Document<'_>, changes: Document<'_>) {
    let [images, retention] =
        STREAM_OPTIONS.map(|name| if changes.get(name).is_nullish() { options.get(name) } else { changes.get(name) });
    if images.as_document().is_some_and(|fields| fields.get("enabled").is_truthy()) {
        merged.append(IMAGES_OPTION, build_document! { "enabled" => true }.as_value());
    }
    if let Some(seconds @ 1..=MAX_RETENTION_SECONDS) = retention.to_exact_integer() {
        merged.append(RETENTION_OPTION, Value::from_integer(seconds));
    }
}

impl CollectionRecord {
    /// Returns the value of one of `STREAM_OPTIONS`. The schema's takes precedence.
    pub(super) fn get_stream_option(&self, name: &str) -> Value<'_> {
        let declared =
            self.schema_options.as_deref().map_or(Value::Missing, |options| Document::new(options).get(name));
        declared.replace_missing(Document::new(&self.options).get(name))
    }

    /// Returns whether the database must record its changes even if no stream reads them.
    pub(super) fn requires_recording(&self) -> bool {
        STREAM_OPTIONS.iter().any(|name| !self.get_stream_option(name).is_missing())
    }
}

fn is_same_index(left: &IndexRecord, right: &IndexRecord) -> bool {
    left.id == right.id && left.get_name() == right.get_name()
}

fn list_specifications(indexes: &[&IndexRecord]) -> OwnedValue {
    let indexes: OwnedValue = indexes.iter().map(|index| Document::new(&index.specification).into()).collect();
    build_document! { "indexes" => indexes.as_value() }
}

impl Statement<'_> {
    #[inline]
    pub fn is_recording_changes(&self) -> bool {
        self.borrow_metadata().borrow_owner().history_state == HistoryState::Recording
    }

    /// Returns whether the database's history or the region feed needs the statement's events.
    #[inline]
    fn is_capturing(&self) -> bool {
        self.context.captures_feed || self.is_recording_changes()
    }

    /// Records an insertion or a deletion.
    #[inline]
    pub fn capture_write(
        &self,
        collection: &Collection<'_>,
        previous: Option<Document<'_>>,
        document: Option<Document<'_>>,
    ) -> Result<()> {
        let kind = if document.is_some() { EventKind::Insert } else { EventKind::Delete };
        if kind == EventKind::Delete {
            self.mark_unrecorded_deletion()?;
        }
        if self.is_capturing() { self.append_document_event(kind, collection, previous, document, &[]) } else { Ok(()) }
    }

    #[inline]
    pub fn capture_update(
        &self,
        collection: &Collection<'_>,
        previous: Document<'_>,
        document: Document<'_>,
        update: UpdateKind<'_>,
    ) -> Result<()> {
        if !self.is_capturing() {
            return Ok(());
        }
        let description = describe_update(previous, document, update, self.environment)?;
        let kind = if description.is_some() { EventKind::Update } else { EventKind::Replace };
        self.append_document_event(kind, collection, Some(previous), Some(document), &description.unwrap_or_default())
    }

    fn append_document_event(
        &self,
        kind: EventKind,
        collection: &Collection<'_>,
        previous: Option<Document<'_>>,
        document: Option<Document<'_>>,
        description: &[u8],
    ) -> Result<()> {
        let has_images = !collection.record.get_stream_option(IMAGES_OPTION).is_missing();
        let key = build_document! { "_id" => document.or(previous).unwrap_or_default().get("_id") };
        self.append_event(Event {
            subject: key.as_document().as_bytes(),
            description,
            document: document.map_or(&[], Document::as_bytes),
            previous: previous.filter(|_| has_images).map_or(&[], Document::as_bytes),
            ..Event::new(kind, &collection.record.name)
        })
    }

    /// A database that is empty at the start of its recording may have had documents. A stale read only repeats the write.
    fn mark_unrecorded_deletion(&self) -> Result<()> {
        if self.is_recording_changes()
            || !is_version_5_active()
            || self.keyspace.get_without_validation(UNRECORDED_DELETION_KEY)?.is_some()
        {
            return Ok(());
        }
        self.keyspace.put(Bytes::from_static(UNRECORDED_DELETION_KEY), encode_row(&()))
    }

    pub fn capture_drop(&self, collection_name: &str) -> Result<()> {
        self.mark_unrecorded_deletion()?;
        self.append_event(Event::new(EventKind::Drop, collection_name))
    }

    pub fn capture_rename(&self, source_name: &str, target_name: &str, drops_target: bool) -> Result<()> {
        if drops_target {
            self.mark_unrecorded_deletion()?;
        }
        let subject = build_document! { "to" => target_name, "dropTarget" => drops_target };
        self.append_event(Event {
            subject: subject.as_document().as_bytes(),
            ..Event::new(EventKind::Rename, source_name)
        })
    }

    /// Records a `collMod` of `previous`. `change` is its `operationDescription`.
    pub fn capture_modification(
        &self,
        previous: &Collection<'_>,
        change: &OwnedValue,
        index_options: Value<'_>,
    ) -> Result<()> {
        let (name, mut options) = (&previous.record.name, Writer::default());
        options.append("uuid", Value::Binary(UUID_SUBTYPE, &self.derive_uuid(name)));
        options.append_fields(Document::new(&previous.build_options()?));
        let state =
            build_document! { "collectionOptions" => options.into_value().as_value(), "indexOptions" => index_options };
        let [subject, previous] = [change, &state].map(|fields| fields.as_document().as_bytes());
        self.append_event(Event { subject, previous, ..Event::new(EventKind::Modify, name) })
    }

    /// Records the difference between two definitions of a collection, and starts recording if `current` requires it.
    pub fn capture_definition(&self, previous: Option<&Collection<'_>>, current: &Collection<'_>) -> Result<()> {
        if current.record.requires_recording() && !self.context.is_staged {
            self.start_recording()?;
        }
        if !self.is_capturing() {
            return Ok(());
        }
        let (options, mut subject) = (current.build_options()?, Writer::default());
        let Some(previous) = previous else {
            subject.append_fields(Document::new(&options));
            subject.append("idIndex", current.get_primary_index().build_specification().as_value());
            self.append_definition_event(EventKind::Create, current, &subject.into_value())?;
            return self.capture_new_indexes(&[], current);
        };
        let previous_options = previous.build_options()?;
        if options != previous_options {
            let is_changed = |(name, value): &(&[u8], Value<'_>)| Document::new(&previous_options).get(name) != *value;
            Document::new(&options).iter().filter(is_changed).for_each(|(name, value)| subject.append(name, value));
            self.capture_modification(previous, &subject.into_value(), Value::Missing)?;
        }
        for index in &previous.record.indexes {
            match current.record.indexes.iter().find(|other| is_same_index(index, other)) {
                None => {
                    self.append_definition_event(EventKind::DropIndexes, current, &list_specifications(&[index]))?
                }
                Some(changed) if changed.get_ttl_seconds() != index.get_ttl_seconds() => {
                    let [previous_seconds, seconds] =
                        [index, changed].map(|index| index.get_ttl_seconds().map_or(Value::Missing, Value::Int64));
                    let change = build_document! { "name" => index.get_name(), "expireAfterSeconds" => seconds };
                    let state = build_document! { "expireAfterSeconds" => previous_seconds };
                    self.capture_modification(
                        previous,
                        &build_document! { "index" => change.as_value() },
                        state.as_value(),
                    )?;
                }
                Some(_) => {}
            }
        }
        self.capture_new_indexes(&previous.record.indexes, current)
    }

    fn capture_new_indexes(&self, previous_indexes: &[IndexRecord], current: &Collection<'_>) -> Result<()> {
        let is_new = |index: &&IndexRecord| !previous_indexes.iter().any(|other| is_same_index(index, other));
        match &Vec::from_iter(current.record.indexes.iter().filter(is_new))[..] {
            [] => Ok(()),
            indexes => self.append_definition_event(EventKind::CreateIndexes, current, &list_specifications(indexes)),
        }
    }

    fn append_definition_event(
        &self,
        kind: EventKind,
        collection: &Collection<'_>,
        subject: &OwnedValue,
    ) -> Result<()> {
        self.append_event(Event {
            subject: subject.as_document().as_bytes(),
            ..Event::new(kind, &collection.record.name)
        })
    }

    /// Must precede the definition of several `records` in one statement, so that each of them gets its events.
    pub fn start_recording_for_records(&self, records: &[CollectionRecord]) -> Result<()> {
        if records.iter().any(CollectionRecord::requires_recording) { self.start_recording() } else { Ok(()) }
    }

    /// Makes this commit the first one of the history, unless the database records its changes already.
    pub(super) fn start_recording(&self) -> Result<()> {
        if self.is_recording_changes() {
            return Ok(());
        }
        // An earlier period of recording has left its head.
        let mut was_empty =
            self.keyspace.get(UNRECORDED_DELETION_KEY)?.is_none() && self.read_head_row()?.head == Default::default();
        for record in self.get_metadata().get_records() {
            was_empty = was_empty && !self.keyspace.has_rows(record.id)?;
        }
        self.change_definitions(|definitions| definitions.history_state = HistoryState::Recording)?;
        // The earlier writes of this commit have no events, so it is itself the latest unrecorded one.
        let previous_time = CommitTime(if self.context.has_earlier_writes { u64::MAX } else { 0 });
        self.update_draft(|draft| {
            draft.start = Some(RecordingStart { previous_time, was_empty });
            Ok(())
        })
    }

    fn append_event(&self, event: Event<'_>) -> Result<()> {
        // A reader of the feed cannot look up the document of an update, so the feed always has it.
        if self.context.captures_feed {
            self.environment.prepare_copy(event.description.len() + event.document.len() + event.previous.len())?;
            self.keyspace.append_feed_event(&event.encode_event())?;
        }
        if !self.is_recording_changes() {
            return Ok(());
        }
        let event = Event { document: event.get_post_image(), ..event };
        self.environment.prepare_copy(event.description.len() + event.document.len() + event.previous.len())?;
        let encoded = event.encode_event();
        self.update_draft(|draft| {
            let Ok(end_offset) = u32::try_from(draft.size_bytes as usize + measure_event(&encoded)) else {
                fail!(TransactionTooLarge, "the change events of one transaction or command exceed {} bytes", u32::MAX);
            };
            draft.size_bytes = end_offset;
            self.keyspace.put(Bytes::copy_from_slice(&build_event_key(draft.batch, end_offset)), encoded)
        })
    }

    /// Each recorded commit writes the head, so reading it must not count toward conflicts. `seal_commit` does not rely on
    /// this value being the newest.
    pub(super) fn read_head_row(&self) -> Result<HeadRow> {
        self.keyspace.get_without_validation(HISTORY_HEAD_KEY)?.map_or(Ok(HeadRow::default()), |row| decode_row(&row))
    }

    pub(super) fn update_draft(&self, update: impl FnOnce(&mut CommitRow) -> Result<()>) -> Result<()> {
        let mut row = self.read_head_row()?;
        let batch = BatchId { time_ms: self.context.now_ms, random: self.context.random_seed };
        update(row.draft.get_or_insert(CommitRow { batch, ..CommitRow::default() }))?;
        self.keyspace.put(Bytes::from_static(HISTORY_HEAD_KEY), encode_row(&row))
    }
}
