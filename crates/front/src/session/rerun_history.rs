//! Refuses the commit of an object mapper's possible rerun if the registry may have lost the previous attempt's writes.

use super::checks::SILENT_REGISTRY_CAUSE;
use super::registry::RequiredMemory;
use crate::data::forwarding::Operation;
use crate::worker::FrontWorker;
use hearthdb_base::{Instant, ShardId};
use hearthdb_protocol::data::TransactionId;
use hearthdb_protocol::session_registry::{SessionFact, SessionRecord, UNKNOWN_REQUIREMENT};
use hearthdb_protocol::worker::Context;
use std::time::Duration;

/// By default a driver's `withTransaction` starts no rerun after this time.
const MAX_RERUN_DELAY: Duration = Duration::from_secs(120);

impl FrontWorker {
    /// Calls `resume` once the registry has the requirements of the transaction `id`, or `UNKNOWN_REQUIREMENT`.
    pub(crate) fn ensure_rerun_requirements(
        &mut self,
        context: &mut dyn Context,
        operation: Box<Operation>,
        id: TransactionId,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Box<Operation>) + 'static,
    ) {
        if operation.request.driver.mapper.is_none() || !operation.may_be_rerun || id.number <= 1 {
            return resume(self, context, operation);
        }
        let deadline = self.get_deadline(&operation);
        self.check_session_history(context, id, deadline, move |worker, context, is_known| {
            if is_known {
                return resume(worker, context, operation);
            }
            // A `FollowsEnd` would void the requirement, although the previous commit may have failed.
            let facts = vec![SessionFact::FollowsAbort { split_count: 0, allows_rerun: true }, UNKNOWN_REQUIREMENT];
            let record = SessionRecord { id, facts };
            worker.register_session(context, record, deadline, |worker, context, record| match record {
                Some(_) => resume(worker, context, operation),
                None => worker.fail_undelivered_operation(context, &operation, SILENT_REGISTRY_CAUSE),
            });
        });
    }

    /// Tells `resume` whether the registry knows a transaction before `id`, or that none ran within `MAX_RERUN_DELAY`.
    fn check_session_history(
        &mut self,
        context: &mut dyn Context,
        id: TransactionId,
        deadline: Instant,
        resume: impl FnOnce(&mut Self, &mut dyn Context, bool) + 'static,
    ) {
        let query = SessionRecord { id, facts: Vec::new() };
        self.register_session(context, query.clone(), deadline, move |worker, context, record| {
            let has_predecessor = record.iter().flat_map(|record| &record.facts).any(|fact| {
                matches!(
                    fact,
                    SessionFact::FollowsStart
                        | SessionFact::FollowsEnd
                        | SessionFact::FollowsAbort { allows_rerun: true, .. }
                )
            });
            if has_predecessor && !worker.is_own_registry_silent() {
                // Only one store may still have the requirements, and the start's majority need not include it.
                let is_requirement = |fact: &SessionFact| matches!(fact, SessionFact::RequiresWrite { .. });
                return match record.filter(|record| record.facts.iter().any(is_requirement)) {
                    Some(record) => worker.register_session(context, record, deadline, |worker, context, record| {
                        resume(worker, context, record.is_some());
                    }),
                    None => resume(worker, context, true),
                };
            }
            let shard = ShardId::for_directory(worker.shared.settings.region);
            let memory = RequiredMemory::Period(MAX_RERUN_DELAY);
            worker.register_with_memory(context, shard, query, memory, deadline, |worker, context, result| {
                let is_known = result.is_ok() && !worker.is_own_registry_silent();
                resume(worker, context, is_known);
            });
        });
    }

    /// Another region then answers instead, which may know the start of a transaction without its writes.
    pub(crate) fn is_own_registry_silent(&self) -> bool {
        self.registry.is_region_silent(self.shared.settings.region)
    }
}
