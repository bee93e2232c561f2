//! A new region counts in every majority before its stores run.

use crate::cluster::Cluster;
use crate::replication_tests::build_add_region;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::Command;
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
