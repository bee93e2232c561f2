//! Merges the shards' parts of a region feed. It keeps a position per shard, and no event.
//!
//! The cursor works in rounds: it plans reads of the shards that are due, and merges their batches by time. The clocks of
//! two shards can differ, so only a barrier orders the events of a database that has changed its shard.
//!
//! # Invariants
//! - Every event before a shard's `position` was delivered, or precedes the start of the feed.
//! - A barrier at time `t` is passed once each other shard's position has reached `t`, or a watermark that the shard has
//!   reported after the barrier was seen. The database's earlier events precede both. The earliest barrier never waits for
//!   another one, so there is no deadlock.
//! - A feed from `FeedOrigin::Now` has a suffix of each database's events: see `align_starts`.
//! - After a change of the user's roles, no event and no token is delivered until every shard has subscribed to them.
//! - The checkpoint's time never decreases. A resumed feed therefore repeats a suffix of each database's events.

use super::token::{Checkpoint, FeedScope, FeedToken, LaterEvents, encode_digits};
use bytes::Bytes;
use hearthdb_base::{CommitTime, Instant, RegionId, ShardId};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::feed::{FeedBatch, FeedItemKind, FeedPosition, FeedStart};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

const MAX_ROUND_SHARD_COUNT: usize = 128;
/// A round requests this much in total, but at least `MIN_READ_BYTES` of each shard.
const ROUND_BYTES: usize = 1 << 20;
const MIN_READ_BYTES: usize = 32 << 10;
const MAX_REPLY_BYTES: usize = 4 << 20;
/// A shard that has no more events is read again after this time, which doubles while the feed is idle.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(160);
/// Limits a cursor that has caught up to 2,000 reads a second.
const POLL_INTERVAL_PER_SHARD: Duration = Duration::from_micros(500);
/// A round waits for its slowest read. So a shard that has not responded is left out for as long as the round has
/// waited.
const FIRST_READ_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_READ_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_EXACT_POSITION_COUNT: usize = 16;
/// Within a batch, the checkpoint advances once per this span of event times, because that visits every shard.
const CHECKPOINT_INTERVAL_MS: i64 = 500;

/// Where the feed starts.
pub enum FeedOrigin {
    Now,
    Time(CommitTime),
    Token(FeedToken),
}

#[derive(Clone, Copy, Default)]
struct Watermark {
    round: u64,
    time: CommitTime,
}

struct ShardCursor {
    /// `Continued` once the shard has responded.
    start: FeedStart,
    /// `None` until the shard has responded.
    override_term: Option<u64>,
    next_read_at: Instant,
    read_timeout: Duration,
    /// The oldest watermark that the position has not reached, and the latest one.
    watermarks: [Watermark; 2],
    /// The last round whose watermark the position has reached.
    drained_round: u64,
    /// Every barrier before this watermark existed in its round.
    barrier_watermark: Watermark,
    /// `align_starts` has chosen the start.
    is_aligned: bool,
    /// The shard has answered a read with the current roles, and so records their databases.
    is_subscribed: bool,
}

impl ShardCursor {
    fn get_position(&self) -> FeedPosition {
        match self.start {
            FeedStart::Now => FeedPosition::default(),
            FeedStart::Complete(position) | FeedStart::Continued(position) => position,
        }
    }

    /// Makes the opening read the shard's watermark again.
    fn discard_start(&mut self) {
        (self.start, self.override_term, self.is_aligned) = (FeedStart::Now, None, false);
        (self.is_subscribed, self.next_read_at) = (false, Instant::default());
    }

    fn advance_position(&mut self, position: FeedPosition) {
        let position = position.max(self.get_position());
        self.start = FeedStart::Continued(position);
        for watermark in self.watermarks.iter().filter(|watermark| watermark.time <= position.time) {
            self.drained_round = self.drained_round.max(watermark.round);
        }
    }

    /// Moves the position to just before the item at `index` of `batch`, or to the batch's end.
    fn advance_to_item(&mut self, batch: &FeedBatch, index: usize) {
        self.advance_position(
            batch.items.get(index).map_or(batch.end, |item| FeedPosition::from_time(item.position.time)),
        );
    }
}

pub struct PlannedRead {
    pub shard: ShardId,
    pub start: FeedStart,
    pub max_event_count: u32,
    pub max_bytes: u32,
    pub timeout: Duration,
}

