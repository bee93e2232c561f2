//! A removed region counts in no majority, and its removal loses no revocation.

use crate::cluster::Cluster;
use crate::recovery_tests::{list_names, stop_catalog};
use crate::replication_tests::build_add_region;
use crate::requests::{build_create, build_create_user, build_drop_user, build_move};
use hearthdb_base::ShardId;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::Command;

fn build_drain(region: u16) -> Command {
    Command::SetRegionDraining { name: region.to_string(), is_draining: true }
}

fn build_removal(region: u16) -> Command {
    Command::RemoveRegion { name: region.to_string() }
}

fn expect_refusal(cluster: &mut Cluster, command: Command, expected: &str) {
    let error = cluster.run_command(1, command).unwrap_err();
    assert!(error.code == ErrorCode::IllegalOperation && error.message.contains(expected), "{error:?}");
}

#[test]
fn a_region_is_removed_only_when_no_route_or_queued_move_names_it() {
    let mut cluster = Cluster::new(3, 1);
    for command in [build_create("alice", 3), build_create("bob", 2)] {
        cluster.run_command(1, command).unwrap();
    }
    expect_refusal(&mut cluster, build_removal(3), "not draining");
    cluster.isolated_regions.insert(2);
    cluster.run_for_ms(5000);
    for command in [build_move("bob", 1, false), build_move("bob", 3, false), build_drain(3)] {
        cluster.run_command(1, command).unwrap();
    }
    expect_refusal(&mut cluster, build_create("carol", 3), "is draining");
    expect_refusal(&mut cluster, build_removal(3), "home of database \"alice\"");
    cluster.run_command(1, build_move("alice", 1, true)).unwrap();
    expect_refusal(&mut cluster, build_move("alice", 3, true), "is draining");
    expect_refusal(&mut cluster, build_removal(3), "\"bob\" is moving there");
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
