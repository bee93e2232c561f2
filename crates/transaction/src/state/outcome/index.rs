//! Tells from memory whether the stored record of a session can concern a request. If not, the request reads nothing.
//!
//! A session visits many databases, and its `txnNumber` only rises. So one `SessionTable` per worker has the highest
//! recorded number of each session, and a database needs memory only for the records that matter to a higher number too.
//! A leader scans a database's records once, when it first serves it, and then adds each that it writes.
//!
//! # Invariants
//! - While an `OutcomeIndex` is complete, each record of the database's newest state is in the table or in the filter.
//! - Both may also have records that are replaced, expired or never committed. That only causes a read.
//! - Discarding an index is always safe. Whatever else adds records must do so.

use super::DatabasePosition;
use super::stored::{Bucket, HORIZON_KEY, OUTCOME_KEYS, Record, StoredReply, parse_session_row_key};
use crate::state::view::View;
use hearthdb_base::{DatabaseId, Instant};
use hearthdb_protocol::data::{RetryIdentity, TransactionId};
use hearthdb_storage::{ReadError, ReadMode, ScanRange};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// Fills a hash table of 2 MiB.
const MAX_TABLE_SESSION_COUNT: usize = if cfg!(test) { 24 } else { 57_344 };
/// A reset makes every database scan its records again.
const MIN_RESET_INTERVAL: Duration = Duration::from_mins(10);
/// The worker's thread indexes this many rows in about a millisecond. A database with more has no index.
const MAX_SCAN_ROW_COUNT: usize = 4096;
const MIN_FILTER_KEY_COUNT: usize = if cfg!(test) { 4 } else { 48 };
/// With four bits per key in one word, a full filter matches about 1 in 60 other keys.
const FILTER_KEYS_PER_WORD: usize = 6;

/// The finalizer of SplitMix64.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    value ^ (value >> 31)
}

/// Sessions with the same hash share their entries, which only causes reads.
fn hash_session(session: [u8; 16]) -> u64 {
    let session = u128::from_le_bytes(session);
    mix_bits(mix_bits(session as u64) ^ (session >> 64) as u64)
}

fn hash_command(session_hash: u64, command_hash: u64) -> u64 {
    mix_bits(session_hash.wrapping_add(command_hash))
}

/// What an index keeps of one record.
pub(crate) struct IndexEntry {
    session_hash: u64,
    number: u64,
    /// Set if the record concerns requests with any higher number: all of its session, or those with an equal command.
    filter_key: Option<u64>,
}

impl IndexEntry {
    pub(super) fn new(record: &Record, is_in_bucket: bool) -> Self {
        let (session_hash, fingerprint) = (hash_session(record.session), record.fingerprint);
        let filter_key = match (fingerprint.attempt, fingerprint.command_hash) {
            // Its replacement must remove it from the bucket, or delete its reply.
            _ if is_in_bucket || matches!(record.reply, StoredReply::Separate) => Some(session_hash),
            // See `SessionOutcome::find_repeated_attempt`.
            (Some(_), command_hash) => Some(command_hash.map_or(session_hash, |hash| hash_command(session_hash, hash))),
            (None, _) => None,
        };
        Self { session_hash, number: record.number, filter_key }
    }
}

struct LatestRecord {
    number: u64,
    /// `None` if several databases have that number.
    database: Option<DatabaseId>,
}

/// The highest recorded `txnNumber` of each session, in the indexed databases of one worker.
#[derive(Default)]
pub(crate) struct SessionTable {
    sessions: FxHashMap<u64, LatestRecord>,
    /// Counts the resets, each of which invalidates all indexes.
    generation: u32,
    next_reset_at: Instant,
}

