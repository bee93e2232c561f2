//! Statements that run in a job while their requests are resent, cancelled or abandoned.

use crate::harness::TestShard;
use crate::session::*;
use bson::doc;
use hearthdb_protocol::data::{DataOperation, DataResponse, SchemaHint};
use hearthdb_protocol::lifecycle::LifecycleOperation;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::service::{ShardService, WritePressure};
use std::time::Duration;

fn create_shard() -> TestShard {
    create_habits(Limits { max_transaction_duration_ms: u32::MAX.into(), ..Limits::default() }, 10_000)
}

/// Returns a read that takes hours unless it is interrupted.
fn build_long_read() -> DataOperation {
    let range = doc! {"$range": ["$count", 5000]};
    let inner = doc! {"$reduce": {"input": &range, "initialValue": "$$value", "in": {"$add": ["$$value", "$$this"]}}};
    let outer = doc! {"$reduce": {"input": range, "initialValue": 0, "in": inner}};
    build_read(&build_find(doc! {"$expr": {"$lt": [outer, 0]}}))
}

#[test]
fn execute_a_resent_write_once() {
    for pressure in [WritePressure::None, WritePressure::Overloaded] {
        let shard = &mut create_shard();
        let write = Session::new(1).build_write(&build_increment_all(), SchemaHint::default());
        shard.context.pressure = pressure;
        let caller = shard.send_operation(write.clone());
        for _ in 0..5 {
            shard.resend_operation(caller, write.clone());
            (shard.context.now, shard.context.pressure) =
                (shard.context.now + Duration::from_secs(4), WritePressure::None);
            shard.service.handle_timer(&mut shard.context);
        }
        assert_eq!(shard.context.jobs.len(), 1);
        shard.run_until_idle();
        assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), None);
        assert_eq!(read_count(shard, 0), 1);
    }
}

#[test]
fn interrupt_running_and_queued_reads() {
    for is_abandoned in [false, true] {
        let shard = &mut create_shard();
        let callers: Vec<_> = (0..5).map(|_| shard.send_operation(build_long_read())).collect();
        if is_abandoned {
            shard.context.now = shard.context.now + Duration::from_secs(11);
            shard.service.handle_timer(&mut shard.context);
        } else {
            for caller in &callers {
                shard.cancel_request(*caller);
            }
        }
        assert_eq!(get_error_code(&Session::new(1).run_write(shard, &build_increment_all())), None);
        assert!(callers.iter().all(|caller| shard.get_response(*caller).is_none()));
    }
}

#[test]
fn execute_the_retry_of_a_cancelled_write() {
    let shard = &mut create_shard();
    let write = Session::new(1).build_write(&build_increment_all(), SchemaHint::default());
    let caller = shard.send_operation(write.clone());
    shard.cancel_request(caller);
    shard.run_until_idle();
    assert_eq!(read_count(shard, 0), 0);
    assert_eq!(get_error_code(&shard.run_operation(write)), None);
    assert_eq!(read_count(shard, 0), 1);
}

#[test]
fn abort_the_transaction_of_a_cancelled_statement() {
    let (shard, mut session) = (&mut create_shard(), Session::new(1));
    session.begin_transaction(shard, &build_increment(0));
    let statement = session.build_continue(&build_increment_all());
    let caller = shard.send_operation(statement.clone());
    shard.cancel_request(caller);
    shard.run_until_idle();
    assert_eq!(get_error_code(&shard.run_operation(statement)), Some(251));
    assert_eq!(session.commit_transaction(shard), Some(251));
    assert_eq!(read_count(shard, 0), 0);
}

#[test]
fn interrupt_and_fail_a_read_of_a_dropped_database() {
    let shard = &mut create_shard();
    let caller = shard.send_operation(build_long_read());
    shard.send_lifecycle(LifecycleOperation::Drop);
    shard.run_until_idle();
    assert!(matches!(shard.get_response(caller), Some(DataResponse::NotHere)));
}

#[test]
fn cancel_an_abandoned_write_that_has_waited_or_started_again() {
    for later_pressure in [WritePressure::None, WritePressure::Overloaded] {
        let shard = &mut create_shard();
        shard.context.pressure = WritePressure::Overloaded;
        shard.send_operation(Session::new(1).build_write(&build_increment_all(), SchemaHint::default()));
        for _ in 0..2 {
            (shard.context.now, shard.context.pressure) = (shard.context.now + Duration::from_secs(6), later_pressure);
            shard.service.handle_timer(&mut shard.context);
        }
        shard.context.pressure = WritePressure::None;
        shard.advance_time(Duration::from_millis(100));
        shard.run_until_idle();
        assert_eq!(read_count(shard, 0), 0);
    }
}
