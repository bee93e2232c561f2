//! Erases a compacted database's events on the shards that it has recently left.
//!
//! The target of a move adds a row for the source to the database's keyspace, so the rows follow later moves. The key is
//! `00 0A` and the source, and the value is the time of the move. From the erasure deadline after that time, the source
//! serves none of the database's earlier events, and so need not be asked.

use crate::shard::Shard;
use crate::state::record::{decode_value, decode_with, encode_value};
use crate::task::{Blocked, read_or_prefetch};
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{CommitTime, DatabaseId, Instant, ShardId};
use hearthdb_protocol::feed::{FeedRequest, FeedResponse};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::LeaderContext;
use hearthdb_storage::{KeyspaceId, ScanRange, WriteBatch};
use std::collections::BTreeMap;
use std::time::Duration;

const KEY_PREFIX: [u8; 2] = [0x00, 0x0A];
const KEY_END: [u8; 2] = [0x00, 0x0B];
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) fn write_former_shard(batch: &mut WriteBatch, keyspace: KeyspaceId, source: ShardId, time: CommitTime) {
    if is_version_5_active() {
        let key = postcard::to_extend(&source, KEY_PREFIX.to_vec()).expect("a vector has no size limit");
        batch.put(keyspace, &key, &encode_value(&time));
    }
}

/// Returns each shard that the database in `keyspace` has left since cluster version 5, and how long ago it last did.
pub(crate) fn list_move_ages(shard: &mut Shard<'_>, keyspace: KeyspaceId) -> Result<Vec<(ShardId, Duration)>, Blocked> {
    let moves = read_or_prefetch(&shard.context.get_snapshot(keyspace), |snapshot, mode| {
        let (range, mut rows) =
            (ScanRange { start: &KEY_PREFIX, end: &KEY_END, is_reverse: false, limit: usize::MAX }, vec![]);
        snapshot.scan(range, mode, &mut rows)?;
        let decode_row = |(key, value): (bytes::Bytes, _)| {
            let source =
                decode_with(key.get(KEY_PREFIX.len()..), |fields| postcard::from_bytes(fields).ok().map(Some))?;
            Ok(source.zip(Some(decode_value::<CommitTime>(Some(value))?)))
        };
        rows.into_iter().map(decode_row).collect::<Result<Vec<Option<(ShardId, _)>>, _>>()
    })?;
    let time_ms = shard.context.get_expiry_time_ms();
    let get_age = |time: CommitTime| Duration::from_millis(time_ms.saturating_sub(time.to_unix_ms()).max(0) as u64);
    Ok(moves.into_iter().flatten().map(|(source, time)| (source, get_age(time))).collect())
}

/// Returns the other shards that may serve events of the database in `keyspace`, each with the time until which it may.
pub(super) fn list_former_shards(
    shard: &mut Shard<'_>,
    keyspace: KeyspaceId,
) -> Result<Vec<(ShardId, Instant)>, Blocked> {
    let own_shard = shard.context.get_shard();
    let former_shards = list_move_ages(shard, keyspace)?.into_iter().filter_map(|(source, age)| {
        let remaining = shard.resources.limits.erasure_deadline.checked_sub(age)?;
        (source != own_shard).then_some((source, shard.now + remaining))
    });
    Ok(former_shards.collect())
}

#[derive(Default)]
struct RemoteErasure {
    deadline: Instant,
    call: Option<CallId>,
    /// A later request has arrived during `call`.
    is_outdated: bool,
}

/// The erasures that other shards have not confirmed.
#[derive(Default)]
pub(super) struct RemoteErasures(BTreeMap<DatabaseId, BTreeMap<ShardId, RemoteErasure>>);

impl RemoteErasures {
    pub fn add_erasures(
        &mut self,
        context: &mut dyn LeaderContext,
        database: DatabaseId,
        shards: Vec<(ShardId, Instant)>,
    ) {
        for (shard, deadline) in shards {
            // A running call may precede the database's last stay on that shard, so another one follows it.
            let erasure = self.0.entry(database).or_default().entry(shard).or_default();
            (erasure.deadline, erasure.is_outdated) = (deadline, erasure.call.is_some());
            context.set_timer(context.get_time());
        }
    }

    pub fn is_pending(&self, database: DatabaseId) -> bool {
        self.0.contains_key(&database)
    }

    pub fn owns_call(&self, call: CallId) -> bool {
        self.0.values().flat_map(BTreeMap::values).any(|erasure| erasure.call == Some(call))
    }

    /// Also stops awaiting the shards of removed regions, which serve no feed.
    pub fn send_requests(&mut self, context: &mut dyn LeaderContext) {
        self.0.retain(|_, erasures| {
            erasures.retain(|shard, erasure| {
                erasure.call.is_some() || !context.get_topology().is_region_removed(shard.region)
            });
            !erasures.is_empty()
        });
        for (database, erasures) in &mut self.0 {
            for (shard, erasure) in erasures.iter_mut().filter(|(_, erasure)| erasure.call.is_none()) {
                let request = Request::Feed(FeedRequest::Erase(*database));
                erasure.call = Some(context.start_call(*shard, request, CALL_TIMEOUT));
            }
        }
    }

    pub fn handle_response(&mut self, context: &mut dyn LeaderContext, call: CallId, response: Option<Response>) {
        let (now, is_erased) = (context.get_time(), matches!(response, Some(Response::Feed(FeedResponse::Erased))));
        self.0.retain(|_, erasures| {
            erasures.retain(|_, erasure| {
                erasure.call.take_if(|other| *other == call).is_none()
                    || std::mem::take(&mut erasure.is_outdated)
                    || (!is_erased && now < erasure.deadline)
            });
            !erasures.is_empty()
        });
        context.set_timer(now + RETRY_DELAY);
    }
}
