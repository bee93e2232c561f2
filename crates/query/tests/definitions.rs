//! Checks schemas, TTL indexes and the commands on collections.

mod support;

use bson::Document;
use support::{Database, parse_document};

const SCHEMA: &str = "{entries: {
    validator: {$jsonSchema: {properties: {moods: {items: {required: ['score'], properties: {score: {maximum: 5}}}}}}},
    indexes: [{key: {day: 1}, name: 'by_day', unique: true}]}}";

fn apply_schema(database: &mut Database, collections: &str) -> Result<(), Document> {
    let collections = parse_document(collections).to_vec().unwrap();
    hearthdb_query::validate_schema(&collections).unwrap();
    database.adopt_schema(&collections).map(drop)
}

fn list_index_names(database: &mut Database) -> Vec<String> {
    let reply = database.run_command("{listIndexes: 'entries'}");
    reply
        .get_array("results")
        .unwrap()
        .iter()
        .map(|index| index.as_document().unwrap().get_str("name").unwrap().to_owned())
        .collect()
}

#[test]
fn enforce_schema_and_name_the_violating_path() {
    let database = &mut Database::default();
    apply_schema(database, SCHEMA).unwrap();
    database.check_error("{insert: 'entries', documents: [{moods: [{score: 1}, {score: 9}]}]}", 121, "'moods.1.score'");
    database.check_error(
        "{update: 'entries', updates: [{q: {}, u: {$push: {moods: {}}}, upsert: true}]}",
        121,
        "'moods.0.score'",
    );
    database.run_command("{insert: 'entries', documents: [{moods: [{}]}], bypassDocumentValidation: true}");
    apply_schema(database, SCHEMA).unwrap();
    assert!(database.keyspace.undo_log.is_empty());
}

#[test]
fn keep_schema_definitions_against_commands() {
    let database = &mut Database::default();
    apply_schema(database, SCHEMA).unwrap();
    let initial_rows = database.keyspace.rows.clone();
    database.run_command("{create: 'entries'}");
    database.run_command("{createIndexes: 'entries', indexes: [{key: {tag: 1}}]}");
    database.run_command("{insert: 'entries', documents: [{day: [1, 2]}]}");
    database.check_error("{dropIndexes: 'entries', index: 'by_day'}", 20, "schema");
    database.check_error("{collMod: 'entries', validator: {}}", 20, "schema");
    database.check_error("{renameCollection: 'test.entries', to: 'test.other'}", 20, "schema");
    database.run_command("{drop: 'entries'}");
    assert_eq!(database.keyspace.rows, initial_rows);
}

#[test]
fn replace_previous_schema_version_and_keep_own_indexes() {
    let database = &mut Database::default();
    apply_schema(database, SCHEMA).unwrap();
    database.run_command("{createIndexes: 'entries', indexes: [{key: {tag: 1}}]}");
    database
        .run_command("{insert: 'entries', documents: [{_id: 1, day: 1, title: 'a'}, {_id: 2, day: 2, title: 'a'}]}");
    let error = apply_schema(database, "{entries: {indexes: [{key: {title: 1}, unique: true}]}}").unwrap_err();
    assert_eq!(error.get_i32("code").unwrap(), 11000);
    assert_eq!(list_index_names(database), ["_id_", "by_day", "tag_1"]);

    apply_schema(database, "{entries: {indexes: [{key: {title: 1}, name: 'by_day'}, {key: {tag: 1}}]}}").unwrap();
    database.run_command("{insert: 'entries', documents: [{_id: 3, day: 1, moods: [{}]}]}");
    database.check_results("{find: 'entries', hint: 'by_day', projection: {_id: 1}}", "[{_id: 3}, {_id: 1}, {_id: 2}]");
    apply_schema(database, "{}").unwrap();
    assert_eq!(list_index_names(database), ["_id_", "tag_1"]);
    assert_eq!(database.keyspace.rows.len(), 1 + 2 * 3);
}

#[test]
fn reject_invalid_schemas() {
    for (collections, expected_text) in [
        ("{entries: {index: []}}", "'index'"),
        ("{entries: {indexes: [{key: {body: 'hashed'}}]}}", "\"hashed\""),
        ("{entries: {indexes: [{key: {body: 'text'}}, {key: {title: 'text'}}]}}", "one text index"),
        ("{entries: {viewOn: 'notes'}}", "'viewOn'"),
        ("{entries: {indexes: [{key: {a: 1}, name: 'same'}, {key: {b: 1}, name: 'same'}]}}", "\"same\""),
        ("{entries: {validator: {$jsonSchema: {format: 'email'}}}}", "'format'"),
        ("{'a$b': {}}", "a$b"),
    ] {
        let error = hearthdb_query::validate_schema(&parse_document(collections).to_vec().unwrap()).unwrap_err();
        assert!(error.message.contains(expected_text), "{collections}: {error}");
    }
}

