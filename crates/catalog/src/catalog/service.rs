//! The catalog's settings, and the service of one term: first the recovery, then the catalog.

use super::loader::CatalogLoader;
use super::recovery::Recovery;
use super::state::Metadata;
use crate::feed_log::FeedLog;
use crate::rows::{METADATA_KEY, Table, read_value};
use crate::startup::LoadingService;
use hearthdb_base::{JobId, JobOutput, RegionId};
use hearthdb_protocol::catalog::{Entry, Feed, ScramVerifier};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::{CallError, Caller, LeaderContext, ProposalId, ShardService};
use hearthdb_storage::{KeyspaceId, ReadMode, Snapshot};
use std::collections::BTreeSet;
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct CatalogSettings {
    /// The user that a new cluster starts with, with the root role.
    pub root_user_name: String,
    pub root_verifier: ScramVerifier,
    /// Further moves from one region to another stay queued.
    pub max_running_moves_per_region_pair: usize,
}

impl CatalogSettings {
    pub fn new(root_user_name: String, root_verifier: ScramVerifier) -> Self {
        Self { root_user_name, root_verifier, max_running_moves_per_region_pair: 1024 }
    }
}

pub struct CatalogService {
    recovery: Option<Recovery>,
    /// Holds the requests, and gets its first timer event, which starts the load, when the recovery has finished.
    catalog: LoadingService<CatalogLoader>,
}

impl CatalogService {
    pub fn new(settings: CatalogSettings) -> Self {
        Self {
            recovery: Some(Recovery::default()),
            catalog: LoadingService::new(CatalogLoader { settings, metadata: Metadata::default() }),
        }
    }

    /// Returns a blocking function that lists every region that has ever been the home of a database, according to the
    /// leader's snapshots. It returns `None` if they do not show that, or if no region has ever been added.
    pub fn prepare_home_region_scan(
        mut get_snapshot: impl FnMut(KeyspaceId) -> Arc<dyn Snapshot>,
    ) -> Box<dyn FnOnce() -> Option<BTreeSet<RegionId>> + Send> {
        let metadata_rows = get_snapshot(Table::Metadata.get_keyspace());
        let segments: Vec<_> = FeedLog::iterate_first_keyspaces(Feed::Names).map(get_snapshot).collect();
        Box::new(move || {
            let metadata: Metadata = read_value(&*metadata_rows, METADATA_KEY, ReadMode::Blocking).ok()??;
            // The target of a move becomes the home before the feed says so.
            let may_lack_homes =
                metadata.move_count > 0 || metadata.has_lost_commits || !metadata.unscanned_regions.is_empty();
            // A catalog that was founded again on empty disks has added no region, and knows no earlier database.
            if may_lack_homes || metadata.region_addition_sequence == 0 {
                return None;
            }
            let mut regions = BTreeSet::new();
            metadata.feeds[Feed::Names].log.visit_all_changes(&segments, |change| {
                regions.extend(change.entry.and_then(Entry::into_route).map(|route| route.home.shard.region));
            })?;
            Some(regions)
        })
    }
}

impl ShardService for CatalogService {
    fn handle_request(&mut self, context: &mut dyn LeaderContext, caller: Caller, request: Request) {
        self.catalog.handle_request(context, caller, request);
    }

    fn handle_applied(&mut self, context: &mut dyn LeaderContext, proposal: ProposalId) {
        let Some(recovery) = &mut self.recovery else { return self.catalog.handle_applied(context, proposal) };
        recovery.handle_applied(context, proposal);
        if let Some(recovery) = self.recovery.take_if(|recovery| recovery.is_finished()) {
            self.catalog.loader.metadata = recovery.into_metadata();
            self.catalog.handle_timer(context);
        }
    }

    fn handle_response(&mut self, context: &mut dyn LeaderContext, call: CallId, result: Result<Response, CallError>) {
        match &mut self.recovery {
            Some(recovery) => recovery.handle_response(context, call, result.ok()),
            None => self.catalog.handle_response(context, call, result),
        }
    }

    fn handle_job(&mut self, context: &mut dyn LeaderContext, job: JobId, output: JobOutput) {
        match &mut self.recovery {
            Some(recovery) => recovery.handle_job(context, output),
            None => self.catalog.handle_job(context, job, output),
        }
    }

    fn handle_timer(&mut self, context: &mut dyn LeaderContext) {
        match &mut self.recovery {
            Some(recovery) => recovery.handle_timer(context),
            None => self.catalog.handle_timer(context),
        }
    }

    fn stop(self: Box<Self>) -> Vec<Caller> {
        Box::new(self.catalog).stop()
    }
}
