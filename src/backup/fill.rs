//! Writes the collections, indexes and documents of one entry into an empty database.

use super::CollectionDefinition;
use super::archive::EntryReader;
use super::definitions::RestoredCollection;
use super::disk_space::CopyScheduler;
use super::insert_window::{InsertPermit, InsertWindow};
use crate::remote::{has_cause, is_retryable_error};
use bson::raw::cstr;
use bson::spec::BinarySubtype;
use bson::{Binary, RawArrayBuf, RawDocument, RawDocumentBuf, Timestamp, rawdoc};
use futures_util::{TryStreamExt, stream};
use hearthdb_client::{Client, Error, Session, retry_request};
use hearthdb_document::ErrorCode;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A larger document is inserted alone. A batch of this size has fewer than `maxWriteBatchSize` documents.
const MAX_BATCH_BYTES: usize = 512 << 10;
const MAX_BATCHES_IN_FLIGHT_PER_DATABASE: usize = 32;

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

async fn restore_collection(
    client: &Client,
    database: &str,
    collection: &RestoredCollection<'_>,
    indexes: &[RawDocumentBuf],
) -> hearthdb_client::Result<()> {
    // Binary values keep the definitions from adding to the command's depth.
    let encode_definition = |bytes: &[u8]| Binary { subtype: BinarySubtype::Generic, bytes: bytes.to_vec() };
    let options = encode_definition(collection.options.as_bytes());
    let indexes = RawArrayBuf::from_iter(indexes.iter().map(|index| encode_definition(index.as_bytes())));
    let mut command = rawdoc! {"restoreCollection": collection.name, "options": options, "indexes": indexes};
    if let Some(version) = collection.schema_version {
        command.append(cstr!("schemaVersion"), version);
    }
    if collection.awaits_schema {
        command.append(cstr!("awaitsSchema"), true);
    }
    run_definition_command(client, database, command).await
}

pub async fn create_collections(
    client: &Client,
    database: &str,
    collections: &[RestoredCollection<'_>],
    includes_indexes: bool,
) -> anyhow::Result<()> {
    for collection in collections {
        let indexes = if includes_indexes { &collection.indexes[..] } else { &[] };
        restore_collection(client, database, collection, indexes).await?;
    }
    Ok(())
}

/// Builds one index at a time.
pub async fn build_indexes(
    client: &Client,
    database: &str,
    collections: &[RestoredCollection<'_>],
) -> anyhow::Result<()> {
    for collection in collections {
        for indexes in collection.indexes.chunks(1) {
            restore_collection(client, database, collection, indexes).await?;
        }
    }
    Ok(())
}

/// Returns once the database has adopted its schema, or has failed to. Any first request waits for that.
pub async fn wait_for_adoption(client: &Client, database: &str) -> hearthdb_client::Result<()> {
    run_definition_command(client, database, rawdoc! {"getLatestTimestamp": 1}).await
}

pub async fn restore_timestamp(client: &Client, database: &str, timestamp: Timestamp) -> hearthdb_client::Result<()> {
    run_definition_command(client, database, rawdoc! {"restoreTimestamp": timestamp}).await
}

/// The number of documents of each collection that has any.
pub type DocumentCounts<'a> = BTreeMap<&'a str, i64>;

fn build_insert(collection_name: &str, documents: RawArrayBuf) -> RawDocumentBuf {
    // A document may predate its collection's validator.
    rawdoc! {
        "insert": collection_name, "documents": documents,
        "bypassDocumentValidation": true, "bypassEmptyTsReplacement": true,
    }
}

/// Returns an insert for each half of the documents in `command`, or `None` if it has only one.
fn split_insert(command: &RawDocument) -> anyhow::Result<Option<[RawDocumentBuf; 2]>> {
    let collection_name = command.get_str("insert")?;
    let documents = command.get_array("documents")?.into_iter().collect::<Result<Vec<_>, _>>()?;
    let halves = <[_; 2]>::from(documents.split_at(documents.len() / 2));
    Ok((documents.len() > 1).then(|| halves.map(|half| build_insert(collection_name, half.iter().copied().collect()))))
}

struct Batch<'a> {
    collection_name: &'a str,
    command: RawDocumentBuf,
    document_count: i64,
    permit: InsertPermit<'a>,
}

struct BatchReader<'a> {
    entry: EntryReader,
    /// Those whose documents have not been read to the end.
    collections: &'a [CollectionDefinition],
    /// The record that did not fit into the previous batch.
    next_record: Option<RawDocumentBuf>,
    window: &'a InsertWindow,
}

