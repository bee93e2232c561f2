//! The key-value accesses of the Pulsewell workload.

use crate::harness::{Harness, Operation, SHARD_COUNT};
use crate::{Arguments, Workload};
use hearthdb_storage::{KeyspaceId, ScanRange, Snapshot, WriteBatch};
use rand::prelude::*;
use rand_distr::{Exp1, LogNormal, Zipf};
use std::time::Duration;

const HABIT_COUNT: u64 = 12;
const OUTCOME_BYTES: usize = 30;
const MEAN_EDIT_DISTANCE: f64 = 20.0;
const NEW_LEADER_ROUND_COUNT: usize = 6;
const WAKE_COUNT: u64 = 500;
const MOVE_COUNT: u64 = 100;

#[derive(Clone, Copy)]
enum Table {
    Outcomes,
    Profile,
    Habits,
    Checkins,
    CheckinsByDay,
    Entries,
    EntriesByTime,
}

fn encode_key(table: Table, fields: &[u64]) -> Vec<u8> {
    let mut key = vec![table as u8, 2];
    for field in fields {
        key.push(0x20);
        key.extend(field.to_be_bytes());
    }
    key
}

/// Produces word-like text that LZ4 compresses about as well as prose.
struct Generator {
    random: SmallRng,
    corpus: Vec<u8>,
}

impl Generator {
    fn new() -> Self {
        let mut random = SmallRng::seed_from_u64(0);
        let generate_word =
            |_| (0..random.random_range(2..9)).map(|_| random.random_range(b'a'..=b'z')).chain([b' ']).collect();
        let words: Vec<Vec<u8>> = (0..8000).map(generate_word).collect();
        let ranks = Zipf::new(words.len() as f64, 1.1).expect("valid parameters").sample_iter(&mut random);
        let corpus = ranks.take(1 << 20).flat_map(|rank| &words[rank as usize - 1]).copied().collect();
        Self { random, corpus }
    }

    fn generate_document(&mut self, text_length: usize) -> Vec<u8> {
        let start = self.random.random_range(0..self.corpus.len() - text_length);
        [b"_id........user_id........created_at........revision........text", &self.corpus[start..][..text_length]]
            .concat()
    }

    fn put_entry(&mut self, batch: &mut WriteBatch, keyspace: KeyspaceId, id: u64, is_new: bool) {
        let text_length: f64 =
            LogNormal::from_mean_cv(1900.0, 0.66).expect("valid parameters").sample(&mut self.random);
        batch.put(keyspace, &encode_key(Table::Entries, &[id]), &self.generate_document(text_length as usize));
        if is_new {
            batch.put(keyspace, &encode_key(Table::EntriesByTime, &[id * 86_400_000, id]), &[]);
        }
    }

    fn put_checkin(&mut self, batch: &mut WriteBatch, keyspace: KeyspaceId, habit: u64, day: u64) {
        let key = encode_key(Table::Checkins, &[day * HABIT_COUNT + habit]);
        batch.put(keyspace, &key, &self.generate_document(86));
        batch.put(keyspace, &encode_key(Table::CheckinsByDay, &[habit, day]), &key[2..]);
    }

    fn put_habit(&mut self, batch: &mut WriteBatch, keyspace: KeyspaceId, habit: u64) {
        batch.put(keyspace, &encode_key(Table::Habits, &[habit]), &self.generate_document(236));
    }

    /// Rewrites one of 256 buckets, which has a record for each of its sessions that has written the database.
    fn put_outcome(&mut self, batch: &mut WriteBatch, keyspace: KeyspaceId, commit_count: u64) {
        let mut bucket = vec![0; OUTCOME_BYTES * (1 + commit_count / 400).min(4) as usize];
        self.random.fill_bytes(&mut bucket);
        batch.put(keyspace, &[0, Table::Outcomes as u8, self.random.random()], &bucket);
    }

    fn put_profile(&mut self, batch: &mut WriteBatch, keyspace: KeyspaceId) {
        batch.put(keyspace, &encode_key(Table::Profile, &[0]), &self.generate_document(436));
    }
}

