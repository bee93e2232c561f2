//! `restore --archive`: creates the databases of a region's archive in a cluster. The stores read the data themselves.
//!
//! Each database appears atomically, so a repetition skips those that it has restored and thereby resumes.

use super::existing_database::verify_existing_database;
use super::list_histories;
use super::users::{build_user_record, create_missing_users, has_users, split_user_records};
use crate::config::load_master_key;
use crate::object_storage::ObjectStorage;
use crate::output::print_reply;
use crate::remote::{Connection, has_error_code, is_retryable_error, remove_null_fields};
use anyhow::{Context, ensure};
use bson::spec::BinarySubtype;
use bson::{Binary, DateTime, Document, doc};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use hearthdb_archive::{ArchivedDatabase, ArchivedState, CatalogBackup, RegionReader};
use hearthdb_client::{Error, retry_request};
use hearthdb_document::{ErrorCode, StoredSchema};
use hearthdb_front::build_user_description;
use hearthdb_protocol::archive::{RestorePoint, validate_url};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

/// The partitions of the archive that are listed at a time.
const LISTING_CONCURRENCY: usize = 4;
const USER_BATCH_SIZE: usize = 1000;
const MAX_STALE_NAMES: usize = 20;

#[derive(clap::Args)]
pub struct ArchiveSourceArgs {
    /// Restore the region that --region names from this continuous backup, instead of from a file
    #[arg(
        long,
        value_name = "URL",
        requires_all = ["key_file", "region"],
        conflicts_with_all = ["input", "new_name", "backup_regions", "drop", "without_schemas", "schema"],
    )]
    pub archive: Option<String>,
    /// The master key of the archive
    #[arg(long, value_name = "FILE", requires = "archive")]
    key_file: Option<PathBuf>,
    /// The time to restore, such as 2027-01-31T12:00:00Z [default: the last archived commit of each database]
    #[arg(long, value_name = "TIME", requires = "archive", value_parser = parse_time)]
    at: Option<DateTime>,
    /// The home of the databases of the archive [default: --region]
    #[arg(long, value_name = "REGION", requires = "archive")]
    to_region: Option<String>,
    /// Another region's archive, which tells what has become of the databases that moved there (repeatable)
    #[arg(long, value_name = "REGION=URL", requires = "archive", value_parser = parse_location)]
    other_archive: Vec<(String, String)>,
    /// Do not fail for a database that had moved away or been replaced, and whose later copy no archive has
    #[arg(long, requires = "archive")]
    omit_departed: bool,
    /// Do not fail for a restored database that may have been moved or dropped after its last archived commit
    #[arg(long, requires = "archive")]
    accept_stale: bool,
}

/// Returns the URL and the region.
fn parse_location(text: &str) -> Result<(String, String), String> {
    let (region, url) = text.split_once('=').ok_or("expected REGION=URL")?;
    validate_url(url).map(|()| (url.trim_end_matches('/').to_owned(), region.to_owned()))
}

pub fn parse_time(text: &str) -> Result<DateTime, String> {
    DateTime::parse_rfc3339_str(text)
        .map_err(|_| "expected a time with its zone, such as 2027-01-31T12:00:00Z".to_owned())
}

pub struct RegionRestoreOptions<'a> {
    pub source: &'a ArchiveSourceArgs,
    pub region: &'a str,
    /// `None` selects all.
    pub names: Option<BTreeSet<String>>,
    pub with_users: bool,
    pub accepts_ttl: bool,
    pub concurrency: usize,
}

#[derive(Default, serde::Serialize)]
struct Summary {
    databases: i64,
    /// The databases that the cluster already had, which are unchanged.
    skipped: i64,
    schemas: i64,
    users: i64,
    failed: i64,
}

enum Outcome {
    Restored,
    Skipped,
    Failed(String),
}

impl Summary {
    fn report_failure(&mut self, subject: &str, reason: impl std::fmt::Display) {
        eprintln!("cannot restore {subject}: {reason:#}");
        self.failed += 1;
    }
}

pub async fn run_blocking<T: Send + 'static, E>(
    run: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> anyhow::Result<T>
where
    E: std::error::Error + Send + Sync + 'static,
{
    Ok(tokio::task::spawn_blocking(run).await??)
}

