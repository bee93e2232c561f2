//! Checks that an index entry replaces its document only where the results stay the same, byte for byte.

mod support;

use bson::spec::BinarySubtype;
use bson::{Binary, Bson, DateTime, Decimal128, Document, Timestamp, bson, doc};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use support::{Database, Server};

const PATHS: [&str; 8] = ["a", "b", "c", "o.x", "o.y", "o.p.z", "o", "_id"];
const DOCUMENT_COUNT: i32 = 40;

/// Many of the values have equal keys.
fn generate_value(random: &mut StdRng) -> Bson {
    let (small, large) = (random.random_range(-2..3), random.random::<i64>() >> random.random_range(0..64));
    let text = ["", "a", "A", "\0", "\u{1}\u{2}é"].choose(random).unwrap().to_string();
    match random.random_range(0..20) {
        0..3 => small.into(),
        3 => i64::from(small).into(),
        4 => f64::from(small).into(),
        5 => format!("{small}.{}", random.random_range(0..2)).parse::<Decimal128>().unwrap().into(),
        6 => (*[large, i64::MIN, i64::MAX].choose(random).unwrap()).into(),
        7 => (large as f64 / 4.0).into(),
        8 => (*[-0.0, f64::NAN, f64::INFINITY, -1e300, -0.25, 5e-324].choose(random).unwrap()).into(),
        9..12 => text.into(),
        12 => Bson::Symbol(text),
        13 => DateTime::from_millis(large).into(),
        14 => Binary { subtype: BinarySubtype::UserDefined(0x80), bytes: text.into_bytes() }.into(),
        15 => bson::oid::ObjectId::from_bytes(random.random()).into(),
        16 => Timestamp { time: random.random(), increment: 1 }.into(),
        17 => [bson!([small, text]), bson!([]), bson!({ "x": small }), Bson::MinKey].choose(random).unwrap().clone(),
        _ => [Bson::Null, true.into(), false.into()].choose(random).unwrap().clone(),
    }
}

fn generate_fields(random: &mut StdRng, names: &[&str]) -> Document {
    let mut names = names.to_vec();
    names.shuffle(random);
    names.truncate(names.len() - usize::from(random.random_ratio(1, 4)));
    let generate_field = |name: &str| match name {
        "o" if random.random_ratio(7, 8) => (name.to_owned(), generate_fields(random, &["x", "y", "p"]).into()),
        "p" => (name.to_owned(), generate_fields(random, &["z"]).into()),
        _ => (name.to_owned(), generate_value(random)),
    };
    names.into_iter().map(generate_field).collect()
}

fn generate_write(random: &mut StdRng, database: &mut Database) -> Document {
    let id = random.random_range(0..DOCUMENT_COUNT);
    let reply = database.run_command(&format!("{{find: 'items', filter: {{_id: {id}}}}}"));
    let stored = reply.get_array("results").unwrap().first().and_then(Bson::as_document).cloned().unwrap_or_default();
    let path = *PATHS[..6].choose(random).unwrap();
    let update = match random.random_range(0..6) {
        0 => stored.into_iter().collect::<Vec<_>>().into_iter().rev().collect(),
        1 => stored.into_iter().chain([("_id".to_owned(), i64::from(id).into())]).collect(),
        2 => doc! { "$mul": { path: 1.0 } },
        3 => doc! { "$unset": { path: 1 } },
        _ => doc! { "$set": { path: generate_value(random) } },
    };
    doc! { "update": "items", "updates": [{ "q": { "_id": id }, "u": update }] }
}

/// Reads only `paths`, in a total order.
fn generate_read(random: &mut StdRng, paths: &[&str]) -> Document {
    let mut choose_path = || *paths.choose(random).unwrap();
    let (first, second, filtered) = (choose_path(), choose_path(), choose_path());
    let comparison = *["$gte", "$lt", "$ne"].choose(random).unwrap();
    let filters = [doc! {}, doc! { filtered: { comparison: 0 } }, doc! { filtered: { "$type": ["long", "null"] } }];
    let (filter, sort) = (filters.choose(random).unwrap(), doc! { "_id": 1 });
    let mut projection = doc! { "_id": random.random_range(0..2), first: 1 };
    if !hearthdb_document::path::are_overlapping(first.as_bytes(), second.as_bytes()) {
        projection.insert(second, 1);
    }
    if random.random_ratio(3, 4) {
        return doc! { "find": "items", "filter": filter, "projection": projection, "sort": sort };
    }
    let group = doc! { "$group": { "_id": 1, "values": { "$push": { "first": format!("${first}"), "second": format!("${second}") } } } };
    doc! { "aggregate": "items", "pipeline": [{ "$match": filter }, { "$sort": sort }, group] }
}

fn run_with_hint(database: &mut Database, command: &Document, hint: impl Into<Bson>) -> Document {
    database.run_to_completion(&command.clone().into_iter().chain([("hint".to_owned(), hint.into())]).collect())
}

