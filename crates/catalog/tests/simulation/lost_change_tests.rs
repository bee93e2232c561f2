//! Changes that the catalog has lost never override later commands, and never make their replies wrong.

use crate::cluster::{Cluster, build_verifier};
use crate::recovery_tests::{list_names, stop_catalog};
use crate::requests::{
    build_create, build_create_user, build_drop, build_drop_user, build_move, build_password_change, build_user_change,
    get_password,
};
use hearthdb_base::{RegionId, ShardId};
use hearthdb_catalog::{DirectoryEvent, RefreshReason};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{
    CatalogRequest, Command, DatabaseDescription, DirectoryRequest, Feed, Query, Reply, Role, RoleGrant, StagedName,
    StagingRequest, UserChange,
};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest};
use hearthdb_protocol::message::Request;

/// Keeps the directories of `regions` from receiving `feed`.
fn withhold_feed(cluster: &mut Cluster, feed: Feed, regions: &'static [u16]) {
    cluster.filter_request = Box::new(move |shard, request| {
        if let Request::Directory(DirectoryRequest::Push(push)) = request
            && regions.contains(&shard.region.0)
        {
            push.batches[feed].clear();
        }
        !matches!(request, Request::Directory(DirectoryRequest::ReadFeed { feed: other, .. }) if *other == feed)
    });
}

/// The catalog executes each command, whether or not it can acknowledge it.
pub fn execute_commands(cluster: &mut Cluster, region: u16, commands: impl IntoIterator<Item = Command>) {
    for command in commands {
        cluster.start_command(region, command);
        cluster.run_for_ms(1500);
    }
}

/// Wipes the catalog, which recovers from the regions that are not isolated. The front of `region` discards its
/// commands.
fn wipe_catalog(cluster: &mut Cluster, region: u16) {
    cluster.restart_front(region, cluster.fronts.len() as u16);
    stop_catalog(cluster);
    cluster.filter_request = Box::new(|_, _| true);
    cluster.isolated_regions.remove(&0);
    cluster.declare_lost_regions(&Vec::from_iter(cluster.isolated_regions.clone()));
    cluster.roll_back(ShardId::CATALOG, 0);
    cluster.run_for_ms(5000);
}

fn get_description(cluster: &mut Cluster, region: u16, command: Command) -> DatabaseDescription {
    let Ok(Reply::Database(description)) = cluster.run_command(region, command) else { panic!() };
    *description
}

/// Regions 4 and 5 get the changes of `lose_first`, and only region 4 gets the commands that it returns. Region 4 returns first.
fn return_first_region(lose_first: impl FnOnce(&mut Cluster) -> Vec<Command>) -> Cluster {
    let mut cluster = Cluster::new(5, 1);
    cluster.run_command(1, build_create("journal", 4)).unwrap();
    cluster.run_for_ms(1000);
    cluster.isolated_regions.extend([0, 4, 5]);
    let second_commands = lose_first(&mut cluster);
    cluster.stop_leader(ShardId::for_directory(RegionId(5)));
    execute_commands(&mut cluster, 4, second_commands);
    wipe_catalog(&mut cluster, 4);
    cluster.isolated_regions.remove(&4);
    cluster.run_for_ms(6000);
    cluster
}

fn return_second_region(cluster: &mut Cluster) {
    cluster.elect_leader(ShardId::for_directory(RegionId(5)));
    cluster.isolated_regions.clear();
    cluster.run_for_ms(6000);
    assert_eq!(cluster.list_serving_regions(), [1, 2, 3, 4, 5]);
}

fn build_stage(region: u16) -> Command {
    let (name, region) = ("journal".to_owned(), Some(region.to_string()));
    let request = StagingRequest { name, region, default_region: None, schema: None, should_replace: true };
    Command::StageDatabase(Box::new(request))
}

#[test]
fn a_lost_drop_does_not_remove_the_next_database_of_its_name() {
    let mut cluster = return_first_region(|cluster| {
        execute_commands(cluster, 4, [build_drop("journal")]);
        vec![build_create("journal", 4)]
    });
    return_second_region(&mut cluster);
    assert_eq!(list_names(&mut cluster), ["journal"]);
}

