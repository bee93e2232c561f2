//! Compares a database's record with the catalog after a quorum override, before any task may use it.
//!
//! The lost entries may have dropped the database or moved it away, so the record cannot be trusted. The catalog knows
//! every ended operation. Only the target knows the outcome of a move that is still running, so it is queried next.
//! A home in the same region may have lost commits too, so an outdated copy is deleted only if that home has one.
//!
//! # Invariants
//! - No task uses the database while the record holds a copy and `checked_override_term` is before the shard's last override. That
//!   includes a record that is created afterwards, whose request may be a delayed duplicate.
//! - The check ends with one record change, so a later leader either has its result or repeats it.

use crate::moves::compute_next_epoch;
use crate::recovery::reconcile_record;
use crate::shard::{Shard, Validity};
use crate::state::database::Database;
use crate::state::record::{ActivatedCopy, DatabaseRecord, OwnershipState};
use crate::task::{Blocked, TaskKind};
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_base::{Instant, ShardId};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{CatalogRequest, CatalogResponse, DatabaseLocation, Reply};
use hearthdb_protocol::data::{DataOperation, DataResponse, Home};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest, LifecycleResponse, MoveId};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{CallError, LeaderContext};
use hearthdb_protocol::transfer::AttemptId;
use std::ops::Range;
use std::time::Duration;

const CALL_TIMEOUT: Duration = Duration::from_secs(4);
/// After a failed check, tasks fail for this long before one of them starts the next.
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) enum OwnershipCheck {
    #[default]
    Idle,
    Locating(CallId),
    Resolving(CallId, Box<Resolution>),
    /// The call queries the source of an arriving move whether it still has its copy.
    FindingSourceCopy(CallId, Box<Alternatives>),
    /// The call asks the home to return the database if it has lost it. The record is for a home that has not.
    OfferingCopy(CallId, Box<DatabaseRecord>),
    Failed {
        reason: String,
        retry_at: Instant,
    },
}

pub(crate) struct Resolution {
    /// Reconciled with the catalog, but not proposed.
    record: DatabaseRecord,
    /// The shards that may have taken the database over and are not queried yet, each with the attempts to complete.
    targets: Vec<(ShardId, Range<AttemptId>)>,
}

/// The records of a shard that has an outdated copy, and has lost the one that a move brought back.
pub(crate) struct Alternatives {
    /// Gives the outdated copy up, so that the database returns to the source.
    with_source_copy: DatabaseRecord,
    /// Serves the outdated copy, which is the last one.
    without_source_copy: DatabaseRecord,
}

impl OwnershipCheck {
    pub fn owns_call(&self, call: CallId) -> bool {
        match *self {
            Self::Locating(own)
            | Self::Resolving(own, _)
            | Self::FindingSourceCopy(own, _)
            | Self::OfferingCopy(own, _) => own == call,
            Self::Idle | Self::Failed { .. } => false,
        }
    }
}

/// Returns the term of the last override that requires a check, or 0.
pub(super) fn get_override_term(context: &dyn LeaderContext) -> u64 {
    let last = context.list_quorum_overrides().last();
    last.filter(|_| !is_planted(PlantedBug::NoCatalogCheckAfterOverride)).map_or(0, |last| last.term)
}

/// Returns the response to a request for an epoch that the shard knows nothing of.
pub(crate) fn build_absence_response(shard: &Shard<'_>) -> DataResponse {
    if shard.context.list_quorum_overrides().is_empty() { DataResponse::NotHere } else { DataResponse::Lost }
}

fn start_call(shard: &mut Shard<'_>, destination: ShardId, request: Request) -> CallId {
    let call = shard.context.start_call(destination, request, CALL_TIMEOUT);
    shard.state.calls.insert(call, shard.database);
    call
}

/// Only a request without effects is rejected: an earlier delivery of any other may have been applied. Its caller
/// sends it again.
fn fail_task(shard: &mut Shard<'_>, task: &TaskKind, reason: &str) {
    if let TaskKind::Data(caller, request) = task
        && matches!(request.operation, DataOperation::Read { .. } | DataOperation::Begin { .. })
    {
        let message = format!(
            "the database is unavailable: after a quorum override, shard {} must confirm that it is the home, but {reason}",
            shard.context.get_shard()
        );
        let response = DataResponse::Rejected { code: ErrorCode::FailedToSatisfyReadPreference.get_number(), message };
        shard.send_response(*caller, Response::Data(response), Validity::CurrentTerm);
    }
}

impl Database {
    pub fn is_unchecked(&self, shard: &Shard<'_>) -> bool {
        self.record.is_unchecked(get_override_term(shard.context))
    }

