# A restarted store never caught up under sustained writes

- **Found by** a model-run stress test of 0.4.0.
- **Symptom.** With syncs of 5 ms and writes of 100 MiB/s, the lag of a store that had been down for 3 s grew without bound. A second failure then stopped writes
  for up to 60 s. Moves into the region failed with 133 after 20 s, as they did beside any long catch-up.
- **Cause.** The catch-up was stop-and-wait: one read of 1 MiB of the shared log per sync of the follower. Nothing slowed commits. A batch that took over 1.5 s was
  sent again, so a slow link carried duplicates. The log that a running catch-up needed could expire, and the snapshot that replaced it was followed by another catch-up.
- **Fix.** One measurement, the bytes that the follower acknowledges, sets the window of the catch-up and the rate of the commits
  ([rules](../../docs/internals/replication.md#catch-up)). A batch is sent again only after a rejection. A running catch-up keeps its log beyond `max_log_age`.
  A follower delays its acknowledgements while it has 64 MiB to apply, because the window would otherwise let those entries fill its memory.
  Moves get a tenth of the time beside a lag of over 4 s.
- **Tests.** `test_restarted_store_catches_up_under_sustained_writes`, and `catch_up_tests.rs`.

Single runs on 5 busy cores, with 64 writers of 100 kB that offer 100 MiB/s, and an outage of 3 s:

| The returning store | Writes, MiB/s | Lag, entries | A move of 4 MB |
| --- | --- | --- | --- |
| Syncs of 5 ms, in 0.4.0 (the run that found it) | 100 | 9,859, 14,905 and 20,009 after 10, 20 and 30 s | 133 |
| Syncs of 5 ms | 99 | 1, 1 and 0 | Succeeds |
| An empty disk | 99 | At most 4 | 0.6 s |
| Paused for 0.5 or 1.5 s of every 2 s | 70 to 100 | 0 after each short pause | 0.6 s |
| Syncs of 150 ms, first version | 13 | Grows to 2,497 | 5.5 s |
| Syncs of 150 ms | 24 to 44, and 90 between two catch-ups | 200 to 1,200 | 2.2 s |

- **Wrong guess.** The first version took the window from the acknowledgements of the last two heartbeat intervals alone. A round trip with two long syncs is longer, so the window never
  grew. The commits that proceed every 500 ms (13 MiB/s) then outran the follower: the region was slow, and the follower gained nothing. Long syncs now get the whole window, and
  the leader stops a delay that has achieved nothing for 10 s.
- **Also fixed.** The second step of a suspension or resumption waited for the next heartbeat if the leader's own sync came last.
- **Cost.** A store that is slower than the load now slows the shards in which it lags to its rate, with commits of up to 500 ms. Without a catch-up, a commit
  costs two more comparisons per follower. That was not measured.
- **Later.** The log also [outlasts a long snapshot](k28-copy-outlasts-the-log.md).
