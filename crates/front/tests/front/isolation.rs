//! At each limit of a front, the largest consumer waits or is rejected, and a bystander is served.

use crate::fixture::*;
use bson::{Document, Uuid, doc};
use bytes::Bytes;
use hearthdb_front::FrontOptions;
use hearthdb_protocol::data::{CursorPosition, DataResponse, TransactionState};
use hearthdb_protocol::worker::{ConnectionId, Event};

/// The front raises these to their minimum of 96,000,000 bytes.
fn start_front_with_little_memory() -> Fixture {
    Fixture::new(FrontOptions { max_request_memory_bytes: 0, max_reply_memory_bytes: 0, ..FrontOptions::default() })
}

fn encode_large_insert(length: usize) -> Vec<u8> {
    encode_command(&add_fields(build_insert(), doc! { "documents": [{ "text": "x".repeat(length) }] }))
}

/// Delivers `data` as a socket would, and returns the part that remains when the front stops reading.
fn upload_data<'a>(front: &mut Fixture, connection: ConnectionId, mut data: &'a [u8]) -> &'a [u8] {
    while !data.is_empty()
        && !front.context.paused_connections.contains(&connection)
        && !front.context.closed_connections.contains(&connection)
    {
        let chunk;
        (chunk, data) = data.split_at(data.len().min(200_000));
        front.deliver_event(Event::ClientData { connection, data: chunk });
    }
    data
}

#[track_caller]
fn assert_upload_succeeds(front: &mut Fixture, connection: ConnectionId, message: &[u8]) {
    assert!(upload_data(front, connection, message).is_empty());
    front.advance_time(30);
    let operation = front.respond_to_call(build_closed()).operation;
    assert!(message.len() - operation.get_statement().unwrap().command.len() < 50);
    assert_success(&front.poll_reply(connection).unwrap());
}

fn build_large_reply(length: usize) -> DataResponse {
    let reply = Bytes::from(doc! { "text": "x".repeat(length), "ok": 1.0 }.to_vec().unwrap());
    DataResponse::Executed { reply, cursor: None, transaction: TransactionState::Closed }
}

#[test]
fn charge_nothing_for_bytes_that_a_header_only_declares() {
    let mut front = start_front_with_little_memory();
    for length in (0..60).map(|index| 48_000_000_u32 >> (index / 5)) {
        let connection = front.connect_user("alice");
        upload_data(&mut front, connection, &[length, 1, 0, 2013].map(u32::to_le_bytes).concat());
    }
    let connection = front.connect_user("alice");
    for length in [20_000, 1 << 20, 15 << 20] {
        assert_upload_succeeds(&mut front, connection, &encode_large_insert(length));
    }
}

#[test]
fn pause_stalled_uploads_at_their_share_and_serve_other_users_and_sizes() {
    let mut front = start_front_with_little_memory();
    let message = encode_large_insert(10 << 20);
    let stalled_connections = [(); 12].map(|()| front.connect_user("alice"));
    let remainders =
        stalled_connections.map(|connection| upload_data(&mut front, connection, &message[..message.len() - 1]).len());
    assert_eq!(remainders.iter().filter(|length| **length == 0).count(), 5);

    let (same_user, other_user) = (front.connect_user("alice"), front.connect_user("support"));
    assert_upload_succeeds(&mut front, same_user, &encode_large_insert(20_000));
    assert_upload_succeeds(&mut front, other_user, &message);
    assert!(front.context.closed_connections.is_empty());

    front.advance_time(10_500);
    assert!(front.context.closed_connections.iter().eq(&stalled_connections[..5]));
    assert!(upload_data(&mut front, stalled_connections[5], &message[message.len() - 1 - remainders[5]..]).is_empty());
    front.advance_time(30);
    front.respond_to_call(build_closed());
    assert_success(&front.poll_reply(stalled_connections[5]).unwrap());
}

#[test]
fn disconnect_the_largest_stalled_uploader_for_a_starved_user() {
    let mut front = start_front_with_little_memory();
    let [largest, smaller, unrelated] = ["alice", "bob", "support"].map(|name| front.connect_user(name));
    for (connection, length) in [(largest, 45_000_000), (smaller, 35_000_000)] {
        assert!(upload_data(&mut front, connection, &encode_large_insert(length)[..length]).is_empty());
    }
    let message = encode_large_insert(10 << 20);
    let remainder = upload_data(&mut front, unrelated, &message);
    assert!(!remainder.is_empty());
    front.advance_time(1300);
    assert!(upload_data(&mut front, unrelated, remainder).is_empty());
    front.advance_time(1000);
    assert!(front.context.closed_connections.iter().eq([&largest]));
    front.respond_to_call(build_closed());
    assert_success(&front.poll_reply(unrelated).unwrap());
}

