//! Tells an operator what a shard's databases are doing and what they use, and traces slow requests.

mod disk_usage;
mod operations;
mod sample;
mod trace;
mod usage;

pub(crate) use disk_usage::DiskUsageScan;
pub(crate) use operations::{KillRequest, KilledRequests, list_operations};
pub(crate) use sample::DatabaseSampler;
pub(crate) use trace::RequestTimer;
pub(crate) use usage::{CpuUsage, MIN_RECORDED_TIME, select_largest};
