//! Updates of large arrays, transactions that read past their own deletions, and large commits.

use super::dataset::{ITEM_COUNT, build_inserts, build_item, generate_bytes};
use super::operation::{Builder, SCRATCH_COLLECTION, Step};
use super::pipelines::generate_expression;
use bson::{Bson, Document, doc};
use rand::Rng;

fn build_update_many(collection: &str, update: impl Into<Bson>) -> Document {
    doc! {"update": collection, "updates": [{"q": {}, "u": update.into(), "multi": true}]}
}

fn build_delete_many(collection: &str, filter: Document) -> Document {
    doc! {"delete": collection, "deletes": [{"q": filter, "limit": 0}]}
}

fn build_create_indexes(collection: &str, keys: impl IntoIterator<Item = Document>) -> Document {
    let indexes = keys.into_iter().zip(0..).map(|(key, index)| doc! {"key": key, "name": format!("index_{index}")});
    doc! {"createIndexes": collection, "indexes": Bson::from_iter(indexes)}
}

/// Replaces the scratch collection with up to `max_count` small documents, and up to three indexes.
pub fn fill_scratch_collection(builder: &mut Builder, max_count: usize) {
    let count = builder.sample_size(max_count);
    builder.drop_scratch_collection();
    let keys = [doc! {"day": 1}, doc! {"tags": 1}, doc! {"name": 1, "group": -1}];
    if let index_count @ 1.. = builder.choose_index(4) {
        builder.add_command(build_create_indexes(SCRATCH_COLLECTION, keys.into_iter().take(index_count as usize)));
    }
    builder.add_description(format_args!("inserts of {count} items"));
    build_inserts(SCRATCH_COLLECTION, (0..count).map(build_item))
        .into_iter()
        .for_each(|insert| builder.add_step(Step::Run(insert)));
}

pub fn add_array_update(builder: &mut Builder) {
    let length = builder.sample_size(300_000);
    builder.drop_scratch_collection();
    if builder.rng.random() {
        let key = builder.choose_item(&[doc! {"numbers": 1}, doc! {"pairs.k": 1, "pairs.v": 1}]);
        builder.add_command(build_create_indexes(SCRATCH_COLLECTION, [key]));
    }
    let pairs = (0..length / 4).map(|index| doc! {"k": format!("key_{index}"), "v": index % 1000});
    builder.insert_scratch_document(
        doc! {"_id": 0, "numbers": Bson::from_iter(0..length), "pairs": Bson::from_iter(pairs)},
    );
    for _ in 0..=builder.choose_index(3) {
        let values = Bson::from_iter((0..builder.sample_size(100_000)).map(|index| length - 2 * index));
        let mut statement = match builder.choose_index(9) {
            0 => doc! {"u": {"$addToSet": {"numbers": {"$each": values}}}},
            1 => doc! {"u": {"$pullAll": {"numbers": values}}},
            2 => doc! {"u": {"$pull": {"pairs": {"v": {"$in": values}}}}},
            3 => doc! {"u": {"$push": {"numbers": {"$each": values, "$sort": -1}}}},
            4 => doc! {"u": {"$push": {"numbers": {"$each": values, "$position": 0}}}},
            5 => doc! {"u": {"$inc": {"numbers.$[]": 1, "pairs.$[].v": 1}}},
            6 => doc! {"u": {"$set": {"pairs.$[pair].seen": true}}, "arrayFilters": [{"pair.v": {"$nin": values}}]},
            7 => doc! {"u": {"$set": {format!("numbers.{}", builder.sample_size(1_400_000)): 1}}},
            _ => doc! {"u": [{"$set": {"result": generate_expression(builder)}}]},
        };
        statement.insert("q", doc! {"_id": 0});
        builder.add_command(doc! {"update": SCRATCH_COLLECTION, "updates": [statement]});
    }
}

