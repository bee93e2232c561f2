//! An entry of `update` or `delete` that fails leaves no row, and the command's other entries keep theirs.

mod support;

use hearthdb_query::Maintenance;
use support::{Database, Server, parse_document};

const FIRST_ENTRY: &str = "{q: {_id: 1}, u: {$inc: {balance: 1}}}";
const LAST_ENTRY: &str = "{q: {_id: 2}, u: {$set: {tags: ['x', 'y']}}}";

/// Has a validator, a unique index, an index that is not multikey, and stored statistics.
fn create_accounts() -> Database {
    let mut database = Database::default();
    database.run_command("{create: 'accounts', validator: {balance: {$gte: 0}}}");
    database.run_command(
        "{createIndexes: 'accounts', indexes: [{key: {code: 1}, name: 'code', unique: true}, \
         {key: {tags: 1}, name: 'tags'}]}",
    );
    database.run_command(
        "{insert: 'accounts', documents: [{_id: 1, code: 1, balance: 100}, {_id: 2, code: 2, balance: 100}, \
         {_id: 3, code: 'text', balance: 5}]}",
    );
    database.maintenance = Some(Maintenance::StartStatistics);
    database.finish_maintenance();
    database
}

#[test]
fn store_same_rows_as_batch_without_failed_entry() {
    for (update, expected_code) in [
        ("{$inc: {balance: -10}, $set: {tags: ['a', 'b']}, $currentDate: {at: {$type: 'timestamp'}}}", 121),
        ("{$set: {code: 9}}", 11000),
        ("{$inc: {code: 10}}", 14),
    ] {
        for (is_ordered, applied_last_entry) in [(true, ""), (false, LAST_ENTRY)] {
            let (mut expected, mut actual) = (create_accounts(), create_accounts());
            expected.run_command(&format!("{{update: 'accounts', updates: [{FIRST_ENTRY}, {applied_last_entry}]}}"));
            let entries = format!("{FIRST_ENTRY}, {{q: {{}}, u: {update}, multi: true}}, {LAST_ENTRY}");
            let command = format!("{{update: 'accounts', updates: [{entries}], ordered: {is_ordered}}}");
            actual.check_error(&command, expected_code, "");
            assert_eq!(actual.keyspace.rows, expected.keyspace.rows, "{command}");
        }
    }
}

#[test]
fn keep_all_rows_if_deletion_exceeds_memory_limit_between_indexes() {
    for entry in ["{q: {}, limit: 0}", "{q: {_id: 3}, limit: 1}"] {
        let mut database = create_accounts();
        database
            .run_command("{update: 'accounts', updates: [{q: {_id: 3}, u: [{$set: {tags: {$range: [0, 20000]}}}]}]}");
        let expected_rows = database.keyspace.rows.clone();
        database.context.limits.max_memory_bytes = 500_000;
        let reply = database.send_command(&parse_document(&format!("{{delete: 'accounts', deletes: [{entry}]}}")));
        assert!(reply.get_i32("n").unwrap() == 0 && reply.contains_key("writeErrors"), "{reply}");
        assert!(database.keyspace.rows == expected_rows, "{entry} changed rows");
    }
}
