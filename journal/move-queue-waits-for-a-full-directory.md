# A waiting move to a full second region never ended

**Found by** a model-run test of the fix in [names-in-a-loading-region.md](names-in-a-loading-region.md).

**Symptom.** With two regions, a waiting move to a region with full disks got no reply if the database was created after they
had filled. Neither did the moves behind it in its queue.

**Cause.** The queue waited for the target's directory without a timeout. The limit of 20 s applied only to a running move.

**Fix.** The leader records the first creation for which a queue stops. If no other directory holds it 20 s later, every queued
move of that queue that a client awaits rolls back with 133. The record ends when the creation arrives or the queue is empty.

**Tests.** `directory_waits.move_to_full_second_region` and `waiting_moves_fail_if_their_queue_waits_20_s_for_a_directory`.

**Cost.** A directory's load of over 20 s gives 133 too. While a move with `wait: false` keeps the queue stopped, later waiting
moves fail at once. A catalog election restarts the 20 s.
