//! Compares the engine with an in-memory model under random operations, job orders, full disks and crashes.
//! In the end, no file may hold a key or a value that is no longer live.
//!
//! `HEARTHDB_SEED_COUNT` sets the number of seeds.

use crate::driver::{ALL_ROWS, collect_chunks, copy_borrowed_rows, generate_bytes, get_options, get_shard, read_rows};
use bytes::Bytes;
use hearthdb_base::{Instant, Job, JobOutput, MemoryFileSystem, ShardId};
use hearthdb_storage::*;
use imbl::OrdMap;
use rand::prelude::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const SHARD_COUNT: u32 = 2;
const OPERATION_COUNT: usize = 1500;
const DEADLINE_S: u64 = 20;
/// Long keys and values contain a marker of this length, which starts with `MARKER_TAG` and is otherwise random.
const MARKER_BYTES: usize = 16;
const MARKER_TAG: [u8; 2] = [0xe5, 0x5e];

type Rows = OrdMap<Bytes, Bytes>;
type Writes = Vec<(Bytes, Option<Bytes>)>;

#[derive(Clone)]
struct MultipartCommit {
    writes: Writes,
    parts: Vec<Bytes>,
    appended_part_count: usize,
}

#[derive(Clone, Default)]
struct Keyspace {
    rows: Rows,
    /// The chunks that are still to be ingested. Until then the keyspace holds a prefix of `rows`.
    pending_chunks: VecDeque<Bytes>,
    parts_state: Option<MultipartCommit>,
    /// Every row that the keyspace has replaced or deleted since its last purge request.
    unpurged_rows: imbl::Vector<(Bytes, Bytes)>,
}

impl Keyspace {
    fn apply_writes(&mut self, writes: Writes) {
        for (key, value) in writes {
            let replaced = match value {
                Some(value) => self.rows.insert(key.clone(), value),
                None => self.rows.remove(&key),
            };
            // A tombstone holds its key even if no row had it.
            self.unpurged_rows.push_back((key, replaced.unwrap_or_default()));
        }
    }
}

fn generate_marker(random: &mut SmallRng) -> Vec<u8> {
    [&MARKER_TAG[..], &generate_bytes(random, MARKER_BYTES - MARKER_TAG.len())].concat()
}

fn find_markers(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.windows(MARKER_BYTES).filter(|window| window[0] == MARKER_TAG[0] && window[1] == MARKER_TAG[1])
}

type Keyspaces = OrdMap<KeyspaceId, Keyspace>;

#[derive(Default)]
struct Shard {
    /// The index of the current state in `Simulation::states`, which is also its log index. `None` if removed.
    state_index: Option<usize>,
    /// The values of `state_index` that a crash may leave, oldest first.
    recoverable_indexes: Vec<Option<usize>>,
    /// The states of finished imports, which a crash may also leave.
    imported_indexes: BTreeSet<usize>,
    import: Option<(VecDeque<Bytes>, Checkpoint)>,
}

struct Simulation {
    random: SmallRng,
    disk: MemoryFileSystem,
    options: EngineOptions,
    engine: Box<dyn Engine>,
    now: Instant,
    started_jobs: Vec<Job>,
    finished_jobs: Vec<JobOutput>,
    states: Vec<Keyspaces>,
    shards: BTreeMap<ShardId, Shard>,
    snapshots: Vec<(Arc<dyn Snapshot>, Keyspace)>,
    exports: Vec<Arc<dyn ShardExport>>,
    key_count: u32,
    /// Every marker that was ever written.
    markers: BTreeSet<Vec<u8>>,
}

fn get_metadata(state_index: usize) -> Bytes {
    if state_index == 0 { Bytes::new() } else { state_index.to_string().into() }
}

fn take_random<T>(items: &mut Vec<T>, random: &mut SmallRng) -> Option<T> {
    (!items.is_empty()).then(|| items.swap_remove(random.random_range(0..items.len())))
}

