//! Aggregation pipelines that use much time or memory, within one expression or across many documents.

use super::operation::Builder;
use bson::{Bson, Document, doc};
use rand::Rng;

fn build_range(builder: &mut Builder, max_length: usize) -> Document {
    doc! {"$range": [0, builder.sample_size(max_length)]}
}

fn build_reduce(input: Document, initial_value: impl Into<Bson>, step: Document) -> Document {
    doc! {"$reduce": {"input": input, "initialValue": initial_value.into(), "in": step}}
}

fn build_map(input: impl Into<Bson>, element: impl Into<Bson>) -> Document {
    doc! {"$map": {"input": input.into(), "in": element.into()}}
}

/// Returns a string of `2^exponent` copies of `text`.
fn build_doubled_text(text: &str, exponent: u32) -> Document {
    build_reduce(doc! {"$range": [0, exponent]}, text, doc! {"$concat": ["$$value", "$$value"]})
}

/// Returns an expression with a small result, over the document of `arrays`.
pub fn generate_expression(builder: &mut Builder) -> Document {
    let exponent = builder.sample_size(1 << 25).ilog2();
    let array = match builder.choose_index(16) {
        0 => doc! {"$reverseArray": build_range(builder, 5_000_000)},
        1 => build_map(build_range(builder, 3000), build_range(builder, 3000)),
        2 => build_reduce(
            build_range(builder, 50_000),
            Bson::Array(vec![]),
            doc! {"$concatArrays": ["$$value", ["$$this"]]},
        ),
        3 => build_reduce(doc! {"$range": [0, exponent + 5]}, vec![0], doc! {"$concatArrays": ["$$value", "$$value"]}),
        4 => {
            let operator = builder.choose_item(&["$setUnion", "$setIntersection", "$setDifference"]);
            doc! {operator: [build_range(builder, 1_000_000), {"$reverseArray": "$numbers"}]}
        }
        5 => {
            let condition = doc! {"$in": [{"$add": ["$$this", 0.5]}, "$numbers"]};
            doc! {"$filter": {"input": build_range(builder, 50_000), "cond": condition}}
        }
        6 => {
            let texts = build_map(build_range(builder, 1_000_000), doc! {"$toString": "$$this"});
            doc! {"$sortArray": {"input": texts, "sortBy": -1}}
        }
        7 => doc! {"$zip": {"inputs": vec![build_range(builder, 200_000); 20]}},
        8 => doc! {"$objectToArray": {"$arrayToObject": "$pairs"}},
        9 => doc! {"$split": [build_doubled_text("a,", exponent), ","]},
        10 => {
            let (input, replacement) =
                (build_doubled_text("a", exponent / 2 + 4), build_doubled_text("b", exponent / 2));
            doc! {"$split": [{"$replaceAll": {"input": input, "find": "a", "replacement": replacement}}, "c"]}
        }
        11 => {
            let missing_text = doc! {"$concat": [build_doubled_text("é", exponent / 2), "!"]};
            let operator = builder.choose_item(&["$indexOfCP", "$indexOfBytes"]);
            build_map(vec![0], doc! {operator: [build_doubled_text("é", exponent.saturating_sub(2)), missing_text]})
        }
        12 => {
            let date = doc! {"$toDate": {"$multiply": [{"$toLong": "$$this"}, 86_400_000]}};
            build_map(
                build_range(builder, 500_000),
                doc! {"$dateToString": {"date": date, "timezone": "Europe/Berlin"}},
            )
        }
        13 => build_map(
            build_range(builder, 500_000),
            doc! {"$divide": [{"$toDecimal": "$$this"}, {"$toDecimal": "7.3"}]},
        ),
        14 => build_map(build_range(builder, 100_000), doc! {"$arrayElemAt": ["$numbers", -1]}),
        _ => {
            let field = doc! {"$arrayToObject": [[{"k": {"$toString": "$$this"}, "v": 1}]]};
            let step = doc! {"$mergeObjects": ["$$value", field]};
            doc! {"$objectToArray": build_reduce(build_range(builder, 20_000), doc! {}, step)}
        }
    };
    doc! {"$size": array}
}

/// Returns stages that read the fields of `items`, and whose output keeps them.
fn generate_stages(builder: &mut Builder) -> Vec<Document> {
    let field = builder.choose_item(&["day", "group", "name", "tags"]);
    match builder.choose_index(9) {
        0 => vec![doc! {"$sort": {field: -1, "_id": 1}}],
        1 => vec![doc! {"$set": {"copy": build_range(builder, 300)}}, doc! {"$unwind": "$copy"}],
        2 => vec![doc! {"$lookup": {"from": "items", "localField": field, "foreignField": field, "as": "joined"}}],
        3 => {
            let pipeline = vec![doc! {"$match": {"$expr": {"$lt": ["$group", "$$group"]}}}, doc! {"$count": "count"}];
            vec![doc! {"$lookup": {"from": "items", "let": {"group": "$group"}, "pipeline": pipeline, "as": "joined"}}]
        }
        4 => vec![doc! {"$unionWith": "items"}; builder.sample_count(30) as usize],
        5 => {
            let operator = builder.choose_item(&["$push", "$addToSet", "$stdDevPop", "$max"]);
            let window = doc! {"documents": [-builder.sample_size(50_000), "current"]};
            let output = doc! {"recent": {operator: "$day", "window": window}};
            vec![doc! {"$setWindowFields": {"sortBy": {"day": 1}, "output": output}}]
        }
        6 => vec![doc! {"$sample": {"size": builder.sample_size(100_000)}}],
        7 => Vec::from_iter(
            (0..builder.sample_count(60)).map(|index| doc! {"$set": {format!("copy_{index}"): "$$ROOT"}}),
        ),
        _ => vec![
            doc! {"$lookup": {"from": "entries", "pipeline": [{"$limit": builder.sample_size(5000)}], "as": "joined"}},
        ],
    }
}

fn generate_last_stage(builder: &mut Builder) -> Document {
    match builder.choose_index(6) {
        0 => doc! {"$group": {"_id": null, "all": {"$push": "$$ROOT"}}},
        1 => doc! {"$group": {"_id": ["$_id", "$copy"], "names": {"$addToSet": "$name"}}},
        2 => doc! {"$sortByCount": "$name"},
        3 => {
            let pipeline =
                vec![doc! {"$sort": {"name": 1}}, doc! {"$skip": builder.sample_size(100_000)}, doc! {"$limit": 5}];
            let facets = (0..builder.sample_count(50)).map(|index| (format!("page_{index}"), pipeline.clone().into()));
            doc! {"$facet": Document::from_iter(facets)}
        }
        4 => {
            doc! {"$group": {"_id": "$group", "top": {"$topN": {"n": 1000, "sortBy": {"name": 1}, "output": "$$ROOT"}}}}
        }
        _ => doc! {"$count": "count"},
    }
}

pub fn add_pipeline(builder: &mut Builder) {
    builder.sample_session_count(12);
    if builder.rng.random() {
        let expression = generate_expression(builder);
        return builder.add_aggregate("arrays", vec![doc! {"$project": {"result": expression}}]);
    }
    let mut pipeline = Vec::from_iter((0..=builder.choose_index(3)).flat_map(|_| generate_stages(builder)));
    pipeline.push(generate_last_stage(builder));
    let collation = builder.choose_item(&[doc! {"locale": "simple"}, doc! {"locale": "de", "numericOrdering": true}]);
    builder.add_command(doc! {"aggregate": "items", "pipeline": pipeline, "cursor": {}, "collation": collation});
}
