//! Transactions with `Statement::needs_early_conflicts`, among themselves and beside plain ones.

use crate::harness::TestShard;
use crate::session::*;
use bson::{Document, doc};
use hearthdb_protocol::data::DataResponse;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::service::Caller;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use std::time::Duration;

fn build_find_habit(id: i32) -> Document {
    build_find(doc! {"_id": id})
}

fn build_set_count(id: i32, count: i32) -> Document {
    build_update(id, doc! {"$set": {"count": count}})
}

/// Returns a session that has run `commands` in an open transaction.
fn open_transaction(shard: &mut TestShard, mut session: Session, commands: &[Document]) -> Session {
    assert_eq!(get_error_code(&session.begin_transaction(shard, &commands[0])), None);
    for command in &commands[1..] {
        assert_eq!(get_error_code(&session.run_statement(shard, command)), None);
    }
    session
}

/// Returns a holder that has read habit `id` and set its count to 10.
fn open_holder(shard: &mut TestShard, seed: u64, id: i32) -> Session {
    open_transaction(shard, Session::with_early_conflicts(seed), &[build_find_habit(id), build_set_count(id, 10)])
}

fn send_delayed_operation(shard: &mut TestShard, operation: hearthdb_protocol::data::DataOperation) -> Caller {
    let caller = shard.send_operation(operation);
    shard.run_until_idle();
    assert!(shard.get_response(caller).is_none());
    caller
}

fn send_delayed_increment(shard: &mut TestShard, id: i32) -> Caller {
    send_delayed_operation(shard, Session::new(99).build_write(&build_increment(id), Default::default()))
}

fn take_response(shard: &TestShard, session: &mut Session, caller: Caller) -> DataResponse {
    session.accept_response(shard.get_response(caller).expect("the request has been answered"))
}

fn get_count(response: &DataResponse) -> i32 {
    decode_documents(response)[0].get_i32("count").unwrap()
}

#[test]
fn fail_the_second_writer_at_its_statement_and_queue_its_retry() {
    let shard = &mut create_habits(Limits::default(), 1);
    let mut loser = open_transaction(shard, Session::with_early_conflicts(1), &[build_find_habit(0)]);
    let holder = open_holder(shard, 2, 0);
    assert_eq!(get_error_code(&loser.run_statement(shard, &build_set_count(0, 1))), Some(112));
    let retry = send_delayed_operation(shard, loser.build_begin(&build_find_habit(0)));
    assert_eq!(holder.commit_transaction(shard), None);
    assert_eq!(get_count(&take_response(shard, &mut loser, retry)), 10);
    loser.run_statement(shard, &build_set_count(0, 11));
    assert_eq!(loser.commit_transaction(shard), None);
}

#[test]
fn fail_the_first_write_after_an_applied_or_a_pending_commit() {
    for is_applied in [true, false] {
        let shard = &mut create_habits(Limits::default(), 1);
        let mut session = open_transaction(shard, Session::with_early_conflicts(1), &[build_find_habit(0)]);
        shard.send_operation(Session::new(2).build_write(&build_increment(0), Default::default()));
        if is_applied {
            shard.run_until_idle();
        }
        assert_eq!(get_error_code(&session.run_statement(shard, &build_set_count(0, 5))), Some(112));
    }
}

#[test]
fn repair_at_the_statement_if_no_reply_changes() {
    let shard = &mut create_habits(Limits::default(), 1);
    let find_title = doc! {"find": "habits", "filter": {"_id": 0}, "projection": {"title": 1}};
    let commands = [find_title, build_increment(0)];
    let holder = open_transaction(shard, Session::with_early_conflicts(1), &commands);
    let mut session = open_transaction(shard, Session::with_early_conflicts(2), &commands[..1]);
    let caller = send_delayed_operation(shard, session.build_continue(&commands[1]));
    assert_eq!(holder.commit_transaction(shard), None);
    assert_eq!(get_error_code(&take_response(shard, &mut session, caller)), None);
    assert_eq!(session.commit_transaction(shard), None);
    assert_eq!(read_count(shard, 0), 2);
}