#[test]
fn forecast_and_delete_expired_documents() {
    let database = &mut Database::default();
    database.run_command(
        "{createIndexes: 'tokens', indexes: [{key: {at: -1}, expireAfterSeconds: 10}, {key: {code: 1}, unique: true}]}",
    );
    for id in 0..8 {
        database.run_command(&format!(
            "{{insert: 'tokens', documents: [{{_id: {id}, code: {id}, at: {{$date: '1970-01-01T00:00:0{id}Z'}}}}]}}"
        ));
    }
    let forecast_expiry =
        |database: &mut Database| hearthdb_query::forecast_expiry(&mut database.keyspace, &mut database.cache).unwrap();
    assert_eq!(forecast_expiry(database).time_ms, Some(10_000));

    // Only a maintenance step expires documents, and a clock that goes back does not restore them.
    database.context.now_ms = 16_000;
    assert_eq!(database.run_command("{count: 'tokens'}").get_i32("n").unwrap(), 8);
    database.context.limits.max_step_bytes = 1000;
    database.maintenance = Some(hearthdb_query::Maintenance::Continue);
    assert_eq!(std::iter::from_fn(|| database.run_maintenance_step().then_some(())).count(), 4);
    database.context.now_ms = 0;
    let find_all = "{find: 'tokens', projection: {_id: 1}}";
    database.check_results(find_all, "[{_id: 7}]");
    assert_eq!(database.keyspace.rows.len(), 1 + 3);

    for (command, is_invalidated, expected_time_ms) in [
        ("{insert: 'tokens', documents: [{_id: 0, code: 0, at: 'never'}]}", false, 17_000),
        ("{insert: 'tokens', documents: [{_id: 1, code: 1, at: {$date: '1970-01-01T00:00:09Z'}}]}", false, 17_000),
        ("{insert: 'tokens', documents: [{_id: 2, code: 2, at: {$date: '1969-12-31T23:59:59Z'}}]}", true, 9_000),
        ("{collMod: 'tokens', index: {keyPattern: {at: -1}, expireAfterSeconds: 100}}", true, 99_000),
    ] {
        let forecast = forecast_expiry(database);
        database.run_command(command);
        let keys = &database.keyspace.undo_log;
        let has_write = |start: &[u8], end: &[u8]| keys.iter().any(|(key, _)| (start..end).contains(&&key[..]));
        assert_eq!(forecast.is_invalidated(has_write), is_invalidated, "{command}");
        assert_eq!(forecast_expiry(database).time_ms, Some(expected_time_ms), "{command}");
    }
}

#[test]
fn rename_and_drop_collections() {
    let database = &mut Database::default();
    // Enough collections that some have two-byte key prefixes.
    for index in 0..250 {
        database.run_command(&format!("{{insert: 'c{index}', documents: [{{_id: {index}}}]}}"));
    }
    database.check_error("{renameCollection: 'test.c1', to: 'test.c249'}", 48, "c249");
    database.check_error("{renameCollection: 'test.c1', to: 'other.c1'}", 20, "other.c1");
    database.run_command("{renameCollection: 'test.c249', to: 'test.c1', dropTarget: true}");
    database.check_results("{find: 'c1'}", "[{_id: 249}]");
    database.check_results(
        "{aggregate: 'c1', pipeline: [{$collStats: {count: {}}}, {$project: {count: 1}}]}",
        "[{count: 1}]",
    );
    assert_eq!(database.run_command("{dbStats: 1}").get_i64("objects").unwrap(), 249);
    (0..250).for_each(|index| drop(database.run_command(&format!("{{drop: 'c{index}'}}"))));
    assert_eq!(database.keyspace.rows.len(), 1);
}

#[test]
fn restore_views_that_a_change_of_their_source_has_made_unreadable() {
    let database = &mut Database::default();
    let chain = (0..25).map(|depth| (format!("v{}", depth + 1), format!("viewOn: 'v{depth}'")));
    for (name, options) in chain.chain([("collated".to_owned(), "viewOn: 'v1', collation: {locale: 'fr'}".to_owned())])
    {
        database.run_command(&format!("{{restoreCollection: '{name}', options: {{{options}}}, indexes: []}}"));
    }
    database.check_results("{find: 'v1'}", "[]");
    database.check_error("{find: 'v25'}", 165, "chain");
    database.check_error("{find: 'collated'}", 167, "collation");
}
