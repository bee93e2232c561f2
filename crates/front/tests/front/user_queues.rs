//! The commands of one user wait while the catalog has not answered its earlier ones, also those that have timed out.

use crate::fixture::*;
use bson::{Document, doc};
use hearthdb_protocol::worker::{ConnectionId, Event};

/// Sends `command` with a `maxTimeMS` of 1 on each of `connections`, and returns the codes of the replies.
fn send_expiring_commands(front: &mut Fixture, connections: &[ConnectionId], command: &Document) -> Vec<i32> {
    let message = encode_command(&add_fields(command.clone(), doc! { "maxTimeMS": 1, "$db": "admin" }));
    connections.iter().for_each(|&connection| front.deliver_event(Event::ClientData { connection, data: &message }));
    front.advance_time(2);
    connections.iter().map(|&connection| front.poll_reply(connection).unwrap().get_i32("code").unwrap()).collect()
}

#[test]
fn bound_the_requests_to_the_catalog_that_outlive_their_commands() {
    for (command, command_count, expected_count) in [
        (doc! { "dropUser": "bob" }, 200, 128),
        (doc! { "listDatabases": 1 }, 20, 16),
        (doc! { "createDatabases": vec!["a"; 10_000], "region": "us-east" }, 4, 30_000),
    ] {
        let (mut front, _) = start_front();
        let connections = Vec::from_iter((0..command_count / 2).map(|_| front.connect_user("root")));
        for _ in 0..2 {
            front.catalog.catalog_request_count = 0;
            for _ in 0..2 {
                assert_eq!(send_expiring_commands(&mut front, &connections, &command), [50].repeat(connections.len()));
            }
            assert_eq!(front.catalog.catalog_request_count, expected_count, "command_count={command_count}");
            // The calls to the catalog time out.
            front.advance_time(11_000);
        }
    }
}

#[test]
fn start_other_bulk_commands_beside_awaited_moves() {
    let large_move = doc! { "moveDatabases": vec!["a"; 10_000], "toRegion": "us-east" };
    for (command, expected_count) in [
        (large_move.clone(), 0),
        (add_fields(large_move.clone(), doc! { "wait": false }), 10_000),
        (doc! { "moveDatabases": vec!["b"; 100], "toRegion": "us-east" }, 100),
        (doc! { "createDatabases": ["b"], "region": "us-east" }, 1),
    ] {
        let (mut front, _) = start_front();
        let connections = [(); 4].map(|()| front.connect_user("root"));
        send_expiring_commands(&mut front, &connections, &large_move);
        front.catalog.catalog_request_count = 0;
        send_expiring_commands(&mut front, &connections[..1], &command);
        assert_eq!(front.catalog.catalog_request_count, expected_count);
    }
}

#[test]
fn start_a_waiting_command_only_with_its_client_and_its_credential() {
    for cause in ["none", "disconnect", "revocation"] {
        let (mut front, _) = start_front();
        let connections = [(); 128].map(|()| front.connect_user("root"));
        send_expiring_commands(&mut front, &connections, &doc! { "dropUser": "bob" });
        front.send_command(connections[0], doc! { "dropUser": "bob", "$db": "admin" });
        match cause {
            "disconnect" => front.deliver_event(Event::ClientDisconnected(connections[0])),
            "revocation" => front.catalog.dropped_users.push("root"),
            _ => {}
        }
        front.advance_time(11_000);
        let code = front.poll_reply(connections[0]).map(|reply| reply.get_i32("code").unwrap());
        assert_eq!(code == Some(13), cause == "revocation", "cause={cause} code={code:?}");
        front.catalog.catalog_request_count = 0;
        front.advance_time(5000);
        assert_eq!(front.catalog.catalog_request_count > 0, cause == "none", "cause={cause}");
    }
}

#[test]
fn bound_the_user_changes_of_all_workers() {
    let (front, _) = start_front();
    let mut workers = [(); 15].map(|()| front.start_sibling());
    let send_commands = |worker: &mut Fixture| {
        let connections = [(); 128].map(|()| worker.connect_user("root"));
        send_expiring_commands(worker, &connections, &doc! { "dropUser": "bob" })
    };
    let codes = Vec::from_iter(workers.iter_mut().flat_map(send_commands));
    assert_eq!(codes, [[50].repeat(1792), [462].repeat(128)].concat());
    // The calls to the catalog time out.
    workers[0].advance_time(11_000);
    assert_eq!(send_commands(&mut workers[14]), [50; 128]);
}
