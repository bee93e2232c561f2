//! Commits that are validated in steps, and that enter the log in parts.

use crate::feed::open_feed;
use crate::harness::TestShard;
use crate::session::*;
use bson::{Binary, Document, doc, spec::BinarySubtype};
use hearthdb_protocol::activity::ActivityRequest;
use hearthdb_protocol::data::{DataOperation, DataResponse, SchemaHint};
use hearthdb_protocol::lifecycle::LifecycleOperation;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::service::{Caller, WritePressure};
use hearthdb_storage::{KeyspaceId, WriteBatch};
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use std::time::Duration;

const HABIT_COUNT: i32 = 6000;

/// Returns a database whose habits, which do not compress, need about 25 parts.
fn create_large_database() -> TestShard {
    let (mut shard, mut random) = (TestShard::with_database(Limits::default()), SmallRng::seed_from_u64(1));
    let habits = (0..HABIT_COUNT).map(|id| {
        let mut bytes = vec![0; 500];
        random.fill_bytes(&mut bytes);
        doc! {"_id": id, "count": 0, "icon": Binary { subtype: BinarySubtype::Generic, bytes }}
    });
    assert_eq!(get_error_code(&Session::new(u64::MAX).run_write(&mut shard, &build_insert(habits))), None);
    shard
}

fn count_habits(shard: &mut TestShard, filter: Document) -> i32 {
    let caller = shard.send_operation(build_read(&doc! {"count": "habits", "query": filter}));
    shard.run_jobs();
    decode_reply(&shard.get_response(caller).unwrap()).get_i32("n").unwrap()
}

/// Sends an increment of all habits.
fn send_large_commit(shard: &mut TestShard, in_transaction: bool) -> (Caller, DataOperation) {
    let mut session = Session::new(1);
    let operation = if in_transaction {
        session.begin_transaction(shard, &build_increment_all());
        session.build_commit()
    } else {
        session.build_write(&build_increment_all(), Default::default())
    };
    (shard.send_operation(operation.clone()), operation)
}

/// Like `send_large_commit`, but returns once the first parts are proposed.
fn start_large_commit(shard: &mut TestShard, in_transaction: bool) -> (Caller, DataOperation) {
    let (caller, operation) = send_large_commit(shard, in_transaction);
    shard.run_jobs();
    assert!(shard.context.unapplied.len() > 1);
    (caller, operation)
}

#[test]
fn commit_atomically_in_bounded_entries_beside_another_database() {
    for in_transaction in [false, true] {
        let shard = &mut create_large_database();
        shard.select_database(43);
        shard.select_database(42);
        let (caller, _) = start_large_commit(shard, in_transaction);
        let (mut unrelated, mut round_count) = (Session::new(2), 0);
        while shard.get_response(caller).is_none() {
            assert_eq!(count_habits(shard, doc! {"count": 1}), 0);
            let unapplied_bytes: usize = shard.context.unapplied.iter().map(|batch| batch.get_size_bytes()).sum();
            assert!(unapplied_bytes < 1200 << 10, "unapplied_bytes={unapplied_bytes}");
            shard.database.0 = 43;
            let write = shard.send_operation(unrelated.build_write(&build_insert([doc! {}]), Default::default()));
            shard.apply_proposals();
            assert_eq!(get_error_code(&shard.get_response(write).unwrap()), None);
            (shard.database.0, round_count) = (42, round_count + 1);
            shard.context.now = shard.context.now + Duration::from_millis(4);
        }
        assert!(round_count >= 3);
        assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), None);
        assert_eq!(count_habits(shard, doc! {"count": 1}), HABIT_COUNT);
    }
}

#[test]
fn order_the_other_commits_of_the_database_after_a_large_one() {
    for in_transaction in [false, true] {
        let shard = &mut create_large_database();
        let mut reader = Session::new(2);
        reader.begin_transaction(shard, &build_find(doc! {"_id": 5}));
        reader.run_statement(shard, &build_insert([doc! {"_id": -1}]));
        start_large_commit(shard, in_transaction);
        let multiply = build_update(7, doc! {"$mul": {"count": 10}});
        shard.send_operation(Session::new(3).build_write(&multiply, Default::default()));
        assert_eq!(reader.commit_transaction(shard), Some(112));
        assert_eq!([read_count(shard, 5), read_count(shard, 7)], [1, 10]);
    }
}