#[test]
fn return_the_stored_types_and_field_order_and_conflict_with_their_changes() {
    let (mut covered_count, mut changed_count) = (0, 0);
    for seed in 0..std::env::var("SEED_COUNT").map_or(60, |count| count.parse().unwrap()) {
        let (random, mut database) = (&mut StdRng::seed_from_u64(seed), Database::default());
        database.keyspace.has_full_batches = true;
        let mut paths: Vec<_> = PATHS.choose_multiple(random, 1 + seed as usize % 3).copied().collect();
        let key =
            Document::from_iter(paths.iter().map(|path| (path.to_string(), bson!(*[1, -1].choose(random).unwrap()))));
        let mut index = doc! { "key": key, "name": "covering" };
        if seed % 5 == 0 {
            index.insert("collation", doc! { "locale": "en", "strength": 1 });
        }
        let items = (0..DOCUMENT_COUNT)
            .map(|id| doc! { "_id": id }.into_iter().chain(generate_fields(random, &["a", "b", "c", "o"])));
        let items: Vec<_> = items.map(Document::from_iter).collect();
        let mut setup = [
            doc! { "createIndexes": "items", "indexes": [&index] },
            doc! { "insert": "items", "documents": items, "ordered": false },
        ];
        setup.shuffle(random);
        let replies = setup.map(|command| database.send_command(&command));
        // The index is that of `_id`, or the documents have parallel arrays.
        if paths == ["_id"] || replies.iter().any(|reply| reply.contains_key("code")) {
            continue;
        }
        paths.push("_id");
        for _ in 0..100 {
            let (read, write) = (generate_read(random, &paths), generate_write(random, &mut database));
            let expected = run_with_hint(&mut database, &read, "_id_");
            database.keyspace.read_ranges = Some(Vec::new());
            let actual = run_with_hint(&mut database, &read, "covering");
            let read_ranges = database.keyspace.read_ranges.take().unwrap();
            assert_eq!(
                actual.to_vec().unwrap(),
                expected.to_vec().unwrap(),
                "seed {seed}: {read} with {index}: {actual}"
            );
            covered_count += usize::from(read_ranges.len() < expected.get_array("results").unwrap().len());
            database.send_command(&write);
            let has_conflict = database.keyspace.has_written_to(&read_ranges);
            if run_with_hint(&mut database, &read, "_id_").to_vec().unwrap() != expected.to_vec().unwrap() {
                assert!(has_conflict, "seed {seed}: {write} is a phantom for {read} with {index}");
                changed_count += 1;
            }
        }
    }
    assert!(covered_count > 1500 && changed_count > 300, "covered_count={covered_count} changed_count={changed_count}");
}

fn create_entries() -> Database {
    let mut database = Database::default();
    let entries =
        (0..100).map(|id| doc! { "_id": id, "mood": id % 10, "city": { "name": format!("c{id}") }, "text": "" });
    database.send_command(&doc! { "insert": "entries", "documents": entries.collect::<Vec<_>>() });
    database.run_command("{createIndexes: 'entries', indexes: [{key: {mood: 1}}, {key: {mood: 1, 'city.name': -1}}]}");
    database
}

fn count_examined_documents(database: &mut Database, command: &str) -> i32 {
    let reply = database.run_command(&format!("{{explain: {{{command}}}}}"));
    reply.get_document("executionStats").unwrap().get_i32("totalDocsExamined").unwrap()
}

#[test]
fn fetch_no_document_whose_fields_the_index_has() {
    let mut database = create_entries();
    for (command, expected_count) in [
        ("find: 'entries', filter: {mood: 3}, projection: {_id: 1}", 0),
        ("find: 'entries', filter: {mood: 3}, projection: {'city.name': 1}", 0),
        (
            "find: 'entries', filter: {mood: {$gt: 7}, 'city.name': {$regex: '9$'}}, projection: {'city.name': 1}, sort: {_id: -1}",
            0,
        ),
        (
            "aggregate: 'entries', pipeline: [{$match: {mood: {$lt: 5}}}, {$group: {_id: '$mood', last: {$max: '$city.name'}}}]",
            0,
        ),
        ("find: 'entries', filter: {mood: 3}, projection: {city: 1}", 10),
        ("find: 'entries', filter: {mood: 3}, projection: {text: 0}", 10),
        ("find: 'entries', filter: {mood: 3, text: ''}, projection: {_id: 1}", 10),
    ] {
        assert_eq!(count_examined_documents(&mut database, command), expected_count, "{command}");
    }
    database.run_command("{distinct: 'entries', key: 'city.name', query: {mood: 3}}");
    assert!(database.keyspace.read_count <= 11, "read_count={}", database.keyspace.read_count);
}

#[test]
fn fetch_the_documents_of_entries_from_earlier_format_versions() {
    let mut database = create_entries();
    database.keyspace.remove_entry_headers();
    let command = "find: 'entries', filter: {mood: 3, _id: {$lt: 20}}, projection: {mood: 1}, hint: 'mood_1'";
    assert_eq!(count_examined_documents(&mut database, command), 10);
    database.run_command("{update: 'entries', updates: [{q: {_id: 3}, u: {$set: {mood: {$numberDouble: '3'}}}}]}");
    database.check_results(&format!("{{{command}}}"), "[{_id: 3, mood: {$numberDouble: '3'}}, {_id: 13, mood: 3}]");
    assert_eq!(count_examined_documents(&mut database, command), 9);
}
