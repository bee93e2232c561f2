//! `restore`: creates the databases of a backup, with their schemas, validators, indexes and documents.
//!
//! # Invariants
//! - An existing database is replaced only with `--drop`, and an existing schema is never changed.
//! - After a failure no further database is started, those in progress are finished, and the failed one is dropped.

use super::archive::{ArchiveReader, EntryReader};
use super::{CollectionDefinition, DEFAULT_CONCURRENCY, DatabaseHeader, SchemaDefinition};
use crate::output::{create_progress_bar, print_reply};
use crate::remote::{Connection, ignore_error, remove_null_fields};
use anyhow::{Context, ensure};
use bson::{Document, RawArrayBuf, RawDocumentBuf, doc, rawdoc};
use futures_util::{StreamExt, stream};
use hearthdb_client::Session;
use hearthdb_document::ErrorCode;
use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use tokio::sync::Mutex;

/// A larger document is inserted alone. A batch of this size has fewer than `maxWriteBatchSize` documents.
const MAX_INSERT_BATCH_BYTES: usize = 512 << 10;

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// Restore only these databases [default: all]
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// The backup file
    #[arg(long, short, value_name = "FILE")]
    input: PathBuf,
    /// Create the databases in this region [default: the home of each at the time of the backup]
    #[arg(long)]
    region: Option<String>,
    /// Replace databases that already exist
    #[arg(long)]
    drop: bool,
    /// Give each database its validators and indexes directly, instead of through its schema
    #[arg(long)]
    without_schemas: bool,
    /// The number of databases to restore at a time
    #[arg(long, default_value_t = DEFAULT_CONCURRENCY)]
    concurrency: NonZeroUsize,
}

struct Restorer<'a> {
    connection: &'a Connection,
    args: &'a RestoreArgs,
    region_names: Vec<String>,
    /// The selected names that the backup has not contained so far.
    missing_names: RefCell<BTreeSet<String>>,
    /// The schemas that are known to exist.
    schema_names: Mutex<BTreeSet<String>>,
    database_count: Cell<i64>,
    document_count: Cell<i64>,
}

pub async fn restore_backup(connection: &Connection, args: RestoreArgs) -> anyhow::Result<()> {
    let mut archive =
        ArchiveReader::open(&args.input).with_context(|| format!("cannot read {}", args.input.display()))?;
    let progress = create_progress_bar(Some(archive.entry_count));
    let restorer = Restorer {
        connection,
        args: &args,
        region_names: connection.list_region_names().await?,
        missing_names: RefCell::new(args.names.iter().cloned().collect()),
        schema_names: Mutex::default(),
        database_count: Cell::new(0),
        document_count: Cell::new(0),
    };
    let first_error = OnceCell::new();
    let record_error = |error: anyhow::Error| {
        first_error.set(error).unwrap_or_else(|error| progress.suspend(|| eprintln!("error: {error:#}")));
    };
    let entries = std::iter::from_fn(|| match first_error.get() {
        Some(_) => None,
        None => archive.read_entry().map_err(record_error).ok()?,
    });
    let restore_entry =
        async |entry| restorer.restore_entry(entry).await.map_or_else(record_error, |()| progress.inc(1));
    stream::iter(entries).for_each_concurrent(args.concurrency.get(), restore_entry).await;
    progress.finish_and_clear();

    let summary = doc! {"databases": restorer.database_count.get(), "documents": restorer.document_count.get()};
    print_reply(summary, connection.prints_json)?;
    first_error.into_inner().map_or(Ok(()), Err)?;
    let missing_names = restorer.missing_names.into_inner();
    ensure!(missing_names.is_empty(), "the backup does not contain {missing_names:?}");
    Ok(())
}

