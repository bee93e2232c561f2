//! Expensive tenants: seeded statements and transactions that need much time or memory, beside the steady load.
//!
//! Each tenant is a user with one database that its clients share, and a scratch database per client. The run creates
//! and drops them. The tenants have their own generator threads, so that building a request of 15 MB does not delay the
//! measurement of the bystanders.
//!
//! The server may complete or reject an operation. Only a lost connection, a missing reply or an error that reports an
//! outage is a failure.

mod dataset;
mod operation;
mod patterns;
mod pipelines;
mod reads;
mod validators;
mod writes;

use crate::arguments::{ExpensiveArguments, ExpensiveKind};
use crate::context::{Task, ThreadContext};
use crate::error::{Result, check_range};
use crate::load::{create_empty_database, generate_password};
use crate::target::Target;
use crate::threads::run_for_each;
use anyhow::Context;
use bson::{RawDocument, rawdoc};
use futures_util::future::join_all;
use hearthdb_client::reply::{build_get_more, get_integer};
use hearthdb_client::{Client, ConnectionString, Credentials, Error, Session, retry_request};
use operation::{Operation, Step, generate_operation, get_kind};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use std::fs::File;
use std::io::Write;
use std::time::{Duration, Instant};

const MAX_THREAD_COUNT: usize = 4;
/// The threads of the steady load take precedence on the generator's cores.
const NICE_INCREMENT: i32 = 19;
const SETUP_CONNECTION_COUNT: usize = 4;
/// HostUnreachable, FailedToSatisfyReadPreference and NoSuchTransaction: a shard had no leader, or lost it.
const OUTAGE_CODES: [i32; 3] = [6, 133, 251];

pub struct Tenants {
    users: Vec<Credentials>,
    log_file: Option<File>,
}

/// Returns the shared database of `user`, followed by the scratch database of each client.
fn list_database_names(user: &Credentials, arguments: &ExpensiveArguments) -> Vec<String> {
    let scratch_names = (0..arguments.client_count).map(|index| format!("{}_scratch_{index}", user.user));
    std::iter::once(format!("{}_shared", user.user)).chain(scratch_names).collect()
}

pub fn count_threads(arguments: &ExpensiveArguments) -> usize {
    arguments.tenant_count.unwrap_or(0).min(MAX_THREAD_COUNT)
}

pub fn create_tenants(target: &Target, arguments: &ExpensiveArguments) -> anyhow::Result<Tenants> {
    let create_log = |path| File::create(path).with_context(|| format!("cannot write --expensive-log {path:?}"));
    let log_file = arguments.log_file.as_ref().map(create_log).transpose()?;
    let run_id = rand::random::<u32>();
    let users =
        Vec::from_iter((0..arguments.tenant_count.unwrap_or(0)).map(|index| Credentials {
            user: format!("expensive_{run_id:08x}_{index}"),
            password: generate_password(),
        }));
    let inserts = if users.is_empty() { Vec::new() } else { dataset::build_dataset_inserts(arguments) };
    run_for_each(target, "Tenants created", users.len(), SETUP_CONNECTION_COUNT, async |index, session| {
        let (Credentials { user, password }, names) = (&users[index], list_database_names(&users[index], arguments));
        for name in &names {
            create_empty_database(session, target, name, None).await?;
        }
        let role = rawdoc! {"role": "dbOwner", "db": format!("{user}_*")};
        session
            .run_command("admin", &rawdoc! {"createUser": user.as_str(), "pwd": password.as_str(), "roles": [role]})
            .await?;
        let name = &names[0];
        let command = rawdoc! {"createIndexes": "items", "indexes": [{"key": {"day": 1}, "name": "by_day"}]};
        retry_request(Error::is_overload, async || session.run_command(name, &command).await).await?;
        for command in &inserts {
            retry_request(Error::is_overload, async || session.run_retryable_write(name, command).await).await?;
        }
        Ok(())
    })?;
    Ok(Tenants { users, log_file })
}

/// Checks that no aborted or abandoned deletion has taken effect.
pub fn verify_and_drop_tenants(
    target: &Target,
    arguments: &ExpensiveArguments,
    tenants: &Tenants,
) -> anyhow::Result<()> {
    let item_count = arguments.scale_size(dataset::ITEM_COUNT) as i64;
    run_for_each(target, "Tenants verified", tenants.users.len(), SETUP_CONNECTION_COUNT, async |index, session| {
        let names = list_database_names(&tenants.users[index], arguments);
        let name = &names[0];
        let command = rawdoc! {"count": "items", "query": {"day": {"$lt": 10_000}}};
        let reply = retry_request(Error::is_overload, async || session.run_command(name, &command).await).await?;
        check_range(name, "number of items", get_integer(&reply, "n"), item_count..=item_count)?;
        for name in &names {
            session.run_command(name, &rawdoc! {"dropDatabase": 1}).await?;
        }
        session.run_command("admin", &rawdoc! {"dropUser": tenants.users[index].user.as_str()}).await?;
        Ok(())
    })?;
    Ok(())
}

