//! Checks what the transaction layer relies on: determinism, interrupts, bounded resources and cursors.

mod support;

use bson::{Bson, Document, bson, doc};
use hearthdb_document::{MAX_COMMAND_DEPTH, validate_bson};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use support::grammar::Generator;
use support::{Database, Server, parse_document};

fn create_items(count: i32, text_bytes: usize) -> Database {
    let mut database = Database::default();
    let documents: Vec<_> =
        (0..count).map(|id| doc! { "_id": id, "rank": -id, "text": "a".repeat(text_bytes) }).collect();
    database.send_command(&doc! { "insert": "items", "documents": documents });
    database
}

fn build_evaluation(expression: &str) -> String {
    format!("{{aggregate: 'items', pipeline: [{{$project: {{result: {expression}}}}}]}}")
}

#[test]
fn repeat_replies_and_writes_for_the_same_context() {
    let run_commands = |random_seed| {
        let mut database = Database::default();
        database.context.random_seed = random_seed;
        database.run_command("{insert: 'items', documents: [{n: 1}, {n: 2}, {n: 3}]}");
        database.check_results("{find: 'items', projection: {_id: 0}}", "[{n: 1}, {n: 2}, {n: 3}]");
        database.run_command(
            "{update: 'items', updates: [{q: {n: 4}, u: [{$set: {at: '$$NOW', x: {$rand: {}}}}], upsert: true}]}",
        );
        (database.run_command("{aggregate: 'items', pipeline: [{$sample: {size: 2}}]}"), database.keyspace.rows)
    };
    assert_eq!(run_commands(1), run_commands(1));
    assert_ne!(run_commands(1), run_commands(100));
}

#[test]
fn apply_the_rules_of_transactions_and_retryable_writes() {
    let mut database = create_items(1, 0);
    let insert = parse_document("{insert: 'items', documents: [{_id: 0}, {}], ordered: false}");
    assert_eq!(database.send_command(&insert).get_i32("n").unwrap(), 1);
    database.context.in_transaction = true;
    assert_eq!(database.send_command(&insert).get_i32("n").unwrap(), 0);
    database.check_error("{count: 'items'}", 263, "count");
    database.check_error("{drop: 'items'}", 263, "drop");
    (database.context.in_transaction, database.context.is_retryable_write) = (false, true);
    database.check_error("{delete: 'items', deletes: [{q: {}, limit: 0}]}", 72, "retryable");
}

#[test]
fn reject_unsupported_features_by_name() {
    let mut database = create_items(1, 0);
    database.check_error("{find: 'items', tailable: true}", 40415, "tailable");
    database.check_error("{find: 'items', filter: {$where: 'true'}}", 238, "$where");
    database.check_error("{aggregate: 'items', pipeline: [{$redact: '$$KEEP'}]}", 40324, "$redact");
    database.check_error(&build_evaluation("{$function: {}}"), 168, "$function");
    database.check_error("{create: 'log', capped: true, size: 1000}", 40415, "capped");
    database.check_error("{createIndexes: 'items', indexes: [{key: {at: 'hashed'}}]}", 67, "hashed");
}

#[test]
fn stream_large_results_through_a_small_cursor() {
    let mut database = create_items(40, 1 << 20);
    database.context.limits.max_memory_bytes = 8 << 20;
    for command in ["{find: 'items'}", "{aggregate: 'items', pipeline: [{$sort: {_id: -1}}, {$unset: 'rank'}]}"] {
        let output = database.execute_command(&parse_document(command)).unwrap();
        assert!(output.reply.len() <= 16 << 20);
        assert!(output.cursor.unwrap().get_memory_bytes() < 2 << 20);
        assert_eq!(database.run_command(command).get_array("results").unwrap().len(), 40);
    }
    database.check_error("{find: 'items', sort: {rank: 1}}", 146, "max_memory_bytes=8388608");
    database
        .check_results("{find: 'items', sort: {rank: 1}, limit: 2, projection: {_id: 1}}", "[{_id: 39}, {_id: 38}]");
}

#[test]
fn enforce_document_limits() {
    let mut database = create_items(1, 20_000);
    database.context.limits.max_document_bytes = 30_000;
    let build_update = |update: &str| format!("{{update: 'items', updates: [{{q: {{}}, u: {update}}}]}}");
    database.check_error(&build_update("[{$set: {copy: '$text'}}]"), 10334, "max_document_bytes=30000");
    database.run_command(&build_update(&format!("{{$set: {{'{}a': 1}}}}", "a.".repeat(99))));
    database.check_error(
        &build_update(&format!("{{$set: {{'{}b': 1}}}}", "b.".repeat(100))),
        15,
        "max_document_depth=100",
    );
    database.check_error("{createIndexes: 'items', indexes: [{key: {text: 1}}]}", 17280, "text_1");
}

#[test]
fn stop_expensive_statements() {
    let mut database = create_items(1, 100_000);
    database.context.limits.max_memory_bytes = 4 << 20;
    for expression in [
        "{$range: [0, 2000000000]}",
        "{$map: {input: {$range: [0, 1000]}, in: '$text'}}",
        "{$reduce: {input: {$range: [0, 64]}, initialValue: 'a', in: {$concat: ['$$value', '$$value']}}}",
        "{$replaceAll: {input: '$text', find: 'a', replacement: '$text'}}",
    ] {
        database.check_error(&build_evaluation(expression), 146, "max_memory_bytes");
    }
    database.check_error(
        &build_evaluation("{$reduce: {input: {$range: [0, 100000]}, initialValue: 1, in: ['$$value']}}"),
        15,
        "depth",
    );
    database.keyspace.max_work_us = Some(20_000);
    let unwind = "{$set: {n: {$range: [0, 1000]}}}, {$unwind: '$n'}, ".repeat(4);
    for command in [
        build_evaluation("{$map: {input: {$range: [0, 50000]}, in: {$sum: {$range: [0, 50000]}}}}"),
        format!("{{aggregate: 'items', pipeline: [{unwind} {{$count: 'n'}}]}}"),
        r"{find: 'items', filter: {text: {$regex: '^(a|aa)+\\1(?!a|$)'}}}".to_owned(),
        "{delete: 'items', deletes: [{q: {text: {$regex: '[ab]*a[ab]{900}[cd]'}}, limit: 0}], ordered: false}"
            .to_owned(),
    ] {
        assert!(database.execute_command(&parse_document(&command)).is_err(), "{command}");
    }
}

