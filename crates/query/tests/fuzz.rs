//! Fuzz targets for BSON validation, commands, schemas and stored definitions.

mod support;

use hearthdb_document::{MAX_COMMAND_DEPTH, StoredSchema, validate_bson};
use hearthdb_fuzz::run_target;
use hearthdb_query::{Maintenance, STATISTICS_KEYS};
use support::grammar::Generator;
use support::{Database, Server};

fn create_items() -> Database {
    let mut database = Database::default();
    for command in Generator::new(0).generate_documents("<create_index 3>, <insert_item 12>") {
        database.send_command(&command);
    }
    database.keyspace.max_work_us = Some(20_000);
    database.context.limits.max_step_bytes = 1000;
    database
}

fn generate_seeds(template: &str) -> Vec<Vec<u8>> {
    Generator::new(1).generate_documents(template).iter().map(|document| document.to_vec().unwrap()).collect()
}

/// Runs `command`, checks its reply, reverts its writes, and returns whether it succeeded.
fn check_statement(database: &mut Database, command: &[u8]) -> bool {
    let Database { keyspace, cache, context, .. } = database;
    keyspace.begin_statement();
    let result = hearthdb_query::execute_statement(keyspace, cache, context, command);
    keyspace.roll_back_statement();
    let Ok(output) = result else { return false };
    assert_eq!(validate_bson(&output.reply, 2 * MAX_COMMAND_DEPTH), Ok(()));
    !output.failed
}

fn run_command_target(template: &str) {
    let mut database = create_items();
    run_target(generate_seeds(template), |command| {
        validate_bson(command, MAX_COMMAND_DEPTH).map(|()| check_statement(&mut database, command)).is_ok()
    });
}

#[test]
fn fuzz_queries() {
    run_command_target("<read 60>, <projected_read 40>, <collated_read 10>");
}

#[test]
fn fuzz_aggregations() {
    run_command_target("<aggregation 100>, <expression_case 60>");
}

#[test]
fn fuzz_writes() {
    run_command_target("<write 60>, <update_case 30>, <validator_case 10>, <definition 30>");
}

#[test]
fn fuzz_schemas() {
    let schema = "{items: {indexes: [{key: {a: 1}, partialFilterExpression: {b: {$gt: 1}}, expireAfterSeconds: 9}],
        validator: {$jsonSchema: {required: ['a'], properties: {a: {maximum: 5, pattern: '^a+'}}}}}}";
    run_target(generate_seeds(schema), |schema| hearthdb_query::validate_schema(schema).is_ok());
}

#[test]
fn fuzz_stored_definitions() {
    let mut database = create_items();
    let commands = generate_seeds("{listCollections: 1}, {find: 'items', filter: {a: 1}}");
    let (key, definitions) = database.keyspace.rows.pop_first().unwrap();
    // Version 2, with an empty progress, one expiry hold, one restored version and one timed-out hold.
    let held_definitions = [&[2], &definitions[1..], &[0, 0, 0, 1, 2, 8, 1, 2, 3, 1, 2]].concat();
    // Version 3, with an empty progress, one restored version and a pending check of the indexes.
    let checked_definitions = [&definitions[..], &[0, 0, 0, 1, 2, 3, 1, 0, 1, 2]].concat();
    run_target([definitions.to_vec(), held_definitions, checked_definitions], |definitions| {
        database.keyspace.rows.insert(key.clone(), definitions.to_vec().into());
        commands.iter().all(|command| check_statement(&mut database, command))
    });
}

#[test]
fn fuzz_stored_schemas() {
    let versions = generate_seeds(
        "{items: {indexes: [{key: {a: 1}}]}},
        {items: {indexes: [{key: {b: 1}}, {key: {a: 1}, partialFilterExpression: {b: 1}, expireAfterSeconds: 9}]}}",
    );
    let wrapped = StoredSchema::decode_bytes(&versions[0]).encode_successor(&versions[1], 2);
    assert_ne!(wrapped, versions[1]);
    run_target([versions[1].clone(), wrapped], |stored| {
        let schema = StoredSchema::decode_bytes(stored);
        assert!(
            schema.check_successor(schema.collections).is_ok()
                || hearthdb_query::validate_schema(schema.collections).is_err()
        );
        assert_eq!(StoredSchema::decode_bytes(&schema.encode_successor(&versions[1], 3)).collections, versions[1]);
        hearthdb_query::validate_schema(schema.collections).is_ok()
    });
}

#[test]
fn fuzz_stored_statistics() {
    let mut database = create_items();
    database.maintenance = Some(Maintenance::StartStatistics);
    database.finish_maintenance();
    let commands = generate_seeds("{dbStats: 1}, {collStats: 'items'}, {count: 'items'}, {drop: 'items'}");
    let row = database.keyspace.rows.iter().find(|(key, _)| STATISTICS_KEYS.contains(&&key[..]));
    let (key, statistics) = row.map(|(key, value)| (key.clone(), value.clone())).unwrap();
    let overflowing = postcard::to_stdvec(&[(2_u16, [i64::MAX; 3])][..]).unwrap();
    assert_eq!(hearthdb_query::compute_size_change(&overflowing), 0);
    run_target([statistics], |statistics| {
        hearthdb_query::compute_size_change(statistics);
        database.keyspace.rows.insert(key.clone(), statistics.to_vec().into());
        commands.iter().all(|command| check_statement(&mut database, command))
    });
}
