//! Checks that no plan changes a result or misses a phantom, and that ordinary queries read few rows.

mod support;

use bson::{Bson, Document, doc};
use support::grammar::Generator;
use support::{Database, Server, parse_document};

const ENTRY_COUNT: i32 = 3000;

fn get_seed_count() -> u64 {
    std::env::var("SEED_COUNT").map_or(40, |count| count.parse().unwrap())
}

/// Returns the `_id`s of the results, or `None` after an error. Without a sort, their order is unspecified.
fn find_ids(database: &mut Database, command: &Document) -> Option<Vec<i32>> {
    let reply = database.run_to_completion(command);
    let results = reply.get_array("results").ok()?;
    let mut ids: Vec<_> = results.iter().map(|result| result.as_document().unwrap().get_i32("_id").unwrap()).collect();
    if !command.contains_key("sort") {
        ids.sort_unstable();
    }
    Some(ids)
}

fn add_hint(command: &Document, hint: impl Into<Bson>) -> Document {
    let mut command = command.clone();
    command.insert("hint", hint);
    command
}

fn find_ids_by_full_scan(database: &mut Database, command: &Document) -> Option<Vec<i32>> {
    let mut command = add_hint(command, doc! { "$natural": 1 });
    command.entry("sort".to_owned()).or_insert(doc! { "_id": 1 }.into());
    find_ids(database, &command)
}

fn create_random_collection(generator: &mut Generator, seed: u64) -> (Database, &'static str, Vec<Document>) {
    let (item, index) = [
        ("<flat_item>", "<create_flat_index>"),
        ("<planned_item>", "<create_planned_index>"),
        ("<nested_item>", "<create_planned_index>"),
        ("<item>", "<create_index>"),
    ][seed as usize % 4];
    let mut database = Database::default();
    let indexes = generator.generate_documents(&[index; 5].join(", "));
    let insert = format!("{{insert: 'items', documents: [{}], ordered: false}}", [item; 120].join(", "));
    for command in indexes[..3].iter().chain(&generator.generate_documents(&insert)).chain(&indexes[3..]) {
        database.send_command(command);
    }
    (database, item, indexes)
}

#[test]
fn return_what_a_full_scan_does_with_every_plan() {
    for seed in 0..get_seed_count() {
        let mut generator = Generator::new(seed);
        let (mut database, _, indexes) = create_random_collection(&mut generator, seed);
        let listed = database.run_command("{listIndexes: 'items'}");
        let complete_indexes = listed.get_array("results").unwrap().iter().filter_map(Bson::as_document);
        let complete_indexes: Vec<_> = complete_indexes
            .filter(|index| !index.contains_key("sparse") && !index.contains_key("partialFilterExpression"))
            .collect();
        for command in generator.generate_documents("<planned_read 100>") {
            let expected = find_ids_by_full_scan(&mut database, &command);
            // A sort in memory fails on parallel arrays, which an index scan with a limit may not reach.
            if expected.is_none() {
                continue;
            }
            assert_eq!(find_ids(&mut database, &command), expected, "seed {seed}: {command} with {indexes:?}");
            for index in &complete_indexes {
                let hinted = add_hint(&command, index.get_str("name").unwrap());
                assert_eq!(find_ids(&mut database, &hinted), expected, "seed {seed}: {command} with {index}");
            }
        }
    }
}

#[test]
fn read_a_written_key_whenever_a_write_changes_the_result() {
    let mut changed_count = 0;
    for seed in 0..get_seed_count() {
        let mut generator = Generator::new(seed);
        let (mut database, item, _) = create_random_collection(&mut generator, seed);
        let writes = generator.generate_documents(&format!(
            "{}, <planned_write 6>",
            vec![format!("{{insert: 'items', documents: [{item}]}}"); 6].join(", ")
        ));
        for mut command in generator.generate_documents("<planned_read 25>") {
            command.insert("batchSize", 1000);
            database.keyspace.read_ranges = Some(Vec::new());
            let (result, read_ranges) =
                (find_ids(&mut database, &command), database.keyspace.read_ranges.take().unwrap());
            let Some(result) = result else { continue };
            for write in &writes {
                database.send_command(write);
                let undo_log = std::mem::take(&mut database.keyspace.undo_log);
                if find_ids_by_full_scan(&mut database, &command).is_some_and(|ids| ids != result) {
                    let has_conflict =
                        undo_log.iter().any(|(key, _)| read_ranges.iter().any(|range| range.contains(key)));
                    assert!(has_conflict, "seed {seed}: {write} is a phantom for {command}");
                    changed_count += 1;
                }
                database.keyspace.undo_log = undo_log;
                database.keyspace.roll_back_statement();
            }
        }
    }
    assert!(changed_count > 500, "changed_count={changed_count}");
}

