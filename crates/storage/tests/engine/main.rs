//! Tests of the engine through the public interface.

mod damage;
mod driver;
mod model;
mod resource_use;
