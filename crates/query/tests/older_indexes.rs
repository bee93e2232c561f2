//! Text and geospatial indexes with the rows that release 0.4.0 has stored.

mod support;

use bson::doc;
use hearthdb_base::cluster_version::{ClusterVersion, set_thread_version};
use hearthdb_query::METADATA_KEY;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use support::{Database, Server, parse_document};

const WORDS: [&str; 4] = ["rain", "sun", "\u{feff}rain", "sun rain"];
const SCHEMA: &str = "{notes: {indexes: [{key: {'note.body': 'text'}, name: 'text'}]}}";

fn create_notes() -> Database {
    let mut database = Database::default();
    database.run_command("{createIndexes: 'notes', indexes: [{key: {'note.body': 'text'}, name: 'own'}]}");
    database
}

fn write_random_note(databases: [&mut Database; 2], random: &mut StdRng) {
    let (filter, text) = (doc! { "_id": random.random_range(0..12) }, *WORDS.choose(random).unwrap());
    let note = if random.random() {
        doc! { "note": { "body": text } }
    } else {
        doc! { "note.body": text }
    };
    let command = match random.random_ratio(1, 4) {
        true => doc! { "delete": "notes", "deletes": [{ "q": filter, "limit": 1 }] },
        false => doc! { "update": "notes", "updates": [{ "q": filter, "u": note, "upsert": true }] },
    };
    databases.into_iter().for_each(|database| assert!(database.send_command(&command).contains_key("n")));
}

#[test]
fn rebuild_a_text_index_beside_writes_and_searches() {
    for seed in 0..40 {
        let (random, mut expected, mut database) =
            (&mut StdRng::seed_from_u64(seed), create_notes(), Database::default());
        set_thread_version(ClusterVersion(4));
        database.run_command("{createIndexes: 'notes', indexes: [{key: {'note.body': 'text'}, name: 'own'}]}");
        (0..30).for_each(|_| write_random_note([&mut database, &mut expected], random));
        database.run_command("{insert: 'notes', documents: [{_id: 'deleted', 'note.body': 'rain'}]}");
        let rows = database.keyspace.rows.clone();
        database.run_command("{delete: 'notes', deletes: [{q: {_id: 'deleted'}, limit: 1}]}");
        // The entry stays, as under 0.4.0.
        let stale_rows = rows.into_iter().filter(|(key, _)| key.windows(4).any(|window| window == b"rain"));
        database.keyspace.rows.extend(stale_rows);
        assert_eq!((database.maintenance, database.keyspace.rows[METADATA_KEY][0]), (None, 3));

        set_thread_version(ClusterVersion(5));
        let schema = parse_document(SCHEMA).to_vec().unwrap();
        [&mut database, &mut expected].into_iter().for_each(|database| _ = database.adopt_schema(&schema).unwrap());
        database.context.limits.max_step_bytes = 500;
        let mut step_count = 0;
        loop {
            for search in ["rain", "sun -rain", "sun rain"] {
                let command = format!(
                    "{{find: 'notes', filter: {{$text: {{$search: '{search}'}}}}, projection: {{score: {{$meta: 'textScore'}}}}}}"
                );
                assert_eq!(database.run_command(&command), expected.run_command(&command), "seed={seed}");
            }
            if !database.run_maintenance_step() {
                break;
            }
            step_count += 1;
            write_random_note([&mut database, &mut expected], random);
        }
        assert!(step_count > 3, "seed={seed}");
        assert_eq!(database.keyspace.rows, expected.keyspace.rows, "seed={seed}");
    }
}

#[test]
fn leave_no_row_of_a_dotted_name_before_the_cluster_version_is_raised() {
    let mut database = Database::default();
    set_thread_version(ClusterVersion(4));
    database.run_command("{createIndexes: 'notes', indexes: [{key: {'note.body': 'text'}}]}");
    database.run_command("{insert: 'notes', documents: [{_id: 1, 'note.body': 'rain'}]}");
    database.run_command("{update: 'notes', updates: [{q: {}, u: {'note.body': 'sun'}}]}");
    database.run_command("{delete: 'notes', deletes: [{q: {}, limit: 0}]}");
    assert_eq!(database.keyspace.rows.len(), 1);
}

#[test]
fn restore_and_delete_a_location_that_an_earlier_release_has_indexed() {
    let restore_index =
        "{restoreCollection: 'places', options: {}, indexes: [{specification: {key: {at: '2dsphere'}}}]}";
    let insert = "{insert: 'places', bypassDocumentValidation: true, bypassEmptyTsReplacement: true, documents: [
        {_id: 1, at: [1, 1]},
        {_id: 2, at: {type: 'Point', coordinates: [1, 1], crs: null}},
        {_id: 3, at: {type: 'Polygon', coordinates: [[[0, 0], [2, 0], [2, 2], [0, 0]], [[5, 5], [6, 5], [6, 6], [5, 5]]]}}]}";
    for commands in [[restore_index, insert], [insert, restore_index]] {
        let mut database = Database::default();
        commands.into_iter().for_each(|command| _ = database.run_command(command));
        let find_ids = |condition| format!("{{find: 'places', filter: {{at: {condition}}}, projection: {{_id: 1}}}}");
        database.check_results(&find_ids("{$nearSphere: [0, 1]}"), "[{_id: 3}, {_id: 1}]");
        database.check_results(
            &find_ids("{$geoIntersects: {$geometry: {type: 'Point', coordinates: [5.8, 5.1]}}}"),
            "[{_id: 3}]",
        );
        database.run_command("{delete: 'places', deletes: [{q: {}, limit: 0}]}");
        assert_eq!(database.keyspace.rows.len(), 1);
    }
}
