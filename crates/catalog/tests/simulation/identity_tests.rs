//! A front or a region that outlives its cluster, whose successor uses the same history numbers.

use crate::cluster::Cluster;
use crate::recovery_tests::{list_names, stop_catalog};
use crate::requests::build_create;
use hearthdb_base::{RegionId, ShardId};

fn elect_catalog_leaders(cluster: &mut Cluster, election_count: usize) {
    for _ in 0..election_count {
        cluster.elect_leader(ShardId::CATALOG);
        cluster.run_for_ms(2000);
    }
}

fn bootstrap_new_cluster(cluster: &mut Cluster, wiped_regions: &[u16]) {
    stop_catalog(cluster);
    for region in wiped_regions {
        cluster.restore_former_group(ShardId::for_directory(RegionId(*region)), Vec::new());
    }
    cluster.set_root_permission(true);
    cluster.roll_back(ShardId::CATALOG, 0);
    cluster.run_for_ms(3000);
}

#[test]
fn a_front_of_the_previous_cluster_fails() {
    for (old_election_count, new_election_count) in [(0, 0), (2, 0), (0, 2)] {
        let mut cluster = Cluster::new(1, 1);
        elect_catalog_leaders(&mut cluster, old_election_count);
        assert_eq!(cluster.get_front(1).client.get_failure(), None);
        let paused_front = cluster.fronts.remove(&RegionId(1)).unwrap();
        cluster.restart_front(1, 1);
        bootstrap_new_cluster(&mut cluster, &[1]);
        elect_catalog_leaders(&mut cluster, new_election_count);

        cluster.restart_front(1, 1);
        cluster.fronts.insert(RegionId(1), paused_front);
        assert!(cluster.resolve_user(1, "root").is_err());
        assert!(cluster.get_front(1).client.get_failure().is_some());
        assert!(cluster.list_serving_regions().is_empty());
    }
}

#[test]
fn a_pending_request_of_the_previous_cluster_names_no_database_of_the_next() {
    let database_ids = [1, 2].map(|seed| {
        let mut cluster = Cluster::new(1, seed);
        cluster.run_command(1, build_create("journal", 1)).unwrap();
        cluster.resolve_route(1, "journal").unwrap().unwrap().database
    });
    assert_ne!(database_ids[0], database_ids[1]);
}

#[test]
fn a_region_of_the_previous_cluster_is_not_used() {
    for old_election_count in [0, 3] {
        let mut cluster = Cluster::new(3, 2);
        elect_catalog_leaders(&mut cluster, old_election_count);
        cluster.run_command(1, build_create("old", 3)).unwrap();
        let old_shard = ShardId::for_directory(RegionId(3));
        let (old_log, old_front) = (cluster.copy_log(old_shard), cluster.fronts.remove(&RegionId(3)).unwrap());
        cluster.restart_front(3, 3);
        bootstrap_new_cluster(&mut cluster, &[1, 2, 3]);
        cluster.isolated_regions.insert(3);
        cluster.restore_former_group(old_shard, old_log);
        cluster.restart_front(3, 3);
        cluster.fronts.insert(RegionId(3), old_front);
        cluster.data_shards.databases.clear();
        (1..=2).for_each(|region| cluster.restart_front(region, 3));
        cluster.run_for_ms(1000);
        cluster.run_command(1, build_create("new", 1)).unwrap();

        cluster.isolated_regions.clear();
        cluster.run_for_ms(5000);
        assert_eq!(cluster.list_serving_regions(), [1, 2]);
        elect_catalog_leaders(&mut cluster, 1);
        assert!(cluster.run_command(1, build_create("other", 3)).is_err());
        assert_eq!(list_names(&mut cluster), ["new"]);
    }
}
