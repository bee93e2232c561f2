//! The feeds, snapshots and revocation proofs.

use crate::cluster::Cluster;
use crate::lost_change_tests::execute_commands;
use crate::requests::{
    build_create, build_create_user, build_drop_user, build_password_change, build_user_change, get_password,
};
use bytes::Bytes;
use hearthdb_base::{RegionId, ShardId};
use hearthdb_protocol::catalog::{Command, DirectoryRequest, Feed, Reply, Role, RoleGrant, UserChange};
use hearthdb_protocol::message::Request;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};
use std::cell::Cell;
use std::rc::Rc;

pub fn build_add_region(region: u16) -> Command {
    let name = region.to_string();
    let (zone, peer_address) = Default::default();
    let store = NodeDescriptor { name: name.clone(), role: NodeRole::Store, region: name.clone(), zone, peer_address };
    Command::AddRegion { name, stores: vec![store] }
}

#[test]
fn only_the_majority_side_of_a_partition_keeps_its_proof() {
    let cases: [(u16, &[u16], &[u16]); 5] =
        [(1, &[1], &[1]), (2, &[1], &[1]), (2, &[2], &[1]), (3, &[1], &[2, 3]), (4, &[1, 4], &[1, 4])];
    for (region_count, isolated_regions, expected_regions) in cases {
        let mut cluster = Cluster::new(region_count, 1);
        cluster.isolated_regions.extend(isolated_regions);
        cluster.run_for_ms(8000);
        assert_eq!(cluster.list_serving_regions(), expected_regions);
        cluster.isolated_regions.clear();
        cluster.run_for_ms(2000);
        assert_eq!(cluster.list_serving_regions().len(), usize::from(region_count));
    }
}

#[test]
fn restarted_nodes_serve_new_names_during_a_catalog_outage() {
    let mut cluster = Cluster::new(3, 2);
    cluster.isolated_regions.extend([2, 3]);
    cluster.run_command(1, build_create("journal", 1)).unwrap();
    execute_commands(&mut cluster, 1, [build_create_user("app", 1)]);
    cluster.stop_leader(ShardId::CATALOG);
    cluster.isolated_regions.clear();
    for region in 1..=3 {
        cluster.elect_leader(ShardId::for_directory(RegionId(region)));
        cluster.restart_front(region, 3);
    }
    cluster.run_for_ms(1500);
    assert_eq!(cluster.list_serving_regions(), [1, 2, 3]);
    assert!(cluster.resolve_route(3, "journal").unwrap().is_some());
    assert!(cluster.resolve_user(3, "app").unwrap().is_some());
    assert!(cluster.resolve_route(3, "other").unwrap_err().message.contains("the catalog is unavailable"));
    assert!(
        cluster.run_command(3, build_create("other", 3)).unwrap_err().message.contains("the catalog is unavailable")
    );
}

#[test]
fn a_front_uses_another_directory_while_its_own_has_no_leader() {
    let mut cluster = Cluster::new(3, 3);
    cluster.stop_leader(ShardId::CATALOG);
    cluster.stop_leader(ShardId::for_directory(RegionId(2)));
    for _ in 0..100 {
        cluster.run_for_ms(200);
        assert_eq!(cluster.list_serving_regions(), [1, 2, 3]);
    }
    assert!(cluster.resolve_user(2, "root").unwrap().is_some());
}

#[test]
fn control_changes_reach_every_front_before_their_reply() {
    let mut cluster = Cluster::new(3, 4);
    for (definition, expected_version) in [("first", 1), ("first", 1), ("second", 2)] {
        let command = Command::ApplySchema {
            name: "journal".to_owned(),
            collections: Bytes::from(definition),
            expected_version: None,
        };
        assert!(
            matches!(cluster.run_command(1, command), Ok(Reply::SchemaVersion(version)) if version == expected_version)
        );
        assert_eq!(cluster.get_front(3).client.get_cached_schema("journal").unwrap().version, expected_version);
    }
    cluster.run_command(1, build_create_user("app", 1)).unwrap();
    cluster.resolve_user(3, "app").unwrap();
    let grant = RoleGrant { role: Role::Read, database_pattern: "user_*".to_owned() };
    for (roles, expected_roles) in [(vec![grant], vec![Some(Role::Read)]), (vec![], vec![])] {
        cluster
            .run_command(
                1,
                build_user_change(
                    "app",
                    UserChange::Update { verifier: None, roles: Some(roles), auto_create_region: None },
                ),
            )
            .unwrap();
        assert_eq!(
            Vec::from_iter(cluster.get_front(3).logins.iter().map(|user| user.get_role("user_1"))),
            expected_roles
        );
    }
}

#[test]
fn a_stalled_names_feed_does_not_delay_revocations() {
    let mut cluster = Cluster::new(3, 5);
    let names: Vec<_> = (0..300).map(|index| format!("app_{index}")).collect();
    for name in &names {
        cluster.start_command(1, build_create_user(name, 1));
    }
    cluster.run_for_ms(2000);
    cluster.filter_request = Box::new(|_, request| {
        if let Request::Directory(DirectoryRequest::Push(push)) = request {
            push.batches.names.clear();
        }
        !matches!(request, Request::Directory(DirectoryRequest::ReadFeed { feed: Feed::Names, .. }))
    });
    for name in &names {
        cluster.resolve_user(2, name).unwrap();
        cluster.run_command(1, build_password_change(name, 2)).unwrap();
        assert!(cluster.get_front(2).logins.is_empty());
        cluster.restart_front(3, 3);
        for name in [name, &names[0]] {
            assert_eq!(get_password(&cluster.resolve_user(3, name).unwrap().unwrap()), 2);
        }
    }
}

