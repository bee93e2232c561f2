//! Adoption of schema versions.

use crate::harness::TestShard;
use crate::session::*;
use bson::{Document, doc};
use hearthdb_protocol::data::{DataOperation, DataResponse, SchemaHint};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleResponse};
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
    let caller = shard.send_lifecycle(LifecycleOperation::Describe { epoch: 1 });
    shard.run_until_idle();
    match &shard.context.responses[&caller].0 {
        Response::Lifecycle(LifecycleResponse::Described(status)) => {
            (status.schema_version, status.schema_error.is_some())
        }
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
