//! A step of background work conflicts with a transaction only if it passes a row that the transaction writes.

use crate::harness::TestShard;
use crate::session::*;
use bson::{Document, doc};
use hearthdb_protocol::limits::Limits;

const HABIT_COUNT: i32 = 100_000;

fn create_shard() -> TestShard {
    let mut shard = create_habits(Limits { enable_repair: false, ..Limits::default() }, HABIT_COUNT);
    Session::new(1).run_write(&mut shard, &build_note_insert());
    shard
}

fn build_note_insert() -> Document {
    doc! {"insert": "notes", "documents": [{}]}
}

fn count_documents(shard: &mut TestShard, command: Document) -> i32 {
    decode_reply(&shard.run_operation(build_read(&command))).get_i32("n").unwrap()
}

fn run_until(shard: &mut TestShard, is_finished: impl Fn(&TestShard) -> bool) {
    for _ in 0..10_000 {
        shard.apply_proposals();
        if is_finished(shard) {
            return;
        }
        if !shard.run_next_iteration() && !shard.context.jobs.is_empty() {
            shard.run_next_job();
        }
    }
    panic!("the condition was not reached");
}

fn run_some_steps(shard: &mut TestShard) {
    let initial_bytes = shard.context.applied_bytes;
    run_until(shard, |shard| shard.context.applied_bytes > initial_bytes + 200_000);
}

/// Runs `command` in a transaction that spans steps of the work that `background_command` starts.
fn commit_beside_steps(shard: &mut TestShard, background_command: &Document, command: &Document) -> Option<i32> {
    shard.send_operation(Session::new(2).build_write(background_command, Default::default()));
    run_some_steps(shard);
    let mut session = Session::new(3);
    let caller = shard.send_operation(session.build_begin(command));
    run_until(shard, |shard| shard.get_response(caller).is_some());
    session.accept_response(shard.get_response(caller).unwrap());
    run_some_steps(shard);
    session.commit_transaction(shard)
}

#[test]
fn commit_beside_the_deletion_of_a_dropped_collection() {
    for (command, expected_error) in [(build_note_insert(), None), (doc! {"create": "other"}, Some(112))] {
        assert_eq!(
            commit_beside_steps(&mut create_shard(), &doc! {"drop": "habits"}, &command),
            expected_error,
            "{command}"
        );
    }
}

#[test]
fn conflict_with_an_index_build_only_on_documents_that_it_has_passed() {
    let spread_ids = (0..HABIT_COUNT).step_by(1000).map(|id| doc! {"_id": f64::from(id) + 0.5});
    for (command, expected_error) in [
        (build_note_insert(), None),
        (build_insert([doc! {"_id": -1}, doc! {"_id": HABIT_COUNT}]), None),
        (build_insert(spread_ids), Some(112)),
    ] {
        let (shard, create_index) =
            (&mut create_shard(), doc! {"createIndexes": "habits", "indexes": [{"key": {"title": 1}}]});
        assert_eq!(commit_beside_steps(shard, &create_index, &command), expected_error, "{command}");
        let counts = ["title_1", "_id_"].map(|hint| count_documents(shard, doc! {"count": "habits", "hint": hint}));
        assert_eq!(counts[0], counts[1]);
    }
}

#[test]
fn conflict_with_new_indexes_after_listing_them() {
    let (shard, mut session) = (&mut create_shard(), Session::new(3));
    session.begin_transaction(shard, &doc! {"listIndexes": "habits"});
    session.run_statement(shard, &build_note_insert());
    Session::new(2).run_write(shard, &doc! {"createIndexes": "habits", "indexes": [{"key": {"title": 1}}]});
    assert_eq!(session.commit_transaction(shard), Some(112));
}

#[test]
fn conflict_with_a_new_index_only_after_writing_its_collection_or_reporting_indexes() {
    let aggregate = |stage| doc! {"aggregate": "habits", "pipeline": [stage], "cursor": {}};
    for (command, expected_error) in [
        (build_note_insert(), None),
        (build_find(doc! {"title": "swim"}), None),
        (aggregate(doc! {"$limit": 1}), None),
        (build_insert([doc! {"_id": -1}]), Some(112)),
        (doc! {"delete": "habits", "deletes": [{"q": {"_id": 0}, "limit": 1}]}, Some(112)),
        (doc! {"aggregate": "habits", "pipeline": [], "explain": true}, Some(112)),
        (doc! {"createIndexes": "habits", "indexes": [{"key": {"_id": 1}}]}, Some(112)),
    ] {
        let shard = &mut create_habits(Limits { enable_repair: false, ..Limits::default() }, 10);
        Session::new(1).run_write(shard, &build_note_insert());
        let mut session = Session::new(3);
        session.begin_transaction(shard, &command);
        session.run_statement(shard, &build_note_insert());
        Session::new(2).run_write(shard, &doc! {"createIndexes": "habits", "indexes": [{"key": {"title": 1}}]});
        assert_eq!(session.commit_transaction(shard), expected_error, "{command}");
    }
}

#[test]
fn count_the_written_rows_that_the_statistics_have_passed_unless_the_transaction_is_large() {
    let large_document = doc! {"_id": -1, "body": "x".repeat(300_000)};
    for (document, expected_error, added_count) in [(doc! {"_id": -1}, None, 1), (large_document, Some(112), 0)] {
        let (shard, mut session) = (&mut create_shard(), Session::new(3));
        session.begin_transaction(shard, &build_insert([document]));
        assert_eq!(count_documents(shard, doc! {"count": "habits"}), HABIT_COUNT);
        assert_eq!(session.commit_transaction(shard), expected_error);
        assert_eq!(count_documents(shard, doc! {"count": "habits"}), HABIT_COUNT + added_count);
    }
}

#[test]
fn count_each_written_row_once_if_a_transaction_spans_only_some_steps_of_the_statistics() {
    let shard = &mut create_shard();
    // About one step per 10 documents.
    for id in (0..HABIT_COUNT).step_by(1000) {
        let large_document = doc! {"_id": f64::from(id) + 0.25, "body": "x".repeat(200_000)};
        Session::new(1000 + id as u64).run_write(shard, &build_insert([large_document]));
    }
    let run_one_step = |shard: &mut TestShard| {
        let initial_bytes = shard.context.applied_bytes;
        run_until(shard, |shard| shard.context.applied_bytes > initial_bytes);
    };
    shard.send_operation(build_read(&doc! {"count": "habits"}));
    run_one_step(shard);
    let spread_ids = (0..HABIT_COUNT).step_by(1000).map(|id| doc! {"_id": f64::from(id) + 0.5});
    let mut session = Session::new(3);
    let caller = shard.send_operation(session.build_begin(&build_insert(spread_ids)));
    run_until(shard, |shard| shard.get_response(caller).is_some());
    session.accept_response(shard.get_response(caller).unwrap());
    run_one_step(shard);
    assert_eq!(session.commit_transaction(shard), None);
    assert_eq!(count_documents(shard, doc! {"count": "habits"}), HABIT_COUNT + 200);
}
