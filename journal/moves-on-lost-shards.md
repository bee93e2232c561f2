# A move to or from a lost shard prevented a drop or a restore

- **Found by** a model-run check of [the fix for lost shards](databases-on-lost-shards.md).
- **Symptom.** A drop got 262 if the move's target was lost. If the source was, `cancelMove` did not return and a restore got 117.
- **Cause.** The fix left out the steps of moves, because the other shard may have the only copy.
- **Fix.** A drop or a switch gives that copy up, so it now ends those steps. `cancelMove` cannot know what the source has decided, and fails with 6 and that advice.
- **Tests.** `missing_shard_tests.rs` in `catalog`, and the cases `lost_shards.moves_into_lost_shard` and `restore_on_lost_shard_with_queued_move`.
- **Cost.** A slow activation or cancellation now also makes the catalog ask the region for its shards.
