//! Limits the log that a voter behind a slow link misses during an outage.
//!
//! A returning voter counts toward no majority until it has received that log, so a second failure in that time stops
//! its groups. Leaders therefore delay commits until the link could transfer the missed entries in
//! `BASE_RECOVERY_DURATION` plus the outage's duration divided by `OUTAGE_TO_RECOVERY_RATIO`.
//!
//! # Invariants
//! - Nothing is delayed for a link that is unmeasured, or that was fast in any sample of its last measurement.
//! - Commits are admitted at least every `MAX_COMMIT_DELAY`, even if that exceeds the limit.
//! - Nothing is delayed after `MAX_PACED_OUTAGE_DURATION`.

use crate::Replication;
use hearthdb_base::{Instant, NodeId};
use hearthdb_protocol::service::WritePressure;
use rand::Rng;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

const PROBE_BYTES: usize = 1 << 20;
/// A link is slow if every probe takes longer, which means less than 66 MB/s.
const MAX_FAST_PROBE_DURATION: Duration = Duration::from_millis(16);
const MIN_SLOW_SAMPLE_COUNT: u32 = 4;
/// The interval doubles with each sample, up to `MAX_PROBE_INTERVAL`.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(125);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(16);
const PROBE_TIMEOUT: Duration = Duration::from_secs(64);
/// The interval of empty probes, and the delay of the first full one after a reply or a replica copy.
const PROBE_DELAY: Duration = Duration::from_millis(750);
/// A longer sample may show a pause of the peer. Smaller probes follow it, because only a transfer gets shorter with them.
const MAX_SAMPLE_DURATION: Duration = Duration::from_millis(750);
/// Those probes are sized to take this long, and count if they take between half and twice as long.
const REDUCED_PROBE_DURATION: Duration = Duration::from_millis(250);
const BASE_RECOVERY_DURATION: Duration = Duration::from_millis(500);
const OUTAGE_TO_RECOVERY_RATIO: u32 = 20;
const MAX_PACED_OUTAGE_DURATION: Duration = Duration::from_secs(60);
pub(crate) const MAX_COMMIT_DELAY: Duration = Duration::from_millis(500);
/// Longer than the poll interval of waiting commits, so that all of them proceed.
pub(crate) const ADMISSION_DURATION: Duration = Duration::from_millis(20);
/// An outage has ended if no group has reported it for this long. Groups report it at each heartbeat.
const OUTAGE_REPORT_TIMEOUT: Duration = Duration::from_millis(500);

/// The probes since the peer's last disconnection.
#[derive(Debug, Default)]
struct Measurement {
    /// The fastest empty probe. It is subtracted from the others, so that distance does not count as a lack of bandwidth.
    min_round_trip: Option<Duration>,
    /// A full probe follows each empty one that got a response.
    is_probe_full: bool,
    next_probe_time: Instant,
    /// The id and the send time of the outstanding probe.
    pending_probe: Option<(u64, Instant)>,
    /// Replaces `PROBE_BYTES` after a sample above `MAX_SAMPLE_DURATION`.
    reduced_probe_bytes: Option<usize>,
    sample_count: u32,
    min_duration: Option<Duration>,
}

impl Measurement {
    /// Returns the time for `PROBE_BYTES`, given the last probe's `duration`. If that proves nothing, schedules another.
    fn evaluate_sample(&mut self, duration: Duration, now: Instant) -> Option<Duration> {
        (self.reduced_probe_bytes, self.next_probe_time) = match self.reduced_probe_bytes {
            None if duration <= MAX_SAMPLE_DURATION => return Some(duration),
            None => {
                (Some((PROBE_BYTES as f64 * REDUCED_PROBE_DURATION.div_duration_f64(duration)).ceil() as usize), now)
            }
            Some(size_bytes) if (REDUCED_PROBE_DURATION / 2..=REDUCED_PROBE_DURATION * 2).contains(&duration) => {
                return Some(duration.mul_f64(PROBE_BYTES as f64 / size_bytes as f64));
            }
            Some(_) => (None, now + MAX_PROBE_INTERVAL / 2),
        };
        None
    }
}

struct Outage {
    start_time: Instant,
    report_time: Instant,
    /// The time that this worker's share of the link needs for the missed entries.
    recovery_duration: Duration,
    /// Commits wait until then.
    admission_time: Instant,
}

impl Outage {
    fn is_reported(&self, now: Instant) -> bool {
        now - self.report_time < OUTAGE_REPORT_TIMEOUT
    }

    fn get_max_recovery_duration(&self, now: Instant) -> Duration {
        BASE_RECOVERY_DURATION + (now - self.start_time) / OUTAGE_TO_RECOVERY_RATIO
    }
}

/// The result of the last complete measurement.
#[derive(Clone, Copy, Debug, Default)]
struct Bandwidth {
    /// The time for `PROBE_BYTES`, if the link is slow.
    slow_probe_duration: Option<Duration>,
    is_fast: bool,
}

