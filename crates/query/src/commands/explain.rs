//! `explain`: describes how a command selects its documents, in MongoDB's stage names. It never writes.

use hearthdb_document::{Document, OwnedValue, Result, Selection, Value, Writer, to_text};

use super::modify::Modification;
use super::read::ReadRequest;
use super::write::WriteBatch;
use super::{check_option_names, count, get_command_name};
use crate::StatementOutput;
use crate::metadata::{Collection, Index};
use crate::planner::{Order, Plan};
use crate::query::{Query, Source};
use crate::scan::Scan;
use crate::statement::Statement;

/// The generic fields that drivers leave inside the explained command.
const GENERIC_FIELDS: [&str; 6] = ["$db", "comment", "explain", "maxTimeMS", "readConcern", "writeConcern"];

pub(super) fn explain_command(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    check_option_names(command, &["verbosity"])?;
    let is_executed =
        match command.get("verbosity").replace_missing("executionStats".into()).require_str("verbosity")? {
            "queryPlanner" => false,
            "executionStats" | "allPlansExecution" => true,
            verbosity => fail!(
                BadValue,
                "verbosity must be queryPlanner, executionStats or allPlansExecution, but is {verbosity:?}"
            ),
        };
    explain_selection(statement, command.get("explain").require_document("explain")?, is_executed)
}

pub(super) fn explain_selection(
    statement: &Statement<'_>,
    command: Document<'_>,
    is_executed: bool,
) -> Result<StatementOutput> {
    // The stripped command and the reply each have a copy.
    statement.environment.retain_memory(2 * command.as_bytes().len())?;
    let mut stripped = Writer::default();
    command
        .iter_elements()
        .filter(|field| !GENERIC_FIELDS.contains(&to_text(field.name)))
        .for_each(|field| stripped.append_element(field));
    let stripped = stripped.into_value();
    let (query, request) = parse_query(stripped.as_document())?;
    let describe_scan = |mut scan: Scan, source: &Source<'_, '_>, selection: Selection<'_>| {
        let index_count = source.collection.map_or(0, |collection| collection.indexes.len());
        // Each range can name another index than the previous one.
        let range_count = if scan.plan.has_duplicates { scan.plan.ranges.len() } else { 1 };
        statement.environment.check_memory(1024 * range_count)?;
        statement.environment.charge_work(5 * index_count * scan.plan.ranges.len() + 500 * range_count)?;
        let is_covered = scan.find_coverage(source, &selection)?.is_some();
        let winning_plan = describe_plan(source.collection, &scan.plan, &selection, is_covered);
        let namespace = statement.format_namespace(query.collection_name);
        let planner = build_document! {
            "namespace" => namespace.as_str(),
            "winningPlan" => winning_plan.as_value(),
            "rejectedPlans" => Value::Array(Document::EMPTY),
        };
        let mut reply = Writer::default();
        reply.append("explainVersion", "1");
        reply.append("queryPlanner", planner.as_value());
        if is_executed {
            let returned_count = scan.count_documents(source, &selection)?;
            let statistics = build_document! {
                "executionSuccess" => true,
                "nReturned" => returned_count,
                "totalKeysExamined" => scan.examined_key_count,
                "totalDocsExamined" => scan.examined_document_count,
                "executionStages" => winning_plan.as_value(),
            };
            reply.append("executionStats", statistics.as_value());
        }
        reply.append("command", command);
        Ok(StatementOutput::from_reply(reply))
    };
    query.with_source(statement, |source| match request {
        Some(request) if request.stages.is_none() && source.find_view().is_none() => {
            let (selection, _) = request.parse_find(&source.scope)?;
            describe_scan(source.start_scan(&selection)?, source, selection)
        }
        Some(request) => request.with_pipeline(source, |mut pipeline, source| {
            let selection = pipeline.optimize(&source.scope)?;
            describe_scan(source.start_pipeline_scan(&selection, &mut pipeline)?, source, selection)
        }),
        None => {
            let selection = query.parse_selection(&source.scope)?;
            describe_scan(source.start_scan(&selection)?, source, selection)
        }
    })
}

