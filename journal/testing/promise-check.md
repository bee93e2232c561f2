# The promise check

## The problem

Tests written beside the code share its assumptions. This check was written from the requirements and the user docs alone,
without reading the implementation, and sees only what stock PyMongo clients see.
[The manual](../../docs/internals/promise-check.md) describes its load, faults and method.

## The promises

| Source | Promises that are checked |
| --- | --- |
| Requirements | Acknowledged commits survive; a region serves without a minority; serializability; one snapshot; no older state than seen; two databases refused; one home and no misrouted write; 3 s write pause; 10 s revocation; 5 s for new names; a cut-off region refuses; other regions continue |
| Docs | Strict serializability, with predicates, indexes, cursors and aborted readers; survival of any number of crashes and a minority of bad disks; exactly once through any front; true "not written" errors; only documented errors; only retryable errors from moves and elections; queued moves complete; one home after concurrent creates; dropped data stays gone; names, revocations and schemas apply at once without faults; schemas within 8 s; local refusal after 8 s and immediate refusal after 10 s; transactions without the catalog; recovery without an operator |

Not checked here, and left to the other tests: confinement by roles, the last root user, `cancelMove`, deletion of a
move's unused copy, unique indexes, size and duration limits, full disks, erasure, isolation between tenants, adding a region, that a
rolling restart aborts no transaction, the errors of control commands without a catalog, and outcomes older than about
10 s. Process kills cannot show a missing sync.

## Options

| Question | Choice |
| --- | --- |
| Search for a serial order, or derive it? | Derive it. Lists of unique values reveal the order of writes, so a cycle search handles the 270,000 operations of ten minutes. A search for an order is exponential. |
| How does a predicate name a version? | `length >= n` is monotonic, so a list that is missing from the result precedes its n-th append. A missing row is ambiguous (not yet inserted, or deleted), and counts only where real time decides. |
| Clients on many machines? | One machine and one monotonic clock. An allowance for clock error would hide short stale reads. |
| Looser limits on a busy machine? | No. Limits on safety use the send time and need no allowance. Limits on latency exclude measured stalls. |

## Planted bugs

Each ran with the default schedule (seed 1, about 85 s, 3 replicas). The time is that of the earliest reported violation.

| Bug | Caught at | As |
| --- | --- | --- |
| `NoRangeCheck` | 0.6 s | A cycle of two transactions that missed each other's row |
| `NoOutcomeRecord` | 0.8 s | A value appended twice, and 251 for a committed transaction |
| `NoMoveFence` | 1.4 s | Acknowledged writes lost in the first move |
| `NoTermProbe` | 7.8 s and 8.9 s in two runs | The first `stale_leader` fault: 251 for a committed transaction, once or twice per run |
| `RecoveringReplicaVotes` | 11.9 s | Writes lost in the first `old_disk_quorum` fault. The same fault catches it with 5 replicas. |
| `NoFsync` | Not caught | The page cache survives SIGKILL. Power loss on virtual machines did not show it either (8,249 operations), because that mechanism keeps `O_DIRECT` writes. Only the simulator catches it. |

`NoTermProbe` has the thinnest margin: neither default run saw a stale read. With `--fault stale_leader`, the first
reported one came at 26.4 s, and 12 faults gave stale reads in five of eight databases.

These runs had about 400 operations/s. Repeated on the final code with the final clients, which the busy machine slowed
to about 140 operations/s, the first four were caught at 1.3, 1.9, 4.2 and 10.4 s, `NoTermProbe` by a single stale read.
`RecoveringReplicaVotes` gave 721 durability violations.

## Findings in HearthDB

No run found a lost write or a wrong answer.

1. **A cut-off region was not refused at once after 10 s** (seed 5, 5 replicas). One front refused in 1 ms from 8.5 s, yet
   held requests again at 11.2, 13.1 and 13.7 s. Each thread now probes every region in the background. Eight more
   cut-offs then gave 500 timely refusals and no late one.
