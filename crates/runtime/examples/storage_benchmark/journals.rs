//! The key-value accesses of the Pulsewell workload.

use crate::harness::{Harness, Operation, SHARD_COUNT};
use crate::{Arguments, Workload};
use hearthdb_storage::{ExcerptRequest, KeyspaceId, ScanRange, Snapshot, WriteBatch};
use rand::prelude::*;
use rand_distr::{LogNormal, Zipf};

const HABIT_COUNT: u64 = 12;
const EXCERPT_BYTES: usize = 160;
const WAKE_COUNT: u64 = 500;
const MOVE_COUNT: u64 = 100;

#[derive(Clone, Copy)]
enum Table {
    Definitions = 1,
    Profile,
    Habits,
    Checkins,
    CheckinsByDay,
    Entries,
    EntriesByTime,
}

fn encode_key(table: Table, fields: &[u64]) -> Vec<u8> {
    let mut key = vec![table as u8];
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
        batch.put(keyspace, &encode_key(Table::CheckinsByDay, &[habit, day]), &key[1..]);
    }

    fn put_habit(&mut self, batch: &mut WriteBatch, keyspace: KeyspaceId, habit: u64) {
        batch.put(keyspace, &encode_key(Table::Habits, &[habit]), &self.generate_document(236));
    }

    fn put_profile(&mut self, batch: &mut WriteBatch, keyspace: KeyspaceId) {
        batch.put(keyspace, &encode_key(Table::Profile, &[0]), &self.generate_document(436));
    }
}

fn build_excerpt(key: &[u8], value: &[u8]) -> Option<Vec<u8>> {
    value.get(..EXCERPT_BYTES).filter(|_| key[0] == Table::Entries as u8).map(<[u8]>::to_vec)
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
}

fn run_transaction(
    harness: &mut Harness,
    generator: &mut Generator,
    database: u64,
    journal: &mut Journal,
    is_leader: bool,
) {
    let snapshot = is_leader.then(|| harness.get_snapshot(database));
    if let Some(snapshot) = &snapshot {
        read_row(harness, &**snapshot, encode_key(Table::Definitions, &[]), true);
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
                generator.put_profile(batch, keyspace);
                generator.put_entry(batch, keyspace, journal.entry_count, true);
            });
            journal.entry_count += 1;
        }
        70..80 => {
            let age =
                Zipf::new(journal.entry_count as f64, 1.2).expect("valid parameters").sample(&mut generator.random);
            let id = journal.entry_count - age as u64;
            if let Some(snapshot) = snapshot {
                read_row(harness, &*snapshot, encode_key(Table::Entries, &[id]), true);
            }
            harness.apply_batch(database, |batch, keyspace| generator.put_entry(batch, keyspace, id, false));
        }
        _ => {
            let Some(snapshot) = snapshot else { return };
            read_row(harness, &*snapshot, encode_key(Table::Profile, &[0]), true);
            read_last_rows(harness, &*snapshot, encode_key(Table::Habits, &[]), HABIT_COUNT as usize);
            let entry_count = journal.entry_count.min(10);
            read_last_rows(harness, &*snapshot, encode_key(Table::EntriesByTime, &[]), entry_count as usize);
            for age in 1..=entry_count {
                let key = encode_key(Table::Entries, &[journal.entry_count - age]);
                let request = ExcerptRequest { build: build_excerpt, is_sufficient: &|_| true };
                assert!(harness.read(Operation::Get, |mode| snapshot.get_excerpt(&key, request, mode)).is_some());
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
            batch.put(keyspace, &encode_key(Table::Definitions, &[]), &generator.generate_document(400));
            generator.put_profile(batch, keyspace);
            for habit in 0..HABIT_COUNT {
                generator.put_habit(batch, keyspace, habit);
                (0..day_count).for_each(|day| generator.put_checkin(batch, keyspace, habit, day));
            }
            (0..entry_count).for_each(|id| generator.put_entry(batch, keyspace, id, true));
        });
    }
    harness.report_phase("load", database_count);

    let journal = Journal { day_counts: [day_count; _], entry_count };
    let mut journals = vec![journal; database_count as usize];
    let ranks = Zipf::new(database_count as f64, arguments.zipf_exponent).expect("there are databases");
    let mut run_phase = |harness: &mut Harness, name: &str, transaction_count: u64| {
        for _ in 0..transaction_count {
            let database = ranks.sample(&mut generator.random) as u64 - 1;
            let is_leader = arguments.workload == Workload::Leader
                || (arguments.workload == Workload::Store && database.is_multiple_of(SHARD_COUNT));
            run_transaction(harness, &mut generator, database, &mut journals[database as usize], is_leader);
        }
        harness.report_phase(name, transaction_count.max(1));
    };
    harness.is_cold = false;
    run_phase(harness, "aging", arguments.aging_transactions);
    harness.is_cold = arguments.cold;
    run_phase(harness, "transactions", arguments.transactions);
    for _ in 0..arguments.purge_rounds {
        (0..database_count).for_each(|database| harness.purge_database(database));
        harness.report_phase("purges", database_count);
        run_phase(harness, "transactions", arguments.transactions);
    }

    harness.restart_engine();
    let wake_count = WAKE_COUNT.min(database_count);
    for database in (0..wake_count).map(|index| index * database_count / wake_count) {
        run_transaction(harness, &mut generator, database, &mut journals[database as usize], true);
    }
    harness.report_phase("first transactions", wake_count);

    let move_count = MOVE_COUNT.min(database_count);
    (database_count - move_count..database_count)
        .for_each(|source| move_database(harness, source, source + move_count));
    harness.report_phase("moves", move_count);
}
