//! An abort that may follow a mapper's bulk save leaves the mark of the transaction's read.

use crate::fixture::*;
use bson::doc;
use hearthdb_protocol::data::DataResponse;

#[derive(Clone, Copy, PartialEq)]
enum Write {
    None,
    InProgress,
    /// The client has not received the error.
    Failed,
}

/// Returns whether the front refuses the session's next transaction.
fn is_rerun_refused(write: Write, uses_new_connection: bool) -> bool {
    let (mut front, _) = start_front();
    let [reader, writer] = [(); 2].map(|()| front.connect_driver("nodejs|Mongoose"));
    let read_reply = front.forward_command(reader, begin_transaction(build_find(), 1), build_open(false));
    if write != Write::None {
        front.send_command(writer, continue_transaction(build_insert(), 1));
    }
    if write == Write::Failed {
        front.respond_to_call(DataResponse::Aborted { code: 251, message: "aborted".into() });
        assert_failure(&front.poll_reply(writer).unwrap(), 251, &["TransientTransactionError"]);
    }
    let connection = if uses_new_connection { front.connect_driver("nodejs|Mongoose") } else { reader };
    front.send_command(connection, continue_transaction(doc! { "abortTransaction": 1, "$db": "admin" }, 1));
    let abort_reply = front.poll_reply(connection).unwrap();
    let time = [read_reply, abort_reply].map(|reply| reply.get_timestamp("operationTime").unwrap()).into_iter().max();
    let rerun = add_fields(begin_transaction(build_find(), 2), doc! { "readConcern": { "afterClusterTime": time } });
    front.send_command(connection, rerun);
    front.poll_reply(connection).inspect(|reply| assert_failure(reply, 112, &[])).is_some()
}

#[test]
fn accept_the_next_transaction_after_an_abort_on_the_connection_of_the_read() {
    assert!(!is_rerun_refused(Write::None, false));
}

#[test]
fn refuse_the_rerun_after_an_abort_on_a_new_connection() {
    assert!(is_rerun_refused(Write::None, true));
}

#[test]
fn refuse_the_rerun_after_an_abort_during_a_write() {
    assert!(is_rerun_refused(Write::InProgress, false));
}

#[test]
fn refuse_the_rerun_after_a_lost_error() {
    assert!(is_rerun_refused(Write::Failed, true));
}
