//! Adoption of schema versions.

use crate::harness::TestShard;
use crate::session::*;
use bson::{Document, doc};
use hearthdb_protocol::data::{DataOperation, DataResponse, SchemaHint};
use hearthdb_protocol::lifecycle::{DatabaseStatus, LifecycleOperation, LifecycleResponse};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::Response;
use std::time::Duration;

fn write_with_unique_title(shard: &mut TestShard, session: &mut Session, command: &Document) -> Option<i32> {
    run_with_unique_title(shard, |schema| session.build_write(command, schema))
}

fn run_with_unique_title(
    shard: &mut TestShard,
    mut build_operation: impl FnMut(SchemaHint) -> DataOperation,
) -> Option<i32> {
    let mut response = shard.run_operation(build_operation(SchemaHint { version: 1, ..SchemaHint::default() }));
    if matches!(response, DataResponse::SchemaRequired) {
        let collections = doc! {"habits": {"indexes": [{"key": {"title": 1}, "name": "by_title", "unique": true}]}};
        let schema =
            SchemaHint { version: 1, collections: Some(collections.to_vec().unwrap().into()), ..SchemaHint::default() };
        response = shard.run_operation(build_operation(schema));
    }
    get_error_code(&response)
}

fn describe_schema(shard: &mut TestShard) -> (u64, bool) {
    let status = read_status(shard);
    (status.schema_version, status.schema_error.is_some())
}

