//! The operator's declaration that nodes are permanently lost, which `hearthdb override-quorum` leaves in the data
//! directory of a stopped survivor.
//!
//! # Invariants
//! - A start deletes the declaration durably before it acts on it. The named nodes may return and hold the only copies
//!   of later commits, which a second override would discard.
//! - A declaration expires, because a stale one, or one in a copy of the disk, would have the same effect.

use crate::data_directory::WorkerDirectory;
use hearthdb_base::file_system::FileSystem;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, Topology};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;

/// Holds the Unix time of the command in milliseconds, and the declaration.
const FILE_NAME: &str = "quorum-override";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossDeclaration {
    /// Shards that wait for these nodes continue without them, and lose any commit that only they held.
    pub lost_nodes: Vec<String>,
    /// An overridden catalog recovers without the directories of these regions.
    pub lost_regions: Vec<String>,
}

impl LossDeclaration {
    pub const LIFETIME_MINUTES: u64 = 15;

    /// Stores the declaration for the next start on `file_system`, and returns the name of the directory's node. Blocks.
    ///
    /// Fails with `InvalidInput` for a name that neither the directory's cached view nor `configured_topology` has.
    pub fn store_for_next_start(
        &self,
        file_system: Arc<dyn FileSystem>,
        configured_topology: &Topology,
        unix_time_ms: i64,
    ) -> io::Result<String> {
        let directory = WorkerDirectory::locate(file_system, 0);
        let node_name = directory.read_node_name()?.ok_or_else(|| {
            io::Error::new(ErrorKind::InvalidInput, "it is not the data directory of a store or catalog node")
        })?;
        let (topology, map) = directory.read_view().unwrap_or_default();
        let mapped_stores = map.stores.values().map(|store| &store.record.node);
        let nodes =
            Vec::from_iter(mapped_stores.chain(topology.iterate_nodes()).chain(configured_topology.iterate_nodes()));
        let regions = topology.regions.iter().chain(&configured_topology.regions);
        self.check_names(&node_name, &nodes, &regions.map(|region| &*region.name).collect())
            .map_err(|problem| io::Error::new(ErrorKind::InvalidInput, problem))?;
        directory.write_value(FILE_NAME, &(unix_time_ms, self)).map(|()| node_name)
    }

    fn check_names(&self, node_name: &str, nodes: &[&NodeDescriptor], regions: &BTreeSet<&str>) -> Result<(), String> {
        let survivor = (nodes.iter().find(|node| node.name == node_name))
            .ok_or_else(|| format!("it has no list of the nodes of {node_name}'s group; pass --config"))?;
        let is_catalog = survivor.role == NodeRole::Catalog;
        let members =
            nodes.iter().filter(|node| node.role == survivor.role && (is_catalog || node.region == survivor.region));
        let member_names = BTreeSet::from_iter(members.map(|node| &*node.name));
        if let Some(name) = self.lost_nodes.iter().find(|name| !member_names.contains(name.as_str())) {
            return Err(format!(
                "--lost-nodes has {name:?}, but the nodes of {node_name}'s group are {member_names:?}"
            ));
        }
        if !is_catalog && !self.lost_regions.is_empty() {
            return Err(format!("--lost-regions applies only to a catalog node, and {node_name} is a store"));
        }
        match self.lost_regions.iter().find(|name| !regions.contains(name.as_str())) {
            Some(name) => Err(format!("--lost-regions has {name:?}, but the regions are {regions:?}")),
            None => Ok(()),
        }
    }

    /// Deletes the stored declaration, and returns it unless it has expired. Otherwise returns an empty one. Blocks.
    pub fn take_stored(file_system: Arc<dyn FileSystem>, unix_time_ms: i64) -> io::Result<Self> {
        let directory = WorkerDirectory::locate(file_system, 0);
        let stored: Option<(i64, Self)> = match directory.read_value(FILE_NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Self::default()),
            Err(error) if error.kind() == ErrorKind::InvalidData => None,
            result => Some(result?),
        };
        directory.remove_file(FILE_NAME)?;
        let is_recent = |time_ms: i64| time_ms.abs_diff(unix_time_ms) <= Self::LIFETIME_MINUTES * 60_000;
        let Some((_, declaration)) = stored.filter(|(time_ms, _)| is_recent(*time_ms)) else {
            tracing::error!(
                "a quorum override has expired or is damaged, and is not applied; repeat `hearthdb override-quorum` if \
                 its nodes are still lost"
            );
            return Ok(Self::default());
        };
        let Self { lost_nodes, lost_regions } = &declaration;
        tracing::warn!(?lost_nodes, ?lost_regions, "this start, and no later one, applies `hearthdb override-quorum`");
        Ok(declaration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOLDEN_BYTES: &[u8] = b"\x0e\x02\x01a\x01b\x01\x01r";

    fn build_declaration() -> LossDeclaration {
        LossDeclaration { lost_nodes: vec!["a".into(), "b".into()], lost_regions: vec!["r".into()] }
    }

    #[test]
    fn match_the_golden_bytes() {
        assert_eq!(postcard::to_stdvec(&(7i64, build_declaration())).unwrap(), GOLDEN_BYTES);
    }

    #[test]
    fn take_a_declaration_once_and_only_while_it_is_recent() {
        for (age_minutes, is_applied) in [(0, true), (14, true), (16, false), (-16, false)] {
            let file_system = Arc::new(hearthdb_base::MemoryFileSystem::new(1));
            let directory = WorkerDirectory::open(file_system.clone(), 0).unwrap();
            directory.write_value(FILE_NAME, &(0i64, build_declaration())).unwrap();
            let declaration = LossDeclaration::take_stored(file_system.clone(), age_minutes * 60_000).unwrap();
            assert_eq!(declaration, if is_applied { build_declaration() } else { LossDeclaration::default() });
            file_system.crash();
            assert_eq!(LossDeclaration::take_stored(file_system, 0).unwrap(), LossDeclaration::default());
        }
    }

    #[test]
    fn fuzz_loss_declarations() {
        hearthdb_fuzz::run_target([GOLDEN_BYTES], |value| {
            postcard::from_bytes::<(i64, LossDeclaration)>(value).is_ok()
        });
    }
}
