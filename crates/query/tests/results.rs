//! Checks results that the differential test cannot compare with MongoDB's: random values, large inputs, roles, and
//! definitions that only an earlier version accepted.

mod support;

use bson::{Bson, Document, doc};
use hearthdb_query::{CommandClass, Maintenance, classify_command, format_command_comment, format_command_shape};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use support::{Database, Server, parse_document};

fn encode_json(text: &str) -> Vec<u8> {
    parse_document(text).to_vec().unwrap()
}

fn create_items(documents: impl Iterator<Item = Document>) -> Database {
    let mut database = Database::default();
    database.send_command(&doc! { "insert": "items", "documents": documents.collect::<Vec<_>>() });
    database
}

fn count_matches(database: &mut Database, pattern: &str) -> Result<i32, String> {
    let reply = database.send_command(&doc! { "count": "items", "query": { "text": { "$regex": pattern } } });
    reply.get_i32("n").map_err(|_| reply.get_str("errmsg").unwrap().to_owned())
}

#[test]
fn evaluate_command_variables_once() {
    let mut database = create_items((0..20).map(|id| doc! { "_id": id }));
    let mut values_by_command = Vec::new();
    for command in [
        "{aggregate: 'items', pipeline: [{$set: {x: '$$x'}}], let: {x: {$rand: {}}}, cursor: {batchSize: 0}}",
        "{find: 'items', projection: {x: '$$x'}, let: {x: {$rand: []}}, batchSize: 2}",
        "{find: 'items'}",
    ] {
        let entries = [0, 1]
            .map(|parity| format!("{{q: {{_id: {{$mod: [2, {parity}]}}}}, u: [{{$set: {{x: '$$x'}}}}], multi: true}}"));
        database.run_command(&format!(
            "{{update: 'items', updates: [{}], let: {{x: {{$rand: {{}}}}}}}}",
            entries.join(",")
        ));
        let reply = database.run_command(command);
        let results = reply.get_array("results").unwrap().iter();
        let values: Vec<_> = results.map(|result| result.as_document().unwrap().get_f64("x").unwrap()).collect();
        assert_eq!(values, [values[0]; 20], "{command}");
        assert!(!values_by_command.contains(&values[0]));
        values_by_command.push(values[0]);
    }
}

#[test]
fn run_facets_without_storing_their_input() {
    let mut database = create_items((0..400).map(|id| doc! { "_id": id, "rank": -id, "text": "a".repeat(10_000) }));
    database.context.limits.max_memory_bytes = 200_000;
    database.check_results(
        "{aggregate: 'items', pipeline: [{$facet: {n: [{$count: 'n'}], top: [{$sort: {rank: 1}}, {$limit: 2}, {$project: {_id: 1}}]}}]}",
        "[{n: [{n: 400}], top: [{_id: 399}, {_id: 398}]}]",
    );
    database
        .run_command("{aggregate: 'items', pipeline: [{$facet: {a: [{$limit: 1}], b: [{$skip: 2}, {$limit: 1}]}}]}");
    assert!(database.keyspace.read_count < 40);
}

#[test]
fn sort_many_documents_stably() {
    let random = &mut StdRng::seed_from_u64(1);
    for count in [63, 64, 65, 700, 1024, 5001] {
        let mut ranks: Vec<_> = (0..count).map(|id| (random.random_range(0..count / 3), id)).collect();
        let mut database = create_items(ranks.iter().map(|(rank, id)| doc! { "_id": id, "rank": rank }));
        ranks.sort_unstable();
        let expected: Vec<Bson> = ranks.iter().map(|(rank, id)| doc! { "_id": id, "rank": rank }.into()).collect();
        assert_eq!(database.run_command("{find: 'items', sort: {rank: 1}}").get_array("results").unwrap(), &expected);
        let reversed = database.run_command(&format!(
            "{{aggregate: 'items', pipeline: [{{$limit: 1}}, {{$project: {{a: {{$reverseArray: {{$range: [0, {count}]}}}}}}}}]}}"
        ));
        let expected = doc! { "_id": 0, "a": (0..count).rev().collect::<Vec<_>>() };
        assert_eq!(reversed, doc! { "results": [expected] });
    }
}

