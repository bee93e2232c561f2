//! Moves that cannot finish: they report that, and delay no move to another region.

use super::{deliver_response, start_move};
use crate::harness::{PRIORITY_COUNT, REVOCATION_COUNT, TestShard};
use crate::session::*;
use bson::doc;
use hearthdb_base::DatabaseId;
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleResponse};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::{Request, Response};
use hearthdb_protocol::service::{CallError, ShardService};
use hearthdb_protocol::transfer::TransferResponse;
use rand::{Rng, SeedableRng, distr::Alphanumeric, rngs::SmallRng};
use std::time::Duration;

/// Polls a move once a second, after `run_round`. Returns the error with which the source reports it as blocked.
fn poll_until_blocked(source: &mut TestShard, mut run_round: impl FnMut(&mut TestShard)) -> (i32, String) {
    let target = TestShard::new(2, Limits::default());
    for _ in 0..45 {
        start_move(source, &target, 1);
        run_round(source);
        source.advance_time(Duration::from_secs(1));
        for (response, _) in source.context.responses.values() {
            if let Response::Lifecycle(LifecycleResponse::MoveBlocked(error)) = response {
                return (error.code, error.message.clone());
            }
        }
    }
    panic!("the move is not reported as blocked within 45 s");
}

#[test]
fn report_a_target_that_accepts_nothing() {
    for (result, expected_text) in
        [(Err(CallError::NotSent), "unreachable"), (Ok(Response::Transfer(TransferResponse::Busy)), "disk is full")]
    {
        let (code, message) = poll_until_blocked(&mut create_habits(Limits::default(), 1), |source| {
            for (call, _) in std::mem::take(&mut source.context.calls) {
                source.service.handle_response(&mut source.context, call, result.clone());
            }
        });
        assert!(code == 133 && message.contains(expected_text), "{code} {message}");
    }
}

#[test]
fn report_only_the_third_revocation_of_a_snapshot() {
    REVOCATION_COUNT.set(usize::MAX);
    let (code, message) = poll_until_blocked(&mut create_habits(Limits::default(), 1), |_| {});
    assert!(code == 117 && message.contains("revoked"), "{code} {message}");
    assert_eq!(PRIORITY_COUNT.take(), 2, "the second and the third attempt have priority");
}

#[test]
fn report_changes_that_never_shrink() {
    let (source, mut writer) = (&mut create_habits(Limits::default(), 1), Session::new(1));
    for id in 1..=12 {
        writer.run_write(source, &build_insert([doc! {"_id": id, "text": "x".repeat(2_000_000)}]));
    }
    let (code, message) = poll_until_blocked(source, |source| {
        (1..=12).for_each(|id| assert_eq!(get_error_code(&writer.run_write(source, &build_increment(id))), None));
        for (call, _) in std::mem::take(&mut source.context.calls) {
            deliver_response(source, (call, Response::Transfer(TransferResponse::Stored)));
        }
    });
    assert!(code == 117 && message.contains("faster"), "{code} {message}");
}

#[test]
fn send_the_changes_of_a_slow_copy_before_writes_freeze() {
    let source = &mut create_habits(Limits::default(), 1);
    start_move(source, &TestShard::new(2, Limits::default()), 1);
    Session::new(1).run_write(source, &build_insert((1..30).map(|id| doc! {"_id": id, "text": "x".repeat(100_000)})));
    source.advance_time(Duration::from_secs(3));
    for is_seal_expected in [false, true] {
        for (call, _) in std::mem::take(&mut source.context.calls) {
            deliver_response(source, (call, Response::Transfer(TransferResponse::Stored)));
        }
        let Some((_, Request::Transfer(request))) = source.context.calls.back() else { panic!("no part was sent") };
        assert_eq!(request.part.seal.is_some(), is_seal_expected);
    }
}

#[test]
fn send_to_one_region_while_another_confirms_nothing() {
    let source = &mut create_habits(Limits::default(), 1);
    let text: String = SmallRng::seed_from_u64(1).sample_iter(Alphanumeric).take(8 << 20).map(char::from).collect();
    Session::new(1).run_write(source, &build_insert([doc! {"_id": 1, "text": text}]));
    start_move(source, &TestShard::new(2, Limits::default()), 1);
    source.context.calls.clear();

    source.database = DatabaseId(source.database.0 + 1);
    source.send_lifecycle(LifecycleOperation::Create { name: "other".into() });
    start_move(source, &TestShard::new(3, Limits::default()), 2);
    assert!(source.context.calls.iter().any(|(_, request)| matches!(request, Request::Transfer(_))));
}
