//! The state that all parts of one statement share.

use std::cell::{Cell, Ref, RefCell};
use std::sync::Arc;

use bytes::Bytes;
use hearthdb_document::{Collation, Document, Environment, RegexCache, Result, Scope};
use sha2::{Digest, Sha256};

use crate::index_entry::get_document_key;
use crate::keyspace::{Keyspace, METADATA_KEY};
use crate::metadata::{Definitions, Metadata, MetadataCache};
use crate::statistics::Statistics;
use crate::timestamp::generate_timestamp;
use crate::{Interrupt, KeyValueAccess, Maintenance, StatementContext, StatementOutput};

pub(crate) const UUID_SUBTYPE: u8 = 4;

pub(crate) fn derive_uuid(database_name: &str, collection_name: &str) -> [u8; 16] {
    *Sha256::digest([database_name, collection_name].join(".")).first_chunk().expect("a digest has 32 bytes")
}

/// Parsed metadata and compiled regular expressions, in bounded memory. Keep one per thread.
#[derive(Default)]
pub struct QueryCache {
    metadata: RefCell<MetadataCache>,
    regexes: RefCell<RegexCache>,
}

pub(crate) struct Statement<'a> {
    pub keyspace: &'a Keyspace<'a>,
    pub context: &'a StatementContext<'a>,
    pub environment: &'a Environment<'a>,
    pub statistics_changes: RefCell<Statistics>,
    pub maintenance: Cell<Option<Maintenance>>,
    /// Seeds `$rand` in the command's `let`, which is evaluated again for each entry and for each batch of a cursor.
    pub variable_seed: Cell<u64>,
    cache: &'a QueryCache,
    metadata: RefCell<Arc<Metadata>>,
}

impl Statement<'_> {
    #[inline]
    pub fn run<T>(
        access: &mut dyn KeyValueAccess,
        cache: &QueryCache,
        context: &StatementContext<'_>,
        function: impl FnOnce(&Statement<'_>) -> Result<T>,
    ) -> Result<Result<T>, Interrupt> {
        let keyspace = &Keyspace::new(access);
        let max_memory_bytes = context.limits.max_memory_bytes;
        let timestamp_source = || generate_timestamp(keyspace, context.now_ms);
        let environment =
            &Environment::new(context.now_ms, context.random_seed, max_memory_bytes, &cache.regexes, keyspace)
                .with_timestamp_source(&timestamp_source)
                .with_disputed_time(context.disputed_time_ms.is_some());
        let metadata =
            keyspace.read_metadata(|encoded| cache.metadata.borrow_mut().load_metadata(encoded, environment));
        let result = metadata.and_then(|metadata| {
            function(&Statement {
                keyspace,
                context,
                environment,
                statistics_changes: RefCell::default(),
                maintenance: Cell::new(None),
                variable_seed: Cell::new(!context.random_seed),
                cache,
                metadata: RefCell::new(metadata),
            })
        });
        if keyspace.is_interrupted() { Err(Interrupt) } else { Ok(result) }
    }

    /// Runs a statement that has a reply and may write.
    #[inline]
    pub fn run_with_output(
        access: &mut dyn KeyValueAccess,
        cache: &QueryCache,
        context: &StatementContext<'_>,
        function: impl FnOnce(&Statement<'_>) -> Result<StatementOutput>,
    ) -> Result<StatementOutput, Interrupt> {
        let result = Self::run(access, cache, context, |statement| {
            let mut output = function(statement)?;
            output.reads_clock = statement.environment.take_clock_dependency();
            statement.store_statistics_changes()?;
            let should_continue = statement.has_unfinished_maintenance();
            output.maintenance = statement.maintenance.get().or(should_continue.then_some(Maintenance::Continue));
            Ok(output)
        });
        Ok(result?.unwrap_or_else(|error| StatementOutput::from_error(&error)))
    }

    /// Runs one entry of a write command. If it fails, it leaves no row.
    #[inline]
    pub fn run_atomically<T>(&self, run_entry: impl FnOnce() -> Result<T>) -> Result<T> {
        // A failed entry aborts its whole transaction.
        if self.context.in_transaction {
            return run_entry();
        }
        let (metadata, statistics_changes) = (self.get_metadata(), self.statistics_changes.borrow().clone());
        self.keyspace.set_savepoint();
        run_entry().inspect_err(|_| {
            self.keyspace.roll_back_to_savepoint();
            self.metadata.replace(metadata);
            self.statistics_changes.replace(statistics_changes);
        })
    }

    /// Like `get_metadata`, but cheaper. The definitions cannot change while the result exists.
    #[inline]
    pub fn borrow_metadata(&self) -> Ref<'_, Arc<Metadata>> {
        self.metadata.borrow()
    }

    /// Returns the definitions, including this statement's changes so far.
    #[inline]
    pub fn get_metadata(&self) -> Arc<Metadata> {
        self.metadata.borrow().clone()
    }

    /// Applies `change` to the definitions, and stores them if they differ.
    pub fn change_definitions(&self, change: impl FnOnce(&mut Definitions)) -> Result<()> {
        let current = self.get_metadata();
        self.environment.charge_work(200 + 100 * current.get_records().len())?;
        let mut definitions = current.borrow_owner().clone();
        change(&mut definitions);
        definitions.collections.sort_by(|left, right| left.name.cmp(&right.name));
        if definitions != *current.borrow_owner() {
            let encoded = definitions.encode()?;
            self.metadata.replace(self.cache.metadata.borrow_mut().load_metadata(&encoded, self.environment)?);
            self.keyspace.put(Bytes::from_static(METADATA_KEY), encoded.into())?;
        }
        Ok(())
    }

    #[inline]
    pub fn create_scope<'s>(&'s self, collation: &'s Option<Arc<Collation>>) -> Scope<'s> {
        Scope::new(self.environment, collation.as_deref(), &[])
    }

    pub fn format_namespace(&self, collection_name: &str) -> String {
        [self.context.database_name, collection_name].join(".")
    }

    /// Deriving a collection's UUID from its namespace keeps the stored definitions equal across databases.
    pub fn derive_uuid(&self, collection_name: &str) -> [u8; 16] {
        derive_uuid(self.context.database_name, collection_name)
    }

    pub fn describe_key(&self, key: &[u8]) -> Result<String> {
        let metadata = self.get_metadata();
        let mut collections = metadata.get_collections().iter();
        let Some((collection, index)) =
            collections.find_map(|collection| Some((collection, collection.find_index_of_key(key)?)))
        else {
            return Ok("collection and index definitions".to_owned());
        };
        let mut row = self.keyspace.get(key)?;
        if let (false, Some(value)) = (index.is_primary, &row) {
            row = self.keyspace.get(get_document_key(value))?;
        }
        let name = &collection.record.name;
        Ok(match row {
            Some(document) => format!("collection={name:?} _id={}", Document::new(&document).get("_id")),
            None => format!("collection={name:?} (a deleted entry of index {:?})", index.name),
        })
    }
}
