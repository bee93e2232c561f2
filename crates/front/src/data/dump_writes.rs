//! Rejects the writes of `mongorestore` to a database with a schema, and `mongoimport --drop` of a declared collection.
//!
//! Each tool expects `drop` to remove all constraints, continues after a rejected document, and does not announce its
//! end. A schema's indexes and validators outlast `drop`, so a restore under them could succeed without some documents.
//!
//! # Invariants
//! - The rejection of `mongorestore` covers every collection, so that the tool stops before it has dropped one.

use super::operation::Operation;
use crate::failure::Failure;
use crate::worker::FrontWorker;
use hearthdb_catalog::RefreshReason;
use hearthdb_document::{Document, ErrorCode, StoredSchema};
use hearthdb_protocol::catalog::Route;
use hearthdb_query::CommandClass;

/// A write that a schema may have to refuse.
pub(crate) enum DumpWrite {
    Restore,
    ImportDrop { collection_name: String },
}

impl DumpWrite {
    /// Each tool sends its name whatever the `appName` of its URI.
    pub fn from_command(application_name: Option<&str>, class: CommandClass, command: &[u8]) -> Option<Box<Self>> {
        Some(Box::new(match application_name.filter(|_| class != CommandClass::Read)? {
            "mongorestore" => Self::Restore,
            "mongoimport" => {
                let (name, value) = Document::new(command).iter_named().next()?;
                Self::ImportDrop { collection_name: value.as_str().filter(|_| name == "drop")?.to_owned() }
            }
            _ => return None,
        }))
    }

    /// `definition` is the stored form of the newest version.
    pub fn is_refused_by(&self, definition: &[u8]) -> bool {
        let Self::ImportDrop { collection_name } = self else { return true };
        let collections = Document::new(StoredSchema::decode_bytes(definition).collections);
        let declaration = collections.get(collection_name.as_str()).as_document().unwrap_or_default();
        ["validator", "indexes"]
            .iter()
            .any(|name| declaration.get(name).as_container().is_some_and(|rules| !rules.is_empty()))
    }
}

fn build_import_rejection(name: &str, schema: &str, collection_name: &str) -> Failure {
    let message = format!(
        "mongoimport cannot drop the collection '{collection_name}' of the database '{name}', because the validator and \
         the indexes of its schema '{schema}' outlast the drop, and could refuse or delete documents of the file. \
         Import with `--mode=upsert --stopOnError` instead of `--drop`, which removes no document that it cannot store"
    );
    Failure::new(ErrorCode::IllegalOperation, message)
}

/// A dump has the validators of its source, and can have documents that predate them.
fn build_restore_rejection(name: &str, schema: &str) -> Failure {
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
                let failure = match operation.dump_write.as_deref() {
                    Some(DumpWrite::ImportDrop { collection_name }) => {
                        build_import_rejection(&operation.database_name, schema, collection_name)
                    }
                    _ => build_restore_rejection(&operation.database_name, schema),
                };
                worker.fail_operation(context, &operation, failure);
            }
            _ => worker.handle_route(context, operation, result),
        }
    });
}