fn read_row(harness: &mut Harness, snapshot: &dyn Snapshot, key: Vec<u8>, should_exist: bool) {
    let operation = if should_exist { Operation::Get } else { Operation::GetAbsent };
    assert_eq!(harness.read(operation, |mode| snapshot.get(&key, mode)).is_some(), should_exist);
}

fn read_last_rows(harness: &mut Harness, snapshot: &dyn Snapshot, prefix: Vec<u8>, limit: usize) {
    let (end, mut rows) = ([&prefix[..], &[0xff]].concat(), Vec::with_capacity(limit));
    let range = ScanRange { start: &prefix, end: &end, is_reverse: true, limit };
    harness.read(Operation::Scan, |mode| snapshot.scan(range, mode, &mut rows));
    assert_eq!(rows.len(), limit);
}

#[derive(Clone, Copy)]
struct Journal {
    day_counts: [u64; HABIT_COUNT as usize],
    entry_count: u64,
    transaction_count: u64,
}

fn run_transaction(
    harness: &mut Harness,
    generator: &mut Generator,
    database: u64,
    journal: &mut Journal,
    is_leader: bool,
) {
    let snapshot = is_leader.then(|| harness.get_snapshot(database));
    journal.transaction_count += 1;
    if let Some(snapshot) = &snapshot {
        let key = [0, Table::Outcomes as u8, generator.random.random()];
        harness.read(Operation::Get, |mode| snapshot.get_in_group(&key, 2, mode));
    }
    match generator.random.random_range(0..100) {
        0..45 => {
            let habit = generator.random.random_range(0..HABIT_COUNT);
            let day = journal.day_counts[habit as usize];
            if let Some(snapshot) = snapshot {
                read_row(harness, &*snapshot, encode_key(Table::Habits, &[habit]), true);
                read_last_rows(harness, &*snapshot, encode_key(Table::CheckinsByDay, &[habit]), 1);
                read_row(harness, &*snapshot, encode_key(Table::Checkins, &[(day - 1) * HABIT_COUNT + habit]), true);
                read_row(harness, &*snapshot, encode_key(Table::Checkins, &[day * HABIT_COUNT + habit]), false);
                read_row(harness, &*snapshot, encode_key(Table::CheckinsByDay, &[habit, day]), false);
            }
            harness.apply_batch(database, |batch, keyspace| {
                generator.put_outcome(batch, keyspace, journal.transaction_count);
                generator.put_habit(batch, keyspace, habit);
                generator.put_checkin(batch, keyspace, habit, day);
            });
            journal.day_counts[habit as usize] += 1;
        }
        45..70 => {
            if let Some(snapshot) = snapshot {
                read_row(harness, &*snapshot, encode_key(Table::Profile, &[0]), true);
                read_row(harness, &*snapshot, encode_key(Table::Entries, &[journal.entry_count]), false);
            }
            harness.apply_batch(database, |batch, keyspace| {
                generator.put_outcome(batch, keyspace, journal.transaction_count);
                generator.put_profile(batch, keyspace);
                generator.put_entry(batch, keyspace, journal.entry_count, true);
            });
            journal.entry_count += 1;
        }
        70..80 => {
            let distance = generator.random.sample::<f64, _>(Exp1) * MEAN_EDIT_DISTANCE;
            let id = (journal.entry_count - 1).saturating_sub(distance as u64);
            if let Some(snapshot) = snapshot {
                read_row(harness, &*snapshot, encode_key(Table::Entries, &[id]), true);
            }
            harness.apply_batch(database, |batch, keyspace| {
                generator.put_outcome(batch, keyspace, journal.transaction_count);
                generator.put_entry(batch, keyspace, id, false);
            });
        }
        _ => {
            let Some(snapshot) = snapshot else { return };
            read_row(harness, &*snapshot, encode_key(Table::Profile, &[0]), true);
            read_last_rows(harness, &*snapshot, encode_key(Table::Habits, &[]), HABIT_COUNT as usize);
            let entry_count = journal.entry_count.min(10);
            read_last_rows(harness, &*snapshot, encode_key(Table::EntriesByTime, &[]), entry_count as usize);
            for age in 1..=entry_count {
                read_row(harness, &*snapshot, encode_key(Table::Entries, &[journal.entry_count - age]), true);
            }
        }
    }
}

