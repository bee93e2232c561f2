# Moves can fill a follower whose margin is small

This bug is partly fixed.

- **Found by** a model-run repetition of `test_moves_wait_for_space_on_the_smallest_disk` on overloaded CPUs: 2 failures in 72 runs.
- **Symptom.** The follower reported a full disk. It then counts as failed, so in two runs the moves continued until it had no byte left.
- **Cause.** A leader admitted parts until a follower's reply reported low space. Only each shard's lag was bounded, at about 2 MiB, and
  each byte counts twice, for the log and for a table. The test has 8 shards and a margin of 16 MiB; the default margin is 256 MiB.
- **Fix.** A worker sums the parts that each follower has not acknowledged, over all shards that it leads. Moves wait while that sum
  is at least the worker's share of a sixteenth of the margin, or 512 KiB if that is more. Clients' writes do not count, so they cannot
  starve moves. No protocol changed.
- **Effect.** The follower was stopped repeatedly for about 2 s at the start of the moves. The table counts runs with a full disk.

  | Stopped, running | Before | After |
  | --- | --- | --- |
  | 50 ms, 3 ms | 3 of 5 | 0 of 7 |
  | 200 ms, 30 ms | 4 of 4 | 1 of 4 |
  | 250 ms, 4 ms | 1 of 1 | 2 of 3 |

- **Tests.** `limit_the_unacknowledged_move_parts_of_all_groups` and `refuse_parts_while_the_move_window_is_full`. The original test
  is unchanged. Running it alone was rejected in a model-run review, because that would only hide the bug.
- **Cost.** A part that finds the window full is sent again after 50 ms. By default a worker's window is at least 2 MiB. The effect on
  the rate of moves was not measured.
- **Failed attempt.** Counting a follower's unapplied entries against its measured space made no visible difference: 0 of 3, 2 of 6 and
  2 of 3 runs. It was undone.
- **Remains.** The likely cause of the other failures, by reading: a follower that is silent or stalled for 750 ms counts as failed and
  stops no move, and later receives all that it missed. The inserts of a restore have no such window.
  `open_issues.moves_onto_paused_follower`, an expected failure, needs only one pause: moves of 60 MB finish meanwhile, and then fill
  a follower that had 44 MiB free.
