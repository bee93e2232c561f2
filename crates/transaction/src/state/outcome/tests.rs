//! Compares the stored records, the index and the expiry with a model, before and after the finalization.

use super::*;
use hearthdb_base::cluster_version::{ClusterVersion, set_thread_version};
use hearthdb_base::{DatabaseId, Instant, RegionId};
use hearthdb_storage::{ExportChunk, ScanRange, Snapshot};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const MODE: ReadMode = ReadMode::NonBlocking;

#[derive(Clone, Default)]
struct StoredRows(BTreeMap<Bytes, Bytes>);

impl Snapshot for StoredRows {
    fn get(&self, key: &[u8], _: ReadMode) -> Result<Option<Bytes>, ReadError> {
        Ok(self.0.get(key).cloned())
    }

    fn scan_batch(
        &self,
        range: ScanRange<'_>,
        _: usize,
        _: ReadMode,
        rows: &mut Vec<(Bytes, Bytes)>,
    ) -> Result<bool, ReadError> {
        let mut remaining = self.0.range::<[u8], _>(crate::state::write_set::to_bounds(range.start, range.end));
        let found = std::iter::from_fn(|| if range.is_reverse { remaining.next_back() } else { remaining.next() });
        rows.extend(found.take(range.limit).map(|(key, value)| (key.clone(), value.clone())));
        Ok(remaining.next().is_none())
    }

    fn estimate_size_bytes(&self, _: ReadMode) -> Result<u64, ReadError> {
        unreachable!()
    }

    fn export_chunk(&self, _: Option<Bytes>, _: usize) -> Result<ExportChunk, ReadError> {
        unreachable!()
    }
}

struct ModelRecord {
    number: u64,
    reply: Option<Bytes>,
    written_at: DatabasePosition,
}

#[derive(Default)]
struct TestDatabase {
    rows: Arc<StoredRows>,
    pending_writes: Arc<WriteSet>,
    index: OutcomeIndex,
    pass: Option<(ExpiryPass, Option<ExpiryBatch>)>,
    /// Includes the expired records.
    model: BTreeMap<[u8; 16], ModelRecord>,
}

impl TestDatabase {
    fn get_view(&self) -> View {
        let (snapshot, pending_writes) = (self.rows.clone(), Some(self.pending_writes.clone()));
        View { snapshot, pending_writes, large_writes: None, definitions_version: None }
    }

    fn apply_writes(&mut self) {
        let StoredRows(rows) = Arc::make_mut(&mut self.rows);
        for (key, value) in std::mem::take(&mut self.pending_writes).iter() {
            match value {
                Some(value) => rows.insert(key.clone(), value.clone()),
                None => rows.remove(key),
            };
        }
    }

    /// With `is_prefetch`, only scans the batch of the next step.
    fn advance_pass(&mut self, expiry: DatabasePosition, is_prefetch: bool) {
        let view = self.get_view();
        let (pass, batch) = self.pass.take().unwrap_or_else(|| (ExpiryPass::new(DatabasePosition::MAX), None));
        let batch =
            batch.map_or_else(|| pass.scan_batch(&view, MODE), |batch| batch.refresh_rows(&view, MODE)).unwrap();
        if is_prefetch {
            return self.pass = Some((pass, Some(batch)));
        }
        let (pass, writes) = pass.plan_step(&view, &batch, expiry, MODE).unwrap();
        Arc::make_mut(&mut self.pending_writes).insert_all(&writes);
        self.pass = (!pass.is_finished()).then_some((pass, None));
    }

    fn check_records(&mut self, expiry: DatabasePosition) {
        self.apply_writes();
        let (view, mut expected_reply_keys, mut record_count) = (self.get_view(), BTreeSet::new(), 0);
        for (&session, expected) in &self.model {
            let outcome = SessionOutcome::load(&view, SessionKey(session), MODE).unwrap();
            let Some(number) = outcome.get_number() else {
                assert!(expected.written_at < expiry, "an unexpired record is lost");
                assert!(load_horizon(&view, SessionKey(session), MODE).unwrap() >= expected.written_at);
                continue;
            };
            assert_eq!((number, outcome.load_reply(&view, MODE).unwrap()), (expected.number, expected.reply.clone()));
            let is_separate = expected.reply.as_ref().is_some_and(|reply| reply.len() > MAX_INLINE_REPLY_BYTES);
            expected_reply_keys.extend(is_separate.then(|| build_reply_key(session)));
            record_count += 1;
        }
        let reply_keys = self.rows.0.keys().filter(|key| key.starts_with(REPLY_KEYS.start));
        assert_eq!(BTreeSet::from_iter(reply_keys.cloned()), expected_reply_keys);
        assert_eq!(list_sessions(&*self.rows, DatabasePosition::default(), MODE).unwrap().latest.len(), record_count);
    }
}

