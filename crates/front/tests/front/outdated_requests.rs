//! Requests that outlive their credential, their route or their time limit.

use crate::fixture::*;
use crate::fuzz::build_sasl_start;
use bson::doc;
use hearthdb_base::DatabaseId;
use hearthdb_protocol::catalog::{Entry, Route, User};
use hearthdb_protocol::data::DataResponse;
use hearthdb_protocol::message::Response;
use hearthdb_protocol::worker::Event;
use std::sync::Arc;

fn recreate_database(entry: Entry) -> Option<Entry> {
    let Entry::Route(route) = entry else { return Some(entry) };
    Some(Entry::Route(Route { database: DatabaseId(2), ..route }))
}

#[test]
fn never_send_a_commit_again_after_a_revocation() {
    let (mut front, connection) = start_front();
    let reply = front.forward_command(connection, begin_transaction(build_insert(), 1), build_open(true));
    let commit = add_fields(build_commit(1), doc! { "recoveryToken": reply.get("recoveryToken") });
    assert_failure(&front.run_command(connection, add_fields(commit.clone(), doc! { "maxTimeMS": 10 })), 50, &[]);

    let mut sibling = front.start_sibling();
    sibling.change_entry = |entry| {
        let Entry::User(user) = entry else { return Some(entry) };
        Some(Entry::User(User { revocation_count: 1, roles: Vec::new(), ..(*user).clone() }.into()))
    };
    let connection = sibling.connect_user("alice");
    sibling.send_command(connection, commit);
    sibling.advance_time(250);
    assert!(sibling.store_calls.is_empty(), "{:?}", sibling.store_calls);
    assert_failure(&sibling.poll_reply(connection).unwrap(), 6, &["RetryableWriteError"]);
}

#[test]
fn stop_resending_the_commit_of_a_revoked_user_and_keep_its_outcome_unknown() {
    let (mut front, connection) = start_front();
    front.forward_command(connection, begin_transaction(build_insert(), 1), build_open(true));
    front.send_command(connection, build_commit(1));
    let retry_connection = front.connect_user("alice");
    front.catalog.dropped_users.push("alice");
    front.advance_time(2000);
    front.replace_leader();
    assert!(front.store_calls.is_empty(), "{:?}", front.store_calls);
    assert_failure(&front.poll_reply(connection).unwrap(), 6, &["RetryableWriteError"]);
    front.send_command(retry_connection, build_commit(1));
    front.advance_time(250);
    assert_failure(&front.poll_reply(retry_connection).unwrap(), 6, &["RetryableWriteError"]);
}

#[test]
fn send_a_write_to_a_recreated_database_only_if_no_delivery_is_unacknowledged() {
    for (delay_ms, expected_call_count, expected_code) in [(0, 1, None), (1500, 0, Some(6))] {
        let (mut front, connection) = start_front();
        // A slow read makes the front learn the leader's term, without which no write is executed.
        front.send_command(connection, build_find());
        front.advance_time(300);
        front.respond_to_call(build_closed());
        front.poll_reply(connection);
        front.send_command(connection, build_insert());
        front.advance_time(delay_ms);
        front.store_calls.truncate(1);
        front.change_entry = recreate_database;
        front.respond_to_call(DataResponse::NotHere);
        assert_eq!(front.store_calls.len(), expected_call_count);
        assert_eq!(front.poll_reply(connection).map(|reply| reply.get_i32("code").unwrap()), expected_code);
    }
}

#[test]
fn find_the_new_home_while_the_old_one_is_unresponsive() {
    for max_time_ms in [0, 20] {
        let (mut front, connection) = start_front();
        front.forward_command(connection, build_find(), build_closed());
        front.change_entry = |entry| Some(Entry::Route(Route { home: REMOTE_HOME, ..entry.into_route()? }));
        let find = add_fields(build_find(), doc! { "maxTimeMS": max_time_ms });
        front.send_command(connection, find);
        front.advance_time(500);
        if front.poll_reply(connection).is_some() {
            front.send_command(connection, build_find());
        }
        assert_eq!(front.respond_to_call(build_closed()).home, REMOTE_HOME);
    }
}

