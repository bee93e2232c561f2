//! The operator's commands for regions, stores and the catalog.

use super::{
    ClientRequest, ControlRequest, FrontWorker, ReplyFields, Responder, Result, build_unexpected_reply_error,
    validate_name,
};
use crate::authorization::{CATALOG_READER_ROLES, require_monitor};
use crate::commands::arguments::Arguments;
use crate::commands::shard_calls::{call_data_shards, call_shard, find_region};
use crate::connection::wire::convert_bson_error;
use crate::worker::continuation::split_continuation;
use bson::raw::{RawArrayBuf, RawDocument, RawDocumentBuf, cstr};
use bson::rawdoc;
use hearthdb_base::{RegionId, ShardId};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{CatalogStatus, Command, Query};
use hearthdb_protocol::data::DatabaseContention;
use hearthdb_protocol::message::{Request, Response};
use hearthdb_protocol::placement::{PlacementRequest, PlacementResponse, RegionStatus};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};
use hearthdb_protocol::worker::Context;
use std::cmp::Reverse;
use std::time::Duration;

const DEFAULT_CONTENTION_LIMIT: u32 = 20;

pub fn describe_region(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    require_monitor(&request.user, request.command.name)?;
    let region = find_region(
        worker.router.get_topology(),
        Arguments::from_command(&request.command.body, &[])?.get_required("describeRegion")?,
    )?;
    describe_placement(worker, context, region, request.respond);
    Ok(())
}

pub fn describe_catalog(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_any_role(&CATALOG_READER_ROLES)?;
    Arguments::from_command(&request.command.body, &[])?;
    fetch_catalog_status(worker, context, request.respond);
    Ok(())
}

/// Joins the status of the catalog's service with that of its replicas.
fn fetch_catalog_status(worker: &mut FrontWorker, context: &mut dyn Context, respond: Responder) {
    let mut responders = split_continuation(2, move |worker, context, results: Vec<ReplyFields>| {
        let status = results.into_iter().try_fold(RawDocumentBuf::new(), |mut status, part| {
            part?.iter().flatten().for_each(|(name, value)| status.append(name, value));
            Ok(status)
        });
        respond(worker, context, status);
    });
    worker.run_catalog_query(Query::GetStatus, responders.remove(0));
    let respond = responders.remove(0);
    let receive = move |worker: &mut FrontWorker, context: &mut dyn Context, result: Result<Response>| {
        let reply = result.and_then(|response| match response {
            Response::Placement(PlacementResponse::Described(status)) => {
                let group = status.shards.first().ok_or_else(build_unexpected_reply_error)?;
                let document = bson::serialize_to_raw_document_buf(group).map_err(convert_bson_error)?;
                let fields = document.iter().flatten();
                Ok(fields.filter(|(name, _)| ["replicas", "waitingFor"].contains(&name.as_str())).collect())
            }
            _ => Err(build_unexpected_reply_error()),
        });
        respond(worker, context, reply);
    };
    call_shard(worker, context, ShardId::CATALOG, Request::Placement(PlacementRequest::Describe), Box::new(receive));
}

/// Describes the catalog and every region. A part that does not respond has an `error` field instead.
pub fn describe_cluster(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    require_monitor(&request.user, request.command.name)?;
    Arguments::from_command(&request.command.body, &[])?;
    let (ids, names): (Vec<_>, Vec<_>) =
        worker.router.get_topology().regions.iter().map(|region| (region.id, region.name.clone())).unzip();
    let respond = request.respond;
    let mut responders = split_continuation(ids.len() + 1, move |worker, context, results: Vec<ReplyFields>| {
        let mut parts =
            results.into_iter().map(|result| result.unwrap_or_else(|error| rawdoc! { "error": error.message }));
        let catalog = parts.next_back().unwrap_or_default();
        let mut regions = RawArrayBuf::new();
        for (mut region, name) in parts.zip(names) {
            region.append(cstr!("name"), name);
            regions.push(region);
        }
        respond(worker, context, Ok(rawdoc! { "catalog": catalog, "regions": regions }));
    });
    fetch_catalog_status(worker, context, responders.remove(ids.len()));
    for (region, respond) in ids.into_iter().zip(responders) {
        describe_placement(worker, context, region, respond);
    }
    Ok(())
}

pub fn list_contended_databases(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    request: ControlRequest<'_>,
) -> Result {
    require_monitor(&request.user, request.command.name)?;
    let arguments = Arguments::from_command(&request.command.body, &["region", "limit"])?;
    let region = arguments
        .get_optional("region")?
        .map_or(Ok(worker.shared.settings.region), |name| find_region(worker.router.get_topology(), name))?;
    let limit = arguments.get_optional("limit")?.unwrap_or(DEFAULT_CONTENTION_LIMIT);
    let respond = request.respond;
    call_data_shards(worker, context, region, Request::ListContention, move |worker, context, results| {
        let results = results.map(|results| results.into_iter().map(|(_, result)| result).collect());
        respond(worker, context, results.map(|results| build_contention_reply(results, limit)));
    });
    Ok(())
}

