//! Clients that follow a change stream through any front, and the check of their events against the committed history.

use crate::archive::check_restore_times;
use crate::driver::{Driver, Failure, RECOVERY_TIMEOUT, list_documents};
use crate::history::{Exposure, History, Key, Lists, Outcome, Value};
use crate::network::{MILLISECOND, SECOND};
use crate::workload::COLLECTION;
use bson::{Document, Timestamp, doc};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

const HISTORY_LOST: i32 = 286;
const CURSOR_NOT_FOUND: i32 = 43;
/// Half of the default retention. No run lasts for the other half.
const MIN_EXPIRING_CLOCK_ERROR_MS: i64 = 1_800_000;

/// The event of one append.
#[derive(Clone, Copy, Debug)]
pub struct AppendEvent {
    pub time: Timestamp,
    pub key: Key,
    pub index: usize,
    pub value: Value,
}

/// What one client has received, over all its cursors.
#[derive(Default)]
pub struct StreamRecord {
    watches_database: bool,
    /// When the first `aggregate` succeeded.
    open_time: Option<u64>,
    /// The highest token of an event or a batch.
    token: String,
    events: Vec<AppendEvent>,
    /// A quorum override, `compact` or a majority of wrong clocks has ended the stream.
    is_lost: bool,
}

struct Watcher<'a> {
    driver: &'a mut Driver,
    database: &'a str,
    record: &'a mut StreamRecord,
    cursor_id: Option<i64>,
    /// The cursor has started at the time of the last event, so it repeats that event's commit.
    repeats_events: bool,
}

pub fn parse_append(event: &Document) -> AppendEvent {
    let key = event.get_document("documentKey").unwrap().get_i64("_id").unwrap();
    let (index, value) = match event.get_str("operationType").unwrap() {
        "insert" => (0, &event.get_document("fullDocument").unwrap().get_array("values").unwrap()[0]),
        _ => {
            let fields = event.get_document("updateDescription").unwrap().get_document("updatedFields").unwrap();
            let index = fields.get_i32("length").unwrap() as usize - 1;
            (index, fields.get(format!("values.{index}")).unwrap_or_else(|| panic!("no append in {event}")))
        }
    };
    AppendEvent { time: event.get_timestamp("clusterTime").unwrap(), key, index, value: value.as_i64().unwrap() }
}

pub fn is_resumable_failure(failure: &Failure, is_aggregate: bool) -> bool {
    failure.has_label("ResumableChangeStreamError")
        || matches!(failure, Failure::NoReply | Failure::NotSent)
        || failure.get_code() == Some(CURSOR_NOT_FOUND)
        || (failure.is_transient() && is_aggregate)
}