/// A `$skip` of 0 stops conditions and sorts, and a stage that reads `$$ROOT` needs all fields.
#[test]
fn return_what_the_stages_do_without_rewrites() {
    let barrier = "[{$skip: 0}, {$match: {$expr: {$ne: ['$$ROOT', 0]}}}]";
    let barrier = support::parse_json(barrier).as_array().unwrap().clone();
    let mut result_count = 0;
    for seed in 0..get_seed_count() {
        let (mut generator, mut database) = (Generator::new(seed), Database::default());
        for command in generator.generate_documents("<rewritten_setup>") {
            database.send_command(&command);
        }
        for command in generator.generate_documents("<rewritten_aggregation 100>") {
            let mut reference = command.clone();
            let stages = reference.get_array_mut("pipeline").unwrap();
            *stages = stages.iter().flat_map(|stage| barrier.iter().chain([stage])).cloned().collect();
            let [actual, expected] = [&command, &reference].map(|command| database.run_to_completion(command));
            // A rewrite may avoid an error.
            if let Ok(results) = expected.get_array("results") {
                assert_eq!(actual, expected, "seed {seed}: {command}");
                result_count += results.len();
            }
        }
    }
    assert!(result_count > 10_000, "result_count={result_count}");
}

fn create_entries(keys: &str) -> Database {
    let mut database = Database::default();
    let entries = (0..ENTRY_COUNT).map(|id| {
        let mut entry = doc! {
            "_id": id, "habit": id % 5, "client": format!("c{id}"), "day": id / 500, "time": id, "isDeleted": false,
            "tags": ["daily", format!("topic{}", id / 3)], "reminders": [{ "kind": id % 2, "due": id }],
        };
        entry.extend(if id < ENTRY_COUNT - 3 {
            doc! { "status": "done", "synced": id }
        } else {
            doc! { "status": 0 }
        });
        entry
    });
    database.send_command(&doc! { "insert": "entries", "documents": entries.collect::<Vec<_>>() });
    database.run_command("{insert: 'habits', documents: [{_id: 0}, {_id: 1}, {_id: 2}, {_id: 3}, {_id: 4}]}");
    for key in keys.split("; ") {
        database.run_command(&format!("{{createIndexes: 'entries', indexes: [{{key: {{{key}}}}}]}}"));
    }
    database
}

#[track_caller]
fn check_read_count(database: &mut Database, command: &str, result_count: usize, max_read_count: usize) {
    let reply = database.send_command(&parse_document(command));
    let results = reply.get_document("cursor").unwrap_or_else(|_| panic!("{reply}")).get_array("firstBatch").unwrap();
    assert_eq!(results.len(), result_count, "{command}");
    let read_count = database.keyspace.read_count;
    assert!(read_count <= max_read_count, "{command}: read_count={read_count}, max_read_count={max_read_count}");
}

