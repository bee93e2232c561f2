//! Limits the disk space of obsolete segments that snapshots still read.
//!
//! A segment holds tables of many keyspaces, so the snapshot of a small one can retain the old versions of others. Above
//! the limit the oldest such segments are *revoked*. They stay readable, but `Snapshot::is_revoked` then queries the
//! owners of exactly those snapshots that retain them to drop them.

use crate::image::segment::Segment;
use crate::resources::Resources;
use crate::table::TableSource;
use hearthdb_base::Instant;
use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering;

pub(super) struct RetainedSegment {
    pub segment: Arc<Segment>,
    pub size_bytes: u64,
    /// Orders the segments by when they became obsolete.
    pub unlink_time: Instant,
}

/// Returns how much one engine's snapshots may retain. Each engine that retains at most `spare_bytes`, the free space
/// beyond the reserve, leaves space for writes. On a full disk they may still use half of the reserve, so that reads and
/// deletions can finish.
pub(super) fn compute_retention_limit(resources: &Resources, spare_bytes: i64) -> u64 {
    let (settings, worker_count) = (&resources.options.settings, resources.options.worker_count.max(1) as u64);
    let available_bytes = spare_bytes.try_into().unwrap_or(0).max(settings.min_free_disk_bytes / 2 / worker_count);
    available_bytes.min(settings.max_snapshot_disk_bytes / worker_count)
}

/// Revokes the oldest of `segments` until the others fit into `limit_bytes`.
pub(super) fn revoke_oldest_segments(resources: &Resources, mut segments: Vec<RetainedSegment>, limit_bytes: u64) {
    segments.sort_by_key(|retained| Reverse(retained.unlink_time));
    let (mut total_bytes, mut revoked_bytes) = (0, 0);
    for RetainedSegment { segment, size_bytes, .. } in &segments {
        total_bytes += size_bytes;
        if total_bytes > limit_bytes && segment.revoke_readers() {
            revoked_bytes += size_bytes;
        }
    }
    let has_revoked_segment = segments.iter().any(|retained| retained.segment.is_revoked());
    if !resources.has_revoked_segment.swap(has_revoked_segment, Ordering::Relaxed) && revoked_bytes > 0 {
        tracing::warn!(total_bytes, limit_bytes, "ending the oldest snapshots, which retain too much disk space");
    }
    let labels = [("directory", resources.options.directory.clone())];
    metrics::gauge!("hearthdb_storage_snapshot_disk_bytes", &labels).set(total_bytes as f64);
}
