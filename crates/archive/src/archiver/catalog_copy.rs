//! Keeps a copy of the cluster's schemas and users in the archive, at the region's first data shard that has formed.

use super::spool::Spool;
use super::take_output;
use crate::catalog_backup::CatalogBackup;
use crate::crypto::{Nonces, compute_mac};
use crate::error::Result;
use crate::layout::build_log_path;
use crate::object_store::PutMode;
use crate::state::encode_value;
use hearthdb_base::{Instant, JobId, JobOutput, ShardId};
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
    call: Option<CallId>,
    job: Option<JobId>,
    backup: CatalogBackup,
    uploaded_digest: Option<Digest>,
    next_listing_at: Instant,
}

impl CatalogCopy {
    pub fn handle_timer(&mut self, context: &mut dyn LeaderContext, spool: &Spool) {
        let is_due = self.call.is_none() && self.job.is_none() && context.get_time() >= self.next_listing_at;
        if is_due && spool.get_log().is_some() && context.find_older_shard().is_none() {
            self.backup = CatalogBackup::default();
            self.request_page(context, Query::ListSchemas, None);
        }
    }

    fn request_page(
        &mut self,
        context: &mut dyn LeaderContext,
        build_query: fn(PageRequest) -> Query,
        after: Option<String>,
    ) {
        let query = build_query(PageRequest { prefix: String::new(), after, limit: MAX_PAGE_ITEMS });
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
                let build_query = if page.next.is_some() { Query::ListSchemas } else { Query::ListUsers };
                self.request_page(context, build_query, page.next);
            }
            Some(Response::Catalog(CatalogResponse::Completed(Ok(Reply::Users(page))))) => {
                self.next_listing_at = self.next_listing_at + INTERVAL_PER_USER * page.items.len() as u32;
                self.backup.users.extend(page.items);
                match page.next {
                    None => self.start_upload(context, spool),
                    after => self.request_page(context, Query::ListUsers, after),
                }
            }
            _ => {}
        }
    }

    fn start_upload(&mut self, context: &mut dyn LeaderContext, spool: &Spool) {
        let Some(log) = spool.get_log() else { return };
        let (backup, uploaded_digest) = (std::mem::take(&mut self.backup), self.uploaded_digest);
        let (path, mut nonces) = (build_log_path(log.id, "catalog"), Nonces::generate(context));
        let time_ms = context.get_unix_time_ms();
        self.job = Some(spool.spawn_job(context, log, move |bucket| -> Result<Digest> {
            let (bucket, digest) = (bucket?, compute_mac(path.as_bytes(), &encode_value(&backup)));
            if uploaded_digest != Some(digest) {
                bucket.prepare_manifest(&mut nonces)?;
                let object = bucket.seal_value(&mut nonces, path, &(time_ms, backup));
                bucket.store.put_objects(vec![object], PutMode::Overwrite)?;
            }
            Ok(digest)
        }));
    }

    pub fn handle_job(&mut self, output: JobOutput) {
        (self.job, self.uploaded_digest) = (None, take_output::<Result<Digest>>(output).ok());
    }
}
