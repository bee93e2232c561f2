//! Commits and writes take effect exactly once.

use crate::harness::{PENDING_SCAN_COUNT, READ_KEYS, TestShard};
use crate::session::*;
use bson::doc;
use hearthdb_base::cluster_version::{ClusterVersion, set_thread_version};
use hearthdb_protocol::data::{DataOperation, DataResponse, RetryIdentity, TransactionId};
use hearthdb_protocol::dropped_sessions::{DroppedSessions, MAX_LISTED_SESSION_COUNT};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleResponse};
use hearthdb_protocol::limits::{Limits, SESSION_TIMEOUT_MINUTES};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::{LeaderContext, WritePressure};
use hearthdb_storage::{KeyspaceId, ReadMode, ScanRange};
use hearthdb_transaction::{DataService, WorkerResources};
use std::sync::Arc;
use std::time::Duration;

#[test]
fn recover_the_true_outcome_after_a_leader_change() {
    for is_replicated in [true, false] {
        let shard = &mut create_habits(Limits::default(), 1);
        let mut session = Session::new(1);
        session.begin_transaction(shard, &build_increment(0));
        shard.send_operation(session.build_commit());
        if is_replicated {
            shard.apply_proposals();
        }
        shard.replace_leader();
        assert_eq!(session.commit_transaction(shard), (!is_replicated).then_some(251));
        assert_eq!(read_count(shard, 0), i32::from(is_replicated));
    }
}

#[test]
fn never_commit_after_reporting_an_abort() {
    let shard = &mut create_habits(Limits::default(), 1);
    let mut session = Session::new(1);
    let begin = session.build_begin(&build_increment(0));
    session.accept_response(shard.run_operation(begin.clone()));
    assert_eq!(get_error_code(&shard.run_operation(session.build_recover())), Some(251));
    shard.run_operation(begin);
    assert_eq!((session.commit_transaction(shard), read_count(shard, 0)), (Some(251), 0));
}

#[test]
fn run_a_resent_statement_once() {
    let shard = &mut create_habits(Limits::default(), 1);
    let mut session = Session::new(1);
    session.begin_transaction(shard, &build_increment(0));
    shard.run_operation(session.build_continue(&build_increment(0)));
    session.run_statement(shard, &build_increment(0));
    assert_eq!((session.commit_transaction(shard), read_count(shard, 0)), (None, 2));
}

#[test]
fn abort_a_transaction_with_two_first_statements() {
    let shard = &mut create_habits(Limits::default(), 1);
    let mut session = Session::new(1);
    let first_begin = session.build_begin(&build_increment(0));
    let mut second_begin = first_begin.clone();
    let DataOperation::Begin { statement, .. } = &mut second_begin else { unreachable!() };
    statement.cursor_id += 1;
    session.accept_response(shard.run_operation(first_begin.clone()));
    for operation in [second_begin.clone(), second_begin, first_begin] {
        assert_eq!(get_error_code(&shard.run_operation(operation)), Some(251));
    }
    assert_eq!((session.commit_transaction(shard), read_count(shard, 0)), (Some(251), 0));
}

#[test]
fn reject_a_commit_that_missed_a_statement() {
    let shard = &mut create_habits(Limits::default(), 1);
    let mut session = Session::new(1);
    session.begin_transaction(shard, &build_increment(0));
    shard.run_operation(session.build_continue(&build_increment(0)));
    assert_eq!((session.commit_transaction(shard), read_count(shard, 0)), (Some(251), 0));
}

#[test]
fn repeat_the_first_reply_for_thousands_of_sessions() {
    let shard = &mut create_habits(Limits::default(), 1);
    let modify = doc! {"findAndModify": "habits", "query": {"_id": 0}, "update": {"$inc": {"count": 1}}};
    let commands = [modify, build_increment(0)];
    let operations: Vec<_> = (0..4000)
        .map(|seed| Session::new(seed).build_write(&commands[seed as usize % 2], Default::default()))
        .collect();
    let mut run_all = || -> Vec<_> {
        shard.replace_leader();
        operations.iter().map(|operation| decode_reply(&shard.run_operation(operation.clone()))).collect()
    };
    assert_eq!(run_all(), run_all());
    assert_eq!(read_count(shard, 0), 4000);
    assert!(shard.context.applied_bytes / 4000 < 500, "applied_bytes={}", shard.context.applied_bytes);
}

#[test]
fn reject_an_old_transaction_number() {
    let shard = &mut create_habits(Limits::default(), 1);
    let mut session = Session::new(1);
    let delayed =
        [session.build_write(&build_increment(0), Default::default()), session.build_begin(&build_increment(0))];
    session.run_write(shard, &build_increment(0));
    assert_eq!(delayed.map(|operation| get_error_code(&shard.run_operation(operation))), [Some(225); 2]);
}

