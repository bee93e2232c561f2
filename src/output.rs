//! Prints replies as text or JSON, and shows progress on a terminal.

use bson::{Bson, Document};
use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};
use std::io::{self, Write};

/// Draws on standard error, and only if that is a terminal.
pub fn create_progress_bar(database_count: Option<u64>) -> ProgressBar {
    let template = match database_count {
        Some(_) => "{wide_bar} {human_pos}/{human_len} databases, {eta} left",
        None => "{spinner} {human_pos} databases in {elapsed}",
    };
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let progress = database_count.map_or_else(ProgressBar::no_length, ProgressBar::new);
    progress.with_style(style).with_finish(ProgressFinish::AndClear)
}

pub fn format_json(document: Document) -> String {
    Bson::Document(document).into_relaxed_extjson().to_string()
}

/// Escapes control characters, so that a name cannot forge a line or send commands to the terminal.
pub fn format_value(value: Option<&Bson>) -> String {
    match value {
        None | Some(Bson::Null) => "-".to_owned(),
        Some(Bson::String(text)) if text.contains(char::is_control) => format!("{text:?}"),
        Some(Bson::String(text)) => text.clone(),
        Some(value) => value.clone().into_relaxed_extjson().to_string(),
    }
}

pub fn format_fields(document: &Document, fields: &[&str]) -> Vec<String> {
    fields.iter().map(|field| format_value(document.get(field))).collect()
}

pub fn format_size(document: &Document, field: &str) -> String {
    document.get_i64(field).map_or_else(|_| format_value(None), |size| HumanBytes(size.unsigned_abs()).to_string())
}

/// Returns the documents in the array `field`, or none if it is missing.
pub fn list_documents<'a>(document: &'a Document, field: &str) -> impl Iterator<Item = &'a Document> + use<'a> {
    document.get(field).and_then(Bson::as_array).into_iter().flatten().filter_map(Bson::as_document)
}

/// As text, prints one line per field, and a table for each array of documents.
pub fn print_reply(reply: Document, prints_json: bool) -> anyhow::Result<()> {
    if prints_json {
        return print_line(format_json(reply));
    }
    if reply.is_empty() {
        return print_line("ok");
    }
    reply.iter().try_for_each(|(field, value)| match list_documents(&reply, field).next() {
        Some(first_row) => {
            let columns: Vec<_> = first_row.keys().map(String::as_str).collect();
            print_table(&columns, list_documents(&reply, field).map(|row| format_fields(row, &columns)))
        }
        None => print_line(format!("{field}: {}", format_value(Some(value)))),
    })
}

/// Prints one failed item of a command that continues with the others. `error` has `name` and `errmsg`.
pub fn print_failure(error: &Document, prints_json: bool) -> anyhow::Result<()> {
    if prints_json {
        // `index` refers to the batch, which the user does not see.
        return print_line(format_json(error.clone().into_iter().filter(|(field, _)| field != "index").collect()));
    }
    let fields = if error.get_str("name").is_ok() { &["name", "errmsg"][..] } else { &["errmsg"] };
    eprintln!("{}", format_fields(error, fields).join(": "));
    Ok(())
}

/// Prints nothing if there are no rows.
pub fn print_table(columns: &[&str], rows: impl Iterator<Item = Vec<String>>) -> anyhow::Result<()> {
    let mut table = tabwriter::TabWriter::new(io::stdout());
    for (index, row) in rows.enumerate() {
        if index == 0 {
            writeln!(table, "  {}", columns.join("\t"))?;
        }
        writeln!(table, "  {}", row.join("\t"))?;
    }
    Ok(table.flush()?)
}

/// Unlike `println!`, does not panic if the output is closed.
pub fn print_line(line: impl std::fmt::Display) -> anyhow::Result<()> {
    Ok(writeln!(io::stdout(), "{line}")?)
}
