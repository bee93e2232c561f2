# Clients stayed on a front that could not serve

**Found.** Model-run tests of the operator's procedures and of the drivers. A backup hung on a paused front. Half of a
driver's reads failed for as long as one of its two fronts was cut off.

**Cause.** The client had no timeout for a reply. A cut-off front answered `hello` like a healthy one.

**Fix.** While it waits, the client sends `hello` on a second connection, and fails if that gets no answer. A fixed
timeout would end long moves. It then tries that front last; without that, the backup took 182 s. A front without a
revocation proof answers heartbeats 300 ms late, so drivers prefer any faster front. An error would clear their pools,
and hide error 133 behind a selection timeout.

**Tests.** `tests/test_front_failover.py`.

**Cost.** A driver returns to a recovered front only after its average round trip has fallen, which takes a few minutes.
