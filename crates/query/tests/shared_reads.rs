//! Checks the shortcuts of large queries: the shared outputs of `$unwind`, read-ahead, and counts from index entries.

mod support;

use bson::{Bson, Document, doc};
use support::{Database, Server, parse_document};

const ROW_COUNT: i32 = 3000;

fn aggregate_documents(database: &mut Database, collection_name: &str, stages: &str) -> Vec<Bson> {
    let reply = database.run_command(&format!("{{aggregate: '{collection_name}', pipeline: [{stages}]}}"));
    reply.get_array("results").unwrap().clone()
}

/// The elements differ in type and size, and one is larger than the rest of the document.
fn create_elements() -> Vec<Bson> {
    let create_element = |index: i32| match index % 5 {
        _ if index == 17 => "x".repeat(20_000).into(),
        0 => Bson::Null,
        1 => (index % 7).into(),
        2 => "y".repeat(index as usize).into(),
        3 => vec![index; 200].into(),
        _ => doc! { "rank": index % 3 }.into(),
    };
    (0..40).map(create_element).collect()
}

#[test]
fn unwind_large_documents_like_documents_that_are_stored_unwound() {
    // The lengths decide whether the head or the tail of the shared buffer moves.
    for (head_length, tail_length, has_index_field) in [(400, 100, false), (100, 400, true), (0, 400, false)] {
        let create_document = |id: i32, value: Bson, index: Option<i64>| {
            let mut document = doc! { "group": id, "head": Vec::from_iter(id..id + head_length) };
            document.extend(has_index_field.then(|| ("index".to_owned(), Bson::from("old"))));
            document.insert("data", doc! { "before": 1, "values": value, "after": 2 });
            document
                .insert("tail", Vec::from_iter((0..tail_length).map(|number| "z".repeat((number + id) as usize % 3))));
            document.extend(index.map(|index| ("index".to_owned(), Bson::from(index))));
            document
        };
        let whole = (0..3).map(|id| create_document(id, create_elements().into(), None));
        let unwound = (0..3).flat_map(|id| {
            create_elements().into_iter().zip(0..).map(move |(value, index)| create_document(id, value, Some(index)))
        });
        let mut database = Database::default();
        let add_id = |(document, id): (Document, i32)| doc! { "_id": id, "body": document };
        database.send_command(&doc! { "insert": "whole", "documents": Vec::from_iter(whole.zip(0..).map(add_id)) });
        database.send_command(&doc! { "insert": "unwound", "documents": Vec::from_iter(unwound.zip(0..).map(add_id)) });
        let elements = "{head: {$arrayElemAt: ['$head', {$add: ['$index', 20]}]}, tail: {$slice: ['$tail', 50, 2]}, \
            own: {$cond: [{$isArray: '$data.values'}, {$arrayElemAt: ['$data.values', 150]}, 0]}}";
        for stages in [
            "{$skip: 0}".to_owned(),
            "{$sort: {'data.values': -1}}".to_owned(),
            "{$sort: {'data.values.rank': -1}}, {$skip: 2}, {$limit: 9}".to_owned(),
            "{$match: {index: {$mod: [2, 0]}}}, {$sort: {index: -1}}, {$limit: 4}, {$project: {tail: 1, index: 1}}"
                .to_owned(),
            "{$facet: {first: [{$limit: 3}], last: [{$skip: 118}]}}".to_owned(),
            format!("{{$project: {elements}}}"),
            format!(
                "{{$set: {{read: {elements}}}}}, {{$group: {{_id: '$group', all: {{$push: {{read: '$read', data: '$data'}}}}}}}}"
            ),
        ] {
            let unwind = "{$unwind: {path: '$data.values', includeArrayIndex: 'index'}}";
            let actual =
                aggregate_documents(&mut database, "whole", &format!("{{$replaceWith: '$body'}}, {unwind}, {stages}"));
            let expected =
                aggregate_documents(&mut database, "unwound", &format!("{{$replaceWith: '$body'}}, {stages}"));
            // Unlike the documents, their text shows the order of the fields.
            assert!(
                !expected.is_empty() && Bson::from(actual).to_string() == Bson::from(expected).to_string(),
                "{stages}"
            );
        }
    }
}

