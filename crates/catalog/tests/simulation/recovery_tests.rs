//! A catalog or a directory that has lost commits.

use crate::cluster::Cluster;
use crate::requests::{
    build_create, build_create_user, build_drop, build_drop_user, build_move, build_password_change, build_schema,
    get_password,
};
use hearthdb_base::{RegionId, ShardId};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{CatalogRequest, DirectoryRequest, Feed, Reply};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest};
use hearthdb_protocol::message::Request;
use rand::Rng;

pub fn list_names(cluster: &mut Cluster) -> Vec<String> {
    cluster.check_converged().into_iter().map(|database| database.name).collect()
}

/// Also waits until the leader's calls have timed out. The model resends them until then, which would reveal lost changes.
pub fn stop_catalog(cluster: &mut Cluster) {
    cluster.stop_leader(ShardId::CATALOG);
    cluster.run_for_ms(11_000);
}

#[test]
fn an_old_or_empty_catalog_takes_back_what_the_directories_hold() {
    for (region_count, is_wiped, user_count) in [(1, false, 1), (3, false, 1), (3, true, 1), (3, true, 9000)] {
        let mut cluster = Cluster::new(region_count, 1);
        for command in [build_create("dropped", 1), build_create_user("revoked", 1), build_create_user("app", 1)] {
            cluster.run_command(1, command).unwrap();
        }
        let surviving_index = if is_wiped { 0 } else { cluster.get_applied_index(ShardId::CATALOG) };
        // More than one segment of the feed, which is then trimmed, so that the catalog needs a snapshot.
        (0..user_count).for_each(|index| _ = cluster.start_command(1, build_create_user(&index.to_string(), 1)));
        cluster.run_for_ms(2000);
        for command in [
            build_create("alice", 1),
            build_move("alice", region_count, true),
            build_drop("dropped"),
            build_drop_user("revoked"),
            build_schema("first"),
        ] {
            cluster.run_command(1, command).unwrap();
        }
        cluster.run_for_ms(1000);
        let old_user = cluster.resolve_user(1, "app").unwrap().unwrap();

        cluster.roll_back(ShardId::CATALOG, surviving_index);
        cluster.run_for_ms(4000);
        assert_eq!(cluster.get_front(1).logins, std::slice::from_ref(&old_user));
        cluster.run_command(1, build_create("bob", 1)).unwrap();
        assert_eq!(list_names(&mut cluster), ["alice", "bob"]);
        assert_eq!(cluster.get_status().user_count, user_count + 2);
        assert_eq!(cluster.resolve_user(1, "revoked"), Ok(None));
        assert!(matches!(cluster.run_command(1, build_schema("second")), Ok(Reply::SchemaVersion(2))));
        cluster.run_command(1, build_drop_user("app")).unwrap();
        assert!(cluster.get_front(1).logins.is_empty());
        cluster.run_command(1, build_create_user("app", 2)).unwrap();
        assert!(cluster.resolve_user(1, "app").unwrap().unwrap().id > old_user.id);
    }
}

#[test]
fn changes_that_only_an_unreachable_directory_holds_are_merged_when_it_returns() {
    let mut cluster = Cluster::new(3, 2);
    for name in ["dropped", "changed", "recreated"] {
        cluster.run_command(1, build_create_user(name, 1)).unwrap();
    }
    cluster.run_command(1, build_create("obsolete", 3)).unwrap();
    cluster.run_for_ms(1000);
    let surviving_index = cluster.get_applied_index(ShardId::CATALOG);
    cluster.isolated_regions.extend([0, 3]);
    for command in [build_create("kept", 3), build_create("taken", 3), build_drop("obsolete")] {
        cluster.run_command(3, command).unwrap();
    }
    cluster.start_command(3, build_create_user("new", 1));
    cluster.run_for_ms(1000);
    let lost_route = cluster.resolve_route(3, "taken").unwrap().unwrap();
    cluster.resolve_user(3, "new").unwrap().unwrap();
    for command in [
        build_drop_user("dropped"),
        build_drop_user("recreated"),
        build_password_change("changed", 2),
        build_schema("lost"),
    ] {
        cluster.start_command(3, command);
    }
    cluster.run_for_ms(1500);

    stop_catalog(&mut cluster);
    cluster.isolated_regions.remove(&0);
    cluster.declare_lost_regions(&[3]);
    cluster.roll_back(ShardId::CATALOG, surviving_index);
    cluster.run_for_ms(12_000);
    for command in [
        build_create("taken", 1),
        build_drop_user("recreated"),
        build_create_user("recreated", 3),
        build_schema("current"),
    ] {
        cluster.run_command(1, command).unwrap();
    }
    assert_eq!(cluster.list_serving_regions(), [1, 2]);

    cluster.isolated_regions.clear();
    cluster.run_for_ms(5000);
    assert_eq!(cluster.list_serving_regions(), [1, 2, 3]);
    assert!(cluster.get_front(3).logins.is_empty());
    assert_eq!(list_names(&mut cluster), ["kept", "taken", &format!("taken*{:016x}", lost_route.database.0)]);
    for region in 1..=3 {
        assert_eq!(cluster.resolve_route(region, "taken").unwrap().unwrap().home.shard.region, RegionId(1));
        let mut find_password = |name| cluster.resolve_user(region, name).unwrap().map(|user| get_password(&user));
        assert_eq!(["dropped", "new", "changed", "recreated"].map(&mut find_password), [None, None, Some(2), Some(3)]);
        cluster.run_request(region, |client, _| client.resolve_schema("journal"));
        let schema = cluster.get_front(region).client.get_cached_schema("journal").unwrap();
        assert_eq!((schema.version, &schema.collections[..]), (2, &b"current"[..]));
    }
}

