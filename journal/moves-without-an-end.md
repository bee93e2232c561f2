# A move neither finished nor rolled back

**Found.** Model-run tests of the regions and of the core: across a cut link, to full disks, while over 16 MiB of
documents kept changing, and on a slow link.

**Cause.** The source retried without telling the catalog why, and sent rounds of changes without a bound. On a slow
link it froze writes with more changes than one second could carry.

**Fix.** The source reports a blocked move, and the catalog rolls back the moves for which a client waits. An attempt
fails if its changes stop shrinking above 16 MiB, and writes freeze only once the changes are small or have stopped
shrinking.

A large document is sent once for all its updates since the last round. Before, each version was queued.

**Tests.** `crates/transaction/tests/leader/moves/obstacles.rs`, and the fault case `regions.move_across_cut_link`.

**Cost.** A waiting move fails with 133 after 20 s of overload at its target, and with 117 after three attempts that
writes outpaced.

**Remains.** A move with `wait: false` keeps retrying, because nobody would learn of its rollback. `listMoves` shows the
reason.
