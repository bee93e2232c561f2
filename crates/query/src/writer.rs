//! Writes documents together with their index entries, and enforces limits, validators and uniqueness.

use bytes::Bytes;
use hearthdb_document::key_encoding::{KeyBuffer, measure_heap_bytes};
use hearthdb_document::path::split_path;
use hearthdb_document::{
    Document, Element, MemoryReservation, Result, Value, copy_or_share, measure_key_comparison, to_text,
};
use smallvec::SmallVec;

use crate::change_stream::UpdateKind;
use crate::index_entry::{encode_value, get_document_key};
use crate::keyspace::{MAX_KEY_BYTES, StepBudget};
use crate::metadata::{Collection, Index, Position};
use crate::statement::Statement;

/// Sorted, distinct index keys.
type Keys = SmallVec<[KeyBuffer; 2]>;

/// The steps of a write that its command skips.
#[derive(Clone, Copy, Default)]
pub(crate) struct Bypasses {
    /// `bypassDocumentValidation`
    pub validation: bool,
    /// `bypassEmptyTsReplacement`
    pub timestamp_replacement: bool,
}

pub(crate) struct CollectionWriter<'s, 'a> {
    pub statement: &'s Statement<'a>,
    pub collection: &'s Collection<'s>,
    pub bypasses: Bypasses,
    /// Is charged for each removed index entry, of which one document can have millions.
    pub deletion_budget: Option<&'s StepBudget>,
}

impl Statement<'_> {
    fn is_indexed(&self, index: &Index<'_>, document: Document<'_>) -> Result<bool> {
        index
            .partial_filter
            .as_ref()
            .map_or(Ok(true), |filter| filter.matches_document(document, &self.create_scope(&index.collation)))
    }
}

impl<'s, 'a> CollectionWriter<'s, 'a> {
    pub fn new(statement: &'s Statement<'a>, collection: &'s Collection<'s>) -> Self {
        Self { statement, collection, bypasses: Bypasses::default(), deletion_budget: None }
    }

    /// Stores `document` with its `_id`, or a generated one, as the first field. Returns the stored document.
    pub fn insert_document(&self, document: Document<'_>) -> Result<Bytes> {
        self.statement.environment.prepare_copy(document.as_bytes().len())?;
        let (mut id, mut has_timestamp) = (None, false);
        for element in document.iter_elements() {
            has_timestamp |= element.bytes[0] == Value::Timestamp(0).get_element_type();
            if element.name == b"_id" && id.replace(element).is_some() {
                fail!(BadValue, "a document cannot have more than one _id field");
            }
        }
        let Statement { environment, context, .. } = self.statement;
        let time_ms = context.first_execution_time_ms.unwrap_or(context.now_ms);
        let id = id
            .map_or_else(|| environment.generate_object_id(time_ms, context.index_in_millisecond), Element::get_value);
        let stored: Bytes = match document.get_first_name() {
            b"_id" => Bytes::copy_from_slice(document.as_bytes()),
            _ => document.copy_with_id(id).into(),
        };
        match id {
            Value::Array(_) | Value::Regex(_) | Value::Undefined => {
                fail!(InvalidIdField, "the '_id' value cannot be of type {}", id.get_type_name())
            }
            _ => {
                check_id_names(id).or_else(|error| hearthdb_document::reject_misencoded_document(id).and(Err(error)))?
            }
        }
        let stored = if has_timestamp { self.replace_empty_timestamps(stored)? } else { stored };
        self.write_document(None, Some(&stored))?;
        self.statement.capture_write(self.collection, None, Some(Document::new(&stored)))?;
        Ok(stored)
    }

    pub fn replace_empty_timestamps(&self, document: Bytes) -> Result<Bytes> {
        match self.bypasses.timestamp_replacement {
            true => Ok(document),
            false => self.statement.replace_empty_timestamps(document),
        }
    }

    /// `document` must have the `_id` of `previous`.
    pub fn replace_document(&self, previous: Document<'_>, document: &Bytes, update: UpdateKind<'_>) -> Result<()> {
        self.write_document(Some(previous), Some(document))?;
        self.statement.capture_update(self.collection, previous, Document::new(document), update)
    }

    /// It can fail between two indexes, and the caller must then roll back its writes.
    pub fn delete_document(&self, previous: Document<'_>) -> Result<()> {
        self.write_document(Some(previous), None)?;
        self.statement.capture_write(self.collection, Some(previous), None)
    }

