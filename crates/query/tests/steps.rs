//! Checks the work that spans several commits: index builds, deletions after a drop, and stored statistics.

mod support;

use bson::doc;
use support::grammar::Generator;
use support::{Database, Server, parse_document};

const STEP_BYTES: usize = 2000;
const UNIQUE_INDEX: &str = "{createIndexes: 'numbers', indexes: [{key: {value: 1}, unique: true}]}";

fn create_numbers(max_step_bytes: usize) -> Database {
    let mut database = Database::default();
    database.context.limits.max_step_bytes = max_step_bytes;
    let documents: Vec<_> = (0..1100).map(|id| doc! { "_id": id, "value": id }).collect();
    database.send_command(&doc! { "insert": "numbers", "documents": documents });
    database
}

fn start_unique_build() -> Database {
    let mut database = create_numbers(STEP_BYTES);
    assert!(database.execute_command(&parse_document(UNIQUE_INDEX)).unwrap().is_unfinished);
    database
}

#[test]
fn match_single_step_results_when_writes_run_between_steps() {
    let mut step_count = 0;
    for seed in 0..60 {
        let mut generator = Generator::new(seed);
        // `expected` runs no maintenance, so its statistics come from scans.
        let [mut actual, mut expected] = [STEP_BYTES, usize::MAX].map(create_numbers);
        let mut run_on_both = |actual: &mut Database, expected: &mut Database, commands: &str| {
            for command in generator.generate_documents(commands) {
                expected.context.random_seed = actual.context.random_seed;
                // NaN is not equal to itself, but its text is.
                let replies = [&mut *actual, &mut *expected]
                    .map(|database| format!("{:?}", database.run_to_completion(&command)));
                assert_eq!(replies[0], replies[1], "seed {seed}: {command}");
            }
        };
        let definition =
            parse_document("{createIndexes: 'items', indexes: [{key: {a: 1}}, {key: {b: -1}, sparse: true}]}");
        for drop_command in ["{dropIndexes: 'items', index: '*'}", "{drop: 'items'}", "{drop: 'numbers'}"] {
            run_on_both(&mut actual, &mut expected, "<insert_item 40>, {dbStats: 1}");
            while actual.execute_command(&definition).unwrap().is_unfinished {
                run_on_both(&mut actual, &mut expected, "<insert_item>, <write>, {listIndexes: 'items'}, {dbStats: 1}");
                actual.run_maintenance_step();
                step_count += 1;
            }
            expected.send_command(&definition);
            let reads =
                "{find: 'items', hint: 'a_1'}, {find: 'items', hint: 'b_-1'}, {collStats: 'items'}, {count: 'items'}";
            run_on_both(&mut actual, &mut expected, &format!("{reads}, {drop_command}"));
        }
        actual.finish_maintenance();
        run_on_both(&mut actual, &mut expected, "{dbStats: 1}");
        let count_rows =
            |database: Database| database.keyspace.rows.keys().filter(|key| hearthdb_query::is_data_key(key)).count();
        assert_eq!(count_rows(actual), count_rows(expected), "seed {seed}");
    }
    assert!(step_count > 300, "step_count={step_count}");
}

#[test]
fn delete_dropped_rows_in_bounded_steps() {
    let database = &mut start_unique_build();
    database.run_command("{drop: 'numbers'}");
    assert!(database.keyspace.undo_log.len() < 20);
    database.run_command("{insert: 'numbers', documents: [{_id: 1099}]}");
    while database.run_maintenance_step() {
        assert!(database.keyspace.undo_log.len() < 20);
        // As after a failover, only the next statement requests the next step.
        database.maintenance = None;
        database.check_results("{find: 'numbers'}", "[{_id: 1099}]");
    }
    assert_eq!(database.keyspace.rows.len(), 2);
}

#[test]
fn drop_a_build_that_finds_a_duplicate() {
    let database = &mut start_unique_build();
    // Deleting a duplicate that the build has not reached must not delete the entry of the document with `_id: 0`.
    database.run_command("{insert: 'numbers', documents: [{_id: 2000, value: 0}, {_id: 2001, value: 0}]}");
    database.run_command("{delete: 'numbers', deletes: [{q: {_id: 2000}, limit: 1}]}");
    database.check_error(UNIQUE_INDEX, 11000, "value: 0");
    database.run_command("{insert: 'numbers', documents: [{_id: -1, value: 0}]}");
    database.finish_maintenance();
    assert_eq!(database.keyspace.rows.len(), 1 + 1102);
}

#[test]
fn drop_an_abandoned_build() {
    let database = &mut start_unique_build();
    database.context.now_ms += 61_000;
    database.run_command("{find: 'numbers', limit: 1}");
    database.finish_maintenance();
    assert_eq!(database.keyspace.rows, create_numbers(STEP_BYTES).keyspace.rows);
}

#[test]
fn store_statistics_after_a_long_scan_until_they_expire() {
    let database = &mut create_numbers(STEP_BYTES);
    database.run_command("{count: 'numbers'}");
    for (now_ms, expected_count, expected_read_counts) in [(0, 1400, 1..200), (25 * 3_600_000, 1700, 1701..1702)] {
        database.context.now_ms = now_ms;
        for _ in 0..300 {
            database.run_command("{insert: 'numbers', documents: [{}]}");
            assert_eq!(database.keyspace.read_count, 2, "an insert reads only the definitions and its own key");
            database.finish_maintenance();
        }
        assert_eq!(database.run_command("{count: 'numbers'}").get_i32("n").unwrap(), expected_count);
        assert!(expected_read_counts.contains(&database.keyspace.read_count));
    }
    assert_eq!(database.keyspace.rows.len(), 1 + 1700);
}

