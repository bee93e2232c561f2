//! Deterministic tests of the catalog, the directories and their client, with models in place of Raft and data shards.

mod cluster;
mod data_shards;
mod database_tests;
mod decided_move_tests;
mod empty_directory_tests;
mod identity_tests;
mod lookup_tests;
mod lost_change_tests;
mod ordering_tests;
mod random_tests;
mod rebalancing_tests;
mod recovery_tests;
mod region_addition_tests;
mod region_removal_tests;
mod replication_tests;
mod requests;
mod schema_tests;
mod shard;
mod staging_tests;
