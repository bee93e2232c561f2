//! `restore`: creates the databases, schemas and users of a backup.
//!
//! # Invariants
//! - A database appears, or replaces the live one, in one step and complete. A failure leaves the live one unchanged.
//! - An existing database is replaced only with `--drop`. An existing schema or user is never changed.
//! - No database loses a document, an index or a validator to a schema version that may be older than its snapshot.
//! - Only an option removes a database's schema, chooses among regions for a name that does not exist, or creates users.
//! - A failed entry is reported and does not stop the others, unless the connection or the login has failed.

use super::archive::{ArchiveReader, Corruption, Entry, EntryKind, EntryReader, Label};
use super::definitions::{
    RetiredTtl, SchemaMismatch, attach_schema, convert_suspended_ttls, detach_schema, find_schema_mismatch,
    find_shorter_ttl, list_restored_collections,
};
use super::disk_space::{CopyScheduler, is_full_disk_error};
use super::fill::{
    DocumentCounts, build_indexes, create_collections, insert_documents, restore_timestamp, wait_for_adoption,
};
use super::insert_window::InsertWindow;
use super::region_restore::{RegionRestoreOptions, restore_region};
use super::schemas::read_newest_schemas;
use super::staging::{MissingRegionError, NameExistsError, StagedDatabase, StagingOptions};
use super::users::restore_users;
use super::{DEFAULT_CONCURRENCY, DatabaseHeader, SchemaDefinition, list_histories};
use crate::input::DatabaseNames;
use crate::output::{create_progress_bar, list_documents, print_failure, print_reply};
use crate::remote::{Connection, has_cause, ignore_error};
use anyhow::{Context, bail, ensure};
use bson::{Document, RawDocumentBuf, doc};
use futures_util::{StreamExt, stream};
use hearthdb_client::Error;
use hearthdb_document::{ErrorCode, UNLIMITED_TTL_SECONDS};
use indicatif::ProgressBar;
use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::rc::Rc;
use tokio::sync::Mutex;

/// A switch fails if the live database was created, dropped or moved during the copy, and the copy starts again.
const MAX_CONFLICT_COUNT: usize = 2;
/// The checksum of a larger entry is verified on another thread, so that the other databases keep their leases.
const MAX_INLINE_CHECKSUM_BYTES: u64 = 1 << 20;
/// The errors of an insert whose document has more index entries than one statement may add.
const DOCUMENT_SIZE_ERRORS: [ErrorCode; 2] = [ErrorCode::ExceededMemoryLimit, ErrorCode::TransactionTooLarge];

/// Returns whether an index of the schema may have caused the `error` of an insert. The database had then not adopted it.
fn may_violate_index(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Server(error)) if error.is_write_error)
        || has_cause(error, &[ErrorCode::OutOfDiskSpace])
}

/// The order in which a copy is filled. A restore tries each one that applies, from the first.
#[derive(Clone, Copy, PartialEq)]
enum FillOrder {
    /// The definitions of the backup, then the schema, then the documents.
    SchemaFirst,
    /// All indexes of the backup, then the documents. The schema follows last.
    IndexesFirst,
    /// As `IndexesFirst`, but each index is built separately after the documents, which is slower. The indexes
    /// may then exceed the size limit, as those of a schema may.
    IndexesLast,
}

/// Why a copy is abandoned, and filled again in another way.
#[derive(Debug, thiserror::Error)]
enum FillError {
    #[error("{0}")]
    AdoptionFailed(String),
    #[error("the schema adds or shortens a TTL, which could delete the documents that prevent its adoption")]
    NewExpiry,
}