2. **No store could join once all founding stores of its region were replaced** (seed 12). It waited for the region's map
   for over three minutes, while the region was healthy. The fault `replace_all_stores` reproduces it before `7611809`,
   and passes since.

## Mistakes in the check

No limit or seed was changed.

- The driver reports login commands to listeners, and their success counted as that of the operation.
- A missing row was judged once, at the snapshot. A row that is inserted and deleted before the reader commits is missing
  at both times for different reasons, which gave a false cycle.
- PyMongo can retry `abortTransaction` with `startTransaction`, which rightly gets 263. Only that request may get it.
- A user who lost a role may log in again, and learn the outcome of a commit from within the 10 s.
- `describeRegion` lists no stores while the placement shard has no leader. The schedule briefly took that for
  "decommissioned" and killed the store. In both runs with that rule, shards then waited for it, as the quorum rule says.
- On overloaded cores, 97% of a run counted as stalled, and two latency promises had no case. The first guess, a lock that
  all client threads shared, was not the whole cause: the fixed load saturated the cores. With clients that slow down
  during stalls, two shared cores at a load average of 170 stalled for 16 of 79 s, and exercised every promise.
- `cluster add-store` had no timeout, so the second finding hung the check instead of failing it.

## Runs

The machine had 32 shared cores and a load average of 40 to 230. `c48ad1d` is the final code.

| Commit | Replicas | Options | Seconds | Faults | Operations | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `c48ad1d` | 3 | Seed 4 | 316 | 29 | 69,346 | All 24 kept |
| `c48ad1d` | 5 | Seed 5 | 311 | 25 | 66,999 | All 24 kept |
| `7611809` | 3 | Seed 4 | 607 | 56 | 156,824 | All 24 kept |
| `7611809` | 5 | Seed 5 | 605 | 49 | 138,224 | All 24 kept |
| `7611809` | 3 | Seed 11, small buffers, 2 store threads | 617 | 53 | 148,422 | All 24 kept |
| `7611809` | 3 | The default | 77 | 7 | 12,940 | All 24 kept |
| `7611809` | 3 and 5 | Three runs of store replacements only | 500 | 25 | 87,775 | None violated |
| `7611809` | 3 | `record` on separate machines: power loss on 3 single stores and 4 whole regions, 1 partition | 150 | 8 | 47,346 | 17 kept, 7 skipped |

In these runs, outside stalls, the longest write pause during a move was 1.06 s, the longest failover 1.05 s, and the
slowest write in a region without a fault 0.28 s. Stalls took 10 to 12% of each run with the full schedule.

Earlier commits had 73 minutes in 16 completed runs, with 3 and 5 replicas. Their only violations were the first finding
and the mistakes above. Two of them (14 minutes) were stalled too much to say anything about latency. That total leaves
out the first run, the runs with planted bugs, the overload experiments and the runs that did not recover or finish.

## Two corrections that weakened the check

A later review of the diffs found these. Both are closed.

- A successful commit retry after a role removal was accepted even if the first attempt had no reply, which could hide a
  commit that was first applied after the limit. Now `root` must have seen the write before the retry is sent.
- Clients slowed down by up to 8 times during stalls, unreported. Now the report gives their pace (62% of nominal on two
  cores), the probes of the write pause never slow down, and `--max-slowdown 1` turns it off.

## Load, five features and lost quorums

The check gained the load generator, clients for expiry, timestamps, large commits, restores and timed-out drops, two
faults, and a lossy mode. That mode has clients of its own, because a loss of commits violates most other promises. Its
phases are sequential, so the record says exactly which writes the survivors lack.

Release 0.1.0 (`f3f6b10`) served as the planted bug. In 256 s it gave 116 violations of expiry, 78 of timestamps, 206 of
restores and 45 late drops, and a replaced store did not recover. In the lossy mode, new users could not log in after the
first override of the catalog. No real run has failed the checks of large commits, of foreign data or of two homes: only
constructed records have.

What failed:

- **A mistake in the check.** A replacement store on another port never caught up, because leaders dial the configured
  address for that. Now the old process runs behind a relay, and the replacement has the address.
