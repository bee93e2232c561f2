//! Deletes the base images that release 0.4.0 has uploaded for lost activations. Their keys were never stored, and one with
//! a later time than the stream's first image would make that one expire. An idle database gets no further image.

use crate::base_image::BasePart;
use crate::crypto::Cipher;
use crate::error::{ArchiveError, Result};
use crate::layout::{Descriptor, LogHead, Origin, StreamObject, StreamObjects, StreamPath};
use crate::object_store::Bucket;
use crate::segment::find_groups;
use hearthdb_base::CommitTime;
use hearthdb_protocol::archive::LogId;
use std::collections::{BTreeMap, BTreeSet};

/// Bounds the lead of the former leader's clock, so that expiry reads few images.
const MAX_CLOCK_LEAD_MS: i64 = 10 * 60 * 1000;

/// Returns the times of a stream's first two images, if the second may be that of a lost activation.
fn find_candidate_times(objects: &StreamObjects) -> Option<(CommitTime, CommitTime)> {
    let mut times = BTreeSet::from_iter(objects.iterate_bases()).into_iter();
    let (first_time, second_time) = (times.next()?, times.next()?);
    let is_candidate = second_time.to_unix_ms() - first_time.to_unix_ms() <= MAX_CLOCK_LEAD_MS
        && !objects.0.contains(&StreamObject::BaseReceipt(second_time));
    is_candidate.then_some((first_time, second_time))
}

/// Returns whether the image at `second_time` cannot be opened, and the log proves that the one at `first_time` has the
/// same state. A damaged image that has further commits must stay, so that a restore fails instead of omitting them.
fn is_unreadable_duplicate(
    bucket: &Bucket,
    path: &StreamPath,
    head: &LogHead,
    (first_time, second_time): (CommitTime, CommitTime),
) -> Result<bool> {
    let descriptor = bucket.read_value::<Option<Descriptor>>(&path.build_path(StreamObject::Key))?.flatten();
    let Some(Descriptor { key, origin: Origin::Moved | Origin::Switched, .. }) = descriptor else { return Ok(false) };
    let cipher = Cipher::new(&key);
    let read_part = |time| BasePart::read_part(bucket, &cipher, &path.build_path(StreamObject::Base(time, 0)));
    match read_part(second_time) {
        Err(ArchiveError::Corrupt { .. }) => {}
        result => return result.map(|_| false),
    }
    let first_sequence = read_part(first_time)?.first_sequence;
    Ok(first_sequence >= head.first_sequence
        && second_time <= head.watermark
        && find_groups(bucket, path.log, path.stream, first_sequence..head.next_sequence, second_time)?.is_empty())
}

/// Also removes the deleted objects from `streams`.
pub(crate) fn delete_lost_images(
    bucket: &Bucket,
    streams: &mut BTreeMap<StreamPath, StreamObjects>,
    heads: &BTreeMap<LogId, LogHead>,
) -> Result {
    for (path, objects) in streams {
        let Some((head, times)) = heads.get(&path.log).zip(find_candidate_times(objects)) else { continue };
        match is_unreadable_duplicate(bucket, path, head, times) {
            Ok(true) => {}
            // Other damage must not stop the expiry.
            Ok(false) | Err(ArchiveError::Corrupt { .. }) => continue,
            Err(error) => return Err(error),
        }
        let is_part = |object: &mut StreamObject| matches!(object, StreamObject::Base(time, _) if *time == times.1);
        let paths = objects.0.extract_if(.., is_part).map(|object| path.build_path(object));
        bucket.store.delete_objects(paths.collect())?;
    }
    Ok(())
}
