//! Transactions while a region forms, gains shards or replaces voters.

use crate::fixture::*;
use bson::doc;
use hearthdb_protocol::data::{DataOperation, DataResponse};
use hearthdb_protocol::worker::ConnectionId;

const STORE_NAMES: [&str; 6] = ["local", "second", "third", "fourth", "fifth", "sixth"];
/// Longer than a lease.
const LEASE_EXPIRY_MS: u64 = 300;

/// Every store adopts the map at once, but copies nothing from `unreachable_nodes`.
fn set_voters(front: &Fixture, index: u32, voter_names: &[&str], unreachable_nodes: &[&str]) {
    let mut registries = front.registries.borrow_mut();
    registries.set_voters(index, voter_names);
    registries.tick_stores(unreachable_nodes);
}

/// Lets the stores resend their copy requests.
fn advance_stores(front: &mut Fixture, duration_ms: u64, unreachable_nodes: &[&str]) {
    for _ in 0..duration_ms / 100 {
        front.advance_time(100);
        front.registries.borrow_mut().tick_stores(unreachable_nodes);
    }
}

/// Returns a front whose transaction 1 is claimed at the first three stores, and has no lease left.
fn start_open_transaction() -> (Fixture, ConnectionId) {
    let mut front = Fixture::start_with_stores(&STORE_NAMES[1..]);
    set_voters(&front, 0, &STORE_NAMES[..3], &[]);
    let connection = front.connect_driver("nodejs");
    assert_success(&front.forward_command(connection, begin_transaction(build_insert(), 1), build_open(true)));
    front.advance_time(LEASE_EXPIRY_MS);
    (front, connection)
}

#[track_caller]
fn assert_commit(front: &mut Fixture, connection: ConnectionId) {
    front.send_command(connection, build_commit(1));
    assert_success(&await_reply(&mut [front], connection, DataResponse::Committed));
}

#[test]
fn start_a_transaction_as_soon_as_the_region_has_formed() {
    let mut front = Fixture::start_with_stores(&STORE_NAMES[1..3]);
    let connection = front.connect_driver("nodejs");
    front.restart_stores(&STORE_NAMES[..3]);
    set_voters(&front, 0, &[], &[]);
    set_voters(&front, 0, &STORE_NAMES[..3], &[]);
    assert_success(&front.forward_command(connection, begin_transaction(build_insert(), 1), build_open(true)));
    assert_commit(&mut front, connection);
}

#[test]
fn commit_after_one_map_has_replaced_several_voters() {
    for voter_names in [&STORE_NAMES[2..5], &STORE_NAMES[3..]] {
        let (mut front, connection) = start_open_transaction();
        set_voters(&front, 0, voter_names, &[]);
        assert_commit(&mut front, connection);
    }
}

#[test]
fn commit_after_a_new_voter_has_received_a_copy_request_during_its_own() {
    let (mut front, connection) = start_open_transaction();
    set_voters(&front, 0, &STORE_NAMES[1..4], &STORE_NAMES[..3]);
    set_voters(&front, 0, &STORE_NAMES[2..5], &STORE_NAMES[..2]);
    set_voters(&front, 0, &STORE_NAMES[3..], &STORE_NAMES[..3]);
    advance_stores(&mut front, 500, &[]);
    assert_commit(&mut front, connection);
}

#[test]
fn never_commit_after_an_abort_at_a_voter_that_has_joined_and_left_between_two_maps() {
    let (mut front, connection) = start_open_transaction();
    let mut other_front = front.start_other_front();
    let other_connection = other_front.connect_driver("PyMongo");
    // Only the stores that get a message adopt this map.
    front.registries.borrow_mut().set_voters(0, &["local", "third", "fourth"]);
    [&mut front, &mut other_front].into_iter().for_each(|front| front.unreachable_nodes.push("fifth"));
    let session = doc! { "lsid": { "id": bson::Uuid::from_bytes([1; 16]) } };
    other_front.send_command(other_connection, add_fields(begin_transaction(build_find(), 1), session));
    assert_success(&await_reply(&mut [&mut other_front], other_connection, build_open(false)));
    other_front.unreachable_nodes.extend(["local", "second"]);
    other_front.send_command(other_connection, continue_transaction(build_insert(), 1));
    let reply = await_reply(&mut [&mut other_front, &mut front], other_connection, build_open(true));
    assert!(!reply.get_str("errmsg").unwrap().contains("have not registered"), "{reply}");

    front.unreachable_nodes = vec!["third", "fourth"];
    set_voters(&front, 0, &["local", "third", "fifth"], &["third", "fourth"]);
    front.send_command(connection, build_commit(1));
    advance_stores(&mut front, 2500, &["third", "fourth"]);
    let reply = await_reply(&mut [&mut front], connection, DataResponse::Committed);
    assert_failure(&reply, 251, &["TransientTransactionError"]);
}

