//! One abusive database: many connections scan its largest collection without an index or think time.

use crate::context::{Task, ThreadContext};
use crate::error::Result;
use crate::statements::Statements;
use bson::rawdoc;
use hearthdb_client::Session;
use std::time::Instant;

pub async fn create_tasks<'a>(context: &'a ThreadContext<'a>) -> Result<Vec<Task<'a>>> {
    let mut tasks: Vec<Task> = Vec::new();
    for _ in context.list_task_indexes(context.run.arguments.event.abusive_connections.into()) {
        tasks.push(Box::pin(run_scans(context, context.open_session().await?)));
    }
    Ok(tasks)
}

async fn run_scans(context: &ThreadContext<'_>, mut session: Session) -> Result<()> {
    let dataset = &context.run.table.dataset;
    let database = &dataset.get_database_name(dataset.database_count - 1);
    let loaded_count = i64::from(dataset.shape.entry_count);
    let attempt = async |session: &mut Session| {
        let filter = rawdoc! {"entry_id": {"$lt": loaded_count}};
        Statements { session, database }.expect_count("entries", filter, loaded_count).await
    };
    while context.run.is_running() {
        let operation = async |session: &mut Session| session.with_transaction(attempt).await;
        context.measure_operation("abusive_scans", Instant::now(), &mut session, operation).await?;
    }
    Ok(())
}