pub fn add_region(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_root()?;
    let arguments = Arguments::from_command(&request.command.body, &["stores"])?;
    let name = validate_name("region", arguments.get_required("addRegion")?)?;
    let parse_store = |document| {
        let store = Arguments::from_document("stores", document, &["name", "address", "zone"])?;
        Ok(NodeDescriptor {
            name: validate_name("store", store.get_required("name")?)?,
            role: NodeRole::Store,
            region: name.clone(),
            zone: store.get_optional::<&str>("zone")?.unwrap_or_default().into(),
            peer_address: validate_name("host", store.get_required("address")?)?,
        })
    };
    let documents: Vec<&RawDocument> = arguments.get_required("stores")?;
    let stores = documents.into_iter().map(parse_store).collect::<Result<_>>()?;
    worker.run_catalog_command(context, request.client, Command::AddRegion { name, stores }, request.respond);
    Ok(())
}

pub fn remove_region(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_root()?;
    let name =
        validate_name("region", Arguments::from_command(&request.command.body, &[])?.get_required("removeRegion")?)?;
    worker.run_catalog_command(context, request.client, Command::RemoveRegion { name }, request.respond);
    Ok(())
}

pub fn add_catalog_node(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_root()?;
    let arguments = Arguments::from_command(&request.command.body, &["region", "address", "replaces"])?;
    let name = validate_name("node", arguments.get_required("addCatalogNode")?)?;
    let peer_address = validate_name("host", arguments.get_required("address")?)?;
    if peer_address.rsplit_once(':').is_none_or(|(host, port)| host.is_empty() || port.parse::<u16>().is_err()) {
        return Err(CommandError::new(
            ErrorCode::BadValue,
            format!("address must be HOST:PORT, found {peer_address:?}"),
        ));
    }
    let region = validate_name("region", arguments.get_required("region")?)?;
    let node = Box::new(NodeDescriptor { zone: name.clone(), name, role: NodeRole::Catalog, region, peer_address });
    let replaced_name = arguments.get_optional("replaces")?.map(|name| validate_name("node", name)).transpose()?;
    worker.run_catalog_command(
        context,
        request.client,
        Command::AddCatalogNode { node, replaced_name },
        request.respond,
    );
    Ok(())
}

pub fn configure_region(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_root()?;
    if Arguments(&request.command.body).get_optional::<bson::RawBsonRef<'_>>("archive")?.is_some() {
        return super::archive::configure_archive(worker, context, request);
    }
    let arguments = Arguments::from_command(&request.command.body, &["replicas", "minShards", "draining"])?;
    let region = find_region(worker.router.get_topology(), arguments.get_required("configureRegion")?)?;
    let change = match (
        arguments.get_optional("replicas")?,
        arguments.get_optional("minShards")?,
        arguments.get_optional("draining")?,
    ) {
        (None, None, Some(is_draining)) => {
            let name = arguments.get_required::<&str>("configureRegion")?.to_owned();
            worker.run_catalog_command(
                context,
                request.client,
                Command::SetRegionDraining { name, is_draining },
                request.respond,
            );
            return Ok(());
        }
        (Some(replica_count), None, None) => PlacementRequest::SetReplicaCount { replica_count },
        (None, Some(shard_count), None) => PlacementRequest::SetMinShardCount { shard_count },
        _ => {
            return Err(CommandError::new(
                ErrorCode::BadValue,
                "configureRegion takes one of replicas, minShards, draining and archive",
            ));
        }
    };
    change_placement(worker, context, request.client, region, change, request.respond);
    Ok(())
}

pub fn decommission_store(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_root()?;
    let arguments = Arguments::from_command(&request.command.body, &["region", "cancel"])?;
    let region = find_region(worker.router.get_topology(), arguments.get_required("region")?)?;
    let change = PlacementRequest::SetDecommissioned {
        store: validate_name("store", arguments.get_required("decommissionStore")?)?,
        is_decommissioned: arguments.get_optional("cancel")? != Some(true),
    };
    change_placement(worker, context, request.client, region, change, request.respond);
    Ok(())
}

pub fn build_catalog_status(status: &CatalogStatus) -> RawDocumentBuf {
    let directories = status.regions.iter().map(|region| {
        let lag = rawdoc! { "control": region.lag.control as i64, "names": region.lag.names as i64 };
        rawdoc! { "name": region.name.as_str(), "isReachable": region.is_reachable, "isDraining": region.is_draining, "lag": lag }
    });
    rawdoc! {
        "databaseCount": status.database_count as i64,
        "userCount": status.user_count as i64,
        "queuedMoveCount": status.queued_move_count as i64,
        "runningMoveCount": status.running_move_count as i64,
        "pendingCleanupCount": status.pending_cleanup_count as i64,
        "schemaFailureCount": status.schema_failure_count as i64,
        "regions": directories.collect::<RawArrayBuf>(),
        "removedRegions": status.removed_regions.iter().map(String::as_str).collect::<RawArrayBuf>(),
    }
}

