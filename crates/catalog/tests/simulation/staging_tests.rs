//! Staged databases, and their switch to the final name.

use crate::cluster::Cluster;
use crate::recovery_tests::stop_catalog;
use crate::requests::{build_create, build_drop, build_move};
use hearthdb_base::{RegionId, ShardId};
use hearthdb_catalog::{DirectoryEvent, RefreshReason};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{Command, DatabaseDescription, Reply, StagingRequest};
use hearthdb_protocol::message::Request;
use hearthdb_protocol::placement::PlacementRequest;
use rand::Rng;

fn build_stage(name: &str, should_replace: bool) -> Command {
    let default_region = Some("1".to_owned());
    let request = StagingRequest { name: name.to_owned(), region: None, default_region, schema: None, should_replace };
    Command::StageDatabase(Box::new(request))
}

pub fn stage_database(cluster: &mut Cluster, name: &str) -> DatabaseDescription {
    let Ok(Reply::Database(description)) = cluster.run_command(1, build_stage(name, true)) else { panic!() };
    *description
}

pub fn build_commit(staged: &DatabaseDescription) -> Command {
    Command::CommitStagedDatabase { staged_name: staged.name.clone() }
}

#[test]
fn the_name_always_has_one_of_the_two_copies_while_leaders_fail() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(3, seed);
        cluster.run_command(1, build_create("journal", 1)).unwrap();
        cluster.run_command(1, build_move("journal", 2, true)).unwrap();
        assert_eq!(cluster.run_command(1, build_stage("journal", false)).unwrap_err().code, ErrorCode::NamespaceExists);
        let staged = stage_database(&mut cluster, "journal");
        assert_eq!(staged.region, "2");
        let [live] = &cluster.list_databases("", 1)[..] else { panic!("a staged database is listed") };

        cluster.start_command(1, build_commit(&staged));
        for _ in 0..40 {
            if cluster.random.random_bool(0.05) {
                cluster.elect_leader(ShardId::CATALOG);
            }
            cluster.run_for_ms(20);
            let route = cluster.resolve_route(3, "journal").unwrap().expect("the name is absent");
            let is_live_serving = cluster.data_shards.databases[&live.route.database].get_home().is_some();
            assert!(route == live.route || (route == staged.route && !is_live_serving));
        }
        cluster.run_command(2, build_commit(&staged)).unwrap();
        cluster.run_command(2, Command::AbortStagedDatabase { staged_name: staged.name.clone() }).unwrap();
        cluster.run_for_ms(70_000);
        assert_eq!(cluster.check_converged().remove(0).route, staged.route);
    }
}

#[test]
fn a_switch_is_rejected_after_the_live_database_has_changed() {
    let mut cluster = Cluster::new(3, 1);
    let changes = [
        vec![build_create("journal", 1)],
        vec![build_drop("journal"), build_create("journal", 1)],
        vec![build_move("journal", 2, true)],
        vec![build_drop("journal")],
    ];
    for commands in changes {
        let staged = stage_database(&mut cluster, "journal");
        commands.into_iter().for_each(|command| drop(cluster.run_command(1, command).unwrap()));
        assert_eq!(cluster.run_command(1, build_commit(&staged)).unwrap_err().code, ErrorCode::WriteConflict);
        cluster.run_command(1, Command::AbortStagedDatabase { staged_name: staged.name.clone() }).unwrap();
        assert_eq!(cluster.run_command(1, build_commit(&staged)).unwrap_err().code, ErrorCode::NamespaceNotFound);
    }
    cluster.run_command(1, build_create("journal", 1)).unwrap();
    let staged = stage_database(&mut cluster, "journal");
    cluster.copy_completion_probability = 0.0;
    cluster.run_command(1, build_move("journal", 3, false)).unwrap();
    let error = cluster.run_command(1, build_commit(&staged)).unwrap_err();
    assert_eq!(error.code, ErrorCode::ConflictingOperationInProgress);
    cluster.run_command(1, Command::CancelMove { name: "journal".to_owned() }).unwrap();
    cluster.run_command(1, build_commit(&staged)).unwrap();
    cluster.run_for_ms(2000);
    assert_eq!(cluster.check_converged().remove(0).route, staged.route);
}

#[test]
fn only_a_renewed_copy_outlives_its_lease() {
    let mut cluster = Cluster::new(1, 2);
    let [abandoned, renewed] = ["abandoned", "renewed"].map(|name| stage_database(&mut cluster, name));
    cluster.elect_leader(ShardId::CATALOG);
    for _ in 0..3 {
        cluster.run_for_ms(30_000);
        cluster.run_command(1, Command::RenewStagedDatabase { staged_name: renewed.name.clone() }).unwrap();
    }
    assert_eq!(cluster.run_command(1, build_commit(&abandoned)).unwrap_err().code, ErrorCode::NamespaceNotFound);
    assert_eq!(cluster.run_command(1, build_create(&abandoned.name, 1)).unwrap_err().code, ErrorCode::InvalidNamespace);
    cluster.run_command(1, build_commit(&renewed)).unwrap();
    assert_eq!(Vec::from_iter(cluster.check_converged().into_iter().map(|database| database.name)), ["renewed"]);
}

