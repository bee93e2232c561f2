//! Calls to the archivers of data shards.

use crate::commands::control::{Responder, Result, build_unexpected_reply_error};
use crate::commands::shard_calls::{call_shard_with_timeout, list_data_shards};
use crate::worker::FrontWorker;
use crate::worker::continuation::split_continuation;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{RegionId, ShardId};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::archive::{ArchiveRequest, ArchiveResponse, ArchiveStatus, LogId, RegionArchive};
use hearthdb_protocol::catalog::{LastDrop, Query, Reply};
use hearthdb_protocol::message::{Request, Response};
use hearthdb_protocol::worker::Context;
use std::time::Duration;

/// For a call without which the command can return.
pub const SHORT_TIMEOUT: Duration = Duration::from_secs(3);
pub const LONG_TIMEOUT: Duration = Duration::from_secs(30);

/// Converts `Rejected` to an error.
pub fn call_archiver(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    shard: ShardId,
    request: ArchiveRequest,
    timeout: Duration,
    receive: impl FnOnce(&mut FrontWorker, &mut dyn Context, Result<ArchiveResponse>) + 'static,
) {
    let convert_response = |response| match response {
        Response::Archive(ArchiveResponse::Rejected(rejection)) => {
            Err(CommandError::new(ErrorCode::from_number(rejection.code), rejection.message))
        }
        Response::Archive(response) => Ok(response),
        _ => Err(build_unexpected_reply_error()),
    };
    call_shard_with_timeout(
        worker,
        context,
        shard,
        Request::Archive(Box::new(request)),
        timeout,
        Box::new(move |worker, context, result| receive(worker, context, result.and_then(convert_response))),
    );
}

fn select_random_shard(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    region: RegionId,
    resume: impl FnOnce(&mut FrontWorker, &mut dyn Context, Result<ShardId>) + 'static,
) {
    list_data_shards(worker, context, region, |worker, context, shards| {
        let shard = shards.map(|shards| shards[(context.generate_random() % shards.len() as u64) as usize]);
        resume(worker, context, shard)
    });
}

/// Calls a random data shard of `region`.
pub fn call_any_shard(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    region: RegionId,
    request: ArchiveRequest,
    receive: impl FnOnce(&mut FrontWorker, &mut dyn Context, Result<ArchiveResponse>) + 'static,
) {
    select_random_shard(worker, context, region, |worker, context, shard| match shard {
        Ok(shard) => call_archiver(worker, context, shard, request, LONG_TIMEOUT, receive),
        Err(error) => receive(worker, context, Err(error)),
    });
}

/// Like `call_any_shard`, for a `request` that reads `archive_count` archives and can succeed without some of them.
///
/// A store's first request to each hanging S3 archive takes `LONG_TIMEOUT`, so the timeout is that per archive. A
/// preceding `GetStatus` keeps the wait for an unavailable shard at one `LONG_TIMEOUT`.
pub fn search_archives(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    region: RegionId,
    request: ArchiveRequest,
    archive_count: usize,
    receive: impl FnOnce(&mut FrontWorker, &mut dyn Context, Result<ArchiveResponse>) + 'static,
) {
    let timeout = LONG_TIMEOUT * archive_count as u32;
    select_random_shard(worker, context, region, move |worker, context, shard| match shard {
        Ok(shard) if archive_count > 1 => {
            let search = move |worker: &mut FrontWorker, context: &mut dyn Context, status: Result<_>| match status {
                Ok(_) => call_archiver(worker, context, shard, request, timeout, receive),
                error => receive(worker, context, error),
            };
            call_archiver(worker, context, shard, ArchiveRequest::GetStatus, LONG_TIMEOUT, search)
        }
        Ok(shard) => call_archiver(worker, context, shard, request, timeout, receive),
        Err(error) => receive(worker, context, Err(error)),
    });
}

fn list_regions(worker: &FrontWorker, archives: &[RegionArchive]) -> Vec<RegionId> {
    let topology = worker.router.get_topology();
    archives.iter().filter_map(|archive| Some(topology.find_region(&archive.region)?.id)).collect()
}

