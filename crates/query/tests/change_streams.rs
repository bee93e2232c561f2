//! Events reproduce the documents, and the history ends where its retention says.

mod support;

use std::collections::BTreeMap;

use bson::{Bson, Document, doc};
use hearthdb_base::{CommitTime, DatabaseId};
use hearthdb_query::{
    ChangeBatch, ChangeRequest, HISTORY_HEAD_KEY, Maintenance, ResumeToken, UnsealedCommit, encode_history_end,
};
use support::grammar::Generator;
use support::{Database, Server};

const MINUTE_MS: i64 = 60_000;
const HISTORY_LOST: i32 = 286;

/// Does the leader's part of a commit.
fn seal_commit(database: &mut Database) {
    let Some(commit) = database.keyspace.rows.get(HISTORY_HEAD_KEY).and_then(|row| UnsealedCommit::decode_write(row))
    else {
        return;
    };
    let time = CommitTime::from_unix_ms(database.context.now_ms);
    database.keyspace.rows.extend(commit.seal_commit(None, time, u64::MAX).rows);
}

fn finish_maintenance(database: &mut Database) {
    while database.run_maintenance_step() {
        seal_commit(database);
    }
}

fn run_sweep(database: &mut Database, elapsed_ms: i64) {
    (database.context.now_ms, database.maintenance) =
        (database.context.now_ms + elapsed_ms, Some(Maintenance::Continue));
    finish_maintenance(database);
}

fn insert_document(database: &mut Database) {
    database.run_command("{insert: 'entries', documents: [{text: 'secret'}, {}]}");
    seal_commit(database);
}

/// Returns all events after `position`, and advances it. The error is its code.
fn read_events(database: &mut Database, position: &mut Option<ResumeToken>) -> Result<Vec<Document>, i32> {
    let command =
        doc! {"aggregate": 1, "pipeline": [{"$changeStream": {"showExpandedEvents": true}}]}.to_vec().unwrap();
    let mut events = Vec::new();
    loop {
        let request = ChangeRequest {
            database: DatabaseId(1),
            position: *position,
            batch_size: 3,
            collections_hash: 0,
            dropped_database: None,
        };
        let Database { keyspace, cache, context, .. } = database;
        let output =
            hearthdb_query::read_changes(keyspace, cache, context, &command, &request.encode_request()).unwrap();
        database.maintenance = database.maintenance.max(output.maintenance);
        finish_maintenance(database);
        let (batch, reply) = ChangeBatch::decode_output(&output.reply).map_err(|error| error.code.get_number())?;
        if batch.position.is_none() {
            continue;
        }
        let reply = Document::from_reader(reply).unwrap();
        let documents = reply.get_document("cursor").unwrap().get_array("nextBatch").into_iter().flatten();
        events.extend(documents.map(|event| event.as_document().unwrap().clone()));
        *position = batch.position;
        if batch.is_caught_up {
            return Ok(events);
        }
    }
}

fn count_event_rows(database: &Database) -> usize {
    database.keyspace.rows.keys().filter(|key| key.starts_with(&[0, 7])).count()
}

/// Returns the value at `path`, after adding nulls where it is missing.
fn find_value<'a>(value: &'a mut Bson, path: &[String]) -> &'a mut Bson {
    path.iter().fold(value, |value, name| match value {
        Bson::Array(elements) => {
            let index: usize = name.parse().unwrap();
            elements.resize(elements.len().max(index + 1), Bson::Null);
            &mut elements[index]
        }
        value => value.as_document_mut().unwrap().entry(name.clone()).or_insert(Bson::Null),
    })
}

fn apply_description(document: &mut Bson, description: &Document) {
    let split_path = |path: &str| -> Vec<String> {
        match description.get_document("disambiguatedPaths").unwrap().get_array(path) {
            Ok(names) => {
                names.iter().map(|name| name.as_str().map_or_else(|| name.to_string(), str::to_owned)).collect()
            }
            Err(_) => path.split('.').map(str::to_owned).collect(),
        }
    };
    for truncation in description.get_array("truncatedArrays").unwrap().iter().filter_map(Bson::as_document) {
        let array = find_value(document, &split_path(truncation.get_str("field").unwrap()));
        array.as_array_mut().unwrap().truncate(truncation.get_i32("newSize").unwrap() as usize);
    }
    for mut path in description.get_array("removedFields").unwrap().iter().filter_map(Bson::as_str).map(split_path) {
        let name = path.pop().unwrap();
        find_value(document, &path).as_document_mut().unwrap().remove(name).unwrap();
    }
    for (path, value) in description.get_document("updatedFields").unwrap() {
        *find_value(document, &split_path(path)) = value.clone();
    }
}

