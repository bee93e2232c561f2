//! Consumers that follow the region feed through any front, and the check of their events against the committed history.

use crate::change_stream::{AppendEvent, is_resumable_failure, parse_append};
use crate::driver::{Driver, RECOVERY_TIMEOUT, list_documents};
use crate::faults::Fault;
use crate::history::{Exposure, History, Lists};
use crate::layout::REGION_NAMES;
use crate::network::{MILLISECOND, SECOND};
use crate::workload::COLLECTION;
use bson::{Document, doc};
use std::collections::{BTreeMap, BTreeSet};

const HISTORY_LOST: i32 = 286;
/// A feed without events for this long has caught up.
const IDLE_DURATION: u64 = 2 * SECOND;

#[derive(Clone, Copy, Debug)]
enum FeedEntry {
    Append(AppendEvent),
    MoveIn,
    MoveOut,
    HistoryLost,
    /// A new cursor starts, and may repeat earlier entries.
    Resumed,
}

/// What one consumer has received, over all its cursors.
#[derive(Default)]
pub struct FeedRecord {
    /// `None` for all regions.
    region: Option<&'static str>,
    /// When the first `aggregate` succeeded.
    open_time: Option<u64>,
    token: Option<Document>,
    entries: BTreeMap<String, Vec<FeedEntry>>,
    is_lost: bool,
    last_failure: String,
    cursor_id: Option<i64>,
}

impl FeedRecord {
    fn build_command(&self, driver: &Driver) -> Document {
        let batch_size = driver.simulation.choose_value(&[1, 10, 100, 1000]);
        if let Some(id) = self.cursor_id {
            return doc! {"getMore": id, "collection": "$cmd.aggregate", "batchSize": batch_size, "maxTimeMS": 300};
        }
        let stream = doc! {"allChangesForCluster": true, "region": self.region, "resumeAfter": self.token.clone()};
        let filter = doc! {"ns.db": {"$regex": "^(journal_|spike_|leaving)"}, "ns.coll": {"$in": [COLLECTION, null]}};
        let pipeline = [doc! {"$changeStream": stream}, doc! {"$match": filter}];
        doc! {"aggregate": 1, "pipeline": pipeline.to_vec(), "cursor": {"batchSize": batch_size}}
    }

    /// Returns the number of events, or `None` after a failure. With `may_stop`, it may ignore the end of the batch.
    async fn read_batch(&mut self, driver: &mut Driver, may_stop: bool) -> Option<usize> {
        let (command, simulation) = (self.build_command(driver), driver.simulation.clone());
        let reply = match driver.run_command("admin", &command).await {
            Ok(reply) => reply,
            Err(failure) => {
                self.is_lost = failure.get_code() == Some(HISTORY_LOST);
                self.last_failure = format!("{failure:?}");
                let is_resumable = is_resumable_failure(&failure, self.cursor_id.take().is_none());
                assert!(is_resumable || self.is_lost, "a feed has failed with {failure:?}: {command}");
                simulation.sleep_up_to(200 * MILLISECOND).await;
                return None;
            }
        };
        let cursor = reply.get_document("cursor").unwrap();
        if self.cursor_id.replace(cursor.get_i64("id").unwrap()).is_none() {
            self.entries.values_mut().for_each(|entries| entries.push(FeedEntry::Resumed));
        }
        self.open_time.get_or_insert(simulation.get_time());
        let events = Vec::from_iter(list_documents(cursor, "firstBatch").chain(list_documents(cursor, "nextBatch")));
        for event in &events {
            let entry = match event.get_str("operationType").unwrap() {
                "moveIn" => FeedEntry::MoveIn,
                "moveOut" => FeedEntry::MoveOut,
                "historyLost" | "dropDatabase" => FeedEntry::HistoryLost,
                _ => FeedEntry::Append(parse_append(event)),
            };
            let database = event.get_document("ns").unwrap().get_str("db").unwrap();
            self.entries.entry(database.to_owned()).or_default().push(entry);
            self.token = event.get_document("_id").ok().cloned();
            if may_stop && simulation.draw_bool(0.01) {
                self.cursor_id = None;
                return Some(events.len());
            }
        }
        self.token = cursor.get_document("postBatchResumeToken").ok().cloned();
        Some(events.len())
    }
}

/// Follows a feed from a random time until `end_time`, and adds the result to the history.
pub async fn follow_feed(mut driver: Driver, end_time: u64) {
    let simulation = driver.simulation.clone();
    simulation.sleep_up_to(simulation.choose_value(&[MILLISECOND, 8 * SECOND])).await;
    let region = simulation.draw_bool(0.4).then(|| simulation.choose_value(&REGION_NAMES));
    let mut record = FeedRecord { region, ..FeedRecord::default() };
    while simulation.get_time() < end_time && !record.is_lost {
        record.read_batch(&mut driver, true).await;
        if simulation.draw_bool(0.05) {
            driver.close_connection();
            record.cursor_id = None;
            simulation.sleep_up_to(2 * SECOND).await;
        }
    }
    driver.close_connection();
    record.cursor_id = None;
    simulation.history.borrow_mut().feeds.push(record);
}

