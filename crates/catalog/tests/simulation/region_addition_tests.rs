//! A new region counts in every majority before its stores run.

use crate::cluster::Cluster;
use crate::recovery_tests::list_names;
use crate::replication_tests::build_add_region;
use crate::requests::{build_create, build_drop, build_move};
use hearthdb_base::ShardId;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{Command, DirectoryRequest, Feed, Query, Reply};
use hearthdb_protocol::message::Request;
use hearthdb_protocol::topology::NodeDescriptor;

#[test]
fn a_repetition_without_a_store_for_which_the_region_would_wait_fails() {
    let (mut cluster, mut command) = (Cluster::new(1, 1), build_add_region(2));
    let Command::AddRegion { stores, .. } = &mut command else { panic!() };
    stores.push(NodeDescriptor { name: "misspelled".to_owned(), ..stores[0].clone() });
    for _ in 0..2 {
        cluster.run_command(1, command.clone()).unwrap();
    }
    assert!(cluster.run_command(1, build_add_region(2)).unwrap_err().message.contains("misspelled"));
}

#[test]
fn a_second_region_is_added_only_after_the_first_has_started() {
    let mut cluster = Cluster::new(1, 1);
    cluster.run_command(1, build_add_region(2)).unwrap();
    let error = cluster.run_command(1, build_add_region(3)).unwrap_err();
    assert_eq!(error.code, ErrorCode::FailedToSatisfyReadPreference);
    cluster.run_for_ms(10_000);
    assert_eq!(cluster.list_serving_regions(), [1]);

    cluster.start_region(2, 2);
    cluster.run_for_ms(3000);
    cluster.run_command(1, build_add_region(3)).unwrap();
    cluster.run_for_ms(10_000);
    assert_eq!(cluster.list_serving_regions(), [1, 2]);
}

#[test]
fn a_region_is_added_during_an_outage_only_if_the_others_remain_a_majority() {
    for (isolated_region, serving_regions, is_accepted) in [(1, [2, 3], false), (3, [1, 2], true)] {
        let mut cluster = Cluster::new(3, 2);
        cluster.isolated_regions.insert(isolated_region);
        cluster.run_for_ms(1500);
        assert_eq!(cluster.run_command(2, build_add_region(4)).is_ok(), is_accepted);
        cluster.run_for_ms(10_000);
        assert_eq!(cluster.list_serving_regions(), serving_regions);
    }
}

/// Returns a cluster with the database "journal" in region 1, whose added last region cannot load the names feed.
fn add_loading_region(region_count: u16) -> Cluster {
    let mut cluster = Cluster::new(region_count - 1, 1);
    cluster.run_command(1, build_create("journal", 1)).unwrap();
    cluster.run_command(1, build_add_region(region_count)).unwrap();
    cluster.filter_request = Box::new(|_, request| {
        !matches!(request, Request::Directory(DirectoryRequest::ReadFeed { feed: Feed::Names, .. }))
    });
    cluster.start_region(region_count, region_count);
    cluster.run_for_ms(3000);
    cluster
}

/// Runs `command` while region 2 needs 3 s more to load. Erases region 1 and the catalog as soon as it has succeeded.
fn lose_first_region_after_command(command: Command) -> Cluster {
    let mut cluster = add_loading_region(2);
    let correlation_id = cluster.start_command(1, command);
    cluster.run_for_ms(3000);
    if !cluster.get_front(1).results.contains_key(&correlation_id) {
        cluster.filter_request = Box::new(|_, _| true);
    }
    cluster.wait_for_reply(1, correlation_id).unwrap();
    cluster.start_region(1, 2);
    cluster.restore_former_group(ShardId::CATALOG, Vec::new());
    cluster.filter_request = Box::new(|_, _| true);
    cluster.run_for_ms(30_000);
    cluster
}

#[test]
fn a_database_that_has_moved_into_a_loading_region_keeps_its_name() {
    let mut cluster = lose_first_region_after_command(build_move("journal", 2, true));
    assert_eq!(list_names(&mut cluster), ["journal"]);
    assert_eq!(cluster.list_databases("", 10)[0].region, "2");
}

#[test]
fn a_move_does_not_wait_for_a_loading_target_if_a_third_region_holds_the_name() {
    let mut cluster = add_loading_region(3);
    cluster.run_command(1, build_move("journal", 3, true)).unwrap();
    assert_eq!(cluster.list_databases("", 10)[0].region, "3");
}

#[test]
fn a_database_that_was_created_in_a_loading_region_keeps_its_name() {
    let mut cluster = lose_first_region_after_command(build_create("habits", 2));
    assert_eq!(list_names(&mut cluster), ["habits", "journal"]);
}

