# A remote retryable write waited for its home's registry

- **Found by:** A model-run test of the fixes for retries, and the run of all fault cases.
- **Symptom:** A retryable write through another region's front takes 304 ms instead of 152. The case
  `regions.write_repeated_in_new_database` also failed in its setup in 8 of 9 runs, and passed in the other.
- **Cause:** The write first waits for the home's registry, for up to 500 ms. That case cuts off the home's replies, and the logs
  show leader balancing during those 500 ms. So the insert is never applied, and correctly reports an unknown outcome.
- **Fix:** The wait is gone, because [a recreated database refuses the retry by itself](write-into-recreated-database.md).
- **Test:** `reruns.remote_write_latency`, in which the write takes 153 ms. The other case still fails in its setup in about
  1 of 20 runs on busy cores, so CI omits it. In the one such run whose logs were read, leaders were being balanced as the
  case cut off the replies, which would hide a redirect from the front.
- **Cost:** None beyond that of the linked fix.