#[test]
fn a_lost_creation_does_not_undo_a_later_drop() {
    let mut cluster = return_first_region(|cluster| {
        execute_commands(cluster, 4, [build_create("dropped", 4)]);
        Vec::new()
    });
    cluster.run_command(1, build_drop("dropped")).unwrap();
    return_second_region(&mut cluster);
    assert_eq!(list_names(&mut cluster), ["journal"]);
}

#[test]
fn a_lost_staged_name_does_not_expire_the_database_that_it_has_become() {
    let mut cluster = return_first_region(|cluster| {
        let replaced =
            cluster.resolve_route(4, "journal").unwrap().map(|route| (route.database, route.home.shard.region));
        execute_commands(cluster, 4, [build_stage(4)]);
        let database = *cluster.data_shards.databases.keys().last().unwrap();
        let staged_name = StagedName { database, replaced, final_name: "journal", omits_schema: false };
        vec![Command::CommitStagedDatabase { staged_name: staged_name.to_string() }]
    });
    return_second_region(&mut cluster);
    cluster.run_for_ms(70_000);
    assert_eq!(list_names(&mut cluster), ["journal"]);
}

fn build_role_change(patterns: &[&str]) -> Command {
    let roles = patterns.iter().map(|pattern| RoleGrant { role: Role::Read, database_pattern: (*pattern).to_owned() });
    build_user_change(
        "app",
        UserChange::Update { verifier: None, roles: Some(roles.collect()), auto_create_region: None },
    )
}

#[test]
fn a_lost_user_command_does_not_override_a_later_one() {
    let build_update = |password| build_password_change("app", password);
    for (lost_command, later_command, expected_password, expected_patterns) in [
        (build_role_change(&["b"]), build_role_change(&["a", "b", "c"]), 1, "abc"),
        (build_role_change(&["b"]), build_role_change(&["a", "b"]), 1, "ab"),
        (build_role_change(&["b"]), build_update(3), 3, "b"),
        (build_update(2), build_role_change(&["a"]), 2, "a"),
        (build_update(2), build_role_change(&["a", "b", "c"]), 2, "abc"),
        (build_drop_user("app"), build_update(3), 3, "ab"),
        (build_drop_user("app"), build_role_change(&["a", "b", "c"]), 1, "abc"),
    ] {
        let mut cluster = Cluster::new(3, 2);
        execute_commands(&mut cluster, 1, [build_create_user("app", 1), build_role_change(&["a", "b"])]);
        cluster.isolated_regions.extend([0, 3]);
        execute_commands(&mut cluster, 3, [lost_command]);
        wipe_catalog(&mut cluster, 3);
        cluster.run_command(1, later_command).unwrap();
        cluster.isolated_regions.clear();
        cluster.run_for_ms(5000);
        for region in 1..=3 {
            let user = cluster.resolve_user(region, "app").unwrap().unwrap();
            let patterns = String::from_iter(user.roles.iter().map(|grant| &*grant.database_pattern));
            assert_eq!((get_password(&user), &*patterns), (expected_password, expected_patterns));
        }
    }
}

#[test]
fn a_drop_that_only_the_control_feed_lost_does_not_remove_the_next_user_of_its_name() {
    let mut cluster = Cluster::new(3, 3);
    execute_commands(&mut cluster, 1, [build_create_user("app", 1)]);
    withhold_feed(&mut cluster, Feed::Control, &[1, 2]);
    execute_commands(&mut cluster, 3, [build_drop_user("app"), build_create_user("app", 2)]);
    cluster.isolated_regions.insert(3);
    wipe_catalog(&mut cluster, 3);
    cluster.isolated_regions.clear();
    cluster.run_for_ms(5000);
    assert_eq!(cluster.resolve_user(1, "app").unwrap().unwrap().verifier, *build_verifier(2));
}

#[test]
fn a_user_is_acknowledged_only_once_a_majority_of_the_regions_holds_it() {
    let mut cluster = Cluster::new(3, 5);
    cluster.isolated_regions.extend([0, 3]);
    execute_commands(&mut cluster, 3, [build_create_user("app", 1), build_create_user("app", 1)]);
    assert_eq!(cluster.get_front(3).commands.len(), 2);
    cluster.isolated_regions.clear();
    cluster.run_for_ms(3000);
    assert!(cluster.get_front(3).commands.is_empty());
}

