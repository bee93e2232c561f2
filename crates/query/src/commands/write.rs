//! `insert`, `update`, `delete` and `findAndModify`, and their replies.

use hearthdb_document::{CommandError, Document, IndexName, Projection, Result, Value, Writer};

use super::modify::{Modification, Outcome};
use super::{iter_options, reject_option};
use crate::StatementOutput;
use crate::statement::Statement;

const MAX_WRITE_BATCH_SIZE: usize = 100_000;
/// Write errors beyond this total size carry only their index and code.
const MAX_DETAILED_ERROR_BYTES: usize = 1 << 20;

/// A command with an array of entries, each of which can fail by itself.
pub(super) struct WriteBatch<'a> {
    /// The options that apply to all entries.
    pub template: Modification<'a>,
    pub entries: Document<'a>,
    is_ordered: bool,
}

impl<'a> WriteBatch<'a> {
    #[inline]
    pub fn parse(command: Document<'a>, entries_name: &str) -> Result<Self> {
        let mut template = Modification::from_command(command)?;
        let (mut entries, mut is_ordered) = (Value::Missing, true);
        for (name, value) in iter_options(command) {
            match name {
                _ if name == entries_name.as_bytes() => entries = value,
                b"ordered" => is_ordered = value.require_flag(name)?,
                b"bypassDocumentValidation" => template.bypasses.validation = value.require_flag(name)?,
                b"let" => template.query.variables = value.require_document(name)?,
                b"bypassEmptyTsReplacement" => template.bypasses.timestamp_replacement = value.require_flag(name)?,
                _ => reject_option(command, name)?,
            }
        }
        let entries = entries.require_array(entries_name)?;
        let entry_count = entries.iter_elements().count();
        if !(1..=MAX_WRITE_BATCH_SIZE).contains(&entry_count) {
            fail!(
                InvalidLength,
                "'{entries_name}' must have 1 to {MAX_WRITE_BATCH_SIZE} entries, but has {entry_count}"
            );
        }
        Ok(Self { template, entries, is_ordered })
    }