impl<'a> BatchReader<'a> {
    async fn read_batch(&mut self) -> anyhow::Result<Option<Batch<'a>>> {
        while let Some(collection) = self.collections.first() {
            // The permit precedes the read, so that a database that waits for one holds no batch in memory.
            let record_bytes = self.next_record.as_ref().map_or(0, |record| record.as_bytes().len());
            let permit_bytes = record_bytes.max(MAX_BATCH_BYTES);
            let mut permit = self.window.acquire_permit(permit_bytes).await;
            let (mut documents, mut document_count, mut batch_bytes) = (RawArrayBuf::new(), 0, 0);
            loop {
                let record = self.next_record.take().map_or_else(|| self.entry.read_record(), Ok)?;
                if record.is_empty() {
                    self.collections = &self.collections[1..];
                    break;
                }
                if batch_bytes + record.as_bytes().len() > permit_bytes {
                    self.next_record = Some(record);
                    break;
                }
                batch_bytes += record.as_bytes().len();
                document_count += 1;
                documents.push(record);
            }
            if document_count > 0 {
                permit.reduce_size(batch_bytes);
                let command = build_insert(&collection.name, documents);
                return Ok(Some(Batch { collection_name: &collection.name, command, document_count, permit }));
            }
        }
        Ok(None)
    }
}

/// Inserts the documents that follow the header in `entry`, and returns their numbers. A batch occupies `region_window`
/// from before its read, and `front_window`, which all regions share, only while it is sent.
pub async fn insert_documents<'a>(
    client: &Client,
    database: &str,
    collections: &'a [CollectionDefinition],
    entry: EntryReader,
    region_window: &'a InsertWindow,
    front_window: &InsertWindow,
    scheduler: &CopyScheduler,
) -> anyhow::Result<DocumentCounts<'a>> {
    let reader = BatchReader { entry, collections, next_record: None, window: region_window };
    let batches = stream::try_unfold(reader, async |mut reader| {
        anyhow::Ok(reader.read_batch().await?.map(|batch| (batch, reader)))
    });
    // Each session leaves an outcome record in the database, so sessions are reused.
    let idle_sessions = RefCell::new(Vec::<Session>::new());
    let insert_batch = async |batch: Batch<'a>| {
        let mut session = idle_sessions.borrow_mut().pop().unwrap_or_else(|| client.start_session());
        let send_batch = async |session: &mut Session, command: &RawDocument| {
            let front_permit = front_window.acquire_permit(command.as_bytes().len()).await;
            let send_time = Instant::now();
            let round_trip = session.run_repeatable_insert(database, command).await.map(|_| send_time.elapsed())?;
            front_permit.record_acknowledgement(round_trip);
            Ok(round_trip)
        };
        let (mut commands, mut round_trip) = (vec![batch.command], Duration::ZERO);
        while let Some(command) = commands.pop() {
            // A rejection for overload says nothing about earlier attempts, so its repetitions keep the `txnNumber`. A
            // leader rejects for a full disk only a number that it has not applied, and then continues to reject that
            // number.
            let write_batch = async || {
                session.start_retryable_write();
                Ok(retry_request(Error::is_overload, async || send_batch(&mut session, &command).await).await?)
            };
            match scheduler.run_insert(write_batch).await {
                Ok(duration) => round_trip = round_trip.max(duration),
                // The command exceeds `max_transaction_write_bytes`, and has written nothing.
                Err(error) if has_cause(&error, &[ErrorCode::TransactionTooLarge]) => {
                    commands.extend(split_insert(&command)?.ok_or(error)?.into_iter().rev());
                }
                Err(error) => return Err(error),
            }
        }
        batch.permit.record_acknowledgement(round_trip);
        session.release_connection();
        idle_sessions.borrow_mut().push(session);
        Ok((batch.collection_name, batch.document_count))
    };
    let counts = batches.map_ok(insert_batch).try_buffer_unordered(MAX_BATCHES_IN_FLIGHT_PER_DATABASE);
    let add_count = async |mut totals: DocumentCounts<'a>, (name, count): (&'a str, i64)| {
        *totals.entry(name).or_default() += count;
        Ok(totals)
    };
    counts.try_fold(DocumentCounts::new(), add_count).await
}