#[test]
fn a_move_that_only_its_target_knows_is_found() {
    let mut cluster = Cluster::new(3, 6);
    cluster.copy_completion_probability = 1.0;
    execute_commands(&mut cluster, 1, [build_create("journal", 1)]);
    withhold_feed(&mut cluster, Feed::Names, &[1, 2, 3]);
    execute_commands(&mut cluster, 1, [build_move("journal", 3, false)]);
    assert!(!cluster.data_shards.databases.values().any(|database| database.has_unused_copy()));
    wipe_catalog(&mut cluster, 1);
    cluster.run_for_ms(15_000);
    assert_eq!(cluster.check_converged()[0].region, "3");
}

#[test]
fn a_description_names_the_target_of_a_lost_move_before_the_scan() {
    let mut cluster = Cluster::new(3, 6);
    cluster.copy_completion_probability = 1.0;
    execute_commands(&mut cluster, 1, [build_create("journal", 1)]);
    withhold_feed(&mut cluster, Feed::Names, &[1, 2, 3]);
    execute_commands(&mut cluster, 1, [build_move("journal", 3, false)]);
    wipe_catalog(&mut cluster, 1);
    let reply = cluster.run_query(Query::DescribeDatabase { name: "journal".to_owned() });
    assert!(matches!(&reply, Reply::Database(database) if database.region == "3"), "{reply:?}");
}

#[test]
fn a_repeated_creation_fails_if_the_catalog_has_lost_the_first_midway() {
    // The scan for lost moves ends after 240 s.
    for delay_ms in [0, 300_000] {
        let mut cluster = Cluster::new(3, 6);
        cluster.data_shards.accepts_stale_homes = true;
        cluster.filter_request = Box::new(|_, request| !matches!(request, Request::Lifecycle(_)));
        execute_commands(&mut cluster, 1, [build_create("journal", 1)]);
        wipe_catalog(&mut cluster, 1);
        cluster.run_for_ms(delay_ms);
        assert_eq!(cluster.run_command(1, build_create("journal", 1)).unwrap_err().code, ErrorCode::OperationFailed);
        for command in [build_drop("journal"), build_create("journal", 1)] {
            cluster.run_command(1, command).unwrap();
        }
        assert_eq!(list_names(&mut cluster), ["journal"]);
    }
}

#[test]
fn the_scan_does_not_wait_for_a_shard_that_its_region_has_abandoned() {
    let mut cluster = Cluster::new(2, 8);
    let database = get_description(&mut cluster, 1, build_create("journal", 1)).route.database;
    wipe_catalog(&mut cluster, 1);
    cluster.filter_request = Box::new(move |shard, request| {
        if let Request::Catalog(request) = request {
            *request = CatalogRequest::LocateDatabase { name: "journal".to_owned(), database };
        }
        (shard.region, shard.index) != (RegionId(2), 4)
    });
    for (listed_shard_count, is_confirmed) in [(5, false), (4, true)] {
        cluster.listed_shard_count = listed_shard_count;
        cluster.run_for_ms(30_000);
        assert_eq!(cluster.run_command(1, build_drop("replaced by the filter")).is_ok(), is_confirmed);
    }
}

/// An open bug: see `journal/recovery/bugs.md#acknowledged-users-and-lost-revocations-did-not-survive-a-catalog-loss`.
#[test]
#[should_panic(expected = "a database that has served has lost its name")]
fn a_database_that_only_an_unreachable_region_knows_keeps_its_name() {
    let mut cluster = Cluster::new(3, 6);
    cluster.isolated_regions.extend([0, 3]);
    execute_commands(&mut cluster, 3, [build_create("journal", 3)]);
    let Some(route) = cluster.resolve_route(3, "journal").unwrap() else { return };
    wipe_catalog(&mut cluster, 3);
    execute_commands(&mut cluster, 1, [build_create("journal", 1)]);
    cluster.isolated_regions.clear();
    cluster.run_for_ms(20_000);
    assert_eq!(cluster.check_converged()[0].route, route, "a database that has served has lost its name");
}

