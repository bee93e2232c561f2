//! Drives front workers in virtual time against a scripted store.

mod access;
mod admission;
mod early_rejections;
mod equal_writes;
mod fixture;
mod fuzz;
mod hello_streams;
mod input;
mod isolation;
mod open_marks;
mod other_fronts;
mod outcomes;
mod outdated_requests;
mod quarantine;
mod region_changes;
mod registries;
mod route_queries;
mod scripted_catalog;
mod sessions;
mod user_queues;