#[test]
fn accept_duplicates_once_a_unique_build_is_abandoned() {
    let writes = [
        "{insert: 'numbers', documents: [{_id: -1, value: 0}]}",
        "{update: 'numbers', updates: [{q: {_id: 1}, u: {$set: {value: 0}}}]}",
        "{findAndModify: 'numbers', query: {_id: 1}, update: {$set: {value: 0}}}",
    ];
    for (write, in_transaction) in writes.into_iter().flat_map(|write| [(write, false), (write, true)]) {
        let database = &mut start_unique_build();
        database.context.now_ms += 60_000;
        database.check_error(write, 11000, "value: 0");
        database.context.now_ms += 1;
        database.context.in_transaction = in_transaction;
        database.run_command(write);
        database.context.in_transaction = false;
        // A resumed build would miss the duplicate, which is before its position.
        database.check_error(UNIQUE_INDEX, 11000, "value: 0");
    }
}

#[test]
fn reject_a_rename_until_the_build_is_finished_or_abandoned() {
    let rename = "{renameCollection: 'test.numbers', to: 'test.renamed', dropTarget: true}";
    for is_finished in [true, false] {
        let database = &mut start_unique_build();
        database.run_command("{insert: 'other', documents: [{_id: 1}]}");
        database.run_command("{renameCollection: 'test.other', to: 'test.renamed'}");
        database.check_error(rename, 12586, "value_1");
        database.check_results("{find: 'renamed'}", "[{_id: 1}]");
        match is_finished {
            true => drop(database.run_command(UNIQUE_INDEX)),
            false => database.context.now_ms += 61_000,
        }
        database.run_command(rename);
        let reply = database.send_command(&parse_document("{insert: 'renamed', documents: [{_id: -1, value: 0}]}"));
        assert_eq!(reply.contains_key("writeErrors"), is_finished);
    }
}

/// Creates 1100 documents with `secret` in their `_id`, and `later_count` documents that sort after them.
fn create_secrets(later_count: i32) -> Database {
    let mut database = Database::default();
    database.context.limits.max_step_bytes = STEP_BYTES;
    let ids = (0..1100).map(|id| format!("secret{id}")).chain((0..later_count).map(|id| format!("visible{id}")));
    let documents: Vec<_> = ids.zip(0..).map(|(id, value)| doc! { "_id": id, "value": value }).collect();
    database.send_command(&doc! { "insert": "numbers", "documents": documents });
    database
}

/// Deletes and erases the secrets, of which a position must hold one. Then inserts a document at each end of the collection.
fn erase_secrets(database: &mut Database) {
    let has_secret = |database: &Database| {
        let mut rows = database.keyspace.rows.iter();
        rows.any(|(key, value)| [&key[..], value].concat().windows(6).any(|window| window == b"secret"))
    };
    database.run_command("{delete: 'numbers', deletes: [{q: {value: {$lt: 1100}}, limit: 0}]}");
    assert!(has_secret(database));
    database.run_command("{compact: 'numbers'}");
    assert!(!has_secret(database));
    database.run_command("{insert: 'numbers', documents: [{_id: 'a', value: -1}, {_id: 'z', value: -2}]}");
}

#[test]
fn erase_a_deleted_key_from_the_position_of_a_build() {
    for later_count in [0, 50] {
        let database = &mut create_secrets(later_count);
        assert!(database.execute_command(&parse_document(UNIQUE_INDEX)).unwrap().is_unfinished);
        erase_secrets(database);
        // The build still exists, so its command can resume it.
        database.check_error("{insert: 'numbers', documents: [{_id: 'b', value: -1}]}", 11000, "value: -1");
        database.run_command(UNIQUE_INDEX);
        let reply = database.run_command("{find: 'numbers', hint: 'value_1'}");
        assert_eq!(reply.get_array("results").unwrap().len(), later_count as usize + 2);
    }
}

#[test]
fn erase_a_deleted_key_from_the_position_of_the_statistics() {
    for later_count in [0, 50] {
        let database = &mut create_secrets(later_count);
        database.run_command("{insert: 'other', documents: [{_id: 1}]}");
        database.run_command("{count: 'numbers'}");
        assert!(database.run_maintenance_step());
        erase_secrets(database);
        database.finish_maintenance();
        assert_eq!(database.run_command("{count: 'numbers'}").get_i32("n").unwrap(), later_count + 2);
        assert_eq!(database.run_command("{count: 'other'}").get_i32("n").unwrap(), 1);
    }
}

#[test]
fn keep_a_recent_build_when_a_repair_repeats_an_old_statement() {
    let database = &mut start_unique_build();
    database.context.now_ms -= 61_000;
    database.context.in_transaction = true;
    database.check_error("{insert: 'numbers', documents: [{_id: -1, value: 0}]}", 11000, "value: 0");
}

#[test]
fn keep_a_transaction_free_of_writes_beside_an_abandoned_build() {
    let database = &mut start_unique_build();
    database.context.now_ms += 61_000;
    database.context.in_transaction = true;
    let update = parse_document("{update: 'numbers', updates: [{q: {_id: -1}, u: {$set: {value: 0}}}]}");
    let output = database.execute_command(&update).unwrap();
    assert!(!output.failed && !output.keeps_writes);
}

#[test]
fn finish_an_interrupted_build_on_an_emptied_collection() {
    let database = &mut start_unique_build();
    database.run_command("{delete: 'numbers', deletes: [{q: {}, limit: 0}]}");
    database.run_command(UNIQUE_INDEX);
    database.run_command("{dropIndexes: 'numbers', index: 'value_1'}");
    database.run_command("{insert: 'numbers', documents: [{_id: 0, value: 0}, {_id: 1, value: 0}]}");
}