#[test]
fn no_front_uses_an_unlisted_shard_from_a_drop_until_the_shard_has_executed_it() {
    for (should_elect, should_wipe) in [(false, false), (true, false), (false, true)] {
        let mut cluster = Cluster::new(3, 8);
        let routes = ["a", "b", "c"].map(|name| (name, get_description(&mut cluster, 1, build_create(name, 1)).route));
        let (name, route) = routes.into_iter().find(|(_, route)| route.home.shard.index == 4).unwrap();
        cluster.filter_request = Box::new(|shard, _| shard.index != 4);
        assert_eq!(cluster.run_command(1, build_drop(name)).unwrap_err().code, ErrorCode::ExceededTimeLimit);
        assert_eq!(cluster.list_databases(name, 10).len(), 1, "a drop waits for a listed shard");
        // The front of this region does not learn of the fence, and keeps its proof for 8 s.
        cluster.isolated_regions.insert(3);
        cluster.listed_shard_count = 4;
        let mut has_freed_name = false;
        for step in 0..600 {
            match step {
                50 | 250 if should_elect => cluster.elect_leader(ShardId::CATALOG),
                200 => cluster.isolated_regions.clear(),
                270 if should_wipe => cluster.roll_back(ShardId::CATALOG, 0),
                // A new leader has no recent changes, so a new front must read the fence as an entry.
                290 => cluster.elect_leader(ShardId::for_directory(RegionId(2))),
                300 => cluster.restart_front(2, 3),
                // The shard is listed, but the catalog does not reach it yet.
                350 => cluster.listed_shard_count = 5,
                400 => cluster.filter_request = Box::new(|_, _| true),
                _ => {}
            }
            cluster.run_for_ms(100);
            has_freed_name = has_freed_name || cluster.list_databases(name, 10).is_empty();
            let is_stored = cluster.data_shards.databases.get(&route.database).and_then(|model| model.get_home());
            assert!(step != 349 || (has_freed_name && is_stored.is_some()));
            for region in cluster.list_serving_regions().into_iter().filter(|_| has_freed_name && is_stored.is_some()) {
                assert_eq!(cluster.get_front(region).fenced_shards, [route.home.shard], "{region} at {step}");
            }
        }
        assert!(cluster.check_converged().iter().all(|database| database.name != name));
        assert_eq!(cluster.data_shards.databases[&route.database].get_home(), None);
        assert!((1..=3).all(|region| cluster.get_front(region).fenced_shards.is_empty()));
    }
}

#[test]
fn a_route_to_a_fenced_shard_is_refreshed_beside_a_lagging_directory() {
    let mut cluster = Cluster::new(3, 8);
    let routes = ["a", "b", "c"].map(|name| (name, get_description(&mut cluster, 1, build_create(name, 1)).route));
    let (name, route) = routes.into_iter().find(|(_, route)| route.home.shard.index == 4).unwrap();
    cluster.run_for_ms(1000);
    withhold_feed(&mut cluster, Feed::Names, &[2]);
    let mut filter_request = std::mem::replace(&mut cluster.filter_request, Box::new(|_, _| true));
    cluster.filter_request = Box::new(move |shard, request| shard.index != 4 && filter_request(shard, request));
    cluster.listed_shard_count = 4;
    cluster.run_command(1, build_drop(name)).unwrap();
    assert_eq!(cluster.resolve_route(2, name).unwrap().as_ref(), Some(&route));
    let event = cluster.run_request(2, |client, _| client.refresh_route(name, &route, RefreshReason::Unreachable));
    assert!(matches!(event, DirectoryEvent::RouteResolved { result: Ok(None), .. }), "{event:?}");
}

#[test]
fn a_drop_waits_for_a_listed_shard_without_a_leader() {
    let mut cluster = Cluster::new(1, 8);
    let routes = ["a", "b", "c"].map(|name| (name, get_description(&mut cluster, 1, build_create(name, 1)).route));
    let (name, route) = routes.into_iter().find(|(_, route)| route.home.shard.index == 4).unwrap();
    cluster.filter_request = Box::new(|shard, _| shard.index != 4);
    cluster.leaderless_shard_index = Some(4);
    assert_eq!(cluster.run_command(1, build_drop(name)).unwrap_err().code, ErrorCode::ExceededTimeLimit);
    cluster.run_for_ms(60_000);
    assert_eq!(cluster.list_databases(name, 10).len(), 1);
    assert_eq!(cluster.get_front(1).fenced_shards, []);
    cluster.filter_request = Box::new(|_, _| true);
    cluster.leaderless_shard_index = None;
    cluster.run_for_ms(20_000);
    assert!(cluster.check_converged().iter().all(|database| database.name != name));
    assert_eq!(cluster.data_shards.databases[&route.database].get_home(), None);
}

