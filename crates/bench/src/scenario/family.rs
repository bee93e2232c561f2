//! Shared family journals: many closed-loop writers change one counter document.
//!
//! Each run creates its own journals, and drops them after checking them. At any time, a journal's counter is at
//! least its number of acknowledged transactions, and at most its number of started transactions.

use crate::arguments::{FamilyArguments, FamilyVariant};
use crate::context::{Task, ThreadContext};
use crate::documents::{PROFILE_ID, build_entry, compute_created_at};
use crate::error::{Result, check_range};
use crate::load::create_database;
use crate::statements::{Statements, build_find_by_id, build_insert};
use crate::target::Target;
use crate::threads::run_for_each;
use bson::{RawArrayBuf, RawDocumentBuf, raw::cstr, rawdoc};
use hearthdb_client::Session;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::{Duration, Instant};

const STALL_DURATION: Duration = Duration::from_secs(5);
const SETUP_CONNECTION_COUNT: usize = 128;
/// The number of entries that one statement of the final check counts.
const COUNT_BATCH_SIZE: u32 = 50_000;

static MEMBER_LIST: LazyLock<RawDocumentBuf> =
    LazyLock::new(|| rawdoc! {"_id": PROFILE_ID, "members": RawArrayBuf::from_iter(0..150)});

pub struct Journal {
    name: String,
    variant: FamilyVariant,
    started_count: AtomicU32,
    acknowledged_count: AtomicU32,
}

impl Journal {
    async fn read_counter(&self, statements: &mut Statements<'_>) -> Result<i64> {
        let min_value = self.acknowledged_count.load(SeqCst);
        let value = statements.read_integer(&build_find_by_id("profile", PROFILE_ID), "counter").await?;
        check_range(&self.name, "counter", value, min_value.into()..=self.started_count.load(SeqCst).into())
    }

    async fn verify_contents(&self, statements: &mut Statements<'_>) -> Result<()> {
        let counter = self.read_counter(statements).await?;
        let mut entry_count = 0;
        for first_id in (0..self.started_count.load(SeqCst)).step_by(COUNT_BATCH_SIZE as usize) {
            let [start, end] = [first_id, first_id + COUNT_BATCH_SIZE].map(compute_created_at);
            let filter = rawdoc! {"created_at": {"$gte": start, "$lt": end}};
            entry_count += statements.count_documents("entries", filter).await?;
        }
        let expected = if self.variant == FamilyVariant::Rmw { 0 } else { counter };
        check_range(&self.name, "number of entries", Some(entry_count), expected..=expected).map(drop)
    }
}

pub fn create_journals(target: &Target, arguments: &FamilyArguments) -> anyhow::Result<Vec<Journal>> {
    let Some(variant) = arguments.variant else { return Ok(Vec::new()) };
    let run_id = rand::random::<u32>();
    let journals = Vec::from_iter((0..arguments.journals).map(|index| Journal {
        name: format!("journal_{run_id:08x}_{index}"),
        variant,
        started_count: AtomicU32::new(0),
        acknowledged_count: AtomicU32::new(0),
    }));
    run_for_each(target, "Journals created", journals.len(), SETUP_CONNECTION_COUNT, async |index, session| {
        let name = &journals[index].name;
        create_database(session, target, name, None).await?;
        let mut profile = MEMBER_LIST.clone();
        profile.append(cstr!("counter"), 0i64);
        session.run_retryable_write(name, &build_insert("profile", [profile])).await?;
        Ok(())
    })?;
    Ok(journals)
}

pub fn verify_and_drop_journals(target: &Target, journals: &[Journal]) -> anyhow::Result<()> {
    run_for_each(target, "Journals verified", journals.len(), SETUP_CONNECTION_COUNT, async |index, session| {
        let (journal, database) = (&journals[index], &journals[index].name);
        session
            .with_transaction(async |session| journal.verify_contents(&mut Statements { session, database }).await)
            .await?;
        session.run_command(database, &rawdoc! {"dropDatabase": 1}).await?;
        Ok(())
    })?;
    Ok(())
}

pub async fn create_tasks<'a>(context: &'a ThreadContext<'a>, journals: &'a [Journal]) -> Result<Vec<Task<'a>>> {
    let arguments = &context.run.arguments.family;
    let client_count = arguments.writers + usize::from(arguments.readers);
    let mut tasks: Vec<Task> = Vec::new();
    for index in context.list_task_indexes(journals.len() * client_count) {
        let (journal, client_index) = (&journals[index / client_count], index % client_count);
        let session = context.open_session().await?;
        tasks.push(if client_index < arguments.writers {
            Box::pin(run_writer(context, journal, session, client_index < arguments.stalled_writers.into()))
        } else {
            Box::pin(run_reader(context, journal, session))
        });
    }
    Ok(tasks)
}

/// Sends the statements of one attempt, and sleeps for `stall` after the first.
async fn send_statements(
    context: &ThreadContext<'_>,
    journal: &Journal,
    session: &mut Session,
    entry_id: u32,
    stall: Duration,
) -> Result<()> {
    let mut statements = Statements { session, database: &journal.name };
    let mut update = rawdoc! {"$inc": {"counter": 1i64}};
    match journal.variant {
        FamilyVariant::Append => {
            statements.insert_document("entries", build_entry(0, entry_id, 0)).await?;
            context.sleep_for(stall).await;
        }
        FamilyVariant::ReadAppend => {
            let mut command = build_find_by_id("profile", PROFILE_ID);
            command.append(cstr!("projection"), rawdoc! {"members": 1});
            statements.expect_documents(&command, [MEMBER_LIST.clone()]).await?;
            context.sleep_for(stall).await;
            context.wait_think_time(statements.session).await;
            statements.insert_document("entries", build_entry(0, entry_id, 0)).await?;
        }
        FamilyVariant::Rmw => {
            update = rawdoc! {"$set": {"counter": journal.read_counter(&mut statements).await? + 1}};
            context.sleep_for(stall).await;
            context.wait_think_time(statements.session).await;
        }
    }
    statements.update_document("profile", PROFILE_ID, update).await
}

async fn run_writer(context: &ThreadContext<'_>, journal: &Journal, mut session: Session, stalls: bool) -> Result<()> {
    let series = if stalls { "family_stalled_writers" } else { "family_writers" };
    let mut is_starved = !stalls;
    while context.run.is_running() {
        let entry_id = journal.started_count.fetch_add(1, SeqCst);
        let mut stall = if stalls { STALL_DURATION } else { Duration::ZERO };
        let attempt = async |session: &mut Session| {
            send_statements(context, journal, session, entry_id, std::mem::take(&mut stall)).await
        };
        let operation = async |session: &mut Session| session.with_transaction(attempt).await;
        if context.measure_operation(series, Instant::now(), &mut session, operation).await? {
            journal.acknowledged_count.fetch_add(1, SeqCst);
            is_starved &= !context.run.get_window().contains(&Instant::now());
        }
    }
    context.add_count("family_writers_without_commit", is_starved.into());
    Ok(())
}

async fn run_reader(context: &ThreadContext<'_>, journal: &Journal, mut session: Session) -> Result<()> {
    let attempt = async |session: &mut Session| {
        journal.read_counter(&mut Statements { session, database: &journal.name }).await?;
        context.wait_think_time(session).await;
        Ok(())
    };
    while context.run.is_running() {
        let operation = async |session: &mut Session| session.with_transaction(attempt).await;
        context.measure_operation("family_readers", Instant::now(), &mut session, operation).await?;
    }
    Ok(())
}