#[test]
fn delay_neither_readers_nor_other_keys_nor_anyone_for_a_plain_transaction() {
    let shard = &mut create_habits(Limits::default(), 3);
    let holder = open_holder(shard, 1, 0);
    assert_eq!(read_count(shard, 0), 0);
    open_transaction(shard, Session::with_early_conflicts(2), &[build_find_habit(0), build_find_habit(0)]);
    assert_eq!(open_holder(shard, 3, 1).commit_transaction(shard), None);
    let plain = open_transaction(shard, Session::new(4), &[build_find_habit(2), build_set_count(2, 1)]);
    assert_eq!(open_holder(shard, 5, 2).commit_transaction(shard), None);
    assert_eq!((plain.commit_transaction(shard), holder.commit_transaction(shard)), (Some(112), None));
}

#[test]
fn run_blind_increments_and_inserts_concurrently() {
    let shard = &mut create_habits(Limits::default(), 1);
    let append = |id: i32| [build_insert([doc! {"_id": id}]), build_increment(0)];
    let mut sessions = Vec::from_iter(
        (1..=10).map(|id| open_transaction(shard, Session::with_early_conflicts(id as u64), &append(id))),
    );
    Session::new(99).run_write(shard, &build_increment(0));
    let deletion = Session::new(98).build_write(&build_delete(doc! {"_id": 0}), Default::default());
    let deletion = send_delayed_operation(shard, deletion);
    // Four more overtake the deletion, and the fifth waits.
    sessions.extend((11..15).map(|id| open_transaction(shard, Session::with_early_conflicts(id as u64), &append(id))));
    send_delayed_operation(shard, Session::with_early_conflicts(15).build_begin(&append(15)[0]));
    for session in sessions.iter().rev() {
        assert!(shard.get_response(deletion).is_none());
        assert_eq!(session.commit_transaction(shard), None);
    }
    assert_eq!(decode_reply(&shard.get_response(deletion).unwrap()).get_i32("n").unwrap(), 1);
}

#[test]
fn evaluate_a_conditional_update_on_the_state_after_the_holder() {
    let shard = &mut create_habits(Limits::default(), 1);
    let claim = doc! {"update": "habits", "updates": [{"q": {"_id": 0, "count": 0}, "u": {"$inc": {"count": 1}}}]};
    let holder = open_transaction(shard, Session::with_early_conflicts(1), std::slice::from_ref(&claim));
    let mut session = Session::with_early_conflicts(2);
    let caller = send_delayed_operation(shard, session.build_begin(&claim));
    assert_eq!(holder.commit_transaction(shard), None);
    assert_eq!(decode_reply(&take_response(shard, &mut session, caller)).get_i32("n").unwrap(), 0);
    assert_eq!(read_count(shard, 0), 1);
}

#[test]
fn take_priority_at_a_write_command_that_changes_nothing() {
    let shard = &mut create_habits(Limits::default(), 1);
    let commands = [build_find_habit(0), build_delete(doc! {"_id": 7})];
    let mut holder = open_transaction(shard, Session::with_early_conflicts(1), &commands);
    send_delayed_increment(shard, 0);
    assert_eq!(get_error_code(&holder.run_statement(shard, &build_set_count(0, 10))), None);
    assert_eq!((holder.commit_transaction(shard), read_count(shard, 0)), (None, 11));
}

#[test]
fn alternate_retries_with_waiting_holders() {
    let shard = &mut create_habits(Limits::default(), 1);
    let rewrite = [build_find_habit(0), build_set_count(0, 1)];
    let mut losers = [1, 2].map(|seed| open_transaction(shard, Session::new(seed), &rewrite));
    Session::new(99).run_write(shard, &build_increment(0));
    losers.iter().for_each(|loser| assert_eq!(loser.commit_transaction(shard), Some(112)));
    let retries = losers.each_mut().map(|loser| shard.send_operation(loser.build_begin(&rewrite[0])));
    let mut holders = [3, 4].map(|id| {
        let holder = open_transaction(shard, Session::with_early_conflicts(id), &[build_insert([doc! {}])]);
        let caller = send_delayed_operation(shard, holder.build_continue(&rewrite[0]));
        (holder, caller)
    });
    for ((loser, retry), (holder, read)) in losers.iter_mut().zip(retries).zip(&mut holders) {
        for (session, caller) in [(loser, retry), (holder, *read)] {
            let count = get_count(&take_response(shard, session, caller));
            session.run_statement(shard, &build_set_count(0, count + 1));
            assert_eq!(session.commit_transaction(shard), None);
        }
    }
    assert_eq!(read_count(shard, 0), 5);
}

