//! The change stream reads of one shard that wait for a commit.
//!
//! A waiting read is no task and has no snapshot, so it delays no commit, move or leader transfer. It keeps the empty
//! batch that it has found, and responds with that at its deadline. Losing a wake-up would therefore only cost time.

use crate::resources::Charge;
use bytes::Bytes;
use hearthdb_base::{Address, DatabaseId, Instant, NodeId};
use hearthdb_protocol::data::{DataRequest, DataResponse, TransactionState};
use hearthdb_protocol::message::{CallId, Response};
use hearthdb_protocol::service::{Caller, LeaderContext, ProposalId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Bounds the work of one call of `take_ready_reads`.
const MAX_STEP_COUNT: usize = 128;
const MIN_CALLER: Caller = Caller { address: Address { node: NodeId(0), worker: 0 }, call: CallId(0) };

pub(crate) struct Watcher {
    pub deadline: Instant,
    pub empty_batch: Bytes,
    /// Runs after the commit. Without it, the front gets `empty_batch` then, and sends the request again.
    pub request: Option<DataRequest>,
    pub _memory: Charge,
}

#[derive(Default)]
pub(crate) struct Watchers {
    waiting: BTreeMap<(DatabaseId, Caller), Watcher>,
    deadlines: BTreeSet<(Instant, DatabaseId, Caller)>,
    /// The proposals that add events to a database, or that end its epoch.
    wakeups: VecDeque<(ProposalId, DatabaseId)>,
}

impl Watchers {
    /// A resend keeps the deadline of the first delivery.
    pub fn add_watcher(
        &mut self,
        context: &mut dyn LeaderContext,
        database: DatabaseId,
        caller: Caller,
        watcher: Watcher,
    ) {
        let deadline = self.waiting.entry((database, caller)).or_insert(watcher).deadline;
        self.deadlines.insert((deadline, database, caller));
        context.set_timer(deadline);
    }

    pub fn wake_when_applied(&mut self, database: DatabaseId, proposal: ProposalId) {
        if self.wakeups.back() != Some(&(proposal, database)) {
            self.wakeups.push_back((proposal, database));
        }
    }

    /// Responds to the reads that have timed out, and returns those that must run again.
    pub fn take_ready_reads(
        &mut self,
        context: &mut dyn LeaderContext,
        applied: ProposalId,
    ) -> Vec<(Caller, DataRequest)> {
        let mut reads = Vec::new();
        if self.waiting.is_empty() && self.wakeups.is_empty() {
            return reads;
        }
        let now = context.get_time();
        for _ in 0..MAX_STEP_COUNT {
            let woken = self.find_woken_watcher(applied);
            let expired = || self.deadlines.first().filter(|entry| entry.0 <= now).map(|entry| (entry.1, entry.2));
            let Some((database, caller)) = woken.or_else(expired) else {
                self.deadlines.first().inspect(|(deadline, ..)| context.set_timer(*deadline));
                return reads;
            };
            let watcher = self.waiting.remove(&(database, caller)).expect("each deadline has a watcher");
            self.deadlines.remove(&(watcher.deadline, database, caller));
            match watcher.request.filter(|_| woken.is_some()) {
                Some(request) => reads.push((caller, request)),
                None => {
                    context.send_unconfirmed_response(caller, Response::Data(build_batch_response(watcher.empty_batch)))
                }
            }
        }
        context.set_timer(now);
        reads
    }

    fn find_woken_watcher(&mut self, applied: ProposalId) -> Option<(DatabaseId, Caller)> {
        loop {
            let (_, database) = *self.wakeups.front().filter(|(proposal, _)| *proposal <= applied)?;
            match self.waiting.range((database, MIN_CALLER)..).next() {
                Some((key, _)) if key.0 == database => return Some(*key),
                _ => self.wakeups.pop_front(),
            };
        }
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.waiting.into_keys().map(|(_, caller)| caller)
    }
}

pub(crate) fn build_batch_response(reply: Bytes) -> DataResponse {
    DataResponse::Executed { reply, cursor: None, transaction: TransactionState::Closed }
}
