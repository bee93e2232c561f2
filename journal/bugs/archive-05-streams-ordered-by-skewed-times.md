# A name's streams were ordered by the times of different shards

**Found by** a model-run test of the backup tools, and simulator seed 665 with `--archive`. With one clock 9 s ahead, a region restore exited with 0 and lacked
3 to 5 of 20 recreated databases. An archive that was enabled during a move made every later time of that database fail with 26.

**Cause.** `History::new` sorted by start time, so a dropped database or a move's source counted as the latest stream.

**Fix** (`stream_order.rs`). Epochs order one database's streams. Ids order databases whose starts are within 11 s, or of which one is on a log that leads.
Ids alone do not suffice: those of another cluster at the same URL are random, and a staged database gets its name after its id. So an open stream
that may have been staged follows an ended one. Ordering by the last known time fails too, because a replaced database ends after its successor's start.

**Tests.** `test_region_restore_has_the_databases_recreated_beside_a_wrong_clock`, `test_restore_after_enabling_the_archive_during_moves`, and
`stream_order/tests.rs`, which compares `build_plan` with generated true histories on skewed shards, and accepts a refusal only in a recorded gap.

**Cost.** None.
