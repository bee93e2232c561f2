//! Scans of a transaction across the rows that it has deleted.

use crate::harness::SCANNED_ROW_COUNTS;
use crate::session::*;
use bson::{Document, doc};
use hearthdb_protocol::limits::Limits;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeSet;

const HABIT_COUNT: i32 = 30_000;

#[test]
fn pass_deleted_rows_once_and_not_on_the_worker_thread() {
    let (shard, mut session) = (&mut create_habits(Limits::default(), HABIT_COUNT), Session::new(1));
    session.begin_transaction(shard, &build_delete(doc! {}));
    SCANNED_ROW_COUNTS.take();
    for rank in 0..50 {
        let update = doc! {"q": {"rank": rank}, "u": {"$set": {"_id": rank * 500}}, "upsert": true};
        let response = session.run_statement(shard, &doc! {"update": "habits", "updates": [update]});
        assert_eq!(decode_reply(&response).get_array("upserted").unwrap().len(), 1);
    }
    let (worker_row_count, job_row_count) = SCANNED_ROW_COUNTS.take();
    assert!(worker_row_count < HABIT_COUNT as usize / 4, "worker_row_count={worker_row_count}");
    assert!(job_row_count < 2 * HABIT_COUNT as usize, "job_row_count={job_row_count}");
    assert_eq!(session.commit_transaction(shard), None);
    assert_eq!(decode_documents(&shard.run_operation(build_read(&build_find(doc! {})))).len(), 50);
}

#[test]
fn consume_a_queue_in_linear_time() {
    for direction in [1, -1] {
        let (shard, mut session) = (&mut create_habits(Limits::default(), 1000), Session::new(1));
        let remove_first = doc! {"findAndModify": "habits", "sort": {"_id": direction}, "remove": true};
        session.begin_transaction(shard, &remove_first);
        SCANNED_ROW_COUNTS.take();
        for index in 1..1000 {
            let reply = decode_reply(&session.run_statement(shard, &remove_first));
            let id = reply.get_document("value").unwrap().get_i32("_id").unwrap();
            assert_eq!(id, if direction == 1 { index } else { 999 - index });
        }
        let (worker_row_count, job_row_count) = SCANNED_ROW_COUNTS.take();
        assert!(worker_row_count + job_row_count < 50 * 1000, "row counts: {worker_row_count}, {job_row_count}");
    }
}

/// The larger statements are interrupted on the worker's thread, which rolls their writes back.
#[test]
fn agree_with_a_model_after_random_deletions_and_insertions() {
    for seed in 0..8 {
        let (shard, mut session) = (&mut create_habits(Limits::default(), 3000), Session::new(1));
        let (mut model, random) = (BTreeSet::from_iter(1..3000), &mut SmallRng::seed_from_u64(seed));
        session.begin_transaction(shard, &build_delete(doc! {"_id": 0}));
        for _ in 0..150 {
            let start = random.random_range(0..3000);
            let end = start + random.random_range(1..=[3, 40, 2000][start as usize % 3]);
            let filter = doc! {"_id": {"$gte": start, "$lt": end}};
            match random.random_range(0..4) {
                0 => {
                    // The second deletion scans across the first one's, before the statement is interrupted.
                    let deletes = [doc! {"q": &filter, "limit": 0}, doc! {"q": {"absent": 1}, "limit": 0}];
                    let response =
                        session.run_statement(shard, &doc! {"delete": "habits", "deletes": deletes.to_vec()});
                    let expected_count = model.extract_if(start..end, |_| true).count();
                    assert_eq!(decode_reply(&response).get_i32("n").unwrap() as usize, expected_count, "seed={seed}");
                }
                1 => {
                    let ids = (start..end).step_by(random.random_range(1..50)).filter(|id| model.insert(*id));
                    let documents: Vec<Document> = ids.map(|id| doc! {"_id": id}).collect();
                    if !documents.is_empty() {
                        assert_eq!(get_error_code(&session.run_statement(shard, &build_insert(documents))), None);
                    }
                }
                kind => {
                    let (direction, limit) = (if kind == 2 { 1 } else { -1 }, random.random_range(1..100));
                    let find = doc! {"find": "habits", "filter": filter, "sort": {"_id": direction}, "limit": limit};
                    let documents = decode_documents(&session.run_statement(shard, &find));
                    let mut expected = Vec::from_iter(model.range(start..end).copied());
                    expected.sort_by_key(|id| id * direction);
                    expected.truncate(limit as usize);
                    let actual = Vec::from_iter(documents.iter().map(|document| document.get_i32("_id").unwrap()));
                    assert_eq!(actual, expected, "seed={seed}");
                }
            }
        }
        assert_eq!(session.commit_transaction(shard), None);
        let count =
            decode_reply(&shard.run_operation(build_read(&doc! {"count": "habits", "query": {"absent": null}})));
        assert_eq!(count.get_i32("n").unwrap() as usize, model.len(), "seed={seed}");
    }
}
