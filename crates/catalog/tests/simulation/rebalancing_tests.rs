//! Moves between two shards of a region, which yield to every command of a client.

use crate::cluster::Cluster;
use crate::requests::{build_create, build_drop, build_move};
use crate::staging_tests::{build_commit, stage_database};
use hearthdb_base::ShardId;
use hearthdb_protocol::catalog::{CatalogRequest, Query, RebalancingMove, Reply, Route};
use hearthdb_protocol::message::{CallId, Request};

const NAME: &str = "journal";

fn read_route(cluster: &mut Cluster) -> Route {
    cluster.list_databases(NAME, 1).remove(0).route
}

fn send_request(cluster: &mut Cluster, request: &RebalancingMove) {
    let request = Request::Catalog(CatalogRequest::Rebalance(Box::new(request.clone())));
    cluster.inject_request(CallId(u64::MAX), ShardId::CATALOG, request);
    cluster.run_for_ms(1500);
}

/// Returns a cluster with a running move, whose copy does not finish.
fn start_rebalancing(seed: u64) -> (Cluster, RebalancingMove) {
    let mut cluster = Cluster::new(3, seed);
    let names = [NAME, "other"];
    names.into_iter().for_each(|name| drop(cluster.run_command(1, build_create(name, 1)).unwrap()));
    let [route, other] = [0, 1].map(|index| cluster.list_databases("", 2).remove(index).route);
    cluster.run_for_ms(1000);
    cluster.copy_completion_probability = 0.0;
    let request =
        RebalancingMove { name: NAME.into(), database: route.database, source: route.home, target: other.home.shard };
    send_request(&mut cluster, &request);
    assert_eq!(cluster.get_status().running_move_count, 1);
    (cluster, request)
}

#[test]
fn a_rebalancing_move_is_no_move_for_clients_and_survives_an_election() {
    let (mut cluster, request) = start_rebalancing(0);
    let described = cluster.run_query(Query::DescribeDatabase { name: NAME.into() });
    for reply in [described, cluster.run_command(1, build_move(NAME, 1, true)).unwrap()] {
        assert!(matches!(&reply, Reply::Database(database) if database.moving_to.is_none()), "{reply:?}");
    }
    cluster.elect_leader(ShardId::CATALOG);
    cluster.copy_completion_probability = 1.0;
    cluster.run_for_ms(5000);
    cluster.check_converged();
    let home = read_route(&mut cluster).home;
    assert_eq!((home.shard, home.epoch), (request.target, 2));
}

#[test]
fn a_move_a_drop_and_a_restore_take_precedence_also_over_a_delayed_request() {
    for seed in 0..30 {
        let (mut cluster, request) = start_rebalancing(seed);
        let staged = stage_database(&mut cluster, NAME);
        let command = [build_move(NAME, 2, true), build_drop(NAME), build_commit(&staged)][seed as usize % 3].clone();
        // With the higher probability, the source may decide the move before it learns of the cancellation.
        cluster.copy_completion_probability = [0.2, 1.0][seed as usize % 2];
        cluster.run_command(1, command).unwrap();
        let routes =
            |cluster: &mut Cluster| Vec::from_iter(cluster.list_databases(NAME, 1).into_iter().map(|item| item.route));
        let expected_routes = routes(&mut cluster);
        match seed % 3 {
            0 => assert_eq!(expected_routes[0].home.shard.region.0, 2),
            1 => assert_eq!(expected_routes, []),
            _ => assert_eq!(expected_routes, [staged.route]),
        }
        send_request(&mut cluster, &request);
        assert_eq!((routes(&mut cluster), cluster.get_status().running_move_count), (expected_routes, 0));
    }
}
