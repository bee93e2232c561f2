# One damaged object stopped the expiry of a region

**Found by.** A model-run test of suspected bugs.

**Symptom.** With a flipped bit in a former log's `closed`, no key expired, and every shard was `healthy`. Its `head` had the same effect.

**Cause.** Each pass failed at that object, and only logged the error.

**Fix.** The marker has no contents, so its existence counts, once the manifest has proved the master key. A closed log with a damaged head
gets the object `orphaned`, and expires one retention later. A failed pass makes its shard `failing`.

**Test.** `test_expiry_beside_a_damaged_marker`, `test_status_reports_a_failing_expiry`.

**Cost.** A log with a damaged head stays for up to twice the retention.
