# A leader with a stalled disk kept its shards
A model-run test of durability found it. With one store's syncs blocked, writes to a third of the databases timed out. Where a
handover did happen, leadership came back every 1.7 s.

**Cause.** The handover required an entry of the shard itself in the stalled write. No replica knew the state of another's disk.

**Fix.** Every reply of a follower describes its disk. A stalled leader hands over whenever the followers with working disks form a
majority. A stalled follower is no successor, and no support for another's rebuild. It declines leadership for 6 s afterwards.
A model-run test of the fix then stalled only the checkpoints: a store whose memory they have not freed for 3 s now hands over too.

**Cost.** Two bytes per reply.

**Tests.** `hand_over_an_idle_group_when_the_log_stalls` and `refuse_a_transfer_to_a_stalled_follower`, and the case
`stalled_checkpoints`.
