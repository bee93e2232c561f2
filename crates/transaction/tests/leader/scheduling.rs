//! Retries on a contended key, and the bounds on a database's use of the worker's thread.

use crate::harness::{SCANNED_ROW_COUNTS, TestShard};
use crate::session::*;
use bson::doc;
use hearthdb_base::{DatabaseId, Instant, WorkClock};
use hearthdb_protocol::data::{DataRequest, DataResponse};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::Request;
use hearthdb_protocol::service::Caller;
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};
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
        // A first attempt reads at once, but its commit does not overtake the holder of the slot.
        send_competing_commit(shard, Session::new(100 + index as u64));
        session.run_statement(shard, &build_increment(0));
        assert_eq!(session.commit_transaction(shard), None);
    }
    assert_eq!(read_count(shard, 0), 11);
}

#[test]
fn pass_the_priority_slot_of_a_stalled_client_within_milliseconds() {
    let shard = &mut create_habits(Limits::default(), 1);
    let (mut session, caller) = start_retries(shard, 2).pop().unwrap();
    assert!(shard.get_response(caller).is_none());
    shard.advance_time(Duration::from_millis(15));
    session.accept_response(shard.get_response(caller).unwrap());
    session.run_statement(shard, &build_increment(0));
    assert_eq!(session.commit_transaction(shard), None);
}

