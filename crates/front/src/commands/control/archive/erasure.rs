//! `eraseDatabase`: drops a database, destroys the keys of its name, and ends the restores that may have read them.

use super::calls::{call_any_shard, find_last_drop, flush_archives, list_archives, select_region};
use crate::commands::arguments::Arguments;
use crate::commands::control::databases::require_owner;
use crate::commands::control::{ControlRequest, Responder, Result, build_unexpected_reply_error};
use crate::connection::reply::ClientRequest;
use crate::worker::FrontWorker;
use bson::raw::cstr;
use bson::rawdoc;
use hearthdb_base::DatabaseId;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::archive::{ArchiveQuery, ArchiveRequest, ArchiveResponse, RegionArchive};
use hearthdb_protocol::catalog::Command;
use hearthdb_protocol::worker::Context;

/// The steps after the drop.
struct Erasure {
    client: ClientRequest,
    name: String,
    archives: Vec<RegionArchive>,
    /// That of the name's latest drop before the archives are flushed.
    dropped_database: Option<DatabaseId>,
    respond: Responder,
}

pub fn erase_database(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    let name = Arguments::from_command(&request.command.body, &[])?.get_required::<&str>("eraseDatabase")?.to_owned();
    require_owner(&request.user, &name, request.command.name)?;
    let (client, respond, command) = (request.client, request.respond, Command::DropDatabase { name: name.clone() });
    let erase: Responder = Box::new(move |worker, context, result| {
        let was_dropped = match result {
            Err(error) if error.code != ErrorCode::NamespaceNotFound => return respond(worker, context, Err(error)),
            result => result.is_ok(),
        };
        let respond: Responder = Box::new(move |worker, context, result| {
            let result = result.map_err(|error| {
                let message = format!(
                    "the database is dropped, but may still be in the archive; repeat the command: {}",
                    error.message
                );
                CommandError::new(error.code, message)
            });
            respond(
                worker,
                context,
                result.map(|mut fields| {
                    fields.append(cstr!("wasDropped"), was_dropped);
                    fields
                }),
            );
        });
        list_archives(worker, respond, move |worker, context, archives, respond| {
            if archives.is_empty() {
                return respond(worker, context, Ok(rawdoc! { "erasedKeyCount": 0_i64 }));
            }
            find_last_drop(worker, context, name.clone(), move |worker, context, result| match result {
                Ok(last_drop) => {
                    let dropped_database = last_drop.map(|record| record.database);
                    Erasure { client, name, archives, dropped_database, respond }.erase_keys(worker, context)
                }
                Err(error) => respond(worker, context, Err(error)),
            })
        });
    });
    worker.run_catalog_command(context, client, command, erase);
    Ok(())
}

impl Erasure {
    fn erase_keys(self, worker: &mut FrontWorker, context: &mut dyn Context) {
        // A shard may still have to upload a key of the database, also one that it has left long ago.
        flush_archives(worker, context, &self.archives.clone(), move |worker, context, result| {
            let current_logs = match worker.check_next_step(context, &self.client).and(result) {
                Ok(current_logs) => current_logs,
                Err(error) => return (self.respond)(worker, context, Err(error)),
            };
            let region = select_region(worker, &self.archives);
            let query = ArchiveQuery { name: self.name.clone(), archives: self.archives.clone(), master_key: None };
            let request = ArchiveRequest::Erase { query, current_logs };
            call_any_shard(worker, context, region, request, |worker, context, result| match result {
                Ok(ArchiveResponse::Erased { key_count }) => self.finish_erasure(worker, context, key_count),
                result => (self.respond)(worker, context, result.and(Err(build_unexpected_reply_error()))),
            });
        });
    }

    fn finish_erasure(self, worker: &mut FrontWorker, context: &mut dyn Context, key_count: u64) {
        let (Self { client, name, dropped_database, respond, .. }, fields) =
            (self, rawdoc! { "erasedKeyCount": key_count as i64 });
        if !is_version_5_active() {
            return respond(worker, context, Ok(fields));
        }
        let respond: Responder = Box::new(|worker, context, result| respond(worker, context, result.and(Ok(fields))));
        worker.run_catalog_command(context, client, Command::FinishErasure { name, dropped_database }, respond);
    }
}
