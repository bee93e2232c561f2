//! Reads one database in one read-only transaction, and therefore from one snapshot, while it serves.

use super::archive::{EntryKind, EntryWriter};
use super::schemas::SchemaReader;
use super::{CollectionDefinition, DatabaseHeader};
use crate::remote::{Connection, has_cause, has_error_code};
use anyhow::Context;
use bson::{RawDocument, RawDocumentBuf, rawdoc};
use hearthdb_client::reply::{build_get_more, parse_cursor_batch};
use hearthdb_client::{Error, Session, retry_request};
use hearthdb_document::ErrorCode;
use std::time::{Duration, Instant};
use tokio::sync::{RwLock, Semaphore, SemaphorePermit};

/// A database is large if one of its collections has more documents than this, or all have more than `MAX_SMALL_BYTES`.
const MAX_SMALL_DOCUMENT_COUNT: i32 = 200;
const MAX_SMALL_BYTES: usize = 1 << 20;
/// Each holds a reply of up to 16 MiB and a spooled entry of up to 8 MiB in memory.
pub const MAX_LARGE_DATABASE_COUNT: usize = 32;
/// A transaction that is lost after this long may have expired while its replies shared a slow link with others.
const SLOW_ATTEMPT_DURATION: Duration = Duration::from_secs(5);

pub struct Dump {
    pub entry: EntryWriter,
    pub document_count: i64,
}

/// A large database needs one of `large_permits`. After a slow attempt it holds `bandwidth_lock` exclusively.
pub async fn read_database(
    connection: &Connection,
    name: &str,
    schemas: &SchemaReader<'_>,
    large_permits: &Semaphore,
    bandwidth_lock: &RwLock<()>,
) -> anyhow::Result<Dump> {
    let session = connection.client.start_session();
    let mut reader = SnapshotReader { connection, session, schemas, large_permits, large_permit: None };
    // A move or a failover aborts the transaction, and the next attempt starts a new entry.
    let is_retryable = |error: &anyhow::Error| {
        error.downcast_ref::<Error>().is_some_and(|error| {
            error.is_transient() || error.is_overload() || has_error_code(error, &[ErrorCode::ExceededMemoryLimit])
        })
    };
    let mut is_exclusive = false;
    // A wait may exceed the idle timeout of a transaction, so none is open during it.
    let result = loop {
        let guards = match is_exclusive {
            true => (None, Some(bandwidth_lock.write().await)),
            false => (Some(bandwidth_lock.read().await), None),
        };
        let run_attempt = async || {
            let start_time = Instant::now();
            let result = reader.run_transaction(name).await;
            let is_lost = result.as_ref().is_err_and(|error| has_cause(error, &[ErrorCode::NoSuchTransaction]));
            let is_slow = is_lost && start_time.elapsed() >= SLOW_ATTEMPT_DURATION;
            if is_slow && !std::mem::replace(&mut is_exclusive, true) { Ok(None) } else { result }
        };
        if let Some(result) = retry_request(is_retryable, run_attempt).await.transpose() {
            break result;
        }
        drop(guards);
        reader.session.release_connection();
        if reader.large_permit.is_none() {
            reader.large_permit = Some(large_permits.acquire().await?);
        }
    };
    reader.session.release_connection();
    result
}

struct SnapshotReader<'a> {
    connection: &'a Connection,
    session: Session,
    schemas: &'a SchemaReader<'a>,
    large_permits: &'a Semaphore,
    large_permit: Option<SemaphorePermit<'a>>,
}

