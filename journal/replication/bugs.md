# Bugs: replication

Each entry describes the code at the time when it was written. The [known issues](../../docs/known-issues.md) list what is
still open.

## An idle log kept rotating recycled segments

**Found.** A model-run test of the log's erasure saw syncs in an idle log.

**Cause.** A recycled segment got an `expiry_time` for its stale tail and kept it after the tail's erasure. Recycled again, it
counted as stale and caused the next rotation.

**Fix.** A segment that received no entry data loses its `expiry_time` when it is retired. The pool recycles a file only after
the erasure of its tail, so such a file holds nothing to erase.

**Test.** `stop_rotating_recycled_segments_in_an_idle_log`, which also checks the erasure.

## A learner with the latest log
One simulator seed in 16,000 left a group without a leader. Some voters held an uncommitted promotion. The next leader
lacked it, reached only the learner, and returned with an old disk. The voters needed the learner's vote, which it refused
for its later log, and a learner does not campaign.

| Option | Why not, or why |
| --- | --- |
| The learner votes without comparing logs | A leader that holds the promotion counts its acknowledgements of earlier entries. |
| The learner leads and promotes itself | That changes the voters before an entry of its term is committed. |
| The learner reports the conflict, and the voters truncate the promotion | Chosen. It equals a delayed `Append` of the lost leader, so it needs no new proof. [Voters in a later term](#an-overwritten-promotion-after-a-failed-election) needed one. |

**Cost.** The election that reveals the conflict fails. Other elections are unchanged.

**Test.** `elect_a_leader_when_a_learner_with_an_overwritten_promotion_has_the_latest_log`.

## An overwritten promotion after a failed election
A model's reading of this journal found it. The [fix for overwritten promotions](#a-learner-with-the-latest-log) left the group without a
leader if the voters had already reached a later term.

**Cause.** A voter truncated the promotion only where it would also have accepted the lost leader's `Append`.

**Fix.** It truncates whenever its log has no entry of that leader's term or a later one. The entry was not committed before that term,
or the leader would have held it. Every leader since commits only with acknowledgements of its own entries, and this voter has given
none. The voter also advances its term, which deposes a leader that remembers the longer log.

**Cost.** At most one more election. The model of restarts does not cover this rule.

**Test.** `elect_a_leader_when_the_voters_with_an_overwritten_promotion_are_in_a_later_term`.

## A deposed leader served a dropped or moved database

- **Found by** model-run tests of regions and of request histories.
- **Symptom.** A leader that resumed after a pause answered `getMore`, and statements of open transactions, after
  `dropDatabase` or `moveDatabase` had returned.
- **Cause.** Only a snapshot's first reply had its term confirmed.
- **Fix.** Every reply from a snapshot has.
- **Test.** `claim_the_term_for_every_read_of_an_open_snapshot`.
- **Cost.** A term probe beside every statement. Open snapshots cannot be read without a quorum.

## Replica copies that never finished
Model-run tests of durability and of load found it. A copy of 15 MB documents over 100 Mbit/s sent 3 GB for 720 MB without finishing.
A leader change restarted a copy from zero. Copies that fitted one at a time all failed together, and a full spare kept its assignment.

**Cause.** The window was resent every 2 s whatever its size. A transfer ended with its leadership. Nothing compared a copy's size with
the free space.

**Fix.** The window has a bound in bytes, its timeout grows with its size, and keepalives show that both sides live. A transfer outlasts
the leadership: the receiver tells all members, which keep the later entries and start no other. Imports run together only if all fit.
An old replica that blocks its replacement is discarded if a healthy majority exists without it. Placement gives the copy of a full
store to another.

A copy still starts again if its sender or its connection fails. Without a healthy majority the old replica stays, because it may hold
the only copy of a commit.

**Cost.** A few small messages per second and transfer.

**Tests.** `tests/test_replica_copies.py`, `tests/test_unequal_disks.py` and `send_a_copy_elsewhere_when_its_destination_is_full`.

## A restarted store recovered slowly under load
A model-run test under load found it. Behind a link of 20 MB/s a store needed 12 s after an outage, and a second failure meanwhile
stopped its shards.

**Cause.** A returning voter counts only once it has the log that it missed, and nothing bounded that log. A busy leader also read its
log at no more than three times the write rate. Removing that limit helped only at 125 MB/s: 2.5 s instead of 11.1 s.

**Fix.** Stores time a probe of 1 MiB on each new connection. While a voter behind a link of under 66 MB/s is absent, leaders delay commits
so that the link can carry the missed log in 0.5 s plus a twentieth of the outage. The store of `known_35_second_fault_during_recovery`
was then ready after 2.4 to 3.5 s, and no shard stalled for over 0.9 s.

**Failed attempts.** Model-run tests of the fix found these regressions. Each case passes now.

| Case | Cause | Correction |
| --- | --- | --- |
| `known_3`: moves failed with 133 | The slow store paced its own shards whenever a fast one was absent. | It hands them over then, and declines leadership. |
| `rebuild_beside_link_probes` | Every worker sent probes, also during a replica copy. | One probe per link at a time, after the copy. |
| `large_commit_during_outage` | Each part of a commit waited while it held its database. | Only new commits wait. |
| `rolling_restart_beside_slow_link`, `_disk` | A stopping store chose the slow one, which handed over again without a drain. | It prefers stores that accept leadership. |
| `outage_with_zone_latency` | The round trip counted as transfer time. | That of an empty probe is subtracted. |
| `outage_after_pauses` | A peer's pauses counted too. | Samples above 750 ms [need a confirmation](../moves/bugs.md#a-link-below-14-mbs-never-counted-as-slow); shorter repeated pauses still count. |
| `outage_after_congestion` | A slow link was measured again too rarely. | Every 8 to 16 s. |

**Cost.** For the first 60 s of such an outage, writes get a twentieth of the link and wait up to 500 ms each, and moves into the region
can fail with 133. Faster links pay only for the probe.

**Not covered.** Writes after those 60 s, writers that exceed the limit with one commit per 500 ms or with large commits, a link that slows down after its
measurement, and faster links, whose recovery time still follows the load.

**Tests.** `stress_known.second_fault_after_short_outage`, `limit_the_log_that_a_voter_behind_a_slow_link_misses` and
`hand_over_when_only_the_links_of_the_leader_are_slow`.

## Requests failed with 133 during a restart of all stores

- **Found by** a model-run repetition of `test_restart_all_stores_with_one_bad_disk` under CPU load.
- **Symptom.** A transaction got 133, which no driver retries.
- **Cause.** A router takes a region for unreachable after 1.6 s without an answer, and the first store started later.
- **Fix.** A front holds new requests until its own region has been silent for 5 s.
- **Test.** `test_requests_outlast_a_slow_restart_of_all_stores`.
- **Cost.** If all stores of a front's region stay down, its first 133 comes 3.4 s later.
- **Not covered.** A front's revocation proof still ends after 8 s, and the front must then refuse new requests with 133.
- **Waiting requests.** `cluster restart` waits 3 s for each store that lacks a quorum, so in a single region the last store starts
  over 6 s after the kill, and on a busy machine the proof expires. Since 585ff23 that also ended the calls that were waiting. A
  model-run review found it: under CPU load the test failed 4 of 8 times, and 0 of 14 on 6d89d5c. Such a call waits again. It is
  [not resent](../catalog/bugs.md#a-paused-front-resent-a-write-without-a-revocation-proof), and its result is not revealed, without a proof
  (`complete_a_waiting_write_after_the_proof_has_expired_and_returned`). On a cut-off front it can wait for `request_timeout_ms`,
  and, as in 6d89d5c, a slow write that was forwarded before a revocation can still apply. Under heavier load, the test failed 6 of 8
  times without this fix, and 0 of 8 with it.
- **`test_full_disk.py`** sends new requests after such a restart, so it was wrong to allow no error. `StoreOutage` repeats a request only
  after error 133, and only from 7.5 s after the kill until 5 s after the last start.
- **Wrong guesses.** The failure of `test_restart_all_stores_with_one_bad_disk` was twice taken for the test's own error. Shorter
  intervals let a proof of 5 s pass, and an allowance for 133 hid the regression. The test is again that of 6d89d5c.

## An unaligned `raft_log.max_segment_bytes` stopped erasure, or was taken for corruption

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With a value such as 1,000,000, ext4 refused every segment of that size with `EINVAL`. The log stayed in one segment,
  which kept dropped data. On tmpfs a restart reported a corrupt log.
- **Cause.** Direct I/O needs multiples of 4,096 bytes, and the value was used as given. Where the write succeeded, the marker of
  the newest segment had the unaligned length, and the next start compared it with a length that was rounded down.
- **Fix.** The setting is rounded up to a multiple of 4,096. A marker's length is rounded down like that of the file.
- **Test.** `tests/test_sole_voter_disks.py`, `segment_sizes.sole_voter_with_unaligned_segments`,
  `segment_sizes.erasure_with_unaligned_segments`.
- **Cost.** A segment can be 4,095 bytes larger than the setting. No format changes.

## Commits in a log segment without a name
A model-run test of disk faults found it. After one failed directory sync, or a second without file descriptors, a restart lost
acknowledged commits.

**Cause.** The first attempt to release a segment removed it and then failed. The second chose to recycle it, and took the rename's
`NotFound` for "already renamed". Writes and syncs of the open file succeeded. A segment that another program deleted went the same way.

**Fix.** A segment is recycled only if its file has the new name. A frame is durable only if its file still has a link after the
sync. Otherwise the write is repeated, after every removed segment has been written again from its open file.

**Cost.** One `fstat` per log write.

**Tests.** `recycle_no_removed_segment` and `keep_entries_that_follow_the_removal_of_open_segments`.
`test_commits_survive_the_removal_of_a_running_log` deletes the segments of a real store. With 6d89d5c, that store never serves again after a restart.

## A store without inbound connections stopped its region

- **Found by:** A model-run test of the operator's procedures.
- **Symptom:** After a restart with a wrong `--listen` or a certificate for another host, a store was ready and got its leaders back. No front reached them.
- **Cause:** Both sides send over a connection that either has opened, so nothing in a store's readiness needed an inbound one.
- **Fix:** A node that accepts a new process connects back to its address once. A process that has opened a connection and accepted none is
  not ready, refuses leadership and hands it over. So does one whose `accept` fails for lack of file descriptors.
- **Remains:** One accepted connection suffices, so a firewall that blocks only some nodes, or closes later, is not noticed.
- **Cost:** One handshake per pair of processes.
- **Tests:** `tests/test_unreachable_store.py`, and the cases `certificate_for_another_host` and `store_without_inbound_connections`.
