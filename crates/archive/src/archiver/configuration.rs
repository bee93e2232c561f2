//! Follows the region's archive setting, which the directory has from the catalog.

use super::spool::Spool;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{Instant, ShardId};
use hearthdb_protocol::archive::RegionArchive;
use hearthdb_protocol::catalog::{DirectoryRequest, DirectoryResponse, Entry, EntryKey};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::LeaderContext;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) fn start_lookup(context: &mut dyn LeaderContext, keys: Vec<EntryKey>) -> CallId {
    let request = Request::Directory(DirectoryRequest::Lookup { history_number: 0, keys });
    context.start_call(ShardId::for_directory(context.get_shard().region), request, LOOKUP_TIMEOUT)
}

#[derive(Default)]
pub(super) struct ConfigurationWatch {
    call: Option<CallId>,
    next_lookup_at: Instant,
    /// The highest position of a response in this term.
    position: (u64, u64),
    /// Those of all regions, at `position`.
    pub archives: Vec<RegionArchive>,
    /// Those that were stopped or replaced.
    pub former_archives: Vec<RegionArchive>,
}

impl ConfigurationWatch {
    pub fn handle_timer(&mut self, context: &mut dyn LeaderContext, spool: &Spool) {
        if context.get_time() >= self.next_lookup_at {
            self.start_lookup(context, spool);
        }
    }

    pub fn start_lookup(&mut self, context: &mut dyn LeaderContext, spool: &Spool) {
        if self.call.is_none() && (spool.has_master_key() || spool.get_log().is_some()) {
            let new_keys = is_version_5_active().then_some([EntryKey::ArchiveOwner, EntryKey::FormerArchives]);
            self.call =
                Some(start_lookup(context, new_keys.into_iter().flatten().chain([EntryKey::Archives]).collect()));
            self.next_lookup_at = context.get_time() + POLL_INTERVAL;
        }
    }

    pub fn owns_call(&self, call: CallId) -> bool {
        self.call == Some(call)
    }

    pub fn handle_response(&mut self, context: &mut dyn LeaderContext, spool: &mut Spool, response: Option<Response>) {
        self.call = None;
        let Some(Response::Directory(DirectoryResponse::Entries { history, mut entries, control_sequence, .. })) =
            response
        else {
            return;
        };
        // A directory that is being rebuilt can be behind its predecessor.
        let position = (history.number, control_sequence);
        if position < self.position.max(spool.root.configuration_position) {
            return;
        }
        self.position = position;
        let starts = history.history.iter().flat_map(|history| history.iterate_starts());
        spool.history_nonces = starts.map(|start| start.nonce).filter(|nonce| *nonce != 0).collect();
        let Some(region) = context.get_topology().get_region(context.get_shard().region) else { return };
        self.archives = entries.pop().flatten().and_then(Entry::into_archives).unwrap_or_default();
        self.former_archives = entries.pop().flatten().and_then(Entry::into_archives).unwrap_or_default();
        let mut permanent_nonces = entries.pop().flatten().and_then(Entry::into_archive_owner).unwrap_or_default();
        permanent_nonces.retain(|nonce| !spool.history_nonces.contains(nonce));
        spool.history_nonces.splice(..0, permanent_nonces);
        let archive = self.archives.iter().find(|archive| archive.region == region.name).cloned();
        if archive.as_ref() == spool.get_log().map(|log| &log.archive) {
            return;
        }
        spool.root.configuration_position = position;
        match (&mut spool.root.log, archive) {
            (Some(log), Some(archive)) if log.archive.url == archive.url => {
                log.archive = archive;
                spool.propose_root(context, |_| {});
            }
            (_, archive) => spool.replace_log(context, archive, true),
        }
    }
}