#[test]
#[expect(clippy::disallowed_methods, reason = "only a new thread has a stack of a chosen size")]
fn run_the_deepest_commands_on_a_small_stack() {
    let nest = |depth, innermost: Bson, wrap: fn(Bson) -> Bson| (0..depth).fold(innermost, |inner, _| wrap(inner));
    let deep_stages = [
        bson!({ "$set": { "a": nest(195, "$rank".into(), |inner| bson!({ "$abs": inner })) } }),
        bson!({ "$set": nest(195, "$rank".into(), |inner| bson!({ "a": inner })) }),
        bson!({ "$match": { "a": nest(194, bson!({ "$ne": 1 }), |inner| bson!({ "$not": inner })) } }),
        bson!({ "$match": { "$jsonSchema": nest(194, bson!({}), |inner| bson!({ "not": inner })) } }),
    ];
    let lookup = bson!({ "$lookup": { "from": "items", "localField": "_id", "foreignField": "_id", "as": "b" } });
    let mut pipelines = vec![vec![nest(
        65,
        lookup.clone(),
        |inner| bson!({ "$lookup": { "from": "items", "pipeline": [inner], "as": "b" } }),
    )]];
    for stage in deep_stages {
        pipelines.push([vec![lookup.clone(); 198], vec![stage, bson!({ "$count": "n" })]].concat());
    }
    for pipeline in pipelines {
        let command = doc! { "aggregate": "items", "pipeline": pipeline }.to_vec().unwrap();
        validate_bson(&command, MAX_COMMAND_DEPTH).unwrap();
        let Database { mut keyspace, mut cache, context, .. } = create_items(1, 0);
        let run_command = move || hearthdb_query::execute_statement(&mut keyspace, &mut cache, &context, &command);
        let output =
            std::thread::Builder::new().stack_size(1 << 20).spawn(run_command).unwrap().join().unwrap().unwrap();
        assert!(output.keeps_writes, "{:?}", hearthdb_document::Document::new(&output.reply));
    }
}

fn replace_random_value(value: &mut Bson, replacement: &Bson, random: &mut StdRng) {
    let child = match value {
        _ if random.random_ratio(1, 12) => None,
        Bson::Document(document) if random.random() => {
            document.iter_mut().map(|field| field.1).max_by_key(|child| child.to_string().len())
        }
        Bson::Document(document) => document.iter_mut().map(|field| field.1).choose(random),
        Bson::Array(values) => values.iter_mut().choose(random),
        _ => None,
    };
    match child {
        Some(child) => replace_random_value(child, replacement, random),
        None => *value = replacement.clone(),
    }
}

#[test]
fn execute_mutated_commands_without_panicking() {
    let dates = [i64::MIN, i64::MAX, 253_402_300_799_999, -377_705_000_000_000].map(bson::DateTime::from_millis);
    let replacements = bson!([
        null, Bson::Undefined, Bson::MaxKey, true, 0, -1, i32::MIN, i32::MAX, i64::MIN, i64::MAX, f64::NAN, -1e300, 0.5,
        "9E6111".parse::<bson::Decimal128>().unwrap(), dates[0], dates[1], dates[2], dates[3],
        "", "$", "$$", "a..b", "a.$", "a\0b", "é%", "(\\", "$a", "$d", [], [[]], {}, { "": 1 }, { "$a": 1 }, { "a.18446744073709551615": 1 },
    ]);
    let seed_count = std::env::var("SEED_COUNT").map_or(30, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        let (mut database, random) = (Database::default(), &mut StdRng::seed_from_u64(seed));
        database.keyspace.max_work_us = Some(50_000);
        let template = "<create_index 2>, <expression_case 8>, <update_case 10>, <pipeline_setup>, <read 30>, <projected_read 20>, \
                        <aggregation 60>, <validator_case 10>, <collated_read 5>, <definition 10>";
        for command in Generator::new(seed).generate_documents(template) {
            let mut command = Bson::Document(command);
            replace_random_value(&mut command, replacements.as_array().unwrap().choose(random).unwrap(), random);
            if let Ok(output) = database.execute_command(command.as_document().unwrap_or(&Document::new())) {
                assert_eq!(validate_bson(&output.reply, MAX_COMMAND_DEPTH), Ok(()), "seed {seed}: {command}");
            }
        }
    }
}

#[test]
fn count_an_equal_replacement_as_modified_unless_its_bytes_are_equal() {
    let mut database = Database::default();
    database.run_command("{insert: 'items', documents: [{_id: 1, count: 2}]}");
    for (replacement, expected_count) in
        [("{_id: 1, count: 2}", 0), ("{count: 2}", 1), ("{count: 2, _id: 1}", 1), ("{}", 1), ("{}", 0)]
    {
        let reply = database.run_command(&format!("{{update: 'items', updates: [{{q: {{}}, u: {replacement}}}]}}"));
        assert_eq!(reply.get_i32("nModified").unwrap(), expected_count, "{replacement}");
    }
}
