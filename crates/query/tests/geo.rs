//! What the differential test cannot show of geospatial indexes: their rows and their reads.

mod support;

use bson::doc;
use support::grammar::Generator;
use support::{Database, Server};

fn create_places() -> Database {
    let mut database = Database::default();
    database.run_command("{createIndexes: 'places', indexes: [{key: {at: '2dsphere'}}]}");
    let places = (0..10_000)
        .map(|id| doc! { "_id": id, "at": [8.0 + f64::from(id % 100) / 100.0, 50.0 + f64::from(id / 100) / 100.0] });
    database.send_command(&doc! { "insert": "places", "documents": places.collect::<Vec<_>>() });
    database
}

#[test]
fn search_by_distance_in_parts() {
    let mut database = create_places();
    let near = "{type: 'Point', coordinates: [8.5, 50.5]}";
    for command in [
        format!("{{find: 'places', filter: {{at: {{$near: {{$geometry: {near}}}}}}}, skip: 3}}"),
        format!(
            "{{find: 'places', filter: {{at: {{$near: {{$geometry: {near}}}}}, _id: {{$mod: [2, 0]}}}}, limit: 1024}}"
        ),
        format!("{{aggregate: 'places', pipeline: [{{$geoNear: {{near: {near}, distanceField: 'meters'}}}}]}}"),
    ] {
        database.context.in_transaction = true;
        let expected = database.run_command(&command);
        database.context.in_transaction = false;
        database.send_command(&support::parse_document(&command));
        assert!(database.keyspace.read_count < 4000, "{command}: read_count={}", database.keyspace.read_count);
        assert_eq!(database.run_command(&command), expected, "{command}");
    }
}

#[test]
fn read_few_rows_for_a_small_area() {
    let mut database = create_places();
    for (options, expected_id) in [
        ("filter: {at: {$near: {$geometry: {type: 'Point', coordinates: [8.501, 50.501]}}}}, limit: 1", 5050),
        ("filter: {at: {$geoWithin: {$centerSphere: [[8.2, 50.1], 0.00005]}}}", 1020),
        ("filter: {at: {$geoWithin: {$box: [[8.305, 50.305], [8.315, 50.315]]}}}", 3131),
    ] {
        database.check_results(
            &format!("{{find: 'places', {options}, projection: {{_id: 1}}}}"),
            &format!("[{{_id: {expected_id}}}]"),
        );
        assert!(database.keyspace.read_count < 20, "{options}: read_count={}", database.keyspace.read_count);
    }
}

#[test]
fn match_a_full_scan_and_a_rebuilt_index_and_catch_phantoms() {
    let mut changed_count = 0;
    for seed in 0..20 {
        let (mut generator, mut database) = (Generator::new(seed), Database::default());
        let definition =
            generator.generate_documents("{createIndexes: 'items', indexes: [{key: <sphere_key>}]}").remove(0);
        database.send_command(&definition);
        database.send_command(&generator.generate_documents("{insert: 'items', documents: [<place 40>]}")[0]);
        for _ in 0..100 {
            let commands =
                "<sphere_read>, {update: 'items', updates: [{q: {_id: <bin_size>}, u: {$set: {l: <location>}}}]}";
            let [mut read, write] = generator.generate_documents(commands).try_into().unwrap();
            if read.remove("comment").is_some() {
                read.insert("sort", doc! { "absent": 1, "_id": 1 });
                let mut scan = read.clone();
                scan.insert("hint", "_id_");
                assert_eq!(database.send_command(&read), database.send_command(&scan), "seed {seed}: {read}");
            }
            database.keyspace.read_ranges = Some(Vec::new());
            let (reply, read_ranges) = (database.send_command(&read), database.keyspace.read_ranges.take().unwrap());
            assert_eq!(database.send_command(&write).get_i32("n").unwrap(), 1);
            let has_conflict = database.keyspace.has_written_to(&read_ranges);
            let has_changed = database.send_command(&read) != reply;
            assert!(has_conflict || !has_changed, "seed {seed}: {write} is a phantom for {read}");
            changed_count += usize::from(has_changed);
        }
        let mut rebuilt = Database::default();
        rebuilt.send_command(
            &doc! { "insert": "items", "documents": database.run_command("{find: 'items'}").get("results") },
        );
        rebuilt.send_command(&definition);
        assert!(database.keyspace.rows.iter().skip(1).eq(rebuilt.keyspace.rows.iter().skip(1)), "seed {seed}");
    }
    assert!(changed_count > 100, "changed_count={changed_count}");
}
