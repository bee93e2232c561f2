//! Runs a cursor against modelled shards with unrelated clocks, moves, new shards, failed reads and resumptions.

use super::*;
use hearthdb_protocol::feed::FeedItem;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const DATABASE_COUNT: usize = 40;

#[derive(Clone, Copy)]
enum ModelRecord {
    Commit { database: u8, sequence: u32 },
    Arrival { source: ShardId },
}

struct Model {
    random: StdRng,
    /// By shard, its next time and its records.
    shards: Vec<(u64, Vec<(CommitTime, ModelRecord)>)>,
    /// By database, its shard and its number of commits.
    databases: Vec<(usize, u32)>,
}

fn build_shard_id(index: usize) -> ShardId {
    ShardId { region: RegionId(1), index: index as u32 + ShardId::FIRST_DATA_INDEX, worker: 0 }
}

impl Model {
    fn add_shard(&mut self) {
        self.shards.push((self.random.random_range(1..2000), Vec::new()));
    }

    fn append_record(&mut self, index: usize, record: ModelRecord) {
        let (next_time, records) = &mut self.shards[index];
        records.push((CommitTime(*next_time), record));
        *next_time += 1;
    }

    fn commit_or_move(&mut self) {
        let database = self.random.random_range(0..DATABASE_COUNT);
        let (source, sequence) = self.databases[database];
        let target = self.random.random_range(0..self.shards.len());
        if self.random.random_bool(0.15) && target != source {
            self.shards[target].0 = self.shards[target].0.max(self.shards[source].0);
            self.append_record(target, ModelRecord::Arrival { source: build_shard_id(source) });
            self.databases[database].0 = target;
        } else {
            self.append_record(source, ModelRecord::Commit { database: database as u8, sequence });
            self.databases[database].1 += 1;
        }
    }

    fn read_batch(&mut self, read: &PlannedRead) -> Box<FeedBatch> {
        let (next_time, records) = &self.shards[(read.shard.index - ShardId::FIRST_DATA_INDEX) as usize];
        let watermark = CommitTime(*next_time);
        let start = match read.start {
            FeedStart::Now => FeedPosition::from_time(watermark),
            FeedStart::Complete(position) | FeedStart::Continued(position) => position,
        };
        let (mut batch, mut documents) = (FeedBatch { end: start, watermark, ..FeedBatch::default() }, Vec::new());
        let max_count = read.max_event_count.min(self.random.random_range(1..8)) as usize;
        let mut remaining = records.iter().filter(|(time, _)| FeedPosition { time: *time, offset: 1 } > start);
        for (time, record) in remaining.by_ref().take(max_count) {
            let kind = match *record {
                ModelRecord::Arrival { source } => FeedItemKind::Barrier { source: Some(source) },
                ModelRecord::Commit { database, sequence } => {
                    documents.extend([database].into_iter().chain(sequence.to_be_bytes()));
                    FeedItemKind::Event { size_bytes: 5 }
                }
            };
            batch.end = FeedPosition { time: *time, offset: 1 };
            batch.items.push(FeedItem { position: batch.end, kind });
        }
        if remaining.next().is_none() {
            batch.end = batch.end.max(FeedPosition::from_time(watermark));
        }
        Box::new(FeedBatch { documents: documents.into(), ..batch })
    }
}