fn read_in_either_mode<T>(read: impl Fn(ReadMode) -> Result<T, ReadError>) -> T {
    match read(ReadMode::NonBlocking) {
        Err(ReadError::WouldBlock | ReadError::Pending) => read(ReadMode::Blocking).unwrap(),
        result => result.unwrap(),
    }
}

impl Simulation {
    fn generate_key(&mut self) -> Bytes {
        let number = self.random.random_range(0..self.key_count);
        let prefix = vec![(number % 3) as u8; [0, 7, 40][number as usize % 3]];
        let marker =
            if number % 5 == 4 { generate_marker(&mut SmallRng::seed_from_u64(number.into())) } else { Vec::new() };
        [&prefix, &number.to_be_bytes()[(number.leading_zeros() / 8) as usize..], &marker].concat().into()
    }

    fn generate_value(&mut self) -> Bytes {
        let length = *[0, 5, 30, 30, 100, 700].choose(&mut self.random).unwrap();
        let marker = if length > MARKER_BYTES { generate_marker(&mut self.random) } else { Vec::new() };
        [marker, generate_bytes(&mut self.random, length).repeat(self.random.random_range(1..4))].concat().into()
    }

    fn generate_writes(&mut self, rows: &Rows) -> Writes {
        let row_count = *[1, 3, 10, 150].choose(&mut self.random).unwrap();
        let (keys, delete_probability): (Vec<Bytes>, _) = match self.random.random_range(0..8) {
            0 => (rows.range(self.generate_key()..).take(row_count * 2).map(|(key, _)| key.clone()).collect(), 1.0),
            1 | 2 => ((0..row_count).map(|index| format!("{:06}-{index:03}", self.states.len()).into()).collect(), 0.0),
            _ => ((0..row_count).map(|_| self.generate_key()).collect(), 0.2),
        };
        let generate_write = |key| (key, (!self.random.random_bool(delete_probability)).then(|| self.generate_value()));
        let writes: Writes = keys.into_iter().map(generate_write).collect();
        let fields = writes.iter().flat_map(|(key, value)| [Some(key), value.as_ref()]).flatten();
        self.markers.extend(fields.flat_map(|field| find_markers(field)).map(Vec::from));
        writes
    }

    /// Takes one step of a multipart commit. Parts are cut small, so that crashes, exports and other writes separate
    /// them.
    fn advance_multipart_commit(&mut self, batch: &mut WriteBatch, id: KeyspaceId, keyspace: &mut Keyspace) {
        let mut parts_state =
            keyspace.parts_state.take().filter(|_| self.random.random_bool(0.95)).unwrap_or_else(|| {
                let writes = BTreeMap::from_iter(self.generate_writes(&keyspace.rows));
                let encoded =
                    encode_commit_parts(writes.iter().map(|(key, value)| (&key[..], value.as_deref()))).concat();
                let part_bytes = self.random.random_range(encoded.len() / 3..=encoded.len());
                let parts = encoded.chunks(part_bytes).map(Bytes::copy_from_slice).collect();
                MultipartCommit { writes: writes.into_iter().collect(), parts, appended_part_count: 0 }
            });
        if let Some(part) = parts_state.parts.get(parts_state.appended_part_count) {
            batch.append_part(id, 1, parts_state.appended_part_count, part);
            parts_state.appended_part_count += 1;
            keyspace.parts_state = Some(parts_state);
        } else if self.random.random_bool(0.1) {
            batch.discard_parts(id);
        } else {
            batch.commit_parts(id, parts_state.parts.len());
            keyspace.apply_writes(parts_state.writes);
        }
    }