#[test]
fn read_few_rows_for_selective_filters() {
    let mut database = create_entries(
        "isDeleted: 1; status: 1; time: 1; client: 1; synced: 1; tags: 1; day: 1, _id: 1; habit: 1, day: -1, time: -1; \
         'reminders.kind': 1, 'reminders.due': 1",
    );
    for (options, result_count, max_read_count) in [
        ("filter: {isDeleted: false, time: {$gt: 2997}}", 2, 25),
        ("filter: {isDeleted: false, status: 'done', client: 'c7'}", 1, 40),
        ("filter: {isDeleted: false, _id: {$gte: 10, $lt: 13}}", 3, 25),
        ("filter: {isDeleted: false, client: {$in: ['c1', 'c2']}}", 2, 25),
        ("filter: {status: 'done'}, sort: {time: -1}, limit: 1", 1, 40),
        ("filter: {time: {$gt: 2997}}, sort: {client: 1}, limit: 50", 2, 45),
        ("filter: {$or: [{time: {$gt: 2997}}, {synced: {$lt: 1}}]}, sort: {client: 1}, limit: 50", 3, 50),
        ("filter: {$or: [{isDeleted: false, time: {$gt: 2997}}, {client: 'c1'}]}", 3, 30),
        ("filter: {tags: {$all: ['daily', 'topic7']}}", 3, 30),
        ("filter: {$or: [{day: {$lt: 3}}, {day: 3, _id: {$lt: 1600}}]}, sort: {day: -1, _id: -1}, limit: 3", 3, 7),
        (
            "filter: {habit: 1, $or: [{day: {$lt: 3}}, {day: 3, time: {$lt: 1600}}]}, sort: {day: -1, time: -1}, limit: 3",
            3,
            7,
        ),
        ("filter: {status: {$ne: 'done'}}", 3, 10),
        ("filter: {status: {$nin: ['done', 'late']}}", 3, 10),
        ("filter: {$nor: [{status: 'done'}, {habit: 9}]}", 3, 35),
        ("filter: {time: {$not: {$gt: 2}}}", 3, 10),
        ("filter: {synced: {$exists: false}}", 3, 10),
        ("filter: {status: {$type: 'number'}}", 3, 10),
        ("filter: {reminders: {$elemMatch: {kind: 1, due: {$gte: 1000, $lt: 1004}}}}", 2, 5),
        ("filter: {tags: {$elemMatch: {$gte: 'topic998', $lte: 'topic999'}}}", 6, 13),
        ("filter: {$expr: {$gte: ['$time', 2998]}}", 2, 7),
        (
            "filter: {$expr: {$and: [{$lte: ['$$low', '$time']}, {$lt: ['$time', {$add: ['$$low', 2]}]}]}}, let: {low: 5}",
            2,
            5,
        ),
        ("filter: {$expr: {$in: ['$client', ['c1', 'c2']]}}", 2, 5),
    ] {
        check_read_count(&mut database, &format!("{{find: 'entries', {options}}}"), result_count, max_read_count);
    }
}

#[test]
fn scan_the_collection_if_a_negation_selects_most_of_it() {
    let mut database = create_entries("status: 1; deleted: 1");
    for filter in ["status: {$ne: 0}", "deleted: {$exists: false}", "deleted: null", "status: {$type: 'string'}"] {
        let command = format!("{{find: 'entries', filter: {{{filter}, day: -1}}}}");
        check_read_count(&mut database, &command, 0, ENTRY_COUNT as usize + 500);
    }
}

#[test]
fn read_few_rows_for_pipelines() {
    let mut database = create_entries("client: 1; time: 1; habit: 1, time: -1");
    let join = "{$lookup: {from: 'habits', localField: 'habit', foreignField: '_id', as: 'parent'}}";
    let running_total =
        "{$setWindowFields: {sortBy: {time: 1}, output: {total: {$sum: '$day', window: {documents: [-3, 1]}}}}}";
    for (stages, result_count, max_read_count) in [
        (format!("{join}, {{$unwind: '$parent'}}, {{$match: {{_id: 30}}}}"), 1, 3),
        (format!("{join}, {{$sort: {{time: -1}}}}, {{$limit: 2}}"), 2, 7),
        (format!("{running_total}, {{$limit: 4}}"), 4, 11),
        ("{$set: {id: {$toString: '$_id'}}}, {$match: {client: 'c12', id: '12'}}".into(), 1, 3),
        ("{$project: {owner: '$client'}}, {$match: {owner: 'c12'}}".into(), 1, 3),
        ("{$unwind: '$tags'}, {$match: {client: 'c12'}}".into(), 2, 3),
        ("{$group: {_id: '$client', count: {$sum: 1}}}, {$match: {_id: 'c12'}}".into(), 1, 3),
        ("{$group: {_id: {owner: '$client', day: '$day'}}}, {$match: {'_id.owner': 'c12'}}".into(), 1, 3),
        ("{$unionWith: 'entries'}, {$match: {client: 'c12'}}".into(), 2, 5),
        ("{$sort: {habit: 1, time: -1}}, {$group: {_id: '$habit', time: {$first: '$time'}}}".into(), 5, 55),
        ("{$sort: {habit: 1, time: -1}}, {$group: {_id: '$habit', entry: {$last: '$$ROOT'}}}".into(), 5, 55),
        ("{$group: {_id: '$habit'}}".into(), 5, 55),
    ] {
        check_read_count(
            &mut database,
            &format!("{{aggregate: 'entries', pipeline: [{stages}]}}"),
            result_count,
            max_read_count,
        );
    }
    let scan_count = ENTRY_COUNT as usize + 10;
    for (options, max_read_count) in [
        ("localField: '_id', foreignField: 'habit', pipeline: [{$sort: {time: -1}}, {$limit: 1}]", 16),
        ("let: {start: '$_id'}, pipeline: [{$match: {$expr: {$lte: ['$time', '$$start']}}}]", 51),
        ("pipeline: [{$group: {_id: null, last: {$max: '$time'}}}]", scan_count),
        (
            "let: {day: '$_id'}, pipeline: [{$sortByCount: '$day'}, {$match: {$expr: {$eq: ['$_id', '$$day']}}}]",
            scan_count,
        ),
    ] {
        let command =
            format!("{{aggregate: 'habits', pipeline: [{{$lookup: {{from: 'entries', as: 'entries', {options}}}}}]}}");
        check_read_count(&mut database, &command, 5, max_read_count);
    }
}

