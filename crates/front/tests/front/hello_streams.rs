//! The awaitable `hello` of a driver's monitor.

use crate::fixture::*;
use bson::oid::ObjectId;
use bson::{Document, doc};
use hearthdb_protocol::worker::{ConnectionId, Event, Worker, WorkerStatus};

const AWAIT_TIME_MS: u64 = 2100;
const MORE_TO_COME: u8 = 2;

fn build_hello() -> Document {
    doc! { "hello": 1, "$db": "admin" }
}

/// Returns a new connection, and the `topologyVersion` of its handshake.
fn connect_monitor(front: &mut Fixture) -> (ConnectionId, Option<Document>) {
    let monitor = front.open_connection();
    front.send_command(monitor, build_hello());
    (monitor, await_reply(&mut [front], monitor, build_closed()).get_document("topologyVersion").ok().cloned())
}

fn send_awaitable_hello(front: &mut Fixture, connection: ConnectionId, version: &Document, is_exhaust_allowed: bool) {
    let fields = doc! { "topologyVersion": version, "maxAwaitTimeMS": AWAIT_TIME_MS as i64 };
    let mut message = encode_command(&add_fields(build_hello(), fields));
    message[18] = is_exhaust_allowed.into();
    front.deliver_event(Event::ClientData { connection, data: &message });
}

fn start_stream(front: &mut Fixture) -> ConnectionId {
    let (monitor, version) = connect_monitor(front);
    send_awaitable_hello(front, monitor, &version.unwrap(), true);
    monitor
}

/// Returns the `responseTo` and the flags of each reply so far, and discards those replies.
fn take_reply_headers(front: &mut Fixture, connection: ConnectionId) -> Vec<(u8, u8)> {
    front.context.replies.remove(&connection).into_iter().flatten().map(|reply| (reply[8], reply[16])).collect()
}

#[test]
fn reply_after_each_await_time_only_if_exhaust_is_allowed() {
    for (is_exhaust_allowed, expected_headers) in
        [(true, vec![(1, MORE_TO_COME), (0, MORE_TO_COME), (0, MORE_TO_COME)]), (false, vec![(1, 0)])]
    {
        let (mut front, _) = start_front();
        let (monitor, version) = connect_monitor(&mut front);
        send_awaitable_hello(&mut front, monitor, &version.unwrap(), is_exhaust_allowed);
        front.advance_time(AWAIT_TIME_MS - 1);
        assert_eq!(front.poll_reply(monitor), None);
        front.advance_time(2 * AWAIT_TIME_MS + 1);
        assert_eq!(take_reply_headers(&mut front, monitor), expected_headers);
    }
}

#[test]
fn reply_at_once_only_to_another_version() {
    let (mut front, _) = start_front();
    let other_front_version = connect_monitor(&mut front.start_other_front()).1.unwrap();
    for (fields, is_other_version) in [
        (doc! {}, false),
        (doc! { "counter": 1_i64 }, true),
        (doc! { "processId": ObjectId::from_bytes([1; 12]) }, true),
    ] {
        let (monitor, version) = (front.open_connection(), add_fields(other_front_version.clone(), fields));
        send_awaitable_hello(&mut front, monitor, &version, true);
        assert_eq!(front.poll_reply(monitor).is_some(), is_other_version);
    }
}

#[test]
fn end_a_stream_at_the_next_request_or_the_disconnect() {
    let (mut front, _) = start_front();
    let monitors = [(); 2].map(|()| start_stream(&mut front));
    assert_success(&front.run_command(monitors[0], build_hello()));
    front.deliver_event(Event::ClientDisconnected(monitors[1]));
    front.advance_time(2 * AWAIT_TIME_MS);
    assert_eq!(monitors.map(|monitor| front.poll_reply(monitor)), [None, None]);
}

#[test]
fn reject_a_malformed_awaitable_hello() {
    let (mut front, connection) = start_front();
    for (fields, expected_code) in [
        (doc! { "maxAwaitTimeMS": 1 }, 2),
        (doc! { "topologyVersion": {} }, 2),
        (doc! { "topologyVersion": {}, "maxAwaitTimeMS": -1 }, 2),
        (doc! { "topologyVersion": 1, "maxAwaitTimeMS": 1 }, 14),
    ] {
        assert_failure(&front.run_command(connection, add_fields(build_hello(), fields)), expected_code, &[]);
    }
}

