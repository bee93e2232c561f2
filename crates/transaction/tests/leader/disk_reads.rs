//! Statements whose rows the disk has yet to deliver.

use crate::harness::{PENDING_SCAN_COUNT, SCANNED_ROW_COUNTS};
use crate::session::*;
use bson::doc;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::service::ShardService;
use std::time::Duration;

#[test]
fn repeat_a_statement_on_the_worker_thread_and_then_leave_it_to_a_job() {
    for (pending_count, expected_row_counts) in [(3, (5, 0)), (1000, (0, 5))] {
        let (shard, mut session) = (&mut create_habits(Limits::default(), 5), Session::new(1));
        PENDING_SCAN_COUNT.set(pending_count);
        SCANNED_ROW_COUNTS.take();
        let caller = shard.send_operation(session.build_begin(&build_increment_all()));
        assert!(shard.get_response(caller).is_none());
        shard.advance_time(Duration::from_millis(5));
        let response = session.accept_response(shard.get_response(caller).expect("the statement has run"));
        assert_eq!(decode_reply(&response).get_i32("nModified").unwrap(), 5);
        assert_eq!(SCANNED_ROW_COUNTS.take(), expected_row_counts, "pending_count={pending_count}");

        PENDING_SCAN_COUNT.set(0);
        assert_eq!(session.commit_transaction(shard), None);
        assert_eq!(read_count(shard, 4), 1);
        assert_eq!(decode_documents(&shard.run_operation(build_read(&build_find(doc! {"count": 1})))).len(), 5);
    }
}

#[test]
fn stop_polling_a_disk_that_is_always_late_until_it_recovers() {
    let shard = &mut create_habits(Limits::default(), 1);
    let mut count_delayed_reads = |pending_count| {
        let is_delayed = |_: &u32| {
            PENDING_SCAN_COUNT.set(pending_count);
            let caller = shard.send_operation(build_read(&build_find(doc! {})));
            shard.run_until_idle();
            let is_delayed = shard.get_response(caller).is_none();
            shard.advance_time(Duration::from_millis(5));
            assert_eq!(decode_documents(&shard.get_response(caller).expect("the read has run")).len(), 1);
            is_delayed
        };
        (0..100).filter(is_delayed).count()
    };
    assert!(matches!(count_delayed_reads(1000), 16..=18));
    assert!(count_delayed_reads(1) > 30);
    assert_eq!(count_delayed_reads(1), 100);
}

#[test]
fn finish_a_first_statement_that_polls_while_a_leader_transfer_begins() {
    let (shard, mut session) = (&mut create_habits(Limits::default(), 5), Session::new(1));
    PENDING_SCAN_COUNT.set(1);
    let caller = shard.send_operation(session.build_begin(&build_find(doc! {})));
    assert!(shard.get_response(caller).is_none());
    shard.service.set_draining(&mut shard.context, true);
    shard.advance_time(Duration::from_millis(1));
    assert_eq!(decode_documents(&shard.get_response(caller).expect("the statement has run")).len(), 5);
}

#[test]
fn close_the_transaction_of_a_first_statement_that_is_cancelled_while_it_polls() {
    let (shard, mut session) = (&mut create_habits(Limits::default(), 5), Session::new(1));
    PENDING_SCAN_COUNT.set(1);
    let caller = shard.send_operation(session.build_begin(&build_increment_all()));
    assert_eq!(shard.list_operations().len(), 1);
    shard.cancel_request(caller);
    shard.advance_time(Duration::from_millis(1));
    assert!(shard.get_response(caller).is_none());
    assert_eq!(shard.list_operations().len(), 0);
}

#[test]
fn apply_a_statement_once_if_it_polls_after_a_write_and_has_two_deliveries() {
    let (shard, mut session) = (&mut create_habits(Limits::default(), 5), Session::new(1));
    session.begin_transaction(shard, &build_increment(0));
    // The update by `_id` needs no scan, so it has written when the scan of the next one fails.
    let updates = [doc! {"_id": 0}, doc! {}].map(|q| doc! {"q": q, "u": {"$inc": {"count": 1}}, "multi": true});
    let operation = session.build_continue(&doc! {"update": "habits", "updates": updates.to_vec()});
    PENDING_SCAN_COUNT.set(5);
    let callers = [shard.send_operation(operation.clone()), shard.send_operation(operation)];
    assert!(callers.iter().all(|caller| shard.get_response(*caller).is_none()));
    shard.advance_time(Duration::from_millis(5));
    let responses = callers.map(|caller| shard.get_response(caller).expect("the statement has run"));
    assert!(responses.iter().all(|response| decode_reply(response).get_i32("nModified").unwrap() == 6));
    session.accept_response(responses[0].clone());
    assert_eq!(session.commit_transaction(shard), None);
    assert_eq!((read_count(shard, 0), read_count(shard, 4)), (3, 1));
}
