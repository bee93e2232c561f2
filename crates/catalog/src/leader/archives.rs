//! The regions' archive settings: one entry of the control feed, which the data shards read from their directories.

use super::Catalog;
use super::commands::CommandResult;
use super::state::Blocked;
use hearthdb_base::cluster_version::is_version_5_active;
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
            if is_version_5_active() {
                self.publish_former_archives(context, previous, &archives)?;
            }
            self.state.publish_entry(EntryKey::Archives, (!archives.is_empty()).then_some(Entry::Archives(archives)));
        }
        Ok(self.await_control_feed(Reply::Done))
    }

    /// Makes the retained history nonces the cluster's permanent identity, if it has had an archive and has no identity yet.
    /// Each leader checks that once, so every log that an earlier leader's nonce identifies has one of these.
    pub(super) fn publish_archive_owner(&mut self, context: &mut dyn LeaderContext) -> Result<(), Blocked> {
        if is_version_5_active()
            && self.state.read_entry(context, &EntryKey::ArchiveOwner)?.is_none()
            && (self.state.read_entry(context, &EntryKey::Archives)?.is_some()
                || self.state.read_entry(context, &EntryKey::FormerArchives)?.is_some())
        {
            let nonces = self.state.metadata.history.iterate_starts().map(|start| start.nonce);
            let nonces = nonces.filter(|nonce| *nonce != 0).collect();
            self.state.publish_entry(EntryKey::ArchiveOwner, Some(Entry::ArchiveOwner(nonces)));
        }
        Ok(())
    }

    /// Former archives keep their objects, so erasures need them. As an entry, the list survives a loss of the catalog.
    fn publish_former_archives(
        &mut self,
        context: &mut dyn LeaderContext,
        previous: Vec<RegionArchive>,
        current: &[RegionArchive],
    ) -> Result<(), Blocked> {
        let stored = self.state.read_entry(context, &EntryKey::FormerArchives)?;
        let stored = stored.and_then(Entry::into_archives).unwrap_or_default();
        let get_location = |archive: &RegionArchive| (archive.region.clone(), archive.url.clone());
        let mut former = [stored.clone(), previous].concat();
        former.retain(|archive| current.iter().all(|other| get_location(other) != get_location(archive)));
        former.sort_by_key(get_location);
        former.dedup_by_key(|archive| get_location(archive));
        if former != stored {
            self.state.publish_entry(EntryKey::FormerArchives, (!former.is_empty()).then_some(Entry::Archives(former)));
        }
        Ok(())
    }
}
