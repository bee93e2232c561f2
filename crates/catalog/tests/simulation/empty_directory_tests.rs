//! A catalog leader whose first majority of reports includes empty directories.

use crate::cluster::Cluster;
use crate::recovery_tests::{list_names, stop_catalog};
use crate::replication_tests::build_add_region;
use crate::requests::{
    build_create, build_create_user, build_drop, build_drop_user, build_move, build_password_change, get_password,
};
use hearthdb_base::{DatabaseId, RegionId, ShardId};
use hearthdb_protocol::catalog::{DirectoryRequest, Feed};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest};
use hearthdb_protocol::message::Request;

/// Returns a cluster whose catalog is stopped, and the catalog's applied index before the move and the user.
fn create_populated_cluster(region_count: u16) -> (Cluster, u64) {
    let mut cluster = Cluster::new(region_count, 1);
    cluster.run_command(1, build_create("moved", 1)).unwrap();
    let old_index = cluster.get_applied_index(ShardId::CATALOG);
    for command in
        [build_move("moved", region_count, true), build_create_user("app", 1), build_password_change("app", 2)]
    {
        cluster.run_command(1, command).unwrap();
    }
    cluster.run_for_ms(1000);
    stop_catalog(&mut cluster);
    (cluster, old_index)
}

/// Starts the catalog on disks that end at `index`, without a quorum override.
fn restore_catalog_disks(cluster: &mut Cluster, index: u64) {
    let batches = cluster.copy_log(ShardId::CATALOG)[..index as usize].to_vec();
    cluster.restore_former_group(ShardId::CATALOG, batches);
}

fn check_recovered_entries(cluster: &mut Cluster) {
    cluster.run_for_ms(30_000);
    assert_eq!(cluster.list_serving_regions().len(), cluster.fronts.len());
    let users = cluster.list_users();
    assert_eq!(Vec::from_iter(users.iter().map(|user| (&*user.name, get_password(user)))), [("app", 2), ("root", 0)]);
    assert_eq!(list_names(cluster), ["moved"]);
}

#[test]
fn an_empty_catalog_reads_a_directory_that_responds_after_an_empty_majority() {
    for region_count in [2, 3] {
        let (mut cluster, _) = create_populated_cluster(region_count);
        cluster.isolated_regions.insert(region_count);
        (1..region_count).for_each(|region| cluster.start_region(region, region_count));
        restore_catalog_disks(&mut cluster, 0);
        cluster.run_for_ms(3000);
        cluster.isolated_regions.clear();
        check_recovered_entries(&mut cluster);
    }
}

#[test]
fn an_empty_catalog_waits_for_an_unreachable_directory_after_a_declared_loss() {
    let (mut cluster, _) = create_populated_cluster(2);
    cluster.isolated_regions.insert(2);
    cluster.start_region(1, 2);
    cluster.roll_back(ShardId::for_directory(RegionId(1)), 0);
    restore_catalog_disks(&mut cluster, 0);
    cluster.run_for_ms(60_000);
    assert_eq!(cluster.list_serving_regions(), [] as [u16; 0]);
    cluster.isolated_regions.clear();
    check_recovered_entries(&mut cluster);
}

#[test]
fn a_catalog_on_old_disks_does_not_count_an_empty_directory() {
    let (mut cluster, old_index) = create_populated_cluster(2);
    cluster.isolated_regions.insert(2);
    cluster.start_region(1, 2);
    restore_catalog_disks(&mut cluster, old_index);
    cluster.run_for_ms(60_000);
    cluster.isolated_regions.clear();
    check_recovered_entries(&mut cluster);
}

#[test]
fn a_directory_that_has_copied_only_the_control_feed_does_not_count() {
    let (mut cluster, _) = create_populated_cluster(2);
    cluster.start_region(1, 2);
    cluster.filter_request = Box::new(|_, request| {
        !matches!(request, Request::Directory(DirectoryRequest::ReadFeed { feed: Feed::Names, .. }))
    });
    cluster.run_for_ms(3000);
    cluster.isolated_regions.insert(2);
    restore_catalog_disks(&mut cluster, 0);
    cluster.run_for_ms(60_000);
    cluster.filter_request = Box::new(|_, _| true);
    cluster.isolated_regions.clear();
    check_recovered_entries(&mut cluster);
}

