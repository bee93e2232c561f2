//! A sparse index has no entry for an array element that lacks all its fields, although that element matches null.

mod support;

use support::Database;

#[test]
fn match_null_in_elements_without_entries() {
    let mut database = Database::default();
    let elements = ["{}", "{x: 1}", "{y: 5}", "{x: 1, y: 5}", "{x: null}", "{x: []}", "{x: [1, null]}", "7", "[]"];
    for (first, second) in elements.iter().flat_map(|first| elements.map(|second| (first, second))) {
        let array = format!("a: [{first}, {second}]");
        database.run_command(&format!("{{insert: 'orders', documents: [{{{array}}}, {{k: 1, {array}}}]}}"));
    }
    let null_conditions = ["'a.x': null", "'a.x': {$in: [null, 3]}", "a: {$elemMatch: {x: null}}", "k: null"];
    let other_conditions = ["'a.x': {$exists: true}", "'a.x': 1", "'a.x': {$gt: 0}", "'a.y': 5", "k: 1"];
    for key in ["'a.x': 1", "'a.x': 1, 'a.y': 1", "'a.y': 1, 'a.x': 1", "k: 1, 'a.x': 1", "'a.x': -1, k: 1"] {
        for (null, other) in null_conditions.iter().flat_map(|null| other_conditions.map(|other| (null, other))) {
            let count = format!("{{count: 'orders', query: {{$and: [{{{null}}}, {{{other}}}]}}}}");
            let expected = database.run_command(&count);
            let index = format!("{{key: {{{key}}}, name: 'sparse', sparse: true}}");
            database.run_command(&format!("{{createIndexes: 'orders', indexes: [{index}]}}"));
            assert_eq!(database.run_command(&count), expected, "{count} with {index}");
            database.run_command("{dropIndexes: 'orders', index: 'sparse'}");
        }
    }
}