#[test]
fn require_owner_to_bypass_validation() {
    for name in ["insert", "update", "delete", "findAndModify", "findandmodify"] {
        let classify = |value: Bson| {
            let command = doc! { name: "items", "bypassDocumentValidation": value };
            classify_command(name, &command.to_vec().unwrap()).unwrap()
        };
        let decimal = "1E-9".parse::<bson::Decimal128>().unwrap();
        for value in [true.into(), 1.into(), (-1i64).into(), 0.5.into(), f64::NAN.into(), decimal.into(), "".into()] {
            assert_eq!(classify(value), CommandClass::Admin);
        }
        for value in [false.into(), 0.into(), Bson::Null] {
            assert_ne!(classify(value), CommandClass::Admin);
        }
    }
    let repeated =
        bson::rawdoc! { "insert": "items", "bypassDocumentValidation": false, "bypassDocumentValidation": true };
    assert_eq!(classify_command("insert", repeated.as_bytes()), Some(CommandClass::Admin));
}

#[test]
fn recreate_indexes_from_their_listing() {
    let (mut original, mut copy) = (Database::default(), Database::default());
    for database in [&mut original, &mut copy] {
        database.run_command("{create: 'items', collation: {locale: 'en', strength: 2}}");
    }
    original.run_command(
        "{createIndexes: 'items', indexes: [{key: {a: 1}, unique: true},
        {key: {b: 1}, sparse: false, background: true, v: 1}, {key: {c: 1}, expireAfterSeconds: 5, collation: {locale: 'sv'}}]}",
    );
    let listing = original.run_command("{listIndexes: 'items'}");
    copy.send_command(&doc! { "createIndexes": "items", "indexes": listing.get("results") });
    assert_eq!(copy.keyspace.rows, original.keyspace.rows);
}

#[test]
fn keep_definitions_that_new_commands_reject() {
    let schema = encode_json(
        r"{items: {validator: {a: {$regex: '^[\\w-.]+\\u00e9$'}}, indexes: [{key: {a: 1}, collation: {locale: 'en_GB'}}]},
        others: {validator: {a: {$regex: '\\p{Letter}(?<=a+)'}}}}",
    );
    assert!(hearthdb_query::validate_schema(&schema).is_err());
    let mut database = Database::default();
    database.adopt_schema(&schema).unwrap();
    database.run_command("{insert: 'items', documents: [{a: 'a-b.é'}]}");
    database.check_error("{insert: 'items', documents: [{a: 'a,é'}]}", 121, "validation");
    database.check_error("{insert: 'others', documents: [{a: 'a'}]}", 51091, "Letter");
    database.check_results("{find: 'others'}", "[]");
    database.check_error(r"{create: 'new', validator: {a: {$regex: '[\\w-.]'}}}", 51091, "range");
    let listing = database.run_command("{listIndexes: 'items'}");
    let reply = database.send_command(&doc! { "createIndexes": "copy", "indexes": listing.get("results") });
    assert_eq!(reply.get_i32("numIndexesAfter").ok(), Some(2), "{reply}");
}

#[test]
fn evaluate_or_reject_expensive_patterns() {
    let mut database =
        create_items(["a".repeat(1000) + "!", "ab".into()].into_iter().map(|text| doc! { "text": text }));
    assert_eq!(count_matches(&mut database, "^(a+)+$"), Ok(0));
    assert_eq!(count_matches(&mut database, "^(?:(a|aa)+$|a*!)"), Ok(1));
    assert_eq!(count_matches(&mut database, r"^(a\g<1>?\g<1>?\g<1>?)?ab$"), Ok(1));
    assert!(count_matches(&mut database, r"^(a+)+\1$").unwrap_err().contains("match limit"));
    database.keyspace.max_work_us = Some(1000);
    assert_eq!(count_matches(&mut database, "(?=.*a)(?=.*b)"), Ok(1));
    database.keyspace.max_work_us = None;
    // With callouts, the code of this pattern would be too large.
    let words: Vec<_> = (0..3000).map(|number| format!("w{number}")).collect();
    assert_eq!(count_matches(&mut database, &format!("{}|(?<=a)b", words.join("|"))), Ok(1));
    database.context.limits.max_memory_bytes = 100_000;
    assert!(count_matches(&mut database, "^(a|b)*[cd]").unwrap_err().contains("max_memory_bytes"));
}

