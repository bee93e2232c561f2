//! The records of one partition on one voter.
//!
//! Claims and notices have separate budgets, so that the sessions of other regions never evict a claim.
//!
//! # Invariants
//! - For one `txnNumber`, `Claim` and `Verify` return `Granted` to at most one owner, and to none after a second owner's
//!   `Claim` or any `Abort`.
//! - `SessionResult::coverage_ms` never includes a time from which a record of the session may have been lost.
//!   That the table has a claim proves nothing, because a delayed duplicate can recreate it without its abort.

use crate::generations::Generations;
use hearthdb_base::planted_bug::{PlantedBug, is_planted};
use hearthdb_base::{Address, Instant, RegionId};
use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::limits::SESSION_TIMEOUT_MINUTES;
use hearthdb_protocol::session_registry::{
    ClaimOwner, ClaimRecord, ClaimStatus, CopiedRecord, SessionAction, SessionRequest, SessionResult,
};
use std::time::Duration;

/// A region notifies the others again if it uses a session this long after they have all confirmed its notice.
const COMPLETE_NOTICE_VALIDITY: Duration = Duration::from_mins(10);
/// The same if some region has not confirmed it.
const INCOMPLETE_NOTICE_VALIDITY: Duration = Duration::from_secs(2);
const NOTICE_RETENTION: Duration = Duration::from_mins(10 + SESSION_TIMEOUT_MINUTES);

/// A time in microseconds. Unlike an `Instant`, it can precede the start of the process.
pub type Horizon = i64;

pub fn compute_horizon(now: Instant, age: Duration) -> Horizon {
    (now.as_micros() as Horizon).saturating_sub_unsigned(age.as_micros().try_into().unwrap_or(u64::MAX))
}

pub fn compute_age(now: Instant, horizon: Horizon) -> Duration {
    Duration::from_micros((now.as_micros() as Horizon).saturating_sub(horizon).try_into().unwrap_or(0))
}

struct Claim {
    record: ClaimRecord,
    /// The table's eviction horizon when it added the session. Later evictions have not affected it.
    eviction_horizon: Horizon,
    /// The front's worker to which this store has last granted a lease.
    holder: Option<Address>,
}

#[derive(Clone, Copy)]
struct Notice {
    number: u64,
    region: RegionId,
    /// Applies only if `region` is the table's own.
    valid_until: Instant,
}

pub struct SessionTable {
    region: RegionId,
    claims: Generations<SessionKey, Claim>,
    notices: Generations<SessionKey, Notice>,
    /// The table has received or copied every request from this time on.
    start_horizon: Horizon,
    /// The table is older than the copies that it imports, whose records may be newer than its own generations.
    is_reused: bool,
}

fn count_splits(record: &ClaimRecord) -> u8 {
    if record.is_split { record.previous_split_count.saturating_add(1) } else { 0 }
}

/// Returns whether `new` keeps all that `previous` has decided. Otherwise one `txnNumber` could be granted twice.
fn is_valid_successor(previous: &ClaimRecord, new: &ClaimRecord) -> bool {
    new.number > previous.number
        || (new.number == previous.number
            && new.owner == previous.owner
            && (new.is_aborted || !previous.is_aborted)
            && (new.is_committed || !previous.is_committed))
}

fn build_record(request: &SessionRequest) -> ClaimRecord {
    ClaimRecord {
        number: request.id.number,
        owner: request.owner,
        is_aborted: false,
        is_committed: false,
        is_split: false,
        previous_split_count: 0,
    }
}

impl Claim {
    /// Keeps the record with the higher `txnNumber`. Two owners of one number abort it.
    fn merge_record(&mut self, other: ClaimRecord) {
        let record = &mut self.record;
        if other.number > record.number {
            let split_count = if other.number - record.number == 1 { count_splits(record) } else { 0 };
            *record = ClaimRecord { previous_split_count: other.previous_split_count.max(split_count), ..other };
        } else if other.number == record.number {
            record.is_aborted |= other.is_aborted || other.owner != record.owner;
            record.is_committed |= other.is_committed;
            record.is_split |= other.is_split || other.owner.front != record.owner.front;
            record.previous_split_count = record.previous_split_count.max(other.previous_split_count);
        }
    }

