//! Listings during a move whose shards do not answer the catalog.

use crate::cluster::Cluster;
use crate::requests::{build_create, build_drop, build_move};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{PageRequest, Query, Reply};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest, LifecycleResponse};
use hearthdb_protocol::message::Request;
use std::cell::RefCell;
use std::rc::Rc;

/// Runs the catalog's next lifecycle request for which `is_selected` holds. Its response and all further requests are lost.
fn run_request_without_response(
    cluster: &mut Cluster,
    is_selected: fn(&LifecycleOperation) -> bool,
) -> LifecycleResponse {
    let captured = Rc::new(RefCell::new(None));
    let destination = captured.clone();
    cluster.filter_request = Box::new(move |shard, request| {
        let Request::Lifecycle(request @ LifecycleRequest { .. }) = request else { return true };
        if is_selected(&request.operation) {
            destination.replace(Some((shard, request.clone())));
        }
        false
    });
    cluster.run_for_ms(3000);
    let (shard, request) = captured.take().expect("the catalog has sent the request");
    cluster.data_shards.handle_request(shard, request, |_| true)
}

fn create_cluster_with_decided_move() -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    for name in ["journal", "other"] {
        cluster.run_command(1, build_create(name, 2)).unwrap();
    }
    cluster.start_command(1, build_move("journal", 3, false));
    let response =
        run_request_without_response(&mut cluster, |operation| matches!(operation, LifecycleOperation::Move { .. }));
    assert!(matches!(response, LifecycleResponse::Moved(_)), "{response:?}");
    cluster
}

fn list_epochs(cluster: &mut Cluster, prefix: &str) -> Vec<u64> {
    cluster.list_databases(prefix, 10).iter().map(|description| description.route.home.epoch).collect()
}

fn assert_unknown_home(cluster: &mut Cluster) {
    let databases = cluster.list_databases("", 10);
    assert_eq!(Vec::from_iter(databases.iter().map(|database| database.moving_to.is_some())), [true, false]);
    let (now, query) = (cluster.now, Query::DescribeDatabase { name: "journal".to_owned() });
    let correlation_id = cluster.get_front(1).client.start_query(now, query);
    let error = cluster.wait_for_reply(1, correlation_id).unwrap_err();
    assert_eq!(error.code, ErrorCode::FailedToSatisfyReadPreference, "{error:?}");
}

#[test]
fn a_listing_waits_until_a_shard_of_a_move_answers() {
    let mut cluster = create_cluster_with_decided_move();
    assert_eq!(list_epochs(&mut cluster, "other"), [1]);
    let (now, request) = (cluster.now, PageRequest { prefix: "journal".to_owned(), after: None, limit: 10 });
    let correlation_id = cluster.get_front(1).client.start_query(now, Query::ListDatabases(request));
    cluster.run_for_ms(6000);
    cluster.filter_request = Box::new(|_, _| true);
    let Ok(Reply::Databases(page)) = cluster.wait_for_reply(1, correlation_id) else { panic!() };
    assert_eq!(page.items[0].route.home.epoch, 2);
}

#[test]
fn queries_report_an_unknown_home_during_a_move_between_unreachable_regions() {
    let mut cluster = create_cluster_with_decided_move();
    cluster.isolated_regions.extend([2, 3]);
    cluster.run_for_ms(20_000);
    assert_unknown_home(&mut cluster);
}

#[test]
fn queries_report_an_unknown_home_if_both_shards_of_a_move_stay_silent() {
    let mut cluster = create_cluster_with_decided_move();
    assert_unknown_home(&mut cluster);
    cluster.filter_request = Box::new(|_, _| true);
    assert_eq!(list_epochs(&mut cluster, "journal"), [2]);
}

fn create_cluster_with_applied_drop() -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    for name in ["journal", "other"] {
        cluster.run_command(1, build_create(name, 2)).unwrap();
    }
    cluster.start_command(1, build_drop("journal"));
    run_request_without_response(&mut cluster, |operation| matches!(operation, LifecycleOperation::Drop));
    cluster
}

#[test]
fn a_listing_waits_for_a_slow_drop() {
    let mut cluster = create_cluster_with_applied_drop();
    assert_eq!(list_epochs(&mut cluster, "other"), [1]);
    let (now, request) = (cluster.now, PageRequest { prefix: "journal".to_owned(), after: None, limit: 10 });
    let correlation_id = cluster.get_front(1).client.start_query(now, Query::ListDatabases(request));
    cluster.run_for_ms(3000);
    cluster.filter_request = Box::new(|_, _| true);
    let Ok(Reply::Databases(page)) = cluster.wait_for_reply(1, correlation_id) else { panic!() };
    assert_eq!(page.items.len(), 0);
}

#[test]
fn queries_report_a_drop_whose_shard_stays_silent() {
    let mut cluster = create_cluster_with_applied_drop();
    assert_unknown_home(&mut cluster);
    assert!(cluster.list_databases("journal", 10)[0].may_be_dropped());
}
