//! Removes from a reply what may differ between servers. Numeric types, field order and error codes remain.

use std::collections::BTreeMap;

use bson::{Bson, Document, doc};
use hearthdb_document::key_encoding::encode_key;

/// Prose, diagnostics, the database's name and the version of the collation library.
const IGNORED_FIELDS: [&str; 6] = ["errmsg", "errInfo", "note", "msg", "ns", "version"];
/// MongoDB reports a path collision at a projected `$slice` as a wrong number of operands.
const PATH_COLLISION_CODES: [i32; 3] = [31250, 31249, 28667];

/// `comment` names the orders that may differ.
pub fn normalize_reply(mut reply: Document, comment: &str) -> Document {
    if let Ok(code) = reply.get_i32("code") {
        return doc! { "code": if PATH_COLLISION_CODES.contains(&code) { PATH_COLLISION_CODES[0] } else { code } };
    }
    // On a view, MongoDB has an int here.
    if let Ok(number) = reply.get_i32("ok") {
        reply.insert("ok", f64::from(number));
    }
    // Only the order of the fields inside results is significant.
    sort_fields(&mut reply);
    for error in reply.get_array_mut("writeErrors").into_iter().flatten().filter_map(Bson::as_document_mut) {
        // Under a collation MongoDB reports the sort key, not the value.
        if error.contains_key("collation") {
            *error = doc! { "index": error.get("index"), "code": error.get("code") };
        }
    }
    normalize_document(&mut reply, comment.contains("any_field_order"));
    if let (true, Ok(results)) = (comment.contains("unordered"), reply.get_array_mut("results")) {
        results.sort_by_cached_key(encode_bson);
    }
    if let Ok(values) = reply.get_array_mut("values") {
        normalize_set(values);
    }
    reply
}

fn encode_bson(value: &Bson) -> Vec<u8> {
    doc! { "": value }.to_vec().unwrap()
}

/// A set has no order, and any of several equal values, such as 1 and 1.0, can represent them.
fn normalize_set(values: &mut [Bson]) {
    for value in values.iter_mut() {
        let key = encode_key(hearthdb_document::Document::new(&encode_bson(value)).get(""), None);
        *value = key.escape_ascii().to_string().into();
    }
    values.sort_by_cached_key(encode_bson);
}

fn sort_fields(document: &mut Document) {
    *document = std::mem::take(document).into_iter().collect::<BTreeMap<_, _>>().into_iter().collect();
}

fn normalize_document(document: &mut Document, sorts_fields: bool) {
    for name in IGNORED_FIELDS {
        document.remove(name);
    }
    if sorts_fields {
        sort_fields(document);
    }
    document.iter_mut().for_each(|(_, value)| normalize_value(value, sorts_fields));
    if let Ok(values) = document.get_array_mut("set") {
        normalize_set(values);
    }
}

fn normalize_value(value: &mut Bson, sorts_fields: bool) {
    match value {
        Bson::Document(document) => normalize_document(document, sorts_fields),
        Bson::Array(values) => values.iter_mut().for_each(|value| normalize_value(value, sorts_fields)),
        Bson::Double(number) if number.is_nan() => *number = f64::NAN,
        _ => {}
    }
}