    fn get_status(&self, request: &SessionRequest) -> ClaimStatus {
        let record = &self.record;
        match request.action {
            _ if record.number < request.id.number => ClaimStatus::Missing,
            _ if record.number > request.id.number => ClaimStatus::Superseded,
            SessionAction::FindCommit if record.is_committed => ClaimStatus::Committed,
            SessionAction::FindCommit => ClaimStatus::Granted,
            SessionAction::Abort if record.is_split => ClaimStatus::Conflict,
            SessionAction::Abort => ClaimStatus::Granted,
            _ if is_planted(PlantedBug::NoClaimConflict) => ClaimStatus::Granted,
            _ if record.is_aborted || record.owner != request.owner => ClaimStatus::Conflict,
            _ => ClaimStatus::Granted,
        }
    }
}

impl SessionTable {
    pub fn new(region: RegionId, start_horizon: Horizon, now: Instant) -> Self {
        Self { region, claims: Generations::new(now), notices: Generations::new(now), start_horizon, is_reused: false }
    }

    pub fn get_start_horizon(&self) -> Horizon {
        self.start_horizon
    }

    /// Returns the time from which the table has evicted no claim.
    pub fn get_eviction_horizon(&self) -> Horizon {
        self.claims.get_eviction_horizon().map_or(Horizon::MIN, |time| compute_horizon(time, Duration::ZERO))
    }

    /// Records that the table may lack claims from before `now`, until copies extend its coverage again.
    pub fn reset_coverage(&mut self, now: Instant) {
        (self.start_horizon, self.is_reused) = (compute_horizon(now, Duration::ZERO), true);
    }

    /// Records that the imported copies together lack no claim from `horizon` on.
    pub fn extend_coverage(&mut self, horizon: Horizon) {
        self.start_horizon = self.start_horizon.min(horizon);
    }

    /// `max_length` applies to the claims and to the notices separately.
    pub fn expire_records(&mut self, now: Instant, claim_retention: Duration, max_length: usize) {
        self.claims.expire_entries(now, claim_retention, max_length);
        self.notices.expire_entries(now, NOTICE_RETENTION, max_length);
    }

    /// The caller sets `SessionResult::partition` and `SessionResult::is_recovering`.
    pub fn handle_request(
        &mut self,
        request: &SessionRequest,
        (sender, origin): (Address, RegionId),
        now: Instant,
    ) -> SessionResult {
        let last_region = self.update_notice(request, origin, now);
        let (session, record, eviction_horizon) =
            (request.id.session, build_record(request), self.get_eviction_horizon());
        let create_claim = || Claim { record, eviction_horizon, holder: None };
        let claim = match request.action {
            SessionAction::Verify => self.claims.use_entry(session),
            SessionAction::FindCommit => self.claims.peek_entry(session),
            SessionAction::Notify { .. } => {
                self.claims.peek_entry(session).filter(|claim| claim.record.number == record.number)
            }
            // Another region's errors must evict no claim. The notice sends a later claim to that region.
            SessionAction::Abort if origin != self.region => self.claims.use_entry(session),
            _ => Some(self.claims.use_or_insert_entry(session, create_claim)),
        };
        let (mut status, mut split_count, mut horizon) = (ClaimStatus::Missing, 0, eviction_horizon);
        if let Some(claim) = claim {
            let previous = claim.record;
            match request.action {
                SessionAction::Verify | SessionAction::FindCommit => {}
                SessionAction::Abort => claim.merge_record(ClaimRecord { is_aborted: true, ..record }),
                SessionAction::RecordCommit => claim.merge_record(ClaimRecord { is_committed: true, ..record }),
                SessionAction::Claim { .. } | SessionAction::Notify { .. } => claim.merge_record(record),
            }
            debug_assert!(
                is_valid_successor(&previous, &claim.record),
                "a request has changed the owner of a txnNumber or undone its abort: previous={previous:?} new={:?}",
                claim.record
            );
            (status, horizon) = (claim.get_status(request), claim.eviction_horizon);
            split_count = if claim.record.number == record.number { count_splits(&claim.record) } else { 0 };
            if status == ClaimStatus::Granted
                && matches!(request.action, SessionAction::Claim { .. } | SessionAction::Verify)
            {
                claim.holder = Some(sender);
            }
        }
        let coverage_ms = compute_age(now, horizon.max(self.start_horizon)).as_millis().try_into().unwrap_or(u32::MAX);
        SessionResult {
            token: request.token.unwrap_or(0),
            partition: None,
            status,
            split_count,
            coverage_ms,
            is_recovering: false,
            last_region,
        }
    }