/// The first alternative never matches, and backtracks enough to start the memoization of the whole pattern.
#[test]
fn match_alike_with_and_without_memoization() {
    let random = &mut StdRng::seed_from_u64(2);
    let generate_text =
        |random: &mut StdRng| (0..6).map(|_| *['a', 'b', 'c'].choose(random).unwrap()).collect::<String>();
    let mut database = create_items((0..4).map(|_| doc! { "text": "x".repeat(17) + &generate_text(random) }));
    for _ in 0..30 {
        let items = ["a", "b", ".", "[ab]", "(a|bc)", "(a*)", "(|b)", "(c?|a+)"];
        let mut generate_item =
            || [*items.choose(random).unwrap(), ["", "*", "+", "?", "*?"].choose(random).unwrap()].concat();
        let pattern = format!("x{}({}{})+{}$", generate_item(), generate_item(), generate_item(), generate_item());
        let expected_count = count_matches(&mut database, &pattern);
        assert_eq!(count_matches(&mut database, &format!("^(x+)+[yz]|{pattern}")), expected_count, "{pattern}");
    }
}

#[test]
fn build_schema_indexes_in_steps() {
    let mut database = create_items((0..300).map(|id| doc! { "_id": id, "a": id, "b": [id % 299] }));
    database.run_command("{insert: 'others', documents: [{a: [1, 2]}]}");
    database.context.limits.max_step_bytes = 10_000;
    let build_schema = |unique_field: &str| {
        encode_json(&format!(
            "{{empty: {{indexes: [{{key: {{a: 1}}}}]}}, others: {{indexes: [{{key: {{a: 1}}}}]}},
            items: {{validator: {{a: {{$gte: 0}}}}, indexes: [{{key: {{{unique_field}: 1}}, unique: true}}]}}}}"
        ))
    };
    let rows = database.keyspace.rows.clone();
    assert_eq!(database.adopt_schema(&build_schema("b")).unwrap_err().get_i32("code").unwrap(), 11000);
    database.finish_maintenance();
    assert_eq!(database.keyspace.rows, rows);

    assert!(database.run_schema_step(&build_schema("a")).is_unfinished);
    database.check_error("{count: 'others', hint: 'a_1'}", 2, "hint");
    database.run_command("{insert: 'items', documents: [{_id: -1, a: -1}]}");
    database.run_command("{insert: 'others', documents: [{a: 3}]}");
    assert!(database.adopt_schema(&build_schema("a")).unwrap() > 3);
    database.run_command("{insert: 'empty', documents: [{a: 1}]}");
    for (name, count) in [("items", 301), ("others", 2), ("empty", 1)] {
        assert_eq!(database.run_command(&format!("{{count: '{name}', hint: 'a_1'}}")).get_i32("n").unwrap(), count);
    }
    database.check_error("{insert: 'items', documents: [{a: -2}]}", 121, "validation");

    let next_schema = encode_json("{items: {validator: {a: {$lt: 0}}, indexes: [{key: {b: 1}, unique: true}]}}");
    database.adopt_schema(&hearthdb_query::build_validators_only_schema(&next_schema)).unwrap();
    database.run_command("{insert: 'items', documents: [{a: -2, b: 0}]}");
    database.check_error("{insert: 'items', documents: [{a: -2}]}", 11000, "a_1");
}