    fn write_document(&self, previous: Option<Document<'_>>, stored: Option<&Bytes>) -> Result<()> {
        let (keyspace, primary) = (self.statement.keyspace, self.collection.get_primary_index());
        let document = stored.map(|stored| Document::new(stored));
        let id = document.or(previous).unwrap_or_default().get("_id");
        let mut document_key = KeyBuffer::from_slice(&primary.prefix);
        let environment = self.statement.environment;
        let mut append_id = || self.statement.create_scope(&primary.collation).append_key(&mut document_key, id, false);
        if previous.is_some() { environment.encode_stored_keys(append_id) } else { append_id() }?;
        if let Some(document) = document {
            self.check_document(document, previous)?;
            if previous.is_none() {
                self.check_new_key(primary, &document_key, document)?;
            }
        }
        let (mut removed_keys, mut added_entries) = (SmallVec::<[Bytes; 4]>::new(), SmallVec::<[_; 4]>::new());
        let mut memory = environment.create_reservation();
        let document_bytes = document.or(previous).unwrap_or_default().as_bytes().len();
        memory.grow(stored.map_or(0, Bytes::len))?;
        for index in self.collection.iter_written_indexes().skip(1) {
            environment.charge_work(10 + index.pattern.fields.len() * (document_bytes / 32))?;
            if index.build_position.is_some_and(|position| *position <= *document_key)
                || previous
                    .zip(document)
                    .is_some_and(|(previous, document)| has_same_entries((primary, index), previous, document))
            {
                continue;
            }
            let key_memory = &mut environment.create_reservation();
            let previous_keys = self.generate_stored_keys(index, previous, &document_key, key_memory)?;
            let Some(document) = document else {
                // A deletion must need less memory than the insertion did, so it does not collect the keys.
                for key in &previous_keys {
                    if self.owns_entry(index, key, &document_key)? {
                        self.remove_index_entry(Bytes::copy_from_slice(key), &document_key)?;
                    }
                }
                continue;
            };
            // A restore bypasses both, and its backup may have a location that only an earlier release has indexed.
            let keys = match index.geo.is_some() && self.bypasses.validation && self.bypasses.timestamp_replacement {
                true => self.generate_stored_keys(index, Some(document), &document_key, key_memory)?,
                false => self.generate_keys(index, Some(document), &document_key, key_memory)?,
            };
            let header = index.build_entry_header(primary, document);
            let has_new_header = previous.is_some_and(|previous| index.build_entry_header(primary, previous) != header);
            let (mut previous_keys, mut keys) = (&previous_keys[..], &keys[..]);
            // Both lists are sorted, so one pass finds the keys that only one of them has.
            while let Some(lowest_key) = previous_keys.first().into_iter().chain(keys.first()).min() {
                environment.charge_work(measure_key_comparison(lowest_key))?;
                let was_present =
                    previous_keys.first() == Some(lowest_key) && previous_keys.split_off_first().is_some();
                let is_present = keys.first() == Some(lowest_key) && keys.split_off_first().is_some();
                if is_present && !was_present {
                    self.check_new_key(index, lowest_key, document)?;
                }
                if (is_present != was_present || has_new_header)
                    && (!was_present || self.owns_entry(index, lowest_key, &document_key)?)
                {
                    memory.grow(2 * size_of::<Bytes>() + lowest_key.len())?;
                    removed_keys.extend(was_present.then(|| Bytes::copy_from_slice(lowest_key)));
                    added_entries.extend(is_present.then(|| (Bytes::copy_from_slice(lowest_key), header.clone())));
                }
            }
        }
        let document_key = Bytes::copy_from_slice(&document_key);
        removed_keys.into_iter().try_for_each(|key| self.remove_index_entry(key, &document_key))?;
        added_entries.into_iter().try_for_each(|(key, header)| self.add_index_entry(key, &header, &document_key))?;
        for (version, sign) in [(previous, -1), (document, 1)] {
            version.inspect(|version| self.statement.record_row_change(&document_key, version.as_bytes(), sign));
        }
        match stored {
            Some(stored) => keyspace.put(document_key, copy_or_share(stored)),
            None => keyspace.delete(document_key),
        }
    }

    /// An unverified index may lack the entry, and a unique one may hold a duplicate of the document under `key`.
    #[inline]
    fn owns_entry(&self, index: &Index<'_>, key: &[u8], document_key: &[u8]) -> Result<bool> {
        Ok(!index.is_unverified
            || self.statement.keyspace.get(key)?.as_deref().map(get_document_key) == Some(document_key))
    }

