//! Applies a control command to any number of databases in bounded memory.
//!
//! The commands are idempotent, so an interrupted run can be repeated with the same names.

use super::run_and_print;
use crate::input::DatabaseNames;
use crate::output::{create_progress_bar, format_fields, format_json, list_documents, print_line, print_reply};
use crate::remote::Connection;
use anyhow::ensure;
use bson::{Bson, Document, doc};
use futures_util::{StreamExt, TryStreamExt, stream};
use std::pin::pin;

const MAX_BATCHES_IN_FLIGHT: usize = 16;

/// A refused database is reported and does not stop the others.
pub async fn run_for_each_database(
    connection: &Connection,
    command_name: &str,
    names: &DatabaseNames,
    options: Document,
    batch_size: usize,
) -> anyhow::Result<()> {
    let build_command = |name: String, value: Bson| [(name, value)].into_iter().chain(options.clone()).collect();
    if let Some(name) = names.get_single_name() {
        return run_and_print(connection, build_command(command_name.to_owned(), name.into())).await;
    }
    let progress = create_progress_bar(names.count_names()?);
    let run_batch = async |batch: Vec<anyhow::Result<String>>| {
        let batch = batch.into_iter().collect::<anyhow::Result<Vec<_>>>()?;
        let name_count = batch.len() as u64;
        let reply = connection.run_admin_command(build_command(format!("{command_name}s"), batch.into())).await?;
        progress.inc(name_count);
        anyhow::Ok(reply)
    };
    let batches = stream::iter(names.read_names()?).chunks(batch_size);
    let mut replies = pin!(batches.map(run_batch).buffer_unordered(MAX_BATCHES_IN_FLIGHT));
    let mut failure_count = 0;
    while let Some(reply) = replies.try_next().await? {
        for error in list_documents(&reply, "errors") {
            failure_count += 1;
            progress.suspend(|| print_failure(error, connection.prints_json))?;
        }
    }
    progress.finish_and_clear();
    let total_count = progress.position() as i64;
    print_reply(doc! {"succeeded": total_count - failure_count, "failed": failure_count}, connection.prints_json)?;
    ensure!(failure_count == 0, "{command_name} failed for {failure_count} of {total_count} databases");
    Ok(())
}

fn print_failure(error: &Document, prints_json: bool) -> anyhow::Result<()> {
    if prints_json {
        // `index` refers to the batch, which the user does not see.
        return print_line(format_json(error.clone().into_iter().filter(|(field, _)| field != "index").collect()));
    }
    eprintln!("{}", format_fields(error, &["name", "errmsg"]).join(": "));
    Ok(())
}
