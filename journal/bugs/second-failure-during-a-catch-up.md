# A second failure during a catch-up paused writes for many seconds

- **Found by** a model-run test of the [paced catch-up](limits-04-restarted-store-never-catches-up.md), which saw 12.6 s, against 4.2 s before the pacing. Its setup was not recorded.
- **Cause.** Commits then wait for the end of the catch-up, whose window of 8 MiB takes two syncs of the follower.
- **Fix.** The window may grow to 32 MiB while some group has no majority without that follower.
- **Test.** `widen_the_window_while_commits_wait_for_the_catch_up`.
- **Cost.** Up to 24 MiB more in flight per worker and peer, only while commits wait.
- **Open.** The pause still grows with the lag. The last row shows that a snapshot of a small shard is faster than its log, but a leader sends one only once that log is gone.

One store is paused while 64 writers overwrite 128 MB. Another is killed 0.7 s after it resumes. Each figure is the longest write of one run on 3 busy cores, in seconds.

| Syncs | Missed log | 0.4.0 | Before | After |
| --- | --- | --- | --- | --- |
| 5 ms | 700 MiB | 11.3 | 1.5 | Not run |
| 40 ms | 700 MiB | 23.1 | 7.5; 7.4 | 3.3; 3.1 |
| 5 ms | 1,400 MiB, so it gets snapshots | 0.1 | 0.0 | Not run |

So these runs did not repeat a regression against 0.4.0.
