//! Deletes the documents that TTL indexes have expired.
//!
//! A deletion is an ordinary write in a maintenance step, so expiry has one position in the serial order, conflicts
//! with the transactions that read the document, and is permanent. No result depends on the clock: if it did, two
//! transactions could disagree about a document without any conflict between them.

use hearthdb_document::{Comparison, Document, Result, UNLIMITED_TTL_SECONDS, Value, fail};

use crate::index_entry::get_document_key;
use crate::keyspace::{KeyRange, METADATA_KEY, StepBudget};
use crate::metadata::{Collection, Index};
use crate::planner::build_comparison_range;
use crate::statement::Statement;
use crate::writer::CollectionWriter;

/// When the next document of a database expires, unless a write changes that.
#[derive(Clone, Debug)]
pub struct ExpiryForecast {
    /// Milliseconds since the Unix epoch. `None` if no document will expire.
    pub time_ms: Option<i64>,
    /// The same for only the indexes that a schema version may change, and for only the others.
    pub schema_time_ms: Option<i64>,
    own_time_ms: Option<i64>,
    /// The part of each TTL index up to its oldest date.
    index_ranges: Vec<KeyRange>,
}

impl ExpiryForecast {
    /// That of a database without a TTL index.
    pub const NEVER: Self = Self { time_ms: None, schema_time_ms: None, own_time_ms: None, index_ranges: Vec::new() };

    pub fn has_ttl_index(&self) -> bool {
        !self.index_ranges.is_empty()
    }

    pub fn get_heap_bytes(&self) -> usize {
        self.index_ranges.capacity() * size_of::<KeyRange>()
    }

    pub fn is_due(&self, now_ms: i64) -> bool {
        self.time_ms.is_some_and(|time_ms| time_ms <= now_ms)
    }

    /// Adapts a forecast that was made without a `SchemaContext` to a database that has adopted a schema.
    pub fn assign_all_to_schema(&mut self) {
        (self.schema_time_ms, self.own_time_ms) = (self.time_ms, None);
    }

    /// Returns whether a step at `now_ms` deletes a document, given `SchemaContext::confirmed_time_ms`.
    pub fn has_deletable_document(&self, now_ms: i64, confirmed_time_ms: Option<i64>) -> bool {
        self.own_time_ms.is_some_and(|time_ms| time_ms <= now_ms)
            || self.schema_time_ms.is_some_and(|time_ms| time_ms <= now_ms && Some(time_ms) <= confirmed_time_ms)
    }

    /// Returns whether a commit may change the forecast. `has_write` tells whether it writes a key in `start..end`.
    pub fn is_invalidated(&self, has_write: impl Fn(&[u8], &[u8]) -> bool) -> bool {
        has_write(METADATA_KEY, &[METADATA_KEY[0], 0])
            || self.index_ranges.iter().any(|range| has_write(&range.start, range.end.as_deref().unwrap_or_default()))
    }
}

/// Returns each index of `collections` that expires documents, with its collection and its lifetime in milliseconds.
fn iter_ttl_indexes<'s, 'a>(
    collections: &'s [Collection<'a>],
) -> impl Iterator<Item = (&'s Collection<'a>, &'s Index<'a>, i64)> {
    collections.iter().flat_map(|collection| {
        collection.get_secondary_indexes().iter().filter_map(move |index| {
            let lifetime_ms =
                index.expire_after_ms.filter(|lifetime_ms| *lifetime_ms < UNLIMITED_TTL_SECONDS * 1000)?;
            Some((collection, index, lifetime_ms))
        })
    })
}

/// Returns the entries of a TTL index whose dates are at most `max_date_ms`.
fn build_date_range(index: &Index<'_>, max_date_ms: i64) -> KeyRange {
    build_comparison_range(&index.prefix, (Comparison::LessOrEqual, Value::Date(max_date_ms)), index, 0)
}

