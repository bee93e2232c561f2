//! A database on which nothing runs keeps only a summary, which must lose nothing that matters.

use crate::harness::{READ_KEYS, TestShard};
use crate::session::*;
use bson::doc;
use hearthdb_protocol::data::DataResponse;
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
    shard.resources.limit_summary_bytes(0);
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
fn read_the_definitions_once_after_each_change() {
    let mut shard = create_habits(Limits::default(), 1);
    for (seed, name) in [(1, "first"), (2, "second")] {
        Session::new(seed).run_write(&mut shard, &doc! {"create": name});
        assert_eq!(read_count(&mut shard, 0), 0);
        shard.advance_time(Duration::from_secs(5));
        READ_KEYS.take();
        assert_eq!(read_count(&mut shard, 0), 0);
        assert!(!READ_KEYS.take().contains(hearthdb_query::METADATA_KEY));
    }
}

#[test]
fn give_each_state_its_own_definitions() {
    let shard = &mut create_habits(Limits::default(), 1);
    let list = doc! {"listCollections": 1};
    let count_collections = |response: DataResponse| decode_documents(&response).len();
    let [mut old_reader, mut creator, mut writer] = [1, 2, 3].map(Session::new);
    assert_eq!(count_collections(old_reader.begin_transaction(shard, &list)), 1);
    writer.begin_transaction(shard, &build_increment(0));
    creator.begin_transaction(shard, &doc! {"create": "notes"});
    assert_eq!(count_collections(creator.run_statement(shard, &list)), 2);
    assert_eq!(count_collections(shard.run_operation(build_read(&list))), 1);

    // A write sees the commit while it is being replicated, and a read does not.
    shard.send_operation(creator.build_commit());
    shard.send_operation(Session::new(4).build_write(&build_increment(7), Default::default()));
    let read = shard.send_operation(build_read(&list));
    assert_eq!(count_collections(shard.get_response(read).unwrap()), 1);
    shard.run_until_idle();
    for _ in 0..2 {
        assert_eq!(count_collections(old_reader.run_statement(shard, &list)), 1);
        assert_eq!(count_collections(shard.run_operation(build_read(&list))), 2);
    }

    // The remembered definitions count as a read, so the transaction runs again with the new validator.
    Session::new(5).run_write(shard, &doc! {"collMod": "habits", "validator": {"count": 0}});
    assert_eq!(writer.commit_transaction(shard), Some(112));
}
