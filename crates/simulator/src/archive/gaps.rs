//! Decides whether the archive may refuse a time, from the names of its objects and the faults that have occurred.

use super::{ARCHIVE_URL, convert_to_time};
use crate::executor::Simulation;
use crate::history::Exposure;
use crate::layout::{ADDED_REGION, REGION_NAMES};
use crate::network::SECOND;
use hearthdb_archive::ArchiveSettings;
use hearthdb_base::CommitTime;
use ring::hmac;
use std::collections::BTreeMap;
use std::rc::Rc;

/// The workload can exceed a smaller spool, or a quarter of a smaller memory budget.
const MIN_AMPLE_BYTES: u64 = 64 << 20;

/// What the run has recorded about its archive.
#[derive(Default)]
pub struct ArchiveHistory {
    pub retention: u64,
    /// When `configureRegion` had succeeded for the last region.
    pub configured_time: u64,
    pub has_outage: bool,
    /// When each key object was first listed, by its region and path.
    key_times: BTreeMap<(&'static str, String), u64>,
}

/// One copy of a database in one log. The times are those of the simulation.
#[derive(Debug, Default)]
struct Stream {
    region: &'static str,
    epoch: u64,
    first_base_time: Option<u64>,
    end_time: Option<u64>,
    key_time: Option<u64>,
    /// Another log has replaced this stream's.
    is_closed: bool,
}

fn list_objects(settings: &ArchiveSettings, region: &str, directory: &str) -> Vec<String> {
    let store = settings.factory.open_store(ARCHIVE_URL, region);
    store.and_then(|store| store.list_objects(directory)).expect("the outages have ended")
}

/// Never returns.
pub async fn record_key_times(simulation: Rc<Simulation>) {
    loop {
        simulation.sleep_for(SECOND / 2).await;
        let (world, archive) = (simulation.get_world(), &mut simulation.history.borrow_mut().archive);
        let settings = world.layout.archive.as_ref().expect("the run has an archive");
        for region in REGION_NAMES.into_iter().filter(|_| !archive.has_outage) {
            for path in list_objects(settings, region, "databases").into_iter().filter(|path| path.ends_with(".key")) {
                archive.key_times.entry((region, path)).or_insert(world.network.now);
            }
        }
    }
}

/// Follows the format in the archive's `layout.rs`, without its code.
fn list_streams(settings: &ArchiveSettings, archive: &ArchiveHistory, name: &str) -> Vec<Stream> {
    let key = hmac::Key::new(hmac::HMAC_SHA256, &settings.master_key.expect("the stores have a key").0);
    let mac = hmac::sign(&key, format!("database name {name}").as_bytes());
    let hash = u128::from_be_bytes(*mac.as_ref().first_chunk().unwrap());
    let parse_number = |text: &str| u64::from_str_radix(text, 16).unwrap();
    let parse_time = |text: &str| convert_to_time(CommitTime(parse_number(text)).to_unix_ms());
    let mut streams = BTreeMap::<_, Stream>::new();
    for region in REGION_NAMES {
        let log_paths = list_objects(settings, region, "logs");
        for path in list_objects(settings, region, &format!("databases/{:02x}/{hash:032x}", mac.as_ref()[0])) {
            let (stem, suffix) = path.rsplit_once('/').unwrap().1.split_once('.').unwrap();
            let stream = streams.entry((region, stem.to_owned())).or_default();
            (stream.region, stream.epoch) = (region, parse_number(stem.rsplit_once('-').unwrap().1));
            stream.is_closed = log_paths.contains(&format!("logs/{}/closed", stem.split_once('-').unwrap().0));
            match Vec::from_iter(suffix.split('-'))[..] {
                ["base", time, "0"] => {
                    let time = parse_time(time);
                    stream.first_base_time = Some(stream.first_base_time.map_or(time, |other| other.min(time)));
                }
                ["end", time] => stream.end_time = Some(parse_time(time)),
                ["key"] => stream.key_time = Some(*archive.key_times.get(&(region, path.clone())).unwrap_or(&u64::MAX)),
                _ => {}
            }
        }
    }
    let mut streams = Vec::from_iter(streams.into_values().filter(|stream| stream.key_time.is_some()));
    streams.sort_by_key(|stream| (stream.epoch, stream.first_base_time));
    streams
}

/// Returns the documented cause for which a restore of `name` to `time` may fail with `message` once everything is
/// uploaded, or else the streams. `margin` bounds the error of a commit time. `was_restored` says that an earlier restore
/// to `time` has succeeded.
pub fn explain_refusal(
    simulation: &Simulation,
    name: &str,
    (time, margin): (u64, u64),
    message: &str,
    was_restored: bool,
) -> Result<&'static str, String> {
    let (world, history) = (simulation.get_world(), simulation.history.borrow());
    let settings = world.layout.archive.as_ref().expect("the run has an archive");
    let has_clock_jump = history.count_wrong_clocks() > 0;
    // Any store answers, and compares the retention with its own clock.
    let max_offset_ms = world.nodes.iter().map(|node| node.machine.clock_offset_ms).max().unwrap().max(0);
    if time + history.archive.retention < world.network.now + max_offset_ms as u64 * SECOND / 1000 + margin {
        return Ok("Expired");
    }
    if has_clock_jump && message.contains("a wrong clock") {
        return Ok("Undated");
    }
    let loss = history.find_store_loss();
    if history.determine_exposure(name) != Exposure::None
        && loss
            .is_some_and(|loss| (loss.start_time..=loss.end_time.saturating_add(2 * margin)).contains(&(time + margin)))
    {
        return Ok("Override");
    }

