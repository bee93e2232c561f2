//! `restoreDatabase` and `undropDatabase`: finds the archived state, has a staged database filled with it, and switches
//! that to its name. Nothing is visible before the switch, and the catalog deletes a copy that is left behind.

use super::calls::{
    LONG_TIMEOUT, SHORT_TIMEOUT, call_archiver, find_last_drop, flush_archives, list_archives, search_archives,
    select_region,
};
use super::parse_url;
use crate::authorization::validate_database_name;
use crate::commands::arguments::{Arguments, build_type_error};
use crate::commands::control::databases::{build_description, check_not_reserved, require_owner};
use crate::commands::control::{ControlRequest, Responder, Result, build_unexpected_reply_error, validate_name};
use crate::commands::shard_calls::find_region;
use crate::connection::reply::ClientRequest;
use crate::worker::FrontWorker;
use bson::raw::{RawBsonRef, cstr};
use bson::{DateTime, RawDocument};
use bytes::Bytes;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{DatabaseId, RegionId};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::archive::{
    ArchiveQuery, ArchiveRequest, ArchiveResponse, RegionArchive, RestorePlan, RestorePoint, RestoreSchemas, SecretKey,
};
use hearthdb_protocol::catalog::{
    Actor, Command, DatabaseDescription, LastDrop, PageRequest, Query, Reply, Role, StagingRequest,
};
use hearthdb_protocol::worker::Context;

const RESTORE_FIELDS: [&str; 6] = ["atTime", "as", "replace", "region", "source", "acceptTtl"];

struct Restore {
    client: ClientRequest,
    query: ArchiveQuery,
    point: RestorePoint,
    new_name: String,
    should_replace: bool,
    /// That of the command, or else of the live database.
    region: Option<String>,
    /// The archive is another cluster's, so the schema may be older than the database, and `acceptTtl` is not set.
    should_check_ttls: bool,
    /// It gets `target_collections` only with `should_check_ttls`.
    schemas: RestoreSchemas,
    /// With `RestorePoint::Drop`, the catalog's record.
    last_drop: Option<LastDrop>,
    /// Why the archives may lack recent databases. It does not prevent a restore to a time that they have.
    flush_error: Option<CommandError>,
    /// The user, if it restores as `dbOwner`, and so only the databases that were not dropped before its grant.
    owner: Option<Actor>,
    respond: Responder,
}

fn parse_location(arguments: Arguments<'_>) -> Result<RegionArchive> {
    let region = validate_name("region", arguments.get_required("region")?)?;
    Ok(RegionArchive { region, url: parse_url(arguments)?, retention_seconds: u64::MAX })
}

/// Parses the archives of another cluster, their master key, and their definition of the database's schema.
fn parse_source(document: &RawDocument) -> Result<(Vec<RegionArchive>, SecretKey, Option<Bytes>)> {
    let arguments = Arguments::from_document("source", document, &["url", "region", "key", "otherArchives", "schema"])?;
    let key =
        arguments.get_required::<&[u8]>("key")?.try_into().map_err(|_| build_type_error("source.key", "32 bytes"))?;
    let mut archives = vec![parse_location(arguments)?];
    for other in arguments.get_optional::<Vec<&RawDocument>>("otherArchives")?.unwrap_or_default() {
        archives.push(parse_location(Arguments::from_document("source.otherArchives", other, &["url", "region"])?)?);
    }
    Ok((archives, SecretKey(key), arguments.get_optional("schema")?.map(Bytes::copy_from_slice)))
}