#[test]
fn extend_the_slot_timeout_after_a_late_holder_but_not_after_a_stalled_one() {
    for (first_hold_ms, expected_error) in [(40, None), (1000, Some(112))] {
        let shard = &mut create_habits(Limits::default(), 1);
        let (mut session, mut caller) = start_retries(shard, 1).pop().unwrap();
        for (hold_ms, expected_error) in [(first_hold_ms, Some(112)), (17, expected_error)] {
            session.accept_response(shard.get_response(caller).unwrap());
            session.run_statement(shard, &build_increment(0));
            send_competing_commit(shard, Session::new(hold_ms));
            shard.advance_time(Duration::from_millis(hold_ms));
            assert_eq!(session.commit_transaction(shard), expected_error, "first_hold_ms={first_hold_ms}");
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
    let count_responses = |shard: &mut TestShard, callers: &[Caller]| {
        callers.iter().take_while(|caller| shard.get_response(**caller).is_some()).count()
    };
    shard.advance_time(Duration::from_millis(10));
    let callers = send_burst(shard);
    assert_eq!(count_responses(shard, &callers), 400);

    shard.advance_time(Duration::from_millis(10));
    let other_request = Request::Data(DataRequest { database: DatabaseId(999), epoch: 1, operation: read.clone() });
    shard.send_request(other_request.clone());
    let callers = send_burst(shard);
    let other_caller = shard.send_request(other_request);
    assert!((1..400).contains(&count_responses(shard, &callers)));
    assert!(shard.get_response(other_caller).is_some());
    shard.run_until_idle();
    assert_eq!(count_responses(shard, &callers), 400);
}

/// A client that reads and then increments `account_ids` in their order, with one request in flight.
struct Transfer {
    session: Session,
    account_ids: Vec<i32>,
    /// The number of requests that the current attempt has sent.
    request_count: usize,
    caller: Option<Caller>,
    commit_count: i32,
}

impl Transfer {
    /// Sends the next request if the previous one has a response.
    fn advance_attempt(&mut self, shard: &mut TestShard) {
        if self.receive_response(shard) {
            self.send_request(shard);
        }
    }

    /// Returns false while a request is in flight.
    fn receive_response(&mut self, shard: &mut TestShard) -> bool {
        if let Some(caller) = self.caller {
            let Some(response) = shard.get_response(caller) else { return false };
            match self.session.accept_response(response) {
                DataResponse::Committed => (self.request_count, self.commit_count) = (0, self.commit_count + 1),
                DataResponse::Aborted { code: 112, .. } => self.request_count = 0,
                response => assert_eq!(get_error_code(&response), None),
            }
        }
        self.caller = None;
        true
    }

    fn send_request(&mut self, shard: &mut TestShard) {
        let id = self.account_ids[self.request_count % self.account_ids.len()];
        let operation = match self.request_count / self.account_ids.len() {
            0 if self.request_count == 0 => self.session.build_begin(&build_find(doc! {"_id": id})),
            0 => self.session.build_continue(&build_find(doc! {"_id": id})),
            1 => self.session.build_continue(&build_increment(id)),
            _ => self.session.build_commit(),
        };
        (self.caller, self.request_count) = (Some(shard.send_operation(operation)), self.request_count + 1);
    }
}

/// The clock almost stands still, so a cycle of waits would never end by the expiry of a priority slot.
#[test]
fn commit_transfers_in_any_order_without_a_timeout() {
    for (seed, (account_count, accounts_per_transfer)) in (0..).zip([(2, 2), (3, 2), (3, 3), (5, 2), (6, 4), (8, 8)]) {
        let (shard, random) =
            (&mut create_habits(Limits::default(), account_count), &mut SmallRng::seed_from_u64(seed));
        let create_transfer = |index| {
            let mut account_ids = Vec::from_iter(0..account_count);
            account_ids.shuffle(random);
            account_ids.truncate(accounts_per_transfer);
            Transfer { session: Session::new(index), account_ids, request_count: 0, caller: None, commit_count: 0 }
        };
        let mut transfers = Vec::from_iter((0..12).map(create_transfer));
        // If all run one at a time, each client commits once per 12 attempts.
        for _ in 0..12 * 5 * (2 * accounts_per_transfer + 2) {
            transfers.shuffle(random);
            transfers.iter_mut().for_each(|transfer| transfer.advance_attempt(shard));
            shard.run_until_idle();
        }
        let commit_counts = Vec::from_iter(transfers.iter().map(|transfer| transfer.commit_count));
        assert!(commit_counts.iter().all(|count| *count >= 3), "seed={seed} commit_counts={commit_counts:?}");
    }
}

/// Each request awaits a connection in arrival order, as in the pools of the Node.js and Go drivers.
#[test]
fn commit_with_more_writers_than_connections() {
    for (writer_count, connection_count, account_count) in [(30, 10, 1), (11, 10, 1), (150, 100, 1), (60, 10, 2)] {
        let shard = &mut create_habits(Limits::default(), account_count);
        let create_writer = |index| Transfer {
            session: Session::new(index),
            account_ids: vec![index as i32 % account_count],
            request_count: 0,
            caller: None,
            commit_count: 0,
        };
        let mut waiting_writers = VecDeque::from_iter((0..writer_count).map(create_writer));
        let mut connected_writers = Vec::<Transfer>::new();
        for _ in 0..1600 {
            waiting_writers.extend(connected_writers.extract_if(.., |writer| writer.receive_response(shard)));
            while connected_writers.len() < connection_count
                && let Some(mut writer) = waiting_writers.pop_front()
            {
                writer.send_request(shard);
                connected_writers.push(writer);
            }
            shard.advance_time(Duration::from_millis(5));
            if read_count(shard, 0) >= 30 {
                break;
            }
        }
        assert!(read_count(shard, 0) >= 30, "writer_count={writer_count} connection_count={connection_count}");
    }
}

/// The writers of account 0 send a request every 300 ms, so all their slots expire.
#[test]
fn keep_the_order_of_timely_retries_beside_a_suspended_queue() {
    let shard = &mut create_habits(Limits::default(), 2);
    let create_writer = |index, account_id| Transfer {
        session: Session::new(index),
        account_ids: vec![account_id],
        request_count: 0,
        caller: None,
        commit_count: 0,
    };
    let mut slow_writers = Vec::from_iter((0..10).map(|index| create_writer(index, 0)));
    let mut fast_writers = Vec::from_iter((10..30).map(|index| create_writer(index, 1)));
    let mut attempt_count = 0;
    for step in 0..6000 {
        if step % 150 == 0 {
            slow_writers.iter_mut().for_each(|writer| writer.advance_attempt(shard));
        }
        for writer in &mut fast_writers {
            if writer.receive_response(shard) {
                attempt_count += i32::from(writer.request_count == 0);
                writer.send_request(shard);
            }
        }
        shard.advance_time(Duration::from_millis(2));
    }
    let commit_count = read_count(shard, 1);
    assert!(attempt_count < 3 * commit_count, "attempt_count={attempt_count} commit_count={commit_count}");
}

#[test]
fn select_the_thread_by_measured_time_and_not_by_the_estimate() {
    fn get_slow_time() -> Instant {
        Instant::from_micros(50 * SCANNED_ROW_COUNTS.get().0 as u64)
    }
    let [slow_clock, stopped_clock]: [fn() -> Instant; 2] = [get_slow_time, Instant::default];
    for (get_time, habit_count, expects_job) in [(slow_clock, 1000, true), (stopped_clock, 20_000, false)] {
        let shard = &mut create_habits(Limits::default(), habit_count);
        shard.context.clock = Some(WorkClock { get_time, get_thread_cpu_time: Duration::default });
        SCANNED_ROW_COUNTS.set((shard.context.now.as_micros() as usize / 50, 0));
        let initial_row_count = SCANNED_ROW_COUNTS.get().0;
        let caller = shard.send_operation(build_read(&build_find(doc! {"title": "swim"})));
        assert_eq!(!shard.context.jobs.is_empty(), expects_job);
        assert!(!expects_job || SCANNED_ROW_COUNTS.get().0 - initial_row_count <= 32);
        shard.run_until_idle();
        assert_eq!(decode_documents(&shard.get_response(caller).unwrap()), []);
    }
}

#[test]
fn repair_a_long_transaction_in_a_job_ahead_of_other_commits() {
    for (projection, expected_error) in [(doc! {"title": 1}, None), (doc! {"count": 1}, Some(112))] {
        let shard = &mut create_habits(Limits::default(), 10_000);
        let (mut session, mut other) = (Session::new(1), Session::new(2));
        let find = doc! {"find": "habits", "sort": {"title": 1}, "limit": 1, "projection": projection};
        session.begin_transaction(shard, &find);
        session.run_statement(shard, &build_increment(0));
        other.run_write(shard, &build_increment(0));
        let commit = shard.send_operation(session.build_commit());
        assert_eq!(shard.context.jobs.len(), 1);
        let write = shard.send_operation(other.build_write(&build_increment(0), Default::default()));
        shard.run_next_iteration();
        assert!(shard.context.unapplied.is_empty());
        shard.run_until_idle();
        assert_eq!(get_error_code(&shard.get_response(commit).unwrap()), expected_error);
        assert_eq!(get_error_code(&shard.get_response(write).unwrap()), None);
        assert_eq!(read_count(shard, 0), 2 + i32::from(expected_error.is_none()));
    }
}

#[test]
fn let_no_job_that_blocks_commits_wait_for_an_idle_cpu() {
    let shard = &mut create_habits(Limits::default(), 10_000);
    let mut session = Session::new(1);
    let find = build_find(doc! {"title": "swim"});
    session.begin_transaction(shard, &find);
    session.run_statement(shard, &build_increment(0));
    Session::new(2).run_write(shard, &build_increment(0));
    shard.send_operation(session.build_commit());
    shard.send_operation(build_read(&find));
    shard.run_next_iteration();
    let can_wait: Vec<_> = shard.context.jobs.iter().map(|(_, job)| job.can_wait_for_idle_cpu()).collect();
    assert_eq!(can_wait, [false, true]);
}

#[test]
fn start_a_statement_again_if_its_thread_is_starved() {
    let shard = &mut create_habits(Limits::default(), 1000);
    let get_time = || Instant::from_micros(50 * (SCANNED_ROW_COUNTS.get().0 + SCANNED_ROW_COUNTS.get().1) as u64);
    shard.context.clock = Some(WorkClock { get_time, get_thread_cpu_time: Duration::default });
    let caller = shard.send_operation(build_read(&doc! {"count": "habits", "query": {"title": "run"}}));
    hearthdb_base::set_yield_handler(|| false);
    shard.run_next_job();
    hearthdb_base::set_yield_handler(|| true);
    assert!(shard.get_response(caller).is_none());
    shard.run_next_job();
    assert_eq!(decode_reply(&shard.get_response(caller).unwrap()).get_i32("n").unwrap(), 1000);
}
