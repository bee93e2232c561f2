//! Erases the source's copy of a decided move without the catalog, and reports the copies that only a peer can release.
//!
//! Such a copy may be the last one, so no timeout deletes it. The source instead takes the catalog's own step: it sends
//! `CompleteMove`, whose response proves that the target has served the database.

use crate::shard::Shard;
use crate::state::database::Database;
use crate::state::record::DatabaseRecord;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{DatabaseId, Instant, ShardId};
use hearthdb_protocol::data::Home;
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest, LifecycleResponse};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::CallError;
use metrics::{Gauge, gauge};
use std::collections::BTreeSet;
use std::time::Duration;

/// A running catalog releases the copy much sooner.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(4);
const CALL_TIMEOUT: Duration = Duration::from_secs(4);

/// The state of a database whose record has a retired or an incoming copy.
#[derive(Default)]
pub(crate) struct UnusedCopyWait {
    /// Since when it has had a complete one.
    since: Option<Instant>,
    /// The running `CompleteMove`, with the home that receives it.
    call: Option<(CallId, Home)>,
}

impl UnusedCopyWait {
    pub fn is_idle(&self) -> bool {
        self.since.is_none()
    }

    pub fn owns_call(&self, call: CallId) -> bool {
        self.call.is_some_and(|(own, _)| own == call)
    }
}

/// Publishes the age of a shard's oldest `UnusedCopyWait`.
#[derive(Default)]
pub(crate) struct UnusedCopyLag {
    waits: BTreeSet<(Instant, DatabaseId)>,
    gauge: Option<Gauge>,
}

impl UnusedCopyLag {
    fn publish_lag(&mut self, shard: ShardId, now: Instant) {
        let create_gauge = || gauge!("hearthdb_storage_erasure_lag_seconds", "shard" => shard.to_string());
        let lag = self.waits.first().map_or(Duration::ZERO, |(since, _)| now - *since);
        self.gauge.get_or_insert_with(create_gauge).set(lag);
    }
}

impl Drop for UnusedCopyLag {
    fn drop(&mut self) {
        self.gauge.iter().for_each(|gauge| gauge.set(0.0));
    }
}

impl Database {
    /// Call it about once per second.
    pub fn advance_unused_copy(&mut self, shard: &mut Shard<'_>) {
        let is_waiting = self.record.get_retired_move().is_some() || self.record.get_prepared_copy().is_some();
        let Some(since) = self.unused_copy.since.or(is_waiting.then_some(shard.now)) else { return };
        self.unused_copy.since = is_waiting.then_some(since);
        let lag = &mut shard.state.unused_copy_lag;
        match is_waiting {
            true => lag.waits.insert((since, shard.database)),
            false => lag.waits.remove(&(since, shard.database)),
        };
        lag.publish_lag(shard.context.get_shard(), shard.now);
        if shard.now - since >= RELEASE_TIMEOUT
            && self.unused_copy.call.is_none()
            && let Some((epoch, home)) = self.find_releasable_move(shard)
        {
            let source = Home { shard: shard.context.get_shard(), epoch };
            let operation = LifecycleOperation::CompleteMove { epoch: home.epoch, source };
            let request = Request::Lifecycle(LifecycleRequest { database: shard.database, operation });
            let call = shard.context.start_call(home.shard, request, CALL_TIMEOUT);
            shard.state.calls.insert(call, shard.database);
            self.unused_copy.call = Some((call, home));
        }
    }

    /// The request activates the target's copy, so the decision must be applied, and confirmed after a quorum override.
    fn find_releasable_move(&self, shard: &Shard<'_>) -> Option<(u64, Home)> {
        let is_final = self.record_proposal.is_none() && !self.is_unchecked(shard);
        self.record.get_retired_move().filter(|_| is_final && is_version_5_active())
    }

    /// Handles the response to the call that `unused_copy` owns.
    pub fn handle_move_completion(&mut self, shard: &mut Shard<'_>, result: Result<Response, CallError>) {
        let (_, called_home) = self.unused_copy.call.take().expect("the call is running");
        let has_served = match result {
            Ok(Response::Lifecycle(LifecycleResponse::Done)) => true,
            // A target that has lost its copy returns the database to this shard.
            Ok(Response::Lifecycle(LifecycleResponse::Moved(home))) => home.shard != shard.context.get_shard(),
            _ => false,
        };
        if let Some((epoch, _)) =
            self.find_releasable_move(shard).filter(|(_, home)| has_served && *home == called_home)
        {
            let record = DatabaseRecord { retired: None, erased_epoch: Some(epoch), ..self.record.clone() };
            self.propose_record(shard, record);
        }
    }
}
