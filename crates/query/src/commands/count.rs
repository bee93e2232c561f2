//! `count` and `distinct`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use hearthdb_document::key_encoding::{KeyBuffer, advance_past_prefix, measure_heap_bytes};
use hearthdb_document::path::{validate_field_path, visit_values};
use hearthdb_document::{CowValue, Document, RequiredFields, Result, Selection, Value, Writer};

use super::iter_options;
use crate::StatementOutput;
use crate::index_entry::get_document_key;
use crate::keyspace::KeyRange;
use crate::metadata::{Collection, Index};
use crate::query::{Query, Source};
use crate::statement::Statement;

/// Parses the options of either command.
pub(super) fn parse_query(command: Document<'_>) -> Result<Query<'_>> {
    let mut query = Query { ignores_order: true, ..Query::from_command(command)? };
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
        let selection = Selection { required_fields: RequiredFields::NONE, ..query.parse_selection(&source.scope)? };
        if let Some(view) = source.find_view() {
            let mut count = 0;
            let count_document = &mut |_| {
                count += 1;
                Ok(true)
            };
            return source.read_view(view, &selection, count_document).map(|()| count);
        }
        if let Some(collection) = source.collection
            && statement.context.disputed_time_ms.is_none()
            && query.filter.is_empty()
            && (query.skip, query.limit, query.hint) == (0, 0, Value::Missing)
        {
            let id = collection.record.id;
            return Ok(statement.measure_rows([id])?.get_totals(id).row_count as usize);
        }
        let mut scan = source.start_scan(&selection)?;
        scan.needs_documents = false;
        scan.count_documents(source, &selection)
    })?;
    Ok(StatementOutput::from_fields(&build_document! { "n" => count }))
}

pub(super) fn list_distinct_values(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    let (query, path) = (parse_query(command)?, command.get("key").require_str("key")?);
    let mut values = BTreeMap::new();
    let (mut size_bytes, mut memory) = (0, statement.environment.create_reservation());
    validate_field_path(path.as_bytes())?;
    query.with_source(statement, |source| {
        let mut add_value = |value: Value<'_>| {
            statement.environment.charge_work(100)?;
            if let Entry::Vacant(entry) = values.entry(source.scope.encode_key(value)?) {
                // The entry of a B-tree whose nodes are two thirds full, and the value's two copies.
                memory.grow(144 + measure_heap_bytes(entry.key()) + 2 * value.get_payload_bytes())?;
                entry.insert(value.to_owned_value());
                // A lower bound: a type, a name and its terminator.
                size_bytes += 3 + value.get_payload_bytes();
            }
            statement.check_result_size(size_bytes)
        };
        if query.filter.is_empty()
            && query.hint.is_missing()
            && let Some(index) = source.find_distinct_index(path.as_bytes())
        {
            return visit_distinct_keys(source, index, add_value);
        }
        let required_fields = RequiredFields::from_path(path.as_bytes());
        source.read_documents(
            &Selection { required_fields, ..query.parse_selection(&source.scope)? },
            &mut |document| {
                statement.environment.charge_work(document.len() / 16 + path.len())?;
                visit_values(Document::new(&document).into(), Some(path.as_bytes()), &mut add_value).map(|()| true)
            },
        )
    })?;
    statement.environment.charge_work(100 * values.len() + size_bytes / 8)?;
    // The rest of an element's header and its fixed-size part take at most 22 bytes.
    let mut reply = Writer::with_capacity(size_bytes + 22 * values.len() + 64);
    reply.append_array("values", values.values().map(CowValue::as_value));
    statement.check_result_size(reply.get_size_bytes())?;
    Ok(StatementOutput::from_reply(reply))
}

/// Visits the values of the first field of `index`. It reads one entry per value, and skips the others.
fn visit_distinct_keys(
    source: &Source<'_, '_>,
    index: &Index<'_>,
    mut visit: impl FnMut(Value<'_>) -> Result<()>,
) -> Result<()> {
    let (keyspace, field) = (source.statement.keyspace, &index.pattern.fields[0]);
    let Some(primary) = source.collection.map(Collection::get_primary_index) else { return Ok(()) };
    let coverage = index.find_coverage(&RequiredFields::from_path(field.path));
    let mut range = KeyRange::from_prefix(index.prefix.clone());
    loop {
        // A missing field has the key of null but no value, so it causes no skip.
        let mut next_start = KeyBuffer::new();
        let has_more_rows = keyspace.visit_rows(&mut range, false, 1, |key, value| {
            let document = match coverage.and_then(|coverage| coverage.rebuild_document(primary, key, &value)) {
                None => keyspace.get(get_document_key(&value))?,
                rebuilt => rebuilt,
            };
            let Some(document) = document else { return Ok(true) };
            visit_values(Document::new(&document).into(), Some(field.path), &mut |value| {
                let mut prefix = index.prefix.clone();
                source.scope.append_key(&mut prefix, value, field.is_descending)?;
                if key.starts_with(&prefix) {
                    advance_past_prefix(&mut prefix);
                    next_start = prefix;
                }
                visit(value)
            })?;
            Ok(next_start.is_empty())
        })?;
        if !has_more_rows {
            return Ok(());
        }
        range.start = next_start;
    }
}
