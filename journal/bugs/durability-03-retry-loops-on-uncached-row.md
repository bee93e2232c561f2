# A row that the block cache did not admit made commits and control commands loop

- **Found by** a model-run test of durability.
- **Symptom.** With definitions or a schema of 980 kB and little memory per thread, a commit or `createDatabase` ran until its timeout.
- **Cause.** A worker does not decompress more than 512 KiB. It lets a job read the row, and retries. The cache admits no block above a tenth of its size, so each retry failed again.
- **Fix** (`table/requested_blocks.rs`). A failed non-blocking read records its block if that is large for the cache, and the next read that decodes it keeps it for 5 s. This
  covers every caller, including a commit that needs two versions of the definitions. Returning the job's value would be wrong after a further commit.
- **Tests.** `retry_of_a_non_blocking_read_succeeds_whatever_the_cache_admits`, also with a cache that admits nothing; `tests/transactions/test_large_rows.py`.
- **Cost.** Up to 12 MiB per worker thread, for 5 s after such reads.
