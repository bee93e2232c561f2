//! The times of commits and reads across terms and moves, with clocks that disagree.

use super::{deliver_response, start_move, transfer_until_prepared};
use crate::harness::TestShard;
use crate::session::*;
use bson::doc;
use hearthdb_base::CommitTime;
use hearthdb_protocol::data::DataOperation;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::message::Response;

const DAY_MS: i64 = 86_400_000;

fn run_timed_operation(shard: &mut TestShard, operation: DataOperation) -> CommitTime {
    let caller = shard.send_operation(operation);
    shard.run_until_idle();
    match &shard.context.responses[&caller].0 {
        Response::TimedData(_, time, _) => *time,
        other => panic!("expected a response with a time: {other:?}"),
    }
}

fn run_timed_write(shard: &mut TestShard, session: &mut Session) -> CommitTime {
    run_timed_operation(shard, session.build_write(&build_increment(0), Default::default()))
}

fn run_timed_read(shard: &mut TestShard) -> CommitTime {
    run_timed_operation(shard, build_read(&build_find(doc! {"_id": 0})))
}

#[test]
fn increase_times_across_a_failover_to_a_clock_that_is_behind() {
    let (mut shard, mut session) = (create_habits(Limits::default(), 1), Session::new(1));
    for read_delay_ms in [0, 50, 5000] {
        let write_time = run_timed_write(&mut shard, &mut session);
        shard.context.clock_step_ms += read_delay_ms;
        let applied_bytes = shard.context.applied_bytes;
        let read_time = run_timed_read(&mut shard);
        assert_eq!(shard.context.applied_bytes, applied_bytes);
        shard.context.clock_step_ms -= DAY_MS;
        shard.replace_leader();
        let next_time = run_timed_write(&mut shard, &mut session);
        assert!(write_time < read_time && read_time <= next_time, "{write_time:?} {read_time:?} {next_time:?}");
        shard.context.clock_step_ms += DAY_MS + 1000;
    }
}

#[test]
fn keep_a_read_time_below_the_replacement_of_a_lost_commit() {
    let (mut shard, mut session) = (create_habits(Limits::default(), 1), Session::new(1));
    shard.context.clock_step_ms = DAY_MS;
    shard.send_operation(session.build_write(&build_increment(0), Default::default()));
    let caller = shard.send_operation(build_read(&build_find(doc! {"_id": 0})));
    let Response::TimedData(_, read_time, _) = shard.context.responses[&caller].0 else { panic!("expected a time") };
    shard.context.clock_step_ms = 0;
    shard.replace_leader();
    assert!(read_time <= run_timed_write(&mut shard, &mut session));
}

#[test]
fn increase_times_across_a_move_to_a_clock_that_is_behind() {
    let (mut source, mut target) = (create_habits(Limits::default(), 1), TestShard::new(2, Limits::default()));
    let (mut session, database) = (Session::new(1), source.database);
    target.context.clock_step_ms = -DAY_MS;
    let write_time = run_timed_write(&mut source, &mut session);
    // Another database advances the source's ceiling.
    source.context.clock_step_ms = DAY_MS;
    source.select_database(43);
    source.database = database;
    let read_time = run_timed_read(&mut source);
    start_move(&mut source, &target, 1);
    let prepared = transfer_until_prepared(&mut source, &mut target, &mut Vec::new(), |_| {});
    deliver_response(&mut source, prepared);
    target.replace_leader();
    target.route_epoch = 2;
    let next_time = run_timed_write(&mut target, &mut session);
    assert!(write_time < read_time && read_time <= next_time, "{write_time:?} {read_time:?} {next_time:?}");
}
