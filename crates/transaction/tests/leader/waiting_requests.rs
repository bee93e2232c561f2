//! Waiting commands are bounded by size, and a burst of `killOp` shares one pass over the operations.

use crate::session::*;
use bson::doc;
use hearthdb_protocol::activity::{ActivityRequest, ActivityResponse};
use hearthdb_protocol::data::DataResponse;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::{Request, Response};
use std::time::Duration;

fn build_large_find() -> bson::Document {
    build_find(doc! {"title": "x".repeat(10_000_000)})
}

#[test]
fn reject_large_commands_beyond_the_totals_of_database_and_store() {
    let shard = &mut create_habits(Limits::default(), 1);
    let (large_read, mut session) = (build_read(&build_large_find()), Session::new(1));
    session.begin_transaction(shard, &build_find(doc! {}));
    let accepted_counts = [42, 43, 44].map(|database| {
        shard.select_database(database);
        let callers = Vec::from_iter((0..20).map(|_| shard.send_operation(large_read.clone())));
        callers
            .into_iter()
            .filter(|caller| !matches!(shard.get_response(*caller), Some(DataResponse::Overloaded)))
            .count()
    });
    assert_eq!(accepted_counts, [14, 13, 1]);

    shard.database.0 = 42;
    let small_read = shard.send_operation(build_read(&build_find(doc! {})));
    assert_eq!(get_error_code(&session.run_statement(shard, &build_large_find())), Some(251));
    assert_eq!(decode_documents(&shard.get_response(small_read).unwrap()).len(), 1);
    assert_eq!(session.commit_transaction(shard), Some(251));
    assert_eq!(get_error_code(&shard.run_operation(large_read)), None);
}

#[test]
fn batch_kill_requests_beside_many_transactions() {
    let shard = &mut create_habits(Limits::default(), 1);
    for seed in 0..2000 {
        Session::new(seed).begin_transaction(shard, &build_find(doc! {}));
    }
    let operations = shard.list_operations();
    let callers = [0, operations[0].id, 1, operations[1].id]
        .map(|id| shard.send_request(Request::Activity(ActivityRequest::KillOperation { id, user: None })));
    assert_eq!(callers.map(|caller| shard.context.responses.contains_key(&caller)), [true, false, false, false]);
    shard.advance_time(Duration::from_millis(10));
    let is_killed =
        |caller| matches!(shard.context.responses[&caller].0, Response::Activity(ActivityResponse::Killed(true)));
    assert_eq!(callers.map(is_killed), [false, true, false, true]);
    assert_eq!(shard.list_operations()[0].id, operations[2].id);
}