pub async fn restore_region(connection: &Connection, options: RegionRestoreOptions<'_>) -> anyhow::Result<()> {
    let ArchiveSourceArgs {
        archive: Some(url),
        key_file: Some(key_file),
        at,
        to_region,
        other_archive,
        omit_departed,
        accept_stale,
    } = options.source
    else {
        unreachable!("--archive requires --key-file");
    };
    let (master_key, target_region) = (load_master_key(key_file)?, to_region.as_deref().unwrap_or(options.region));
    let region_names = connection.list_region_names().await?;
    ensure!(
        region_names.iter().any(|name| name == target_region),
        "there is no region {target_region:?}; the regions are {}, and --to-region selects one",
        region_names.join(", ")
    );
    // One clock that is behind must not make the archive's times seem to lead. Each restore checks them by a shard's time.
    let now_ms = connection.fetch_front_time().await?.max(DateTime::now()).timestamp_millis();
    let location = (url.clone(), options.region.to_owned());
    let (other_locations, target_nonces) = (other_archive.clone(), fetch_history_nonces(connection).await?);
    let reader = run_blocking(move || {
        let (storage, location) = (ObjectStorage::default(), (location.0.as_str(), location.1.as_str()));
        RegionReader::open(&storage, location, &region_names, &other_locations, master_key, target_nonces, now_ms)
    });
    let (reader, summary) = (Arc::new(reader.await?), RefCell::new(Summary::default()));
    let (catalogs, catalog_errors) = (reader.list_catalogs(), reader.get_catalog_errors());
    catalog_errors.iter().for_each(|error| summary.borrow_mut().report_failure("all schemas and users", error));
    let (created_count, cluster_schemas) = create_missing_schemas(connection, &catalogs).await?;
    summary.borrow_mut().schemas = created_count;

    let key = Binary { subtype: BinarySubtype::Generic, bytes: master_key.0.to_vec() };
    let arguments = doc! {
        "atTime": at,
        "region": target_region,
        "source": {"url": url, "region": options.region, "key": key},
        "acceptTtl": options.accepts_ttl.then_some(true),
    };
    let point = at.map_or(RestorePoint::Latest, |time| RestorePoint::Time(time.timestamp_millis()));
    let listings = stream::iter(0..RegionReader::PARTITION_COUNT).map(|partition| {
        let reader = reader.clone();
        run_blocking(move || reader.list_databases(partition, point))
    });
    let databases = listings
        .buffered(LISTING_CONCURRENCY)
        .map_ok(|databases| stream::iter(databases).map(anyhow::Ok))
        .try_flatten();
    let (missing_names, progress) =
        (RefCell::new(options.names.clone().unwrap_or_default()), indicatif::ProgressBar::no_length());
    let names_by_directory =
        BTreeMap::from_iter(options.names.iter().flatten().map(|name| (reader.build_directory(name), name)));
    // Whether the target recovers from a loss of its own, and not from that of another cluster at the URL.
    let is_target_loss = Cell::new(false);
    // Whether a selected database is in a log of the target, and whether one is in another cluster's.
    let (has_target_database, has_other_database) = (Cell::new(false), Cell::new(false));
    // For each reason, the number of restored databases that may be stale, and some of their names.
    let stale_databases = RefCell::new(BTreeMap::<String, (usize, Vec<String>)>::new());
    // A run that only skips them has changed nothing, so it reports them without failing.
    let has_restored_stale_database = Cell::new(false);
    let restores = databases.try_for_each_concurrent(options.concurrency, async |ArchivedDatabase { name, state }| {
        let name = names_by_directory.get(&name).map_or(name, |name| name.to_string());
        if options.names.is_some() && !missing_names.borrow_mut().remove(&name) {
            return Ok(());
        }
        let result = match state {
            Ok(ArchivedState::Departed { reason, .. }) if options.names.is_some() => Ok(Outcome::Failed(reason)),
            Ok(ArchivedState::Departed { .. }) if *omit_departed => return Ok(()),
            Ok(state) => {
                let schema = find_archived_schema(&reader, &catalogs, &cluster_schemas, &state);
                let (is_target_database, follows_target_loss, stale_reason) = match &state {
                    ArchivedState::Restorable { plan, follows_target_loss, stale_reason, .. } => {
                        let is_target_log = reader.is_target_log(plan.log);
                        if is_target_log { &has_target_database } else { &has_other_database }.set(true);
                        (is_target_log, *follows_target_loss, stale_reason.clone().filter(|_| !accept_stale))
                    }
                    ArchivedState::Departed { .. } => (false, false, None),
                };
                let result =
                    restore_missing_database(connection, &reader, &name, (state, point), &arguments, schema).await;
                if follows_target_loss || (is_target_database && matches!(result, Ok(Outcome::Restored))) {
                    is_target_loss.set(true);
                }
                if let (Some(reason), Ok(Outcome::Restored | Outcome::Skipped)) = (stale_reason, &result) {
                    let mut stale_databases = stale_databases.borrow_mut();
                    let (count, names) = stale_databases.entry(reason).or_default();
                    *count += 1;
                    has_restored_stale_database
                        .set(has_restored_stale_database.get() || matches!(result, Ok(Outcome::Restored)));
                    names.extend((*count <= MAX_STALE_NAMES).then(|| name.clone()));
                }
                result
            }
            Err(error) => Ok(Outcome::Failed(error.to_string())),
        };
        match result.with_context(|| format!("stopped at database {name:?}; repeat the command to resume"))? {
            Outcome::Restored => summary.borrow_mut().databases += 1,
            Outcome::Skipped => summary.borrow_mut().skipped += 1,
            Outcome::Failed(reason) => summary.borrow_mut().report_failure(&format!("database {name:?}"), reason),
        }
        progress.inc(1);
        Ok(())
    });
    restores.await?;
    progress.finish_and_clear();

    let mut summary = summary.into_inner();
    for name in missing_names.into_inner() {
        summary.report_failure(&format!("database {name:?}"), "the archive does not have it at that time");
    }
    if let Some(reason) = reader.explain_omissions(point).filter(|_| options.names.is_none()) {
        summary.report_failure("all databases", reason);
    }
    let catalog = reader.find_target_catalog().filter(|_| is_target_loss.get()).or(catalogs.first().copied());
    // The target may have dropped the users of its predecessor, so only a restore of the predecessor's data creates them.
    let restores_predecessor = has_other_database.get() || (at.is_some() && !has_target_database.get());
    let predecessor_time_ms =
        reader.find_predecessor_time_ms().filter(|_| !is_target_loss.get() && !restores_predecessor);
    if options.with_users {
        let map_region = |region: &str| if region == options.region { target_region } else { region }.to_owned();
        restore_archived_users(connection, &reader, catalog, predecessor_time_ms, map_region, &mut summary).await?;
    }
    print_reply(bson::serialize_to_document(&summary)?, connection.prints_json)?;
    for (reason, (count, names)) in stale_databases.into_inner() {
        eprintln!("{count} databases, including {names:?}, may be stale: {reason}");
    }
    ensure!(summary.failed == 0, "the restore is incomplete");
    ensure!(
        !has_restored_stale_database.get(),
        "the restore has finished, but some databases may be stale; --accept-stale accepts their last archived state"
    );
    Ok(())
}

