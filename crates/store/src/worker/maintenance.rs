//! A worker's periodic work, its readiness and its graceful shutdown.

use super::StoreWorker;
use crate::handover::{Condition, WARM_UP_TIMEOUT};
use crate::member_links::send_link_report_if_due;
use crate::placement_client::WorkerCondition;
use crate::status::{FULL_DISK_REASON, explain_unready_replica, has_recovering_follower, is_catching_up};
use hearthdb_base::{Instant, ShardId};
use hearthdb_protocol::placement::DiskProblem;
use hearthdb_protocol::replication::DiskLatency;
use hearthdb_protocol::topology::NodeRole;
use hearthdb_protocol::worker::{Context, WorkerStatus};
use hearthdb_replication::GroupStatus;
use hearthdb_storage::ShardExport;
use std::sync::Arc;
use std::time::Duration;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_LOG_INTERVAL: Duration = Duration::from_secs(5);
/// A ready worker stays ready through a shorter catch-up, as after a burst of writes.
const MAX_READY_CATCH_UP: Duration = Duration::from_secs(3);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5).saturating_add(WARM_UP_TIMEOUT);
/// Stopping while another voter recovers would stop their shards, and stopping while it rejects leadership would put
/// all leaders on the third. So a shutdown first waits this long for it.
const PEER_RECOVERY_TIMEOUT: Duration = Duration::from_millis(1500);
/// After its last transfer a stopping worker still votes for its successors, and redirects requests to them.
const SHUTDOWN_LINGER: Duration = Duration::from_millis(200);

pub(super) struct Shutdown {
    start_time: Instant,
    /// `None` until the handover begins.
    last_drain_time: Option<Instant>,
}

impl StoreWorker {
    /// Returns the applied state of an intact replica, for checks that compare replicas.
    pub fn export_replica(&mut self, shard: ShardId) -> Option<Arc<dyn ShardExport>> {
        let is_intact = self.host.replicas.get(&shard).is_some_and(|replica| !replica.is_corrupt);
        is_intact.then(|| self.host.engine.export_shard(shard))
    }

    pub fn list_group_statuses(&self) -> Vec<(ShardId, GroupStatus)> {
        let get_status = |shard: &ShardId| Some((*shard, self.host.replication.get_status(*shard)?));
        self.host.replicas.keys().filter_map(get_status).collect()
    }

    pub(super) fn start_shutdown(&mut self, now: Instant) {
        self.shutdown.get_or_insert(Shutdown { start_time: now, last_drain_time: None });
        self.placement_client.request_heartbeat();
        self.next_tick_time = now;
    }

    pub(super) fn handle_tick(&mut self, context: &mut dyn Context, now: Instant) {
        self.next_tick_time = now + TICK_INTERVAL;
        if let Some(shutdown) = &mut self.shutdown
            && (now - shutdown.start_time >= PEER_RECOVERY_TIMEOUT
                || !(has_recovering_follower(&self.host)
                    || self.handover.has_unfit_peer(now)
                    || self.session_registry.has_running_export()))
        {
            shutdown.last_drain_time.get_or_insert(now);
        }
        self.host.update_disk_health(now);
        self.front_reachability.handle_tick(now);
        let condition = self.get_condition(context);
        let host = &mut self.host;
        host.engine.set_unix_time_ms(context.get_unix_time_ms());
        self.bootstrap_guard.handle_tick(context, host, now);
        self.store_registry.handle_tick(context, host, now);
        self.session_registry.handle_tick(context, host.get_map());
        if host.settings.node.role == NodeRole::Store {
            let deficit = self.snapshot_receiver.iterate_deficits(host).next();
            let disk_problem = host.find_disk_problem().or(deficit.map(|_| DiskProblem::Full));
            self.placement_client.handle_tick(
                context,
                host,
                &mut self.leaders,
                &self.rebuild_coordinator,
                WorkerCondition {
                    is_stopping: condition == Condition::Stopping,
                    disk_problem,
                    uptime: now - self.start_time,
                },
            );
        }
        self.leaders.retry_held_requests(context, host);
        self.rebuild_coordinator.handle_tick(context, host, &self.snapshot_receiver, self.applier.has_backlog());
        self.snapshot_receiver.handle_tick(context, host, now);
        self.sole_voter_guard.handle_tick(host);
        self.quorum_override.handle_tick(context, host, now - self.start_time);
        self.snapshot_sender.handle_tick(context, host, now);
        for (shard, snapshot_index) in self.snapshot_sender.iterate_transfers() {
            host.replication.hold_log(shard, snapshot_index);
        }
        self.route_server.handle_tick(context, host, |shard| self.snapshot_receiver.is_installing(shard));
        self.view_cache.handle_tick(context, host, now);
        send_link_report_if_due(context, host, now);
        self.handover.announce_condition(context, host, condition);
        self.catalog_reachability.handle_tick(context, host, condition == Condition::Healthy, now);
        for shard in self.leaders.list_shards() {
            let target = self.placement_client.get_target(host, shard, now).unwrap_or_default();
            self.handover.review_shard(context, host, &mut self.leaders, &self.rebuild_coordinator, shard, &target);
        }
        self.gauges.update_values(host);
        if let Some(leader_return) = &mut self.leader_return {
            leader_return.record_appended_bytes(host.replication.get_appended_bytes(), now);
        }
        self.update_status(condition, now);
    }

