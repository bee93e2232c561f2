//! Delays a freeze until the link to the target is fast enough for the seal, whose timeout would waste the whole copy.
//!
//! An attempt whose last part was confirmed quickly needs no check. Otherwise it times empty requests on the seal's
//! connection. While those are slow, it stops the other copies of its worker. The other workers stop likewise once
//! they have a copy to seal, so the link's queue empties.

use crate::resources::{Charge, MoveAccounts};
use crate::shard::Shard;
use hearthdb_base::{Instant, ShardId};
use hearthdb_protocol::lifecycle::{LifecycleOperation, LifecycleRequest};
use hearthdb_protocol::message::{CallId, Request};
use std::time::Duration;

/// Half of the freeze's timeout.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);
/// Two round trips that differ by less than a tenth show distance instead of a queue, and may be this long.
pub(super) const MAX_STEADY_ROUND_TRIP: Duration = Duration::from_millis(900);
/// A queue can be empty for a moment between two parts. So after a slow probe, the probes must stay fast for this long.
const MIN_FAST_DURATION: Duration = Duration::from_millis(250);
/// After this long the attempt freezes writes whatever the round trip.
const MAX_CHECK_DURATION: Duration = Duration::from_secs(45);
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct LinkCheck {
    is_link_slow: bool,
    started_at: Option<Instant>,
    /// The running probe, and when it was sent.
    probe: Option<(CallId, Instant)>,
    last_round_trip: Duration,
    last_slow_probe_at: Option<Instant>,
    /// The whole window, from the first slow probe until the attempt ends.
    window_charge: Option<Charge>,
}

/// Starts a call without any effect on the connection that the seal will use.
pub(super) fn start_probe(shard: &mut Shard<'_>, target: ShardId) -> CallId {
    let request = LifecycleRequest { database: shard.database, operation: LifecycleOperation::Describe { epoch: 0 } };
    shard.context.start_call(target, Request::Lifecycle(request), PROBE_TIMEOUT)
}

impl LinkCheck {
    pub fn record_part(&mut self, round_trip: Duration) {
        self.is_link_slow = round_trip > MAX_ROUND_TRIP;
    }

    /// Returns whether `call` is the running probe.
    pub fn handle_response(&mut self, call: CallId, accounts: &MoveAccounts, now: Instant) -> bool {
        let Some((_, send_time)) = self.probe.take_if(|(probe, _)| *probe == call) else { return false };
        let (round_trip, previous) = (now - send_time, self.last_round_trip);
        let is_steady = round_trip <= MAX_STEADY_ROUND_TRIP && round_trip.abs_diff(previous) < previous / 10;
        (self.is_link_slow, self.last_round_trip) = (round_trip > MAX_ROUND_TRIP && !is_steady, round_trip);
        if self.is_link_slow {
            self.last_slow_probe_at = Some(now);
            let window_bytes = accounts.window.borrow().get_size_bytes();
            self.window_charge = Some(accounts.transfer_bytes.add_charge(window_bytes));
        }
        self.is_link_slow |= self.last_slow_probe_at.is_some_and(|time| now - time < MIN_FAST_DURATION);
        true
    }

    /// Returns whether writes may freeze. If not, a response follows.
    pub fn check_link(&mut self, shard: &mut Shard<'_>, target: ShardId) -> bool {
        if !self.is_link_slow || shard.now - *self.started_at.get_or_insert(shard.now) >= MAX_CHECK_DURATION {
            return true;
        }
        if self.probe.is_none() {
            let call = start_probe(shard, target);
            shard.state.calls.insert(call, shard.database);
            self.probe = Some((call, shard.now));
        }
        false
    }
}
