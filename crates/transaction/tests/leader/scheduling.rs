//! Retries on a contended key, and the time slices of a busy database.

use crate::harness::TestShard;
use crate::session::*;
use bson::doc;
use hearthdb_base::DatabaseId;
use hearthdb_protocol::data::DataRequest;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::Request;
use hearthdb_protocol::service::Caller;
use std::collections::VecDeque;
use std::time::Duration;

/// Makes `session_count` sessions lose a conflict, and sends the first statements of their retries in reverse order.
fn start_retries(shard: &mut TestShard, session_count: u64) -> Vec<(Session, Caller)> {
    let mut sessions: Vec<_> = (0..session_count).map(Session::new).collect();
    for session in &mut sessions {
        session.begin_transaction(shard, &build_find(doc! {"_id": 0}));
        session.run_statement(shard, &build_increment(0));
    }
    shard.send_operation(Session::new(99).build_write(&build_increment(0), Default::default()));
    for session in &sessions {
        let caller = shard.send_operation(session.build_commit());
        assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), Some(112));
    }
    let find = build_find(doc! {"_id": 0});
    let callers: Vec<_> =
        sessions.iter_mut().rev().map(|session| shard.send_operation(session.build_begin(&find))).collect();
    shard.run_until_idle();
    sessions.into_iter().zip(callers.into_iter().rev()).collect()
}

fn send_competing_commit(shard: &mut TestShard, mut session: Session) {
    session.begin_transaction(shard, &build_find(doc! {"_id": 0}));
    session.run_statement(shard, &build_increment(0));
    shard.send_operation(session.build_commit());
}

#[test]
fn commit_every_retry_in_order_of_its_conflict() {
    let shard = &mut create_habits(Limits::default(), 1);
    for (index, (mut session, caller)) in (1..).zip(start_retries(shard, 10)) {
        let response = session.accept_response(shard.get_response(caller).unwrap());
        assert_eq!(decode_documents(&response)[0].get_i32("count").unwrap(), index);
        // A first attempt reads at once, but its commit does not overtake the turn.
        send_competing_commit(shard, Session::new(100 + index as u64));
        session.run_statement(shard, &build_increment(0));
        assert_eq!(session.commit_transaction(shard), None);
    }
    assert_eq!(read_count(shard, 0), 11);
}

#[test]
fn pass_the_turn_of_a_stalled_client_within_milliseconds() {
    let shard = &mut create_habits(Limits::default(), 1);
    let (mut session, caller) = start_retries(shard, 2).pop().unwrap();
    assert!(shard.get_response(caller).is_none());
    shard.advance_time(Duration::from_millis(15));
    session.accept_response(shard.get_response(caller).unwrap());
    session.run_statement(shard, &build_increment(0));
    assert_eq!(session.commit_transaction(shard), None);
}

#[test]
fn extend_turns_after_a_late_holder_but_not_after_a_stalled_one() {
    for (first_turn_ms, expected_error) in [(40, None), (1000, Some(112))] {
        let shard = &mut create_habits(Limits::default(), 1);
        let (mut session, mut caller) = start_retries(shard, 1).pop().unwrap();
        for (turn_ms, expected_error) in [(first_turn_ms, Some(112)), (17, expected_error)] {
            session.accept_response(shard.get_response(caller).unwrap());
            session.run_statement(shard, &build_increment(0));
            send_competing_commit(shard, Session::new(turn_ms));
            shard.advance_time(Duration::from_millis(turn_ms));
            assert_eq!(session.commit_transaction(shard), expected_error, "first_turn_ms={first_turn_ms}");
            caller = shard.send_operation(session.build_begin(&build_find(doc! {"_id": 0})));
            shard.run_until_idle();
        }
    }
}

#[test]
fn queue_a_late_holder_behind_the_others() {
    let shard = &mut create_habits(Limits::default(), 1);
    let mut retries = VecDeque::from(start_retries(shard, 5));
    let (mut late_session, caller) = retries.pop_front().unwrap();
    late_session.accept_response(shard.get_response(caller).unwrap());
    late_session.run_statement(shard, &build_increment(0));
    shard.advance_time(Duration::from_millis(15));
    let commit_retry = |shard: &mut TestShard, (mut session, caller): (Session, Caller)| {
        session.accept_response(shard.get_response(caller).unwrap());
        session.run_statement(shard, &build_increment(0));
        assert_eq!(session.commit_transaction(shard), None);
    };
    commit_retry(shard, retries.pop_front().unwrap());
    let caller = shard.send_operation(late_session.build_commit());
    commit_retry(shard, retries.pop_front().unwrap());
    assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), Some(112));
    let caller = shard.send_operation(late_session.build_begin(&build_find(doc! {"_id": 0})));
    retries.push_back((late_session, caller));
    retries.into_iter().for_each(|retry| commit_retry(shard, retry));
}

#[test]
fn defer_a_burst_only_on_a_shared_thread() {
    let shard = &mut create_habits(Limits::default(), 1);
    let read = build_read(&build_find(doc! {"_id": 0}));
    let send_burst = |shard: &mut TestShard| Vec::from_iter((0..400).map(|_| shard.send_operation(read.clone())));
    let count_answered = |shard: &mut TestShard, callers: &[Caller]| {
        callers.iter().take_while(|caller| shard.get_response(**caller).is_some()).count()
    };
    shard.advance_time(Duration::from_millis(10));
    let callers = send_burst(shard);
    assert_eq!(count_answered(shard, &callers), 400);

    shard.advance_time(Duration::from_millis(10));
    let other_request = Request::Data(DataRequest { database: DatabaseId(999), epoch: 1, operation: read.clone() });
    shard.send_request(other_request.clone());
    let callers = send_burst(shard);
    let other_caller = shard.send_request(other_request);
    assert!((1..400).contains(&count_answered(shard, &callers)));
    assert!(shard.get_response(other_caller).is_some());
    shard.run_until_idle();
    assert_eq!(count_answered(shard, &callers), 400);
}
