//! Expiry is a commit like any other, and erasure reaches idle databases and stored replies.

use crate::harness::{READ_KEYS, TestShard};
use crate::session::*;
use bson::{DateTime, Document, doc};
use hearthdb_protocol::data::{DataResponse, LeaderTime, SchemaConfirmation, SchemaHint};
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::service::LeaderContext;
use hearthdb_protocol::worker::Environment;
use std::time::Duration;

fn create_shard(limits: Limits) -> TestShard {
    let mut shard = create_habits(limits, 1);
    let create_index = doc! {"createIndexes": "habits", "indexes": [{"key": {"until": 1}, "expireAfterSeconds": 0}]};
    assert_eq!(get_error_code(&Session::new(100).run_write(&mut shard, &create_index)), None);
    shard
}

fn build_expiring_habit(shard: &TestShard, id: i32, lifetime_ms: i64) -> Document {
    doc! {"_id": id, "until": DateTime::from_millis(shard.context.get_unix_time_ms() + lifetime_ms), "text": "secret"}
}

fn count_habits(shard: &mut TestShard) -> i32 {
    decode_reply(&shard.run_operation(build_read(&doc! {"count": "habits"}))).get_i32("n").unwrap()
}

#[test]
fn abort_a_transaction_that_read_an_expired_document() {
    let shard = &mut create_shard(Limits::default());
    let (mut renewal, mut refund) = (Session::new(1), Session::new(2));
    let insert = build_insert([build_expiring_habit(shard, 1, 100)]);
    renewal.run_write(shard, &insert);
    let find = build_find(doc! {"_id": 1});
    assert_eq!(decode_documents(&renewal.begin_transaction(shard, &find)).len(), 1);
    shard.advance_time(Duration::from_millis(100));
    assert_eq!(decode_documents(&refund.begin_transaction(shard, &find)), []);
    refund.run_statement(shard, &build_increment(0));
    assert_eq!(refund.commit_transaction(shard), None);
    assert_eq!(decode_documents(&renewal.run_statement(shard, &find)).len(), 1);
    renewal.run_statement(shard, &build_update(1, doc! {"$unset": {"until": ""}}));
    assert_eq!(renewal.commit_transaction(shard), Some(112));
}

#[test]
fn hide_a_document_only_once_its_deletion_is_applied() {
    let shard = &mut create_shard(Limits::default());
    let insert = build_insert([build_expiring_habit(shard, 1, 0)]);
    Session::new(1).run_write(shard, &insert);
    let callers = [(); 2].map(|()| shard.send_operation(build_read(&build_find(doc! {"_id": 1}))));
    assert!(callers.iter().all(|caller| shard.get_response(*caller).is_none()));
    shard.run_until_idle();
    assert!(callers.iter().all(|caller| decode_documents(&shard.get_response(*caller).unwrap()).is_empty()));
}

#[test]
fn delete_a_document_only_once_a_majority_has_reached_its_date() {
    let shard = &mut create_shard(Limits::default());
    let insert = build_insert([build_expiring_habit(shard, 1, 60_000), build_expiring_habit(shard, 2, 0)]);
    let mut session = Session::new(1);
    session.run_write(shard, &insert);
    (shard.context.clock_step_ms, shard.context.majority_lag_ms) = (86_400_000, 86_400_000);
    assert_eq!(count_habits(shard), 2);
    assert_eq!(get_error_code(&session.run_write(shard, &doc! {"compact": "habits"})), None);
    shard.advance_time(Duration::from_secs(59));
    assert!(shard.has_stored_bytes(b"secret"));
    // No request arrives, so the leader must have scheduled a visit by the majority's time.
    shard.advance_time(Duration::from_secs(11));
    assert!(!shard.has_stored_bytes(b"secret"));
}

