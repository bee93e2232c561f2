//! A store's part of the registry that `hearthdb_protocol::session_registry` describes. It exists only in memory.

use hearthdb_base::Instant;
use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::session_registry::{
    CopiedRecord, RecordCoverage, SessionFact, SessionRecord, TableAges, UNKNOWN_REQUIREMENT,
};
use lru::LruCache;
use rustc_hash::FxBuildHasher;
use std::collections::BTreeSet;
use std::time::Duration;

/// Above this a table forgets its least recently used sessions. It holds about 150,000 ordinary ones.
const MAX_REGISTRY_BYTES: usize = 32 << 20;
/// The key, the record, and the overhead of the table and the allocator.
const ENTRY_BYTES: usize = 144;
/// Bounds a client that repeats one `txnNumber` indefinitely.
const MAX_FACT_COUNT: usize = 4096;
/// A record with more statement hashes belongs to `large_transactions`.
const MAX_ORDINARY_HASH_COUNT: usize = 4;
/// A page of a copy ends once its records use this much memory, which about 700 ordinary ones do.
const PAGE_MEMORY_BYTES: usize = 128 << 10;

/// Transactions do not evict retryable writes, and the large records of object mappers evict neither.
pub struct SessionRegistry {
    transactions: RecordTable,
    /// An evicted record moves to `transactions` without its statement hashes, so its transaction can still commit.
    large_transactions: RecordTable,
    writes: RecordTable,
    is_recovered: bool,
    /// The store's start, or the latest time at which it was no voter.
    join_time: Instant,
    last_snapshot_time: Option<Instant>,
}

/// The sessions that a registry held at `time`.
pub struct RegistrySnapshot {
    sessions: Vec<SessionKey>,
    time: Instant,
    ages: TableAges,
}

struct RecordTable {
    records: LruCache<SessionKey, Entry, FxBuildHasher>,
    memory_bytes: usize,
    /// The store's start, or the end of its latest recovery.
    start_time: Instant,
    /// The table covers this period before `start_time`.
    recovered_duration: Duration,
    /// No record that was used after this time has been evicted.
    complete_since: Option<Instant>,
    /// The latest `Entry::abort_time` of an evicted record.
    evicted_abort_time: Option<Instant>,
}

struct Entry {
    record: SessionRecord,
    /// The table's `complete_since` when it added the entry.
    complete_since: Option<Instant>,
    last_use_time: Instant,
    /// No fact with `is_abort` has been registered after this time, for any `txnNumber`.
    abort_time: Option<Instant>,
    has_copied_facts: bool,
}

fn compute_memory_bytes(record: &SessionRecord) -> usize {
    ENTRY_BYTES + size_of_val(&record.facts[..])
}

fn is_statement_hash(fact: &SessionFact) -> bool {
    use SessionFact::{PreviousRan, Ran, RequiresWrite, Wrote};
    matches!(fact, Wrote { .. } | RequiresWrite { .. } | Ran { .. } | PreviousRan { .. })
}

/// A front that refuses a statement of another front's transaction may register only `FollowsAbort` in its own region.
fn is_abort(fact: &SessionFact) -> bool {
    matches!(fact, SessionFact::Aborted | SessionFact::FollowsAbort { .. })
}

fn is_large_record(record: &SessionRecord) -> bool {
    record.facts.iter().filter(|fact| is_statement_hash(fact)).count() > MAX_ORDINARY_HASH_COUNT
}

/// Replaces the lists of writes in `record` with facts that refuse every rerun.
fn discard_statement_hashes(record: &mut SessionRecord) {
    let facts = record.facts.iter().filter_map(|fact| match fact {
        SessionFact::Wrote { .. } => Some(SessionFact::HasUntrackedWrites),
        SessionFact::RequiresWrite { .. } => Some(UNKNOWN_REQUIREMENT),
        _ => (!is_statement_hash(fact)).then_some(*fact),
    });
    record.facts = Vec::from_iter(BTreeSet::from_iter(facts));
}

impl SessionRegistry {
    pub fn new(now: Instant) -> Self {
        Self {
            transactions: RecordTable::new(now),
            large_transactions: RecordTable::new(now),
            writes: RecordTable::new(now),
            is_recovered: false,
            join_time: now,
            last_snapshot_time: None,
        }
    }