#[test]
fn describe_commands_without_their_values() {
    let command = encode_json(
        r"{find: 'users', filter: {'a\nb': {$in: [1, 'secret', {c: 2}]}}, limit: 5, comment: 'x\ny', $db: 'app', lsid: {}}",
    );
    assert_eq!(format_command_shape(&command), r#"{find: "users", filter: {a\nb: {$in: [?, {c: ?}]}}, limit: ?}"#);
    assert_eq!(format_command_comment(&command).unwrap(), r"x\ny");
    let filter: Document = (0..10_000).map(|index| (format!("f{index}"), 1.into())).collect();
    assert!(format_command_shape(&doc! { "find": "users", "filter": filter }.to_vec().unwrap()).len() < 1100);
}

#[test]
fn count_index_entries_toward_a_step_of_expiry() {
    let expiry = bson::DateTime::from_millis(-1);
    let mut database = create_items((0..20).map(|_| doc! { "until": expiry, "tags": Vec::from_iter(0..200) }));
    database
        .run_command("{createIndexes: 'items', indexes: [{key: {tags: 1}}, {key: {until: 1}, expireAfterSeconds: 0}]}");
    (database.context.limits.max_step_bytes, database.maintenance) = (10_000, Some(Maintenance::Continue));
    for expected_count in (0..20).rev() {
        assert!(database.run_maintenance_step());
        assert_eq!(database.run_command("{count: 'items'}").get_i32("n").unwrap(), expected_count);
    }
}

#[test]
fn drop_the_entries_of_a_rejected_index_build() {
    let mut database = create_items((0..300).map(|id| doc! { "_id": id, "a": id }));
    database.context.limits.max_step_bytes = 10_000;
    let row_count = database.keyspace.rows.len();
    let command = parse_document("{createIndexes: 'items', indexes: [{key: {a: 1}}]}");
    assert!(database.execute_command(&command).unwrap().is_unfinished && database.keyspace.rows.len() > row_count);
    database.maintenance = Some(Maintenance::DropIndexBuilds);
    database.finish_maintenance();
    assert_eq!(database.keyspace.rows.len(), row_count);
}

/// A restore copies the documents, but not the database's latest timestamp.
#[test]
fn continue_timestamps_in_a_copy_within_the_same_second() {
    let generate_timestamps = |now_ms: i64| {
        let mut database = create_items((0..3).map(|id| doc! { "_id": id }));
        database.context.now_ms = now_ms;
        database.run_command(
            "{update: 'items', updates: [{q: {}, u: {$currentDate: {a: {$type: 'timestamp'}}}, multi: true}]}",
        );
        let reply = database.run_command("{distinct: 'items', key: 'a'}");
        reply.get_array("values").unwrap().iter().map(|value| value.as_timestamp().unwrap()).collect::<Vec<_>>()
    };
    let timestamps = [5000, 5001, 5999, 6000].map(generate_timestamps).concat();
    assert!(timestamps.len() == 12 && timestamps.is_sorted_by(|left, right| left < right), "{timestamps:?}");
}

#[test]
fn count_current_date_as_a_modification_within_one_millisecond() {
    let mut database = create_items([doc! {}].into_iter());
    for _ in 0..2 {
        let reply = database.run_command("{update: 'items', updates: [{q: {}, u: {$currentDate: {a: true}}}]}");
        assert_eq!(reply.get_i32("nModified").unwrap(), 1);
    }
}

#[test]
fn match_caseless_letters_whose_other_case_is_not_ascii() {
    let mut database =
        create_items(["\u{212A}\u{17F}", "KS", "\u{C9}x", "x"].into_iter().map(|text| doc! { "text": text }));
    for (pattern, expected_count) in
        [("(?i)ks", 2), ("(?i)k.*", 2), ("(?i).+s", 2), ("(?i)éX", 1), ("x(*ACCEPT)y", 2), ("(?<=É)x", 1)]
    {
        assert_eq!(count_matches(&mut database, pattern), Ok(expected_count), "{pattern}");
    }
}

#[test]
fn accept_a_regular_expression_of_the_documented_size() {
    let mut database = Database::default();
    database.run_command("{insert: 'rows', documents: [{_id: 'A'}, {_id: 'B'}]}");
    let build_command = |pattern_bytes: usize| {
        let pattern = format!("a(?#{})", "x".repeat(pattern_bytes - 5));
        format!("{{find: 'rows', filter: {{_id: {{$regex: '{pattern}', $options: 'i'}}}}}}")
    };
    database.check_results(&build_command(32_764), "[{_id: 'A'}]");
    database.check_error(&build_command(32_765), 2, "32764 bytes");
}
