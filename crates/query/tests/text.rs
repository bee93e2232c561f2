//! What the differential test cannot show of text indexes: their rows, their reads and their schemas.

mod support;

use bson::doc;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use support::grammar::Generator;
use support::{Database, Server, parse_document};

fn create_entries() -> Database {
    let mut database = Database::default();
    database.run_command("{createIndexes: 'entries', indexes: [{key: {text: 'text'}}, {key: {time: 1}}]}");
    let entries = (0..1000).map(|id| doc! { "_id": id, "time": id * 37 % 1000, "text": format!("A morning walk, topic{} {}", id / 2, "and rain ".repeat(id as usize % 7)) });
    database.send_command(&doc! { "insert": "entries", "documents": entries.collect::<Vec<_>>() });
    database
}

#[test]
fn read_only_the_entries_of_the_terms_and_the_results() {
    let mut database = create_entries();
    let ranked = "sort: {score: {$meta: 'textScore'}}, limit: 5";
    for (search, options, result_count, read_count) in [
        ("topic7", "", 2, 4),
        ("absent the", "", 0, 0),
        ("walking", ranked, 5, 10),
        ("walking topic7", ranked, 5, 167),
        ("topic7 topic8 -topic8", "", 2, 8),
        ("walking -topic7", ranked, 5, 17),
        ("walking", "sort: {_id: -1}, limit: 5", 5, 1005),
        ("walking", "sort: {time: -1}, limit: 5", 5, 1010),
        ("\"and rain\"", ranked, 5, 867),
    ] {
        let reply = database
            .run_command(&format!("{{find: 'entries', filter: {{$text: {{$search: '{search}'}}}}, {options}}}"));
        let actual = (reply.get_array("results").unwrap().len(), database.keyspace.read_count - 1);
        assert_eq!(actual, (result_count, read_count), "{search}");
    }
}

#[test]
fn return_the_first_results_of_the_unlimited_search() {
    let mut database = create_entries();
    let searches = ["walk", "rain", "topic7 topic9", "rain -topic3", "rain morning -topic3", "-rain"];
    let phrases =
        ["and rain", "topic7", "walk, topic1", "walk, topic12", "morning rain"].map(|text| format!("\"{text}\""));
    for search in searches.into_iter().chain(phrases.iter().map(String::as_str)).chain(["walk -\"rain and\""]) {
        for sort in ["score: {$meta: 'textScore'}", "time: 1", "time: -1", "_id: 1", "_id: -1"] {
            for condition in ["", "_id: {$mod: [3, 0]}"] {
                let mut find_results = |paging: &str| {
                    let filter = format!("$text: {{$search: '{search}'}}, {condition}");
                    let options = format!("projection: {{score: {{$meta: 'textScore'}}}}, sort: {{{sort}}}, {paging}");
                    let reply = database.run_command(&format!("{{find: 'entries', filter: {{{filter}}}, {options}}}"));
                    reply.get_array("results").unwrap().clone()
                };
                let all_results = find_results("batchSize: 1000");
                for (skip, limit) in [(0, 1), (2, 20), (0, 300)] {
                    let expected: Vec<_> = all_results.iter().skip(skip).take(limit).cloned().collect();
                    let actual = find_results(&format!("skip: {skip}, limit: {limit}"));
                    assert!(actual == expected, "search={search} sort={sort} condition={condition} limit={limit}");
                }
            }
        }
    }
}

#[test]
fn return_the_best_complete_scores_of_several_common_terms() {
    let (mut database, random) = (Database::default(), &mut StdRng::seed_from_u64(1));
    database.run_command("{createIndexes: 'entries', indexes: [{key: {text: 'text'}}]}");
    let mut generate_word = || format!("word{} ", random.random_range(0..8) * random.random_range(1..4));
    let entries =
        (0..2000).map(|id| doc! { "_id": id, "text": String::from_iter((0..5 + id % 30).map(|_| generate_word())) });
    database.send_command(&doc! { "insert": "entries", "documents": entries.collect::<Vec<_>>() });
    for search in ["word0 word6", "word2 word4 word6", "word0 word2 word3 word21", "word0 word6 -word7", "word0 absent"]
    {
        let mut find_best = |limit: usize| {
            let options = format!(
                "projection: {{score: {{$meta: 'textScore'}}}}, sort: {{score: {{$meta: 'textScore'}}}}, limit: {limit}"
            );
            let reply = database
                .run_command(&format!("{{find: 'entries', filter: {{$text: {{$search: '{search}'}}}}, {options}}}"));
            reply.get_array("results").unwrap().clone()
        };
        let all_results = find_best(0);
        for limit in [1, 20, 500, 5000] {
            assert!(find_best(limit).iter().eq(all_results.iter().take(limit)), "search={search} limit={limit}");
        }
    }
}

