//! Stages that fail on a document that a later stage excludes.

mod support;

use support::Database;

const CONVERSION: &str = "{$set: {value: {$toInt: '$text'}}}";
const LOOKUP: &str = "{$lookup: {from: 'rows', let: {value: {$toInt: '$text'}}, pipeline: [], as: 'value'}}";

fn create_rows() -> Database {
    let mut database = Database::default();
    for (id, text) in ["header", "1", "2"].into_iter().enumerate() {
        database.run_command(&format!("{{insert: 'rows', documents: [{{_id: {id}, text: '{text}', tags: [1, 2]}}]}}"));
    }
    database
}

fn build_command(stages: &[&str]) -> String {
    format!("{{aggregate: 'rows', pipeline: [{}, {{$project: {{_id: 1}}}}]}}", stages.join(", "))
}

#[test]
fn ignore_a_failure_only_if_unchanged_fields_determine_the_match() {
    let mut database = create_rows();
    for stage in [CONVERSION, LOOKUP] {
        for filter in [
            "{$match: {_id: 1}}",
            "{$match: {$expr: {$eq: ['$_id', 1]}}}",
            "{$match: {$expr: {$let: {vars: {id: '$$ROOT._id'}, in: {$eq: ['$$id', 1]}}}}}",
            "{$match: {$expr: {$toInt: '$text'}, _id: 1}}",
        ] {
            database.check_results(&build_command(&[stage, filter]), "[{_id: 1}]");
        }
        // Each is false for the input of `stage`.
        for expression in [
            "'$value'",
            "{$getField: 'value'}",
            "{$gt: [{$size: {$objectToArray: '$$ROOT'}}, 3]}",
            "{$let: {vars: {copy: '$value'}, in: '$$copy'}}",
            "{$cond: [false, false, '$value']}",
            "{$convert: {input: null, to: 'int', onNull: '$value'}}",
            "{$gt: [{$rand: {}}, 1]}",
        ] {
            database.check_error(&build_command(&[stage, &format!("{{$match: {{$expr: {expression}}}}}")]), 241, "");
        }
    }
}

#[test]
fn ignore_a_failure_only_if_the_document_is_skipped() {
    let mut database = create_rows();
    for (later_stages, expected) in [
        ("{$skip: 3}", Some("[{_id: 1}, {_id: 2}, {_id: 2}]")),
        ("{$skip: 1}, {$limit: 2}, {$skip: 1}", Some("[{_id: 1}]")),
        ("{$limit: 1}, {$skip: 1}", Some("[]")),
        ("{$match: {tags: 2}}, {$skip: 1}", Some("[{_id: 1}, {_id: 2}]")),
        ("{$lookup: {from: 'rows', pipeline: [], as: 'all'}}, {$skip: 5}", Some("[{_id: 2}]")),
        ("{$skip: 1}", None),
        ("{$match: {value: null}}, {$skip: 2}", None),
        ("{$sort: {_id: -1}}, {$skip: 2}", None),
        ("{$unwind: '$value'}, {$skip: 2}", None),
    ] {
        let command = build_command(&["{$unwind: '$tags'}", CONVERSION, later_stages]);
        match expected {
            Some(results) => database.check_results(&command, results),
            None => database.check_error(&command, 241, ""),
        }
    }
}

#[test]
fn select_nothing_if_the_skip_reaches_the_limit() {
    let mut database = create_rows();
    for sort in ["{$sort: {_id: 1}}", "{$sort: {text: -1}}"] {
        for skip in ["{$skip: 2}", "{$skip: 3}", "{$skip: 2}, {$limit: 1}, {$skip: 0}"] {
            database.check_results(&build_command(&[sort, "{$limit: 2}", CONVERSION, skip]), "[]");
        }
    }
}

#[test]
#[expect(clippy::disallowed_methods, reason = "a statement that does not end must fail the test")]
fn end_an_interrupted_pipeline_whose_later_stage_excludes_every_document() {
    for later_stage in ["{$match: {slot: -1}}", "{$match: {$expr: {$lt: ['$slot', 0]}}}", "{$skip: 2000000000}"] {
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            let mut database = Database::default();
            database.run_command("{insert: 'rows', documents: [{_id: 1}]}");
            database.keyspace.max_work_us = Some(10_000);
            // These stages emit 10^10 documents, each with too little work for a report.
            let expansion = ["year", "month", "day", "hour", "slot"]
                .map(|name| format!("{{$set: {{{name}: {{$range: [0, 100]}}}}}}, {{$unwind: '${name}'}}"))
                .join(", ");
            let computation = "{$set: {total: {$sum: {$range: ['$slot', 50000]}}}}";
            let command = format!("{{aggregate: 'rows', pipeline: [{expansion}, {computation}, {later_stage}]}}");
            sender.send(database.execute_command(&support::parse_document(&command)).is_err())
        });
        assert_eq!(receiver.recv_timeout(std::time::Duration::from_secs(20)), Ok(true), "{later_stage}");
    }
}
