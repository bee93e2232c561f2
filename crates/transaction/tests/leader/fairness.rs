//! Later writers cannot starve a retry, and a slow write delays only the commits that would conflict with it.

use crate::harness::TestShard;
use crate::session::*;
use bson::{Document, doc};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::service::{Caller, WritePressure};
use std::time::Duration;

fn send_write(shard: &mut TestShard, seed: u64, command: &Document) -> Caller {
    shard.send_operation(Session::new(seed).build_write(command, Default::default()))
}

/// Returns a session whose read-modify-write of habit 0 has failed once.
fn lose_conflict(shard: &mut TestShard) -> Session {
    let mut session = Session::new(1);
    session.begin_transaction(shard, &build_find(doc! {"_id": 0}));
    session.run_statement(shard, &build_increment(0));
    Session::new(2).run_write(shard, &build_increment(0));
    assert_eq!(session.commit_transaction(shard), Some(112));
    session
}

fn finish_retry(shard: &mut TestShard, mut session: Session, first_statement: Caller) -> Option<i32> {
    session.accept_response(shard.get_response(first_statement).expect("the retry has its slot"));
    session.run_statement(shard, &build_increment(0));
    session.commit_transaction(shard)
}

#[test]
fn delay_single_writes_during_a_retry() {
    for write in [build_increment(0), build_increment_all()] {
        let shard = &mut create_habits(Limits::default(), 5000);
        let mut session = lose_conflict(shard);
        let first_statement = shard.send_operation(session.build_begin(&build_find(doc! {"_id": 0})));
        shard.run_until_idle();
        send_write(shard, 3, &write);
        assert_eq!(finish_retry(shard, session, first_statement), None);
        assert_eq!(read_count(shard, 0), 3);
    }
}

#[test]
fn delay_later_commits_while_a_retry_waits_for_replication() {
    let shard = &mut create_habits(Limits::default(), 1);
    let (mut session, mut later) = (lose_conflict(shard), Session::new(4));
    later.begin_transaction(shard, &build_increment(0));
    send_write(shard, 3, &build_increment(0));
    let first_statement = shard.send_operation(session.build_begin(&build_find(doc! {"_id": 0})));
    shard.send_operation(later.build_commit());
    shard.run_jobs();
    assert_eq!(shard.context.unapplied.len(), 1);
    shard.run_until_idle();
    assert_eq!(finish_retry(shard, session, first_statement), None);
    assert_eq!(read_count(shard, 0), 4);
}

#[test]
fn grant_no_slot_during_a_repair_job_on_its_range() {
    let shard = &mut create_habits(Limits::default(), 10_000);
    let mut repaired = Session::new(3);
    repaired.begin_transaction(shard, &build_find(doc! {"title": "swim"}));
    repaired.run_statement(shard, &build_increment(0));
    let mut session = lose_conflict(shard);
    shard.send_operation(repaired.build_commit());
    assert_eq!(shard.context.jobs.len(), 1);
    let first_statement = shard.send_operation(session.build_begin(&build_find(doc! {"_id": 0})));
    shard.run_next_iteration();
    shard.run_until_idle();
    assert_eq!(finish_retry(shard, session, first_statement), None);
    assert_eq!(read_count(shard, 0), 3);
}

#[test]
fn delay_only_overlapping_commits_during_second_run_of_slow_write() {
    let shard = &mut create_habits(Limits::default(), 10_000);
    let insert_note = doc! {"insert": "notes", "documents": [{}]};
    Session::new(1).run_write(shard, &insert_note);
    let slow_write = send_write(shard, 2, &build_increment_all());
    send_write(shard, 3, &build_increment(0));
    shard.run_next_iteration();
    shard.apply_proposals();
    shard.context.now = shard.context.now + Duration::from_millis(500);
    shard.run_next_job();
    assert_eq!(shard.context.jobs.len(), 1);

    let callers = [send_write(shard, 4, &insert_note), send_write(shard, 5, &build_increment(0))];
    shard.run_next_iteration();
    shard.apply_proposals();
    assert_eq!(callers.map(|caller| shard.get_response(caller).is_some()), [true, false]);
    shard.run_next_job();
    assert!(shard.context.jobs.is_empty());
    shard.run_until_idle();
    assert_eq!(get_error_code(&shard.get_response(slow_write).unwrap()), None);
    assert_eq!(read_count(shard, 0), 3);
}

#[test]
fn repair_repeated_updates_of_a_large_document() {
    for (text_bytes, update_count) in [(270_000, 2), (100_000, 5)] {
        let (shard, mut session, mut other) =
            (&mut create_habits(Limits::default(), 2), Session::new(1), Session::new(2));
        other.run_write(shard, &build_update(0, doc! {"$set": {"text": "x".repeat(text_bytes)}}));
        session.begin_transaction(shard, &build_increment(1));
        for _ in 0..update_count {
            session.run_statement(shard, &build_increment(0));
        }
        other.run_write(shard, &build_increment(0));
        assert_eq!(session.commit_transaction(shard), None);
        assert_eq!([read_count(shard, 0), read_count(shard, 1)], [update_count + 1, 1]);
    }
}

