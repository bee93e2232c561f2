//! A schema's index has the collation that its declaration gives it under the collection's present options.

mod support;

use hearthdb_query::{Maintenance, SchemaContext, build_validators_only_schema};
use support::{Database, Server, parse_document};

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
    database.context.schema =
        SchemaContext { adopted_version: 1, confirmed_time_ms: Some(10_000), max_expiry_time_ms: None };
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

#[test]
fn take_an_unknown_collation_origin_from_the_schema_in_a_drop() {
    for (options, is_declared) in [(COLLATION, false), (COLLATION, true), ("", true)] {
        check_expiry_after_drop(options, is_declared);
    }
}

/// A known issue: the collection was already dropped under an earlier release.
#[test]
#[should_panic(expected = "the TTL has the wrong collation\n  left: 0")]
fn remove_a_stale_collation_in_a_drop() {
    check_expiry_after_drop("", false);
}

fn check_expiry_after_drop(options: &str, is_declared: bool) {
    let mut database = restore_database(options, 1);
    let index_options = if is_declared { format!(", {COLLATION}") } else { String::new() };
    database.context.schema_definition = Some(build_schema(&index_options).leak());
    database.run_command("{drop: 'notes'}");
    ["draft", "Draft"].into_iter().for_each(|state| insert_note(&mut database, state));
    assert_eq!(count_after_expiry(&mut database), i32::from(!is_declared), "the TTL has the wrong collation");
}

#[test]
fn refuse_a_drop_if_the_schema_does_not_show_the_collation_origin() {
    for schema in [parse_document("{}").to_vec().unwrap(), build_schema(", collation: {locale: 'fr'}")] {
        let mut database = restore_database(COLLATION, 9000);
        insert_note(&mut database, "draft");
        database.context.schema_definition = Some(schema.clone().leak());
        database.check_error("{drop: 'notes'}", 20, "inherits the collection's collation");
        assert_eq!(database.run_command("{count: 'notes'}").get_i32("n").unwrap(), 1);
        database.adopt_schema(&schema).unwrap();
        database.run_command("{drop: 'notes'}");
    }
}

#[test]
fn keep_a_longer_ttl_with_a_stale_collation_through_an_unsuccessful_adoption() {
    for (name, is_abandoned) in [("ttl", false), ("ttl", true), ("renamed", false), ("renamed", true)] {
        let index = TTL_INDEX.replace("ttl", name);
        let schema = parse_document(&format!("{{notes: {{indexes: [{{{index}, expireAfterSeconds: 1}}]}}}}"));
        let (schema, mut database) = (schema.to_vec().unwrap(), restore_database("", 9000));
        (0..100).for_each(|_| insert_note(&mut database, "draft"));
        (database.context.limits.max_step_bytes, database.context.schema.adopted_version) = (1000, 1);
        if is_abandoned {
            assert!(database.run_schema_step(&schema).is_unfinished);
            database.maintenance = Some(Maintenance::DropIndexBuilds);
            database.finish_maintenance();
        } else {
            database.adopt_schema(&build_validators_only_schema(&schema)).unwrap();
        }
        database.adopt_schema(&schema).unwrap();
        assert_eq!(count_after_expiry(&mut database), 100, "{name:?}, {is_abandoned}");
    }
}

#[test]
fn suspend_a_ttl_from_a_failed_version_with_another_collation_until_an_adoption() {
    for (index_options, expected_count) in [(String::new(), 1), (format!(", {COLLATION}"), 0)] {
        let mut database = restore_database("", 1);
        ["draft", "Draft"].into_iter().for_each(|state| insert_note(&mut database, state));
        database.adopt_schema(&build_validators_only_schema(&build_schema(""))).unwrap();
        assert_eq!(count_after_expiry(&mut database), 2);
        database.adopt_schema(&build_schema(&index_options)).unwrap();
        assert_eq!(count_after_expiry(&mut database), expected_count);
    }
}

