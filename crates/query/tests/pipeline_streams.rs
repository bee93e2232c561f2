//! Cursors that keep the state of `$skip`, `$limit` and `$unionWith` between batches.

mod support;

use support::Database;

const PIPELINES: [&str; 6] = [
    "{$unwind: '$tags'}, {$skip: 3}, {$limit: 70}",
    "{$skip: 1}, {$unionWith: 'missing'}, {$unionWith: 'archive'}",
    "{$unionWith: 'archive'}, {$skip: 45}",
    "{$unionWith: 'archive'}, {$limit: 40}",
    "{$unwind: '$tags'}, {$limit: 3}, {$unionWith: 'archive'}, {$limit: 30}, {$unionWith: 'rows'}",
    "{$unionWith: {coll: 'archive', pipeline: [{$skip: 2}, {$unionWith: 'rows'}, {$skip: 1}, {$limit: 50}]}}, {$skip: 1}",
];

fn create_collections(body_bytes: usize) -> Database {
    let mut database = Database::default();
    for id in 0..80 {
        let document = bson::doc! {"_id": id, "tags": [1, 2], "body": "x".repeat(body_bytes)};
        let name = if id < 40 { "rows" } else { "archive" };
        database.execute_command(&bson::doc! {"insert": name, "documents": [document]}).unwrap();
    }
    database
}

fn build_command(stages: &str, batch_size: usize) -> String {
    format!("{{aggregate: 'rows', pipeline: [{stages}], cursor: {{batchSize: {batch_size}}}}}")
}

#[test]
fn stream_results_above_the_memory_limit() {
    let mut database = create_collections(100_000);
    database.context.limits.max_memory_bytes = 2 << 20;
    for stages in PIPELINES {
        assert!(database.run_command(&build_command(stages, 1)).get_array("results").unwrap().len() >= 35);
    }
}

#[test]
fn stream_the_results_that_a_transaction_computes_at_once() {
    let mut database = create_collections(1);
    let sorted_inputs = "{$sort: {body: 1, _id: -1}}, {$unionWith: {coll: 'archive', pipeline: [{$sort: {body: 1}}]}}";
    for stages in PIPELINES.into_iter().chain([sorted_inputs]) {
        database.context.in_transaction = true;
        let expected = database.run_command(&build_command(stages, 1000));
        database.context.in_transaction = false;
        for batch_size in [0, 1, 2, 3, 39, 40, 41, 1000] {
            let reply = database.run_command(&build_command(stages, batch_size));
            assert_eq!(reply.get("results"), expected.get("results"), "{stages}, batch_size={batch_size}");
        }
    }
}

#[test]
fn scan_the_collection_of_an_unindexed_lookup_once_for_small_batches() {
    let mut database = create_collections(1);
    let stages = "{$lookup: {from: 'archive', localField: 'body', foreignField: 'body', as: 'row'}}, {$unwind: '$row'}, {$skip: 1}";
    database.execute_command(&support::parse_document(&build_command(stages, 1))).unwrap();
    let output = database.execute_command(&bson::doc! {"getMore": 1_i64, "collection": "rows", "batchSize": 100});
    assert!(output.unwrap().cursor.is_some());
    assert!(database.keyspace.read_count < 40, "read_count={}", database.keyspace.read_count);
}

#[test]
fn stream_the_results_of_a_lookup_above_the_memory_limit() {
    let mut database = create_collections(100_000);
    database.context.limits.max_memory_bytes = 2 << 20;
    let stages =
        "{$lookup: {from: 'rows', localField: '_id', foreignField: '_id', as: 'row'}}, {$unwind: '$row'}, {$skip: 1}";
    assert_eq!(database.run_command(&build_command(stages, 1)).get_array("results").unwrap().len(), 39);
}