    pub fn remove_index_entry(&self, key: Bytes, document_key: &[u8]) -> Result<()> {
        self.deletion_budget.inspect(|budget| budget.charge_write(key.len()));
        self.statement.record_row_change(&key, document_key, -1);
        self.statement.keyspace.delete(key)
    }

    fn add_index_entry(&self, key: Bytes, header: &[u8], document_key: &[u8]) -> Result<()> {
        self.statement.record_row_change(&key, document_key, 1);
        self.statement.keyspace.put_index_entry(key, encode_value(header, document_key))
    }

    fn check_document(&self, document: Document<'_>, previous: Option<Document<'_>>) -> Result<()> {
        let limits = self.statement.context.limits;
        let size_bytes = document.as_bytes().len();
        if size_bytes > limits.max_document_bytes {
            fail!(
                BSONObjectTooLarge,
                "the document has {size_bytes} bytes, which exceeds max_document_bytes={}",
                limits.max_document_bytes
            );
        }
        if document.exceeds_depth(limits.max_document_depth) {
            fail!(Overflow, "the document's nesting exceeds max_document_depth={}", limits.max_document_depth);
        }
        if self.bypasses.validation {
            return Ok(());
        }
        self.collection.validate_document(document, previous, &self.statement.create_scope(&self.collection.collation))
    }

    /// Also records new multikey fields. That only makes plans more cautious, so it is safe if the write then fails.
    fn generate_keys(
        &self,
        index: &Index<'_>,
        document: Option<Document<'_>>,
        document_key: &[u8],
        memory: &mut MemoryReservation<'_>,
    ) -> Result<Keys> {
        let statement = self.statement;
        let mut keys = Keys::new();
        let Some(document) = document else { return Ok(keys) };
        if !statement.is_indexed(index, document)? {
            return Ok(keys);
        }
        let suffix =
            if index.is_unique { &[] } else { &document_key[self.collection.get_primary_index().prefix.len()..] };
        let scope = statement.create_scope(&index.collation);
        let multikey_fields = index.generate_keys(document, &scope, &mut |mut key| {
            key.extend_from_slice(suffix);
            memory.grow(size_of::<KeyBuffer>() + measure_heap_bytes(&key))?;
            keys.push(key);
            Ok(())
        })?;
        if multikey_fields & !index.multikey_fields != 0 {
            self.record_multikey_fields(index, multikey_fields)?;
        }
        if keys.len() > 1 {
            let distinct_count = statement.environment.sort_distinct_keys(&mut keys)?;
            keys.truncate(distinct_count);
        }
        Ok(keys)
    }

    /// Like `generate_keys`, for a document that may have been stored under the rules of an earlier release.
    #[inline]
    fn generate_stored_keys(
        &self,
        index: &Index<'_>,
        document: Option<Document<'_>>,
        document_key: &[u8],
        memory: &mut MemoryReservation<'_>,
    ) -> Result<Keys> {
        let environment = self.statement.environment;
        let generate = || self.generate_keys(index, document, document_key, memory);
        match index.geo {
            Some(_) => environment.parse_stored_definitions(generate),
            None => environment.encode_stored_keys(generate),
        }
    }

    fn record_multikey_fields(&self, index: &Index<'_>, multikey_fields: u32) -> Result<()> {
        // `index` does not show what this statement has already recorded.
        let metadata = self.statement.get_metadata();
        let current = metadata.require_collection(&self.collection.record.name)?.find_index_of_key(&index.prefix);
        if current.is_some_and(|current| multikey_fields & !current.multikey_fields == 0) {
            return Ok(());
        }
        self.statement.change_definitions(|definitions| {
            let unfinished = definitions.progress.index_builds.iter_mut().map(|build| &mut build.index);
            let records = definitions.collections.iter_mut().flat_map(|record| &mut record.indexes).chain(unfinished);
            records.filter(|record| record.id == index.id).for_each(|record| {
                record.multikey_fields = index.merge_multikey_fields(record.multikey_fields, multikey_fields)
            });
        })
    }

