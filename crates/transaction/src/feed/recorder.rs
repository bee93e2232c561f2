//! Appends records to the feed's last segment, and starts, expires and stops the segments.

use super::FeedEvents;
use super::former_shards::{RemoteErasures, list_former_shards};
use super::stored::{
    Erasure, FeedState, GRANT_POSITION_KEY, REGION_REMOVALS_KEY, Record, RecordKind, RegionRemovals, STATE_KEY,
    STATE_KEYSPACE, Segment, build_erasure_key,
};
use super::subscriptions::{SubscriptionTime, Subscriptions};
use crate::execution::DatabaseSettings;
use crate::shard::{Shard, ShardState};
use crate::state::record::{DatabaseRecord, OwnershipState, RECORD_KEYSPACE, decode_value, encode_value, scan_records};
use crate::task::{Blocked, read_or_prefetch};
use bytes::Bytes;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{CommitTime, DatabaseId, Instant, ShardId};
use hearthdb_protocol::catalog::{NamesPosition, RoleGrant};
use hearthdb_protocol::data::TransactionId;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::service::{LeaderContext, ProposalId, WritePressure};
use hearthdb_storage::{KeyspaceId, WriteBatch};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::time::Duration;

/// A segment ends after this fraction of the retention, or of the size limit.
const SEGMENT_DIVISOR: u64 = 16;
/// A read stores its time if the stored one is older than this fraction of the retention.
const READ_TIME_DIVISOR: i64 = 4;
const SIZE_PRECISION_BYTES: u64 = 1 << 20;
/// A change of the leader sets `FeedState::clock_ms` back by at most this much.
const MAX_CLOCK_LOSS_MS: i64 = 30_000;
const ERASURE_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct FeedRecorder {
    /// Includes the unapplied proposals. `None` until `load_state` has succeeded.
    state: Option<FeedState>,
    /// When `FeedState::clock_ms` had its value.
    clock_read_at: Instant,
    /// The last proposal that has started or stopped recording, or dropped a keyspace.
    pub(super) state_proposal: ProposalId,
    /// No record has a later time.
    pub(super) latest_record_time: CommitTime,
    /// The times of the erasures for which a task waits.
    pub(super) awaited_erasures: BTreeSet<CommitTime>,
    pub(super) remote_erasures: RemoteErasures,
    /// The latest grants with which a consumer has read the shard. Includes the unapplied proposals.
    grant_position: NamesPosition,
    pub(super) region_removals: RegionRemovals,
    /// The sources of the prepared copies.
    sources: FxHashMap<DatabaseId, ShardId>,
}

/// The parts of a large commit's events that are in the log.
#[derive(Clone, Copy, Default)]
pub(crate) struct EventParts {
    pub keyspace: Option<KeyspaceId>,
    pub part_count: usize,
}

/// What the feed adds to the proposal of a commit or a record.
#[derive(Default)]
#[must_use]
pub(crate) struct FeedWrites {
    record: Option<(KeyspaceId, CommitTime, Vec<u8>)>,
    event_parts: EventParts,
    commits_event_parts: bool,
    state: Option<Bytes>,
    erasure: Option<(CommitTime, Erasure)>,
}

impl FeedWrites {
    pub fn write_rows(&self, batch: &mut WriteBatch) {
        match self.event_parts.keyspace {
            Some(keyspace) if self.commits_event_parts => batch.commit_parts(keyspace, self.event_parts.part_count),
            Some(keyspace) => batch.discard_parts(keyspace),
            None => {}
        }
        self.record.iter().for_each(|(keyspace, time, value)| batch.put(*keyspace, &time.0.to_be_bytes(), value));
        if let Some((time, erasure)) = &self.erasure {
            batch.put(STATE_KEYSPACE, &build_erasure_key(*time), &erasure.encode_erasure());
        }
        self.state.iter().for_each(|state| batch.put(STATE_KEYSPACE, STATE_KEY, state));
    }
}

fn get_retention_ms(limits: &Limits) -> i64 {
    i64::from(limits.feed_retention_seconds) * 1000
}