    fn apply_batch(&mut self, shard: ShardId, mut keyspaces: Keyspaces) {
        let mut batch = WriteBatch::default();
        for _ in 0..self.random.random_range(0..4) {
            let id = keyspaces.keys().copied().nth(self.random.random_range(0..4));
            let Some((id, keyspace)) = id.map(|id| (id, &mut keyspaces[&id])) else {
                let source = take_random(&mut self.snapshots, &mut self.random);
                let copy = source.filter(|(_, source)| source.pending_chunks.is_empty()).map(|(snapshot, source)| {
                    let target_bytes = self.random.random_range(0..40_000);
                    let chunks = collect_chunks(|position| snapshot.export_chunk(position, target_bytes));
                    Keyspace { rows: source.rows, pending_chunks: chunks.into(), ..Keyspace::default() }
                });
                keyspaces.insert(KeyspaceId(self.random.random()), copy.unwrap_or_default());
                continue;
            };
            if self.random.random_bool(0.02) {
                batch.drop_keyspace(id);
                keyspaces.remove(&id);
            } else if let Some(chunk) = keyspace.pending_chunks.pop_front() {
                batch.ingest_chunk(id, &chunk);
            } else if self.random.random_bool(0.04) {
                batch.purge_keyspace(id);
                keyspace.unpurged_rows.clear();
            } else if self.random.random_bool(0.25) {
                self.advance_multipart_commit(&mut batch, id, keyspace);
            } else {
                let writes = self.generate_writes(&keyspace.rows);
                for (key, value) in &writes {
                    match value {
                        Some(value) => batch.put(id, key, value),
                        None => batch.delete(id, key),
                    }
                }
                keyspace.apply_writes(writes);
            }
        }
        let state_index = self.states.len();
        self.states.push(keyspaces);
        self.engine.apply(shard, state_index as u64, &batch.into_bytes()).unwrap();
        self.engine.set_metadata(shard, get_metadata(state_index));
        self.set_state(shard, Some(state_index));
    }

    fn set_state(&mut self, shard: ShardId, state_index: Option<usize>) {
        let shard = self.shards.entry(shard).or_default();
        shard.state_index = state_index;
        shard.recoverable_indexes.push(state_index);
    }

    fn check_snapshot(&mut self, snapshot: &dyn Snapshot, Keyspace { rows, pending_chunks, .. }: &Keyspace) {
        let actual = read_in_either_mode(|mode| read_rows(snapshot, ALL_ROWS, mode));
        let row_count = if pending_chunks.is_empty() { rows.len() } else { actual.len() };
        assert!(actual.into_iter().eq(rows.clone().into_iter().take(row_count)), "a full scan differs");
        for _ in 0..if pending_chunks.is_empty() { 20 } else { 0 } {
            let (start, end) = (self.generate_key(), self.generate_key());
            assert_eq!(read_in_either_mode(|mode| snapshot.get(&start, mode)).as_ref(), rows.get(&start));
            let value = read_in_either_mode(|mode| snapshot.get(&end, mode));
            assert_eq!(value.as_ref(), rows.get(&end));
            let (is_reverse, limit) = (self.random.random(), *[0, 1, 7, 300].choose(&mut self.random).unwrap());
            let range = ScanRange { start: &start, end: &end, is_reverse, limit };
            let mut expected: Vec<_> = rows.range(start.clone()..).take_while(|(key, _)| **key < end).collect();
            if is_reverse {
                expected.reverse();
            }
            let actual = read_in_either_mode(|mode| read_rows(snapshot, range, mode));
            assert!(actual.iter().map(|(key, value)| (key, value)).eq(expected.into_iter().take(limit)), "{range:?}");
            assert!(read_in_either_mode(|mode| copy_borrowed_rows(snapshot, range, mode)) == actual, "{range:?}");
        }
    }

    fn handle_events(&mut self) {
        while let Some(event) = self.engine.poll_event() {
            let (id, state_index) = match &event {
                EngineEvent::Checkpointed { shard, checkpoint }
                | EngineEvent::ImportInstalled { shard, checkpoint } => {
                    (*shard, Some(checkpoint.applied_index as usize))
                }
                EngineEvent::Removed { shard } => (*shard, None),
                EngineEvent::Corrupt { reason, .. } => panic!("unexpected damage: {reason}"),
            };
            let shard = self.shards.get_mut(&id).unwrap();
            if matches!(event, EngineEvent::ImportInstalled { .. }) {
                assert!(shard.imported_indexes.contains(&state_index.unwrap()));
                *shard = Shard::default();
                self.set_state(id, state_index);
            } else {
                let position = shard.recoverable_indexes.iter().position(|index| *index == state_index).unwrap();
                shard.recoverable_indexes.drain(..position);
            }
        }
    }

