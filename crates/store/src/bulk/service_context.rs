//! How a shard's service starts the replication of a segment, and proposes its entry.

use super::BulkJob;
use crate::host::JobOwner;
use crate::leader::ServiceContext;
use bytes::Bytes;
use hearthdb_base::{Job, JobClass, JobId};
use hearthdb_protocol::service::{ProposalId, SegmentContext};
use hearthdb_storage::{KeyspaceId, MoveSizes, encode_segment, find_named_segment};

impl SegmentContext for ServiceContext<'_> {
    fn get_move_sizes(&self) -> MoveSizes {
        let sizes = self.host.engine.get_move_sizes();
        // Only the log retains its data for as long as a replica copy takes. With further segments, a copy that outlasts
        // their retention would be followed by another one, for as long as moves arrive.
        match self.host.replication.has_follower_before_unavailable_entry(self.state.id.shard) {
            true => MoveSizes { min_segment_bytes: usize::MAX, full_segment_bytes: 0, ..sizes },
            false => sizes,
        }
    }

    fn replicate_segment(&mut self, keyspace: KeyspaceId, chunks: Vec<Bytes>) -> JobId {
        let serial = self.state.next_segment_serial.unwrap_or_else(|| self.context.generate_random());
        self.state.next_segment_serial = Some(serial.wrapping_add(1));
        let (service, chunk_bytes) = (self.state.id, chunks.iter().map(|chunk| chunk.len() as u64).sum());
        self.host.bulk_window.segment_bytes += chunk_bytes;
        let job = Job::new(JobClass::Background, move || encode_segment(service.term, serial, keyspace, &chunks));
        self.host.spawn_job(self.context, job, JobOwner::Bulk(BulkJob::Encode { service, chunk_bytes }))
    }

    fn propose_segment(&mut self, entry: Bytes) -> ProposalId {
        let (shard, id) = (self.state.id.shard, find_named_segment(&entry).expect("the entry names a segment"));
        let (proposal, index) = self.state.propose_separate_entry(self.host, entry);
        if let Some(index) = index {
            let is_stored = self.host.engine.claim_segment(shard, id.number, index);
            assert!(is_stored, "entry {index} of shard {shard} names {id:?}, which its leader lacks");
        }
        proposal
    }
}
