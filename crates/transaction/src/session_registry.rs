//! A store's part of the registry that `hearthdb_protocol::session_registry` describes. It exists only in memory.

use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::session_registry::{SessionFact, SessionRecord};
use lru::LruCache;
use rustc_hash::FxBuildHasher;

/// Above this a table forgets its least recently used sessions. It holds about 200,000 ordinary ones.
const MAX_REGISTRY_BYTES: usize = 32 << 20;
/// The key, the record, and the overhead of the table and the allocator.
const ENTRY_BYTES: usize = 128;
/// Bounds a client that repeats one `txnNumber` indefinitely.
const MAX_FACT_COUNT: usize = 4096;

/// The large records of object mappers' transactions do not evict those of retryable writes.
#[derive(Default)]
pub struct SessionRegistry {
    transactions: RecordTable,
    writes: RecordTable,
}

struct RecordTable {
    records: LruCache<SessionKey, SessionRecord, FxBuildHasher>,
    memory_bytes: usize,
}

impl Default for RecordTable {
    fn default() -> Self {
        Self { records: LruCache::unbounded_with_hasher(FxBuildHasher), memory_bytes: 0 }
    }
}

fn compute_memory_bytes(record: &SessionRecord) -> usize {
    ENTRY_BYTES + size_of_val(&record.facts[..])
}

impl SessionRegistry {
    /// Returns the session's record after `record` is merged into it.
    pub fn add_record(&mut self, record: SessionRecord) -> SessionRecord {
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
        if is_write { &mut self.writes } else { &mut self.transactions }.add_record(record)
    }
}

impl RecordTable {
    fn add_record(&mut self, mut record: SessionRecord) -> SessionRecord {
        if let Some(known_record) = self.records.pop(&record.id.session) {
            self.memory_bytes -= compute_memory_bytes(&known_record);
            record.merge_record(known_record);
        }
        record.facts.truncate(MAX_FACT_COUNT);
        self.memory_bytes += compute_memory_bytes(&record);
        self.records.put(record.id.session, record.clone());
        while self.memory_bytes > MAX_REGISTRY_BYTES
            && let Some((_, evicted_record)) = self.records.pop_lru()
        {
            self.memory_bytes -= compute_memory_bytes(&evicted_record);
        }
        record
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

    #[test]
    fn keep_the_facts_of_the_highest_number() {
        let mut registry = SessionRegistry::default();
        for (number, owner, expected) in
            [(5, 1, (5, 1)), (5, 1, (5, 1)), (5, 2, (5, 2)), (4, 3, (5, 2)), (6, 3, (6, 1))]
        {
            let record = registry.add_record(build_record(0, number, owner));
            assert_eq!((record.id.number, record.facts.len()), expected);
        }
    }

    #[test]
    fn keep_a_write_beside_large_transactions() {
        let mut registry = SessionRegistry::default();
        let facts = vec![SessionFact::Sent { attempt: 1, database: hearthdb_base::DatabaseId(1) }];
        registry.add_record(SessionRecord { facts: facts.clone(), ..build_record(0, 1, 1) });
        for session in 1..=10_000 {
            let facts = (0..256).map(|hash| SessionFact::Wrote { hash, count: 1 }).collect();
            registry.add_record(SessionRecord { facts, ..build_record(session, 1, 1) });
        }
        assert_eq!(registry.add_record(SessionRecord { facts: Vec::new(), ..build_record(0, 1, 1) }).facts, facts);
    }

    #[test]
    fn forget_the_oldest_sessions_at_the_memory_limit() {
        let mut registry = SessionRegistry::default();
        let session_count = (MAX_REGISTRY_BYTES / ENTRY_BYTES) as u128;
        (0..=session_count).for_each(|session| drop(registry.add_record(build_record(session, 1, 1))));
        assert_eq!(registry.add_record(build_record(0, 1, 2)).facts.len(), 1);
        assert_eq!(registry.add_record(build_record(session_count, 1, 2)).facts.len(), 2);
    }
}
