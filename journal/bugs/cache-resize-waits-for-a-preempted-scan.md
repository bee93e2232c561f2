# A worker waited for a preempted scan whenever it divided its memory

- **Finder.** `test_blocks_of_sorted_cursors[trigger]` on 2a496928, at a load average above 100 on 32 cores. The code is the same in 0.4.0.
- **Symptom.** One `flush` of a store took 1.42 s and 0.2 ms of CPU time. Its three shards elected other leaders, and 4 of 10 cursors were lost.
- **Cause.** After each measurement of the heap, the worker read the block cache's weight and set its capacity, usually to the same value. Both lock each of the cache's
  eight shards. A scan holds one of those locks for every block, and its thread has a low priority, so on saturated CPUs it can stay preempted for long.
  Samples of the worker's stack showed 8 waits of 40 to 165 ms in a minute, all for such a lock.
- **Fix.** An atomic counter follows the weight, and an unchanged capacity is not set.
- **Tests.** `keep_the_capacity_while_another_thread_holds_a_lock`, and `count_evicted_replaced_and_rejected_blocks` for the counter.
  Sorted scans ran for 120 s beside busy loops, on both builds at once: the waits above 30 ms fell from 11 to 0, and the bystanders' longest gap from 352 to 64 ms.
- **Remaining.** The worker still takes those locks when the capacity does change, as under memory pressure, and one of them when it reads a block itself.
- **Cost.** One atomic operation for each inserted block and each evicted one.
