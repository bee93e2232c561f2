//! Runs generated commands, and compares the replies with those of MongoDB 7.0.
//!
//! By default the expected replies are the digests in `recorded/`. With `MONGOD_ADDRESS=host:port` they come from
//! that server, in databases named `differential_*`, and each difference is printed in full. If there are none, the
//! digests are recorded again. `SEED_COUNT` then runs more seeds than are recorded.

#[path = "../support/mod.rs"]
mod support;

mod listed;
mod mongod;
mod normalization;

use std::fmt::Write;

use bson::{Document, doc};
use sha2::{Digest, Sha256};
use support::grammar::Generator;
use support::{Database, Server};

const RECORDED_SEED_COUNT: u64 = 12;
const DIGEST_LENGTH: usize = 4;

fn compute_digest(document: &Document) -> String {
    format!("{:x}", Sha256::digest(document.to_vec().unwrap()))[..DIGEST_LENGTH].to_owned()
}

fn run_commands(server: &mut dyn Server, commands: &[Document]) -> Vec<Document> {
    let replies = commands.iter().cloned().map(|mut command| {
        let comment = command.remove("comment").map(|comment| comment.to_string()).unwrap_or_default();
        normalization::normalize_reply(server.run_to_completion(&command), &comment)
    });
    replies.collect()
}

fn generate_commands(scenario: &str, seed: u64) -> Vec<Document> {
    Generator::new(seed).generate_documents(&format!("<{scenario}>"))
}

/// Returns one line per seed: the digest of the commands, and the concatenated digests of the replies.
fn compare_with_server(scenario: &str, address: &str) -> String {
    let [first_seed, seed_count] =
        ["FIRST_SEED", "SEED_COUNT"].map(|name| std::env::var(name).map_or(0, |text| text.parse::<u64>().unwrap()));
    let (mut recording, mut command_count, mut difference_count) = (String::new(), 0, 0);
    for seed in (0..RECORDED_SEED_COUNT).chain(first_seed.max(RECORDED_SEED_COUNT)..first_seed + seed_count) {
        let commands = generate_commands(scenario, seed);
        let expected_replies = run_commands(&mut mongod::Connection::open(address, scenario), &commands);
        let actual_replies = run_commands(&mut Database::default(), &commands);
        for (index, (expected, actual)) in expected_replies.iter().zip(&actual_replies).enumerate() {
            if expected.to_vec().unwrap() != actual.to_vec().unwrap() {
                let report = doc! { "seed": seed as i32, "index": index as i32, "command": &commands[index], "expected": expected, "actual": actual };
                println!("{scenario} {}", bson::Bson::from(report).into_canonical_extjson());
                difference_count += 1;
            }
        }
        command_count += commands.len();
        if seed < RECORDED_SEED_COUNT {
            let digests: String = expected_replies.iter().map(compute_digest).collect();
            writeln!(recording, "{} {digests}", compute_digest(&doc! { "commands": commands })).unwrap();
        }
    }
    println!("{scenario}: {difference_count} differences in {command_count} commands");
    assert_eq!(difference_count, 0);
    recording
}

fn check_scenario(scenario: &str) {
    let path = format!("{}/tests/differential/recorded/{scenario}.txt", env!("CARGO_MANIFEST_DIR"));
    if let Ok(address) = std::env::var("MONGOD_ADDRESS") {
        std::fs::write(&path, compare_with_server(scenario, &address)).unwrap();
    }
    let recording = std::fs::read_to_string(path).unwrap();
    assert_eq!(recording.lines().count() as u64, RECORDED_SEED_COUNT);
    for (seed, line) in (0..).zip(recording.lines()) {
        let commands = generate_commands(scenario, seed);
        let (command_digest, reply_digests) = line.split_once(' ').unwrap();
        assert_eq!(
            compute_digest(&doc! { "commands": &commands }),
            command_digest,
            "the commands have changed: set MONGOD_ADDRESS"
        );
        for (index, reply) in run_commands(&mut Database::default(), &commands).iter().enumerate() {
            let expected_digest = &reply_digests[index * DIGEST_LENGTH..][..DIGEST_LENGTH];
            assert_eq!(compute_digest(reply), expected_digest, "seed {seed}: {} returned {reply}", commands[index]);
        }
    }
}

macro_rules! define_tests {
    ($($name:ident => $scenario:literal,)*) => {$(
        #[test]
        fn $name() {
            check_scenario($scenario);
        }
    )*};
}

define_tests! {
    compare_queries => "queries",
    compare_indexed_queries => "indexed_queries",
    compare_flat_queries => "flat_queries",
    compare_projections => "projections",
    compare_updates => "updates",
    compare_indexed_writes => "indexed_writes",
    compare_expressions => "expressions",
    compare_pipelines => "pipelines",
    compare_validators => "validators",
    compare_collations => "collations",
    compare_definitions => "definitions",
    compare_geo_queries => "geo_queries",
    compare_text_searches => "text_searches",
    compare_planned_queries => "planned_queries",
    compare_rewritten_pipelines => "rewritten_pipelines",
}

macro_rules! define_listed_tests {
    ($($name:ident => $file:literal,)*) => {$(
        #[test]
        fn $name() {
            listed::check_listed_cases($file);
        }
    )*};
}

define_listed_tests! {
    compare_listed_definitions => "definitions",
    compare_listed_collations => "collations",
    compare_listed_commands => "commands",
    compare_listed_expressions => "expressions",
    compare_listed_dates => "dates",
    compare_listed_stages => "stages",
    compare_listed_patterns => "patterns",
    compare_listed_values => "values",
    compare_listed_views => "views",
    compare_listed_outputs => "outputs",
    compare_listed_analytics => "analytics",
    compare_listed_geo => "geo",
    compare_listed_text => "text",
    compare_listed_edge_cases => "edge_cases",
}
