//! A database on a missing shard can be dropped or replaced, and its copies are deleted if the shard returns.

use crate::cluster::Cluster;
use crate::requests::{build_create, build_drop, build_move};
use hearthdb_base::{RegionId, ShardId};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{Command, Reply, StagingRequest};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest};
use hearthdb_protocol::message::Request;

const LAST_SHARD_INDEX: u32 = 4;
const NAMES: [&str; 3] = ["a", "b", "c"];

/// Creates one database on each data shard of region 1.
fn create_cluster() -> Cluster {
    let mut cluster = Cluster::new(2, 8);
    for name in NAMES {
        cluster.run_command(1, build_create(name, 1)).unwrap();
    }
    cluster
}

/// Returns the name of the database on the last shard of `region`, which stops answering and is no longer listed.
fn remove_last_shard(cluster: &mut Cluster, region: u16) -> String {
    let is_missing = move |shard: ShardId| (shard.region.0, shard.index) == (region, LAST_SHARD_INDEX);
    cluster.filter_request = Box::new(move |shard, _| !is_missing(shard));
    cluster.listed_shard_count = LAST_SHARD_INDEX;
    cluster.list_databases("", 10).into_iter().find(|database| is_missing(database.route.home.shard)).unwrap().name
}

fn restore_last_shard(cluster: &mut Cluster) {
    cluster.run_for_ms(30_000);
    assert_eq!(cluster.get_status().pending_cleanup_count, 0);
    cluster.stop_leader(ShardId::CATALOG);
    cluster.elect_leader(ShardId::CATALOG);
    cluster.run_for_ms(30_000);
    cluster.filter_request = Box::new(|_, _| true);
    cluster.listed_shard_count = LAST_SHARD_INDEX + 1;
    cluster.run_for_ms(15_000);
}

fn replace_database(cluster: &mut Cluster, name: &str) {
    let request = StagingRequest {
        name: name.to_owned(),
        region: None,
        default_region: None,
        schema: None,
        should_replace: true,
    };
    let reply = cluster.run_command(1, Command::StageDatabase(Box::new(request)));
    let Ok(Reply::Database(staged)) = reply else { panic!("{reply:?}") };
    cluster.run_command(1, Command::CommitStagedDatabase { staged_name: staged.name }).unwrap();
    assert_eq!(cluster.list_databases(name, 1)[0].route.database, staged.route.database);
}

fn check_deletion(mut cluster: Cluster, name: &str, should_replace: bool) {
    match should_replace {
        true => replace_database(&mut cluster, name),
        false => drop(cluster.run_command(1, build_drop(name)).unwrap()),
    }
    restore_last_shard(&mut cluster);
    assert_eq!(cluster.check_converged().len(), NAMES.len() - usize::from(!should_replace));
}

#[test]
fn repeat_a_drop_when_its_shard_returns() {
    for should_replace in [false, true] {
        let mut cluster = create_cluster();
        let name = remove_last_shard(&mut cluster, 1);
        check_deletion(cluster, &name, should_replace);
    }
}

#[test]
fn delete_a_database_that_was_moving_to_a_missing_shard() {
    for should_replace in [false, true] {
        let mut cluster = create_cluster();
        cluster.copy_completion_probability = 1.0;
        cluster.filter_request = Box::new(|_, request| {
            !matches!(
                request,
                Request::Lifecycle(LifecycleRequest { operation: LifecycleOperation::CompleteMove { .. }, .. })
            )
        });
        for name in NAMES {
            cluster.run_command(1, build_move(name, 2, false)).unwrap();
        }
        cluster.run_for_ms(3000);
        let name = remove_last_shard(&mut cluster, 2);
        cluster.run_for_ms(15_000);
        // Until the deletion, the source keeps the only copy.
        assert_eq!(cluster.data_shards.databases.values().filter(|model| model.has_unused_copy()).count(), 1);
        check_deletion(cluster, &name, should_replace);
    }
}

fn start_blocked_move() -> (Cluster, String) {
    let mut cluster = create_cluster();
    let name = remove_last_shard(&mut cluster, 1);
    cluster.run_command(1, build_move(&name, 2, false)).unwrap();
    cluster.run_for_ms(3000);
    let error = cluster.run_command(1, Command::CancelMove { name: name.clone() }).unwrap_err();
    assert_eq!(error.code, ErrorCode::HostUnreachable);
    (cluster, name)
}

#[test]
fn delete_a_database_that_was_moving_from_a_missing_shard() {
    for should_replace in [false, true] {
        let (mut cluster, name) = start_blocked_move();
        // The move's target gets a drop too.
        cluster.data_shards.accepts_stale_homes = true;
        check_deletion(cluster, &name, should_replace);
    }
}

#[test]
fn keep_a_database_whose_move_was_cancelled_while_its_shard_was_missing() {
    let (mut cluster, _) = start_blocked_move();
    restore_last_shard(&mut cluster);
    assert_eq!(cluster.check_converged().len(), NAMES.len());
}

#[test]
fn acknowledge_no_drop_without_a_shard_that_its_region_may_adopt() {
    let mut cluster = create_cluster();
    cluster.may_adopt_shards = true;
    let name = remove_last_shard(&mut cluster, 1);
    assert_eq!(cluster.run_command(1, build_drop(&name)).unwrap_err().code, ErrorCode::ExceededTimeLimit);
    restore_last_shard(&mut cluster);
    assert_eq!(cluster.check_converged().len(), NAMES.len() - 1);
}

#[test]
fn place_no_database_on_a_former_shard_just_after_a_region_is_created_again() {
    for outage_ms in [500, 1000, 1500, 2000] {
        let mut cluster = create_cluster();
        // The placement shard forms before the directory.
        cluster.filter_request = Box::new(|shard, _| shard != ShardId::for_directory(RegionId(1)));
        cluster.run_for_ms(outage_ms);
        cluster.open_shard_count -= 1;
        cluster.run_for_ms(400);
        remove_last_shard(&mut cluster, 1);
        for name in ["d", "e", "f"] {
            cluster.run_command(1, build_create(name, 1)).unwrap();
        }
    }
}
