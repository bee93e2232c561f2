//! A database on which nothing runs keeps only a summary, which must lose nothing that matters.

use crate::harness::{READ_KEYS, TestShard};
use crate::session::*;
use bson::doc;
use hearthdb_protocol::data::{DataResponse, SchemaHint};
use hearthdb_protocol::lifecycle::LifecycleOperation;
use hearthdb_protocol::limits::Limits;
use std::time::Duration;

/// Returns whether a read of the selected database had to load the database's record.
fn reads_record(shard: &mut TestShard) -> bool {
    READ_KEYS.take();
    assert_eq!(read_count(shard, 0), 0);
    READ_KEYS.take().contains(shard.database.0.to_be_bytes().as_slice())
}

#[test]
fn read_the_record_again_only_after_minutes_without_use() {
    let mut shard = create_habits(Limits::default(), 1);
    for (idle_seconds, expected) in [(0, false), (5, false), (60, false), (140, true), (5, false)] {
        shard.advance_time(Duration::from_secs(idle_seconds));
        assert_eq!(reads_record(&mut shard), expected, "idle_seconds={idle_seconds}");
    }
}

#[test]
fn keep_no_summary_above_the_limit() {
    let mut shard = create_habits(Limits::default(), 1);
    shard.set_memory_budget(Limits::default(), 0);
    assert!(reads_record(&mut shard));
    assert!(!reads_record(&mut shard));
    shard.advance_time(Duration::from_secs(5));
    assert!(reads_record(&mut shard));
}

#[test]
fn drop_a_summarized_database() {
    let mut shard = create_habits(Limits::default(), 1);
    assert!(!reads_record(&mut shard));
    shard.send_lifecycle(LifecycleOperation::Drop);
    for _ in 0..2 {
        let response = shard.run_operation(build_read(&build_find(doc! {})));
        assert!(matches!(response, DataResponse::NotHere), "{response:?}");
        shard.advance_time(Duration::from_secs(5));
    }
}

#[test]
fn expire_a_transaction_that_a_summarized_database_has_started() {
    let mut shard = create_habits(Limits { max_transaction_duration_ms: 2000, ..Limits::default() }, 1);
    shard.advance_time(Duration::from_secs(5));
    let mut session = Session::new(1);
    session.begin_transaction(&mut shard, &build_increment(0));
    assert_eq!(shard.list_operations().len(), 1);
    shard.advance_time(Duration::from_millis(3100));
    assert!(shard.list_operations().is_empty());
    assert_eq!(session.commit_transaction(&mut shard), Some(251));
}

#[test]
fn remember_the_adopted_schema_version_and_adopt_a_later_one() {
    let (shard, mut session) = (&mut create_habits(Limits::default(), 1), Session::new(1));
    for (version, max_count) in [(1, 1), (2, 2)] {
        let hint = SchemaHint { version, ..SchemaHint::default() };
        let response = shard.run_operation(session.build_write(&build_increment(0), hint.clone()));
        assert!(matches!(response, DataResponse::SchemaRequired), "version={version}: {response:?}");
        let collections = doc! {"habits": {"validator": {"count": {"$lte": max_count}}}};
        let full_hint = SchemaHint { collections: Some(collections.to_vec().unwrap().into()), ..hint.clone() };
        assert_eq!(get_error_code(&shard.run_operation(session.build_write(&build_increment(0), full_hint))), None);

        shard.advance_time(Duration::from_secs(5));
        READ_KEYS.take();
        assert_eq!(get_error_code(&shard.run_operation(session.build_write(&build_increment(0), hint))), Some(121));
        assert!(!READ_KEYS.take().contains([0, 0].as_slice()), "version={version}: the schema's state was read again");
    }
}

#[test]
fn enforce_the_size_limit_across_summaries() {
    let (shard, mut session) =
        (&mut create_habits(Limits { max_database_bytes: 100_000, ..Limits::default() }, 1), Session::new(1));
    let accepted_count = (1..200).position(|id| {
        shard.advance_time(Duration::from_secs(5));
        let insert = build_insert([doc! {"_id": id, "text": "x".repeat(1000)}]);
        get_error_code(&session.run_write(shard, &insert)).is_some()
    });
    assert!(matches!(accepted_count, Some(90..100)), "accepted_count={accepted_count:?}");
}
