# Expired documents were returned at a disputed time

**Found by** a model-run review of our argument that no fix exists. We had weighed only returning and hiding such a document, and overlooked refusing.

**Cause.** During a dispute, TTL indexes follow the earlier clock, and reads did not know the later one.

**Fix.** The plan of each scan first looks into the collection's TTL indexes, and fails with 96 if a document has expired by the later clock. Nothing is deleted by
that clock. The check is per collection, because counts and covered queries read no document. Inserts and other collections continue.

The same review found that `$$NOW` gave 121 instead of 96 in a validator, and ignored the dispute in a feed's pipeline. Both now fail with 96.

**Tests.** `test_expiry_at_a_disputed_time` and `test_validators_and_feeds_at_a_disputed_time`.

**Cost.** One branch per scan. During a dispute such a collection cannot be queried, also if the earlier clock is the right one.