/// Why a database is not restored until the operator has chosen an option.
#[derive(Debug, thiserror::Error)]
enum MissingChoice {
    #[error(
        "it does not exist, and may have moved since its backup in {0:?}; choose its home with --region, or use the \
         homes in the backup with --backup-regions"
    )]
    Region(String),
    #[error("the cluster has no region {0:?}; choose one with --region")]
    UnknownRegion(String),
    #[error(
        "schema {0:?} has a TTL index that the backup lacks, which can delete restored documents; allow that with \
         --accept-ttl, or restore without the schema with --without-schemas"
    )]
    Ttl(String),
    #[error(
        "schema {0:?} may be older than the database, and lacks one of its indexes or validators; apply the schema's \
         newest definition first, or restore without the schema with --without-schemas"
    )]
    Definitions(String),
    #[error(
        "{index} has a shorter TTL than schema {schema:?}, so the backup can lack documents that the schema keeps; to \
         get those of a dump, repeat mongorestore with --drop --noIndexRestore and create the dump's other indexes; \
         in any case, continue with --accept-ttl"
    )]
    ShorterTtl { index: String, schema: String },
    #[error("the live database has schema {0:?}, and the backup has none; pass --schema {0}, or --without-schemas")]
    Schema(String),
}

/// A schema of the cluster.
struct TargetSchema {
    collections: RawDocumentBuf,
    /// The version that it has in the backup if this restore has created it, and otherwise the one in the cluster.
    version: Option<i64>,
    is_created: bool,
    /// A copy with one of these comes from this cluster, so that its version is comparable.
    histories: Vec<i64>,
    retired_ttls: Vec<RetiredTtl>,
}

impl TargetSchema {
    fn from_listing(listing: &Document) -> anyhow::Result<Self> {
        let SchemaDefinition { collections, version, .. } = SchemaDefinition::from_listing(listing)?;
        let retired_ttls = list_documents(listing, "retiredTtls")
            .map(|ttl| Ok(bson::deserialize_from_slice(&ttl.to_vec()?)?))
            .collect::<anyhow::Result<_>>()?;
        Ok(Self { collections, version, is_created: false, histories: list_histories(listing), retired_ttls })
    }

    /// Returns whether this cluster has assigned the version of `copy`.
    fn has_history_of(&self, copy: &SchemaDefinition) -> bool {
        copy.history.is_some_and(|history| self.histories.contains(&history))
    }

    /// Returns the retired TTLs that are known to precede the version of `copy`, and the others.
    fn partition_retired_ttls(&self, copy: &SchemaDefinition) -> (Vec<&RetiredTtl>, Vec<&RetiredTtl>) {
        let applied_version = copy.version.filter(|_| self.has_history_of(copy));
        self.retired_ttls.iter().partition(|ttl| Some(ttl.version) <= applied_version)
    }

    /// Returns whether this definition is known to be at least as new as the one that a database had, given the copy in
    /// its entry. A copy without a version may be older than its database, and does not identify its cluster.
    fn is_current_for(&self, copy: &SchemaDefinition) -> bool {
        let is_comparable = self.is_created || self.has_history_of(copy);
        copy.version.is_some()
            && (self.collections == copy.collections || (is_comparable && self.version > copy.version))
    }

    /// Returns whether this definition has a TTL that the database lacks.
    fn adds_ttl(&self, header: &DatabaseHeader) -> bool {
        find_schema_mismatch(header, &self.collections, |_| false) == Some(SchemaMismatch::Documents)
    }

    /// Returns what the database must not lose to this definition. A database follows the indexes and validators of an
    /// existing schema that differs from the backup, and its empty collections follow any existing schema's TTLs.
    fn find_mismatch(
        &self,
        header: &DatabaseHeader,
        document_counts: &DocumentCounts<'_>,
        args: &RestoreArgs,
    ) -> Option<SchemaMismatch> {
        let copy = header.schema.as_ref().filter(|copy| !self.is_current_for(copy))?;
        let is_from_backup = args.schema.is_none() && (self.is_created || self.collections == copy.collections);
        let may_gain_ttl = |name: &str| args.accept_ttl || (!self.is_created && !document_counts.contains_key(name));
        find_schema_mismatch(header, &self.collections, may_gain_ttl)
            .filter(|mismatch| is_from_backup || *mismatch == SchemaMismatch::Documents)
    }
}

