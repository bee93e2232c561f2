//! A schema's index has the collation that its declaration gives it under the collection's present options.

mod support;

use hearthdb_query::SchemaContext;
use support::{Database, parse_document};

const COLLATION: &str = "collation: {locale: 'en', strength: 2}";
const ID_INDEX: &str = "idIndex: {key: {_id: 1}, name: '_id_'}";
const TTL_INDEX: &str = "key: {at: 1}, name: 'ttl', partialFilterExpression: {state: 'draft'}";

fn build_schema(index_options: &str) -> Vec<u8> {
    let ttl_index = format!("{{{TTL_INDEX}, expireAfterSeconds: 1 {index_options}}}");
    let unique_index = format!("{{key: {{code: 1}}, name: 'code', unique: true, sparse: true {index_options}}}");
    parse_document(&format!("{{notes: {{indexes: [{ttl_index}, {unique_index}]}}}}")).to_vec().unwrap()
}

fn insert_note(database: &mut Database, state: &str) {
    let note = format!("{{state: '{state}', at: {{$date: {{$numberLong: '0'}}}}}}");
    database.run_command(&format!("{{insert: 'notes', documents: [{note}]}}"));
}

fn count_after_expiry(database: &mut Database) -> i32 {
    database.context.now_ms = 10_000;
    database.context.schema = SchemaContext { adopted_version: 1, confirmed_time_ms: Some(10_000) };
    database.run_command("{compact: 'notes'}");
    database.run_command("{count: 'notes'}").get_i32("n").unwrap()
}

/// Asserts that both indexes ignore case, or that neither does.
#[track_caller]
fn check_indexes(database: &mut Database, ignores_case: bool) {
    ["draft", "Draft"].into_iter().for_each(|state| insert_note(database, state));
    assert_eq!(count_after_expiry(database), i32::from(!ignores_case));
    let insert = "{insert: 'notes', documents: [{code: 'a'}, {code: 'A'}]}";
    match ignores_case {
        true => database.check_error(insert, 11000, "code"),
        false => drop(database.run_command(insert)),
    }
}

/// Returns a database whose collated TTL index has no `CollationOrigin`, as in the definitions of an earlier release.
fn restore_database(options: &str, ttl_seconds: u32) -> Database {
    let mut database = Database::default();
    let index = format!(
        "{{specification: {{{TTL_INDEX}, expireAfterSeconds: {ttl_seconds}, {COLLATION}}}, isFromSchema: true}}"
    );
    database.run_command(&format!("{{restoreCollection: 'notes', options: {{{options}}}, indexes: [{index}]}}"));
    database
}

#[test]
fn remove_only_an_inherited_collation_in_a_drop() {
    for is_declared in [false, true] {
        let mut database = Database::default();
        database.run_command(&format!("{{create: 'notes', {COLLATION}}}"));
        let index_options = if is_declared { format!(", {COLLATION}") } else { String::new() };
        database.adopt_schema(&build_schema(&index_options)).unwrap();
        for _ in 0..2 {
            database.run_command("{drop: 'notes'}");
            check_indexes(&mut database, is_declared);
        }
        database.run_command("{drop: 'notes'}");
        database.run_command(&format!("{{create: 'notes', {COLLATION}}}"));
        check_indexes(&mut database, true);
    }
}

#[test]
fn give_the_collation_of_a_dump_only_to_inheriting_indexes() {
    for (index_options, is_inherited) in [("", true), (", collation: {locale: 'simple'}", false)] {
        let mut database = Database::default();
        database.adopt_schema(&build_schema(index_options)).unwrap();
        database.run_command(&format!("{{create: 'notes', {COLLATION}, {ID_INDEX}}}"));
        let index = format!("{{{TTL_INDEX}, expireAfterSeconds: 1 {index_options}}}");
        database
            .run_command(&format!("{{createIndexes: 'notes', indexes: [{index}], ignoreUnknownIndexOptions: true}}"));
        check_indexes(&mut database, is_inherited);
    }
}

/// Known issue: an index of an earlier release or of a restore keeps its inherited collation until the next adoption.
#[test]
#[should_panic(expected = "the TTL deleted an unmatched document")]
fn keep_unmatched_documents_after_a_drop_if_the_collation_origin_is_unknown() {
    let mut database = restore_database(COLLATION, 1);
    database.run_command("{drop: 'notes'}");
    insert_note(&mut database, "Draft");
    assert_eq!(count_after_expiry(&mut database), 1, "the TTL deleted an unmatched document");
}

#[test]
fn keep_a_longer_ttl_while_an_index_with_a_stale_collation_is_rebuilt_in_steps() {
    let mut database = restore_database("", 9000);
    (0..100).for_each(|_| insert_note(&mut database, "draft"));
    (database.context.limits.max_step_bytes, database.context.schema.adopted_version) = (1000, 1);
    assert!(database.adopt_schema(&build_schema("")).unwrap() > 1);
    assert_eq!(count_after_expiry(&mut database), 100);
}