fn read_status(shard: &mut TestShard) -> DatabaseStatus {
    let caller = shard.send_lifecycle(LifecycleOperation::Describe { epoch: 1 });
    shard.run_until_idle();
    match &shard.context.responses[&caller].0 {
        Response::Lifecycle(LifecycleResponse::Described(status)) => status.clone(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn enforce_the_schema_on_the_first_write() {
    let shard = &mut TestShard::with_database(Limits::default());
    let insert = build_insert([doc! {"title": "run"}, doc! {"title": "run"}]);
    assert_eq!(write_with_unique_title(shard, &mut Session::new(1), &insert), Some(11000));
    assert_eq!(describe_schema(shard), (1, false));
}

#[test]
fn run_no_adoption_job_in_the_idle_class() {
    let shard = &mut create_habits(Limits::default(), 10_000);
    let collections = doc! {"habits": {"indexes": [{"key": {"title": 1}, "name": "by_title"}]}};
    let schema =
        SchemaHint { version: 1, collections: Some(collections.to_vec().unwrap().into()), ..SchemaHint::default() };
    let caller = shard.send_operation(Session::new(1).build_write(&build_increment(0), schema));
    shard.run_next_iteration();
    assert!(shard.get_response(caller).is_none());
    assert_eq!(Vec::from_iter(shard.context.jobs.iter().map(|(_, job)| job.can_wait_for_idle_cpu())), [false]);
    shard.run_until_idle();
    assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), None);
}

#[test]
fn adopt_a_violated_version_once_the_data_is_corrected() {
    let (shard, session) = (&mut create_habits(Limits::default(), 2), &mut Session::new(1));
    assert_eq!(write_with_unique_title(shard, session, &build_update(1, doc! {"$set": {"title": "swim"}})), None);
    assert_eq!(describe_schema(shard), (0, true));
    shard.advance_time(Duration::from_secs(6));
    assert_eq!(write_with_unique_title(shard, session, &build_increment(0)), None);
    assert_eq!(describe_schema(shard), (1, false));
}

#[test]
fn retry_a_violated_version_without_a_commit() {
    let shard = &mut TestShard::with_database(Limits { max_transaction_write_bytes: 20_000, ..Limits::default() });
    let session = &mut Session::new(1);
    // The build reaches the duplicate only after several steps.
    for first_id in (0..1000).step_by(100) {
        session
            .run_write(shard, &build_insert((first_id..first_id + 100).map(|id| doc! {"_id": id, "title": id % 999})));
    }
    let build_point_read =
        |schema| DataOperation::Read { statement: build_statement(&build_find(doc! {"_id": 1})), schema };
    let use_for_six_seconds = |shard: &mut TestShard| {
        for _ in 0..6 {
            assert_eq!(run_with_unique_title(shard, build_point_read), None);
            shard.advance_time(Duration::from_secs(1));
        }
    };
    use_for_six_seconds(shard);
    let applied_bytes = shard.context.applied_bytes;
    use_for_six_seconds(shard);
    assert_eq!((describe_schema(shard), shard.context.applied_bytes), ((0, true), applied_bytes));
    Session::new(2).run_write(shard, &build_delete(doc! {"_id": 0}));
    use_for_six_seconds(shard);
    assert_eq!(describe_schema(shard), (1, false));
}

fn create_duplicate_secrets() -> TestShard {
    let mut shard = TestShard::with_database(Limits::default());
    Session::new(1).run_write(&mut shard, &build_insert([1, 2].map(|id| doc! {"_id": id, "title": "secret"})));
    shard
}

fn attempt_adoption(shard: &mut TestShard) {
    let build_read = |schema| DataOperation::Read { statement: build_statement(&build_find(doc! {})), schema };
    assert_eq!(run_with_unique_title(shard, build_read), None);
}

/// Returns whether a live row, and whether `schema_error`, contains the duplicate value.
fn find_secret(shard: &mut TestShard) -> (bool, bool) {
    let error = read_status(shard).schema_error.unwrap();
    assert!(error.contains("by_title"), "{error}");
    (shard.has_stored_bytes(b"secret"), error.contains("secret"))
}

#[test]
fn erase_the_duplicate_value_of_a_stored_failure() {
    for (uses_compact, has_failover) in [(true, false), (true, true), (false, false), (false, true)] {
        let (shard, session) = (&mut create_duplicate_secrets(), &mut Session::new(2));
        attempt_adoption(shard);
        session.run_write(shard, &doc! {"delete": "habits", "deletes": [{"q": {}, "limit": 0}]});
        assert_eq!(find_secret(shard), (true, true));
        if has_failover {
            shard.replace_leader();
        }
        match uses_compact {
            true => assert_eq!(get_error_code(&session.run_write(shard, &doc! {"compact": "habits"})), None),
            false => shard.advance_time(Limits::default().purge_period / 2),
        }
        assert_eq!(find_secret(shard), (false, false), "uses_compact={uses_compact} has_failover={has_failover}");
    }
}

/// Deletes the duplicates and runs `compact` after `step_count` commits of an adoption. Returns whether that has failed.
fn erase_during_adoption(distinct_count: i32, step_count: usize) -> bool {
    let shard = &mut TestShard::with_database(Limits { max_transaction_write_bytes: 20_000, ..Limits::default() });
    let session = &mut Session::new(1);
    let build_hint = |version, collections: Document| SchemaHint {
        version,
        collections: Some(collections.to_vec().unwrap().into()),
        ..SchemaHint::default()
    };
    // If the build fails early in its second step, `compact` finishes before the failure is stored.
    let titles = (0..distinct_count).map(|id| id.to_string()).chain(["secret".to_owned(), "secret".to_owned()]);
    let insert = build_insert(titles.zip(0..).map(|(title, id)| doc! {"_id": id, "title": title}));
    shard.run_operation(session.build_write(&insert, build_hint(1, doc! {})));
    let collections = doc! {"habits": {"indexes": [{"key": {"title": 1}, "name": "by_title", "unique": true}]}};
    let statement = build_statement(&build_find(doc! {"_id": 0}));
    shard.send_operation(DataOperation::Read { statement, schema: build_hint(2, collections) });
    shard.run_jobs();
    for _ in 0..step_count {
        shard.apply_proposals();
        shard.run_jobs();
    }
    let commands =
        [doc! {"delete": "habits", "deletes": [{"q": {"title": "secret"}, "limit": 0}]}, doc! {"compact": "habits"}];
    for (command, seed) in commands.iter().zip(2..) {
        shard.send_operation(Session::new(seed).build_write(command, SchemaHint::default()));
        shard.run_jobs();
    }
    shard.run_until_idle();
    assert!(!shard.has_stored_bytes(b"secret"), "distinct_count={distinct_count} step_count={step_count}");
    read_status(shard).schema_error.is_some()
}

#[test]
fn erase_the_duplicate_value_after_each_step_of_an_adoption() {
    for distinct_count in 30..70 {
        let has_failed = [0, 1, 2, 3].map(|step_count| erase_during_adoption(distinct_count, step_count));
        assert!(has_failed[3], "distinct_count={distinct_count}");
    }
}

#[test]
fn report_a_remaining_duplicate_value_again_after_compact() {
    let shard = &mut create_duplicate_secrets();
    attempt_adoption(shard);
    Session::new(2).run_write(shard, &doc! {"compact": "habits"});
    assert_eq!(find_secret(shard), (true, false));
    shard.advance_time(Duration::from_secs(6));
    attempt_adoption(shard);
    assert_eq!(find_secret(shard), (true, true));
}
