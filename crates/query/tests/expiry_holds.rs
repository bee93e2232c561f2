//! `mongorestore` suspends a schema's TTL only for a limited time.

mod support;

use hearthdb_query::SchemaContext;
use support::{Database, parse_document};

const HOUR_MS: i64 = 3_600_000;

#[test]
fn resume_expiry_if_the_indexes_of_a_dump_do_not_arrive() {
    let mut database = Database::default();
    let schema = parse_document("{notes: {indexes: [{key: {at: 1}, name: 'ttl', expireAfterSeconds: 1}]}}");
    database.adopt_schema(&schema.to_vec().unwrap()).unwrap();
    database.context.is_from_owner = true;
    let initial_rows = database.keyspace.rows.clone();
    database.run_command("{create: 'notes', idIndex: {key: {_id: 1}, name: '_id_'}}");
    database.run_command("{insert: 'notes', documents: [{at: {$date: {$numberLong: '0'}}}]}");
    let forecast = hearthdb_query::forecast_expiry(&mut database.keyspace, &mut database.cache).unwrap();
    assert_eq!(forecast.time_ms, Some(HOUR_MS));
    for (now_ms, expected_count) in [(HOUR_MS - 1, 1), (HOUR_MS, 0)] {
        database.context.now_ms = now_ms;
        database.context.schema = SchemaContext { adopted_version: 1, confirmed_time_ms: Some(now_ms) };
        database.run_command("{compact: 'notes'}");
        assert_eq!(database.run_command("{count: 'notes'}").get_i32("n").unwrap(), expected_count);
    }
    assert_eq!(database.keyspace.rows, initial_rows);
    let indexes = "[{key: {at: 1}, name: 'ttl', expireAfterSeconds: 9000}]";
    let command = format!("{{createIndexes: 'notes', indexes: {indexes}, ignoreUnknownIndexOptions: true}}");
    database.check_error(&command, 85, "TTL deletes documents");
}
