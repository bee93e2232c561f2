//! Drives the leaders of data shards step by step, in virtual time.

mod activity;
mod background_steps;
mod cancellation;
mod capacity;
mod cursors;
mod definitions;
mod early_conflicts;
mod fairness;
mod full_disks;
mod harness;
mod isolation;
mod large_commits;
mod limits;
mod long_reads;
mod memory;
mod moves;
mod old_versions;
mod outcomes;
mod own_deletions;
mod scheduling;
mod schemas;
mod session;
mod stored_replies;
mod ttl;
mod undecodable_values;
mod waiting_requests;
