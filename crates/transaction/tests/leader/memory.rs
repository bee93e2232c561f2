//! The store's totals for cursors, statements and replies: the largest consumer gives way, and no other database.

use crate::harness::TestShard;
use crate::session::*;
use bson::{Document, doc};
use hearthdb_protocol::activity::{ActivityRequest, ActivityResponse, OperationState, Resource};
use hearthdb_protocol::data::{DataOperation, DataResponse};
use hearthdb_protocol::limits::Limits;
use std::time::Duration;

fn build_large_insert(document_count: i32, text_bytes: usize) -> Document {
    build_insert((0..document_count).map(|id| doc! {"_id": id, "rank": -id, "text": "x".repeat(text_bytes)}))
}

fn get_total_memory_bytes(shard: &mut TestShard) -> u64 {
    match shard.run_activity(ActivityRequest::ListUsage { resource: Resource::Memory, max_count: 100 }) {
        ActivityResponse::Usage(databases) => databases.iter().map(|usage| usage.amount).sum(),
        other => panic!("expected usage: {other:?}"),
    }
}

#[test]
fn end_and_reject_only_the_cursors_of_the_largest_database() {
    let shard = &mut TestShard::with_database(Limits { max_worker_transaction_bytes: 10 << 20, ..Limits::default() });
    Session::new(1).run_write(shard, &build_large_insert(200, 10_000));
    // This transaction is older than every cursor, and larger than the mean of the active databases.
    let mut old_session = Session::new(2);
    shard.select_database(43);
    old_session.begin_transaction(shard, &build_large_insert(1, 900_000));
    let mut outcomes = Vec::new();
    for round in 1..=100 {
        shard.database.0 = 42;
        let mut statement = build_statement(&doc! {"find": "habits", "sort": {"rank": 1}, "batchSize": 1});
        statement.cursor_id = round;
        let response = shard.run_operation(DataOperation::Read { statement, schema: Default::default() });
        outcomes.push(matches!(response, DataResponse::Executed { cursor: Some(_), .. }));
        assert!(get_total_memory_bytes(shard) < 16 << 20);

        shard.select_database(100 + round as u64 % 20);
        let mut session = Session::new(100 + round as u64);
        assert_eq!(get_error_code(&session.begin_transaction(shard, &build_insert([doc! {}]))), None);
        assert_eq!(session.commit_transaction(shard), None);
        shard.advance_time(Duration::from_millis(30));
    }
    assert!(outcomes.contains(&false) && outcomes[50..].contains(&true), "outcomes={outcomes:?}");
    shard.database.0 = 43;
    assert_eq!(old_session.commit_transaction(shard), None);
}

#[test]
fn queue_large_statements_for_memory_but_not_small_ones() {
    let shard = &mut create_habits(Limits::default(), 5000);
    shard.set_memory_budget(Limits::default(), 128 << 20);
    for id in 43..47 {
        shard.select_database(id);
        Session::new(1).run_write(shard, &build_insert([doc! {}]));
    }
    // Its writes hold the memory of their size class until they are proposed, which needs `apply_proposals`.
    let random_text = (0..1_000_000u64).map(|index| format!("{:x}", index.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 40));
    let insert = build_insert([doc! {"text": random_text.collect::<String>()}]);
    let mut callers = vec![shard.send_operation(Session::new(2).build_write(&insert, Default::default()))];
    shard.run_jobs();
    let pipeline = [doc! {"$project": {"count": {"$size": {"$reverseArray": {"$range": [0, 400_000]}}}}}];
    for id in 43..46 {
        shard.database.0 = id;
        callers
            .push(shard.send_operation(build_read(
                &doc! {"aggregate": "habits", "pipeline": pipeline.to_vec(), "cursor": {}},
            )));
    }
    shard.database.0 = 42;
    let small_read = shard.send_operation(build_read(&doc! {"find": "habits", "sort": {"title": 1}, "limit": 5}));
    shard.run_jobs();
    assert_eq!(decode_documents(&shard.get_response(small_read).unwrap()).len(), 5);
    let states = Vec::from_iter(shard.list_operations().iter().map(|operation| operation.state));
    assert_eq!(states[1..], [OperationState::WaitingForMemory; 3]);

    shard.advance_time(Duration::from_millis(50));
    for caller in callers {
        assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), None);
    }
    assert_eq!(get_total_memory_bytes(shard), 0);
}

#[test]
fn produce_large_replies_no_faster_than_they_are_sent() {
    let shard = &mut TestShard::with_database(Limits::default());
    Session::new(1).run_write(shard, &build_large_insert(1, 3 << 20));
    shard.context.responses.clear();
    let mut callers = Vec::from_iter((0..40).map(|_| shard.send_operation(build_read(&build_find(doc! {"_id": 0})))));
    shard.select_database(43);
    while !callers.is_empty() {
        shard.advance_time(Duration::from_millis(5));
        assert_eq!(decode_documents(&shard.run_operation(build_read(&build_find(doc! {})))), []);
        // Dropping a response stands for writing it to the socket.
        let waiting_count = callers.len();
        callers.retain(|caller| shard.context.responses.remove(caller).is_none());
        // 6 replies exceed the backlog of 16 MiB, and up to 10 jobs have started by then.
        assert!((1..=16).contains(&(waiting_count - callers.len())), "reply count: {}", waiting_count - callers.len());
    }
}

#[test]
fn prune_a_long_history_and_keep_what_an_open_transaction_needs() {
    let shard = &mut create_habits(Limits::default(), 8000);
    let (mut old_reader, mut writer, mut session) = (Session::new(1), Session::new(2), Session::new(3));
    old_reader.begin_transaction(shard, &build_find(doc! {"_id": 0}));
    for start in (0..8000).step_by(1000) {
        let filter = doc! {"_id": {"$gte": start, "$lt": start + 1000}};
        let update = doc! {"q": filter, "u": {"$inc": {"count": 1}}, "multi": true};
        writer.run_write(shard, &doc! {"update": "habits", "updates": [update]});
    }
    session.begin_transaction(shard, &build_find(doc! {"_id": 7000}));
    session.run_statement(shard, &build_increment(0));
    writer.run_write(shard, &build_increment(7000));
    assert!(get_total_memory_bytes(shard) > 1_000_000);
    shard.run_operation(old_reader.build_recover());
    shard.advance_time(Duration::from_millis(1100));
    assert!(get_total_memory_bytes(shard) < 10_000);
    assert_eq!(session.commit_transaction(shard), Some(112));
}
