# A lost database timed out instead of failing with 96

**Found.** A seed of the simulator, in a model's review of its allowances.

**Cause.** A deposed leader logged the return of a move that its successor had completed, and an override committed that entry.
Requests went back to the source, which had released its copy and answered "not here". Fronts retry that.

**Fix.** A request for the epoch after a shard's move away proves the return, so a shard without a copy answers "lost".
Undoing the return at the target had failed: its record has no name, which the catalog needs.

**Test.** `report_the_loss_if_the_override_has_committed_the_return_of_a_completed_move` in `crates/transaction`. It expected
the answer from the target, and now follows the redirect as a front does.

**Cost.** None.