#[derive(clap::Args)]
#[command(mut_group("selection", |group| group.required(false)))]
pub struct RestoreArgs {
    #[command(flatten)]
    names: DatabaseNames,
    /// The backup file, a pipe, or - for standard input. Without names, all its databases and schemas are restored
    #[arg(long, short, value_name = "FILE", required_unless_present = "archive")]
    input: Option<PathBuf>,
    #[command(flatten)]
    source: super::region_restore::ArchiveSourceArgs,
    /// Restore one database under this name, beside the live one
    #[arg(long = "as", value_name = "NAME")]
    new_name: Option<String>,
    /// Create the databases in this region [default: the current home]
    #[arg(long)]
    region: Option<String>,
    /// Create each database that does not exist in the region that it had at the time of the backup
    #[arg(long, conflicts_with = "region")]
    backup_regions: bool,
    /// Replace databases that already exist
    #[arg(long)]
    drop: bool,
    /// Create no schema, and give each database its validators and indexes directly
    #[arg(long)]
    without_schemas: bool,
    /// Give the databases this existing schema, instead of the one that they had
    #[arg(long, conflicts_with = "without_schemas")]
    schema: Option<String>,
    /// Let a TTL index that only the schema has delete restored documents, and let --schema replace a shorter one
    #[arg(long, conflicts_with = "without_schemas")]
    accept_ttl: bool,
    /// Also create the missing users, even those that were dropped on purpose after the backup
    #[arg(long)]
    with_users: bool,
    /// The number of databases to restore at a time
    #[arg(long, default_value_t = DEFAULT_CONCURRENCY)]
    concurrency: NonZeroUsize,
}

impl RestoreArgs {
    fn get_input_path(&self) -> &std::path::Path {
        self.input.as_deref().expect("only --archive replaces --input")
    }
}

#[derive(Default, serde::Serialize)]
struct Summary {
    databases: i64,
    documents: i64,
    schemas: i64,
    users: i64,
    failed: i64,
}

/// The limits of one target region, so that its link and its disks do not affect the copies into other regions.
struct RegionLimits {
    insert_window: InsertWindow,
    copy_scheduler: CopyScheduler,
}

#[derive(Clone, Copy)]
enum CopyAttempt<'a> {
    /// Receives the limits of the region in which the catalog has staged the copy.
    First(&'a Cell<Option<Rc<RegionLimits>>>),
    /// Runs while its region admits no other copy.
    Repetition,
}

struct Restorer<'a> {
    connection: &'a Connection,
    args: &'a RestoreArgs,
    region_names: Vec<String>,
    /// The schemas that are known to exist.
    schemas: Mutex<BTreeMap<String, Rc<TargetSchema>>>,
    newest_backup_schemas: tokio::sync::OnceCell<BTreeMap<String, SchemaDefinition>>,
    front_window: InsertWindow,
    region_limits: RefCell<BTreeMap<String, Rc<RegionLimits>>>,
    progress: ProgressBar,
    summary: RefCell<Summary>,
    /// A database has failed, and its name may be free.
    has_missing_database: Cell<bool>,
    /// A database has failed with a `MissingChoice`, so the operator will repeat the restore.
    has_missing_choice: Cell<bool>,
    has_omitted_users: Cell<bool>,
    /// An error with which every later entry would fail too.
    fatal_error: OnceCell<anyhow::Error>,
}

