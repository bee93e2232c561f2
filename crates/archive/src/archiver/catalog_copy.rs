//! Keeps a copy of the cluster's schemas and users in the archive, at the region's first data shard that has formed.
//!
//! Listing the users can take hours, so a second object has the schemas without them.

use super::spool::Spool;
use super::take_output;
use crate::catalog_backup::{CatalogBackup, SchemaBackup};
use crate::crypto::{Nonces, compute_mac};
use crate::error::Result;
use crate::layout::{CATALOG_OBJECT, SCHEMAS_OBJECT, build_log_path};
use crate::object_store::PutMode;
use crate::state::encode_value;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{Instant, JobId, JobOutput, ShardId};
use hearthdb_protocol::archive::RegionArchive;
use hearthdb_protocol::catalog::{CatalogRequest, CatalogResponse, MAX_PAGE_ITEMS, PageRequest, Query, Reply};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::LeaderContext;
use std::time::Duration;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The interval between two listings grows by this much per user, which bounds the load on the catalog.
const INTERVAL_PER_USER: Duration = Duration::from_millis(1);

type Digest = [u8; 32];

#[derive(Default)]
pub(super) struct CatalogCopy {
    /// It writes `SCHEMAS_OBJECT`, and otherwise `CATALOG_OBJECT`.
    omits_users: bool,
    call: Option<CallId>,
    job: Option<JobId>,
    backup: CatalogBackup,
    uploaded_digest: Option<Digest>,
    next_listing_at: Instant,
}

impl CatalogCopy {
    pub fn create_copies() -> [Self; 2] {
        [false, true].map(|omits_users| Self { omits_users, ..Self::default() })
    }

    pub fn handle_timer(&mut self, context: &mut dyn LeaderContext, spool: &Spool) {
        let is_due = self.call.is_none() && self.job.is_none() && context.get_time() >= self.next_listing_at;
        // A reader prefers `SCHEMAS_OBJECT`, which the previous release would not update after a rollback.
        let is_enabled = !self.omits_users || is_version_5_active();
        if is_due && is_enabled && spool.get_log().is_some() && context.find_older_shard().is_none() {
            self.backup = CatalogBackup::default();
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
        self.job == Some(job)
    }

    pub fn handle_page(&mut self, context: &mut dyn LeaderContext, spool: &Spool, response: Option<Response>) {
        self.call = None;
        let delay = spool.get_upload_interval().max(INTERVAL_PER_USER * self.backup.users.len() as u32);
        self.next_listing_at = context.get_time() + delay;
        match response {
            Some(Response::Catalog(CatalogResponse::Completed(Ok(Reply::Schemas(page))))) => {
                self.backup.schemas.extend(page.items);
                match page.next {
                    None if self.omits_users => self.start_query(context, Query::ListArchives),
                    None => self.request_page(context, Query::ListUsers, None),
                    after => self.request_schemas(context, after),
                }
            }
            Some(Response::Catalog(CatalogResponse::Completed(Ok(Reply::Archives(archives))))) => {
                self.start_upload(context, spool, archives)
            }
            Some(Response::Catalog(CatalogResponse::Completed(Ok(Reply::Users(page))))) => {
                self.next_listing_at = self.next_listing_at + INTERVAL_PER_USER * page.items.len() as u32;
                self.backup.users.extend(page.items);
                match page.next {
                    None => self.start_upload(context, spool, Vec::new()),
                    after => self.request_page(context, Query::ListUsers, after),
                }
            }
            _ => {}
        }
    }

    fn start_upload(&mut self, context: &mut dyn LeaderContext, spool: &Spool, archives: Vec<RegionArchive>) {
        let Some(log) = spool.get_log() else { return };
        let (backup, uploaded_digest) = (std::mem::take(&mut self.backup), self.uploaded_digest);
        let (omits_users, mut nonces) = (self.omits_users, Nonces::generate(context));
        let path = build_log_path(log.id, if omits_users { SCHEMAS_OBJECT } else { CATALOG_OBJECT });
        let time_ms = context.get_unix_time_ms();
        self.job = Some(spool.spawn_job(context, log, move |bucket| -> Result<Digest> {
            let (bucket, digest) = (bucket?, compute_mac(path.as_bytes(), &encode_value(&(&backup, &archives))));
            if uploaded_digest != Some(digest) {
                bucket.prepare_manifest(&mut nonces)?;
                let object = match omits_users {
                    true => bucket.seal_value(
                        &mut nonces,
                        path,
                        &(time_ms, SchemaBackup { schemas: backup.schemas, archives }),
                    ),
                    false => bucket.seal_value(&mut nonces, path, &(time_ms, backup)),
                };
                bucket.store.put_objects(vec![object], PutMode::Overwrite)?;
            }
            Ok(digest)
        }));
    }

    pub fn handle_job(&mut self, output: JobOutput) {
        (self.job, self.uploaded_digest) = (None, take_output::<Result<Digest>>(output).ok());
    }
}