#[test]
fn stop_without_awaiting_or_failing_a_stream() {
    let (mut front, _) = start_front();
    let monitor = start_stream(&mut front);
    front.deliver_event(Event::ShutdownRequested);
    front.advance_time(100);
    assert_eq!((front.worker.get_status(), front.poll_reply(monitor)), (WorkerStatus::Stopped, None));
}

#[test]
fn await_only_the_pools_that_a_rejection_has_kept() {
    let build_pooled_hello = |name| {
        let client = doc! { "driver": { "name": name, "version": "4.21.0" } };
        add_fields(build_hello(), doc! { "client": client, "saslSupportedMechs": "admin.alice" })
    };
    let (mut front, connection) = start_front();
    let (monitor, _) = connect_monitor(&mut front);
    front.run_command(connection, build_pooled_hello("PyMongo"));
    front.deliver_event(Event::ShutdownRequested);
    front.send_command(connection, build_find());
    front.advance_time(100);
    assert_failure(&front.poll_reply(connection).unwrap(), 13436, &[]);
    for (connection, hello, is_accepted) in [
        (front.open_connection(), build_pooled_hello("PyMongo"), true),
        (front.open_connection(), build_pooled_hello("mongoc"), false),
        (monitor, build_hello(), false),
    ] {
        front.send_command(connection, hello);
        assert_eq!(front.poll_reply(connection).is_some(), is_accepted);
    }
    assert_ne!(front.worker.get_status(), WorkerStatus::Stopped);
    front.advance_time(300);
    assert_eq!(front.worker.get_status(), WorkerStatus::Stopped);
}

#[test]
fn make_monitors_poll_while_the_front_is_isolated() {
    let (mut front, _) = start_front();
    let (monitor, version) = connect_monitor(&mut front);
    let version = version.unwrap();
    send_awaitable_hello(&mut front, monitor, &version, true);
    front.unreachable_nodes.extend(["local", "remote", "catalog"]);
    front.advance_time(5000);
    let last_reply = std::iter::from_fn(|| front.poll_reply(monitor)).last().unwrap();
    assert_failure(&last_reply, 91, &[]);
    assert!(!last_reply.contains_key("topologyVersion"));
    assert_eq!(connect_monitor(&mut front).1, None);
    send_awaitable_hello(&mut front, monitor, &version, true);
    assert_failure(&front.poll_reply(monitor).unwrap(), 91, &[]);

    front.unreachable_nodes.clear();
    front.advance_time(3000);
    assert_eq!(connect_monitor(&mut front).1.unwrap().get_i64("counter").ok(), Some(1));
}

#[test]
fn end_only_the_stream_of_nodejs_with_an_outdated_version() {
    for (driver_name, expected_counter) in [("nodejs", Some(-1)), ("PyMongo", None)] {
        let (mut front, _) = start_front();
        let (monitor, version) = (front.connect_driver(driver_name), connect_monitor(&mut front).1.unwrap());
        send_awaitable_hello(&mut front, monitor, &version, true);
        front.unreachable_nodes.extend(["local", "remote", "catalog"]);
        front.advance_time(5000);
        let last_reply = std::iter::from_fn(|| front.poll_reply(monitor)).last().unwrap();
        assert_failure(&last_reply, 91, &[]);
        let counter = last_reply.get_document("topologyVersion").and_then(|version| version.get_i64("counter"));
        assert_eq!(counter.ok(), expected_counter);
    }
}

#[test]
fn redirect_a_read_unless_its_connection_may_follow_a_check_of_the_isolated_front() {
    for (delay_ms, expected_code) in [(50, 91), (300, 133)] {
        let (mut front, _) = start_front();
        let (monitor, version) = connect_monitor(&mut front);
        send_awaitable_hello(&mut front, monitor, &version.unwrap(), true);
        front.unreachable_nodes.extend(["local", "remote", "catalog"]);
        while !front.poll_reply(monitor).is_some_and(|reply| reply.contains_key("code")) {
            front.advance_time(1);
        }
        front.advance_time(delay_ms);
        let connection = front.connect_user("alice");
        front.send_command(connection, build_find());
        front.advance_time(10_000);
        assert_failure(&front.poll_reply(connection).unwrap(), expected_code, &[]);
    }
}
