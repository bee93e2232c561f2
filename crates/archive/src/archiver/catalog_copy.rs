//! Keeps a copy of the cluster's schemas and users in the archive, at the region's first data shard that has formed.
//!
//! Listing the users can take hours, so a second object has the schemas without them. Users that exceed one page of the
//! catalog are uploaded page by page (`user_pages`).

use super::spool::Spool;
use super::take_output;
use crate::catalog_backup::{CatalogBackup, SchemaBackup};
use crate::crypto::{Nonces, compute_mac};
use crate::error::{ArchiveError, Result};
use crate::layout::{CATALOG_OBJECT, SCHEMAS_OBJECT, build_log_path};
use crate::object_store::{Bucket, PutMode};
use crate::state::{Log, encode_value};
use crate::user_pages::{PageWriter, build_placeholder_user};
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{Instant, JobId, JobOutput, ShardId};
use hearthdb_protocol::archive::{LogId, RegionArchive};
use hearthdb_protocol::catalog::{CatalogRequest, CatalogResponse, MAX_PAGE_ITEMS, PageRequest, Query, Reply};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::LeaderContext;
use std::time::Duration;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The interval between two listings grows by this much per user, which bounds the load on the catalog.
const INTERVAL_PER_USER: Duration = Duration::from_millis(1);

type Digest = [u8; 32];
type JobResult = (PageWriter, Result<Progress>);

enum Progress {
    PageUploaded { next_user: Option<String> },
    Finished(Digest),
}

#[derive(Default)]
pub(super) struct CatalogCopy {
    /// It writes `SCHEMAS_OBJECT`, and otherwise `CATALOG_OBJECT`.
    omits_users: bool,
    call: Option<CallId>,
    job: Option<(JobId, LogId)>,
    /// It lacks the users that `pages` has.
    backup: CatalogBackup,
    /// A running job has it.
    pages: Option<PageWriter>,
    /// Of the running listing.
    user_count: u32,
    uploaded_digest: Option<Digest>,
    next_listing_at: Instant,
    /// That of the latest upload, with its log.
    error: Option<(LogId, ArchiveError)>,
}

impl CatalogCopy {
    pub fn create_copies() -> [Self; 2] {
        [false, true].map(|omits_users| Self { omits_users, ..Self::default() })
    }

    pub fn handle_timer(&mut self, context: &mut dyn LeaderContext, spool: &Spool) {
        // The job of a replaced log may never end, as in a hanging directory.
        self.job.take_if(|(_, id)| spool.get_log().is_none_or(|log| log.id != *id));
        let is_due = self.call.is_none() && self.job.is_none() && context.get_time() >= self.next_listing_at;
        // A reader prefers `SCHEMAS_OBJECT`, which the previous release would not update after a rollback.
        let is_enabled = !self.omits_users || is_version_5_active();
        if let Some(log) = spool.get_log().filter(|_| is_due && is_enabled && context.find_older_shard().is_none()) {
            let mut pages =
                self.take_pages(spool).map_or_else(|| PageWriter::new(log.id, context.get_term()), |(pages, _)| pages);
            pages.listed_paths.clear();
            (self.backup, self.pages, self.user_count) = (CatalogBackup::default(), Some(pages), 0);
            self.request_schemas(context, None);
        }
    }

    fn request_schemas(&mut self, context: &mut dyn LeaderContext, after: Option<String>) {
        self.request_page(context, if self.omits_users { Query::ListStoredSchemas } else { Query::ListSchemas }, after);
    }

    fn request_page(
        &mut self,
        context: &mut dyn LeaderContext,
        build_query: fn(PageRequest) -> Query,
        after: Option<String>,
    ) {
        self.start_query(context, build_query(PageRequest { prefix: String::new(), after, limit: MAX_PAGE_ITEMS }));
    }

    fn start_query(&mut self, context: &mut dyn LeaderContext, query: Query) {
        self.call =
            Some(context.start_call(ShardId::CATALOG, Request::Catalog(CatalogRequest::Query(query)), CALL_TIMEOUT));
    }

    pub fn owns_call(&self, call: CallId) -> bool {
        self.call == Some(call)
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        self.job.is_some_and(|(own, _)| own == job)
    }