/// `thread_index` is below `count_threads`.
pub async fn create_tasks<'a>(
    context: &'a ThreadContext<'a>,
    tenants: &'a Tenants,
    thread_index: usize,
) -> Result<Vec<Task<'a>>> {
    // On Linux this affects only the calling thread. Failing to lower a priority costs only measurement accuracy.
    let _ = rustix::process::nice(NICE_INCREMENT);
    let arguments = &context.run.arguments.expensive;
    let mut tasks: Vec<Task> = Vec::new();
    for (tenant_index, user) in tenants.users.iter().enumerate().skip(thread_index).step_by(count_threads(arguments)) {
        let target = context.run.target;
        let options = ConnectionString { credentials: Some(user.clone()), ..target.parse_uri(&target.uri)? };
        let client = Client::connect_with_options(options).await?;
        let names = list_database_names(user, arguments);
        for client_index in 0..arguments.client_count {
            let mut seed = [0; 32];
            let parts = [arguments.seed, tenant_index as u64, client_index as u64, 0].map(u64::to_le_bytes);
            seed.copy_from_slice(parts.as_flattened());
            let tenant = TenantClient {
                context,
                client: client.clone(),
                shared_database: names[0].clone(),
                scratch_database: names[1 + client_index].clone(),
                log_file: tenants.log_file.as_ref(),
            };
            tasks.push(Box::pin(tenant.run_operations(StdRng::from_seed(seed))));
        }
    }
    Ok(tasks)
}

fn get_series_name(kind: ExpensiveKind) -> &'static str {
    match kind {
        ExpensiveKind::Patterns => "expensive_patterns",
        ExpensiveKind::Pipelines => "expensive_pipelines",
        ExpensiveKind::Filters => "expensive_filters",
        ExpensiveKind::Arrays => "expensive_arrays",
        ExpensiveKind::Deletions => "expensive_deletions",
        ExpensiveKind::Documents => "expensive_documents",
        ExpensiveKind::Commits => "expensive_commits",
        ExpensiveKind::Cursors => "expensive_cursors",
        ExpensiveKind::Validators => "expensive_validators",
    }
}

fn is_rejection(error: &Error) -> bool {
    error.get_code().is_some_and(|code| !OUTAGE_CODES.contains(&code))
}

struct TenantClient<'a> {
    context: &'a ThreadContext<'a>,
    client: Client,
    shared_database: String,
    scratch_database: String,
    log_file: Option<&'a File>,
}

impl TenantClient<'_> {
    async fn run_operations(self, mut rng: StdRng) -> Result<()> {
        let arguments = &self.context.run.arguments.expensive;
        while self.context.run.is_running() {
            let seed = arguments.operation_seed.unwrap_or_else(|| rng.random::<u32>().into());
            if arguments.operation_seed.is_some()
                || arguments.kinds.is_empty()
                || arguments.kinds.contains(&get_kind(seed))
            {
                let operation = generate_operation(seed, arguments);
                join_all((0..operation.session_count).map(|_| self.measure_session(seed, &operation))).await;
            }
        }
        Ok(())
    }

    async fn measure_session(&self, seed: u64, operation: &Operation) {
        let (start, mut session) = (Instant::now(), self.client.start_session());
        let database = if operation.uses_scratch_database { &self.scratch_database } else { &self.shared_database };
        let max_time = Duration::from_millis(self.context.run.arguments.expensive.max_time_ms.into());
        let disconnect_time = operation.disconnect_after_ms.map(|delay_ms| start + Duration::from_millis(delay_ms));
        let deadline = disconnect_time.unwrap_or(self.context.run.get_drain_deadline(start) + max_time);
        let result =
            tokio::time::timeout_at(deadline.into(), self.run_steps(&mut session, database, &operation.steps)).await;
        let (outcome, failure) = match &result {
            Ok(Ok(())) => ("completed".to_owned(), None),
            Ok(Err(error)) if is_rejection(error) => (format!("rejected_{}", error.get_name()), None),
            Ok(Err(error)) => ("failed".to_owned(), Some(error.get_name())),
            Err(_) if disconnect_time.is_some() => ("disconnected".to_owned(), None),
            Err(_) => ("failed".to_owned(), Some("Unfinished")),
        };
        self.context.record_outcome(get_series_name(operation.kind), start, &mut session, failure);
        self.context.add_count(format!("expensive_{outcome}"), 1);
        session.release_connection();
        if let Some(mut log_file) = self.log_file {
            let warmup_seconds = f64::from(self.context.run.arguments.warmup_seconds);
            let line = serde_json::json!({
                "second": (start - self.context.run.get_start()).as_secs_f64() - warmup_seconds,
                "duration_ms": start.elapsed().as_millis() as u64,
                "database": database,
                "operation": seed,
                "series": get_series_name(operation.kind),
                "sessions": operation.session_count,
                "outcome": outcome,
                "error": result.ok().and_then(|result| result.err()).map(|error| error.to_string()),
                "commands": operation.descriptions,
            });
            // One write per line keeps the lines of concurrent threads whole.
            if let Err(error) = log_file.write_all(format!("{line}\n").as_bytes()) {
                eprintln!("cannot write --expensive-log: {error}");
            }
        }
    }

    /// Stops at the first error, and at the end of the run.
    async fn run_steps(&self, session: &mut Session, database: &str, steps: &[Step]) -> hearthdb_client::Result<()> {
        let mut is_in_transaction = false;
        for step in steps.iter().take_while(|_| self.context.run.is_running()) {
            let mut send_command = async |command: &RawDocument| match is_in_transaction {
                true => session.run_statement(database, command).await,
                false => session.run_command(database, command).await,
            };
            match step {
                Step::Run(command) => {
                    let mut reply = send_command(command).await?;
                    while let Some(get_more) = build_get_more(&reply)?.filter(|_| self.context.run.is_running()) {
                        reply = send_command(&get_more).await?;
                    }
                }
                Step::OpenCursor(command) => drop(send_command(command).await?),
                Step::StartTransaction => {
                    session.start_transaction();
                    is_in_transaction = true;
                }
                Step::CommitTransaction => session.commit_transaction().await?,
                Step::AbortTransaction => session.abort_transaction().await,
            }
        }
        Ok(())
    }
}
