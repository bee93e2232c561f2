//! One test per anomaly, and repair.

use crate::session::*;
use bson::doc;
use hearthdb_protocol::data::DataResponse;
use hearthdb_protocol::limits::Limits;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeSet;

#[test]
fn reject_lost_update_and_name_the_document() {
    let shard = &mut create_habits(Limits::default(), 2);
    let mut sessions = [Session::new(1), Session::new(2)];
    for session in &mut sessions {
        session.begin_transaction(shard, &build_find(doc! {"_id": 1}));
        session.run_statement(shard, &build_update(1, doc! {"$set": {"count": 1}}));
    }
    // The first commit is still being replicated when the second is validated.
    let first = shard.send_operation(sessions[0].build_commit());
    assert!(shard.get_response(first).is_none());
    let second = shard.run_operation(sessions[1].build_commit());
    assert!(matches!(shard.get_response(first), Some(DataResponse::Committed)));
    let DataResponse::Aborted { code: 112, message } = second else { panic!("{second:?}") };
    assert!(message.contains("habits") && message.contains("_id=1"), "{message}");
}

#[test]
fn reject_write_skew() {
    let shard = &mut create_habits(Limits::default(), 2);
    let mut sessions = [Session::new(1), Session::new(2)];
    for (id, session) in (0..).zip(&mut sessions) {
        session.begin_transaction(shard, &build_find(doc! {"_id": id}));
        session.run_statement(shard, &build_increment(1 - id));
    }
    assert_eq!(sessions.map(|session| session.commit_transaction(shard)), [None, Some(112)]);
}

#[test]
fn reject_phantom() {
    let shard = &mut create_habits(Limits::default(), 2);
    let mut sessions = [Session::new(1), Session::new(2)];
    for (id, session) in (10..).zip(&mut sessions) {
        session.begin_transaction(shard, &build_find(doc! {"_id": {"$gte": 10}}));
        session.run_statement(shard, &build_insert([doc! {"_id": id}]));
    }
    assert_eq!(sessions.map(|session| session.commit_transaction(shard)), [None, Some(112)]);
}

#[test]
fn hide_uncommitted_and_later_writes() {
    let shard = &mut create_habits(Limits::default(), 2);
    let (mut reader, mut writer) = (Session::new(1), Session::new(2));
    writer.begin_transaction(shard, &build_increment(0));
    assert_eq!(read_count(shard, 0), 0);
    shard.send_operation(writer.build_commit());
    let before = decode_documents(&reader.begin_transaction(shard, &build_find(doc! {})));
    assert_eq!((before[0].get_i32("count").unwrap(), read_count(shard, 0)), (0, 1));
    assert_eq!(decode_documents(&reader.run_statement(shard, &build_find(doc! {}))), before);
}

#[test]
fn require_a_probe_for_responses_without_a_log_entry() {
    let shard = &mut create_habits(Limits::default(), 1);
    let mut session = Session::new(1);
    let operations = [
        build_read(&build_find(doc! {"_id": 9})),
        session.build_begin(&build_insert([doc! {"_id": 0}])),
        session.build_write(&doc! {"create": "habits"}, Default::default()),
    ];
    for operation in operations {
        if matches!(operation, hearthdb_protocol::data::DataOperation::Write { .. }) {
            // Only a full disk leaves a write without an outcome record.
            shard.context.pressure = hearthdb_protocol::service::WritePressure::DiskFull;
        }
        let caller = shard.send_operation(operation);
        assert!(shard.context.responses[&caller].1 && shard.context.unapplied.is_empty());
    }
}

#[test]
fn repair_increments_and_projected_reads() {
    for (enable_repair, expected_count) in [(true, 20), (false, 1)] {
        let shard = &mut create_habits(Limits { enable_repair, ..Limits::default() }, 1);
        let mut sessions: Vec<_> = (0..20).map(Session::new).collect();
        for session in &mut sessions {
            session
                .begin_transaction(shard, &doc! {"find": "habits", "filter": {"_id": 0}, "projection": {"title": 1}});
            session.run_statement(shard, &build_increment(0));
        }
        for session in &sessions {
            shard.send_operation(session.build_commit());
        }
        shard.run_until_idle();
        assert_eq!(read_count(shard, 0), expected_count);
    }
}

