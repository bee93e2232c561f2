# A repeated move passed the last 11 s of a lead to its target

**Found by** a model-run test of the fixes of wrong clocks. A move from a shard that release 0.4.0 had left 40 s ahead was refused, and repeated each second.
After its success, a restore of a neighbour on the target had 0 of 100 documents.

**Cause.** One limit of 11 s decided both which leads may move and which are stored as undated periods.

**Fix.** An attempt starts only while the source's commit times lead its time by at most the ceiling's 100 ms. It waits for a lead of up to 11 s, and fails
above that. The proposed limit of 1.2 s would still have passed that much on, and a refusal at 100 ms would fail moves after ordinary failovers.

**Test.** `test_inherited_leads.py::test_restore_beside_a_repeated_move`.

**Cost.** After a wrong clock, a move can start up to 11 s later. Writes continue meanwhile.

**A regression.** Arrivals from a leader whose clock was 0.9 s ahead renewed the lead, and a model-run test saw a move wait 37.7 s, until the end of the wave. A move now
waits only 1.2 s for a lead of at most that, and then passes it on (`tests/moves/test_moves_beside_arrivals.py`).