    fn get_condition(&self, context: &dyn Context) -> Condition {
        if self.shutdown.as_ref().is_some_and(|shutdown| shutdown.last_drain_time.is_some()) {
            Condition::Stopping
        } else if context.is_unreachable() || self.front_reachability.is_unreachable(context.get_time()) {
            Condition::Unreachable
        } else if self.host.is_disk_full() {
            Condition::DiskFull
        } else if self.host.are_checkpoints_stalled {
            Condition::CheckpointsStalled
        } else if self.front_reachability.has_missing_front() {
            Condition::PartlyUnreachable
        } else if self.applier.has_backlog()
            || is_catching_up(&self.host)
            || self.host.replication.has_slow_interface()
            || self.host.replication.get_disk_health().latency != DiskLatency::Normal
        {
            Condition::Lagging
        } else {
            Condition::Healthy
        }
    }

    fn update_status(&mut self, condition: Condition, now: Instant) {
        if let Some(Shutdown { start_time, last_drain_time: Some(last_drain_time) }) = &mut self.shutdown {
            if self.handover.has_pending_transfer() && self.status != WorkerStatus::Stopped {
                *last_drain_time = now;
            }
            if now - *last_drain_time >= SHUTDOWN_LINGER || now - *start_time >= SHUTDOWN_TIMEOUT {
                self.status = WorkerStatus::Stopped;
                return;
            }
        }
        let reason = self.explain_unreadiness();
        let reason = reason.or_else(|| (condition == Condition::Unreachable).then(|| self.explain_unreachability(now)));
        let reason = reason.or_else(|| {
            self.session_registry
                .is_recovering(now)
                .then(|| "the store is copying the session registry from other stores".into())
        });
        let catch_up_duration = self.host.replication.get_catch_up_duration();
        let is_behind = catch_up_duration
            .is_some_and(|duration| self.status != WorkerStatus::Ready || duration >= MAX_READY_CATCH_UP);
        let reason = reason.or_else(|| is_behind.then(|| "the replicas are catching up with their leaders".into()));
        let reason = reason.or_else(|| self.explain_disk_problem());
        let Some(reason) = reason.or_else(|| self.wait_for_leader_return(now)) else {
            (self.status, self.last_status_log_time) = (WorkerStatus::Ready, now);
            return;
        };
        if now - self.last_status_log_time >= STATUS_LOG_INTERVAL {
            tracing::warn!(reason, "not ready");
            self.last_status_log_time = now;
        }
        self.status = WorkerStatus::NotReady { reason };
    }

    /// Returns the reason to wait, if any. Only the first readiness waits.
    fn wait_for_leader_return(&mut self, now: Instant) -> Option<String> {
        let (host, leader_return) = (&self.host, self.leader_return.as_mut()?);
        let is_led_elsewhere = |shard: &ShardId| {
            let leader = host.get_map().get_shard(*shard).and_then(|record| record.target.first());
            shard.is_data() && leader == Some(&host.address.node) && !host.is_leader(*shard)
        };
        if host.settings.node.role == NodeRole::Store
            && !leader_return.has_finished(!host.replicas.keys().any(is_led_elsewhere), now)
        {
            return Some("the region is under load, and the store does not lead its shards again yet".to_owned());
        }
        self.leader_return = None;
        None
    }

    fn explain_unreachability(&self, now: Instant) -> String {
        if self.front_reachability.is_unreachable(now) {
            let address = &self.host.settings.node.peer_address;
            return format!("the region's fronts reach other stores, but none reaches {address}; check the firewall");
        }
        format!(
            "no other node has been able to connect to {}; check --listen, the firewall and the certificate's hosts",
            self.host.settings.node.peer_address
        )
    }

    fn explain_disk_problem(&self) -> Option<String> {
        self.host.find_disk_problem().map(|problem| match problem {
            DiskProblem::Full => FULL_DISK_REASON.to_owned(),
            DiskProblem::Stalled => "the disk does not complete a log write or a checkpoint".to_owned(),
        })
    }

    /// A worker is ready when each of its replicas counts towards a majority, so that another node may be restarted.
    fn explain_unreadiness(&self) -> Option<String> {
        let host = &self.host;
        if self.shutdown.is_some() {
            Some("the node is shutting down".to_owned())
        } else if let Some(reason) = (self.bootstrap_member.explain_wait(host))
            .or_else(|| self.bootstrap_guard.explain_conflict(host))
            .or_else(|| self.sole_voter_guard.explain_wait(host))
        {
            Some(reason)
        } else if host.settings.node.role == NodeRole::Catalog {
            explain_unready_replica(host, ShardId::CATALOG).filter(|_| host.address.worker == ShardId::CATALOG.worker)
        } else if let Some(shards) = self.placement_client.get_assigned_shards() {
            // A replica that is being moved away votes until its removal.
            let is_voter = |shard: &&ShardId| {
                host.get_map()
                    .get_shard(**shard)
                    .is_some_and(|record| !record.is_abandoned() && record.voters.contains(&host.address.node))
            };
            shards
                .iter()
                .chain(host.replicas.keys().filter(is_voter))
                .find_map(|shard| explain_unready_replica(host, *shard))
        } else {
            let reason = host.replicas.keys().find_map(|shard| explain_unready_replica(host, *shard));
            reason.or_else(|| Some("the region's placement shard has not sent a map yet".to_owned()))
        }
    }
}
