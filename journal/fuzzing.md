# Fuzzing

## Problem

No input may panic a node. Every decoder needs a fuzz target, and the normal build must need no further tools.

## Decision

A target is an ordinary test that passes valid seeds and a function to `hearthdb_fuzz::run_target`. `cargo test` runs
3,000 seeded mutations of each, and fails a target that accepts none or all of them. `scripts/fuzz` builds the same tests
with coverage instrumentation and hands the function to libFuzzer, on stable Rust and without a sanitizer.

`cargo-fuzz` was not used. Its targets live in a separate crate, so private decoders, those of the binary, and the test
fixtures would all have to become public.

Targets recompute the outer checksum of their input. Storage also nests checksums, which a `--cfg fuzzing` build ignores.

## Findings

- A manifest with a valid checksum and inconsistent sizes made the next checkpoint panic. The seeded run found it. It now
  counts as damage, as do the unchecked offsets and lengths that a reading of the same code found in descriptors and table summaries.
- Instrumented test binaries without a target failed to link, because nothing pulled in libFuzzer. The script therefore
  names the test binaries that it builds.

## Runs

No run under libFuzzer failed. They used four cores of a busy machine. The targets with 2 s still need a longer run.

| Target | Seconds | Inputs | Edges covered |
| --- | --- | --- | --- |
| `replies` | 60 | 1,800,779 | 571 |
| `configurations` | 60 | 164,090 | 2,914 |
| `backup_archives` | 60 | 418,489 | 517 |
| `connection_strings` | 60 | 1,290,121 | 276 |
| `recovery_tokens` | 60 | 87,187 | 1,875 |
| `front_commands` | 60 | 94,656 | 3,976 |
| `wire_messages` | 60 | 111,271 | 1,706 |
| `scram_messages` | 60 | 75,958 | 1,751 |
| `queries` | 60 | 585,301 | 7,688 |
| `schemas` | 60 | 599,625 | 4,122 |
| `stored_definitions` | 60 | 240,298 | 2,374 |
| `aggregations` | 60 | 490,671 | 8,183 |
| `log_frames` | 2 | 57,543 | 308 |
| `peer_frames` | 2 | 12,560 | 1,623 |
| `writes` | 2 | 12,831 | 5,620 |
| `peer_handshakes` | 2 | 19,684 | 433 |
| `blocks` | 2 | 42,367 | 232 |
| `database_chunks` | 2 | 3,405 | 3,242 |
| `manifests` | 2 | 3,539 | 3,817 |
| `segments` | 2 | 941 | 3,568 |
| `shard_chunks` | 2 | 2,005 | 3,640 |
| `write_batches` | 2 | 3,361 | 2,795 |

No target covers the postcard records of the catalog, placement and transaction layers, the data directory's identity, or
the client's side of SCRAM.
