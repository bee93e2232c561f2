//! Statements whose snapshot the storage engine revokes while they run.

use crate::harness::{PENDING_SCAN_COUNT, PRIORITY_COUNT, REVOCATION_COUNT, TestShard};
use crate::session::*;
use bson::doc;
use hearthdb_protocol::data::{DataOperation, DataResponse};
use hearthdb_protocol::limits::Limits;
use std::time::Duration;

fn run_with_revocations(shard: &mut TestShard, operation: DataOperation, revocation_count: usize) -> DataResponse {
    PENDING_SCAN_COUNT.set(usize::MAX);
    REVOCATION_COUNT.set(revocation_count);
    let caller = shard.send_operation(operation);
    (0..100).for_each(|_| shard.advance_time(Duration::from_millis(5)));
    PENDING_SCAN_COUNT.set(0);
    REVOCATION_COUNT.set(0);
    shard.get_response(caller).expect("the statement has ended")
}

#[test]
fn restart_a_statement_with_priority_and_fail_it_at_the_third_revocation() {
    for (revocation_count, expected_code) in [(2, None), (usize::MAX, Some(146))] {
        let shard = &mut create_habits(Limits::default(), 5);
        let write = Session::new(1).build_write(&build_increment_all(), Default::default());
        for operation in [build_read(&build_find(doc! {})), write] {
            let response = run_with_revocations(shard, operation, revocation_count);
            assert_eq!((get_error_code(&response), PRIORITY_COUNT.take()), (expected_code, 2));
        }
        assert_eq!(read_count(shard, 4), i32::from(expected_code.is_none()));
    }
}

#[test]
fn name_the_revocation_that_ends_a_transaction() {
    let (shard, mut session) = (&mut create_habits(Limits::default(), 5), Session::new(1));
    session.begin_transaction(shard, &build_increment(1));
    let response = run_with_revocations(shard, session.build_continue(&build_find(doc! {})), 1);
    assert_eq!(get_error_code(&response), Some(251));
    assert!(format!("{response:?}").contains("snapshot was revoked"), "{response:?}");
}