#[test]
fn leave_nothing_of_an_interrupted_commit() {
    for (in_transaction, loses_leader) in [(false, false), (false, true), (true, false), (true, true)] {
        let shard = &mut create_large_database();
        let (caller, _) = start_large_commit(shard, in_transaction);
        shard.apply_proposals();
        match loses_leader {
            true => shard.replace_leader(),
            false => shard.cancel_request(caller),
        }
        shard.run_until_idle();
        assert_eq!(count_habits(shard, doc! {"count": 0}), HABIT_COUNT);
        assert_eq!(get_error_code(&Session::new(2).run_write(shard, &build_increment_all())), None);
        assert_eq!(count_habits(shard, doc! {"count": 1}), HABIT_COUNT);
    }
}

#[test]
fn apply_a_large_commit_once_despite_a_second_delivery() {
    for in_transaction in [false, true] {
        let shard = &mut create_large_database();
        let (caller, operation) = start_large_commit(shard, in_transaction);
        assert_eq!(get_error_code(&shard.run_operation(operation)), None);
        assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), None);
        assert_eq!(count_habits(shard, doc! {"count": 1}), HABIT_COUNT);
    }
}

#[test]
fn stop_a_multipart_commit_of_a_dropped_database() {
    let shard = &mut create_large_database();
    let (caller, _) = start_large_commit(shard, false);
    shard.send_lifecycle(LifecycleOperation::Drop);
    shard.run_until_idle();
    assert!(matches!(shard.get_response(caller), Some(DataResponse::NotHere)));
}

#[test]
fn discard_the_uncommitted_feed_events_of_a_dropped_database() {
    let shard = &mut create_large_database();
    open_feed(shard, "*");
    let initial_bytes = shard.context.applied_bytes;
    let (caller, _) = start_large_commit(shard, false);
    // The events follow the database's own 3.3 MB.
    while shard.context.applied_bytes - initial_bytes < 4 << 20 {
        shard.apply_proposals();
    }
    let drop_caller = shard.send_lifecycle(LifecycleOperation::Drop);
    shard.run_jobs();
    assert!(shard.get_response(caller).is_none() && !shard.context.responses.contains_key(&drop_caller));
    // The database and the feed's segment have the term's first two keyspaces.
    let mut expected = WriteBatch::default();
    expected.discard_parts(KeyspaceId(1 << 36 | 3));
    let expected = expected.into_bytes();
    assert!(std::mem::take(&mut shard.context.unapplied).into_iter().any(|batch| batch.into_bytes() == expected));
}

#[test]
fn validate_against_a_long_history_in_steps() {
    for (changed_id, expected_error) in [(-1, None), (HABIT_COUNT - 1, Some(112))] {
        let shard = &mut create_habits(Limits { enable_repair: false, ..Limits::default() }, HABIT_COUNT);
        // With one range per row, the read set would merge the scans into one.
        shard.context.max_batch_row_count = usize::MAX;
        let (mut old_reader, mut writer, mut session) = (Session::new(1), Session::new(2), Session::new(3));
        old_reader.begin_transaction(shard, &build_find(doc! {"_id": 0}));
        for start in (0..HABIT_COUNT).step_by(1000) {
            let update =
                doc! {"q": {"_id": {"$gte": start, "$lt": start + 1000}}, "u": {"$inc": {"count": 1}}, "multi": true};
            writer.run_write(shard, &doc! {"update": "habits", "updates": [update]});
        }
        // Each scan is compared with the whole history, which the old reader retains.
        session.begin_transaction(shard, &build_insert([doc! {"_id": -2}]));
        for end in [HABIT_COUNT - 1; 40].into_iter().chain([HABIT_COUNT]) {
            session.run_statement(shard, &build_find(doc! {"_id": {"$gte": 0, "$lt": end}, "count": 9}));
        }
        writer.run_write(shard, &build_increment(changed_id));
        let caller = shard.send_operation(session.build_commit());
        assert!(shard.get_response(caller).is_none() && shard.context.unapplied.is_empty());
        shard.run_until_idle();
        assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), expected_error);
    }
}

