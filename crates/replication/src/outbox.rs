//! Collects outgoing messages into one batch per peer and channel, and holds back those that wait for a sync.

use crate::log::FrameNumber;
use hearthdb_base::{Address, NodeId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::replication::{DiskSpace, GroupMessage, MessageBody, ReplicationMessage};
use hearthdb_protocol::worker::Context;
use std::collections::VecDeque;

#[derive(Default)]
pub struct Outbox {
    pub bootstrap_id: Option<u64>,
    batches: Vec<(NodeId, ReplicationMessage)>,
    /// Empty vectors whose capacity later batches reuse.
    spare_vectors: Vec<Vec<GroupMessage>>,
    /// Sorted by the frame that each message waits for.
    deferred: VecDeque<(FrameNumber, NodeId, GroupMessage)>,
}

impl Outbox {
    pub fn push_message(&mut self, to: NodeId, is_bulk: bool, message: GroupMessage) {
        let index = self.batches.iter().position(|(node, batch)| *node == to && batch.is_bulk == is_bulk);
        let index = index.unwrap_or_else(|| {
            let messages = self.spare_vectors.pop().unwrap_or_default();
            let batch = ReplicationMessage { bootstrap_id: self.bootstrap_id, is_bulk, unix_time_ms: 0, messages };
            self.batches.push((to, batch));
            self.batches.len() - 1
        });
        self.batches[index].1.messages.push(message);
    }

    pub fn defer_message(&mut self, frame: FrameNumber, to: NodeId, message: GroupMessage) {
        let index = self.deferred.partition_point(|(other_frame, ..)| *other_frame <= frame);
        self.deferred.insert(index, (frame, to, message));
    }

    /// Replies report the current `space`, because the write that they waited for may have found the disk full.
    pub fn release_messages(&mut self, durable_frame: FrameNumber, space: DiskSpace) {
        while let Some((_, to, mut message)) = self.deferred.pop_front_if(|(frame, ..)| *frame <= durable_frame) {
            if let MessageBody::FollowerReply(reply) = &mut message.body {
                reply.disk.space = space;
            }
            self.push_message(to, false, message);
        }
    }

    pub fn send_batches(&mut self, context: &mut dyn Context) {
        for (node, batch) in self.batches.drain(..) {
            let message =
                Message::Replication(ReplicationMessage { unix_time_ms: context.get_unix_time_ms(), ..batch });
            context.send_message(Address { node, ..context.get_address() }, &message);
            if let Message::Replication(mut batch) = message {
                batch.messages.clear();
                self.spare_vectors.push(batch.messages);
            }
        }
    }
}