#[test]
fn lost_password_changes_do_not_undo_a_later_one() {
    let mut cluster = Cluster::new(3, 7);
    cluster.run_command(1, build_create_user("app", 1)).unwrap();
    cluster.run_for_ms(1000);
    let surviving_index = cluster.get_applied_index(ShardId::CATALOG);
    cluster.isolated_regions.extend([0, 3]);
    for password in [2, 3] {
        cluster.start_command(3, build_password_change("app", password));
        cluster.run_for_ms(1000);
    }
    assert_eq!(get_password(&cluster.resolve_user(3, "app").unwrap().unwrap()), 3);
    stop_catalog(&mut cluster);
    cluster.isolated_regions.remove(&0);
    cluster.declare_lost_regions(&[3]);
    cluster.roll_back(ShardId::CATALOG, surviving_index);
    cluster.run_for_ms(12_000);
    cluster.run_command(1, build_password_change("app", 4)).unwrap();

    cluster.isolated_regions.clear();
    cluster.run_for_ms(5000);
    for region in 1..=3 {
        assert_eq!(get_password(&cluster.resolve_user(region, "app").unwrap().unwrap()), 4, "region {region}");
    }
}

#[test]
fn partial_copies_of_lost_moves_are_discarded() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::new(3, 8);
        let names = ["dropped", "kept", "moved"];
        names.iter().for_each(|name| _ = cluster.run_command(1, build_create(name, 1)).unwrap());
        cluster.run_for_ms(1000);
        let surviving_index = if is_wiped { 0 } else { cluster.get_applied_index(ShardId::CATALOG) };
        let copy_completion_probability = std::mem::replace(&mut cluster.copy_completion_probability, 0.0);
        names.iter().for_each(|name| _ = cluster.run_command(1, build_move(name, 2, false)).unwrap());
        cluster.run_for_ms(1000);
        stop_catalog(&mut cluster);
        assert!(cluster.data_shards.databases.values().all(|database| database.has_unused_copy()));

        cluster.copy_completion_probability = copy_completion_probability;
        cluster.roll_back(ShardId::CATALOG, surviving_index);
        cluster.run_for_ms(2000);
        cluster.run_command(1, build_drop("dropped")).unwrap();
        cluster.run_command(1, build_move("moved", 3, true)).unwrap();
        cluster.run_for_ms(15_000);
        assert_eq!(Vec::from_iter(cluster.check_converged().into_iter().map(|database| database.region)), ["1", "3"]);
    }
}

#[test]
fn a_step_from_before_the_loss_addresses_the_recovered_home() {
    let mut cluster = Cluster::new(3, 9);
    cluster.run_command(1, build_create("journal", 1)).unwrap();
    let get_activated_epoch = |request: &Request| match request {
        Request::Lifecycle(LifecycleRequest { operation: LifecycleOperation::CompleteMove { epoch, .. }, .. }) => {
            Some(*epoch)
        }
        _ => None,
    };
    cluster.filter_request = Box::new(move |_, request| get_activated_epoch(request).is_none());
    cluster.run_command(1, build_move("journal", 2, false)).unwrap();
    cluster.run_for_ms(3000);
    let surviving_index = cluster.get_applied_index(ShardId::CATALOG);
    cluster.filter_request = Box::new(|_, _| true);
    [3, 1].into_iter().for_each(|region| _ = cluster.run_command(1, build_move("journal", region, true)).unwrap());
    cluster.run_for_ms(1000);
    stop_catalog(&mut cluster);

    // An earlier home would respond with its successor, which the catalog would publish in place of the later route.
    let (sender, receiver) = std::sync::mpsc::channel();
    cluster.filter_request =
        Box::new(move |_, request| get_activated_epoch(request).is_none_or(|epoch| sender.send(epoch).is_ok()));
    cluster.roll_back(ShardId::CATALOG, surviving_index);
    cluster.run_for_ms(5000);
    assert_eq!(Vec::from_iter(receiver.try_iter()), [4]);
    assert_eq!(cluster.check_converged()[0].route.home.epoch, 4);
}

