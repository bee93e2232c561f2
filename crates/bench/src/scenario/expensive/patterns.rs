//! Regular expressions that are slow to compile or to match, in each place that accepts one.

use super::dataset::TEXT_COUNT;
use super::operation::Builder;
use bson::{Bson, doc};
use rand::Rng;

/// Patterns that applications contain by accident.
const COMMON_PATTERNS: [&str; 16] = [
    r"(?=.*lake)(?=.*river)",
    r"^(?=.*\d)(?=.*[A-Z])(?!.*\s\s).*z$",
    r"(a+)+$",
    r"^(\w+\s?)*$",
    r"^([a-z0-9]+[._-]?)*@[a-z]+\.com$",
    r".*.*.*=.*",
    r"\s*\S+\s*;$",
    r"(\w+)\s+(?:.*\s)?\1\1",
    r"<(\w+)[^>]*>.*?</\1>",
    r"\((?:[^()]|(?R))*\)$",
    r"(a(?1)?(?1)?)c",
    r"^((.)(?1)\2|.?)$",
    r"(?<![a-z])(?:.|\n)*?missing",
    r"(?:\p{L}\p{M}*|\X)+\d{9}",
    r"(?:a{1,50}){1,50}b",
    r"\b(\w)(?=.*\1)(?=.*\b\1\1\1)",
];
const ATOMS: [&str; 12] = ["a", ".", r"\w", r"\s", r"\S", "[a-z]", "[^!]", r"\p{L}", "(?:a|aa)", r"\X", "e", r"\("];
const QUANTIFIERS: [&str; 9] = ["", "*", "+", "?", "*?", "+?", "++", "{2,30}", "{8}"];

/// Returns a fragment for the inside of group 1. A recursive call follows an atom, so that it consumes input.
fn generate_fragment(builder: &mut Builder, depth: u32) -> String {
    let quantifier = builder.choose_item(&QUANTIFIERS);
    let atom = builder.choose_item(&ATOMS);
    if depth == 0 {
        return format!("{atom}{quantifier}");
    }
    let (left, right) = (generate_fragment(builder, depth - 1), generate_fragment(builder, depth - 1));
    match builder.choose_index(8) {
        0 | 1 => format!("(?:{left}{right}){quantifier}"),
        2 => format!("(?:{left}|{right}){quantifier}"),
        3 => format!("(?={left}){right}"),
        4 => format!("(?!{left}){right}"),
        5 => format!("(?>{left}){right}"),
        6 => format!(r"{atom}\g<1>?{left}\g<1>?"),
        _ => format!("{left}{right}"),
    }
}

pub fn generate_pattern(builder: &mut Builder) -> String {
    match builder.choose_index(8) {
        0..3 => builder.choose_item(&COMMON_PATTERNS).into(),
        3 => Vec::from_iter((0..builder.sample_count(2500)).map(|index| format!(r"\w+{index}"))).join("|"),
        4 => format!(r"(?:\p{{L}}{{1,{}}}\s?){{{}}}#", builder.sample_count(1000), builder.sample_count(200)),
        _ => {
            let depth = builder.rng.random_range(1..=4);
            let suffix = builder.choose_item(&["$", r"\1#", "b", r"\d{4}"]);
            format!("({}){suffix}", generate_fragment(builder, depth))
        }
    }
}

pub fn add_search(builder: &mut Builder) {
    let (pattern, options) = (generate_pattern(builder), builder.choose_item(&["", "", "i", "s", "im"]));
    let text_id = builder.choose_index(TEXT_COUNT);
    let condition = doc! {"$regex": &pattern, "$options": options};
    builder.sample_session_count(16);
    match builder.choose_index(7) {
        0 | 1 => builder.add_command(doc! {"find": "texts", "filter": {"_id": text_id, "text": condition}}),
        2 => builder.add_command(doc! {"count": "texts", "query": {"text": {"$not": condition}}}),
        3 => builder.add_command(doc! {"count": "items", "query": {"name": condition}}),
        4 => {
            let conditions =
                (0..builder.sample_count(200)).map(|_| doc! {"text": {"$regex": generate_pattern(builder)}});
            let filter = doc! {"_id": text_id, "$or": Bson::from_iter(conditions)};
            builder.add_command(doc! {"find": "texts", "filter": filter, "projection": {"_id": 1}});
        }
        5 => {
            let operator = builder.choose_item(&["$regexMatch", "$regexFind", "$regexFindAll"]);
            let result = doc! {operator: {"input": "$text", "regex": pattern, "options": options}};
            builder
                .add_aggregate("texts", vec![doc! {"$match": {"_id": text_id}}, doc! {"$project": {"result": result}}]);
        }
        _ => {
            // The pattern differs for each document, so no compiled pattern can be reused.
            let pattern = doc! {"$concat": [{"$literal": pattern}, "|", {"$toString": "$_id"}, "#"]};
            let filter = doc! {"$expr": {"$regexMatch": {"input": "$name", "regex": pattern}}};
            builder.add_command(doc! {"count": "items", "query": filter});
        }
    }
}
