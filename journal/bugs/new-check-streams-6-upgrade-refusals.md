# The upgrade notes lacked two refusals

**Found by.** A model-run test of a rolling upgrade from 0.4.0.

**Symptom.** Before `upgrade finalize`, every `startAfter` a database's `invalidate` failed with 286. After it, a `dbOwner` got 13 from
the advised `restoreDatabase` for an earlier drop.

**Cause.** The catalog records drops only from cluster version 5 on. Both refusals are intended.

**Fix.** The upgrade notes state them, and that grants are limited only after the finalization. The message of 286 names the finalization.

**Test.** None: only text has changed.

**Cost.** None.