#[test]
fn increment_no_document_that_was_deleted_after_the_snapshot() {
    let shard = &mut create_habits(Limits::default(), 2);
    let mut session = open_transaction(shard, Session::with_early_conflicts(1), &[build_set_count(1, 1)]);
    Session::new(2).run_write(shard, &build_delete(doc! {"_id": 0}));
    assert_eq!(decode_reply(&session.run_statement(shard, &build_increment(0))).get_i32("n").unwrap(), 0);
    assert_eq!(session.commit_transaction(shard), None);
}

#[test]
fn delay_single_writes_and_plain_commits_until_the_holder_ends() {
    let shard = &mut create_habits(Limits::default(), 1);
    let holder = open_holder(shard, 1, 0);
    let plain = open_transaction(shard, Session::new(2), &[build_find_habit(0), build_set_count(0, 1)]);
    let (write, commit) = (send_delayed_increment(shard, 0), send_delayed_operation(shard, plain.build_commit()));
    assert_eq!(holder.commit_transaction(shard), None);
    assert_eq!([write, commit].map(|caller| get_error_code(&shard.get_response(caller).unwrap())), [None, Some(112)]);
    assert_eq!(read_count(shard, 0), 11);
}

#[test]
fn end_the_priority_of_a_stalled_holder_and_validate_its_commit() {
    let shard = &mut create_habits(Limits::default(), 2);
    let [overtaken, undisturbed] = [0, 1].map(|id| open_holder(shard, id as u64, id));
    let write = send_delayed_increment(shard, 0);
    shard.advance_time(Duration::from_millis(249));
    assert!(shard.get_response(write).is_none());
    shard.advance_time(Duration::from_millis(1));
    assert!(shard.get_response(write).is_some());
    assert_eq!((overtaken.commit_transaction(shard), undisturbed.commit_transaction(shard)), (Some(112), None));
    assert_eq!((read_count(shard, 0), read_count(shard, 1)), (1, 10));
}

#[test]
fn end_the_priority_of_a_holder_that_keeps_sending_statements() {
    let shard = &mut create_habits(Limits::default(), 1);
    let mut holder = open_holder(shard, 1, 0);
    let write = send_delayed_increment(shard, 0);
    for _ in 0..5 {
        assert!(shard.get_response(write).is_none());
        assert_eq!(get_error_code(&holder.run_statement(shard, &build_find_habit(0))), None);
        shard.advance_time(Duration::from_millis(200));
    }
    assert!(shard.get_response(write).is_some());
    assert_eq!(get_error_code(&holder.run_statement(shard, &build_find_habit(0))), Some(112));
}

#[test]
fn let_a_holder_wait_for_a_key_of_another_and_read_its_commit() {
    let shard = &mut create_habits(Limits::default(), 1);
    let [mut first, mut second] = [1, 2].map(|id| {
        open_transaction(shard, Session::with_early_conflicts(id as u64), &[build_insert([doc! {"_id": id}])])
    });
    first.run_statement(shard, &build_find_habit(0));
    let caller = send_delayed_operation(shard, second.build_continue(&build_find_habit(0)));
    first.run_statement(shard, &build_set_count(0, 1));
    // The waiting read never sees a commit that may still be lost.
    shard.send_operation(first.build_commit());
    assert!(shard.get_response(caller).is_none());
    shard.run_until_idle();
    assert_eq!(get_count(&take_response(shard, &mut second, caller)), 1);
    second.run_statement(shard, &build_set_count(0, 2));
    assert_eq!(second.commit_transaction(shard), None);
    assert_eq!(decode_documents(&shard.run_operation(build_read(&build_find(doc! {})))).len(), 3);
}

#[test]
fn acknowledge_no_write_of_a_second_reader_of_a_key() {
    let shard = &mut create_habits(Limits::default(), 1);
    let [mut first, second] =
        [1, 2].map(|seed| open_transaction(shard, Session::with_early_conflicts(seed), &[build_find_habit(0)]));
    first.run_statement(shard, &build_insert([doc! {"_id": 1}]));
    let caller = send_delayed_operation(shard, second.build_continue(&build_insert([doc! {"_id": 2}])));
    first.run_statement(shard, &build_set_count(0, 1));
    assert_eq!(first.commit_transaction(shard), None);
    assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), Some(112));
}

