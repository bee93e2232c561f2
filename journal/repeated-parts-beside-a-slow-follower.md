# Moves send their data repeatedly beside a slow follower

- **Found by** a model-run test of [the window for moves](moves-in-flight-fill-a-follower.md).
- **Symptom.** With one target store limited to 100 Mbit/s, moves over 1 Gbit/s sent 6 to 12 times their data, with and without
  that window. 6d89d5c sent it once, in one run, so an earlier fix caused this. All moves finished.
- **Cause**, by reading. The target discards a part that it answers with `Busy`, and the source sends it again after 50 ms.
- **Fix.** None was attempted. The bug is open. With a margin of 30 MB, the window raised the traffic from 1.3 to 1.9 times the data.
- **Test.** `move_windows.moves_beside_slow_follower`.