#[test]
fn await_the_map_that_lists_a_new_voter_only_during_a_change() {
    for is_changing in [true, false] {
        let (mut front, connection) = start_open_transaction();
        if is_changing {
            front.registries.borrow_mut().set_target(&STORE_NAMES[2..5]);
        }
        front.unreachable_nodes.extend(&STORE_NAMES[1..3]);
        front.send_command(connection, begin_transaction(build_insert(), 2));
        front.respond_to_call(build_open(true));
        advance_stores(&mut front, 3000, &STORE_NAMES[1..3]);
        assert_eq!(front.poll_reply(connection).is_none(), is_changing);
        if is_changing {
            front.unreachable_nodes.retain(|name| *name == STORE_NAMES[1]);
            set_voters(&front, 0, &STORE_NAMES[2..5], &STORE_NAMES[1..2]);
            assert_success(&await_reply(&mut [&mut front], connection, build_open(true)));
        }
    }
}

#[test]
fn learn_the_new_voters_from_a_survivor_that_has_responded() {
    let (mut front, _) = start_open_transaction();
    // The survivor lacks the earlier claims, which only a driver with concurrent first statements needs.
    let connection = front.connect_driver("PyMongo");
    front.unreachable_nodes.extend(&STORE_NAMES[1..]);
    front.send_command(connection, begin_transaction(build_insert(), 2));
    front.respond_to_call(build_open(true));
    front.advance_time(500);
    set_voters(&front, 0, &STORE_NAMES[..1], &STORE_NAMES[1..]);
    assert_success(&await_reply(&mut [&mut front], connection, build_open(true)));
}

#[test]
fn await_the_slow_copy_of_a_new_shard() {
    let (mut front, connection) = start_open_transaction();
    // The session's key selects one of the two shards.
    set_voters(&front, 0, &STORE_NAMES[3..], &STORE_NAMES);
    set_voters(&front, 1, &STORE_NAMES[3..], &STORE_NAMES);
    front.send_command(connection, build_commit(1));
    advance_stores(&mut front, 1500, &STORE_NAMES);
    advance_stores(&mut front, 300, &[]);
    assert_success(&await_reply(&mut [&mut front], connection, DataResponse::Committed));
}

#[test]
fn never_commit_after_an_abort_that_only_the_former_voters_have_received() {
    let (mut front, connection) = start_open_transaction();
    let mut other_front = front.start_other_front();
    let other_connection = other_front.connect_user("alice");
    other_front.unreachable_nodes.push("third");
    other_front.send_command(other_connection, continue_transaction(build_insert(), 1));
    let reply = await_reply(&mut [&mut other_front, &mut front], other_connection, build_open(true));
    assert_failure(&reply, 251, &["TransientTransactionError"]);
    set_voters(&front, 0, &STORE_NAMES[2..5], &STORE_NAMES[..2]);
    front.send_command(connection, build_commit(1));
    advance_stores(&mut front, 2500, &STORE_NAMES[..2]);
    let reply = await_reply(&mut [&mut front], connection, DataResponse::Committed);
    assert_failure(&reply, 251, &["TransientTransactionError"]);
}

