//! Tests of the engine through the public interface.

mod corruption;
mod driver;
mod erasure;
mod fuzz;
mod io_counts;
mod long_keys;
mod model;
mod multipart;
mod received_segments;
mod resource_exhaustion;
mod resource_use;
mod snapshot_memory;
mod unread_snapshots;
mod working_sets;