/// With `predecessor_time_ms`, it creates no user, and only reports that one is missing.
async fn restore_archived_users(
    connection: &Connection,
    reader: &Arc<RegionReader>,
    catalog: Option<&CatalogBackup>,
    predecessor_time_ms: Option<i64>,
    map_region: impl Fn(&str) -> String,
    summary: &mut Summary,
) -> anyhow::Result<()> {
    let (has_missing_database, own_reader, catalog) = (summary.failed > 0, reader.clone(), catalog.cloned());
    let list_pages = move || catalog.map_or(Ok(Vec::new()), |catalog| own_reader.list_user_pages(&catalog));
    let pages = run_blocking(list_pages).await.and_then(|pages| {
        ensure!(!pages.is_empty(), "the newest copy of the catalog in the archive does not have them");
        Ok(pages)
    });
    for page in pages.map_err(|error| summary.report_failure("the users", error)).unwrap_or_default() {
        let reader = reader.clone();
        let users = run_blocking(move || reader.read_users(page)).await;
        let users = users.context("if their cluster still runs and has changed them, repeat the command");
        let users = users.map_err(|error| summary.report_failure("some users", error)).unwrap_or_default();
        for users in users.chunks(USER_BATCH_SIZE) {
            if let Some(time_ms) = predecessor_time_ms {
                if has_users(connection, &Vec::from_iter(users.iter().map(|user| user.name.as_str()))).await? {
                    continue;
                }
                let reason = format!(
                    "they are those of another cluster at this URL, none of whose databases is selected; to create them, \
                     restore that cluster's state with --at {}",
                    DateTime::from_millis(time_ms).try_to_rfc3339_string()?
                );
                summary.report_failure("the users", reason);
                return Ok(());
            }
            let records = users.iter().map(|user| build_user_record(&build_user_description(user, true).try_into()?));
            for records in split_user_records(records.collect::<anyhow::Result<_>>()?)? {
                let imported = create_missing_users(connection, records, &map_region, has_missing_database).await?;
                summary.users += imported.created_count;
                for (name, reason) in imported.failures {
                    summary.report_failure(&format!("user {name:?}"), reason);
                }
            }
        }
    }
    Ok(())
}

/// Returns the nonces that identify the cluster. A front of release 0.4.0 lists none.
async fn fetch_history_nonces(connection: &Connection) -> anyhow::Result<Vec<u64>> {
    let reply = connection.run_idempotent_command(doc! {"listSchemas": 1, "limit": 1, "showHistories": true}).await?;
    Ok(list_histories(&reply).into_iter().map(|nonce| nonce as u64).collect())
}

