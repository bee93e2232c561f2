//! Commits, expiry and snapshots of a database while its statements occupy query threads.

use crate::harness::TestShard;
use crate::session::*;
use bson::{DateTime, Document, doc};
use hearthdb_base::{Job, JobId};
use hearthdb_protocol::data::DataOperation;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::service::Caller;
use hearthdb_protocol::worker::Environment;
use std::time::Duration;

fn build_scan() -> Document {
    build_find(doc! {"count": -1})
}

/// Returns the job of `operation`, which counts as running until it is passed to `finish_jobs`.
fn start_long_statement(shard: &mut TestShard, operation: DataOperation) -> (Caller, (JobId, Job)) {
    shard.advance_time(Duration::from_millis(10));
    let caller = shard.send_operation(operation);
    (caller, shard.context.jobs.pop_front().expect("the statement has started a job"))
}

fn finish_jobs(shard: &mut TestShard, jobs: impl IntoIterator<Item = (JobId, Job)>) {
    shard.context.jobs.extend(jobs);
    shard.run_until_idle();
}

fn occupy_query_threads(shard: &mut TestShard) -> [(JobId, Job); 2] {
    [(); 2].map(|()| start_long_statement(shard, build_read(&build_scan())).1)
}

#[test]
fn encode_large_commits_on_one_extra_thread_beside_long_reads() {
    let shard = &mut create_habits(Limits::default(), 10_000);
    let commits = [1, 2].map(|seed| {
        let mut session = Session::new(seed);
        session.begin_transaction(shard, &build_insert([doc! {"text": "x".repeat(1_200_000)}]));
        session.build_commit()
    });
    let [first_job, _second_job] = occupy_query_threads(shard);
    let queued_read = shard.send_operation(build_read(&build_scan()));
    shard.advance_time(Duration::from_millis(10));
    let callers = commits.map(|commit| shard.send_operation(commit));
    let list_job_flags =
        |shard: &TestShard| Vec::from_iter(shard.context.jobs.iter().map(|(_, job)| job.blocks_commits));
    assert_eq!(list_job_flags(shard), [true]);

    // The extra thread does not count toward the threads of statements, so the queued read starts.
    shard.context.jobs.push_front(first_job);
    shard.run_next_job();
    assert_eq!(list_job_flags(shard), [true, false]);
    let _third_job = shard.context.jobs.pop_back();
    shard.advance_time(Duration::from_millis(500));
    assert_eq!(callers.map(|caller| get_error_code(&shard.get_response(caller).unwrap())), [None, None]);
    assert!(shard.get_response(queued_read).is_none());
}

#[test]
fn delete_expired_documents_beside_long_reads() {
    let (shard, mut writer) = (&mut create_habits(Limits::default(), 10_000), Session::new(1));
    let index = doc! {"key": {"until": 1}, "expireAfterSeconds": 0};
    writer.run_write(shard, &doc! {"createIndexes": "tokens", "indexes": [index]});
    let until = DateTime::from_millis(shard.context.get_unix_time_ms() + 500);
    let tokens = Vec::from_iter((0..2000).map(|id| doc! {"_id": id, "until": until}));
    assert_eq!(get_error_code(&writer.run_write(shard, &doc! {"insert": "tokens", "documents": tokens})), None);
    let _jobs = occupy_query_threads(shard);
    shard.advance_time(Duration::from_secs(3));
    let caller = shard.send_operation(build_read(&doc! {"find": "tokens", "filter": {"_id": 1999}}));
    shard.advance_time(Duration::from_secs(2));
    assert_eq!(decode_documents(&shard.get_response(caller).unwrap()), []);
}

fn create_limited_shard() -> TestShard {
    create_habits(Limits { max_database_version_bytes: 4_000_000, ..Limits::default() }, 10_000)
}

fn insert_megabytes(shard: &mut TestShard, writer: &mut Session, megabyte_count: usize) {
    for _ in 0..5 * megabyte_count {
        let response = writer.run_write(shard, &build_insert([doc! {"text": "x".repeat(200_000)}]));
        assert_eq!(get_error_code(&response), None);
    }
}

