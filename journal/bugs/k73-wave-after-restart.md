# Leaders admitted moves by outdated reports of a follower's free space

- **Found by** `test_moves_wait_for_space_on_the_smallest_disk`, after the [fix of short pauses](k73-short-pause-admits-waiting-moves.md), and by
  `test_moves_onto_paused_follower`.
- **Symptom.** A store logged that its disk was full about 2 s after a wave of moves started, or all moves finished where they should wait. With 12
  concurrent runs the first test failed in 11 of 24 runs, in 6 of 12 with 0.4.0, and in 1 of 36 on a busier machine.
- **Wrong guess.** Saturated CPUs were blamed, and the test was marked `exclusive`. It then failed alone on an idle machine.
- **Causes.** They were read in the code and fixed together, so the share of each is unknown.
  1. A follower reported low space only in a reply of each single group. A segment is no append, so every other shard kept its `Available` for up to 450 ms,
     and admitted its own segment of 3 MB. Nine of those fill the test's disk, and a full follower then counts as failed, which admits all the rest.
  2. A new leader assumed `Available` until the follower's first reply.
  3. Space was checked when a chunk arrived, but not when its segment left the queue.
  4. A segment counted as appended before its file was written, so a measurement in between forgot it.
  5. A follower that fell silent with `Available` had unlimited space.
- **Fix.** A worker reports each change of its `DiskSpace` to all its leaders. It also tells each peer its remaining bytes once per second
  (`MoveCapacity`, cluster version 5). While it is silent, a leader counts its own appended bytes against those for 60 s. Unknown space means wait.
  An upload checks again at its start, and a measurement excludes unfinished segments.
- **Tests.** Both tests above, the first in 60 of 60 runs with 12 at once at a load of 64 on 32 cores.
  `report_low_space_to_a_leader_that_has_sent_no_append`, `count_the_data_that_a_silent_follower_misses_against_its_reported_space`.
- **Cost.** One small message per second, peer and worker. After the failure of a nearly full store, moves and restores into its shards wait for up to 60 s.
- **Open.** A store that returns after over 60 s can still be filled. Waiting for longer would let one dead store stop all moves into its region.
