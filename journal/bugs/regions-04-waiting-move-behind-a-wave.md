# A waiting move behind a wave hung on a cut link

**Found by.** A model-run test of regions.

**Symptom.** `moveDatabase` behind 1,100 queued moves had no answer after 40 s, if only the source could not reach the target.

**Cause.** Only a running move learned of the cut, and the blocked ones kept all of the pair's slots.

**Fix.** The catalog records such reports per pair of regions. If all slots are taken, and no move has succeeded for 2 s since the first report, a queued move
for which a client waits fails with 133. That also covers a target that accepts no data.

**Test.** `test_waiting_move_during_a_wave_on_a_cut_link`.

**Cost.** After the link heals, such a move is refused until the first move of the wave succeeds.