#[test]
fn resend_to_the_cached_home_while_the_directory_is_in_an_older_history() {
    let (mut front, connection) = start_front();
    let other_connection = front.connect_user("alice");
    front.send_command(connection, begin_transaction(build_insert(), 1));
    front.advance_time(10);
    assert_eq!(front.store_calls.pop_back().unwrap().home, LOCAL_HOME);

    // The lookup for the slow statement returns the new home, so its call expires at the router's next tick.
    front.change_entry = |entry| Some(Entry::Route(Route { home: REMOTE_HOME, ..entry.into_route()? }));
    let initial_lookup_count = front.catalog.lookup_count;
    assert!((0..500).any(|_| {
        front.advance_time(1);
        front.catalog.lookup_count > initial_lookup_count
    }));

    // Before that tick, the lookup of another name returns the history of a new catalog leader.
    Arc::make_mut(&mut front.catalog.lookup_history).start.number = 1;
    let message = encode_command(&add_fields(build_find(), doc! { "$db": "alice_other" }));
    front.deliver_event(Event::ClientData { connection: other_connection, data: &message });
    assert_eq!(front.store_calls.len(), 1);
    front.send_response(Response::Data(build_closed()));
    front.store_calls.clear();

    front.catalog.lookup_history = Arc::default();
    front.advance_time(500);
    assert_eq!(front.poll_reply(connection), None);
    assert_eq!(front.respond_to_call(build_open(true)).home, REMOTE_HOME);
    assert_success(&front.poll_reply(connection).unwrap());
}

#[test]
fn report_the_drop_that_has_ended_a_slow_call_although_the_next_lookup_does_not_show_it() {
    let (mut front, connection) = start_front();
    front.send_command(connection, build_find());
    front.advance_time(10);
    assert!(front.store_calls.pop_back().is_some());

    // The directory and then the catalog lack the name, so the call expires at the router's next tick.
    front.catalog.is_database_dropped = true;
    let initial_lookup_count = front.catalog.lookup_count;
    assert!((0..500).any(|_| {
        front.advance_time(1);
        front.catalog.lookup_count == initial_lookup_count + 2
    }));
    assert_eq!(front.poll_reply(connection), None);

    (front.catalog.is_database_dropped, front.change_entry) = (false, |_| None);
    front.advance_time(4000);
    assert_failure(&front.poll_reply(connection).unwrap(), 26, &[]);
}

#[test]
fn never_fail_a_login_with_an_error_that_rules_out_an_earlier_write() {
    let (mut front, connection) = start_front();
    front.change_entry = |_| None;
    let payload = bson::Binary { subtype: bson::spec::BinarySubtype::Generic, bytes: b"n,,n=bob,r=nonce".into() };
    front.send_command(
        connection,
        doc! { "saslStart": 1, "mechanism": "SCRAM-SHA-256", "payload": payload, "$db": "admin" },
    );
    front.advance_time(10_000);
    assert_failure(&front.poll_reply(connection).unwrap(), 6, &["RetryableWriteError"]);
}

#[test]
fn charge_a_timed_out_command_until_the_network_has_dropped_it() {
    let mut front = Fixture::new(hearthdb_front::FrontOptions { max_request_memory_bytes: 0, ..Default::default() });
    let connection = front.connect_user("alice");
    let fields = doc! { "documents": [{ "text": "x".repeat(15_000_000) }], "maxTimeMS": 10 };
    let message = encode_command(&add_fields(build_insert(), fields));
    let upload_message = |_: &u32| {
        front.deliver_event(Event::ClientData { connection, data: &message[..100] });
        let is_admitted = !front.context.paused_connections.contains(&connection);
        if is_admitted {
            front.deliver_event(Event::ClientData { connection, data: &message[100..] });
            front.advance_time(100);
        }
        is_admitted
    };
    let admitted_count = (0..10).take_while(upload_message).count();
    assert!((3..=5).contains(&admitted_count), "admitted_count={admitted_count}");
    front.store_calls.clear();
    front.advance_time(100);
    assert!(front.context.paused_connections.is_empty());
}

#[test]
fn drop_the_queued_job_of_a_timed_out_request() {
    let mut front = Fixture::new(hearthdb_front::FrontOptions { max_request_memory_bytes: 0, ..Default::default() });
    let connection = front.connect_user("alice");
    let find = doc! { "find": "entries", "filter": { "text": "x".repeat(60_000) }, "maxTimeMS": 1, "$db": "local" };
    let message = encode_command(&find);
    front.are_jobs_paused = true;
    // The commands of these jobs would exceed `max_request_memory_bytes`.
    for _ in 0..2000 {
        front.deliver_event(Event::ClientData { connection, data: &message });
        front.advance_time(1);
        assert_failure(&front.poll_reply(connection).unwrap(), 50, &[]);
    }
}