pub fn add_own_deletions(builder: &mut Builder) {
    let is_committed = builder.rng.random_ratio(1, 3);
    let collection = if is_committed { SCRATCH_COLLECTION } else { "items" };
    if is_committed {
        fill_scratch_collection(builder, ITEM_COUNT);
    }
    builder.add_step(Step::StartTransaction);
    let filter = builder.choose_item(&[doc! {}, doc! {"group": {"$ne": 99}}, doc! {"day": {"$lt": 9000}}]);
    let command = if builder.rng.random_ratio(1, 4) {
        build_update_many(collection, doc! {"$inc": {"day": 10_000}})
    } else {
        build_delete_many(collection, filter)
    };
    builder.add_command(command);
    for _ in 0..builder.sample_count(20) {
        let (field, count) = (builder.choose_item(&["day", "group", "name"]), builder.sample_count(200));
        let command = match builder.choose_index(5) {
            0 => {
                let upserts =
                    (0..count).map(|value| doc! {"q": {field: value}, "u": {"$set": {"seen": true}}, "upsert": true});
                doc! {"update": collection, "updates": Bson::from_iter(upserts)}
            }
            1 => doc! {"delete": collection, "deletes": vec![doc! {"q": {}, "limit": 1}; count as usize]},
            2 => doc! {"findAndModify": collection, "query": {}, "sort": {field: -1}, "remove": true},
            3 => doc! {"find": collection, "sort": {field: 1}, "limit": 1},
            _ => {
                let lookup =
                    doc! {"$lookup": {"from": collection, "localField": "_id", "foreignField": field, "as": "joined"}};
                let pipeline = vec![doc! {"$limit": count}, lookup, doc! {"$count": "count"}];
                doc! {"aggregate": collection, "pipeline": pipeline, "cursor": {}}
            }
        };
        builder.add_command(command);
    }
    if is_committed {
        builder.add_step(Step::CommitTransaction);
    } else if builder.rng.random_ratio(3, 4) {
        builder.add_step(Step::AbortTransaction);
    }
}

pub fn add_large_commit(builder: &mut Builder) {
    match builder.choose_index(6) {
        0 => {
            builder.drop_scratch_collection();
            let documents = (0..builder.sample_size(100_000)).map(|id| doc! {"_id": id % 90_000, "day": id});
            builder.add_command(
                doc! {"insert": SCRATCH_COLLECTION, "documents": Bson::from_iter(documents), "ordered": false},
            );
        }
        1 => {
            builder.drop_scratch_collection();
            builder.add_step(Step::StartTransaction);
            for id in 0..builder.sample_size(70) {
                let body = generate_bytes(&mut builder.rng, 1_000_000);
                builder.insert_scratch_document(doc! {"_id": id, "body": body});
            }
            builder.add_step(Step::CommitTransaction);
        }
        2 => {
            fill_scratch_collection(builder, ITEM_COUNT);
            let keys = (0..builder.sample_count(20)).map(|index| doc! {"tags": 1, format!("field_{index}"): 1});
            let indexes = keys.zip(0..).map(|(key, index)| doc! {"key": key, "name": format!("later_{index}")});
            builder.add_command(doc! {"createIndexes": SCRATCH_COLLECTION, "indexes": Bson::from_iter(indexes)});
        }
        3 => {
            // A small request whose writes are many times larger.
            fill_scratch_collection(builder, 5000);
            let text = "x".repeat(builder.sample_count(20_000) as usize);
            builder.add_command(build_update_many(SCRATCH_COLLECTION, doc! {"$set": {"text": text}}));
        }
        _ => {
            fill_scratch_collection(builder, 500_000);
            let update = builder.choose_item(&[doc! {"$set": {"done": true}}, doc! {"$inc": {"day": 1}}]);
            builder.add_command(build_update_many(SCRATCH_COLLECTION, update));
            builder.add_command(build_delete_many(SCRATCH_COLLECTION, doc! {}));
        }
    }
}