/// Returns whether a fault of the run is a documented cause of error 286.
fn may_be_lost(record: &FeedRecord, history: &History) -> bool {
    let has_occurred = |fault: Fault| history.counts.contains_key(&format!("{fault:?}"));
    history.may_have_lost_commit(0)
        || (record.region.is_none() && (has_occurred(Fault::AddRegion) || has_occurred(Fault::RemoveRegion)))
}

/// Reads the rest of each feed. `check_feeds` can follow.
pub async fn drain_feeds(driver: &mut Driver) {
    let simulation = driver.simulation.clone();
    let mut records = std::mem::take(&mut simulation.history.borrow_mut().feeds);
    records.retain(|record| record.open_time.is_some());
    for record in &mut records {
        let (start_time, mut last_event_time) = (simulation.get_time(), simulation.get_time());
        while !record.is_lost && simulation.get_time() < last_event_time + IDLE_DURATION {
            if record.read_batch(driver, false).await != Some(0) {
                last_event_time = simulation.get_time();
            }
            assert!(simulation.get_time() < start_time + RECOVERY_TIMEOUT, "no recovery: a feed does not catch up");
        }
        assert!(
            !record.is_lost || may_be_lost(record, &simulation.history.borrow()),
            "a feed has failed with {}",
            record.last_failure
        );
        simulation.count_event(if record.is_lost { "FeedLost" } else { "FeedVerified" });
    }
    simulation.history.borrow_mut().feeds = records;
}

pub fn check_feeds(history: &History, database: &str, final_lists: &Lists) -> Result<(), String> {
    // A feed that has failed may have returned commits that the override has lost.
    // So may the feed of the region that the database has left for the overridden one, which has no reason to fail.
    let has_lost_commits = |record: &FeedRecord| match record.is_lost {
        true => history.may_have_lost_commit(0),
        false => {
            history.determine_exposure(database) == Exposure::AllCommits
                && record.region.is_some()
                && record.region != history.find_store_loss().and_then(|loss| loss.region)
        }
    };
    for record in history.feeds.iter().filter(|record| !has_lost_commits(record)) {
        let entries = record.entries.get(database).map_or(&[][..], Vec::as_slice);
        check_order(entries, final_lists, !record.is_lost)?;
        if record.region.is_none() && !record.is_lost {
            check_completeness(record, entries, history, (database, final_lists))?;
        }
    }
    Ok(())
}

fn check_order(entries: &[FeedEntry], final_lists: &Lists, is_drained: bool) -> Result<(), String> {
    // By key: the next index that is new, and the next one of this cursor. Both restart after a notice of a gap.
    let (mut new_indexes, mut cursor_indexes, mut cursor_time) = (BTreeMap::new(), BTreeMap::new(), None);
    let mut latest_time = None;
    for entry in entries {
        let FeedEntry::Append(event) = entry else {
            cursor_indexes.clear();
            match entry {
                FeedEntry::Resumed => cursor_time = None,
                _ => new_indexes.clear(),
            }
            continue;
        };
        if final_lists.get(&event.key).and_then(|values| values.get(event.index)) != Some(&event.value) {
            return Err(format!("an event is not committed: {event:?}"));
        }
        if cursor_time.replace(event.time) > Some(event.time) {
            return Err(format!("an event follows a later one: {event:?}"));
        }
        let has_gap = new_indexes.get(&event.key).is_some_and(|index| event.index > *index);
        if has_gap || cursor_indexes.insert(event.key, event.index + 1).is_some_and(|index| index != event.index) {
            return Err(format!("a gap, or a duplicate within one cursor, precedes {event:?}"));
        }
        if Some(event.time) >= latest_time || new_indexes.contains_key(&event.key) {
            latest_time = latest_time.max(Some(event.time));
            let index = new_indexes.entry(event.key).or_default();
            *index = (event.index + 1).max(*index);
        }
    }
    match new_indexes.iter().find(|(key, index)| is_drained && final_lists[key].len() != **index) {
        Some((key, _)) => Err(format!("the last events of key={key} are missing")),
        None => Ok(()),
    }
}

/// Each `historyLost` stands for one commit.
fn check_completeness(
    record: &FeedRecord,
    entries: &[FeedEntry],
    history: &History,
    (database, final_lists): (&str, &Lists),
) -> Result<(), String> {
    let list_append =
        |entry: &FeedEntry| if let FeedEntry::Append(event) = entry { Some((event.key, event.value)) } else { None };
    let appends = BTreeSet::from_iter(entries.iter().filter_map(list_append));
    let notice_count = entries.iter().filter(|entry| matches!(entry, FeedEntry::HistoryLost)).count();
    let is_missing = |(key, value)| {
        final_lists.get(&key).is_some_and(|values| values.contains(&value)) && !appends.contains(&(key, value))
    };
    let attempts =
        history.databases[database].attempts.iter().filter(|attempt| Some(attempt.start_time) >= record.open_time);
    match attempts.filter(|attempt| attempt.list_appends().any(is_missing)).nth(notice_count) {
        Some(attempt) => Err(format!("more commits are missing than the {notice_count} reported ones: {attempt:?}")),
        None => Ok(()),
    }
}
