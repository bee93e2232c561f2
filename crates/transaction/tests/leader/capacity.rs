//! Only documents and index entries count toward a database's size, and whatever was stored can be removed.

use crate::harness::TestShard;
use crate::session::*;
use bson::{Document, doc};
use hearthdb_protocol::limits::Limits;
use rand::{Rng, SeedableRng, rngs::SmallRng};

const MAX_DATABASE_BYTES: u64 = 100_000;

fn create_shard() -> TestShard {
    let mut shard = create_habits(Limits { max_database_bytes: MAX_DATABASE_BYTES, ..Limits::default() }, 1);
    let create_index = doc! {"createIndexes": "habits", "indexes": [{"key": {"rank": 1}}]};
    assert_eq!(get_error_code(&Session::new(100).run_write(&mut shard, &create_index)), None);
    shard
}

fn read_size(shard: &mut TestShard) -> u64 {
    decode_reply(&shard.run_operation(build_read(&doc! {"dbStats": 1}))).get_f64("totalSize").unwrap() as u64
}

fn run_command(shard: &mut TestShard, session: &mut Session, command: &Document, in_transaction: bool) -> Option<i32> {
    if !in_transaction {
        return get_error_code(&session.run_write(shard, command));
    }
    get_error_code(&session.begin_transaction(shard, command)).or_else(|| session.commit_transaction(shard))
}

#[test]
fn reject_exactly_the_writes_that_exceed_the_limit() {
    let (shard, mut random) = (&mut create_shard(), SmallRng::seed_from_u64(1));
    let mut rejected_count = 0;
    for seed in 0..1500 {
        let (id, text_bytes) = (random.random_range(1..60), random.random_range(0..5000));
        let command = match random.random_range(0..10) {
            0 => doc! {"delete": "habits", "deletes": [{"q": {"_id": id}, "limit": 1}]},
            _ => {
                let replacement = doc! {"rank": id, "text": "x".repeat(text_bytes)};
                doc! {"findAndModify": "habits", "query": {"_id": id}, "update": replacement, "upsert": true}
            }
        };
        let stored = decode_documents(&shard.run_operation(build_read(&build_find(doc! {"_id": id}))));
        let stored_text_bytes = stored.first().map(|document| document.get_str("text").unwrap().len() as u64);
        let size_bytes = read_size(shard);
        assert!(size_bytes <= MAX_DATABASE_BYTES, "seed={seed} size_bytes={size_bytes}");
        if let Some(code) = run_command(shard, &mut Session::new(seed), &command, random.random()) {
            // A new document also adds its other fields and its keys, which have less than 100 bytes.
            let new_size_bytes = stored_text_bytes.map_or(size_bytes + 100, |bytes| size_bytes - bytes);
            assert!(code == 14031 && new_size_bytes + text_bytes as u64 > MAX_DATABASE_BYTES, "seed={seed}");
            rejected_count += 1;
        }
        if seed % 100 == 0 {
            shard.replace_leader();
        }
    }
    assert!(rejected_count > 50, "rejected_count={rejected_count}");
}

#[test]
fn decide_a_first_write_of_nearly_the_limit_exactly() {
    for in_transaction in [false, true] {
        for (text_bytes, expected_code) in [(99_000, None), (100_000, Some(14031))] {
            let insert = build_insert([doc! {"text": "x".repeat(text_bytes)}]);
            assert_eq!(run_command(&mut create_shard(), &mut Session::new(1), &insert, in_transaction), expected_code);
        }
    }
}

#[test]
fn shrink_and_delete_a_document_whose_index_entries_exceed_the_write_limit() {
    let shard = &mut create_habits(Limits { max_transaction_write_bytes: 20_000, ..Limits::default() }, 1);
    let mut session = Session::new(1);
    let commands = [
        doc! {"createIndexes": "habits", "indexes": [{"key": {"title": 1, "days": 1}}]},
        build_insert((1..3).map(|id| doc! {"_id": id, "title": "t".repeat(500), "days": Vec::from_iter(0..500)})),
        build_update(1, doc! {"$unset": {"days": ""}}),
        doc! {"delete": "habits", "deletes": [{"q": {}, "limit": 0}]},
    ];
    for command in commands {
        assert_eq!(run_command(shard, &mut session, &command, false), None, "{command}");
    }
    assert_eq!(read_size(shard), 0);
}

#[test]
fn free_the_entries_of_an_index_build_that_exceeds_the_limit() {
    let limits =
        Limits { max_database_bytes: MAX_DATABASE_BYTES, max_transaction_write_bytes: 20_000, ..Limits::default() };
    let (shard, mut session) = (&mut create_habits(limits, 1), Session::new(1));
    for id in 1..=80 {
        assert_eq!(
            run_command(shard, &mut session, &build_insert([doc! {"_id": id, "text": "x".repeat(900)}]), false),
            None
        );
    }
    let create_index = doc! {"createIndexes": "habits", "indexes": [{"key": {"text": 1}}]};
    assert_eq!(run_command(shard, &mut session, &create_index, false), Some(14031));
    assert_eq!(run_command(shard, &mut session, &build_insert([doc! {"text": "x".repeat(15_000)}]), false), None);
}
