//! Limits on time, memory and size.

use crate::session::*;
use bson::doc;
use hearthdb_base::DatabaseId;
use hearthdb_protocol::lifecycle::LifecycleOperation;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::service::WritePressure;
use std::time::Duration;

#[test]
fn abort_a_transaction_at_its_time_limit() {
    for (seconds, expected) in [(58, None), (62, Some(251))] {
        let shard = &mut create_habits(Limits::default(), 1);
        let mut session = Session::new(1);
        session.begin_transaction(shard, &build_increment(0));
        shard.advance_time(Duration::from_secs(seconds));
        assert_eq!(session.commit_transaction(shard), expected);
    }
}

#[test]
fn count_the_time_limit_from_the_last_statement_before_a_write() {
    let shard = &mut create_habits(Limits::default(), 1);
    let mut session = Session::new(1);
    let find = build_find(doc! {"_id": 0});
    session.begin_transaction(shard, &find);
    let error_codes = [&find, &find, &build_increment(0), &find, &find].map(|command| {
        shard.advance_time(Duration::from_secs(40));
        get_error_code(&session.run_statement(shard, command))
    });
    assert_eq!(error_codes, [None, None, None, None, Some(251)]);
}

#[test]
fn retain_one_version_per_key_up_to_the_limit() {
    let shard = &mut create_habits(Limits { max_database_version_bytes: 5000, ..Limits::default() }, 100);
    let (mut slow, mut writer) = (Session::new(1), Session::new(2));
    slow.begin_transaction(shard, &build_find(doc! {"_id": 0}));
    for (key_count, expected) in [(3, None), (100, Some(251))] {
        for index in 0..1000 {
            writer.run_write(shard, &build_increment(index % key_count));
        }
        assert_eq!(get_error_code(&slow.run_statement(shard, &build_find(doc! {"_id": 0}))), expected);
    }
}

#[test]
fn abort_the_oldest_transaction_at_the_memory_limit() {
    let shard = &mut create_habits(Limits { max_worker_transaction_bytes: 1_000_000, ..Limits::default() }, 1);
    let mut sessions = [Session::new(1), Session::new(2)];
    for (id, session) in (1..).zip(&mut sessions) {
        session.begin_transaction(shard, &build_insert([doc! {"_id": id, "text": "x".repeat(550_000)}]));
        shard.advance_time(Duration::from_secs(5));
    }
    assert_eq!(sessions.map(|session| session.commit_transaction(shard)), [Some(251), None]);
}

#[test]
fn keep_the_transactions_of_a_small_database_at_the_memory_limit() {
    let shard = &mut create_habits(Limits { max_worker_transaction_bytes: 1_000_000, ..Limits::default() }, 1);
    let (mut small, mut large) = (Session::new(1), Session::new(2));
    small.begin_transaction(shard, &build_increment(0));
    shard.advance_time(Duration::from_secs(5));
    let small_database = std::mem::replace(&mut shard.database, DatabaseId(43));
    shard.send_lifecycle(LifecycleOperation::Create { name: "user_43".into() });
    let response = large.begin_transaction(shard, &build_insert([doc! {"text": "x".repeat(1_100_000)}]));
    assert_eq!(get_error_code(&response), None);
    shard.advance_time(Duration::from_secs(5));
    assert_eq!(large.commit_transaction(shard), Some(251));
    shard.database = small_database;
    assert_eq!(small.commit_transaction(shard), None);
}

#[test]
fn reject_oversized_writes_and_accept_deletes() {
    let cases = [
        (Limits { max_transaction_write_bytes: 10_000, ..Limits::default() }, WritePressure::None, 257),
        (Limits { max_database_bytes: 10_000, ..Limits::default() }, WritePressure::None, 14031),
        (Limits::default(), WritePressure::DiskFull, 14031),
    ];
    for (limits, pressure, expected_code) in cases {
        let shard = &mut create_habits(limits, 1);
        shard.context.pressure = pressure;
        let mut session = Session::new(1);
        let insert = build_insert([doc! {"_id": 1}, doc! {"_id": 2, "text": "x".repeat(20_000)}]);
        assert_eq!(get_error_code(&session.run_write(shard, &insert)), Some(expected_code));
        let response = session.run_write(shard, &doc! {"delete": "habits", "deletes": [{"q": {}, "limit": 0}]});
        assert_eq!(decode_reply(&response).get_i32("n").unwrap(), 1);
    }
}

#[test]
fn build_and_drop_more_rows_than_one_transaction_may_write() {
    let limits = Limits { max_transaction_write_bytes: 10_000, max_database_bytes: 200_000, ..Limits::default() };
    let shard = &mut create_habits(limits, 1);
    let mut session = Session::new(1);
    let create_index = doc! {"createIndexes": "habits", "indexes": [{"key": {"rank": 1}, "unique": true}]};
    // The rows of all rounds together exceed `max_database_bytes`.
    for _ in 0..4 {
        for first_id in (1..2000).step_by(100) {
            let insert = build_insert((first_id..first_id + 100).map(|id| doc! {"_id": id, "rank": -id}));
            assert_eq!(get_error_code(&session.run_write(shard, &insert)), None);
        }
        assert_eq!(get_error_code(&session.run_write(shard, &create_index)), None);
        let count = doc! {"count": "habits", "query": {"rank": {"$lt": 0}}, "hint": "rank_1"};
        assert_eq!(decode_reply(&shard.run_operation(build_read(&count))).get_i32("n").unwrap(), 2000);
        assert_eq!(get_error_code(&session.run_write(shard, &doc! {"drop": "habits"})), None);
    }
}

#[test]
fn reject_a_delayed_duplicate_after_space_returns() {
    let shard = &mut create_habits(Limits::default(), 1);
    let write = Session::new(1).build_write(&build_increment(0), Default::default());
    for pressure in [WritePressure::DiskFull, WritePressure::None] {
        shard.context.pressure = pressure;
        assert_eq!(get_error_code(&shard.run_operation(write.clone())), Some(14031));
        shard.replace_leader();
    }
    assert_eq!(read_count(shard, 0), 0);
}