/// Copying the second array for each element would move 200 GB.
#[test]
fn unwind_an_array_beside_a_second_long_one() {
    let mut database = Database::default();
    let values = Vec::from_iter(0..100_000);
    database
        .send_command(&doc! { "insert": "series", "documents": [{ "times": &values, "values": vec![1i64; 150_000] }] });
    let unwind = "{$unwind: {path: '$times', includeArrayIndex: 'index'}}";
    let sum = "{$set: {value: {$arrayElemAt: ['$values', '$index']}}}, {$group: {_id: 0, sum: {$sum: '$value'}}}";
    let results = aggregate_documents(&mut database, "series", &format!("{unwind}, {sum}"));
    assert_eq!(results, [doc! { "_id": 0, "sum": 100_000i64 }.into()]);
    let results =
        aggregate_documents(&mut database, "series", &format!("{unwind}, {{$sort: {{times: -1}}}}, {{$limit: 1}}"));
    assert_eq!(results[0].as_document().unwrap().get_i32("times").unwrap(), 99_999);
}

/// A stage that reads `$$ROOT` needs all fields, so none is detached before it.
#[test]
fn return_the_same_results_with_detached_fields() {
    let mut database = Database::default();
    let create_document = |id: i32| {
        let (length, points) =
            ([0, 3, 40, 300][id as usize % 4], vec![doc! { "x": id % 3, "y": [1, 2] }; id as usize % 5]);
        let values = Vec::from_iter(id..id + length);
        doc! { "_id": id, ".": 1, "values": values, "points": points, "note": { "text": "n".repeat(id as usize * 20) } }
    };
    database.send_command(&doc! { "insert": "series", "documents": Vec::from_iter((0..12).map(create_document)) });
    let element = "{$arrayElemAt: ['$values', {$add: ['$index', 17]}]}";
    let stages = [
        format!("{{$set: {{read: {element}}}}}"),
        format!("{{$match: {{$expr: {{$ne: [{element}, 20]}}}}}}"),
        "{$match: {'points.x': {$ne: 1}}}".to_owned(),
        "{$set: {values: {$slice: ['$values', 1, 100]}}}".to_owned(),
        "{$set: {'note.index': '$index'}}".to_owned(),
        "{$unset: 'points.x'}".to_owned(),
        "{$unwind: '$points.y'}".to_owned(),
        "{$lookup: {from: 'series', localField: 'index', foreignField: '_id', as: 'read'}}".to_owned(),
        "{$lookup: {from: 'series', localField: 'values', foreignField: '_id', as: 'read'}}".to_owned(),
        "{$sort: {index: -1}}".to_owned(),
        "{$sort: {values: -1}}".to_owned(),
        "{$skip: 1}, {$limit: 9}".to_owned(),
    ];
    let outputs = [
        format!("{{$group: {{_id: 0, all: {{$push: {{element: {element}, read: '$read', note: '$note'}}}}}}}}"),
        format!("{{$project: {{points: 1, read: 1, 'note.text': 1, values: {element}}}}}"),
        "{$project: {index: 1, values: 1, text: '$note.text'}}".to_owned(),
    ];
    for (number, output) in (0..stages.len().pow(3)).zip(outputs.iter().chain(&outputs[..2]).cycle()) {
        let chosen = [0, 1, 2].map(|digit| &stages[number / stages.len().pow(digit) % stages.len()][..]).join(", ");
        let [actual, expected] = ["", "{$match: {$expr: {$ne: ['$$ROOT', 0]}}},"].map(|barrier| {
            let unwind = "{$unwind: {path: '$points', includeArrayIndex: 'index'}}";
            let stages = format!("{unwind}, {chosen}, {{$skip: 0}}, {barrier} {output}");
            doc! { "results": aggregate_documents(&mut database, "series", &stages) }.to_vec().unwrap()
        });
        assert!(actual == expected, "{chosen}, {output}");
    }
}

