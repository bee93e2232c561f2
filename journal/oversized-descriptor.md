# A list of tables above 2 GiB made a running shard unreadable

- **Found by** a model-run reading of the storage engine, and later reproduced by a model-run fault case.
- **Symptom.** On 6d89d5c, with one store, 1.1 GB of index keys of 8,300 bytes and a database limit of 2 GiB, the store logged "a replica is
  damaged … row lengths do not match the block" without a restart, and the shard stopped answering, in 3 of 3 runs. Three stores were not run.
- **Cause and fix.** Those of [long index keys](long-index-keys.md).
- **Test.** The slow case `large_descriptors.descriptor_above_2_gib`. Today's binary opened that directory, counted all 1,120 documents through the
  index, and did so again after each of two checkpoints and a crash. The same keys damage nothing if that binary writes them.
  CI has only `large_row_tests.rs`, because of the memory.
- **Cost.** With that descriptor and a budget of 8 GiB, the store peaked at 12 GiB.
