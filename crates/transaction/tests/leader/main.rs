//! Drives the leaders of data shards step by step, in virtual time.

mod cancellation;
mod cursors;
mod harness;
mod isolation;
mod limits;
mod moves;
mod outcomes;
mod scheduling;
mod schemas;
mod session;