#[test]
fn a_recreated_directory_counts_once_it_has_copied_the_surviving_one() {
    let (mut cluster, _) = create_populated_cluster(3);
    cluster.isolated_regions.insert(2);
    cluster.start_region(1, 3);
    cluster.declare_lost_regions(&[2]);
    restore_catalog_disks(&mut cluster, 0);
    cluster.run_for_ms(20_000);
    cluster.run_command(1, build_password_change("app", 2)).unwrap();
    cluster.isolated_regions.clear();
    check_recovered_entries(&mut cluster);
}

#[test]
fn an_intact_catalog_fills_the_directories_if_all_are_empty() {
    let (mut cluster, _) = create_populated_cluster(2);
    (1..=2).for_each(|region| cluster.start_region(region, 2));
    cluster.elect_leader(ShardId::CATALOG);
    check_recovered_entries(&mut cluster);
}

#[test]
fn a_new_cluster_starts_once_all_its_regions_respond() {
    for (region_count, should_elect) in [(2, false), (2, true), (3, false), (3, true)] {
        let (mut cluster, _) = create_populated_cluster(region_count);
        (1..=region_count).for_each(|region| cluster.start_region(region, region_count));
        cluster.isolated_regions.insert(region_count);
        cluster.set_root_permission(true);
        restore_catalog_disks(&mut cluster, 0);
        cluster.run_for_ms(20_000);
        assert_eq!(cluster.list_serving_regions(), [] as [u16; 0]);
        cluster.isolated_regions.clear();
        if should_elect {
            // The first leader commits the root user, and no directory receives it.
            cluster.filter_request =
                Box::new(|_, request| !matches!(request, Request::Directory(DirectoryRequest::Push(_))));
            cluster.run_for_ms(8000);
            stop_catalog(&mut cluster);
            cluster.filter_request = Box::new(|_, _| true);
            cluster.elect_leader(ShardId::CATALOG);
        }
        cluster.run_for_ms(8000);
        assert_eq!(cluster.list_serving_regions(), Vec::from_iter(1..=region_count));
        assert_eq!(cluster.list_users().len(), 1);
    }
}

#[test]
fn a_lost_database_gets_its_name_back_although_its_first_home_does_not_know_it() {
    let mut cluster = Cluster::new(3, 1);
    cluster.isolated_regions.insert(3);
    for name in ["moved", "dropped"] {
        cluster.run_command(1, build_create(name, 1)).unwrap();
        cluster.run_command(1, build_move(name, 2, true)).unwrap();
    }
    cluster.run_command(1, build_drop("dropped")).unwrap();
    cluster.run_for_ms(1000);
    stop_catalog(&mut cluster);

    cluster.isolated_regions = [2].into();
    cluster.start_region(1, 3);
    // The data shards of the recreated region respond with `NotHere`.
    cluster.filter_request = Box::new(|shard, request| {
        if let Request::Lifecycle(LifecycleRequest { database, operation: LifecycleOperation::Describe { .. } }) =
            request
            && shard.region == RegionId(1)
        {
            *database = DatabaseId(0);
        }
        true
    });
    cluster.declare_lost_regions(&[2]);
    restore_catalog_disks(&mut cluster, 0);
    cluster.run_for_ms(20_000);
    assert!(cluster.list_databases("", 10).is_empty());
    cluster.isolated_regions.clear();
    cluster.run_for_ms(20_000);
    assert_eq!(list_names(&mut cluster), ["moved"]);
}

/// Returns a cluster without a catalog, in which region 1 is recreated and only the isolated region 2 has a user's drop.
fn recreate_region_beside_lagging_directory() -> Cluster {
    let mut cluster = Cluster::new(3, 1);
    cluster.run_command(1, build_create_user("app", 1)).unwrap();
    cluster.run_for_ms(1000);
    cluster.isolated_regions = [3].into();
    cluster.run_command(1, build_drop_user("app")).unwrap();
    stop_catalog(&mut cluster);
    cluster.run_for_ms(15_000);
    cluster.isolated_regions = [2].into();
    cluster.start_region(1, 3);
    cluster
}

fn check_dropped_user(cluster: &mut Cluster, expected_regions: &[u16]) {
    cluster.run_for_ms(10_000);
    assert_eq!(cluster.list_serving_regions(), expected_regions);
    for region in expected_regions {
        assert!(!matches!(cluster.resolve_user(*region, "app"), Ok(Some(_))));
    }
}