pub fn restore_database(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    let is_undrop = request.command.name == "undropDatabase";
    let arguments =
        Arguments::from_command(&request.command.body, if is_undrop { &["region"] } else { &RESTORE_FIELDS })?;
    let name: &str = arguments.get_required(request.command.name)?;
    let new_name = arguments.get_optional("as")?.unwrap_or(name);
    for name in [name, new_name] {
        match request.user.has_any_role(&[Role::Restore]) {
            true => validate_database_name(name).and_then(|()| check_not_reserved(name))?,
            false => require_owner(&request.user, name, request.command.name)?,
        }
    }
    let source = arguments.get_optional("source")?.map(parse_source).transpose()?;
    if source.is_some() {
        request.require_root()?;
    }
    let point = match arguments.get_optional("atTime")? {
        Some(RawBsonRef::DateTime(time)) => RestorePoint::Time(time.timestamp_millis()),
        Some(_) => return Err(build_type_error("atTime", "a date")),
        None if is_undrop => RestorePoint::Drop,
        None if source.is_some() => RestorePoint::Latest,
        None => return arguments.get_required::<RawBsonRef<'_>>("atTime").map(drop),
    };
    let should_replace = arguments.get_optional("replace")?.unwrap_or(false);
    if should_replace && new_name != name {
        return Err(CommandError::new(ErrorCode::BadValue, "restoreDatabase takes either as or replace, not both"));
    }
    let region: Option<&str> = arguments.get_optional("region")?;
    let region_id = region.map(|region| find_region(worker.router.get_topology(), region)).transpose()?;
    let mut restore = Box::new(Restore {
        client: request.client,
        query: ArchiveQuery { name: name.to_owned(), archives: Vec::new(), master_key: None },
        point,
        new_name: new_name.to_owned(),
        should_replace,
        region: region.map(str::to_owned),
        should_check_ttls: !arguments.get_optional("acceptTtl")?.unwrap_or(false) && source.is_some(),
        schemas: RestoreSchemas::default(),
        last_drop: None,
        flush_error: None,
        owner: (!request.user.has_any_role(&[Role::Restore]) && is_version_5_active()).then(|| request.user.to_actor()),
        respond: request.respond,
    });
    match source {
        Some((archives, key, definition)) => {
            restore.schemas.archived_definition = definition.filter(|_| is_version_5_active());
            (restore.query.archives, restore.query.master_key) = (archives, Some(key));
            let region = region_id.unwrap_or(worker.shared.settings.region);
            restore.locate_state(worker, context, region, false);
        }
        None => restore.find_live_database(worker),
    }
    Ok(())
}

impl Restore {
    fn fail_command(self, worker: &mut FrontWorker, context: &mut dyn Context, error: CommandError) {
        (self.respond)(worker, context, Err(error));
    }

    fn find_live_database(mut self: Box<Self>, worker: &mut FrontWorker) {
        let correlation_id =
            worker.directory.start_query(worker.now, Query::DescribeDatabase { name: self.query.name.clone() });
        worker.continuations.await_directory_event(correlation_id, move |worker, context, result| match result {
            Ok(Reply::Database(live)) if self.new_name == self.query.name && !self.should_replace => {
                let hint = match self.point {
                    RestorePoint::Drop => "restoreDatabase can restore an earlier database of that name beside it",
                    _ => "pass as or replace",
                };
                let message = format!("database '{}' exists in region '{}'; {hint}", live.name, live.region);
                self.fail_command(worker, context, CommandError::new(ErrorCode::NamespaceExists, message));
            }
            Ok(Reply::Database(live)) => {
                self.region.get_or_insert(live.region);
                self.start_search(worker, context, live.archives);
            }
            Err(error) if error.code == ErrorCode::NamespaceNotFound => {
                let respond = std::mem::replace(&mut self.respond, Box::new(|_, _, _| {}));
                list_archives(worker, respond, |worker, context, archives, respond| {
                    Box::new(Self { respond, ..*self }).start_search(worker, context, archives);
                });
            }
            result => self.fail_command(worker, context, result.err().unwrap_or_else(build_unexpected_reply_error)),
        });
    }

