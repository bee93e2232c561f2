//! Parses `currentOp` and `$currentOp`, and turns the shards' reports into their replies.

use super::arguments::{Arguments, build_type_error, build_unsupported_error};
use super::parser::{Command, build_lsid};
use crate::authorization::ADMIN_DATABASE;
use crate::connection::wire::convert_bson_error;
use crate::origin::Origin;
use bson::raw::{CStr, RawArrayBuf, RawBsonRef, RawDocument, RawDocumentBuf, cstr};
use bson::rawdoc;
use bytes::Bytes;
use hearthdb_base::ShardId;
use hearthdb_document::{
    CollectionReader, CommandError, Document, DocumentSink, Environment, ErrorCode, Pipeline, Result, Scope, Selection,
};
use hearthdb_protocol::activity::{OperationReport, OperationState};
use std::cell::{Cell, RefCell};
use std::cmp::Reverse;

/// The oldest operations of each shard that a filter sees.
pub const MAX_OPERATIONS_PER_SHARD: u32 = 1000;
/// A reply ends before this size, and is then marked as truncated.
const MAX_REPLY_BYTES: usize = 15 << 20;
const MAX_PIPELINE_MEMORY_BYTES: usize = 32 << 20;
const MAX_PIPELINE_WORK_US: u64 = 500_000;
/// The options of `$currentOp`. A shard has no connections, and a command is always reduced to its shape.
const STAGE_OPTIONS: [&str; 5] = ["allUsers", "idleSessions", "region", "idleConnections", "truncateOps"];
/// The options that must be false.
const UNSUPPORTED_STAGE_OPTIONS: [&str; 4] = ["idleCursors", "localOps", "backtrace", "targetAllNodes"];

pub struct OperationListing {
    pub includes_all_users: bool,
    pub includes_idle: bool,
    pub region_name: Option<String>,
    is_aggregation: bool,
    /// The stages that select from the operations.
    stages: RawArrayBuf,
}

/// Returns the `$currentOp` stage of an `aggregate` command that starts with one.
pub fn find_current_op_stage<'a>(command: &'a Command<'_>) -> Option<&'a RawDocument> {
    if command.name != "aggregate" || command.database != ADMIN_DATABASE {
        return None;
    }
    let stage = command.body.get_array("pipeline").ok()?.get_document(0).ok()?;
    stage.iter().next()?.is_ok_and(|(name, _)| name.as_str() == "$currentOp").then_some(stage)
}

impl OperationListing {
    pub fn parse(command: &Command<'_>) -> Result<Self> {
        match find_current_op_stage(command) {
            Some(stage) => Self::parse_aggregation(command, stage),
            None => Self::parse_command(command),
        }
    }

    fn parse_command(command: &Command<'_>) -> Result<Self> {
        let arguments = Arguments(&command.body);
        arguments.get_optional::<bool>("$all")?;
        let is_option = |name: &str| matches!(name, "$all" | "$ownOps" | "$truncateOps" | "region");
        let fields = command.body.iter().flatten().skip(1);
        let filter: RawDocumentBuf = fields.filter(|(name, _)| !is_option(name.as_str())).collect();
        Ok(Self {
            includes_all_users: arguments.get_optional("$ownOps")? != Some(true),
            includes_idle: true,
            region_name: arguments.get_optional::<&str>("region")?.map(String::from),
            is_aggregation: false,
            stages: [rawdoc! { "$match": filter }].into_iter().collect(),
        })
    }

    fn parse_aggregation(command: &Command<'_>, stage: &RawDocument) -> Result<Self> {
        let arguments = Arguments::from_command(&command.body, &["pipeline", "cursor", "allowDiskUse"])?;
        if !matches!(arguments.get_required::<i64>("aggregate"), Ok(1)) {
            return Err(CommandError::new(ErrorCode::InvalidNamespace, "$currentOp requires {aggregate: 1}"));
        }
        let options = Arguments::from_document("pipeline", stage, &["$currentOp"])?.get_required("$currentOp")?;
        let known_options = [&STAGE_OPTIONS[..], &UNSUPPORTED_STAGE_OPTIONS].concat();
        let options = Arguments::from_document("$currentOp", options, &known_options)?;
        for name in UNSUPPORTED_STAGE_OPTIONS {
            if options.get_optional(name)? == Some(true) {
                return Err(build_unsupported_error(&format!("$currentOp.{name}")));
            }
        }
        let stages = command.body.get_array("pipeline").map_err(|_| build_type_error("pipeline", "an array"))?;
        Ok(Self {
            includes_all_users: options.get_optional("allUsers")? == Some(true),
            includes_idle: options.get_optional("idleSessions")? != Some(false),
            region_name: options.get_optional::<&str>("region")?.map(String::from),
            is_aggregation: true,
            stages: stages.into_iter().flatten().skip(1).collect(),
        })
    }

    /// Runs on a job thread. `errors` describes the shards that did not respond.
    pub fn build_reply(
        &self,
        mut reports: Vec<(ShardId, OperationReport)>,
        errors: Vec<String>,
        now_ms: i64,
        random_seed: u64,
    ) -> Result<RawDocumentBuf> {
        reports.sort_by_key(|(_, report)| Reverse(get_age_us(report)));
        let (operations, total_count, is_truncated) = self.select_operations(&reports, now_ms, random_seed)?;
        let mut reply = match self.is_aggregation {
            true => rawdoc! { "cursor": { "firstBatch": operations, "id": 0_i64, "ns": "admin.$cmd.aggregate" } },
            false => rawdoc! { "inprog": operations, "totalCount": total_count },
        };
        reply.append(cstr!("errors"), errors.into_iter().collect::<RawArrayBuf>());
        reply.append(cstr!("truncated"), is_truncated);
        Ok(reply)
    }