#[test]
fn a_recreated_directory_counts_toward_no_proof_without_the_catalog() {
    let mut cluster = recreate_region_beside_lagging_directory();
    check_dropped_user(&mut cluster, &[]);
    cluster.elect_leader(ShardId::for_directory(RegionId(1)));
    check_dropped_user(&mut cluster, &[]);
    // The other two are a majority without it.
    cluster.isolated_regions.clear();
    check_dropped_user(&mut cluster, &[1, 2, 3]);
}

#[test]
fn a_recreated_directory_counts_toward_proofs_once_it_has_reached_the_catalog() {
    let mut cluster = recreate_region_beside_lagging_directory();
    // The directories receive the catalog's pushes, but cannot pull the drop.
    cluster.filter_request = Box::new(|shard, _| shard != ShardId::CATALOG);
    cluster.elect_leader(ShardId::CATALOG);
    check_dropped_user(&mut cluster, &[]);
    cluster.filter_request = Box::new(|_, _| true);
    check_dropped_user(&mut cluster, &[1, 3]);
    stop_catalog(&mut cluster);
    cluster.elect_leader(ShardId::for_directory(RegionId(1)));
    cluster.run_for_ms(20_000);
    check_dropped_user(&mut cluster, &[1, 3]);
}

#[test]
fn an_intact_catalog_serves_beside_a_recreated_and_an_overridden_directory() {
    let mut cluster = recreate_region_beside_lagging_directory();
    let shard = ShardId::for_directory(RegionId(3));
    cluster.roll_back(shard, cluster.get_applied_index(shard));
    check_dropped_user(&mut cluster, &[]);
    cluster.elect_leader(ShardId::CATALOG);
    check_dropped_user(&mut cluster, &[1, 3]);
}

#[test]
fn a_recreated_directory_serves_although_the_sequence_of_its_first_push_is_lost() {
    let mut cluster = recreate_region_beside_lagging_directory();
    cluster.filter_request = Box::new(|shard, _| shard != ShardId::CATALOG);
    cluster.elect_leader(ShardId::CATALOG);
    check_dropped_user(&mut cluster, &[]);
    restore_catalog_disks(&mut cluster, 0);
    cluster.start_region(2, 3);
    cluster.isolated_regions.clear();
    cluster.filter_request = Box::new(|_, _| true);
    cluster.run_for_ms(30_000);
    assert_eq!(cluster.list_serving_regions(), [1, 2, 3]);
}

/// Returns a cluster without a catalog, in which region 3 has one page of a snapshot from the isolated region 1, and
/// region 2 lags behind that page. Also returns the catalog's applied index before the change that region 2 lacks.
fn interrupt_snapshot_load() -> (Cluster, u64) {
    let mut cluster = Cluster::new(3, 1);
    for index in 0..9000 {
        cluster.start_command(1, build_create_user(&format!("{index:0200}"), 0));
    }
    cluster.run_for_ms(3000);
    // The directories trim their feeds with these changes.
    for name in ["first", "second"] {
        cluster.run_command(1, build_create(name, 1)).unwrap();
    }
    cluster.run_for_ms(1000);
    let old_index = cluster.get_applied_index(ShardId::CATALOG);
    cluster.isolated_regions = [2].into();
    cluster.run_command(1, build_create_user("app", 1)).unwrap();
    cluster.filter_request = Box::new(|_, request| match request {
        Request::Directory(DirectoryRequest::ReadSnapshot { start_key, .. }) => start_key.is_empty(),
        _ => true,
    });
    cluster.start_region(3, 3);
    cluster.run_for_ms(3000);
    stop_catalog(&mut cluster);
    cluster.isolated_regions = [1].into();
    cluster.run_for_ms(1000);
    cluster.filter_request = Box::new(|_, _| true);
    (cluster, old_index)
}

#[test]
fn an_intact_catalog_continues_a_snapshot_load_that_no_directory_can() {
    let (mut cluster, _) = interrupt_snapshot_load();
    cluster.elect_leader(ShardId::CATALOG);
    cluster.run_for_ms(30_000);
    cluster.run_command(2, build_create_user("other", 1)).unwrap();
    cluster.stop_leader(ShardId::CATALOG);
    assert!(cluster.resolve_user(3, "app").unwrap().is_some());
}

#[test]
fn a_catalog_behind_a_snapshot_load_waits_for_its_source() {
    let (mut cluster, old_index) = interrupt_snapshot_load();
    restore_catalog_disks(&mut cluster, old_index);
    cluster.run_for_ms(30_000);
    cluster.isolated_regions.clear();
    cluster.run_for_ms(30_000);
    assert!(cluster.resolve_user(2, "app").unwrap().is_some());
}

