//! Sends large messages in segments, so that they delay neither small messages nor the event loop.
//!
//! The payloads of a large message are detached from it. `Frame::Start` carries the rest, and `Frame::Segment`s carry
//! the payloads. Neither side copies or checksums more than one segment at a time.
//!
//! # Invariants
//! - The messages of one `Flow` arrive in order. Flows take turns, one frame each.
//! - At most `window_bytes` of segments, plus one, are unacknowledged. This bounds the bytes in socket buffers and in
//!   the network that a small message waits for.
//! - A window above `MAX_FIXED_WINDOW_BYTES` is used only as far as that wait stays near `MAX_QUEUE_DELAY`.
//! - A payload's `Bytes` is dropped when its last segment is encoded, so its owner can charge for it until then.

use crate::frame::{Frame, encode_frame};
use anyhow::{Context, ensure};
use bytes::Bytes;
use hearthdb_base::adaptive_window::AdaptiveWindow;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{DatabaseId, Instant, ShardId};
use hearthdb_protocol::catalog::{DirectoryRequest, DirectoryResponse, PerFeed};
use hearthdb_protocol::data::{DataOperation, DataRequest, DataResponse};
use hearthdb_protocol::message::{CallId, Message, Request, Response};
use hearthdb_protocol::replication::{GroupMessage, MessageBody, ReplicationMessage};
use hearthdb_protocol::store::{SegmentMessage, StoreMessage};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

const SEGMENT_BYTES: usize = 64 << 10;
/// A statement or a reply is segmented above this size.
const MAX_UNSEGMENTED_CALL_BYTES: usize = 32 << 10;
/// The same for the messages of an ordered flow, of which each flow has few in flight.
const MAX_UNSEGMENTED_ORDERED_BYTES: usize = 128 << 10;
/// One call of `SendQueue::encode_segments` ends after this many bytes.
const STEP_BYTES: usize = 3 * SEGMENT_BYTES;
const MAX_FIXED_WINDOW_BYTES: usize = 512 << 10;
/// Well below the 1.6 s without a response after which a region counts as unreachable.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flow {
    /// Statements and replies whose sizes are within a factor of 4, so that none waits for much larger ones.
    SizeClass(u32),
    /// A shard's log entries, segments or snapshot.
    Shard(ShardId),
    /// The parts of a move.
    Database(DatabaseId),
}

/// Identifies a message that a resend would only repeat.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum CallKey {
    Request(CallId),
    Response(CallId),
}

impl CallKey {
    fn from_message(message: &Message) -> Option<Self> {
        match message {
            Message::Request { call, .. } => Some(Self::Request(*call)),
            Message::Response { call, .. } => Some(Self::Response(*call)),
            _ => None,
        }
    }
}

/// Returns the payloads of `message`, in an order that does not depend on their contents.
fn list_payloads(message: &mut Message) -> Vec<&mut Bytes> {
    match message {
        Message::Request { request: Request::Data(request) | Request::AuthorizedData { request, .. }, .. } => {
            match &mut request.operation {
                DataOperation::Read { statement, .. }
                | DataOperation::GetMore { statement, .. }
                | DataOperation::Write { statement, .. }
                | DataOperation::Begin { statement, .. }
                | DataOperation::Continue { statement, .. } => vec![&mut statement.command],
                _ => Vec::new(),
            }
        }
        Message::Request { request: Request::Transfer(request), .. } => {
            let values = request.part.changes.iter_mut().filter_map(|(_, value)| value.as_mut());
            request.part.chunk.iter_mut().chain(values).collect()
        }
        Message::Response {
            response:
                Response::Data(DataResponse::Executed { reply, .. })
                | Response::TimedData(DataResponse::Executed { reply, .. }, ..),
            ..
        } => vec![reply],
        Message::Request { request: Request::Directory(DirectoryRequest::Push(push)), .. } => {
            let PerFeed { control, names } = &mut push.batches;
            control.iter_mut().chain(names).map(|batch| &mut batch.changes).collect()
        }
        Message::Response { response: Response::Directory(DirectoryResponse::Batches(batches)), .. } => {
            batches.iter_mut().map(|batch| &mut batch.changes).collect()
        }
        Message::Response { response: Response::Directory(DirectoryResponse::SnapshotPage(page)), .. } => {
            page.rows.iter_mut().flat_map(|(key, value)| [key, value]).collect()
        }
        Message::Replication(message) => {
            let appends = message.messages.iter_mut().filter_map(|message| match &mut message.body {
                MessageBody::Append(append) => Some(append),
                _ => None,
            });
            appends.flat_map(|append| &mut append.entries).map(|entry| &mut entry.data).collect()
        }
        Message::Store(StoreMessage::SnapshotChunk(chunk)) => vec![&mut chunk.data],
        Message::Store(StoreMessage::Segment { message: SegmentMessage::Contents { pieces, .. }, .. }) => {
            pieces.iter_mut().collect()
        }
        _ => Vec::new(),
    }
}

