//! Staged databases, and their switch to the final name.

use crate::cluster::Cluster;
use crate::recovery_tests::stop_catalog;
use crate::requests::{build_create, build_drop, build_move};
use hearthdb_base::ShardId;
use hearthdb_catalog::{DirectoryEvent, RefreshReason};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{Command, DatabaseDescription, Reply, StagingRequest};
use rand::Rng;

fn build_stage(name: &str, should_replace: bool) -> Command {
    let default_region = Some("1".to_owned());
    let request = StagingRequest { name: name.to_owned(), region: None, default_region, schema: None, should_replace };
    Command::StageDatabase(Box::new(request))
}

fn stage_database(cluster: &mut Cluster, name: &str) -> DatabaseDescription {
    let Ok(Reply::Database(description)) = cluster.run_command(1, build_stage(name, true)) else { panic!() };
    *description
}

fn build_commit(staged: &DatabaseDescription) -> Command {
    Command::CommitStagedDatabase { staged_name: staged.name.clone() }
}

#[test]
fn the_name_always_has_one_of_the_two_copies_while_leaders_fail() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(3, seed);
        cluster.run_command(1, build_create("journal", 1)).unwrap();
        cluster.run_command(1, build_move("journal", 2, true)).unwrap();
        assert_eq!(cluster.run_command(1, build_stage("journal", false)).unwrap_err().code, ErrorCode::NamespaceExists);
        let staged = stage_database(&mut cluster, "journal");
        assert_eq!(staged.region, "2");
        let [live] = &cluster.list_databases("", 1)[..] else { panic!("a staged database is listed") };

        cluster.start_command(1, build_commit(&staged));
        for _ in 0..40 {
            if cluster.random.random_bool(0.05) {
                cluster.elect_leader(ShardId::CATALOG);
            }
            cluster.run_for_ms(20);
            let route = cluster.resolve_route(3, "journal").unwrap().expect("the name is absent");
            let is_live_serving = cluster.data_shards.databases[&live.route.database].get_home().is_some();
            assert!(route == live.route || (route == staged.route && !is_live_serving));
        }
        cluster.run_command(2, build_commit(&staged)).unwrap();
        cluster.run_command(2, Command::AbortStagedDatabase { staged_name: staged.name.clone() }).unwrap();
        cluster.run_for_ms(70_000);
        assert_eq!(cluster.check_converged().remove(0).route, staged.route);
    }
}

#[test]
fn a_switch_is_refused_after_the_live_database_has_changed() {
    let mut cluster = Cluster::new(3, 1);
    let changes = [
        vec![build_create("journal", 1)],
        vec![build_drop("journal"), build_create("journal", 1)],
        vec![build_move("journal", 2, true)],
        vec![build_drop("journal")],
    ];
    for commands in changes {
        let staged = stage_database(&mut cluster, "journal");
        commands.into_iter().for_each(|command| drop(cluster.run_command(1, command).unwrap()));
        assert_eq!(cluster.run_command(1, build_commit(&staged)).unwrap_err().code, ErrorCode::WriteConflict);
        cluster.run_command(1, Command::AbortStagedDatabase { staged_name: staged.name.clone() }).unwrap();
        assert_eq!(cluster.run_command(1, build_commit(&staged)).unwrap_err().code, ErrorCode::NamespaceNotFound);
    }
    cluster.run_command(1, build_create("journal", 1)).unwrap();
    let staged = stage_database(&mut cluster, "journal");
    cluster.copy_completion_probability = 0.0;
    cluster.run_command(1, build_move("journal", 3, false)).unwrap();
    let error = cluster.run_command(1, build_commit(&staged)).unwrap_err();
    assert_eq!(error.code, ErrorCode::ConflictingOperationInProgress);
    cluster.run_command(1, Command::CancelMove { name: "journal".to_owned() }).unwrap();
    cluster.run_command(1, build_commit(&staged)).unwrap();
    cluster.run_for_ms(2000);
    assert_eq!(cluster.check_converged().remove(0).route, staged.route);
}

#[test]
fn only_a_renewed_copy_outlives_its_lease() {
    let mut cluster = Cluster::new(1, 2);
    let [abandoned, renewed] = ["abandoned", "renewed"].map(|name| stage_database(&mut cluster, name));
    cluster.elect_leader(ShardId::CATALOG);
    for _ in 0..3 {
        cluster.run_for_ms(30_000);
        cluster.run_command(1, Command::RenewStagedDatabase { staged_name: renewed.name.clone() }).unwrap();
    }
    assert_eq!(cluster.run_command(1, build_commit(&abandoned)).unwrap_err().code, ErrorCode::NamespaceNotFound);
    assert_eq!(cluster.run_command(1, build_create(&abandoned.name, 1)).unwrap_err().code, ErrorCode::InvalidNamespace);
    cluster.run_command(1, build_commit(&renewed)).unwrap();
    assert_eq!(Vec::from_iter(cluster.check_converged().into_iter().map(|database| database.name)), ["renewed"]);
}

#[test]
fn a_front_replaces_a_cached_route_that_has_a_higher_id() {
    let mut cluster = Cluster::new(3, 3);
    let staged = stage_database(&mut cluster, "journal");
    cluster.run_command(1, build_create("journal", 1)).unwrap();
    let old_route = cluster.resolve_route(2, "journal").unwrap().unwrap();
    cluster.run_command(1, build_drop("journal")).unwrap();
    cluster.run_command(1, build_commit(&staged)).unwrap();
    let event = cluster.run_request(2, |client, _| client.refresh_route("journal", &old_route, RefreshReason::NotHere));
    let DirectoryEvent::RouteResolved { result, .. } = event else { panic!() };
    assert_eq!(result, Ok(Some(staged.route)));
}

#[test]
fn a_switch_that_only_an_unreachable_directory_holds_is_repeated() {
    for is_staging_lost in [false, true] {
        let mut cluster = Cluster::new(3, 1);
        cluster.run_command(1, build_create("journal", 3)).unwrap();
        let early_staged = (!is_staging_lost).then(|| stage_database(&mut cluster, "journal"));
        cluster.run_for_ms(1000);
        let surviving_index = cluster.get_applied_index(ShardId::CATALOG);
        cluster.isolated_regions.extend([0, 3]);
        let staged = early_staged.unwrap_or_else(|| {
            let Ok(Reply::Database(staged)) = cluster.run_command(3, build_stage("journal", true)) else { panic!() };
            *staged
        });
        cluster.run_command(3, build_commit(&staged)).unwrap();
        stop_catalog(&mut cluster);
        cluster.isolated_regions.remove(&0);
        cluster.roll_back(ShardId::CATALOG, surviving_index);
        cluster.run_for_ms(5000);

        cluster.isolated_regions.clear();
        cluster.run_for_ms(70_000);
        let [live] = &cluster.check_converged()[..] else { panic!("expected one database") };
        assert_eq!((&*live.name, &live.route), ("journal", &staged.route));
    }
}