#[test]
fn end_a_deadlock_at_a_statement_and_prevent_its_repetition() {
    let shard = &mut create_habits(Limits::default(), 2);
    let [first, mut second] = [0, 1].map(|id| open_holder(shard, id as u64, id));
    let caller = send_delayed_operation(shard, first.build_continue(&build_find_habit(1)));
    assert_eq!(get_count(&second.run_statement(shard, &build_find_habit(0))), 0);
    second.run_statement(shard, &build_set_count(0, 20));
    assert_eq!(second.commit_transaction(shard), None);
    assert_eq!(get_error_code(&shard.get_response(caller).unwrap()), Some(112));
    assert_eq!((read_count(shard, 0), read_count(shard, 1)), (20, 10));

    // Later transactions that start on those keys take turns.
    let holder = open_holder(shard, 2, 0);
    let mut session = open_transaction(shard, Session::with_early_conflicts(3), &[build_find_habit(1)]);
    let caller = send_delayed_operation(shard, session.build_continue(&build_set_count(1, 30)));
    assert_eq!(holder.commit_transaction(shard), None);
    assert_eq!(get_error_code(&take_response(shard, &mut session, caller)), None);
}

#[test]
fn continue_the_cursor_of_a_holder_on_a_later_snapshot() {
    let shard = &mut create_habits(Limits::default(), 200);
    let commands = [build_set_count(0, 1), doc! {"find": "habits", "batchSize": 2}];
    let mut holder = open_transaction(shard, Session::with_early_conflicts(1), &commands);
    Session::new(2).run_write(shard, &build_increment(199));
    let documents =
        decode_documents(&holder.run_statement(shard, &doc! {"getMore": CURSOR_ID, "collection": "habits"}));
    assert_eq!((documents.len(), documents[197].get_i32("count").unwrap()), (198, 1));
    assert_eq!(holder.commit_transaction(shard), None);
}

#[test]
fn repeat_a_statement_that_runs_in_a_job() {
    let shard = &mut create_habits(Limits::default(), 10_000);
    let holder = open_holder(shard, 1, 0);
    let mut session = Session::with_early_conflicts(2);
    let caller = send_delayed_operation(shard, session.build_begin(&build_increment_all()));
    assert_eq!(holder.commit_transaction(shard), None);
    assert_eq!(get_error_code(&take_response(shard, &mut session, caller)), None);
    assert_eq!(session.commit_transaction(shard), None);
    assert_eq!((read_count(shard, 0), read_count(shard, 9999)), (11, 1));
}

#[test]
fn commit_a_write_whose_keys_are_never_free_together() {
    let shard = &mut create_habits(Limits::default(), 2);
    let insert = |id: i32| build_insert([doc! {"_id": 100 + id}]);
    let mut holder = open_transaction(shard, Session::with_early_conflicts(0), &[insert(0), build_find_habit(0)]);
    let increment_both = doc! {"update": "habits", "updates": [
        {"q": {"_id": 0}, "u": {"$inc": {"count": 1}}}, {"q": {"_id": 1}, "u": {"$inc": {"count": 1}}},
    ]};
    let write = send_delayed_operation(shard, Session::new(99).build_write(&increment_both, Default::default()));
    // Each transaction is a holder before it needs its habit, so that statement overtakes the write.
    for index in 1..=4 {
        let commands = [insert(index), build_find_habit(index % 2)];
        let next = open_transaction(shard, Session::with_early_conflicts(index as u64), &commands);
        assert_eq!(std::mem::replace(&mut holder, next).commit_transaction(shard), None);
    }
    let first_write = send_delayed_operation(shard, Session::with_early_conflicts(11).build_begin(&insert(11)));
    assert_eq!(holder.commit_transaction(shard), None);
    assert!(shard.get_response(write).is_some() && shard.get_response(first_write).is_some());
}