    fn advance_jobs(&mut self) {
        self.now = self.now + Duration::from_millis(self.random.random_range(0..400));
        self.engine.set_unix_time_ms((self.now.as_micros() / 1000) as i64);
        self.started_jobs.extend(std::iter::from_fn(|| self.engine.poll_job(self.now)));
        if let Some(output) = take_random(&mut self.finished_jobs, &mut self.random) {
            self.engine.handle_job(output);
            self.handle_events();
        }
        self.finished_jobs.extend(take_random(&mut self.started_jobs, &mut self.random).map(Job::run));
        if self.disk.has_failed() {
            self.crash_and_check();
        }
    }

    fn crash_and_check(&mut self) {
        (self.started_jobs, self.finished_jobs, self.snapshots, self.exports) = Default::default();
        self.disk.crash();
        self.engine = open_engine(self.options.clone()).unwrap();
        let recovered: BTreeMap<_, _> = self.engine.list_shards().into_iter().collect();
        for (id, shard) in std::mem::take(&mut self.shards) {
            let state_index = recovered.get(&id).map(|checkpoint| checkpoint.applied_index as usize);
            let is_imported = state_index.is_some_and(|index| shard.imported_indexes.contains(&index));
            assert!(is_imported || shard.recoverable_indexes.contains(&state_index), "recovered state {state_index:?}");
            self.set_state(id, state_index);
            let Some(state_index) = state_index else { continue };
            assert_eq!(recovered[&id].metadata, get_metadata(state_index));
            for (keyspace_id, keyspace) in self.states[state_index].clone() {
                let snapshot = self.engine.get_snapshot(id, keyspace_id);
                self.check_snapshot(&*snapshot, &keyspace);
            }
        }
    }

    /// Runs jobs for `duration_s` after a crash. Then every marker in a file must belong to a live or an uncommitted
    /// row or, unless `is_period_over`, to one that was replaced after its keyspace's last purge request.
    fn check_erasure(&mut self, duration_s: u64, is_period_over: bool) {
        self.disk.set_capacity_bytes(u64::MAX / 2);
        self.crash_and_check();
        for _ in 0..duration_s {
            self.now = self.now + Duration::from_secs(1);
            self.engine.set_unix_time_ms((self.now.as_micros() / 1000) as i64);
            while let Some(job) = self.engine.poll_job(self.now) {
                self.engine.handle_job(job.run());
            }
            self.handle_events();
        }
        let mut erased_markers: BTreeSet<&[u8]> = self.markers.iter().map(Vec::as_slice).collect();
        let states = self.shards.values().filter_map(|shard| Some(&self.states[shard.state_index?]));
        for keyspace in states.flat_map(Keyspaces::values) {
            let unpurged_rows =
                keyspace.unpurged_rows.iter().filter(|_| !is_period_over).map(|(key, value)| (key, value));
            let uncommitted_writes = keyspace.parts_state.iter().flat_map(|parts_state| &parts_state.writes);
            let part_rows = uncommitted_writes.map(|(key, value)| (key, value.as_ref().unwrap_or(key)));
            for (key, value) in keyspace.rows.iter().chain(unpurged_rows).chain(part_rows) {
                find_markers(key).chain(find_markers(value)).for_each(|marker| _ = erased_markers.remove(marker));
            }
        }
        for (path, contents) in self.disk.read_files() {
            let marker = find_markers(&contents).find(|marker| erased_markers.contains(marker));
            assert_eq!(marker, None, "{path} holds an erased row: is_period_over={is_period_over}");
        }
    }

