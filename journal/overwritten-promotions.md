# A learner with the latest log
One simulator seed in 16,000 left a group without a leader. Some voters held an uncommitted promotion. The next leader
lacked it, reached only the learner, and returned with an old disk. The voters needed the learner's vote, which it refused
for its later log, and a learner does not campaign.

| Option | Why not, or why |
| --- | --- |
| The learner votes without comparing logs | A leader that holds the promotion counts its acknowledgements of earlier entries. |
| The learner leads and promotes itself | That changes the voters before an entry of its term is committed. |
| The learner reports the conflict, and the voters truncate the promotion | Chosen. It equals a delayed `Append` of the lost leader, so it needs no new proof. [Voters in a later term](promotions-in-later-terms.md) needed one. |

**Cost.** The election that reveals the conflict fails. Other elections are unchanged.

**Test.** `elect_a_leader_when_a_learner_with_an_overwritten_promotion_has_the_latest_log`.
