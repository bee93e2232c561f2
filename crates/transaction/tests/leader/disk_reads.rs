//! Statements whose rows the disk has yet to deliver.

use crate::harness::{PENDING_SCAN_COUNT, SCANNED_ROW_COUNTS};
use crate::session::*;
use bson::doc;
use hearthdb_protocol::limits::Limits;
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
