# `backup` and `restore` failed if a front was cut off while they ran

**Found by.** A model-run check of the [command line's failover](known-command-line-stays-on-cut-off-front.md).

**Symptom.** With two fronts, `backup` ended with 133, and `restore` failed for 32 of 120 databases. Both survived that front's crash.

**Cause.** `connectionStatus` showed the cut only once the front's proof had expired, and its control commands got 133 before that. The client
also did not repeat a transaction whose statement got 133 from a front that it had then left.

**Fix.** `connectionStatus` of a logged-in connection also fails while the front reaches no region. The client labels such a statement's error as transient.
That alone failed in 3 of 5 runs, because a front can find the catalog unreachable first. Sending a refused control command to the next front still
failed in 1 of 10, in a lookup. So the front counts as cut off from its first unreachable region on, if no other responds.

**Test.** `test_backup_and_restore_at_the_start_of_a_cut`.

**Cost.** During an outage of all stores, `connectionStatus` fails from about 2 s on, instead of 8 s. A backup waits for up to 8 s before it leaves the front.
