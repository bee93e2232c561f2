//! A declared collection's collation never changes, and an index's changes only if a declaration names another.

mod support;

use hearthdb_document::StoredSchema;
use hearthdb_query::{Maintenance, SchemaContext, build_validators_only_schema};
use support::{Database, parse_document};

const COLLATION: &str = "collation: {locale: 'en', strength: 2}";
const SIMPLE: &str = "collation: {locale: 'simple'}";
const TTL_INDEX: &str = "key: {at: 1}, name: 'ttl', partialFilterExpression: {state: 'draft'}";
const UNIQUE_INDEX: &str = "key: {code: 1}, name: 'code', unique: true, sparse: true";

fn encode_indexes(indexes: &str) -> Vec<u8> {
    parse_document(&format!("{{notes: {{indexes: [{indexes}]}}}}")).to_vec().unwrap()
}

fn build_schema(options: &str) -> Vec<u8> {
    encode_indexes(&format!("{{{TTL_INDEX}, expireAfterSeconds: 1, {options}}}, {{{UNIQUE_INDEX}, {options}}}"))
}

fn insert_note(database: &mut Database, state: &str) {
    let note = format!("{{state: '{state}', at: {{$date: {{$numberLong: '0'}}}}}}");
    database.run_command(&format!("{{insert: 'notes', documents: [{note}]}}"));
}

fn count_after_expiry(database: &mut Database) -> i32 {
    database.context.now_ms = 10_000;
    database.context.schema =
        SchemaContext { adopted_version: 1, confirmed_time_ms: Some(10_000), ..SchemaContext::default() };
    database.run_command("{compact: 'notes'}");
    database.run_command("{count: 'notes'}").get_i32("n").unwrap()
}

/// Asserts that both indexes ignore case, or that neither does. Leaves the collection empty.
#[track_caller]
fn check_indexes(database: &mut Database, ignores_case: bool) {
    ["draft", "Draft"].into_iter().for_each(|state| insert_note(database, state));
    assert_eq!(count_after_expiry(database), i32::from(!ignores_case));
    let insert = "{insert: 'notes', documents: [{code: 'a'}, {code: 'A'}]}";
    match ignores_case {
        true => database.check_error(insert, 11000, "code"),
        false => drop(database.run_command(insert)),
    }
    database.run_command("{delete: 'notes', deletes: [{q: {}, limit: 0}]}");
}

/// Returns a database whose collated indexes have outlasted their collection, as after a `drop` under release 6d89d5c.
fn restore_collated_indexes(ttl_index: &str, ttl_seconds: u32) -> Database {
    let indexes = [format!("{ttl_index}, expireAfterSeconds: {ttl_seconds}"), UNIQUE_INDEX.to_owned()]
        .map(|index| format!("{{specification: {{{index}, {COLLATION}}}, isFromSchema: true}}"));
    let mut database = Database::default();
    database.run_command(&format!("{{restoreCollection: 'notes', options: {{}}, indexes: [{}]}}", indexes.join(",")));
    database
}

#[test]
fn keep_every_collation_in_a_drop() {
    // The options of the collection and of its declared indexes, and whether each then ignores case.
    for (options, index_options, expected_match_count, ignores_case) in [
        (COLLATION, "", 1, true),
        (COLLATION, SIMPLE, 1, false),
        (COLLATION, COLLATION, 1, true),
        ("", COLLATION, 0, true),
        ("", "", 0, false),
    ] {
        let mut database = Database::default();
        database.run_command(&format!("{{create: 'notes', {options}}}"));
        database.adopt_schema(&build_schema(index_options)).unwrap();
        for _ in 0..2 {
            database.run_command("{drop: 'notes'}");
            check_indexes(&mut database, ignores_case);
            database.run_command("{insert: 'notes', documents: [{text: 'a'}]}");
            let reply = database.run_command("{count: 'notes', query: {text: 'A'}}");
            assert_eq!(reply.get_i32("n").unwrap(), expected_match_count, "{options:?}, {index_options:?}");
            database.adopt_schema(&build_schema(index_options)).unwrap();
        }
    }
}

#[test]
fn create_a_declared_collection_only_with_its_collation() {
    const ID_INDEX: &str = "idIndex: {key: {_id: 1}, name: '_id_'}";
    for (options, requested_options, is_accepted) in [
        (COLLATION, COLLATION, true),
        (COLLATION, "collation: {locale: 'fr'}", false),
        (COLLATION, SIMPLE, false),
        (COLLATION, "", false),
        ("", COLLATION, false),
        ("", SIMPLE, true),
    ] {
        let mut database = Database::default();
        database.run_command(&format!("{{create: 'notes', {options}}}"));
        database.adopt_schema(&encode_indexes("{key: {at: 1}}")).unwrap();
        database.run_command("{drop: 'notes'}");
        let command = format!("{{create: 'notes', validator: {{a: 1}}, {ID_INDEX}, {requested_options}}}");
        if is_accepted {
            database.run_command(&command);
            database.check_error("{insert: 'notes', documents: [{}]}", 121, "validation");
        } else {
            database.check_error(&command, 48, "different options");
        }
    }
}