impl Watcher<'_> {
    fn build_command(&mut self) -> Document {
        let simulation = &self.driver.simulation;
        let batch_size = simulation.choose_value(&[1, 3, 100]);
        if let Some(id) = self.cursor_id {
            let max_time_ms = simulation.choose_value(&[1, 200, 1500]);
            return doc! {"getMore": id, "collection": COLLECTION, "batchSize": batch_size, "maxTimeMS": max_time_ms};
        }
        // Only a token can reveal that its commit is lost.
        let may_use_time = simulation.history.borrow().losses.is_empty() && simulation.draw_bool(0.3);
        self.repeats_events = may_use_time && !self.record.events.is_empty();
        let start = match self.record.events.last() {
            Some(event) if self.repeats_events => doc! {"startAtOperationTime": event.time},
            _ if self.record.open_time.is_some() => doc! {"resumeAfter": {"_data": &self.record.token}},
            _ => doc! {},
        };
        let mut pipeline = vec![doc! {"$changeStream": start}];
        let mut command = doc! {"aggregate": COLLECTION, "cursor": {"batchSize": batch_size}};
        if self.record.watches_database {
            command.insert("aggregate", 1);
            pipeline.push(doc! {"$match": {"$or": [{"ns.coll": COLLECTION}, {"operationType": "invalidate"}]}});
        }
        command.insert("pipeline", pipeline);
        command
    }

    /// Returns the number of events, or `None` after a failure.
    async fn read_batch(&mut self) -> Option<usize> {
        let (command, simulation) = (self.build_command(), self.driver.simulation.clone());
        let result = self.driver.run_command(self.database, &command).await;
        let has_loss = simulation.history.borrow().may_have_lost_commit(0);
        let may_be_compacted = simulation.history.borrow().databases[self.database].may_be_compacted;
        let may_be_expired = simulation.history.borrow().may_have_wrong_clock_majority(MIN_EXPIRING_CLOCK_ERROR_MS);
        let cursor = match &result {
            Ok(reply) => reply.get_document("cursor").unwrap(),
            Err(failure) => {
                let is_resumable = is_resumable_failure(failure, self.cursor_id.is_none());
                self.record.is_lost =
                    (has_loss || may_be_compacted || may_be_expired) && failure.get_code() == Some(HISTORY_LOST);
                assert!(is_resumable || self.record.is_lost, "a change stream has failed with {failure:?}: {command}");
                self.cursor_id = None;
                simulation.sleep_up_to(200 * MILLISECOND).await;
                return None;
            }
        };
        self.cursor_id = cursor.get_i64("id").ok();
        assert_ne!(self.cursor_id, Some(0), "a change stream has ended: {cursor}");
        self.record.open_time.get_or_insert(simulation.get_time());
        let events = Vec::from_iter(list_documents(cursor, "firstBatch").chain(list_documents(cursor, "nextBatch")));
        for event in &events {
            let token = event.get_document("_id").unwrap().get_str("_data").unwrap();
            if *token > *self.record.token {
                (self.record.token, self.repeats_events) = (token.to_owned(), false);
                self.record.events.push(parse_append(event));
            } else {
                assert!(self.repeats_events, "an event does not follow the token {}: {event}", self.record.token);
            }
        }
        let token = cursor.get_document("postBatchResumeToken").unwrap().get_str("_data").unwrap();
        assert!(self.repeats_events || *token >= *self.record.token, "a token has decreased: {cursor}");
        self.record.token = token.max(&self.record.token).to_owned();
        Some(events.len())
    }
}

/// Follows `database` from a random time until `end_time`, and adds the result to its history.
pub async fn watch_database(mut driver: Driver, database: String, end_time: u64) {
    let simulation = driver.simulation.clone();
    simulation.sleep_up_to(simulation.choose_value(&[MILLISECOND, 8 * SECOND])).await;
    let mut record = StreamRecord { watches_database: simulation.draw_bool(0.5), ..StreamRecord::default() };
    let mut watcher = Watcher {
        driver: &mut driver,
        database: &database,
        record: &mut record,
        cursor_id: None,
        repeats_events: false,
    };
    while simulation.get_time() < end_time && !watcher.record.is_lost {
        watcher.read_batch().await;
        if simulation.draw_bool(0.05) {
            watcher.driver.close_connection();
            watcher.cursor_id = None;
            simulation.sleep_up_to(SECOND).await;
        }
    }
    driver.close_connection();
    simulation.history.borrow_mut().databases.get_mut(&database).unwrap().streams.push(record);
}

