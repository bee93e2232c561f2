//! Checks that the shortcuts for literal text in regular expressions change no result.

mod support;

use bson::doc;
use support::{Database, Server};

#[test]
fn match_patterns_with_a_leading_literal_like_those_without() {
    let mut database = Database::default();
    let texts = ["", "a", "ab", "abb", "xaby", "a.b", "a\nb", "b\nab", "AB", "aé", "a b", "a]}"];
    let documents = Vec::from_iter(texts.map(|text| doc! { "_id": text }));
    database.send_command(&doc! { "insert": "items", "documents": documents });
    let patterns = r"ab ab? ab* ab+ ab{0} ab$ a.b a\.b a\Q.\Eb a\Qb\E? ab(?#)? a(?i)B aé aé? a\nb a]} ^ab ab|y";
    for pattern in patterns.split(' ') {
        for options in ["", "i", "m", "s", "x"] {
            let [actual, expected] = [pattern.to_owned(), format!("(?:{pattern})")].map(|pattern| {
                let filter = doc! { "_id": { "$regex": pattern, "$options": options } };
                database.run_to_completion(&doc! { "find": "items", "filter": filter })
            });
            assert_eq!(actual, expected, "pattern={pattern:?} options={options:?}");
        }
    }
}

#[test]
fn accept_the_patterns_of_the_first_release_in_a_validator() {
    for pattern in [r"^[\\w-.]+", r"^[\\x{e0}-\\x{ff}\\u0100]+$", r"^\\u{e9}"] {
        let mut database = Database::default();
        let validator = format!("{{$expr: {{$regexMatch: {{input: '$text', regex: '{pattern}'}}}}}}");
        database.run_command(&format!("{{create: 'notes', validator: {validator}}}"));
        let text = if pattern.contains('w') { "a-b" } else { "é" };
        database.run_command(&format!("{{insert: 'notes', documents: [{{text: '{text}'}}]}}"));
        database.check_error("{insert: 'notes', documents: [{text: '!'}]}", 121, "violates the validator of");
    }
}
