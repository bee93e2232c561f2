# A clock that was behind made correctly dated history unrestorable

**Found by** a model-run test of the fixes of wrong clocks. It was a regression of those fixes. Restores to a time before the fault failed with 246: for good after
all of a shard's clocks had been a day behind for 5 s, during a dispute, and from a command line whose machine was an hour behind.

**Cause.** A watermark that led the reader's or the uploader's time counted as proof that the watermark was wrong.

**Fix.**
- The uploader remembers the lead. If the shard's time then jumps to where the watermark and the monotonic clock put it, the lead was not real.
  The stored period shrinks to the time between the two steps, with 1 s on each side. A real lead passes only as fast as the monotonic clock.
- A shard whose time is disputed uses only the stored periods.
- The command line takes the later of its own and the front's clock. Each of its restores is checked again by a shard.

**Tests.** `tests/archive/test_slow_clocks.py`, and those in `undated.rs`.

**Cost.** One `hello` per region restore.

**What remains.** The leader that sees the forward step must also have seen the lead, and upload once more. If a majority's clocks are behind and are
corrected only by a restart, the long period stays: without a monotonic clock, that equals a real lead that has passed during the outage.