    fn advance_import(&mut self, id: ShardId) {
        let shard = self.shards.get_mut(&id).unwrap();
        if let Some(chunk) = shard.import.as_mut().and_then(|(chunks, _)| chunks.pop_front()) {
            self.engine.import_chunk(id, &chunk).unwrap();
        } else if let Some((_, checkpoint)) = shard.import.take() {
            shard.imported_indexes.insert(checkpoint.applied_index as usize);
            self.engine.finish_import(id, checkpoint);
        } else if let Some(export) = self.exports.pop() {
            let chunks = collect_chunks(|position| export.export_chunk(position, 60_000));
            shard.import = Some((chunks.into(), export.get_checkpoint()));
            self.engine.start_import(id);
        }
    }

    fn run_operation(&mut self) {
        let id = get_shard(self.random.random_range(0..SHARD_COUNT));
        let state = self.shards[&id].state_index.map(|index| self.states[index].clone());
        match (self.random.random_range(0..1000), state) {
            (0..300, _) => self.advance_jobs(),
            (300..380, _) => self.advance_import(id),
            (380..420, _) => {
                if let Some((snapshot, keyspace)) = take_random(&mut self.snapshots, &mut self.random) {
                    self.check_snapshot(&*snapshot, &keyspace);
                }
            }
            (420..424, _) => self.disk.fail_after_operations(self.random.random_range(0..60)),
            (424..428, _) => {
                self.disk.set_capacity_bytes(self.disk.get_used_bytes() + self.random.random_range(0..20_000))
            }
            (428..440, _) => self.disk.set_capacity_bytes(u64::MAX / 2),
            (440, _) => {
                self.engine.remove_shard(id);
                self.shards.get_mut(&id).unwrap().import = None;
                self.set_state(id, None);
            }
            (441..500, None) => {
                self.engine.create_shard(id);
                self.set_state(id, Some(0));
            }
            (_, None) => {}
            (441..446, _) => self.exports.push(self.engine.export_shard(id)),
            (446..500, _) => self.engine.request_checkpoint(id),
            (500..560, Some(keyspaces)) => {
                // Earlier states supply keyspaces that were dropped, or that this shard never had.
                let candidates = keyspaces.keys().chain(self.states.choose(&mut self.random).unwrap().keys().take(1));
                if let Some(keyspace) = candidates.choose(&mut self.random) {
                    let expected = keyspaces.get(keyspace).cloned().unwrap_or_default();
                    self.snapshots.push((self.engine.get_snapshot(id, *keyspace), expected));
                }
            }
            (_, Some(keyspaces)) => self.apply_batch(id, keyspaces),
        }
    }
}

#[test]
fn engine_matches_the_model() {
    for seed in 0..std::env::var("HEARTHDB_SEED_COUNT").map_or(30, |count| count.parse().unwrap()) {
        println!("seed={seed}");
        let (mut random, disk) = (SmallRng::seed_from_u64(seed), MemoryFileSystem::new(seed));
        let mut options = get_options(&disk, *[128 << 10, 1 << 20, 1 << 30].choose(&mut random).unwrap());
        options.settings.max_open_files = 8;
        let period_s = *[80, 100_000].choose(&mut random).unwrap();
        (options.settings.erasure_deadline_seconds, options.settings.purge_period_seconds) = (DEADLINE_S, period_s);
        disk.set_supports_holes(random.random_bool(0.7));
        disk.set_cache_miss_probability(0.1);
        let mut simulation = Simulation {
            key_count: *[20, 500, 5000].choose(&mut random).unwrap(),
            engine: open_engine(options.clone()).unwrap(),
            random,
            disk,
            options,
            now: Instant::default(),
            started_jobs: Vec::new(),
            finished_jobs: Vec::new(),
            states: vec![Keyspaces::new()],
            shards: BTreeMap::new(),
            snapshots: Vec::new(),
            exports: Vec::new(),
            markers: BTreeSet::new(),
        };
        (0..SHARD_COUNT).for_each(|number| simulation.set_state(get_shard(number), None));
        (0..OPERATION_COUNT).for_each(|_| simulation.run_operation());
        simulation.check_erasure(DEADLINE_S, false);
        simulation.now = simulation.now + Duration::from_secs(period_s / 4 * 3);
        simulation.check_erasure(DEADLINE_S, true);
        simulation.crash_and_check();
    }
}
