//! Creating, dropping, listing and moving databases.

use crate::cluster::{Cluster, MAX_RUNNING_MOVES};
use crate::requests::{build_create, build_create_user, build_move, build_password_change, get_password};
use hearthdb_base::ShardId;
use hearthdb_catalog::{DirectoryEvent, RefreshReason};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{Command, MoveState, PageRequest, Query, Reply};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest};
use hearthdb_protocol::message::{CallId, Request};
use std::cell::RefCell;
use std::rc::Rc;

#[test]
fn concurrent_creates_in_different_regions_leave_one_home() {
    let mut cluster = Cluster::new(3, 1);
    let correlation_ids =
        [1, 2, 3].map(|region| (region, cluster.start_command(region, build_create("journal", region))));
    let results = correlation_ids.map(|(region, correlation_id)| cluster.wait_for_reply(region, correlation_id));
    let home_region = cluster.check_converged().remove(0).region;
    let errors: Vec<_> = results.into_iter().filter_map(Result::err).collect();
    assert_eq!(errors.len(), 2);
    for error in errors {
        assert_eq!(error.code, ErrorCode::NamespaceExists);
        assert_eq!(error.message, format!("database \"journal\" already exists in region {home_region:?}"));
    }
}

#[test]
fn late_duplicates_have_no_effect() {
    let mut cluster = Cluster::new(3, 2);
    let (sender, receiver) = std::sync::mpsc::channel();
    cluster.filter_request =
        Box::new(move |_, request| !matches!(request, Request::Catalog(_)) || sender.send(request.clone()).is_ok());
    cluster.run_command(1, Command::DropDatabase { name: "kept".to_owned() }).unwrap_err();
    for command in [
        build_create("kept", 1),
        build_move("kept", 2, true),
        build_move("kept", 3, true),
        build_create("dropped", 1),
        build_create("dropped", 1),
        Command::DropDatabase { name: "dropped".to_owned() },
        build_create_user("app", 1),
        build_password_change("app", 2),
        build_password_change("app", 3),
    ] {
        cluster.run_command(1, command).unwrap();
    }
    let requests: Vec<_> = receiver.try_iter().collect();
    for _generation in 0..4 {
        requests.iter().rev().for_each(|request| cluster.inject_request(CallId(0), ShardId::CATALOG, request.clone()));
        cluster.run_for_ms(61_000);
        cluster.elect_leader(ShardId::CATALOG);
        let databases = cluster.check_converged();
        assert_eq!(Vec::from_iter(databases.iter().map(|item| (&*item.name, item.route.home.epoch))), [("kept", 3)]);
        assert_eq!(get_password(&cluster.resolve_user(2, "app").unwrap().unwrap()), 3);
    }
}

#[test]
fn excess_moves_queue_survive_a_restart_and_can_be_cancelled() {
    let mut cluster = Cluster::new(3, 3);
    cluster.copy_completion_probability = 0.0;
    for name in (0..10).map(|index| format!("user_{index}")) {
        cluster.run_command(1, build_create(&name, 1)).unwrap();
        cluster.run_command(1, build_move(&name, 2, false)).unwrap();
    }
    cluster.run_command(1, build_move("user_5", 3, false)).unwrap();
    cluster.elect_leader(ShardId::CATALOG);
    let request = PageRequest { prefix: String::new(), after: None, limit: 100 };
    let Reply::Moves(page) = cluster.run_query(Query::ListMoves(request)) else { panic!() };
    let count_moves = |state| page.items.iter().filter(|item| item.state == state).count();
    assert_eq!([MoveState::Running, MoveState::Queued].map(count_moves), [MAX_RUNNING_MOVES, 11 - MAX_RUNNING_MOVES]);

    for name in ["user_0", "user_9"] {
        cluster.run_command(2, Command::CancelMove { name: name.to_owned() }).unwrap();
    }
    cluster.copy_completion_probability = 1.0;
    cluster.run_for_ms(5000);
    let regions: String = cluster.check_converged().into_iter().map(|database| database.region).collect();
    assert_eq!(regions, "1222232221");
}

#[test]
fn start_no_further_move_toward_a_shard_whose_move_is_stalled() {
    let mut cluster = Cluster::new(3, 3);
    let mut stalled_shard = None;
    cluster.filter_request = Box::new(move |_, request| match request {
        Request::Lifecycle(LifecycleRequest { operation: LifecycleOperation::Move { target, .. }, .. }) => {
            *stalled_shard.get_or_insert(*target) != *target
        }
        _ => true,
    });
    for name in (0..10).map(|index| format!("user_{index}")) {
        cluster.run_command(1, build_create(&name, 1)).unwrap();
        cluster.run_command(1, build_move(&name, 2, false)).unwrap();
        cluster.run_for_ms(2000);
    }
    let request = PageRequest { prefix: String::new(), after: None, limit: 100 };
    let Reply::Moves(page) = cluster.run_query(Query::ListMoves(request)) else { panic!() };
    assert_eq!(page.items.len(), 1);
}