#[test]
fn keep_the_collation_of_an_index_until_a_declaration_names_another() {
    let mut database = restore_collated_indexes(TTL_INDEX, 1);
    let renamed = encode_indexes(
        &format!("{{{TTL_INDEX}, expireAfterSeconds: 1}}, {{{UNIQUE_INDEX}}}").replace("name: '", "name: 'new_"),
    );
    for schema in [build_validators_only_schema(&build_schema("")), build_schema(""), renamed] {
        database.adopt_schema(&schema).unwrap();
        check_indexes(&mut database, true);
        database.run_command("{drop: 'notes'}");
        check_indexes(&mut database, true);
    }
    database.adopt_schema(&build_schema(SIMPLE)).unwrap();
    check_indexes(&mut database, false);
}

#[test]
#[should_panic(expected = "known issue")]
fn expire_only_what_the_declaration_matches_after_a_drop_under_release_6d89d5c() {
    let mut database = restore_collated_indexes(TTL_INDEX, 1);
    database.adopt_schema(&build_schema("")).unwrap();
    insert_note(&mut database, "Draft");
    assert_eq!(count_after_expiry(&mut database), 1, "known issue");
}

#[test]
fn widen_no_string_range_in_an_adoption() {
    // The filter matches "Published" only under the simple collation.
    let index = TTL_INDEX.replace("'draft'", "{$lt: 'b'}");
    let mut database = restore_collated_indexes(&index, 1);
    ["Published", "a"].into_iter().for_each(|state| insert_note(&mut database, state));
    for other_index in ["", "{key: {other: 1}}"] {
        database.adopt_schema(&encode_indexes(&format!("{{{index}, expireAfterSeconds: 1}}, {other_index}"))).unwrap();
        assert_eq!(count_after_expiry(&mut database), 1);
    }
}

#[test]
fn give_the_collation_of_the_collection_to_a_second_index_on_the_same_key() {
    let collated_index = format!("{{key: {{code: 1}}, name: 'collated', sparse: true, {COLLATION}}}");
    let mut database = Database::default();
    database.adopt_schema(&encode_indexes(&collated_index)).unwrap();
    for indexes in [format!("{collated_index}, {{{UNIQUE_INDEX}}}"), format!("{{{UNIQUE_INDEX}}}")] {
        database.adopt_schema(&encode_indexes(&indexes)).unwrap();
        database.run_command("{drop: 'notes'}");
        database.run_command("{insert: 'notes', documents: [{code: 'a'}, {code: 'A'}]}");
    }
}

#[test]
fn follow_a_ttl_that_a_skipped_version_has_removed_with_its_collation() {
    let mut database = Database::default();
    database.adopt_schema(&build_schema(COLLATION)).unwrap();
    database.context.schema.adopted_version = 1;
    ["draft", "Draft"].into_iter().for_each(|state| insert_note(&mut database, state));
    let version_3 = StoredSchema::decode_bytes(&encode_indexes("")).encode_successor(&build_schema(""), 3);
    database.adopt_schema(&version_3).unwrap();
    assert_eq!(count_after_expiry(&mut database), 1);
}

#[test]
fn follow_a_unique_index_that_skipped_versions_have_replaced() {
    let (collated, uncollated) = (format!("{{{UNIQUE_INDEX}, {COLLATION}}}"), format!("{{{UNIQUE_INDEX}}}"));
    for skipped_indexes in [String::new(), format!("{}, {uncollated}", collated.replace("'code'", "'collated'"))] {
        let (mut database, mut schema) = (Database::default(), encode_indexes(&collated));
        database.adopt_schema(&schema).unwrap();
        database.context.schema.adopted_version = 1;
        for (version, indexes) in (2..).zip([&skipped_indexes, &uncollated]) {
            schema = StoredSchema::decode_bytes(&schema).encode_successor(&encode_indexes(indexes), version);
        }
        database.adopt_schema(&schema).unwrap();
        database.run_command("{insert: 'notes', documents: [{code: 'a'}, {code: 'A'}]}");
    }
}

#[test]
fn keep_the_collation_of_indexes_that_a_later_version_repeats() {
    let mut database = restore_collated_indexes(TTL_INDEX, 1);
    database.adopt_schema(&build_schema("")).unwrap();
    database.context.schema.adopted_version = 1;
    let version_2 = StoredSchema::decode_bytes(&build_schema("")).encode_successor(&build_schema("v: 2"), 2);
    database.adopt_schema(&version_2).unwrap();
    check_indexes(&mut database, true);
}

