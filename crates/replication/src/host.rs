//! The state that all groups of a worker share.

use crate::log::{FrameNumber, SharedLog};
use crate::outbox::Outbox;
use crate::peers::PeerMonitor;
use crate::{ReplicationConfig, ReplicationEvent};
use hearthdb_base::{Instant, NodeId, ShardId};
use hearthdb_protocol::bandwidth::BandwidthBudget;
use hearthdb_protocol::replication::Incarnation;
use hearthdb_protocol::worker::Context;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::VecDeque;
use std::time::Duration;

pub struct Host {
    pub node: NodeId,
    /// Each replica's first incarnation in this process. A node without the group thus gives the same one in each reply.
    pub incarnation: Incarnation,
    pub config: ReplicationConfig,
    /// The worker's clock minus `stalled_duration`. A worker that was not running could not hear its peers, so that
    /// time must not count toward their timeouts.
    pub now: Instant,
    pub stalled_duration: Duration,
    /// No later than the next heartbeat and every group's campaign time.
    pub timer_deadline: Instant,
    pub random: SmallRng,
    pub log: SharedLog,
    pub outbox: Outbox,
    pub peers: PeerMonitor,
    pub events: VecDeque<ReplicationEvent>,
    /// The groups whose leader may have something to send at the next flush.
    pub sending_shards: Vec<ShardId>,
    /// The groups with records in each frame that is not durable yet.
    pub unsynced_shards: VecDeque<(FrameNumber, ShardId)>,
    /// Whether `CatchUpSender` may have something to send.
    pub is_catch_up_requested: bool,
    pub bandwidth: BandwidthBudget,
    /// Each group's limit within `config.max_retained_memory_bytes`.
    pub max_group_retained_bytes: u64,
    /// Until then heartbeats may queue behind large appends, so the bulk channel carries a copy of each.
    pub congested_until: Instant,
    /// Why the process must exit, apart from a failure of the log.
    pub failure: Option<String>,
}

impl Host {
    pub fn new(context: &mut dyn Context, config: ReplicationConfig, log: SharedLog) -> Self {
        let (now, mut random) = (context.get_time(), SmallRng::seed_from_u64(context.generate_random()));
        Self {
            node: context.get_address().node,
            incarnation: Incarnation(random.random()),
            max_group_retained_bytes: config.max_retained_memory_bytes,
            config,
            now,
            stalled_duration: Duration::ZERO,
            timer_deadline: now,
            random,
            log,
            outbox: Outbox::default(),
            peers: PeerMonitor::default(),
            events: VecDeque::new(),
            sending_shards: Vec::new(),
            unsynced_shards: VecDeque::new(),
            is_catch_up_requested: false,
            bandwidth: BandwidthBudget::default(),
            congested_until: now,
            failure: None,
        }
    }

    pub fn convert_time(&self, worker_time: Instant) -> Instant {
        Instant::default() + (worker_time - (Instant::default() + self.stalled_duration))
    }

    pub fn update_time(&mut self, worker_time: Instant) {
        let now = self.convert_time(worker_time);
        let latest_expected = self.timer_deadline + self.config.heartbeat_interval / 2;
        self.now = now.min(latest_expected).max(self.now);
        self.stalled_duration += now - self.now;
    }

    /// Returns a random duration below `limit`.
    pub fn generate_jitter(&mut self, limit: Duration) -> Duration {
        limit.mul_f64(self.random.random())
    }
}
