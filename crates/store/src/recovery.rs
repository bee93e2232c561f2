//! Recovers replicas and groups whose disks are corrupt, outdated or lost.

pub mod disk_check;
pub mod loss_declaration;
pub mod quorum_override;
pub mod rebuild;