/// Drops a database during its move from region 1 to region 2, after `lost_region` has abandoned its data shards.
fn drop_moving_database(lost_region: Option<u16>, is_decided: bool) {
    let mut cluster = Cluster::new(2, 8);
    cluster.copy_completion_probability = f64::from(is_decided);
    cluster.filter_request = Box::new(|shard, _| !shard.is_data() || shard.region.0 == 1);
    execute_commands(&mut cluster, 1, [build_create("journal", 1), build_move("journal", 2, false)]);
    assert!(cluster.data_shards.databases.values().any(|database| database.has_unused_copy()));
    cluster.filter_request = Box::new(move |shard, _| !shard.is_data() || Some(shard.region.0) != lost_region);
    cluster.region_without_data_shards = lost_region;
    cluster.start_command(1, build_drop("journal"));
    cluster.run_for_ms(120_000);
    assert!(cluster.list_databases("journal", 10).is_empty(), "the dropped database keeps its name");
    cluster.filter_request = Box::new(|_, _| true);
    cluster.region_without_data_shards = None;
    cluster.run_for_ms(30_000);
    let databases = &cluster.data_shards.databases;
    assert!(
        databases.values().all(|database| database.get_home().is_none() && !database.has_unused_copy()),
        "{databases:?}"
    );
    assert!((1..=2).all(|region| cluster.get_front(region).fenced_shards.is_empty()));
}

#[test]
fn a_drop_frees_the_name_of_a_moving_database() {
    for (lost_region, is_decided) in [(None, false), (None, true), (Some(2), false), (Some(1), true)] {
        drop_moving_database(lost_region, is_decided);
    }
}

#[test]
fn a_drop_frees_the_name_of_a_database_whose_undecided_move_has_lost_its_source() {
    drop_moving_database(Some(1), false);
}

#[test]
fn a_drop_frees_the_name_of_a_database_whose_decided_move_has_lost_its_target() {
    drop_moving_database(Some(2), true);
}

#[test]
fn a_directory_that_placement_has_not_confirmed_proves_only_what_the_catalog_has_sent() {
    for region_count in [1, 3] {
        let mut cluster = Cluster::new(region_count, 8);
        let directory = ShardId::for_directory(RegionId(1));
        execute_commands(&mut cluster, 1, [build_create_user("app", 1), build_create_user("other", 1)]);
        let former_log = cluster.copy_log(directory);
        cluster.isolated_regions.insert(3);
        cluster.run_command(1, build_drop_user("app")).unwrap();
        // Region 3 and the former directory of region 1 are a majority without the revocation.
        cluster.isolated_regions = [0, 2].into();
        cluster.set_placement_confirmation(directory, false);
        cluster.restore_former_group(directory, former_log);
        cluster.restart_front(1, region_count);
        cluster.run_for_ms(12_000);
        assert!(cluster.list_serving_regions().is_empty(), "{region_count} regions");
        assert!(region_count > 1 || cluster.resolve_user(1, "app").is_err());

        cluster.isolated_regions = [2].into();
        cluster.run_for_ms(5000);
        assert!(cluster.resolve_user(1, "app").unwrap().is_none());
        assert!(cluster.list_serving_regions().contains(&1));
        cluster.start_command(1, build_drop_user("other"));
        cluster.run_for_ms(3000);
        assert_eq!(cluster.get_front(1).commands.len(), 1, "the replacement may lack the change");
        cluster.set_placement_confirmation(directory, true);
        cluster.run_for_ms(3000);
        assert!(cluster.get_front(1).commands.is_empty());
    }
}