struct OutgoingMessage {
    /// Without its payloads. `None` once `Frame::Start` is encoded.
    envelope: Option<Box<Message>>,
    id: u64,
    call: Option<CallKey>,
    /// What remains to be sent.
    payloads: VecDeque<Bytes>,
}

/// The large messages of one connection. Its senders bound it: by their windows, or by charging the payloads.
pub struct SendQueue {
    /// In round-robin order. No queue is empty.
    flows: VecDeque<(Flow, VecDeque<OutgoingMessage>)>,
    calls: FxHashSet<CallKey>,
    last_id: u64,
    unacknowledged_bytes: usize,
    /// When the oldest unacknowledged segment was encoded, or the last acknowledgement arrived if that is later.
    progress_time: Instant,
    /// When each unacknowledged segment was encoded, and its length.
    sent_segments: VecDeque<(Instant, usize)>,
    adaptive_window: AdaptiveWindow,
}

impl Default for SendQueue {
    fn default() -> Self {
        Self {
            flows: VecDeque::new(),
            calls: FxHashSet::default(),
            last_id: 0,
            unacknowledged_bytes: 0,
            progress_time: Instant::default(),
            sent_segments: VecDeque::new(),
            adaptive_window: AdaptiveWindow::new(SEGMENT_BYTES, SEGMENT_BYTES..=usize::MAX, MAX_QUEUE_DELAY),
        }
    }
}

impl SendQueue {
    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    /// Queues the parts of `message` that need segments, and encodes the rest to `output`.
    pub fn add_message(&mut self, message: &Message, output: &mut Vec<u8>) -> anyhow::Result<()> {
        if let Message::Replication(batch) = message
            && batch.messages.iter().any(|message| self.is_segmented_append(message))
        {
            return self.add_replication_message(batch.clone(), output);
        }
        if let Message::Request { request: Request::Data(request), .. } = message
            && let DataOperation::Cancel { call } = request.operation
        {
            let key = CallKey::Request(call);
            self.discard_unsent_message(key);
            // The peer would ignore a cancellation that overtakes its request.
            if let Some((_, queue)) = self.flows.iter_mut().find(|(_, queue)| queue[0].call == Some(key)) {
                self.last_id += 1;
                let envelope = Some(Box::new(message.clone()));
                queue.insert(1, OutgoingMessage { envelope, id: self.last_id, call: None, payloads: VecDeque::new() });
                return Ok(());
            }
        }
        match self.select_flow(message) {
            Some(flow) => self.push_message(flow, message.clone()),
            None => encode_frame(&Frame::Message(message), output)?,
        }
        Ok(())
    }

    /// Only an `Append` depends on the order of messages, and only within its shard.
    fn add_replication_message(&mut self, mut batch: ReplicationMessage, output: &mut Vec<u8>) -> anyhow::Result<()> {
        let messages = mem::take(&mut batch.messages);
        let empty_batch = batch.clone();
        for message in messages {
            if self.is_segmented_append(&message) {
                let (flow, mut own_batch) = (Flow::Shard(message.shard), empty_batch.clone());
                own_batch.messages.push(message);
                self.push_message(flow, Message::Replication(own_batch));
            } else {
                batch.messages.push(message);
            }
        }
        if batch.messages.is_empty() {
            return Ok(());
        }
        encode_frame(&Frame::Message(&Message::Replication(batch)), output)
    }

    fn is_segmented_append(&self, message: &GroupMessage) -> bool {
        let MessageBody::Append(append) = &message.body else { return false };
        let byte_count = append.entries.iter().map(|entry| entry.data.len()).sum();
        self.select_ordered_flow(Flow::Shard(message.shard), byte_count).is_some()
    }

