# A name's new owner read and restored the dropped database

**Found by.** A model-run test of change streams and the region feed. The restore came from a model's list of the manual's promises.

**Symptom.** A user that was created after a drop read the previous owner's documents from the feed, and could restore them from the
archive.

**Cause.** A role names no incarnation, and neither grants nor drops had a position.

**Fix.** A user's version of its roles is now the update's position in the names feed. The catalog stores each drop's position, and those of
a user's older `dbOwner` grants, and compares them for a restore. A shard cannot ask the catalog, and does not learn of a drop after a move.
So it stores the latest position that a reader has shown it, and copies that into each erasure: a later grant gets `historyLost`. Wall
clocks were rejected, because a margin would hide the drops that directly follow a grant. Limiting exact grants to the live database was
rejected, because owners would lose `undropDatabase`, and prefixes would still leak.

**Test.** `test_reused_names.py`, `test_new_owner_of_a_name_reads_nothing_of_the_dropped_database`, and the simulator's `region_copies.rs`.

**Cost.** One catalog query per owner's restore, one row per drop, and one log entry per shard for a reader with newer grants. A user whose
first feed follows a move gets `historyLost` for the commits on the old shard. An owner cannot restore a database that was dropped before
cluster version 5. Until that version is active, the old behaviour stays.
