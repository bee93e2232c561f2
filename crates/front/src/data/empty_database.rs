//! Responds to a command for a database that holds nothing: a reserved one, or a missing one under `autoCreateRegion`.

use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::worker::catch_panic;
use hearthdb_query::{
    EmptyKeyspace, Interrupt, KeyValueAccess, QueryCache, QueryLimits, StatementContext, StatementOutput,
};

/// These bound a pipeline that generates its own input, because no database is charged for it.
const MAX_WORK_NS: u64 = 2_000_000;
const MAX_MEMORY_BYTES: usize = 1 << 20;

/// Runs on a job thread, because parsing and library calls take a time that depends on `command`.
pub fn execute_on_empty_database(
    context: StatementContext<'_>,
    command: &[u8],
) -> Result<StatementOutput, CommandError> {
    run_on_empty_database(StatementContext { cursor_id: 1, ..context }, |access, cache, context| {
        hearthdb_query::execute_statement(access, cache, context, command)
    })
}

pub fn run_on_empty_database(
    context: StatementContext<'_>,
    run: impl FnOnce(&mut dyn KeyValueAccess, &mut QueryCache, &StatementContext<'_>) -> Result<StatementOutput, Interrupt>,
) -> Result<StatementOutput, CommandError> {
    let limits = QueryLimits { max_memory_bytes: MAX_MEMORY_BYTES, ..context.limits };
    let context = StatementContext { limits, ..context };
    let mut keyspace = EmptyKeyspace { remaining_work_ns: MAX_WORK_NS, report_work_ns: &|_| Ok(()) };
    let output = catch_panic(|| run(&mut keyspace, &mut QueryCache::default(), &context))
        .map_err(|panic| CommandError::new(ErrorCode::InternalError, panic.to_string()))?;
    output.ok().filter(|output| output.cursor.is_none()).ok_or_else(|| {
        let message = format!("the command needs a stored database, and '{}' does not exist", context.database_name);
        CommandError::new(ErrorCode::NamespaceNotFound, message)
    })
}