/// The first two stores miss the abort, and are a majority after the removal. They adopt that map before the commit, or never.
#[test]
fn never_commit_after_the_removal_of_the_voters_that_have_an_abort() {
    for has_outdated_voters in [false, true] {
        let mut front = Fixture::start_with_stores(&STORE_NAMES[1..5]);
        let connection = front.connect_driver("nodejs");
        assert_success(&front.forward_command(connection, begin_transaction(build_insert(), 1), build_open(true)));
        let mut other_front = front.start_other_front();
        let other_connection = other_front.connect_user("alice");
        other_front.unreachable_nodes.extend(&STORE_NAMES[..2]);
        other_front.send_command(other_connection, continue_transaction(build_insert(), 1));
        let reply = await_reply(&mut [&mut other_front, &mut front], other_connection, build_open(true));
        assert_failure(&reply, 251, &["TransientTransactionError"]);

        if has_outdated_voters {
            STORE_NAMES[..2].iter().for_each(|name| front.registries.borrow_mut().freeze_map(name));
        }
        set_voters(&front, 0, &STORE_NAMES[..3], &[]);
        let session = doc! { "lsid": { "id": bson::Uuid::from_bytes([1; 16]) } };
        let map_connection = front.connect_driver("nodejs");
        front.send_command(map_connection, add_fields(begin_transaction(build_find(), 1), session));
        front.respond_to_call(build_open(false));
        front.unreachable_nodes.extend(&STORE_NAMES[2..5]);
        front.send_command(connection, build_commit(1));
        front.advance_time(5000);
        assert!(front.store_calls.iter().all(|call| !matches!(call.operation, DataOperation::Commit { .. })));
    }
}

#[test]
fn await_stalled_voters_although_another_store_lacks_the_claim() {
    let (mut front, connection) = start_open_transaction();
    // Unlike the first claim, this one goes only to the voters.
    assert_success(&front.forward_command(connection, begin_transaction(build_insert(), 2), build_open(true)));
    front.advance_time(LEASE_EXPIRY_MS);
    front.unreachable_nodes.extend(&STORE_NAMES[..3]);
    front.send_command(connection, build_commit(2));
    front.advance_time(1100);
    front.unreachable_nodes.clear();
    assert_success(&await_reply(&mut [&mut front], connection, DataResponse::Committed));
}

#[test]
fn record_a_commit_without_writes_through_a_front_whose_map_is_outdated() {
    let mut front = Fixture::start_with_stores(&STORE_NAMES[1..]);
    set_voters(&front, 0, &STORE_NAMES[..3], &[]);
    let other_connection = front.connect_driver("nodejs");
    assert_success(&front.forward_command(other_connection, begin_transaction(build_find(), 1), build_open(false)));
    // This driver's transactions are not claimed, so no other request fetches the new map.
    let connection = front.connect_driver("hearthdb-client");
    let reply = front.forward_command(connection, begin_transaction(build_find(), 2), build_open(false));
    set_voters(&front, 0, &STORE_NAMES[3..], &[]);
    front.advance_time(200);
    assert_success(&front.run_command(connection, build_commit(2)));

    let mut remote_front = front.start_remote_front();
    remote_front.unreachable_nodes.extend(&STORE_NAMES[..3]);
    let remote_connection = remote_front.connect_driver("hearthdb-client");
    let commit = add_fields(build_commit(2), doc! { "recoveryToken": reply.get("recoveryToken") });
    assert_success(&remote_front.run_command(remote_connection, commit));
}

#[test]
fn commit_after_the_stores_of_a_new_region_have_seen_its_shards_form_at_different_times() {
    let mut front = Fixture::start_with_stores(&STORE_NAMES[1..]);
    let connection = front.connect_driver("nodejs");
    front.restart_stores(&STORE_NAMES);
    front.registries.borrow_mut().set_voters(0, &[]);
    set_voters(&front, 1, &STORE_NAMES[..3], &[]);
    // Only the stores that get the claim learn that the directory has formed.
    front.registries.borrow_mut().set_voters(0, &STORE_NAMES[..3]);
    front.unreachable_nodes.extend(&STORE_NAMES[3..]);
    assert_success(&front.forward_command(connection, begin_transaction(build_insert(), 1), build_open(true)));
    front.advance_time(LEASE_EXPIRY_MS);
    front.unreachable_nodes.clear();
    // The session's key selects one of these shards.
    (2..256).for_each(|index| front.registries.borrow_mut().set_voters(index, &STORE_NAMES[3..]));
    // Each level of shards copies from the previous one.
    advance_stores(&mut front, 1000, &[]);
    assert_commit(&mut front, connection);
}
