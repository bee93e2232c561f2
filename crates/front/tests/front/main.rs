//! Drives front workers in virtual time against a scripted store.

mod access;
mod fixture;
mod input;
mod outcomes;
