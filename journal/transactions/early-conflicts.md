# Conflicts at the statement

MongoDB locks a document at its first write, so its commits rarely fail, and [libraries rely on that](../drivers/libraries-after-a-failed-commit.md).
With validation only at the commit, 8 of 8 contending Django threads lost their transactions, and Motor reported 103 errors in 200
transactions. Object mappers also cannot run a transaction again once a write is acknowledged. So for these libraries a conflict must
appear at the first write, or not at all.

## Options

| Option | Result |
| --- | --- |
| Validate each statement against the commits | Tried earlier. Contenders finish their statements before either commits, so 7 of 8 Django threads still broke. |
| Locks | Not built. A stalled client would block others for as long as its transaction may last. |
| An expiring priority, with 112 for every overlap with a holder | Ran in a proxy, with one key per collection. It fixed Django, Motor and MikroORM, but 328 of 800 correct Mongoose transactions failed after a write. |
| The same, but overlapping reads conflict too, and a holder's read waits | 0 of 800 in the proxy. |
| That, with a wait instead of 112 unless the conflict is certain | Chosen. |

Django has no retry, so a needless 112 reaches its user. Overlaps are often harmless: a scan reads 32 rows ahead, a projection hides the
changed field, or both transactions read one settings document. A statement's reply is not yet sent when the overlap is found, so the
leader rolls it back, waits, advances the snapshot and runs it again. It answers 112 at once only if a replay on the holder's writes
changes an earlier reply. Waiting there too would be simpler, but the waiter would then take the priority from every slow holder.

Three smaller choices were reasoned, not measured:

- **The snapshot advances only to the applied state.** The newest state would save nothing, because a reply from it must wait for
  replication, and it would make every append wait.
- **Commutative updates are recognized by their syntax:** a filter on `_id` alone, with `$inc` or `$push`. Replaying two transactions
  in both orders is unsound for three: of three withdrawals of 100 from 250, each pair commutes. Other blind writes wait.
- **Plain drivers take no priority.** Without holders, their commits pass a few more tests of empty lists. Their commits and single writes
  wait for a holder, or else any of them could make it fail. TTL deletions do not wait, because reads wait for those.

## Measurements

`tests/support/programs/contending_writers.js` ran for 3 s per row against a one-region cluster of a `quick` build. Client and servers
shared 4 cores of a machine with a load average of about 50 on 32 cores, so compare the counts and not the rates: an earlier run was twice as
fast. Each figure is one run, and every counter was right. *Early* writers take priority. *Late errors* follow an acknowledged write, and
for plain writers all are failed commits. Latency includes retries.

| Pattern | Plain + early writers | Commits | Attempts per commit | Late errors | Longest latency, ms |
| --- | --- | --- | --- | --- | --- |
| `rmw` | 8 + 0 | 670 | 2.0 | 669 | 74 |
| `rmw` | 0 + 8 | 705 | 2.0 | 0 | 107 |
| `rmw` | 4 + 4 | 287 + 297 | 2.0 + 2.0 | 287 + 0 | 89 + 81 |
| `rmw` | 150 + 0 | 779 | 2.0 | 784 | 987 |
| `rmw` | 0 + 150 | 775 | 2.0 | 0 | 924 |
| `rmw` | 75 + 75 | 403 + 448 | 2.0 + 2.0 | 408 + 0 | 1,021 + 1,000 |
| `append` | 8 + 0 | 2,582 | 1.0 | 0 | 83 |
| `append` | 0 + 8 | 3,487 | 1.0 | 0 | 40 |
| `append` | 4 + 4 | 1,406 + 1,397 | 1.0 + 1.0 | 0 + 0 | 43 + 44 |
| `append` | 150 + 0 | 4,544 | 1.0 | 0 | 247 |
| `append` | 0 + 150 | 4,650 | 1.0 | 0 | 259 |
| `append` | 75 + 75 | 2,154 + 2,111 | 1.0 + 1.0 | 0 + 0 | 253 + 232 |
| `insertAndRmw` | 8 + 0 | 542 | 2.0 | 541 | 94 |
| `insertAndRmw` | 0 + 8 | 604 | 1.0 | 0 | 88 |
| `insertAndRmw` | 4 + 4 | 308 + 373 | 2.0 + 1.0 | 308 + 0 | 127 + 82 |
| `insertAndRmw` | 150 + 0 | 732 | 2.0 | 737 | 1,066 |
| `insertAndRmw` | 0 + 150 | 803 | 1.0 | 0 | 1,003 |
| `insertAndRmw` | 75 + 75 | 238 + 390 | 2.0 + 1.0 | 240 + 0 | 2,667 + 1,260 |
| `transfer` | 8 + 0 | 628 | 2.0 | 628 | 190 |
| `transfer` | 0 + 8 | 622 | 1.9 | 3 | 200 |
| `transfer` | 4 + 4 | 136 + 283 | 2.5 + 1.6 | 202 + 3 | 261 + 195 |
| `transfer` | 150 + 0 | 798 | 2.1 | 852 | 1,956 |
| `transfer` | 0 + 150 | 634 | 2.3 | 3 | 2,738 |
| `transfer` | 75 + 75 | 272 + 315 | 2.2 + 2.3 | 325 + 4 | 2,244 + 2,480 |

`rmw` reads and then writes one counter, and `append` inserts a document and increments it. `insertAndRmw` inserts first. `transfer`
reads and writes one of 8 counters, and then another.

Priority costs no attempts, and saves the second one if the first write precedes the contended read. All late errors of early writers
were at statements.

## What failed

- **Retries starved.** When a slot ends, all tasks that it has delayed go ahead of the next retry. That is right for commits, which take
  microseconds, but holders take turns. With 75 writers of each kind, `insertAndRmw` gave the plain ones 96 commits against 1,679. Retries and holders
  now alternate.
- **A timeout alone bounded starvation too loosely.** A holder's statement overtakes waiters, because they may be waiting for it. In a
  deterministic test, writers that needed two keys committed 1 to 5 times while the others committed about 100 times. A waiter that is
  overtaken 4 times now stops all new holders. Over 400 seeds, the slowest writer then had at least 10 commits.
- **That rule first deadlocked** until a timeout: retries waited for the holders to end, and holders waited behind the retries.
- **A limit of 1 s from the first write** failed holders that had only waited. With 150 `insertAndRmw` writers on a busy machine, 6 of
  523 attempts failed late. The limit now counts only while the holder delays someone.
- **Deadlocks remain.** Two `transfer` transactions can each have written what the other reads next. That failed 9 of 931 and 13 of 1,091
  transactions, with 8 and 150 writers. One holder per database would prevent it, but clients that pause for 200 ms would then share 5
  commits per second. Instead the keys of a deadlock are used in turn for a minute, which left 3 errors in either run.

## Moves and leader transfers

Both abort open transactions, which a mapper cannot hide after a write. A leader transfer ignored transactions older than 1 s, and a move
ignored all. Both now wait up to 1 s for those that have written. A move holds back only new transactions meanwhile, and drains once per
attempt, so that an unreachable target cannot prolong the pause.
