//! The kinds of client in a run. Each records its own series, so the steady load shows the effect on bystanders.

pub mod abuse;
pub mod expensive;
pub mod failover;
pub mod family;
pub mod migration;
pub mod slow;
pub mod steady;