impl FeedRecorder {
    /// Must succeed before the term's first proposal of a commit or a record.
    pub fn load_state(context: &mut dyn LeaderContext, shard: &mut ShardState) -> Result<(), Blocked> {
        if shard.feed.state.is_some() {
            return Ok(());
        }
        shard.commit_clock.load_ceiling(context)?;
        let snapshots = [STATE_KEYSPACE, RECORD_KEYSPACE].map(|keyspace| context.get_snapshot(keyspace));
        let (state, grant_position, removals) = read_or_prefetch(&snapshots, |[state, records], mode| {
            let is_unused = scan_records(&**records, DatabaseId(0), 0, mode)?.next_database.is_none();
            let grant_position = decode_value(state.get(GRANT_POSITION_KEY, mode)?)?;
            let removals = decode_value(state.get(REGION_REMOVALS_KEY, mode)?)?;
            Ok((FeedState { is_unused, ..decode_value(state.get(STATE_KEY, mode)?)? }, grant_position, removals))
        })?;
        (shard.feed.grant_position, shard.feed.region_removals) = (grant_position, removals);
        // A consumer learns of a new shard too late to start the recording of its first commits.
        let should_record = state.is_unused && state.segments.is_empty() && context.find_older_shard().is_some();
        (shard.feed.state, shard.feed.latest_record_time) = (Some(state), shard.commit_clock.get_latest_time());
        shard.feed.clock_read_at = context.get_time();
        if should_record {
            Self::change_subscriptions(context, shard, |subscriptions, time| {
                *subscriptions = Subscriptions::build_bootstrapping(time.clock_ms)
            });
        }
        Ok(())
    }

    pub(super) fn get_state(&self) -> &FeedState {
        self.state.as_ref().expect("the feed's state is loaded")
    }

    fn read_clock_ms(&self, now: Instant) -> i64 {
        self.get_state().clock_ms + (now - self.clock_read_at).as_millis() as i64
    }

    pub fn is_recording(&self) -> bool {
        self.state.as_ref().is_some_and(|state| !state.segments.is_empty())
    }

    pub fn records_database(&self, database_name: &str) -> bool {
        self.state.as_ref().is_some_and(|state| state.subscriptions.covers_database(database_name))
    }

    /// Returns whether the statements that have produced `events` must run again, because recording has started since.
    pub fn lacks_events(&self, database_name: &str, events: &FeedEvents) -> bool {
        events.is_incomplete && self.records_database(database_name)
    }

    pub fn record_seal(&mut self, database: DatabaseId, source: ShardId) {
        self.sources.insert(database, source);
    }

    /// Records the commit that has the latest time of the shard's clock.
    pub fn record_commit(
        shard: &mut Shard<'_>,
        DatabaseSettings { name: database_name, is_staged, .. }: &DatabaseSettings,
        events: &FeedEvents,
        event_parts: EventParts,
        transaction: Option<TransactionId>,
    ) -> FeedWrites {
        if !shard.state.feed.records_database(database_name) || (events.get_size_bytes() == 0 && !events.is_incomplete)
        {
            return FeedWrites { event_parts, ..FeedWrites::default() };
        }
        let has_attachment =
            !events.is_incomplete && event_parts.keyspace.is_some() && event_parts.part_count == events.parts.len();
        let transaction = transaction.map(|id| (id.session.0, id.number));
        let kind = match events.is_incomplete {
            true => RecordKind::LostCommit,
            false if *is_staged => RecordKind::StagedCommit { transaction, has_attachment },
            false => RecordKind::Commit { transaction, has_attachment },
        };
        let inline_events = if has_attachment || events.is_incomplete { &[] } else { events.as_bytes() };
        let value = Record { database: shard.database, database_name, kind }.encode_record(inline_events);
        let attachment =
            event_parts.keyspace.filter(|_| has_attachment).map(|keyspace| (keyspace, events.get_size_bytes()));
        FeedWrites { event_parts, commits_event_parts: has_attachment, ..Self::append_record(shard, value, attachment) }
    }