impl SnapshotReader<'_> {
    /// Returns `None` if the database is large and no permit is available.
    async fn run_transaction(&mut self, name: &str) -> anyhow::Result<Option<Dump>> {
        self.session.start_transaction();
        let result = self.read_snapshot(name).await;
        match result {
            Ok(Some(_)) => self.session.commit_transaction().await?,
            _ => self.session.abort_transaction().await,
        }
        result
    }

    async fn read_header(&mut self, name: &str) -> anyhow::Result<DatabaseHeader> {
        // Unlike other first statements, this one never creates a missing database.
        let reply = self.session.run_statement(name, &rawdoc! {"getLatestTimestamp": 1}).await?;
        let latest_timestamp = Some(reply.get_timestamp("timestamp")?).filter(|timestamp| timestamp.time > 0);
        // Readers that each held a connection while they waited for a second would deadlock at the front's limit.
        self.session.release_connection();
        // If this describes a later database of the same name, the transaction's next statement fails.
        let description = self.connection.run_idempotent_command(bson::doc! {"describeDatabase": name}).await?;
        let (mut schema, mut own_collections) = (None, Vec::new());
        if let Ok(schema_name) = description.get_str("schema") {
            schema = Some(self.schemas.read_current_schema(schema_name).await?);
            own_collections = read_collection_definitions(&mut self.session, name, true).await?;
        }
        let collections = read_collection_definitions(&mut self.session, name, false).await?;
        let (name, region) = (name.to_owned(), description.get_str("region")?.to_owned());
        Ok(DatabaseHeader { name, region, schema, collections, own_collections, latest_timestamp })
    }

    async fn read_snapshot(&mut self, name: &str) -> anyhow::Result<Option<Dump>> {
        let header = &self.read_header(name).await?;
        let mut dump = Dump { entry: EntryWriter::new(EntryKind::Database, &header.name), document_count: 0 };
        let mut write_record =
            |record: &RawDocument| dump.entry.write_record(record).context("cannot write a temporary file");
        write_record(&bson::serialize_to_raw_document_buf(header)?)?;
        let mut reply_bytes = 0;
        for collection in &header.collections {
            let batch_size = if self.large_permit.is_some() { i32::MAX } else { MAX_SMALL_DOCUMENT_COUNT };
            let mut next_command = (!is_view(&collection.options))
                .then(|| rawdoc! {"find": collection.name.as_str(), "batchSize": batch_size});
            while let Some(command) = next_command {
                let reply = self.session.run_statement(&header.name, &command).await?;
                next_command = build_get_more(&reply)?;
                reply_bytes += reply.as_bytes().len();
                if self.large_permit.is_none() && (next_command.is_some() || reply_bytes > MAX_SMALL_BYTES) {
                    let Ok(permit) = self.large_permits.try_acquire() else { return Ok(None) };
                    self.large_permit = Some(permit);
                }
                let documents = parse_cursor_batch(&reply)?.documents;
                dump.document_count += documents.len() as i64;
                documents.into_iter().try_for_each(&mut write_record)?;
            }
            write_record(&RawDocumentBuf::new())?;
        }
        Ok(Some(dump))
    }
}

/// A view has neither documents nor indexes of its own.
fn is_view(options: &RawDocument) -> bool {
    options.get_str("viewOn").is_ok()
}

async fn read_collection_definitions(
    session: &mut Session,
    database: &str,
    excludes_schema: bool,
) -> anyhow::Result<Vec<CollectionDefinition>> {
    let mut collections = Vec::new();
    let command = rawdoc! {"listCollections": 1, "excludeSchema": excludes_schema};
    for collection in read_cursor(session, database, command).await? {
        let (name, options) = (collection.get_str("name")?.to_owned(), collection.get_document("options")?.to_owned());
        let command =
            rawdoc! {"listIndexes": name.as_str(), "excludeSchema": excludes_schema, "markSchema": excludes_schema};
        let mut indexes = if is_view(&options) { Vec::new() } else { read_cursor(session, database, command).await? };
        indexes.retain(|index| index.get_str("name").ok() != Some("_id_"));
        collections.push(CollectionDefinition { name, options, indexes, expiry_hold_end: None });
    }
    Ok(collections)
}

async fn read_cursor(
    session: &mut Session,
    database: &str,
    command: RawDocumentBuf,
) -> anyhow::Result<Vec<RawDocumentBuf>> {
    let (mut documents, mut next_command) = (Vec::new(), Some(command));
    while let Some(command) = next_command {
        let reply = session.run_statement(database, &command).await?;
        documents.extend(parse_cursor_batch(&reply)?.documents.into_iter().map(RawDocument::to_owned));
        next_command = build_get_more(&reply)?;
    }
    Ok(documents)
}