    /// Returns the selected operations that fit in a reply, the number of all selected ones, and whether some did not fit.
    fn select_operations(
        &self,
        reports: &[(ShardId, OperationReport)],
        now_ms: i64,
        random_seed: u64,
    ) -> Result<(RawArrayBuf, i64, bool)> {
        let (regex_cache, work_us) = (RefCell::default(), Cell::new(0));
        let charge_work = |duration_us| {
            work_us.update(|total_us| total_us + duration_us);
            if work_us.get() <= MAX_PIPELINE_WORK_US {
                return Ok(());
            }
            let message = format!("currentOp exceeds the work limit of {MAX_PIPELINE_WORK_US} microseconds");
            Err(CommandError::new(ErrorCode::BadValue, message))
        };
        let environment = Environment::new(now_ms, random_seed, MAX_PIPELINE_MEMORY_BYTES, &regex_cache, &charge_work);
        let scope = Scope::new(&environment, None, &[]);
        let pipeline = Pipeline::parse(Document::new(self.stages.as_bytes()).iter_values(), &scope)?;
        let mut push_operations = |sink: &mut DocumentSink<'_>| {
            for (shard, report) in reports {
                if !sink(describe_operation(*shard, report).into_bytes().into())? {
                    break;
                }
            }
            Ok(())
        };
        let (mut operations, mut total_count, mut is_truncated) = (RawArrayBuf::new(), 0, false);
        pipeline.run(&mut push_operations, &NoCollections, &scope, &mut |document: Bytes| {
            total_count += 1;
            is_truncated |= operations.as_bytes().len() + document.len() > MAX_REPLY_BYTES;
            if !is_truncated {
                operations.push(RawDocument::from_bytes(&document).map_err(convert_bson_error)?);
            }
            Ok(true)
        })?;
        Ok((operations, total_count, is_truncated))
    }
}

/// The collections of `admin`, which are empty.
struct NoCollections;

impl CollectionReader for NoCollections {
    fn read_documents(&self, _: &str, _: &Selection<'_>, _: &Scope<'_>, _: &mut DocumentSink<'_>) -> Result<()> {
        Ok(())
    }

    fn needs_full_scan(&self, _: &str, _: &Selection<'_>, _: &Scope<'_>) -> Result<bool> {
        Ok(false)
    }
}

fn get_age_us(report: &OperationReport) -> u64 {
    report.transaction.map_or(0, |transaction| transaction.open_us).max(report.duration_us)
}

/// Splits an `opid` into the name of a shard and the shard's id of the operation.
pub fn parse_operation_id(opid: &str) -> Option<(&str, u64)> {
    let (shard_name, id) = opid.split_once(':')?;
    Some((shard_name, id.parse().ok()?))
}

fn describe_operation(shard: ShardId, report: &OperationReport) -> RawDocumentBuf {
    let origin = Origin::decode(&report.origin);
    let is_active = report.state != OperationState::Idle;
    let namespace = match report.collection_name.as_str() {
        "" => report.database_name.clone(),
        collection_name => format!("{}.{collection_name}", report.database_name),
    };
    let mut command = RawDocumentBuf::new();
    if let (true, Ok(name)) = (is_active, <&CStr>::try_from(report.command_name.as_str())) {
        command.append(
            name,
            match report.collection_name.as_str() {
                "" => RawBsonRef::Int32(1),
                collection_name => RawBsonRef::String(collection_name),
            },
        );
    }
    origin.comment.inspect(|comment| command.append(cstr!("comment"), *comment));
    command.append(cstr!("$db"), report.database_name.as_str());
    let mut operation = rawdoc! {
        "opid": format!("{shard}:{}", report.id),
        "type": if is_active { "op" } else { "idleSession" },
        "active": is_active,
        "state": match report.state {
            OperationState::Running => "running",
            OperationState::WaitingForThread => "waitingForThread",
            OperationState::WaitingForMemory => "waitingForMemory",
            OperationState::WaitingForDatabase => "waitingForDatabase",
            OperationState::WaitingForRetrySlot => "waitingForRetrySlot",
            OperationState::Idle => "idle",
        },
        "op": match report.command_name.as_str() {
            "" => "none",
            "find" => "query",
            "getMore" => "getmore",
            "delete" => "remove",
            name @ ("insert" | "update") => name,
            _ => "command",
        },
        "ns": namespace,
        "effectiveUsers": [{ "user": origin.user_name, "db": ADMIN_DATABASE }],
        "front": origin.front_name,
        "shard": shard.to_string(),
        "command": command,
        "shape": report.command_shape.as_str(),
        "secs_running": (report.duration_us / 1_000_000) as i64,
        "microsecs_running": report.duration_us as i64,
        "memoryBytes": report.memory_bytes as i64,
    };
    let plan_summary = report.plan_summary.as_deref();
    for (name, text) in [
        (cstr!("appName"), origin.application_name),
        (cstr!("comment"), origin.comment),
        (cstr!("planSummary"), plan_summary),
    ] {
        text.inspect(|text| operation.append(name, *text));
    }
    origin.session.inspect(|session| operation.append(cstr!("lsid"), build_lsid(*session)));
    if let Some(transaction) = report.transaction {
        let parameters = rawdoc! { "txnNumber": transaction.number as i64, "autocommit": false };
        operation.append(
            cstr!("transaction"),
            rawdoc! { "parameters": parameters, "timeOpenMicros": transaction.open_us as i64 },
        );
    }
    operation
}
