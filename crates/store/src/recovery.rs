//! Recovers replicas and groups whose disks are corrupt, outdated or lost.

pub mod loss_declaration;
pub mod quorum_override;
pub mod rebuild;
pub mod sole_voters;
