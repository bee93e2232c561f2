//! The state that all groups of a worker share.

use crate::catch_up_pacer::CatchUpPacer;
use crate::group::MoveCapacities;
use crate::log::{FrameNumber, SharedLog};
use crate::outage_pacer::OutagePacer;
use crate::outbox::Outbox;
use crate::peers::PeerMonitor;
use crate::{ReplicationConfig, ReplicationEvent};
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::replication::{DiskHealth, DiskLatency, DiskSpace, Incarnation};
use hearthdb_protocol::worker::Context;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::VecDeque;
use std::time::Duration;

/// A disk counts as slow for this many election timeouts after a stalled write.
const SLOW_DISK_TIMEOUT_COUNT: u32 = 8;
/// A leader hands over after this many consecutive log writes of over a quarter of an election timeout.
const MAX_SLOW_WRITE_COUNT: u32 = 3;

pub struct SharedGroupState {
    pub node: NodeId,
    /// The first incarnation of each replica. A replica that stores nothing yet must report the same one in every reply.
    pub incarnation: Incarnation,
    pub config: ReplicationConfig,
    /// The worker's clock minus `stalled_duration`. A worker that was not running could not receive its peers'
    /// messages, so that time must not count toward their timeouts.
    pub now: Instant,
    pub stalled_duration: Duration,
    /// No later than the next heartbeat and every group's campaign time.
    pub timer_deadline: Instant,
    pub random: SmallRng,
    pub log: SharedLog,
    /// The first frame of the oldest segment if that has exceeded `max_log_age`, and since when.
    pub overdue_frame: Option<(FrameNumber, Instant)>,
    /// The most log that has followed the snapshot of a running transfer, since no follower was last being rebuilt.
    pub transfer_log_bytes: u64,
    pub erasure_lag_gauge: metrics::Gauge,
    pub outbox: Outbox,
    pub peers: PeerMonitor,
    pub events: VecDeque<ReplicationEvent>,
    /// The groups whose leader may have something to send at the next flush.
    pub sending_shards: Vec<ShardId>,
    /// The groups with records in each frame that is not durable yet.
    pub unsynced_shards: VecDeque<(FrameNumber, ShardId)>,
    /// Whether a follower may be waiting for entries from the disk.
    pub is_catch_up_requested: bool,
    /// Until then heartbeats may queue behind large appends, so the bulk channel carries a copy of each.
    pub congested_until: Instant,
    /// Until then replies report that some group receives entries that were committed without it.
    pub catching_up_until: Instant,
    pub catch_up_start_time: Instant,
    /// Why the process must exit, apart from a failure of the log.
    pub failure: Option<String>,
    pub is_superseded: bool,
    /// The storage engine has reached the disk's reserve.
    pub is_space_low: bool,
    /// Less than half of the margin for moves is left above the disk's reserve.
    pub is_near_reserve: bool,
    /// Moves wait while the log's appended bytes are at least this. It is 0 while the disk has no space for them.
    pub move_limit_bytes: u64,
    pub move_capacities: MoveCapacities,
    pub last_stall_time: Option<Instant>,
    /// Each group's share of `max_cached_bytes`.
    pub group_cache_bytes: u64,
    pub outage_pacer: OutagePacer,
    pub catch_up_pacer: CatchUpPacer,
    /// The committed entries that all groups together have to apply. It is measured at each heartbeat, and at each flush
    /// during a catch-up or while `has_apply_backlog`.
    pub apply_backlog_bytes: u64,
    /// The consecutive slow log writes, up to that of `counted_frame`.
    slow_write_count: u32,
    counted_frame: FrameNumber,
}

