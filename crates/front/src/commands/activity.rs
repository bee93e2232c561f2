//! `currentOp`, `killOp` and `listTopDatabases`. The shards' leaders respond to them, so they cover every front.

use super::arguments::Arguments;
use super::operation_listing::{MAX_OPERATIONS_PER_SHARD, OperationListing, parse_operation_id};
use super::parser::Command;
use super::shard_calls::{CallResult, call_data_shards, call_shard, find_region};
use crate::authorization::require_monitor;
use crate::connection::dispatch::ReplyFields;
use crate::connection::reply::ClientRequest;
use crate::failure::Failure;
use crate::sharded_map::ShardedMap;
use crate::worker::FrontWorker;
use bson::raw::{RawArrayBuf, RawDocumentBuf, cstr};
use bson::rawdoc;
use hearthdb_base::{Instant, RegionId, ShardId};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::activity::{ActivityRequest, ActivityResponse, Resource};
use hearthdb_protocol::catalog::{User, UserId};
use hearthdb_protocol::message::{Request, Response};
use hearthdb_protocol::worker::{Context, catch_panic};
use std::cmp::Reverse;
use std::time::Duration;

const DEFAULT_DATABASE_LIMIT: u32 = 20;
const MAX_DATABASE_LIMIT: u32 = 1000;
/// Each listing costs every shard of a region some work, so one user's listings start at most this often.
const LISTING_INTERVAL: Duration = Duration::from_millis(50);
const MAX_LISTING_DELAY: Duration = Duration::from_secs(2);

