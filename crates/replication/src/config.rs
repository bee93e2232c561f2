//! Timing and size settings.

use crate::LinkMeter;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct ReplicationConfig {
    /// The log's directory, relative to the data directory. Each worker has its own.
    pub log_directory: String,
    pub heartbeat_interval: Duration,
    /// A follower campaigns after this long without a message from its leader.
    pub leader_timeout: Duration,
    /// The timeout of a vote, and of a follower's reply. A leader steps down after twice this long without replies from
    /// a quorum.
    pub election_timeout: Duration,
    /// The interval between the campaigns of successive voters. It should exceed two round trips and two syncs.
    pub campaign_stagger: Duration,
    /// The entry bytes in one append message. A larger entry travels alone.
    pub max_append_bytes: usize,
    /// The unacknowledged entry bytes per follower and group.
    pub max_in_flight_bytes: u64,
    /// The applied entries that all groups together keep in memory for lagging replicas, whichever replica leads next.
    /// Each group keeps at least a quarter of `max_in_flight_bytes`.
    pub max_cached_bytes: u64,
    /// The bytes of a group's unapplied entries at which its leader reports overload. A follower rejects appends once all
    /// its groups together have twice as many.
    pub max_backlog_bytes: u64,
    /// The size of the first segment. Each later one is four times larger, up to `max_segment_bytes`.
    pub min_segment_bytes: u64,
    pub max_segment_bytes: u64,
    /// Groups get a checkpoint request once this much log follows their oldest entry that none covers.
    pub checkpoint_log_bytes: u64,
    /// The log size up to which entries are retained for lagging replicas. Beyond it, those replicas get a snapshot.
    pub max_retained_log_bytes: u64,
    /// Entries leave the log's files after this long, even if a replica lacks them. That replica then gets a snapshot.
    pub max_log_age: Duration,
    /// Returns whether an entry's data names a file that exists only beside a checkpoint of its replica.
    pub names_replica_file: fn(&[u8]) -> bool,
    /// The longest interval by which a busy worker spaces its log writes so that more entries share one sync.
    pub max_sync_interval: Duration,
    /// A log probes its disk after this long without a write. Otherwise the write that follows the stop of another voter
    /// could be the first to meet a stall.
    pub disk_probe_interval: Duration,
    /// Whether data shards measure their links, and slow down while a voter behind a slow one is absent.
    pub paces_outages: bool,
    /// The workers of the node, which share its links.
    pub worker_count: u8,
    pub link_meter: LinkMeter,
}

impl ReplicationConfig {
    /// Returns the settings for replicas within one region.
    pub fn for_region(log_directory: String) -> Self {
        Self {
            log_directory,
            heartbeat_interval: Duration::from_millis(150),
            leader_timeout: Duration::from_millis(600),
            election_timeout: Duration::from_millis(750),
            campaign_stagger: Duration::from_millis(40),
            max_append_bytes: 512 << 10,
            max_in_flight_bytes: 8 << 20,
            max_cached_bytes: 0,
            max_backlog_bytes: 64 << 20,
            min_segment_bytes: 256 << 10,
            max_segment_bytes: 16 << 20,
            checkpoint_log_bytes: 768 << 20,
            max_retained_log_bytes: 1 << 30,
            max_log_age: Duration::from_secs(210),
            names_replica_file: |_| false,
            max_sync_interval: Duration::from_millis(2),
            disk_probe_interval: Duration::from_secs(1),
            paces_outages: false,
            worker_count: 1,
            link_meter: LinkMeter::default(),
        }
    }

    /// Returns the settings for replicas in different regions, with round trips of up to about 300 ms.
    pub fn for_wide_area(log_directory: String) -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(200),
            leader_timeout: Duration::from_millis(1500),
            election_timeout: Duration::from_millis(1500),
            campaign_stagger: Duration::from_millis(350),
            max_append_bytes: 4 << 20,
            max_in_flight_bytes: 32 << 20,
            ..Self::for_region(log_directory)
        }
    }
}