fn check_seed(seed: u64, initial_shard_count: usize) {
    let mut model = Model { random: StdRng::seed_from_u64(seed), shards: Vec::new(), databases: Vec::new() };
    (0..initial_shard_count).for_each(|_| model.add_shard());
    model.databases.extend((0..DATABASE_COUNT).map(|index| (index % initial_shard_count, 0)));
    let (mut cursor, mut now) = (FeedCursor::new(FeedScope::default(), FeedOrigin::Now), Instant::default());
    // By database: the next new sequence number, and the next one of this cursor.
    let (mut delivered_counts, mut next_sequences) = ([0; DATABASE_COUNT], [None; DATABASE_COUNT]);
    let (mut token, mut known_shard_count) = (None, initial_shard_count);
    for step in 0..1500 {
        let is_busy = step < 500 && token.is_some();
        if is_busy {
            (0..model.random.random_range(0..6)).for_each(|_| model.commit_or_move());
            if model.random.random_bool(0.01) {
                model.add_shard();
            }
        }
        // A front's map lags.
        if !is_busy || model.random.random_bool(0.2) {
            known_shard_count = model.shards.len();
        }
        (0..known_shard_count).for_each(|index| cursor.add_shard(build_shard_id(index)));
        now = now + Duration::from_secs(1);
        let (batch_size, mut batches) = (model.random.random_range(1..30), Vec::new());
        for read in cursor.plan_round(now, batch_size) {
            match is_busy && model.random.random_bool(0.2) {
                true => cursor.record_failed_read(read.shard, now, Duration::from_millis(1500)),
                false => batches.push((read.shard, model.read_batch(&read))),
            }
        }
        let events = cursor.finish_round(now, &batches, batch_size).unwrap();
        let is_resumed = is_busy && model.random.random_bool(0.05);
        let consumed_count = if is_resumed { model.random.random_range(0..=events.len()) } else { events.len() };
        for event in &events[..consumed_count] {
            let (database, sequence) =
                (event.document[0] as usize, u32::from_be_bytes(*event.document.last_chunk().unwrap()));
            assert!(sequence <= delivered_counts[database], "seed={seed}: a gap precedes sequence={sequence}");
            assert_eq!(*next_sequences[database].get_or_insert(sequence), sequence, "seed={seed}");
            delivered_counts[database] = delivered_counts[database].max(sequence + 1);
            (next_sequences[database], token) = (Some(sequence + 1), Some(event.token_digits.clone()));
        }
        if events.is_empty() && cursor.is_open() {
            token = Some(cursor.encode_token(None));
        }
        if is_resumed {
            let token = FeedToken::decode_digits(token.as_ref().unwrap()).unwrap();
            (cursor, next_sequences) = (FeedCursor::new(token.scope, FeedOrigin::Token(token)), [None; DATABASE_COUNT]);
        }
        assert!(token.as_ref().is_none_or(|digits| digits.len() < 400), "seed={seed}");
    }
    for (database, (_, commit_count)) in model.databases.iter().enumerate() {
        assert_eq!(delivered_counts[database], *commit_count, "seed={seed} database={database}");
        assert!(next_sequences[database].is_none_or(|next| next == *commit_count), "seed={seed} database={database}");
    }
}

#[test]
fn deliver_each_database_in_order_without_a_gap() {
    (0..40).for_each(|seed| check_seed(seed, [2, 5, 30][seed as usize % 3]));
}

/// Databases commit and move while the shards confirm their starts, at different times.
fn check_opening(seed: u64, shard_count: usize) {
    let mut model = Model { random: StdRng::seed_from_u64(seed), shards: Vec::new(), databases: Vec::new() };
    (0..shard_count).for_each(|_| model.add_shard());
    model.databases.extend((0..DATABASE_COUNT).map(|index| (index % shard_count, 0)));
    let (mut cursor, mut now) = (FeedCursor::new(FeedScope::default(), FeedOrigin::Now), Instant::default());
    let (mut databases_at_open, mut sequences) = (None, vec![Vec::new(); DATABASE_COUNT]);
    for step in 0..3000 {
        // The front learns of the last shard late.
        (0..shard_count - usize::from(step < 2)).for_each(|index| cursor.add_shard(build_shard_id(index)));
        now = now + Duration::from_secs(2);
        let mut batches = Vec::new();
        for read in cursor.plan_round(now, 100) {
            (0..if step < 30 { 10 } else { 0 }).for_each(|_| model.commit_or_move());
            match model.random.random_bool(0.2) || (step < 2 && batches.is_empty()) {
                true => cursor.record_failed_read(read.shard, now, Duration::from_millis(100)),
                false => batches.push((read.shard, model.read_batch(&read))),
            }
        }
        for event in cursor.finish_round(now, &batches, 100).unwrap() {
            sequences[event.document[0] as usize].push(u32::from_be_bytes(*event.document.last_chunk().unwrap()));
        }
        if cursor.is_open() {
            databases_at_open.get_or_insert_with(|| model.databases.clone());
            // A token has exact positions for this few shards, so a resumed feed repeats nothing.
            if step < 60 && model.random.random_bool(0.3) {
                let token = FeedToken::decode_digits(&cursor.encode_token(None)).unwrap();
                cursor = FeedCursor::new(token.scope, FeedOrigin::Token(token));
            }
        }
    }
    for (database, (_, count_at_open)) in databases_at_open.unwrap().into_iter().enumerate() {
        let first_sequence = sequences[database].first().map_or(count_at_open, |first| count_at_open.min(*first));
        let expected = Vec::from_iter(first_sequence..model.databases[database].1);
        assert_eq!(sequences[database], expected, "seed={seed} database={database}");
    }
}

