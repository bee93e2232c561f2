//! Values that make a validator fail, a collation slow, or a result large.

mod support;

use support::{Database, parse_document};

const COLLATION: &str = "collation: {locale: 'en', strength: 1}";

#[test]
fn report_failed_validator_expression_as_violation() {
    let mut database = Database::default();
    database.run_command("{create: 'users', validator: {$expr: {$gt: [{$add: ['$age', 1]}, 0]}}}");
    database.check_error("{insert: 'users', documents: [{age: 'x'}]}", 121, "$add");
}

fn create_collated_index() -> Database {
    let mut database = Database::default();
    database
        .run_command(&format!("{{createIndexes: 'users', indexes: [{{key: {{name: 1}}, name: 'n', {COLLATION}}}]}}"));
    database
}

fn build_insert(name: &str) -> String {
    format!("{{insert: 'users', documents: [{{_id: 1, name: '{name}'}}]}}")
}

#[test]
fn reject_the_collation_of_long_runs_of_combining_marks() {
    let mut database = create_collated_index();
    for name in ["\u{F71}".repeat(9000), "\u{F73}".repeat(9000), format!("a{}", "\u{301}".repeat(3000)).repeat(8)] {
        database.check_error(&build_insert(&name), 2, "combining marks");
        let find = format!("{{find: 'users', filter: {{other: {{$in: ['{name}', 'b']}}}}, {COLLATION}}}");
        database.check_error(&find, 2, "combining marks");
    }
}

#[test]
fn announce_collation_of_short_text_with_many_marks_as_blocking() {
    let mut database = create_collated_index();
    database.keyspace.rejects_blocking_calls = true;
    assert!(database.execute_command(&parse_document(&build_insert(&"\u{F71}".repeat(800)))).is_err());
    database.run_command(&build_insert(&"\u{F40}\u{F71}".repeat(400)));
}

#[test]
fn change_stored_documents_above_combining_mark_limit() {
    let changes = [
        "{delete: 'users', deletes: [{q: {_id: 1}, limit: 1}]}",
        "{update: 'users', updates: [{q: {_id: 1}, u: {$set: {name: 'b'}}}]}",
    ];
    for change in changes {
        let mut database = create_collated_index();
        database.run_command(&build_insert("a"));
        // At strength 1 the marks do not change the index entry, so these are the rows that an earlier release stored.
        let encode = |name: String| bson::doc! {"_id": 1, "name": name}.to_vec().unwrap();
        let row = database.keyspace.rows.values_mut().find(|row| **row == encode("a".into())).unwrap();
        *row = encode(format!("a{}", "\u{301}".repeat(9000))).into();
        database.run_command(change);
        database.check_results(&format!("{{find: 'users', filter: {{name: 'a'}}, {COLLATION}}}"), "[]");
    }
}

#[test]
fn limit_distinct_values_by_their_encoded_size() {
    for (text_bytes, is_within_limit) in [(150, true), (158, false)] {
        let mut database = Database::default();
        for part in 0..10 {
            let names = Vec::from_iter((0..10_000).map(|index| format!("{:0text_bytes$}", part * 10_000 + index)));
            database.execute_command(&bson::doc! {"insert": "users", "documents": [{"name": names}]}).unwrap();
        }
        let output = database.execute_command(&parse_document("{distinct: 'users', key: 'name'}")).unwrap();
        assert_eq!(output.failed, !is_within_limit, "text_bytes={text_bytes}");
    }
}

#[test]
#[expect(clippy::disallowed_methods, reason = "no meter sees the time inside the collator")]
fn compare_long_common_prefixes_in_linear_time() {
    let (mut database, prefix) = (Database::default(), "1".repeat(600_000));
    database.run_command(&build_insert(&format!("{prefix}10")));
    let options = "projection: {_id: 1}, collation: {locale: 'en', numericOrdering: true}";
    let started_at = std::time::Instant::now();
    database
        .check_results(&format!("{{find: 'users', filter: {{name: {{$gt: '{prefix}9'}}}}, {options}}}"), "[{_id: 1}]");
    // It takes 0.1 s, and over a minute in quadratic time.
    assert!(started_at.elapsed().as_secs() < 20);
}

#[test]
fn round_ties_to_even_in_the_text_of_a_double() {
    let mut database = Database::default();
    database.run_command(&build_insert("a"));
    let ties = ["69.53262329101562", "-24.160903930664062", "2.9802322387695312e-08"];
    // The even neighbor of 2^-24 belongs to another double.
    for text in ties.into_iter().chain(["5.960464477539063e-08", "0.30000000000000004", "1.7976931348623157e+308"]) {
        let stage = format!("{{$project: {{_id: 0, text: {{$toString: {{$toDouble: '{text}'}}}}}}}}");
        database
            .check_results(&format!("{{aggregate: 'users', pipeline: [{stage}]}}"), &format!("[{{text: '{text}'}}]"));
    }
}