#[test]
fn keep_a_longer_ttl_while_an_index_with_a_stale_collation_is_rebuilt_in_steps() {
    let mut database = restore_database("", 9000);
    (0..100).for_each(|_| insert_note(&mut database, "draft"));
    (database.context.limits.max_step_bytes, database.context.schema.adopted_version) = (1000, 1);
    assert!(database.adopt_schema(&build_schema("")).unwrap() > 1);
    assert_eq!(count_after_expiry(&mut database), 100);
}

#[test]
fn list_the_longer_duration_of_a_suspended_ttl() {
    for (ttl_seconds, expected_seconds) in [(0, 1), (9000, 9000)] {
        let mut database = restore_database("", ttl_seconds);
        database.adopt_schema(&build_validators_only_schema(&build_schema(""))).unwrap();
        let reply = database.run_command("{listIndexes: 'notes', markSchema: false}");
        let index = reply.get_array("results").unwrap()[1].as_document().unwrap();
        assert_eq!(index.get_i32("expireAfterSeconds").ok(), Some(expected_seconds));
    }
}

#[test]
fn skip_a_dumped_ttl_with_a_stale_collation_unless_the_declared_one_deletes_more() {
    for (condition, is_subset) in [("'draft'", true), ("{$in: ['a', 'b']}", true), ("{$lt: 'b'}", false)] {
        let index = format!("{}, expireAfterSeconds: 1", TTL_INDEX.replace("'draft'", condition));
        let mut database = Database::default();
        let schema = parse_document(&format!("{{notes: {{indexes: [{{{index}}}]}}}}"));
        database.adopt_schema(&schema.to_vec().unwrap()).unwrap();
        let command =
            format!("{{createIndexes: 'notes', indexes: [{{{index}, {COLLATION}}}], ignoreUnknownIndexOptions: true}}");
        match is_subset {
            true => drop(database.run_command(&command)),
            false => database.check_error(&command, 86, "The schema's TTL deletes documents"),
        }
    }
}

fn build_single_index_schema(index: &str) -> Vec<u8> {
    parse_document(&format!("{{notes: {{indexes: [{{{index}}}]}}}}")).to_vec().unwrap()
}

/// Returns a database in which `index` has no `CollationOrigin`, and whose newest schema version has `declared_index`.
fn restore_single_index(options: &str, index: &str, declared_index: &str) -> Database {
    let (mut database, index) = (Database::default(), format!("{{specification: {{{index}}}, isFromSchema: true}}"));
    database.run_command(&format!("{{restoreCollection: 'notes', options: {{{options}}}, indexes: [{index}]}}"));
    database.context.schema_definition = Some(build_single_index_schema(declared_index).leak());
    database
}

#[test]
fn omit_a_suspended_ttl_from_a_dump_and_accept_that_dump() {
    let mut database = restore_database("", 1);
    database.adopt_schema(&build_validators_only_schema(&build_schema(""))).unwrap();
    let reply = database.run_command("{listIndexes: 'notes'}");
    let index = reply.get_array("results").unwrap()[1].as_document().unwrap();
    assert_eq!((index.get_str("name").unwrap(), index.get("expireAfterSeconds")), ("ttl", None));
    database.run_command("{drop: 'notes'}");
    let index = format!("{{{TTL_INDEX}, {COLLATION}}}");
    database.run_command(&format!("{{createIndexes: 'notes', indexes: [{index}], ignoreUnknownIndexOptions: true}}"));
    insert_note(&mut database, "Draft");
    assert_eq!(count_after_expiry(&mut database), 1);
}

#[test]
fn keep_the_stale_collation_of_a_string_range_in_a_drop() {
    for option in ["unique: true", "expireAfterSeconds: 1"] {
        let index =
            format!("key: {{at: 1}}, name: 'range', partialFilterExpression: {{state: {{$lt: 'b'}}}}, {option}");
        let mut database = restore_single_index("", &format!("{index}, {COLLATION}"), &index);
        database.run_command("{drop: 'notes'}");
        (0..2).for_each(|_| insert_note(&mut database, "Published"));
        assert_eq!(count_after_expiry(&mut database), 2, "{option}");
    }
}

