# The scrub overlooked a missing manifest
A model-run test of durability found it. The replica of an idle shard stayed ready without its manifest, and the next start would
have deleted it.

**Cause.** The scrub accepted a missing manifest, which is normal before the first checkpoint.

**Fix.** After that checkpoint, it makes the replica write the manifest again from memory. That needs no peer, and costs nothing.

**Test.** `scrub_restores_a_missing_manifest`.