#[test]
fn ignore_a_failed_set_only_if_a_match_excludes_the_document_by_an_unchanged_field() {
    let mut database = Database::default();
    database.run_command(
        "{insert: 'users', documents: [{kind: 1, text: '1', tags: [1]}, {kind: 2, text: 'x', tags: [1]}]}",
    );
    let build_command = |stage: &str| {
        let later_stages = "{$match: {kind: 1}}, {$project: {_id: 0, value: 1}}";
        format!("{{aggregate: 'users', pipeline: [{{$set: {{value: {{$toInt: '$text'}}}}}}, {stage}, {later_stages}]}}")
    };
    for stage in ["{$unwind: '$tags'}", "{$lookup: {from: 'users', pipeline: [], as: 'others'}}"] {
        database.check_results(&build_command(stage), "[{value: 1}]");
    }
    for stage in [
        "{$unwind: '$kind'}",
        "{$unwind: {path: '$tags', includeArrayIndex: 'kind'}}",
        "{$lookup: {from: 'users', pipeline: [], as: 'kind.others'}}",
        "{$unwind: '$tags'}, {$set: {kind: 1}}",
    ] {
        database.check_error(&build_command(stage), 241, "");
    }
}

#[test]
fn stream_a_skip_and_a_limit_after_a_set() {
    let mut database = Database::default();
    for id in 0..40 {
        database
            .run_command(&format!("{{insert: 'users', documents: [{{_id: {id}, name: '{}'}}]}}", "x".repeat(100_000)));
    }
    database.context.limits.max_memory_bytes = 1 << 20;
    let stages = "{$set: {rank: {$subtract: [0, '$_id']}}}, {$skip: 1}, {$limit: 30}";
    database.run_command(&format!("{{aggregate: 'users', pipeline: [{stages}], cursor: {{batchSize: 1}}}}"));
    let later_stages = "{$match: {rank: {$lt: -28}}}, {$sort: {rank: 1}}, {$project: {_id: 1}}";
    database.check_results(
        &format!("{{aggregate: 'users', pipeline: [{stages}, {later_stages}]}}"),
        "[{_id: 30}, {_id: 29}]",
    );
}

#[test]
fn apply_a_skip_after_a_limit_before_a_set() {
    let mut database = Database::default();
    database.run_command("{insert: 'rows', documents: [{_id: 0, text: 'header'}]}");
    for id in 1..8 {
        database.run_command(&format!("{{insert: 'rows', documents: [{{_id: {id}, text: '{id}'}}]}}"));
    }
    let conversion = "{$set: {value: {$toInt: '$text'}}}, {$unset: ['_id', 'text']}";
    for (earlier_stages, later_stages, expected) in [
        ("{$limit: 3}", "{$skip: 1}", "[{value: 1}, {value: 2}]"),
        ("{$limit: 20}", "{$skip: 7}", "[{value: 7}]"),
        ("{$limit: 5}", "{$skip: 1}, {$limit: 9}, {$skip: 2}", "[{value: 3}, {value: 4}]"),
        ("{$sort: {text: -1}}, {$limit: 3}", "{$skip: 1}", "[{value: 7}, {value: 6}]"),
        ("{$limit: 3}", "{$skip: 1}, {$match: {value: {$gt: 1}}}", "[{value: 2}]"),
        ("{$skip: 1}, {$limit: 2}", "{$skip: 2}", "[]"),
        ("{$skip: 1}, {$limit: 2}", "{$skip: 3}", "[]"),
    ] {
        let command = format!("{{aggregate: 'rows', pipeline: [{earlier_stages}, {conversion}, {later_stages}]}}");
        database.check_results(&command, expected);
    }
}

#[test]
fn keep_the_sign_of_nan_in_rounding_and_decimal_conversions() {
    let mut database = Database::default();
    let insert =
        bson::doc! {"insert": "rows", "documents": [{"_id": 0, "value": -f64::NAN}, {"_id": 1, "value": f64::NAN}]};
    database.execute_command(&insert).unwrap();
    for (expression, expected_negative_text) in [
        ("{$round: ['$value', 2]}", "-nan"),
        ("{$trunc: ['$value', -2]}", "-nan"),
        ("{$toDouble: {$toDecimal: '$value'}}", "-nan"),
        ("{$toDouble: {$round: [{$toDecimal: '$value'}, 2]}}", "-nan"),
        ("{$toDouble: {$add: [{$toDecimal: 2}, '$value']}}", "-nan"),
        ("{$toDecimal: '$value'}", "nan"),
        ("{$toDouble: {$abs: {$toDecimal: '$value'}}}", "nan"),
    ] {
        let projection = format!("{{_id: 0, text: {{$toLower: {expression}}}}}");
        database.check_results(
            &format!("{{aggregate: 'rows', pipeline: [{{$project: {projection}}}]}}"),
            &format!("[{{text: '{expected_negative_text}'}}, {{text: 'nan'}}]"),
        );
    }
}

#[test]
fn keep_the_sign_of_nan_in_an_implicit_conversion() {
    let mut database = Database::default();
    let insert =
        bson::doc! {"insert": "rows", "documents": [{"_id": 0, "value": -f64::NAN}, {"_id": 1, "value": f64::NAN}]};
    database.execute_command(&insert).unwrap();
    database.check_results(
        "{aggregate: 'rows', pipeline: [{$project: {_id: 0, texts: [{$toLower: '$value'}, {$toString: '$value'}]}}]}",
        "[{texts: ['-nan', 'NaN']}, {texts: ['nan', 'NaN']}]",
    );
}