#[test]
fn moves_that_only_the_data_shards_know_are_finished() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::new(3, 5);
        let names: Vec<_> = (0..50).map(|index| format!("user_{index}")).collect();
        names.iter().for_each(|name| _ = cluster.start_command(1, build_create(name, 1)));
        cluster.run_for_ms(2000);
        let surviving_index = if is_wiped { 0 } else { cluster.get_applied_index(ShardId::CATALOG) };
        // Neither the new routes nor the releases of the old copies arrive.
        cluster.filter_request = Box::new(|_, request| match request {
            Request::Directory(DirectoryRequest::Push(push)) => {
                push.batches.names.clear();
                true
            }
            Request::Lifecycle(request) => !matches!(request.operation, LifecycleOperation::Release { .. }),
            _ => !matches!(request, Request::Directory(DirectoryRequest::ReadFeed { .. })),
        });
        names.iter().for_each(|name| _ = cluster.start_command(1, build_move(name, 2, false)));
        cluster.run_for_ms(10_000);
        stop_catalog(&mut cluster);
        cluster.filter_request = Box::new(|_, _| true);

        cluster.roll_back(ShardId::CATALOG, surviving_index);
        for name in &names {
            assert_eq!(cluster.resolve_route(3, name).unwrap().unwrap().home.shard.region.0, 1);
        }
        cluster.run_for_ms(2000);
        cluster.elect_leader(ShardId::CATALOG);
        assert!(cluster.list_databases("", 100).iter().all(|database| database.region == "2"));
        cluster.run_for_ms(20_000);
        assert!(cluster.check_converged().iter().all(|database| database.region == "2"));
    }
}

#[test]
fn commands_that_only_a_replaced_leader_logged_are_neither_acknowledged_nor_carried_out() {
    let mut cluster = Cluster::new(3, 6);
    cluster.run_command(1, build_create("kept", 1)).unwrap();
    cluster.run_for_ms(1000);
    let common_index = cluster.get_applied_index(ShardId::CATALOG);
    let (sender, receiver) = std::sync::mpsc::channel();
    cluster.filter_request = Box::new(move |_, request| match request {
        Request::Catalog(_) => sender.send(request.clone()).is_ok(),
        _ => !matches!(request, Request::Lifecycle(_) | Request::Directory(DirectoryRequest::Push(_))),
    });
    for command in [build_create("unknown", 1), build_drop("kept")] {
        cluster.start_command(1, command);
    }
    cluster.run_for_ms(500);
    let diverged_log = cluster.copy_log(ShardId::CATALOG);
    stop_catalog(&mut cluster);
    cluster.filter_request = Box::new(|_, _| true);
    cluster.roll_back(ShardId::CATALOG, common_index);
    cluster.run_for_ms(2000);
    cluster.run_command(2, build_create("kept", 1)).unwrap();

    cluster.replace_log(ShardId::CATALOG, diverged_log);
    cluster.run_for_ms(3000);
    for request in receiver.try_iter() {
        let Request::Catalog(CatalogRequest::Command { id, order, .. }) = request else { panic!() };
        // A new command with the old id and order is served from the stored outcome, if that is still trusted.
        cluster.filter_request = Box::new(move |_, request| {
            if let Request::Catalog(CatalogRequest::Command { id: new_id, order: new_order, .. }) = request
                && !new_order.is_reserved
            {
                (*new_id, *new_order) = (id, order);
            }
            true
        });
        assert_eq!(cluster.run_command(1, build_drop("unknown")).unwrap_err().code, ErrorCode::NamespaceNotFound);
    }
    assert_eq!(list_names(&mut cluster), ["kept"]);
}

