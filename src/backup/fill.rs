//! Writes the collections, indexes and documents of one entry into an empty database.

use super::CollectionDefinition;
use super::archive::EntryReader;
use crate::remote::{ignore_error, is_retryable_error};
use bson::{RawArrayBuf, RawDocument, RawDocumentBuf, raw::cstr, rawdoc};
use futures_util::{TryStreamExt, stream};
use hearthdb_client::{Client, Error, Session, retry_request};
use hearthdb_document::ErrorCode;
use std::cell::RefCell;
use tokio::sync::{Semaphore, SemaphorePermit};

/// A larger document is inserted alone. A batch of this size has fewer than `maxWriteBatchSize` documents.
const MAX_BATCH_BYTES: usize = 512 << 10;
const MAX_BATCHES_IN_FLIGHT_PER_DATABASE: usize = 32;
/// For all databases together. At a round trip of 150 ms, this allows 200 MB/s.
pub const MAX_BYTES_IN_FLIGHT: usize = 32 << 20;

async fn run_definition_command(
    client: &Client,
    database: &str,
    command: RawDocumentBuf,
) -> hearthdb_client::Result<()> {
    let mut session = client.start_session();
    let result = retry_request(is_retryable_error, async || session.run_command(database, &command).await).await;
    session.release_connection();
    result.map(drop)
}

/// Skips the collections that `create_indexes` creates in the same form.
pub async fn create_collections(
    client: &Client,
    database: &str,
    collections: &[CollectionDefinition],
) -> anyhow::Result<()> {
    for CollectionDefinition { name, options, indexes } in collections {
        if !options.is_empty() || indexes.is_empty() {
            let mut command = rawdoc! {"create": name.as_str()};
            options.iter().try_for_each(|option| option.map(|(field, value)| command.append(field, value)))?;
            // Only an attempt whose reply was lost can have created the collection.
            ignore_error(run_definition_command(client, database, command).await, ErrorCode::NamespaceExists)?;
        }
    }
    Ok(())
}

pub async fn create_indexes(
    client: &Client,
    database: &str,
    collections: &[CollectionDefinition],
    max_indexes_per_command: usize,
) -> anyhow::Result<()> {
    for CollectionDefinition { name, options, indexes } in collections {
        for indexes in indexes.chunks(max_indexes_per_command) {
            let indexes = RawArrayBuf::from_iter(indexes.iter().map(|index| add_missing_collation(index, options)));
            run_definition_command(client, database, rawdoc! {"createIndexes": name.as_str(), "indexes": indexes})
                .await?;
        }
    }
    Ok(())
}

/// `listIndexes` omits the simple collation, whereas `createIndexes` would give an index without one the collection's.
fn add_missing_collation(index: &RawDocument, collection_options: &RawDocument) -> RawDocumentBuf {
    let mut index = index.to_owned();
    if collection_options.get_document("collation").is_ok() && index.get_document("collation").is_err() {
        index.append(cstr!("collation"), rawdoc! {"locale": "simple"});
    }
    index
}

struct Batch<'a> {
    command: RawDocumentBuf,
    document_count: i64,
    _permit: SemaphorePermit<'a>,
}

struct BatchReader<'a> {
    entry: EntryReader,
    /// Those whose documents have not been read to the end.
    collections: &'a [CollectionDefinition],
    /// The record that did not fit into the previous batch.
    next_record: Option<RawDocumentBuf>,
    byte_permits: &'a Semaphore,
}

impl<'a> BatchReader<'a> {
    async fn read_batch(&mut self) -> anyhow::Result<Option<Batch<'a>>> {
        while let Some(collection) = self.collections.first() {
            // The permit precedes the read, so that a database that waits for one holds no batch in memory.
            let record_bytes = self.next_record.as_ref().map_or(0, |record| record.as_bytes().len());
            let permit_bytes = record_bytes.clamp(MAX_BATCH_BYTES, MAX_BYTES_IN_FLIGHT);
            let mut permit = self.byte_permits.acquire_many(permit_bytes as u32).await?;
            let (mut documents, mut document_count, mut batch_bytes) = (RawArrayBuf::new(), 0, 0);
            loop {
                let record = self.next_record.take().map_or_else(|| self.entry.read_record(), Ok)?;
                if record.is_empty() {
                    self.collections = &self.collections[1..];
                    break;
                }
                if batch_bytes + record.as_bytes().len().min(MAX_BYTES_IN_FLIGHT) > permit_bytes {
                    self.next_record = Some(record);
                    break;
                }
                batch_bytes += record.as_bytes().len();
                document_count += 1;
                documents.push(record);
            }
            if document_count > 0 {
                drop(permit.split(permit_bytes.saturating_sub(batch_bytes)));
                // A document may predate its collection's validator.
                let command = rawdoc! {
                    "insert": collection.name.as_str(), "documents": documents,
                    "bypassDocumentValidation": true, "bypassEmptyTsReplacement": true,
                };
                return Ok(Some(Batch { command, document_count, _permit: permit }));
            }
        }
        Ok(None)
    }
}

/// Inserts the documents that follow the header in `entry`, and returns their number. `byte_permits` has
/// `MAX_BYTES_IN_FLIGHT` permits.
pub async fn insert_documents(
    client: &Client,
    database: &str,
    collections: &[CollectionDefinition],
    entry: EntryReader,
    byte_permits: &Semaphore,
) -> anyhow::Result<i64> {
    let reader = BatchReader { entry, collections, next_record: None, byte_permits };
    let batches = stream::try_unfold(reader, async |mut reader| {
        anyhow::Ok(reader.read_batch().await?.map(|batch| (batch, reader)))
    });
    // Each session leaves an outcome record in the database, so sessions are reused.
    let idle_sessions = RefCell::new(Vec::<Session>::new());
    let insert_batch = async |batch: Batch| {
        let mut session = idle_sessions.borrow_mut().pop().unwrap_or_else(|| client.start_session());
        let write = async || session.run_retryable_write(database, &batch.command).await;
        retry_request(Error::is_overload, write).await?;
        session.release_connection();
        idle_sessions.borrow_mut().push(session);
        Ok(batch.document_count)
    };
    let counts = batches.map_ok(insert_batch).try_buffer_unordered(MAX_BATCHES_IN_FLIGHT_PER_DATABASE);
    counts.try_fold(0, async |total, count| Ok(total + count)).await
}
