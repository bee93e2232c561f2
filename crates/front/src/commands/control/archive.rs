//! The commands that configure and describe archives. Stores do all reading and writing of object storage.

mod calls;
mod erasure;
mod restore;

pub use calls::find_last_drop;
pub use erasure::erase_database;
pub use restore::restore_database;

use super::{ControlRequest, FrontWorker, Responder, Result};
use crate::authorization::require_monitor;
use crate::commands::arguments::Arguments;
use crate::commands::shard_calls::find_region;
use bson::raw::{RawArrayBuf, RawBsonRef, RawDocumentBuf, cstr};
use bson::{DateTime, RawDocument, rawdoc};
use calls::{SHORT_TIMEOUT, call_any_shard, call_archiver, collect_statuses, list_archives};
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{Instant, RegionId, ShardId};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::archive::{
    ArchiveQuery, ArchiveRequest, ArchiveResponse, ArchiveStatus, RegionArchive, validate_url,
};
use hearthdb_protocol::catalog::{Command, DatabaseDescription};
use hearthdb_protocol::worker::Context;
use std::time::Duration;

const DEFAULT_RETENTION_SECONDS: u32 = 14 * 24 * 3600;
/// A shard that is unreachable for this long follows the new setting once it is back.
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(10);
const ACTIVATION_POLL_INTERVAL: Duration = Duration::from_millis(50);

fn parse_url(arguments: Arguments<'_>) -> Result<String> {
    let url: &str = arguments.get_required("url")?;
    validate_url(url)
        .map_err(|reason| CommandError::new(ErrorCode::BadValue, format!("invalid archive.url: {reason}")))?;
    Ok(url.trim_end_matches('/').to_owned())
}

/// Also returns `takeOver`.
fn parse_archive(region: &str, document: &RawDocument) -> Result<(RegionArchive, bool)> {
    let arguments = Arguments::from_document("archive", document, &["url", "retentionSeconds", "takeOver"])?;
    let takes_over = arguments.get_optional("takeOver")?.unwrap_or(false);
    if takes_over && !is_version_5_active() {
        let message = "archive.takeOver needs cluster version 5: run `hearthdb upgrade finalize`";
        return Err(CommandError::new(ErrorCode::IllegalOperation, message));
    }
    let retention_seconds = match arguments.get_optional("retentionSeconds")? {
        Some(0) => return Err(CommandError::new(ErrorCode::BadValue, "archive.retentionSeconds must be positive")),
        None if takes_over => {
            let message = "archive.takeOver needs archive.retentionSeconds (--retention-seconds), because the \
                           default could expire objects that the archive has kept so far";
            return Err(CommandError::new(ErrorCode::BadValue, message));
        }
        seconds => seconds.unwrap_or(DEFAULT_RETENTION_SECONDS).into(),
    };
    Ok((RegionArchive { region: region.to_owned(), url: parse_url(arguments)?, retention_seconds }, takes_over))
}

/// Runs `configureRegion` with the field `archive`.
pub fn configure_archive(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    let arguments = Arguments::from_command(&request.command.body, &["archive"])?;
    let name = arguments.get_required::<&str>("configureRegion")?.to_owned();
    let (archive, takes_over) = match arguments.get_required("archive")? {
        RawBsonRef::Boolean(false) => None.unzip(),
        RawBsonRef::Document(document) => Some(parse_archive(&name, document)?).unzip(),
        _ => return Err(crate::commands::arguments::build_type_error("archive", "a document or false")),
    };
    let (client, respond, region) = (request.client, request.respond, find_region(worker.router.get_topology(), &name));
    let command = Command::ConfigureArchive { region: name, archive: archive.clone().map(Box::new) };
    let activate_in = |region: RegionId, archive: Option<RegionArchive>, respond: Responder| -> Responder {
        Box::new(move |worker, context, result| match result {
            Ok(_) => await_activation(worker, context, (region, archive), worker.now + ACTIVATION_TIMEOUT, respond),
            error => respond(worker, context, error),
        })
    };
    let Some(archive) = archive else {
        // A removed region has no shard to wait for.
        let respond = match region {
            Ok(region) => activate_in(region, None, respond),
            Err(_) => respond,
        };
        worker.run_catalog_command(context, client, command, respond);
        return Ok(());
    };
    let region = region?;
    let preparation = match takes_over {
        Some(true) => {
            let history_nonces = worker.directory.iterate_history_nonces().collect();
            ArchiveRequest::TakeOver { archive: archive.clone(), history_nonces }
        }
        _ => ArchiveRequest::Prepare(archive.clone()),
    };
    call_any_shard(worker, context, region, preparation, move |worker, context, result| {
        if let Err(error) = result {
            return respond(worker, context, Err(error));
        }
        worker.run_catalog_command(context, client, command, activate_in(region, Some(archive), respond));
    });
    Ok(())
}

/// Waits until every shard follows `archive`, and has the base images of its databases.
fn await_activation(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    (region, archive): (RegionId, Option<RegionArchive>),
    deadline: Instant,
    respond: Responder,
) {
    collect_statuses(worker, context, vec![region], ArchiveRequest::GetStatus, move |worker, context, statuses| {
        let is_active = |status: &ArchiveStatus| {
            !status.is_initializing && status.log.as_ref().map(|log| &log.1) == archive.as_ref()
        };
        if worker.now >= deadline || statuses.iter().all(|(_, status)| status.as_ref().is_ok_and(is_active)) {
            return respond(worker, context, Ok(rawdoc! {}));
        }
        worker.continuations.await_time(worker.now + ACTIVATION_POLL_INTERVAL, move |worker, context| {
            await_activation(worker, context, (region, archive), deadline, respond);
        });
    });
}