#[test]
fn hold_only_the_fields_that_later_stages_read() {
    let mut database = Database::default();
    let samples: Vec<_> = (0..2000).map(|index| doc! { "rate": index % 80, "second": index }).collect();
    let workouts: Vec<_> =
        (0..40).map(|id| doc! { "_id": id, "data": { "pulse": &samples, "route": &samples } }).collect();
    database.send_command(&doc! { "insert": "workouts", "documents": workouts });
    database.context.limits.max_memory_bytes = 2 << 20;
    let window = "{$setWindowFields: {sortBy: {'data.pulse.rate': 1}, output: {rank: {$rank: {}}}}}";
    for (stage, field, expected) in [("{$sort: {'data.pulse.rate': 1}}", "data.pulse.rate", 79), (window, "rank", 1976)]
    {
        let stages = format!(
            "{{$limit: 1}}, {{$unwind: '$data.pulse'}}, {stage}, {{$group: {{_id: 1, last: {{$last: '${field}'}}}}}}"
        );
        database.check_results(
            &format!("{{aggregate: 'workouts', pipeline: [{stages}]}}"),
            &format!("[{{_id: 1, last: {expected}}}]"),
        );
    }
    database.check_error("{find: 'workouts', sort: {absent: 1}}", 146, "max_memory_bytes");
    let reply = database.run_command("{find: 'workouts', sort: {absent: 1}, projection: {_id: 1}}");
    assert_eq!(reply.get_array("results").unwrap().len(), 40);
}

/// Reading the array from its start for each element would take 10^11 steps.
#[test]
fn access_the_elements_of_a_long_array_in_a_loop() {
    let mut database = Database::default();
    database.send_command(&doc! { "insert": "series", "documents": [{ "values": Vec::from_iter(0..200_000) }] });
    let body = "{$add: [{$arrayElemAt: ['$values', '$$this']}, {$sum: {$slice: ['$$copy', '$$this', 2]}}, {$last: '$values'}, {$size: '$$copy'}]}";
    let total = format!(
        "{{$let: {{vars: {{copy: {{$reverseArray: '$values'}}}}, in: {{$sum: {{$map: {{input: '$values', in: {body}}}}}}}}}}}"
    );
    let expected = 3 * (199_999 * 100_000i64) - 199_999 + 200_000 * 399_999;
    let command = format!("{{aggregate: 'series', pipeline: [{{$replaceWith: {{total: {total}}}}}]}}");
    database.check_results(&command, &format!("[{{total: {expected}}}]"));
    assert!(database.keyspace.work_us < 1_000_000, "work_us={}", database.keyspace.work_us);
}

#[test]
fn distinguish_the_arrays_of_successive_iterations() {
    let mut database = Database::default();
    database.run_command("{insert: 'series', documents: [{}]}");
    // Each row has another element size, and its buffer can have the address of the previous one.
    let row = "{$map: {input: {$range: [0, 100]}, as: 'index', in: {$cond: [{$lt: ['$$index', '$$this']}, 'padding', '$$index']}}}";
    let read = "{$first: {$map: {input: [70], as: 'index', in: {$arrayElemAt: ['$$row', '$$index']}}}}";
    let values = format!("{{$map: {{input: [1, 2, 3], in: {{$let: {{vars: {{row: {row}}}, in: {read}}}}}}}}}");
    let command = format!("{{aggregate: 'series', pipeline: [{{$replaceWith: {{values: {values}}}}}]}}");
    database.check_results(&command, "[{values: [70, 70, 70]}]");
}
