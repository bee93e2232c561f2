//! `describeNodes` and `finalizeUpgrade`.
//!
//! No list of the fronts exists. But every front polls its directory's leader, every store reports to its placement leader,
//! and every catalog node follows the catalog's. So those leaders together are connected to all running nodes.

use super::{ControlRequest, FrontWorker, Result, build_unexpected_reply_error};
use crate::authorization::require_monitor;
use crate::commands::arguments::Arguments;
use crate::commands::shard_calls::{CallResult, call_shard};
use crate::worker::continuation::split_continuation;
use bson::raw::{RawArrayBuf, RawDocumentBuf, cstr};
use bson::{DateTime, rawdoc};
use hearthdb_base::ShardId;
use hearthdb_base::cluster_version::{ClusterVersion, get_active_version};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::message::{Request, Response};
use hearthdb_protocol::node_report::{NodeListing, NodeReport};
use hearthdb_protocol::topology::NodeRole;
use hearthdb_protocol::worker::Context;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
struct NodeReports {
    reports: BTreeMap<String, NodeReport>,
    members: BTreeSet<String>,
    /// Those of the leaders that did not respond.
    errors: Vec<String>,
}

impl NodeReports {
    fn add_result(&mut self, result: CallResult) {
        match result {
            Ok(Response::Nodes(NodeListing { reports, members })) => {
                self.members.extend(members);
                for report in reports {
                    let known = self.reports.get(&report.name);
                    if known.is_none_or(|known| known.versions.finalized < report.versions.finalized) {
                        self.reports.insert(report.name.clone(), report);
                    }
                }
            }
            result => self.errors.push(result.err().unwrap_or_else(build_unexpected_reply_error).message),
        }
    }

    fn iterate_unreachable_nodes(&self) -> impl Iterator<Item = &str> {
        self.members.iter().filter(|name| !self.reports.contains_key(*name)).map(String::as_str)
    }

    /// Returns the newest version that any node supports.
    fn get_target_version(&self) -> ClusterVersion {
        self.reports.values().map(|report| report.versions.supported.max).fold(get_active_version(), Ord::max)
    }

    /// Returns why a finalization could exclude a node.
    fn explain_finalization_rejection(&self) -> Option<String> {
        let target = self.get_target_version();
        let old_reports = self.reports.values().filter(|report| report.versions.supported.max < target);
        let old_nodes = Vec::from_iter(old_reports.map(|report| report.name.as_str()));
        let unreachable_nodes = Vec::from_iter(self.iterate_unreachable_nodes());
        if !old_nodes.is_empty() {
            Some(format!("these nodes have a binary without cluster version {target}: {}", old_nodes.join(", ")))
        } else if !unreachable_nodes.is_empty() {
            Some(format!("these nodes are unreachable: {}; start or decommission them", unreachable_nodes.join(", ")))
        } else {
            self.errors.first().cloned()
        }
    }

    fn build_reply(&self, unix_time_ms: i64) -> RawDocumentBuf {
        let nodes = self.reports.values().map(|report| describe_node(report, unix_time_ms / 1000));
        let mut reply = rawdoc! {
            "clusterVersion": i32::from(get_active_version().0),
            "targetVersion": i32::from(self.get_target_version().0),
            "nodes": nodes.collect::<RawArrayBuf>(),
            "unreachableNodes": self.iterate_unreachable_nodes().collect::<RawArrayBuf>(),
            "errors": self.errors.iter().map(String::as_str).collect::<RawArrayBuf>(),
        };
        if let Some(reason) =
            self.explain_finalization_rejection().filter(|_| self.get_target_version() > get_active_version())
        {
            reply.append(cstr!("waitingFor"), reason);
        }
        reply
    }
}

fn describe_node(report: &NodeReport, unix_time: i64) -> RawDocumentBuf {
    let mut node = rawdoc! {
        "node": report.name.as_str(),
        "role": match report.role {
            NodeRole::Front => "front",
            NodeRole::Store => "store",
            NodeRole::Catalog => "catalog",
        },
        "region": report.region.as_str(),
        "release": report.release.as_str(),
        "clusterVersion": i32::from(report.versions.get_active_version().0),
        "minVersion": i32::from(report.versions.supported.min.0),
        "maxVersion": i32::from(report.versions.supported.max.0),
    };
    if let Some(certificate) = report.certificate {
        node.append(cstr!("certificateExpiry"), DateTime::from_millis(certificate.expiry_time.saturating_mul(1000)));
        let state = match unix_time {
            time if time > certificate.expiry_time => "expired",
            time if time >= certificate.warning_time => "expiring",
            _ => "valid",
        };
        node.append(cstr!("certificateState"), state);
    }
    node
}

fn query_node_reports(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    finish: impl FnOnce(&mut FrontWorker, &mut dyn Context, NodeReports) + 'static,
) {
    let regions = worker.router.get_topology().regions.iter();
    let shards = regions.flat_map(|region| [ShardId::for_directory(region.id), ShardId::for_placement(region.id)]);
    let shards = Vec::from_iter(shards.chain([ShardId::CATALOG]));
    let receivers = split_continuation(shards.len(), move |worker, context, results: Vec<CallResult>| {
        let mut node_reports = NodeReports::default();
        results.into_iter().for_each(|result| node_reports.add_result(result));
        finish(worker, context, node_reports);
    });
    for (shard, receive) in shards.into_iter().zip(receivers) {
        call_shard(worker, context, shard, Request::DescribeNodes, receive);
    }
}

pub fn describe_nodes(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    require_monitor(&request.user, request.command.name)?;
    Arguments::from_command(&request.command.body, &[])?;
    let respond = request.respond;
    query_node_reports(worker, context, |worker, context, node_reports| {
        let reply = node_reports.build_reply(context.get_unix_time_ms());
        respond(worker, context, Ok(reply));
    });
    Ok(())
}

pub fn finalize_upgrade(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_root()?;
    Arguments::from_command(&request.command.body, &[])?;
    let ControlRequest { client, respond, .. } = request;
    query_node_reports(worker, context, move |worker, context, node_reports| {
        if let Err(error) = worker.check_next_step(context, &client) {
            return respond(worker, context, Err(error));
        }
        let version = node_reports.get_target_version();
        let result = node_reports
            .explain_finalization_rejection()
            .map_or_else(|| context.finalize_cluster_version(version), Err);
        if let Err(reason) = result {
            let message = format!("the upgrade was not finalized: {reason}");
            return respond(worker, context, Err(CommandError::new(ErrorCode::IllegalOperation, message)));
        }
        // The new version precedes these requests on their connections, so a leader that responds has stored it.
        query_node_reports(worker, context, move |worker, context, node_reports| {
            let reply = match node_reports.errors.first() {
                None => Ok(rawdoc! { "clusterVersion": i32::from(version.0) }),
                Some(cause) => {
                    let message =
                        format!("the finalization has started, and its outcome is unknown; repeat it: {cause}");
                    Err(CommandError::new(ErrorCode::HostUnreachable, message))
                }
            };
            respond(worker, context, reply);
        });
    });
    Ok(())
}