#[test]
fn end_the_oldest_statement_instead_of_later_transactions_at_the_version_limit() {
    let delete = doc! {"delete": "habits", "deletes": [{"q": {"_id": {"$gt": 0}, "count": -1}, "limit": 0}]};
    for (operation, duration_ms, expected_error) in [
        (build_read(&build_scan()), 500, None),
        (build_read(&build_scan()), 2500, Some(43)),
        (Session::new(3).build_begin(&build_scan()), 2500, Some(251)),
        (Session::new(3).build_write(&delete, Default::default()), 2500, None),
    ] {
        let (shard, mut writer, mut session) = (&mut create_limited_shard(), Session::new(1), Session::new(2));
        // The next cleanup is then within the shortest `duration_ms`.
        shard.advance_time(Duration::from_millis(700));
        let (caller, job) = start_long_statement(shard, operation);
        insert_megabytes(shard, &mut writer, 5);
        session.begin_transaction(shard, &build_increment(0));
        insert_megabytes(shard, &mut writer, 1);
        let (later_caller, later_job) = start_long_statement(shard, build_read(&build_scan()));
        shard.advance_time(Duration::from_millis(duration_ms));
        assert_eq!(session.commit_transaction(shard), None);
        finish_jobs(shard, [job, later_job]);
        let errors = [caller, later_caller].map(|caller| get_error_code(&shard.get_response(caller).unwrap()));
        assert_eq!(errors, [expected_error, None]);
    }
}

#[test]
fn end_the_cursor_of_a_long_read_before_transactions_that_began_during_the_read() {
    let (shard, mut writer, mut session) = (&mut create_limited_shard(), Session::new(1), Session::new(2));
    let find = doc! {"find": "habits", "sort": {"count": 1}, "batchSize": 1};
    let (_, job) = start_long_statement(shard, build_read(&find));
    insert_megabytes(shard, &mut writer, 3);
    shard.advance_time(Duration::from_secs(1));
    session.begin_transaction(shard, &build_increment(0));
    shard.advance_time(Duration::from_secs(1));
    finish_jobs(shard, [job]);
    insert_megabytes(shard, &mut writer, 2);
    assert_eq!(session.commit_transaction(shard), None);
}

#[test]
fn end_later_snapshots_that_themselves_exceed_the_version_limit_beside_a_slow_write() {
    let (shard, mut writer) = (&mut create_limited_shard(), Session::new(1));
    let delete = doc! {"delete": "habits", "deletes": [{"q": {"_id": {"$gt": 0}, "count": -1}, "limit": 0}]};
    let _job = start_long_statement(shard, Session::new(2).build_write(&delete, Default::default()));
    let mut sessions = Vec::from_iter((3..43).map(Session::new));
    for (index, session) in sessions.iter_mut().enumerate() {
        let update = doc! {"q": {"_id": 0}, "u": {"text": format!("{index:02}").repeat(100_000)}};
        assert_eq!(get_error_code(&writer.run_write(shard, &doc! {"update": "habits", "updates": [update]})), None);
        session.begin_transaction(shard, &build_insert([doc! {"count": 1}]));
        shard.advance_time(Duration::from_millis(10));
    }
    assert_eq!(sessions[0].commit_transaction(shard), Some(251));
}

#[test]
fn keep_later_snapshots_while_a_slow_write_exceeds_the_total_of_the_worker() {
    let limits =
        Limits { max_database_version_bytes: 4_000_000, max_worker_transaction_bytes: 8_000_000, ..Limits::default() };
    let (shard, mut writer) = (&mut create_habits(limits, 10_000), Session::new(1));
    let delete = doc! {"delete": "habits", "deletes": [{"q": {"_id": {"$gt": 0}, "count": -1}, "limit": 0}]};
    let (caller, job) = start_long_statement(shard, Session::new(2).build_write(&delete, Default::default()));
    let mut job = Some(job);
    for round in 0..20 {
        let mut session = Session::new(3 + round);
        assert_eq!(get_error_code(&session.begin_transaction(shard, &build_increment(0))), None, "round={round}");
        insert_megabytes(shard, &mut writer, 1);
        finish_jobs(shard, job.take_if(|_| round == 17));
        shard.advance_time(Duration::from_millis(400));
        assert_eq!(session.commit_transaction(shard), None, "round={round}");
    }
    assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), None);
}

#[test]
fn encode_a_large_commit_on_the_extra_thread_beside_one_long_read() {
    let (shard, mut session) = (&mut create_habits(Limits::default(), 10_000), Session::new(1));
    session.begin_transaction(shard, &build_insert([doc! {"text": "x".repeat(1_200_000)}]));
    let _job = start_long_statement(shard, build_read(&build_scan()));
    shard.advance_time(Duration::from_millis(10));
    shard.send_operation(session.build_commit());
    assert_eq!(Vec::from_iter(shard.context.jobs.iter().map(|(_, job)| job.blocks_commits)), [true]);
}
