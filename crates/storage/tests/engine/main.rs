//! Tests of the engine through the public interface.

mod damage;
mod driver;
mod erasure;
mod fuzz;
mod model;
mod resource_use;
mod spill;
mod staging;
