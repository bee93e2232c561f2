//! Obtains the next changes of one feed.
//!
//! The catalog pushes each batch once. A directory that stays behind what it knows of pulls the rest: from the
//! catalog, from another directory while the catalog is unresponsive, and as a snapshot if the feed has been trimmed.

use crate::pull_timeout::PullTimeout;
use crate::replica::Replica;
use bytes::Bytes;
use hearthdb_base::{Instant, ShardId};
use hearthdb_protocol::catalog::{DirectoryRequest, DirectoryResponse, Feed, FeedBatch, SnapshotPage};
use hearthdb_protocol::message::{CallId, Request};
use hearthdb_protocol::service::LeaderContext;
use std::collections::BTreeMap;
use std::time::Duration;

const MAX_BUFFERED_BYTES: usize = 16 << 20;
/// A source that has been unresponsive for this long is not queried.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A pull is abandoned if its source has been unresponsive for this long, and another one is available.
const PULL_SOURCE_TIMEOUT: Duration = Duration::from_secs(4);

struct Source {
    sequence: u64,
    contact_time: Instant,
}

struct Pull {
    call: CallId,
    shard: ShardId,
    /// The directory's position when the pull started.
    sequence: u64,
}

#[derive(Default)]
pub struct Replicator {
    pub trim_sequence: u64,
    sources: BTreeMap<ShardId, Source>,
    /// Batches that have arrived but are not proposed yet, by `previous_sequence`.
    batches: BTreeMap<u64, FeedBatch>,
    buffered_bytes: usize,
    /// The highest sequence number known at the last tick.
    announced_sequence: u64,
    /// The pushes up to this number should have arrived by now.
    overdue_sequence: u64,
    /// A source no longer had the batch after this number.
    trimmed_sequence: Option<u64>,
    pull: Option<Pull>,
    timeout: PullTimeout,
}

impl Replicator {
    pub fn record_source(&mut self, shard: ShardId, sequence: u64, now: Instant) {
        let sequence = self.sources.get(&shard).map_or(sequence, |source| source.sequence.max(sequence));
        self.sources.insert(shard, Source { sequence, contact_time: now });
    }

    pub fn get_highest_known_sequence(&self) -> u64 {
        self.sources.values().map(|source| source.sequence).fold(self.announced_sequence, u64::max)
    }

    /// Returns the responsive source that is furthest ahead of `sequence`. Of equal ones, the catalog is the last choice.
    pub fn find_newest_source(&self, sequence: u64, now: Instant) -> Option<ShardId> {
        let sources = self
            .sources
            .iter()
            .filter(|(_, source)| source.sequence > sequence && now - source.contact_time < SOURCE_TIMEOUT);
        sources.max_by_key(|(shard, source)| (source.sequence, **shard != ShardId::CATALOG)).map(|(shard, _)| *shard)
    }

    pub fn handle_tick(&mut self) {
        self.overdue_sequence = self.announced_sequence;
        self.announced_sequence = self.get_highest_known_sequence();
    }

    pub fn buffer_batches(&mut self, batches: Vec<FeedBatch>) {
        for batch in batches {
            self.buffered_bytes += batch.changes.len();
            let duplicate = self.batches.insert(batch.previous_sequence, batch);
            self.buffered_bytes -= duplicate.map_or(0, |batch| batch.changes.len());
        }
        while self.buffered_bytes > MAX_BUFFERED_BYTES && self.batches.len() > 1 {
            self.buffered_bytes -= self.batches.pop_last().map_or(0, |(_, batch)| batch.changes.len());
        }
    }

    /// Removes the batch that follows `sequence`, and all earlier ones.
    pub fn take_next_batch(&mut self, sequence: u64) -> Option<FeedBatch> {
        loop {
            let batch = self.batches.first_entry().filter(|entry| *entry.key() <= sequence)?.remove();
            self.buffered_bytes -= batch.changes.len();
            if batch.previous_sequence == sequence {
                return Some(batch);
            }
        }
    }

    /// Requests what follows `state`, unless nothing is overdue or a pull is in flight.
    pub fn start_pull(&mut self, context: &mut dyn LeaderContext, feed: Feed, state: &Replica) {
        let sequence = state.feeds[feed].log.sequence;
        let now = context.get_time();
        let is_responsive = |source: &Source| now - source.contact_time < PULL_SOURCE_TIMEOUT;
        let is_pulling =
            self.pull.as_ref().is_some_and(|pull| self.sources.get(&pull.shard).is_some_and(is_responsive));
        if is_pulling || sequence >= self.overdue_sequence {
            return;
        }
        let min_sequence = state.get_min_snapshot_sequence(feed);
        let next_key = state.feeds[feed].snapshot_load.as_ref().map(|load| load.next_key.clone());
        let start_key = next_key.or((self.trimmed_sequence == Some(sequence)).then(Bytes::new));
        // The catalog retains the longest feed, but should not spend its disk on a snapshot that a directory can serve.
        let is_preferred = |shard: ShardId, source: &Source| match start_key {
            Some(_) => shard != ShardId::CATALOG && source.sequence >= self.trim_sequence,
            None => shard == ShardId::CATALOG,
        };
        let source = self
            .sources
            .iter()
            .filter(|(_, source)| source.sequence >= min_sequence && now - source.contact_time < SOURCE_TIMEOUT)
            .min_by_key(|(shard, source)| !is_preferred(**shard, source));
        let Some((&shard, _)) = source else { return };
        let history_number = state.history.get_number();
        let request = match start_key {
            Some(start_key) => DirectoryRequest::ReadSnapshot { history_number, feed, start_key },
            None => DirectoryRequest::ReadFeed { history_number, feed, after_sequence: sequence },
        };
        let timeout = self.timeout.start_call(now);
        self.pull =
            Some(Pull { call: context.start_call(shard, Request::Directory(request), timeout), shard, sequence });
    }

    pub fn owns_call(&self, call: CallId) -> bool {
        self.pull.as_ref().is_some_and(|pull| pull.call == call)
    }

    /// Ends the pull in flight. Returns the page, if it read one that is not older than `min_page_sequence`.
    pub fn finish_pull(
        &mut self,
        now: Instant,
        response: Option<DirectoryResponse>,
        min_page_sequence: u64,
    ) -> Option<SnapshotPage> {
        let Pull { shard, sequence, .. } = self.pull.take()?;
        self.timeout.finish_call(now, response.is_some());
        match response {
            Some(DirectoryResponse::SnapshotPage(page)) if page.position.min_sequence >= min_page_sequence => {
                return Some(page);
            }
            Some(DirectoryResponse::Batches(batches)) if !batches.is_empty() => self.buffer_batches(batches),
            Some(DirectoryResponse::FeedTrimmed) => self.trimmed_sequence = Some(sequence),
            _ => drop(self.sources.remove(&shard)),
        }
        None
    }
}