pub struct FeedEvent {
    pub token_digits: Vec<u8>,
    /// Its `_id` is a placeholder.
    pub document: Bytes,
}

pub struct FeedCursor {
    scope: FeedScope,
    /// `None` once every shard has confirmed its start.
    origin: Option<FeedOrigin>,
    shards: BTreeMap<ShardId, ShardCursor>,
    /// The latest choice of `align_starts`. It never increases.
    aligned_start: Option<FeedPosition>,
    checkpoint: Checkpoint,
    /// `Checkpoint::role_hash` of the current request.
    role_hash: u32,
    /// The roles have changed since the opening, and some shard has not subscribed to them yet.
    has_new_roles: bool,
    /// By shard, the last delivered event that the checkpoint does not cover, or else its start if that is later.
    later_events: BTreeMap<ShardId, FeedPosition>,
    round: u64,
    poll_interval: Duration,
}

pub fn build_lost_history_error(cause: &str) -> CommandError {
    let message =
        format!("the feed cannot continue without a gap: {cause}; open a new feed, then read the databases again");
    CommandError::new(ErrorCode::ChangeStreamHistoryLost, message)
}

fn build_override_error() -> CommandError {
    build_lost_history_error("a quorum override may have lost some of its commits")
}

impl FeedCursor {
    pub fn new(scope: FeedScope, origin: FeedOrigin) -> Self {
        let checkpoint =
            if let FeedOrigin::Token(token) = &origin { token.checkpoint.clone() } else { Checkpoint::default() };
        let (shards, later_events) = Default::default();
        Self {
            scope,
            origin: Some(origin),
            shards,
            aligned_start: None,
            checkpoint,
            role_hash: 0,
            has_new_roles: false,
            later_events,
            round: 0,
            poll_interval: MIN_POLL_INTERVAL,
        }
    }

    pub fn set_role_hash(&mut self, role_hash: u32) {
        if std::mem::replace(&mut self.role_hash, role_hash) != role_hash && self.is_open() {
            self.has_new_roles = true;
            for shard in self.shards.values_mut() {
                (shard.is_subscribed, shard.next_read_at) = (false, Instant::default());
            }
        }
    }

    /// Assumes an entry of `later_events` for each shard, and B-trees with half-full nodes and one further node.
    pub fn estimate_size_bytes(&self) -> usize {
        const ENTRIES_PER_NODE: usize = 11;
        (2 * self.shards.len() + ENTRIES_PER_NODE) * size_of::<(ShardId, ShardCursor, ShardId, FeedPosition)>()
    }

    pub fn get_region(&self) -> Option<RegionId> {
        self.scope.region
    }

    fn is_open(&self) -> bool {
        self.origin.is_none()
    }

    /// Returns whether the rounds deliver events. Otherwise they only obtain an answer from every shard.
    pub fn is_delivering(&self) -> bool {
        self.is_open() && !self.has_new_roles
    }

    /// Returns the regions without which the feed has a gap.
    pub fn list_required_regions(&self) -> impl Iterator<Item = RegionId> {
        self.checkpoint.shard_counts.iter().map(|(region, _)| *region).chain(self.scope.region)
    }

    /// Returns a shard that has not confirmed its start, or the current roles.
    pub fn find_unresponsive_shard(&self) -> Option<ShardId> {
        self.shards.iter().find(|(_, shard)| !shard.is_subscribed).map(|(id, _)| *id)
    }