    /// Records the change of a database's record that has the latest time of the shard's clock.
    pub fn record_ownership_state(
        shard: &mut Shard<'_>,
        previous: &DatabaseRecord,
        current: &DatabaseRecord,
    ) -> FeedWrites {
        let (feed, database) = (&mut shard.state.feed, shard.database);
        feed.state.iter_mut().for_each(|state| state.is_unused = false);
        let source = current.incoming.is_none().then(|| feed.sources.remove(&database)).flatten();
        let (kind, database_name) = match (previous.ownership_state, current.ownership_state) {
            _ if !feed.is_recording() => return FeedWrites::default(),
            // No listing has had the database, so a consumer may lack the events of its earlier documents.
            _ if current.takes_name_after(previous) => (RecordKind::LostCommit, &current.name),
            _ if previous.get_serving_copy() == current.get_serving_copy() => return FeedWrites::default(),
            (OwnershipState::Serving(_), OwnershipState::Serving(_)) if current.is_staged => {
                return FeedWrites::default();
            }
            // Another keyspace has replaced the copy, without an event for its documents.
            (OwnershipState::Serving(_), OwnershipState::Serving(_)) => (RecordKind::LostCommit, &current.name),
            (_, OwnershipState::Serving(copy)) if copy.epoch == 1 => (RecordKind::Created, &current.name),
            (_, OwnershipState::Serving(copy)) => (RecordKind::MovedIn { epoch: copy.epoch, source }, &current.name),
            (_, OwnershipState::Moved(home)) => {
                (RecordKind::MovedOut { epoch: home.epoch, target: home.shard }, &previous.name)
            }
            (_, OwnershipState::Dropped) => (RecordKind::Dropped, &previous.name),
            (_, OwnershipState::Absent) => (RecordKind::LostCommit, &previous.name),
        };
        // The segments can have events of a subscription that has ended.
        let erasure = current.get_serving_copy().is_none().then(|| {
            let (request_time_ms, grant_position) =
                (Some(shard.context.get_expiry_time_ms()), shard.state.feed.grant_position);
            let erasure = Erasure { database: database.0, request_time_ms, grant_position };
            (shard.state.commit_clock.get_latest_time(), erasure)
        });
        if !shard.state.feed.records_database(database_name) {
            return FeedWrites { erasure, ..FeedWrites::default() };
        }
        FeedWrites {
            erasure,
            ..Self::append_record(shard, Record { database, database_name, kind }.encode_record(&[]), None)
        }
    }

    /// Erases the events of the database in `keyspace` at once, also on the shards that it has left. Blocks until that is
    /// proposed, so that the commit of a `compact` needs no later one to erase every file. `request_time` is the task's state.
    pub fn erase_events(
        shard: &mut Shard<'_>,
        keyspace: KeyspaceId,
        request_time: &mut Option<CommitTime>,
    ) -> Result<(), Blocked> {
        if request_time.is_none() {
            let former_shards = list_former_shards(shard, keyspace)?;
            shard.state.feed.remote_erasures.add_erasures(shard.context, shard.database, former_shards);
            let time = Self::request_erasure(shard.context, shard.state, shard.database);
            *request_time = Some(time.unwrap_or_default());
        }
        Self::await_erasure(shard, *request_time)
    }

    /// Returns the time that `awaited_erasures` has until the erasure is proposed, or `None` if the shard has no events.
    pub(super) fn request_erasure(
        context: &mut dyn LeaderContext,
        shard: &mut ShardState,
        database: DatabaseId,
    ) -> Option<CommitTime> {
        let mut request_time = None;
        if shard.feed.is_recording() {
            let erasure = Erasure { database: database.0, ..Erasure::default() }.encode_erasure();
            Self::change_state(context, shard, |_, time, batch| {
                batch.put(STATE_KEYSPACE, &build_erasure_key(time), &erasure);
                request_time = Some(time);
            });
            shard.feed.awaited_erasures.extend(request_time);
        }
        request_time
    }

    /// Stores the time of a region's removal, if the topology has a further one.
    pub(super) fn record_region_removals(context: &mut dyn LeaderContext, shard: &mut ShardState) {
        let region_count = context.get_topology().removed_regions.len() as u32;
        if region_count > shard.feed.region_removals.region_count && is_version_5_active() {
            // A new shard is read from its beginning. The shards that consumers have read refuse the earlier start times.
            let (is_first, mut removals) = (!shard.feed.get_state().is_read, RegionRemovals::default());
            Self::change_state(context, shard, |_, time, batch| {
                removals = RegionRemovals { region_count, time: if is_first { CommitTime::default() } else { time } };
                batch.put(STATE_KEYSPACE, REGION_REMOVALS_KEY, &encode_value(&removals));
            });
            shard.feed.region_removals = removals;
        }
    }