#[test]
fn reject_a_version_that_omits_a_collation() {
    let both = format!("{{{UNIQUE_INDEX}}}, {{key: {{code: 1}}, {COLLATION}}}");
    let build_index = |options| format!("{{{UNIQUE_INDEX}, {options}}}");
    for (previous, indexes, is_accepted) in [
        (build_index(COLLATION), build_index(""), false),
        (build_index(COLLATION), "{key: {code: 1.0}, name: 'renamed'}".to_owned(), false),
        (build_index(SIMPLE), build_index(""), false),
        (build_index(COLLATION), build_index(SIMPLE), true),
        (build_index(COLLATION), "{key: {code: -1}}".to_owned(), true),
        (build_index(COLLATION), String::new(), true),
        (build_index(COLLATION), both.clone(), true),
        (both, build_index(""), true),
        (build_index(""), build_index(COLLATION), true),
    ] {
        let result = StoredSchema::decode_bytes(&encode_indexes(&previous)).check_successor(&encode_indexes(&indexes));
        assert_eq!(result.is_ok(), is_accepted, "{previous} -> {indexes}");
        assert!(result.err().is_none_or(|error| error.message.contains("locale: \"simple\"")));
    }
}

#[test]
fn keep_a_longer_ttl_with_a_kept_collation_through_an_unsuccessful_adoption() {
    for (name, is_abandoned) in [("ttl", false), ("ttl", true), ("renamed", false), ("renamed", true)] {
        let index = TTL_INDEX.replace("ttl", name);
        let schema = encode_indexes(&format!("{{{index}, expireAfterSeconds: 1}}, {{key: {{other: 1}}}}"));
        let mut database = restore_collated_indexes(TTL_INDEX, 9000);
        (0..100).for_each(|_| insert_note(&mut database, "draft"));
        (database.context.limits.max_step_bytes, database.context.schema.adopted_version) = (1000, 1);
        if is_abandoned {
            assert!(database.run_schema_step(&schema).is_unfinished);
            database.maintenance = Some(Maintenance::DropIndexBuilds);
            database.finish_maintenance();
        } else {
            database.adopt_schema(&build_validators_only_schema(&schema)).unwrap();
        }
        assert!(database.adopt_schema(&schema).unwrap() > 1);
        assert_eq!(count_after_expiry(&mut database), 100, "{name:?}, {is_abandoned}");
    }
}

#[test]
fn remove_a_ttl_from_a_failed_version_with_another_collation_until_an_adoption() {
    for (index_options, expected_count) in [(SIMPLE, 1), (COLLATION, 0)] {
        let mut database = restore_collated_indexes(TTL_INDEX, 1);
        ["draft", "Draft"].into_iter().for_each(|state| insert_note(&mut database, state));
        database.adopt_schema(&build_validators_only_schema(&build_schema(SIMPLE))).unwrap();
        assert_eq!(count_after_expiry(&mut database), 2);
        database.adopt_schema(&build_schema(index_options)).unwrap();
        assert_eq!(count_after_expiry(&mut database), expected_count);
    }
}

#[test]
fn keep_documents_if_a_version_removes_a_shared_ttl_after_a_failed_adoption() {
    let (mut database, index) = (Database::default(), format!("{{{TTL_INDEX}, expireAfterSeconds: 1, {COLLATION}}}"));
    database.run_command(&format!("{{createIndexes: 'notes', indexes: [{index}]}}"));
    database.adopt_schema(&encode_indexes(&index)).unwrap();
    database.adopt_schema(&build_validators_only_schema(&build_schema(SIMPLE))).unwrap();
    insert_note(&mut database, "Draft");
    database.adopt_schema(&encode_indexes("")).unwrap();
    assert_eq!(count_after_expiry(&mut database), 1);
}

#[test]
fn lengthen_no_ttl_of_a_schema_with_the_commands_of_mongorestore() {
    let mut database = Database::default();
    database.adopt_schema(&build_schema("")).unwrap();
    database.run_command("{create: 'notes', idIndex: {key: {_id: 1}, name: '_id_'}}");
    let indexes = format!("[{{{TTL_INDEX}, expireAfterSeconds: 1000000000}}]");
    let command = format!("{{createIndexes: 'notes', indexes: {indexes}, ignoreUnknownIndexOptions: true}}");
    database.check_error(&command, 85, "an equivalent index exists");
    check_indexes(&mut database, false);
}

#[test]
fn create_no_ttl_from_a_dump_of_a_suspended_one() {
    let (mut database, index) = (Database::default(), format!("{{{TTL_INDEX}, suspendedExpireAfterSeconds: 1}}"));
    database.run_command(&format!("{{createIndexes: 'notes', indexes: [{index}], ignoreUnknownIndexOptions: true}}"));
    insert_note(&mut database, "draft");
    assert_eq!(count_after_expiry(&mut database), 1);
}
