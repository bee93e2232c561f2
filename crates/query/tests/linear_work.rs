//! The work of windows, shared subqueries and geospatial comparisons grows with their input, and not with its square.

mod support;

use std::f64::consts::TAU;

use bson::{Bson, Document, bson, doc};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use support::{Database, Server, parse_document, parse_json};

const FUNCTIONS: [&str; 16] = [
    "{$sum: '$value'}",
    "{$max: '$value'}",
    "{$last: '$value'}",
    "{$push: '$rare'}",
    "{$addToSet: '$group'}",
    "{$mergeObjects: '$fields'}",
    "{$median: {input: '$value', method: 'approximate'}}",
    "{$percentile: {input: '$value', method: 'approximate', p: [0, 0.3, 1]}}",
    "{$firstN: {input: '$value', n: 3}}",
    "{$lastN: {input: '$rare', n: 3}}",
    "{$minN: {input: '$value', n: 3}}",
    "{$maxN: {input: '$group', n: 3}}",
    "{$top: {output: '$_id', sortBy: {group: 1}}}",
    "{$bottom: {output: '$rare', sortBy: {group: 1}}}",
    "{$topN: {output: '$_id', sortBy: {value: -1}, n: 3}}",
    "{$bottomN: {output: '$_id', sortBy: {group: 1}, n: 3}}",
];

fn create_items(documents: impl Iterator<Item = Document>) -> Database {
    let mut database = Database::default();
    database.send_command(&doc! { "insert": "items", "documents": Vec::from_iter(documents) });
    database
}

/// About three documents have the field `rare`. Equal groups differ in their types.
fn create_series(count: i32, seed: u64) -> Database {
    let mut random = SmallRng::seed_from_u64(seed);
    create_items((0..count).map(|id| {
        let (value, group) = (random.random_range(0..count), random.random_range(0..5));
        let group = [Bson::Null, group.into(), f64::from(group).into()][random.random_range(0..3)].clone();
        let fields = doc! { format!("field_{}", random.random_range(0..4)): value };
        let mut document = doc! { "_id": id, "value": value, "group": group, "fields": fields };
        document.extend((value < 3).then(|| ("rare".to_owned(), id.into())));
        document
    }))
}

fn run_pipeline(database: &mut Database, pipeline: Bson) -> Vec<Document> {
    let reply = database.run_to_completion(&doc! { "aggregate": "items", "pipeline": pipeline });
    let results = reply.get_array("results").unwrap_or_else(|_| panic!("{reply}"));
    results.iter().map(|result| result.as_document().unwrap().clone()).collect()
}

fn build_window_stage(function: &str, bounds: Bson) -> Document {
    let mut output = parse_document(function);
    output.insert("window", doc! { "documents": bounds });
    doc! { "$setWindowFields": { "sortBy": { "_id": 1 }, "output": { "result": output } } }
}

/// `build_case` returns a database and a pipeline for a size.
#[track_caller]
fn check_growth(label: &str, build_case: impl Fn(i32) -> (Database, Bson)) {
    let [small_work_us, large_work_us] = [500, 2000].map(|size| {
        let (mut database, pipeline) = build_case(size);
        let reply = database.send_command(&doc! { "aggregate": "items", "pipeline": pipeline, "cursor": {} });
        assert!(reply.contains_key("cursor"), "{label}: {reply}");
        database.keyspace.work_us
    });
    assert!(large_work_us < 7 * small_work_us, "{label}: small_work_us={small_work_us} large_work_us={large_work_us}");
}

#[test]
fn give_each_window_the_result_of_a_group() {
    for (seed, function) in (0..).zip(FUNCTIONS) {
        let mut database = create_series(24, seed);
        for [lower, upper] in [[-99, 99], [-99, 0], [0, 99], [-5, 0], [-2, 3], [4, 4], [-9, -7]] {
            let results = run_pipeline(&mut database, bson!([build_window_stage(function, bson!([lower, upper]))]));
            for (id, result) in (0..).zip(results) {
                let selection = doc! { "$match": { "_id": { "$gte": id + lower, "$lte": id + upper } } };
                let group = doc! { "$group": { "_id": null, "result": parse_document(function) } };
                for expected in run_pipeline(&mut database, bson!([selection, group])) {
                    assert_eq!(result.get("result"), expected.get("result"), "{function} [{lower}, {upper}] id={id}");
                }
            }
        }
    }
}