pub async fn restore_backup(connection: &Connection, mut args: RestoreArgs) -> anyhow::Result<()> {
    let spooled_input = args.input.as_mut().map(super::pipes::spool_input_stream).transpose();
    let _spooled_input = spooled_input.context("cannot read the input")?;
    let selected_names = select_names(&args)?;
    ensure!(
        !args.with_users || selected_names.is_none(),
        "--with-users restores a whole backup; omit the names and --as"
    );
    if let (Some(_), Some(region)) = (&args.source.archive, &args.region) {
        let (source, with_users, concurrency) = (&args.source, args.with_users, args.concurrency.get());
        let accepts_ttl = args.accept_ttl;
        let options =
            RegionRestoreOptions { source, region, names: selected_names, with_users, accepts_ttl, concurrency };
        return restore_region(connection, options).await;
    }
    let archive = open_archive(&args)?;
    let region_names = connection.list_region_names().await?;
    if let Some(region) = &args.region {
        ensure!(
            region_names.contains(region),
            "there is no region {region:?}; the regions are {}",
            region_names.join(", ")
        );
    }
    let restorer = Restorer {
        connection,
        args: &args,
        region_names,
        schemas: Mutex::default(),
        newest_backup_schemas: tokio::sync::OnceCell::new(),
        front_window: InsertWindow::new(),
        region_limits: RefCell::default(),
        progress: create_progress_bar(selected_names.as_ref().map(|names| names.len() as u64).or(archive.entry_count)),
        summary: RefCell::default(),
        has_missing_database: Cell::new(false),
        has_missing_choice: Cell::new(false),
        has_omitted_users: Cell::new(false),
        fatal_error: OnceCell::new(),
    };
    if let Some(name) = &args.schema {
        let schema = restorer.find_schema(name).await?;
        schema.with_context(|| format!("there is no schema {name:?}; create it with apply-schema"))?;
    }
    let entries = match selected_names {
        Some(names) => Box::new(select_entries(archive, names)),
        None => archive.entries,
    };
    // A schema's first entry is older than the copies in the databases' entries, so those create it.
    // A user with `autoCreateRegion` would take the names of the databases that are not restored yet.
    let mut deferred_entries = Vec::new();
    let other_entries = entries.filter_map(|entry| match entry {
        Ok(entry) if matches!(entry.label.kind, EntryKind::Schema | EntryKind::Users) => {
            deferred_entries.push(Ok(entry));
            None
        }
        entry => Some(entry),
    });
    restorer.restore_entries(other_entries).await;
    restorer.restore_entries(deferred_entries.into_iter()).await;
    restorer.progress.finish_and_clear();
    if restorer.has_omitted_users.get() {
        let reason = if args.with_users { "until the failures above are resolved" } else { "without --with-users" };
        restorer.print_warning(format_args!("the users of the backup are not restored {reason}"));
    }

    let summary = restorer.summary.into_inner();
    print_reply(bson::serialize_to_document(&summary)?, connection.prints_json)?;
    if let Some(error) = restorer.fatal_error.into_inner() {
        return Err(error.context("the restore stopped before the end of the backup"));
    }
    ensure!(summary.failed == 0, "the restore is incomplete: {} failed, as listed above", summary.failed);
    Ok(())
}

fn open_archive(args: &RestoreArgs) -> anyhow::Result<ArchiveReader> {
    let input = args.get_input_path();
    ArchiveReader::open(input).with_context(|| format!("cannot read {}", input.display()))
}

/// Returns `None` for the whole backup.
fn select_names(args: &RestoreArgs) -> anyhow::Result<Option<BTreeSet<String>>> {
    args.new_name.iter().try_for_each(|name| args.names.check_argument(name))?;
    let names = match (args.names.is_empty(), &args.new_name) {
        (true, None) => return Ok(None),
        (true, Some(_)) => {
            let entries = open_archive(args)?.entries;
            let databases =
                entries.filter(|entry| !entry.as_ref().is_ok_and(|entry| entry.label.kind != EntryKind::Database));
            databases.take(2).map(|entry| entry.map(|entry| entry.label.name)).collect::<Result<_, _>>()?
        }
        (false, _) => args.names.collect_names()?,
    };
    ensure!(args.new_name.is_none() || names.len() == 1, "--as needs the name of exactly one database of the backup");
    Ok(Some(names))
}

/// Returns one item for each of `names`. Corruption elsewhere in the file is reported only if it may hide one of them.
fn select_entries(
    mut archive: ArchiveReader,
    mut names: BTreeSet<String>,
) -> impl Iterator<Item = Result<Entry, Corruption>> {
    let mut first_problem = None;
    std::iter::from_fn(move || {
        while !names.is_empty()
            && let Some(entry) = archive.entries.next()
        {
            match entry.as_ref().map_or_else(|corruption| corruption.label.as_ref(), |entry| Some(&entry.label)) {
                Some(Label { kind: EntryKind::Database, name }) if names.remove(name) => return Some(entry),
                Some(_) => {}
                None => first_problem = first_problem.take().or(entry.err()),
            }
        }
        let problem = match &first_problem {
            Some(corruption) => format!("it is not among the intact entries: {corruption}"),
            None => "the backup does not contain it".into(),
        };
        Some(Err(Corruption { label: Some(Label { kind: EntryKind::Database, name: names.pop_first()? }), problem }))
    })
}