fn build_shard_status(shard: ShardId, status: &Result<ArchiveStatus>) -> RawDocumentBuf {
    let mut document = rawdoc! { "id": shard.to_string() };
    let error = match status {
        Ok(status) if status.log.is_some() => {
            let state = match status {
                ArchiveStatus { has_gap: true, .. } => "gap",
                ArchiveStatus { error: Some(_), .. } => "failing",
                ArchiveStatus { is_initializing: true, .. } => "initializing",
                _ => "healthy",
            };
            document.append(cstr!("state"), state);
            document.append(cstr!("lagSeconds"), status.lag_ms as f64 / 1000.0);
            document.append(cstr!("spoolBytes"), status.spool_bytes as i64);
            return status.error.iter().fold(document, |mut document, error| {
                document.append(cstr!("error"), error.as_str());
                document
            });
        }
        Ok(_) => "the shard's leader has not started to archive; check archive.key_file on its store",
        Err(error) => &error.message,
    };
    document.append(cstr!("state"), "unknown");
    document.append(cstr!("error"), error);
    document
}

/// Responds with the errors of the commit times in the regions that have none of `archives`.
fn list_clock_errors(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    archives: Vec<RegionArchive>,
    respond: Responder,
) {
    let regions = worker.router.get_topology().regions.iter();
    let regions = regions.filter(|region| archives.iter().all(|archive| archive.region != region.name));
    let regions = regions.map(|region| region.id).collect();
    collect_statuses(worker, context, regions, ArchiveRequest::GetStatus, |worker, context, statuses| {
        let errors = statuses.into_iter().filter_map(|(shard, status)| {
            let (region, error) = (worker.get_region_name(shard.region).to_string(), status.ok()?.error?);
            Some(rawdoc! { "region": region, "id": shard.to_string(), "error": error })
        });
        let reply = rawdoc! { "clockErrors": errors.collect::<RawArrayBuf>() };
        respond(worker, context, Ok(reply));
    });
}

pub fn describe_archives(worker: &mut FrontWorker, _: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    require_monitor(&request.user, request.command.name)?;
    if Arguments::from_command(&request.command.body, &["clockErrors"])?.get_optional("clockErrors")? == Some(true) {
        list_archives(worker, request.respond, list_clock_errors);
        return Ok(());
    }
    list_archives(worker, request.respond, |worker, context, archives, respond| {
        let topology = worker.router.get_topology();
        let regions = Vec::from_iter(
            archives.iter().map(|archive| topology.find_region(&archive.region).map(|region| region.id)),
        );
        let existing_regions = regions.iter().flatten().copied().collect();
        collect_statuses(
            worker,
            context,
            existing_regions,
            ArchiveRequest::GetStatus,
            move |worker, context, statuses| {
                let documents = archives.iter().zip(regions).map(|(archive, region)| {
                let shards = statuses.iter().filter(|(shard, _)| Some(shard.region) == region);
                rawdoc! {
                    "region": archive.region.as_str(),
                    "url": archive.url.as_str(),
                    "retentionSeconds": archive.retention_seconds as i64,
                    "shards": shards.map(|(shard, status)| build_shard_status(*shard, status)).collect::<RawArrayBuf>(),
                }
            });
                respond(worker, context, Ok(rawdoc! { "archives": documents.collect::<RawArrayBuf>() }));
            },
        );
    });
    Ok(())
}

/// Adds the restore times to `fields`, the reply to `describeDatabase`. With `should_flush`, a database that the archive
/// does not have yet is uploaded first.
pub fn append_restore_times(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    description: Box<DatabaseDescription>,
    mut fields: RawDocumentBuf,
    should_flush: bool,
    respond: Responder,
) {
    if description.archives.iter().all(|archive| archive.region != description.region) {
        return respond(worker, context, Ok(fields));
    }
    let query =
        ArchiveQuery { name: description.name.clone(), archives: description.archives.clone(), master_key: None };
    let shard = description.route.home.shard;
    call_archiver(
        worker,
        context,
        shard,
        ArchiveRequest::Describe(query),
        SHORT_TIMEOUT,
        move |worker, context, result| {
            match result {
                Ok(ArchiveResponse::Window(Some((earliest_ms, latest_ms)))) => {
                    fields.append(cstr!("earliestRestoreTime"), DateTime::from_millis(earliest_ms));
                    fields.append(cstr!("latestRestoreTime"), DateTime::from_millis(latest_ms));
                }
                Ok(_) if should_flush => {
                    return call_archiver(
                        worker,
                        context,
                        shard,
                        ArchiveRequest::Flush,
                        SHORT_TIMEOUT,
                        |worker, context, _| {
                            append_restore_times(worker, context, description, fields, false, respond);
                        },
                    );
                }
                Ok(_) => {}
                Err(error) => fields.append(cstr!("archiveError"), error.message),
            }
            respond(worker, context, Ok(fields));
        },
    );
}