#[test]
fn stage_a_large_stored_reply_and_return_it_to_a_retry() {
    let (shard, mut session) = (&mut TestShard::with_database(Limits::default()), Session::new(1));
    for id in 0..2 {
        Session::new(2 + id).run_write(shard, &build_insert([doc! {"text": id.to_string().repeat(3 << 20)}]));
        let write = session.build_write(&doc! {"findAndModify": "habits", "remove": true}, Default::default());
        let caller = shard.send_operation(write.clone());
        while shard.get_response(caller).is_none() {
            shard.run_jobs();
            assert!(shard.context.unapplied.iter().all(|batch| batch.get_size_bytes() < 200 << 10));
            shard.apply_proposals();
        }
        let reply = decode_reply(&shard.get_response(caller).unwrap());
        assert_eq!(reply.get_document("value").unwrap().get_str("text").unwrap().len(), 3 << 20);
        shard.replace_leader();
        assert!(decode_reply(&shard.run_operation(write)) == reply);
    }
}

#[test]
fn pace_parts_only_beside_small_commits_of_another_database() {
    for (in_transaction, idle_ms, is_paced) in [(false, 0, true), (true, 0, true), (false, 100, false)] {
        let shard = &mut create_large_database();
        shard.select_database(43);
        Session::new(2).run_write(shard, &build_insert([doc! {}]));
        shard.select_database(42);
        shard.advance_time(Duration::from_millis(idle_ms));
        let (initial_bytes, (caller, _)) = (shard.context.applied_bytes, send_large_commit(shard, in_transaction));
        shard.run_until_idle();
        assert_eq!(shard.get_response(caller).is_none(), is_paced);
        if is_paced {
            // The wait keeps the write priority, so this write follows the large one and no part is sent twice.
            let multiply = build_update(7, doc! {"$mul": {"count": 10}});
            shard.send_operation(Session::new(3).build_write(&multiply, Default::default()));
            shard.advance_time(Duration::from_millis(20));
            assert_eq!((shard.context.applied_bytes - initial_bytes) / (128 << 10), 11);
            shard.advance_time(Duration::from_millis(40));
            assert_eq!(read_count(shard, 7), 10);
        }
        assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), None);
        assert_eq!(count_habits(shard, doc! {"count": 0}), 0);
    }
}

#[test]
fn stage_the_index_build_of_a_schema_on_a_full_disk() {
    let shard = &mut create_large_database();
    shard.context.pressure = WritePressure::DiskFull;
    let collections = doc! {"habits": {"indexes": [{"key": {"icon": 1}, "name": "by_icon"}]}};
    let schema =
        SchemaHint { version: 1, collections: Some(collections.to_vec().unwrap().into()), ..SchemaHint::default() };
    let caller = shard.send_operation(Session::new(1).build_write(&build_delete(doc! {"_id": 0}), schema));
    while shard.get_response(caller).is_none() {
        shard.run_jobs();
        let largest_bytes = shard.context.unapplied.iter().map(|batch| batch.get_size_bytes()).max();
        assert!(largest_bytes.is_some_and(|bytes| bytes <= 1 << 20), "largest_bytes={largest_bytes:?}");
        shard.apply_proposals();
    }
    assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), None);
}

#[test]
fn discard_the_parts_when_the_disk_fills_or_the_commit_is_killed() {
    for (in_transaction, is_killed) in [(false, false), (false, true), (true, false), (true, true)] {
        let shard = &mut create_large_database();
        let (caller, operation) = start_large_commit(shard, in_transaction);
        if is_killed {
            let id = shard.list_operations()[0].id;
            shard.run_activity(ActivityRequest::KillOperation { id, user: None });
        } else {
            shard.context.pressure = WritePressure::DiskFull;
        }
        shard.run_until_idle();
        assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), Some(if is_killed { 11601 } else { 14031 }));
        shard.context.pressure = WritePressure::None;
        shard.resend_operation(caller, operation);
        shard.run_until_idle();
        assert_eq!(count_habits(shard, doc! {"count": 0}), HABIT_COUNT);
        assert_eq!(get_error_code(&Session::new(2).run_write(shard, &build_increment_all())), None);
        assert_eq!(count_habits(shard, doc! {"count": 1}), HABIT_COUNT);
    }
}
