//! The regions' archive settings: one entry of the control feed, which the data shards read from their directories.

use super::Catalog;
use super::commands::CommandResult;
use hearthdb_protocol::archive::RegionArchive;
use hearthdb_protocol::catalog::{Entry, EntryKey, Reply};
use hearthdb_protocol::service::LeaderContext;

impl Catalog {
    pub(super) fn configure_archive(
        &mut self,
        context: &mut dyn LeaderContext,
        region: &str,
        archive: Option<&RegionArchive>,
    ) -> CommandResult {
        let previous =
            self.state.read_entry(context, &EntryKey::Archives)?.and_then(Entry::into_archives).unwrap_or_default();
        // A removed region keeps its archive for restores and erasures, until that is switched off.
        if archive.is_some() || previous.iter().all(|archive| archive.region != region) {
            self.find_region(region)?;
        }
        let others = previous.iter().filter(|other| other.region != region);
        let mut archives = Vec::from_iter(others.chain(archive).cloned());
        archives.sort_by(|left, right| left.region.cmp(&right.region));
        if archives != previous {
            self.state.publish_entry(EntryKey::Archives, (!archives.is_empty()).then_some(Entry::Archives(archives)));
        }
        Ok(self.await_control_feed(Reply::Done))
    }
}
