//! Checks that indexes are maintained, never change a result, and are really used.

mod support;

use bson::{Document, doc};
use support::grammar::Generator;
use support::{Database, Server};

/// Multikey flags are never cleared, so the metadata row is left out.
fn get_rows(database: &Database) -> Vec<(&[u8], &[u8])> {
    database.keyspace.rows.iter().skip(1).map(|(key, value)| (&key[..], &value[..])).collect()
}

/// Returns a database with the documents of `source`, on which `commands` have then run.
fn copy_documents(source: &mut Database, commands: &[Document]) -> Database {
    let mut copy = Database::default();
    copy.send_command(&doc! { "insert": "items", "documents": source.run_command("{find: 'items'}").get("results") });
    commands.iter().for_each(|command| drop(copy.send_command(command)));
    copy
}

#[test]
fn match_rebuilt_indexes_and_collection_scans_after_random_writes() {
    for seed in 0..60 {
        let mut generator = Generator::new(seed);
        let positional_index = "{createIndexes: 'items', indexes: [{key: {'<element_path>': <direction>, '<element_path>': 1}, <index_options>}]}";
        let definitions =
            generator.generate_documents(&format!("<create_index 3>, <create_unique_index>, {positional_index}"));
        let indexed_update = "{update: 'items', updates: [{q: <filter>, u: {<modifier>}, multi: true, upsert: true}]}";
        let mut indexed = Database::default();
        definitions.iter().for_each(|command| drop(indexed.send_command(command)));
        for _ in 0..15 {
            for command in generator.generate_documents(&format!("<insert_item 3>, <write 3>, {indexed_update}")) {
                indexed.send_command(&command);
            }
        }
        let rebuilt = copy_documents(&mut indexed, &definitions);
        assert_eq!(get_rows(&indexed), get_rows(&rebuilt), "seed {seed}");
        let mut unindexed = copy_documents(&mut indexed, &[]);
        for mut command in generator.generate_documents("<read 100>") {
            if command.remove("comment").is_some() {
                command.insert("sort", doc! { "absent": 1, "_id": 1 });
            }
            let [actual, expected] =
                [&mut indexed, &mut unindexed].map(|database| database.run_to_completion(&command));
            assert_eq!(actual, expected, "seed {seed}: {command} with {definitions:?}");
        }
    }
}

fn create_checkins() -> Database {
    let mut database = Database::default();
    database.run_command(
        "{createIndexes: 'checkins', indexes: [
            {key: {habit: 1, day: 1}, unique: true}, {key: {tags: 1, day: -1}}, {key: {deleted: 1, day: 1}},
            {key: {note: -1}, sparse: true}, {key: {score: 1}, partialFilterExpression: {day: {$gte: 90}}}]}",
    );
    let documents = (0..1000).map(|id| {
        doc! { "_id": id, "habit": id / 100, "day": id % 100, "tags": [id % 50, 50 + id % 7], "note": format!("n{id}"), "score": id % 5 }
    });
    database.send_command(&doc! { "insert": "checkins", "documents": documents.collect::<Vec<_>>() });
    database
}

#[test]
fn read_only_the_necessary_rows() {
    let mut database = create_checkins();
    // The expected number of results, and of rows read besides the metadata.
    for (options, result_count, read_count) in [
        ("filter: {_id: 7}", 1, 1),
        ("filter: {_id: {$in: [1, 5.0, 2000]}}", 2, 3),
        ("filter: {_id: {$gt: 10, $lte: 20}}", 10, 10),
        ("sort: {_id: -1}, limit: 3", 3, 3),
        ("filter: {habit: 3, day: 5}", 1, 2),
        ("filter: {habit: 3}, sort: {day: -1}, limit: 1", 1, 2),
        ("filter: {habit: 3, day: {$gte: 90}}, sort: {day: 1}, skip: 8", 2, 12),
        ("filter: {habit: {$in: [1, 2]}}, sort: {day: -1}, limit: 2", 2, 8),
        ("filter: {tags: 3}, sort: {day: -1, _id: 1}, limit: 4", 4, 8),
        ("filter: {deleted: null}, sort: {day: -1}, limit: 5", 5, 10),
        ("filter: {note: {$regex: '^n99'}}", 11, 22),
        ("filter: {score: 1, day: {$gt: 95}}", 10, 40),
        ("filter: {$or: [{_id: 1}, {note: 'n1'}, {habit: 9, day: 9}]}", 2, 4),
        ("filter: {$expr: {$eq: ['$note', '$$note']}}, let: {note: 'n5'}", 1, 2),
    ] {
        let reply = database.run_command(&format!("{{find: 'checkins', {options}}}"));
        let actual = (reply.get_array("results").unwrap().len(), database.keyspace.read_count - 1);
        assert_eq!(actual, (result_count, read_count), "{options}");
    }
    database.check_results(
        "{aggregate: 'checkins', pipeline: [{$match: {habit: 1, day: {$lt: 10}}}, {$count: 'n'}]}",
        "[{n: 10}]",
    );
    assert_eq!(database.keyspace.read_count - 1, 10);
}