    /// Does nothing if the cursor has the shard.
    pub fn add_shard(&mut self, id: ShardId) {
        // The new shard's start must not follow a start that is already chosen.
        if self.is_aligning() && self.aligned_start.is_some() && !self.shards.contains_key(&id) {
            self.shards.values_mut().for_each(ShardCursor::discard_start);
            self.aligned_start = None;
        }
        let has_same_roles = self.role_hash == self.checkpoint.role_hash;
        let (origin, checkpoint, later_events) = (&self.origin, &self.checkpoint, &mut self.later_events);
        self.shards.entry(id).or_insert_with(|| {
            let exact_position = if let Some(FeedOrigin::Token(token)) = origin {
                token.find_position(id.region, id.index)
            } else {
                None
            };
            later_events.extend(exact_position.map(|position| (id, position)));
            let start = match origin {
                Some(FeedOrigin::Now) => FeedStart::Now,
                Some(FeedOrigin::Time(time)) => FeedStart::Complete(FeedPosition::from_time(*time)),
                _ if checkpoint.counts_shard(id.region, id.index) => {
                    let position = exact_position.unwrap_or(FeedPosition::from_time(checkpoint.time));
                    if has_same_roles { FeedStart::Continued(position) } else { FeedStart::Complete(position) }
                }
                _ => FeedStart::Complete(exact_position.unwrap_or_default()),
            };
            ShardCursor {
                start,
                override_term: None,
                next_read_at: Instant::default(),
                read_timeout: FIRST_READ_TIMEOUT,
                watermarks: Default::default(),
                drained_round: 0,
                barrier_watermark: Watermark::default(),
                is_aligned: false,
                is_subscribed: false,
            }
        });
    }

    /// Discards a shard that was abandoned before it formed.
    pub fn remove_shard(&mut self, id: ShardId) {
        if self.shards.get(&id).is_some_and(|shard| shard.override_term.is_none()) {
            self.shards.remove(&id);
        }
    }

    /// Returns whether the cursor lacks a shard that its token counts, because the front's map is older than the token.
    pub fn lacks_counted_shard(&self, last_shard: ShardId) -> bool {
        self.checkpoint.counts_shard(last_shard.region, last_shard.index + 1)
    }

    fn list_read_times(&self) -> impl Iterator<Item = (Instant, ShardId)> {
        let shards = self.shards.iter().filter(|(_, shard)| self.is_delivering() || !shard.is_subscribed);
        shards.map(|(id, shard)| (shard.next_read_at, *id))
    }

    pub fn find_next_read_time(&self) -> Option<Instant> {
        self.list_read_times().map(|(time, _)| time).min()
    }

    /// Starts a round, unless the result is empty. Unless the cursor is delivering, a read has no events.
    pub fn plan_round(&mut self, now: Instant, batch_size: usize) -> Vec<PlannedRead> {
        let mut due_shards = Vec::from_iter(self.list_read_times().filter(|(time, _)| *time <= now));
        if due_shards.len() > MAX_ROUND_SHARD_COUNT {
            due_shards.select_nth_unstable(MAX_ROUND_SHARD_COUNT);
            due_shards.truncate(MAX_ROUND_SHARD_COUNT);
        }
        self.round += 1;
        // Barriers count toward `max_event_count`, so it exceeds `batch_size` by a margin.
        let max_event_count =
            if self.is_delivering() { batch_size.saturating_add(16).min(u32::MAX as usize) as u32 } else { 0 };
        let max_bytes = (ROUND_BYTES / due_shards.len().max(1)).max(MIN_READ_BYTES) as u32;
        let plan_read = |(_, shard): (Instant, ShardId)| {
            let ShardCursor { start, read_timeout: timeout, .. } = self.shards[&shard];
            PlannedRead { shard, start, max_event_count, max_bytes, timeout }
        };
        due_shards.into_iter().map(plan_read).collect()
    }

    /// Records that a read has had no result after `duration`.
    pub fn record_failed_read(&mut self, id: ShardId, now: Instant, duration: Duration) {
        let delay = if self.is_delivering() { duration.max(MAX_POLL_INTERVAL) } else { MIN_POLL_INTERVAL };
        let Some(shard) = self.shards.get_mut(&id) else { return };
        shard.next_read_at = now + delay;
        if duration >= shard.read_timeout {
            shard.read_timeout = (2 * shard.read_timeout).min(MAX_READ_TIMEOUT);
        }
    }