    fn start_search(
        mut self: Box<Self>,
        worker: &mut FrontWorker,
        context: &mut dyn Context,
        archives: Vec<RegionArchive>,
    ) {
        if archives.is_empty() {
            let message = "no region has an archive; configureRegion starts one";
            return self.fail_command(worker, context, CommandError::new(ErrorCode::IllegalOperation, message));
        }
        let region = select_region(worker, &archives);
        self.query.archives = archives;
        match self.point {
            RestorePoint::Drop => {
                find_last_drop(worker, context, self.query.name.clone(), move |worker, context, result| match result {
                    Ok(last_drop) => Box::new(Self { last_drop, ..*self }).flush_and_locate(worker, context, region),
                    Err(error) => self.fail_command(worker, context, error),
                })
            }
            _ => self.locate_state(worker, context, region, true),
        }
    }

    fn flush_and_locate(self: Box<Self>, worker: &mut FrontWorker, context: &mut dyn Context, region: RegionId) {
        flush_archives(worker, context, &self.query.archives.clone(), move |worker, context, result| match result {
            Err(error) if matches!(self.point, RestorePoint::Drop) => self.fail_command(worker, context, error),
            _ => Box::new(Self { flush_error: result.err(), ..*self }).locate_state(worker, context, region, false),
        });
    }

    /// With `may_flush`, a time that the archive lacks may only be too recent.
    fn locate_state(
        self: Box<Self>,
        worker: &mut FrontWorker,
        context: &mut dyn Context,
        region: RegionId,
        may_flush: bool,
    ) {
        let request = match &self.last_drop {
            Some(last_drop) => ArchiveRequest::LocateDrop(self.query.clone(), last_drop.database),
            None if self.owner.is_some() => ArchiveRequest::LocateAndIdentify(self.query.clone(), self.point),
            None => ArchiveRequest::Locate(self.query.clone(), self.point),
        };
        let archive_count = self.query.archives.len();
        search_archives(worker, context, region, request, archive_count, move |worker, context, result| match result {
            Ok(ArchiveResponse::Plan(plan)) => match self.last_drop.as_ref().map(|last_drop| last_drop.database) {
                Some(database) => self.check_ownership(worker, context, *plan, database),
                None => self.check_plan(worker, context, *plan),
            },
            Ok(ArchiveResponse::IdentifiedPlan(plan, database)) => {
                self.check_ownership(worker, context, *plan, database)
            }
            Err(error)
                if may_flush && matches!(error.code, ErrorCode::SnapshotUnavailable | ErrorCode::NamespaceNotFound) =>
            {
                self.flush_and_locate(worker, context, region);
            }
            Err(error) if error.code == ErrorCode::NamespaceNotFound => {
                let error = self.build_absence_error(error);
                self.fail_command(worker, context, error);
            }
            result => self.fail_command(worker, context, result.err().unwrap_or_else(build_unexpected_reply_error)),
        });
    }

    /// Returns `absence` only if every shard has uploaded its databases.
    fn build_absence_error(&self, absence: CommandError) -> CommandError {
        let Some(flush_error) = &self.flush_error else { return absence };
        let message = format!(
            "no archive has database '{}' at that time, but a shard may not have uploaded it yet: {}",
            self.query.name, flush_error.message
        );
        CommandError::new(ErrorCode::HostUnreachable, message)
    }

    /// `database` is the one that `plan` restores.
    fn check_ownership(
        mut self: Box<Self>,
        worker: &mut FrontWorker,
        context: &mut dyn Context,
        plan: RestorePlan,
        database: DatabaseId,
    ) {
        let Some(user) = self.owner.take() else { return self.check_plan(worker, context, plan) };
        let query = Query::CheckOwnership { user, name: self.query.name.clone(), database };
        let correlation_id = worker.directory.start_query(worker.now, query);
        worker.continuations.await_directory_event(correlation_id, move |worker, context, result| match result {
            Ok(Reply::Done) => self.check_plan(worker, context, plan),
            result => self.fail_command(worker, context, result.err().unwrap_or_else(build_unexpected_reply_error)),
        });
    }

