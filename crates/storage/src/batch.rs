//! The payload of a log entry: mutations that replicas apply in order, atomically, without reading.

use serde::{Deserialize, Serialize};

/// Names one ordered keyspace within a shard. A keyspace that was never written is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyspaceId(pub u64);

#[derive(Debug, Default)]
pub struct WriteBatch {
    encoded: Vec<u8>,
}

impl WriteBatch {
    pub fn put(&mut self, keyspace: KeyspaceId, key: &[u8], value: &[u8]) {
        self.append_mutation(0, keyspace, &[key, value]);
    }

    pub fn delete(&mut self, keyspace: KeyspaceId, key: &[u8]) {
        self.append_mutation(1, keyspace, &[key]);
    }

    /// Adds the next `ExportChunk::data` of an export. All chunks precede the keyspace's first `put` or `delete`.
    pub fn ingest_chunk(&mut self, keyspace: KeyspaceId, chunk: &[u8]) {
        self.append_mutation(2, keyspace, &[chunk]);
    }

    /// Deletes the keyspace. Its id is never used again; existing snapshots stay readable.
    pub fn drop_keyspace(&mut self, keyspace: KeyspaceId) {
        self.append_mutation(3, keyspace, &[]);
    }

    pub fn get_size_bytes(&self) -> usize {
        self.encoded.len()
    }

    fn append_mutation(&mut self, tag: u8, keyspace: KeyspaceId, fields: &[&[u8]]) {
        self.encoded.push(tag);
        self.encoded.extend(keyspace.0.to_le_bytes());
        for field in fields {
            self.encoded.extend((field.len() as u32).to_le_bytes());
            self.encoded.extend(*field);
        }
    }
}
