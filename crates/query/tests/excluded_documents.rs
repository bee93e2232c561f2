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
