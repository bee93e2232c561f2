//! What the other layers may know about a command without parsing it: its properties, its shape and its plan.

use std::fmt::{self, Write};

use hearthdb_document::{Document, Value};

use crate::commands::{find_output_stage, get_command_name};
use crate::metadata::Collection;
use crate::planner::{Order, Plan};

/// A shape or a comment is cut off at about this length, which also bounds the time to format it.
const MAX_TEXT_BYTES: usize = 1024;
const MAX_NAME_BYTES: usize = 128;
/// The fields of a command that are about the session or the transport.
const GENERIC_FIELDS: [&[u8]; 8] = [
    b"lsid",
    b"txnNumber",
    b"autocommit",
    b"startTransaction",
    b"readConcern",
    b"writeConcern",
    b"recoveryToken",
    b"comment",
];
/// A plan summary names the indexes of at most this many key ranges.
const MAX_SUMMARIZED_RANGES: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommandProperties {
    /// It must be passed to `continue_cursor`.
    pub continues_cursor: bool,
    /// If a run writes nothing, a delayed duplicate does no harm, so the run needs no stored outcome.
    pub is_idempotent: bool,
    /// Its output can have `is_unfinished`. The next step must wait until the previous one is applied.
    pub runs_in_steps: bool,
    /// It may store a document, to which a validator applies.
    pub stores_documents: bool,
    /// It restores indexes, with which a schema may have taken the database past its size limit.
    pub ignores_size_limit: bool,
}

/// Reads only the command's name, and the stages of an `aggregate`.
#[inline]
pub fn get_command_properties(command: &[u8]) -> CommandProperties {
    let name = get_command_name(Document::new(command));
    CommandProperties {
        continues_cursor: name == b"getMore",
        is_idempotent: matches!(name, b"create" | b"createIndexes" | b"restoreCollection"),
        ignores_size_limit: name == b"restoreCollection",
        stores_documents: matches!(name, b"insert" | b"update" | b"findAndModify" | b"findandmodify")
            || (name == b"aggregate" && find_output_stage(Document::new(command)).is_some()),
        runs_in_steps: matches!(name, b"createIndexes" | b"compact" | b"restoreCollection"),
    }
}

/// Returns one line with the command's name, its collection, and the field names and operators of its arguments,
/// such as `{find: "users", filter: {age: {$in: [?]}}, limit: ?}`. It has no other value and no generic field.
pub fn format_command_shape(command: &[u8]) -> String {
    let mut shape = String::from("{");
    let fields = Document::new(command).iter().enumerate();
    for (index, (name, value)) in fields.take(64) {
        if index > 0 && (name.starts_with(b"$") || GENERIC_FIELDS.contains(&name)) {
            continue;
        }
        if !write_field_name(&mut shape, name, index) {
            break;
        }
        match (index, name, value) {
            (0, _, Value::String(collection_name)) | (_, b"collection", Value::String(collection_name)) => {
                shape.push('"');
                write_escaped(&mut shape, collection_name, MAX_NAME_BYTES);
                shape.push('"');
            }
            (_, b"documents", _) => shape.push_str("[?]"),
            _ => write_shape(&mut shape, value),
        }
    }
    shape + "}"
}

/// Returns the `comment` of a command that still has its generic fields, as one line of bounded length.
pub fn format_command_comment(command: &[u8]) -> Option<String> {
    let mut text = String::new();
    match Document::new(command).get("comment") {
        Value::Missing => return None,
        Value::String(comment) => write_escaped(&mut text, comment, MAX_TEXT_BYTES),
        comment => write_escaped(&mut text, comment.to_string().as_bytes(), MAX_TEXT_BYTES),
    }
    Some(text)
}

fn write_escaped(output: &mut String, text: &[u8], max_bytes: usize) {
    for character in String::from_utf8_lossy(&text[..text.len().min(max_bytes)]).chars() {
        match character {
            '"' | '\'' => output.push(character),
            _ => output.extend(character.escape_debug()),
        }
    }
    if text.len() > max_bytes {
        output.push_str("...");
    }
}

/// Starts item `index` of a container. Returns false if the shape is full.
fn start_item(shape: &mut String, index: usize) -> bool {
    let has_capacity = shape.len() < MAX_TEXT_BYTES;
    if index > 0 {
        shape.push_str(", ");
    }
    if !has_capacity {
        shape.push_str("...");
    }
    has_capacity
}

fn write_field_name(shape: &mut String, name: &[u8], index: usize) -> bool {
    let has_capacity = start_item(shape, index);
    if has_capacity {
        write_escaped(shape, name, MAX_NAME_BYTES);
        shape.push_str(": ");
    }
    has_capacity
}

fn write_shape(shape: &mut String, value: Value<'_>) {
    match value {
        Value::Document(document) => {
            shape.push('{');
            for (index, (name, value)) in document.iter().enumerate() {
                if !write_field_name(shape, name, index) {
                    break;
                }
                write_shape(shape, value);
            }
            shape.push('}');
        }
        Value::Array(array) => {
            shape.push('[');
            // A run of scalars is one `?`, so that `$in` lists of any length have the same shape.
            let (mut item_count, mut follows_scalar) = (0, false);
            for element in array.iter_values().take(32) {
                let is_scalar = element.as_container().is_none();
                if std::mem::replace(&mut follows_scalar, is_scalar) && is_scalar {
                    continue;
                }
                if !start_item(shape, item_count) {
                    break;
                }
                write_shape(shape, element);
                item_count += 1;
            }
            shape.push(']');
        }
        _ => shape.push('?'),
    }
}

/// Formats as `COLLSCAN`, `IDHACK`, `EOF`, `TEXT`, `GEO_NEAR` or `IXSCAN { a: 1 }`, followed by `, SORT` if the plan sorts in memory.
pub(crate) struct PlanSummary<'a> {
    pub collection: Option<&'a Collection<'a>>,
    pub plan: &'a Plan,
}

impl fmt::Display for PlanSummary<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(collection) = self.collection.filter(|_| !self.plan.ranges.is_empty()) else {
            return formatter.write_str("EOF");
        };
        let ranges = self.plan.ranges.iter().rev().take(MAX_SUMMARIZED_RANGES);
        let mut indexes: Vec<_> = ranges.filter_map(|range| collection.find_index_of_key(&range.start)).collect();
        indexes.sort_by_key(|index| index.id);
        indexes.dedup_by_key(|index| index.id);
        let mut summary = String::new();
        match (&indexes[..], &self.plan.ranges[..]) {
            _ if self.plan.near.is_some() => summary.push_str("GEO_NEAR"),
            _ if self.plan.text.is_some() => summary.push_str("TEXT"),
            _ if self.plan.is_collection_scan => summary.push_str("COLLSCAN"),
            ([index], [range]) if index.is_primary && range.end.is_none() => summary.push_str("IDHACK"),
            _ => {
                for (position, index) in indexes.iter().enumerate() {
                    if !start_item(&mut summary, position) {
                        break;
                    }
                    summary.write_str("IXSCAN ")?;
                    write_escaped(&mut summary, Value::Document(index.key).to_string().as_bytes(), MAX_TEXT_BYTES);
                }
            }
        }
        write!(formatter, "{summary}{}", if self.plan.order == Order::Sorted { "" } else { ", SORT" })
    }
}
