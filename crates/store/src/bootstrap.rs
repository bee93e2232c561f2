//! Creates the first Raft group of a region or of the catalog, and keeps two copies of a region apart.
//!
//! Empty disks do not show that a group is new: they may be lost or unmounted, and the data may have moved to stores that
//! no configuration lists. So a node never creates a group by itself. The `Initializer` of `hearthdb init` decides, and
//! each `BootstrapMember` carries its decision out. Placement creates all further groups.

pub mod bootstrap_guard;
pub mod initializer;
pub mod member;
pub mod node_statuses;
pub mod store_registry;