/// The keys have long common prefixes, so that buckets overflow.
fn build_session(serial: u8) -> SessionKey {
    SessionKey(std::array::from_fn(|index| serial >> index.min(7) & 1))
}

fn draw_identity(random: &mut SmallRng, session_count: u8) -> RetryIdentity {
    let attempt = WriteAttempt { worker: 1, region: RegionId(1), connection: random.random(), time_us: 0 };
    RetryIdentity {
        command_hash: random.random_range(0..3),
        version_1_session: build_session(if random.random_bool(0.1) {
            random.random_range(0..session_count)
        } else {
            255
        }),
        attempt: random.random_bool(0.3).then_some(attempt),
        numbering: Numbering::Unknown,
        allows_repetition: false,
    }
}

fn assert_irrelevant(outcome: &SessionOutcome, id: TransactionId) {
    let assumed = SessionOutcome::without_record(id.session, outcome.identity);
    assert!(outcome.get_number() < Some(id.number));
    assert_eq!(outcome.find_repeated_attempt(), None);
    assert_eq!(outcome.derive_numbering(id.number), assumed.derive_numbering(id.number));
}

/// Returns the number of requests without a read.
fn run_seed(seed: u64) -> usize {
    let random = &mut SmallRng::seed_from_u64(seed);
    let (session_count, retention) = (random.random_range(2..120), random.random_range(20..600));
    let (mut table, mut databases) = (SessionTable::default(), <[TestDatabase; 3]>::default());
    let (mut numbers, mut skipped_read_count) = ([0_u64; 256], 0);
    let finalization_index = random.random_range(0..600);
    for index in 1..1500_u64 {
        set_thread_version(ClusterVersion(if index < finalization_index { 4 } else { 5 }));
        let written_at = DatabasePosition { epoch: 1, index };
        let expiry = DatabasePosition { epoch: 1, index: index.saturating_sub(retention) };
        let database_id = DatabaseId(random.random_range(0..3));
        let (database, now) = (&mut databases[database_id.0 as usize], Instant::from_micros(index * 2_000_000));
        match random.random_range(0..100) {
            0..30 => database.apply_writes(),
            30..50 if is_version_5_active() => database.advance_pass(expiry, random.random()),
            50..53 => database.check_records(expiry),
            53 => database.index = OutcomeIndex::Unloaded,
            _ => {}
        }
        let view = database.get_view();
        if is_version_5_active() && database.index.needs_scan(&table, now) {
            let scan = IndexScan::scan_records(&view, expiry, MODE).unwrap();
            database.index = OutcomeIndex::from_scan(&mut table, database_id, &scan, now).unwrap();
        }
        let serial = random.random_range(0..session_count);
        let highest_number = &mut numbers[usize::from(serial)];
        let number = (*highest_number + random.random_range(0..6)).saturating_sub(2);
        *highest_number = number.max(*highest_number);
        let id = TransactionId { session: build_session(serial), number };
        let identity = random.random_bool(0.5).then(|| draw_identity(random, session_count));
        let mut outcome = SessionOutcome::load_for_write(&view, id, identity, MODE).unwrap();
        if !database.index.needs_read(&table, database_id, id, identity) {
            assert_irrelevant(&outcome, id);
            (outcome, skipped_read_count) =
                (SessionOutcome::without_record(id.session, identity), skipped_read_count + 1);
        }
        if outcome.get_number() >= Some(number) {
            continue;
        }
        let reply_bytes = if random.random_bool(0.2) { MAX_INLINE_REPLY_BYTES + 1 } else { 5 };
        let reply = identity.map(|_| Bytes::from(vec![index as u8; reply_bytes]));
        let writes = Arc::make_mut(&mut database.pending_writes);
        if let Some(entry) = outcome.write_record(number, reply.as_ref(), written_at, expiry, writes) {
            database.index.add_record(&mut table, database_id, &entry);
        }
        database.model.insert(id.session.0, ModelRecord { number, reply, written_at });
    }
    for database in &mut databases {
        database.pass = None;
        database.apply_writes();
        while {
            database.advance_pass(DatabasePosition::MAX, false);
            database.pass.is_some()
        } {}
        database.check_records(DatabasePosition::MAX);
        assert_eq!(Vec::from_iter(database.rows.0.keys()), [HORIZON_KEY]);
    }
    skipped_read_count
}

#[test]
fn match_the_model_across_the_finalization() {
    let skipped_read_count: usize = (0..100).map(run_seed).sum();
    assert!(skipped_read_count > 20_000, "skipped_read_count={skipped_read_count}");
}
