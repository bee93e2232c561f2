//! `backup`: reads each database in one read-only transaction, and therefore from one snapshot, while it serves.

use super::archive::{ArchiveWriter, EntryWriter};
use super::{CollectionDefinition, DEFAULT_CONCURRENCY, DatabaseHeader, SchemaDefinition};
use crate::input::DatabaseNames;
use crate::output::{create_progress_bar, print_reply};
use crate::remote::{Connection, MAX_PAGE_SIZE, remove_null_fields};
use anyhow::Context;
use bson::{Document, RawDocument, RawDocumentBuf, doc, rawdoc};
use futures_util::stream::{self, LocalBoxStream};
use futures_util::{StreamExt, TryStreamExt};
use hearthdb_client::reply::parse_cursor_batch;
use hearthdb_client::{CallbackError, Session};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::pin::pin;

#[derive(clap::Args)]
#[command(mut_group("selection", |group| group.args(["region", "prefix", "all"])))]
pub struct BackupArgs {
    #[command(flatten)]
    names: DatabaseNames,
    /// Back up the databases whose home is this region
    #[arg(long, conflicts_with_all = ["names", "file"])]
    region: Option<String>,
    /// Back up the databases whose names start with this text
    #[arg(long, conflicts_with_all = ["names", "file"])]
    prefix: Option<String>,
    /// Back up all databases
    #[arg(long, conflicts_with_all = ["names", "file", "region", "prefix"])]
    all: bool,
    /// The backup file, which must not exist
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// The number of databases to read at a time
    #[arg(long, default_value_t = DEFAULT_CONCURRENCY)]
    concurrency: NonZeroUsize,
}

impl BackupArgs {
    fn uses_listing(&self) -> bool {
        self.all || self.region.is_some() || self.prefix.is_some()
    }
}

pub async fn write_backup(connection: &Connection, args: BackupArgs) -> anyhow::Result<()> {
    let describe_error = || format!("cannot write {}", args.output.display());
    let mut archive = ArchiveWriter::create(&args.output).with_context(describe_error)?;
    let (databases, database_count) = select_databases(connection, &args).await?;
    let progress = create_progress_bar(database_count);
    let dumper = Dumper { connection, schemas: RefCell::default(), skips_dropped_databases: args.uses_listing() };
    let dumps = databases.map_ok(|description| dumper.dump_unless_dropped(description));
    let mut dumps = pin!(dumps.try_buffer_unordered(args.concurrency.get()).try_filter_map(async |dump| Ok(dump)));
    let mut document_count = 0;
    while let Some(dump) = dumps.try_next().await? {
        archive.append_entry(dump.entry).with_context(describe_error)?;
        document_count += dump.document_count;
        progress.inc(1);
    }
    let size_bytes = archive.finish_archive().with_context(describe_error)? as i64;
    progress.finish_and_clear();
    let summary = doc! {"databases": progress.position() as i64, "documents": document_count, "sizeBytes": size_bytes};
    print_reply(summary, connection.prints_json)
}

/// Returns the `name`, `region` and `schema` of each selected database, and their number if it is known.
async fn select_databases<'a>(
    connection: &'a Connection,
    args: &'a BackupArgs,
) -> anyhow::Result<(LocalBoxStream<'a, anyhow::Result<Document>>, Option<u64>)> {
    if args.uses_listing() {
        let command = remove_null_fields(doc! {"listDatabases": 1, "prefix": &args.prefix, "limit": MAX_PAGE_SIZE});
        return Ok((connection.stream_databases(command, args.region.as_deref()).await?.boxed_local(), None));
    }
    let names = args.names.collect_names()?;
    let name_count = names.len() as u64;
    let descriptions = stream::iter(names).map(move |name| async move {
        let mut description = connection.run_admin_command(doc! {"describeDatabase": &name}).await?;
        description.insert("name", name);
        Ok(description)
    });
    Ok((descriptions.buffered(args.concurrency.get()).boxed_local(), Some(name_count)))
}

struct Dump {
    entry: EntryWriter,
    document_count: i64,
}

struct Dumper<'a> {
    connection: &'a Connection,
    schemas: RefCell<BTreeMap<String, SchemaDefinition>>,
    skips_dropped_databases: bool,
}

