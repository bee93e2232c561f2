//! A write or a commit is proposed only before the deadline that its front has given.

use crate::harness::TestShard;
use crate::session::*;
use hearthdb_protocol::data::{DataOperation, DataRequest, MonotonicTime};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::Request;
use hearthdb_protocol::service::Caller;
use hearthdb_protocol::worker::Environment;
use std::time::Duration;

/// Returns a write, or the commit of a transaction, that increments document 0.
fn prepare_increment(shard: &mut TestShard, is_commit: bool) -> DataOperation {
    let mut session = Session::new(1);
    if is_commit {
        session.begin_transaction(shard, &build_increment(0));
        return session.build_commit();
    }
    let mut operation = session.build_write(&build_increment(0), Default::default());
    if let DataOperation::Write { term, .. } = &mut operation {
        *term = shard.context.term;
    }
    operation
}

fn send_with_deadline(shard: &mut TestShard, operation: DataOperation, remaining_ms: i64) -> Caller {
    let request = DataRequest { database: shard.database, epoch: shard.route_epoch, operation };
    let deadline_ms = shard.context.get_unix_time_ms() + remaining_ms;
    let caller = shard.send_request(Request::AuthorizedData { request, deadline_ms });
    shard.run_until_idle();
    caller
}

fn extend_authorization(shard: &mut TestShard, caller: Caller, term: u64, duration: Duration) {
    let time = shard.context.authorization_queries.last().expect("the leader has sent a query");
    let deadline = MonotonicTime { term, time_us: time.time_us + duration.as_micros() as u64 };
    shard.resend_operation(caller, DataOperation::ExtendAuthorization { deadline });
    shard.run_until_idle();
}

#[test]
fn send_no_query_before_the_deadline() {
    for is_commit in [false, true] {
        let shard = &mut create_habits(Limits::default(), 1);
        let operation = prepare_increment(shard, is_commit);
        send_with_deadline(shard, operation, 1000);
        assert_eq!((read_count(shard, 0), shard.context.authorization_queries.len()), (1, 0));
    }
}

#[test]
fn abandon_a_late_request_without_an_extension() {
    for is_commit in [false, true] {
        let shard = &mut create_habits(Limits::default(), 1);
        let operation = prepare_increment(shard, is_commit);
        let caller = send_with_deadline(shard, operation, -1);
        shard.advance_time(Duration::from_secs(15));
        assert_eq!(shard.context.authorization_queries.len(), 1);
        extend_authorization(shard, caller, shard.context.term, Duration::from_secs(60));
        assert!(shard.get_response(caller).is_none());
        assert_eq!(read_count(shard, 0), 0);
    }
}

#[test]
fn propose_a_late_request_only_after_a_timely_extension_of_the_same_term() {
    for is_commit in [false, true] {
        let shard = &mut create_habits(Limits::default(), 1);
        let (operation, term) = (prepare_increment(shard, is_commit), shard.context.term);
        let caller = send_with_deadline(shard, operation, -1);
        extend_authorization(shard, caller, term + 1, Duration::from_secs(9));
        shard.advance_time(Duration::from_secs(2));
        extend_authorization(shard, caller, term, Duration::from_secs(1));
        assert_eq!(read_count(shard, 0), 0);
        extend_authorization(shard, caller, term, Duration::from_secs(1));
        assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), None);
        assert_eq!(read_count(shard, 0), 1);
    }
}

#[test]
fn repeat_a_lost_query_at_a_resend() {
    let shard = &mut create_habits(Limits::default(), 1);
    let operation = prepare_increment(shard, false);
    let caller = send_with_deadline(shard, operation.clone(), -1);
    shard.resend_operation(caller, operation);
    assert_eq!(shard.context.authorization_queries.len(), 2);
}
