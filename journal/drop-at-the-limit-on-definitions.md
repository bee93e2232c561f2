# A database at its limit on definitions could not drop a large collection or index

- **Found by** a model's reading of the code, and shown on a local cluster.
- **Symptom.** `drop` and `dropIndexes` failed with 72, although they are the way to make room.
- **Cause.** A drop that leaves rows for later steps stores a position in the definitions, which counted toward their 1 MiB. So did
  the position of the statistics, whose step precedes the deletion of dropped and expired rows.
- **Fix.** Both kinds of position have their own limit of 2 MiB. One drop needs at most 64 keys of 16 KiB. The format is unchanged.
- **Test.** `crates/query/tests/definition_limit.rs`. On a cluster at the limit, a collection with 63 indexes of 15 kB keys was dropped too.
- **Cost.** The stored definitions can reach 3 MiB until the rows are deleted. An earlier release reads them, but cannot continue the
  deletion while they exceed 1 MiB.
