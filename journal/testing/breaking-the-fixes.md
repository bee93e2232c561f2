# Trying to break the last fixes

A model that had written none of them spent about 30 minutes on the last fixes of 0.4.0. The method was to read each one for a
counterexample, and then to run that on real processes. It found one lost write, and two lesser issues.

## Fixed: a forwarded declaration dropped a sole voter's commits

- **Cause.** A sole voter declares itself lost, so that a replica with a later log can override in its place. It counts in the comparison
  only at the replicas that have received its query. But those forwarded the declaration without its position, even while they waited for
  it. A third replica that had heard only from them then overrode with an earlier log.
- **Symptom.** The shard served without the sole voter's acknowledged commits. That store was then overwritten by a snapshot, or exited.
  No partition is needed: the third store only has to start while the sole voter is paused.
- **Fix.** A replica forwards no declaration of a node that has reported a later log. The recipient must be ahead of the forwarder, which
  is ahead of the sole voter.
- **Test.** `test_replica_with_an_earlier_log_does_not_override_in_place_of_a_sole_voter` failed 4 times of 4 before. 150 seeds of
  `OverrideStores,Pause,SplitGroup` pass afterwards.

## Listed in the known issues

- **`$clusterTime` as a start time.** Its increment is the catalog's command count, which reaches the bits of an object mapper's marks after
  262,000 commands. A stream then rejects it with 286. `tests/streams/test_cluster_time.py` shows that. A fix would change how drivers gossip
  the catalog's position, which was too much for an error with a simple workaround.
- **A leader with two readings.** If it knows only its own clock and one other, it uses its own, and a stream from an earlier `hello` skips
  its commits if that is behind. Taking the later of the two would let one clock that is a year ahead set the shard's ceiling. One attempt on
  real processes showed no skip, probably because the restarted store had already heard the third voter, which led a shard.

## What held

| Fix | Attempt | Result |
| --- | --- | --- |
| The filter of dropped sessions | 36,000 sessions at `txnNumber` 7. Then a staged replacement, a move, `compact`, `backup` with `restore --drop`, and a drop with a create. After each step, 630 of the earliest writes were retried through another region, and 500 new sessions wrote. | Every retry got error 6, and no new write did. The three stored forms have fuzz seeds with a filter. |
| The leaders' clocks | One store at -50.5 ms, -5 s, +5 s and +1 h, with 12 databases. Each had a TTL document due in 10 minutes, and 60 consecutive `$currentDate`. | No deletion, and no date that went back. We had expected a step at the threshold of 50 ms; the code allows one, but none appeared. |
| The start of a feed | 10 feeds under each of those clocks, each resumed from its first token after a commit in every database | No missing or extra event. The slowest opening took 68 ms. |
| The duplicate claim | Read only | No counterexample |
| Learner promotion, warm-up, write spacing | Read only. Hints hold only keys, and the 15 s of a stop are within the runtime's 20 s and the unit's 30 s. | No counterexample |
