//! Times statements on an in-memory keyspace, and prints the work that each charges beside its real time.
//!
//! `cargo run --release -p hearthdb-query --example time_statements [NAME_FILTER]`

#![expect(clippy::disallowed_methods, reason = "it measures real time")]

#[path = "../tests/support/mod.rs"]
mod support;

use std::hint::black_box;
use std::time::{Duration, Instant};

use bson::{Document, doc};
use support::{Database, Server};

/// The server's allocator.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const ROUND_COUNT: usize = 5;
const ROUND_DURATION: Duration = Duration::from_millis(30);

fn build_checkin(id: i64) -> Document {
    let created_at = bson::DateTime::from_millis(id * 7_200_000);
    doc! { "_id": id, "habit_id": id % 12, "day": id / 12, "created_at": created_at, "mood": id * 7 % 101, "note": format!("note {id:060}") }
}

fn build_entry(id: i64) -> Document {
    doc! { "_id": id, "created_at": id * 1000, "title": "A title", "revision": 1, "tags": ["a", "b"], "text": "word ".repeat(400) }
}

fn build_insert(collection_name: &str, documents: impl IntoIterator<Item = Document>) -> Document {
    doc! { "insert": collection_name, "documents": documents.into_iter().collect::<Vec<_>>(), "ordered": true }
}

fn build_update(collection_name: &str, filter: Document, update: Document) -> Document {
    let is_multi = !filter.contains_key("_id");
    doc! { "update": collection_name, "updates": [{ "q": filter, "u": update, "multi": is_multi, "upsert": true }], "ordered": true }
}

fn load_database() -> Database {
    let mut database = Database::default();
    let build_habit = |id: i64| doc! { "_id": id, "habit_id": id, "name": "Swim", "streak": 0i64, "last_day": 0i64, "details": "a".repeat(200) };
    let properties = doc! { "title": { "bsonType": "string", "maxLength": 100 }, "revision": { "minimum": 1 }, "tags": { "items": { "bsonType": "string" } } };
    for command in [
        doc! { "createIndexes": "checkins", "indexes": [{ "key": { "habit_id": 1, "day": 1 }, "unique": true }] },
        doc! { "createIndexes": "entries", "indexes": [{ "key": { "created_at": -1 } }] },
        doc! { "createIndexes": "indexed_arrays", "indexes": [{ "key": { "values": 1 } }] },
        doc! { "create": "validated", "validator": { "$jsonSchema": { "required": ["title", "text"], "properties": properties } } },
        build_insert("habits", (0..12).map(build_habit)),
        build_insert("checkins", (0..6000).map(build_checkin)),
        build_insert("entries", (0..1500).map(build_entry)),
        build_insert("arrays", [doc! { "_id": 1, "values": (0..10_000).collect::<Vec<_>>() }]),
        build_insert("indexed_arrays", [doc! { "_id": 1, "values": (0..1000).collect::<Vec<_>>() }]),
        build_insert("large", [doc! { "_id": 1, "count": 0, "text": "a".repeat(1 << 20) }]),
    ] {
        database.send_command(&command);
    }
    database
}

