use super::*;
use crate::frame::decode_frame;
use hearthdb_base::RegionId;
use hearthdb_protocol::catalog::UserId;
use hearthdb_protocol::data::{Statement, TransactionState};
use hearthdb_protocol::replication::{Append, Entry, LogPosition};
use std::sync::Arc;

const WINDOW_BYTES: usize = 4 * SEGMENT_BYTES;

#[derive(Default)]
struct Link {
    queue: SendQueue,
    wire: Vec<u8>,
    reassembly: Reassembly,
}

impl Link {
    fn send_message(&mut self, message: &Message) {
        self.queue.add_message(message, &mut self.wire).unwrap();
    }

    /// Fills the window, then delivers and acknowledges everything in flight.
    fn run_round_trip(&mut self) -> Vec<Message> {
        while self.queue.can_encode_segments(WINDOW_BYTES) {
            self.queue.encode_segments(Instant::default(), WINDOW_BYTES, &mut self.wire).unwrap();
        }
        assert!(self.queue.unacknowledged_bytes < WINDOW_BYTES + SEGMENT_BYTES);
        let wire = mem::take(&mut self.wire);
        let (mut input, mut messages) = (&wire[..], Vec::new());
        while let Some(frame) = decode_frame(&mut input).unwrap() {
            messages.extend(match frame {
                Frame::Message(message) => Some(message),
                Frame::Start { id, envelope, payload_lengths } => {
                    self.reassembly.start_message(id, envelope, payload_lengths).unwrap()
                }
                Frame::Segment { id, data } => {
                    self.queue.handle_acknowledgement(Instant::default(), data.len()).unwrap();
                    self.reassembly.add_segment(id, data).unwrap()
                }
                Frame::Acknowledgement { .. } | Frame::Report(_) | Frame::Relay { .. } | Frame::Timestamp { .. } => {
                    unreachable!("the queue encodes only messages")
                }
            });
        }
        messages
    }

    fn drain_messages(&mut self) -> Vec<Message> {
        let mut messages = self.run_round_trip();
        while !self.queue.flows.is_empty() {
            messages.extend(self.run_round_trip());
        }
        messages
    }
}

fn build_payload(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

fn build_response(call: u64, reply: Bytes) -> Message {
    let response = DataResponse::Executed { reply, cursor: None, transaction: TransactionState::Closed };
    Message::Response { call: CallId(call), response: Response::Data(response), claim: None }
}

fn build_shard(index: u16) -> ShardId {
    ShardId { region: RegionId(1), index: index.into(), worker: 0 }
}

fn build_request(call: u64, operation: DataOperation) -> Message {
    let request = Request::Data(DataRequest { database: DatabaseId(1), epoch: 1, operation });
    Message::Request { call: CallId(call), shard: build_shard(2), request }
}

fn build_append(shard_index: u16, entry_lengths: &[usize]) -> GroupMessage {
    let build_entry = |&length| Entry { term: 1, data: build_payload(length), membership: None };
    let entries = entry_lengths.iter().map(build_entry).collect();
    let body = MessageBody::Append(Append {
        previous: LogPosition::default(),
        previous_history_id: 0,
        entries,
        commit_index: 0,
    });
    GroupMessage { shard: build_shard(shard_index), term: 1, body }
}

fn build_batch(messages: &[&GroupMessage]) -> Message {
    Message::Replication(ReplicationMessage {
        unix_time_ms: 0,
        bootstrap_id: None,
        is_bulk: false,
        messages: messages.iter().copied().cloned().collect(),
    })
}

#[track_caller]
fn assert_equal_messages(actual: &[Message], expected: &[Message]) {
    assert!(postcard::to_stdvec(actual) == postcard::to_stdvec(expected), "{} other messages arrived", actual.len());
}

#[test]
fn deliver_smaller_replies_before_queued_large_ones() {
    let mut link = Link::default();
    let large_replies: Vec<_> = (10..20).map(|call| build_response(call, build_payload(2 << 20))).collect();
    large_replies.iter().for_each(|message| link.send_message(message));
    assert!(link.run_round_trip().is_empty());
    let (medium, small) = (build_response(1, build_payload(100_000)), build_response(2, build_payload(100)));
    link.send_message(&medium);
    link.send_message(&small);
    assert_equal_messages(&link.run_round_trip(), &[small, medium]);
    assert_equal_messages(&link.drain_messages(), &large_replies);
}

#[test]
fn keep_only_the_appends_of_one_shard_in_order() {
    let mut link = Link::default();
    let (large, later, empty) = (build_append(2, &[0, 1 << 20, 0, 7, 0]), build_append(2, &[5]), build_append(2, &[]));
    let other_shard = build_append(3, &[5]);
    let control = GroupMessage { body: MessageBody::StaleTerm, ..later.clone() };
    link.send_message(&build_batch(&[&large, &later, &control]));
    link.send_message(&build_batch(&[&empty, &other_shard]));
    let expected = [control, other_shard, large, later, empty].map(|message| build_batch(&[&message]));
    assert_equal_messages(&link.drain_messages(), &expected);
}

#[test]
fn send_a_queued_response_once_and_release_it_when_sent_or_cancelled() {
    let mut link = Link::default();
    let owner: Arc<[u8]> = build_payload(1 << 20).to_vec().into();
    for call in [1, 1, 2] {
        link.send_message(&build_response(call, Bytes::from_owner(owner.clone())));
    }
    assert_eq!(Arc::strong_count(&owner), 3);
    let resend = build_request(1, DataOperation::KillCursor { cursor_id: 1 });
    assert!(link.queue.absorb_request(&resend));
    assert!(!link.queue.absorb_request(&build_request(2, DataOperation::Cancel { call: CallId(2) })));
    assert_eq!(Arc::strong_count(&owner), 2);
    assert_equal_messages(&link.drain_messages(), &[build_response(1, build_payload(1 << 20))]);
    assert_eq!(Arc::strong_count(&owner), 1);
    assert!(!link.queue.absorb_request(&resend));
}

#[test]
fn reject_segments_that_do_not_fit_their_message() {
    let mut reassembly = Reassembly::default();
    assert!(reassembly.add_segment(1, b"data").is_err());
    assert!(reassembly.start_message(1, build_response(1, Bytes::new()), vec![1, 2]).is_err());
    assert!(reassembly.start_message(1, build_response(1, Bytes::new()), vec![usize::MAX]).is_err());
    assert!(reassembly.start_message(2, build_response(1, Bytes::new()), vec![3]).unwrap().is_none());
    assert!(reassembly.add_segment(2, b"data").is_err());
}

#[test]
fn never_deliver_a_request_after_its_cancellation() {
    let mut link = Link::default();
    let statement = Statement::new(build_payload(1 << 20), 1, UserId(1), Bytes::new());
    let build_read =
        |call| build_request(call, DataOperation::Read { statement: statement.clone(), schema: Default::default() });
    let build_cancel = |call| build_request(call, DataOperation::Cancel { call: CallId(call) });
    [1, 2].into_iter().for_each(|call| link.send_message(&build_read(call)));
    assert!(link.run_round_trip().is_empty());
    [1, 2].into_iter().for_each(|call| link.send_message(&build_cancel(call)));
    assert_equal_messages(&link.drain_messages(), &[build_cancel(2), build_read(1), build_cancel(1)]);
}