#[derive(Debug, Default)]
struct NodeMeasurements {
    links: BTreeMap<NodeId, (Measurement, Bandwidth)>,
    postponed_until: Instant,
}

/// A handle that the workers of a store share, so that each link carries one probe at a time. Its times are those of
/// the node's clock, which includes the stalls of workers.
#[derive(Clone, Debug, Default)]
pub struct LinkMeter(Arc<Mutex<NodeMeasurements>>);

impl LinkMeter {
    fn lock_state(&self) -> MutexGuard<'_, NodeMeasurements> {
        self.0.lock().expect("no code panics while it holds this lock")
    }

    /// Keeps probes from competing with a replica copy or a catch-up.
    pub(crate) fn postpone_probes(&self, now: Instant) {
        self.lock_state().postponed_until = now + PROBE_DELAY;
    }

    /// Returns the id and the size of a probe to send to `node`, if one is due.
    pub(crate) fn start_probe(&self, node: NodeId, now: Instant, random: &mut impl Rng) -> Option<(u64, usize)> {
        let NodeMeasurements { links, postponed_until } = &mut *self.lock_state();
        let (measurement, _) = links.entry(node).or_default();
        if now < measurement.next_probe_time
            || (measurement.is_probe_full && now < *postponed_until)
            || measurement.min_duration.is_some_and(|duration| duration <= MAX_FAST_PROBE_DURATION)
        {
            return None;
        }
        let probe_bytes = measurement.reduced_probe_bytes.unwrap_or(PROBE_BYTES);
        let (timeout, size_bytes) =
            if measurement.is_probe_full { (PROBE_TIMEOUT, probe_bytes) } else { (PROBE_DELAY, 0) };
        measurement.next_probe_time = now + timeout;
        Some((measurement.pending_probe.insert((random.random(), now)).0, size_bytes))
    }

    pub(crate) fn handle_probe_reply(&self, node: NodeId, id: u64, now: Instant) {
        let mut state = self.lock_state();
        let Some((measurement, Bandwidth { slow_probe_duration, is_fast })) = state.links.get_mut(&node) else {
            return;
        };
        let Some((_, send_time)) = measurement.pending_probe.take_if(|probe| probe.0 == id) else { return };
        let round_trip = measurement.min_round_trip.unwrap_or(Duration::MAX).min(now - send_time);
        let is_first_reply = measurement.min_round_trip.replace(round_trip).is_none();
        measurement.is_probe_full = !measurement.is_probe_full && !is_first_reply;
        // The first reply has also waited for the connection, so another empty probe follows it.
        if measurement.is_probe_full || is_first_reply {
            return measurement.next_probe_time = if is_first_reply { now + PROBE_DELAY } else { now };
        }
        let Some(sample) = measurement.evaluate_sample(now - send_time - round_trip, now) else { return };
        let duration = measurement.min_duration.unwrap_or(Duration::MAX).min(sample);
        measurement.min_duration = Some(duration);
        measurement.sample_count += 1;
        let interval = (MIN_PROBE_INTERVAL * (1 << measurement.sample_count.min(8))).min(MAX_PROBE_INTERVAL);
        // The random `id` separates the probes of the workers that share the link.
        measurement.next_probe_time = now + interval / 2 + interval / 2 * (id % 100) as u32 / 100;
        if duration <= MAX_FAST_PROBE_DURATION {
            (*slow_probe_duration, *is_fast) = (None, true);
        } else if measurement.sample_count >= MIN_SLOW_SAMPLE_COUNT && slow_probe_duration.replace(duration).is_none() {
            *is_fast = false;
            let bytes_per_second = (PROBE_BYTES as f64 / duration.as_secs_f64()) as u64;
            tracing::info!(?node, bytes_per_second, "the link to a store is slow; its outages will slow down writes");
        }
    }

    /// Starts a new measurement, because the next connection may use another link.
    pub(crate) fn handle_disconnection(&self, node: NodeId) {
        // Each failed connection attempt is a disconnection too, and must not hasten the next probe.
        if let Some((measurement, _)) =
            self.lock_state().links.get_mut(&node).filter(|link| link.0.min_round_trip.is_some())
        {
            *measurement = Measurement::default();
        }
    }
}

#[derive(Default)]
struct Link {
    bandwidth: Bandwidth,
    /// The peer's last report of `is_faster_than`.
    is_peer_faster: bool,
    outage: Option<Outage>,
}

#[derive(Default)]
pub struct OutagePacer {
    links: BTreeMap<NodeId, Link>,
}

impl OutagePacer {
    pub fn update_bandwidth(&mut self, node: NodeId, meter: &LinkMeter) {
        self.links.entry(node).or_default().bandwidth = meter.lock_state().links.entry(node).or_default().1;
    }

