//! Drives front workers in virtual time against a scripted store.

mod access;
mod fake_catalog;
mod fixture;
mod fuzz;
mod input;
mod outcomes;
