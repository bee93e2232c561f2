//! Tells the retry of a write from a concurrent write of its session, from the responses of other fronts. Performs no
//! I/O.
//!
//! Node.js and asynchronous Python give each attempt the session's current `txnNumber`. So two concurrent writes can
//! share a number, and a retry can take that of a concurrent write. An outcome record exposes both, with two exceptions:
//!
//! - **Equal commands.** The second gets the stored reply of the first. That is acknowledged only if the other attempts
//!   were rejected, or if the previous number was used and they have ended with a disconnect or their front's failure.
//!   Node.js increments the number for each write, so there it suffices that no lower number is unused.
//! - **A retry with the number of a write to another database.** It equals the database's previous write of the session.
//!   It is rejected if a front has seen its number with another database, and that previous write has failed. For
//!   Node.js, it again suffices that no lower number is unused. A front that has failed while it deferred its reports
//!   of database switches counts as having seen the number.

use crate::failure::{Failure, RequestKind};
use hearthdb_base::{Instant, NodeId, RegionId};
use hearthdb_protocol::data::TransactionId;
use hearthdb_protocol::write_inquiry::{
    AttemptState, Inquiry, InquiryResponse, NumberUse, Numbering, RelayReport, WriteAttempt,
};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A driver closes the connection before it retries. A disconnect that comes this much later may be an idle timeout.
const MAX_DISCONNECT_DELAY: Duration = Duration::from_millis(250);
/// Added to `MAX_DISCONNECT_DELAY` if a response must come from another region.
const MAX_REMOTE_ROUND_TRIP: Duration = Duration::from_millis(500);
/// A front that has not responded after this time has failed.
const FRONT_TIMEOUT: Duration = Duration::from_millis(2300);
/// An outcome is discarded if its operation has not collected it after this time.
const OUTCOME_RETENTION: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InquiryKind {
    /// The write has received the stored reply of the subject.
    Replay,
    /// The write is the subject, and so slow that a replay may have treated its front as failed.
    SlowWrite,
    /// The write has not run. The subject has an equal command and a lower `txnNumber`.
    Repetition,
}

pub struct PendingInquiry {
    kind: InquiryKind,
    inquiry: Inquiry,
    regions: SmallVec<[RegionId; 3]>,
    database_hash: u64,
    increments_for_each_write: bool,
    numbering: Numbering,
    start_time: Instant,
    next_poll_time: Instant,
    /// The subject, and the other attempts that have received its reply.
    states: BTreeMap<WriteAttempt, AttemptState>,
    reporting_relays: BTreeSet<(RegionId, NodeId)>,
    /// Of two inquirers that each have the reports of a majority in the subject's region, at least one knows the other.
    has_majority_report: bool,
    /// The recipients of the first broadcast that a relay of this front's region has reported.
    broadcast_workers: Option<Vec<u64>>,
    responding_workers: BTreeSet<u64>,
    has_other_database: bool,
    /// The subject's front may have seen the number with another database, without a report to the relays.
    defers_switches: bool,
    is_superseded: bool,
    /// A write with a lower `txnNumber` was rejected as the subject's retry, so this one is no retry.
    follows_rejection: bool,
    outcome: Option<bool>,
}

impl PendingInquiry {
    /// `home_region` is that of the write's database.
    pub fn new(
        kind: InquiryKind,
        inquiry: Inquiry,
        (home_region, database_hash): (RegionId, u64),
        (numbering, increments_for_each_write): (Numbering, bool),
        now: Instant,
    ) -> Self {
        let mut regions = SmallVec::from_buf([inquiry.inquirer.attempt.region, inquiry.subject.region, home_region]);
        regions.sort_unstable();
        regions.dedup();
        let subject = (kind != InquiryKind::SlowWrite).then_some((inquiry.subject, AttemptState::Unknown));
        Self {
            kind,
            inquiry,
            regions,
            database_hash,
            increments_for_each_write,
            numbering,
            start_time: now,
            next_poll_time: now,
            states: subject.into_iter().collect(),
            reporting_relays: BTreeSet::new(),
            has_majority_report: false,
            broadcast_workers: None,
            responding_workers: BTreeSet::new(),
            has_other_database: false,
            defers_switches: false,
            is_superseded: false,
            follows_rejection: false,
            outcome: None,
        }
    }

