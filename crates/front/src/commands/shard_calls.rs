//! Calls to shards for commands that concern a region, not one database.

use crate::worker::continuation::{Continuation, split_continuation};
use crate::worker::{CallOwner, FrontWorker};
use hearthdb_base::{Instant, RegionId, ShardId};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::message::{Request, Response};
use hearthdb_protocol::topology::Topology;
use hearthdb_protocol::worker::Context;
use hearthdb_routing::CallOptions;
use std::time::Duration;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const MAP_TIMEOUT: Duration = Duration::from_secs(2);
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub type CallResult = Result<Response, CommandError>;

pub fn find_region(topology: &Topology, name: &str) -> Result<RegionId, CommandError> {
    topology.find_region(name).map(|region| region.id).ok_or_else(|| {
        let names: Vec<_> = topology.regions.iter().map(|region| region.name.as_str()).collect();
        let message = format!("unknown region '{name:.100}': the regions are {}", names.join(", "));
        CommandError::new(ErrorCode::BadValue, message)
    })
}

pub fn call_shard(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    shard: ShardId,
    request: Request,
    receive: Continuation<CallResult>,
) {
    call_shard_with_timeout(worker, context, shard, request, CALL_TIMEOUT, receive);
}

pub fn call_shard_with_timeout(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    shard: ShardId,
    request: Request,
    timeout: Duration,
    receive: Continuation<CallResult>,
) {
    let owner = CallOwner::Continuation(Box::new(move |worker, context, result| {
        let result = result.map_err(|error| {
            let message = format!("shard {shard} in region {}: {error}", worker.get_region_name(shard.region));
            CommandError::new(ErrorCode::HostUnreachable, message)
        });
        receive(worker, context, result);
    }));
    let options = CallOptions { timeout, expects_claim: false };
    worker.router.start_call(context, shard, request, options, owner);
}

/// Sends `request` to every data shard in the front's copy of the map of `region`, which is at most 300 ms old while the
/// region is reachable. The placement shard is not involved.
pub fn call_data_shards(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    region: RegionId,
    request: Request,
    finish: impl FnOnce(&mut FrontWorker, &mut dyn Context, Result<Vec<(ShardId, CallResult)>, CommandError>) + 'static,
) {
    list_data_shards(worker, context, region, move |worker, context, shards| {
        let shards = match shards {
            Ok(shards) => shards,
            Err(error) => return finish(worker, context, Err(error)),
        };
        let receivers =
            split_continuation(shards.len(), |worker, context, results| finish(worker, context, Ok(results)));
        for (shard, receive) in shards.into_iter().zip(receivers) {
            let receive = move |worker: &mut FrontWorker, context: &mut dyn Context, result| {
                receive(worker, context, (shard, result));
            };
            call_shard(worker, context, shard, request.clone(), Box::new(receive));
        }
    });
}

/// Passes at least one shard, or an error, to `resume`.
pub fn list_data_shards(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    region: RegionId,
    resume: impl FnOnce(&mut FrontWorker, &mut dyn Context, Result<Vec<ShardId>, CommandError>) + 'static,
) {
    await_data_shards(worker, context, region, worker.now + MAP_TIMEOUT, move |worker, context, shards| {
        if shards.is_empty() {
            let message = format!("the front knows no shard of region {}", worker.get_region_name(region));
            return resume(worker, context, Err(CommandError::new(ErrorCode::HostUnreachable, message)));
        }
        resume(worker, context, Ok(shards));
    });
}

/// Waits until `deadline` for the first map with a data shard, which a new front or a new region lacks.
fn await_data_shards(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    region: RegionId,
    deadline: Instant,
    resume: impl FnOnce(&mut FrontWorker, &mut dyn Context, Vec<ShardId>) + 'static,
) {
    let records = worker.router.get_region_map(region).into_iter().flat_map(|map| &map.shards);
    let shards: Vec<_> =
        records.filter(|(shard, entry)| shard.is_data() && !entry.record.is_abandoned()).map(|(id, _)| *id).collect();
    if !shards.is_empty() || worker.now >= deadline {
        return resume(worker, context, shards);
    }
    worker.continuations.await_time(worker.now + MAP_POLL_INTERVAL, move |worker, context| {
        await_data_shards(worker, context, region, deadline, resume);
    });
}