#[test]
fn commit_a_write_to_several_contended_ranges_after_their_current_slots() {
    let shard = &mut create_habits(Limits::default(), 2);
    let mut sessions = [0, 1, 2, 3].map(|seed| (Session::new(seed), seed as i32 % 2));
    for (session, id) in &mut sessions {
        session.begin_transaction(shard, &build_find(doc! {"_id": *id}));
        session.run_statement(shard, &build_increment(*id));
    }
    Session::new(10).run_write(shard, &build_increment_all());
    let mut retries = sessions.map(|(mut session, id)| {
        assert_eq!(session.commit_transaction(shard), Some(112));
        (session.build_begin(&build_find(doc! {"_id": id})), session, id)
    });
    let callers = retries.each_ref().map(|(begin, ..)| shard.send_operation(begin.clone()));
    shard.run_until_idle();
    let write = send_write(shard, 11, &build_increment_all());
    for (index, (_, session, id)) in retries.iter_mut().enumerate() {
        assert_eq!(shard.get_response(write).is_some(), index >= 2, "index={index}");
        session.accept_response(shard.get_response(callers[index]).unwrap());
        session.run_statement(shard, &build_increment(*id));
        assert_eq!(session.commit_transaction(shard), None);
    }
}

#[test]
fn repeat_one_slow_write_at_a_time() {
    let shard = &mut create_habits(Limits::default(), 10_000);
    let scan = build_delete(doc! {"title": "swim"});
    let callers = Vec::from_iter((0..2).map(|seed| send_write(shard, seed, &scan)));
    send_write(shard, 10, &build_increment(0));
    while shard.run_next_iteration() {}
    shard.apply_proposals();
    shard.context.now = shard.context.now + Duration::from_millis(500);
    (0..2).for_each(|_| shard.run_next_job());
    while shard.run_next_iteration() {}
    assert_eq!(shard.context.jobs.len(), 1);
    shard.run_until_idle();
    assert!(callers.into_iter().all(|caller| get_error_code(&shard.get_response(caller).unwrap()).is_none()));
}

#[test]
fn protect_all_read_documents_after_conflicts_on_several() {
    let (shard, mut session) = (&mut create_habits(Limits::default(), 100), Session::new(1));
    let find = build_find(doc! {"_id": {"$in": Vec::from_iter(1..100)}});
    let errors = [1, 2, 3, 4].map(|attempt| {
        session.begin_transaction(shard, &find);
        send_write(shard, 10 + attempt as u64, &build_increment(20 * attempt));
        session.run_statement(shard, &build_increment(0));
        session.commit_transaction(shard)
    });
    assert_eq!(errors, [Some(112), Some(112), Some(112), None]);
}

#[test]
fn finish_the_second_run_of_a_slow_write_ahead_of_retries() {
    let shard = &mut create_habits(Limits::default(), 10_000);
    let mut session = lose_conflict(shard);
    send_write(shard, 3, &build_increment_all());
    send_write(shard, 4, &build_increment(0));
    shard.run_next_iteration();
    shard.apply_proposals();
    shard.context.now = shard.context.now + Duration::from_millis(200);
    shard.run_next_job();
    shard.send_operation(session.build_begin(&build_find(doc! {"_id": 0})));
    while shard.run_next_iteration() {}
    shard.run_jobs();
    assert!(!shard.context.unapplied.is_empty());
}

#[test]
fn delay_no_write_between_the_scattered_reads_of_a_retry() {
    let (shard, mut session) = (&mut create_habits(Limits::default(), 100), Session::new(1));
    let find = build_find(doc! {"_id": {"$in": [20, 40, 60, 80]}});
    for attempt in 1..=3 {
        session.begin_transaction(shard, &find);
        send_write(shard, 10 + attempt as u64, &build_increment(20 * attempt));
        session.run_statement(shard, &build_increment(0));
        assert_eq!(session.commit_transaction(shard), Some(112));
    }
    session.begin_transaction(shard, &find);
    let callers = [50, 80].map(|id| send_write(shard, id as u64, &build_increment(id)));
    shard.run_until_idle();
    assert_eq!(callers.map(|caller| shard.get_response(caller).is_some()), [true, false]);
}

#[test]
fn propose_one_commit_per_database_while_memory_is_low() {
    for (pressure, expected_count) in [(WritePressure::Elevated, 11), (WritePressure::LowMemory, 2)] {
        let shard = &mut create_habits(Limits::default(), 1);
        let journal = shard.database;
        shard.select_database(43);
        let bystander = std::mem::replace(&mut shard.database, journal);
        shard.context.pressure = pressure;
        let mut callers = Vec::from_iter((1..=10).map(|seed| send_write(shard, seed, &build_increment(0))));
        shard.database = bystander;
        callers.push(send_write(shard, 11, &build_insert([doc! {}])));
        shard.run_until_idle();
        let count_responses =
            |shard: &TestShard| callers.iter().filter_map(|caller| shard.get_response(*caller)).count();
        assert_eq!(count_responses(shard), expected_count, "pressure={pressure:?}");
        assert!(shard.get_response(callers[10]).is_some());
        // The waiting commits progress although the pressure lasts.
        shard.advance_time(Duration::from_millis(100));
        assert_eq!(count_responses(shard), 11);
        shard.database = journal;
        assert_eq!(read_count(shard, 0), 10);
    }
}

#[test]
fn delay_a_commit_by_the_size_of_its_predecessor_while_memory_is_low() {
    for (size_bytes, is_delayed) in [(2_000, false), (60_000, true)] {
        let shard = &mut create_habits(Limits::default(), 1);
        // The open transaction keeps the database from being replaced by its summary.
        Session::new(3).begin_transaction(shard, &build_find(doc! {"_id": 0}));
        Session::new(1).run_write(shard, &build_insert([doc! {"text": "a".repeat(size_bytes)}]));
        shard.context.pressure = WritePressure::LowMemory;
        let caller = send_write(shard, 2, &build_increment(0));
        shard.run_until_idle();
        shard.advance_time(Duration::from_millis(30));
        assert_eq!(shard.get_response(caller).is_none(), is_delayed, "size_bytes={size_bytes}");
        shard.advance_time(Duration::from_millis(200));
        assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), None);
    }
}