/// Reads the rest of each stream of `database`, and panics unless it agrees with `final_lists`.
pub async fn verify_streams(driver: &mut Driver, database: &str, final_lists: &Lists) {
    let simulation = driver.simulation.clone();
    let records = std::mem::take(&mut simulation.history.borrow_mut().databases.get_mut(database).unwrap().streams);
    for mut record in records.into_iter().filter(|record| record.open_time.is_some()) {
        let deadline = simulation.get_time() + RECOVERY_TIMEOUT;
        let mut watcher = Watcher { driver, database, record: &mut record, cursor_id: None, repeats_events: false };
        // A batch without events can still advance over those that the pipeline removes.
        let mut previous_token = None;
        while !watcher.record.is_lost {
            let event_count = watcher.read_batch().await;
            let token = Some(watcher.record.token.clone()).filter(|_| event_count == Some(0));
            if token.is_some() && token == previous_token {
                break;
            }
            previous_token = token;
            assert!(simulation.get_time() < deadline, "no recovery: a change stream of {database} does not catch up");
        }
        // The stream may have returned commits that the override has lost.
        if record.is_lost && simulation.history.borrow().may_have_lost_commit(0) {
            continue;
        }
        if let Err(problem) = check_events(&record, &simulation.history.borrow(), database, final_lists) {
            panic!("change stream of {database}: {problem}");
        }
        let events = record.events.iter().map(|event| (event.time, event.key, event.index));
        check_restore_times(&simulation, database, events);
        simulation.count_event(if record.is_lost { "StreamErased" } else { "StreamVerified" });
    }
}

fn check_events(record: &StreamRecord, history: &History, database: &str, final_lists: &Lists) -> Result<(), String> {
    let (mut next_indexes, mut positions) = (BTreeMap::new(), FxHashMap::<_, Vec<usize>>::default());
    for (position, event) in record.events.iter().enumerate() {
        if final_lists.get(&event.key).and_then(|values| values.get(event.index)) != Some(&event.value) {
            return Err(format!("an event is not committed: {event:?}"));
        }
        if next_indexes.insert(event.key, event.index + 1).is_some_and(|index| index != event.index) {
            return Err(format!("a gap or a duplicate precedes {event:?}"));
        }
        positions.entry((event.key, event.value)).or_default().push(position);
    }
    if let Some((key, _)) =
        next_indexes.iter().find(|(key, index)| !record.is_lost && final_lists[key].len() != **index)
    {
        return Err(format!("the last events of key={key} are missing"));
    }
    let mut commits = Vec::new();
    for attempt in &history.databases[database].attempts {
        let count_applications =
            |(key, value)| final_lists.get(&key).into_iter().flatten().filter(|item| **item == value).count();
        // A retry after the expiry of its outcome record is a commit of its own.
        let appends = Vec::from_iter(attempt.list_appends().filter(|append| count_applications(*append) == 1));
        let found = Vec::from_iter(appends.iter().filter_map(|append| positions.get(append)).flatten().copied());
        let is_erased = record.is_lost && found.last().is_none_or(|position| position + 1 == record.events.len());
        if appends.is_empty() || is_erased || (found.is_empty() && Some(attempt.start_time) < record.open_time) {
            continue;
        }
        let is_adjacent =
            |pair: &[usize]| pair[0] + 1 == pair[1] && record.events[pair[0]].time == record.events[pair[1]].time;
        if found.len() != appends.len() || !found.windows(2).all(is_adjacent) {
            return Err(format!("a commit has the events at {found:?}: {attempt:?}"));
        }
        commits.push((found[0], attempt));
    }
    commits.sort_by_key(|(position, _)| *position);
    let mut latest_start_time = 0;
    for (index, (position, attempt)) in commits.iter().enumerate() {
        if index > 0 && record.events[commits[index - 1].0].time >= record.events[*position].time {
            return Err(format!("the time of a commit does not increase: {attempt:?}"));
        }
        // As in `remove_lost_attempts`, a later delivery may repeat a single write that an override has lost.
        let may_be_repeated = attempt.is_single_write
            && history.find_store_loss().is_some_and(|loss| attempt.start_time <= loss.end_time)
            && history.determine_exposure(database) != Exposure::None;
        if attempt.outcome == Outcome::Committed && !may_be_repeated && attempt.end_time < latest_start_time {
            return Err(format!("a commit follows one that began after its acknowledgement: {attempt:?}"));
        }
        latest_start_time = latest_start_time.max(attempt.start_time);
    }
    Ok(())
}
