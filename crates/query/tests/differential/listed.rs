//! Enumerates unusual arguments and options. Each reply must equal MongoDB's, or reject the command as unsupported.
//!
//! A file in `listed/` has one command per line, in JSON5. `<<a || b>>` stands for each of its alternatives in turn,
//! and `name := a || b` makes `name` stand for them there. A line that starts with `=` is an expression, which is evaluated on the
//! collection `one`. A line with several commands repeats all of them for each combination. Errors are equal whatever
//! their codes, because MongoDB has a separate code for almost every malformed argument.

use std::collections::BTreeMap;

use bson::{Document, doc};

use crate::support::{Database, Server, parse_json};
use crate::{DIGEST_LENGTH, compute_digest, mongod, normalization};

/// Recorded in place of a digest for a line that MongoDB runs and HearthDB rejects.
const REJECTION_MARKER: &str = "----";

fn expand_alternatives(template: &str, definitions: &BTreeMap<&str, &str>, output: &mut Vec<String>) {
    let Some((prefix, rest)) = template.split_once("<<") else { return output.push(template.to_owned()) };
    let (reference, suffix) = rest.split_once(">>").unwrap();
    for alternative in reference.split(" || ").flat_map(|item| definitions.get(item).unwrap_or(&item).split(" || ")) {
        expand_alternatives(&[prefix, alternative, suffix].concat(), definitions, output);
    }
}

fn read_cases(path: &str) -> Vec<String> {
    let text = std::fs::read_to_string(path).unwrap();
    let (mut definitions, mut cases) = (BTreeMap::new(), Vec::new());
    for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        match line.split_once(" := ") {
            Some((name, alternatives)) => _ = definitions.insert(name, alternatives),
            None => expand_alternatives(line, &definitions, &mut cases),
        }
    }
    cases
}

struct Outcome {
    replies: Document,
    error_message: Option<String>,
}

impl Outcome {
    fn is_rejection(&self) -> bool {
        self.error_message.as_ref().is_some_and(|message| message.contains("not support"))
    }
}

fn run_case(server: &mut dyn Server, case: &str) -> Outcome {
    let commands = match case.strip_prefix('=') {
        Some(expression) => {
            format!("[{{aggregate: 'one', pipeline: [{{$replaceWith: {{result: {expression}}}}}], cursor: {{}}}}]")
        }
        None => format!("[{case}]"),
    };
    let (mut replies, mut error_message) = (Vec::new(), None);
    for command in parse_json(&commands).as_array().unwrap() {
        let mut command = command.as_document().unwrap().clone();
        let comment = command.remove("comment").map(|comment| comment.to_string()).unwrap_or_default();
        let reply = server.run_to_completion(&command);
        let error = reply.get_array("writeErrors").map_or(&reply, |errors| errors[0].as_document().unwrap());
        if let Ok(message) = error.get_str("errmsg") {
            error_message.get_or_insert(message.to_owned());
            replies.push(doc! { "failed": true });
        } else if !comment.contains("any_reply") && !command.contains_key("drop") {
            replies.push(normalization::normalize_reply(reply, &comment));
        }
    }
    Outcome { replies: doc! { "replies": replies }, error_message }
}

fn record_digests(name: &str, cases: &[String], address: &str) -> String {
    let (mut server, mut database) =
        (mongod::Connection::open(address, &format!("listed_{name}")), Database::default());
    let (mut digests, mut difference_count) = (String::new(), 0);
    for (index, case) in cases.iter().enumerate() {
        let (expected, actual) = (run_case(&mut server, case), run_case(&mut database, case));
        let mut digest = compute_digest(&expected.replies);
        if digest != compute_digest(&actual.replies) {
            let describe = |outcome: &Outcome| {
                format!("{} {:.150}", outcome.replies, outcome.error_message.as_deref().unwrap_or(""))
            };
            let status = if actual.is_rejection() { "refused" } else { "DIFFERENT" };
            println!("{name} {status}: {case}\texpected {}\tactual {}", describe(&expected), describe(&actual));
            difference_count += usize::from(!actual.is_rejection());
            digest = REJECTION_MARKER.to_owned();
        }
        digests += &digest;
        digests.extend((index % 30 == 29).then_some('\n'));
    }
    println!("{name}: {difference_count} differences in {} cases", cases.len());
    assert_eq!(difference_count, 0);
    digests + "\n"
}

pub fn check_listed_cases(name: &str) {
    let directory = format!("{}/tests/differential", env!("CARGO_MANIFEST_DIR"));
    let cases = read_cases(&format!("{directory}/listed/{name}.txt"));
    let recording_path = format!("{directory}/recorded/listed_{name}.txt");
    if let Ok(address) = std::env::var("MONGOD_ADDRESS") {
        std::fs::write(&recording_path, record_digests(name, &cases, &address)).unwrap();
    }
    let digests = std::fs::read_to_string(recording_path).unwrap().replace('\n', "");
    assert_eq!(digests.len(), cases.len() * DIGEST_LENGTH, "the cases have changed: set MONGOD_ADDRESS");
    let mut database = Database::default();
    for (index, case) in cases.iter().enumerate() {
        let outcome = run_case(&mut database, case);
        let Outcome { replies, error_message } = &outcome;
        match &digests[index * DIGEST_LENGTH..][..DIGEST_LENGTH] {
            REJECTION_MARKER => assert!(outcome.is_rejection(), "{case} returned {replies} {error_message:?}"),
            digest => assert_eq!(compute_digest(replies), digest, "{case} returned {replies} {error_message:?}"),
        }
    }
}
