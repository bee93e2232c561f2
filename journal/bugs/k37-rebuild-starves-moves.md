# A rebuild closed the budget of moves for as long as it ran

- **Found by:** The run on [eight regions](../performance/eight-regions.md), in which 49 of 300,000 moves failed with 133. The test gives that error, but nothing proves that the run had no other cause.
- **Symptom:** While stores received the replicas of a dead one more quickly than their disks wrote them, moves into the shards that they led failed with "the target is overloaded".
- **Cause:** An import fills the memory for unwritten changes to 75%, and refills it as soon as a checkpoint ends. Moves wait at the same 75%.
- **Fix:** While imports hold at least 25% of that memory, moves may fill it to 81%. Imports therefore keep 25%, and nothing changes without them.
- **Wrong guesses:** A rebuilt or lagging store behind a link of 0.2 to 2 MB/s failed no move that the link could carry.
- **Failed attempt:** Imports paused for 500 ms after each 4.5 s of waiting. One checkpoint can take longer than the 20 s of a move, so that did not help the slower disks.

| Delay of each write to a table | Longest move, and failures: before | With pauses | With the fix |
| --- | --- | --- | --- |
| 100 ms | 9.7 s, 0 of 258 | 5.1 s, 0 of 260 | 0.05 s, 0 of 320 |
| 400 ms | 23 s, 0 of 88 and 1 of 80 | 23 s, 2 of 90 | 0.06 s, 0 of 320 |
| 700 ms | 23 s, 10 of 80 | 23 s, 8 of 80 and 8 of 84 | 0.05 s, 0 of 320 |

- **Test:** `test_moves_beside_a_slow_rebuild`.
- **Cost:** Moves share the disk with a rebuild, which they slow by what they write. That was not measured. Moves beyond that sixteenth of the memory still wait for a checkpoint.