#[test]
fn skip_repeated_values_in_distinct() {
    let mut database = create_checkins();
    assert_eq!(database.run_command("{distinct: 'checkins', key: 'habit'}").get_array("values").unwrap().len(), 10);
    assert_eq!(database.keyspace.read_count - 1, 10);
    for seed in 0..500 {
        let (mut generator, mut database) = (Generator::new(seed), Database::default());
        generator.generate_documents("<insert_item 6>").iter().for_each(|command| drop(database.send_command(command)));
        for path in ["a", "b.a", "c.0"] {
            let distinct = doc! { "distinct": "items", "key": path };
            let expected = database.send_command(&distinct).to_string();
            let index =
                format!("{{createIndexes: 'items', indexes: [{{key: {{'{path}': <direction>}}, <index_options>}}]}}");
            database.send_command(&generator.generate_documents(&index)[0]);
            assert_eq!(database.send_command(&distinct).to_string(), expected, "seed {seed}: {path}");
        }
    }
}

#[test]
fn write_only_the_changed_rows() {
    let mut database = create_checkins();
    for (command, write_count) in [
        ("{create: 'checkins'}", 0),
        ("{createIndexes: 'checkins', indexes: [{key: {habit: 1.0, day: 1}, unique: 1, background: true}]}", 0),
        ("{update: 'checkins', updates: [{q: {_id: 1}, u: {$set: {day: 1}}}]}", 0),
        ("{update: 'checkins', updates: [{q: {_id: 1}, u: {$set: {mood: 1}}}]}", 1),
        ("{update: 'checkins', updates: [{q: {_id: 1}, u: {$push: {tags: 99}}}]}", 2),
        ("{insert: 'checkins', documents: [{habit: 10, tags: [1, 1]}]}", 4),
    ] {
        database.run_command(command);
        assert_eq!(database.keyspace.undo_log.len(), write_count, "{command}");
    }
    let message =
        "E11000 duplicate key error collection: test.checkins index: habit_1_day_1 dup key: { habit: 1, day: 1 }";
    database.check_error("{insert: 'checkins', documents: [{habit: 1, day: 1}]}", 11000, message);
    assert!(database.keyspace.undo_log.is_empty());
}

#[test]
fn update_each_document_once_when_its_key_moves_forward() {
    let mut database = create_checkins();
    let reply = database.run_command(
        "{update: 'checkins', updates: [{q: {habit: 1, day: {$gte: 0}}, u: {$inc: {day: 100}}, multi: true}]}",
    );
    assert_eq!(reply.get_i32("nModified").unwrap(), 100);
    database.check_results("{find: 'checkins', filter: {_id: 199}, projection: {day: 1}}", "[{_id: 199, day: 199}]");
}

#[test]
fn explain_the_chosen_index() {
    let mut database = create_checkins();
    let reply = database.run_command("{explain: {delete: 'checkins', deletes: [{q: {habit: 2, score: 0}, limit: 0}]}}");
    let plan = reply.get_document("queryPlanner").unwrap().get_document("winningPlan").unwrap();
    assert_eq!(plan.get_document("inputStage").unwrap().get_str("indexName").unwrap(), "habit_1_day_1");
    let statistics = reply.get_document("executionStats").unwrap();
    assert_eq!(["nReturned", "totalKeysExamined"].map(|name| statistics.get_i32(name).unwrap()), [20, 100]);
    assert!(database.keyspace.undo_log.is_empty());
}

#[test]
fn describe_written_keys() {
    let mut database = create_checkins();
    database.run_command("{insert: 'checkins', documents: [{_id: 'new', habit: 11}]}");
    for (key, _) in database.keyspace.undo_log.clone() {
        let description = hearthdb_query::describe_key(&mut database.keyspace, &mut database.cache, &key).unwrap();
        assert_eq!(description, r#"collection="checkins" _id="new""#);
    }
}
