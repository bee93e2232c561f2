//! A database whose definitions have reached their size limit.

mod support;

use bson::doc;
use support::Database;

#[test]
fn drop_large_collections_and_indexes_at_the_limit() {
    for (command, remaining_row_count) in [("{drop: 'rows'}", 0), ("{dropIndexes: 'rows', index: 'key_1'}", 100)] {
        let mut database = Database::default();
        database.run_command("{createIndexes: 'rows', indexes: [{key: {key: 1}}]}");
        let documents = Vec::from_iter((0..100).map(|index| doc! {"_id": format!("{index:0500}")}));
        database.execute_command(&doc! {"insert": "rows", "documents": documents}).unwrap();
        database.run_command("{create: 'padding'}");
        let mut padding_bytes = 0;
        for increment in (0..20).rev().map(|exponent| 1 << exponent) {
            let change = doc! {"collMod": "padding", "validator": {"text": "x".repeat(padding_bytes + increment)}};
            if !database.execute_command(&change).unwrap().failed {
                padding_bytes += increment;
            }
        }
        database.check_error("{create: 'other'}", 72, "definitions");
        database.context.limits.max_step_bytes = 10_000;
        database.run_command(command);
        assert!(database.maintenance.is_some(), "{command} leaves rows for later steps");
        database.finish_maintenance();
        assert_eq!(database.keyspace.rows.len(), 1 + remaining_row_count, "{command}");
    }
}
