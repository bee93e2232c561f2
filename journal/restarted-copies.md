# Replica copies that never finished
Model-run tests of durability and of load found it. A copy of 15 MB documents over 100 Mbit/s sent 3 GB for 720 MB without finishing.
A leader change restarted a copy from zero. Copies that fitted one at a time all failed together, and a full spare kept its assignment.

**Cause.** The window was resent every 2 s whatever its size. A transfer ended with its leadership. Nothing compared a copy's size with
the free space.

**Fix.** The window has a bound in bytes, its timeout grows with its size, and keepalives show that both sides live. A transfer outlasts
the leadership: the receiver tells all members, which keep the later entries and start no other. Imports run together only if all fit.
An old replica that blocks its replacement is discarded if a healthy majority exists without it. Placement gives the copy of a full
store to another.

A copy still starts again if its sender or its connection fails. Without a healthy majority the old replica stays, because it may hold
the only copy of a commit.

**Cost.** A few small messages per second and transfer.

**Tests.** `tests/test_replica_copies.py`, `tests/test_unequal_disks.py` and `send_a_copy_elsewhere_when_its_destination_is_full`.