#[test]
fn a_front_that_skipped_changes_revokes_only_the_dropped_user() {
    let mut cluster = Cluster::new(3, 8);
    cluster.run_command(1, build_create_user("app", 1)).unwrap();
    for name in ["root", "app"] {
        cluster.resolve_user(2, name).unwrap();
    }
    cluster.filter_request =
        Box::new(|_, request| !matches!(request, Request::Directory(DirectoryRequest::GetProof { .. })));
    cluster.run_command(1, build_drop_user("app")).unwrap();
    cluster.stop_leader(ShardId::CATALOG);
    cluster.elect_leader(ShardId::for_directory(RegionId(2)));
    cluster.filter_request =
        Box::new(|_, request| !matches!(request, Request::Directory(DirectoryRequest::Lookup { .. })));
    cluster.run_for_ms(30_000);
    assert_eq!(cluster.list_serving_regions(), [1, 3]);

    cluster.filter_request = Box::new(|_, _| true);
    cluster.run_for_ms(5000);
    assert_eq!(cluster.list_serving_regions(), [1, 2, 3]);
    assert_eq!(Vec::from_iter(cluster.get_front(2).logins.iter().map(|user| &user.name)), ["root"]);
}

#[test]
fn a_create_does_not_wait_for_a_home_directory_that_is_catching_up() {
    let mut cluster = Cluster::new(3, 9);
    cluster.filter_request = Box::new(|shard, request| {
        if let (RegionId(3), Request::Directory(DirectoryRequest::Push(push))) = (shard.region, &mut *request) {
            push.batches.names.clear();
        }
        !matches!(request, Request::Directory(DirectoryRequest::ReadFeed { .. }))
    });
    cluster.run_command(3, build_create("journal", 3)).unwrap();
    assert!(cluster.resolve_route(3, "journal").unwrap().is_some());
}

#[test]
fn a_new_majority_counts_only_after_the_old_one_knows_the_new_region() {
    let mut cluster = Cluster::new(3, 6);
    cluster.run_command(1, build_create_user("app", 0)).unwrap();
    cluster.isolated_regions.extend([2, 3]);
    cluster.start_region(4, 4);
    cluster.start_command(1, build_add_region(4));
    cluster.run_for_ms(3000);
    let error = cluster.run_command(1, build_password_change("app", 1)).unwrap_err();
    assert!(error.message.ends_with("waiting for a majority of the regions"), "{error}");
    cluster.isolated_regions.clear();
    cluster.run_command(1, build_password_change("app", 1)).unwrap();
}

#[test]
fn a_new_region_loads_a_snapshot_while_users_change_and_leaders_fail() {
    let mut cluster = Cluster::new(3, 7);
    let build_name = |index: u64| format!("{index:0200}");
    for index in 0..18_000 {
        cluster.start_command(1, build_create_user(&build_name(index), 0));
    }
    cluster.run_for_ms(3000);
    cluster.run_command(1, build_create("journal", 1)).unwrap();
    cluster.run_command(1, build_create("habits", 1)).unwrap();

    let page_count = Rc::new(Cell::new(0));
    let counter = page_count.clone();
    cluster.filter_request = Box::new(move |_, request| {
        counter.update(|count| {
            count + u32::from(matches!(request, Request::Directory(DirectoryRequest::ReadSnapshot { .. })))
        });
        true
    });
    cluster.start_region(4, 4);
    cluster.start_command(1, build_add_region(4));
    let changed_indexes = (0..100).map(|step| step * 7919 % 9000 * 2);
    let mut has_failed_over = false;
    for index in changed_indexes.clone() {
        cluster.start_command(2, build_password_change(&build_name(index), 1));
        cluster.start_command(2, build_drop_user(&build_name(index + 1)));
        cluster.run_for_ms(30);
        if page_count.get() >= 2 && !std::mem::replace(&mut has_failed_over, true) {
            cluster.elect_leader(ShardId::for_directory(RegionId(4)));
        }
    }
    cluster.run_for_ms(3000);
    cluster.stop_leader(ShardId::CATALOG);
    assert!(page_count.get() >= 3);
    assert_eq!(cluster.list_serving_regions(), [1, 2, 3, 4]);
    assert_eq!(cluster.get_front(1).client.get_topology().regions.len(), 4);
    assert!(cluster.resolve_route(4, "journal").unwrap().is_some());
    for index in changed_indexes {
        assert_eq!(get_password(&cluster.resolve_user(4, &build_name(index)).unwrap().unwrap()), 1);
        assert!(cluster.resolve_user(4, &build_name(index + 1)).is_err());
    }
}

/// After a loss of commits, the fronts may still have a user whom the catalog no longer has.
#[test]
fn dropping_a_missing_user_publishes_a_revocation() {
    let mut cluster = Cluster::new(3, 1);
    cluster.run_for_ms(3000);
    cluster.stop_leader(ShardId::for_directory(RegionId(3)));
    let initial_lag = cluster.get_status().regions[2].lag.control;
    let error = cluster.run_command(1, build_drop_user("missing")).unwrap_err();
    assert_eq!(error.code, hearthdb_document::ErrorCode::UserNotFound);
    assert_eq!(cluster.get_status().regions[2].lag.control, initial_lag + 1);
}
