//! Large filters, large documents and abandoned cursors.

use super::dataset::{FILE_COUNT, MAX_FILE_BYTES, generate_bytes};
use super::operation::{Builder, SCRATCH_COLLECTION, Step};
use bson::{Bson, Document, doc};
use rand::Rng;

fn list_negative_numbers(count: i32) -> Bson {
    Bson::from_iter((1..=count).map(|number| -number))
}

/// Adds a query whose cost lies in parsing, planning or matching a large filter, projection or sort.
pub fn add_filter(builder: &mut Builder) {
    let field = builder.choose_item(&["_id", "day", "group", "tags"]);
    let command = match builder.choose_index(10) {
        0 => {
            let (operator, count) = (builder.choose_item(&["$in", "$nin"]), builder.sample_size(500_000));
            doc! {"count": "items", "query": {field: {operator: list_negative_numbers(count)}}}
        }
        1 => {
            let clauses = (0..builder.sample_size(30_000)).map(|index| doc! {field: -index, "name": {"$gt": "J"}});
            let clauses = Bson::from_iter(clauses);
            doc! {"count": "items", "query": {builder.choose_item(&["$or", "$nor", "$and"]): clauses}}
        }
        2 => {
            let numbers = Bson::from_iter((0..builder.sample_size(100_000)).rev());
            doc! {"count": "arrays", "query": {"numbers": {"$all": numbers}}}
        }
        3 => {
            let condition = doc! {"$elemMatch": {"v": {"$in": list_negative_numbers(builder.sample_size(100_000))}}};
            doc! {"find": "arrays", "filter": {"pairs": condition}}
        }
        4 => {
            let fields = (0..builder.sample_size(100_000)).map(|index| (format!("field_{index}.part"), Bson::Int32(1)));
            doc! {"find": "items", "projection": Document::from_iter(fields), "limit": 1000}
        }
        5 => {
            let nest_filter = |inner: Document, index: i32| {
                let conjunction = doc! {"$and": [inner, {"group": {"$ne": index}}]};
                doc! {"$or": [{field: -index}, conjunction]}
            };
            doc! {"count": "items", "query": (1..=builder.sample_count(22)).fold(doc! {"day": -1}, nest_filter)}
        }
        6 => {
            let (collection, key) =
                builder.choose_item(&[("arrays", "numbers"), ("items", "_id"), ("entries", "body")]);
            doc! {"distinct": collection, "key": key}
        }
        7 => doc! {"find": "texts", "sort": {"text": 1}, "collation": {"locale": "fr", "strength": 5}},
        8 => {
            let names = (0..builder.sample_size(200_000)).map(|index| format!("Étape {index}"));
            let collation = doc! {"locale": "en", "strength": 1};
            doc! {"count": "items", "query": {"name": {"$in": Bson::from_iter(names)}}, "collation": collation}
        }
        _ => doc! {"find": "entries", "sort": {"rank": 1}, "skip": builder.sample_size(15_000), "limit": 10},
    };
    builder.sample_session_count(12);
    builder.add_command(command);
}

pub fn add_large_documents(builder: &mut Builder) {
    let document = match builder.choose_index(7) {
        0 | 1 => {
            let file_id = builder.choose_index(FILE_COUNT);
            builder.sample_session_count(100);
            return builder.add_command(doc! {"find": "files", "filter": {"_id": file_id}});
        }
        2 => {
            let collection = builder.choose_item(&["files", "entries"]);
            builder.sample_session_count(24);
            return builder.add_command(doc! {"find": collection, "batchSize": 1_000_000});
        }
        3 => {
            // A large request with a small effect, so that many sessions can send it at once.
            let length = builder.sample_size(MAX_FILE_BYTES) as usize;
            let body = generate_bytes(&mut builder.rng, length);
            builder.sample_session_count(48);
            return builder.add_command(doc! {"find": "files", "filter": {"_id": -1, "body": body}});
        }
        4 => {
            let length = builder.sample_size(MAX_FILE_BYTES) as usize;
            doc! {"_id": 0, "body": generate_bytes(&mut builder.rng, length)}
        }
        5 => {
            let fields = (0..builder.sample_size(500_000)).map(|index| (format!("field_{index}"), Bson::Int32(index)));
            doc! {"_id": 0, "body": Document::from_iter(fields)}
        }
        _ => {
            let branch = (0..95).fold(doc! {}, |inner, _| doc! {"child": inner});
            doc! {"_id": 0, "body": vec![branch; builder.sample_size(3000) as usize]}
        }
    };
    builder.drop_scratch_collection();
    builder.insert_scratch_document(document);
    for _ in 0..builder.sample_count(12) {
        let update = doc! {"$inc": {"view_count": 1}};
        let command = match builder.choose_index(3) {
            0 => doc! {"update": SCRATCH_COLLECTION, "updates": [{"q": {"_id": 0}, "u": update}]},
            1 => doc! {"findAndModify": SCRATCH_COLLECTION, "query": {"_id": 0}, "update": update, "new": true},
            _ => {
                let fields =
                    (0..builder.sample_size(20_000)).map(|index| (format!("extra.{index}x"), Bson::Int32(index)));
                let update = doc! {"$set": Document::from_iter(fields)};
                doc! {"update": SCRATCH_COLLECTION, "updates": [{"q": {"_id": 0}, "u": update}]}
            }
        };
        builder.add_command(command);
    }
}

pub fn add_abandoned_cursors(builder: &mut Builder) {
    let command = match builder.choose_index(5) {
        0 => doc! {"find": "entries", "sort": {"rank": 1}, "batchSize": 1},
        1 => doc! {"find": "items", "sort": {"name": -1}, "batchSize": 1},
        2 => doc! {"find": "files", "batchSize": 1},
        3 => {
            let days = list_negative_numbers(builder.sample_size(20_000));
            doc! {"find": "items", "filter": {"day": {"$nin": days}}, "batchSize": 1}
        }
        _ => {
            let group = doc! {"$group": {"_id": {"$mod": ["$_id", 50]}, "bodies": {"$push": "$body"}}};
            doc! {"aggregate": "entries", "pipeline": [group], "cursor": {"batchSize": 1}}
        }
    };
    builder.sample_session_count(8);
    // The transaction is abandoned together with its cursors.
    if builder.rng.random_ratio(1, 4) {
        builder.add_step(Step::StartTransaction);
    }
    let command = builder.encode_command(command);
    let cursor_count = builder.sample_size(60);
    builder.add_description(format_args!("{cursor_count} abandoned cursors"));
    (0..cursor_count).for_each(|_| builder.add_step(Step::OpenCursor(command.clone())));
}