    /// Returns the session's record after `record` is merged into it.
    pub fn add_record(&mut self, mut record: SessionRecord, now: Instant) -> (SessionRecord, RecordCoverage) {
        let is_write = self.writes.records.contains(&record.id.session)
            || matches!(
                record.facts.first(),
                Some(
                    SessionFact::Sent { .. }
                        | SessionFact::Answered { .. }
                        | SessionFact::Failed { .. }
                        | SessionFact::Rejected { .. }
                        | SessionFact::UsedNumber
                )
            );
        let session = record.id.session;
        let table = if is_write { &mut self.writes } else { &mut self.transactions };
        let (mut complete_since, mut has_copied_facts) = (table.complete_since, false);
        let mut abort_time = record.facts.iter().any(is_abort).then_some(now);
        if let Some(known_entry) = table.remove_entry(session).or_else(|| self.large_transactions.remove_entry(session))
        {
            has_copied_facts = known_entry.has_copied_facts && known_entry.record.id.number >= record.id.number;
            record.merge_record(known_entry.record);
            complete_since = known_entry.complete_since;
            abort_time = abort_time.max(known_entry.abort_time);
        }
        record.facts.truncate(MAX_FACT_COUNT);
        let coverage = RecordCoverage {
            age: table.compute_age(complete_since, now),
            abort_age: table.compute_age(table.evicted_abort_time, now),
            is_recovered: self.is_recovered,
            has_copied_facts,
            snapshot_age: self.last_snapshot_time.map(|time| now - time),
        };
        let entry = Entry { record: record.clone(), complete_since, last_use_time: now, abort_time, has_copied_facts };
        if is_large_record(&record) {
            self.large_transactions.insert_entry(entry);
        } else {
            table.insert_entry(entry);
        }
        self.evict_excess_entries();
        (record, coverage)
    }

    fn evict_excess_entries(&mut self) {
        while let Some(mut entry) = self.large_transactions.evict_excess_entry() {
            discard_statement_hashes(&mut entry.record);
            self.transactions.insert_entry(entry);
        }
        while self.transactions.evict_excess_entry().or_else(|| self.writes.evict_excess_entry()).is_some() {}
    }

    pub fn compute_table_ages(&self, now: Instant) -> TableAges {
        [&self.transactions, &self.writes].map(|table| table.compute_age(table.complete_since, now))
    }

    pub fn create_snapshot(&mut self, now: Instant) -> RegistrySnapshot {
        self.last_snapshot_time = Some(now);
        let tables = [&self.transactions, &self.large_transactions, &self.writes];
        let sessions = tables.into_iter().flat_map(|table| table.records.iter().map(|(session, _)| *session)).collect();
        RegistrySnapshot { sessions, time: now, ages: self.compute_table_ages(now) }
    }

    /// Returns a page of the records of `snapshot` from `index` on, the index of the next page, and the ages for which
    /// the pages up to this one have omitted nothing.
    pub fn export_records(
        &self,
        snapshot: &RegistrySnapshot,
        mut index: usize,
        now: Instant,
    ) -> (Vec<CopiedRecord>, Option<usize>, TableAges) {
        let tables = [(&self.transactions, false), (&self.writes, true), (&self.large_transactions, false)];
        let (mut records, mut memory_bytes) = (Vec::new(), 0);
        while let Some(session) = snapshot.sessions.get(index).filter(|_| memory_bytes < PAGE_MEMORY_BYTES) {
            index += 1;
            records.extend(tables.iter().find_map(|&(table, is_write)| {
                let entry = table.records.peek(session)?;
                memory_bytes += compute_memory_bytes(&entry.record);
                Some(CopiedRecord { record: entry.record.clone(), is_write, idle_duration: now - entry.last_use_time })
            }));
        }
        let current_ages = self.compute_table_ages(now);
        let ages = std::array::from_fn(|table| {
            current_ages[table].min(snapshot.ages[table].saturating_add(now - snapshot.time))
        });
        (records, (index < snapshot.sessions.len()).then_some(index), ages)
    }

    /// Merges a record of another store. A new one is evicted before all present ones.
    pub fn import_record(&mut self, CopiedRecord { record, is_write, idle_duration }: CopiedRecord, now: Instant) {
        let session = record.id.session;
        let last_use_time = Instant::default() + (now - Instant::default()).saturating_sub(idle_duration);
        let tables = [&mut self.transactions, &mut self.large_transactions, &mut self.writes];
        let default_index = if is_write { 2 } else { usize::from(is_large_record(&record)) };
        let table_index = tables.iter().position(|table| table.records.contains(&session)).unwrap_or(default_index);
        let table = &mut *tables[table_index];
        if let Some(entry) = table.records.peek_mut(&session) {
            let own_record = entry.record.clone();
            entry.record.merge_record(record);
            entry.record.facts.truncate(MAX_FACT_COUNT);
            entry.record.facts.shrink_to_fit();
            entry.has_copied_facts |= (entry.record.id, &entry.record.facts) != (own_record.id, &own_record.facts);
            entry.last_use_time = entry.last_use_time.max(last_use_time);
            entry.abort_time = entry.abort_time.max(Some(last_use_time));
            table.memory_bytes += compute_memory_bytes(&entry.record);
            table.memory_bytes -= compute_memory_bytes(&own_record);
        } else {
            let (complete_since, abort_time) = (table.complete_since, Some(last_use_time));
            table.insert_entry(Entry { record, complete_since, last_use_time, abort_time, has_copied_facts: true });
            table.records.demote(&session);
        }
        self.evict_excess_entries();
    }