#[test]
fn accumulate_windows_with_linear_work() {
    for function in FUNCTIONS {
        for [lower, upper] in [[-4, 4], [-4, 0], [0, 4], [-1, 0]] {
            check_growth(&format!("{function} over [{lower}, {upper}] quarters"), |count| {
                let stage = build_window_stage(function, bson!([lower * count / 4, upper * count / 4]));
                (create_series(count, 1), bson!([stage, { "$group": { "_id": { "$type": "$result" } } }]))
            });
        }
    }
}

#[test]
fn run_a_shared_text_search_once_and_keep_its_scores() {
    let build_case = |count| {
        let mut database =
            create_items((0..count).map(|id| doc! { "_id": id, "text": if id == 1 { "rain rain" } else { "rain" } }));
        database.run_command("{createIndexes: 'items', indexes: [{key: {text: 'text'}}]}");
        let pipeline = "[{$lookup: {from: 'items', let: {id: '$_id'}, as: 'best', pipeline: [
            {$match: {$text: {$search: 'rain'}}}, {$sort: {score: {$meta: 'textScore'}}}, {$limit: 2},
            {$project: {_id: 0, sum: {$add: ['$$id', {$meta: 'textScore'}]}}}]}}, {$sort: {'best.sum': -1}}, {$limit: 1}]";
        (database, parse_json(pipeline))
    };
    check_growth("$lookup", build_case);
    let (mut database, pipeline) = build_case(5);
    let expected = parse_json("[{sum: 5.5}, {sum: 5.1}]");
    assert_eq!(run_pipeline(&mut database, pipeline)[0].get("best"), Some(&expected));
}

/// Every second vertex is closer to the center by the length of some edges.
fn build_ring(longitude: f64, radius: f64, vertex_count: i32) -> Bson {
    let build_vertex = |index: i32| {
        let angle = TAU * f64::from(index % vertex_count) / f64::from(vertex_count);
        let radius = radius * (1.0 - f64::from(index % 2) * 20.0 / f64::from(vertex_count.max(100)));
        bson!([longitude + radius * angle.cos(), 50.0 + radius * angle.sin()])
    };
    (0..=vertex_count).map(build_vertex).collect()
}

#[test]
fn compare_geometries_with_linear_work() {
    let build_polygon = |rings: Vec<Bson>| doc! { "type": "Polygon", "coordinates": rings };
    let list_small_rings = |count: i32| {
        (0..count)
            .map(move |index| build_ring(9.6 + 0.8 * f64::from(index) / f64::from(count), 0.1 / f64::from(count), 4))
    };
    let build_shapes = |size: i32| {
        let islands = Vec::from_iter(list_small_rings(size).map(|ring| bson!([ring])));
        [
            build_polygon(vec![build_ring(10.0, 1.0, size)]),
            build_polygon(vec![build_ring(10.0, 2.0, size), build_ring(10.0, 1.2, size)]),
            build_polygon([build_ring(10.0, 0.9, size)].into_iter().chain(list_small_rings(size)).collect()),
            doc! { "type": "MultiPolygon", "coordinates": islands },
        ]
    };
    for operator in ["$geoWithin", "$geoIntersects"] {
        for (stored_index, query_index) in (0..4).flat_map(|stored| (0..4).map(move |query| (stored, query))) {
            check_growth(&format!("{operator} of the shapes {stored_index} and {query_index}"), |size| {
                let shapes = build_shapes(size);
                let points =
                    (0..size).map(|index| doc! { "shape": [9.0 + 2.0 * f64::from(index) / f64::from(size), 50.3] });
                let database = create_items(points.chain([doc! { "shape": &shapes[stored_index] }]));
                let condition = doc! { operator: { "$geometry": &shapes[query_index] } };
                (database, bson!([{ "$match": { "shape": condition } }, { "$count": "count" }]))
            });
        }
    }
}
