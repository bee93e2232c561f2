# A remote retryable write waits for its home's registry

- **Found by:** A model-run test of the fixes for retries, and the run of all fault cases.
- **Symptom:** A retryable write through another region's front takes 304 ms instead of 152. The case
  `regions.write_repeated_in_new_database` also failed in its setup in 8 of 9 runs, and passed in the other.
- **Cause:** The write first waits for the home's registry, for up to 500 ms. That case cuts off the home's replies, and the logs
  show leader balancing during those 500 ms. So the insert is never applied, and correctly reports an unknown outcome.
- **Status:** Open. The wait stays, because without it a retry can run again in a recreated database.
- **Untried:** Register without waiting if the session's previous write went to the same database id.
- **Test:** The case `reruns.remote_write_latency`, an expected failure.
