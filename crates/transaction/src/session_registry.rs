//! A store's part of the registry that `hearthdb_protocol::session_registry` describes. It exists only in memory.

use hearthdb_base::Instant;
use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::session_registry::{SessionFact, SessionRecord, UNKNOWN_REQUIREMENT};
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

/// Transactions do not evict retryable writes, and the large records of object mappers evict neither.
pub struct SessionRegistry {
    transactions: RecordTable,
    /// An evicted record moves to `transactions` without its statement hashes, so its transaction can still commit.
    large_transactions: RecordTable,
    writes: RecordTable,
}

struct RecordTable {
    records: LruCache<SessionKey, Entry, FxBuildHasher>,
    memory_bytes: usize,
    /// No record that was used after this time has been lost.
    complete_since: Instant,
}

struct Entry {
    record: SessionRecord,
    /// The table's `complete_since` when it added the entry.
    complete_since: Instant,
    last_use_time: Instant,
}

fn compute_memory_bytes(record: &SessionRecord) -> usize {
    ENTRY_BYTES + size_of_val(&record.facts[..])
}

fn is_statement_hash(fact: &SessionFact) -> bool {
    use SessionFact::{PreviousRan, Ran, RequiresWrite, Wrote};
    matches!(fact, Wrote { .. } | RequiresWrite { .. } | Ran { .. } | PreviousRan { .. })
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
        }
    }

    /// Returns the session's record after `record` is merged into it, and for how long no fact of it has been lost.
    pub fn add_record(&mut self, mut record: SessionRecord, now: Instant) -> (SessionRecord, Duration) {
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
        let mut complete_since = table.complete_since;
        if let Some(known_entry) = table.remove_entry(session).or_else(|| self.large_transactions.remove_entry(session))
        {
            record.merge_record(known_entry.record);
            complete_since = known_entry.complete_since;
        }
        record.facts.truncate(MAX_FACT_COUNT);
        let entry = Entry { record: record.clone(), complete_since, last_use_time: now };
        if record.facts.iter().filter(|fact| is_statement_hash(fact)).count() > MAX_ORDINARY_HASH_COUNT {
            self.large_transactions.insert_entry(entry);
        } else {
            table.insert_entry(entry);
        }
        while let Some(mut entry) = self.large_transactions.evict_excess_entry() {
            discard_statement_hashes(&mut entry.record);
            self.transactions.insert_entry(entry);
        }
        while self.transactions.evict_excess_entry().or_else(|| self.writes.evict_excess_entry()).is_some() {}
        (record, now - complete_since)
    }
}

impl RecordTable {
    fn new(now: Instant) -> Self {
        Self { records: LruCache::unbounded_with_hasher(FxBuildHasher), memory_bytes: 0, complete_since: now }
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
        self.complete_since = self.complete_since.max(entry.last_use_time);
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
            |session, seconds| registry.add_record(build_record(session, 1, 1), get_time(seconds)).1.as_secs();
        for session in 1..=(MAX_REGISTRY_BYTES / ENTRY_BYTES) as u128 {
            assert_eq!(get_age_s(0, 20), 10);
            get_age_s(session, 20);
        }
        assert_eq!([get_age_s(0, 25), get_age_s(1, 25)], [15, 5]);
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
