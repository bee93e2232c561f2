//! Tests of the engine through the public interface.

mod damage;
mod driver;
mod fuzz;
mod model;
mod resource_use;