    /// Ends the round, and returns up to `batch_size` events, which the cursor then counts as delivered.
    pub fn finish_round(
        &mut self,
        now: Instant,
        batches: &[(ShardId, Box<FeedBatch>)],
        batch_size: usize,
    ) -> Result<Vec<FeedEvent>, CommandError> {
        for (id, batch) in batches {
            let shard = self.shards.get_mut(id).expect("a round's shards stay until it ends");
            if *shard.override_term.get_or_insert(batch.override_term) != batch.override_term {
                return Err(build_override_error());
            }
            let latest = Watermark { round: self.round, time: batch.watermark };
            let oldest = Some(shard.watermarks[0]).filter(|oldest| oldest.round > shard.drained_round);
            (shard.watermarks, shard.read_timeout) = ([oldest.unwrap_or(latest), latest], FIRST_READ_TIMEOUT);
            shard.is_subscribed = true;
            shard.advance_to_item(batch, 0);
        }
        if self.has_new_roles {
            self.has_new_roles = self.find_unresponsive_shard().is_some();
            return Ok(Vec::new());
        }
        if !self.is_open() {
            return self.finish_opening().map(|()| Vec::new());
        }
        let is_idle = batches.iter().all(|(_, batch)| batch.items.is_empty());
        self.poll_interval = if is_idle { (2 * self.poll_interval).min(MAX_POLL_INTERVAL) } else { MIN_POLL_INTERVAL };
        let (mut events, blocked_shards) = self.merge_batches(batches, batch_size);
        let poll_time = now + self.poll_interval.max(POLL_INTERVAL_PER_SHARD * self.shards.len() as u32);
        for (id, batch) in batches {
            let shard = self.shards.get_mut(id).expect("a round's shards stay until it ends");
            let has_more = shard.get_position().time < batch.watermark && !blocked_shards.contains(id);
            shard.next_read_at = if has_more { now } else { poll_time };
        }
        self.advance_checkpoint();
        // Drivers replace the last event's token by that of the batch, and tools expect the two to be equal.
        events.last_mut().into_iter().for_each(|event| event.token_digits = self.encode_token(None));
        Ok(events)
    }

    fn is_aligning(&self) -> bool {
        matches!(self.origin, Some(FeedOrigin::Now))
    }

    /// Returns whether every shard has its start. Otherwise the others must be read again.
    ///
    /// The shards respond at different moments. If each started at its watermark, a database that moves in between
    /// could have events on its source, and then a gap on its target. Its commit times increase across moves, so one
    /// start time for all shards has no gap. That is the highest watermark, once a shard's own has reached it. If a
    /// further read finds all remaining shards behind it, they start at their highest: their events then follow, in
    /// real time, all that the other shards skip.
    fn align_starts(&mut self) -> bool {
        let mut shards = Vec::from_iter(self.shards.values_mut().filter(|shard| !shard.is_aligned));
        let Some(highest_position) = shards.iter().map(|shard| shard.get_position()).max() else { return true };
        let start = self.aligned_start.map_or(highest_position, |start| start.min(highest_position));
        self.aligned_start = Some(start);
        for shard in &mut shards {
            match shard.get_position() >= start {
                true => (shard.start, shard.is_aligned) = (FeedStart::Continued(start), true),
                false => shard.discard_start(),
            }
        }
        shards.iter().all(|shard| shard.is_aligned)
    }

    fn finish_opening(&mut self) -> Result<(), CommandError> {
        if self.find_unresponsive_shard().is_some() || (self.is_aligning() && !self.align_starts()) {
            return Ok(());
        }
        let counted_shards = self.shards.iter().filter(|(id, _)| self.checkpoint.counts_shard(id.region, id.index));
        if counted_shards.filter_map(|(_, shard)| shard.override_term).sum::<u64>() != self.checkpoint.override_term_sum
        {
            return Err(build_override_error());
        }
        if let Some(earliest_start) = self.aligned_start {
            // A resumed feed would otherwise return what precedes these starts, and skip the later events of other shards.
            let starts = self.shards.iter().map(|(id, shard)| (*id, shard.get_position()));
            self.later_events.extend(starts.filter(|(_, start)| *start > earliest_start));
        }
        self.origin = None;
        self.shards.values_mut().for_each(|shard| shard.next_read_at = Instant::default());
        self.advance_checkpoint();
        Ok(())
    }

