# Review of the checks' allowances

A model that had written none of them reviewed each allowance that followed a failing run, and each known gap.

## The simulator

| Allowance | Verdict |
| --- | --- |
| Only one group loses commits | Removed [with the bug that it hid](../recovery/bugs.md#two-homes-served-after-the-catalog-and-a-region-lost-the-same-move). It hid [a deleted database](../moves/bugs.md#a-revoked-decision-of-a-move-deleted-the-only-copy) and [a deadlock](../recovery/bugs.md#an-overridden-shard-waited-for-its-own-answer) too. |
| An override may apply an aborted transaction | Narrowed to those whose commit was sent. The rest has no fix: the survivor's log is the same whether the lost nodes committed the entry or discarded it. |
| A single write in the lost period counts as unknown | No fix: its outcome record is lost with it, so another delivery looks like the first. It must still appear at most once. |
| A database that moved in during that period may lose everything | Kept. Only the lost nodes held it. To prevent that, a move could not release its source while any target replica is down. |
| Error 13 counts as "not sent" after a catalog loss | Narrowed to revoked connections. A front cannot tell which of its logins the new history revokes. The checker still requires that nothing was written. |
| Erasure is unchecked in seeds that lose commits | Removed. It hid [a bug](../recovery/bugs.md#a-drop-did-not-erase-the-copy-of-a-lost-move). |
| The erasure deadline is 15 s, and starts after the faults and the last slow job | [Narrowed later](../bugs/k80-allowances-for-restores-and-erasure.md). At this review it was kept, and only partly justified: a replica that was down or cut off erases once it has caught up, and no program finishes before its disk does. Neither holds for a healthy replica, whose deadline is postponed too, so its late erasure during the faults goes unnoticed. It also hides a disk without any free space. After this check, half of the runs erase a new marker without a quorum and with entries that cannot commit, which covers [the fix for that case](../storage/bugs.md#exceptions-to-the-erasure-deadline). A first version did that instead of the ordinary check, and was weaker: it started later, compacted again, and gave markers in live rows two deadlines. |
| Deletes are unchecked with a short retention of outcomes, or after an unknown outcome | Justified: a late insert may rightly bring the document back. |
| A name is given up if its front does not reply | Removed for creates, drops, moves and reads of clients that [resend commands](../catalog/bugs.md#a-delayed-dropdatabase-deleted-the-next-database-of-its-name), which now also time out after 1 s. For other clients it is removed only for drops. It stays for writes, which may land late, and for the steps of a restore. |
| A statement on the expiring collection may fail with 96 | Added after this review. It is [the documented refusal at a disputed time](../bugs/k14-expired-documents-at-a-disputed-time.md), accepted only with that message and after a store's clock has jumped. Seed 3207 on 3612179a, 1 of 1,500, met it: an override had left two voters, one with a wrong clock. The transaction must still leave no write. |

2,000 seeds passed with these checks. Of 2,500 more, one failed: after `--lost-nodes`, shards with one lost voter of five
and four recovering ones never regained a quorum. That code lacked [the fix for a lost minority](../recovery/bugs.md#--lost-nodes-acted-at-every-start), whose
symptom this is. The simulator now requires the survivors to recover before the lost nodes return.

About 1,050 seeds with only `OverrideStores,OverrideCatalog,Pause` gave five failures: three by the two fixed bugs, one by
[the erasure bug](../recovery/bugs.md#a-drop-did-not-erase-the-copy-of-a-lost-move), and [a timeout instead of error 96](../recovery/bugs.md#a-lost-database-timed-out-instead-of-failing-with-96).

## The promise check

| Allowance | Verdict |
| --- | --- |
| Limits on latency exclude stalls | Justified: no program meets a deadline while its machine stalls, and no check of safety excludes anything. A stall that the nodes themselves cause is excluded too. |
| Clients slow down during stalls | It lowers the load, and is reported. No verdict depends on it. |
| 462 counts as an answer | Removed for the write pause. Kept for other regions, because the record cannot tell who caused an overload. |
| `bench verify` accepts unresolved drafts | Justified: only listed documents whose outcome is unknown. |

## Gaps that remain

- The promise check omits roles, unique indexes, `cancelMove`, limits, full disks, erasure and new regions, so only tests
  with fixed schedules and the simulator cover them.
- The simulator covers neither `runtime` nor races between threads. The larger models of second instances and the
  eight-region runs were not repeated.
- The differential grammar omits the documented differences, and the 29 failing unified tests need unsupported features or
  conflicts at the statement. Neither was run again.
- CI checks no dependency advisories. The full-disk test skips itself without user namespaces, and a test of secret files
  without `strace`.
- [Fuzzing](fuzzing.md) lists the decoders that have a target.