    let streams = list_streams(settings, &history.archive, name);
    let may_close_log = |region| {
        has_clock_jump
            || settings.max_spool_bytes < MIN_AMPLE_BYTES
            || world.nodes.iter().any(|node| node.descriptor.region == region && node.machine.has_had_full_disk)
    };
    // A survivor does not close a log whose start it lacks.
    let is_overridden = |region| loss.is_some_and(|loss| loss.region == Some(region));
    let has_new_log = |region| {
        let is_closed = list_objects(settings, region, "logs").iter().any(|path| path.ends_with("/closed"));
        is_overridden(region) || (is_closed && may_close_log(region))
    };
    let unexplained = || Err(format!("time={time} was_restored={was_restored} streams={streams:?}"));
    let Some(previous) = streams.iter().rfind(|stream| stream.first_base_time.is_some_and(|base| base <= time)) else {
        return if was_restored { unexplained() } else { Ok("BeforeFirstCopy") };
    };
    let is_lost = is_overridden(previous.region)
        && loss.is_some_and(|loss| {
            previous.first_base_time <= Some(loss.end_time + margin) && time + margin >= loss.start_time
        });
    // A sole voter overrides again after each restart.
    let may_be_closed = may_close_log(previous.region) || is_overridden(previous.region);
    if !was_restored && (is_lost || (previous.is_closed && may_be_closed)) {
        return Ok("ClosedLog");
    }
    // The stream of a database that is older than its log starts with the round that uploads its key.
    let may_precede_log =
        previous.first_base_time < Some(history.archive.configured_time + margin) || has_new_log(previous.region);
    if !was_restored && may_precede_log && Some(time.saturating_sub(margin)) < previous.key_time {
        return Ok("BeforeFirstKey");
    }
    let Some(end_time) = previous.end_time.filter(|end_time| *end_time <= time) else { return unexplained() };

    // The database has moved, and its target has no base image of the arrival.
    let next = streams.iter().find(|stream| stream.epoch > previous.epoch && stream.first_base_time.is_some());
    let gap = end_time.saturating_sub(margin)..next.map_or(u64::MAX, |next| next.first_base_time.unwrap() + margin);
    let target = next.filter(|next| next.epoch == previous.epoch + 1).map(|next| next.region);
    let mut regions = REGION_NAMES.into_iter().filter(|region| target.is_none_or(|target| target == *region));
    let mut moves = history.databases[name].move_requests.iter();
    let has_failover = |region| history.failovers.iter().any(|(time, other)| gap.contains(time) && *other == region);
    if target.is_none() && moves.any(|request| request.region == ADDED_REGION && request.start_time <= time + margin) {
        Ok("RegionWithoutArchive")
    } else if gap.start < history.archive.configured_time {
        Ok("MoveBeforeArchive")
    } else if regions.clone().any(has_failover) {
        Ok("FailoverAfterMove")
    } else if regions.any(has_new_log) {
        Ok("MoveIntoClosedLog")
    } else if (world.layout.storage.memory_budget_bytes as u64) < MIN_AMPLE_BYTES {
        Ok("MoveWithLittleMemory")
    } else {
        unexplained()
    }
}