#[test]
fn repeat_large_reads_as_their_clients_read_and_serve_other_users() {
    let mut front = start_front_with_little_memory();
    let (readers, reply) = ([(); 10].map(|()| front.connect_user("alice")), build_large_reply(15_000_000));
    for connection in readers {
        front.send_command(connection, build_find());
        front.respond_to_call(reply.clone());
    }
    assert_eq!(front.context.unread_parts.len(), 3);
    assert!(front.store_calls.is_empty());

    let unrelated = front.connect_user("support");
    assert_success(&front.forward_command(unrelated, build_find(), reply.clone()));
    for _ in 0..3 {
        front.context.unread_parts.clear();
        front.advance_time(30);
        while !front.store_calls.is_empty() {
            front.respond_to_call(reply.clone());
        }
        assert!((1..=3).contains(&front.context.unread_parts.len()));
    }
    for connection in readers {
        assert_eq!(front.poll_reply(connection).unwrap().get_str("text").unwrap().len(), 15_000_000);
    }
}

#[test]
fn disconnect_clients_that_never_read_while_others_wait() {
    let mut front = start_front_with_little_memory();
    let (readers, reply) = ([(); 4].map(|()| front.connect_user("alice")), build_large_reply(15_000_000));
    for connection in readers {
        front.send_command(connection, build_find());
        front.respond_to_call(reply.clone());
    }
    front.advance_time(10_500);
    assert!(front.context.closed_connections.contains(&readers[0]));
    front.respond_to_call(reply);
    assert_success(&front.poll_reply(readers[3]).unwrap());
}

#[test]
fn reject_cursors_only_of_the_largest_consumer() {
    let mut front = Fixture::new(FrontOptions { max_cursors: 32, ..FrontOptions::default() });
    let [greedy, unrelated] = ["alice", "support"].map(|name| front.connect_user(name));
    let reply = doc! { "ok": 1.0 }.to_vec().unwrap().into();
    let response =
        DataResponse::Executed { reply, cursor: Some(CursorPosition(1)), transaction: TransactionState::Closed };
    let replies: Vec<_> = (0..40).map(|_| front.forward_command(greedy, build_find(), response.clone())).collect();
    assert_success(&replies[24]);
    assert_failure(&replies[32], 146, &[]);
    assert_success(&front.forward_command(unrelated, build_find(), response));
}

#[test]
fn reject_transactions_only_of_the_largest_consumer() {
    let mut front = Fixture::new(FrontOptions { max_sessions: 2000, ..FrontOptions::default() });
    let [greedy, unrelated] = ["alice", "support"].map(|name| front.connect_user(name));
    let mut start_transaction = |connection, index: u128| -> Document {
        let lsid = doc! { "lsid": { "id": Uuid::from_bytes(index.to_le_bytes()) } };
        let data = &encode_command(&add_fields(begin_transaction(build_find(), 1), lsid));
        front.deliver_event(Event::ClientData { connection, data });
        loop {
            if !front.store_calls.is_empty() {
                front.send_response(hearthdb_protocol::message::Response::Data(build_open(false)));
                front.store_calls.clear();
            }
            match front.poll_reply(connection) {
                Some(reply) => return reply,
                None => front.advance_time(1),
            }
        }
    };
    let replies: Vec<_> = (0..2100).map(|index| start_transaction(greedy, index)).collect();
    assert_success(&replies[1999]);
    assert!(replies.iter().filter(|reply| reply.get_i32("code").ok() == Some(261)).count() > 90);
    (0..20).for_each(|index| assert_success(&start_transaction(unrelated, index)));
}

#[test]
fn keep_connections_free_beside_a_flood() {
    let mut front = Fixture::new(FrontOptions { max_connections: 32, ..FrontOptions::default() });
    let (monitor, hello) = (front.open_connection(), doc! { "hello": 1, "$db": "admin" });
    front.run_command(monitor, hello.clone());
    let logins: Vec<_> = (0..29).map(|_| front.try_connect_user("alice")).collect();
    assert!(logins[24].is_ok());
    assert_failure(logins[28].as_ref().unwrap_err(), 6, &["RetryableWriteError"]);
    for _ in 0..100 {
        front.open_connection();
    }
    front.advance_time(600);
    let unrelated = front.connect_user("support");
    assert_success(&front.forward_command(unrelated, build_find(), build_closed()));
    assert_success(&front.run_command(monitor, hello));
}

#[test]
fn reject_commands_whose_generic_part_would_occupy_the_worker() {
    let (mut front, connection) = start_front();
    let many_fields: Document = (0..2000).map(|index| (index.to_string(), 1.into())).collect();
    for command in [
        add_fields(build_find(), many_fields),
        add_fields(build_find(), doc! { "readConcern": { "provenance": "x".repeat(100_000) } }),
        doc! { "killCursors": "entries", "cursors": vec![1_i64; 50_000], "$db": "alice_1" },
        doc! { "usersInfo": vec!["alice"; 200_000], "$db": "admin" },
    ] {
        assert_failure(&front.run_command(connection, command), 16, &[]);
    }
}