impl Restorer<'_> {
    async fn restore_entry(&self, mut entry: EntryReader) -> anyhow::Result<()> {
        let mut header: DatabaseHeader = bson::deserialize_from_slice(entry.read_record()?.as_bytes())?;
        if !self.args.names.is_empty() && !self.missing_names.borrow_mut().remove(&header.name) {
            return Ok(());
        }
        header.schema.take_if(|_| self.args.without_schemas);
        let name = &header.name;
        self.create_database(&header).await.with_context(|| format!("cannot create database {name:?}"))?;
        match fill_database(&mut self.connection.client.start_session(), &header, &mut entry).await {
            Ok(document_count) => {
                self.database_count.update(|count| count + 1);
                self.document_count.update(|count| count + document_count);
                Ok(())
            }
            Err(error) => {
                let state = if self.drop_database(name).await.is_ok() { "was dropped again" } else { "is incomplete" };
                Err(error.context(format!("cannot restore database {name:?}, which {state}")))
            }
        }
    }

    async fn create_database(
        &self,
        DatabaseHeader { name, region, schema, .. }: &DatabaseHeader,
    ) -> anyhow::Result<()> {
        let region = self.args.region.as_ref().unwrap_or(region);
        ensure!(self.region_names.contains(region), "the cluster has no region {region:?}; choose one with --region");
        if let Some(schema) = schema {
            self.create_missing_schema(schema).await?;
        }
        if self.connection.has_database(name).await? {
            ensure!(self.args.drop, "it already exists; --drop replaces it");
            self.drop_database(name).await?;
        }
        let command =
            doc! {"createDatabase": name, "region": region, "schema": schema.as_ref().map(|schema| &schema.name)};
        Ok(self.connection.run_admin_command(remove_null_fields(command)).await.map(drop)?)
    }

    async fn drop_database(&self, name: &str) -> hearthdb_client::Result<()> {
        self.connection.run_command(name, &doc! {"dropDatabase": 1}).await.map(drop)
    }

    async fn create_missing_schema(
        &self,
        SchemaDefinition { name, collections }: &SchemaDefinition,
    ) -> anyhow::Result<()> {
        let mut schema_names = self.schema_names.lock().await;
        if !schema_names.contains(name) && self.connection.find_schema(name).await?.is_none() {
            let collections = Document::try_from(collections.clone())?;
            self.connection.run_admin_command(doc! {"applySchema": name, "collections": collections}).await?;
        }
        schema_names.insert(name.clone());
        Ok(())
    }
}

/// Returns the number of inserted documents.
async fn fill_database(session: &mut Session, header: &DatabaseHeader, entry: &mut EntryReader) -> anyhow::Result<i64> {
    let mut document_count = 0;
    for collection in if header.schema.is_some() { &header.own_collections } else { &header.collections } {
        // Indexes come first, because building one later is a single transaction, whose size is limited.
        define_collection(session, &header.name, collection).await?;
        let mut document = entry.read_record()?;
        while !document.is_empty() {
            let mut batch = RawArrayBuf::new();
            while !document.is_empty()
                && (batch.is_empty() || batch.as_bytes().len() + document.as_bytes().len() <= MAX_INSERT_BATCH_BYTES)
            {
                batch.push(std::mem::replace(&mut document, entry.read_record()?));
                document_count += 1;
            }
            // A document may predate its collection's validator.
            let command =
                rawdoc! {"insert": collection.name.as_str(), "documents": batch, "bypassDocumentValidation": true};
            session.run_retryable_write(&header.name, &command).await?;
        }
    }
    Ok(document_count)
}

async fn define_collection(
    session: &mut Session,
    database: &str,
    collection: &CollectionDefinition,
) -> anyhow::Result<()> {
    let name = collection.name.as_str();
    let append_options = |mut command: RawDocumentBuf| {
        collection
            .options
            .iter()
            .try_for_each(|option| option.map(|(field, value)| command.append(field, value)))
            .map(|()| command)
    };
    let result = session.run_command(database, &append_options(rawdoc! {"create": name})?).await;
    if ignore_error(result, ErrorCode::NamespaceExists)?.is_none() && !collection.options.is_empty() {
        // The schema has created the collection. If it also has a validator, that one takes precedence.
        let result = session.run_command(database, &append_options(rawdoc! {"collMod": name})?).await;
        ignore_error(result, ErrorCode::IllegalOperation)?;
    }
    if !collection.indexes.is_empty() {
        let indexes: RawArrayBuf = collection.indexes.iter().collect();
        session.run_command(database, &rawdoc! {"createIndexes": name, "indexes": indexes}).await?;
    }
    Ok(())
}