#[test]
fn report_an_expired_outcome_as_unknown() {
    let shard = &mut create_habits(Limits::default(), 1);
    let (mut session, mut neighbour) = (Session::new(1), Session::new(2));
    session.begin_transaction(shard, &build_increment(0));
    assert_eq!(session.commit_transaction(shard), None);
    for minute in 0..40 {
        neighbour.run_write(shard, &build_increment(0));
        match shard.run_operation(session.build_recover()) {
            DataResponse::Committed => assert!(minute < 39),
            DataResponse::OutcomeUnknown => assert!(minute >= 30),
            other => panic!("minute={minute} response={other:?}"),
        }
        shard.advance_time(Duration::from_secs(60));
    }
}

/// An expected failure: a retry does not say when its first attempt was sent.
#[test]
#[should_panic(expected = "the retry has run again")]
fn apply_a_write_once_if_its_retry_follows_the_expiry_of_its_outcome() {
    let shard = &mut create_habits(Limits::default(), 2);
    let (mut session, mut neighbour) = (Session::new(1), Session::new(2));
    let command = doc! {"findAndModify": "habits", "query": {"_id": 0}, "update": {"$inc": {"count": 1}}};
    let write = session.build_write(&command, Default::default());
    let expected = decode_reply(&shard.run_operation(write.clone()));
    for _minute in 0..40 {
        shard.advance_time(Duration::from_secs(60));
        neighbour.run_write(shard, &build_increment(1));
    }
    match shard.run_operation(write) {
        DataResponse::OutcomeUnknown => {}
        response => assert_eq!(decode_reply(&response), expected, "the retry has run again"),
    }
}

#[test]
fn repeat_a_reply_that_is_too_large_for_the_cache() {
    let shard = &mut create_habits(Limits::default(), 1);
    let update = doc! {"$inc": {"count": 1}, "$set": {"text": "x".repeat(10_000)}};
    let command = doc! {"findAndModify": "habits", "query": {"_id": 0}, "update": update, "new": true};
    let write = Session::new(1).build_write(&command, Default::default());
    let expected = decode_reply(&shard.run_operation(write.clone()));
    shard.context.max_cached_value_bytes = Some(5000);
    let caller = shard.send_operation(write);
    shard.run_next_job();
    assert_eq!(shard.get_response(caller).as_ref().map(decode_reply), Some(expected));
}

#[test]
fn reject_a_duplicate_of_a_rejected_write_after_a_restart() {
    let shard = &mut create_habits(Limits::default(), 1);
    let mut write = Session::new(1).build_write(&build_increment(0), Default::default());
    let DataOperation::Write { term, .. } = &mut write else { unreachable!() };
    *term = shard.context.get_term();
    shard.context.pressure = WritePressure::DiskFull;
    assert_eq!(get_error_code(&shard.run_operation(write.clone())), Some(14031));
    shard.context.pressure = WritePressure::None;
    shard.replace_leader();
    *shard.service = DataService::new(WorkerResources::new(Limits::default()));
    assert!(matches!(shard.run_operation(write), DataResponse::StaleTerm));
    assert_eq!(read_count(shard, 0), 0);
}

#[test]
fn repeat_the_reply_until_the_session_timeout() {
    let shard = &mut create_habits(Limits::default(), 1);
    let (mut session, mut neighbour) = (Session::new(1), Session::new(2));
    let write = session.build_write(&build_increment(0), Default::default());
    for minute in 0..=SESSION_TIMEOUT_MINUTES as i32 {
        assert_eq!(get_error_code(&shard.run_operation(write.clone())), None);
        assert_eq!(read_count(shard, 0), 1 + minute);
        shard.advance_time(Duration::from_secs(60));
        neighbour.run_write(shard, &build_increment(0));
    }
}

#[test]
fn never_run_the_duplicate_of_a_write_that_changed_nothing() {
    let create_index = doc! {"createIndexes": "habits", "indexes": [{"key": {"title": 1}, "name": "title"}]};
    let drop_index = doc! {"dropIndexes": "habits", "index": "title"};
    for pressure in [WritePressure::None, WritePressure::DiskFull] {
        let (shard, mut other_session) = (&mut create_habits(Limits::default(), 1), Session::new(2));
        other_session.run_write(shard, &create_index);
        let write = Session::new(1).build_write(&create_index, Default::default());
        shard.context.pressure = pressure;
        assert_eq!(get_error_code(&shard.run_operation(write.clone())), None);
        shard.context.pressure = WritePressure::None;
        assert_eq!(get_error_code(&other_session.run_write(shard, &drop_index)), None);
        shard.run_operation(write);
        assert_eq!(get_error_code(&other_session.run_write(shard, &drop_index)), Some(27));
    }
}