fn build_region_status(status: &RegionStatus) -> bson::error::Result<RawDocumentBuf> {
    let mut reply = bson::serialize_to_document(status)?;
    let documents = reply.get_array_mut("shards")?.iter_mut().filter_map(|shard| shard.as_document_mut());
    for (document, shard) in documents.zip(&status.shards) {
        document.insert("id", shard.id.to_string());
    }
    RawDocumentBuf::try_from(&reply)
}

fn build_contention_reply(results: Vec<Result<Response>>, limit: u32) -> RawDocumentBuf {
    let mut databases: Vec<DatabaseContention> = Vec::new();
    let mut errors = RawArrayBuf::new();
    for result in results {
        match result {
            Ok(Response::Contention(contention)) => databases.extend(contention),
            result => errors.push(result.err().unwrap_or_else(build_unexpected_reply_error).message),
        }
    }
    databases.sort_by_key(|database| Reverse((database.conflict_count, database.repair_count)));
    let documents = databases.into_iter().take(limit as usize).map(|database| {
        rawdoc! {
            "name": database.name,
            "conflictCount": database.conflict_count as i64,
            "repairCount": database.repair_count as i64,
            "queuedTransactionCount": database.queued_transaction_count as i64,
        }
    });
    rawdoc! { "databases": documents.collect::<RawArrayBuf>(), "errors": errors }
}

fn build_placement_reply(response: Response) -> ReplyFields {
    match response {
        Response::Placement(PlacementResponse::Described(status)) => {
            build_region_status(&status).map_err(convert_bson_error)
        }
        Response::Placement(PlacementResponse::Done) => Ok(rawdoc! {}),
        Response::Placement(PlacementResponse::Rejected { reason }) => {
            Err(CommandError::new(ErrorCode::BadValue, reason))
        }
        _ => Err(build_unexpected_reply_error()),
    }
}

fn call_placement(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    region: RegionId,
    request: PlacementRequest,
    receive: impl FnOnce(&mut FrontWorker, &mut dyn Context, Result<Response>) + 'static,
) {
    call_shard(worker, context, ShardId::for_placement(region), Request::Placement(request), Box::new(receive));
}

fn describe_placement(worker: &mut FrontWorker, context: &mut dyn Context, region: RegionId, respond: Responder) {
    call_placement(worker, context, region, PlacementRequest::Describe, |worker, context, result| {
        respond(worker, context, result.and_then(build_placement_reply));
    });
}

/// Sends `change` with a reservation that was made while its client was waiting. The reservation also converts the
/// request's earliest send time to the clock of the placement leader, which rejects it after any later change.
fn change_placement(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    client: ClientRequest,
    region: RegionId,
    change: PlacementRequest,
    respond: Responder,
) {
    call_placement(worker, context, region, PlacementRequest::ReserveChange, move |worker, context, result| {
        if let Err(error) = worker.check_next_step(context, &client) {
            return respond(worker, context, Err(error));
        }
        let request = match result {
            Ok(Response::Placement(PlacementResponse::Reserved { reservation, time_us })) => {
                let send_time = worker.find_checked_request(&client).map(|checked| checked.earliest_send_time);
                let max_age = send_time.map_or(Duration::ZERO, |time| worker.now - time);
                let earliest_send_time_us = time_us.saturating_sub(max_age.as_micros() as u64);
                PlacementRequest::ChangeInOrder { reservation, earliest_send_time_us, change: Box::new(change) }
            }
            result => return respond(worker, context, result.and(Err(build_unexpected_reply_error()))),
        };
        call_placement(worker, context, region, request, move |worker, context, result| {
            let now = worker.now;
            let reply = result.and_then(|response| match (response, worker.find_checked_request(&client)) {
                (Response::Placement(PlacementResponse::Late), Some(checked)) => Err(checked.reject_command(now, None)),
                // A change can be repeated without harm, so it does not matter that an earlier delivery may have made it.
                (Response::Placement(PlacementResponse::Outdated), Some(checked)) if checked.will_be_repeated => {
                    Err(checked.reject_command(now, None))
                }
                (Response::Placement(PlacementResponse::Late | PlacementResponse::Outdated), _) => {
                    let message = "the outcome is unknown: the region has had another change or an election meanwhile";
                    Err(CommandError::new(ErrorCode::HostUnreachable, message))
                }
                (response, _) => build_placement_reply(response),
            });
            respond(worker, context, reply);
        });
    });
}
