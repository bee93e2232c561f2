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