    pub fn handle_page(&mut self, context: &mut dyn LeaderContext, spool: &Spool, response: Option<Response>) {
        self.call = None;
        let reply = match response {
            Some(Response::Catalog(CatalogResponse::Completed(Ok(reply)))) => Some(reply),
            _ => None,
        };
        if let Some(Reply::Users(page)) = &reply {
            self.user_count += page.items.len() as u32;
        }
        self.next_listing_at = context.get_time() + spool.get_upload_interval() + INTERVAL_PER_USER * self.user_count;
        match reply {
            Some(Reply::Schemas(page)) => {
                self.backup.schemas.extend(page.items);
                match page.next {
                    None if self.omits_users => self.start_query(context, Query::ListArchives),
                    None => self.request_page(context, Query::ListUsers, None),
                    after => self.request_schemas(context, after),
                }
            }
            Some(Reply::Archives(archives)) => self.start_upload(context, spool, archives),
            Some(Reply::Users(page)) => {
                self.backup.users.extend(page.items);
                match page.next {
                    None => self.start_upload(context, spool, Vec::new()),
                    // The previous release, to which the cluster can still return, reads only the object `catalog`.
                    after if !is_version_5_active() => self.request_page(context, Query::ListUsers, after),
                    after => self.start_page_upload(context, spool, after),
                }
            }
            _ => {}
        }
    }

    /// Returns the writer of the running listing, unless its log has been replaced.
    fn take_pages<'a>(&mut self, spool: &'a Spool) -> Option<(PageWriter, &'a Log)> {
        self.pages.take().zip(spool.get_log()).filter(|(pages, log)| pages.log == log.id)
    }

    fn start_page_upload(&mut self, context: &mut dyn LeaderContext, spool: &Spool, next_user: Option<String>) {
        let users = std::mem::take(&mut self.backup.users);
        let Some((mut pages, log)) = self.take_pages(spool) else { return };
        let mut nonces = Nonces::generate(context);
        let job = spool.spawn_job(context, log, move |bucket| -> JobResult {
            let result = bucket.and_then(|bucket| pages.add_page(&bucket, &mut nonces, &users));
            (pages, result.map(|()| Progress::PageUploaded { next_user }))
        });
        self.job = Some((job, log.id));
    }

    fn start_upload(&mut self, context: &mut dyn LeaderContext, spool: &Spool, archives: Vec<RegionArchive>) {
        let (mut backup, uploaded_digest) = (std::mem::take(&mut self.backup), self.uploaded_digest);
        let Some((mut pages, log)) = self.take_pages(spool) else { return };
        let (omits_users, mut nonces) = (self.omits_users, Nonces::generate(context));
        let path = build_log_path(log.id, if omits_users { SCHEMAS_OBJECT } else { CATALOG_OBJECT });
        let (time_ms, shard_count) =
            (context.get_unix_time_ms(), if omits_users { context.count_data_shards() } else { 0 });
        let upload_objects = move |bucket: Bucket, pages: &mut PageWriter| {
            if !pages.listed_paths.is_empty() {
                pages.add_page(&bucket, &mut nonces, &backup.users)?;
                backup.users = vec![build_placeholder_user()];
            }
            let digest =
                compute_mac(path.as_bytes(), &encode_value(&(&backup, &archives, shard_count, &pages.listed_paths)));
            if uploaded_digest != Some(digest) {
                bucket.prepare_manifest(&mut nonces)?;
                pages.upload_index(&bucket, &mut nonces)?;
                let object = match omits_users {
                    true => {
                        let backup = SchemaBackup { schemas: backup.schemas, archives, shard_count };
                        bucket.seal_value(&mut nonces, path, &(time_ms, backup))
                    }
                    false => bucket.seal_value(&mut nonces, path, &(time_ms, backup)),
                };
                bucket.store.put_objects(vec![object], PutMode::Overwrite)?;
                if !omits_users && let Err(error) = pages.delete_replaced_pages(&bucket) {
                    tracing::warn!(%error, "cannot delete replaced pages of users");
                }
            }
            Ok(Progress::Finished(digest))
        };
        let job = spool.spawn_job(context, log, move |bucket| -> JobResult {
            let result = bucket.and_then(|bucket| upload_objects(bucket, &mut pages));
            (pages, result)
        });
        self.job = Some((job, log.id));
    }

    /// Returns `None` once another log or shard has the copy.
    pub fn describe_error(&self, context: &dyn LeaderContext, spool: &Spool) -> Option<String> {
        let ((failed_log, error), log) = self.error.as_ref().zip(spool.get_log())?;
        let subject = if self.omits_users { "schemas" } else { "users" };
        (*failed_log == log.id && context.find_older_shard().is_none())
            .then(|| format!("cannot upload the {subject}: {error}"))
    }

    pub fn handle_job(&mut self, context: &mut dyn LeaderContext, output: JobOutput) {
        let (pages, result) = take_output::<JobResult>(output);
        self.error = result.as_ref().err().map(|error| (pages.log, error.clone()));
        (self.job, self.pages) = (None, Some(pages));
        match result {
            Ok(Progress::PageUploaded { next_user }) => self.request_page(context, Query::ListUsers, next_user),
            Ok(Progress::Finished(digest)) => self.uploaded_digest = Some(digest),
            Err(_) => self.uploaded_digest = None,
        }
    }
}
