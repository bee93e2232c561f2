//! Slow clients: transactions that stay open for seconds while the steady load keeps changing their databases.
//!
//! A slow transaction holds its database's lease only for its first read, and copies the model at that moment. Its
//! later reads must match that copy. Databases follow the steady load's distribution, so the busiest get the most.

use crate::context::{LEASE_RETRY_INTERVAL, Task, ThreadContext, sample_arrival_gap};
use crate::error::{Error, Result};
use crate::model::{DatabaseModel, Draft};
use crate::statements::{Statements, check_write_count};
use crate::transactions::{Read, check_read};
use crate::verify::resolve_outcome;
use bson::{oid::ObjectId, rawdoc};
use futures_util::{StreamExt, TryStreamExt, stream::FuturesUnordered};
use hearthdb_client::Session;
use std::time::{Duration, Instant};

const WRITE_CONFLICT_CODE: i32 = 112;

struct Snapshot {
    database_index: usize,
    database: String,
    model: DatabaseModel,
    habit_id: usize,
}

pub fn create_task<'a>(context: &'a ThreadContext<'a>) -> Option<Task<'a>> {
    let rate = f64::from(context.run.arguments.slow.slow_rate?) / context.run.target.thread_count as f64;
    Some(Box::pin(async move {
        let mut clients = FuturesUnordered::new();
        let mut arrival = context.run.get_start() + sample_arrival_gap(rate);
        while arrival < context.run.get_window().end {
            tokio::select! {
                () = context.timer.sleep_until(arrival) => {
                    clients.push(run_client(context, arrival));
                    arrival += sample_arrival_gap(rate);
                }
                Some(result) = clients.next() => result?,
            }
        }
        clients.try_collect().await
    }))
}

async fn run_client(context: &ThreadContext<'_>, scheduled: Instant) -> Result<()> {
    let mut session = context.client.start_session();
    let mut snapshot = None;
    let open =
        async |session: &mut Session| open_snapshot(context, session).await.map(|opened| snapshot = Some(opened));
    context.measure_operation("slow_first_reads", scheduled, &mut session, open).await?;
    let Some(snapshot) = snapshot else { return Ok(()) };
    let percentile = rand::random_range(0..100);
    if percentile < 10 {
        context.add_count("slow_transactions_abandoned", 1);
        return Ok(());
    }
    session.release_connection();
    let max_duration = Duration::from_secs(context.run.arguments.slow.slow_seconds.into());
    let resume_time = Instant::now() + max_duration.mul_f64(rand::random_range(0.2..1.0));
    context.timer.sleep_until(resume_time).await;
    let is_writer = percentile < 50;
    let finish = async |session: &mut Session| {
        let statements = &mut Statements { session, database: &snapshot.database };
        let checkins = Read::NewestCheckins { habit_id: snapshot.habit_id, limit: 1 };
        check_read(statements, &snapshot.model, checkins).await?;
        if is_writer {
            return commit_draft(context, statements, &snapshot).await;
        }
        check_read(statements, &snapshot.model, Read::Profile).await?;
        check_read(statements, &snapshot.model, Read::NewestEntriesWithoutText).await?;
        Ok(statements.session.commit_transaction().await?)
    };
    let series = if is_writer { "slow_writers" } else { "slow_readers" };
    context.measure_operation(series, resume_time, &mut session, finish).await?;
    session.release_connection();
    Ok(())
}

async fn open_snapshot(context: &ThreadContext<'_>, session: &mut Session) -> Result<Snapshot> {
    let mut lease = context.draw_database().await;
    let database_index = lease.index;
    let (database, model) = lease.get_name_and_model();
    resolve_outcome(session, database, model).await?;
    let habit_id = rand::random_range(0..model.habit_count);
    session.start_transaction();
    check_read(&mut Statements { session, database }, model, Read::Habit { habit_id }).await?;
    Ok(Snapshot { database_index, database: database.into(), model: model.clone(), habit_id })
}

/// Inserts a document and commits. A conflict counts as a failure unless the habit that was read has changed.
/// Deleting the document afterwards checks that it exists if and only if the commit was acknowledged.
async fn commit_draft(context: &ThreadContext<'_>, statements: &mut Statements<'_>, snapshot: &Snapshot) -> Result<()> {
    let (table, draft_id) = (context.run.table, ObjectId::new());
    let draft = Draft { user_id: snapshot.model.user_id, id: draft_id.bytes() };
    statements.insert_document("profile", draft.build_document()).await?;
    // The draft stays unresolved after an error with an unknown outcome, and if this future is cancelled.
    table.lock_unresolved_drafts().insert(draft);
    let result = statements.session.commit_transaction().await;
    if result.as_ref().is_err_and(|error| error.has_label("TransientTransactionError")) {
        table.lock_unresolved_drafts().remove(&draft);
    }
    let expected_count = match result {
        Ok(()) => 1,
        Err(error) if error.get_code() == Some(WRITE_CONFLICT_CODE) && has_habit_changed(context, snapshot).await => {
            context.add_count("slow_writers_with_real_conflict", 1);
            0
        }
        Err(error) => return Err(Error::Request(error)),
    };
    let delete = rawdoc! {"delete": "profile", "deletes": [{"q": {"_id": draft_id}, "limit": 1}], "ordered": true};
    let reply = statements.session.run_retryable_write(&snapshot.database, &delete).await?;
    table.lock_unresolved_drafts().remove(&draft);
    check_write_count(&snapshot.database, &reply, expected_count)
}

async fn has_habit_changed(context: &ThreadContext<'_>, snapshot: &Snapshot) -> bool {
    loop {
        if let Some(mut lease) = context.run.table.try_lease(snapshot.database_index) {
            let (_, model) = lease.get_name_and_model();
            return model.build_habit(snapshot.habit_id) != snapshot.model.build_habit(snapshot.habit_id);
        }
        context.sleep_for(LEASE_RETRY_INTERVAL).await;
    }
}
