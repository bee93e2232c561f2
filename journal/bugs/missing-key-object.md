# A region restore omitted a database whose key object was missing

**Found by.** A model's review of the manual, which had noted it.

**Symptom.** `restore --archive` exited with 0 without the database. `restoreDatabase` reported that it had not existed, or chose an earlier stream.

**Cause.** Base images without a key are normal for a staged database, so readers ignored such a stream.

**Fix.** An empty receipt follows the key, and expiry deletes it before the key. A stream with a receipt and a base image but no key fails its name
with 96 and the key's path. The base image is required because a former leader can upload a receipt after the stream has expired. Expiry keeps the
images of such a stream, so a key that is put back works. After `upgrade finalize`, it also adds the receipts of the open streams, within 1/14 of the retention.

For a log of 0.4.0, which does not record what has expired, a region restore before the head's horizon now reports possible omissions.

**Test.** `tests/archive/test_missing_keys.py`.

**Cost.** One more object per stream, and one more sequential request in a round that starts streams.

**In archives of 0.4.0,** an open stream without a key has the objects of a staged database. An aborted restore gets an end, so only one that was running
at the last upload looks like that. A region restore now reports both, unless the name has another open stream, and exits with code 1.

**Remains, in archives of 0.4.0.** Each state has the same objects as a correct archive. Without an end,
it is that of a live one. Without the newest base image, and once the earlier segments have expired, it is that of an idle one. The retention is stored nowhere, and a
horizon advances only with commits, so a time between the horizon and the retention's start equals one at which the expired database had not existed.
`test_region_restore_without_an_object_of_release_0_4_0` shows the missing end and base image.

**The key of a dropped database** was on that list, until a second model's review. A region restore now also reports a keyless stream whose base image precedes `--at` and whose
end follows it, also if the name has a later database (`test_region_restore_reports_the_missing_key_of_a_dropped_database_of_release_0_4_0`). The report is needless
for a time within an aborted restore of 0.4.0. `restoreDatabase` and the streams of closed logs still ignore such a loss.
