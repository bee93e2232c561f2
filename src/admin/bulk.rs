//! Applies a control command to any number of databases in bounded memory.
//!
//! The commands are idempotent, so an interrupted run can be repeated with the same names.

use super::run_and_print;
use crate::input::{DatabaseNames, InvalidName};
use crate::output::{create_progress_bar, list_documents, print_failure, print_reply};
use crate::remote::Connection;
use anyhow::ensure;
use bson::{Bson, Document, doc};
use futures_util::{StreamExt, TryStreamExt, stream};
use hearthdb_document::ErrorCode;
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
    if let Some(name) = names.get_single_name()? {
        return run_and_print(connection, build_command(command_name.to_owned(), name.into())).await;
    }
    let progress = create_progress_bar(names.count_names()?);
    let run_batch = async |batch: Vec<anyhow::Result<Result<String, InvalidName>>>| {
        let (name_count, mut valid_names, mut failures) = (batch.len() as u64, Vec::new(), Vec::new());
        for name in batch {
            match name? {
                Ok(name) => valid_names.push(name),
                Err(error) => {
                    let code = ErrorCode::InvalidNamespace.get_number();
                    failures.push(doc! {"name": &error.name, "code": code, "errmsg": error.to_string()});
                }
            }
        }
        if !valid_names.is_empty() {
            let reply =
                connection.run_admin_command(build_command(format!("{command_name}s"), valid_names.into())).await?;
            failures.extend(list_documents(&reply, "errors").cloned());
        }
        progress.inc(name_count);
        anyhow::Ok(failures)
    };
    let batches = stream::iter(names.read_names()?).chunks(batch_size);
    let mut results = pin!(batches.map(run_batch).buffer_unordered(MAX_BATCHES_IN_FLIGHT));
    let mut failure_count = 0;
    while let Some(failures) = results.try_next().await? {
        for failure in failures {
            failure_count += 1;
            progress.suspend(|| print_failure(&failure, connection.prints_json))?;
        }
    }
    progress.finish_and_clear();
    let total_count = progress.position() as i64;
    print_reply(doc! {"succeeded": total_count - failure_count, "failed": failure_count}, connection.prints_json)?;
    ensure!(failure_count == 0, "{command_name} failed for {failure_count} of {total_count} databases");
    Ok(())
}
