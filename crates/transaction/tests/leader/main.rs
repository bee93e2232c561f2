//! Drives the leaders of data shards step by step, in virtual time.

mod activity;
mod cancellation;
mod capacity;
mod cursors;
mod disk_reads;
mod harness;
mod isolation;
mod large_commits;
mod limits;
mod memory;
mod moves;
mod outcomes;
mod own_deletions;
mod scheduling;
mod schemas;
mod session;
mod summaries;
mod ttl;