    /// Runs each entry, and returns the failures with their indexes. The outer error of `run_entry` fails the command.
    #[inline]
    fn run_entries(
        &self,
        statement: &Statement<'_>,
        mut run_entry: impl FnMut(usize, Value<'a>) -> Result<Result<()>>,
    ) -> Result<Vec<(usize, CommandError)>> {
        let (mut errors, mut error_bytes) = (Vec::new(), 0);
        let mut memory = statement.environment.create_reservation();
        for (index, entry) in self.entries.iter_values().enumerate() {
            let Err(error) = run_entry(index, entry)? else { continue };
            if statement.keyspace.is_interrupted() {
                return Err(error);
            }
            statement.environment.charge_work(1500)?;
            error_bytes +=
                error.message.len() + error.extra_fields.as_ref().map_or(0, |fields| fields.as_bytes().len());
            let is_detailed = errors.is_empty() || error_bytes <= MAX_DETAILED_ERROR_BYTES;
            // The list and the reply each have a copy.
            memory.resize(2 * (64 * errors.len() + error_bytes.min(MAX_DETAILED_ERROR_BYTES)))?;
            errors.push((index, if is_detailed { error } else { CommandError::new(error.code, "") }));
            if self.is_ordered || statement.context.in_transaction {
                break;
            }
        }
        Ok(errors)
    }

    /// Runs the entries of `update` or `delete`, and passes the outcomes of those that succeed to `record_outcome`.
    #[inline]
    fn run_modifications(
        &self,
        statement: &Statement<'_>,
        command: Document<'_>,
        is_update: bool,
        mut record_outcome: impl FnMut(usize, &Outcome) -> Result<()>,
    ) -> Result<Vec<(usize, CommandError)>> {
        self.run_entries(statement, |index, entry| {
            statement.environment.charge_work(300)?;
            let mut modification = self.template;
            modification.parse_entry(command, entry, is_update)?;
            let query = &modification.query;
            if query.limit == 0 && statement.context.is_retryable_write {
                fail!(InvalidOptions, "a retryable write cannot have 'multi: true' or 'limit: 0'");
            }
            let result = statement.run_atomically(|| {
                query.with_source(statement, |source| modification.run(source, &query.parse_selection(&source.scope)?))
            });
            match result {
                Ok(outcome) => record_outcome(index, &outcome).map(Ok),
                Err(error) => Ok(Err(error)),
            }
        })
    }
}

#[inline]
fn build_output(mut reply: Writer, errors: &[(usize, CommandError)]) -> StatementOutput {
    if !errors.is_empty() {
        let array_start = reply.begin_array("writeErrors");
        for (position, (index, error)) in errors.iter().enumerate() {
            let start = reply.begin_document(IndexName::new(position));
            reply.append("index", *index);
            reply.append("code", error.code.get_number());
            reply.append("errmsg", error.message.as_str());
            reply.append_fields(
                error.extra_fields.as_ref().map_or(Document::EMPTY, |fields| Document::new(fields.as_bytes())),
            );
            reply.end_container(start);
        }
        reply.end_container(array_start);
    }
    StatementOutput { failed: !errors.is_empty(), ..StatementOutput::from_reply(reply) }
}

fn start_reply(affected_count: usize) -> Writer {
    let mut reply = Writer::default();
    reply.append("n", affected_count);
    reply
}

pub(super) fn insert_documents(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    let batch = WriteBatch::parse(command, "documents")?;
    let mut inserted_count = 0;
    let errors = statement.with_writer(batch.template.query.collection_name, batch.template.bypasses, |writer| {
        batch.run_entries(statement, |_, entry| {
            Ok(writer.insert_document(entry.require_document("documents")?).map(|_| inserted_count += 1))
        })
    })?;
    Ok(build_output(start_reply(inserted_count), &errors))
}

pub(super) fn delete_documents(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    let batch = WriteBatch::parse(command, "deletes")?;
    let mut deleted_count = 0;
    let errors = batch.run_modifications(statement, command, false, |_, outcome| {
        deleted_count += outcome.matched_count;
        Ok(())
    })?;
    Ok(build_output(start_reply(deleted_count), &errors))
}

pub(super) fn update_documents(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    let (mut affected_count, mut modified_count, mut upserts) = (0, 0, Vec::new());
    let mut memory = statement.environment.create_reservation();
    let errors =
        WriteBatch::parse(command, "updates")?.run_modifications(statement, command, true, |index, outcome| {
            affected_count += outcome.get_affected_count();
            modified_count += outcome.modified_count;
            if !outcome.get_upserted_id().is_missing() {
                memory.grow(128 + 2 * outcome.get_upserted_id().get_payload_bytes())?;
                upserts.push(build_document! { "index" => index, "_id" => outcome.get_upserted_id() });
            }
            Ok(())
        })?;
    let mut reply = start_reply(affected_count);
    if !upserts.is_empty() {
        reply.append_array("upserted", upserts.iter().map(|upsert| upsert.as_value()));
    }
    reply.append("nModified", modified_count);
    Ok(build_output(reply, &errors))
}

pub(super) fn find_and_modify(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    let (modification, projection, returns_new) = Modification::parse_find_and_modify(command)?;
    modification.query.with_source(statement, |source| {
        let selection = modification.query.parse_selection(&source.scope)?;
        let projection = Projection::parse_find(projection, &source.scope)?;
        if returns_new && projection.as_ref().is_some_and(Projection::is_positional) {
            fail!(BadValue, "findAndModify with 'new: true' cannot have a positional projection");
        }
        let outcome = modification.run(source, &selection)?;
        let result = if returns_new { &outcome.current } else { &outcome.previous }.as_deref().map(Document::new);
        // The previous document, the current one and the reply.
        statement.environment.check_memory(result.map_or(0, |result| 3 * result.as_bytes().len()))?;
        let mut reply = Writer::with_capacity(128 + result.map_or(0, |result| result.as_bytes().len()));
        let start = reply.begin_document("lastErrorObject");
        reply.append("n", outcome.get_affected_count());
        if !modification.update.is_missing() {
            reply.append("updatedExisting", outcome.matched_count > 0);
            reply.append("upserted", outcome.get_upserted_id());
        }
        reply.end_container(start);
        if let (Some(result), Some(projection)) = (result, projection) {
            let start = reply.begin_document("value");
            projection.write_fields(&mut reply, result, &selection.filter, &source.scope)?;
            reply.end_container(start);
            statement.check_result_size(reply.get_size_bytes() - start)?;
        } else {
            reply.append("value", result.map_or(Value::Null, Value::Document));
        }
        Ok(StatementOutput::from_reply(reply))
    })
}