fn add_staged_name(mut operation: DataOperation, copy_token: u64) -> DataOperation {
    if let DataOperation::Begin { statement, .. } | DataOperation::Write { statement, .. } = &mut operation {
        (statement.uses_staged_name, statement.copy_token) = (true, copy_token);
    }
    operation
}

fn fetch_copy_token(shard: &mut crate::harness::TestShard) -> u64 {
    let deletion = Session::new(9).build_write(&build_delete(doc! {}), Default::default());
    match shard.run_operation(add_staged_name(deletion, 0)) {
        DataResponse::StaleCopy { copy_token } => copy_token,
        response => panic!("expected StaleCopy, got {response:?}"),
    }
}

#[test]
fn reject_a_delayed_request_of_a_staged_name_after_the_live_database_was_idle() {
    let shard = &mut crate::harness::TestShard::with_database(Limits::default());
    let copy_token = fetch_copy_token(shard);
    Session::new(1).run_write(shard, &build_insert([doc! {"_id": 0, "count": 5}]));
    (0..10).for_each(|_| shard.advance_time(std::time::Duration::from_secs(1)));
    let deletion = add_staged_name(Session::new(2).build_write(&build_delete(doc! {}), Default::default()), copy_token);
    assert!(matches!(shard.run_operation(deletion), DataResponse::StaleCopy { .. }));
    assert_eq!(read_count(shard, 0), 5);
}

#[test]
fn reject_delayed_requests_of_a_staged_name_once_the_database_is_live() {
    let shard = &mut crate::harness::TestShard::with_database(Limits::default());
    let copy_token = fetch_copy_token(shard);
    let use_staged_name = |operation| add_staged_name(operation, copy_token);
    let mut session = Session::new(1);
    let response = shard.run_operation(use_staged_name(session.build_begin(&build_insert([doc! {"_id": 1}]))));
    session.accept_response(response);
    Session::new(2).run_write(shard, &build_insert([doc! {"_id": 0, "count": 5}]));
    let deletion = use_staged_name(Session::new(3).build_write(&build_delete(doc! {}), Default::default()));
    assert!(matches!(shard.run_operation(deletion), DataResponse::NotHere));
    assert_eq!((session.commit_transaction(shard), read_count(shard, 0)), (Some(251), 5));
}

fn drop_database(shard: &mut TestShard) -> Arc<DroppedSessions> {
    let caller = shard.send_lifecycle(LifecycleOperation::Drop);
    shard.run_until_idle();
    shard.advance_time(Duration::from_secs(2));
    match shard.context.responses.remove(&caller) {
        Some((Response::Lifecycle(LifecycleResponse::Dropped(sessions)), _)) => sessions,
        Some((Response::Lifecycle(LifecycleResponse::Done), _)) => Arc::default(),
        other => panic!("expected the response to a drop: {other:?}"),
    }
}

#[test]
fn reject_every_write_of_a_dropped_database_in_its_successors() {
    // The larger count needs a job for the drop, and several steps for the inheritance.
    for session_count in [1, 4000] {
        let shard = &mut create_habits(Limits::default(), 1);
        let build_write = |seed| Session::new(seed).build_write(&build_increment(0), Default::default());
        for seed in 1..session_count {
            shard.run_operation(build_write(seed));
            shard.advance_time(Duration::from_millis(1));
        }
        // This write is not applied when the drop arrives.
        shard.send_operation(build_write(0));
        shard.send_lifecycle(LifecycleOperation::Drop);
        shard.apply_proposals();
        let late_caller = shard.send_operation(build_write(session_count));
        let sessions = drop_database(shard);
        assert!(matches!(shard.get_response(late_caller), Some(DataResponse::NotHere)));
        shard.replace_leader();
        assert_eq!(drop_database(shard), sessions);
        shard.send_lifecycle(LifecycleOperation::DeleteSessions);
        shard.run_until_idle();
        assert!(drop_database(shard).is_empty());

        shard.select_database(43);
        let creation = LifecycleOperation::CreateSuccessor { name: "user_42".into(), sessions: sessions.clone() };
        for operation in [LifecycleOperation::InheritSessions { sessions }, creation] {
            shard.send_lifecycle(operation);
            shard.run_until_idle();
            for seed in 0..session_count {
                assert!(matches!(shard.run_operation(build_write(seed)), DataResponse::OutcomeUnknown), "seed={seed}");
            }
            assert_eq!(get_error_code(&shard.run_operation(build_write(session_count))), None);
            assert_eq!(drop_database(shard).latest.len(), 1);
            shard.database.0 += 1;
        }
    }
}

