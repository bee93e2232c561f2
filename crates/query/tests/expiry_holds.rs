//! `mongorestore` suspends a schema's TTL only for a limited time.

mod support;

use hearthdb_query::SchemaContext;
use support::{Database, parse_document};

const HOUR_MS: i64 = 3_600_000;
const INSERT: &str = "{insert: 'notes', documents: [{at: {$date: {$numberLong: '0'}}}]}";

fn create_database() -> Database {
    let mut database = Database::default();
    let schema = parse_document("{notes: {indexes: [{key: {at: 1}, name: 'ttl', expireAfterSeconds: 1}]}}");
    database.adopt_schema(&schema.to_vec().unwrap()).unwrap();
    database.context.is_from_owner = true;
    database
}

fn count_after_expiry(database: &mut Database, now_ms: i64) -> i32 {
    database.context.now_ms = now_ms;
    database.context.schema =
        SchemaContext { adopted_version: 1, confirmed_time_ms: Some(now_ms), max_expiry_time_ms: None };
    database.run_command("{compact: 'notes'}");
    database.run_command("{count: 'notes'}").get_i32("n").unwrap()
}

fn build_dump_indexes(ttl_seconds: u32) -> String {
    let indexes = format!("[{{key: {{at: 1}}, name: 'ttl', expireAfterSeconds: {ttl_seconds}}}]");
    format!("{{createIndexes: 'notes', indexes: {indexes}, ignoreUnknownIndexOptions: true}}")
}

#[test]
fn resume_expiry_if_the_indexes_of_a_dump_do_not_arrive() {
    let mut database = create_database();
    let initial_rows = database.keyspace.rows.clone();
    database.run_command("{create: 'notes', idIndex: {key: {_id: 1}, name: '_id_'}}");
    database.run_command(INSERT);
    let forecast = hearthdb_query::forecast_expiry(&mut database.keyspace, &mut database.cache).unwrap();
    assert_eq!(forecast.time_ms, Some(HOUR_MS));
    assert_eq!([HOUR_MS - 1, HOUR_MS].map(|now_ms| count_after_expiry(&mut database, now_ms)), [1, 0]);
    database.run_command(&build_dump_indexes(1));
    assert_eq!(database.keyspace.rows, initial_rows);
    database.check_error(&build_dump_indexes(9000), 85, "TTL deletes documents");
}

#[test]
fn extend_no_hold_for_later_inserts_of_mongorestore() {
    let mut database = create_database();
    database.context.is_from_mongorestore = true;
    database.run_command(INSERT);
    assert_eq!(count_after_expiry(&mut database, HOUR_MS - 1), 1);
    database.run_command(INSERT);
    assert_eq!(count_after_expiry(&mut database, HOUR_MS), 0);
}

#[test]
fn fail_a_restore_that_outlasts_its_hold_and_keep_all_documents_of_its_repetition() {
    for inserts_after_timeout in [false, true] {
        let mut database = create_database();
        database.context.is_from_mongorestore = true;
        database.run_command(INSERT);
        assert_eq!(count_after_expiry(&mut database, HOUR_MS), 0);
        if inserts_after_timeout {
            database.run_command(INSERT);
        }
        database.check_error(&build_dump_indexes(9000), 85, "repeat the restore");
        database.run_command("{drop: 'notes'}");
        database.run_command(INSERT);
        assert_eq!(count_after_expiry(&mut database, 2 * HOUR_MS), 1);
        database.run_command(&build_dump_indexes(9000));
        assert_eq!([8_999_999, 9_000_000].map(|now_ms| count_after_expiry(&mut database, now_ms)), [1, 0]);
    }
}

#[test]
fn adopt_the_longer_ttl_of_a_dump_without_documents() {
    let mut database = create_database();
    database.context.is_from_mongorestore = true;
    database.run_command(&build_dump_indexes(9000));
    database.context.is_from_mongorestore = false;
    database.run_command(INSERT);
    assert_eq!(count_after_expiry(&mut database, 2 * HOUR_MS), 1);
}