    /// Stores that the grants up to `position` precede every later drop on the shard.
    pub(super) fn record_grant_position(
        context: &mut dyn LeaderContext,
        shard: &mut ShardState,
        position: NamesPosition,
    ) {
        if position > shard.feed.grant_position {
            shard.feed.grant_position = position;
            Self::change_state(context, shard, |_, _, batch| {
                batch.put(STATE_KEYSPACE, GRANT_POSITION_KEY, &encode_value(&position))
            });
        }
    }

    pub fn await_erasure(shard: &Shard<'_>, request_time: Option<CommitTime>) -> Result<(), Blocked> {
        let feed = &shard.state.feed;
        let is_pending = request_time.is_some_and(|time| {
            feed.awaited_erasures.contains(&time) || feed.remote_erasures.is_pending(shard.database)
        });
        if is_pending { Err(Blocked::WaitUntil(shard.now + ERASURE_POLL_INTERVAL)) } else { Ok(()) }
    }

    fn append_record(shard: &mut Shard<'_>, value: Vec<u8>, attachment: Option<(KeyspaceId, usize)>) -> FeedWrites {
        let (feed, time) = (&mut shard.state.feed, shard.state.commit_clock.get_latest_time());
        assert!(time > feed.latest_record_time, "two records of the feed have one time: time={time:?}");
        feed.latest_record_time = time;
        let state = feed.state.as_mut().expect("the feed's state is loaded");
        let segment = state.segments.last_mut().expect("the shard records");
        let (keyspace, previous_size_bytes) = (segment.keyspace, segment.size_bytes);
        segment.size_bytes += (value.len() + attachment.map_or(0, |(_, size_bytes)| size_bytes)) as u64;
        segment.attachments.extend(attachment.map(|(keyspace, _)| (time, keyspace)));
        let has_grown = segment.size_bytes / SIZE_PRECISION_BYTES != previous_size_bytes / SIZE_PRECISION_BYTES;
        let state = (has_grown || attachment.is_some()).then(|| encode_value(state));
        FeedWrites { record: Some((keyspace, time, value)), state, ..FeedWrites::default() }
    }

    /// Proposes a change of the state, at a new time that `change` receives.
    pub(super) fn change_state(
        context: &mut dyn LeaderContext,
        shard: &mut ShardState,
        change: impl FnOnce(&mut FeedState, CommitTime, &mut WriteBatch),
    ) {
        let (now, shard_time) = (context.get_time(), context.get_shard_time());
        let clock_ms = shard.feed.read_clock_ms(now);
        let time = shard.commit_clock.allocate_boundary_time(shard_time);
        let (state, (proposal, batch)) =
            (shard.feed.state.as_mut().expect("the feed's state is loaded"), context.extend_proposal());
        (state.clock_ms, shard.feed.clock_read_at) = (clock_ms, now);
        change(state, time, batch);
        batch.put(STATE_KEYSPACE, STATE_KEY, &encode_value(state));
        shard.commit_clock.record_proposal(proposal, batch, shard_time.unix_time_ms);
        (shard.last_proposal, shard.feed.state_proposal) = (proposal, proposal);
    }

    /// Also starts or stops recording.
    pub(super) fn change_subscriptions(
        context: &mut dyn LeaderContext,
        shard: &mut ShardState,
        change: impl FnOnce(&mut Subscriptions, SubscriptionTime),
    ) {
        let next_time = shard.commit_clock.get_latest_time().get_successor();
        Self::change_state(context, shard, |state, _, _| {
            let complete_time = if state.is_unused { CommitTime::default() } else { next_time };
            change(&mut state.subscriptions, SubscriptionTime { complete_time, clock_ms: state.clock_ms });
        });
        let state = shard.feed.get_state();
        match (state.subscriptions.is_empty(), state.segments.len()) {
            (false, 0) => Self::add_segment(context, shard),
            (true, count @ 1..) => Self::drop_segments(context, shard, count),
            _ => {}
        }
    }