impl SessionTable {
    /// Returns false if the session is new and the table is full.
    fn add_record(&mut self, database: DatabaseId, &IndexEntry { session_hash, number, .. }: &IndexEntry) -> bool {
        let (record, is_full) = (LatestRecord { number, database: Some(database) }, self.is_full());
        match self.sessions.get_mut(&session_hash) {
            Some(latest) if latest.number < number => *latest = record,
            Some(latest) if latest.number == number && latest.database != record.database => latest.database = None,
            Some(_) => {}
            None if is_full => return false,
            None => _ = self.sessions.insert(session_hash, record),
        }
        true
    }

    fn is_full(&self) -> bool {
        self.sessions.len() >= MAX_TABLE_SESSION_COUNT
    }

    /// Removes the sessions that have ended, together with all others.
    fn reset_if_full(&mut self, now: Instant) {
        if self.is_full() && now >= self.next_reset_at {
            self.sessions.clear();
            (self.generation, self.next_reset_at) = (self.generation + 1, now + MIN_RESET_INTERVAL);
        }
    }

    /// Returns whether `database` may have a record of `number` or above, or of the number before, which passes on its
    /// `Numbering`.
    fn may_have_record(&self, database: DatabaseId, session_hash: u64, number: u64) -> bool {
        self.sessions.get(&session_hash).is_some_and(|latest| {
            latest.number >= number || (latest.number + 1 == number && latest.database.is_none_or(|id| id == database))
        })
    }
}

/// The records of a database's newest state, and some that it has replaced.
pub(crate) struct IndexScan {
    /// `None` if the rows are too many, include an inherited filter or do not decode.
    entries: Option<Vec<IndexEntry>>,
    /// The lowest `Bucket::get_newest_position`, or the default without `entries`.
    pub oldest_position: DatabasePosition,
    pub expired_row_count: usize,
}

impl IndexScan {
    pub fn scan_records(view: &View, expiry: DatabasePosition, mode: ReadMode) -> Result<Self, ReadError> {
        let (mut entries, mut oldest_position, mut expired_row_count) = (Vec::new(), DatabasePosition::MAX, 0);
        let (mut row_count, mut is_complete) = (0, true);
        let mut add_row = |key: &[u8], value: &[u8]| {
            row_count += 1;
            let Ok(bucket) = Bucket::decode_row(key, value) else { return is_complete = false };
            is_complete &= bucket.find_filter().is_none();
            let is_in_bucket = parse_session_row_key(key).is_none();
            entries.extend(bucket.records.iter().map(|record| IndexEntry::new(record, is_in_bucket)));
            if key != HORIZON_KEY {
                oldest_position = oldest_position.min(bucket.get_newest_position());
                expired_row_count += usize::from(bucket.get_newest_position() < expiry);
            }
        };
        let (start, end) = (OUTCOME_KEYS.start, OUTCOME_KEYS.end);
        let range = ScanRange { start, end, is_reverse: false, limit: MAX_SCAN_ROW_COUNT };
        view.snapshot.visit_rows(range, mode, &mut add_row)?;
        let unapplied_rows =
            view.iter_unapplied_writes(OUTCOME_KEYS).filter_map(|(key, value)| Some((key, value.as_ref()?)));
        unapplied_rows.take(MAX_SCAN_ROW_COUNT).for_each(|(key, value)| add_row(key, value));
        is_complete &= row_count < MAX_SCAN_ROW_COUNT;
        let oldest_position = if is_complete { oldest_position } else { DatabasePosition::default() };
        Ok(Self { entries: is_complete.then_some(entries), oldest_position, expired_row_count })
    }
}

/// One database's part of the index.
#[derive(Default)]
pub(crate) enum OutcomeIndex {
    #[default]
    Unloaded,
    /// Every request reads its record. The next scan is due at this time.
    Unavailable(Instant),
    Complete {
        /// That of the `SessionTable`.
        generation: u32,
        /// The further keys for which `filter` is sized. The index is then loaded again, without its obsolete keys.
        free_key_count: u16,
        /// A Bloom filter of each `IndexEntry::filter_key`, and of the sessions that the table lacks. Empty without any.
        filter: Box<[u64]>,
    },
}

