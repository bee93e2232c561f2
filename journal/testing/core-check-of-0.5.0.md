# The check of the core before release 0.5.0

A model-run tester who wrote none of the product ran `scripts/check-promises --extended --fault all` and a load of its own, with 3 and with 5 replicas. **No run
found a lost commit, a stale read, a wrong event or a wrong copy.** Two found a bug: [a catalog that stays unavailable](../bugs/damaged-catalog-leader-applies-nothing.md),
and [a wrong error of a restore](../bugs/restore-denies-a-database-before-its-upload.md). One more lost a request of a PyMongo bulk write at a front's graceful stop,
which another tester had found, before that fix was merged.

All runs shared 5 cores of a machine with a load average of 50 to 350, so rates were about 100 commits a second, and only the promise check verified time limits.

## The second load

It is not in the repository. Synchronous and asynchronous PyMongo and Node.js send retryable writes, bulk writes, `updateMany`, transactions and cursors through two fronts per
region, beside moves, schema changes, TTL deletions, restores, and drops and recreations. The checker replays each database's change stream on a model. It compares every
reply and restored copy with the states that real time allows, and the final state with every index. It reported each of four violations that were planted in a record.

In the scenarios named `rounds`, the cluster must become healthy after each burst of four faults. **A long schedule hides a hang, because a later restart ends it.**

About 55 records had 2,300 faults, 230,000 acknowledged writes, 90,000 reads, 6,000 moves and 900 restores. Most had 60 s of faults, two at a time.

| Scenario | Faults and load | 3 replicas | 5 replicas |
| --- | --- | --- | --- |
| `all` | Processes, links, disks, corruption, lost replies | 2 passed | 2 passed |
| `fronts` | Killed, paused and stopped fronts; lost replies; delayed requests | 2 passed, 1 failed (a) | 2 passed |
| `graceful` | Only SIGTERM of fronts and stores | 3 passed | 2 passed, 1 failed (b) |
| `power` | Lost unsynced writes, with a log of 2 MiB | 1 passed | 2 passed |
| `full` | Full disks | 1 passed | 1 passed |
| `slow` | Slow disks and links, with a log of 2 MiB | 1 passed | 1 passed |
| `heavy` | Moves under unpaced writes of up to 90 KB | 1 passed, 1 failed (c, d) | 1 passed |
| `large` | Commits above 1 MiB, and power losses | 1 passed | 1 passed, 1 failed (e) |
| `wave` | Bulk moves of 40 databases | 1 passed | 1 passed |
| `members` | Decommissions, and changes of the replica and shard counts | 1 passed, 1 failed (c) | 2 passed |
| `regions` | Five regions, and cuts between them | 1 passed, 1 failed (f) | 1 passed, 1 failed (g) |
| `mixed` | Each start selects 0.4.0 or this release, and then the upgrade is finalized | 3 passed | 2 passed (f) |
| `clocks` | Steps of a minority's clocks | 1 passed | 1 passed |
| `rounds`, of all nodes, members, the catalog, or one region's stores | Mostly disk faults | 5 passed | 4 passed |

The failed runs, and what changed in the tester's scripts after each:

- **a.** The clients' proxy had the port of a node's proxy, so no client ran.
- **b.** A mixed `bulk_write` lost requests after a draining front had refused its connection. With that fix, a run with 89 stops of fronts passed.
- **c.** The same after a paused front or a lost reply, which is [PyMongo's defect](../../docs/guide/drivers.md#defects-of-drivers). The checker now accepts it except in `graceful`.
- **d.** Two moves had not ended 30 s after the load, on disks of 900 MiB that had refused writes. They probably waited for space, but their `reason` was not recorded. The later
  runs had a smaller log and smaller databases.
- **e.** Only 54 writes were acknowledged, and the stores were ready 65 s after the faults. All links were silent at once for 28 s, so the single thread of the proxies was probably starved.
  The scenario now has no proxies between nodes.
- **f.** `status --check` failed 30 s after the load, because a balancing transfer waits a minute for open transactions. The limit is now 100 s. The first `mixed` run with 5 replicas
  had the same symptom before that was a criterion, and its output was not recorded.
- **g.** The Node.js script did not repeat a failed first connection, so it sent no write, and the runner ended its streams early.

A third script interleaves random transactions and commands in one thread, repeats the commits serially in a second database, and compares replies, contents and events. It passed 227 seeds.

## The promise check

| Code | Seed | Replicas | Operations | Result |
| --- | --- | --- | --- | --- |
| `2a496928`, with small buffers | 9101 | 3 | | **Stopped** without a verdict: the catalog did not recover from `overlapping` (the first bug) |
| The same with that fix | 9102 | 5 | 136,202 | **Failed:** error 26 of a restore (the second bug), and one failed connection of Node.js to a draining front, probably as in b |
| With the first fix and later changes | 9101 | 3 | 201,061 | Kept |
| `e24f4372`, with both fixes | 9102 | 5 | 134,290 | Kept |

Not run: quorum overrides, TLS, erasure, a region's removal, the 35 minutes of outcomes, and a full disk together with a power loss.

## The final code

A second model-run tester, who also wrote none of the product, checked `eb669b95` with the same two loads. **No run found a lost commit, a stale read, a wrong event or a wrong
copy.** Of 33 runs, one failed, with an error at a front's stop, and three were void. Only the void ones were repeated, and no limit, seed, workload or checker was changed. Three ran at a time, on 8 cores of a
machine with a load average of 65 to 165.

| `check-promises run`, with seed 1 | Replicas | Operations | Faults | Longest write pause | Result |
| --- | --- | --- | --- | --- | --- |
| `--extended --fault all --tls --erasure-deadline-s 30` | 3 | 180,729 | 32 | 0.68 s | Kept |
| `--extended --fault all` | 5 | 153,654 | 31 | 1.39 s | Kept |
| `--lossy` | 3; 5 | 1,314; 1,312 control steps | 3 each | | Kept |
| `--remove-region --extended` | 3; 5 | 50,628; 56,014 | 6 each | 0.47 s; 0.54 s | Kept |
| `--load-rate 50` | 3; 5 | 42,055; 36,969 | 6 each | 0.60 s; 0.52 s | Kept |

Six requests of Node.js hung in these runs, each while all fronts were killed. That is [the driver's known bug](../../docs/guide/drivers.md#errors-and-hangs-of-drivers).

The second load had 25 records, with 990 faults, 191,000 acknowledged writes, 65,000 reads, 3,600 moves and 400 restores.

| Scenario | 3 replicas | 5 replicas |
| --- | --- | --- |
| `graceful` | Passed (i) | Passed |
| `members`, `all`, `power`, `full`, `regions`, `rounds` of all nodes, `rounds` of the catalog | Passed | Passed |
| `mixed` | **Failed** (h) | Passed |
| `fronts` | 1 void (j), 1 passed | Passed |
| `clocks` | 1 void (j), 1 passed | 1 void (j), 1 passed |

- **h.** A change stream of Node.js ended with 13436, 0.1 s after its front's SIGTERM, while the proxies of all fronts were dropping replies. The checker's list of documented
  codes has 91, and lacks 13436, which replaced it for this driver. A driver resumes only once, so the error is documented, and probably a dropped reply used up the other
  attempt. The record has no single attempts, so that is not proven. The stream continued from its token, and all other checks of the record passed.
- **i.** At one of nine stops of fronts, two retryable writes and three change streams of PyMongo failed with 13436. Nothing was written or skipped. The checker accepts that, because
  PyMongo's `NotPrimaryError` has no `code`. The region's other front had returned 5.9 s earlier, and the [procedure](../../docs/operations/deployment.md) requires 10 s, so the drivers probably
  knew only the stopping front. Why their retries did not wait for the other one is **not explained**.
- **j.** These passed with only PyMongo's clients, because the Node.js driver was missing from the machine. The runner does not fail without it.

A script tried to repeat h and i with two fronts, and four clients of each driver that write and watch. It could not:

| Stops of fronts | This release | 0.4.0 |
| --- | --- | --- |
| 10 s after the other's return | No error in 24 stops | Not run |
| 1 s after it, in half of them without Node.js | No error in 24 stops | 6 network errors in 24 stops |
| 1 s after a SIGKILL of the other, beside open transactions | No error in 20 stops | 7 network errors in 20 stops |

### Two readings

**The simulator's check of `eb669b95` is as strict as before for the archive.** Both messages of a damaged archive object, in `error.rs` and `object_store.rs`, have "object" and "is damaged".
It now accepts only a restore that fails with "replica is damaged" during the faults. Any such failure after the faults still fails the seed.

**`lost_activations.rs` cannot delete an image that a restore can use.** It deletes one only if its first part is corrupt or missing under the stream's key, which fails every restore from it.
The deletion also hides no commit: the earlier image must open, all segments since that one must remain, the watermark must have passed the later one, and no segment up to it may have a group of the
stream. An outage or a damaged index deletes nothing, and a wrong master key ends the job earlier. Both cases of `test_expiry_deletes_an_unreadable_base_image_only_if_it_has_no_commit` passed.

### Not covered on the final code

- TLS and the erasure from files with 5 replicas; the erasure by `compact`, and of expired or overwritten documents.
- Outcomes after 35 minutes, and the isolation of roles beyond revocations.
- `restore --archive` of a region, outages and damage of the archive, and archives of 0.4.0.
- `init --region`, the rollback of an upgrade other than by the random restarts of `mixed`, and `--upgrade-to`.
- Object mappers, drivers other than PyMongo and Node.js, and a load balancer.
- Saturation, memory limits, scale and latency; a full disk together with a power loss.
- The scenarios `slow`, `heavy`, `large` and `wave`, the `rounds` of members and of stores, and the interleavings.
