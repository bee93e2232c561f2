# 20,000 simulator seeds before release 0.4.0

Earlier runs of 3,000 seeds had one failure at most, so we expected a larger run to pass. Any change of timing draws other
histories for the same seeds, so each row is an independent sample. A seed takes about 1.9 s of CPU time.

| Commit | Seeds | Failed |
| --- | --- | --- |
| 88564083 | From 3,000, stopped at about 16,300 | 20 |
| f1fc6d0b | 0 to 19,999 | 2 |
| 81ec90cf, the product code of the release | 0 to 19,999 | **1:** seed 17396 |
| The same with `--archive` | 0 to 999 | **2:** seeds 259 and 665 |

| Failures | Cause | Change |
| --- | --- | --- |
| 8, then 1 | A new feed skipped a database's commits, or repeated older ones after a resumption. We traced one seed of each run, and grouped the others by their message. | [One start time for all shards](../streams/region-feed.md#what-failed) |
| 4 | A sole voter's override waited for a learner for good. We traced three. | [The later log overrides](../recovery/store-overrides.md#a-sole-voter-beside-a-learner). That fix [lost commits](breaking-the-fixes.md) at first. |
| 0, then 1 | A transaction committed in part after a restart of all voters. | [A duplicate claim](../sessions/bugs.md#a-duplicate-of-a-claim-revived-it-without-its-abort) does not count. |
| 2 | The simulated operator destroyed a removed region's catalog node while it still voted. | It waits as `status --check` does. |
| 2 | The feed of a database's former region had events that an override in its new region had lost. We traced one. | The check allows that. |
| 4 | The check for missed wake-ups fired for a write that its session had superseded, and for a commit that another database's part had made room for. We traced two. | The check skips both. |

**Seed 17396 still fails.** A repeated write waited behind a large commit. The check for missed wake-ups ran it again after a second, and `wait_for_expiry` then
responded, which precedes the wait. The commit still held its priority, so no wake-up was missed, and the write had not run. A release build only logs a warning
there. The check should compare the cause of the wait, instead of collecting exceptions. That was too late to change for this release.

**Seeds 259 and 665 with the archive still fail,** and are [known issues](../../docs/known-issues.md). A move's target starts its stream at the time of the seal, but the source
ends its own at its shard's latest time, so the two overlap by up to the clock difference.

- In seed 259 the target had no archive. A restore to a time in the overlap selected the source, and lacked a commit of the target that was 25 ms older than that time.
  The source's stream should end at the time of the seal.
- In seed 665 the source's stream began inside the overlap, so sorting by start made it the latest one, and every later time counted as "moved away". `History::new` should
  order one database's streams by epoch.

## Seeds after release 0.4.0

Seed 17396 and archive seed 32548 were [false alarms](../bugs/k79-false-alarms-of-two-simulator-checks.md). The table omits the default seeds and runs with deliberate bugs.
Two batches of 100 were stopped before they reported, or ended after the count.

| Commit | First seed | Plain | `--archive` | `--copy-regions` | Failed |
| --- | --- | --- | --- | --- | --- |
| 701e1a88 | 40,000 | 700 | 700 | 300 | 0 |
| The same with drafts of [the narrower checks](../bugs/k80-allowances-for-restores-and-erasure.md) | 0 | 500 | 300, then 600 | | 5, then 3, all by the draft's rule for refusals |
| f7cff156 | 42,000 | 900 | 900 | 300 | 0 |
| 4f99d537 | 45,000 | 300 | 100 | | 0 |
| The same with `--faults OverrideStores,Crash,Pause,ClockJump,SplitGroup` | 50,000 | | 200 | | **1:** seed 50117 |
| 64f050a1 | 60,000 | About 203 | About 202 | About 101 | 0 of 506 |

**Seed 50117** was a mistake of the simulated operator. A sole voter's clock had jumped by a day, which blocks moves out of its shards. The operator cancelled them only once
every listed move gave that reason, but one was queued behind a blocked one. It now cancels each blocked move, and the seed passes on the same product code.

## Seeds before release 0.5.0

Each block of 500 consecutive seeds has 400 plain ones, and then 100 with `--archive`.

| Commit | First seed | Plain | `--archive` | Failed |
| --- | --- | --- | --- | --- |
| 2a496928 | 100,000 | 4,000 | 1,000 | **1:** archive seed 103993, a [false alarm](../bugs/erasure-check-after-a-cancelled-move.md) |
| 756019b7 with `--faults ClockJump,SplitGroup`, not in blocks | 200,000 | 200 | | 0. The operator cancelled 27 moves. |
| A branch before eb669b95, not in blocks | 0 | | 100 | **1:** seed 77. The check for damaged archive objects matched a restore's new error about a damaged replica, and now requires the word "object" too. |
| eb669b95, not in blocks | 0 | 20,000 | 2,000 | **1:** plain seed 4064, a [false alarm](../bugs/simulator-read-the-final-state-before-a-slow-write.md) |
| 6b75f4c2, which has that correction and the release's product code | 4,000, and 2,000 with `--archive` | 500 | 200 | 0 |

The product code changed twice after eb669b95: [a cut-off front's errors for PyMongo](../bugs/bulk-writes-at-a-cut-off-front.md), and the reports of `restore --archive`.
Two batches were stopped before they reported, to change the binary and the scheduling.

## Exclusive tests before release 0.5.0

On 2a496928, 54 of 59 passed, two at a time and at a load average above 100 on 32 cores. One failure was a [bug](../bugs/cache-resize-waits-for-a-preempted-scan.md).
In the others, statements on starved query threads reached the front's timeout of 30 s. All five passed after that fix, at a load average of about 200.

| Test | Error | CPU time of the statement in 0.4.0, and now |
| --- | --- | --- |
| `test_large_commits` | 6 for the `deleteMany` | 4.1 s, 4.3 s |
| `test_total_statement_memory` | 133 for 7 of 96. In a later run beside each other, 0.4.0 had 36 and 2a496928 had 26. | 0.59 s, 0.55 s |
| `test_blocks_of_one_sort`, trigger and control | 133 | 2.1 and 2.4 s, 2.9 and 3.5 s |

Each time is one measurement on that busy machine. It includes a store's background work and any restart of a starved statement.