#[test]
fn deliver_a_suffix_of_each_database_that_moves_during_the_opening() {
    (0..30).for_each(|seed| check_opening(seed, [2, 5, 12][seed as usize % 3]));
}

#[test]
fn bound_the_rounds_and_the_token_of_3072_shards() {
    let mut model = Model { random: StdRng::seed_from_u64(0), shards: Vec::new(), databases: Vec::new() };
    let mut cursor = FeedCursor::new(FeedScope::default(), FeedOrigin::Time(CommitTime(1)));
    for index in 0..3072 {
        model.add_shard();
        model.append_record(index, ModelRecord::Commit { database: 0, sequence: 0 });
        cursor.add_shard(build_shard_id(index));
    }
    let (mut now, mut read_count, mut event_count) = (Instant::default(), 0, 0);
    while now < Instant::default() + Duration::from_secs(10) {
        let reads = cursor.plan_round(now, usize::MAX);
        assert!(reads.len() <= MAX_ROUND_SHARD_COUNT);
        let batches = Vec::from_iter(reads.iter().map(|read| (read.shard, model.read_batch(read))));
        let events = cursor.finish_round(now, &batches, usize::MAX).unwrap();
        assert!(events.iter().all(|event| event.token_digits.len() < 400));
        (read_count, event_count) = (read_count + reads.len(), event_count + events.len());
        now = cursor.find_next_read_time().unwrap().max(now);
    }
    assert_eq!(event_count, 3072);
    assert!(read_count <= 2 * 3072 + 20_000, "read_count={read_count}");
}

#[test]
fn deliver_nothing_until_every_shard_has_the_new_roles() {
    let mut model = Model { random: StdRng::seed_from_u64(1), shards: Vec::new(), databases: Vec::new() };
    let (mut cursor, now) = (FeedCursor::new(FeedScope::default(), FeedOrigin::Now), Instant::default());
    let shard_count = 2 * MAX_ROUND_SHARD_COUNT + 1;
    for index in 0..shard_count {
        model.shards.push((1, Vec::new()));
        cursor.add_shard(build_shard_id(index));
    }
    let run_round = |cursor: &mut FeedCursor, model: &mut Model| {
        let reads = cursor.plan_round(now, 1);
        let batches = Vec::from_iter(reads.iter().map(|read| (read.shard, model.read_batch(read))));
        (reads, cursor.finish_round(now, &batches, 1).unwrap())
    };
    while !cursor.is_delivering() {
        run_round(&mut cursor, &mut model);
    }
    (0..shard_count).for_each(|index| model.append_record(index, ModelRecord::Commit { database: 0, sequence: 0 }));
    cursor.set_role_hash(7);
    let mut subscribed_shards = std::collections::BTreeSet::new();
    loop {
        let (reads, events) = run_round(&mut cursor, &mut model);
        subscribed_shards.extend(reads.iter().map(|read| read.shard));
        if !events.is_empty() {
            break;
        }
        assert_eq!(cursor.checkpoint.role_hash, 0);
    }
    assert_eq!(subscribed_shards.len(), shard_count);
}