    /// Returns whether the link to `node` is slow at its end. Both ends measure, so that one busy worker proves nothing.
    pub fn is_faster_than(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.bandwidth.slow_probe_duration.is_some()) && self.has_fast_link()
    }

    fn has_fast_link(&self) -> bool {
        self.links.values().any(|link| link.bandwidth.is_fast)
    }

    pub fn record_peer_report(&mut self, node: NodeId, is_peer_faster: bool) {
        self.links.entry(node).and_modify(|link| link.is_peer_faster = is_peer_faster);
    }

    /// Returns whether the link to `node` is slow at this end: `node` has a fast link, and this worker has none.
    pub fn is_slower_than(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.bandwidth.slow_probe_duration.is_some() && link.is_peer_faster)
            && !self.has_fast_link()
    }

    /// Reports that `node` is unreachable or recovering, and misses another `entry_bytes`. `sender_count` workers
    /// share its link.
    pub fn report_outage(&mut self, node: NodeId, entry_bytes: usize, sender_count: usize, now: Instant) {
        let link = self.links.entry(node).or_default();
        link.outage.take_if(|outage| !outage.is_reported(now));
        let outage = link.outage.get_or_insert(Outage {
            start_time: now,
            report_time: now,
            recovery_duration: Duration::ZERO,
            admission_time: now,
        });
        outage.report_time = now;
        let Some(probe_duration) = link.bandwidth.slow_probe_duration else { return };
        outage.recovery_duration += probe_duration.mul_f64((entry_bytes * sender_count) as f64 / PROBE_BYTES as f64);
        let excess = outage.recovery_duration.saturating_sub(outage.get_max_recovery_duration(now));
        if !excess.is_zero() && entry_bytes > 0 && now >= outage.admission_time + ADMISSION_DURATION {
            outage.admission_time = now + (excess * OUTAGE_TO_RECOVERY_RATIO).min(MAX_COMMIT_DELAY);
        }
    }

    /// Returns the pressure on a group in which `node` is unreachable or recovering. Background copies stop at half of
    /// the limit, which leaves the rest to commits.
    pub fn get_write_pressure(&self, node: NodeId, now: Instant) -> WritePressure {
        match self.links.get(&node).and_then(|link| link.outage.as_ref()) {
            None => WritePressure::None,
            Some(outage) if !outage.is_reported(now) || now - outage.start_time >= MAX_PACED_OUTAGE_DURATION => {
                WritePressure::None
            }
            Some(outage) if now < outage.admission_time => WritePressure::Throttled,
            Some(outage) if outage.recovery_duration > outage.get_max_recovery_duration(now) / 2 => {
                WritePressure::Elevated
            }
            Some(_) => WritePressure::None,
        }
    }
}

impl Replication {
    /// Returns whether this worker should lead no data shard, because the outage of any peer would slow that down.
    pub fn has_slow_interface(&self) -> bool {
        let pacer = &self.shared.outage_pacer;
        pacer.links.keys().any(|node| pacer.is_slower_than(*node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;
    use rand::rngs::SmallRng;
    use std::ops::Range;

    const PEER: NodeId = NodeId(1);

    /// Responds to each probe of the period `seconds` after `get_delay_s(size_bytes)`, and returns the result.
    fn measure_link(meter: &LinkMeter, seconds: Range<u64>, get_delay_s: impl Fn(f64) -> f64) -> Bandwidth {
        let (mut now, mut random) = (Instant::from_micros(seconds.start * 1_000_000), SmallRng::seed_from_u64(1));
        while now < Instant::from_micros(seconds.end * 1_000_000) {
            now = now + Duration::from_millis(150);
            if let Some((id, size_bytes)) = meter.start_probe(PEER, now, &mut random) {
                now = now + Duration::from_secs_f64(get_delay_s(size_bytes as f64));
                meter.handle_probe_reply(PEER, id, now);
            }
        }
        meter.lock_state().links[&PEER].1
    }

    #[test]
    fn measure_a_link_whose_probe_exceeds_the_sample_limit() {
        for bytes_per_second in [20e6, 1.3e6, 375e3, 50e3] {
            let meter = LinkMeter::default();
            let duration = measure_link(&meter, 0..30, |size| 0.001 + size / bytes_per_second).slow_probe_duration;
            let measured_bytes_per_second = PROBE_BYTES as f64 / duration.expect("the link is slow").as_secs_f64();
            assert!((measured_bytes_per_second / bytes_per_second - 1.0).abs() < 0.01, "{measured_bytes_per_second}");
            assert!(measure_link(&meter, 31..60, |_| 0.001).is_fast);
        }
    }

    #[test]
    fn ignore_pauses_of_the_peer_during_every_full_probe() {
        for pause_s in [0.8, 3.0] {
            let bandwidth =
                measure_link(&LinkMeter::default(), 0..300, |size| if size > 0.0 { pause_s } else { 0.001 });
            assert_eq!(bandwidth.slow_probe_duration, None);
        }
    }
}
