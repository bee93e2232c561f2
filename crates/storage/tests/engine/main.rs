//! Tests of both engines through the public interface.

mod damage;
mod driver;
mod model;
mod resource_use;