/// The documents of each collection, by their `_id`.
type Replica = BTreeMap<String, BTreeMap<String, Bson>>;

fn format_id(document: &Document) -> String {
    document.get("_id").unwrap().clone().into_canonical_extjson().to_string()
}

fn apply_event(replica: &mut Replica, event: &Document) {
    let name = event.get_document("ns").unwrap().get_str("coll").unwrap();
    let documents = replica.entry(name.to_owned()).or_default();
    let id = event.get_document("documentKey").map(format_id).unwrap_or_default();
    match event.get_str("operationType").unwrap() {
        kind @ ("insert" | "replace") => {
            assert_eq!(documents.insert(id, event.get("fullDocument").unwrap().clone()).is_some(), kind == "replace")
        }
        "update" => {
            apply_description(documents.get_mut(&id).unwrap(), event.get_document("updateDescription").unwrap())
        }
        "delete" => assert!(documents.remove(&id).is_some()),
        "drop" => documents.clear(),
        "rename" => {
            let documents = std::mem::take(documents);
            replica.insert(event.get_document("to").unwrap().get_str("coll").unwrap().to_owned(), documents);
        }
        _ => {}
    }
}

#[test]
fn reproduce_the_documents_from_the_events_of_random_commands() {
    let mut update_count = 0;
    for (scenario, seed) in
        ["updates", "indexed_writes", "definitions"].into_iter().flat_map(|name| [name; 12].into_iter().zip(0..))
    {
        let (mut database, mut position, mut replica) = (Database::default(), None, Replica::new());
        read_events(&mut database, &mut position).unwrap();
        for mut command in Generator::new(seed).generate_documents(&format!("<{scenario}>")) {
            command.remove("comment");
            database.run_to_completion(&command);
            seal_commit(&mut database);
            for event in read_events(&mut database, &mut position).unwrap() {
                update_count += usize::from(event.contains_key("updateDescription"));
                apply_event(&mut replica, &event);
            }
            for (name, documents) in &replica {
                let reply = database.run_to_completion(&doc! {"find": name});
                let stored = reply.get_array("results").unwrap().iter().filter_map(Bson::as_document);
                let stored: BTreeMap<_, _> =
                    stored.map(|document| (format_id(document), Bson::from(document))).collect();
                // JSON compares a NaN as equal to itself, and ignores the order of fields.
                let [actual, expected] = [documents, &stored]
                    .map(|documents| Vec::from_iter(documents.values().cloned().map(Bson::into_canonical_extjson)));
                assert_eq!(actual, expected, "scenario={scenario} seed={seed} command={command}");
            }
        }
    }
    assert!(update_count > 500, "update_count={update_count}");
}

#[test]
fn trim_expired_events_and_stop_recording_without_a_stream() {
    let (mut database, mut current) = (Database::default(), None);
    (database.context.now_ms, database.context.limits.max_step_bytes) = (1_800_000_000_000, 1);
    insert_document(&mut database);
    assert_eq!(database.keyspace.rows.keys().filter(|key| key[0] == 0).count(), 0);
    read_events(&mut database, &mut current).unwrap();
    let lagging = current;
    insert_document(&mut database);
    run_sweep(&mut database, 59 * MINUTE_MS);
    assert_eq!(read_events(&mut database, &mut current).map(|events| events.len()), Ok(2));

    run_sweep(&mut database, 2 * MINUTE_MS);
    assert_eq!(count_event_rows(&database), 0);
    assert_eq!(read_events(&mut database, &mut lagging.clone()), Err(HISTORY_LOST));
    for _ in 0..5 {
        run_sweep(&mut database, 60 * MINUTE_MS);
        assert_eq!(read_events(&mut database, &mut current), Ok(vec![]));
    }
    run_sweep(&mut database, 89 * MINUTE_MS);
    insert_document(&mut database);
    assert_eq!(count_event_rows(&database), 2);

    run_sweep(&mut database, 2 * MINUTE_MS);
    insert_document(&mut database);
    assert_eq!(count_event_rows(&database), 0);
    assert_eq!(read_events(&mut database, &mut current), Err(HISTORY_LOST));
    read_events(&mut database, &mut None).unwrap();
    assert_eq!(read_events(&mut database, &mut current), Err(HISTORY_LOST));
}

