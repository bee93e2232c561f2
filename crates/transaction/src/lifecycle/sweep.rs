//! Checks every database of an overridden shard in the background.

pub struct OverriddenDataService;
