//! What a shard records for the region feed, for how long, and how its consumers share the shard's jobs.

use crate::harness::TestShard;
use crate::session::*;
use bson::{Document, doc};
use hearthdb_protocol::catalog::{Role, RoleGrant, UserId};
use hearthdb_protocol::feed::{FeedBatch, FeedPosition, FeedRead, FeedRequest, FeedResponse, FeedStart};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::{Request, Response};
use hearthdb_protocol::service::Caller;
use std::time::Duration;

const HISTORY_LOST: i32 = 286;
const MINUTE: Duration = Duration::from_secs(60);

/// Each `pattern` belongs to another user.
fn send_read(shard: &mut TestShard, pattern: &str, start: FeedStart) -> Caller {
    let command = doc! {"aggregate": 1, "pipeline": [{"$changeStream": {"allChangesForCluster": true}}], "cursor": {}};
    shard.send_request(Request::Feed(FeedRequest::Read(Box::new(FeedRead {
        command: command.to_vec().unwrap().into(),
        user: UserId(pattern.bytes().map(u64::from).sum()),
        roles: vec![RoleGrant { role: Role::Read, database_pattern: pattern.into() }],
        region: None,
        start,
        max_event_count: 100,
        max_bytes: 1 << 20,
    }))))
}

fn read_batch(shard: &mut TestShard, pattern: &str, start: FeedStart) -> Result<Box<FeedBatch>, i32> {
    let caller = send_read(shard, pattern, start);
    shard.run_until_idle();
    match shard.context.responses.remove(&caller) {
        Some((Response::Feed(FeedResponse::Batch(batch)), _)) => Ok(batch),
        Some((Response::Feed(FeedResponse::Failed { code, .. }), _)) => Err(code),
        other => panic!("expected a batch or a failure: {other:?}"),
    }
}

pub fn open_feed(shard: &mut TestShard, pattern: &str) -> FeedPosition {
    read_batch(shard, pattern, FeedStart::Now).unwrap().end
}

/// Advances `position` to the end of the feed, and returns the databases of the events.
fn read_database_names(shard: &mut TestShard, pattern: &str, position: &mut FeedPosition) -> Result<Vec<String>, i32> {
    let mut names = Vec::new();
    loop {
        let batch = read_batch(shard, pattern, FeedStart::Continued(*position))?;
        let mut documents = &batch.documents[..];
        while !documents.is_empty() {
            let event = Document::from_reader(&mut documents).unwrap();
            names.push(event.get_document("ns").unwrap().get_str("db").unwrap().to_owned());
        }
        *position = batch.end;
        if position.time >= batch.watermark {
            return Ok(names);
        }
    }
}

/// Returns whether the log has a second copy of the inserted document.
fn is_insert_recorded(shard: &mut TestShard, database: u64) -> bool {
    shard.select_database(database);
    shard.run_until_idle();
    let initial_bytes = shard.context.applied_bytes;
    let insert = build_insert([doc! {"text": "x".repeat(10_000)}]);
    assert_eq!(get_error_code(&Session::new(initial_bytes as u64).run_write(shard, &insert)), None);
    shard.context.applied_bytes - initial_bytes > 20_000
}

#[test]
fn record_only_the_databases_that_a_consumer_may_read() {
    let shard = &mut TestShard::with_database(Limits::default());
    let mut position = open_feed(shard, "user_42");
    assert_eq!([42, 43].map(|database| is_insert_recorded(shard, database)), [true, false]);
    assert_eq!(read_batch(shard, "user_*", FeedStart::Complete(position)).err(), Some(HISTORY_LOST));
    shard.replace_leader();
    assert!(is_insert_recorded(shard, 43));
    assert_eq!(read_database_names(shard, "user_42", &mut position).unwrap(), ["user_42"]);
}

#[test]
fn capture_a_transaction_that_began_before_its_database_had_a_consumer() {
    let (shard, mut session) = (&mut create_habits(Limits::default(), 1), Session::new(1));
    open_feed(shard, "other");
    session.begin_transaction(shard, &build_increment(0));
    let position = open_feed(shard, "user_42");
    assert_eq!(session.commit_transaction(shard), None);
    let batch = read_batch(shard, "user_42", FeedStart::Continued(position)).unwrap();
    assert_eq!(Document::from_reader(&batch.documents[..]).unwrap().get_str("operationType").unwrap(), "update");
}

#[test]
fn keep_an_event_for_the_retention_and_then_report_its_loss() {
    let shard = &mut TestShard::with_database(Limits::default());
    let first_position = open_feed(shard, "*");
    shard.advance_time(2 * MINUTE);
    assert!(is_insert_recorded(shard, 42));
    // Neither a new leader nor a wrong clock shortens the retention.
    shard.advance_time(30 * MINUTE);
    shard.replace_leader();
    shard.context.clock_step_ms = 86_400_000;
    shard.advance_time(30 * MINUTE);
    let mut position = first_position;
    assert_eq!(read_database_names(shard, "*", &mut position).unwrap(), ["user_42"]);
    shard.advance_time(5 * MINUTE);
    assert_eq!(read_database_names(shard, "*", &mut first_position.clone()), Err(HISTORY_LOST));
    assert_eq!(read_database_names(shard, "*", &mut position), Ok(Vec::new()));
}

#[test]
fn end_an_unread_subscription_without_an_undetected_gap() {
    for minute_count in [59, 70, 74, 76, 78, 80, 85] {
        let shard = &mut TestShard::with_database(Limits::default());
        let (mut broad_position, mut narrow_position) = (open_feed(shard, "*"), open_feed(shard, "user_42"));
        // This read is too early for its time to be stored.
        shard.advance_time(14 * MINUTE);
        read_database_names(shard, "*", &mut broad_position).unwrap();
        for _ in 14..minute_count {
            shard.advance_time(MINUTE);
            read_database_names(shard, "user_42", &mut narrow_position).unwrap();
        }
        let is_recorded = is_insert_recorded(shard, 43);
        assert!(is_recorded == (minute_count < 75) || (75..80).contains(&minute_count), "minute_count={minute_count}");
        match read_database_names(shard, "*", &mut broad_position) {
            Ok(names) => assert_eq!(names, ["user_43"], "minute_count={minute_count}"),
            Err(code) => assert!(code == HISTORY_LOST && minute_count > 74, "minute_count={minute_count}"),
        }
        assert!(is_insert_recorded(shard, 42));
        shard.advance_time(80 * MINUTE);
        assert!(!is_insert_recorded(shard, 42));
        open_feed(shard, "user_42");
        assert_eq!(read_database_names(shard, "user_42", &mut narrow_position), Err(HISTORY_LOST));
    }
}

#[test]
fn leave_jobs_and_queue_entries_to_another_user() {
    let shard = &mut TestShard::with_database(Limits::default());
    let start = FeedStart::Continued(open_feed(shard, "*"));
    open_feed(shard, "user_42");
    assert!(is_insert_recorded(shard, 42));
    let callers = Vec::from_iter((0..1000).map(|_| send_read(shard, "user_42", start)));
    let other_caller = send_read(shard, "*", start);
    let owners = Vec::from_iter(shard.context.jobs.iter().map(|(_, job)| job.owner.unwrap()));
    assert!(owners.len() == 3 && owners[0] == owners[1] && owners[1] != owners[2], "owners={owners:?}");
    shard.run_until_idle();
    let has_batch =
        |caller: &Caller| matches!(shard.context.responses[caller].0, Response::Feed(FeedResponse::Batch(_)));
    assert!(has_batch(&other_caller));
    assert_eq!(callers.into_iter().filter(has_batch).count(), 66);
}
