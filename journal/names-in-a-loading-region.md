# A database in a loading region lost its name

**Found by** a model-run test of the operator's procedures (moves), and a model's search for the same mistake (creates).

**Symptom.** A database was moved into, or created in, a second region whose directory was still loading. After the loss of
the first region and the catalog its data survived, but its name gave error 26.

**Cause.** The majority of two regions is the first alone, so no surviving directory held the name.

**Fix.** A queued move starts only once a directory outside its source holds the database's creation, whose position follows
from its id. With exactly two regions, a create or a restore is acknowledged only once its home's directory holds it.

**Tests.** `lost_first_region.move_into_loading_region`, and the three tests of a loading region in
`region_addition_tests.rs`, which force the order.

**Cost.** With two regions, these commands wait for the second region's directory, and can time out during a long load. A move
directly after a create can start one round trip later. A waiting move also delays those behind it in its queue.

**Lead.** `regions.move_back_after_catalog_loss`, whose setup needs a move to start within 0.6 s, sometimes gave ERROR on
loaded cores, both with and without this fix. To limit the delay, a directory's answer resumes the queue at once.

**Limits,** from the code. Users, and the names of the lost region's databases, are still lost if no other directory has
loaded them. For a restored database, a move waits for its staged name, not for the later switch to the final one.