#[test]
fn return_each_document_on_one_page_without_a_sort() {
    let mut database = create_entries();
    for search in ["rain", "rain walk"] {
        let mut ids = std::collections::BTreeSet::new();
        for skip in (0..800).step_by(100) {
            let filter = format!("{{$text: {{$search: '{search}'}}}}");
            let reply =
                database.run_command(&format!("{{find: 'entries', filter: {filter}, skip: {skip}, limit: 100}}"));
            ids.extend(
                reply
                    .get_array("results")
                    .unwrap()
                    .iter()
                    .map(|result| result.as_document().unwrap().get_i32("_id").unwrap()),
            );
        }
        assert_eq!(ids.len(), 800, "{search}");
    }
}

#[test]
fn distinguish_and_order_keys_of_any_length() {
    let mut database = Database::default();
    database.run_command("{createIndexes: 'entries', indexes: [{key: {text: 'text'}}]}");
    let mut ids = Vec::from_iter((0..24).flat_map(|length| ["", "a", "z"].map(|end| "k".repeat(length) + end)));
    ids.sort();
    let entries = ids
        .iter()
        .enumerate()
        .map(|(index, id)| doc! { "_id": id, "text": if index % 2 == 0 { "rain walk" } else { "rain fog" } });
    database.send_command(&doc! { "insert": "entries", "documents": entries.collect::<Vec<_>>() });
    let filter = doc! { "$text": { "$search": "rain walk -fog" } };
    let reply = database.run_to_completion(&doc! { "find": "entries", "filter": filter, "projection": { "_id": 1 } });
    assert_eq!(reply, doc! { "results": Vec::from_iter(ids.iter().step_by(2).map(|id| doc! { "_id": id })) });
}

#[test]
fn write_only_the_changed_terms() {
    let mut database = create_entries();
    for (change, write_count) in [("mood: 1", 1), ("text: 'The morning walks: topic9'", 3), ("text: 7", 4)] {
        database
            .run_command(&format!("{{update: 'entries', updates: [{{q: {{_id: 0}}, u: {{$set: {{{change}}}}}}}]}}"));
        assert_eq!(database.keyspace.undo_log.len(), write_count, "{change}");
    }
}

#[test]
fn find_a_word_above_the_limit_on_keys() {
    let (mut database, word) = (create_entries(), "x".repeat(20_000));
    database.run_command(&format!(
        "{{insert: 'entries', documents: [{{_id: 'a', text: '{word}a'}}, {{_id: 'b', text: '{word}b'}}]}}"
    ));
    database.check_results(
        &format!("{{find: 'entries', filter: {{$text: {{$search: '{word}b'}}}}, projection: {{_id: 1}}}}"),
        "[{_id: 'b'}]",
    );
}

#[test]
fn match_a_rebuilt_index_and_catch_phantoms_after_random_writes() {
    let mut changed_count = 0;
    for seed in 0..20 {
        let (mut generator, mut database) = (Generator::new(seed), Database::default());
        let definition = generator.generate_documents("<create_text_index>").remove(0);
        database.send_command(&definition);
        database.send_command(&generator.generate_documents("<insert_texts>")[0]);
        for _ in 0..100 {
            let [read, write] = generator
                .generate_documents("{count: 'items', query: <text_filter>}, <text_write>")
                .try_into()
                .unwrap();
            database.keyspace.read_ranges = Some(Vec::new());
            let (reply, read_ranges) = (database.send_command(&read), database.keyspace.read_ranges.take().unwrap());
            database.send_command(&write);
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

#[test]
fn rebuild_the_index_for_a_schema_with_other_weights() {
    let mut database = Database::default();
    database.run_command("{create: 'entries', collation: {locale: 'de'}}");
    database.run_command("{insert: 'entries', documents: [{_id: 1, text: 'walks'}]}");
    let search =
        "{find: 'entries', filter: {$text: {$search: 'walk'}}, projection: {_id: 1, score: {$meta: 'textScore'}}}";
    for weight in [1, 1, 4] {
        let schema = parse_document(&format!(
            "{{entries: {{indexes: [{{key: {{text: 'text'}}, weights: {{text: {weight}}}}}]}}}}"
        ));
        database.adopt_schema(&schema.to_vec().unwrap()).unwrap();
        database.check_results(search, &format!("[{{_id: 1, score: {weight}.0}}]"));
    }
    database.check_error("{createIndexes: 'entries', indexes: [{key: {title: 'text'}}]}", 85, "only one text index");
}

#[test]
fn reject_an_index_of_another_tokenizer_version() {
    let mut database = create_entries();
    let definitions = database.keyspace.rows.get_mut(hearthdb_query::METADATA_KEY).unwrap();
    let (mut bytes, name) = (definitions.to_vec(), b"tokenizerVersion\0");
    let offset = bytes.windows(name.len()).position(|window| window == name).unwrap() + name.len();
    bytes[offset] += 1;
    *definitions = bytes.into();
    database.check_error("{find: 'entries', filter: {$text: {$search: 'walk'}}}", 1, "tokenizerVersion=3");
}