    fn select_ordered_flow(&self, flow: Flow, byte_count: usize) -> Option<Flow> {
        (byte_count > MAX_UNSEGMENTED_ORDERED_BYTES || self.flows.iter().any(|(other, _)| *other == flow))
            .then_some(flow)
    }

    fn select_flow(&self, message: &Message) -> Option<Flow> {
        let byte_count = match message {
            Message::Request { request: Request::Data(request) | Request::AuthorizedData { request, .. }, .. } => {
                request.operation.get_statement()?.command.len()
            }
            Message::Response {
                response:
                    Response::Data(DataResponse::Executed { reply, .. })
                    | Response::TimedData(DataResponse::Executed { reply, .. }, ..),
                ..
            } => reply.len(),
            Message::Request { request: Request::Directory(DirectoryRequest::Push(push)), .. }
                if is_version_5_active() =>
            {
                push.count_batch_bytes()
            }
            Message::Response { response: Response::Directory(response), .. } if is_version_5_active() => {
                match response {
                    DirectoryResponse::Batches(batches) => batches.iter().map(|batch| batch.changes.len()).sum(),
                    DirectoryResponse::SnapshotPage(page) => {
                        page.rows.iter().map(|(key, value)| key.len() + value.len()).sum()
                    }
                    _ => return None,
                }
            }
            Message::Request { request: Request::Transfer(request), .. } => {
                let values = request.part.changes.iter().filter_map(|(_, value)| value.as_ref());
                let byte_count = request.part.chunk.iter().chain(values).map(Bytes::len).sum();
                return self.select_ordered_flow(Flow::Database(request.database), byte_count);
            }
            Message::Store(StoreMessage::SnapshotChunk(chunk)) => {
                return self.select_ordered_flow(Flow::Shard(chunk.shard), chunk.data.len());
            }
            Message::Store(StoreMessage::Segment { shard, message: SegmentMessage::Contents { pieces, .. } }) => {
                return self.select_ordered_flow(Flow::Shard(*shard), pieces.iter().map(Bytes::len).sum());
            }
            _ => return None,
        };
        (byte_count > MAX_UNSEGMENTED_CALL_BYTES).then(|| Flow::SizeClass(byte_count.ilog2() / 2))
    }

    fn push_message(&mut self, flow: Flow, mut message: Message) {
        let call = CallKey::from_message(&message);
        if call.is_some_and(|call| !self.calls.insert(call)) {
            return;
        }
        let payloads = list_payloads(&mut message).into_iter().map(mem::take).collect();
        self.last_id += 1;
        let message = OutgoingMessage { envelope: Some(Box::new(message)), id: self.last_id, call, payloads };
        match self.flows.iter_mut().find(|(other, _)| *other == flow) {
            Some((_, queue)) => queue.push_back(message),
            None => self.flows.push_front((flow, [message].into())),
        }
    }

    /// Returns whether `message` from the peer is a resend whose response is in this queue, and needs no delivery.
    /// A cancellation discards that response unless its transmission has begun.
    pub fn absorb_request(&mut self, message: &Message) -> bool {
        let Message::Request { call, request, .. } = message else { return false };
        let key = CallKey::Response(*call);
        if !self.calls.contains(&key) {
            return false;
        }
        if !matches!(request, Request::Data(DataRequest { operation: DataOperation::Cancel { .. }, .. })) {
            return true;
        }
        self.discard_unsent_message(key);
        false
    }

    /// Does nothing if the message's transmission has begun.
    fn discard_unsent_message(&mut self, key: CallKey) {
        if !self.calls.contains(&key) {
            return;
        }
        self.flows.retain_mut(|(_, queue)| {
            if let Some(index) = queue.iter().position(|queued| queued.call == Some(key) && queued.envelope.is_some()) {
                queue.remove(index);
                self.calls.remove(&key);
            }
            !queue.is_empty()
        });
    }

    pub fn can_encode_segments(&self, window_bytes: usize) -> bool {
        !self.flows.is_empty()
            && self.unacknowledged_bytes < window_bytes
            && (window_bytes <= MAX_FIXED_WINDOW_BYTES
                || self.unacknowledged_bytes < self.adaptive_window.get_size_bytes())
    }

