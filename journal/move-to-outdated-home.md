# `moveDatabase` succeeded without moving

**Found.** A model-run test of the regions wiped the catalog after a source had decided a move, and moved the database
back. The reply was ok, and the database stayed.

**Cause.** Until its scan, the catalog trusted a route that named the old home.

**Fix.** While a region is unscanned, a move to the recorded home, `cancelMove` and a repeated `createDatabase` first
cancel all lost moves at that home, whose answer names any later one.

**Tests.** `replies_after_a_lost_move_name_the_actual_home` in `crates/catalog/tests/simulation/lost_change_tests.rs`.

**Cost.** For 4 minutes after a catalog loss these commands take one more round trip and up to 200 ms, and fail with 133
if the home is unreachable.
