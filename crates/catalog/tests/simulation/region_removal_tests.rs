//! A removed region counts in no majority, and its removal loses no revocation.

use crate::cluster::Cluster;
use crate::recovery_tests::{list_names, stop_catalog};
use crate::replication_tests::build_add_region;
use crate::requests::{build_create, build_create_user, build_drop, build_drop_user, build_move};
use hearthdb_base::{RegionId, ShardId};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{Command, DirectoryRequest, Feed};
use hearthdb_protocol::message::Request;

fn build_drain(region: u16) -> Command {
    Command::SetRegionDraining { name: region.to_string(), is_draining: true }
}

fn build_removal(region: u16) -> Command {
    Command::RemoveRegion { name: region.to_string() }
}

fn expect_rejection(cluster: &mut Cluster, command: Command, expected: &str) {
    let error = cluster.run_command(1, command).unwrap_err();
    assert!(error.code == ErrorCode::IllegalOperation && error.message.contains(expected), "{error:?}");
}

#[test]
fn a_region_is_removed_only_when_no_route_or_queued_move_names_it() {
    let mut cluster = Cluster::new(3, 1);
    for command in [build_create("alice", 3), build_create("bob", 2)] {
        cluster.run_command(1, command).unwrap();
    }
    expect_rejection(&mut cluster, build_removal(3), "not draining");
    cluster.isolated_regions.insert(2);
    cluster.run_for_ms(5000);
    for command in [build_move("bob", 1, false), build_move("bob", 3, false), build_drain(3)] {
        cluster.run_command(1, command).unwrap();
    }
    expect_rejection(&mut cluster, build_create("carol", 3), "is draining");
    expect_rejection(&mut cluster, build_removal(3), "home of database \"alice\"");
    cluster.run_command(1, build_move("alice", 1, true)).unwrap();
    expect_rejection(&mut cluster, build_move("alice", 3, true), "is draining");
    expect_rejection(&mut cluster, build_removal(3), "\"bob\" is moving there");
    cluster.isolated_regions.clear();
    cluster.run_for_ms(5000);
    for command in [build_move("bob", 1, true), build_removal(3), build_removal(3)] {
        cluster.run_command(1, command).unwrap();
    }
    assert_eq!(list_names(&mut cluster), ["alice", "bob"]);
    assert!(cluster.run_command(1, build_add_region(3)).unwrap_err().message.contains("has been removed"));
    cluster.run_command(1, build_add_region(4)).unwrap();
    cluster.start_region(4, 4);
    cluster.run_for_ms(3000);
    assert_eq!(cluster.run_command(1, build_create("dave", 4)).map(|_| cluster.get_status().regions.len()).unwrap(), 3);
}

#[test]
fn the_first_of_two_remaining_regions_is_a_majority_also_for_a_new_or_an_empty_catalog() {
    for (removed_region, first_region, second_region) in [(3, 1, 2), (1, 2, 3)] {
        let mut cluster = Cluster::new(3, 1);
        for command in [build_create_user("revoked", 1), build_drain(removed_region), build_removal(removed_region)] {
            cluster.run_command(first_region, command).unwrap();
        }
        cluster.isolated_regions.insert(removed_region);
        stop_catalog(&mut cluster);
        cluster.roll_back(ShardId::CATALOG, 0);
        cluster.run_for_ms(3000);
        let error = cluster.run_command(first_region, build_create("alice", removed_region)).unwrap_err();
        assert!(error.message.contains("unknown region"), "{error:?}");
        cluster.isolated_regions.insert(second_region);
        cluster.elect_leader(ShardId::CATALOG);
        cluster.run_for_ms(10_000);
        cluster.run_command(first_region, build_drop_user("revoked")).unwrap();
        assert_eq!(cluster.list_serving_regions(), [first_region]);
    }
}

/// The regions of `isolated_regions` are a majority before the removal, and the others are one after it.
#[test]
fn no_region_serves_a_revoked_user_whenever_a_partition_interrupts_a_removal() {
    let mut revocation_count = 0;
    for (region_count, removed_region, isolated_regions) in [(2, 1, vec![1]), (3, 3, vec![2, 3])] {
        for delay_ms in (0..1500).step_by(50) {
            let (mut cluster, region) = (Cluster::new(region_count, delay_ms), if removed_region == 1 { 2 } else { 1 });
            for command in [build_create_user("revoked", 1), build_drain(removed_region)] {
                cluster.run_command(region, command).unwrap();
            }
            cluster.start_command(region, build_removal(removed_region));
            cluster.run_for_ms(delay_ms);
            cluster.isolated_regions.extend(&isolated_regions);
            if delay_ms % 100 == 0 {
                cluster.elect_leader(ShardId::CATALOG);
            }
            if cluster.run_command(region, build_drop_user("revoked")).is_ok() {
                revocation_count += 1;
                cluster.run_for_ms(10_000);
                assert_eq!(cluster.list_serving_regions(), [region], "{region_count} regions, delay_ms={delay_ms}");
            }
        }
    }
    assert!((1..60).contains(&revocation_count), "revocation_count={revocation_count}");
}