    fn add_segment(context: &mut dyn LeaderContext, shard: &mut ShardState) {
        let keyspace = shard.allocate_keyspace(context.get_term());
        Self::change_state(context, shard, |state, start_time, _| {
            let creation_time_ms = state.clock_ms;
            state.segments.push(Segment { keyspace, start_time, creation_time_ms, size_bytes: 0, attachments: vec![] })
        });
    }

    /// Drops the oldest `count` segments. Dropping all of them stops recording.
    fn drop_segments(context: &mut dyn LeaderContext, shard: &mut ShardState, count: usize) {
        Self::change_state(context, shard, |state, time, batch| {
            for segment in state.segments.drain(..count) {
                batch.drop_keyspace(segment.keyspace);
                segment.attachments.iter().for_each(|(_, keyspace)| batch.drop_keyspace(*keyspace));
            }
            // No consumer can have a position in a shard that none has read.
            let has_no_position = state.is_unused && !state.is_read;
            match state.segments.first() {
                _ if has_no_position => {}
                Some(first) => state.retained_time = first.start_time,
                None => state.retained_time = time.get_successor(),
            }
        });
    }

    /// Subscribes to the databases that `roles` allow to read, or postpones the end of those subscriptions.
    pub(super) fn record_read(
        context: &mut dyn LeaderContext,
        shard: &mut ShardState,
        limits: &Limits,
        roles: &[RoleGrant],
    ) {
        let min_time_ms = shard.feed.read_clock_ms(context.get_time()) - get_retention_ms(limits) / READ_TIME_DIVISOR;
        let state = shard.feed.state.as_mut().expect("the feed's state is loaded");
        let patterns = || roles.iter().filter_map(RoleGrant::find_readable_pattern);
        let is_first_read = !std::mem::replace(&mut state.is_read, true);
        if is_first_read || patterns().any(|pattern| state.subscriptions.find_read_time_ms(pattern) < Some(min_time_ms))
        {
            Self::change_subscriptions(context, shard, |subscriptions, time| {
                patterns().for_each(|pattern| subscriptions.record_read(pattern, time))
            });
        }
    }

    /// Starts a segment, drops the expired ones, or ends subscriptions, whichever is due.
    pub(super) fn maintain_segments(context: &mut dyn LeaderContext, shard: &mut ShardState, limits: &Limits) {
        let (state, time_ms, retention_ms) =
            (shard.feed.get_state(), shard.feed.read_clock_ms(context.get_time()), get_retention_ms(limits));
        let Some(last) = state.segments.last() else { return };
        // The positions of a consumer whose last read precedes the first segment are before `retained_time`.
        let min_read_time_ms =
            state.segments[0].creation_time_ms.min(time_ms - retention_ms) - retention_ms / READ_TIME_DIVISOR;
        if state.subscriptions.has_unread(min_read_time_ms) {
            return Self::change_subscriptions(context, shard, |subscriptions, _| {
                subscriptions.remove_unread(min_read_time_ms)
            });
        }
        let is_disk_full = context.get_write_pressure() == WritePressure::DiskFull;
        let segment_bytes = limits.max_shard_feed_bytes / SEGMENT_DIVISOR;
        let max_size_bytes = if is_disk_full { segment_bytes } else { limits.max_shard_feed_bytes };
        if time_ms - last.creation_time_ms > retention_ms / SEGMENT_DIVISOR as i64 || last.size_bytes > segment_bytes {
            Self::add_segment(context, shard);
        } else if time_ms - state.clock_ms > MAX_CLOCK_LOSS_MS {
            Self::change_state(context, shard, |_, _, _| {});
        }
        let segments = &shard.feed.get_state().segments;
        let (mut size_bytes, mut expired_count) = (segments.iter().map(|segment| segment.size_bytes).sum::<u64>(), 0);
        for (index, pair) in segments.windows(2).enumerate() {
            // The newest segment with records stays until it expires, so that a consumer can read one oversized commit.
            let is_excess = size_bytes > max_size_bytes && (is_disk_full || size_bytes > pair[0].size_bytes);
            if is_excess || time_ms - pair[1].creation_time_ms > retention_ms {
                expired_count = index + 1;
            }
            size_bytes -= pair[0].size_bytes;
        }
        if expired_count > 0 {
            Self::drop_segments(context, shard, expired_count);
        }
    }
}