/// Repeats a transaction that increments `habit_ids`, with one request in flight.
struct Writer {
    session: Session,
    needs_early_conflicts: bool,
    /// A `find` precedes each update, which sets the count that it has read plus 1.
    reads_first: bool,
    /// The transaction starts with an insert.
    inserts_first: bool,
    habit_ids: Vec<i32>,
    counts: Vec<i32>,
    request_index: usize,
    has_written: bool,
    caller: Option<Caller>,
    commit_count: i32,
}

impl Writer {
    /// Sends the next request if the previous one has a response.
    fn advance_attempt(&mut self, shard: &mut TestShard) {
        if let Some(caller) = self.caller {
            let Some(response) = shard.get_response(caller) else { return };
            let response = self.session.accept_response(response);
            if let DataResponse::Executed { .. } = response {
                assert_eq!(get_error_code(&response), None);
                match decode_reply(&response).contains_key("cursor") {
                    true => self.counts.push(get_count(&response)),
                    false => self.has_written = true,
                }
                self.request_index += 1;
            } else {
                let error_code = get_error_code(&response);
                assert!(error_code.is_none() || !(self.needs_early_conflicts && self.has_written), "{response:?}");
                self.commit_count += i32::from(error_code.is_none());
                (self.request_index, self.has_written, self.counts) = (0, false, Vec::new());
            }
        }
        let mut commands = Vec::from_iter(self.inserts_first.then(|| doc! {"insert": "events", "documents": [{}]}));
        if self.reads_first {
            commands.extend(self.habit_ids.iter().map(|id| build_find_habit(*id)));
            commands.extend(self.habit_ids.iter().zip(&self.counts).map(|(id, count)| build_set_count(*id, count + 1)));
        } else {
            commands.extend(self.habit_ids.iter().map(|id| build_increment(*id)));
        }
        let operation = match commands.get(self.request_index) {
            Some(command) if self.request_index == 0 => self.session.build_begin(command),
            Some(command) => self.session.build_continue(command),
            None => self.session.build_commit(),
        };
        self.caller = Some(shard.send_operation(operation));
    }
}

/// A step takes 100 microseconds, so no holder expires. One that has inserted needs one habit, so no cycle is a real
/// conflict. Then no holder may fail, and no writer may starve.
#[test]
fn fail_no_holder_and_starve_no_writer_in_mixed_traffic() {
    for seed in 0..48 {
        let (habit_count, random) = (1 + seed as i32 % 3, &mut SmallRng::seed_from_u64(seed));
        let shard = &mut create_habits(Limits::default(), habit_count);
        Session::new(99).run_write(shard, &doc! {"insert": "events", "documents": [{}]});
        let create_writer = |index| {
            let (needs_early_conflicts, inserts_first) = (random.random_bool(0.7), random.random_bool(0.3));
            let (reads_first, mut habit_ids) = (random.random_bool(0.7), Vec::from_iter(0..habit_count));
            habit_ids.shuffle(random);
            habit_ids.truncate(if reads_first && !inserts_first { 2 } else { 1 });
            Writer {
                session: if needs_early_conflicts { Session::with_early_conflicts(index) } else { Session::new(index) },
                needs_early_conflicts,
                reads_first,
                inserts_first,
                habit_ids,
                counts: Vec::new(),
                request_index: 0,
                has_written: false,
                caller: None,
                commit_count: 0,
            }
        };
        let mut writers = Vec::from_iter((0..12).map(create_writer));
        for _ in 0..600 {
            writers.shuffle(random);
            writers.iter_mut().for_each(|writer| writer.advance_attempt(shard));
            shard.run_until_idle();
            shard.advance_time(Duration::from_micros(100));
        }
        let commit_counts = Vec::from_iter(writers.iter().map(|writer| writer.commit_count));
        assert!(commit_counts.iter().all(|count| *count >= 8), "seed={seed} commit_counts={commit_counts:?}");
        for id in 0..habit_count {
            let is_committed = |caller| matches!(shard.get_response(caller), Some(DataResponse::Committed));
            let expected_count: i32 = (writers.iter().filter(|writer| writer.habit_ids.contains(&id)))
                .map(|writer| writer.commit_count + i32::from(writer.caller.is_some_and(is_committed)))
                .sum();
            assert_eq!(read_count(shard, id), expected_count, "seed={seed} id={id}");
        }
    }
}
