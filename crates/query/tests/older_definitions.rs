//! Definitions of format versions 1 and 2 keep their documents, and have their indexes checked once.

mod support;

use bytes::Bytes;
use hearthdb_document::StoredSchema;
use hearthdb_query::{METADATA_KEY, Maintenance, SchemaContext, build_validators_only_schema};
use support::{Database, parse_document};

fn build_schema(ttl_seconds: u32, other_index: &str) -> Vec<u8> {
    let ttl_index = format!("{{key: {{at: 1}}, name: 'ttl', expireAfterSeconds: {ttl_seconds}}}");
    parse_document(&format!("{{notes: {{indexes: [{ttl_index}, {other_index}]}}}}")).to_vec().unwrap()
}

/// Stores the records in `version`, followed by `suffix`. Without further state, all versions encode the records alike.
fn downgrade_definitions(database: &mut Database, version: u8, suffix: &[u8]) {
    let definitions = database.keyspace.rows.get_mut(METADATA_KEY).unwrap();
    *definitions = [&[version], &definitions[1..], suffix].concat().into();
}

fn count_after_expiry(database: &mut Database) -> i32 {
    database.context.now_ms = 1_800_000_000_000;
    database.context.schema = SchemaContext {
        adopted_version: 1,
        confirmed_time_ms: Some(database.context.now_ms),
        ..SchemaContext::default()
    };
    database.run_command("{compact: 'notes'}");
    database.run_command("{count: 'notes'}").get_i32("n").unwrap()
}

#[test]
fn keep_a_suspended_ttl_inactive_until_a_version_changes_it() {
    // After the empty progress: holds, restored versions, timed-out holds, origins, suspensions and rejections.
    let cases: [(&[u8], i32); 7] = [
        (&[1, 2, 8, 0, 0], 1),
        (&[0, 0, 0, 1, 2, 1, 1], 1),
        (&[0, 0, 0, 1, 3, 5, 5, 0, 0, 0, 0, 1, 1, 1, 1], 1),
        (&[0, 0, 0, 1, 2, 1, 0, 1, 1], 0),
        (&[0, 0, 0, 1, 1], 0),
        (&[1, 9, 8, 0, 0], 0),
        (&[0, 0, 1, 2], 0),
    ];
    for (state, expected_count) in cases {
        let (mut database, version_1) = (Database::default(), build_schema(1, ""));
        database.adopt_schema(&version_1).unwrap();
        // The date of Go's zero time is more than 2^31 s in the past.
        database.run_command("{insert: 'notes', documents: [{at: {$date: {$numberLong: '-62135596800000'}}}]}");
        downgrade_definitions(&mut database, 2, &[&[0, 0, 0], state].concat());
        assert_eq!(count_after_expiry(&mut database), expected_count, "{state:?}");
        let version_2 = StoredSchema::decode_bytes(&version_1).encode_successor(&build_schema(1, "{key: {a: 1}}"), 2);
        for input in [build_validators_only_schema(&version_2), version_2.clone()] {
            database.adopt_schema(&input).unwrap();
            assert_eq!(count_after_expiry(&mut database), expected_count, "{state:?}");
        }
        let version_3 = StoredSchema::decode_bytes(&version_2).encode_successor(&build_schema(2, ""), 3);
        database.adopt_schema(&version_3).unwrap();
        assert_eq!(count_after_expiry(&mut database), 0, "{state:?}");
    }
}

fn create_indexed_database() -> Database {
    let mut database = Database::default();
    for name in ["b", "a"] {
        let indexes = "[{key: {code: 1}, unique: true}, {key: {tags: 1}, partialFilterExpression: {code: {$gt: 4}}}]";
        database.run_command(&format!("{{createIndexes: '{name}', indexes: {indexes}}}"));
        for id in 0..20 {
            let document = format!("{{_id: {id}, code: {id}, tags: ['x', 'y']}}");
            database.run_command(&format!("{{insert: '{name}', documents: [{document}]}}"));
        }
    }
    database.keyspace.remove_entry_headers();
    database.context.limits.max_step_bytes = 2000;
    database
}