    fn check_plan(self: Box<Self>, worker: &mut FrontWorker, context: &mut dyn Context, plan: RestorePlan) {
        assert!(self.owner.is_none(), "the owner's grant is unchecked: name={}", plan.name);
        if matches!(self.point, RestorePoint::Drop) && self.last_drop.is_none() && is_version_5_active() {
            let drop_time = DateTime::from_millis(plan.cutoff.to_unix_ms());
            let message = format!(
                "the catalog has no record of the latest drop of '{}', because that precedes cluster version 5 or a loss \
                 of the catalog's commits; restoreDatabase with an atTime before {} restores the latest archived one",
                plan.name,
                drop_time.try_to_rfc3339_string().unwrap_or_else(|_| drop_time.to_string())
            );
            return self.fail_command(worker, context, CommandError::new(ErrorCode::SnapshotUnavailable, message));
        }
        if self.region.is_none() && plan.latest_region.is_empty() {
            let message = format!(
                "the latest home of '{}' is unknown, because another region's archive is unavailable; pass region",
                plan.name
            );
            return self.fail_command(worker, context, CommandError::new(ErrorCode::HostUnreachable, message));
        }
        let schema = self.last_drop.as_ref().map_or(plan.schema, |record| record.schema.as_deref().map(str::to_owned));
        let plan = RestorePlan { schema, ..plan };
        match plan.schema.clone().filter(|_| self.query.master_key.is_some()) {
            Some(name) if is_version_5_active() => self.read_schema(worker, name, plan),
            Some(name) if self.should_check_ttls => {
                let message = format!(
                    "the TTL indexes of schema '{name}' cannot be compared with those of the archive before \
                     `hearthdb upgrade finalize`; acceptTtl (--accept-ttl) omits the comparison"
                );
                self.fail_command(worker, context, CommandError::new(ErrorCode::IllegalOperation, message));
            }
            _ => self.stage_database(worker, context, plan),
        }
    }

    fn read_schema(mut self: Box<Self>, worker: &mut FrontWorker, name: String, plan: RestorePlan) {
        let query = Query::ListSchemas(PageRequest { prefix: name.clone(), after: None, limit: 1 });
        let correlation_id = worker.directory.start_query(worker.now, query);
        worker.continuations.await_directory_event(correlation_id, move |worker, context, result| {
            let Ok(Reply::Schemas(page)) = result else {
                return self.fail_command(worker, context, result.err().unwrap_or_else(build_unexpected_reply_error));
            };
            let Some((_, schema)) = page.items.into_iter().find(|(other, _)| *other == name) else {
                let message = format!("unknown schema {name:?}: define it with applySchema first");
                return self.fail_command(worker, context, CommandError::new(ErrorCode::BadValue, message));
            };
            self.schemas.target_collections = self.should_check_ttls.then_some(schema.collections);
            self.schemas.target_version = schema.version;
            self.stage_database(worker, context, plan);
        });
    }

    fn stage_database(self: Box<Self>, worker: &mut FrontWorker, context: &mut dyn Context, plan: RestorePlan) {
        let command = Command::StageDatabase(Box::new(StagingRequest {
            name: self.new_name.clone(),
            region: self.region.clone(),
            default_region: Some(plan.latest_region.clone()),
            schema: plan.schema.clone(),
            should_replace: self.should_replace,
        }));
        worker.submit_catalog_command(
            context,
            self.client,
            command,
            Box::new(|worker, context, result| match result {
                Ok(Reply::Database(staged)) if self.last_drop.is_some() => {
                    self.confirm_drop(worker, context, staged, plan)
                }
                Ok(Reply::Database(staged)) => self.fill_database(worker, context, staged, plan),
                result => self.fail_command(worker, context, result.err().unwrap_or_else(build_unexpected_reply_error)),
            }),
        );
    }