    /// Also returns the shards that wait at a barrier.
    fn merge_batches(
        &mut self,
        batches: &[(ShardId, Box<FeedBatch>)],
        batch_size: usize,
    ) -> (Vec<FeedEvent>, Vec<ShardId>) {
        let (mut events, mut blocked_shards, mut reply_bytes) = (Vec::new(), Vec::new(), 0);
        // Each entry has the next item's time, the indexes of its batch and of itself, and the offset of its document.
        let build_entry = |batch_index: usize, item_index: usize, document_offset: usize| {
            let item = batches[batch_index].1.items.get(item_index)?;
            Some(Reverse((item.position.time, batch_index, item_index, document_offset)))
        };
        let mut entries = BinaryHeap::from_iter((0..batches.len()).filter_map(|index| build_entry(index, 0, 0)));
        let mut next_checkpoint_ms = self.checkpoint.time.to_unix_ms() + CHECKPOINT_INTERVAL_MS;
        while let Some(Reverse((time, batch_index, item_index, mut document_offset))) = entries.pop() {
            let (id, batch) = (batches[batch_index].0, &batches[batch_index].1);
            let item = batch.items[item_index];
            match item.kind {
                FeedItemKind::Barrier { source } if !self.can_pass_barrier(id, time, source) => {
                    blocked_shards.push(id);
                    continue;
                }
                FeedItemKind::Barrier { .. } => {}
                FeedItemKind::Event { size_bytes } => {
                    reply_bytes += size_bytes as usize;
                    if events.len() >= batch_size || (reply_bytes > MAX_REPLY_BYTES && !events.is_empty()) {
                        break;
                    }
                    let document = batch.documents.slice(document_offset..document_offset + size_bytes as usize);
                    document_offset += size_bytes as usize;
                    if time.to_unix_ms() >= next_checkpoint_ms {
                        next_checkpoint_ms = time.to_unix_ms() + CHECKPOINT_INTERVAL_MS;
                        self.advance_checkpoint();
                    }
                    self.later_events.insert(id, item.position);
                    let token_digits = self.encode_token(Some(id));
                    reply_bytes += token_digits.len();
                    events.push(FeedEvent { token_digits, document });
                }
            }
            let shard = self.shards.get_mut(&id).expect("a round's shards stay until it ends");
            shard.advance_position(item.position);
            shard.advance_to_item(batch, item_index + 1);
            entries.extend(build_entry(batch_index, item_index + 1, document_offset));
        }
        (events, blocked_shards)
    }

    fn can_pass_barrier(&mut self, id: ShardId, time: CommitTime, source: Option<ShardId>) -> bool {
        let shard = self.shards.get_mut(&id).expect("a round's shards stay until it ends");
        if time >= shard.barrier_watermark.time {
            shard.barrier_watermark = shard.watermarks[1];
        }
        let round = shard.barrier_watermark.round;
        let source = source.filter(|source| self.scope.region.is_none_or(|region| region == source.region));
        source.is_none_or(|source| self.shards.contains_key(&source))
            && self.shards.values().all(|other| other.get_position().time >= time || other.drained_round > round)
    }

    /// A new shard joins the checkpoint once it has been read up to the checkpoint's time.
    fn advance_checkpoint(&mut self) {
        let Some(time) = self.shards.values().map(|shard| shard.get_position().time).min() else { return };
        if time < self.checkpoint.time || self.find_unresponsive_shard().is_some() {
            return;
        }
        let mut shard_counts = Vec::<(RegionId, u32)>::new();
        for id in self.shards.keys() {
            shard_counts.pop_if(|(region, _)| *region == id.region);
            shard_counts.push((id.region, id.index + 1));
        }
        let override_term_sum = self.shards.values().filter_map(|shard| shard.override_term).sum();
        self.checkpoint = Checkpoint { time, shard_counts, override_term_sum, role_hash: self.role_hash };
        self.later_events.retain(|_, position| position.time >= time);
    }

    /// `event_shard` has the token's event, if the token is for one.
    pub fn encode_token(&self, event_shard: Option<ShardId>) -> Vec<u8> {
        let build_position =
            |(id, position): (&ShardId, &FeedPosition)| self.checkpoint.build_position(id.region, id.index, *position);
        let later_events = match self.later_events.len() {
            0..=MAX_EXACT_POSITION_COUNT => LaterEvents::Exact(self.later_events.iter().map(build_position).collect()),
            _ => {
                let own_event = event_shard.and_then(|id| self.later_events.get_key_value(&id));
                let event = own_event.or_else(|| self.later_events.iter().max_by_key(|(_, position)| **position));
                LaterEvents::Repeated(build_position(event.expect("later_events is not empty")))
            }
        };
        encode_digits(self.scope, &self.checkpoint, &later_events)
    }
}

#[cfg(test)]
mod tests;
