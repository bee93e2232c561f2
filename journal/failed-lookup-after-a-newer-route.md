# A request to a moved database failed although its front knew the new home

- **Found by** a model-run [promise check at 70% of saturation](failures-of-the-loaded-promise-check.md), with seed 33.
- **Symptom.** A first statement on a moving database got 133 after 0.24 s, with a message about `request_timeout_ms`. A store of
  its home and a catalog node had been killed about 0.6 s earlier.
- **Cause.** A front ends a slow call when a lookup returns a newer route, and then looks the route up again. If that second lookup
  failed, it returned the old route and ignored the cache, so the front refused the request. After a catalog election a lookup
  fails at once, while the front knows the new history and its directory does not.
- **Fix.** A failed lookup for an unreachable home returns the cached route if that is newer.
- **Test.** `resend_to_the_cached_home_while_the_directory_is_in_an_older_history` forces that order. Without the fix it gets the
  code, label and message of the original run, which did not record its lookups.
- **Cost.** None.
- **Remaining.** By reading only: if the first lookup shows that the database was dropped and the second one fails, the request
  gets the error of an outage instead of 26.
