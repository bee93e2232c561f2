//! A query that reads excerpts returns what a collection scan of the whole documents returns.

mod support;

use bson::{Bson, Document, doc};
use rand::prelude::*;
use support::{Database, Server};

const DOCUMENT_COUNT: usize = 8;

fn create_database() -> Database {
    let build_document = |day: i32| {
        let (text, parts) = (format!("{day}").repeat(900), vec![doc! { "size": day, "body": "p".repeat(200) }; 3]);
        doc! { "_id": day, "text": text, "day": day, "tags": ["a", "b"], "parts": parts, "low": Bson::MinKey }
    };
    let mut database = Database::default();
    for command in [
        doc! { "createIndexes": "notes", "indexes": [{ "key": { "day": -1 }, "name": "by_day" }] },
        doc! { "insert": "notes", "documents": Vec::from_iter((0..DOCUMENT_COUNT as i32).map(build_document)) },
    ] {
        assert!(!database.send_command(&command).contains_key("errmsg"));
    }
    database
}

/// Returns the number of excerpts that the query has read through the index.
fn compare_with_collection_scan(filter: Document, sort: Document, projection: Document) -> usize {
    let mut database = create_database();
    let [actual, expected] = [doc! { "day": -1 }, doc! { "$natural": 1 }].map(|hint| {
        database.run_to_completion(&doc! {
            "find": "notes", "filter": &filter, "sort": &sort, "projection": &projection, "hint": hint, "batchSize": 3,
        })
    });
    assert!(expected.get_array("results").is_ok_and(|results| !results.is_empty()), "{expected}");
    assert_eq!(actual, expected, "filter={filter} sort={sort} projection={projection}");
    database.keyspace.excerpt_count
}

#[test]
fn read_excerpts_only_if_the_projection_ignores_every_omitted_field() {
    for (projection, expected_count) in [
        (doc! { "text": 0, "parts": 0, "low": 0 }, DOCUMENT_COUNT),
        (doc! { "tags": 1 }, DOCUMENT_COUNT),
        (doc! { "text": 0, "low": 0 }, 0),
        (doc! { "text": 0, "parts": 0 }, 0),
        (doc! { "text": 0, "parts.body": 0, "low": 0 }, 0),
        (doc! { "text": 0, "parts": { "$slice": 1 }, "low": 0 }, 0),
        (doc! { "parts.size": 1 }, 0),
        (doc! { "parts": { "$elemMatch": { "size": 2 } } }, 0),
        (doc! { "length": { "$strLenBytes": "$text" } }, 0),
        (doc! { "nested.copy": "$$ROOT" }, 0),
    ] {
        let excerpt_count = compare_with_collection_scan(doc! {}, doc! { "day": -1 }, projection.clone());
        assert_eq!(excerpt_count, expected_count, "projection={projection}");
    }
}

#[test]
fn filter_and_sort_by_the_fields_that_the_projection_ignores() {
    for (filter, sort) in [(doc! { "parts.size": { "$gt": 3 } }, doc! { "day": -1 }), (doc! {}, doc! { "text": 1 })] {
        assert_eq!(compare_with_collection_scan(filter, sort, doc! { "tags": 1 }), 0);
    }
}

#[test]
fn build_a_bounded_excerpt_from_any_bytes() {
    let (mut random, rows) = (SmallRng::seed_from_u64(0), Vec::from_iter(create_database().keyspace.rows));
    for _ in 0..20_000 {
        let (key, value) = rows.choose(&mut random).unwrap();
        let mut value = value[..random.random_range(0..=value.len())].to_vec();
        for _ in 0..3 {
            value.iter_mut().take(40).choose(&mut random).into_iter().for_each(|byte| *byte = random.random());
        }
        assert!(hearthdb_query::build_excerpt(key, &value).is_none_or(|excerpt| excerpt.len() <= 768));
    }
}
