//! Rejects the writes of `mongorestore` to a database with a schema.
//!
//! The tool expects `drop` to remove all constraints, continues after a rejected document, and does not announce its
//! end. A schema's indexes and validators outlast `drop`, so a restore under them could succeed without some documents.
//!
//! # Invariants
//! - The rejection covers every collection, so that the tool stops before it has dropped one.

use super::operation::Operation;
use crate::failure::Failure;
use crate::worker::FrontWorker;
use hearthdb_catalog::RefreshReason;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::Route;
use hearthdb_query::CommandClass;

/// The tool sends this name whatever the `appName` of its URI.
const APPLICATION_NAME: &str = "mongorestore";

pub(super) fn is_dump_write(application_name: Option<&str>, class: CommandClass) -> bool {
    class != CommandClass::Read && application_name == Some(APPLICATION_NAME)
}

/// A dump has the validators of its source, and can have documents that predate them.
fn build_rejection(name: &str, schema: &str) -> Failure {
    let message = format!(
        "mongorestore cannot write to the database '{name}', because its schema '{schema}' could refuse or delete \
         documents of the dump. To replace the whole database, run `hearthdb create-database TEMPORARY --region REGION`, \
         mongorestore with `--nsFrom='NAME_IN_DUMP.*' --nsTo='TEMPORARY.*' --bypassDocumentValidation --stopOnError`, \
         `hearthdb backup TEMPORARY --output FILE`, \
         `hearthdb restore --input FILE --as {name} --drop --schema {schema}` and `hearthdb drop-database TEMPORARY`"
    );
    Failure::new(ErrorCode::IllegalOperation, message)
}

/// Fails `operation`, whose `route` has a schema, unless that route is of a database that has been dropped or replaced.
pub(super) fn reject_dump_write(worker: &mut FrontWorker, operation: Box<Operation>, route: Route) {
    let correlation_id = worker.directory.refresh_route(&operation.database_name, &route, RefreshReason::NotHere);
    worker.continuations.await_directory_event::<Option<Route>>(correlation_id, move |worker, context, result| {
        match &result {
            Ok(Some(Route { schema: Some(schema), .. })) => {
                worker.fail_operation(context, &operation, build_rejection(&operation.database_name, schema));
            }
            _ => worker.handle_route(context, operation, result),
        }
    });
}