    /// Returns whether the task may run. After `false` it has ended.
    pub fn check_ownership(&mut self, shard: &mut Shard<'_>, task: &TaskKind) -> Result<bool, Blocked> {
        // A listing changes nothing, and the catalog may need it before it can respond to a check.
        if !self.is_unchecked(shard) || matches!(task, TaskKind::Lifecycle(_, LifecycleOperation::ListUnusedCopies)) {
            return Ok(true);
        }
        match &self.ownership_check {
            OwnershipCheck::Failed { reason, retry_at } if shard.now < *retry_at => {
                // These tasks wait instead of failing: no caller resends them, and the copy starts no other while one
                // is unfinished.
                if matches!(task, TaskKind::Maintain(_) | TaskKind::ExpireOutcomes | TaskKind::AdoptSchema { .. }) {
                    return Err(Blocked::WaitUntil(*retry_at));
                }
                fail_task(shard, task, reason);
                return Ok(false);
            }
            OwnershipCheck::Idle | OwnershipCheck::Failed { .. } => {
                let request =
                    CatalogRequest::LocateDatabase { name: self.record.name.clone(), database: shard.database };
                self.ownership_check =
                    OwnershipCheck::Locating(start_call(shard, ShardId::CATALOG, Request::Catalog(request)));
            }
            _ => {}
        }
        Err(Blocked::Wait)
    }

    /// Handles the response to the call that `ownership_check` owns.
    pub fn continue_ownership_check(&mut self, shard: &mut Shard<'_>, result: Result<Response, CallError>) {
        let reason = match (std::mem::take(&mut self.ownership_check), result) {
            (_, Ok(Response::Catalog(CatalogResponse::Completed(Ok(Reply::Location(location)))))) => {
                return self.handle_location(shard, location.as_ref());
            }
            (OwnershipCheck::Resolving(_, mut resolution), Ok(Response::Lifecycle(response))) => {
                let record = &mut resolution.record;
                match (response, record.get_serving_copy()) {
                    // The target has lost its copy too, and has returned the database.
                    (LifecycleResponse::Moved(home), Some(copy)) if home.shard == shard.context.get_shard() => {
                        record.activate_copy(copy.keyspace, home.epoch, shard.context.get_applied_index());
                    }
                    (LifecycleResponse::Moved(home), _) => record.retire_copy(home),
                    _ => {}
                }
                return self.query_next_target(shard, resolution);
            }
            (OwnershipCheck::FindingSourceCopy(_, records), Ok(Response::Lifecycle(response))) => {
                let has_copy = !matches!(response, LifecycleResponse::NotHere);
                let record = if has_copy { records.with_source_copy } else { records.without_source_copy };
                return self.finish_ownership_check(shard, record);
            }
            (OwnershipCheck::OfferingCopy(_, mut record), Ok(Response::Lifecycle(response))) => {
                if let (LifecycleResponse::Moved(home), Some(ActivatedCopy { keyspace, .. })) =
                    (response, self.record.get_activated_copy())
                    && home.shard == shard.context.get_shard()
                {
                    record.activate_copy(keyspace, home.epoch, shard.context.get_applied_index());
                }
                return self.finish_ownership_check(shard, *record);
            }
            (OwnershipCheck::OfferingCopy(..), _) => "the database's later home does not answer".to_owned(),
            (OwnershipCheck::FindingSourceCopy(..), _) => {
                "the source of the database's move does not answer".to_owned()
            }
            (OwnershipCheck::Resolving(..), _) => "the target of the database's move does not answer".to_owned(),
            (_, Ok(Response::Catalog(CatalogResponse::Completed(Err(rejection))))) => rejection.message,
            _ => "the catalog does not answer".to_owned(),
        };
        self.fail_ownership_check(shard, reason);
    }

    fn fail_ownership_check(&mut self, shard: &mut Shard<'_>, reason: String) {
        self.ownership_check = OwnershipCheck::Failed { reason, retry_at: shard.now + RETRY_DELAY };
        self.should_resume = true;
    }

