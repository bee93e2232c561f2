# Two inputs destroyed what they did not name

**Found.** A model-run test of the regions sent `{dropDatabase: "b"}` to `a`, which was dropped. `generate-certificate`
overwrote `ca-key.pem` when `ca.pem` had been moved away.

**Cause.** The command ignored its value. The certificate's absence alone meant that no authority existed.

**Fix.** `dropDatabase` takes only 1, `true` or the database's own name. An authority is created only if its key is
missing too, under a lock on the directory.

**Tests.** `tests/test_destructive_input.py`.

**Cost.** Other values fail with error 2.