- **A mistake in the check.** Kills after a delay of up to 2 s hit 4 of 41 restores, which take 0.75 s. The delay now
  follows the last restore's duration.
- **The replacement of a paused store took 47 s to recover**, in one of two tries. Peers kept a connection to the old
  process. Since `bb823c1`, six such faults took 12 to 25 s each, of which at least 10 s are the fault's own waits.
- **Isolating two of five stores failed six trivial statements with 11601** (seed 25), as if they had taken down a
  leader. Each shard had one failover. The check does not accept that code.

The machine was shared, with a load average of up to 180. Rates are per region.

| Commit | Replicas | Options | Seconds (stalled) | Faults | Operations | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `3ec55f2` | 3 | The default | 84 (0) | 10 | 39,952 | Kept |
| `3ec55f2` | 3 | The default on 2 cores | 82 (10) | 7 | 21,771 | Kept |
| `3ec55f2` | 3 | Seed 21, 70% of saturation on 8 cores: 1,401 to 1,745/s | 130 (7) | 7 | 55,922 | Kept |
| `3ec55f2` | 3 | Seed 22, 70% on 6 cores that others then overloaded: under a third of the offered load committed | 271 (113) | 10 | 79,770 | Kept |
| `3ec55f2` | 5 | Seed 23, 300/s | 342 (140) | 17 | 109,209 | Kept |
| `3ec55f2` | 5 | Lossy, seed 3, 100/s | 216 | 7 | 3,069 steps | Kept |
| `bb823c1` | 3 | Seed 24, 200/s, small buffers | 468 (160) | 30 | 152,515 | Kept |
| `bb823c1` | 5 | Seed 25, 100/s, the two new faults and `overlapping` | 371 (73) | 17 | 89,979 | The 11601 above |
| `bb823c1` | 3 | Lossy, seed 26, 421/s | 424 | 12 | 5,258 steps | Kept |
| `bb823c1` | 5 | Seed 27, isolated and paused minorities | 95 (5) | 12 | 36,910 | None violated |
| `bb823c1` | 5 | Seed 25, `resume_replaced_store` only | 126 (6) | 8 | 43,445 | 11601, 13 times |

## At 70% of saturation

Each row is ten runs of about 7 minutes, seeds 31 to 40, on one 8-core machine each: eight with 3 or 5 replicas, some with
small buffers, at 1,000 to 2,800 transactions/s per region, and two lossy ones. A machine stalled for up to 206 s of a run.

| Commit | Operations | Faults | Result |
| --- | --- | --- | --- |
| `0c27f72` | 1.30 million | 266 | Kept |
| `447b641` | 1.33 million | 276 | Seed 38: [a late drop](../catalog/late-commands.md) deleted a new database |
| `3918dd7`, with a lower purge threshold that was not kept | 1.28 million | 262 | Seed 38 kept. Seed 34: the commit below |

Power loss at `0c27f72`, on 12 machines with one store or one front and catalog node each: three single stores, one front
with its catalog node, and twice all nine stores, in 180 s at about 2,250 transactions/s per region. All 23 promises that
apply were kept in 84,921 operations. Those machines keep `O_DIRECT` writes across a power loss, so only the simulator
tests the log's `fsync`.

### A commit after a role removal

Seed 34, 3 replicas, small buffers. A user had a transaction with one insert open on `us-east-front-1`. Times are from the
reply to the `updateUser` that removed the role. The fault `stale_leader` involved that front and its stores until 4.5 s.

| Time | Request | Reply |
| --- | --- | --- |
| 4.60 s | `commitTransaction` | 13, "the credential of this connection has been revoked" |
| 4.97 s, 10.01 s | `getMore`, after a new login | 13, "not authorized" |
| 10.02 s | `commitTransaction` again | Success, in 4 ms |
| 10.03 s | `find` | 13, "not authorized" |

So the front knew of the removal. Either the first commit was applied and reported as refused, or the second one ran
without the role. Both violate the manual, and the record does not say which. [The cause and the fix](../catalog/bugs.md#a-user-without-roles-committed-a-transaction) came later.
