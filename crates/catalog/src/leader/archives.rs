//! The regions' archive settings: one entry of the control feed, which the data shards read from their directories.

use super::Catalog;
use super::commands::CommandResult;
use super::state::Blocked;
use crate::rows::{Row, Table, define_struct_layout, read_value};
use hearthdb_protocol::archive::RegionArchive;
use hearthdb_protocol::catalog::{CatalogResponse, Entry, EntryKey, Reply};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::{Caller, LeaderContext};

/// The key of `FormerArchives` in `Table::Metadata`. Earlier releases never read it.
const FORMER_ARCHIVES_KEY: &[u8] = b"former_archives";

/// The archives that have been stopped or replaced by another URL. They keep their objects, so erasures need them.
#[derive(Clone, Debug, Default)]
struct FormerArchives {
    archives: Vec<RegionArchive>,
}

define_struct_layout!(FormerArchives { archives });

impl Row for FormerArchives {}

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
            self.store_former_archives(context, previous, &archives)?;
            self.state.publish_entry(EntryKey::Archives, (!archives.is_empty()).then_some(Entry::Archives(archives)));
        }
        Ok(self.await_control_feed(Reply::Done))
    }

    fn store_former_archives(
        &mut self,
        context: &mut dyn LeaderContext,
        previous: Vec<RegionArchive>,
        current: &[RegionArchive],
    ) -> Result<(), Blocked> {
        let mut former: FormerArchives =
            self.state.read_row(context, Table::Metadata, FORMER_ARCHIVES_KEY)?.unwrap_or_default();
        let get_location = |archive: &RegionArchive| (archive.region.clone(), archive.url.clone());
        former.archives.extend(previous);
        former.archives.retain(|archive| current.iter().all(|other| get_location(other) != get_location(archive)));
        former.archives.sort_by_key(get_location);
        former.archives.dedup_by_key(|archive| get_location(archive));
        self.state.put_row(Table::Metadata, FORMER_ARCHIVES_KEY, &former);
        Ok(())
    }

    pub(super) fn serve_former_archives(&mut self, context: &mut dyn LeaderContext, caller: Caller) {
        let snapshot = context.get_snapshot(Table::Metadata.get_keyspace());
        self.reader.serve_point_reads(context, caller, move |mode| {
            let former: FormerArchives = read_value(&*snapshot, FORMER_ARCHIVES_KEY, mode)?.unwrap_or_default();
            Ok(Response::Catalog(CatalogResponse::Completed(Ok(Reply::Archives(former.archives)))))
        });
    }
}
