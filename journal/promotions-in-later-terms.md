# An overwritten promotion after a failed election
A model's reading of this journal found it. The [fix for overwritten promotions](overwritten-promotions.md) left the group without a
leader if the voters had already reached a later term.

**Cause.** A voter truncated the promotion only where it would also have accepted the lost leader's `Append`.

**Fix.** It truncates whenever its log has no entry of that leader's term or a later one. The entry was not committed before that term,
or the leader would have held it. Every leader since commits only with acknowledgements of its own entries, and this voter has given
none. The voter also advances its term, which deposes a leader that remembers the longer log.

**Cost.** At most one more election. The model of restarts does not cover this rule.

**Test.** `elect_a_leader_when_the_voters_with_an_overwritten_promotion_are_in_a_later_term`.