#[test]
fn a_front_replaces_a_cached_route_that_has_a_higher_id() {
    let mut cluster = Cluster::new(3, 3);
    let staged = stage_database(&mut cluster, "journal");
    cluster.run_command(1, build_create("journal", 1)).unwrap();
    let old_route = cluster.resolve_route(2, "journal").unwrap().unwrap();
    cluster.run_command(1, build_drop("journal")).unwrap();
    cluster.run_command(1, build_commit(&staged)).unwrap();
    let event = cluster.run_request(2, |client, _| client.refresh_route("journal", &old_route, RefreshReason::NotHere));
    let DirectoryEvent::RouteResolved { result, .. } = event else { panic!() };
    assert_eq!(result, Ok(Some(staged.route)));
}

#[test]
fn a_switch_that_only_an_unreachable_directory_holds_is_repeated() {
    for is_staging_lost in [false, true] {
        let mut cluster = Cluster::new(3, 1);
        cluster.run_command(1, build_create("journal", 3)).unwrap();
        let early_staged = (!is_staging_lost).then(|| stage_database(&mut cluster, "journal"));
        cluster.run_for_ms(1000);
        let surviving_index = cluster.get_applied_index(ShardId::CATALOG);
        cluster.isolated_regions.extend([0, 3]);
        let staged = early_staged.unwrap_or_else(|| {
            let Ok(Reply::Database(staged)) = cluster.run_command(3, build_stage("journal", true)) else { panic!() };
            *staged
        });
        cluster.run_command(3, build_commit(&staged)).unwrap();
        stop_catalog(&mut cluster);
        cluster.isolated_regions.remove(&0);
        cluster.roll_back(ShardId::CATALOG, surviving_index);
        cluster.run_for_ms(5000);

        cluster.isolated_regions.clear();
        cluster.run_for_ms(70_000);
        let [live] = &cluster.check_converged()[..] else { panic!("expected one database") };
        assert_eq!((&*live.name, &live.route), ("journal", &staged.route));
    }
}

/// Removes shard 4 from the region, and keeps the catalog from refreshing its list of open shards.
fn remove_last_shard(cluster: &mut Cluster) {
    (cluster.listed_shard_count, cluster.open_shard_indexes) = (4, 2..4);
    cluster.filter_request = Box::new(|shard, request| {
        shard.index != 4 && !matches!(request, Request::Placement(PlacementRequest::ListOpenShards))
    });
}

#[test]
fn a_copy_that_was_placed_on_an_unlisted_shard_is_staged_again() {
    for should_elect in [false, true] {
        let mut cluster = Cluster::new(1, 8);
        remove_last_shard(&mut cluster);
        let correlation_ids = ["a", "b", "c"].map(|name| cluster.start_command(1, build_stage(name, true)));
        cluster.run_for_ms(1000);
        assert_eq!(cluster.data_shards.databases.len(), 2, "one of the three copies waits for shard 4");
        cluster.filter_request = Box::new(|shard, _| shard.index != 4);
        if should_elect {
            cluster.elect_leader(ShardId::CATALOG);
        }
        let routes = correlation_ids.map(|correlation_id| {
            let Reply::Database(staged) = cluster.wait_for_reply(1, correlation_id).unwrap() else { panic!() };
            cluster.run_command(1, build_commit(&staged)).unwrap();
            staged.route
        });

        // The first copy expires, and shard 4 keeps nothing of it after its return.
        cluster.run_for_ms(80_000);
        cluster.listed_shard_count = 5;
        cluster.filter_request = Box::new(|_, _| true);
        cluster.data_shards.accepts_stale_homes = true;
        cluster.run_for_ms(10_000);
        assert_eq!(Vec::from_iter(cluster.check_converged().into_iter().map(|database| database.route)), routes);
        assert_eq!(cluster.get_front(1).fenced_shards, []);
    }
}

#[test]
fn a_copy_that_waits_for_a_listed_shard_is_staged_once() {
    let mut cluster = Cluster::new(1, 8);
    cluster.filter_request = Box::new(|shard, _| shard.index != 4);
    let correlation_ids = ["a", "b", "c"].map(|name| cluster.start_command(1, build_stage(name, true)));
    cluster.run_for_ms(10_000);
    cluster.filter_request = Box::new(|_, _| true);
    for correlation_id in correlation_ids {
        cluster.wait_for_reply(1, correlation_id).unwrap();
    }
    cluster.run_for_ms(2000);
    assert_eq!(cluster.data_shards.databases.len(), 3);
}

#[test]
fn no_database_is_placed_on_a_former_shard_after_an_empty_directory_has_responded() {
    let mut cluster = Cluster::new(2, 8);
    remove_last_shard(&mut cluster);
    // No response with the former shards is in flight after this.
    cluster.run_for_ms(500);
    cluster.roll_back(ShardId::for_directory(RegionId(2)), 0);
    cluster.run_for_ms(2000);
    let correlation_ids = ["a", "b", "c"].map(|name| cluster.start_command(1, build_create(name, 2)));
    cluster.run_for_ms(1000);
    cluster.filter_request = Box::new(|shard, _| shard.index != 4);
    for correlation_id in correlation_ids {
        cluster.wait_for_reply(1, correlation_id).unwrap();
    }
    assert_eq!(cluster.check_converged().len(), 3);
}
