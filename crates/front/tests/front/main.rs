//! Drives front workers in virtual time against a scripted store.

mod access;
mod fixture;
mod fuzz;
mod input;
mod outcomes;
mod scripted_catalog;