    /// The switch fails after a drop that follows the staging, so this detects the earlier ones.
    fn confirm_drop(
        self: Box<Self>,
        worker: &mut FrontWorker,
        context: &mut dyn Context,
        staged: Box<DatabaseDescription>,
        plan: RestorePlan,
    ) {
        find_last_drop(worker, context, plan.name.clone(), move |worker, context, result| match result {
            Ok(last_drop) if last_drop == self.last_drop => self.fill_database(worker, context, staged, plan),
            result => {
                let message = format!("database '{}' was dropped again or erased during undropDatabase", plan.name);
                let error = result.err().unwrap_or(CommandError::new(ErrorCode::WriteConflict, message));
                self.abort_restore(worker, context, staged.name, error);
            }
        });
    }

    fn fill_database(
        self: Box<Self>,
        worker: &mut FrontWorker,
        context: &mut dyn Context,
        staged: Box<DatabaseDescription>,
        plan: RestorePlan,
    ) {
        if let Err(error) = worker.check_next_step(context, &self.client) {
            return self.abort_restore(worker, context, staged.name, error);
        }
        let database = staged.route.database;
        let request = match self.schemas == RestoreSchemas::default() {
            true => ArchiveRequest::Restore(database, plan.clone()),
            false => {
                ArchiveRequest::RestoreWithTtlCheck { database, plan: plan.clone(), schemas: self.schemas.clone() }
            }
        };
        call_archiver(worker, context, staged.route.home.shard, request, LONG_TIMEOUT, |worker, context, result| {
            match result {
                Ok(ArchiveResponse::Done) => self.switch_database(worker, context, staged.name, plan),
                Ok(ArchiveResponse::Pending) => {
                    // If the lease expires, the shard or the switch reports it.
                    send_catalog_command(worker, Command::RenewStagedDatabase { staged_name: staged.name.clone() });
                    self.fill_database(worker, context, staged, plan);
                }
                result => self.abort_restore(
                    worker,
                    context,
                    staged.name,
                    result.err().unwrap_or_else(build_unexpected_reply_error),
                ),
            }
        });
    }

    fn switch_database(
        self: Box<Self>,
        worker: &mut FrontWorker,
        context: &mut dyn Context,
        staged_name: String,
        plan: RestorePlan,
    ) {
        let command = Command::CommitStagedDatabase { staged_name: staged_name.clone() };
        worker.submit_catalog_command(
            context,
            self.client,
            command,
            Box::new(move |worker, context, result| {
                let Ok(Reply::Database(restored)) = result else {
                    return self.abort_restore(
                        worker,
                        context,
                        staged_name,
                        result.err().unwrap_or_else(build_unexpected_reply_error),
                    );
                };
                let mut fields = build_description(&restored);
                let time_ms =
                    if let RestorePoint::Time(time_ms) = self.point { time_ms } else { plan.cutoff.to_unix_ms() };
                fields.append(cstr!("restoredTime"), DateTime::from_millis(time_ms));
                // The shard then knows that the copy has its name, so every time after the reply can be restored.
                call_archiver(
                    worker,
                    context,
                    restored.route.home.shard,
                    ArchiveRequest::Flush,
                    SHORT_TIMEOUT,
                    |worker, context, _| {
                        (self.respond)(worker, context, Ok(fields));
                    },
                );
            }),
        );
    }

    fn abort_restore(
        self,
        worker: &mut FrontWorker,
        context: &mut dyn Context,
        staged_name: String,
        error: CommandError,
    ) {
        // It does not affect a copy that has been switched.
        send_catalog_command(worker, Command::AbortStagedDatabase { staged_name });
        self.fail_command(worker, context, error);
    }
}

/// Ignores the outcome.
fn send_catalog_command(worker: &mut FrontWorker, command: Command) {
    let correlation_id = worker.directory.start_command(worker.now, command);
    worker.continuations.await_directory_event::<Reply>(correlation_id, |_, _, _| {});
}