#[test]
fn waiting_moves_fail_if_their_queue_waits_20_s_for_a_directory() {
    let mut cluster = add_loading_region(2);
    for name in ["habits", "notes"] {
        cluster.run_command(1, build_create(name, 1)).unwrap();
    }
    let first_correlation_id = cluster.start_command(1, build_move("journal", 2, true));
    cluster.run_for_ms(500);
    cluster.run_command(1, build_move("habits", 2, false)).unwrap();
    let correlation_ids = [first_correlation_id, cluster.start_command(1, build_move("notes", 2, true))];
    cluster.run_for_ms(18_000);
    assert!(correlation_ids.iter().all(|correlation_id| !cluster.get_front(1).results.contains_key(correlation_id)));
    cluster.run_for_ms(7000);
    for correlation_id in correlation_ids {
        assert!(cluster.get_front(1).results.contains_key(&correlation_id));
        assert_eq!(
            cluster.wait_for_reply(1, correlation_id).unwrap_err().code,
            ErrorCode::FailedToSatisfyReadPreference
        );
    }
    cluster.filter_request = Box::new(|_, _| true);
    cluster.run_for_ms(30_000);
    cluster.run_command(1, build_move("notes", 2, true)).unwrap();
    let regions = Vec::from_iter(cluster.list_databases("", 10).into_iter().map(|database| database.region));
    assert_eq!(regions, ["2", "1", "2"]);
}

#[test]
fn a_repeated_create_succeeds_while_either_of_two_directories_lacks_later_names() {
    for (paused_region, other_region) in [(2, 1), (1, 2)] {
        let mut cluster = Cluster::new(2, 1);
        cluster.run_command(1, build_create("journal", 2)).unwrap();
        let paused_shard = ShardId::for_directory(hearthdb_base::RegionId(paused_region));
        cluster.filter_request = Box::new(move |shard, _| shard != paused_shard);
        cluster.run_command(other_region, build_create("habits", other_region)).unwrap();
        cluster.run_command(other_region, build_create("journal", 2)).unwrap();
    }
}

#[test]
fn a_repeated_create_waits_until_the_second_region_holds_the_creation() {
    let mut cluster = add_loading_region(2);
    for _ in 0..2 {
        assert_eq!(cluster.run_command(1, build_create("habits", 2)).unwrap_err().code, ErrorCode::ExceededTimeLimit);
    }
}

/// Returns the number of databases for which a data shard accepts writes.
fn count_serving_databases(cluster: &Cluster) -> usize {
    cluster.data_shards.databases.values().filter(|database| database.get_home().is_some()).count()
}

#[test]
fn a_database_serves_only_after_the_second_region_holds_its_name() {
    for replaces_leader in [false, true] {
        let mut cluster = add_loading_region(2);
        assert_eq!(cluster.run_command(1, build_create("habits", 2)).unwrap_err().code, ErrorCode::ExceededTimeLimit);
        if replaces_leader {
            cluster.stop_leader(ShardId::CATALOG);
            cluster.elect_leader(ShardId::CATALOG);
        }
        cluster.run_command(1, build_create("notes", 1)).unwrap();
        cluster.run_for_ms(3000);
        assert_eq!(count_serving_databases(&cluster), 2, "replaces_leader={replaces_leader}");
        cluster.filter_request = Box::new(|_, _| true);
        cluster.run_for_ms(30_000);
        assert_eq!(count_serving_databases(&cluster), 3, "replaces_leader={replaces_leader}");
        assert_eq!(cluster.check_converged().len(), 3);
    }
}

#[test]
fn a_drop_does_not_wait_for_the_directory_that_a_creation_awaits() {
    let mut cluster = add_loading_region(2);
    assert_eq!(cluster.run_command(1, build_create("habits", 2)).unwrap_err().code, ErrorCode::ExceededTimeLimit);
    cluster.run_command(1, build_drop("habits")).unwrap();
    cluster.run_command(1, build_create("habits", 1)).unwrap();
    cluster.filter_request = Box::new(|_, _| true);
    cluster.run_for_ms(30_000);
    assert_eq!((count_serving_databases(&cluster), cluster.check_converged().len()), (2, 2));
}

#[test]
fn a_deferred_creation_is_confirmed_only_after_its_shard_has_the_database() {
    let mut cluster = add_loading_region(2);
    assert_eq!(cluster.run_command(1, build_create("habits", 2)).unwrap_err().code, ErrorCode::ExceededTimeLimit);
    let query = Query::ConfirmCreation { database: cluster.resolve_route(1, "habits").unwrap().unwrap().database };
    cluster.stop_leader(ShardId::CATALOG);
    cluster.elect_leader(ShardId::CATALOG);
    let now = cluster.now;
    let correlation_id = cluster.get_front(1).client.start_query(now, query.clone());
    assert_eq!(cluster.wait_for_reply(1, correlation_id).unwrap_err().code, ErrorCode::ExceededTimeLimit);
    cluster.filter_request = Box::new(|_, _| true);
    assert!(matches!(cluster.run_query(query), Reply::Done));
    assert_eq!(count_serving_databases(&cluster), 2);
}
