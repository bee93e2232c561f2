//! Compares whole databases with their models, and recovers models after unknown outcomes and interrupted runs.

use crate::CommonArguments;
use crate::documents::{PROFILE_ID, compute_created_at};
use crate::error::{Error, Result, check_range};
use crate::model::{DatabaseModel, Draft, Shape};
use crate::model_table::{Lease, ModelTable};
use crate::statements::{Statements, build_find_by_id};
use crate::target::Target;
use crate::threads::{BulkReport, run_for_each};
use crate::transactions::{Read, check_read, list_reads};
use anyhow::Context;
use bson::{RawDocument, RawDocumentBuf, oid::ObjectId, rawdoc};
use hearthdb_client::{Session, reply::get_integer};

const CONNECTION_COUNT: usize = 64;

/// Determines whether `model.unresolved` committed, from the document that it reads first and also changes.
pub async fn resolve_outcome(session: &mut Session, database: &str, model: &mut DatabaseModel) -> Result<()> {
    let Some(transaction) = model.unresolved else { return Ok(()) };
    let read = list_reads(transaction)[0];
    let mut check_state = async |model: &DatabaseModel| {
        session
            .with_transaction(async |session| check_read(&mut Statements { session, database }, model, read).await)
            .await
    };
    match check_state(model).await {
        Err(Error::IncorrectResult { .. }) => {
            model.apply_transaction(transaction);
            check_state(model).await
        }
        result => result.map(|()| model.unresolved = None),
    }
}

/// Replaces the counters of `model` with those that the database holds.
async fn read_model(statements: &mut Statements<'_>, model: &mut DatabaseModel) -> Result<()> {
    let database = statements.database;
    let get_counter = |document: &RawDocument, field, max_value: u32| {
        check_range(database, field, get_integer(document, field), 0..=max_value.into()).map(|value| value as u32)
    };
    let read_profile = |profile: &RawDocument| {
        model.entry_count = get_counter(profile, "entry_count", u32::MAX)?;
        model.review_count = get_counter(profile, "review_count", u32::MAX)?;
        Ok(())
    };
    statements.read_cursor(&build_find_by_id("profile", PROFILE_ID), read_profile).await?;
    let read_habit = |habit: &RawDocument| {
        let habit_id = get_counter(habit, "_id", model.habit_count as u32 - 1)? as usize;
        model.streaks[habit_id] = get_counter(habit, "streak", u32::MAX)?;
        model.weekly_totals[habit_id] = get_counter(habit, "weekly_total", u16::MAX.into())? as u16;
        Ok(())
    };
    statements.read_cursor(&rawdoc! {"find": "habits", "filter": {}}, read_habit).await?;
    let read_revision = |entry: &RawDocument| {
        model.revisions.insert(get_counter(entry, "_id", u32::MAX)?, get_counter(entry, "revision", u32::MAX)?);
        Ok(())
    };
    let command = rawdoc! {"find": "entries", "filter": {"revision": {"$gt": 0}}, "projection": {"revision": 1}};
    statements.read_cursor(&command, read_revision).await
}

/// Accepts the drafts that an interrupted run has left, whose outcomes were lost with it.
async fn read_drafts(statements: &mut Statements<'_>, table: &ModelTable, user_id: u64) -> Result<()> {
    let add_draft = |document: &RawDocument| {
        table.lock_unresolved_drafts().insert(Draft {
            user_id,
            id: document.get_object_id("_id").map_err(hearthdb_client::Error::from)?.bytes(),
        });
        Ok(())
    };
    statements.read_cursor(&rawdoc! {"find": "profile", "filter": {"_id": {"$type": "objectId"}}}, add_draft).await
}

/// Returns the unresolved drafts that the database contains, in `_id` order.
async fn find_unresolved_drafts(
    statements: &mut Statements<'_>,
    table: &ModelTable,
    user_id: u64,
) -> Result<Vec<RawDocumentBuf>> {
    let range = Draft { user_id, id: [0; 12] }..=Draft { user_id, id: [u8::MAX; 12] };
    let drafts = Vec::from_iter(table.lock_unresolved_drafts().range(range).copied());
    let mut documents = Vec::new();
    for draft in drafts {
        if statements.count_documents("profile", rawdoc! {"_id": ObjectId::from(draft.id)}).await? > 0 {
            documents.push(draft.build_document());
        }
    }
    Ok(documents)
}

