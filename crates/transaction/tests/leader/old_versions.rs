//! Every version that a snapshot retains counts toward `max_database_version_bytes`, and no other.

use crate::harness::TestShard;
use crate::session::*;
use bson::{Document, doc};
use hearthdb_protocol::data::DataOperation;
use hearthdb_protocol::limits::Limits;
use std::time::Duration;

fn create_shard() -> TestShard {
    create_habits(Limits { max_database_version_bytes: 4_000_000, ..Limits::default() }, 1)
}

fn build_upload(ids: std::ops::Range<i32>, text_bytes: usize) -> Document {
    build_insert(ids.map(|id| doc! {"_id": id, "count": 0, "text": "x".repeat(text_bytes)}))
}

fn open_snapshot(shard: &mut TestShard, seed: u64) -> Session {
    let mut session = Session::new(100 + seed);
    session.begin_transaction(shard, &build_find(doc! {"_id": -1}));
    shard.advance_time(Duration::from_millis(1));
    session
}

fn is_open(shard: &mut TestShard, session: &mut Session) -> bool {
    get_error_code(&session.run_statement(shard, &build_find(doc! {"_id": -1}))).is_none()
}

#[test]
fn count_each_version_of_one_key_while_a_snapshot_sees_it() {
    for keeps_snapshots_open in [false, true] {
        let (shard, mut writer) = (&mut create_shard(), Session::new(1));
        writer.run_write(shard, &build_upload(1..2, 200_000));
        let mut oldest = open_snapshot(shard, 0);
        for seed in 1..30 {
            let session = open_snapshot(shard, seed);
            writer.run_write(shard, &build_increment(1));
            if !keeps_snapshots_open {
                assert_eq!(session.commit_transaction(shard), None);
            }
        }
        assert_eq!(is_open(shard, &mut oldest), !keeps_snapshots_open);
    }
}

#[test]
fn count_removed_values_at_their_own_size() {
    let unset = doc! {"update": "habits", "updates": [{"q": {}, "u": {"$unset": {"text": 1}}, "multi": true}]};
    for removal in [build_delete(doc! {}), unset] {
        for (document_count, text_bytes) in [(30, 200_000), (6000, 1000)] {
            let (shard, mut writer) = (&mut create_shard(), Session::new(1));
            writer.run_write(shard, &build_upload(1..document_count, text_bytes));
            let mut session = open_snapshot(shard, 0);
            writer.run_write(shard, &removal);
            assert!(!is_open(shard, &mut session), "{removal} document_count={document_count}");
        }
    }
}

#[test]
fn count_no_document_that_exists_only_between_snapshots() {
    let (shard, mut writer) = (&mut create_shard(), Session::new(1));
    let mut session = open_snapshot(shard, 0);
    for id in 1..30 {
        writer.run_write(shard, &build_upload(id..id + 1, 200_000));
        writer.run_write(shard, &build_delete(doc! {"_id": id}));
    }
    assert!(is_open(shard, &mut session));
}

#[test]
fn keep_snapshot_and_conflicts_across_repeated_large_commits() {
    for (document_count, text_bytes) in [(1, 1_100_000), (5000, 10)] {
        let (shard, mut writer) = (&mut create_shard(), Session::new(1));
        writer.run_write(shard, &build_upload(1..document_count + 1, text_bytes));
        let mut session = open_snapshot(shard, 0);
        session.run_statement(shard, &build_find(doc! {"_id": 0}));
        session.run_statement(shard, &build_insert([doc! {"_id": -2}]));
        writer.run_write(shard, &build_increment_all());
        let entry = doc! {"q": {"_id": {"$gt": 0}}, "u": {"$inc": {"count": 1}}, "multi": true};
        for _ in 0..10 {
            writer.run_write(shard, &doc! {"update": "habits", "updates": [&entry]});
        }
        assert!(is_open(shard, &mut session), "document_count={document_count}");
        assert_eq!(session.commit_transaction(shard), Some(112));
    }
}

#[test]
fn free_many_snapshots_in_the_background() {
    let deferred = std::rc::Rc::new(std::cell::Cell::new(0));
    let counter = deferred.clone();
    hearthdb_base::set_drop_handler(move |_| counter.update(|count| count + 1));
    for (in_transaction, is_expired) in [(false, false), (false, true), (true, false), (true, true)] {
        let shard = &mut create_habits(Limits::default(), 2);
        let find = doc! {"find": "habits", "batchSize": 1};
        for index in 1..=1000 {
            let mut statement = build_statement(&find);
            statement.cursor_id = index;
            match in_transaction {
                true => Session::new(index as u64).begin_transaction(shard, &find),
                false => shard.run_operation(DataOperation::Read { statement, schema: Default::default() }),
            };
        }
        deferred.set(0);
        if is_expired {
            shard.advance_time(Duration::from_secs(700))
        } else {
            shard.replace_leader()
        }
        assert!(deferred.get() > 0, "in_transaction={in_transaction} is_expired={is_expired}");
    }
}

#[test]
fn keep_a_snapshot_that_follows_a_drop() {
    let shard = &mut create_shard();
    Session::new(1).run_write(shard, &build_upload(1..8000, 1000));
    shard.send_operation(Session::new(2).build_write(&doc! {"drop": "habits"}, Default::default()));
    while shard.context.unapplied.is_empty() {
        shard.run_jobs();
    }
    let later_proposals = shard.context.unapplied.split_off(1);
    shard.apply_proposals();
    shard.context.unapplied.splice(..0, later_proposals);
    let mut session = open_snapshot(shard, 0);
    assert!(is_open(shard, &mut session));
}