    /// Returns the holder and the owner of the claim that `request` has aborted, if `request` is a `Notify`. Its sender has
    /// responded to the statement already, so unlike that of an `Abort` it does not wait for the lease to expire.
    pub fn find_revoked_lease(&mut self, request: &SessionRequest) -> Option<(Address, ClaimOwner)> {
        let SessionAction::Notify { .. } = request.action else { return None };
        let Claim { record, holder, .. } = self.claims.peek_entry(request.id.session)?;
        holder.zip((record.number == request.id.number && record.owner != request.owner).then_some(record.owner))
    }

    /// Returns `SessionResult::last_region`, which is that from before `request`.
    fn update_notice(&mut self, request: &SessionRequest, origin: RegionId, now: Instant) -> Option<RegionId> {
        let (session, own_region) = (request.id.session, self.region);
        let validity = match request.action {
            SessionAction::Notify { is_complete: true } => COMPLETE_NOTICE_VALIDITY,
            SessionAction::Notify { .. } | SessionAction::Claim { tracks_region: true } => INCOMPLETE_NOTICE_VALIDITY,
            SessionAction::Abort if origin != own_region => Duration::ZERO,
            _ => return None,
        };
        let notice = self.notices.peek_entry(session);
        let last_region =
            notice.filter(|notice| notice.region != own_region || now < notice.valid_until).map(|notice| notice.region);
        // A front of this region replaces another region's notice only after its claim there has ended.
        let is_local_claim = origin == own_region && matches!(request.action, SessionAction::Claim { .. });
        if !is_local_claim || last_region.is_none() {
            let notice = Notice { number: request.id.number, region: origin, valid_until: now + validity };
            self.notices.use_or_insert_entry(session, || notice).merge_notice(notice, own_region);
        }
        last_region
    }

    pub fn export_records(&self, now: Instant) -> impl Iterator<Item = (SessionKey, CopiedRecord)> {
        let claims =
            self.claims.iterate_entries().map(|(session, claim)| (*session, CopiedRecord::Claim(claim.record)));
        let notices = self.notices.iterate_entries().map(move |(session, &Notice { number, region, valid_until })| {
            (*session, CopiedRecord::Notice { number, region, remaining_validity: valid_until - now })
        });
        claims.chain(notices)
    }

    pub fn import_record(&mut self, session: SessionKey, record: CopiedRecord, now: Instant) {
        match record {
            CopiedRecord::Claim(record) => {
                let claim = Claim { record, eviction_horizon: self.get_eviction_horizon(), holder: None };
                let previous = self.claims.peek_entry(session).map(|claim| claim.record);
                let claim = self.claims.peek_or_import_entry(session, claim);
                claim.merge_record(record);
                if self.is_reused && previous != Some(claim.record) {
                    self.claims.use_entry(session);
                }
            }
            CopiedRecord::Notice { number, region, remaining_validity } => {
                let notice = Notice { number, region, valid_until: now + remaining_validity };
                self.notices.peek_or_import_entry(session, notice).merge_notice(notice, self.region);
            }
        }
    }
}

impl Notice {
    /// If two regions have started one transaction, each keeps the other, so that the next claims of both meet.
    fn merge_notice(&mut self, other: Self, own_region: RegionId) {
        let get_rank = |notice: &Self| (notice.number, notice.region != own_region, notice.valid_until);
        if get_rank(&other) > get_rank(self) {
            *self = other;
        }
    }
}
