//! `backup`: selects the databases, and writes them with their schemas, and for `--all` the users, to an archive.

use super::DEFAULT_CONCURRENCY;
use super::archive::ArchiveWriter;
use super::pipes::open_output_stream;
use super::schemas::SchemaReader;
use super::snapshot::{Dump, MAX_LARGE_DATABASE_COUNT, read_database};
use super::users::dump_users;
use crate::input::DatabaseNames;
use crate::output::{create_progress_bar, format_json, print_reply};
use crate::remote::{Connection, MAX_PAGE_SIZE, has_cause, remove_null_fields};
use anyhow::Context;
use bson::{Document, doc};
use futures_util::stream::{self, LocalBoxStream};
use futures_util::{StreamExt, TryStreamExt};
use hearthdb_document::ErrorCode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::pin::pin;
use tokio::sync::{RwLock, Semaphore};

/// How often a database may be replaced during its read, before the backup fails.
const MAX_REPLACEMENT_COUNT: usize = 10;
/// Two connections and a temporary file, and one more for idle connections to other fronts.
const DESCRIPTORS_PER_DATABASE: u64 = 4;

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
    /// Back up the whole cluster: all databases, schemas and users
    #[arg(long, conflicts_with_all = ["names", "file", "region", "prefix"])]
    all: bool,
    /// The backup file, which must not exist, or a pipe, or - for standard output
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

/// Raises the limit on file descriptors, and returns for how many databases it suffices.
fn reserve_descriptors() -> NonZeroUsize {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let limit = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).map_or(current, |()| maximum);
    NonZeroUsize::new((limit.unwrap_or(u64::MAX) / DESCRIPTORS_PER_DATABASE) as usize).unwrap_or(NonZeroUsize::MIN)
}

pub async fn write_backup(connection: &Connection, mut args: BackupArgs) -> anyhow::Result<()> {
    args.concurrency = args.concurrency.min(reserve_descriptors());
    args.prefix.iter().try_for_each(|prefix| args.names.check_argument(prefix))?;
    let describe_error = || format!("cannot write {}", args.output.display());
    let stream = open_output_stream(&args.output).with_context(describe_error)?;
    let is_stream = stream.is_some();
    let archive =
        stream.map_or_else(|| ArchiveWriter::create(&args.output), |stream| Ok(ArchiveWriter::from_stream(stream)?));
    let mut archive = archive.with_context(describe_error)?;
    let mut cluster_counts = Document::new();
    let schemas = SchemaReader::new(connection);
    if args.all {
        cluster_counts
            .insert("schemas", schemas.dump_all_schemas(&mut archive).await.context("cannot back up the schemas")?);
        cluster_counts.insert("users", dump_users(connection, &mut archive).await.context("cannot back up the users")?);
    }
    let (databases, database_count) = select_databases(connection, &args).await?;
    let progress = create_progress_bar(database_count);
    let dumper = Dumper {
        connection,
        schemas: &schemas,
        large_permits: Semaphore::new(MAX_LARGE_DATABASE_COUNT),
        bandwidth_lock: RwLock::new(()),
        skips_dropped_databases: args.uses_listing(),
    };
    let dumps = databases.map_ok(|description| dumper.dump_unless_dropped(description));
    let mut dumps = pin!(dumps.try_buffer_unordered(args.concurrency.get()).try_filter_map(async |dump| Ok(dump)));
    let mut document_count = 0;
    while let Some(dump) = dumps.try_next().await? {
        archive.append_entry(dump.entry).with_context(describe_error)?;
        document_count += dump.document_count;
        progress.inc(1);
    }
    schemas.dump_changed_schemas(&mut archive).await.with_context(describe_error)?;
    let size_bytes = archive.finish_archive().with_context(describe_error)? as i64;
    progress.finish_and_clear();
    if progress.position() == 0 && !args.all {
        eprintln!("warning: no database matches the selection, so the backup is empty");
    }
    let mut summary =
        doc! {"databases": progress.position() as i64, "documents": document_count, "sizeBytes": size_bytes};
    summary.extend(cluster_counts);
    if is_stream {
        // The stream may be standard output.
        eprintln!("{}", format_json(summary));
        return Ok(());
    }
    print_reply(summary, connection.prints_json)
}

/// Returns a document with the `name` of each selected database, and their number if it is known.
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
        let mut description = connection.run_idempotent_command(doc! {"describeDatabase": &name}).await?;
        description.insert("name", name);
        Ok(description)
    });
    Ok((descriptions.buffered(args.concurrency.get()).boxed_local(), Some(name_count)))
}

struct Dumper<'a> {
    connection: &'a Connection,
    schemas: &'a SchemaReader<'a>,
    large_permits: Semaphore,
    bandwidth_lock: RwLock<()>,
    skips_dropped_databases: bool,
}

impl Dumper<'_> {
    /// Returns `None` for a listed database that has been dropped since. If a restore or a create has given its name to
    /// another database, that one is read instead.
    async fn dump_unless_dropped(&self, description: Document) -> anyhow::Result<Option<Dump>> {
        let (name, mut replacement_count) = (description.get_str("name")?.to_owned(), 0);
        loop {
            let error =
                match read_database(self.connection, &name, self.schemas, &self.large_permits, &self.bandwidth_lock)
                    .await
                {
                    Ok(dump) => return Ok(Some(dump)),
                    Err(error) => error,
                };
            let was_dropped = has_cause(&error, &[ErrorCode::NamespaceNotFound]);
            match self.connection.find_database(&name).await {
                Ok(None) if self.skips_dropped_databases => return Ok(None),
                Ok(Some(_)) if was_dropped && replacement_count < MAX_REPLACEMENT_COUNT => replacement_count += 1,
                _ => return Err(error.context(format!("cannot back up database {name:?}"))),
            }
        }
    }
}