/// Longer than the scan that follows a loss of commits.
const RECOVERY_DURATION_MS: u64 = 260_000;

/// Asserts that the catalog serves without `removed_region`, and can still move the database "alice".
fn check_removal_is_complete(cluster: &mut Cluster, region: u16, removed_region: u16) {
    cluster.run_command(region, build_removal(removed_region)).unwrap();
    cluster.run_command(region, build_drop_user("revoked")).unwrap();
    cluster.run_command(region, build_move("alice", region, true)).unwrap();
    cluster.run_for_ms(2000);
    cluster.isolated_regions.clear();
    let status = cluster.get_status();
    assert_eq!(status.removed_regions, [removed_region.to_string()]);
    assert_eq!((status.database_count, status.running_move_count, status.pending_cleanup_count), (1, 0, 0));
}

/// Moves "alice" out of `removed_region`, drops "bob" there, and drains it.
fn empty_region(cluster: &mut Cluster, region: u16, removed_region: u16) {
    for command in [
        build_create_user("revoked", 1),
        build_create("alice", removed_region),
        build_create("bob", removed_region),
        build_move("alice", region, true),
        build_drop("bob"),
        build_drain(removed_region),
    ] {
        cluster.run_command(region, command).unwrap();
    }
}

#[test]
fn the_catalog_recovers_without_a_removed_region_from_every_earlier_commit() {
    for (region_count, removed_region, region) in [(2, 1, 2), (3, 3, 1)] {
        for surviving_index in 0.. {
            let mut cluster = Cluster::new(region_count, 1);
            empty_region(&mut cluster, region, removed_region);
            cluster.run_command(region, build_removal(removed_region)).unwrap();
            if surviving_index == cluster.get_applied_index(ShardId::CATALOG) {
                break;
            }
            println!("surviving_index={surviving_index}");
            cluster.isolated_regions.insert(removed_region);
            cluster.data_shards.accepts_stale_homes = true;
            stop_catalog(&mut cluster);
            cluster.roll_back(ShardId::CATALOG, surviving_index);
            cluster.run_for_ms(20_000);
            check_removal_is_complete(&mut cluster, region, removed_region);
        }
    }
}

/// The region's nodes exit as soon as the catalog has committed the second step, which no directory need hold.
#[test]
fn the_catalog_repeats_a_second_step_that_no_directory_has_received() {
    let mut cluster = Cluster::new(2, 1);
    empty_region(&mut cluster, 2, 1);
    cluster.start_command(2, build_removal(1));
    let mut surviving_index = 0;
    while cluster.get_node_topology(ShardId::CATALOG).removed_regions.is_empty() {
        surviving_index = cluster.get_applied_index(ShardId::CATALOG);
        cluster.run_for_ms(1);
    }
    cluster.filter_request = Box::new(|_, _| false);
    cluster.isolated_regions.insert(1);
    stop_catalog(&mut cluster);
    cluster.filter_request = Box::new(|_, _| true);
    cluster.roll_back(ShardId::CATALOG, surviving_index);
    cluster.run_for_ms(20_000);
    check_removal_is_complete(&mut cluster, 2, 1);
}

#[test]
fn a_stopped_region_is_removed_although_the_catalog_loses_its_disks_between_the_steps() {
    let mut cluster = Cluster::new(3, 1);
    empty_region(&mut cluster, 1, 3);
    cluster.run_for_ms(2000);
    cluster.isolated_regions.insert(3);
    cluster.start_command(1, build_removal(3));
    while cluster.get_node_topology(ShardId::for_directory(RegionId(1))).leaving_region.is_none() {
        cluster.run_for_ms(1);
    }
    stop_catalog(&mut cluster);
    cluster.declare_lost_regions(&[3]);
    cluster.roll_back(ShardId::CATALOG, 0);
    cluster.run_for_ms(RECOVERY_DURATION_MS);
    check_removal_is_complete(&mut cluster, 1, 3);
}

/// A recovered catalog would otherwise hold the first step together with a route to the leaving region.
#[test]
fn a_removal_starts_only_once_the_other_directories_have_no_route_to_the_region() {
    let mut cluster = Cluster::new(3, 1);
    cluster.run_command(1, build_create("alice", 3)).unwrap();
    cluster.run_for_ms(1000);
    cluster.filter_request = Box::new(|shard, request| match request {
        Request::Directory(DirectoryRequest::Push(push)) if shard.region.0 == 2 => {
            push.batches.names.clear();
            true
        }
        request => !matches!(request, Request::Directory(DirectoryRequest::ReadFeed { feed: Feed::Names, .. })),
    });
    for command in [build_move("alice", 1, true), build_drain(3)] {
        cluster.run_command(1, command).unwrap();
    }
    cluster.run_command(1, build_removal(3)).unwrap_err();
    assert_eq!(cluster.get_node_topology(ShardId::CATALOG).leaving_region, None);
    cluster.filter_request = Box::new(|_, _| true);
    cluster.run_command(1, build_removal(3)).unwrap();
}