/// The target deletes the copy of an abandoned attempt on this request, also if the source cannot reach it.
#[test]
fn relay_the_attempt_bound_of_a_running_move_to_its_target() {
    let mut cluster = Cluster::new(3, 3);
    cluster.copy_completion_probability = 0.0;
    cluster.run_command(1, build_create("journal", 1)).unwrap();
    let relayed_requests = Rc::new(RefCell::new(Vec::new()));
    let recorded_requests = relayed_requests.clone();
    cluster.filter_request = Box::new(move |shard, request| {
        if let Request::Lifecycle(request) = request
            && let LifecycleOperation::ResolveMove { source_epoch, attempts } = &request.operation
        {
            let serials = attempts.start.serial..attempts.end.serial;
            recorded_requests.borrow_mut().push((shard.region.0, *source_epoch, serials));
        }
        true
    });
    cluster.run_command(1, build_move("journal", 2, false)).unwrap();
    cluster.run_for_ms(5000);
    let mut relayed_requests = relayed_requests.take();
    assert!(relayed_requests.len() > 1, "each progress report repeats the request: {relayed_requests:?}");
    relayed_requests.dedup();
    assert_eq!(relayed_requests, [(2, 1, 1..1)]);
}

#[test]
fn only_a_waiting_move_to_an_unreachable_region_rolls_back() {
    let mut cluster = Cluster::new(3, 4);
    for name in ["queued", "waiting"] {
        cluster.run_command(1, build_create(name, 1)).unwrap();
    }
    cluster.isolated_regions.insert(3);
    cluster.run_command(1, build_move("queued", 3, false)).unwrap();
    for consequence in ["the move of database \"waiting\" was rolled back", "the command was not executed"] {
        let error = cluster.run_command(1, build_move("waiting", 3, true)).unwrap_err();
        assert_eq!(error.message, format!("region \"3\" is unreachable: {consequence}"));
    }
    cluster.run_command(1, build_move("waiting", 2, true)).unwrap();
    cluster.isolated_regions.clear();
    cluster.run_for_ms(5000);
    let regions: String = cluster.check_converged().into_iter().map(|database| database.region).collect();
    assert_eq!(regions, "32");
}

#[test]
fn refresh_finds_a_recreated_database_while_the_directory_lags() {
    let mut cluster = Cluster::new(1, 5);
    cluster.run_command(1, build_create("journal", 1)).unwrap();
    let old_route = cluster.resolve_route(1, "journal").unwrap().unwrap();
    cluster.filter_request = Box::new(|_, request| {
        if let Request::Directory(hearthdb_protocol::catalog::DirectoryRequest::Push(push)) = request {
            (push.batches, push.sequences) = Default::default();
        }
        true
    });
    let refresh_route = |cluster: &mut Cluster| {
        let event =
            cluster.run_request(1, |client, _| client.refresh_route("journal", &old_route, RefreshReason::NotHere));
        let DirectoryEvent::RouteResolved { result, .. } = event else { panic!() };
        result.unwrap()
    };
    cluster.run_command(1, Command::DropDatabase { name: "journal".to_owned() }).unwrap();
    assert_eq!(refresh_route(&mut cluster), None);
    cluster.start_command(1, build_create("journal", 1));
    cluster.run_for_ms(1000);
    let new_route = refresh_route(&mut cluster).unwrap();
    assert!(new_route.is_newer_than(&old_route));
    assert_eq!(cluster.resolve_route(1, "journal"), Ok(Some(new_route)));
}

#[test]
fn pages_list_each_name_with_the_prefix_once_in_order() {
    let mut cluster = Cluster::new(1, 6);
    let mut names: Vec<_> = (0..700).map(|index| format!("{}{index}", ["a", "b", "bé"][index % 3])).collect();
    for name in &names {
        cluster.start_command(1, build_create(name, 1));
    }
    cluster.run_for_ms(2000);
    names.sort();
    for (prefix, limit) in [("", 256), ("", 700), ("b", 100), ("bé1", 1), ("c", 5)] {
        let listed_names: Vec<_> = cluster.list_databases(prefix, limit).into_iter().map(|item| item.name).collect();
        assert_eq!(listed_names, Vec::from_iter(names.iter().filter(|name| name.starts_with(prefix)).cloned()));
    }
}