/// Returns a region whose stores have the master key, preferably the front's own.
pub fn select_region(worker: &FrontWorker, archives: &[RegionArchive]) -> RegionId {
    let (regions, own_region) = (list_regions(worker, archives), worker.shared.settings.region);
    regions.first().copied().filter(|_| !regions.contains(&own_region)).unwrap_or(own_region)
}

/// Sends `request`, which must receive `Status`, to every data shard of `regions`. A region whose shards are
/// unknown has one error, under the id of its placement shard.
pub fn collect_statuses(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    regions: Vec<RegionId>,
    request: ArchiveRequest,
    finish: impl FnOnce(&mut FrontWorker, &mut dyn Context, Vec<(ShardId, Result<ArchiveStatus>)>) + 'static,
) {
    if regions.is_empty() {
        return finish(worker, context, Vec::new());
    }
    let timeout = if matches!(request, ArchiveRequest::Flush) { LONG_TIMEOUT } else { SHORT_TIMEOUT };
    let receivers = split_continuation(regions.len(), |worker, context, parts: Vec<Vec<_>>| {
        finish(worker, context, parts.concat())
    });
    for (region, finish_region) in regions.into_iter().zip(receivers) {
        let request = request.clone();
        list_data_shards(worker, context, region, move |worker, context, shards| {
            let shards = match shards {
                Ok(shards) => shards,
                Err(error) => {
                    return finish_region(worker, context, vec![(ShardId::for_placement(region), Err(error))]);
                }
            };
            for (receive, shard) in split_continuation(shards.len(), finish_region).into_iter().zip(shards) {
                call_archiver(worker, context, shard, request.clone(), timeout, move |worker, context, result| {
                    let status = result.and_then(|response| match response {
                        ArchiveResponse::Status(status) => Ok(*status),
                        _ => Err(build_unexpected_reply_error()),
                    });
                    receive(worker, context, (shard, status));
                });
            }
        });
    }
}

/// Waits until `archives` have everything that has happened so far, and returns the logs that are open.
pub fn flush_archives(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    archives: &[RegionArchive],
    finish: impl FnOnce(&mut FrontWorker, &mut dyn Context, Result<Vec<LogId>>) + 'static,
) {
    let regions = list_regions(worker, archives);
    collect_statuses(worker, context, regions, ArchiveRequest::Flush, |worker, context, statuses| {
        let logs = statuses.into_iter().filter_map(|(_, status)| status.map(|status| Some(status.log?.0)).transpose());
        finish(worker, context, logs.collect());
    });
}

/// Passes the catalog's settings to `resume`, or its error to `respond`.
pub fn list_archives(
    worker: &mut FrontWorker,
    respond: Responder,
    resume: impl FnOnce(&mut FrontWorker, &mut dyn Context, Vec<RegionArchive>, Responder) + 'static,
) {
    query_archives(worker, Query::ListArchives, respond, resume);
}

/// Like `list_archives`, for a `query` that replies `Archives`.
pub fn query_archives(
    worker: &mut FrontWorker,
    query: Query,
    respond: Responder,
    resume: impl FnOnce(&mut FrontWorker, &mut dyn Context, Vec<RegionArchive>, Responder) + 'static,
) {
    let correlation_id = worker.directory.start_query(worker.now, query);
    worker.continuations.await_directory_event(correlation_id, |worker, context, result| match result {
        Ok(Reply::Archives(archives)) => resume(worker, context, archives, respond),
        result => respond(worker, context, result.and(Err(build_unexpected_reply_error()))),
    });
}

/// The result is `None` for every name before cluster version 5.
pub fn find_last_drop(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    name: String,
    receive: impl FnOnce(&mut FrontWorker, &mut dyn Context, Result<Option<LastDrop>>) + 'static,
) {
    if !is_version_5_active() {
        return receive(worker, context, Ok(None));
    }
    let correlation_id = worker.directory.start_query(worker.now, Query::DescribeLastDrop { name });
    worker.continuations.await_directory_event(correlation_id, |worker, context, result| match result {
        Ok(Reply::LastDrop(last_drop)) => receive(worker, context, Ok(last_drop)),
        result => receive(worker, context, result.and(Err(build_unexpected_reply_error()))),
    });
}
