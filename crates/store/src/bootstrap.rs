//! Creates the first Raft groups of a region or of the catalog, and keeps two copies of a region apart.

pub mod founding;
pub mod founding_guard;
pub mod store_registry;
