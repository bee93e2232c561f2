# The unit restarted a superseded store
A model-run test of operations found it. A replaced store resumed and exited. The unit's restart policy started it again, and it
superseded its replacement.

**Cause.** Every failure of a worker had exit code 1.

**Fix.** Supersession has code 7, which the unit does not restart.

**Cost.** An installed unit file must be replaced.

**Test.** `test_resumed_node_exits_after_its_replacement`.
