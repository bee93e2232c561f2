# A large checkpoint made a disk with free space look full

- **Found by** a model-run repetition of `test_outdated_replicas_are_replaced_on_a_disk_without_room_for_two_copies` under CPU load.
  It failed in 4 of 18 runs, and in none of 30 after the fix.
- **Symptom.** A store reported a full disk for 200 to 600 ms while it installed a replica copy of 80 MB on a disk of 128 MiB.
  A write got 14031 after that store had become ready again.
- **Causes.** The engine subtracts its unwritten changes from the measured free space. A measurement during a checkpoint
  already lacked the part that the checkpoint had written, so that part counted twice. And a leader learned that a follower had
  space again only from the next reply, which an idle group requests after half an election timeout.
- **Fix.** Each measurement records the progress of the node's running checkpoints, and that part of the unwritten changes is not
  subtracted. A follower tells its leaders at once when its disk has space again.
- **Tests.** `running_checkpoint_needs_its_disk_space_only_once`, its variant for another engine, and
  `accept_writes_as_soon_as_a_follower_has_disk_space`.
- **Not changed.** The limit for moves still counts a running checkpoint twice, which only makes them wait for it.