/// Copying the second array for each element would move 100 GB, and a sort would exceed the memory limit.
#[test]
fn read_a_second_long_array_after_stages_that_copy_their_input() {
    let mut database = Database::default();
    let series = doc! { "times": vec![vec![1]; 50_000], "values": vec![1i64; 150_000] };
    database.send_command(&doc! { "insert": "series", "documents": [series] });
    let stages = "{$unwind: {path: '$times', includeArrayIndex: 'index'}}, {$unwind: '$times'}, {$sort: {index: -1}}, \
        {$lookup: {from: 'others', localField: 'times', foreignField: '_id', as: 'others'}}, \
        {$set: {first: {$arrayElemAt: ['$values', '$index']}}}, \
        {$group: {_id: 0, sum: {$sum: {$add: ['$first', {$last: '$values'}]}}}}";
    assert_eq!(aggregate_documents(&mut database, "series", stages), [doc! { "_id": 0, "sum": 100_000i64 }.into()]);
}

/// `time` ascends with the `_id`, of which every tenth is absent, and `hash` does not.
fn create_entries() -> Database {
    let mut database = Database::default();
    let entries = (0..ROW_COUNT).filter(|id| id % 10 != 0).map(|id| {
        let habit = if id % 4 == 0 { Bson::Double(f64::from(id % 3)) } else { Bson::Int32(id % 3) };
        doc! { "_id": id, "time": id, "hash": id * 1237 % ROW_COUNT, "habit": habit, "minutes": id % 7 }
    });
    database.send_command(&doc! { "insert": "entries", "documents": Vec::from_iter(entries) });
    database
        .run_command("{createIndexes: 'entries', indexes: [{key: {time: 1}}, {key: {hash: 1}}, {key: {habit: 1}}]}");
    database
}

/// Returns the first batch, and the number of calls that have read the keyspace.
fn count_read_calls(database: &mut Database, command: &str) -> (Vec<Bson>, usize) {
    (database.keyspace.read_ranges, database.keyspace.has_full_batches) = (Some(Vec::new()), true);
    let reply = database.send_command(&parse_document(command));
    let batch = reply.get_document("cursor").unwrap().get_array("firstBatch").unwrap().clone();
    (batch, database.keyspace.read_ranges.take().unwrap().len())
}

#[test]
fn read_ahead_only_in_key_order_and_outside_a_transaction() {
    let mut database = create_entries();
    let listed_ids = format!("filter: {{_id: {{$in: {:?}}}}}", Vec::from_iter(-5..ROW_COUNT + 5));
    for (options, is_in_key_order) in [
        ("sort: {time: 1}", true),
        ("sort: {time: -1}", true),
        ("filter: {habit: 1}", true),
        (&listed_ids, true),
        ("sort: {hash: 1}", false),
    ] {
        let command = format!("{{find: 'entries', {options}, batchSize: {ROW_COUNT}}}");
        database.context.in_transaction = true;
        let (expected, call_count) = count_read_calls(&mut database, &command);
        let read_count = database.keyspace.read_count;
        assert!(call_count >= expected.len() && expected.len() >= 900, "{options}: call_count={call_count}");
        database.context.in_transaction = false;
        let (actual, call_count) = count_read_calls(&mut database, &command);
        assert_eq!(actual, expected, "{options}");
        assert!(
            if is_in_key_order { call_count < 100 } else { database.keyspace.read_count == read_count },
            "{options}"
        );
    }
}

#[test]
fn count_the_documents_of_each_indexed_value() {
    let mut database = create_entries();
    for (filter, max_call_count) in [("habit: {$gte: 1}", 30), ("habit: {$gte: 1}, minutes: 3", usize::MAX)] {
        let create_command = |count: &str| {
            let stages = format!("{{$match: {{{filter}}}}}, {{$group: {{_id: '$habit', count: {{$sum: {count}}}}}}}");
            format!("{{aggregate: 'entries', hint: 'habit_1', pipeline: [{stages}]}}")
        };
        database.context.in_transaction = true;
        let (expected, _) = count_read_calls(&mut database, &create_command("{$cond: ['$_id', 1, 1]}"));
        let (actual, call_count) = count_read_calls(&mut database, &create_command("1"));
        assert!(actual == expected && actual.len() == 2, "{filter}: {actual:?}, expected={expected:?}");
        assert!(call_count <= max_call_count, "{filter}: call_count={call_count}");
    }
}
