//! `eraseDatabase`: drops a database, destroys the keys of its name, and ends the restores that may have read them.

use super::calls::{call_any_shard, find_last_drop, flush_archives, list_archives, query_archives, select_region};
use crate::commands::arguments::Arguments;
use crate::commands::control::databases::require_owner;
use crate::commands::control::{ControlRequest, Responder, Result, build_unexpected_reply_error};
use crate::connection::reply::ClientRequest;
use crate::worker::FrontWorker;
use crate::worker::continuation::split_continuation;
use bson::raw::cstr;
use bson::{RawArrayBuf, RawDocumentBuf, rawdoc};
use hearthdb_base::DatabaseId;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::archive::{ArchiveQuery, ArchiveRequest, ArchiveResponse, ErasureScope, LogId, RegionArchive};
use hearthdb_protocol::catalog::{Command, Query};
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
            let (name, archives) = (self.name.clone(), self.archives.clone());
            let scope = is_version_5_active().then(|| build_scope(worker, true));
            erase_archives(worker, context, name, archives, current_logs.clone(), scope, |worker, context, result| {
                match result {
                    Ok(key_count) if is_version_5_active() => {
                        self.find_former_archives(worker, current_logs, key_count)
                    }
                    Err(error) if error.code == ErrorCode::IllegalOperation && is_version_5_active() => {
                        self.fail_after_erasure(error).find_former_archives(worker, current_logs, 0)
                    }
                    result => (self.respond)(worker, context, result.map(build_reply_fields)),
                }
            });
        });
    }

    /// Makes the command fail after its remaining steps, because `refusal` reports keys of another cluster.
    fn fail_after_erasure(self, refusal: CommandError) -> Self {
        let message = format!(
            "{}. If that cluster no longer uses the archive, first run configureRegion with archive.takeOver \
             (--take-over) and its retention; otherwise give each cluster its own URL",
            refusal.message
        );
        let (respond, error) = (self.respond, CommandError::new(refusal.code, message));
        let respond: Responder = Box::new(|worker, context, result| respond(worker, context, result.and(Err(error))));
        Self { respond, ..self }
    }

    fn find_former_archives(self, worker: &mut FrontWorker, current_logs: Vec<LogId>, key_count: u64) {
        let Self { client, name, archives, dropped_database, respond } = self;
        query_archives(worker, Query::ListFormerArchives, respond, move |worker, context, former_archives, respond| {
            let erasure = Self { client, name, archives, dropped_database, respond };
            match former_archives.is_empty() {
                true => erasure.finish_erasure(worker, context, build_reply_fields(key_count)),
                false => erasure.erase_former_archives(worker, context, former_archives, &current_logs, key_count),
            }
        });
    }

    /// A former archive may be deleted, have other keys or credentials, or serve another cluster, so the reply only lists
    /// those that fail.
    fn erase_former_archives(
        self,
        worker: &mut FrontWorker,
        context: &mut dyn Context,
        archives: Vec<RegionArchive>,
        current_logs: &[LogId],
        key_count: u64,
    ) {
        let name = self.name.clone();
        let receivers =
            split_continuation(archives.len(), move |worker, context, results: Vec<(RegionArchive, Result<u64>)>| {
                let mut fields =
                    build_reply_fields(key_count + results.iter().flat_map(|(_, result)| result).sum::<u64>());
                let failures = RawArrayBuf::from_iter(results.into_iter().filter_map(|(archive, result)| {
                Some(rawdoc! { "region": archive.region, "url": archive.url, "error": result.err()?.message.as_str() })
            }));
                if !failures.is_empty() {
                    fields.append(cstr!("unerasedFormerArchives"), failures);
                }
                self.finish_erasure(worker, context, fields);
            });
        for (receive, archive) in receivers.into_iter().zip(archives) {
            let (name, archives) = (name.clone(), vec![archive.clone()]);
            let scope = Some(build_scope(worker, false));
            erase_archives(worker, context, name, archives, current_logs.to_vec(), scope, |worker, context, result| {
                receive(worker, context, (archive, result))
            });
        }
    }

    fn finish_erasure(self, worker: &mut FrontWorker, context: &mut dyn Context, fields: RawDocumentBuf) {
        let Self { client, name, dropped_database, respond, .. } = self;
        let respond: Responder = Box::new(|worker, context, result| respond(worker, context, result.and(Ok(fields))));
        worker.run_catalog_command(context, client, Command::FinishErasure { name, dropped_database }, respond);
    }
}

fn build_reply_fields(key_count: u64) -> RawDocumentBuf {
    rawdoc! { "erasedKeyCount": key_count as i64 }
}

fn build_scope(worker: &FrontWorker, includes_unowned_logs: bool) -> ErasureScope {
    ErasureScope { history_nonces: worker.directory.iterate_history_nonces().collect(), includes_unowned_logs }
}

/// Passes the number of destroyed keys to `receive`. Without `scope`, it erases in every log that names no other owner.
fn erase_archives(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    name: String,
    archives: Vec<RegionArchive>,
    current_logs: Vec<LogId>,
    scope: Option<ErasureScope>,
    receive: impl FnOnce(&mut FrontWorker, &mut dyn Context, Result<u64>) + 'static,
) {
    if archives.is_empty() {
        return receive(worker, context, Ok(0));
    }
    let region = select_region(worker, &archives);
    let query = ArchiveQuery { name, archives, master_key: None };
    let request = match scope {
        Some(scope) => ArchiveRequest::EraseOwned { query, current_logs, scope },
        None => ArchiveRequest::Erase { query, current_logs },
    };
    call_any_shard(worker, context, region, request, |worker, context, result| match result {
        Ok(ArchiveResponse::Erased { key_count }) => receive(worker, context, Ok(key_count)),
        result => receive(worker, context, result.and(Err(build_unexpected_reply_error()))),
    });
}