#[test]
fn keep_documents_if_a_version_removes_a_shared_ttl_after_a_failed_adoption() {
    let (mut database, index) = (Database::default(), format!("{TTL_INDEX}, expireAfterSeconds: 1, {COLLATION}"));
    database.run_command(&format!("{{createIndexes: 'notes', indexes: [{{{index}}}]}}"));
    database.adopt_schema(&build_single_index_schema(&index)).unwrap();
    database.adopt_schema(&build_validators_only_schema(&build_schema(""))).unwrap();
    insert_note(&mut database, "Draft");
    database.adopt_schema(&parse_document("{notes: {}}").to_vec().unwrap()).unwrap();
    assert_eq!(count_after_expiry(&mut database), 1);
}

#[test]
fn keep_a_unique_index_uncollated_unless_it_is_known_to_inherit() {
    for (options, pending_version) in [(COLLATION, Some(2)), ("", Some(2)), (COLLATION, None)] {
        let index = "key: {code: 1}, name: 'code', unique: true";
        let mut database = restore_single_index(options, index, index);
        database.context.pending_schema_version = pending_version;
        database.run_command("{drop: 'notes'}");
        database.run_command(&format!("{{create: 'notes', {COLLATION}, {ID_INDEX}}}"));
        database.run_command("{insert: 'notes', documents: [{code: 'a'}, {code: 'A'}]}");
        assert_eq!(count_after_expiry(&mut database), 2, "{options:?}, {pending_version:?}");
    }
}

/// The filter matches "Published" only under the simple collation.
const RANGE_INDEX: &str = "key: {at: 1}, name: 'range', partialFilterExpression: {state: {$lt: 'b'}}";

#[test]
fn suspend_a_ttl_whose_collation_is_ambiguous_after_a_drop_until_an_adoption() {
    for (index, state) in [(TTL_INDEX, "Draft"), (RANGE_INDEX, "Published")] {
        let inheriting = format!("{index}, expireAfterSeconds: 1");
        let collated = format!("{inheriting}, {COLLATION}");
        let expiring = if state == "Draft" { &collated } else { &inheriting };
        for (adopted, pending) in [(&inheriting, &collated), (&collated, &inheriting)] {
            for is_origin_known in [false, true] {
                let mut database = restore_single_index(COLLATION, &collated, pending);
                if is_origin_known {
                    database.adopt_schema(&build_single_index_schema(adopted)).unwrap();
                }
                database.context.pending_schema_version = Some(2);
                database.run_command("{drop: 'notes'}");
                insert_note(&mut database, state);
                assert_eq!(count_after_expiry(&mut database), 1, "{adopted}, {is_origin_known}");
                database.adopt_schema(&build_single_index_schema(expiring)).unwrap();
                assert_eq!(count_after_expiry(&mut database), 0, "{adopted}, {is_origin_known}");
            }
        }
    }
}

#[test]
fn suspend_a_ttl_that_inherits_a_collation_in_create_only_beside_a_pending_version() {
    for (pending_version, expected_count) in [(Some(2), 1), (None, 0)] {
        let mut database = restore_database(COLLATION, 1);
        database.adopt_schema(&build_schema("")).unwrap();
        database.run_command("{drop: 'notes'}");
        database.context.pending_schema_version = pending_version;
        database.run_command(&format!("{{create: 'notes', {COLLATION}}}"));
        insert_note(&mut database, "Draft");
        assert_eq!(count_after_expiry(&mut database), expected_count);
    }
}

#[test]
fn keep_an_unambiguous_ttl_active_after_a_drop() {
    for (options, index, state, pending_version) in
        [("", RANGE_INDEX, "a", Some(2)), (COLLATION, TTL_INDEX, "draft", Some(2)), (COLLATION, RANGE_INDEX, "a", None)]
    {
        let index = format!("{index}, expireAfterSeconds: 1");
        let mut database = restore_single_index(options, &index, &index);
        database.adopt_schema(&build_single_index_schema(&index)).unwrap();
        database.context.pending_schema_version = pending_version;
        database.run_command("{drop: 'notes'}");
        insert_note(&mut database, state);
        assert_eq!(count_after_expiry(&mut database), 0, "{options:?}, {index}");
    }
}

