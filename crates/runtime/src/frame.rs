//! The framing of messages between nodes. The handshake carries the cluster version.
//!
//! ```text
//! payload length: u32 LE | CRC-32C of the payload: u32 LE | payload: one postcard-encoded `Frame`
//! ```

use anyhow::{Context, ensure};
use hearthdb_protocol::message::Message;
use serde::{Deserialize, Serialize, Serializer};

const HEADER_BYTES: usize = 8;
/// Well above the largest message without segments, such as a region's map. A receiver allocates only for bytes that have arrived.
const MAX_PAYLOAD_BYTES: usize = 1 << 30;

/// `M` is a `Message` or a reference to one. `Start`, `Segment` and `Acknowledgement` belong to `segmentation`.
#[derive(Debug, Serialize, Deserialize)]
pub enum Frame<'a, M> {
    Message(M),
    Start {
        id: u64,
        envelope: M,
        payload_lengths: Vec<usize>,
    },
    Segment {
        id: u64,
        #[serde(serialize_with = "serialize_bytes")]
        data: &'a [u8],
    },
    /// This many further bytes of segments have arrived.
    Acknowledgement {
        byte_count: usize,
    },
    /// See `node_state`.
    Report(Box<hearthdb_protocol::node_report::NodeReport>),
    /// Encoded `Message` frames for another `worker` of the receiving node. See `peers::relay`.
    Relay {
        worker: u8,
        #[serde(serialize_with = "serialize_bytes")]
        frames: &'a [u8],
    },
    /// Measures the round trip for `peers::write_spacing`.
    Timestamp {
        /// From the sender's monotonic clock.
        send_time_us: u64,
        /// The latest `send_time_us` from the receiver, plus the time since its earliest possible arrival.
        echo_time_us: Option<u64>,
    },
}

/// Serde would otherwise serialize a slice one byte at a time.
fn serialize_bytes<S: Serializer>(data: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(data)
}

/// Appends `frame` to `output`, which is unchanged on failure.
pub fn encode_frame(frame: &Frame<'_, &Message>, output: &mut Vec<u8>) -> anyhow::Result<()> {
    let frame_offset = output.len();
    output.extend_from_slice(&[0; HEADER_BYTES]);
    postcard::to_io(frame, &mut *output).expect("every message is serializable");
    let (header, payload) = output[frame_offset..].split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&(payload.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&crc_fast::crc32_iscsi(payload).to_le_bytes());
    check_payload_length(payload.len()).inspect_err(|_| output.truncate(frame_offset))
}

/// Decodes the frame at the start of `input` and advances `input` past it. Returns `None` for an incomplete frame.
pub fn decode_frame<'a>(input: &mut &'a [u8]) -> anyhow::Result<Option<Frame<'a, Message>>> {
    let Some((header, remainder)) = input.split_first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    let header = u64::from_le_bytes(*header);
    let (length, expected_checksum) = (header as u32 as usize, (header >> 32) as u32);
    check_payload_length(length)?;
    let Some((payload, remainder)) = remainder.split_at_checked(length) else { return Ok(None) };
    let checksum = crc_fast::crc32_iscsi(payload);
    ensure!(checksum == expected_checksum, "frame checksum is {checksum:#010x}, expected {expected_checksum:#010x}");
    *input = remainder;
    postcard::from_bytes(payload).map(Some).context("cannot decode a message")
}

fn check_payload_length(length: usize) -> anyhow::Result<()> {
    ensure!(length <= MAX_PAYLOAD_BYTES, "message length {length} exceeds the limit of {MAX_PAYLOAD_BYTES} bytes");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use hearthdb_protocol::message::CallId;

    fn encode_sample() -> Vec<u8> {
        let mut frame = Vec::new();
        encode_frame(&Frame::Message(&Message::NotLeader { call: CallId(7), leader: None }), &mut frame).unwrap();
        frame
    }

    #[test]
    fn decode_only_complete_frames() {
        let frame = encode_sample();
        for length in 0..frame.len() {
            let mut input = &frame[..length];
            assert!(decode_frame(&mut input).unwrap().is_none());
            assert_eq!(input.len(), length);
        }
        let frames = frame.repeat(2);
        let mut input = &frames[..];
        assert!(matches!(
            decode_frame(&mut input),
            Ok(Some(Frame::Message(Message::NotLeader { call: CallId(7), leader: None })))
        ));
        assert_eq!(input, frame);
    }

    #[test]
    fn deliver_no_frame_with_a_flipped_bit() {
        for bit_index in 0..encode_sample().len() * 8 {
            let mut frames = encode_sample().repeat(4);
            frames[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(!matches!(decode_frame(&mut &frames[..]), Ok(Some(_))), "bit_index={bit_index}");
        }
    }
}
