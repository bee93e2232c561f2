//! Framing, and the bounds on what a connection can make the front hold.

use crate::fixture::*;
use bson::{Document, doc};
use hearthdb_front::FrontOptions;
use hearthdb_protocol::data::DataOperation;
use hearthdb_protocol::worker::Event;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

fn build_ping() -> Document {
    doc! { "ping": 1, "$db": "admin" }
}

/// An insert of two documents in a sequence that precedes the body.
pub fn encode_sequence_insert(flags: u32) -> Vec<u8> {
    let sequence = [b"documents\0".into(), doc! { "_id": 1 }.to_vec().unwrap().repeat(2)].concat();
    let body = doc! { "insert": "entries", "comment": "generic", "ordered": true, "$db": "alice_1" }.to_vec().unwrap();
    let sequence_length = (sequence.len() as u32 + 4).to_le_bytes();
    encode_message(2013, &[&flags.to_le_bytes()[..], &[1], &sequence_length, &sequence, &[0], &body].concat())
}

pub fn encode_query(query: &Document) -> Vec<u8> {
    encode_message(2004, &[&[0; 4][..], b"admin.$cmd\0", &[0; 8], &query.to_vec().unwrap()].concat())
}

#[test]
fn inline_sequences_and_strip_generic_fields() {
    let (mut front, connection) = start_front();
    let mut message = encode_sequence_insert(1);
    message[0] += 4;
    message.extend(crc32c::crc32c(&message).to_le_bytes());
    message.chunks(1).for_each(|data| front.deliver_event(Event::ClientData { connection, data }));
    front.advance_time(30);
    let DataOperation::Write { statement, .. } = front.respond_to_call(build_closed()).operation else { panic!() };
    let expected = doc! { "insert": "entries", "ordered": true, "documents": [{ "_id": 1 }, { "_id": 1 }] };
    assert_eq!(statement.command, expected.to_vec().unwrap());
    assert_success(&front.poll_reply(connection).unwrap());

    message[40] ^= 1;
    front.deliver_event(Event::ClientData { connection, data: &message });
    assert_failure(&front.poll_reply(connection).unwrap(), 17, &[]);
}

#[test]
fn accept_only_the_handshake_as_op_query() {
    let (mut front, connection) = start_front();
    for query in [doc! { "isMaster": 1 }, build_find()] {
        front.deliver_event(Event::ClientData { connection, data: &encode_query(&query) });
    }
    let decode_reply = |index: usize| Document::from_reader(&front.context.replies[&connection][index][36..]).unwrap();
    assert_eq!(decode_reply(0).get_str("msg").unwrap(), "isdbgrid");
    assert_failure(&decode_reply(1), 352, &[]);
}

#[test]
fn run_pipelined_requests_one_at_a_time() {
    let (mut front, connection) = start_front();
    let unacknowledged_insert = encode_sequence_insert(2);
    let data = &[unacknowledged_insert, encode_command(&build_ping()).repeat(3)].concat();
    front.deliver_event(Event::ClientData { connection, data });
    front.advance_time(30);
    assert_eq!(front.poll_reply(connection), None);
    assert!(front.context.paused_connections.contains(&connection));
    front.respond_to_call(build_closed());
    assert_eq!(front.context.replies[&connection].len(), 3);
    assert!(front.context.paused_connections.is_empty());
}

#[test]
fn close_connection_whose_message_is_late() {
    let mut front = Fixture::new(FrontOptions { message_timeout_ms: 1000, ..FrontOptions::default() });
    let (stalled_connection, connection) = (front.connect_user("alice"), front.connect_user("alice"));
    front.deliver_event(Event::ClientData { connection: stalled_connection, data: &48_000_000_u32.to_le_bytes() });
    front.advance_time(1300);
    assert_eq!(Vec::from_iter(&front.context.closed_connections), [&stalled_connection]);
    assert_success(&front.run_command(connection, add_fields(build_ping(), doc! { "comment": "x".repeat(100_000) })));
}

#[test]
fn split_pipelined_messages_of_any_size_at_any_offset() {
    let (mut front, connection) = start_front();
    let mut random = SmallRng::seed_from_u64(1);
    let build_message = |length| encode_command(&add_fields(build_ping(), doc! { "comment": "x".repeat(length) }));
    let data: Vec<u8> =
        (0..200).flat_map(|_| build_message(random.random_range(0..300_000) >> random.random_range(0..12))).collect();
    let mut rest = &data[..];
    while !rest.is_empty() {
        let chunk;
        (chunk, rest) =
            rest.split_at(rest.len().min(1 + (random.random_range(0..200_000) >> random.random_range(0..16))));
        front.deliver_event(Event::ClientData { connection, data: chunk });
    }
    (0..200).for_each(|_| assert_success(&front.poll_reply(connection).unwrap()));
}

#[test]
fn reclaim_connections_that_never_authenticate() {
    let mut front = Fixture::new(FrontOptions { max_connections: 8, ..FrontOptions::default() });
    let connection = front.connect_user("alice");
    let idle_connections: Vec<_> = (0..10).map(|_| front.open_connection()).collect();
    assert!(front.context.closed_connections.iter().eq(&idle_connections[7..]));
    front.advance_time(16_000);
    assert!(front.context.closed_connections.iter().eq(&idle_connections));
    assert_success(&front.run_command(connection, build_ping()));
}

#[test]
fn survive_mutated_messages() {
    let (mut front, connection) = start_front();
    let token = front
        .forward_command(connection, begin_transaction(build_insert(), 1), build_open(true))
        .remove("recoveryToken");
    let payload = bson::Binary { subtype: bson::spec::BinarySubtype::Generic, bytes: b"n,,n=alice,r=nonce".into() };
    let sasl_start = doc! { "saslStart": 1, "mechanism": "SCRAM-SHA-256", "payload": payload };
    let commands = [
        add_fields(build_commit(1), doc! { "recoveryToken": token, "writeConcern": { "w": 2 }, "maxTimeMS": 5_i64 }),
        add_fields(begin_transaction(build_find(), 2), doc! { "readConcern": { "level": "snapshot" } }),
        doc! { "hello": 1, "speculativeAuthenticate": sasl_start, "$db": "admin" },
        doc! { "killCursors": "entries", "cursors": [1_i64], "$db": "alice_1" },
        doc! { "aggregate": "entries", "pipeline": [{ "$limit": 1 }], "cursor": {}, "$db": "config" },
    ];
    let mut messages: Vec<_> = commands.iter().map(encode_command).collect();
    messages.extend([encode_sequence_insert(0), encode_query(&doc! { "$query": { "isMaster": 1 } })]);
    let mut random = SmallRng::seed_from_u64(1);
    for _ in 0..20_000 {
        let mut message = messages.choose(&mut random).unwrap().clone();
        for _ in 0..random.random_range(1..4) {
            let offset = random.random_range(17..message.len());
            message[offset] = *[0, 1, 5, 0x7f, 0xff, random.random()].choose(&mut random).unwrap();
        }
        if random.random_bool(0.1) {
            let length = random.random_range(16..message.len());
            message.truncate(length);
            message[..4].copy_from_slice(&(length as u32).to_le_bytes());
        }
        front.deliver_event(Event::ClientData { connection, data: &message });
        let has_reply = (0..100).any(|_| {
            while !front.store_calls.is_empty() {
                front.respond_to_call(build_closed());
            }
            let has_reply = front.context.replies.remove(&connection).is_some_and(|replies| replies.len() == 1);
            front.advance_time(if has_reply { 0 } else { 10 });
            has_reply
        });
        assert!(has_reply, "no reply to {message:?}");
    }
}
