//! Builds the document that a client receives for an event.

use bytes::Bytes;
use hearthdb_base::CommitTime;
use hearthdb_document::key_encoding::KeyBuffer;
use hearthdb_document::{Document, OwnedValue, Result, Value, Writer};

use super::options::{ImageMode, StreamOptions};
use super::rows::{Event, EventKind};
use crate::statement::{Statement, UUID_SUBTYPE, derive_uuid};

impl EventKind {
    pub(super) fn get_name(self) -> &'static str {
        match self {
            Self::Insert => "insert",
            Self::Update => "update",
            Self::Replace => "replace",
            Self::Delete => "delete",
            Self::Drop => "drop",
            Self::Rename => "rename",
            Self::Create => "create",
            Self::CreateIndexes => "createIndexes",
            Self::DropIndexes => "dropIndexes",
            Self::Modify => "modify",
            Self::DropDatabase => "dropDatabase",
            Self::Invalidate => "invalidate",
            Self::MoveIn => "moveIn",
            Self::MoveOut => "moveOut",
            Self::HistoryLost => "historyLost",
        }
    }

    fn is_expanded(self) -> bool {
        matches!(self, Self::Create | Self::CreateIndexes | Self::DropIndexes | Self::Modify)
    }
}

impl Event<'_> {
    fn find_new_name(&self) -> Option<&str> {
        (self.kind == EventKind::Rename).then(|| Document::new(self.subject).get("to").as_str())?
    }

    pub fn is_visible(&self, options: &StreamOptions<'_>) -> bool {
        (options.shows_expanded_events || !self.kind.is_expanded())
            && options
                .collection_name
                .is_none_or(|name| name == self.collection_name || Some(name) == self.find_new_name())
    }
}

/// The commit of an event.
#[derive(Clone, Copy)]
pub(super) struct EventOrigin {
    pub time: CommitTime,
    pub transaction: Option<([u8; 16], u64)>,
}

pub(super) struct EventFormatter<'s, 'a> {
    pub statement: &'s Statement<'a>,
    pub options: &'s StreamOptions<'s>,
    pub database_name: &'s str,
    /// `updateLookup` gives null.
    pub skips_lookup: bool,
}

fn find_document(bytes: &[u8]) -> Value<'_> {
    if bytes.is_empty() { Value::Missing } else { Document::new(bytes).into() }
}

impl EventFormatter<'_, '_> {
    pub fn format_event(&self, event: &Event<'_>, origin: EventOrigin, token: &OwnedValue) -> Result<Writer> {
        let (is_expanded, environment) = (self.options.shows_expanded_events, self.statement.environment);
        let size_bytes = event.subject.len() + event.description.len() + event.document.len() + event.previous.len();
        environment.charge_work(500).and_then(|()| environment.prepare_copy(size_bytes))?;
        let mut writer = Writer::with_capacity(size_bytes + 384);
        writer.append("_id", token.as_value());
        if let Some((session, number)) = origin.transaction {
            writer.append("txnNumber", number as i64);
            writer.append("lsid", build_document! { "id" => Value::Binary(UUID_SUBTYPE, &session) }.as_value());
        }
        writer.append("operationType", event.kind.get_name());
        writer.append("clusterTime", Value::Timestamp(origin.time.0));
        if is_expanded && !event.collection_name.is_empty() {
            writer.append(
                "collectionUUID",
                Value::Binary(UUID_SUBTYPE, &derive_uuid(self.database_name, event.collection_name)),
            );
        }
        writer.append("wallTime", Value::Date(origin.time.to_unix_ms()));
        match (event.kind, self.options.full_document) {
            (EventKind::Update, ImageMode::UpdateLookup) if self.options.is_feed => {
                writer.append("fullDocument", find_document(event.document))
            }
            (EventKind::Update, ImageMode::UpdateLookup) => {
                let current = if self.skips_lookup { None } else { self.read_current_document(event)? };
                environment.prepare_copy(current.as_ref().map_or(0, Bytes::len))?;
                writer.append("fullDocument", current.as_deref().map_or(Value::Null, find_document));
            }
            (EventKind::Update, mode) => writer.append("fullDocument", select_image(event.get_post_image(), mode)),
            _ => writer.append("fullDocument", find_document(event.document)),
        }
        if event.kind != EventKind::Invalidate {
            self.append_namespace(&mut writer, "ns", event.collection_name);
        }
        match event.kind {
            EventKind::Insert | EventKind::Update | EventKind::Replace | EventKind::Delete => {
                self.append_document_fields(&mut writer, event)
            }
            EventKind::Rename => self.append_rename_fields(&mut writer, event),
            _ => {
                writer.append("operationDescription", find_document(event.subject));
                writer.append("stateBeforeChange", find_document(event.previous));
            }
        }
        Ok(writer)
    }