#[test]
fn empty_disks_get_a_root_user_only_with_the_permission_of_init() {
    let (mut cluster, _) = create_populated_cluster(2);
    (1..=2).for_each(|region| cluster.start_region(region, 2));
    restore_catalog_disks(&mut cluster, 0);
    cluster.run_for_ms(60_000);
    assert_eq!(cluster.list_serving_regions(), [] as [u16; 0]);
    cluster.set_root_permission(true);
    cluster.run_for_ms(5000);
    assert_eq!(cluster.list_serving_regions(), [1, 2]);
    assert_eq!(cluster.list_users().len(), 1);
}

#[test]
fn a_lost_region_does_not_let_an_empty_catalog_create_a_root_user() {
    let (mut cluster, _) = create_populated_cluster(2);
    cluster.isolated_regions.insert(2);
    cluster.start_region(1, 2);
    cluster.declare_lost_regions(&[2]);
    restore_catalog_disks(&mut cluster, 0);
    cluster.run_for_ms(60_000);
    assert_eq!(cluster.list_serving_regions(), [] as [u16; 0]);
    cluster.isolated_regions.clear();
    check_recovered_entries(&mut cluster);
}

/// Returns a cluster whose catalog has disks from before the addition of region 2, which is isolated. Region 1 is empty.
fn restore_catalog_without_added_region() -> Cluster {
    let mut cluster = Cluster::new(1, 1);
    cluster.run_command(1, build_create("moved", 1)).unwrap();
    cluster.run_command(1, build_create_user("app", 1)).unwrap();
    let old_index = cluster.get_applied_index(ShardId::CATALOG);
    cluster.run_command(1, build_add_region(2)).unwrap();
    cluster.start_region(2, 2);
    cluster.run_for_ms(3000);
    for command in [build_move("moved", 2, true), build_password_change("app", 2)] {
        cluster.run_command(1, command).unwrap();
    }
    cluster.run_for_ms(1000);
    stop_catalog(&mut cluster);
    cluster.isolated_regions.insert(2);
    cluster.start_region(1, 2);
    cluster.set_configured_region_count(ShardId::CATALOG, 2);
    restore_catalog_disks(&mut cluster, old_index);
    cluster.run_for_ms(60_000);
    assert_eq!(cluster.list_serving_regions(), [] as [u16; 0]);
    cluster
}

#[test]
fn a_catalog_on_old_disks_waits_for_a_region_that_only_its_configuration_lists() {
    let mut cluster = restore_catalog_without_added_region();
    cluster.isolated_regions.clear();
    check_recovered_entries(&mut cluster);
}

#[test]
fn a_catalog_on_old_disks_serves_once_its_configuration_omits_the_lost_region() {
    let mut cluster = restore_catalog_without_added_region();
    cluster.set_configured_region_count(ShardId::CATALOG, 1);
    cluster.elect_leader(ShardId::CATALOG);
    cluster.run_for_ms(10_000);
    assert_eq!(cluster.list_serving_regions(), [1]);
}

#[test]
fn an_empty_catalog_waits_for_an_unreachable_directory_after_an_undeclared_loss() {
    let (mut cluster, _) = create_populated_cluster(2);
    cluster.isolated_regions.insert(2);
    cluster.start_region(1, 2);
    restore_catalog_disks(&mut cluster, 0);
    cluster.run_for_ms(60_000);
    assert!(cluster.list_serving_regions().is_empty(), "a new cluster was created");
    cluster.isolated_regions.clear();
    check_recovered_entries(&mut cluster);
}

#[test]
fn a_dropped_user_stays_dropped_after_a_recovery_beside_a_lagging_directory() {
    for is_override in [false, true] {
        let mut cluster = recreate_region_beside_lagging_directory();
        if is_override {
            cluster.roll_back(ShardId::CATALOG, 5);
        } else {
            restore_catalog_disks(&mut cluster, 0);
        }
        cluster.run_for_ms(20_000);
        cluster.elect_leader(ShardId::CATALOG);
        check_dropped_user(&mut cluster, &[]);
        cluster.isolated_regions.clear();
        check_dropped_user(&mut cluster, &[1, 2, 3]);
    }
}

#[test]
fn a_catalog_serves_without_a_configured_region_that_is_declared_lost() {
    let mut cluster = restore_catalog_without_added_region();
    cluster.declare_lost_regions(&[2]);
    cluster.run_for_ms(10_000);
    assert_eq!(cluster.list_serving_regions(), [1]);
}
