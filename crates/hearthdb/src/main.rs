//! The `hearthdb` command.

fn main() {}
