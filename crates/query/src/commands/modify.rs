//! One update or deletion: an entry of `update` or `delete`, or a `findAndModify`.

use bytes::Bytes;
use hearthdb_document::{Document, Result, Selection, Update, Value};

use super::iter_options;
use crate::change_stream::UpdateKind;
use crate::query::{Query, Source};
use crate::writer::{Bypasses, CollectionWriter};

#[derive(Clone, Copy, Default)]
pub(super) struct Modification<'a> {
    /// Its limit is 1, or 0 to modify all matches.
    pub query: Query<'a>,
    /// `Missing` for a deletion.
    pub update: Value<'a>,
    pub array_filters: Document<'a>,
    pub is_upsert: bool,
    pub bypasses: Bypasses,
}

#[derive(Default)]
pub(super) struct Outcome {
    pub matched_count: usize,
    pub modified_count: usize,
    /// The last matched document.
    pub previous: Option<Bytes>,
    /// The last matched document after the update, or the document that an upsert has inserted.
    pub current: Option<Bytes>,
}

impl Outcome {
    /// Returns `Missing` unless an upsert has inserted a document.
    pub fn get_upserted_id(&self) -> Value<'_> {
        self.current
            .as_ref()
            .filter(|_| self.matched_count == 0)
            .map_or(Value::Missing, |inserted| Document::new(inserted).get("_id"))
    }

    /// Returns the reply's `n`.
    pub fn get_affected_count(&self) -> usize {
        self.matched_count.max(self.current.is_some().into())
    }
}

impl<'a> Modification<'a> {
    #[inline]
    pub fn from_command(command: Document<'a>) -> Result<Self> {
        Ok(Self { query: Query::from_command(command)?, ..Self::default() })
    }

    /// Adds the fields of one entry of `updates` or `deletes` to the options of `command`.
    #[inline]
    pub fn parse_entry(&mut self, command: Document<'_>, entry: Value<'a>, is_update: bool) -> Result<()> {
        let (mut filter, mut limit) = (Value::Missing, Value::Int32(1));
        let entry = entry.require_document(if is_update { "updates" } else { "deletes" })?;
        for (name, value) in entry.iter() {
            match (name, is_update) {
                (b"q", _) => filter = value,
                (b"u", true) => self.update = value,
                (b"limit", false) => {}
                _ if value == Value::Null => {}
                (b"multi", true) => limit = i32::from(!value.require_flag(name)?).into(),
                (_, true) => self.set_update_option(command, name, value)?,
                (_, false) => self.query.set_common_option(command, name, value)?,
            }
        }
        self.query.filter = filter.require_document("q")?;
        let limit = if is_update { limit } else { entry.get("limit") };
        self.query.limit = limit.require_count("limit")?;
        if !matches!(limit.to_exact_integer(), Some(0 | 1)) {
            fail!(FailedToParse, "the limit of a delete must be 0 or 1, but is {limit}");
        }
        self.query.ignores_order = self.query.limit == 0;
        if is_update && self.update.is_missing() {
            self.update.require_document("u")?;
        }
        Ok(())
    }

    fn set_update_option(&mut self, command: Document<'_>, name: &[u8], value: Value<'a>) -> Result<()> {
        match name {
            b"upsert" => self.is_upsert = value.require_flag(name)?,
            b"arrayFilters" => self.array_filters = value.require_array(name)?,
            _ => self.query.set_common_option(command, name, value)?,
        }
        Ok(())
    }

    /// Returns the modification, the projection, and whether to return the new document.
    pub fn parse_find_and_modify(command: Document<'a>) -> Result<(Self, Document<'a>, bool)> {
        let mut modification = Self::from_command(command)?;
        modification.query.limit = 1;
        let (mut projection, mut returns_new, mut is_removal) = (Document::EMPTY, false, false);
        for (name, value) in iter_options(command) {
            match name {
                b"query" => modification.query.filter = value.require_document(name)?,
                b"sort" => modification.query.sort = value.require_document(name)?,
                b"update" => modification.update = value,
                b"remove" => is_removal = value.require_flag(name)?,
                b"new" => returns_new = value.require_flag(name)?,
                b"fields" => projection = value.require_document(name)?,
                b"bypassDocumentValidation" => modification.bypasses.validation = value.require_flag(name)?,
                b"bypassEmptyTsReplacement" => {
                    modification.bypasses.timestamp_replacement = value.require_flag(name)?
                }
                _ => modification.set_update_option(command, name, value)?,
            }
        }
        if is_removal != modification.update.is_missing() {
            fail!(FailedToParse, "findAndModify needs exactly one of 'update' and 'remove: true'");
        }
        if is_removal && (returns_new || modification.is_upsert || !modification.array_filters.is_empty()) {
            fail!(FailedToParse, "findAndModify with 'remove: true' cannot have 'new', 'upsert' or 'arrayFilters'");
        }
        Ok((modification, projection, returns_new))
    }

    /// If it fails, the caller must roll back its writes.
    pub fn run(&self, source: &Source<'_, '_>, selection: &Selection<'_>) -> Result<Outcome> {
        let Source { statement, scope, .. } = source;
        let update =
            (!self.update.is_missing()).then(|| Update::parse(self.update, self.array_filters, scope)).transpose()?;
        if selection.limit > 1 && update.as_ref().is_some_and(Update::is_replacement) {
            fail!(FailedToParse, "multi update is not supported for replacement-style update");
        }
        if self.is_upsert && selection.filter.contains_expression() {
            fail!(QueryFeatureNotAllowed, "$expr is not allowed in the filter of an upsert");
        }
        let mut outcome = Outcome::default();
        if let Some(collection) = source.collection {
            let writer = CollectionWriter { bypasses: self.bypasses, ..CollectionWriter::new(statement, collection) };
            let mut scan = source.start_scan(selection)?;
            // An update can move a document's index entry into the part of the range that is still to be read.
            let primary_prefix = &collection.get_primary_index().prefix;
            scan.plan.has_duplicates |= selection.limit > 1
                && update.is_some()
                && !scan.plan.ranges.iter().all(|range| range.start.starts_with(primary_prefix));
            scan.run(source, selection, usize::MAX, &mut |previous| {
                if let Some(update) = &update {
                    let updated = update.apply(Document::new(&previous), &selection.filter, scope)?;
                    let mut current = Bytes::from(updated.bytes);
                    if update.is_replacement() {
                        current = writer.replace_empty_timestamps(current)?;
                    }
                    if updated.is_always_modified || current != previous {
                        let kind = UpdateKind::from_specification(self.update);
                        writer.replace_document(Document::new(&previous), &current, kind)?;
                        outcome.modified_count += 1;
                    }
                    outcome.current = Some(current);
                } else {
                    writer.delete_document(Document::new(&previous))?;
                }
                outcome.matched_count += 1;
                outcome.previous = Some(previous);
                Ok(true)
            })?;
        }
        if let Some(update) = update.as_ref().filter(|_| self.is_upsert && outcome.matched_count == 0) {
            let document = update.build_upserted_document(&selection.filter, scope)?;
            let timestamp_replacement = self.bypasses.timestamp_replacement || !update.is_replacement();
            let bypasses = Bypasses { timestamp_replacement, ..self.bypasses };
            let insert_document = |writer: &CollectionWriter<'_, '_>| writer.insert_document(Document::new(&document));
            outcome.current = Some(statement.with_writer(self.query.collection_name, bypasses, insert_document)?);
        }
        Ok(outcome)
    }
}
