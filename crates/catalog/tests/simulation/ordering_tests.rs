//! Commands that reach the catalog after their clients have stopped waiting.

use crate::cluster::Cluster;
use crate::recovery_tests::stop_catalog;
use crate::requests::{
    build_create, build_create_user, build_drop, build_drop_user, build_move, build_password_change, build_schema,
};
use hearthdb_base::ShardId;
use hearthdb_protocol::catalog::{CatalogRequest, Command, CommandOrder, PageRequest, Query, Reply};
use hearthdb_protocol::message::{CallId, Request};

fn describe_entries(cluster: &mut Cluster) -> String {
    let request = PageRequest { prefix: String::new(), after: None, limit: 100 };
    let queries = [Query::ListDatabases, Query::ListUsers, Query::ListSchemas, Query::ListMoves];
    format!("{:?}", queries.map(|build_query| cluster.run_query(build_query(request.clone()))))
}

/// Returns the request of `command`, which has not reached the catalog, and whose client no longer waits.
fn abandon_command(cluster: &mut Cluster, command: Command) -> Request {
    let (sender, receiver) = std::sync::mpsc::channel();
    cluster.filter_request = Box::new(move |_, request| {
        let is_command = matches!(request, Request::Catalog(CatalogRequest::Command { .. }));
        !is_command || sender.send(request.clone()).is_err()
    });
    cluster.start_command(3, command);
    cluster.run_for_ms(100);
    cluster.restart_front(3, 3);
    cluster.filter_request = Box::new(|_, _| true);
    receiver.try_recv().unwrap()
}

#[test]
fn an_abandoned_command_never_follows_a_later_one_on_its_name() {
    let cases = [
        (build_drop("journal"), vec![build_drop("journal"), build_create("journal", 1)]),
        (build_drop("journal"), vec![build_create("journal", 1)]),
        (build_create("habits", 1), vec![build_drop("habits")]),
        (build_move("journal", 2, false), vec![build_move("journal", 1, true)]),
        (build_move("journal", 2, false), vec![Command::CancelMove { name: "journal".to_owned() }]),
        (build_drop_user("app"), vec![build_drop_user("app"), build_create_user("app", 2)]),
        (build_password_change("app", 2), vec![build_password_change("app", 3)]),
        (build_create_user("other", 1), vec![build_drop_user("other")]),
        (build_schema("first"), vec![build_schema("second")]),
    ];
    for (late_command, later_commands) in cases {
        // Without later commands it takes effect, which shows that the test delivers it.
        for (later_commands, should_elect) in [(&later_commands[..], false), (&later_commands, true), (&[], false)] {
            let mut cluster = Cluster::new(3, 1);
            cluster.run_command(1, build_create("journal", 1)).unwrap();
            cluster.run_command(1, build_create_user("app", 1)).unwrap();
            cluster.run_for_ms(1000);
            let request = abandon_command(&mut cluster, late_command.clone());
            later_commands.iter().for_each(|command| drop(cluster.run_command(1, command.clone())));
            if should_elect {
                cluster.elect_leader(ShardId::CATALOG);
            }
            let expected_entries = describe_entries(&mut cluster);
            cluster.inject_request(CallId(0), ShardId::CATALOG, request);
            cluster.run_for_ms(3000);
            let is_unchanged = describe_entries(&mut cluster) == expected_entries;
            assert_eq!(is_unchanged, !later_commands.is_empty(), "{late_command:?} after {later_commands:?}");
        }
    }
}

/// A leader on an old disk that lacks a command on the name has the same state as one after an ordinary election.
#[test]
fn an_order_from_an_earlier_leader_always_conflicts() {
    for (name, loses_commits) in [("a", false), ("b", false), ("b", true)] {
        let mut cluster = Cluster::new(3, 1);
        let order = CommandOrder::from_position(cluster.get_front(3).client.get_catalog_position());
        cluster.run_command(1, build_create("a", 1)).unwrap();
        cluster.run_command(1, build_drop("a")).unwrap();
        if loses_commits {
            stop_catalog(&mut cluster);
            cluster.roll_back(ShardId::CATALOG, 0);
        } else {
            cluster.elect_leader(ShardId::CATALOG);
        }
        cluster.run_for_ms(5000);
        let (sender, receiver) = std::sync::mpsc::channel();
        cluster.filter_request = Box::new(move |_, request| match request {
            Request::Catalog(CatalogRequest::Command { order, .. }) => sender.send(order.is_reserved).is_ok(),
            _ => true,
        });
        let (now, front) = (cluster.now, cluster.get_front(3));
        let correlation_id = front.client.resubmit_command(now, order, build_create(name, 1));
        front.commands.insert(correlation_id, (correlation_id, build_create(name, 1)));
        cluster.wait_for_reply(3, correlation_id).unwrap();
        assert!(receiver.try_iter().any(|is_reserved| is_reserved), "{name} {loses_commits}");
    }
}

#[test]
fn a_command_of_another_cluster_is_not_executed() {
    for command in [build_drop("journal"), build_move("journal", 2, false), build_schema("first")] {
        for is_from_other_cluster in [true, false] {
            let [mut cluster, mut other_cluster] = [1, 2].map(|seed| {
                let mut cluster = Cluster::new(3, seed);
                cluster.run_command(1, build_create("journal", 1)).unwrap();
                cluster.run_for_ms(1000);
                cluster
            });
            let sender = if is_from_other_cluster { &mut other_cluster } else { &mut cluster };
            let request = abandon_command(sender, command.clone());
            let expected_entries = describe_entries(&mut cluster);
            cluster.inject_request(CallId(0), ShardId::CATALOG, request);
            cluster.run_for_ms(3000);
            assert_eq!(describe_entries(&mut cluster) == expected_entries, is_from_other_cluster, "{command:?}");
        }
    }
}

#[test]
fn a_stream_of_commands_on_one_name_does_not_starve_another_command() {
    let mut cluster = Cluster::new(3, 2);
    cluster.run_command(1, build_create_user("app", 0)).unwrap();
    let mut correlation_id = None;
    for password in 0..200 {
        cluster.start_command(1, build_password_change("app", password));
        correlation_id =
            correlation_id.or_else(|| (password == 50).then(|| cluster.start_command(3, build_drop_user("app"))));
        cluster.run_for_ms(20);
    }
    let event = cluster.get_front(3).results.remove(&correlation_id.unwrap());
    assert!(matches!(event, Some(hearthdb_catalog::DirectoryEvent::Completed { result: Ok(Reply::Done), .. })));
}
