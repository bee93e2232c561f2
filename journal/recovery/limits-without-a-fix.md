# Limits for which no fix is known

A model-run review of the known bugs gave these arguments. None is a formal proof.

| Limit | Why no fix is known |
| --- | --- |
| `--lost-nodes` loses commits | Every copy of those commits is gone. |
| `--lost-nodes` may apply an aborted commit | A survivor's last entry may have been acknowledged, or overwritten by the lost majority. Its disk is the same in both cases, and dropping the entry would lose acknowledged commits. The case `known_9_aborted_commit_after_override` shows it. |
| A majority of old disks, or a cloned machine, goes undetected | Without a witness outside the cluster, the first equals an earlier state of the cluster, and a clone equals its original. |
| With three replicas, a dead store and a restarted one stop a shard | The restarted store may have an old disk, so counting its vote could lose commits. Five replicas tolerate the pair. |
| A retry after 35 minutes runs again | A retry does not say when its first attempt was sent, and outcomes cannot be kept for ever. |
| Writes during `restore --drop` go with the replaced database | They precede the replacement. Refusing them would preserve nothing. |
| A restore of all databases revives dropped users | A new cluster has no record of the drop. `--without-users` creates no user. |
| A cut-off region serves its own clients for 8 s | A front cannot tell a cut from a delay at once, and its answers in that time are correct. |

`tests/test_known_limits.py` has expected failures for `--lost-nodes`, the old disks, both restores and the cut-off region.
The others are `elect_no_leader_with_the_vote_of_a_cloned_process` in `crates/replication`, and
`apply_a_write_once_if_its_retry_follows_the_expiry_of_its_outcome` in `crates/transaction`.