#[test]
fn repair_from_the_first_overwritten_read() {
    for contended_id in 0..3 {
        let shard = &mut create_habits(Limits::default(), 3);
        let mut session = Session::new(1);
        session.begin_transaction(shard, &build_insert([doc! {"_id": 3, "count": 0}]));
        for id in [0, 3, 1, 0, 3, 2, 1, 0] {
            session.run_statement(shard, &build_increment(id));
        }
        Session::new(2).run_write(shard, &build_update(contended_id, doc! {"$inc": {"count": 10}}));
        assert_eq!(session.commit_transaction(shard), None);
        let mut expected_counts = [3, 2, 1, 2];
        expected_counts[contended_id as usize] += 10;
        assert_eq!([0, 1, 2, 3].map(|id| read_count(shard, id)), expected_counts);
    }
}

#[test]
fn finish_an_expensive_write_despite_concurrent_commits() {
    let shard = &mut create_habits(Limits::default(), 3000);
    let update_all = doc! {"update": "habits", "updates": [{"q": {}, "u": {"$inc": {"count": 1}}, "multi": true}]};
    let expensive = shard.send_operation(Session::new(1).build_write(&update_all, Default::default()));
    let mut cheap_callers = Vec::new();
    for seed in 2..4 {
        cheap_callers
            .push(shard.send_operation(Session::new(seed).build_write(&build_increment(5), Default::default())));
        shard.apply_proposals();
        // The first cheap write overtakes the job; the second waits for its repetition.
        assert_eq!(shard.get_response(cheap_callers[cheap_callers.len() - 1]).is_some(), seed == 2);
        shard.run_next_job();
    }
    shard.run_until_idle();
    assert_eq!(decode_reply(&shard.get_response(expensive).unwrap()).get_i32("nModified").unwrap(), 3000);
    assert_eq!((read_count(shard, 5), read_count(shard, 6)), (3, 1));
}

#[test]
fn scan_own_writes_like_a_model() {
    let mut random = SmallRng::seed_from_u64(1);
    for _ in 0..20 {
        let shard = &mut create_habits(Limits::default(), 40);
        let mut model: BTreeSet<i32> = (0..40).collect();
        let mut session = Session::new(1);
        session.begin_transaction(shard, &build_find(doc! {"_id": 0}));
        for _ in 0..80 {
            let id = random.random_range(-10..50);
            let command = match model.remove(&id) || !model.insert(id) {
                true => doc! {"delete": "habits", "deletes": [{"q": {"_id": id}, "limit": 1}]},
                false => build_insert([doc! {"_id": id}]),
            };
            session.run_statement(shard, &command);
            let (start, limit, is_reverse) =
                (random.random_range(-10..50), random.random_range(1..30), random.random());
            let (filter, sort) = (doc! {"_id": {"$gte": start}}, doc! {"_id": if is_reverse { -1 } else { 1 }});
            let response =
                session.run_statement(shard, &doc! {"find": "habits", "filter": filter, "sort": sort, "limit": limit});
            let mut expected: Vec<_> = model.range(start..).copied().collect();
            if is_reverse {
                expected.reverse();
            }
            expected.truncate(limit as usize);
            let actual: Vec<_> =
                decode_documents(&response).iter().map(|habit| habit.get_i32("_id").unwrap()).collect();
            assert_eq!(actual, expected);
        }
    }
}

#[test]
fn repair_current_date_with_the_time_of_the_commit() {
    let shard = &mut create_habits(Limits::default(), 1);
    let update = build_update(0, doc! {"$inc": {"count": 1}, "$currentDate": {"updated_at": true}});
    let read_date = |shard: &mut crate::harness::TestShard| {
        let response = shard.run_operation(build_read(&build_find(doc! {})));
        *decode_documents(&response)[0].get_datetime("updated_at").unwrap()
    };
    let mut slow = Session::new(1);
    slow.begin_transaction(shard, &update);
    let upsert = doc! {"q": {"title": "swim"}, "u": {"$inc": {"count": 1}}, "upsert": true};
    slow.run_statement(shard, &doc! {"update": "habits", "updates": [upsert]});
    shard.advance_time(std::time::Duration::from_secs(1));
    Session::new(2).run_write(shard, &update);
    let concurrent_date = read_date(shard);
    assert_eq!(slow.commit_transaction(shard), None);
    assert!(read_date(shard) >= concurrent_date);
}

#[test]
fn generate_ascending_ids_within_one_millisecond() {
    let shard = &mut create_habits(Default::default(), 1);
    let mut session = Session::new(1);
    for rank in 0..20 {
        session.run_write(shard, &build_insert([doc! {"rank": rank}]));
    }
    let response = shard.run_operation(build_read(&build_find(doc! {"rank": {"$exists": true}})));
    let ranks = Vec::from_iter(decode_documents(&response).iter().map(|habit| habit.get_i32("rank").unwrap()));
    assert_eq!(ranks, Vec::from_iter(0..20));
}