#[test]
fn expire_events_only_by_the_clocks_of_a_majority() {
    let (mut database, mut position) = (Database::default(), None);
    read_events(&mut database, &mut position).unwrap();
    insert_document(&mut database);
    database.context.schema.max_expiry_time_ms = Some(database.context.now_ms);
    run_sweep(&mut database, 1440 * MINUTE_MS);
    assert_eq!(read_events(&mut database, &mut position).map(|events| events.len()), Ok(3));
}

#[test]
fn keep_recording_after_a_watch_on_a_clock_that_is_behind() {
    let mut database = Database::default();
    database.context.now_ms = 1_800_000_000_000;
    // The first watch starts the recording. The commit's time does not follow the wrong clock.
    for elapsed_minutes in [0, 70] {
        database.context.now_ms += (elapsed_minutes - 1440) * MINUTE_MS;
        database.maintenance = Some(Maintenance::RecordWatch);
        database.run_maintenance_step();
        database.context.now_ms += 1440 * MINUTE_MS;
        seal_commit(&mut database);
        run_sweep(&mut database, 0);
        insert_document(&mut database);
        assert!(count_event_rows(&database) >= 2, "elapsed_minutes={elapsed_minutes}");
        read_events(&mut database, &mut None).unwrap();
    }
}

#[test]
fn expire_events_whose_commit_times_are_ahead_of_the_clock() {
    let mut database = Database::default();
    database.context.now_ms += 1440 * MINUTE_MS;
    database.run_command("{create: 'entries', changeStreamRetentionSeconds: 60}");
    seal_commit(&mut database);
    run_sweep(&mut database, 2 * MINUTE_MS);
    database.context.now_ms -= 1440 * MINUTE_MS;
    insert_document(&mut database);
    run_sweep(&mut database, 0);
    assert_eq!(count_event_rows(&database), 2);
    run_sweep(&mut database, 2 * MINUTE_MS);
    assert_eq!(count_event_rows(&database), 0);
}

#[test]
fn move_the_end_of_the_history_when_recording_stops() {
    let mut database = Database::default();
    read_events(&mut database, &mut None).unwrap();
    let read_end = |database: &Database| encode_history_end(&database.keyspace.rows[HISTORY_HEAD_KEY]).unwrap();
    let recorded_end = read_end(&database);
    run_sweep(&mut database, 91 * MINUTE_MS);
    assert_ne!(read_end(&database), recorded_end);
}

#[test]
fn reject_a_current_token_after_an_unrecorded_period() {
    let (mut database, mut position) = (Database::default(), None);
    read_events(&mut database, &mut position).unwrap();
    run_sweep(&mut database, 91 * MINUTE_MS);
    insert_document(&mut database);
    read_events(&mut database, &mut None).unwrap();
    assert_eq!(read_events(&mut database, &mut position), Err(HISTORY_LOST));
}

#[test]
fn keep_recording_for_a_collection_with_a_retention_and_erase_at_compact() {
    let (mut database, mut position) = (Database::default(), None);
    database.run_command("{create: 'entries', changeStreamRetentionSeconds: 604800}");
    seal_commit(&mut database);
    read_events(&mut database, &mut position).unwrap();
    run_sweep(&mut database, 10_000 * MINUTE_MS);
    insert_document(&mut database);
    database.run_command("{delete: 'entries', deletes: [{q: {}, limit: 0}]}");
    seal_commit(&mut database);
    run_sweep(&mut database, 10_000 * MINUTE_MS);
    assert_eq!(read_events(&mut database, &mut position).map(|events| events.len()), Ok(4));
    database.run_command("{compact: 'entries'}");
    assert!(!database.keyspace.rows.values().any(|value| value.windows(6).any(|bytes| bytes == b"secret")));
    assert_eq!(read_events(&mut database, &mut position), Ok(vec![]));
}