    fn handle_location(&mut self, shard: &mut Shard<'_>, location: Option<&DatabaseLocation>) {
        let (own_shard, applied_index) = (shard.context.get_shard(), shard.context.get_applied_index());
        // A catalog that has lost a move away and back names this shard as the source. A call to it would never end.
        let location = location.map(|location| DatabaseLocation {
            activating_source: location.activating_source.filter(|source| source.shard != location.home.shard),
            ..*location
        });
        let location = location.as_ref();
        let mut record = reconcile_record(self.record.clone(), location, own_shard, applied_index);
        let Some(location @ &DatabaseLocation { home, running_move, activating_source, .. }) = location else {
            return self.finish_ownership_check(shard, record);
        };
        // A quorum override can also have lost the copy of `source`, so this shard queries whether that still exists.
        if let Some(source) = activating_source.filter(|_| record.ownership_state == OwnershipState::Absent) {
            let location = DatabaseLocation { activating_source: None, ..*location };
            let without_source_copy = reconcile_record(self.record.clone(), Some(&location), own_shard, applied_index);
            if without_source_copy.get_serving_copy().is_some() {
                let operation = LifecycleOperation::FindRetiredCopy { epoch: source.epoch };
                let request = Request::Lifecycle(LifecycleRequest { database: shard.database, operation });
                let records = Box::new(Alternatives { with_source_copy: record, without_source_copy });
                self.ownership_check =
                    OwnershipCheck::FindingSourceCopy(start_call(shard, source.shard, request), records);
                return;
            }
        }
        if let Some(ActivatedCopy { epoch, keyspace, .. }) = self.record.get_activated_copy()
            && record.list_keyspaces().all(|kept| kept != keyspace)
            // After more moves, the copy may lack commits that another region has acknowledged.
            && home.epoch == compute_next_epoch(epoch, self.count_checked_overrides(shard))
            && home.shard != own_shard
            && home.shard.region == own_shard.region
            // The other shard of an unfinished move may have a later copy.
            && running_move.is_none()
            && activating_source.is_none()
        {
            if location.has_unread_shard {
                return self
                    .fail_ownership_check(shard, "a shard that may have a later copy does not answer".to_owned());
            }
            let operation =
                LifecycleOperation::CompleteMove { epoch: home.epoch, source: Home { shard: own_shard, epoch } };
            let request = Request::Lifecycle(LifecycleRequest { database: shard.database, operation });
            self.ownership_check =
                OwnershipCheck::OfferingCopy(start_call(shard, home.shard, request), Box::new(record));
            return;
        }
        let mut targets = Vec::new();
        if let Some((move_id, target)) = self.record.rebalancing_move
            && location.has_unread_shard
            && record.get_home(own_shard) == Some(home)
        {
            // No attempt is completed, because the catalog would not learn of it.
            let attempt_bound = self.list_possibly_decided_attempts(shard, move_id).end;
            targets.push((target, attempt_bound..attempt_bound));
        }
        if let (OwnershipState::Moved(decided_home), Some(copy)) = (record.ownership_state, record.retired)
            && copy.epoch >= home.epoch
        {
            // Only the override may have committed this decision, and the lost leaders may have replaced the target's
            // copy since. So the decision stands only if a target confirms it.
            (record.ownership_state, record.retired) = (OwnershipState::Serving(copy), None);
            let no_attempt = AttemptId { move_id: MoveId::default(), source_term: 0, serial: 0 };
            targets.push((decided_home.shard, no_attempt..no_attempt));
        }
        if let Some((move_id, target)) =
            running_move.filter(|_| record.get_home(own_shard) == Some(home) && home.shard == own_shard)
        {
            let mut attempts = self.list_possibly_decided_attempts(shard, move_id);
            if !targets.is_empty() {
                // No commit follows a decision, whatever its term.
                attempts.start = AttemptId { source_term: 0, serial: 0, ..attempts.end };
            }
            targets.retain(|(other, _)| *other != target);
            targets.push((target, attempts));
        }
        self.query_next_target(shard, Box::new(Resolution { record, targets }));
    }

    fn count_checked_overrides(&self, shard: &Shard<'_>) -> usize {
        let overrides = shard.context.list_quorum_overrides().iter();
        overrides.filter(|other| other.term <= self.record.checked_override_term).count()
    }

    fn query_next_target(&mut self, shard: &mut Shard<'_>, mut resolution: Box<Resolution>) {
        let Some(((target, attempts), copy)) = resolution.targets.pop().zip(resolution.record.get_serving_copy())
        else {
            return self.finish_ownership_check(shard, resolution.record);
        };
        let operation = LifecycleOperation::ResolveMove { source_epoch: copy.epoch, attempts };
        let request = Request::Lifecycle(LifecycleRequest { database: shard.database, operation });
        self.ownership_check = OwnershipCheck::Resolving(start_call(shard, target, request), resolution);
    }

    /// Returns the attempts whose decision may be among the lost entries. No surviving commit follows their freeze, so
    /// it is safe to complete one of them whether or not it was decided. An earlier attempt was never decided, because
    /// the surviving log continues after its term, or records it as abandoned.
    fn list_possibly_decided_attempts(&self, shard: &Shard<'_>, move_id: MoveId) -> Range<AttemptId> {
        let mut overrides = shard.context.list_quorum_overrides().iter();
        let first_unchecked = overrides.find(|other| other.term > self.record.checked_override_term);
        let surviving_term = first_unchecked.expect("the record is unchecked").surviving_term;
        let build_bound = |source_term| AttemptId { move_id, source_term, serial: 0 };
        let after_abandoned = self.record.last_abandoned_attempt.map(|id| AttemptId { serial: id.serial + 1, ..id });
        let start = after_abandoned.into_iter().fold(build_bound(surviving_term), AttemptId::max);
        start..build_bound(get_override_term(shard.context))
    }

    fn finish_ownership_check(&mut self, shard: &mut Shard<'_>, record: DatabaseRecord) {
        if record.ownership_state != self.record.ownership_state {
            tracing::warn!(
                database = self.record.name, from = ?self.record.ownership_state, to = ?record.ownership_state,
                "corrected a database's record after a quorum override"
            );
        }
        self.propose_record(
            shard,
            DatabaseRecord { checked_override_term: get_override_term(shard.context), ..record },
        );
    }
}