impl SharedGroupState {
    pub fn new(context: &mut dyn Context, config: ReplicationConfig, log: SharedLog) -> Self {
        let now = context.get_time();
        Self {
            node: context.get_address().node,
            incarnation: Incarnation(context.generate_random()),
            group_cache_bytes: config.max_in_flight_bytes / 4,
            overdue_frame: None,
            transfer_log_bytes: 0,
            erasure_lag_gauge: metrics::gauge!(
                "hearthdb_storage_erasure_lag_seconds", "directory" => config.log_directory.clone()
            ),
            config,
            now,
            stalled_duration: Duration::ZERO,
            timer_deadline: now,
            random: SmallRng::seed_from_u64(context.generate_random()),
            log,
            outbox: Outbox::default(),
            peers: PeerMonitor::default(),
            events: VecDeque::new(),
            sending_shards: Vec::new(),
            unsynced_shards: VecDeque::new(),
            is_catch_up_requested: false,
            congested_until: now,
            catching_up_until: now,
            catch_up_start_time: now,
            failure: None,
            is_superseded: false,
            is_space_low: false,
            is_near_reserve: false,
            move_limit_bytes: u64::MAX,
            move_capacities: MoveCapacities::default(),
            last_stall_time: None,
            outage_pacer: OutagePacer::default(),
            catch_up_pacer: CatchUpPacer::default(),
            apply_backlog_bytes: 0,
            slow_write_count: 0,
            counted_frame: 0,
        }
    }

    pub fn convert_time(&self, worker_time: Instant) -> Instant {
        Instant::default() + (worker_time - (Instant::default() + self.stalled_duration))
    }

    pub fn get_node_time(&self) -> Instant {
        self.now + self.stalled_duration
    }

    pub fn update_time(&mut self, worker_time: Instant) {
        let now = self.convert_time(worker_time);
        let latest_expected = self.timer_deadline + self.config.heartbeat_interval / 2;
        self.now = now.min(latest_expected).max(self.now);
        self.stalled_duration += now - self.now;
    }

    fn has_stalled_recently(&self) -> bool {
        self.last_stall_time
            .is_some_and(|time| self.now - time < self.config.election_timeout * SLOW_DISK_TIMEOUT_COUNT)
    }

    /// Counts the last log write, once.
    pub fn count_slow_write(&mut self) {
        let frame = self.log.get_durable_frame();
        if std::mem::replace(&mut self.counted_frame, frame) == frame {
            return;
        }
        let is_slow = self.log.get_last_write_duration() > self.config.election_timeout / 4;
        self.slow_write_count = if is_slow { self.slow_write_count.saturating_add(1) } else { 0 };
        if self.slow_write_count >= MAX_SLOW_WRITE_COUNT {
            self.last_stall_time = Some(self.now);
        }
    }

    /// Returns whether the log is stalled or persistently slow. Every commit waits for its leader's log.
    pub fn is_log_too_slow_to_lead(&self) -> bool {
        self.get_disk_health().latency == DiskLatency::Stalled
            || (self.slow_write_count >= MAX_SLOW_WRITE_COUNT && self.has_stalled_recently())
    }

    pub fn has_apply_backlog(&self) -> bool {
        self.apply_backlog_bytes >= self.config.max_backlog_bytes
    }

    pub fn get_disk_health(&self) -> DiskHealth {
        let latency = match self.log.get_write_age(self.now) {
            age if age > self.config.election_timeout => DiskLatency::Stalled,
            age if age > self.config.election_timeout / 4 || self.has_stalled_recently() => DiskLatency::Slow,
            _ => DiskLatency::Normal,
        };
        let space = match (self.log.is_disk_full(), self.is_space_low) {
            (true, _) => DiskSpace::Exhausted,
            (false, true) => DiskSpace::Reserve,
            (false, false) if self.log.get_appended_bytes() >= self.move_limit_bytes => DiskSpace::Low,
            (false, false) => DiskSpace::Available,
        };
        DiskHealth {
            latency,
            space,
            has_long_syncs: self.log.get_last_write_duration() > self.config.election_timeout / 10,
        }
    }

    /// Returns a random duration below `limit`.
    pub fn generate_jitter(&mut self, limit: Duration) -> Duration {
        limit.mul_f64(self.random.random())
    }
}
