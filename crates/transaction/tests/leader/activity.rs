//! Reports of running operations and of resource use, `killOp`, and the traces of slow requests.

use crate::harness::TestShard;
use crate::session::*;
use bson::doc;
use hearthdb_base::{Instant, WorkClock};
use hearthdb_protocol::activity::{ActivityRequest, ActivityResponse, OperationState, Resource};
use hearthdb_protocol::catalog::UserId;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::ShardService;
use std::time::Duration;

fn kill_operation(shard: &mut TestShard, id: u64, user: UserId) -> bool {
    matches!(
        shard.run_activity(ActivityRequest::KillOperation { id, user: Some(user) }),
        ActivityResponse::Killed(true)
    )
}

fn list_largest(shard: &mut TestShard, resource: Resource) -> Vec<String> {
    match shard.run_activity(ActivityRequest::ListUsage { resource, max_count: 2 }) {
        ActivityResponse::Usage(databases) => databases.into_iter().map(|usage| usage.name).collect(),
        other => panic!("expected usage: {other:?}"),
    }
}

/// Advances the clock while jobs keep running and proposals stay unapplied.
fn pass_time(shard: &mut TestShard, duration_ms: u64) {
    shard.context.now = shard.context.now + Duration::from_millis(duration_ms);
    shard.service.handle_timer(&mut shard.context);
}

#[test]
fn list_running_queued_and_idle_operations_without_values() {
    let shard = &mut create_habits(Limits::default(), 10_000);
    Session::new(1).begin_transaction(shard, &build_increment(0));
    for _ in 0..3 {
        pass_time(shard, 10);
        shard.send_operation(build_read(&build_find(doc! {"title": "secret"})));
    }
    let operations = shard.list_operations();
    let states = Vec::from_iter(operations.iter().map(|operation| operation.state));
    use OperationState::{Idle, Running, WaitingForThread};
    assert_eq!(states, [Idle, Running, Running, WaitingForThread]);
    assert_eq!(operations[0].transaction.map(|transaction| transaction.number), Some(1));
    let find = &operations[1];
    assert_eq!([&find.database_name, &find.command_name, &find.collection_name], ["user_42", "find", "habits"]);
    assert_eq!((find.command_shape.as_str(), find.duration_us), (r#"{find: "habits", filter: {title: ?}}"#, 20_000));
    let request = ActivityRequest::ListOperations { user: Some(UserId(2)), includes_idle: true, max_count: 10 };
    assert!(matches!(shard.run_activity(request), ActivityResponse::Operations(operations) if operations.is_empty()));
}

#[test]
fn kill_a_write_without_effect_despite_resends() {
    let shard = &mut create_habits(Limits::default(), 10_000);
    let write = Session::new(1).build_write(&build_increment_all(), Default::default());
    let caller = shard.send_operation(write.clone());
    let id = shard.list_operations()[0].id;
    assert!(!kill_operation(shard, id, UserId(2)));
    assert!(kill_operation(shard, id, USER));
    for _ in 0..2 {
        shard.advance_time(Duration::from_secs(4));
        assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), Some(11601));
        shard.context.responses.clear();
        shard.resend_operation(caller, write.clone());
    }
    assert_eq!(read_count(shard, 0), 0);
    assert!(!kill_operation(shard, id, USER));
}

#[test]
fn abort_the_transaction_of_a_killed_operation() {
    for is_idle in [false, true] {
        let (shard, mut session) = (&mut create_habits(Limits::default(), 10_000), Session::new(1));
        session.begin_transaction(shard, &build_increment(0));
        let caller = (!is_idle).then(|| shard.send_operation(session.build_continue(&build_increment_all())));
        let [operation] = &shard.list_operations()[..] else { panic!("expected one operation") };
        assert!(kill_operation(shard, operation.id, USER));
        shard.run_until_idle();
        assert!(caller.is_none_or(|caller| get_error_code(&shard.get_response(caller).unwrap()) == Some(11601)));
        assert_eq!(session.commit_transaction(shard), Some(251));
        assert_eq!(read_count(shard, 0), 0);
    }
}

#[test]
fn trace_the_stages_of_a_slow_request_only() {
    let shard = &mut create_habits(Limits::default(), 10_000);
    let mut session = Session::new(1);
    let update = doc! {"update": "habits", "updates": [{"q": {"title": "swim"}, "u": {"$inc": {"count": 1}}}]};
    let write = session.build_write(&update, Default::default());
    let caller = shard.send_operation(write.clone());
    pass_time(shard, 200);
    assert_eq!(shard.context.long_running_notices, []);
    pass_time(shard, 100);
    shard.resend_operation(caller, write);
    assert_eq!(shard.context.long_running_notices, [caller; 2]);
    shard.run_next_job();
    pass_time(shard, 7);
    shard.apply_proposals();
    let (Response::TimedData(_, _, Some(trace)), _) = &shard.context.responses[&caller] else {
        panic!("expected a trace")
    };
    assert_eq!(
        (trace.plan_summary.as_deref(), trace.execution_us, trace.completion_us),
        (Some("COLLSCAN"), 300_000, 7000)
    );

    let caller = shard.send_operation(session.build_write(&build_increment(0), Default::default()));
    shard.run_until_idle();
    assert!(matches!(shard.context.responses[&caller], (Response::TimedData(_, _, None), _)));
}

#[test]
fn list_the_largest_consumers_of_each_resource() {
    let shard = &mut create_habits(Limits::default(), 10_000);
    // More databases than one page of the disk scan.
    for id in 100..400 {
        shard.select_database(id);
    }
    Session::new(1).run_write(shard, &build_insert([doc! {"text": "x".repeat(900_000)}]));
    shard.advance_time(Duration::from_secs(100));
    assert_eq!(list_largest(shard, Resource::Disk), ["user_399", "user_42"]);

    shard.database.0 = 100;
    Session::new(2).begin_transaction(shard, &build_insert([doc! {"text": "x".repeat(50_000)}]));
    shard.database.0 = 101;
    Session::new(3).begin_transaction(shard, &build_insert([doc! {}]));
    assert_eq!(list_largest(shard, Resource::Memory), ["user_100", "user_101"]);

    shard.database.0 = 42;
    shard.send_operation(build_read(&build_find(doc! {"title": "swim"})));
    pass_time(shard, 500);
    assert_eq!(list_largest(shard, Resource::Cpu)[0], "user_42");
    // The database is evicted in the meantime.
    shard.advance_time(Duration::from_secs(10));
    assert_eq!(list_largest(shard, Resource::Cpu)[0], "user_42");
}

#[test]
fn report_no_long_statement_that_only_waits_for_a_cpu() {
    let shard = &mut create_habits(Limits::default(), 10_000);
    let caller = shard.send_operation(build_read(&build_find(doc! {"title": "swim"})));
    shard.context.clock = Some(WorkClock { get_time: Instant::default, get_thread_cpu_time: Duration::default });
    pass_time(shard, 900);
    assert!(shard.get_response(caller).is_none() && shard.context.long_running_notices.is_empty());
}
