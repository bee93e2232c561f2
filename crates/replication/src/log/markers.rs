//! Empty files beside the segments, whose names record what the loss of frames must not hide. Numbers are hexadecimal.
//!
//! | Name | Meaning |
//! | --- | --- |
//! | `newest-<number>-<bytes>` | The segment with this number has a durable frame, and at least this length. |
//! | `peers-<shard index>-<term>-<index>` | The shard gained voters after the membership at this position. |

use super::format::{FrameNumber, Record};
use super::segment::{LogDirectory, SegmentFile, WrittenFrame};
use hearthdb_base::ShardId;
use hearthdb_base::file_system::{DIRECT_IO_ALIGNMENT, OpenOptions, is_transient_error};
use hearthdb_protocol::replication::LogPosition;
use std::io;
use std::sync::atomic::Ordering;

const NEWEST_PREFIX: &str = "newest";
const PEERS_PREFIX: &str = "peers";

impl LogDirectory {
    /// Writes and syncs one frame. The first frame of a segment is complete only with its marker.
    pub fn append_frame(
        &self,
        segment: &SegmentFile,
        offset: u64,
        number: FrameNumber,
        records: &[Record],
        headroom_bytes: u64,
    ) -> io::Result<WrittenFrame> {
        let frame = segment.write_frame(offset, number, records, headroom_bytes)?;
        if offset == 0 || self.is_marker_outdated.load(Ordering::Relaxed) {
            self.mark_newest_segment(Some(segment))?;
        }
        Ok(frame)
    }

    /// `None` records that no segment has a frame.
    pub(super) fn mark_newest_segment(&self, segment: Option<&SegmentFile>) -> io::Result<()> {
        let result = self.replace_newest_marker(segment.map(|segment| [segment.name.number, segment.capacity_bytes]));
        self.is_marker_outdated.store(result.is_err(), Ordering::Relaxed);
        // The log must accept a drop without free space or descriptors. The next frame tries again.
        result.or_else(|error| if is_transient_error(&error) { Ok(()) } else { Err(error) })
    }

    fn replace_newest_marker(&self, fields: Option<[u64; 2]>) -> io::Result<()> {
        fields.map_or(Ok(()), |fields| self.create_marker(NEWEST_PREFIX, fields))?;
        for old_fields in self.list_markers(NEWEST_PREFIX)?.into_iter().filter(|old| Some(*old) != fields) {
            self.file_system.remove_file(&self.format_marker_path(NEWEST_PREFIX, old_fields))?;
            // Only the highest marker counts, so a lower one may reappear after a crash.
            if Some(old_fields) > fields {
                self.file_system.sync_directory(&self.path)?;
            }
        }
        Ok(())
    }

    /// Returns the number and the minimum length of the newest segment that has had a frame.
    pub(super) fn find_newest_segment(&self) -> io::Result<Option<[u64; 2]>> {
        let marker = self.list_markers(NEWEST_PREFIX)?.into_iter().max();
        // A partial last block holds no frame, and `open_segment` does not count it.
        Ok(marker.map(|[number, bytes]| [number, bytes - bytes % DIRECT_IO_ALIGNMENT as u64]))
    }

    pub fn mark_gained_peers(&self, shard: ShardId, position: LogPosition) -> io::Result<()> {
        self.create_marker(PEERS_PREFIX, [shard.index.into(), position.term, position.index])
    }

    /// Returns whether `mark_gained_peers` was called for the membership at `position`, or for a later one.
    pub fn has_gained_peers(&self, shard: ShardId, position: LogPosition) -> io::Result<bool> {
        Ok(self.list_markers(PEERS_PREFIX)?.into_iter().any(|[shard_index, term, index]| {
            shard_index == u64::from(shard.index) && position <= LogPosition { term, index }
        }))
    }

    fn format_marker_path<const N: usize>(&self, prefix: &str, fields: [u64; N]) -> String {
        format!("{}/{prefix}-{}", self.path, fields.map(|field| format!("{field:x}")).join("-"))
    }

    fn create_marker<const N: usize>(&self, prefix: &str, fields: [u64; N]) -> io::Result<()> {
        let options = OpenOptions { should_create: true, is_direct: false };
        self.file_system.open_file(&self.format_marker_path(prefix, fields), options)?;
        self.file_system.sync_directory(&self.path)
    }

    fn list_markers<const N: usize>(&self, prefix: &str) -> io::Result<Vec<[u64; N]>> {
        let parse_name = |name: &String| {
            let fields = name.strip_prefix(prefix)?.strip_prefix('-')?.split('-');
            fields.map(|field| u64::from_str_radix(field, 16).ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
        };
        Ok(self.file_system.list_directory(&self.path)?.iter().filter_map(parse_name).collect())
    }
}