/// Checks the counters, and through the secondary indexes the number of documents that were added to `baseline`.
async fn reconcile_counters(statements: &mut Statements<'_>, model: &DatabaseModel, baseline: Shape) -> Result<()> {
    check_read(statements, model, Read::Profile).await?;
    check_read(statements, model, Read::AllHabits).await?;
    let filter = rawdoc! {"created_at": {"$gte": compute_created_at(baseline.entry_count)}};
    statements.expect_count("entries", filter, i64::from(model.entry_count) - i64::from(baseline.entry_count)).await?;
    let first_day = i64::from(baseline.day_count);
    for habit_id in (0..model.habit_count).filter(|habit_id| model.streaks[*habit_id] != baseline.day_count) {
        let filter = rawdoc! {"habit_id": habit_id as i64, "day": {"$gte": first_day}};
        statements.expect_count("checkins", filter, i64::from(model.streaks[habit_id]) - first_day).await?;
    }
    Ok(())
}

/// Runs `visit_database` in one transaction for each database that `is_selected` accepts.
fn visit_databases(
    target: &Target,
    table: &ModelTable,
    operation: &'static str,
    is_selected: impl Fn(&Lease) -> bool + Sync,
    visit_database: impl AsyncFn(&mut Statements<'_>, &mut DatabaseModel) -> Result<()> + Sync,
) -> anyhow::Result<BulkReport> {
    run_for_each(target, operation, table.dataset.database_count, CONNECTION_COUNT, async |index, session| {
        let mut lease = table.try_lease(index).expect("each index is visited once");
        if !is_selected(&lease) {
            return Ok(());
        }
        let (database, model) = lease.get_name_and_model();
        resolve_outcome(session, database, model).await?;
        let visit = async |session: &mut Session| visit_database(&mut Statements { session, database }, model).await;
        session.with_transaction(visit).await.with_context(|| format!("the check of {database} failed"))
    })
}

/// Reads the model file. After an interrupted run, rebuilds the models from the databases.
pub fn open_model_table(target: &Target) -> anyhow::Result<ModelTable> {
    let (table, has_models) = ModelTable::read_file(&target.model_file)?;
    if !has_models {
        eprintln!("The previous run was interrupted, so its commits cannot be checked. Reading the current counters.");
        visit_databases(
            target,
            &table,
            "Models rebuilt",
            |_| true,
            async |statements, model| {
                read_drafts(statements, &table, model.user_id).await?;
                read_model(statements, model).await
            },
        )?;
        table.write_file(&target.model_file)?;
    }
    Ok(table)
}

/// Reconciles the counters of every database that a run has used with its documents.
pub fn reconcile_databases(target: &Target, table: &ModelTable) -> anyhow::Result<BulkReport> {
    visit_databases(
        target,
        table,
        "Databases reconciled",
        |lease| lease.was_used(),
        async |statements, model| reconcile_counters(statements, model, table.dataset.shape).await,
    )
}

/// Compares every document of every database with the model, and counts all secondary index entries.
pub fn verify_databases(common: &CommonArguments) -> anyhow::Result<BulkReport> {
    let target = Target::new(common)?;
    let table = open_model_table(&target)?;
    let empty_shape = Shape { day_count: 0, entry_count: 0, ..table.dataset.shape };
    visit_databases(
        &target,
        &table,
        "Databases verified",
        |_| true,
        async |statements, model| {
            let drafts = find_unresolved_drafts(statements, &table, model.user_id).await?;
            for (collection, documents) in model.build_collections() {
                let command = rawdoc! {"find": collection, "filter": {}, "sort": {"_id": 1}};
                // An ObjectId sorts after the profile's numeric id.
                let drafts = drafts.iter().filter(|_| collection == "profile").cloned();
                statements.expect_documents(&command, documents.chain(drafts)).await?;
            }
            reconcile_counters(statements, model, empty_shape).await
        },
    )
}
