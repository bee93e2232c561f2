//! Generates a name's true history on shards with wrong clocks, and compares the restore plans with it.

use crate::error::ArchiveError;
use crate::history::{History, Stream};
use crate::layout::{Descriptor, EndReason, LogHead, Origin, StreamObject, StreamObjects, StreamPath};
use crate::undated::UndatedPeriods;
use hearthdb_base::{CommitTime, DatabaseId};
use hearthdb_protocol::archive::{LogId, RegionArchive, RestorePoint, SecretKey, StreamId};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use std::ops::Range;

const START_MS: i64 = 1_000_000;
const DAY_MS: i64 = 86_400_000;

/// One copy, with the real times at which it has served the name.
struct ServedCopy {
    stream: StreamId,
    real_times_ms: Range<i64>,
    /// The times that its shard's clock has given to that period.
    shard_times_ms: Range<i64>,
}

struct TrueHistory {
    copies: Vec<ServedCopy>,
    streams: Vec<Stream>,
    now_ms: i64,
    /// The real times at which the name's region had no archive.
    gaps_ms: Vec<Range<i64>>,
    is_dropped: bool,
}

fn build_stream(stream: StreamId, database: u64, origin: Origin, start_ms: i64, watermark_ms: i64) -> Stream {
    let (start, watermark) = (CommitTime::from_unix_ms(start_ms), CommitTime::from_unix_ms(watermark_ms));
    let (name, database, key) = ("a".into(), DatabaseId(database), SecretKey([0; 32]));
    let horizon = CommitTime::default();
    Stream {
        archive: RegionArchive { region: "east".into(), url: "s3://bucket".into(), retention_seconds: u64::MAX },
        path: StreamPath { directory: String::new(), log: LogId(stream.keyspace), stream },
        objects: StreamObjects(vec![StreamObject::Base(start, 0)]),
        descriptor: Descriptor { name, database, key, origin, start, schema: None },
        end: None,
        head: Some(LogHead { watermark, horizon, first_sequence: 0, next_sequence: 0, has_all_databases: true }),
    }
}

/// Each copy has a shard of its own, whose clock leads by up to `max_lead_ms`.
fn generate_history(random: &mut StdRng, max_lead_ms: i64) -> TrueHistory {
    let durations_ms = Vec::from_iter((0..random.random_range(1..8)).map(|_| {
        let max_duration_ms = if random.random_bool(0.7) { 500 } else { 40_000 };
        random.random_range(10..max_duration_ms)
    }));
    let now_ms = START_MS + durations_ms.iter().sum::<i64>() + 1000;
    let (copies, streams, gaps_ms) = Default::default();
    let mut history = TrueHistory { copies, streams, now_ms, gaps_ms, is_dropped: random.random_bool(0.3) };
    let (mut real_ms, mut seal_ms, mut database, mut epoch) = (START_MS, 0, 1, 1);
    for (index, duration_ms) in durations_ms.iter().enumerate() {
        let (is_last, lead_ms) = (index + 1 == durations_ms.len(), random.random_range(0..=max_lead_ms));
        let (stream, is_open) = (StreamId { keyspace: index as u64, epoch }, is_last && !history.is_dropped);
        let real_end_ms = if is_open { now_ms } else { real_ms + duration_ms };
        let start_ms = (real_ms + lead_ms).max(seal_ms + 1);
        let end_ms = (real_end_ms + lead_ms).max(start_ms + 2);
        let is_moved = !is_last && random.random_bool(0.5);
        let origin = if epoch == 1 { Origin::Created } else { Origin::Moved };
        let mut archived = build_stream(stream, database, origin, start_ms, (now_ms + lead_ms).max(end_ms));
        let reason = if is_moved { EndReason::Moved } else { EndReason::Dropped };
        archived.end = (!is_open).then_some((CommitTime::from_unix_ms(end_ms), reason));
        // The region of a copy in the middle of a database's moves may have no archive.
        match epoch > 1 && is_moved && random.random_bool(0.3) {
            true => history.gaps_ms.push(real_ms..real_end_ms),
            false => history.streams.push(archived),
        }
        history.copies.push(ServedCopy {
            stream,
            real_times_ms: real_ms..real_end_ms,
            shard_times_ms: start_ms..end_ms,
        });
        (database, epoch, seal_ms) = if is_moved { (database, epoch + 1, end_ms) } else { (database + 1, 1, 0) };
        real_ms = real_end_ms;
    }
    history.streams.shuffle(random);
    history
}