    fn append_namespace(&self, writer: &mut Writer, field_name: &str, collection_name: &str) {
        let start = writer.begin_document(field_name);
        writer.append("db", self.database_name);
        writer.append("coll", if collection_name.is_empty() { Value::Missing } else { collection_name.into() });
        writer.end_container(start);
    }

    fn append_document_fields(&self, writer: &mut Writer, event: &Event<'_>) {
        writer.append("documentKey", find_document(event.subject));
        if let Value::Document(description) = find_document(event.description) {
            let start = writer.begin_document("updateDescription");
            let is_shown = |name: &[u8]| self.options.shows_expanded_events || name != b"disambiguatedPaths";
            description
                .iter_elements()
                .filter(|field| is_shown(field.name))
                .for_each(|field| writer.append_element(field));
            writer.end_container(start);
        }
        if event.kind != EventKind::Insert {
            writer.append("fullDocumentBeforeChange", select_image(event.previous, self.options.previous_document));
        }
    }

    fn append_rename_fields(&self, writer: &mut Writer, event: &Event<'_>) {
        let new_name = event.find_new_name().unwrap_or_default();
        self.append_namespace(writer, "to", new_name);
        if self.options.shows_expanded_events {
            let start = writer.begin_document("operationDescription");
            if Document::new(event.subject).get("dropTarget").is_truthy() {
                writer.append("dropTarget", Value::Binary(UUID_SUBTYPE, &derive_uuid(self.database_name, new_name)));
            }
            self.append_namespace(writer, "to", new_name);
            writer.end_container(start);
        }
    }

    fn read_current_document(&self, event: &Event<'_>) -> Result<Option<Bytes>> {
        let (statement, metadata) = (self.statement, self.statement.get_metadata());
        let Some(collection) = metadata.find_collection(event.collection_name) else { return Ok(None) };
        let (primary, id) = (collection.get_primary_index(), Document::new(event.subject).get("_id"));
        let mut key = KeyBuffer::from_slice(&primary.prefix);
        statement
            .environment
            .encode_stored_keys(|| statement.create_scope(&primary.collation).append_key(&mut key, id, false))?;
        statement.keyspace.get(&key)
    }
}

fn select_image(image: &[u8], mode: ImageMode) -> Value<'_> {
    match mode {
        ImageMode::Off | ImageMode::UpdateLookup => Value::Missing,
        ImageMode::WhenAvailable | ImageMode::Required => find_document(image).replace_missing(Value::Null),
    }
}

/// Returns the name of an image that `options` require and `event` lacks.
pub(super) fn find_missing_image(event: &Event<'_>, options: &StreamOptions<'_>) -> Option<&'static str> {
    match event.kind {
        EventKind::Update if options.full_document == ImageMode::Required && event.get_post_image().is_empty() => {
            Some("post-image")
        }
        EventKind::Update | EventKind::Replace | EventKind::Delete => {
            (options.previous_document == ImageMode::Required && event.previous.is_empty()).then_some("pre-image")
        }
        _ => None,
    }
}
