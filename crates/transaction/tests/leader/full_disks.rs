//! No writer uses the space that a full disk keeps for `dropDatabase`.

use crate::harness::TestShard;
use crate::session::*;
use bson::doc;
use hearthdb_protocol::data::{DataOperation, SchemaHint};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::service::{BulkBudget, WritePressure};
use std::time::Duration;

fn create_long_titles(document_count: i32) -> TestShard {
    let mut shard = TestShard::with_database(Limits::default());
    let documents = (0..document_count).map(|id| doc! {"_id": id, "title": format!("title{id:01000}")});
    assert_eq!(get_error_code(&Session::new(1).run_write(&mut shard, &build_insert(documents))), None);
    shard
}

/// Sends a schema version that has one index.
fn build_index_listing() -> DataOperation {
    let collections = doc! {"habits": {"indexes": [{"key": {"title": 1}, "name": "by_title"}]}}.to_vec().unwrap();
    let schema = SchemaHint { version: 1, collections: Some(collections.into()), ..SchemaHint::default() };
    let statement = build_statement(&doc! {"listIndexes": "habits"});
    DataOperation::Read { statement, schema }
}

fn count_indexes(shard: &mut TestShard) -> usize {
    decode_documents(&shard.run_operation(build_index_listing())).len()
}

#[test]
fn reject_a_commit_that_would_precede_the_postponed_index() {
    let (shard, mut session) = (&mut create_long_titles(2), Session::new(2));
    shard.context.pressure = WritePressure::DiskFull;
    assert_eq!(count_indexes(shard), 1);
    let mut begin = session.build_begin(&build_insert([doc! {"_id": 2}]));
    let DataOperation::Begin { schema, .. } = &mut begin else { unreachable!() };
    schema.version = 1;
    assert_eq!(get_error_code(&session.accept_response(shard.run_operation(begin))), None);
    shard.context.pressure = WritePressure::None;
    assert_eq!(session.commit_transaction(shard), Some(14031));
    assert_eq!(count_indexes(shard), 2);
    session.begin_transaction(shard, &build_insert([doc! {"_id": 2}]));
    assert_eq!(session.commit_transaction(shard), None);
}

#[test]
fn build_the_index_of_a_schema_only_once_the_disk_has_space() {
    // These builds run inline, and in a job whose writes are appended in parts.
    for document_count in [2, 5000] {
        let shard = &mut create_long_titles(document_count);
        shard.context.pressure = WritePressure::DiskFull;
        let applied_bytes = shard.context.applied_bytes;
        for _ in 0..3 {
            shard.advance_time(Duration::from_secs(6));
            assert_eq!(count_indexes(shard), 1);
        }
        assert!(shard.context.applied_bytes - applied_bytes < 1000);
        shard.context.pressure = WritePressure::None;
        assert_eq!(count_indexes(shard), 2);
    }
}

#[test]
fn stop_only_a_large_index_build_at_the_margin_of_the_disk() {
    let shard = &mut create_long_titles(5000);
    shard.context.bulk_budget = BulkBudget::NoDiskSpace;
    assert_eq!(count_indexes(shard), 2);

    let shard = &mut create_long_titles(15_000);
    shard.context.bulk_budget = BulkBudget::NoDiskSpace;
    let caller = shard.send_operation(build_index_listing());
    shard.run_until_idle();
    shard.advance_time(Duration::from_secs(15));
    assert_eq!(decode_documents(&shard.get_response(caller).unwrap()).len(), 1);
    let applied_bytes = shard.context.applied_bytes;
    for _ in 0..3 {
        shard.advance_time(Duration::from_secs(61));
        assert_eq!(count_indexes(shard), 1);
    }
    assert!(shard.context.applied_bytes - applied_bytes < 1000);
    let write = Session::new(2).build_write(&build_insert([doc! {}]), SchemaHint { version: 1, ..Default::default() });
    assert_eq!(get_error_code(&shard.run_operation(write)), None);

    shard.context.bulk_budget = BulkBudget::Available;
    shard.advance_time(Duration::from_secs(61));
    count_indexes(shard);
    assert_eq!(count_indexes(shard), 2);
}

#[test]
fn delete_the_rows_of_a_dropped_collection_only_while_the_log_has_space() {
    let shard = &mut create_long_titles(5000);
    shard.context.pressure = WritePressure::DiskFull;
    let caller = shard.send_operation(Session::new(2).build_write(&doc! {"drop": "habits"}, SchemaHint::default()));
    shard.context.is_log_exhausted = true;
    shard.run_until_idle();
    shard.advance_time(Duration::from_secs(1));
    assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), None);
    assert!(shard.has_stored_bytes(b"title0"));
    assert!(decode_documents(&shard.run_operation(build_read(&build_find(doc! {})))).is_empty());
    shard.context.is_log_exhausted = false;
    shard.advance_time(Duration::from_secs(1));
    assert!(!shard.has_stored_bytes(b"title0"));
}

#[test]
fn reject_a_write_without_changes_if_its_reply_has_no_space() {
    for (is_log_exhausted, field, expected_code) in
        [(false, "_id", None), (false, "title", Some(14031)), (true, "_id", Some(14031))]
    {
        let shard = &mut create_long_titles(1);
        (shard.context.pressure, shard.context.is_log_exhausted) = (WritePressure::DiskFull, is_log_exhausted);
        let command = doc! {"findAndModify": "habits", "update": {"$setOnInsert": {"a": 1}}, "fields": {field: 1}};
        assert_eq!(get_error_code(&Session::new(2).run_write(shard, &command)), expected_code);
    }
}