    pub fn get_inquiry(&self) -> &Inquiry {
        &self.inquiry
    }

    pub fn get_next_poll_time(&self) -> Instant {
        self.next_poll_time
    }

    /// Returns the inquiry and its regions if it must be sent now.
    pub fn poll_transmit(&mut self, now: Instant) -> Option<(Inquiry, &[RegionId])> {
        let (age, subject_state) = (now - self.start_time, self.get_subject_state());
        let needs_broadcast = self.broadcast_workers.is_none()
            && match self.kind {
                InquiryKind::Repetition => {
                    !self.responding_workers.is_empty() && subject_state != AttemptState::Unknown
                        || age >= POLL_INTERVAL
                }
                _ => self.numbering < Numbering::FollowsAll && subject_state != AttemptState::Rejected,
            };
        if now < self.next_poll_time && (!needs_broadcast || self.inquiry.is_broadcast) {
            return None;
        }
        self.next_poll_time = now + POLL_INTERVAL;
        self.inquiry.is_broadcast = needs_broadcast;
        let is_useful = age < MAX_DISCONNECT_DELAY
            || self.may_lack_switch()
            || self.states.values().any(|state| *state == AttemptState::Unknown);
        is_useful.then_some((self.inquiry, &self.regions))
    }

    /// `relay_count` is the number of relays in the region of `relay`.
    pub fn handle_report(&mut self, (relay, relay_count): (NodeId, usize), report: RelayReport, now: Instant) {
        if report.subject != self.inquiry.subject {
            return;
        }
        self.reporting_relays.insert((report.region, relay));
        let report_count = self.reporting_relays.iter().filter(|(region, _)| *region == report.region).count();
        self.has_majority_report |= report.region == report.subject.region && 2 * report_count > relay_count;
        self.advance_state(self.inquiry.subject, report.subject_state, now);
        self.record_number_use(report.number_use);
        // Only a report from the subject's region counts: other regions' relays may have an outdated `defers_switches`.
        self.defers_switches |= report.defers_switches && report.region == report.subject.region;
        for other in report.other_inquirers {
            if self.kind == InquiryKind::Repetition {
                self.follows_rejection |= !other.is_replay && other.number < self.inquiry.id.number;
            } else if other.is_replay && other.attempt != self.inquiry.subject {
                self.states.entry(other.attempt).or_insert(AttemptState::Unknown);
            }
        }
        if report.region == self.inquiry.inquirer.attempt.region && self.broadcast_workers.is_none() {
            self.broadcast_workers = report.broadcast_workers;
        }
    }

    pub fn handle_worker_response(&mut self, response: InquiryResponse, now: Instant) {
        self.responding_workers.insert(response.worker);
        response.states.into_iter().for_each(|(attempt, state)| self.advance_state(attempt, state, now));
        self.record_number_use(response.number_use);
    }

    fn record_number_use(&mut self, number_use: Option<NumberUse>) {
        let (Some(other), number) = (number_use, self.inquiry.id.number) else { return };
        self.numbering = self.numbering.max(other.numbering.derive_numbering(other.number, number));
        self.has_other_database |= other.number == number && other.database_hash != self.database_hash;
        self.is_superseded |= other.number > number;
    }

    fn advance_state(&mut self, attempt: WriteAttempt, state: AttemptState, now: Instant) {
        let is_idle_timeout = state == AttemptState::Disconnected && self.is_late(now);
        if let Some(known_state) = self.states.get_mut(&attempt) {
            *known_state = (*known_state).max(if is_idle_timeout { AttemptState::Open } else { state });
        }
    }

    fn get_subject_state(&self) -> AttemptState {
        self.states.get(&self.inquiry.subject).copied().unwrap_or(AttemptState::Unknown)
    }

    /// The workers of a front share its session table, so the response of the subject's worker includes every switch.
    fn may_lack_switch(&self) -> bool {
        self.kind == InquiryKind::Repetition
            && self.defers_switches
            && !self.responding_workers.contains(&self.inquiry.subject.worker)
    }