#[test]
fn reject_the_writes_of_unlisted_sessions_until_their_outcomes_expire() {
    const UNLISTED_COUNT: u64 = 40;
    let shard = &mut create_habits(Limits::default(), 1);
    let build_write = |seed, number: u64| {
        let mut session = Session::new(seed);
        session.id.number = number - 1;
        let mut write = session.build_write(&build_increment(0), Default::default());
        let DataOperation::Write { statement, .. } = &mut write else { unreachable!() };
        statement.retry_identity = Some(RetryIdentity {
            command_hash: 0,
            version_1_session: Session::new(!seed / 2).id.session,
            attempt: None,
            numbering: Default::default(),
            allows_repetition: false,
        });
        write
    };
    for seed in 0..UNLISTED_COUNT + MAX_LISTED_SESSION_COUNT as u64 {
        shard.run_operation(build_write(seed, 5));
        shard.advance_time(Duration::from_millis(1));
    }
    let sessions = drop_database(shard);
    assert_eq!(sessions.latest.len(), MAX_LISTED_SESSION_COUNT);
    shard.replace_leader();
    assert_eq!(drop_database(shard), sessions);

    // A staged database may have inherited an earlier number of the session at its creation.
    let latest = vec![TransactionId { number: 2, ..Session::new(0).id }];
    let create_successor = |sessions| LifecycleOperation::CreateSuccessor { name: "user_42".into(), sessions };
    let inheritance = LifecycleOperation::InheritSessions { sessions: sessions.clone() };
    let older_sessions = Arc::new(DroppedSessions { latest, ..DroppedSessions::default() });
    for operations in [vec![create_successor(sessions)], vec![create_successor(older_sessions), inheritance]] {
        shard.database.0 += 1;
        for operation in operations {
            shard.send_lifecycle(operation);
            shard.run_until_idle();
        }
        let is_rejected = |shard: &mut TestShard, seed, number| {
            matches!(shard.run_operation(build_write(seed, number)), DataResponse::OutcomeUnknown)
        };
        for seed in 0..UNLISTED_COUNT - 1 {
            assert_eq!([4, 5, 6].map(|number| is_rejected(shard, seed, number)), [true, true, false], "seed={seed}");
            assert!(!is_rejected(shard, u64::MAX - seed, 1), "seed={seed}");
        }
        for minute in 0..=2 * SESSION_TIMEOUT_MINUTES {
            assert!(minute > SESSION_TIMEOUT_MINUTES || is_rejected(shard, UNLISTED_COUNT - 1, 5), "minute={minute}");
            shard.run_operation(build_write(1, 7 + minute));
            shard.advance_time(Duration::from_mins(1));
        }
        assert!(!is_rejected(shard, UNLISTED_COUNT - 1, 5));
    }
}

fn count_outcome_rows(shard: &mut TestShard) -> usize {
    let (range, mut rows) =
        (ScanRange { start: &[0, 1], end: &[0, 3], is_reverse: false, limit: usize::MAX }, Vec::new());
    shard.context.get_snapshot(KeyspaceId(1 << 36 | 1)).scan(range, ReadMode::Blocking, &mut rows).unwrap();
    rows.len()
}

#[test]
fn read_no_outcome_record_for_the_new_numbers_of_sessions_that_use_several_databases() {
    let shard = &mut create_habits(Limits::default(), 1);
    let mut sessions = Vec::from_iter((0..1000).map(Session::new));
    let mut run_round = |shard: &mut TestShard| {
        for session in &mut sessions {
            session.id.number += 1;
            session.begin_transaction(shard, &build_increment(0));
            assert_eq!(session.commit_transaction(shard), None);
            session.id.number += 1;
            assert_eq!(get_error_code(&session.run_write(shard, &build_increment(0))), None);
            shard.advance_time(Duration::from_millis(1));
        }
    };
    READ_KEYS.take();
    run_round(shard);
    shard.replace_leader();
    run_round(shard);
    assert!(!READ_KEYS.take().iter().any(|key| key.starts_with(&[0, 1])));
    assert_eq!((read_count(shard, 0), count_outcome_rows(shard)), (4000, 1001));
}

#[test]
fn reject_an_old_transaction_number_in_a_new_process() {
    let shard = &mut create_habits(Limits::default(), 1);
    let mut session = Session::new(1);
    let begin = session.build_begin(&build_increment(0));
    session.accept_response(shard.run_operation(begin.clone()));
    assert_eq!(session.commit_transaction(shard), None);
    shard.set_memory_budget(Limits::default(), 1 << 30);
    assert_eq!(get_error_code(&shard.run_operation(begin)), Some(225));
}