/// Returns the command's query, and the whole request if it is a `find` or an `aggregate`.
fn parse_query(command: Document<'_>) -> Result<(Query<'_>, Option<ReadRequest<'_>>)> {
    let query = match get_command_name(command) {
        b"find" | b"aggregate" => return ReadRequest::parse(command).map(|request| (request.query, Some(request))),
        b"count" | b"distinct" => count::parse_query(command)?,
        b"findAndModify" | b"findandmodify" => Modification::parse_find_and_modify(command)?.0.query,
        name @ (b"update" | b"delete") => {
            let WriteBatch { mut template, entries, .. } = WriteBatch::parse(command, &format!("{}s", to_text(name)))?;
            let Some((_, entry)) = entries.get_only_field() else {
                fail!(InvalidLength, "an explained write must have exactly one entry")
            };
            template.parse_entry(command, entry, name == b"update")?;
            template.query
        }
        name => fail!(IllegalOperation, "cannot explain the command '{}'", to_text(name)),
    };
    Ok((query, None))
}

fn describe_plan(
    collection: Option<&Collection<'_>>,
    plan: &Plan,
    selection: &Selection<'_>,
    is_covered: bool,
) -> OwnedValue {
    let Some(collection) = collection.filter(|_| !plan.ranges.is_empty()) else {
        return build_document! { "stage" => "EOF" };
    };
    let mut indexes: Vec<_> =
        plan.ranges.iter().rev().filter_map(|range| collection.find_index_of_key(&range.start)).collect();
    indexes.dedup_by_key(|index| index.id);
    let direction = if plan.is_reverse { "backward" } else { "forward" };
    let describe_index_scan = |index: &Index<'_>| {
        build_document! {
            "stage" => "IXSCAN",
            "keyPattern" => index.key,
            "indexName" => index.name,
            "isMultiKey" => index.multikey_fields != 0,
            "isUnique" => index.is_unique,
            "isSparse" => index.pattern.is_sparse,
            "isPartial" => index.partial_filter.is_some(),
            "direction" => direction,
        }
    };
    let describe_fetch = |input: OwnedValue| build_document! { "stage" => "FETCH", "inputStage" => input.as_value() };
    let mut stage = match (&indexes[..], &plan.ranges[..]) {
        _ if let Some(text) = &plan.text
            && let Some(index) = collection.indexes.iter().find(|index| index.id == text.index_id) =>
        {
            let fetch = describe_fetch(describe_index_scan(index));
            build_document! { "stage" => "TEXT_MATCH", "indexName" => index.name, "inputStage" => fetch.as_value() }
        }
        _ if plan.near.is_some() => build_document! { "stage" => "GEO_NEAR" },
        _ if plan.is_collection_scan => build_document! { "stage" => "COLLSCAN", "direction" => direction },
        ([index], [range]) if index.is_primary && range.end.is_none() => return build_document! { "stage" => "IDHACK" },
        ([index], _) if is_covered => {
            build_document! { "stage" => "PROJECTION_COVERED", "inputStage" => describe_index_scan(index).as_value() }
        }
        ([index], _) => describe_fetch(describe_index_scan(index)),
        _ => {
            let scans: Vec<_> = indexes.into_iter().map(describe_index_scan).collect();
            let scans: OwnedValue = scans.iter().map(|scan| scan.as_value()).collect();
            describe_fetch(build_document! { "stage" => "OR", "inputStages" => scans.as_value() })
        }
    };
    if plan.order != Order::Sorted {
        stage = build_document! { "stage" => "SORT", "inputStage" => stage.as_value() };
    }
    if selection.skip > 0 {
        stage = build_document! { "stage" => "SKIP", "skipAmount" => selection.skip, "inputStage" => stage.as_value() };
    }
    if selection.limit != usize::MAX {
        stage =
            build_document! { "stage" => "LIMIT", "limitAmount" => selection.limit, "inputStage" => stage.as_value() };
    }
    stage
}