    pub fn is_recovered(&self) -> bool {
        self.is_recovered
    }

    /// Called while the store is no voter, so that fronts do not send it their facts.
    pub fn require_recovery(&mut self, now: Instant) {
        (self.is_recovered, self.join_time) = (false, now);
    }

    /// Records that the imported copies together are complete for `ages`. Earlier uptime counts only as a voter.
    pub fn finish_recovery(&mut self, ages: TableAges, now: Instant) {
        self.is_recovered = true;
        for (table, age) in [&mut self.transactions, &mut self.writes].into_iter().zip(ages) {
            (table.start_time, table.recovered_duration) = (now, age.max(now - self.join_time));
        }
    }
}

impl RecordTable {
    fn new(now: Instant) -> Self {
        Self {
            records: LruCache::unbounded_with_hasher(FxBuildHasher),
            memory_bytes: 0,
            start_time: now,
            recovered_duration: Duration::ZERO,
            complete_since: None,
            evicted_abort_time: None,
        }
    }

    fn compute_age(&self, complete_since: Option<Instant>, now: Instant) -> Duration {
        let max_age = (now - self.start_time).saturating_add(self.recovered_duration);
        complete_since.map_or(max_age, |time| max_age.min(now - time))
    }

    fn insert_entry(&mut self, entry: Entry) {
        self.memory_bytes += compute_memory_bytes(&entry.record);
        self.records.put(entry.record.id.session, entry);
    }

    fn remove_entry(&mut self, session: SessionKey) -> Option<Entry> {
        self.records.pop(&session).inspect(|entry| self.memory_bytes -= compute_memory_bytes(&entry.record))
    }