/// Inserts two documents that violate a unique `RANGE_INDEX` only under the simple collation.
fn check_unmatched_duplicates(database: &mut Database) {
    let insert = "{insert: 'notes', documents: [{state: 'Published'}, {state: 'Published'}]}";
    let reply = database.run_to_completion(&parse_document(insert));
    assert_eq!(reply.get_i32("n").unwrap(), 2, "the unique index refused a document");
}

/// A known issue: the pending version decides that the index inherits the collation that the adopted one declares.
#[test]
#[should_panic(expected = "the unique index refused a document\n  left: 1")]
fn keep_the_declared_collation_of_a_unique_index_in_a_drop_beside_a_pending_version() {
    let index = format!("{RANGE_INDEX}, unique: true");
    let mut database = restore_single_index(COLLATION, &format!("{index}, {COLLATION}"), &index);
    database.context.pending_schema_version = Some(2);
    database.run_command("{drop: 'notes'}");
    check_unmatched_duplicates(&mut database);
}

/// A known issue: an uncollated index of unknown origin does not inherit while a version is pending.
#[test]
#[should_panic(expected = "the unique index refused a document\n  left: 1")]
fn give_the_collation_of_a_dump_to_a_unique_index_beside_a_pending_version() {
    let index = format!("{RANGE_INDEX}, unique: true");
    let mut database = restore_single_index("", &index, &index);
    database.context.pending_schema_version = Some(2);
    database.run_command("{drop: 'notes'}");
    database.run_command(&format!("{{create: 'notes', {COLLATION}, {ID_INDEX}}}"));
    check_unmatched_duplicates(&mut database);
}

/// A known issue: the documents of a dump arrive before its index, which has a stale collation.
#[test]
#[should_panic(expected = "the unique index refused a document\n  left: 1")]
fn accept_the_documents_of_a_dump_whose_unique_index_has_a_stale_collation() {
    let index = format!("{RANGE_INDEX}, unique: true");
    let mut database = restore_single_index(COLLATION, &format!("{index}, {COLLATION}"), &index);
    database.run_command("{drop: 'notes'}");
    database.run_command(&format!("{{create: 'notes', {ID_INDEX}}}"));
    check_unmatched_duplicates(&mut database);
}

#[test]
fn keep_the_documents_of_a_backup_whose_ttl_has_a_stale_collation() {
    let index = format!("{RANGE_INDEX}, expireAfterSeconds: 1");
    let mut database = restore_single_index("", &format!("{index}, {COLLATION}"), &index);
    insert_note(&mut database, "Published");
    database.adopt_schema(&build_single_index_schema(&index)).unwrap();
    assert_eq!(count_after_expiry(&mut database), 1, "the TTL deleted a restored document");
    database.adopt_schema(&build_single_index_schema(&index)).unwrap();
    assert_eq!(count_after_expiry(&mut database), 0);
}

#[test]
fn keep_a_ttl_suspended_in_a_restored_backup() {
    let index = format!("{RANGE_INDEX}, expireAfterSeconds: 1");
    let mut source = restore_single_index("", &format!("{index}, {COLLATION}"), &index);
    source.adopt_schema(&build_single_index_schema(&index)).unwrap();
    let reply = source.run_command("{listIndexes: 'notes', markSchema: false}");
    let listed_index = &reply.get_array("results").unwrap()[1];
    let mut target = Database::default();
    target.run_command(&format!(
        "{{restoreCollection: 'notes', options: {{}}, indexes: [{{specification: {listed_index}, isFromSchema: true}}]}}"
    ));
    insert_note(&mut target, "Published");
    target.adopt_schema(&build_single_index_schema(&index)).unwrap();
    assert_eq!(count_after_expiry(&mut target), 1, "the restored TTL is active");
    target.adopt_schema(&build_single_index_schema(&index)).unwrap();
    assert_eq!(count_after_expiry(&mut target), 0);
}