    fn check_new_key(&self, index: &Index<'_>, key: &[u8], document: Document<'_>) -> Result<()> {
        let keyspace = self.statement.keyspace;
        if key.len() > MAX_KEY_BYTES {
            fail!(17280, "the key for index {:?} has {} bytes; the limit is {MAX_KEY_BYTES}", index.name, key.len());
        }
        if !index.is_unique || keyspace.get(key)?.is_none() {
            return Ok(());
        }
        let values = index.pattern.find_key_values(
            document,
            &key[index.prefix.len()..],
            &self.statement.create_scope(&index.collation),
        )?;
        let (namespace, values) = (self.statement.format_namespace(&self.collection.record.name), values.as_value());
        let error = build_error!(
            DuplicateKey,
            "E11000 duplicate key error collection: {namespace} index: {} dup key: {values}",
            index.name
        );
        let collation = index.get_collation_specification();
        Err(error.with_fields(
            &build_document! { "keyPattern" => index.key, "keyValue" => values, "collation" => collation },
        ))
    }

    /// Adds the entries that a new or unfinished index lacks, until `budget` is exhausted. After a failure,
    /// `violating_keys` has the keys of the documents that cause it.
    pub fn build_index(
        &self,
        index: &Index<'_>,
        budget: &StepBudget,
        violating_keys: &mut Vec<Bytes>,
    ) -> Result<Position> {
        let start = index.build_position.unwrap_or_default();
        self.statement.keyspace.visit_rows_from(self.collection.record.id, start, budget, |document_key, document| {
            self.index_document(
                index,
                Bytes::copy_from_slice(document_key),
                Document::new(&document),
                budget,
                violating_keys,
            )
        })
    }

    /// Returns whether `index` has every entry of `document`.
    pub fn has_entries(
        &self,
        index: &Index<'_>,
        document_key: &[u8],
        document: Document<'_>,
        budget: &StepBudget,
    ) -> Result<bool> {
        let memory = &mut self.statement.environment.create_reservation();
        for key in self.generate_stored_keys(index, Some(document), document_key, memory)? {
            budget.charge_write(key.len());
            if self.statement.keyspace.get(&key)?.as_deref().map(get_document_key) != Some(document_key) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Adds the entries of `document` that the text index `index` lacks.
    pub fn add_missing_entries(
        &self,
        index: &Index<'_>,
        document_key: &[u8],
        document: Document<'_>,
        budget: &StepBudget,
    ) -> Result<()> {
        let memory = &mut self.statement.environment.create_reservation();
        let header = index.build_entry_header(self.collection.get_primary_index(), document);
        for key in self.generate_stored_keys(index, Some(document), document_key, memory)? {
            budget.charge_write(key.len() + document_key.len());
            if self.statement.keyspace.get(&key)?.is_none() {
                self.add_index_entry(Bytes::copy_from_slice(&key), &header, document_key)?;
            }
        }
        Ok(())
    }

    /// Runs `build_index` for one document.
    pub fn index_document(
        &self,
        index: &Index<'_>,
        document_key: Bytes,
        document: Document<'_>,
        budget: &StepBudget,
        violating_keys: &mut Vec<Bytes>,
    ) -> Result<()> {
        let memory = &mut self.statement.environment.create_reservation();
        let header = index.build_entry_header(self.collection.get_primary_index(), document);
        let result = self.generate_keys(index, Some(document), &document_key, memory).and_then(|keys| {
            keys.iter().try_for_each(|key| {
                if let Err(error) = self.check_new_key(index, key, document) {
                    let value = self.statement.keyspace.get(key)?;
                    violating_keys.extend(value.map(|value| value.slice_ref(get_document_key(&value))));
                    return Err(error);
                }
                budget.charge_write(key.len() + document_key.len());
                self.add_index_entry(Bytes::copy_from_slice(key), &header, &document_key)
            })
        });
        result.inspect_err(|_| violating_keys.push(document_key))
    }
}

fn has_same_entries(
    (primary, index): (&Index<'_>, &Index<'_>),
    previous: Document<'_>,
    document: Document<'_>,
) -> bool {
    let is_unchanged = |path: &[u8]| previous.get(split_path(path).0) == document.get(split_path(path).0);
    index.partial_filter.is_none() && index.has_unchanged_paths(is_unchanged)
        // A replacement can change the type of `_id`, and the order of the fields.
        && index.build_entry_header(primary, previous) == index.build_entry_header(primary, document)
}

/// Rejects an `_id` that a filter would mistake for an operator.
fn check_id_names(id: Value<'_>) -> Result<()> {
    id.as_container().unwrap_or_default().iter().try_for_each(|(name, value)| match name {
        [b'$', ..] if !hearthdb_document::path::is_reference_field(name) => {
            fail!(DollarPrefixedFieldName, "_id cannot contain the $-prefixed field '{}'", to_text(name))
        }
        _ => check_id_names(value),
    })
}