#[test]
fn return_no_expired_document_while_its_change_replicates() {
    let far_date = DateTime::from_millis(i64::MAX / 2);
    for (change, expected_count) in [
        (build_update(1, doc! {"$set": {"until": far_date, "text": "renewed"}}), 1),
        (build_update(1, doc! {"$unset": {"until": ""}, "$set": {"text": "renewed"}}), 1),
        (build_delete(doc! {"_id": 1}), 0),
    ] {
        let shard = &mut create_shard(Limits::default());
        let insert = build_insert([build_expiring_habit(shard, 1, 100)]);
        Session::new(1).run_write(shard, &insert);
        shard.send_operation(Session::new(2).build_write(&change, SchemaHint::default()));
        let find = build_find(doc! {"_id": 1});
        let early_caller = shard.send_operation(build_read(&find));
        assert_eq!(decode_documents(&shard.get_response(early_caller).unwrap())[0].get_str("text").unwrap(), "secret");
        shard.context.now = shard.context.now + Duration::from_millis(100);
        let callers = [build_read(&find), Session::new(3).build_begin(&find)].map(|read| shard.send_operation(read));
        for _ in 0..30 {
            shard.context.now = shard.context.now + Duration::from_millis(100);
            shard.run_next_iteration();
        }
        assert!(callers.iter().all(|caller| shard.get_response(*caller).is_none()), "{change}");
        shard.run_until_idle();
        for caller in callers {
            let documents = decode_documents(&shard.get_response(caller).unwrap());
            let texts = Vec::from_iter(documents.iter().map(|document| document.get_str("text").unwrap()));
            assert_eq!(texts, vec!["renewed"; expected_count], "{change}");
        }
    }
}

#[test]
fn run_no_expiry_job_in_the_idle_class() {
    let shard = &mut create_shard(Limits::default());
    let insert = build_insert((1..3000).map(|id| build_expiring_habit(shard, id, 500)));
    assert_eq!(get_error_code(&Session::new(1).run_write(shard, &insert)), None);
    shard.context.now = shard.context.now + Duration::from_millis(600);
    let caller = shard.send_operation(build_read(&doc! {"count": "habits"}));
    shard.run_next_iteration();
    assert!(shard.get_response(caller).is_none());
    assert_eq!(Vec::from_iter(shard.context.jobs.iter().map(|(_, job)| job.can_wait_for_idle_cpu())), [false]);
    shard.run_until_idle();
    assert_eq!(decode_reply(&shard.get_response(caller).unwrap()).get_i32("n").unwrap(), 1);
}

#[test]
fn delete_a_backlog_in_bounded_steps() {
    let shard = &mut create_shard(Limits { max_transaction_write_bytes: 20_000, ..Limits::default() });
    let mut session = Session::new(1);
    for first_id in (1..3000).step_by(100) {
        let insert = build_insert((first_id..first_id + 100).map(|id| build_expiring_habit(shard, id, 500)));
        assert_eq!(get_error_code(&session.run_write(shard, &insert)), None);
    }
    shard.context.now = shard.context.now + Duration::from_millis(600);
    let caller = shard.send_operation(build_read(&doc! {"count": "habits"}));
    assert!(shard.context.unapplied.iter().all(|batch| batch.get_size_bytes() < 20_000));
    shard.run_until_idle();
    assert_eq!(decode_reply(&shard.get_response(caller).unwrap()).get_i32("n").unwrap(), 1);
}

#[test]
fn delete_the_expired_documents_of_an_idle_database() {
    // The first leader remembers when the document expires. Its successor finds it in the next pass.
    for (has_failover, timeout_s) in [(false, 70), (true, 1000)] {
        let shard = &mut create_shard(Limits { purge_period: Duration::from_secs(2000), ..Limits::default() });
        let insert = build_insert([build_expiring_habit(shard, 1, 60_000)]);
        Session::new(1).run_write(shard, &insert);
        if has_failover {
            shard.replace_leader();
        }
        shard.advance_time(Duration::from_secs(59));
        assert!(shard.has_stored_bytes(b"secret"));
        shard.advance_time(Duration::from_secs(timeout_s - 59));
        assert!(!shard.has_stored_bytes(b"secret"));
        assert_eq!(count_habits(shard), 1);
    }
}

#[test]
fn erase_stored_replies_without_running_their_writes_again() {
    for uses_compact in [true, false] {
        let shard = &mut create_habits(Limits::default(), 1);
        let mut sessions = [1, 2, 3, 4].map(Session::new);
        // `compact` rewrites the bucket of its own session.
        sessions[3].id.session.0[0] = sessions[0].id.session.0[0];
        let documents = [doc! {"_id": "secret"}, doc! {"_id": 2, "text": "secret".repeat(100)}];
        sessions[3].run_write(shard, &build_insert(documents));
        let commands = [
            doc! {"update": "habits", "updates": [{"q": {"_id": "secret2"}, "u": {}, "upsert": true}]},
            doc! {"findAndModify": "habits", "query": {"_id": 2}, "remove": true},
            doc! {"delete": "habits", "deletes": [{"q": {"_id": {"$type": "string"}}, "limit": 0}]},
        ];
        let writes = [0, 1, 2].map(|index| sessions[index].build_write(&commands[index], Default::default()));
        writes.iter().for_each(|write| drop(shard.run_operation(write.clone())));
        sessions[3].run_write(shard, &build_increment(0));
        assert!(shard.has_stored_bytes(b"secret"));
        match uses_compact {
            true => assert_eq!(get_error_code(&sessions[3].run_write(shard, &doc! {"compact": "habits"})), None),
            false => shard.advance_time(Limits::default().purge_period / 2),
        }
        assert!(!shard.has_stored_bytes(b"secret"));
        let [upsert, removal, deletion] = writes.map(|write| shard.run_operation(write));
        assert!(matches!((upsert, removal), (DataResponse::OutcomeUnknown, DataResponse::OutcomeUnknown)));
        assert_eq!((decode_reply(&deletion).get_i32("n").unwrap(), count_habits(shard)), (2, 1));
    }
}