/// Returns a database with the collection options and the first secondary index that a backup of `source` has.
fn restore_backup(source: &mut Database) -> Database {
    let collections = source.run_command("{listCollections: 1, excludeSchema: true}");
    let options = collections.get_array("results").unwrap()[0].as_document().unwrap().get("options").unwrap();
    let reply = source.run_command("{listIndexes: 'notes', markSchema: false}");
    let index = format!("{{specification: {}, isFromSchema: true}}", reply.get_array("results").unwrap()[1]);
    let mut target = Database::default();
    target.run_command(&format!("{{restoreCollection: 'notes', options: {options}, indexes: [{index}]}}"));
    target
}

/// Returns the restored backup of a database that has `adopted_index`, and has not adopted the version with `pending_index`.
fn restore_beside_pending_version(options: &str, adopted_index: &str, pending_index: &str) -> Database {
    let mut source = Database::default();
    source.run_command(&format!("{{create: 'notes' {options}}}"));
    source.adopt_schema(&build_single_index_schema(adopted_index)).unwrap();
    let mut target = restore_backup(&mut source);
    target.context.schema_definition = Some(build_single_index_schema(pending_index).leak());
    target.context.pending_schema_version = Some(2);
    target
}

#[test]
fn keep_a_declared_collation_in_a_drop_after_a_restore() {
    let index = format!("{RANGE_INDEX}, unique: true");
    let mut database =
        restore_beside_pending_version(&format!(", {COLLATION}"), &format!("{index}, {COLLATION}"), &index);
    database.run_command("{drop: 'notes'}");
    check_unmatched_duplicates(&mut database);
}

#[test]
fn give_the_collation_of_a_dump_to_an_inheriting_index_after_a_restore() {
    let index = format!("{RANGE_INDEX}, unique: true");
    let mut database = restore_beside_pending_version("", &index, &index);
    database.run_command("{drop: 'notes'}");
    database.run_command(&format!("{{create: 'notes', {COLLATION}, {ID_INDEX}}}"));
    check_unmatched_duplicates(&mut database);
}

#[test]
fn accept_the_collation_of_a_dropped_collection_after_a_restore() {
    let index = format!("{RANGE_INDEX}, unique: true");
    let mut source = restore_beside_pending_version(&format!(", {COLLATION}"), &index, &index);
    source.run_command("{drop: 'notes'}");
    let mut target = restore_backup(&mut source);
    target.run_command(&format!("{{create: 'notes', {COLLATION}}}"));
    check_unmatched_duplicates(&mut target);
}

#[test]
fn suspend_a_restored_ttl_whose_declared_collation_was_removed() {
    let index = format!("{RANGE_INDEX}, expireAfterSeconds: 1");
    let mut database = restore_beside_pending_version("", &format!("{index}, {COLLATION}"), &index);
    insert_note(&mut database, "Published");
    database.adopt_schema(&build_single_index_schema(&index)).unwrap();
    assert_eq!(count_after_expiry(&mut database), 1);
}

fn build_dump_command(index: &str) -> String {
    format!("{{createIndexes: 'notes', indexes: [{{{index}}}], ignoreUnknownIndexOptions: true}}")
}

#[test]
fn fail_a_restore_only_if_an_index_with_another_collation_has_refused_its_documents() {
    let index = format!("{RANGE_INDEX}, unique: true");
    let collated_index = format!("{index}, {COLLATION}");
    for (state, is_from_mongorestore, dumped_index, is_incomplete) in [
        ("Published", true, &collated_index, true),
        ("published", true, &collated_index, false),
        ("Published", false, &collated_index, false),
        ("Published", true, &index, false),
    ] {
        let (mut database, command) = (Database::default(), build_dump_command(dumped_index));
        database.adopt_schema(&build_single_index_schema(&index)).unwrap();
        database.context.is_from_mongorestore = is_from_mongorestore;
        let insert = format!("{{insert: 'notes', documents: [{{state: '{state}'}}]}}");
        (0..2).for_each(|_| drop(database.run_to_completion(&parse_document(&insert))));
        if is_incomplete {
            (0..2).for_each(|_| database.check_error(&command, 86, "has refused documents"));
            database.run_command("{drop: 'notes'}");
        }
        database.run_command(&command);
        database.run_command(&build_dump_command(&collated_index));
    }
}