/// Returns the index of the word and the mask of the bits that stand for `key`.
fn locate_key(filter: &[u64], key: u64) -> (usize, u64) {
    let mask = (0..4).fold(0, |mask, index| mask | 1 << (key >> (6 * index) & 63));
    ((((key >> 32) * filter.len() as u64) >> 32) as usize, mask)
}

fn contains_key(filter: &[u64], key: u64) -> bool {
    let (index, mask) = locate_key(filter, key);
    filter.get(index).is_some_and(|word| word & mask == mask)
}

fn insert_key(filter: &mut [u64], key: u64) {
    let (index, mask) = locate_key(filter, key);
    filter[index] |= mask;
}

fn allocate_filter(key_count: usize) -> Box<[u64]> {
    vec![0; key_count.div_ceil(FILTER_KEYS_PER_WORD)].into()
}

/// Returns the key that the filter of `database` must have.
fn add_to_table(table: &mut SessionTable, database: DatabaseId, entry: &IndexEntry) -> Option<u64> {
    if table.add_record(database, entry) { entry.filter_key } else { Some(entry.session_hash) }
}

impl OutcomeIndex {
    /// `scan` must be of the newest state. Returns `None` if the database cannot have an index now.
    pub fn from_scan(table: &mut SessionTable, database: DatabaseId, scan: &IndexScan, now: Instant) -> Option<Self> {
        let entries = scan.entries.as_ref()?;
        table.reset_if_full(now);
        let keys = Vec::from_iter(entries.iter().filter_map(|entry| add_to_table(table, database, entry)));
        // So many commits precede the next scan that each pays for about three rows.
        let free_key_count = (entries.len() / 2).clamp(MIN_FILTER_KEY_COUNT, MAX_SCAN_ROW_COUNT);
        let mut filter = allocate_filter(if keys.is_empty() { 0 } else { keys.len() + free_key_count });
        keys.into_iter().for_each(|key| insert_key(&mut filter, key));
        Some(Self::Complete { generation: table.generation, free_key_count: free_key_count as u16, filter })
    }

    pub fn needs_scan(&self, table: &SessionTable, now: Instant) -> bool {
        match *self {
            Self::Unloaded => true,
            Self::Unavailable(next_scan_at) => now >= next_scan_at,
            Self::Complete { generation, .. } => generation != table.generation,
        }
    }

    /// Must accompany each proposal of a session row.
    pub fn add_record(&mut self, table: &mut SessionTable, database: DatabaseId, entry: &IndexEntry) {
        let Self::Complete { free_key_count, filter, .. } = self else { return };
        let Some(key) = add_to_table(table, database, entry).filter(|key| !contains_key(filter, *key)) else { return };
        if *free_key_count == 0 {
            return *self = Self::Unloaded;
        }
        if filter.is_empty() {
            *filter = allocate_filter(usize::from(*free_key_count));
        }
        insert_key(filter, key);
        *free_key_count -= 1;
    }

    /// Returns false only if the request `id` has the same effect and response as it would have without any record.
    /// `identity` is that of a write.
    pub fn needs_read(
        &self,
        table: &SessionTable,
        database: DatabaseId,
        id: TransactionId,
        identity: Option<RetryIdentity>,
    ) -> bool {
        let Self::Complete { generation, filter, .. } = self else { return true };
        let matches_session = |session_hash| {
            table.may_have_record(database, session_hash, id.number) || contains_key(filter, session_hash)
        };
        let session_hash = hash_session(id.session.0);
        *generation != table.generation
            || matches_session(session_hash)
            || identity.is_some_and(|identity| {
                matches_session(hash_session(identity.version_1_session.0))
                    || contains_key(filter, hash_command(session_hash, identity.command_hash))
            })
    }

    pub fn get_heap_bytes(&self) -> usize {
        match self {
            Self::Complete { filter, .. } => size_of_val(&**filter),
            _ => 0,
        }
    }
}