#[test]
fn respond_to_a_waiting_request_after_the_wall_clock_steps_back() {
    let shard = &mut create_shard(Limits::default());
    let insert = build_insert([build_expiring_habit(shard, 1, 10), build_expiring_habit(shard, 2, 20)]);
    Session::new(1).run_write(shard, &insert);
    let callers = [(); 2].map(|()| {
        shard.context.now = shard.context.now + Duration::from_millis(10);
        shard.send_operation(build_read(&doc! {"count": "habits"}))
    });
    shard.context.clock_step_ms = -600_000;
    shard.apply_proposals();
    (0..100).for_each(|_| _ = shard.run_next_iteration());
    assert!(callers.iter().all(|caller| shard.get_response(*caller).is_some()));
}

fn build_confirmation(shard: &TestShard) -> SchemaConfirmation {
    let (term, unix_time_ms) = (shard.context.get_term(), shard.context.get_unix_time_ms());
    SchemaConfirmation::Confirmed(LeaderTime { term, unix_time_ms })
}

/// Sends a write with a version of the schema whose TTL is `ttl_seconds`, and which indexes `fields` of `notes`.
fn announce_schema(shard: &mut TestShard, version: u64, ttl_seconds: i32, fields: &[&str]) {
    let indexes: Vec<_> = fields.iter().map(|field| doc! {"key": {*field: 1}}).collect();
    let collections = doc! {"habits": {"indexes": [{"key": {"until": 1}, "expireAfterSeconds": ttl_seconds}]}, "notes": {"indexes": indexes}};
    let hint = SchemaHint {
        version,
        collections: Some(collections.to_vec().unwrap().into()),
        confirmation: build_confirmation(shard),
    };
    shard.send_operation(Session::new(200 + version).build_write(&build_increment(0), hint));
}

#[test]
fn delete_nothing_by_a_schema_that_the_directory_does_not_confirm() {
    let shard = &mut create_habits(Limits::default(), 1);
    announce_schema(shard, 1, 0, &[]);
    shard.run_until_idle();
    let insert = build_insert([build_expiring_habit(shard, 1, 10_000)]);
    Session::new(1).run_write(shard, &insert);
    shard.advance_time(Duration::from_secs(30));
    assert!(shard.has_stored_bytes(b"secret"));
    announce_schema(shard, 1, 0, &[]);
    shard.run_until_idle();
    assert!(!shard.has_stored_bytes(b"secret"));
}

#[test]
fn delete_nothing_by_the_version_of_a_request_from_before_the_due_time() {
    let shard = &mut create_habits(Limits::default(), 1);
    announce_schema(shard, 1, 0, &[]);
    shard.run_until_idle();
    let insert = build_insert([build_expiring_habit(shard, 1, 10_000)]);
    Session::new(1).run_write(shard, &insert);
    let hint = SchemaHint { version: 1, collections: None, confirmation: build_confirmation(shard) };
    shard.advance_time(Duration::from_secs(20));
    let caller = shard.send_operation(Session::new(2).build_write(&build_increment(0), hint));
    shard.advance_time(Duration::from_secs(3));
    assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), None);
    assert!(shard.has_stored_bytes(b"secret"));
}

