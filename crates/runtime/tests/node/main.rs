//! Tests the runtime through real sockets, threads and files.

mod clients;
mod harness;
mod lifecycle;
mod peers;
