# `compact` left a deleted key in a stored position

- **Found by** model-run tests of recorded requests and of the operator's tools.
- **Symptom.** `createIndexes` timed out, and the documents were deleted and compacted within a minute. One `_id` stayed in
  the files of every replica.
- **Cause.** The definitions hold the key at which a build continues, and `compact` drops only builds older than a minute.
  Unfinished statistics hold such a key too.
- **Fix.** The last step of `compact` moves each position to the next existing key. It passes no row, so a running build
  continues and an interrupted one can be resumed.
- **Test.** `erase_a_deleted_key_from_the_position_of_a_build`, `erase_a_deleted_key_from_the_position_of_the_statistics`;
  the fault case `erased_values.erasure_after_interrupted_index_build`.
- **Cost.** A `compact` that moves a position writes the definitions, so a disk whose log is exhausted refuses it.