#[test]
fn a_returned_shard_executes_more_deferred_drops_than_one_batch_holds() {
    let mut cluster = Cluster::new(1, 8);
    let names = Vec::from_iter((0..3600).map(|index| format!("user_{index}")));
    let run_commands = |cluster: &mut Cluster, build_command: fn(&str) -> Command| {
        for name in &names {
            cluster.start_command(1, build_command(name));
        }
        cluster.run_for_ms(20_000);
    };
    for _ in 0..2 {
        run_commands(&mut cluster, |name| build_create(name, 1));
        cluster.filter_request = Box::new(|shard, _| !shard.is_data());
        cluster.listed_shard_count = 2;
        run_commands(&mut cluster, build_drop);
        assert!(cluster.list_databases("user", 10).is_empty());
        cluster.filter_request = Box::new(|_, _| true);
        cluster.listed_shard_count = 5;
        cluster.fault_probability = 0.05;
        cluster.run_for_ms(60_000);
        cluster.fault_probability = 0.0;
        assert!(cluster.check_converged().is_empty());
        assert!(cluster.data_shards.databases.values().all(|model| model.get_home().is_none()));
        assert_eq!(cluster.get_front(1).fenced_shards, []);
    }
}

#[test]
fn a_drop_frees_the_name_of_a_creation_on_an_unlisted_shard() {
    let mut cluster = Cluster::new(1, 8);
    cluster.filter_request = Box::new(|shard, _| shard.index != 4);
    cluster.listed_shard_count = 4;
    let name = ["a", "b", "c"].into_iter().find(|name| cluster.run_command(1, build_create(name, 1)).is_err()).unwrap();
    cluster.run_command(1, build_drop(name)).unwrap();
    assert!(cluster.check_converged().iter().all(|database| database.name != name));
}

/// An expected failure: the catalog waits for the shard, because it may return.
#[test]
#[should_panic(expected = "the failed creation keeps its name")]
fn a_creation_on_a_shard_that_the_region_no_longer_has_fails_and_frees_its_name() {
    let mut cluster = Cluster::new(1, 8);
    cluster.filter_request = Box::new(|shard, _| shard.index != 4);
    cluster.listed_shard_count = 4;
    let mut names = vec!["a", "b", "c"];
    names.retain(|name| cluster.run_command(1, build_create(name, 1)).is_ok());
    assert_eq!(names.len(), 2);
    cluster.run_for_ms(40_000);
    assert_eq!(
        Vec::from_iter(cluster.list_databases("", 10).into_iter().map(|database| database.name)),
        names,
        "the failed creation keeps its name"
    );
}

/// An expected failure: the region lists the shard until its stores count as dead.
#[test]
#[should_panic(expected = "known issue")]
fn a_creation_avoids_a_shard_that_has_just_lost_all_replicas() {
    let mut cluster = Cluster::new(1, 8);
    cluster.filter_request = Box::new(|shard, _| shard.index != 4);
    let results = ["a", "b", "c"].map(|name| cluster.run_command(1, build_create(name, 1)).is_ok());
    assert_eq!(results, [true; 3], "known issue");
}

#[test]
fn a_lost_move_of_a_recovered_database_is_found() {
    let mut cluster = Cluster::new(3, 6);
    cluster.copy_completion_probability = 1.0;
    cluster.isolated_regions.extend([0, 3]);
    execute_commands(&mut cluster, 3, [build_create("journal", 3)]);
    wipe_catalog(&mut cluster, 3);
    cluster.run_command(1, build_create("journal", 1)).unwrap();
    cluster.isolated_regions.clear();
    cluster.run_for_ms(20_000);
    let recovered_name = list_names(&mut cluster).remove(1);
    withhold_feed(&mut cluster, Feed::Names, &[1, 2, 3]);
    execute_commands(&mut cluster, 1, [build_move(&recovered_name, 2, false)]);
    wipe_catalog(&mut cluster, 1);
    cluster.run_for_ms(15_000);
    assert_eq!(cluster.check_converged()[1].region, "2");
}

#[test]
fn a_restored_database_is_not_reported_as_dropped_while_its_lost_switch_is_merged() {
    let mut cluster = Cluster::new(3, 9);
    let staged = get_description(&mut cluster, 1, build_stage(3));
    cluster.run_for_ms(1000);
    cluster.isolated_regions.extend([0, 3]);
    execute_commands(&mut cluster, 3, [Command::CommitStagedDatabase { staged_name: staged.name }]);
    wipe_catalog(&mut cluster, 3);
    // An overridden shard describes the database only after it has located it.
    cluster.filter_request = Box::new(move |_, request| {
        if let Request::Catalog(request) = request {
            *request = CatalogRequest::LocateDatabase { name: "journal".to_owned(), database: staged.route.database };
        }
        !matches!(request, Request::Lifecycle(LifecycleRequest { operation: LifecycleOperation::Describe { .. }, .. }))
    });
    cluster.isolated_regions.clear();
    cluster.run_for_ms(6000);
    let reply = cluster.run_command(1, build_drop("replaced by the filter"));
    assert!(matches!(reply, Ok(Reply::Location(Some(_)))), "{reply:?}");
}

