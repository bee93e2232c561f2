//! Reads the log at start-up and finds its end.
//!
//! A frame is written only after the previous one is durable, so only the last can be torn. An unreadable frame that
//! is followed by the header of a later one is therefore corruption. In both cases the log ends before that frame; the
//! result is an earlier state of the disk, which the restart quorum rule tolerates. A log that ends before the segment
//! that is marked as the newest is corrupt too.

use super::Segment;
use super::format::{FORMAT_VERSION, FrameHeader, Record};
use super::segment::{LogDirectory, SegmentName};
use hearthdb_base::file_system::DIRECT_IO_ALIGNMENT;
use std::collections::VecDeque;
use std::io;

#[derive(Default)]
pub struct ReplayedLog {
    pub(super) segments: VecDeque<Segment>,
    /// For each of `segments` that may hold entry data, since when. That is 0 if no record says.
    pub(super) data_unix_times_ms: Vec<Option<i64>>,
    /// The segments after the end of the log.
    unused_names: Vec<SegmentName>,
    /// The location of the corruption, if durable frames are unreadable.
    pub corruption: Option<String>,
}

/// Calls `visit_record` for each record in order. Modifies nothing.
pub fn replay_log(directory: &LogDirectory, mut visit_record: impl FnMut(u64, Record)) -> io::Result<ReplayedLog> {
    let mut log = ReplayedLog::default();
    for name in directory.list_segments()? {
        if log.corruption.is_some() {
            log.unused_names.push(name);
            continue;
        }
        let file = directory.open_segment(name)?;
        // After one segment without frames, a single block shows whether another is a spare too.
        let max_read_bytes = if log.unused_names.is_empty() { u64::MAX } else { DIRECT_IO_ALIGNMENT as u64 };
        let buffer = file.read_bytes(0..file.capacity_bytes.min(max_read_bytes))?;
        let mut expected_number = log.segments.back().map(Segment::get_end_frame);
        let mut frame_ends = Vec::new();
        let (mut offset, mut data_unix_time_ms) = (0, None);
        while let Some(header) = FrameHeader::decode_header(name.salt, &buffer[offset..]) {
            if !(1..=FORMAT_VERSION).contains(&header.version) {
                let (path, version) = (directory.format_path(name), header.version);
                let message =
                    format!("unsupported log format: path={path} version={version} supported_version={FORMAT_VERSION}");
                return Err(io::Error::new(io::ErrorKind::Unsupported, message));
            }
            let is_expected = *expected_number.get_or_insert(header.number) == header.number;
            let Some((records, frame_bytes)) = header.decode_records(&buffer[offset..]) else { break };
            if !is_expected || !log.unused_names.is_empty() {
                break;
            }
            for record in records {
                match &record {
                    Record::Time { unix_time_ms } => _ = data_unix_time_ms.get_or_insert(*unix_time_ms),
                    Record::Entry { entry, .. } if !entry.data.is_empty() => _ = data_unix_time_ms.get_or_insert(0),
                    _ => {}
                }
                visit_record(header.number, record);
            }
            offset += frame_bytes;
            frame_ends.push(offset as u64);
            expected_number = Some(header.number + 1);
        }
        let has_later_frame = buffer[offset..]
            .chunks(DIRECT_IO_ALIGNMENT)
            .filter_map(|block| FrameHeader::decode_header(name.salt, block))
            .any(|header| {
                Some(header.number) > expected_number || (log.segments.is_empty() && !log.unused_names.is_empty())
            });
        match expected_number {
            Some(end_frame) if !frame_ends.is_empty() => {
                // Nonzero bytes after the last frame are from a torn frame or from the recycled file's earlier use.
                let has_stale_tail = buffer[offset..].iter().any(|byte| *byte != 0);
                let has_entry_data = data_unix_time_ms.is_some();
                let first_frame = end_frame - frame_ends.len() as u64;
                log.segments.push_back(Segment { file, first_frame, frame_ends, has_stale_tail, has_entry_data });
                log.data_unix_times_ms.push(data_unix_time_ms.or(has_stale_tail.then_some(0)));
            }
            _ => log.unused_names.push(name),
        }
        if has_later_frame {
            let (name, offset) = match log.segments.back() {
                Some(segment) => (segment.file.name, segment.get_used_bytes()),
                None => (log.unused_names[0], 0),
            };
            log.corruption = Some(format!("path={} offset={offset}", directory.format_path(name)));
        }
    }
    let found_end = log.segments.back().map(|segment| [segment.file.name.number, segment.file.capacity_bytes]);
    if let Some([number, bytes]) = directory.find_newest_segment()?.filter(|end| Some(*end) > found_end) {
        log.corruption
            .get_or_insert(format!("its newest segment is missing or incomplete: segment={number:x} bytes={bytes}"));
    }
    Ok(log)
}

impl ReplayedLog {
    /// Calls `visit_record` for the records of every intact frame after the end of the log.
    pub fn visit_later_records(
        &self,
        directory: &LogDirectory,
        mut visit_record: impl FnMut(Record),
    ) -> io::Result<()> {
        let tail = self.segments.back().map(|segment| (segment.file.name, segment.get_used_bytes()));
        for (name, start) in tail.into_iter().chain(self.unused_names.iter().map(|name| (*name, 0))) {
            let file = directory.open_segment(name)?;
            let buffer = file.read_bytes(start..file.capacity_bytes)?;
            let frames = (0..buffer.len()).step_by(DIRECT_IO_ALIGNMENT).filter_map(|offset| {
                FrameHeader::decode_header(name.salt, &buffer[offset..])?.decode_records(&buffer[offset..])
            });
            frames.flat_map(|(records, _)| records).for_each(&mut visit_record);
        }
        Ok(())
    }

    /// Returns whether the log has frames, but not its first one.
    pub fn is_truncated(&self) -> bool {
        self.segments.front().is_some_and(|segment| segment.first_frame > 1)
    }

    /// Makes the replayed frames durable, and removes those after the end so that no later replay reaches them.
    pub(super) fn remove_tail(&mut self, directory: &LogDirectory) -> io::Result<()> {
        self.unused_names.iter().rev().try_for_each(|&name| directory.remove_segment(name))?;
        let Some(segment) = self.segments.back_mut() else { return directory.mark_newest_segment(None) };
        let file = segment.file.file.clone();
        if self.corruption.is_some() {
            segment.file.capacity_bytes = segment.get_used_bytes();
            file.set_length(segment.file.capacity_bytes)?;
        }
        // The last frame may be readable although its sync failed, and only a new write makes a sync cover it.
        let range = segment.get_frame_offset(segment.get_end_frame() - 1)..segment.get_used_bytes();
        file.write_all_at(&segment.file.read_bytes(range.clone())?, range.start)?;
        file.sync_data()?;
        directory.mark_newest_segment(Some(&segment.file))
    }
}
