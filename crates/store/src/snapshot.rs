//! Copies a shard to a replica that is empty or lags behind the retained log.

pub mod receiver;
pub mod sender;
