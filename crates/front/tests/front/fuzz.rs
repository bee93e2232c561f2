//! Fuzz targets for what clients send: wire messages, commands, SCRAM messages and recovery tokens.

use crate::fixture::*;
use crate::input::{encode_query, encode_sequence_insert};
use bson::{Binary, Document, doc};
use hearthdb_fuzz::run_target;
use hearthdb_protocol::worker::{ConnectionId, Event};

fn build_binary(bytes: &[u8]) -> Binary {
    Binary { subtype: bson::spec::BinarySubtype::Generic, bytes: bytes.into() }
}

/// Returns the last reply to `data`, after checking that each one is valid BSON.
fn exchange_bytes(front: &mut Fixture, connection: ConnectionId, data: &[u8]) -> Option<Document> {
    front.deliver_event(Event::ClientData { connection, data });
    front.advance_time(30);
    while !front.store_calls.is_empty() {
        front.respond_to_call(build_closed());
    }
    let replies = front.context.replies.remove(&connection)?;
    let decode_reply = |reply: &Vec<u8>| Document::from_reader(&reply[if reply[12] == 1 { 36 } else { 21 }..]).unwrap();
    replies.iter().map(decode_reply).collect::<Vec<_>>().pop()
}

fn close_connection(front: &mut Fixture, connection: ConnectionId) {
    if !front.context.closed_connections.remove(&connection) {
        front.deliver_event(Event::ClientDisconnected(connection));
    }
}

pub fn build_sasl_start(payload: &[u8]) -> Document {
    doc! { "saslStart": 1, "mechanism": "SCRAM-SHA-256", "payload": build_binary(payload), "$db": "admin" }
}

#[test]
fn fuzz_wire_messages() {
    let (mut front, _) = start_front();
    let hello = doc! { "hello": 1, "speculativeAuthenticate": build_sasl_start(b"n,,n=alice,r=a"), "$db": "admin" };
    let seeds =
        [encode_command(&hello), encode_sequence_insert(0), encode_query(&doc! { "$query": { "isMaster": 1 } })];
    run_target(seeds, |data| {
        let connection = front.open_connection();
        let reply = exchange_bytes(&mut front, connection, data);
        close_connection(&mut front, connection);
        reply.is_some()
    });
}

#[test]
fn fuzz_front_commands() {
    let (mut front, _) = start_front();
    let mut connection = front.connect_user("root");
    let commands = [
        add_fields(build_commit(1), doc! { "writeConcern": { "w": 2 }, "maxTimeMS": 5_i64 }),
        add_fields(begin_transaction(build_find(), 2), doc! { "readConcern": { "level": "snapshot" } }),
        add_transaction_number(build_insert(), 3),
        doc! { "getMore": 1_i64, "collection": "entries", "$db": "alice_1" },
        doc! { "killCursors": "entries", "cursors": [1_i64], "$db": "alice_1" },
        doc! { "aggregate": "entries", "pipeline": [{ "$limit": 1 }], "cursor": {}, "$db": "config" },
        doc! { "endSessions": [{ "id": bson::Uuid::from_bytes([7; 16]) }] },
        doc! { "createDatabase": "alice_1", "region": "local", "schema": "journal" },
        doc! { "moveDatabase": "alice_1", "toRegion": "remote", "wait": false },
        doc! { "applySchema": "journal", "collections": { "entries": { "indexes": [{ "key": { "day": 1 } }] } } },
        doc! { "createUser": "carol", "pwd": "password", "roles": [{ "role": "read", "db": "carol_*" }] },
        doc! { "listDatabases": 1, "filter": { "name": { "$regex": "^a" } }, "nameOnly": true },
        doc! { "usersInfo": ["alice", { "user": "bob", "db": "admin" }] },
        doc! { "addRegion": "third", "stores": [{ "name": "store", "address": "127.0.0.1:7000", "zone": "a" }] },
        doc! { "configureRegion": "local", "replicas": 5, "minShards": 24 },
        doc! { "listContendedDatabases": 1, "region": "local", "limit": 3 },
    ];
    let seeds = commands.map(|mut command| {
        command.entry("$db").or_insert("admin".into());
        command.to_vec().unwrap()
    });
    run_target(seeds, |command| {
        // The fixture has no catalog, so a valid control command gets no reply.
        if exchange_bytes(&mut front, connection, &encode_message(2013, &[&[0; 5], command].concat())).is_none() {
            close_connection(&mut front, connection);
            connection = front.connect_user("root");
        }
        hearthdb_document::validate_bson(command, hearthdb_document::MAX_COMMAND_DEPTH).is_ok()
    });
}

#[test]
fn fuzz_scram_messages() {
    let (mut front, _) = start_front();
    // The two lines are the client's first message, and its final one after the nonce.
    run_target([format!("n,,n=alice,r=nonce\n,p={}=", "A".repeat(43))], |input| {
        let (connection, mut lines) = (front.open_connection(), input.splitn(2, |byte| *byte == b'\n'));
        let mut run_command = |command| exchange_bytes(&mut front, connection, &encode_command(&command)).unwrap();
        let reply = run_command(build_sasl_start(lines.next().unwrap_or_default()));
        if let Ok(challenge) = reply.get_binary_generic("payload") {
            let nonce = challenge.split(|byte| *byte == b',').next().unwrap();
            let payload = build_binary(&[b"c=biws,", nonce, lines.next().unwrap_or_default()].concat());
            let command = doc! { "saslContinue": 1, "conversationId": 1, "payload": payload, "$db": "admin" };
            assert_failure(&run_command(command), 18, &[]);
        }
        close_connection(&mut front, connection);
        reply.contains_key("payload")
    });
}

#[test]
fn fuzz_recovery_tokens() {
    run_token_target("v2");
}

/// A token of version 2 starts with one of version 1.
#[test]
fn fuzz_version_1_recovery_tokens() {
    run_token_target("v1");
}

fn run_token_target(field_name: &str) {
    let (mut front, connection) = start_front();
    let reply = front.forward_command(connection, begin_transaction(build_insert(), 1), build_open(true));
    let seed = reply.get_document("recoveryToken").unwrap().get_binary_generic("v2").unwrap().clone();
    let mut transaction_numbers = 2..;
    run_target([seed], |token| {
        let fields = doc! { "recoveryToken": { field_name: build_binary(token) } };
        front.send_command(connection, add_fields(build_commit(transaction_numbers.next().unwrap()), fields));
        while !front.store_calls.is_empty() {
            front.respond_to_call(hearthdb_protocol::data::DataResponse::Committed);
        }
        // An unknown outcome is reported after a delay.
        front.pause_process(250);
        front.advance_time(1);
        let is_accepted = !front.poll_reply(connection).unwrap().contains_key("code");
        assert!(!is_accepted || token.windows(6).any(|text| text == b"alice_"), "the token is for another user");
        is_accepted
    });
}