#[test]
fn a_drop_reaches_a_move_that_only_its_target_knows() {
    let mut cluster = Cluster::new(3, 6);
    cluster.copy_completion_probability = 1.0;
    execute_commands(&mut cluster, 1, [build_create("journal", 1)]);
    withhold_feed(&mut cluster, Feed::Names, &[1, 2, 3]);
    execute_commands(&mut cluster, 1, [build_move("journal", 3, false)]);
    wipe_catalog(&mut cluster, 1);
    // The source has lost the database's record, so it does not redirect the drop.
    cluster.data_shards.accepts_stale_homes = true;
    let (id, database) = cluster.data_shards.databases.pop_first().unwrap();
    execute_commands(&mut cluster, 1, [build_drop("journal")]);
    cluster.data_shards.databases.insert(id, database);
    cluster.run_for_ms(300_000);
    assert!(cluster.data_shards.databases[&id].get_home().is_none(), "the target keeps a dropped database");
}

#[test]
fn the_directories_learn_that_a_move_has_started() {
    let mut cluster = Cluster::new(3, 7);
    cluster.copy_completion_probability = 0.0;
    execute_commands(&mut cluster, 1, [build_create("journal", 1)]);
    withhold_feed(&mut cluster, Feed::Names, &[2]);
    execute_commands(&mut cluster, 1, [build_move("journal", 3, false)]);
    assert_eq!(Vec::from_iter(cluster.get_status().regions.iter().map(|region| region.lag.names)), [0, 1, 0]);
}

#[test]
fn a_home_is_confirmed_only_once_every_possible_target_has_been_read() {
    for (is_catalog_wiped, unresponsive_region, is_confirmed) in [(true, 1, true), (true, 2, false), (false, 2, false)]
    {
        let mut cluster = Cluster::new(2, 8);
        let database = get_description(&mut cluster, 1, build_create("journal", 1)).route.database;
        if is_catalog_wiped {
            wipe_catalog(&mut cluster, 1);
        } else {
            // An overridden directory cannot tell whether the catalog's disks are old.
            let directory = ShardId::for_directory(RegionId(1));
            stop_catalog(&mut cluster);
            cluster.roll_back(directory, cluster.get_applied_index(directory));
            cluster.elect_leader(ShardId::CATALOG);
        }
        cluster.filter_request = Box::new(move |shard, request| {
            if let Request::Catalog(request) = request {
                *request = CatalogRequest::LocateDatabase { name: "journal".to_owned(), database };
            }
            (shard.region, shard.index) != (RegionId(unresponsive_region), 4)
        });
        assert!(cluster.run_command(1, build_drop("replaced by the filter")).is_err());
        cluster.run_for_ms(20_000);
        assert_eq!(cluster.run_command(1, build_drop("replaced by the filter")).is_ok(), is_confirmed);
    }
}

#[test]
fn replies_after_a_lost_move_name_the_actual_home() {
    let cancellation = Command::CancelMove { name: "journal".to_owned() };
    for (command, expected_region) in
        [(build_move("journal", 1, true), "1"), (cancellation, "3"), (build_create("journal", 3), "3")]
    {
        let mut cluster = Cluster::new(3, 4);
        cluster.copy_completion_probability = 1.0;
        execute_commands(&mut cluster, 1, [build_create("journal", 1)]);
        withhold_feed(&mut cluster, Feed::Names, &[1, 2, 3]);
        execute_commands(&mut cluster, 1, [build_move("journal", 3, false)]);
        wipe_catalog(&mut cluster, 1);

        assert_eq!(get_description(&mut cluster, 1, command).region, expected_region);
        cluster.run_for_ms(15_000);
        assert_eq!(cluster.check_converged()[0].region, expected_region);
    }
}
