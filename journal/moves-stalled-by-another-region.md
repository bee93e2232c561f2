# Moves to a failed region stalled all others

**Found.** A model-run test of the regions. Moves to a healthy region took 10 to 20 s beside moves to one without a
quorum or disk space.

**Cause.** A worker had one window and one limit of attempts for all targets, and an unconfirmed part kept its share for
20 s.

**Fix.** Both are per target region.

**Tests.** `send_to_one_region_while_another_confirms_nothing` in `crates/transaction/tests/leader/moves/obstacles.rs`.

**Cost.** A worker may have 6 MiB and 256 attempts in flight for each region.
