//! A new region counts in every majority before its stores run.

use crate::cluster::Cluster;
use crate::replication_tests::build_add_region;
use hearthdb_document::ErrorCode;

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