/// Either returns a failure or arranges for the reply.
pub type ActivityHandler =
    fn(&mut FrontWorker, &mut dyn Context, ClientRequest, &User, &Command<'_>) -> Result<(), Failure>;

/// The earliest start of each user's next listing.
#[derive(Default)]
pub struct ListingSchedule(ShardedMap<UserId, Instant>);

impl ListingSchedule {
    fn reserve_start_time(&self, now: Instant, user: UserId) -> Option<Instant> {
        self.0.update_partition(&user, |start_times| {
            start_times.retain(|_, time| *time > now);
            let next_time = start_times.entry(user).or_insert(now);
            (*next_time - now <= MAX_LISTING_DELAY).then(|| std::mem::replace(next_time, *next_time + LISTING_INTERVAL))
        })
    }
}

pub fn list_operations(
    worker: &mut FrontWorker,
    _: &mut dyn Context,
    request: ClientRequest,
    user: &User,
    command: &Command<'_>,
) -> Result<(), Failure> {
    let listing = OperationListing::parse(command)?;
    if listing.includes_all_users {
        require_monitor(user, "currentOp")?;
    }
    let region = select_region(worker, listing.region_name.as_deref())?;
    let shard_request = Request::Activity(ActivityRequest::ListOperations {
        user: (!listing.includes_all_users).then_some(user.id),
        includes_idle: listing.includes_idle,
        max_count: MAX_OPERATIONS_PER_SHARD,
    });
    let start_time = worker.shared.listing_schedule.reserve_start_time(worker.now, user.id);
    let start_time =
        start_time.ok_or_else(|| Failure::for_overload(request.kind, "the user runs currentOp too often"))?;
    let finish = move |worker: &mut FrontWorker, context: &mut dyn Context, results| {
        let results = match results {
            Ok(results) => results,
            Err(error) => return send_result(worker, context, &request, Err(error)),
        };
        let (now_ms, random_seed) = (context.get_unix_time_ms(), context.generate_random());
        let build_reply = move || {
            let (reports, errors) = collect_items(results, |response| match response {
                ActivityResponse::Operations(reports) => Some(reports),
                _ => None,
            });
            catch_panic(|| listing.build_reply(reports, errors, now_ms, random_seed))
                .unwrap_or_else(|panic| Err(CommandError::new(ErrorCode::InternalError, panic.to_string())))
        };
        worker.await_request_job(context, request, build_reply, move |worker, context, result| {
            send_result(worker, context, &request, result);
        });
    };
    worker.continuations.await_time(start_time, move |worker, context| {
        call_data_shards(worker, context, region, shard_request, finish);
    });
    Ok(())
}

pub fn kill_operation(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    request: ClientRequest,
    user: &User,
    command: &Command<'_>,
) -> Result<(), Failure> {
    let opid: &str = Arguments::from_command(&command.body, &["op"])?.get_required("op")?;
    let target = parse_operation_id(opid).and_then(|(shard_name, id)| Some((find_data_shard(worker, shard_name)?, id)));
    let Some((shard, id)) = target else {
        let message = format!("op '{opid:.100}' is not an opid from currentOp, such as '1-2:345'");
        return Err(Failure::new(ErrorCode::BadValue, message));
    };
    let is_root = user.has_any_role(&[]);
    let shard_request = ActivityRequest::KillOperation { id, user: (!is_root).then_some(user.id) };
    tracing::info!(user = user.name.escape_debug().to_string(), %shard, id, "killOp");
    let receive = move |worker: &mut FrontWorker, context: &mut dyn Context, result: CallResult| {
        let result = result.map(|response| {
            let is_killed = matches!(response, Response::Activity(ActivityResponse::Killed(true)));
            let info = if is_killed { "killed the operation" } else { "the operation has ended, or is another user's" };
            rawdoc! { "info": info, "killed": is_killed }
        });
        send_result(worker, context, &request, result);
    };
    call_shard(worker, context, shard, Request::Activity(shard_request), Box::new(receive));
    Ok(())
}

pub fn list_top_databases(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    request: ClientRequest,
    user: &User,
    command: &Command<'_>,
) -> Result<(), Failure> {
    require_monitor(user, command.name)?;
    let arguments = Arguments::from_command(&command.body, &["sortBy", "region", "limit"])?;
    let region = select_region(worker, arguments.get_optional("region")?)?;
    let (resource, field_name) = match arguments.get_optional("sortBy")?.unwrap_or("cpu") {
        "cpu" => (Resource::Cpu, cstr!("cpuMicrosPerSecond")),
        "memory" => (Resource::Memory, cstr!("memoryBytes")),
        "disk" => (Resource::Disk, cstr!("diskBytes")),
        name => {
            return Err(Failure::new(
                ErrorCode::BadValue,
                format!("sortBy is '{name:.100}', expected cpu, memory or disk"),
            ));
        }
    };
    let max_count = arguments.get_optional("limit")?.unwrap_or(DEFAULT_DATABASE_LIMIT);
    if !(1..=MAX_DATABASE_LIMIT).contains(&max_count) {
        return Err(Failure::new(ErrorCode::BadValue, format!("limit must be 1 to {MAX_DATABASE_LIMIT}")));
    }
    let shard_request = Request::Activity(ActivityRequest::ListUsage { resource, max_count });
    call_data_shards(worker, context, region, shard_request, move |worker, context, results| {
        let results = match results {
            Ok(results) => results,
            Err(error) => return send_result(worker, context, &request, Err(error)),
        };
        let (mut usages, errors) = collect_items(results, |response| match response {
            ActivityResponse::Usage(usages) => Some(usages),
            _ => None,
        });
        usages.sort_by_key(|(_, usage)| Reverse(usage.amount));
        let databases = usages.into_iter().take(max_count as usize).map(|(shard, usage)| {
            let mut database: RawDocumentBuf = rawdoc! { "name": usage.name, "shard": shard.to_string() };
            database.append(field_name, usage.amount as i64);
            database
        });
        let reply =
            rawdoc! { "databases": databases.collect::<RawArrayBuf>(), "errors": RawArrayBuf::from_iter(errors) };
        send_result(worker, context, &request, Ok(reply));
    });
    Ok(())
}

fn select_region(worker: &FrontWorker, name: Option<&str>) -> Result<RegionId, CommandError> {
    name.map_or(Ok(worker.shared.settings.region), |name| find_region(worker.router.get_topology(), name))
}

/// Only a shard in a region's map is returned, because the router keeps state for every shard that is called.
fn find_data_shard(worker: &FrontWorker, name: &str) -> Option<ShardId> {
    let region = RegionId(name.split_once('-')?.0.parse().ok()?);
    let mut shards = worker.router.get_region_map(region)?.shards.keys().copied();
    shards.find(|shard| shard.is_data() && shard.to_string() == name)
}

/// Returns the items of all responses with their shards, and an error message for each shard without a response.
fn collect_items<T>(
    results: Vec<(ShardId, CallResult)>,
    get_items: impl Fn(ActivityResponse) -> Option<Vec<T>>,
) -> (Vec<(ShardId, T)>, Vec<String>) {
    let (mut items, mut errors) = (Vec::new(), Vec::new());
    for (shard, result) in results {
        match result
            .map(|response| if let Response::Activity(response) = response { get_items(response) } else { None })
        {
            Ok(Some(shard_items)) => items.extend(shard_items.into_iter().map(|item| (shard, item))),
            Ok(None) => errors.push(format!("shard {shard} answered with a response of another type")),
            Err(error) => errors.push(error.message.to_string()),
        }
    }
    (items, errors)
}

fn send_result(worker: &mut FrontWorker, context: &mut dyn Context, request: &ClientRequest, result: ReplyFields) {
    match worker.recheck_credential(request).and_then(|()| Ok(result?)) {
        Ok(fields) => worker.send_success(context, request, fields),
        Err(failure) => worker.send_failure(context, request, failure),
    }
}