    /// Removes the least recently used entry if the table exceeds `MAX_REGISTRY_BYTES`.
    fn evict_excess_entry(&mut self) -> Option<Entry> {
        let (&session, entry) = self.records.peek_lru().filter(|_| self.memory_bytes > MAX_REGISTRY_BYTES)?;
        self.complete_since = self.complete_since.max(Some(entry.last_use_time));
        self.evicted_abort_time = self.evicted_abort_time.max(entry.abort_time);
        self.remove_entry(session)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hearthdb_protocol::data::TransactionId;

    fn build_record(session: u128, number: u64, owner: u64) -> SessionRecord {
        let id = TransactionId { session: SessionKey(session.to_le_bytes()), number };
        SessionRecord { id, facts: vec![SessionFact::Started { owner }] }
    }

    fn add_record(registry: &mut SessionRegistry, record: SessionRecord) -> SessionRecord {
        registry.add_record(record, Instant::default()).0
    }

    #[test]
    fn report_the_time_since_a_record_may_have_been_lost() {
        let get_time = |seconds| Instant::default() + Duration::from_secs(seconds);
        let mut registry = SessionRegistry::new(get_time(10));
        let mut get_age_s =
            |session, seconds| registry.add_record(build_record(session, 1, 1), get_time(seconds)).1.age.as_secs();
        for session in 1..=(MAX_REGISTRY_BYTES / ENTRY_BYTES) as u128 {
            assert_eq!(get_age_s(0, 20), 10);
            get_age_s(session, 20);
        }
        assert_eq!([get_age_s(0, 25), get_age_s(1, 25)], [15, 5]);
    }

    #[test]
    fn report_the_time_since_an_abort_may_have_been_lost() {
        let get_time = |seconds| Instant::default() + Duration::from_secs(seconds);
        let follows_abort = SessionFact::FollowsAbort { split_count: 0 };
        for (fact, expected_age_s) in [(SessionFact::Ended, 20), (SessionFact::Aborted, 15), (follows_abort, 15)] {
            let mut registry = SessionRegistry::new(get_time(10));
            registry.add_record(SessionRecord { facts: vec![fact], ..build_record(0, 1, 1) }, get_time(15));
            // The session's later transaction removes the fact from its record.
            for session in 0..=(MAX_REGISTRY_BYTES / ENTRY_BYTES) as u128 {
                registry.add_record(build_record(session, 3, 1), get_time(20));
            }
            let coverage = registry.add_record(build_record(0, 1, 1), get_time(30)).1;
            assert_eq!([coverage.age.as_secs(), coverage.abort_age.as_secs()], [10, expected_age_s], "fact={fact:?}");
        }
    }

    #[test]
    fn copy_a_full_registry_with_its_eviction_order_and_age() {
        let get_time = |seconds| Instant::default() + Duration::from_secs(seconds);
        let session_count = (MAX_REGISTRY_BYTES / ENTRY_BYTES) as u64;
        let (mut source, now) = (SessionRegistry::new(get_time(0)), get_time(session_count));
        for session in 0..session_count {
            source.add_record(build_record(session.into(), 1, 1), get_time(session));
        }
        let (mut target, snapshot) = (SessionRegistry::new(now), source.create_snapshot(now));
        target.add_record(build_record(u128::MAX, 1, 1), now);
        let mut next_index = Some(0);
        while let Some(index) = next_index {
            let (records, index, ages) = source.export_records(&snapshot, index, now);
            records.into_iter().for_each(|record| target.import_record(record, now));
            next_index = index;
            if index.is_none() {
                target.finish_recovery(ages, now);
            }
        }
        // The target's own record has evicted the oldest copied one.
        let expected_age = source.compute_table_ages(now)[0] - Duration::from_secs(1);
        assert_eq!(target.compute_table_ages(now), [expected_age, Duration::from_secs(session_count)]);
        let (record, coverage) = target.add_record(build_record((session_count - 1).into(), 1, 2), now);
        assert_eq!((record.facts.len(), coverage.has_copied_facts), (2, true));
        let (record, coverage) = target.add_record(build_record(u128::MAX, 1, 2), now);
        assert_eq!((record.facts.len(), coverage.has_copied_facts), (2, false));
    }

    #[test]
    fn cover_only_the_copied_period_and_the_time_as_a_voter() {
        let get_time = |seconds| Instant::default() + Duration::from_secs(seconds);
        for (join_time_s, expected_age_s) in [(0, 101), (98, 6)] {
            let mut registry = SessionRegistry::new(get_time(0));
            registry.require_recovery(get_time(join_time_s));
            registry.finish_recovery([Duration::from_secs(5); 2], get_time(100));
            let coverage = registry.add_record(build_record(0, 1, 1), get_time(101)).1;
            assert_eq!(coverage.age.as_secs(), expected_age_s, "join_time_s={join_time_s}");
        }
    }

    #[test]
    fn keep_the_facts_of_the_highest_number() {
        let mut registry = SessionRegistry::new(Instant::default());
        for (number, owner, expected) in
            [(5, 1, (5, 1)), (5, 1, (5, 1)), (5, 2, (5, 2)), (4, 3, (5, 2)), (6, 3, (6, 1))]
        {
            let record = add_record(&mut registry, build_record(0, number, owner));
            let own_fact_count = record.facts.iter().filter(|fact| **fact != SessionFact::FollowsStart).count();
            assert_eq!((record.id.number, own_fact_count), expected);
        }
    }

    #[test]
    fn keep_a_write_beside_large_transactions() {
        let mut registry = SessionRegistry::new(Instant::default());
        let facts = vec![SessionFact::Sent { attempt: 1, database: hearthdb_base::DatabaseId(1) }];
        add_record(&mut registry, SessionRecord { facts: facts.clone(), ..build_record(0, 1, 1) });
        for session in 1..=10_000 {
            let facts = (0..256).map(|hash| SessionFact::Wrote { hash, count: 1 }).collect();
            add_record(&mut registry, SessionRecord { facts, ..build_record(session, 1, 1) });
        }
        assert_eq!(
            add_record(&mut registry, SessionRecord { facts: Vec::new(), ..build_record(0, 1, 1) }).facts,
            facts
        );
    }

    #[test]
    fn keep_the_starts_of_open_transactions_beside_large_transactions() {
        let mut registry = SessionRegistry::new(Instant::default());
        add_record(&mut registry, build_record(0, 1, 1));
        for session in 1..=10_000 {
            let mut record = build_record(session, 1, 1);
            record.facts.extend((0..256).map(|hash| SessionFact::Wrote { hash, count: 1 }));
            add_record(&mut registry, record);
        }
        let mut get_facts = |session, number| {
            add_record(&mut registry, SessionRecord { facts: Vec::new(), ..build_record(session, number, 1) }).facts
        };
        let start = SessionFact::Started { owner: 1 };
        assert_eq!(get_facts(0, 1), [start]);
        assert_eq!(get_facts(1, 1), [start, SessionFact::HasUntrackedWrites]);
        assert_eq!(get_facts(1, 2), [UNKNOWN_REQUIREMENT, SessionFact::FollowsStart]);
    }

    #[test]
    fn forget_the_oldest_sessions_at_the_memory_limit() {
        let mut registry = SessionRegistry::new(Instant::default());
        let session_count = (MAX_REGISTRY_BYTES / ENTRY_BYTES) as u128;
        (0..=session_count).for_each(|session| drop(add_record(&mut registry, build_record(session, 1, 1))));
        assert_eq!(add_record(&mut registry, build_record(0, 1, 2)).facts.len(), 1);
        assert_eq!(add_record(&mut registry, build_record(session_count, 1, 2)).facts.len(), 2);
    }
}
