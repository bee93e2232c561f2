# Simulating recovery, expiry and overload

## The problem

The first simulator passed 104,000 seeds while overrides, second instances and TTL indexes lost data, because it ran none
of them. Its work took no time, so admission control never engaged. It compared no replicas, and ran without overflow checks.

## Decisions

**One checker.** The list-append checker is unchanged. Each new feature is a transformation of the history before it.

| Feature | Transformation | Rejected |
| --- | --- | --- |
| TTL | Each key is inserted once. Its expiry is one more append, which starts when the first store's clock reaches the date. Early expiry, resurrection and write skew all become cycles. | Reusing keys: a missing document could then belong to any generation. |
| Outcome expiry | A second application becomes a write of its own, which starts when the retention ends. | Forbidding it: the product promises nothing after the retention, and the network delays messages beyond a short one. |
| Override | The fault first waits until the leaders report the survivors as up to date. Only attempts after that moment may be missing, and only as a suffix. | Skipping the history in such seeds, which would miss a second home. |

**CPU time.** A node has one core. An event is handled when it arrives, but with the node's clock set to the end of its
backlog, and its output leaves at that time. That needs no second queue. Every reading of a clock costs time too, so
statements exhaust their slices and move to jobs. Slow CPUs alone shed nothing: admission control refuses only with 16
requests in flight on one front, and in practice only when they use many databases. The load spike therefore has 48.

**Planted bugs in CI.** A fixed failing seed would move with every change of the product. The test searches from seed 0
with only the fault that exposes the bug, and then requires that the same seed passes without the bug. At the lowest rate
below, 8%, its limit of 300 seeds is missed with a probability of about 1e-11.

## How fast planted bugs are caught

At `1733be9`. A seed costs about 0.6 s of CPU time.

| Bug | Of seeds 0 to 999 | First | Exposing fault | Of 200 with only that | Usual symptom |
| --- | --- | --- | --- | --- | --- |
| `NoFsync` | 151 | 2 | `CrashGroup` | 144 | A shard never recovers; a lost write |
| `NoTermProbe` | 10 | 40 | `SplitGroup` | 16 | A dependency cycle |
| `NoRangeCheck` | 520 | 2 | `Pause` | 98 | A dependency cycle |
| `NoMoveFence` | 698 | 0 | `Pause` | 144 | A lost write |
| `NoOutcomeRecord` | 960 | 0 | `Pause` | 193 | A retried commit reports an abort |
| `RecoveringReplicaVotes` | 391 | 5 | `StaleMajority` | 185 | A conflict at a committed index |
| `ReusedCatalogIds` | 71 | 5 | `OverrideCatalog` | 69 | Another database's document |
| `NoHistoryCheck` | 75 | 1 | `OverrideCatalog` | 81 | A revoked user is served |
| `NoIncarnationCheck` | 130 | 8 | `ResumeReplacedNode` | 177 | A conflict at a committed index |
| `NoCatalogCheckAfterOverride` | 7 | 125 | `OverrideStores` | 28 | Two homes |
| `ExpiryOutsideSerialOrder` | 145 | 2 | `ClockJump` | 18 | A dependency cycle |
| `OutcomeExpiryWithoutTrace` | 141 | 0 | `AddStore` | 36 | A retried commit reports an abort |

## Bugs found in the new recovery code

Most of these failed less than one seed in a thousand, so the 100 seeds of CI would not have shown them.

| Schedule | Result |
| --- | --- |
| The survivor had logged a move's decision without committing it, and the override revived it | The source deleted the only copy. |
| An override during a membership change: the survivor is a learner, or lists a store that has removed its replica | The override never completed. |
| The only survivor of the placement shard had just joined | No store's heartbeat found it. |
| The check with the catalog failed once while a maintenance task waited | Expiry and compaction stopped for the term. |
| The catalog lost the cancellation of a move | The move was repeated for ever. |
| A command reached the catalog's survivor just before the override | It was acknowledged after the recovery had overwritten its effect, also for `dropUser`. |
| A founder lost its disk during a region's first election | The region never started. |
| The catalog and a region lost the same move | Two homes. This remains a documented limit, so a seed loses the commits of one group only. |

## Where the checker was wrong

- An override can revive a write that was reported as aborted: the cut-off leader had logged it, and only the lost nodes
  knew of the later term. 111 of 16,000 seeds failed with this symptom. No survivor can tell, so the manual now states it.
- A database that moves into the region while the survivors are cut off can lose older commits too, because only the lost
  nodes then hold them.
- A write with an unknown outcome may land after a later delete. Only control commands are ordered.
- With the short retention of outcomes, a network duplicate inserted a deleted document again, which looked like a failed
  erasure. The client that deletes and compacts now runs only with the long retention.
- Jobs that a slow disk had delayed ran up to 30 s after the fault, and so missed the erasure deadline.

## Review of the corrections

A second reader checked the five corrections against their diffs, and found none that hides a lost write within the
documented fault model. Two more changes were made with them: the erasure deadline of the seeds went from 8 to 15 s,
because the engine ticks once a second, and error 13 counts as "not sent" after the catalog has lost commits. One
correction removes a schedule instead of fixing it: a seed loses commits in only one group, because two homes remain
possible when the catalog and a region both lose the same move.

## Seed 86931: "not found" without a revocation

One of 104,000 seeds at `0c27f72` left a dropped user served. An unacknowledged `dropUser` met a catalog override and a
region's addition. The recovered catalog lacked the user, so the repeated command reported `UserNotFound`, which counts
as its acknowledgement, but no front dropped its cached copy. From the logs, the change had survived in a directory's
names feed and not in its control feed; only the opposite case was handled. We inferred that, and did not trace the
feeds. `dropUser` of a missing user now publishes the revocation again, whatever lost it. The same schedule passes.

With that fix, at `447b641`, all 102,000 seeds of the next run passed.
