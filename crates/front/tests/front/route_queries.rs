//! Misses of the route cache go to a directory replica, and to the leader if that cannot help.

use crate::fixture::{
    Fixture, LOCAL_HOME, REMOTE_HOME, assert_success, build_closed, build_find, build_replica_routes, start_front,
};
use hearthdb_base::DatabaseId;
use hearthdb_protocol::catalog::{HistoryTag, Route};
use hearthdb_protocol::data::Home;
use hearthdb_protocol::route_query::ReplicaRoutes;
use hearthdb_protocol::worker::ConnectionId;

/// The leader's route names `LOCAL_HOME`.
fn build_remote_routes(name_count: usize) -> ReplicaRoutes {
    build_replica_routes(vec![Some(Route { database: DatabaseId(1), home: REMOTE_HOME, schema: None }); name_count])
}

/// Returns the home of a read, and the number of lookups at the leader.
fn run_read(front: &mut Fixture, connection: ConnectionId, database_name: &str) -> (Home, usize) {
    let (initial_count, mut command) = (front.catalog.lookup_count, build_find());
    command.insert("$db", database_name);
    front.send_command(connection, command);
    let lookup_count = front.catalog.lookup_count - initial_count;
    let home = front.respond_to_call(build_closed()).home;
    assert_success(&front.poll_reply(connection).unwrap());
    (home, lookup_count)
}

#[test]
fn share_the_route_of_a_replica_with_the_other_workers() {
    let (mut front, connection) = start_front();
    front.respond_to_route_query = |name_count| Some(build_remote_routes(name_count));
    assert_eq!(run_read(&mut front, connection, "alice_1"), (REMOTE_HOME, 0));
    let mut sibling = front.start_sibling();
    let connection = sibling.connect_user("alice");
    assert_eq!(run_read(&mut sibling, connection, "alice_1"), (REMOTE_HOME, 0));
}

#[test]
fn query_the_leader_about_a_name_that_the_replica_lacks() {
    let (mut front, connection) = start_front();
    assert_eq!(run_read(&mut front, connection, "alice_1"), (LOCAL_HOME, 1));
}

#[test]
fn ignore_the_routes_of_another_history() {
    let (mut front, connection) = start_front();
    front.respond_to_route_query = |name_count| {
        let history = HistoryTag { number: 1, nonce: 5, history: None };
        Some(ReplicaRoutes { history, ..build_remote_routes(name_count) })
    };
    assert_eq!(run_read(&mut front, connection, "alice_1"), (LOCAL_HOME, 1));
}

#[test]
fn query_the_leader_while_the_replica_is_unresponsive() {
    let (mut front, connection) = start_front();
    front.respond_to_route_query = |_| None;
    assert_eq!(run_read(&mut front, connection, "alice_1"), (LOCAL_HOME, 1));
    front.respond_to_route_query = |name_count| Some(build_remote_routes(name_count));
    assert_eq!(run_read(&mut front, connection, "alice_2"), (REMOTE_HOME, 0));
}