#[test]
fn select_the_true_copy_beside_skewed_shards() {
    for seed in 0..5000 {
        let (random, max_lead_ms) = (&mut StdRng::seed_from_u64(seed), [0, 100, 9000][seed as usize % 3]);
        let TrueHistory { copies, streams, now_ms, gaps_ms, is_dropped } = generate_history(random, max_lead_ms);
        let history = History::new("a".into(), streams, &UndatedPeriods::new());
        let select_stream = |point| history.build_plan(point, now_ms).map(|plan| plan.stream);
        let last_copy = copies.last().unwrap();
        let [existing_point, missing_point] = match is_dropped {
            true => [RestorePoint::Drop, RestorePoint::Latest],
            false => [RestorePoint::Latest, RestorePoint::Drop],
        };
        assert_eq!(select_stream(existing_point).ok(), Some(last_copy.stream), "seed={seed}");
        assert!(select_stream(missing_point).is_err(), "seed={seed}");
        // Each move can add 3 ms to the lead.
        let max_error_ms = max_lead_ms + 3 * copies.len() as i64;
        for _ in 0..50 {
            let time_ms = random.random_range(START_MS..now_ms);
            let overlaps = |times_ms: &Range<i64>| times_ms.start <= time_ms && time_ms - max_error_ms < times_ms.end;
            match select_stream(RestorePoint::Time(time_ms)) {
                Ok(stream) => {
                    let copy = copies.iter().find(|copy| copy.stream == stream).unwrap();
                    assert!(overlaps(&copy.real_times_ms), "seed={seed} time_ms={time_ms}");
                    let is_later = |other: &&ServedCopy| other.stream.keyspace > stream.keyspace;
                    let is_archived = |other: &&ServedCopy| !gaps_ms.contains(&other.real_times_ms);
                    let mut successors = copies.iter().filter(is_later).filter(is_archived);
                    assert!(successors.all(|other| other.shard_times_ms.start > time_ms), "seed={seed}");
                }
                Err(error) => {
                    // A database did not exist yet by its shard's clock.
                    let is_before_creation = |copy: &ServedCopy| {
                        copy.stream.epoch == 1 && overlaps(&(copy.real_times_ms.start..copy.real_times_ms.start + 1))
                    };
                    let is_absent = time_ms >= last_copy.real_times_ms.end || copies.iter().any(is_before_creation);
                    assert!(is_absent || gaps_ms.iter().any(overlaps), "seed={seed} time_ms={time_ms}: {error}");
                }
            }
        }
    }
}

fn build_first_stream(database: u64, origin: Origin, times_ms: Range<i64>, is_dropped: bool) -> Stream {
    let stream =
        build_stream(StreamId { keyspace: database, epoch: 1 }, database, origin, times_ms.start, times_ms.end);
    Stream { end: is_dropped.then_some((CommitTime::from_unix_ms(times_ms.end), EndReason::Dropped)), ..stream }
}

fn select_latest_database(streams: Vec<Stream>, periods: &UndatedPeriods) -> u64 {
    History::new("a".into(), streams, periods).build_plan(RestorePoint::Latest, 0).unwrap().stream.keyspace
}

#[test]
fn select_a_live_database_with_a_lower_id() {
    // It was staged before the other one was created, whose clock was ahead.
    let streams = vec![
        build_first_stream(1, Origin::Switched, 3000..5000, false),
        build_first_stream(2, Origin::Created, 10_000..11_000, true),
    ];
    assert_eq!(select_latest_database(streams, &UndatedPeriods::new()), 1);
    // It belongs to a later cluster.
    for start_ms in [3000, 50_000] {
        let streams = vec![
            build_first_stream(1, Origin::Created, start_ms..60_000, false),
            build_first_stream(2, Origin::Created, 1000..2000, false),
        ];
        assert_eq!(select_latest_database(streams, &UndatedPeriods::new()), 1, "start_ms={start_ms}");
    }
}

#[test]
fn order_by_id_and_refuse_dates_beside_a_log_that_leads() {
    let period = CommitTime::from_unix_ms(2000)..CommitTime::from_unix_ms(DAY_MS + 1000);
    let periods = UndatedPeriods::from([(LogId(1), vec![period])]);
    let streams = vec![
        build_first_stream(1, Origin::Created, DAY_MS..DAY_MS + 1, true),
        build_first_stream(2, Origin::Created, 5000..6000, false),
    ];
    assert_eq!(select_latest_database(streams, &periods), 2);

    let history = History::new("a".into(), vec![build_first_stream(1, Origin::Created, 1000..DAY_MS, false)], &periods);
    assert!(history.build_plan(RestorePoint::Time(1999), 0).is_ok());
    for time_ms in [2000, DAY_MS - 1] {
        assert!(matches!(history.build_plan(RestorePoint::Time(time_ms), 0), Err(ArchiveError::NotCovered(_))));
    }
    assert_eq!(history.find_window(0).unwrap(), Some((1000, 1999)));
}
