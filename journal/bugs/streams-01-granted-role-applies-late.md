# A granted role did not apply from the next getMore

**Found by.** A model-run test of change streams and the region feed.

**Symptom.** After a grant and one `getMore`, a write was in neither the consumer's copy nor the feed.

**Cause.** A shard subscribes when it is read, but a `getMore` read only the due shards, at most 128, and returned at the first event.

**Fix.** After a change of the roles, the cursor delivers nothing until every shard has answered a read with them.

**Test.** `test_granted_role_applies_from_the_next_get_more`, and `deliver_nothing_until_every_shard_has_the_new_roles`. The first version
of the test still failed after the fix, and was wrong: PyMongo turns a batch size of 1 into 2, so its `try_next` after the grant sent no
`getMore`. With real `getMore`s on 8 shards, 0.4.0 passed, because every shard was due. The test now has 160 shards, where 0.4.0 lacked 64
of 320 inserts.

**Cost.** That one `getMore` needs every shard, and fails with a resumable 133 otherwise. A write between the grant and that `getMore` still
has no event unless another feed covers it.