    fn is_late(&self, now: Instant) -> bool {
        let own_region = self.inquiry.inquirer.attempt.region;
        let is_local =
            self.kind == InquiryKind::Repetition || self.states.keys().all(|attempt| attempt.region == own_region);
        now - self.start_time >= MAX_DISCONNECT_DELAY + if is_local { Duration::ZERO } else { MAX_REMOTE_ROUND_TRIP }
    }

    /// Returns whether the write may continue, or `None` while that is undecided.
    pub fn poll_outcome(&mut self, now: Instant) -> Option<bool> {
        if self.outcome.is_none() {
            self.outcome = self.decide_outcome(now);
            self.outcome.inspect(|_| self.next_poll_time = now + OUTCOME_RETENTION);
        }
        self.outcome
    }

    pub fn is_abandoned(&self, now: Instant) -> bool {
        self.outcome.is_some() && now >= self.next_poll_time
    }

    fn decide_outcome(&self, now: Instant) -> Option<bool> {
        let has_unique_number =
            self.increments_for_each_write && self.numbering == Numbering::FollowsAll && !self.is_superseded;
        match self.kind {
            InquiryKind::Repetition => self.decide_repetition(has_unique_number, now),
            _ if has_unique_number => Some(true),
            _ => self.decide_equal_write(now),
        }
    }

    fn decide_repetition(&self, has_unique_number: bool, now: Instant) -> Option<bool> {
        let state = self.get_subject_state();
        // A relay reports `Open` from a heartbeat, which may predate the close. Only the attempt's worker knows.
        let is_open = state == AttemptState::Open && !self.increments_for_each_write;
        let is_confirmed = self.responding_workers.contains(&self.inquiry.subject.worker);
        let is_safe = state == AttemptState::Replied || (is_open && is_confirmed);
        if is_safe || self.follows_rejection {
            return Some(true);
        }
        let workers = self.broadcast_workers.as_ref();
        let is_complete =
            workers.is_some_and(|workers| workers.iter().all(|worker| self.responding_workers.contains(worker)));
        let may_be_retry = state >= AttemptState::Disconnected || is_open || has_unique_number;
        let is_retry = may_be_retry && (self.has_other_database || self.is_superseded);
        if may_be_retry && !is_retry && self.may_lack_switch() {
            return (now - self.start_time >= FRONT_TIMEOUT).then_some(false);
        }
        (is_complete || self.is_late(now)).then_some(!is_retry)
    }

    fn decide_equal_write(&self, now: Instant) -> Option<bool> {
        let (subject, is_late) = (self.inquiry.subject, self.is_late(now));
        // Only a relay lists the other inquirers, so the decision waits for `has_report`.
        let has_report = self.has_majority_report
            || (is_late && (self.kind == InquiryKind::SlowWrite || !self.reporting_relays.is_empty()));
        let has_timed_out = now - self.start_time >= FRONT_TIMEOUT;
        // A session takes no later `txnNumber` while a retry is outstanding, so a superseded write is not a retry.
        let may_be_retry = self.numbering >= Numbering::FollowsPrevious && !self.is_superseded;
        let decide_attempt = |(attempt, state): (&WriteAttempt, &AttemptState)| match state {
            AttemptState::Rejected => Some(true),
            AttemptState::Disconnected if may_be_retry => Some(true),
            AttemptState::Replied => Some(false),
            AttemptState::Unknown if may_be_retry && *attempt == subject => has_timed_out.then_some(true),
            _ => is_late.then_some(false),
        };
        let decisions = SmallVec::<[_; 2]>::from_iter(self.states.iter().map(decide_attempt));
        if decisions.contains(&Some(false)) || (has_timed_out && !has_report) {
            return Some(false);
        }
        (has_report && !decisions.contains(&None)).then_some(true)
    }
}

/// The outcome is unknown, because the other write may be an earlier attempt of this one.
pub fn build_reused_number_failure(id: TransactionId) -> Failure {
    let cause = format!(
        "txnNumber {} may belong to another write too: the session has sent two writes at once, or this write is a retry \
         that has changed arguments or follows an unused txnNumber",
        id.number
    );
    Failure::for_lost_reply(RequestKind::Write, &cause)
}