#[test]
fn never_label_a_rejected_login() {
    let (mut front, _) = start_front();
    for driver_name in ["PyMongo", "nodejs|Mongoose"] {
        let connection = front.open_connection();
        front.run_command(connection, build_handshake(driver_name));
        assert_failure(&front.run_command(connection, build_sasl_start(b"n,,n=dropped,r=nonce")), 18, &[]);
    }
}

#[test]
fn query_no_further_page_for_a_listing_without_a_client() {
    for is_disconnected in [false, true] {
        let (mut front, _) = start_front();
        let root = front.connect_user("root");
        let names = Vec::from_iter((0..100).map(|index| format!("user_{index}")));
        let max_time_ms = if is_disconnected { 0 } else { 10 };
        front.send_command(root, doc! { "usersInfo": names, "maxTimeMS": max_time_ms, "$db": "admin" });
        match is_disconnected {
            true => front.deliver_event(Event::ClientDisconnected(root)),
            false => assert_failure(&front.poll_reply(root).unwrap(), 50, &[]),
        }
        front.catalog.user_page_count = Some(0);
        front.advance_time(9000);
        assert_eq!(front.catalog.user_page_count, Some(1), "is_disconnected={is_disconnected}");
    }
}

#[test]
fn limit_the_memory_of_waiting_listings_and_release_it_at_their_timeout() {
    let mut front = Fixture::new(hearthdb_front::FrontOptions { max_reply_memory_bytes: 0, ..Default::default() });
    let names = Vec::from_iter((0..50_000).map(|index| format!("{index:0200}")));
    let message = encode_command(&doc! { "usersInfo": names, "maxTimeMS": 1000, "$db": "admin" });
    let connections = [(); 5].map(|()| front.connect_user("root"));
    for _ in 0..2 {
        connections
            .iter()
            .for_each(|&connection| front.deliver_event(Event::ClientData { connection, data: &message }));
        front.advance_time(1100);
        let codes = connections.map(|connection| front.poll_reply(connection).unwrap().get_i32("code").unwrap());
        // Each has 12.1 MB, and the share is 42 MB.
        assert_eq!(codes, [50, 50, 50, 146, 146]);
    }
}

#[test]
fn give_password_jobs_to_their_user_and_cancel_them_with_the_client() {
    type Verifier = Result<hearthdb_protocol::catalog::ScramVerifier, hearthdb_document::CommandError>;
    for cause in ["none", "timeout", "disconnect", "revocation"] {
        let (mut front, alice) = start_front();
        let root = front.connect_user("root");
        let users = ["a", "b"].map(|name| doc! { "user": name, "pwd": "password", "roles": [] }).to_vec();
        let max_time_ms = if cause == "timeout" { 100 } else { 0 };
        front.are_jobs_paused = true;
        front.send_command(root, doc! { "createUsers": users, "maxTimeMS": max_time_ms, "$db": "admin" });
        front.send_command(alice, doc! { "find": "entries", "$db": "local" });
        match cause {
            "disconnect" => front.deliver_event(Event::ClientDisconnected(root)),
            "revocation" => front.catalog.dropped_users.push("root"),
            _ => {}
        }
        front.advance_time(2000);
        let (_, other_job) = front.context.jobs.pop_back().unwrap();
        assert_eq!(front.context.jobs.len(), 2);
        for (_, job) in front.context.jobs.drain(..) {
            assert!(job.owner.is_some() && job.owner != other_job.owner);
            assert_eq!(job.run().downcast::<Verifier>().unwrap().is_ok(), cause == "none", "cause={cause}");
        }
    }
}

#[test]
fn count_the_items_of_a_control_command_first() {
    let (mut front, alice) = start_front();
    for (name, count) in [("createDatabases", 10_001), ("createUsers", 10_001), ("usersInfo", 50_001)] {
        assert_failure(&front.run_command(alice, doc! { name: vec!["x"; count], "$db": "admin" }), 16, &[]);
    }
}
