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
- A model file whose database count differed from its number of models made the load generator panic. The seeded run found it.
- Stored statistics with huge totals overflowed, and libFuzzer found that negative ones did too. All three are now errors.
- Instrumented test binaries without a target failed to link, because nothing pulled in libFuzzer. The script therefore
  names the test binaries that it builds.

## Runs

These runs under libFuzzer passed. They used four cores of a busy machine.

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
| `json_files` | 120 | 660,584 | 2,756 |
| `catalog_rows` | 120 | 3,100,654 | 2,439 |
| `scram_challenges` | 120 | 399,067 | 404 |
| `name_lists` | 120 | 733,646 | 1,206 |
| `session_fields` | 120 | 2,027,775 | 421 |
| `driver_metadata` | 120 | 9,576,736 | 424 |
| `placement_records` | 120 | 4,254,675 | 458 |
| `stored_schemas` | 120 | 1,252,325 | 1,190 |
| `checkpoint_metadata` | 120 | 3,941,951 | 490 |
| `log_frames` | 120 | 8,022,576 | 566 |
| `writes` | 120 | 2,959,052 | 7,781 |
| `peer_frames` | 120 | 915,494 | 7,216 |
| `peer_handshakes` | 120 | 1,542,351 | 513 |
| `blocks` | 120 | 3,204,125 | 244 |
| `database_chunks` | 120 | 487,416 | 3,932 |
| `manifests` | 120 | 259,016 | 5,491 |
| `segments` | 120 | 127,545 | 4,446 |
| `shard_chunks` | 120 | 219,809 | 4,690 |
| `write_batches` | 120 | 690,943 | 3,556 |
| `cluster_views` | 120 | 2,787,948 | 805 |
| `identities` | 120 | 665,186 | 847 |
| `loss_declarations` | 120 | 2,372,608 | 237 |
| `outcome_records` | 120 | 2,516,312 | 368 |
| `database_records` | 120 | 3,762,385 | 448 |
| `staged_parts` | 40 | 95,275 | 4,400 |
| `version_1_recovery_tokens` | 40 | 243,357 | 2,396 |
| `adopted_schemas` | 40 | 8,220,822 | 198 |
| `schema_reports` | 40 | 4,963,341 | 183 |
| `sweep_progress` | 40 | 6,872,596 | 116 |
| `model_files` | 40 | 1,081,715 | 757 |
| `histogram_files` | 40 | 953,470 | 1,821 |
| `layout_files` | 40 | 678,758 | 1,525 |
| `stored_statistics` | 40 | 527,653 | 1,164 |
