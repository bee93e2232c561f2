use crate::frame::{Frame, decode_frame, encode_frame};
use crate::handshake::tests::create_authenticator;
use crate::secret::Secret;
use crate::segmentation::Reassembly;
use hearthdb_base::{Address, NodeId, RegionId, ShardId};
use hearthdb_fuzz::run_target;
use hearthdb_protocol::data::DataResponse;
use hearthdb_protocol::message::{CallId, Channel, Message, Request, Response};

#[test]
fn fuzz_peer_frames() {
    let (call, shard) = (CallId(1), ShardId { region: RegionId(1), index: 2, worker: 0 });
    let messages = [
        Message::Request { call, shard, request: Request::ListContention },
        Message::Response { call, response: Response::Data(DataResponse::Committed), claim: None },
    ];
    // The padding supplies the fields of a longer message when a mutation changes a variant.
    let [request, response] = messages;
    let mut relayed_frame = Vec::new();
    encode_frame(&Frame::Message(&request), &mut relayed_frame).unwrap();
    let frames = [
        Frame::Message(request),
        Frame::Message(response.clone()),
        Frame::Start { id: 1, envelope: response, payload_lengths: vec![] },
        Frame::Relay { worker: 1, frames: &relayed_frame },
        Frame::Timestamp { send_time_us: 1, echo_time_us: Some(2) },
    ];
    let seeds = frames.map(|frame| [postcard::to_stdvec(&frame).unwrap(), vec![1; 60]].concat());
    run_target(seeds, |payload| {
        drop(decode_frame(&mut &*payload));
        let header = [payload.len() as u32, crc_fast::crc32_iscsi(payload)].map(u32::to_le_bytes);
        let input = [header.as_flattened(), payload].concat();
        let message = match decode_frame(&mut &input[..]) {
            Ok(Some(Frame::Message(message))) => message,
            Ok(Some(Frame::Start { id, envelope, mut payload_lengths })) => {
                payload_lengths.iter_mut().for_each(|length| *length %= 1 << 16);
                let mut reassembly = Reassembly::default();
                return reassembly.start_message(id, envelope, payload_lengths).is_ok()
                    | reassembly.add_segment(id, payload).is_ok();
            }
            Ok(Some(Frame::Relay { mut frames, .. })) => return decode_frame(&mut frames).is_ok(),
            Ok(Some(Frame::Timestamp { .. })) => return true,
            _ => return false,
        };
        let (frame, mut encoded) = (Frame::Message(&message), Vec::new());
        encode_frame(&frame, &mut encoded).unwrap();
        assert_eq!(format!("{:?}", decode_frame(&mut &encoded[..]).unwrap().unwrap()), format!("{frame:?}"));
        true
    });
}

#[test]
fn fuzz_peer_handshakes() {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let authenticator = create_authenticator("store", &Secret::generate());
    let mut transport = tokio::io::join(tokio::io::empty(), Vec::new());
    let destination = Address { node: NodeId::from_name("store"), worker: 1 };
    runtime.block_on(authenticator.initiate_handshake(&mut transport, 0, destination, Channel::Bulk)).unwrap_err();
    let (hello, false_proof) = (transport.into_inner().1, vec![0; 32]);
    run_target([[hello, false_proof].concat()], |input| {
        let mut transport = tokio::io::join(input, Vec::new());
        runtime.block_on(authenticator.accept_handshake(&mut transport)).expect_err("the peer lacks the secret");
        !transport.writer().is_empty()
    });
}