#[test]
fn delete_by_the_version_of_a_request_only_after_its_front_returns_this_leaders_time() {
    let shard = &mut create_habits(Limits::default(), 1);
    announce_schema(shard, 1, 0, &[]);
    shard.run_until_idle();
    let insert = build_insert([build_expiring_habit(shard, 1, 10_000)]);
    Session::new(1).run_write(shard, &insert);
    shard.advance_time(Duration::from_secs(20));
    let send_write = |shard: &mut TestShard, confirmation| {
        let hint = SchemaHint { version: 1, collections: None, confirmation };
        let caller = shard.send_operation(Session::new(2).build_write(&build_increment(0), hint));
        shard.advance_time(Duration::from_millis(1200));
        shard.get_response(caller).unwrap()
    };
    let DataResponse::SchemaUnconfirmed(time) = send_write(shard, SchemaConfirmation::Unrequested) else {
        panic!("the leader must ask for a confirmation");
    };
    let other_leader_time = LeaderTime { term: time.term + 1, ..time };
    let response = send_write(shard, SchemaConfirmation::Confirmed(other_leader_time));
    assert!(matches!(response, DataResponse::SchemaUnconfirmed(_)));
    assert_eq!(get_error_code(&send_write(shard, SchemaConfirmation::Declined)), None);
    assert!(shard.has_stored_bytes(b"secret"));
    assert_eq!(get_error_code(&send_write(shard, SchemaConfirmation::Confirmed(time))), None);
    assert!(!shard.has_stored_bytes(b"secret"));
}

#[test]
fn follow_the_new_ttl_while_its_version_builds_an_index() {
    for (ttl_seconds, is_kept) in [(3600, true), (0, false)] {
        let shard = &mut create_habits(Limits { max_transaction_write_bytes: 20_000, ..Limits::default() }, 1);
        announce_schema(shard, 1, 0, &[]);
        shard.run_until_idle();
        let mut session = Session::new(1);
        for _ in 0..100 {
            session.run_write(shard, &doc! {"insert": "notes", "documents": vec![doc! {}; 100]});
        }
        let insert = build_insert([build_expiring_habit(shard, 1, 100)]);
        session.run_write(shard, &insert);
        for _ in 0..5 {
            announce_schema(shard, 2, ttl_seconds, &["day"]);
            shard.context.now = shard.context.now + Duration::from_millis(600);
            shard.run_jobs();
            shard.apply_proposals();
        }
        let caller = shard.send_operation(build_read(&doc! {"listIndexes": "notes"}));
        assert_eq!(decode_documents(&shard.get_response(caller).unwrap()).len(), 1, "the build must be unfinished");
        assert_eq!(shard.has_stored_bytes(b"secret"), is_kept);
    }
}

#[test]
fn follow_the_expiry_times_of_a_summarized_database() {
    let shard = &mut create_shard(Limits::default());
    let mut session = Session::new(1);
    for (id, lifetime_ms) in [(1, 50_000), (2, 20_000)] {
        let insert = build_insert([build_expiring_habit(shard, id, lifetime_ms)]);
        session.run_write(shard, &insert);
        shard.advance_time(Duration::from_secs(5));
    }
    READ_KEYS.take();
    assert_eq!(count_habits(shard), 3);
    assert_eq!(READ_KEYS.take().len(), 0, "the count only scans, if the database has a summary");
    // The documents expire 25 s and 50 s after the start, the second one without any request.
    shard.advance_time(Duration::from_millis(14_999));
    assert_eq!(count_habits(shard), 3);
    shard.advance_time(Duration::from_millis(1));
    assert_eq!(count_habits(shard), 2);
    shard.advance_time(Duration::from_secs(31));
    assert!(!shard.has_stored_bytes(b"secret"));
}

#[test]
fn schedule_one_visit_for_an_expiry_that_keeps_being_extended() {
    let (shard, mut session) = (&mut create_shard(Limits::default()), Session::new(1));
    let insert = build_insert([build_expiring_habit(shard, 1, 300_000)]);
    session.run_write(shard, &insert);
    for _ in 0..20 {
        assert_eq!(count_habits(shard), 2);
        shard.advance_time(Duration::from_secs(5));
        let until = DateTime::from_millis(shard.context.get_unix_time_ms() + 300_000);
        session.run_write(shard, &build_update(1, doc! {"$set": {"until": until}}));
    }
    // A visit loads the record, which the summary does not have. The requests keep that summary.
    let record_key = shard.database.0.to_be_bytes();
    let visit_count = (0..58).filter(|_| {
        assert_eq!(count_habits(shard), 2);
        READ_KEYS.take();
        shard.advance_time(Duration::from_secs(5));
        READ_KEYS.take().contains(record_key.as_slice())
    });
    assert_eq!(visit_count.count(), 1);
    shard.advance_time(Duration::from_secs(16));
    assert!(!shard.has_stored_bytes(b"secret"));
}