impl Statement<'_> {
    /// Records the schema version that a collection's restored TTLs follow. Only a later one shortens them.
    pub fn set_restored_version(&self, collection_id: u16, version: Option<u64>) -> Result<()> {
        if self.borrow_metadata().find_restored_version(collection_id) == version {
            return Ok(());
        }
        self.change_definitions(|definitions| {
            definitions.restored_versions.retain(|(id, _)| *id != collection_id);
            definitions.restored_versions.extend(version.map(|version| (collection_id, version)));
        })
    }

    /// A newer version may also have declared one of the database's own indexes, and lengthened its TTL. Before
    /// the first adoption, only a declared collection shows that the database has a schema.
    fn needs_confirmation(&self, collection: &Collection<'_>, index: &Index<'_>) -> bool {
        index.is_from_schema || collection.record.schema_options.is_some() || self.context.schema.adopted_version > 0
    }

    /// Returns the time by which a document must be due to count as expired.
    pub fn get_expiry_time_ms(&self) -> i64 {
        self.context.now_ms.min(self.context.schema.max_expiry_time_ms.unwrap_or(i64::MAX))
    }

    /// Fails if `collection` has a document that has expired by `disputed_time_ms`, which may or may not be the real time.
    #[cold]
    pub fn reject_disputed_expiry(&self, collection: &Collection<'_>, disputed_time_ms: i64) -> Result<()> {
        for (_, index, lifetime_ms) in iter_ttl_indexes(std::slice::from_ref(collection)) {
            let mut range = build_date_range(index, disputed_time_ms.saturating_sub(lifetime_ms));
            self.keyspace.visit_rows(&mut range, false, 1, |_, _| {
                fail!(
                    OperationFailed,
                    "it is unknown whether documents of collection {:?} have expired, because the clocks of the shard's \
                     voters disagree; correct them, or start the missing voter",
                    collection.record.name
                )
            })?;
        }
        Ok(())
    }

    /// Deletes expired documents, the oldest of each index first, until `budget` is exhausted.
    pub fn delete_expired_documents(&self, budget: &StepBudget) -> Result<()> {
        let metadata = self.get_metadata();
        for (collection, index, lifetime_ms) in iter_ttl_indexes(metadata.get_collections()) {
            let limit_ms = if self.needs_confirmation(collection, index) {
                self.context.schema.confirmed_time_ms
            } else {
                Some(i64::MAX)
            };
            let Some(time_ms) = limit_ms.min(Some(self.get_expiry_time_ms())) else { continue };
            let writer = CollectionWriter { deletion_budget: Some(budget), ..CollectionWriter::new(self, collection) };
            let mut range = build_date_range(index, time_ms.saturating_sub(lifetime_ms));
            let is_reverse = index.pattern.fields[0].is_descending;
            self.keyspace.visit_rows(&mut range, is_reverse, usize::MAX, |_, value| {
                let document_key = get_document_key(&value);
                if budget.is_exhausted() {
                    return Ok(false);
                }
                // A document with several expired dates is already deleted at its second entry.
                if let Some(document) = self.keyspace.get(document_key)? {
                    budget.charge_write(document_key.len());
                    budget.charge_read(document.len());
                    writer.delete_document(Document::new(&document))?;
                }
                Ok(true)
            })?;
        }
        Ok(())
    }

    /// Reads the oldest entry of each TTL index.
    pub fn forecast_expiry(&self) -> Result<ExpiryForecast> {
        let (mut forecast, metadata) = (ExpiryForecast::NEVER, self.borrow_metadata());
        for (collection, index, lifetime_ms) in iter_ttl_indexes(metadata.get_collections()) {
            let is_descending = index.pattern.fields[0].is_descending;
            let mut oldest_date_ms = None;
            self.keyspace.visit_rows(&mut build_date_range(index, i64::MAX), is_descending, 1, |key, _| {
                oldest_date_ms =
                    hearthdb_document::key_encoding::decode_date(&key[index.prefix.len()..], is_descending);
                Ok(false)
            })?;
            let expiry_ms = oldest_date_ms.map(|date_ms| date_ms.saturating_add(lifetime_ms));
            let owner_time_ms = if self.needs_confirmation(collection, index) {
                &mut forecast.schema_time_ms
            } else {
                &mut forecast.own_time_ms
            };
            for time_ms in [&mut forecast.time_ms, owner_time_ms] {
                *time_ms = time_ms.iter().copied().chain(expiry_ms).min();
            }
            forecast.index_ranges.reserve_exact(1);
            forecast.index_ranges.push(build_date_range(index, oldest_date_ms.unwrap_or(i64::MAX)));
        }
        Ok(forecast)
    }
}
