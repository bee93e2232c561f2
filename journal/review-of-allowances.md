# Review of the checks' allowances

A model that had written none of them reviewed each allowance that followed a failing run, and each known gap.

## The simulator

| Allowance | Verdict |
| --- | --- |
| Only one group loses commits | Removed [with the bug that it hid](two-homes-after-a-lost-move.md). It hid [a deleted database](revoked-move-decision.md) and [a deadlock](shard-waiting-for-itself.md) too. |
| An override may apply an aborted transaction | Narrowed to those whose commit was sent. The rest has no fix: the survivor's log is the same whether the lost nodes committed the entry or discarded it. |
| A single write in the lost period counts as unknown | No fix: its outcome record is lost with it, so another delivery looks like the first. It must still appear at most once. |
| A database that moved in during that period may lose everything | Kept. Only the lost nodes held it. To prevent that, a move could not release its source while any target replica is down. |
| Error 13 counts as "not sent" after a catalog loss | Narrowed to revoked connections. A front cannot tell which of its logins the new history revokes. The checker still requires that nothing was written. |
| Erasure is unchecked in seeds that lose commits | Removed. It hid [an open bug](erasure-exceptions.md). |
| The erasure deadline is 15 s, and starts after the faults and the last slow job | **Not justified.** It hides [open exceptions](erasure-exceptions.md). |
| Deletes are unchecked with a short retention of outcomes, or after an unknown outcome | Justified: a late insert may rightly bring the document back. |
| A name is given up if its front does not reply | Removed for creates, drops, moves and reads of clients that [resend commands](commands-delayed-by-the-network.md), which now also time out after 1 s. For other clients it hides that open bug. It stays for writes, which may land late, and for the steps of a restore. |

2,000 seeds passed with these checks. Of 2,500 more, one failed: after `--lost-nodes`, shards with one lost voter of five
and four recovering ones never regained a quorum. Its cause was not traced.

About 1,050 seeds with only `OverrideStores,OverrideCatalog,Pause` gave five failures: three by the two fixed bugs, one by
the erasure bug, and this one.

**Open: a lost database times out instead of failing with 96.** A deposed leader logs the return of a move that its
successor has completed, and an override commits that entry. Requests are then redirected to the released copy. Undoing
the return in the ownership check failed, because the record has no name and is never checked.
`report_the_loss_if_the_override_has_committed_the_return_of_a_completed_move` is expected to fail.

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
- [Fuzzing](fuzzing.md) lists the decoders without a target.