#[rustfmt::skip]
fn build_cases() -> Vec<(&'static str, Document)> {
    let aggregate = |stages: &[Document]| doc! { "aggregate": "checkins", "pipeline": stages, "cursor": {} };
    let count = |filter: Document| doc! { "count": "checkins", "query": filter };
    let week = doc! { "$dateTrunc": { "date": "$created_at", "unit": "week", "timezone": "Europe/Berlin" } };
    let join = |field: &str| {
        let lookup = doc! { "from": "habits", "localField": "habit_id", "foreignField": field, "as": "habit" };
        aggregate(&[doc! { "$lookup": lookup }, doc! { "$count": "n" }])
    };
    let (by_time, without_text) = (doc! { "created_at": -1 }, doc! { "text": 0 });
    let (first, push) = (doc! { "_id": 1 }, doc! { "$push": { "values": -1 } });
    let branches: Vec<_> = (0..500).map(|day| doc! { "habit_id": 1, "day": day }).collect();
    let moving_average = doc! { "$avg": "$mood", "window": { "documents": [-999, 0] } };
    let window = doc! { "sortBy": { "_id": 1 }, "output": { "average": moving_average } };
    vec![
        ("find by _id", doc! { "find": "habits", "filter": { "_id": 7i64 }, "limit": 1, "singleBatch": true }),
        ("find newest", doc! { "find": "checkins", "filter": { "habit_id": 7 }, "sort": { "day": -1 }, "limit": 1 }),
        ("find all 12", doc! { "find": "habits", "filter": {} }),
        ("find 10 projected", doc! { "find": "entries", "sort": by_time, "limit": 10, "projection": without_text }),
        ("insert 150 B", build_insert("checkins", [build_checkin(7000)])),
        ("insert 2 KB", build_insert("entries", [build_entry(7000)])),
        ("insert validated", build_insert("validated", [build_entry(7000)])),
        ("$set by _id", build_update("habits", first.clone(), doc! { "$set": { "streak": 5i64, "last_day": 9i64 } })),
        ("upsert", build_update("habits", doc! { "_id": 99 }, doc! { "$inc": { "streak": 1 } })),
        ("delete by _id", doc! { "delete": "checkins", "deletes": [{ "q": { "_id": 9 }, "limit": 1 }] }),
        ("bulk insert 1,000", build_insert("checkins", (7000..8000).map(build_checkin))),
        ("bulk update 500", build_update("checkins", doc! { "habit_id": 3 }, doc! { "$inc": { "mood": 1 } })),
        ("count 500 by index", count(doc! { "habit_id": 3 })),
        ("scan 6,000", count(doc! { "mood": { "$gt": 99 } })),
        ("regex 6,000", count(doc! { "note": { "$regex": "12+3$", "$options": "i" } })),
        ("top 10 of 6,000", doc! { "find": "checkins", "sort": { "mood": -1 }, "limit": 10 }),
        ("sort 6,000", doc! { "find": "checkins", "sort": { "mood": -1 } }),
        ("group 6,000", aggregate(&[doc! { "$group": { "_id": "$habit_id", "mood": { "$avg": "$mood" } } }])),
        ("6,000 groups", aggregate(&[doc! { "$group": { "_id": "$note" } }, doc! { "$count": "n" }])),
        ("group 6,000 by week", aggregate(&[doc! { "$group": { "_id": week, "n": { "$sum": 1 } } }])),
        ("$lookup 6,000 by _id", join("_id")),
        ("$lookup 6,000 unindexed", join("habit_id")),
        ("$or of 500", count(doc! { "$or": branches })),
        ("window of 1,000 on 6,000", aggregate(&[doc! { "$setWindowFields": window }, doc! { "$count": "n" }])),
        ("$push to 10,000", build_update("arrays", first.clone(), push.clone())),
        ("$push to 1,000 indexed", build_update("indexed_arrays", first.clone(), push)),
        ("$[] on 10,000", build_update("arrays", first.clone(), doc! { "$inc": { "values.$[]": 1 } })),
        ("$inc in 1 MiB", build_update("large", first, doc! { "$inc": { "count": 1 } })),
    ]
}

/// Returns the mean time of one execution in microseconds, without that of undoing its writes.
fn time_round(database: &mut Database, command: &[u8]) -> f64 {
    let Database { keyspace, cache, context, .. } = database;
    let (mut total, mut execution_count) = (Duration::ZERO, 0.0);
    while total < ROUND_DURATION {
        keyspace.begin_statement();
        let start = Instant::now();
        assert!(!hearthdb_query::execute_statement(keyspace, cache, context, black_box(command)).unwrap().failed);
        total += start.elapsed();
        execution_count += 1.0;
        keyspace.roll_back_statement();
    }
    total.as_secs_f64() * 1e6 / execution_count
}

fn main() {
    let name_filter = std::env::args().nth(1).unwrap_or_default();
    let mut database = load_database();
    println!("{:<26}{:>12}{:>12}{:>12}{:>12}", "statement", "median us", "worst us", "rows read", "work us");
    for (name, command) in build_cases().into_iter().filter(|case| case.0.contains(&name_filter)) {
        let command = command.to_vec().unwrap();
        let mut times_us = [(); ROUND_COUNT].map(|()| time_round(&mut database, &command));
        times_us.sort_by(f64::total_cmp);
        let (median_us, worst_us, keyspace) =
            (times_us[ROUND_COUNT / 2], times_us[ROUND_COUNT - 1], &database.keyspace);
        println!("{name:<26}{median_us:>12.2}{worst_us:>12.2}{:>12}{:>12}", keyspace.read_count, keyspace.work_us);
    }
}