fn move_database(harness: &mut Harness, source: u64, target: u64) {
    let (snapshot, mut position) = (harness.get_snapshot(source), None);
    loop {
        let chunk = harness.read(Operation::Export, |_| snapshot.export_chunk(position.clone(), 512 << 10));
        harness.apply_batch(target, |batch, keyspace| batch.ingest_chunk(keyspace, &chunk.data));
        position = chunk.next_position;
        if position.is_none() {
            return harness.apply_batch(source, WriteBatch::drop_keyspace);
        }
    }
}

pub fn run_journals(harness: &mut Harness, arguments: &Arguments) {
    let (mut generator, database_count) = (Generator::new(), arguments.databases);
    let (day_count, entry_count) = (arguments.database_kb / 8, arguments.database_kb * 3 / 8);
    for database in 0..database_count {
        harness.apply_batch(database, |batch, keyspace| {
            generator.put_profile(batch, keyspace);
            for habit in 0..HABIT_COUNT {
                generator.put_habit(batch, keyspace, habit);
                (0..day_count).for_each(|day| generator.put_checkin(batch, keyspace, habit, day));
            }
            (0..entry_count).for_each(|id| generator.put_entry(batch, keyspace, id, true));
        });
    }
    harness.report_phase("load", database_count);

    let journal = Journal { day_counts: [day_count; _], entry_count, transaction_count: 0 };
    let (mut journals, is_leader) = (vec![journal; database_count as usize], arguments.workload == Workload::Leader);
    let ranks = Zipf::new(database_count as f64, 0.8).expect("there are databases");
    let mut ranked_databases = Vec::from_iter(0..database_count);
    ranked_databases.shuffle(&mut generator.random);
    let mut run_round = |harness: &mut Harness, transaction_count: u64, is_leader: bool| {
        for _ in 0..transaction_count {
            arguments.cold_rate.inspect(|rate| harness.advance_cold_time(Duration::from_secs(1) / rate.get()));
            let database = ranked_databases[ranks.sample(&mut generator.random) as usize - 1];
            run_transaction(harness, &mut generator, database, &mut journals[database as usize], is_leader);
        }
    };
    for remaining_round_count in (0..arguments.rounds).rev() {
        run_round(harness, arguments.transactions, is_leader);
        let report = if remaining_round_count == 0 { Harness::report_phase } else { Harness::report_round };
        report(harness, "transactions", arguments.transactions);
    }
    // Each of these rounds is about two seconds of a new leader's load, at 0.25 transactions per database and second.
    for _ in 0..if is_leader { 0 } else { NEW_LEADER_ROUND_COUNT } {
        run_round(harness, database_count.div_ceil(2), true);
        harness.report_round("new leader", database_count.div_ceil(2));
    }
    harness.report_phase("checkpoint", 1);

    harness.restart_engine();
    let wake_count = WAKE_COUNT.min(database_count);
    // The neighbour of each database loads the blocks of the keyspace table, which a running store has cached.
    let databases = Vec::from_iter((0..wake_count).map(|index| index * database_count / wake_count));
    for database in &databases {
        let snapshot = harness.get_snapshot(database + SHARD_COUNT);
        harness.read(Operation::Get, |mode| snapshot.estimate_size_bytes(mode));
    }
    harness.report_phase("descriptors", wake_count);
    for database in databases {
        harness.clear_page_cache_model();
        run_transaction(harness, &mut generator, database, &mut journals[database as usize], true);
    }
    harness.report_round("first transactions", wake_count);
    harness.report_phase("their checkpoint", wake_count);

    let move_count = MOVE_COUNT.min(database_count);
    (database_count - move_count..database_count)
        .for_each(|source| move_database(harness, source, source + move_count));
    harness.report_phase("moves", move_count);
}