#[test]
fn answer_retries_from_the_buckets_of_cluster_version_4_and_then_delete_them() {
    const SESSION_COUNT: u64 = 3000;
    let shard = &mut TestShard::with_database(Limits::default());
    set_thread_version(ClusterVersion(4));
    Session::new(u64::MAX).run_write(shard, &build_insert([doc! {"_id": 0, "count": 0, "text": "x".repeat(100)}]));
    let modify = doc! {"findAndModify": "habits", "query": {"_id": 0}, "update": {"$inc": {"count": 1}}};
    let mut sessions = Vec::from_iter((0..SESSION_COUNT).map(Session::new));
    let mut writes =
        Vec::from_iter(sessions.iter_mut().map(|session| session.build_write(&modify, Default::default())));
    let run_all = |shard: &mut TestShard, writes: &[DataOperation]| {
        Vec::from_iter(writes.iter().map(|write| decode_reply(&shard.run_operation(write.clone()))))
    };
    let replies = run_all(shard, &writes);
    let (mut committed, mut open) = (Session::new(SESSION_COUNT), Session::new(SESSION_COUNT + 1));
    committed.begin_transaction(shard, &build_increment(0));
    assert_eq!(committed.commit_transaction(shard), None);
    open.begin_transaction(shard, &build_increment(0));

    set_thread_version(ClusterVersion(5));
    assert_eq!(open.commit_transaction(shard), None);
    assert_eq!(run_all(shard, &writes), replies);
    for (session, write) in sessions.iter_mut().zip(&mut writes).step_by(2) {
        *write = session.build_write(&build_increment(0), Default::default());
    }
    let replies = run_all(shard, &writes);
    shard.replace_leader();
    assert_eq!(run_all(shard, &writes), replies);
    assert_eq!([&committed, &open].map(|session| session.commit_transaction(shard)), [None, None]);
    assert_eq!(read_count(shard, 0) as u64, SESSION_COUNT * 3 / 2 + 2);

    let mut last_session = Session::new(SESSION_COUNT + 2);
    for _minute in 0..50 {
        last_session.run_write(shard, &build_increment(0));
        shard.advance_time(Duration::from_mins(1));
    }
    // The horizon row, and that of `last_session`.
    assert_eq!(count_outcome_rows(shard), 2);
    assert!(matches!(shard.run_operation(committed.build_recover()), DataResponse::OutcomeUnknown));
}

#[test]
fn answer_retries_and_delete_expired_records_if_only_a_job_can_scan() {
    let shard = &mut create_habits(Limits { outcome_retention_ms: 60_000, ..Limits::default() }, 1);
    let build_write = |seed| Session::new(seed).build_write(&build_increment(0), Default::default());
    for seed in 0..1200 {
        shard.run_operation(build_write(seed));
    }
    shard.set_memory_budget(Limits { outcome_retention_ms: 60_000, ..Limits::default() }, 1 << 30);
    shard.advance_time(Duration::from_secs(1));
    // This stands for more tombstones than a scan on the worker's thread may skip.
    PENDING_SCAN_COUNT.set(usize::MAX);
    let run_write = |shard: &mut TestShard, write| {
        let caller = shard.send_operation(write);
        shard.run_until_idle();
        shard.advance_time(Duration::from_millis(5));
        assert_eq!(shard.get_response(caller).as_ref().map(get_error_code), Some(None));
    };
    (0..1200).for_each(|seed| run_write(shard, build_write(seed)));
    let mut last_session = Session::new(1200);
    for _ in 0..12 {
        run_write(shard, last_session.build_write(&build_increment(0), Default::default()));
        shard.advance_time(Duration::from_secs(10));
    }
    PENDING_SCAN_COUNT.set(0);
    assert_eq!((count_outcome_rows(shard), read_count(shard, 0)), (2, 1212));
}

#[test]
fn reject_the_write_of_a_session_that_a_database_inherits_after_its_first_write() {
    let shard = &mut create_habits(Limits::default(), 1);
    let mut session = Session::new(1);
    let write = session.build_write(&build_increment(0), Default::default());
    let sessions = Arc::new(DroppedSessions { latest: vec![session.id], ..DroppedSessions::default() });
    shard.send_lifecycle(LifecycleOperation::InheritSessions { sessions });
    shard.run_until_idle();
    assert!(matches!(shard.run_operation(write), DataResponse::OutcomeUnknown));
}