async fn open_entry(entry: &Entry) -> anyhow::Result<EntryReader> {
    if entry.get_size_bytes() <= MAX_INLINE_CHECKSUM_BYTES {
        return entry.open_reader();
    }
    let entry = entry.clone();
    tokio::task::spawn_blocking(move || entry.open_reader()).await?
}

impl Restorer<'_> {
    async fn restore_entries(&self, entries: impl Iterator<Item = Result<Entry, Corruption>>) {
        let entries = stream::iter(entries.take_while(|_| self.fatal_error.get().is_none()));
        entries.for_each_concurrent(self.args.concurrency.get(), |entry| self.restore_or_report(entry)).await;
    }

    async fn restore_or_report(&self, entry: Result<Entry, Corruption>) {
        let (label, result) = match entry {
            Ok(entry) => (Some(entry.label.clone()), self.restore_entry(&entry).await),
            Err(corruption) => (corruption.label.clone(), Err(corruption.into())),
        };
        self.progress.inc(1);
        let Err(error) = result else { return };
        if label.as_ref().is_none_or(|label| label.kind == EntryKind::Database) && !error.is::<NameExistsError>() {
            self.has_missing_database.set(true);
        }
        self.has_missing_choice.update(|has_missing_choice| has_missing_choice || error.is::<MissingChoice>());
        let target = self.args.new_name.as_ref().map(|name| format!(" as {name:?}")).unwrap_or_default();
        let subject = label.as_ref().map(|label| format!("cannot restore {label}{target}: ")).unwrap_or_default();
        self.report_failure(label.map(|label| label.name), format!("{subject}{error:#}"));
        if matches!(error.downcast_ref(), Some(Error::Network { .. }))
            || has_cause(&error, &[ErrorCode::Unauthorized, ErrorCode::AuthenticationFailed])
        {
            let _ = self.fatal_error.set(error);
        }
    }

    fn report_failure(&self, name: Option<String>, message: String) {
        self.summary.borrow_mut().failed += 1;
        let failure = doc! {"name": name, "errmsg": message};
        if let Err(error) = self.progress.suspend(|| print_failure(&failure, self.connection.prints_json)) {
            let _ = self.fatal_error.set(error);
        }
    }

    fn print_warning(&self, message: std::fmt::Arguments) {
        self.progress.suspend(|| eprintln!("warning: {message}"));
    }

    async fn restore_entry(&self, entry: &Entry) -> anyhow::Result<()> {
        match entry.label.kind {
            EntryKind::Database => {
                let message = "the stores lack disk space; restoring one database at a time while they release it";
                let print_warning = || self.print_warning(format_args!("{message}"));
                let limits = Cell::new(None);
                let result = self.restore_database(entry, CopyAttempt::First(&limits)).await;
                let Some(limits) = limits.take() else { return result };
                let copy_database = async || self.restore_database(entry, CopyAttempt::Repetition).await;
                limits.copy_scheduler.repeat_rejected_copy(result, copy_database, print_warning).await
            }
            EntryKind::Schema if !self.args.without_schemas => {
                self.create_missing_schema(&open_entry(entry).await?.read_value()?).await.map(drop)
            }
            // A user that is created now lacks its `autoCreateRegion`, and the repeated restore would not add that.
            EntryKind::Users if !self.args.with_users || self.has_missing_choice.get() => {
                self.has_omitted_users.set(true);
                Ok(())
            }
            EntryKind::Users => {
                let map_region = |region: &str| {
                    let is_missing = !self.region_names.iter().any(|name| name == region);
                    self.args.region.as_deref().filter(|_| is_missing).unwrap_or(region).to_owned()
                };
                let reader = open_entry(entry).await?;
                let users = restore_users(self.connection, reader, map_region, self.has_missing_database.get()).await?;
                self.summary.borrow_mut().users += users.created_count;
                for (name, reason) in users.failures {
                    self.report_failure(Some(name.clone()), format!("cannot restore user {name:?}: {reason}"));
                }
                Ok(())
            }
            EntryKind::Schema | EntryKind::Manifest => Ok(()),
        }
    }

    fn get_region_limits(&self, region: &str) -> Rc<RegionLimits> {
        let create_limits =
            || Rc::new(RegionLimits { insert_window: InsertWindow::new(), copy_scheduler: CopyScheduler::default() });
        self.region_limits.borrow_mut().entry(region.to_owned()).or_insert_with(create_limits).clone()
    }

    async fn restore_database(&self, entry: &Entry, attempt: CopyAttempt<'_>) -> anyhow::Result<()> {
        let (mut order, mut conflict_count, mut schema_error) = (FillOrder::SchemaFirst, 0, None);
        let (document_count, warnings) = loop {
            let mut reader = open_entry(entry).await?;
            let mut header: DatabaseHeader = reader.read_value()?;
            let warnings = self.choose_schema(&mut header).await?;
            if header.schema.is_none() && order == FillOrder::SchemaFirst {
                order = FillOrder::IndexesFirst;
            }
            let error = match self.copy_and_switch(&header, reader, order, attempt).await {
                Ok((document_count, adoption_error)) => {
                    schema_error = schema_error.or(adoption_error);
                    break (document_count, warnings);
                }
                Err(error) if is_full_disk_error(&error) => return Err(error),
                Err(error) => error,
            };
            order = match order {
                _ if matches!(error.downcast_ref(), Some(FillError::NewExpiry)) => {
                    order = FillOrder::IndexesFirst;
                    continue;
                }
                _ if matches!(error.downcast_ref(), Some(FillError::AdoptionFailed(_))) => FillOrder::IndexesFirst,
                _ if conflict_count < MAX_CONFLICT_COUNT && has_cause(&error, &[ErrorCode::WriteConflict]) => {
                    conflict_count += 1;
                    continue;
                }
                FillOrder::SchemaFirst | FillOrder::IndexesFirst if has_cause(&error, &DOCUMENT_SIZE_ERRORS) => {
                    FillOrder::IndexesLast
                }
                FillOrder::SchemaFirst if may_violate_index(&error) => FillOrder::IndexesFirst,
                FillOrder::IndexesFirst if has_cause(&error, &[ErrorCode::OutOfDiskSpace]) => FillOrder::IndexesLast,
                _ => return Err(error),
            };
            schema_error = schema_error.or(header.schema.map(|_| error.to_string()));
        };
        if let Some(error) = schema_error {
            self.print_warning(format_args!(
                "{} has the indexes of the backup until it can adopt its schema, whose indexes failed: {error:?}",
                entry.label
            ));
        }
        for warning in warnings {
            self.print_warning(format_args!("{}: {warning}", entry.label));
        }
        let mut summary = self.summary.borrow_mut();
        summary.databases += 1;
        summary.documents += document_count;
        Ok(())
    }

    /// Applies `--schema` and `--without-schemas` to `header`. Returns a warning for each TTL that changes.
    async fn choose_schema(&self, header: &mut DatabaseHeader) -> anyhow::Result<Vec<String>> {
        let describe_suspension = |index| {
            format!(
                "{index} was suspended, so it has a TTL of {UNLIMITED_TTL_SECONDS} s and deletes nothing until its TTL is changed"
            )
        };
        let mut warnings: Vec<_> = convert_suspended_ttls(header).into_iter().map(describe_suspension).collect();
        let had_schema = header.schema.is_some();
        let is_removed =
            |name: &String| self.args.without_schemas || self.args.schema.as_ref().is_some_and(|chosen| chosen != name);
        if let Some(copy) = header.schema.as_ref().filter(|copy| is_removed(&copy.name)) {
            let current = self.find_schema(&copy.name).await?;
            let retired_ttls =
                current.as_ref().map(|current| current.partition_retired_ttls(copy).1).unwrap_or_default();
            for change in detach_schema(header, current.as_ref().map(|current| &*current.collections), &retired_ttls) {
                warnings.push(format!(
                    "{change}, because a version of its schema keeps documents longer; to shorten it, use collMod"
                ));
            }
        }
        if let Some(name) = self.args.schema.as_ref().filter(|_| header.schema.is_none()) {
            let target = self.find_schema(name).await?.with_context(|| format!("there is no schema {name:?}"))?;
            // The temporary database of a dump has expired its documents by the dump's indexes.
            if let Some(index) = find_shorter_ttl(header, &target.collections) {
                ensure!(had_schema || self.args.accept_ttl, MissingChoice::ShorterTtl { index, schema: name.clone() });
            }
            attach_schema(header, name, &target.collections);
        }
        if header.schema.is_none() && self.args.drop && !self.args.without_schemas {
            let live = self.connection.find_database(self.args.new_name.as_ref().unwrap_or(&header.name)).await?;
            if let Some(name) = live.as_ref().and_then(|description| description.get_str("schema").ok()) {
                bail!(MissingChoice::Schema(name.to_owned()));
            }
        }
        Ok(warnings)
    }

    /// Returns the number of documents, and the error of an adoption that followed them.
    async fn copy_and_switch(
        &self,
        header: &DatabaseHeader,
        reader: EntryReader,
        order: FillOrder,
        attempt: CopyAttempt<'_>,
    ) -> anyhow::Result<(i64, Option<String>)> {
        let (mut target, mut is_target_newer) = (None, false);
        if let Some(copy) = &header.schema {
            let target = target.insert(self.create_missing_schema(copy).await?);
            // A created schema starts again at version 1, so it cannot tell which TTLs have changed since the copy.
            is_target_newer = !target.is_created && target.is_current_for(copy);
        }
        let (target, adopts_schema) = (target.as_deref(), order == FillOrder::SchemaFirst);
        let definition = target.map(|target| &*target.collections);
        let applied_ttls =
            target.zip(header.schema.as_ref()).map(|(target, copy)| target.partition_retired_ttls(copy).0);
        let applied_ttls = applied_ttls.unwrap_or_default();
        let collections = list_restored_collections(header, definition, is_target_newer, &applied_ttls, !adopts_schema);
        let expires_more = target.zip(header.schema.as_ref()).is_some_and(|(target, copy)| {
            (self.args.accept_ttl || target.is_current_for(copy)) && target.adds_ttl(header)
        }) || collections.iter().any(|collection| collection.schema_version.is_some());
        ensure!(!(adopts_schema && expires_more), FillError::NewExpiry);
        let default_region = self.choose_default_region(header).await?;
        let options = StagingOptions {
            name: self.args.new_name.as_ref().unwrap_or(&header.name),
            region: self.args.region.as_deref(),
            default_region: default_region.as_deref(),
            schema: header.schema.as_ref().map(|schema| schema.name.as_str()),
            should_replace: self.args.drop,
        };
        let client = &self.connection.client;
        let staged = match StagedDatabase::create(self.connection, &options).await {
            Err(error) if error.is::<MissingRegionError>() => return Err(self.build_region_error(header)),
            result => result?,
        };
        let database = if adopts_schema { &staged.name } else { &staged.name_without_schema };
        let limits = self.get_region_limits(&staged.region);
        let mut _admission = None;
        let fill = async {
            if let CopyAttempt::First(attempt_limits) = attempt {
                attempt_limits.set(Some(limits.clone()));
                _admission = Some(limits.copy_scheduler.admit_first_attempt().await);
            }
            // A collection's collation is fixed at its creation, so the schema must not create the collection first.
            create_collections(client, &staged.name_without_schema, &collections, order != FillOrder::IndexesLast)
                .await?;
            if adopts_schema {
                self.adopt_schema(database).await?;
            }
            if let Some(timestamp) = header.latest_timestamp {
                restore_timestamp(client, database, timestamp).await?;
            }
            let document_counts = insert_documents(
                client,
                database,
                &header.collections,
                reader,
                &limits.insert_window,
                &self.front_window,
                &limits.copy_scheduler,
            )
            .await?;
            let schema_name = || options.schema.unwrap_or_default().to_owned();
            match target.and_then(|target| target.find_mismatch(header, &document_counts, self.args)) {
                Some(SchemaMismatch::Documents) => bail!(MissingChoice::Ttl(schema_name())),
                // A database that cannot adopt the definition is expected to have other indexes.
                Some(SchemaMismatch::Definitions) if adopts_schema => bail!(MissingChoice::Definitions(schema_name())),
                _ => {}
            }
            if order == FillOrder::IndexesLast {
                build_indexes(client, database, &collections).await?;
            }
            let mut adoption_error = None;
            if target.is_some() && !adopts_schema {
                // Only a version after the first attempted one shortens a TTL. After an error, the first use attempts one.
                adoption_error = self.adopt_schema(&staged.name).await.err().map(|error| error.to_string());
            }
            Ok((document_counts.values().sum(), adoption_error))
        };
        staged.fill_and_switch(fill).await
    }

    /// A copy that cannot adopt its schema would accept every document, and have none of the schema's indexes.
    async fn adopt_schema(&self, staged_name: &str) -> anyhow::Result<()> {
        wait_for_adoption(&self.connection.client, staged_name).await?;
        let description = self.connection.run_idempotent_command(doc! {"describeDatabase": staged_name}).await?;
        let error = description.get_str("schemaError").unwrap_or("the copy did not report its schema version");
        let has_adopted = description.get_i64("schemaVersion").is_ok_and(|version| version > 0);
        ensure!(has_adopted, FillError::AdoptionFailed(error.to_owned()));
        Ok(())
    }

    /// Returns the home for a name that does not exist. A copy beside a live database stays in that one's region.
    async fn choose_default_region(&self, header: &DatabaseHeader) -> anyhow::Result<Option<String>> {
        if self.args.new_name.is_some()
            && self.args.region.is_none()
            && let Some(description) = self.connection.find_database(&header.name).await?
        {
            return Ok(Some(description.get_str("region")?.to_owned()));
        }
        let is_chosen = self.args.backup_regions || self.region_names.len() == 1;
        Ok((is_chosen && self.region_names.contains(&header.region)).then(|| header.region.clone()))
    }

    fn build_region_error(&self, header: &DatabaseHeader) -> anyhow::Error {
        let region = &header.region;
        match self.region_names.contains(region) {
            true => MissingChoice::Region(region.clone()).into(),
            false => MissingChoice::UnknownRegion(region.clone()).into(),
        }
    }

    /// Returns `None` unless the schema exists.
    async fn find_schema(&self, name: &str) -> anyhow::Result<Option<Rc<TargetSchema>>> {
        let mut schemas = self.schemas.lock().await;
        if !schemas.contains_key(name)
            && let Some(listing) = self.connection.find_schema(name).await?
        {
            schemas.insert(name.to_owned(), Rc::new(TargetSchema::from_listing(&listing)?));
        }
        Ok(schemas.get(name).cloned())
    }

    async fn create_missing_schema(&self, definition: &SchemaDefinition) -> anyhow::Result<Rc<TargetSchema>> {
        let (name, mut schemas) = (&definition.name, self.schemas.lock().await);
        if let Some(schema) = schemas.get(name) {
            return Ok(schema.clone());
        }
        let schema = loop {
            if let Some(listing) = self.connection.find_schema(name).await? {
                let schema = TargetSchema::from_listing(&listing)?;
                if schema.collections != definition.collections {
                    self.print_warning(format_args!(
                        "schema {name:?} differs from the backup, and keeps its current definition"
                    ));
                }
                break schema;
            }
            let read_schemas = || read_newest_schemas(self.args.get_input_path().to_owned());
            let newest = self.newest_backup_schemas.get_or_try_init(read_schemas).await?.get(name);
            let newest = newest.filter(|newest| newest.version > definition.version).unwrap_or(definition);
            let collections = Document::try_from(newest.collections.clone())?;
            let command =
                doc! {"applySchema": name, "collections": collections, "expectedVersion": 0, "isRestored": true};
            let result = self.connection.run_idempotent_command(command).await;
            if ignore_error(result, ErrorCode::WriteConflict)?.is_some() {
                self.summary.borrow_mut().schemas += 1;
                let SchemaDefinition { collections, version, .. } = newest.clone();
                break TargetSchema {
                    collections,
                    version,
                    is_created: true,
                    histories: Vec::new(),
                    retired_ttls: Vec::new(),
                };
            }
        };
        Ok(schemas.entry(name.clone()).or_insert(Rc::new(schema)).clone())
    }
}