impl Dumper<'_> {
    /// Returns `None` for a listed database that has been dropped since.
    async fn dump_unless_dropped(&self, description: Document) -> anyhow::Result<Option<Dump>> {
        let name = description.get_str("name")?;
        match self.dump_database(name, &description).await {
            Err(_) if self.skips_dropped_databases && matches!(self.connection.has_database(name).await, Ok(false)) => {
                Ok(None)
            }
            result => result.map(Some).with_context(|| format!("cannot back up database {name:?}")),
        }
    }

    async fn dump_database(&self, name: &str, description: &Document) -> anyhow::Result<Dump> {
        let schema = match description.get_str("schema") {
            Ok(schema_name) => Some(self.get_schema(schema_name).await?),
            Err(_) => None,
        };
        let region = description.get_str("region")?.to_owned();
        let mut header = DatabaseHeader {
            name: name.to_owned(),
            region,
            schema,
            collections: Vec::new(),
            own_collections: Vec::new(),
        };
        // A move or a failover aborts the transaction, and the next attempt starts a new entry.
        let read_attempt = async |session: &mut Session| read_snapshot(session, &mut header).await.map_err(DumpError);
        self.connection.client.start_session().with_transaction(read_attempt).await.map_err(|error| error.0)
    }

    async fn get_schema(&self, name: &str) -> anyhow::Result<SchemaDefinition> {
        if !self.schemas.borrow().contains_key(name) {
            let collections =
                self.connection.find_schema(name).await?.with_context(|| format!("no schema {name:?}"))?;
            self.schemas.borrow_mut().insert(name.to_owned(), SchemaDefinition { name: name.to_owned(), collections });
        }
        Ok(self.schemas.borrow()[name].clone())
    }
}

struct DumpError(anyhow::Error);

impl From<hearthdb_client::Error> for DumpError {
    fn from(error: hearthdb_client::Error) -> Self {
        Self(error.into())
    }
}

impl CallbackError for DumpError {
    fn as_client_error(&self) -> Option<&hearthdb_client::Error> {
        self.0.downcast_ref()
    }
}

async fn read_snapshot(session: &mut Session, header: &mut DatabaseHeader) -> anyhow::Result<Dump> {
    header.collections = read_collection_definitions(session, &header.name, false).await?;
    if header.schema.is_some() {
        header.own_collections = read_collection_definitions(session, &header.name, true).await?;
    }
    let mut dump = Dump { entry: EntryWriter::new(), document_count: 0 };
    dump.entry.write_record(&bson::serialize_to_raw_document_buf(header)?)?;
    for collection in &header.collections {
        let command = rawdoc! {"find": collection.name.as_str(), "batchSize": i32::MAX};
        read_cursor(session, &header.name, command, |document| {
            dump.document_count += 1;
            dump.entry.write_record(document).context("cannot write a temporary file")
        })
        .await?;
        dump.entry.write_record(&RawDocumentBuf::new())?;
    }
    Ok(dump)
}

async fn read_collection_definitions(
    session: &mut Session,
    database: &str,
    excludes_schema: bool,
) -> anyhow::Result<Vec<CollectionDefinition>> {
    let mut collections = Vec::new();
    read_cursor(session, database, rawdoc! {"listCollections": 1, "excludeSchema": excludes_schema}, |collection| {
        let (name, options) = (collection.get_str("name")?.to_owned(), collection.get_document("options")?.to_owned());
        collections.push(CollectionDefinition { name, options, indexes: Vec::new() });
        Ok(())
    })
    .await?;
    for CollectionDefinition { name, indexes, .. } in &mut collections {
        let command = rawdoc! {"listIndexes": name.as_str(), "excludeSchema": excludes_schema};
        read_cursor(session, database, command, |index| {
            indexes.extend((index.get_str("name")? != "_id_").then(|| index.to_owned()));
            Ok(())
        })
        .await?;
    }
    Ok(collections)
}

/// Runs `command` in the session's transaction, and passes every document of its cursor to `handle_document`.
async fn read_cursor(
    session: &mut Session,
    database: &str,
    mut command: RawDocumentBuf,
    mut handle_document: impl FnMut(&RawDocument) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    loop {
        let reply = session.run_statement(database, &command).await?;
        let batch = parse_cursor_batch(&reply)?;
        batch.documents.into_iter().try_for_each(&mut handle_document)?;
        if batch.cursor_id == 0 {
            return Ok(());
        }
        let namespace = reply.get_document("cursor")?.get_str("ns")?;
        let (_, collection) = namespace.split_once('.').context("the cursor's namespace has no collection")?;
        command = rawdoc! {"getMore": batch.cursor_id, "collection": collection};
    }
}