/// Returns their number, and the cluster's `collections` of each archived schema.
/// An existing schema is never changed, because that would change other databases.
async fn create_missing_schemas(
    connection: &Connection,
    catalogs: &[&CatalogBackup],
) -> anyhow::Result<(i64, BTreeMap<String, Document>)> {
    let (mut created_count, mut cluster_schemas, mut names) = (0, BTreeMap::new(), BTreeSet::new());
    for (name, schema) in catalogs.iter().flat_map(|catalog| &catalog.schemas).filter(|(name, _)| names.insert(name)) {
        let collections = Document::from_reader(StoredSchema::decode_bytes(&schema.collections).collections)?;
        let cluster_collections = match connection.find_schema(name).await? {
            Some(existing) => existing.get_document("collections")?.clone(),
            None => {
                let command =
                    doc! {"applySchema": name, "collections": &collections, "expectedVersion": 0, "isRestored": true};
                connection
                    .run_idempotent_command(command)
                    .await
                    .with_context(|| format!("cannot create schema {name:?}"))?;
                created_count += 1;
                collections.clone()
            }
        };
        if cluster_collections != collections {
            eprintln!("warning: schema {name:?} exists with another definition, which the databases will follow");
        }
        cluster_schemas.insert(name.clone(), cluster_collections);
    }
    Ok((created_count, cluster_schemas))
}

/// Returns the archived definition of the database's schema, if its TTLs may not be those of the cluster's.
fn find_archived_schema(
    reader: &RegionReader,
    catalogs: &[&CatalogBackup],
    cluster_schemas: &BTreeMap<String, Document>,
    state: &ArchivedState,
) -> Option<Binary> {
    let ArchivedState::Restorable { plan, .. } = state else { return None };
    let (name, cluster_collections) = cluster_schemas.get_key_value(plan.schema.as_ref()?)?;
    let find_definition = |catalog: &CatalogBackup| {
        catalog.schemas.iter().find(|(other, _)| other == name).map(|(_, schema)| schema.collections.clone())
    };
    let may_differ = |definition: &Bytes| {
        let stored = StoredSchema::decode_bytes(definition);
        Document::from_reader(stored.collections).ok().as_ref() != Some(cluster_collections)
            || stored.iter_retired_ttls().next().is_some()
    };
    let definition = match reader.find_writer_catalog(plan.log).and_then(find_definition) {
        Some(definition) => Some(definition).filter(may_differ),
        // Any copy may be that of the log's writer.
        None => catalogs.iter().copied().filter_map(find_definition).find(may_differ),
    };
    Some(Binary { subtype: BinarySubtype::Generic, bytes: definition?.to_vec() })
}

fn is_transient_error(error: &Error) -> bool {
    is_retryable_error(error) || has_error_code(error, &[ErrorCode::HostUnreachable])
}

/// An error would affect all databases.
async fn restore_missing_database(
    connection: &Connection,
    reader: &Arc<RegionReader>,
    name: &str,
    (state, point): (ArchivedState, RestorePoint),
    arguments: &Document,
    archived_schema: Option<Binary>,
) -> Result<Outcome, Error> {
    let mut description = connection.find_database(name).await?;
    if let (None, ArchivedState::Restorable { other_archives, .. }) = (&description, &state) {
        let mut command = doc! {"restoreDatabase": name};
        command.extend(remove_null_fields(arguments.clone()));
        let source = command.get_document_mut("source").expect("the arguments have a source");
        if let Some(definition) = archived_schema {
            source.insert("schema", definition);
        }
        if !other_archives.is_empty() {
            let locations = other_archives.iter().map(|archive| doc! {"url": &archive.url, "region": &archive.region});
            source.insert("otherArchives", Vec::from_iter(locations));
        }
        match retry_request(is_transient_error, async || connection.run_admin_command(command.clone()).await).await {
            Ok(_) => return Ok(Outcome::Restored),
            // An attempt whose reply was lost, or another run of this command, may have restored it.
            Err(error) if has_error_code(&error, &[ErrorCode::NamespaceExists, ErrorCode::WriteConflict]) => {
                description = connection.find_database(name).await?;
            }
            Err(error) if is_transient_error(&error) || has_error_code(&error, &[ErrorCode::Unauthorized]) => {
                return Err(error);
            }
            Err(error) => return Ok(Outcome::Failed(error.to_string())),
        }
    }
    let result = verify_existing_database(connection, reader, name, description, (state, point)).await;
    Ok(result.map_or_else(|error| Outcome::Failed(format!("{error:#}")), |()| Outcome::Skipped))
}