    /// Appends about `STEP_BYTES` of frames to `output`, if the window allows it.
    pub fn encode_segments(&mut self, now: Instant, window_bytes: usize, output: &mut Vec<u8>) -> anyhow::Result<()> {
        if self.unacknowledged_bytes == 0 {
            self.progress_time = now;
        }
        let end_length = output.len() + STEP_BYTES;
        while output.len() < end_length && self.can_encode_segments(window_bytes) {
            let (flow, mut queue) = self.flows.pop_front().expect("can_encode_segments requires a flow");
            let OutgoingMessage { envelope, id, call, payloads } = &mut queue[0];
            if let Some(envelope) = envelope.take() {
                let payload_lengths = payloads.iter().map(Bytes::len).collect();
                encode_frame(&Frame::Start { id: *id, envelope: &*envelope, payload_lengths }, output)?;
            } else {
                let length = payloads[0].len().min(SEGMENT_BYTES);
                encode_frame(&Frame::Segment { id: *id, data: &payloads[0].split_to(length) }, output)?;
                self.unacknowledged_bytes += length;
                self.sent_segments.push_back((now, length));
            }
            while payloads.pop_front_if(|payload| payload.is_empty()).is_some() {}
            if payloads.is_empty() {
                call.map(|call| self.calls.remove(&call));
                queue.pop_front();
            }
            if !queue.is_empty() {
                self.flows.push_back((flow, queue));
            }
        }
        Ok(())
    }

    pub fn handle_acknowledgement(&mut self, now: Instant, byte_count: usize) -> anyhow::Result<()> {
        let remaining_bytes = self.unacknowledged_bytes.checked_sub(byte_count);
        self.unacknowledged_bytes = remaining_bytes.context("the peer acknowledged more bytes than were sent")?;
        let (in_flight_bytes, mut unmatched_bytes) = (self.unacknowledged_bytes + byte_count, byte_count);
        while let Some((time, length)) = self.sent_segments.pop_front_if(|(_, length)| *length <= unmatched_bytes) {
            unmatched_bytes -= length;
            self.adaptive_window.record_acknowledgement(length, in_flight_bytes, now - time);
        }
        self.progress_time = now;
        Ok(())
    }

    /// Returns how long queued messages have waited for an acknowledgement.
    pub fn get_stall_duration(&self, now: Instant) -> Duration {
        if self.flows.is_empty() || self.unacknowledged_bytes == 0 { Duration::ZERO } else { now - self.progress_time }
    }
}

struct IncomingMessage {
    envelope: Message,
    payload_lengths: Vec<usize>,
    complete_payloads: Vec<Bytes>,
    partial_payload: Vec<u8>,
}

/// The incomplete messages of one connection: at most one per flow of the sender.
#[derive(Default)]
pub struct Reassembly(FxHashMap<u64, IncomingMessage>);

impl Reassembly {
    /// Handles `Frame::Start`. Returns the message if it has no payload bytes.
    pub fn start_message(
        &mut self,
        id: u64,
        mut envelope: Message,
        payload_lengths: Vec<usize>,
    ) -> anyhow::Result<Option<Message>> {
        let payload_count = list_payloads(&mut envelope).len();
        ensure!(payload_count == payload_lengths.len(), "the message has {payload_count} payloads, but other lengths");
        let (complete_payloads, partial_payload) = Default::default();
        self.0.insert(id, IncomingMessage { envelope, payload_lengths, complete_payloads, partial_payload });
        self.add_segment(id, &[])
    }

    /// Handles `Frame::Segment`. Returns the message if `data` completes it.
    pub fn add_segment(&mut self, id: u64, data: &[u8]) -> anyhow::Result<Option<Message>> {
        let IncomingMessage { payload_lengths, complete_payloads, partial_payload, .. } =
            self.0.get_mut(&id).with_context(|| format!("a segment names the unknown message {id}"))?;
        partial_payload.extend_from_slice(data);
        while let Some(&length) = payload_lengths.get(complete_payloads.len()) {
            let missing_bytes = length.checked_sub(partial_payload.len()).context("a segment exceeds its payload")?;
            if missing_bytes > 0 {
                // The pages of the allocation become resident as segments arrive.
                partial_payload.try_reserve_exact(missing_bytes)?;
                return Ok(None);
            }
            complete_payloads.push(mem::take(partial_payload).into());
        }
        Ok(self.0.remove(&id).map(|IncomingMessage { mut envelope, complete_payloads, .. }| {
            for (field, payload) in list_payloads(&mut envelope).into_iter().zip(complete_payloads) {
                *field = payload;
            }
            envelope
        }))
    }
}

#[cfg(test)]
mod tests;
