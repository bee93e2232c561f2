//! `count` and `distinct`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use hearthdb_document::path::visit_values;
use hearthdb_document::{CowValue, Document, Result, Writer};

use super::iter_options;
use crate::StatementOutput;
use crate::query::Query;
use crate::statement::Statement;

/// Parses the options of either command.
pub(super) fn parse_query(command: Document<'_>) -> Result<Query<'_>> {
    let mut query = Query::from_command(command)?;
    for (name, value) in iter_options(command) {
        match (super::get_command_name(command), name) {
            (_, b"query") => query.filter = value.require_document(name)?,
            (b"count", b"skip") => query.skip = value.require_count(name)?,
            (b"count", b"limit") => {
                query.limit = value.to_f64().map_or(value, |limit| limit.abs().into()).require_count(name)?
            }
            (b"count", b"fields") | (b"distinct", b"key") => {}
            _ => query.set_common_option(command, name, value)?,
        }
    }
    Ok(query)
}

pub(super) fn count_documents(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    let query = parse_query(command)?;
    let count = query.with_source(statement, |source| {
        let selection = query.parse_selection(&source.scope)?;
        let mut scan = source.start_scan(&selection)?;
        scan.needs_documents = false;
        scan.count_documents(source, &selection)
    })?;
    Ok(StatementOutput::from_fields(&build_document! { "n" => count }))
}

pub(super) fn list_distinct_values(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    let (query, path) = (parse_query(command)?, command.get("key").require_str("key")?);
    let mut values = BTreeMap::new();
    let mut size_bytes = 0;
    query.with_source(statement, |source| {
        source.read_documents(&query.parse_selection(&source.scope)?, &mut |document| {
            visit_values(Document::new(&document).into(), Some(path.as_bytes()), &mut |value| {
                statement.environment.charge_work(100)?;
                if let Entry::Vacant(entry) = values.entry(source.scope.encode_key(value)?) {
                    entry.insert(value.to_owned_value());
                    // An element's header and fixed-size part take at most this many bytes.
                    size_bytes += 25 + value.get_payload_bytes();
                }
                statement.check_result_size(size_bytes)
            })?;
            Ok(true)
        })
    })?;
    let mut reply = Writer::with_capacity(size_bytes + 64);
    reply.append_array("values", values.values().map(CowValue::as_value));
    Ok(StatementOutput::from_reply(reply))
}
