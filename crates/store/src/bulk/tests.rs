//! A follower's handling of entries that name segments. The tests play its leader.

use crate::test_store::{REGION, TestStore, get_store_address};
use bytes::Bytes;
use hearthdb_base::file_system::FileSystem;
use hearthdb_base::{MemoryFileSystem, ShardId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::replication::{
    Append, AppendResult, Entry, GroupMessage, LogPosition, Membership, MessageBody, ReplicationMessage,
    SnapshotMetadata,
};
use hearthdb_protocol::store::{SegmentMessage, SnapshotChunk, SnapshotProgress, StoreMessage};
use hearthdb_storage::{EncodedSegment, EngineOptions, KeyspaceId, WriteBatch, encode_segment, open_engine};
use std::sync::Arc;
use std::time::Duration;

const SHARD: ShardId = ShardId { region: REGION, index: 2, worker: 0 };
const KEYSPACE: KeyspaceId = KeyspaceId(100);
const LEADER: &str = "founder";
const OTHER_FOLLOWER: &str = "other";
const TERM: u64 = 1;

/// What the follower has sent in response to one message.
#[derive(Debug, Default)]
struct Replies {
    accepted_index: Option<u64>,
    is_append_rejected: bool,
    /// The peer of each `Fetch`.
    fetch_peers: Vec<&'static str>,
    is_segment_served: bool,
    is_snapshot_installed: bool,
    is_snapshot_rejected: bool,
}

fn get_position(index: u64) -> LogPosition {
    LogPosition { term: if index == 0 { 0 } else { TERM }, index }
}

struct Follower {
    store: TestStore,
    disk: Arc<MemoryFileSystem>,
    segment: EncodedSegment,
    /// The only chunk of a copy of the shard.
    snapshot_data: Bytes,
}

impl Follower {
    /// Returns a replica whose log ends at index 1.
    fn start() -> Self {
        Self::start_at_index(1)
    }

    fn start_at_index(index: u64) -> Self {
        let (file_system, directory) = (Arc::new(MemoryFileSystem::new(0)), "engine".to_owned());
        let options = EngineOptions { settings: Default::default(), worker_count: 1, file_system, directory };
        let (mut source, mut batch) = (open_engine(options).unwrap(), WriteBatch::default());
        source.create_shard(SHARD);
        let snapshot_data = source.export_shard(SHARD).export_chunk(None, 1 << 20).unwrap().data;
        batch.put(KEYSPACE, b"key", b"value");
        source.apply(SHARD, 1, &batch.into_bytes()).unwrap();
        let chunk = source.get_snapshot(SHARD, KEYSPACE).export_chunk(None, 1 << 20).unwrap();
        let segment = encode_segment(TERM, 0, KEYSPACE, &[chunk.data]).unwrap();
        let disk = Arc::new(MemoryFileSystem::new(1));
        let mut follower = Self { store: TestStore::open_store(&disk), disk, segment, snapshot_data };
        assert!(follower.send_snapshot(index).is_snapshot_installed);
        follower
    }

    fn restart_after_power_loss(&mut self) {
        self.disk.crash();
        self.store = TestStore::open_store(&self.disk);
    }

    fn send_message(&mut self, sender_name: &str, message: Message) -> Replies {
        self.store.deliver_message(sender_name, message);
        self.collect_replies(Duration::from_millis(2))
    }

    fn collect_replies(&mut self, step: Duration) -> Replies {
        self.store.advance_time(30, step);
        let mut replies = Replies::default();
        for (to, message) in self.store.take_sent_messages() {
            match message {
                Message::Replication(batch) => {
                    for message in batch.messages {
                        let MessageBody::FollowerReply(reply) = message.body else { continue };
                        replies.is_append_rejected |= matches!(reply.result, AppendResult::Rejected { .. });
                        if let AppendResult::Accepted { index } = reply.result {
                            replies.accepted_index = Some(index);
                        }
                    }
                }
                Message::Store(StoreMessage::Segment { message: SegmentMessage::Fetch { .. }, .. }) => {
                    replies.fetch_peers.push(if to == get_store_address(LEADER) { LEADER } else { OTHER_FOLLOWER });
                }
                Message::Store(StoreMessage::Segment { message: SegmentMessage::Contents { .. }, .. }) => {
                    replies.is_segment_served = true;
                }
                Message::Store(StoreMessage::SnapshotReply { progress, .. }) => {
                    replies.is_snapshot_installed |= matches!(progress, SnapshotProgress::Installed);
                    replies.is_snapshot_rejected |= matches!(progress, SnapshotProgress::Rejected);
                }
                _ => {}
            }
        }
        replies
    }

    fn send_snapshot(&mut self, index: u64) -> Replies {
        let voters = [LEADER, "joined", OTHER_FOLLOWER].iter().map(|name| get_store_address(name).node).collect();
        let membership = Membership { voters, ..Membership::default() };
        let chunk = SnapshotChunk {
            shard: SHARD,
            transfer_id: index,
            metadata: SnapshotMetadata { position: get_position(index), membership },
            size_bytes: 0,
            index: 0,
            data: self.snapshot_data.clone(),
            is_last: true,
        };
        self.send_message(LEADER, Message::Store(StoreMessage::SnapshotChunk(Box::new(chunk))))
    }

    fn send_append(&mut self, previous_index: u64, payloads: &[Bytes]) -> Replies {
        let entries = payloads.iter().map(|data| Entry { term: TERM, data: data.clone(), membership: None }).collect();
        let previous = get_position(previous_index);
        let body = MessageBody::Append(Append { previous, previous_history_id: 0, entries, commit_index: 1 });
        let messages = vec![GroupMessage { shard: SHARD, term: TERM, body }];
        let batch = ReplicationMessage { bootstrap_id: None, is_bulk: false, unix_time_ms: 0, messages };
        self.send_message(LEADER, Message::Replication(batch))
    }

    /// Sends the entries 2 to 4, of which 3 names the segment.
    fn send_entries(&mut self) -> Replies {
        self.send_append(1, &[Bytes::new(), self.segment.entry.clone(), Bytes::new()])
    }

    fn send_segment_message(&mut self, sender_name: &str, message: SegmentMessage) -> Replies {
        self.send_message(sender_name, Message::Store(StoreMessage::Segment { shard: SHARD, message }))
    }

    fn send_segment(&mut self, sender_name: &str) -> Replies {
        let EncodedSegment { id, pieces, .. } = self.segment.clone();
        self.send_segment_message(sender_name, SegmentMessage::Contents { id, pieces })
    }

    fn send_unavailable(&mut self, sender_name: &str) -> Replies {
        self.send_segment_message(sender_name, SegmentMessage::Unavailable { number: self.segment.id.number })
    }

    fn has_segment(&mut self) -> bool {
        let request = SegmentMessage::Fetch { id: self.segment.id, log_index: 3 };
        self.send_segment_message(OTHER_FOLLOWER, request).is_segment_served
    }
}

#[test]
fn acknowledge_an_entry_only_once_its_segment_is_durable() {
    let mut follower = Follower::start();
    let replies = follower.send_entries();
    assert_eq!((replies.accepted_index, replies.fetch_peers), (Some(2), vec![LEADER]));
    assert_eq!(follower.send_append(4, &[Bytes::new()]).accepted_index, None);
    assert_eq!(follower.send_segment(LEADER).accepted_index, Some(5));
    follower.restart_after_power_loss();
    assert!(follower.has_segment());
}

#[test]
fn delay_an_entry_while_its_segment_is_corrupt_or_does_not_fit() {
    let mut follower = Follower::start();
    follower.send_entries();
    let (id, pieces) = (follower.segment.id, follower.segment.pieces[1..].to_vec());
    assert_eq!(follower.send_segment_message(LEADER, SegmentMessage::Contents { id, pieces }).accepted_index, None);
    follower.disk.set_capacity_bytes(follower.disk.get_used_bytes());
    assert_eq!(follower.send_segment(LEADER).accepted_index, None);
    follower.disk.set_capacity_bytes(u64::MAX);
    assert_eq!(follower.collect_replies(Duration::from_millis(50)).fetch_peers, [OTHER_FOLLOWER]);
    assert_eq!(follower.send_segment(OTHER_FOLLOWER).accepted_index, Some(4));
}

#[test]
fn accept_a_snapshot_when_no_peer_has_a_segment() {
    let mut follower = Follower::start();
    follower.send_entries();
    assert_eq!(follower.send_unavailable(LEADER).fetch_peers, [OTHER_FOLLOWER]);
    assert!(follower.send_unavailable(OTHER_FOLLOWER).fetch_peers.is_empty());
    // The leader responds to this rejection with a snapshot.
    assert!(follower.send_append(4, &[]).is_append_rejected);
    assert!(follower.send_snapshot(4).is_snapshot_installed);
    assert_eq!(follower.send_append(4, &[Bytes::new()]).accepted_index, Some(5));
}

#[test]
fn reject_a_snapshot_that_would_delete_the_segment_of_a_later_entry() {
    for does_restart in [false, true] {
        let mut follower = Follower::start();
        follower.send_segment(LEADER);
        assert_eq!(follower.send_entries().accepted_index, Some(4));
        if does_restart {
            follower.restart_after_power_loss();
        }
        assert!(follower.send_snapshot(2).is_snapshot_rejected, "does_restart={does_restart}");
        assert!(follower.has_segment(), "does_restart={does_restart}");
        assert!(follower.send_snapshot(4).is_snapshot_installed, "does_restart={does_restart}");
    }
}

#[test]
fn fetch_a_segment_again_that_an_installation_has_deleted() {
    let mut follower = Follower::start();
    follower.send_segment(LEADER);
    assert!(follower.send_snapshot(2).is_snapshot_installed);
    let replies = follower.send_append(2, &[follower.segment.entry.clone()]);
    assert_eq!((replies.accepted_index, replies.fetch_peers), (None, vec![LEADER]));
}

#[test]
fn start_empty_if_the_log_names_a_segment_and_the_files_are_gone() {
    for names_segment in [false, true] {
        let mut follower = Follower::start_at_index(0);
        follower.send_segment(LEADER);
        let payload = if names_segment { follower.segment.entry.clone() } else { Bytes::new() };
        assert_eq!(follower.send_append(0, &[Bytes::new(), payload]).accepted_index, Some(2));
        follower.disk.remove_directory("worker-0/engine").unwrap();
        follower.store = TestStore::open_store(&follower.disk);
        let replies = follower.send_append(2, &[]);
        assert_eq!(
            (replies.is_append_rejected, replies.accepted_index),
            (names_segment, (!names_segment).then_some(2))
        );
    }
}