#[test]
fn clear_a_refusal_when_a_restore_inserts_into_an_empty_collection_without_a_ttl() {
    for (ttl_option, is_emptied, is_incomplete) in
        [("", true, false), ("", false, true), (", expireAfterSeconds: 1", true, true)]
    {
        let (mut database, index) = (Database::default(), format!("{RANGE_INDEX}, unique: true{ttl_option}"));
        database.adopt_schema(&build_single_index_schema(&index)).unwrap();
        database.context.is_from_mongorestore = true;
        let insert = "{insert: 'notes', documents: [{state: 'Published'}, {state: 'Published'}]}";
        drop(database.run_to_completion(&parse_document(insert)));
        if is_emptied {
            database.run_command("{delete: 'notes', deletes: [{q: {}, limit: 0}]}");
        }
        database.run_command("{insert: 'notes', documents: [{state: 'published'}]}");
        let command = build_dump_command(&format!("{index}, {COLLATION}"));
        match is_incomplete {
            true => database.check_error(&command, 86, "restore again with --drop"),
            false => drop(database.run_command(&command)),
        }
    }
}

/// Returns the `createIndexes` of a dump whose source has a suspended TTL of 9,000 s on `index`.
fn dump_suspended_ttl(index: &str) -> String {
    let mut source =
        restore_single_index("", &format!("{index}, expireAfterSeconds: 9000, isTtlSuspended: true"), index);
    let reply = source.run_command("{listIndexes: 'notes'}");
    let listing = &reply.get_array("results").unwrap()[1];
    format!("{{createIndexes: 'notes', indexes: [{listing}], ignoreUnknownIndexOptions: true}}")
}

#[test]
fn restore_the_duration_and_the_suspension_of_a_dumped_ttl() {
    let collated_index = format!("{TTL_INDEX}, {COLLATION}");
    for (index, pending_version, expected_field) in [
        (TTL_INDEX, None, "expireAfterSeconds"),
        (TTL_INDEX, Some(2), "suspendedExpireAfterSeconds"),
        (collated_index.as_str(), None, "suspendedExpireAfterSeconds"),
        (collated_index.as_str(), Some(2), "suspendedExpireAfterSeconds"),
        (RANGE_INDEX, None, "suspendedExpireAfterSeconds"),
    ] {
        let (mut database, command) = (Database::default(), dump_suspended_ttl(index));
        database.adopt_schema(&build_single_index_schema(&format!("{index}, expireAfterSeconds: 1"))).unwrap();
        let get_seconds = |database: &mut Database, field: &str| {
            let reply = database.run_command("{listIndexes: 'notes'}");
            reply.get_array("results").unwrap()[1].as_document().unwrap().get_i32(field).ok()
        };
        (database.context.is_from_mongorestore, database.context.pending_schema_version) = (true, pending_version);
        database.context.is_from_owner = false;
        database.check_error(&command, 85, "The schema's TTL deletes documents");
        assert_eq!(get_seconds(&mut database, "expireAfterSeconds"), Some(1));
        database.context.is_from_owner = true;
        (0..2).for_each(|_| drop(database.run_command(&command)));
        assert_eq!(get_seconds(&mut database, expected_field), Some(9000), "{index}, {pending_version:?}");
    }
}

#[test]
fn create_no_ttl_from_the_listing_of_a_suspended_one() {
    for is_from_dump in [false, true] {
        let (mut database, index) = (Database::default(), format!("{{{TTL_INDEX}, suspendedExpireAfterSeconds: 1}}"));
        (database.context.is_from_mongorestore, database.context.is_from_owner) = (is_from_dump, true);
        database.run_command(&format!(
            "{{createIndexes: 'notes', indexes: [{index}], ignoreUnknownIndexOptions: {is_from_dump}}}"
        ));
        insert_note(&mut database, "draft");
        assert_eq!(count_after_expiry(&mut database), 1);
    }
}