/// Runs the steps of a sweep. Returns their number, and the corruption that the last one reports.
fn run_sweep(database: &mut Database) -> (usize, Option<String>) {
    let Database { keyspace, cache, context, .. } = database;
    let run_step = || {
        keyspace.begin_statement();
        hearthdb_query::run_maintenance(keyspace, cache, context, Maintenance::Continue).unwrap()
    };
    let (output, step_count) =
        std::iter::repeat_with(run_step).zip(1..).find(|(output, _)| output.maintenance.is_none()).unwrap();
    (step_count, output.maintenance_report.unwrap().index_corruption)
}

#[test]
fn check_the_indexes_of_an_older_database_once_and_of_a_new_one_never() {
    let mut database = create_indexed_database();
    let initial_rows = database.keyspace.rows.clone();
    for (version, suffix) in [(1, &[][..]), (2, &[0; 6])] {
        assert_eq!(run_sweep(&mut database), (1, None));
        assert_eq!(database.keyspace.read_count, 1);
        downgrade_definitions(&mut database, version, suffix);
        // A change of the definitions before the sweep must not cancel the check.
        database.run_command("{create: 'other'}");
        database.run_command("{drop: 'other'}");
        assert!(matches!(run_sweep(&mut database), (2.., None)));
        assert_eq!(database.keyspace.rows, initial_rows);
    }
}

#[test]
fn report_each_missing_entry_in_every_later_sweep() {
    let rows = create_indexed_database().keyspace.rows;
    let entry_keys: Vec<&Bytes> = rows.iter().filter(|(_, value)| rows.contains_key(*value)).map(|row| row.0).collect();
    assert_eq!(entry_keys.len(), 2 * (20 + 2 * 15));
    for key in entry_keys {
        let mut database = Database::default();
        (database.keyspace.rows, database.context.limits.max_step_bytes) = (rows.clone(), 2000);
        database.keyspace.rows.remove(key);
        downgrade_definitions(&mut database, 1, &[]);
        let corruption = run_sweep(&mut database).1.unwrap();
        assert!(corruption.contains("lacks a document") && corruption.contains("hearthdb restore"), "{corruption}");
        assert_eq!(run_sweep(&mut database), (1, Some(corruption)));
    }
}

/// Returns an older database in which the document 0 of `b` lacks its unique entry, and a duplicate has taken that.
fn create_database_with_duplicate() -> Database {
    let mut database = create_indexed_database();
    let rows = &mut database.keyspace.rows;
    let key = rows.iter().find(|(_, value)| rows.contains_key(*value)).unwrap().0.clone();
    rows.remove(&key);
    database.run_command("{insert: 'b', documents: [{code: 0}]}");
    downgrade_definitions(&mut database, 1, &[]);
    database
}

#[test]
fn report_a_document_whose_unique_entry_a_duplicate_has_taken() {
    let corruption = run_sweep(&mut create_database_with_duplicate()).1.unwrap();
    assert!(corruption.starts_with("index \"code_1\" of collection \"b\""));
}

#[test]
fn omit_no_document_that_an_index_lacks() {
    let mut database = create_database_with_duplicate();
    for is_checked in [false, true] {
        assert_eq!(database.run_command("{count: 'b', query: {code: 0}}").get_i32("n").unwrap(), 2);
        assert_eq!(database.maintenance.is_none(), is_checked);
        database.finish_maintenance();
    }
    database.check_error("{count: 'b', query: {code: 0}, hint: 'code_1'}", 20, "hearthdb restore");
}

#[test]
fn keep_the_entry_of_a_duplicate_in_a_write_to_the_unindexed_document() {
    for command in [
        "{delete: 'b', deletes: [{q: {_id: 0}, limit: 1}]}",
        "{update: 'b', updates: [{q: {_id: 0}, u: {$set: {code: -1}}}]}",
    ] {
        let mut database = create_database_with_duplicate();
        database.run_command(command);
        database.check_error("{insert: 'b', documents: [{code: 0}]}", 11000, "code_1");
        assert_eq!(run_sweep(&mut database).1, None, "{command}");
    }
}