#[test]
fn a_revocation_survives_if_only_the_control_feed_has_it() {
    let mut cluster = Cluster::new(3, 3);
    cluster.run_command(1, build_create_user("app", 1)).unwrap();
    cluster.run_for_ms(1000);
    let surviving_index = cluster.get_applied_index(ShardId::CATALOG);
    cluster.filter_request = Box::new(|_, request| {
        if let Request::Directory(DirectoryRequest::Push(push)) = request {
            push.batches.names.clear();
        }
        !matches!(request, Request::Directory(DirectoryRequest::ReadFeed { feed: Feed::Names, .. }))
    });
    cluster.start_command(1, build_create_user("other", 1));
    cluster.run_command(1, build_drop_user("app")).unwrap();
    cluster.restart_front(1, 3);
    cluster.roll_back(ShardId::CATALOG, surviving_index);
    cluster.run_for_ms(200);
    cluster.filter_request = Box::new(|_, _| true);
    cluster.run_for_ms(3000);
    assert_eq!(cluster.resolve_user(2, "app"), Ok(None));
    cluster.run_command(1, build_create_user("app", 2)).unwrap();
    cluster.run_for_ms(1000);
    cluster.stop_leader(ShardId::CATALOG);
    assert_eq!(get_password(&cluster.resolve_user(2, "app").unwrap().unwrap()), 2);
}

#[test]
fn an_overridden_directory_takes_no_part_in_proofs_until_the_catalog_has_responded() {
    let mut cluster = Cluster::new(3, 4);
    let directory = ShardId::for_directory(RegionId(2));
    cluster.run_command(1, build_create_user("app", 1)).unwrap();
    cluster.run_for_ms(1000);
    let surviving_index = cluster.get_applied_index(directory);
    cluster.isolated_regions.insert(3);
    cluster.run_command(1, build_drop_user("app")).unwrap();
    cluster.isolated_regions.insert(2);
    cluster.roll_back(directory, surviving_index);
    cluster.run_for_ms(9000);
    assert_eq!(cluster.list_serving_regions(), [] as [u16; 0]);
    cluster.isolated_regions.clear();
    cluster.run_for_ms(3000);
    assert_eq!(cluster.list_serving_regions(), [1, 2, 3]);
    assert_eq!(cluster.resolve_user(2, "app"), Ok(None));
}

/// The model of the data shards fails if an id is used for a second database.
#[test]
fn all_directories_agree_with_the_catalog_after_random_losses() {
    for seed in 0..std::env::var("HEARTHDB_SEED_COUNT").map_or(15, |count| count.parse().unwrap()) {
        let region_count = (seed % 5 + 1) as u16;
        let mut cluster = Cluster::new(region_count, seed);
        cluster.data_shards.accepts_stale_homes = true;
        cluster.fault_probability = 0.02;
        let names: Vec<_> = (0..8).map(|index| format!("user_{index}")).collect();
        for _ in 0..600 {
            let name = &names[cluster.random.random_range(0..names.len())];
            let [front_region, region] = [(); 2].map(|()| cluster.random.random_range(1..=region_count));
            let command = match cluster.random.random_range(0..8) {
                0 | 1 => build_create(name, region),
                2 => build_drop(name),
                3 | 4 => build_move(name, region, false),
                5 => build_create_user(name, 0),
                6 => build_password_change(name, cluster.now.as_micros()),
                _ => build_drop_user(name),
            };
            cluster.start_command(front_region, command);
            match cluster.random.random_range(0..100) {
                0 | 1 => cluster.isolated_regions = [0, region].into(),
                2 => cluster.isolated_regions = [region].into(),
                3 | 4 => cluster.isolated_regions.clear(),
                5 => cluster.elect_leader(ShardId::CATALOG),
                6 | 7 => {
                    let applied_index = cluster.get_applied_index(ShardId::CATALOG);
                    let lost_count = cluster.random.random_range(0..100).min(applied_index);
                    cluster.roll_back(ShardId::CATALOG, applied_index - lost_count);
                    cluster.isolated_regions.remove(&0);
                }
                _ => {}
            }
            cluster.run_for_ms(100);
        }
        cluster.fault_probability = 0.0;
        cluster.isolated_regions.clear();
        cluster.run_for_ms(60_000);
        assert_eq!(cluster.list_serving_regions().len(), usize::from(region_count));
        let (status, databases) = (cluster.get_status(), cluster.list_databases("", 1000));
        assert_eq!(status.database_count, databases.len() as u64);
        assert_eq!((status.queued_move_count, status.running_move_count, status.pending_cleanup_count), (0, 0, 0));
        let users = cluster.list_users();
        assert_eq!(status.user_count, users.len() as u64);

        cluster.stop_leader(ShardId::CATALOG);
        for (region, name) in (1..=region_count).flat_map(|region| names.iter().map(move |name| (region, name))) {
            let route = databases.iter().find(|database| database.name == *name).map(|database| database.route.clone());
            assert_eq!(cluster.resolve_route(region, name).unwrap_or(None), route, "region {region}");
            let user = users.iter().find(|user| user.name == *name).cloned();
            assert_eq!(cluster.resolve_user(region, name).unwrap_or(None), user, "region {region}");
        }
    }
}
