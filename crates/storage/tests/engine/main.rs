//! Tests of the engine through the public interface.

mod damage;
mod driver;
mod erasure;
mod fuzz;
mod long_keys;
mod model;
mod received_segments;
mod resource_use;
mod shortages;
mod staging;
mod working_sets;
